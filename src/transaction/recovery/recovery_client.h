#ifndef TWINLEAF_TRANSACTION_RECOVERY_RECOVERY_CLIENT_H_
#define TWINLEAF_TRANSACTION_RECOVERY_RECOVERY_CLIENT_H_

#include <map>
#include <set>

#include "io/environment.h"
#include "io/fiber.h"
#include "rpc/transport.h"
#include "topology/control_client.h"
#include "transaction/recovery/messages.h"

namespace twinleaf::transaction::recovery {

using Requests = std::map<rpc::Endpoint, Request>;
using Replies = std::map<rpc::Endpoint, Reply>;

// Sends the requests of recovery.proto for one SQL thread, and waits for their replies.
class RecoveryClient {
 public:
  // Handles rpc::Service::kRecovery on `transport`. Both pointers must outlive this object.
  RecoveryClient(const io::Environment& environment, rpc::Transport* transport,
                 topology::ControlClient* control);

  // Returns the successful replies, once each receiver has answered, has lost its link or is
  // declared down, or after `timeout`. Must be called on a fiber.
  Replies SendRequests(rpc::Service service, Requests requests, Duration timeout);

  topology::ControlClient& control() const { return *control_; }
  uint64_t CreateRandomId() const { return (*environment_.random)(); }

 private:
  struct PendingRound {
    std::set<rpc::Endpoint> awaited_endpoints;
    Replies replies;
    io::FiberEvent event;
  };

  void HandleReply(const rpc::Message& message);

  const io::Environment environment_;
  rpc::Transport* transport_;
  topology::ControlClient* control_;
  std::map<uint64_t, PendingRound> rounds_;  // By request id.
};

}  // namespace twinleaf::transaction::recovery

#endif  // TWINLEAF_TRANSACTION_RECOVERY_RECOVERY_CLIENT_H_
