#ifndef TWINLEAF_TRANSACTION_PARTICIPANT_ENGINE_H_
#define TWINLEAF_TRANSACTION_PARTICIPANT_ENGINE_H_

#include <absl/container/flat_hash_map.h>

#include "io/fiber.h"
#include "replication/replicated_log.h"
#include "transaction/participant/call_assembler.h"
#include "transaction/participant/commit/commit_participant.h"
#include "transaction/participant/fencing_barrier.h"
#include "transaction/participant/options.h"
#include "transaction/participant/program_cache.h"
#include "transaction/participant/read_executor.h"
#include "transaction/participant/shard_state.h"
#include "transaction/participant/write_executor.h"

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
  void HandleCommitted(PartitionId id, Lsn lsn) override;
  void HandleLeaseRestored(PartitionId id) override;
  void HandleBlockedChanged(PartitionId id, bool is_blocked) override;
  bool HasLargeCommit(PartitionId id) override;
  void HandleDrainRequested(PartitionId id, Task drained) override;
  bool CancelDrain(PartitionId id) override;
  void FillStatus(topology::NodeStatus& status) const override;

 private:
  void HandleRequests(const rpc::Message& message);
  void HandleResolutionMessages(const rpc::Message& message);

  void Handle(Peer& peer, const Ping& message);
  void Handle(Peer& peer, const Reset& message);
  void Handle(Peer& peer, const DefineProgram& message);
  void Handle(Peer& peer, const Call& message);
  void Handle(Peer& peer, const CallPart& message);
  void Handle(Peer& peer, const AcknowledgeChunk& message);
  void Handle(Peer& peer, const Cancel& message);
  void Handle(Peer& peer, const PinSnapshot& message);
  void Handle(Peer& peer, const SealSnapshot& message);
  void Handle(Peer& peer, const ReleaseSnapshot& message);
  void Handle(Peer& peer, const FetchWrites& message);
  void Handle(Peer& peer, const StoreWrites& message);
  void Handle(Peer& peer, const Rollback& message);
  void Handle(Peer& peer, const Prepare& message);
  void Handle(Peer& peer, const Resolve& message);
  void Handle(Peer& peer, const OutcomeRelease& message);
  void Handle(Peer& peer, const SchemaVersionBarrier& message);
  void Handle(Peer& peer, const DeadlockProbe& message);
  void Handle(Peer& peer, const ReportShedding& message);
  static void Handle(Peer& peer, const FencingToken& message) { peer.last_token = message; }

  // Refuses the request for `partition`, and returns false, if its fencing token has to wait.
  bool PassFencingBarrier(Peer& peer, uint64_t request_id, PartitionId partition);

  void StartCall(Peer& peer, const Call& message, const CachedProgramPointer& program);
  // Adds a request to the measurement of this loop iteration.
  void CountRequest(Peer& peer);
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
  size_t iteration_request_count_ = 0;
  io::Timer tick_timer_;
  FencingBarrier fencing_barrier_{&shard_};
  CommitParticipant participant_;
  ReadExecutor reads_;
  WriteExecutor writes_;
  CallAssembler assembler_;
  io::FiberGroup barrier_fibers_;
};

}  // namespace twinleaf::transaction

#endif  // TWINLEAF_TRANSACTION_PARTICIPANT_ENGINE_H_
