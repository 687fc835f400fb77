#ifndef TWINLEAF_MASTER_MESSAGES_H_
#define TWINLEAF_MASTER_MESSAGES_H_

#include <chrono>
#include <cstdint>

#include "base/bytes.h"
#include "base/identifiers.h"
#include "base/status.h"
#include "base/time.h"
#include "master/messages.pb.h"
#include "rpc/transport.h"

namespace twinleaf::master {

inline constexpr Duration kHeartbeatPeriod = std::chrono::milliseconds(100);
// A lower NodeHealth::link_delay_microseconds says nothing against a node's link.
inline constexpr uint64_t kMinLinkDelayMicroseconds = 40'000;

inline void SendMessage(rpc::Transport& transport, NodeId receiver_id,
                        const MasterMessage& message) {
  transport.SendProtobuf({receiver_id, kControlShard}, rpc::Service::kMaster, message);
}

inline void SendChangeReply(rpc::Transport& transport, NodeId receiver_id, uint64_t request_id,
                            const Status& status, uint64_t map_version) {
  MasterMessage message;
  ChangeReply& reply = *message.mutable_change_reply();
  reply.set_id(request_id);
  ByteWriter writer(reply.mutable_status());
  WriteStatus(status, writer);
  reply.set_map_version(map_version);
  SendMessage(transport, receiver_id, message);
}

}  // namespace twinleaf::master

#endif  // TWINLEAF_MASTER_MESSAGES_H_
