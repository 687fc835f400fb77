// Every release must be able to read these bytes, so they never change.

#include <absl/strings/escaping.h>
#include <gtest/gtest.h>

#include <string>

#include "rpc/frame.h"

namespace twinleaf::rpc {
namespace {

constexpr char kHelloPayload[] =
    "0100000000000000"
    "0200000000000000"
    "0300"
    "0400000000000000"
    "0500000000000000"
    "0600000000000000"
    "07000000"
    "08000000";

TEST(GoldenEncodingTest, Preamble) {
  std::string bytes;
  AppendPreamble(3, &bytes);
  EXPECT_EQ(absl::BytesToHexString(bytes), "54574c4605000300");
}

TEST(GoldenEncodingTest, HelloFrame) {
  const Hello hello{1, {2, 3}, 4, 5, 6, {7, 8}};
  std::string bytes;
  AppendFrame(
      kHelloFrameType, [&](ByteWriter& writer) { hello.Write(writer); }, &bytes);
  EXPECT_EQ(absl::BytesToHexString(bytes), std::string("32000000ffdf0f4661") + kHelloPayload);
}

TEST(GoldenEncodingTest, HelloOfALaterReleaseCanHaveMoreFields) {
  const std::string payload = absl::HexStringToBytes(kHelloPayload) + "later fields";
  const Hello hello = Hello::Parse({kHelloFrameType, payload}).value();
  EXPECT_EQ(hello.versions.min, 7);
  EXPECT_EQ(hello.versions.max, 8);
}

TEST(GoldenEncodingTest, ServiceNumbers) {
  uint8_t expected_number = 0;
  for (const Service service :
       {Service::kMembership, Service::kConsensus, Service::kMaster, Service::kReplication,
        Service::kCatchUp, Service::kRequest, Service::kReply, Service::kResolution,
        Service::kMonitoring, Service::kCopyCheck, Service::kBackup, Service::kLoadStage,
        Service::kWitness}) {
    EXPECT_EQ(static_cast<uint8_t>(service), expected_number++);
  }
}

}  // namespace
}  // namespace twinleaf::rpc
