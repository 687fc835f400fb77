#ifndef TWINLEAF_TRANSACTION_PARTICIPANT_WRITE_EXECUTOR_H_
#define TWINLEAF_TRANSACTION_PARTICIPANT_WRITE_EXECUTOR_H_

#include "io/fiber.h"
#include "transaction/participant/commit/commit_executor.h"
#include "transaction/participant/commit/outcome_responder.h"
#include "transaction/participant/shard_state.h"

namespace twinleaf::transaction {

// Admits the requests that lock rows, and starts a WriteOperation for each, with one fiber per
// target. A refused request is answered at once and has changed nothing.
class WriteExecutor {
 public:
  // The arguments must outlive this object.
  WriteExecutor(ShardState* shard, CommitExecutor* commits, BranchFinalizer* finalizer,
                const OutcomeResponder* outcomes)
      : shard_(shard),
        commits_(commits),
        finalizer_(finalizer),
        outcomes_(outcomes),
        fibers_(shard->environment.loop) {}

  void HandleWrite(Peer& peer, const Write& call, const CachedProgramPointer& program);
  void HandleWriteAndCommit(Peer& peer, const WriteAndCommit& call,
                            const CachedProgramPointer& program);
  void HandleWriteAndPrepare(Peer& peer, const WriteAndPrepare& call,
                             const CachedProgramPointer& program);
  void HandleFetchOutput(Peer& peer, const FetchOutput& request);
  void HandleUpgradeLocks(Peer& peer, const UpgradeLocks& request);

 private:
  // Answers `call` and returns false if one of its targets cannot run. `program` is null for
  // UpgradeLocks.
  bool AdmitCall(Peer& peer, const WriteCall& call, const CachedProgram* program);
  // Returns errors::kNotServing or another error if `target` cannot run.
  Status CheckTarget(TransactionId id, const WriteCall& call, const Call::Target& target,
                     const CachedProgram* program) const;
  // Runs the targets of an `OperationType(shard_, peer, call, arguments...)`.
  template <typename OperationType, typename Message, typename... Arguments>
  void StartOperation(Peer& peer, const Message& call, const Arguments&... arguments);

  ShardState* shard_;
  CommitExecutor* commits_;
  BranchFinalizer* finalizer_;
  const OutcomeResponder* outcomes_;
  io::FiberGroup fibers_;
};

}  // namespace twinleaf::transaction

#endif  // TWINLEAF_TRANSACTION_PARTICIPANT_WRITE_EXECUTOR_H_
