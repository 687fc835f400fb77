#include "mysql/packet.h"

#include <gtest/gtest.h>

#include "base/errors.h"
#include "mysql/constants.h"
#include "mysql/response.h"

namespace twinleaf::mysql {
namespace {

std::string EncodeMessage(std::string_view payload, uint8_t* sequence) {
  std::string output;
  MessageWriter(&output, sequence).WriteRaw(payload);
  return output;
}

TEST(PacketTest, LongErrorMessageEndsWithAWholeCharacter) {
  const std::string prefix(510, 'x');
  std::string output;
  uint8_t sequence = 0;
  {
    MessageWriter writer(&output, &sequence);
    WriteError(MakeErrorFromText(errors::kMalformedPacket, prefix + "é"), writer);
  }
  EXPECT_TRUE(output.ends_with(prefix));
}

TEST(PacketTest, MessagesAroundThePacketLimitRoundTrip) {
  for (const size_t size : {size_t{0}, size_t{1}, kMaxPayloadSize - 1, kMaxPayloadSize,
                            kMaxPayloadSize + 1, 2 * kMaxPayloadSize}) {
    std::string payload(size, 'x');
    if (size > 0) payload.back() = 'y';
    uint8_t sequence = 255;
    const std::string input = EncodeMessage(payload, &sequence);
    EXPECT_EQ(input.size(), size + (size / kMaxPayloadSize + 1) * kPacketHeaderSize);
    EXPECT_FALSE(FindFrame({input.data(), input.size() - 1}, 255, SIZE_MAX)->has_value());

    const Frame frame = **FindFrame(input, 255, SIZE_MAX);
    std::string decoded;
    frame.CopyPayload(input, &decoded);
    EXPECT_TRUE(decoded == payload) << size;
    EXPECT_EQ(frame.next_sequence, sequence);
  }
}

TEST(PacketTest, ScannerReadsOneMessageFromInputThatIsSplitInsideAHeader) {
  for (const size_t size : {kMaxPayloadSize, kMaxPayloadSize + 9}) {
    const std::string payload = std::string(size - 12, 'x') + "abcdefghijkl";
    uint8_t sequence = 255;
    const std::string input = EncodeMessage(payload, &sequence) + "next message";
    std::string_view remainder = input;
    std::string decoded;
    PayloadScanner scanner(255);
    for (const size_t part_size : {size_t{3}, size_t{4}, kMaxPayloadSize + 2, input.size()}) {
      EXPECT_FALSE(scanner.is_complete());
      remainder.remove_prefix(*scanner.Scan(remainder.substr(0, part_size),
                                            [&](std::string_view part) { decoded += part; }));
    }
    EXPECT_TRUE(scanner.is_complete());
    EXPECT_TRUE(decoded == payload) << size;
    EXPECT_EQ(remainder, "next message");
    EXPECT_EQ(scanner.announced_size(), size);
    EXPECT_EQ(scanner.next_sequence(), sequence);
  }
}

TEST(PacketTest, RefusesAnOversizedMessageByItsHeader) {
  EXPECT_TRUE(HasErrorCode(FindFrame({"\x65\0\0\0", 4}, 0, 100).status(), errors::kPacketTooLarge));
  EXPECT_TRUE(FindFrame({"\x64\0\0\0", 4}, 0, 100).ok());
}

TEST(PacketTest, RefusesAWrongSequenceNumber) {
  EXPECT_TRUE(
      HasErrorCode(FindFrame({"\0\0\0\x02", 4}, 0, 100).status(), errors::kPacketsOutOfOrder));
  const auto size = PayloadScanner(0).Scan({"\0\0\0\x02", 4}, [](std::string_view) {});
  EXPECT_TRUE(HasErrorCode(size.status(), errors::kPacketsOutOfOrder));
}

TEST(PacketTest, LengthEncodedIntegersRoundTrip) {
  for (const uint64_t value : {0UL, 250UL, 251UL, 65535UL, 65536UL, 0xffffffUL, 1UL << 24, ~0UL}) {
    std::string output;
    uint8_t sequence = 0;
    MessageWriter(&output, &sequence).WriteLengthEncodedInteger(value);
    MessageReader reader(std::string_view(output).substr(kPacketHeaderSize));
    EXPECT_EQ(reader.ReadLengthEncodedInteger(), value);
    EXPECT_TRUE(reader.ok() && reader.empty());
  }
}

}  // namespace
}  // namespace twinleaf::mysql
