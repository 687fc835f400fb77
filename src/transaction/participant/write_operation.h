#ifndef TWINLEAF_TRANSACTION_PARTICIPANT_WRITE_OPERATION_H_
#define TWINLEAF_TRANSACTION_PARTICIPANT_WRITE_OPERATION_H_

#include <string>
#include <utility>

#include "transaction/participant/commit/branch_finalizer.h"
#include "transaction/participant/commit/commit_executor.h"
#include "transaction/participant/shard_state.h"
#include "transaction/participant/write_context.h"

namespace twinleaf::transaction {

// Executes one Write message. The fibers of its targets share it, and the last one answers. The
// subclasses execute the other messages that lock rows.
class WriteOperation : public Operation {
 public:
  // Creates the branches that are missing, and marks all as running. The targets must be serving.
  WriteOperation(ShardState* shard, Peer& peer, const WriteCall& call,
                 CachedProgramPointer program);

  // Call it once for each target, on a fiber of its own.
  void RunTarget(size_t index);

  void Cancel() override;

 protected:
  struct TargetState {
    BranchPointer branch;
    std::string output;
    MemoryReservation output_memory;
    bool has_writes = false;
    uint64_t output_part_count = 0;  // See FetchOutput.
    Lsn dependency_lsn = 0;          // See WriteContext::dependency_lsn().
  };

  // Runs the program, and waits until its result may be revealed.
  virtual Status ExecuteTarget(TargetState& target);
  virtual Status ExecuteInContext(WriteContext& context) { return context.RunProgram(program_); }
  // Answers the request after all targets have succeeded.
  virtual void FinishRequest() { SendResult(); }

  // Afterwards the branch is kIdle, unless it has been decided meanwhile.
  Status RunProgram(TargetState& target);
  // Returns the record that must be committed before a client gets the result of `target`. A plain
  // read that follows must also see the commits of the previous holders of its locks.
  static Lsn GetResultLsn(const TargetState& target);

  ShardState& shard_;
  const OwnedMessage<WriteCall> call_;
  List<TargetState> targets_;

 private:
  void InterruptTargets();
  void SendResult();
  bool NeedsStaging() const;
  void SendOutputsInParts(Reply& reply) const;

  const CachedProgramPointer program_;  // Null for UpgradeLocks.
  std::string write_conflicts_;
  WriteContext::LargeRowReaders large_row_readers_;
  size_t unfinished_count_;
  Status status_;
  size_t failed_index_ = 0;  // The target that has set `status_`.
};

class WriteAndCommitOperation final : public WriteOperation {
 public:
  WriteAndCommitOperation(ShardState* shard, Peer& peer, const WriteAndCommit& call,
                          CachedProgramPointer program, CommitExecutor* commits,
                          BranchFinalizer* finalizer);

  void ReportProgress() override;

 private:
  Status ExecuteTarget(TargetState& target) override;

  CommitExecutor& commits_;
  BranchFinalizer& finalizer_;
};

class WriteAndPrepareOperation final : public WriteOperation {
 public:
  WriteAndPrepareOperation(ShardState* shard, Peer& peer, const WriteAndPrepare& call,
                           CachedProgramPointer program, CommitExecutor* commits)
      : WriteOperation(shard, peer, call, std::move(program)),
        commits_(*commits),
        participants_(call.participants) {}

 private:
  Status ExecuteTarget(TargetState& target) override;
  void FinishRequest() override;

  CommitExecutor& commits_;
  const Participants participants_;
};

class UpgradeLocksOperation final : public WriteOperation {
 public:
  // `call` has the fields of the UpgradeLocks message.
  UpgradeLocksOperation(ShardState* shard, Peer& peer, const WriteCall& call)
      : WriteOperation(shard, peer, call, nullptr) {}

 private:
  Status ExecuteInContext(WriteContext& context) override { return context.EndRowSharing(); }
};

}  // namespace twinleaf::transaction

#endif  // TWINLEAF_TRANSACTION_PARTICIPANT_WRITE_OPERATION_H_
