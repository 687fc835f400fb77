#ifndef TWINLEAF_TRANSACTION_PARTICIPANT_ENGINE_H_
#define TWINLEAF_TRANSACTION_PARTICIPANT_ENGINE_H_

#include <absl/container/flat_hash_map.h>

#include "io/fiber.h"
#include "replication/replicated_log.h"
#include "transaction/participant/admission/call_queue.h"
#include "transaction/participant/call_assembler.h"
#include "transaction/participant/change_log_service.h"
#include "transaction/participant/clock_fence.h"
#include "transaction/participant/commit/branch_finalizer.h"
#include "transaction/participant/commit/commit_executor.h"
#include "transaction/participant/commit/in_doubt_monitor.h"
#include "transaction/participant/commit/log_closer.h"
#include "transaction/participant/commit/outcome_responder.h"
#include "transaction/participant/commit/outcome_sweeper.h"
#include "transaction/participant/fencing_barrier.h"
#include "transaction/participant/lock_reporter.h"
#include "transaction/participant/options.h"
#include "transaction/participant/program_cache.h"
#include "transaction/participant/read_executor.h"
#include "transaction/participant/shard_state.h"
#include "transaction/participant/table_lock_fence.h"
#include "transaction/participant/write_executor.h"
#include "transaction/recovery/recovery_service.h"

namespace twinleaf::transaction {

// The leaf side of transactions for one shard. It observes the log and handles the services
// kRequest and kResolution. Used only on the shard's loop; destroy it after the runtime has
// stopped.
class Engine final : public replication::PrimaryObserver {
 public:
  explicit Engine(EngineDependencies dependencies, const EngineOptions& options = {});

  // Runs `callback` once no request is running and no snapshot is open, or after a deadline.
  void NotifyWhenIdle(Task callback);

  void HandlePrimaryStarted(PartitionId id, Epoch epoch) override;
  void HandleEpochChanged(PartitionId id, Epoch epoch) override;
  void HandlePrimaryStopped(PartitionId id) override;
  void HandleLogSynced(PartitionId id, Lsn lsn) override;
  void HandleCommitted(PartitionId id, Lsn lsn) override;
  void HandleRecordApplied(PartitionId id, Lsn lsn, std::string_view batch) override {
    shard_.history.HandleRecordApplied(id, lsn, batch);
  }
  void HandleCopyDropped(PartitionId id) override { shard_.history.HandleCopyDropped(id); }
  void HandleLeaseRestored(PartitionId id) override;
  void HandleBlockedChanged(PartitionId id, bool is_blocked) override;
  bool HasLargeCommit(PartitionId id) override;
  uint64_t GetRequestCount(PartitionId id) const override;
  void HandleDrainRequested(PartitionId id, Task drained) override;
  bool CancelDrain(PartitionId id) override;
  void FillStatus(topology::NodeStatus& status) const override;

 private:
  void HandleRequests(const rpc::Message& message);
  void HandleResolutionMessages(const rpc::Message& message);

  // Calls.
  void HandleDefineProgram(Peer& peer, const DefineProgram& message);
  void HandleRead(Peer& peer, const Read& message);
  void HandleWrite(Peer& peer, const Write& message);
  void HandleWriteAndCommit(Peer& peer, const WriteAndCommit& message);
  void HandleWriteAndPrepare(Peer& peer, const WriteAndPrepare& message);
  void HandleUpgradeLocks(Peer& peer, const UpgradeLocks& message);
  void HandleCallPart(Peer& peer, const CallPart& message);
  void HandleAcknowledgeChunk(Peer& peer, const AcknowledgeChunk& message);
  void HandleCancel(Peer& peer, const Cancel& message);
  // Commits.
  void HandleValidateLocks(Peer& peer, const ValidateLocks& message);
  void HandleStageWrites(Peer& peer, const StageWrites& message);
  void HandleCommitOnePhase(Peer& peer, const CommitOnePhase& message);
  void HandlePrepare(Peer& peer, const Prepare& message);
  void HandleResolve(Peer& peer, const Resolve& message);
  void HandleOutcomeRelease(Peer& peer, const OutcomeRelease& message);
  void HandleRollback(Peer& peer, const Rollback& message);
  // Snapshots.
  void HandlePinSnapshot(Peer& peer, const PinSnapshot& message);
  void HandleSealSnapshot(Peer& peer, const SealSnapshot& message);
  void HandleRegisterSnapshot(Peer& peer, const RegisterSnapshot& message);
  void HandleReleaseSnapshot(Peer& peer, const ReleaseSnapshot& message);
  void HandleFetchOutput(Peer& peer, const FetchOutput& message);
  void HandleFetchWrites(Peer& peer, const FetchWrites& message);
  void HandleStoreWrites(Peer& peer, const StoreWrites& message);
  // Links and control.
  void HandleClockHeader(Peer& peer, const ClockHeader& message);
  void HandlePing(Peer& peer, const Ping& message);
  void HandleReset(Peer& peer, const Reset& message);
  void HandleFencingToken(Peer& peer, const FencingToken& message);
  void HandleSchemaVersionBarrier(Peer& peer, const SchemaVersionBarrier& message);
  void HandleDeadlockProbe(Peer& peer, const DeadlockProbe& message);
  void HandleReportShedding(Peer& peer, const ReportShedding& message);

