#include "transaction/participant/engine.h"

#include <functional>
#include <memory>
#include <utility>

#include "base/errors.h"
#include "base/overload_error.h"
#include "io/core_budget.h"
#include "transaction/participant/commit/branch_recovery.h"
#include "transaction/participant/drain.h"
#include "transaction/participant/forwarded_writes.h"
#include "transaction/participant/locks/deadlock_detector.h"
#include "transaction/participant/schema_barrier.h"
#include "transaction/protocol/timestamp_validation.h"

namespace twinleaf::transaction {
namespace {

using namespace std::chrono_literals;

// The silence of a coordinator that holds locks or snapshots, after which it is pinged, and after
// which it loses them.
constexpr int kLeafPingTickCount = CountTicks(400ms);
constexpr int kPeerTimeoutTickCount = CountTicks(1500ms);
// Far below EngineOptions::outcome_retention.
constexpr Duration kSpaceCheckPeriod = 1s;
constexpr uint64_t kMinSpareDiskSize = uint64_t{1} << 30;
constexpr int kProgressTickCount = CountTicks(5s);

bool IsRemoved(const topology::ClusterMap& map, NodeId node_id) {
  return map.FindNode(node_id) == nullptr && WasRemoved(map.state(), node_id);
}

}  // namespace

Engine::Engine(EngineDependencies dependencies, const EngineOptions& options)
    : shard_(std::move(dependencies), options),
      programs_(shard_.program_loader, options.increment_training_count,
                shard_.environment.compute_workers),
      tick_timer_(shard_.environment.loop),
      resolver_(
          shard_.environment, shard_.control,
          [this](rpc::Endpoint receiver, const Resolve& message) {
            shard_.SendToLeaf(receiver, message);
          },
          [this](rpc::Endpoint receiver) { shard_.transport->CloseLink(receiver); }),
      assembler_(&shard_, &programs_, std::bind_front(&Engine::StartAssembledCall, this)),
      barrier_fibers_(shard_.environment.loop) {
  shard_.log->SetObserver(this);
  shard_.transport->SetHandler(rpc::Service::kRequest, [this](const rpc::Message& message) {
    shard_.NoteArrival();
    if (clock_fence_.AdmitPayload(message)) HandleRequests(message);
  });
  shard_.transport->SetHandler(rpc::Service::kResolution, [this](const rpc::Message& message) {
    HandleResolutionMessages(message);
  });
  shard_.transport->AddLinkFailureHandler([this](rpc::Endpoint endpoint) { DropPeer(endpoint); });
  shard_.control->AddMapListener([this] {
    fencing_barrier_.HandleMapChanged();
    resolver_.HandleMapChanged();
    for (const auto& [endpoint, peer] : peers_by_endpoint_) {
      peer->is_removed = IsRemoved(*shard_.control->GetMap(), endpoint.node_id);
    }
    const topology::Node* node = shard_.control->GetMap()->FindNode(shard_.control->GetNodeId());
    if (node == nullptr || !node->is_stopping()) {
      shard_.stop_time.reset();
    } else if (!shard_.stop_time && node->boot_id() == shard_.transport->GetBootId()) {
      shard_.stop_time = shard_.environment.clock->GetMonotonicTime();
    }
  });
}

void Engine::NotifyWhenIdle(Task callback) {
  barrier_fibers_.Start([this, callback = std::move(callback)]() mutable {
    WaitForReaders(shard_);
    callback();
  });
}

void Engine::HandlePrimaryStarted(PartitionId id, Epoch epoch) {
  HandlePrimaryStopped(id);
  auto partition = std::make_shared<Partition>(id, epoch, shard_.log, shard_.store, &shard_.clock);
  shard_.partitions[id] = partition;
  shard_.history.HandlePrimaryStarted(*partition);
  clock_fence_.HandlePrimaryStarted(*partition);
  if (!RecoverBranches(shard_, finalizer_, partition)) return HandlePrimaryStopped(id);
  forced_recovery_.HandlePrimaryStarted(*partition);
  ScheduleTick();
}

void Engine::HandleEpochChanged(PartitionId id, Epoch epoch) {
  if (const auto& partition = shard_.FindPartition(id)) partition->HandleEpochChanged(epoch);
}

void Engine::HandlePrimaryStopped(PartitionId id) {
  const auto entry = shard_.partitions.extract(id);
  if (entry.empty()) return;
  Partition& partition = *entry.mapped();
  shard_.history.HandlePrimaryStopping(entry.mapped());
  partition.Stop();
  const Status reason = MakeLostBranchError(id);
  for (const BranchPointer& branch : shard_.branches.ListPartition(partition)) {
    shard_.branches.EndBranch(*branch, reason);
  }
}

void Engine::HandleCommitted(PartitionId id, Lsn lsn) {
  const auto& partition = shard_.FindPartition(id);
  if (partition == nullptr) return;
  table_lock_fence_.NoteCommit(*partition, lsn);
  partition->HandleCommitted(lsn);
}

void Engine::HandleLogSynced(PartitionId id, Lsn lsn) {
  if (const auto& partition = shard_.FindPartition(id)) partition->pipeline().HandleLogSynced(lsn);
}

void Engine::HandleLeaseRestored(PartitionId id) {
  if (const auto& partition = shard_.FindPartition(id)) partition->pipeline().HandleLeaseRestored();
}

void Engine::HandleBlockedChanged(PartitionId id, bool is_blocked) {
  if (const auto& partition = shard_.FindPartition(id))
    partition->pipeline().HandleBlockedChanged(is_blocked);
}

uint64_t Engine::GetRequestCount(PartitionId id) const {
  const auto& partition = shard_.FindPartition(id);
  return partition != nullptr ? partition->request_count : 0;
}

bool Engine::HasLargeCommit(PartitionId id) {
  const auto& partition = shard_.FindPartition(id);
  return partition != nullptr &&
         std::ranges::any_of(shard_.branches.ListPartition(*partition),
                             [](const BranchPointer& branch) { return branch->is_staged; });
}

void Engine::HandleDrainRequested(PartitionId id, Task drained) {
  const auto& partition = shard_.FindPartition(id);
  if (partition == nullptr) return;
  barrier_fibers_.Start([this, partition, drained = std::move(drained)]() mutable {
    DrainPartition(shard_, *partition, std::move(drained));
  });
}

bool Engine::CancelDrain(PartitionId id) {
  const auto& partition = shard_.FindPartition(id);
  return partition != nullptr && CancelPartitionDrain(*partition);
}

void Engine::HandleRequests(const rpc::Message& message) {
  // The most frequent messages come first.
  using Handlers = MessageHandlers<
      &Engine::HandleRead, &Engine::HandleWriteAndCommit, &Engine::HandleOutcomeRelease,
      &Engine::HandleClockHeader, &Engine::HandleWrite, &Engine::HandleResolve,
      &Engine::HandlePrepare, &Engine::HandleCommitOnePhase, &Engine::HandleWriteAndPrepare,
      &Engine::HandleValidateLocks, &Engine::HandleUpgradeLocks, &Engine::HandleStageWrites,
      &Engine::HandleRollback, &Engine::HandlePing, &Engine::HandleReset,
      &Engine::HandleDefineProgram, &Engine::HandleAcknowledgeChunk, &Engine::HandleCancel,
      &Engine::HandlePinSnapshot, &Engine::HandleSealSnapshot, &Engine::HandleRegisterSnapshot,
      &Engine::HandleReleaseSnapshot, &Engine::HandleSchemaVersionBarrier,
      &Engine::HandleDeadlockProbe, &Engine::HandleReportShedding, &Engine::HandleFencingToken,
      &Engine::HandleCallPart, &Engine::HandleFetchOutput, &Engine::HandleFetchWrites,
      &Engine::HandleStoreWrites>;
  bool is_in_range = true;
  const bool is_valid =
      Handlers::DispatchPayload(message.payload, [&](auto handler, const auto& request) {
        is_in_range = is_in_range && HasValidTimestamps(request);
        if (is_in_range) (this->*handler)(FindOrCreatePeer(message), request);
      });
  if (!is_valid || !is_in_range) shard_.transport->CloseLink(message.sender);
  ScheduleTick();
}

void Engine::HandleResolutionMessages(const rpc::Message& message) {
  bool is_in_range = true;
  const bool is_valid = DispatchMessages<Resolve, ResolveReply>(
      message.payload, [&]<typename Message>(const Message& request) {
        is_in_range = is_in_range && HasValidTimestamps(request);
        if (!is_in_range) return;
        if constexpr (std::is_same_v<Message, Resolve>) {
          outcomes_.HandleResolve(message.sender, nullptr, request);
        } else {
          resolver_.HandleReply(request);
        }
      });
  if (!is_valid || !is_in_range) shard_.transport->CloseLink(message.sender);
  ScheduleTick();
}

void Engine::HandleClockHeader(Peer&, const ClockHeader& message) {
  shard_.clock.ObserveTimestamp(message.clock);
}

void Engine::HandlePing(Peer& peer, const Ping& message) {
  shard_.clock.ObserveTimestamp(message.clock);
  // A higher query is one of an earlier boot.
  if (message.clock_query != 0 && message.clock_query <= peer.last_clock_query) {
    peer.answered_clock_query = message.clock_query;
    peer.is_clock_overdue = false;
  }
  const uint64_t map_version = shard_.control->GetMap()->version();
  if (message.map_version > map_version) {
    shard_.control->ReportNewerMap(peer.channel.endpoint().node_id, message.map_version);
  }
  if (message.request_id != 0) {
    shard_.SendStatus(peer, message.request_id, OkStatus());
  } else if (!message.is_answer) {
    peer.channel.Send(Ping{true, map_version});
  }
}

void Engine::HandleReset(Peer& peer, const Reset&) { DropPeer(peer.channel.endpoint()); }

void Engine::HandleDefineProgram(Peer& peer, const DefineProgram& message) {
  if (message.slot < kProgramSlotCount)
    peer.SetProgram(message.slot, programs_.LoadProgram(message));
}

CachedProgramPointer Engine::TakeProgram(Peer& peer, const Call& call) const {
  // The definition is missing if it was sent on a link that has failed.
  if (call.program_slot >= peer.programs.size() || peer.programs[call.program_slot] == nullptr ||
      call.targets.empty()) {
    shard_.transport->CloseLink(peer.channel.endpoint());
    return nullptr;
  }
  CachedProgramPointer& program = peer.programs[call.program_slot];
  return call.program_slot == 0 ? std::move(program) : program;
}

template <typename Message>
void Engine::QueueCall(Peer& peer, const Message& call) {
  CachedProgramPointer program = TakeProgram(peer, call);
  if (program == nullptr) return;
  call_queue_.Push(peer, call, [this, program = std::move(program)](Peer& sender, auto& copy) {
    StartCall(sender, copy, program);
    ScheduleTick();
  });
}

template <typename Message>
void Engine::StartCall(Peer& peer, const Message& call, const CachedProgramPointer& program) {
  if (peer.operations.contains(call.request_id))
    return shard_.transport->CloseLink(peer.channel.endpoint());
  if (peer.is_removed) [[unlikely]] {
    return shard_.SendStatus(
        peer, call.request_id,
        MakeError(errors::kRetryable,
                  "This node was removed from the cluster; connect to another aggregator"));
  }
  const PartitionId first_target = call.targets[0].partition.id;
  const size_t fiber_count = std::is_same_v<Message, Read> ? 1 : call.targets.size();
  if (!AdmitRequest(peer, call.request_id, first_target, fiber_count) ||
      !table_lock_fence_.AdmitProgram(peer, call.request_id, first_target, *program)) {
    return;
  }
  if (program->kind == access::Program::Kind::kWrite)
    peer.last_write_time = shard_.clock.GetMonotonicTime();
  if (program->long_run_count == 0) ++short_call_count_;
  if (!program->code.ok()) return shard_.SendStatus(peer, call.request_id, program->code.status());
  if constexpr (std::is_same_v<Message, Read>) {
    reads_.HandleRead(peer, call, program);
  } else if constexpr (std::is_same_v<Message, Write>) {
    writes_.HandleWrite(peer, call, program);
  } else if constexpr (std::is_same_v<Message, WriteAndCommit>) {
    writes_.HandleWriteAndCommit(peer, call, program);
  } else {
    writes_.HandleWriteAndPrepare(peer, call, program);
  }
}

void Engine::HandleRead(Peer& peer, const Read& message) { QueueCall(peer, message); }

void Engine::HandleWrite(Peer& peer, const Write& message) { QueueCall(peer, message); }

void Engine::HandleWriteAndCommit(Peer& peer, const WriteAndCommit& message) {
  QueueCall(peer, message);
}

void Engine::HandleWriteAndPrepare(Peer& peer, const WriteAndPrepare& message) {
  QueueCall(peer, message);
}

void Engine::HandleUpgradeLocks(Peer& peer, const UpgradeLocks& message) {
  if (AdmitRequest(peer, message.request_id, message.partition))
    writes_.HandleUpgradeLocks(peer, message);
}

void Engine::HandleCallPart(Peer& peer, const CallPart& message) {
  if (message.offset != 0 || AdmitFibers(peer, message.request_id))
    assembler_.HandlePart(peer, message);
}

// Such a call has begun with its upload, which the memory budget bounds.
bool Engine::StartAssembledCall(Peer& peer, std::string_view message) {
  bool is_started = false;
  DispatchMessages<Read, Write, WriteAndCommit, WriteAndPrepare>(message, [&](const auto& call) {
    if (!HasValidTimestamps(call) || std::exchange(is_started, true)) return;
    if (const CachedProgramPointer program = TakeProgram(peer, call))
      StartCall(peer, call, program);
  });
  return is_started;
}

void Engine::HandleAcknowledgeChunk(Peer& peer, const AcknowledgeChunk& message) {
  const auto entry = peer.operations.find(message.request_id);
  if (entry != peer.operations.end()) entry->second->HandleChunkAcknowledged();
}

void Engine::HandleCancel(Peer& peer, const Cancel& message) {
  const auto entry = peer.operations.find(message.request_id);
  entry != peer.operations.end() ? entry->second->Cancel()
                                 : call_queue_.CancelRequest(peer, message.request_id);
}

void Engine::HandlePinSnapshot(Peer& peer, const PinSnapshot& message) {
  call_queue_.Push(peer, message, std::bind_front(&Engine::StartPin, this));
}

void Engine::StartPin(Peer& peer, const PinSnapshot& request) {
  if (!request.partitions.empty() &&
      !PassFencingBarrier(peer, request.request_id, request.partitions[0].id)) {
    return;
  }
  if (AdmitFibers(peer, request.request_id)) reads_.HandlePinSnapshot(peer, request);
}

void Engine::HandleSealSnapshot(Peer& peer, const SealSnapshot& message) {
  reads_.HandleSealSnapshot(peer, message);
}

void Engine::HandleRegisterSnapshot(Peer& peer, const RegisterSnapshot& message) {
  const auto snapshot = std::make_shared<Snapshot>();
  snapshot->registration = shard_.history.RegisterTimestamp(message.timestamp);
  peer.snapshots[message.snapshot_id] = snapshot;
}

void Engine::HandleReleaseSnapshot(Peer& peer, const ReleaseSnapshot& message) {
  peer.snapshots.erase(message.snapshot_id);
}

void Engine::HandleFetchOutput(Peer& peer, const FetchOutput& message) {
  writes_.HandleFetchOutput(peer, message);
}

void Engine::HandleFetchWrites(Peer& peer, const FetchWrites& message) {
  SendWrites(shard_, peer, message);
}

void Engine::HandleStoreWrites(Peer& peer, const StoreWrites& message) {
  shard_.SendStatus(peer, message.request_id, AddWritesToSnapshot(peer, message));
}

void Engine::HandleRollback(Peer& peer, const Rollback& message) {
  call_queue_.CancelTransaction(peer, message.transaction);
  finalizer_.HandleRollback(peer, message);
}

void Engine::HandleValidateLocks(Peer& peer, const ValidateLocks& message) {
  commits_.HandleValidateLocks(peer, message);
}

void Engine::HandleStageWrites(Peer& peer, const StageWrites& message) {
  commits_.HandleStageWrites(peer, message);
}

void Engine::HandleCommitOnePhase(Peer& peer, const CommitOnePhase& message) {
  peer.last_write_time = shard_.clock.GetMonotonicTime();
  commits_.HandleCommitOnePhase(peer, message);
}

void Engine::HandlePrepare(Peer& peer, const Prepare& message) {
  peer.last_write_time = shard_.clock.GetMonotonicTime();
  commits_.HandlePrepare(peer, message);
}

void Engine::HandleResolve(Peer& peer, const Resolve& message) {
  if (message.action == Resolve::Action::kAbort &&
      message.transaction.coordinator_id == peer.coordinator_id) {
    call_queue_.CancelTransaction(peer, message.transaction.start_timestamp);
  }
  outcomes_.HandleResolve(peer.channel.endpoint(), &peer, message);
}

void Engine::HandleOutcomeRelease(Peer& peer, const OutcomeRelease& message) {
  outcomes_.HandleOutcomeRelease(peer, message);
}

void Engine::HandleSchemaVersionBarrier(Peer& peer, const SchemaVersionBarrier& message) {
  // The coordinator repeats a barrier after this refusal.
  if (!io::CanStartFibers(1) && !message.partitions.empty()) {
    return shard_.RefuseRequest(peer, message.request_id, message.partitions[0].id);
  }
  barrier_fibers_.Start([&] { RaiseSchemaBarriers(shard_, peer, message); });
}

void Engine::HandleDeadlockProbe(Peer&, const DeadlockProbe& message) {
  ForwardDeadlockProbe(shard_, message);
}

void Engine::HandleReportShedding(Peer&, const ReportShedding& message) {
  shard_.refusals.AddRefusals(RefusalCause::kQueueingDelay, message.statement_count);
}

// NOLINTNEXTLINE(readability-convert-member-functions-to-static): MessageHandlers needs a member.
void Engine::HandleFencingToken(Peer& peer, const FencingToken& message) {
  peer.last_token = message;
}

bool Engine::AdmitRequest(Peer& peer, uint64_t request_id, PartitionId partition,
                          size_t fiber_count) {
  return PassFencingBarrier(peer, request_id, partition) &&
         AdmitFibers(peer, request_id, fiber_count);
}

bool Engine::PassFencingBarrier(Peer& peer, uint64_t request_id, PartitionId partition) {
  const uint64_t token = peer.GetFencingToken(request_id);
  if (token == 0 || fencing_barrier_.Admits(token)) return true;
  shard_.RefuseRequest(peer, request_id, partition);
  return false;
}

bool Engine::AdmitFibers(Peer& peer, uint64_t request_id, size_t fiber_count) const {
  if (io::CanStartFibers(fiber_count)) [[likely]] {
    return true;
  }
  shard_.SendStatus(peer, request_id,
                    MakeOverloadError("a leaf's vm.max_map_count allows no more waiting requests"));
  return false;
}

void Engine::FillStatus(topology::NodeStatus& status) const {
  for (topology::CopyStatus& copy : *status.mutable_copies()) {
    copy.set_request_count(GetRequestCount(copy.partition_id()));
  }
  topology::RequestLoad& load = *status.add_shard_loads();
  const PhaseTotals& served = shard_.served_requests;
  shard_.refusals.FillLoad(load);
  load.set_request_count(served.count);
  load.set_total_duration_microseconds(served.times.GetTotal() / 1us);
  for (const Duration duration : served.times.durations) {
    load.add_phase_microseconds(duration / 1us);
  }
}

Peer& Engine::FindOrCreatePeer(const rpc::Message& message) {
  Peer*& peer = peers_by_endpoint_[message.sender];
  if (peer == nullptr) {
    auto& owner = shard_.peers[next_peer_id_];
    owner = std::make_unique<Peer>(
        Peer{next_peer_id_++, MakeCoordinatorId(message.sender_boot_id, message.sender.shard),
             Channel(shard_.transport, message.sender, rpc::Service::kReply)});
    peer = owner.get();
    peer->is_removed = IsRemoved(*shard_.control->GetMap(), message.sender.node_id);
  }
  peer->silent_tick_count = 0;
  return *peer;
}

void Engine::DropPeer(rpc::Endpoint endpoint) {
  const auto entry = peers_by_endpoint_.extract(endpoint);
  if (entry.empty()) return;
  Peer& peer = *entry.mapped();
  call_queue_.DropPeer(peer);
  in_doubt_monitor_.HandlePeerLost(peer);
  table_lock_fence_.HandlePeerLost(peer);
  for (const auto& [request_id, operation] : peer.operations) operation->Cancel();
  shard_.peers.erase(PeerId{peer.id});
}

void Engine::ScheduleTick() {
  if (!tick_timer_.is_pending()) tick_timer_.Start(kTickPeriod, [this] { Tick(); });
}

void Engine::Tick() {
  if (const MonotonicTime now = shard_.clock.GetMonotonicTime();
      now >= shard_.next_space_check_time) {
    shard_.next_space_check_time = now + kSpaceCheckPeriod;
    shard_.is_low_on_space = shard_.store->GetFreeDiskSize() <
                             std::max(kMinSpareDiskSize, shard_.store->GetStoredSize() / 2);
  }
  if (io::CoreBudget* budget = shard_.environment.core_budget)
    budget->CountShortRequests(std::exchange(short_call_count_, 0));
  bool is_busy = outcomes_.Tick();
  is_busy |= in_doubt_monitor_.Tick();
  is_busy |= log_closer_.Tick();
  for (const auto& [id, partition] : shard_.partitions) is_busy |= partition->pipeline().Tick();
  for (const auto& [id, peer] : shard_.peers) is_busy |= TickPeer(*peer);
  is_busy |= call_queue_.Tick();
  is_busy |= shard_.refusals.Tick();
  if (is_busy) ScheduleTick();
}

bool Engine::TickPeer(Peer& peer) {
  const bool has_deferred_messages = peer.channel.Tick();
  if (!peer.HasRequests() && peer.snapshots.empty() &&
      !shard_.branches.HasCoordinator(peer.coordinator_id)) {
    peer.silent_tick_count = 0;
    return has_deferred_messages;
  }
  if (++peer.progress_tick_count == kProgressTickCount) {
    peer.progress_tick_count = 0;
    for (const auto& [request_id, operation] : peer.operations) operation->ReportProgress();
  }
  if (++peer.silent_tick_count == kLeafPingTickCount) {
    peer.channel.Send(Ping{false, shard_.control->GetMap()->version()});
  } else if (peer.silent_tick_count >= kPeerTimeoutTickCount) {
    shard_.transport->CloseLink(peer.channel.endpoint());
  }
  return true;
}

}  // namespace twinleaf::transaction
