#ifndef TWINLEAF_TRANSACTION_CLOCK_CLOCK_PROTOCOL_H_
#define TWINLEAF_TRANSACTION_CLOCK_CLOCK_PROTOCOL_H_

#include <chrono>
#include <cstdint>
#include <optional>
#include <vector>

#include "rpc/transport.h"
#include "topology/cluster_map.h"
#include "transaction/protocol/message_codec.h"
#include "transaction/protocol/timestamp.h"
#include "transaction/protocol/timestamp_validation.h"

// The messages of the cluster clock, on rpc::Service::kClock. docs/internals/cluster-clock.md
// describes the protocol.
namespace twinleaf::transaction {

// Every aggregator runs a ClockServer on this shard.
inline constexpr ShardIndex kClockShard = kControlShard - 2;

// How long after the send time of its poll a sample gives upper bounds.
inline constexpr Duration kClockSampleLifetime = std::chrono::milliseconds(4);
inline constexpr Duration kClockHeartbeatPeriod = std::chrono::milliseconds(250);
// A node leaves a generation after this many heartbeat periods without a message of it.
inline constexpr int kMaxSilentHeartbeatCount = 12;

enum class ClockMessageType : uint8_t {
  kDemand,
  kPoll,
  kSample,
  kHeartbeat,
  kEnrollment,
  kInvitation,
  kStop,
  kEnd,
};

// From a coordinator to the server: what its transactions' snapshots since the last such message
// would have cost without the clock.
struct ClockDemand {
  static constexpr ClockMessageType kType = ClockMessageType::kDemand;
  uint64_t pin_count = 0;
  Timestamp clock = 0;
  TL_ENCODED_FIELDS(pin_count, clock)
};

// From a coordinator to the server.
struct ClockPoll {
  static constexpr ClockMessageType kType = ClockMessageType::kPoll;
  ClockGeneration generation = 0;
  BootId boot_id = 0;
  uint64_t send_time = 0;  // In nanoseconds of the coordinator's monotonic clock.
  Timestamp clock = 0;
  TL_ENCODED_FIELDS(generation, boot_id, send_time, clock)
};

// Answers a ClockPoll, and repeats its first three fields.
struct ClockSample {
  static constexpr ClockMessageType kType = ClockMessageType::kSample;
  ClockGeneration generation = 0;
  BootId boot_id = 0;
  uint64_t send_time = 0;
  Timestamp timestamp = 0;
  bool permits_snapshots = false;
  TL_ENCODED_FIELDS(generation, boot_id, send_time, timestamp, permits_snapshots)
};

// From the server to every leaf shard, which it asks to enroll, and to its coordinators.
struct ClockHeartbeat {
  static constexpr ClockMessageType kType = ClockMessageType::kHeartbeat;
  ClockGeneration generation = 0;
  Timestamp timestamp = 0;
  uint64_t enrollment_id = 0;  // Of the receiver's latest ClockEnrollment.
  bool needs_reply = false;
  TL_ENCODED_FIELDS(generation, timestamp, enrollment_id, needs_reply)
};

// From a leaf shard to the server: its commits outside the generation are at or below `clock`.
struct ClockEnrollment {
  static constexpr ClockMessageType kType = ClockMessageType::kEnrollment;
  ClockGeneration generation = 0;
  uint64_t enrollment_id = 0;
  Timestamp clock = 0;
  bool serves_snapshots = false;
  TL_ENCODED_FIELDS(generation, enrollment_id, clock, serves_snapshots)
};

// From a leaf shard to a coordinator that has not joined the shard's generation.
struct ClockInvitation {
  static constexpr ClockMessageType kType = ClockMessageType::kInvitation;
  ClockGeneration generation = 0;
  NodeId server_id = 0;
  TL_ENCODED_FIELDS(generation, server_id)
};

// Asks the server or a leaf shard to end the generation. The answer is a ClockEnd.
struct ClockStop {
  static constexpr ClockMessageType kType = ClockMessageType::kStop;
  ClockGeneration generation = 0;
  TL_ENCODED_FIELDS(generation)
};

// The sender permits or serves no snapshot of the generation that starts from now on.
struct ClockEnd {
  static constexpr ClockMessageType kType = ClockMessageType::kEnd;
  ClockGeneration generation = 0;
  Timestamp timestamp = 0;  // Above all snapshots of the generation, or zero if that is unknown.
  TL_ENCODED_FIELDS(generation, timestamp)
};

template <typename Message>
void SendClockMessage(rpc::Transport& transport, rpc::Endpoint receiver, const Message& message) {
  transport.Send(receiver, rpc::Service::kClock,
                 [&](ByteWriter& writer) { EncodeMessage(message, writer); });
}

// Passes the messages of `transport` to `kMethods` of `receiver`, each of which has the form
// `void HandleX(const rpc::Endpoint&, const X&)`. Any other message closes its link.
template <auto... kMethods, typename Receiver>
void SetClockHandlers(rpc::Transport* transport, Receiver* receiver) {
  transport->SetHandler(rpc::Service::kClock, [transport, receiver](const rpc::Message& message) {
    bool is_in_range = true;
    const bool is_valid = MessageHandlers<kMethods...>::DispatchPayload(
        message.payload, [&](auto handler, const auto& decoded) {
          is_in_range = is_in_range && HasValidTimestamps(decoded);
          if (is_in_range) (receiver->*handler)(message.sender, decoded);
        });
    if (!is_valid || !is_in_range) transport->CloseLink(message.sender);
  });
}

// Returns the server that may start a generation: that of the healthy aggregator with the lowest
// id.
std::optional<rpc::Endpoint> FindClockServer(const topology::ClusterMap& map);

// Returns the shards of the leaves that are not down, sorted.
std::vector<rpc::Endpoint> ListLeafShards(const topology::ClusterMap& map);

}  // namespace twinleaf::transaction

#endif  // TWINLEAF_TRANSACTION_CLOCK_CLOCK_PROTOCOL_H_
