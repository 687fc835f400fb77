#ifndef TWINLEAF_CONSENSUS_PAYLOAD_CODEC_H_
#define TWINLEAF_CONSENSUS_PAYLOAD_CODEC_H_

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "consensus/register.pb.h"

// A whole payload takes a cold TCP connection several round trips, and delays the heartbeats behind
// it. So it is compressed against a base: a similar payload that the receiver is expected to have.
namespace twinleaf::consensus {

// Returns zero for an empty `payload`.
uint64_t HashPayload(std::string_view payload);

// Any receiver can decode the result if `base` is empty.
EncodedPayload EncodePayload(std::string_view payload, std::string_view base);

// Returns nothing if `encoded` is malformed, or needs another base than `known_payload`.
std::optional<std::string> DecodePayload(const EncodedPayload& encoded,
                                         std::string_view known_payload);

}  // namespace twinleaf::consensus

#endif  // TWINLEAF_CONSENSUS_PAYLOAD_CODEC_H_
