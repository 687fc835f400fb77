#ifndef TWINLEAF_TRANSACTION_PARTICIPANT_WRITE_EXECUTOR_H_
#define TWINLEAF_TRANSACTION_PARTICIPANT_WRITE_EXECUTOR_H_

#include "base/errors.h"
#include "io/fiber.h"
#include "transaction/participant/admission/write_throttle.h"
#include "transaction/participant/commit/commit_participant.h"
#include "transaction/participant/shard_state.h"

namespace twinleaf::transaction {

// Runs write programs, one fiber per target, and answers once nothing in the result depends on an
// uncommitted record.
class WriteExecutor {
 public:
  WriteExecutor(ShardState* shard, CommitParticipant* participant)
      : shard_(shard), participant_(participant), fibers_(shard->environment.loop) {}

  void HandleCall(Peer& peer, const Call& call, const CachedProgramPointer& program);

 private:
  class Write;

  // Returns errors::kNotServing or another error if `target` cannot run. Changes nothing.
  Status CheckTarget(TransactionId id, const Call& call, const Call::Target& target,
                     const CachedProgram& program) const;

  ShardState* shard_;
  CommitParticipant* participant_;
  WriteThrottle throttle_{shard_->environment.clock};
  io::FiberGroup fibers_;
};

}  // namespace twinleaf::transaction

#endif  // TWINLEAF_TRANSACTION_PARTICIPANT_WRITE_EXECUTOR_H_
