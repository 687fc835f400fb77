#include "consensus/payload_codec.h"

#include <gtest/gtest.h>

#include <random>

namespace twinleaf::consensus {
namespace {

TEST(PayloadCodecTest, SmallChangeOfALargePayloadIsSmallAndNeedsItsBase) {
  std::mt19937 random(1);
  for (const size_t size : {400 << 10, 20 << 20}) {
    std::string base(size, '\0');
    for (char& byte : base) byte = static_cast<char>(random());
    std::string payload = base;
    for (int i = 0; i < 32; ++i) payload.insert(random() % size, "change");
    const EncodedPayload encoded = EncodePayload(payload, base);
    EXPECT_LT(encoded.ByteSizeLong(), 16 << 10);
    EXPECT_TRUE(DecodePayload(encoded, base) == payload);
    EXPECT_FALSE(DecodePayload(encoded, payload).has_value());
  }
}

TEST(PayloadCodecTest, PayloadWithoutBaseFitsAnyReceiverUnlessItIsDamaged) {
  for (const std::string payload : {"", "payload"}) {
    EncodedPayload encoded = EncodePayload(payload, {});
    EXPECT_EQ(DecodePayload(encoded, "other"), payload);
    encoded.mutable_frame()->pop_back();
    EXPECT_EQ(DecodePayload(encoded, {}), std::nullopt);
  }
}

}  // namespace
}  // namespace twinleaf::consensus
