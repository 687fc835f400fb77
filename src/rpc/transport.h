#ifndef TWINLEAF_RPC_TRANSPORT_H_
#define TWINLEAF_RPC_TRANSPORT_H_

#include <absl/functional/any_invocable.h>
#include <absl/functional/function_ref.h>

#include <compare>
#include <cstdint>
#include <string>
#include <string_view>
#include <utility>

#include "base/bytes.h"
#include "base/identifiers.h"
#include "base/version_range.h"

namespace twinleaf::rpc {

// One shard of one node.
struct Endpoint {
  auto operator<=>(const Endpoint&) const = default;

  template <typename Hash>
  friend Hash AbslHashValue(Hash hash, const Endpoint& endpoint) {
    return Hash::combine(std::move(hash), endpoint.node_id, endpoint.shard);
  }

  NodeId node_id = 0;
  ShardIndex shard = 0;
};

// Selects the receiver of a message within a shard. Each service defines its own payloads.
enum class Service : uint8_t {
  kMembership,
  kConsensus,
  kMaster,
  kReplication,
  kCatchUp,
  kRequest,
  kReply,
  kResolution,
  kMonitoring,
  kCopyCheck,
  kBackup,
  kLoadStage,
  kWitness,
  kTableLock,
  kRecovery,
  kWithdrawal,
  kChangeLog,
  kTask,
  kClock,
  kCount
};

inline constexpr size_t kMaxPayloadSize = size_t{256} << 20;

struct Message {
  Endpoint sender;
  BootId sender_boot_id = 0;
  std::string_view payload;  // Valid only during the handler's call.
};

// Returns false if the payload of `message` is not a valid `ProtobufMessage`.
template <typename ProtobufMessage>
bool ParseProtobuf(const Message& message, ProtobufMessage& parsed) {
  return parsed.ParseFromArray(message.payload.data(), static_cast<int>(message.payload.size()));
}

// Sends messages between the shards of a cluster. One instance per shard, used only on its loop.
//
// A link to an endpoint opens with the first message in either direction. On one link, messages
// arrive intact, once and in order. When a link fails, any suffix of its messages may be lost, and
// each side gets a link failure before it gets any message of a later link. A refused connection
// and a restarted peer are link failures; a silent peer is not, so protocols need timeouts.
// Messages to the own endpoint are delivered too. Handlers never run inside a call to this class.
class Transport {
 public:
  using MessageHandler = absl::AnyInvocable<void(const Message&)>;
  using LinkFailureHandler = absl::AnyInvocable<void(Endpoint)>;
  using PayloadEncoder = absl::FunctionRef<void(ByteWriter&)>;

  virtual ~Transport() = default;

  virtual Endpoint GetLocalEndpoint() const = 0;
  virtual BootId GetBootId() const = 0;

  // Returns the node's active cluster version: the newest whose messages, records and files it may
  // write. It is durable and never decreases. Every receiver of a later Send() supports it.
  // Thread-safe.
  virtual ClusterVersion GetClusterVersion() const = 0;

  virtual void SetHandler(Service service, MessageHandler handler) = 0;
  virtual void AddLinkFailureHandler(LinkFailureHandler handler) = 0;

  // Queues the payload that `encode` appends to the link's buffer. `encode` runs exactly once,
  // during this call. All messages of one loop iteration to one endpoint share one send call.
  virtual void Send(Endpoint receiver, Service service, PayloadEncoder encode) = 0;

  // Sends to the control shard of whichever node listens on `address`, for joining a cluster. No
  // failure is reported. The receiver can answer with Send().
  virtual void SendToAddress(const std::string& address, Service service,
                             std::string_view payload) = 0;

  // Fails the link to `peer`, if there is one. The failure handlers of both sides run.
  virtual void CloseLink(Endpoint peer) = 0;

  // Returns the bytes queued for `receiver`. Senders of bulk data keep it small; a link that
  // queues more than twice kMaxPayloadSize fails.
  virtual size_t GetPendingOutputSize(Endpoint receiver) const = 0;

  // For the next 15 to 20 ms, neither this shard, nor `peer`, nor a shard that gets replication
  // messages from either delays its work to save CPU time. Does nothing without a link to `peer`.
  virtual void Expedite(Endpoint /*peer*/) {}
  // Returns whether a call of Expedite() by `peer` is in effect here.
  virtual bool IsExpeditedBy(Endpoint /*peer*/) const { return false; }

  void SendBytes(Endpoint receiver, Service service, std::string_view payload) {
    Send(receiver, service, [payload](ByteWriter& writer) { writer.WriteRaw(payload); });
  }

  template <typename ProtobufMessage>
  void SendProtobuf(Endpoint receiver, Service service, const ProtobufMessage& message) {
    Send(receiver, service, [&](ByteWriter& writer) { message.AppendToString(writer.output()); });
  }
};

}  // namespace twinleaf::rpc

#endif  // TWINLEAF_RPC_TRANSPORT_H_
