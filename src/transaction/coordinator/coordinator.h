#ifndef TWINLEAF_TRANSACTION_COORDINATOR_COORDINATOR_H_
#define TWINLEAF_TRANSACTION_COORDINATOR_COORDINATOR_H_

#include <memory>

#include "access/data_session.h"
#include "io/environment.h"
#include "rpc/transport.h"
#include "topology/control_client.h"

namespace twinleaf::transaction {

// The aggregator side of transactions: routes calls to leaf shards, commits, and resolves writes
// that a failure has left in flight. One instance per aggregator thread, used only on its loop.
// It handles the services kReply and kCatchUp, holds no durable state, and must outlive its
// sessions.
class Coordinator : public access::DataClient {
 public:
  // The arguments must outlive the result.
  static std::unique_ptr<Coordinator> Create(const io::Environment& environment,
                                             rpc::Transport* transport,
                                             topology::ControlClient* control);
};

}  // namespace twinleaf::transaction

#endif  // TWINLEAF_TRANSACTION_COORDINATOR_COORDINATOR_H_