  // Counts a request for `partition`. Answers it and returns false if it cannot start.
  bool AdmitRequest(Peer& peer, uint64_t request_id, PartitionId partition, size_t fiber_count = 1);
  // Refuses the request for `partition`, and returns false, if its fencing token has to wait.
  bool PassFencingBarrier(Peer& peer, uint64_t request_id, PartitionId partition);

  // Returns the program of `call`, or null after closing the link for a malformed call.
  CachedProgramPointer TakeProgram(Peer& peer, const Call& call) const;
  // `Message` is derived from Call.
  template <typename Message>
  void QueueCall(Peer& peer, const Message& call);
  template <typename Message>
  void StartCall(Peer& peer, const Message& call, const CachedProgramPointer& program);
  void StartPin(Peer& peer, const PinSnapshot& request);
  // See CallAssembler::CallHandler.
  bool StartAssembledCall(Peer& peer, std::string_view message);
  // Refuses the request and returns false if `fiber_count` more would exceed the fiber limit.
  bool AdmitFibers(Peer& peer, uint64_t request_id, size_t fiber_count = 1) const;

  Peer& FindOrCreatePeer(const rpc::Message& message);
  void DropPeer(rpc::Endpoint endpoint);

  // The timer runs only while something is outstanding.
  void ScheduleTick();
  void Tick();
  bool TickPeer(Peer& peer);

  ShardState shard_;
  ProgramCache programs_;
  absl::flat_hash_map<rpc::Endpoint, Peer*> peers_by_endpoint_;
  PeerId next_peer_id_ = 1;
  size_t short_call_count_ = 0;  // Since the last tick.
  io::Timer tick_timer_;
  FencingBarrier fencing_barrier_{&shard_};
  TableLockFence table_lock_fence_{&shard_};
  ClockFence clock_fence_{&shard_,
                          [this](const rpc::Message& message) { HandleRequests(message); }};
  Resolver resolver_;
  StagedCommitter staged_committer_{&shard_};
  BranchFinalizer finalizer_{&shard_, &staged_committer_};
  CommitExecutor commits_{&shard_, &staged_committer_, &finalizer_};
  OutcomeResponder outcomes_{&shard_, &finalizer_};
  InDoubtMonitor in_doubt_monitor_{&shard_, &resolver_, &finalizer_};
  OutcomeSweeper sweeper_{&shard_, &resolver_};
  LogCloser log_closer_{&shard_};
  LockReporter lock_reporter_{&shard_};
  ChangeLogService change_log_service_{&shard_, &log_closer_};
  CallQueue call_queue_{&shard_};  // Outlives the operations of the next two.
  ReadExecutor reads_{&shard_};
  WriteExecutor writes_{&shard_, &commits_, &finalizer_, &outcomes_};
  CallAssembler assembler_;
  recovery::RecoveryService forced_recovery_{&shard_, &finalizer_, &outcomes_};
  io::FiberGroup barrier_fibers_;
};

}  // namespace twinleaf::transaction

#endif  // TWINLEAF_TRANSACTION_PARTICIPANT_ENGINE_H_
