#include "transaction/participant/engine.h"

#include <functional>
#include <memory>
#include <utility>

#include "base/errors.h"
#include "transaction/participant/barriers.h"
#include "transaction/participant/forwarded_writes.h"
#include "transaction/participant/locks/deadlock_detector.h"

namespace twinleaf::transaction {
namespace {

using namespace std::chrono_literals;

// The silence of a coordinator that holds locks or snapshots, after which it is pinged, and after
// which it loses them.
constexpr int kPingTickCount = CountTicks(400ms);
constexpr int kPeerTimeoutTickCount = CountTicks(1500ms);
// Far below EngineOptions::outcome_retention.
constexpr Duration kSpaceCheckPeriod = 1s;
constexpr uint64_t kMinSpareDiskSize = uint64_t{1} << 30;
constexpr int kProgressTickCount = CountTicks(5s);

// Returns whether the timestamps of `message` that can raise the shard's clock are far enough from
// overflow. No wall clock exceeds kMaxTimestamp.
template <typename Message>
bool HasValidTimestamps(const Message& message) {
  constexpr Timestamp kMaxTimestamp = INT64_MAX;
  Timestamp timestamp = 0;
  if constexpr (requires { message.clock; }) timestamp = message.clock;
  if constexpr (requires { message.timestamp; }) timestamp = std::max(timestamp, message.timestamp);
  if constexpr (requires { message.read_timestamp; })
    timestamp = std::max(timestamp, message.read_timestamp);
  return timestamp <= kMaxTimestamp;
}

}  // namespace

Engine::Engine(EngineDependencies dependencies, const EngineOptions& options)
    : shard_(std::move(dependencies), options),
      programs_(shard_.program_loader, options.increment_training_count,
                shard_.environment.compute_workers),
      tick_timer_(shard_.environment.loop),
      participant_(&shard_),
      reads_(&shard_),
      writes_(&shard_, &participant_),
      assembler_(&shard_, &programs_, std::bind_front(&Engine::StartCall, this)),
      barrier_fibers_(shard_.environment.loop) {
  shard_.log->SetObserver(this);
  shard_.transport->SetHandler(rpc::Service::kRequest,
                               [this](const rpc::Message& message) { HandleRequests(message); });
  shard_.transport->SetHandler(rpc::Service::kResolution, [this](const rpc::Message& message) {
    HandleResolutionMessages(message);
  });
  shard_.transport->AddLinkFailureHandler([this](rpc::Endpoint endpoint) { DropPeer(endpoint); });
  shard_.control->AddMapListener([this] {
    fencing_barrier_.HandleMapChanged();
    participant_.resolver().HandleMapChanged();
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
  partition->start_time = shard_.environment.clock->GetMonotonicTime();
  shard_.partitions[id] = partition;
  if (!participant_.RecoverBranches(partition)) return HandlePrimaryStopped(id);
  ScheduleTick();
}

void Engine::HandleEpochChanged(PartitionId id, Epoch epoch) {
  if (const auto& partition = shard_.FindPartition(id)) partition->HandleEpochChanged(epoch);
}

void Engine::HandlePrimaryStopped(PartitionId id) {
  const auto entry = shard_.partitions.extract(id);
  if (entry.empty()) return;
  Partition& partition = *entry.mapped();
  partition.Stop();
  const Status reason = MakeLostBranchError(id);
  for (const BranchPointer& branch : shard_.branches.ListPartition(partition)) {
    shard_.branches.EndBranch(*branch, reason);
  }
}

void Engine::HandleCommitted(PartitionId id, Lsn lsn) {
  if (const auto& partition = shard_.FindPartition(id)) partition->HandleCommitted(lsn);
}

void Engine::HandleLeaseRestored(PartitionId id) {
  if (const auto& partition = shard_.FindPartition(id)) partition->HandleLeaseRestored();
}

void Engine::HandleBlockedChanged(PartitionId id, bool is_blocked) {
  if (const auto& partition = shard_.FindPartition(id)) partition->HandleBlockedChanged(is_blocked);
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
  bool is_in_range = true;
  const bool is_valid =
      DispatchMessages<Call, OutcomeRelease, Prepare, Resolve, Rollback, Ping, Reset, DefineProgram,
                       AcknowledgeChunk, Cancel, PinSnapshot, SealSnapshot, ReleaseSnapshot,
                       SchemaVersionBarrier, DeadlockProbe, ReportShedding, FencingToken, CallPart,
                       FetchWrites, StoreWrites>(message.payload, [&](const auto& request) {
        is_in_range = is_in_range && HasValidTimestamps(request);
        if (is_in_range) Handle(FindOrCreatePeer(message), request);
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
          participant_.HandleResolve(message.sender, nullptr, request);
        } else {
          participant_.resolver().HandleReply(request);
        }
      });
  if (!is_valid || !is_in_range) shard_.transport->CloseLink(message.sender);
  ScheduleTick();
}

void Engine::Handle(Peer& peer, const Ping& message) {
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

void Engine::Handle(Peer& peer, const Reset&) { DropPeer(peer.channel.endpoint()); }

void Engine::Handle(Peer& peer, const DefineProgram& message) {
  if (message.slot >= kProgramSlotCount) return;
  if (message.slot >= peer.programs.size()) peer.programs.resize(message.slot + 1);
  peer.programs[message.slot] = programs_.LoadProgram(message);
}

void Engine::Handle(Peer& peer, const Call& message) {
  // The definition is missing if it was sent on a link that has failed.
  if (message.program_slot >= peer.programs.size() ||
      peer.programs[message.program_slot] == nullptr || message.targets.empty() ||
      peer.operations.contains(message.request_id)) {
    return shard_.transport->CloseLink(peer.channel.endpoint());
  }
  CachedProgramPointer& program = peer.programs[message.program_slot];
  StartCall(peer, message, program);
  if (message.program_slot == 0) program.reset();
}

void Engine::Handle(Peer& peer, const CallPart& message) {
  if (message.offset != 0 || AdmitFibers(peer, message.request_id))
    assembler_.HandlePart(peer, message);
}

void Engine::StartCall(Peer& peer, const Call& message, const CachedProgramPointer& program) {
  CountRequest(peer);
  if (!PassFencingBarrier(peer, message.request_id, message.targets[0].partition.id)) return;
  if (!program->code.ok()) {
    shard_.SendStatus(peer, message.request_id, program->code.status());
  } else if (program->kind == access::Program::Kind::kWrite ||
             message.HasFlag(Call::kUpgradesLocks)) {
    if (!AdmitFibers(peer, message.request_id, message.targets.size())) return;
    writes_.HandleCall(peer, message, program);
  } else if (AdmitFibers(peer, message.request_id)) {
    reads_.HandleCall(peer, message, program);
  }
}

void Engine::Handle(Peer& peer, const AcknowledgeChunk& message) {
  const auto entry = peer.operations.find(message.request_id);
  if (entry != peer.operations.end()) entry->second->HandleChunkAcknowledged();
}

void Engine::Handle(Peer& peer, const Cancel& message) {
  const auto entry = peer.operations.find(message.request_id);
  if (entry != peer.operations.end()) entry->second->Cancel();
}

void Engine::Handle(Peer& peer, const PinSnapshot& message) {
  CountRequest(peer);
  if (!message.partitions.empty() &&
      !PassFencingBarrier(peer, message.request_id, message.partitions[0].id)) {
    return;
  }
  if (AdmitFibers(peer, message.request_id)) reads_.HandlePinSnapshot(peer, message);
}

void Engine::Handle(Peer& peer, const SealSnapshot& message) {
  reads_.HandleSealSnapshot(peer, message);
}

void Engine::Handle(Peer& peer, const ReleaseSnapshot& message) {
  peer.snapshots.erase(message.snapshot_id);
}

void Engine::Handle(Peer& peer, const FetchWrites& message) { SendWrites(shard_, peer, message); }

void Engine::Handle(Peer& peer, const StoreWrites& message) {
  shard_.SendStatus(peer, message.request_id, AddWritesToSnapshot(peer, message));
}

void Engine::Handle(Peer& peer, const Rollback& message) {
  participant_.HandleRollback(peer, message);
}

void Engine::Handle(Peer& peer, const Prepare& message) {
  CountRequest(peer);
  participant_.HandlePrepare(peer, message);
}

void Engine::Handle(Peer& peer, const Resolve& message) {
  participant_.HandleResolve(peer.channel.endpoint(), &peer, message);
}

void Engine::Handle(Peer& peer, const OutcomeRelease& message) {
  participant_.HandleOutcomeRelease(peer, message);
}

void Engine::Handle(Peer& peer, const SchemaVersionBarrier& message) {
  // The coordinator repeats a fence after this refusal.
  if (!io::CanStartFibers(1) && !message.partitions.empty()) {
    return shard_.RefuseRequest(peer, message.request_id, message.partitions[0].id);
  }
  barrier_fibers_.Start([&] { RaiseSchemaBarriers(shard_, peer, message); });
}

void Engine::Handle(Peer&, const DeadlockProbe& message) { HandleDeadlockProbe(shard_, message); }

void Engine::Handle(Peer& peer, const ReportShedding& message) {
  shard_.refusals.AddRefusals(RefusalCause::kQueueingDelay, message.statement_count);
  shard_.load_monitor.AddRefusals(message.statement_count);
  // A coordinator that admits nothing would never learn that its limit has been raised.
  shard_.SendStatus(peer, 0, OkStatus());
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
  shard_.SendStatus(
      peer, request_id,
      MakeError(errors::kRetryable,
                "a leaf is overloaded: vm.max_map_count allows no more waiting requests"));
  return false;
}

void Engine::CountRequest(Peer& peer) {
  peer.has_sent_request = true;
  if (iteration_request_count_++ > 0) return;
  const MonotonicTime start_time = shard_.environment.clock->GetMonotonicTime();
  shard_.environment.loop->DeferFlush([this, start_time] {
    const Duration duration = shard_.environment.clock->GetMonotonicTime() - start_time;
    const size_t request_count = std::exchange(iteration_request_count_, 0);
    shard_.load_monitor.AddIteration(request_count, duration);
    shard_.statistics.request_count += request_count;
    shard_.statistics.total_duration += duration * request_count;
  });
}

void Engine::FillStatus(topology::NodeStatus& status) const {
  for (topology::CopyStatus& copy : *status.mutable_copies()) {
    if (const auto& partition = shard_.FindPartition(copy.partition_id())) {
      copy.set_request_count(partition->request_count);
    }
  }
  topology::RequestLoad& load = *status.add_shard_loads();
  load.set_request_count(shard_.statistics.request_count);
  load.set_total_duration_microseconds(shard_.statistics.total_duration /
                                       std::chrono::microseconds(1));
  shard_.refusals.FillLoad(load);
}

Peer& Engine::FindOrCreatePeer(const rpc::Message& message) {
  Peer*& peer = peers_by_endpoint_[message.sender];
  if (peer == nullptr) {
    auto& owner = shard_.peers[next_peer_id_];
    owner = std::make_unique<Peer>(
        Peer{next_peer_id_++, MakeCoordinatorId(message.sender_boot_id, message.sender.shard),
             Channel(shard_.transport, message.sender, rpc::Service::kReply)});
    peer = owner.get();
  }
  peer->silent_tick_count = 0;
  return *peer;
}

void Engine::DropPeer(rpc::Endpoint endpoint) {
  const auto entry = peers_by_endpoint_.extract(endpoint);
  if (entry.empty()) return;
  Peer& peer = *entry.mapped();
  participant_.HandlePeerLost(peer);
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
  bool is_busy = participant_.Tick();
  for (const auto& [id, partition] : shard_.partitions) is_busy |= partition->Tick();
  size_t active_peer_count = 0;
  for (const auto& [id, peer] : shard_.peers) {
    active_peer_count += std::exchange(peer->has_sent_request, false) ? 1 : 0;
    is_busy |= TickPeer(*peer);
  }
  shard_.load_monitor.UpdateLimit(active_peer_count, kTickPeriod);
  is_busy |= shard_.refusals.Tick();
  if (is_busy || shard_.load_monitor.request_limit() != 0) ScheduleTick();
}

bool Engine::TickPeer(Peer& peer) {
  const bool has_deferred_messages = peer.channel.Tick();
  if (peer.operations.empty() && peer.snapshots.empty() &&
      !shard_.branches.HasCoordinator(peer.coordinator_id)) {
    peer.silent_tick_count = 0;
    return has_deferred_messages;
  }
  if (++peer.progress_tick_count == kProgressTickCount) {
    peer.progress_tick_count = 0;
    for (const auto& [request_id, operation] : peer.operations) operation->ReportProgress();
  }
  if (++peer.silent_tick_count == kPingTickCount) {
    peer.channel.Send(Ping{false, shard_.control->GetMap()->version()});
  } else if (peer.silent_tick_count >= kPeerTimeoutTickCount) {
    shard_.transport->CloseLink(peer.channel.endpoint());
  }
  return true;
}

}  // namespace twinleaf::transaction
