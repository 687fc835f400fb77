#ifndef TWINLEAF_TRANSACTION_PROTOCOL_TIMESTAMP_VALIDATION_H_
#define TWINLEAF_TRANSACTION_PROTOCOL_TIMESTAMP_VALIDATION_H_

#include <algorithm>

#include "transaction/protocol/protocol.h"

namespace twinleaf::transaction {

// Returns whether the timestamps of `message` that can raise the receiver's clock are far enough
// from overflow. No wall clock exceeds kMaxTimestamp.
template <typename Message>
bool HasValidTimestamps(const Message& message) {
  Timestamp timestamp = 0;
  if constexpr (requires { message.clock; }) timestamp = message.clock;
  if constexpr (requires { message.timestamp; }) timestamp = std::max(timestamp, message.timestamp);
  if constexpr (requires { message.read_timestamp; })
    timestamp = std::max(timestamp, message.read_timestamp);
  if constexpr (requires { message.snapshot_time; })
    timestamp = std::max(timestamp, message.snapshot_time.timestamp);
  return timestamp <= kMaxTimestamp;
}

}  // namespace twinleaf::transaction

#endif  // TWINLEAF_TRANSACTION_PROTOCOL_TIMESTAMP_VALIDATION_H_
