#ifndef TWINLEAF_TRANSACTION_PARTICIPANT_CHANGE_LOG_SERVICE_H_
#define TWINLEAF_TRANSACTION_PARTICIPANT_CHANGE_LOG_SERVICE_H_

#include <cstdint>
#include <map>
#include <memory>

#include "io/fiber.h"
#include "rpc/transport.h"
#include "transaction/participant/change_log_holds.h"
#include "transaction/participant/commit/log_closer.h"
#include "transaction/participant/shard_state.h"

namespace twinleaf::transaction {

// Handles rpc::Service::kChangeLog: lets aggregators follow the committed records of this shard's
// log, whatever role its copies have, and also after they have moved away. The messages are in
// topology/change_log.proto.
class ChangeLogService {
 public:
  // The arguments must outlive this object.
  ChangeLogService(ShardState* shard, LogCloser* closer);

 private:
  class LogCursor;

  void HandleRequest(const rpc::Message& message);
  void RemoveIdleCursors();
  void LimitCursorMemory();

  ShardState* shard_;
  LogCloser* closer_;
  std::map<uint64_t, std::shared_ptr<LogCursor>> cursors_;
  ChangeLogHolds holds_{shard_};
  io::Timer expiry_timer_{shard_->environment.loop};
  io::FiberGroup fibers_;
};

}  // namespace twinleaf::transaction

#endif  // TWINLEAF_TRANSACTION_PARTICIPANT_CHANGE_LOG_SERVICE_H_
