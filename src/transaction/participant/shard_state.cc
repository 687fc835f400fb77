#include "transaction/participant/shard_state.h"

#include <algorithm>
#include <utility>

#include "base/cluster_version.h"
#include "base/errors.h"

namespace twinleaf::transaction {
namespace {

const std::shared_ptr<Partition> kNoPartition;

// Adds the times of its request to `reply`, and to the shard's statistics.
void RecordTimes(const ShardState& shard, const Peer& peer, Reply& reply) {
  const MonotonicTime now = shard.environment.clock->GetMonotonicTime();
  const auto report = [&](const io::PhaseTimer& timer, Duration poll_window_length) {
    const PhaseTimes times = timer.GetTimes(now);
    if (reply.request_id != 0 && !reply.has_more_chunks && !IsRefusal(reply.status)) {
      shard.served_requests += {1, times};
      // Only the coordinator can tell when in the poll window a request has arrived.
      shard.served_requests.times[Phase::kLeafQueue] += poll_window_length / 2;
    }
    if (shard.transport->GetClusterVersion() < cluster_version::kPeakLoad) return;
    LeafTimes& reported = reply.times.emplace_back();
    std::ranges::transform(kLeafPhases, reported.durations.begin(),
                           [&](Phase phase) { return times[phase].count(); });
    reported.poll_window_length = poll_window_length.count();
    if (const auto id = timer.slowest_target.partition) reported.slowest_partition.push_back(*id);
  };
  if (const auto entry = peer.operations.find(reply.request_id); entry != peer.operations.end()) {
    report(entry->second->timer, entry->second->poll_window_length());
  } else {
    report(shard.arrival.StartTimer(shard.environment.clock, now),
           shard.arrival.poll_window.length);
  }
}

}  // namespace

io::PhaseTimer RequestArrival::StartTimer(const io::Clock* clock, MonotonicTime now) const {
  io::PhaseTimer timer(clock, Phase::kLeafQueue, poll_window.end);
  timer.SwitchPhase(Phase::kLeafExecution, std::min(execution_start_time, now));
  return timer;
}

Operation::Operation(ShardState* shard, Peer& peer, uint64_t request_id)
    : timer(shard->arrival.StartTimer(shard->environment.clock,
                                      shard->environment.clock->GetMonotonicTime())),
      shard_(shard),
      peer_id_(peer.id),
      coordinator_id_(peer.coordinator_id),
      request_id_(request_id),
      fencing_token_(peer.GetFencingToken(request_id)),
      window_(peer.GetWindow(request_id)),
      poll_window_length_(shard->arrival.poll_window.length) {
  // Only a malformed request repeats an id. The end of the link could not cancel the earlier one.
  if (Operation* earlier = std::exchange(peer.operations[request_id], this)) earlier->Cancel();
}

Operation::~Operation() {
  Peer* peer = FindPeer();
  if (peer == nullptr) return;
  const auto entry = peer->operations.find(request_id_);
  if (entry != peer->operations.end() && entry->second == this) peer->operations.erase(entry);
}

Peer* Operation::FindPeer() const { return shard_->FindPeer(peer_id_); }

void Operation::SendReply(Reply& reply) const {
  reply.request_id = request_id_;
  reply.window = window_;
  if (Peer* peer = FindPeer()) shard_->SendReply(*peer, reply);
}

void Operation::SendStatus(Status status) const {
  Reply reply{.status = std::move(status)};
  SendReply(reply);
}

void Operation::RefuseRequest(PartitionId partition) const {
  if (Peer* peer = FindPeer()) shard_->RefuseRequest(*peer, request_id_, partition);
}

Status Operation::CheckFencingToken() const {
  if (fencing_token_ == 0) return OkStatus();
  const Peer* peer = FindPeer();
  const topology::Node* node =
      peer == nullptr ? nullptr
                      : shard_->control->GetMap()->FindNode(peer->channel.endpoint().node_id);
  if (node != nullptr && node->failure_map_version() <= fencing_token_) return OkStatus();
  return MakeError(errors::kRetryable,
                   "the transaction was rolled back: the session has lost its user-level locks, "
                   "because its aggregator was declared down");
}

Peer* ShardState::FindPeer(PeerId id) const {
  const auto entry = peers.find(id);
  return entry == peers.end() ? nullptr : entry->second.get();
}

const std::shared_ptr<Partition>& ShardState::FindPartition(PartitionId id) const {
  const auto entry = partitions.find(id);
  return entry == partitions.end() ? kNoPartition : entry->second;
}

const std::shared_ptr<Partition>& ShardState::FindServingPartition(PartitionEpoch target) const {
  const std::shared_ptr<Partition>& partition = FindPartition(target.id);
  return partition != nullptr && partition->AcceptsEpoch(target.epoch) ? partition : kNoPartition;
}

bool ShardState::IsJobThread(const Peer& peer) const {
  const topology::Node* node = control->GetMap()->FindNode(peer.channel.endpoint().node_id);
  return node == nullptr || node->role() == topology::Node::LEAF;
}

void ShardState::SendReply(Peer& peer, Reply& reply) const {
  if (reply.has_writes) peer.last_write_time = std::max(peer.last_write_time, last_commit_time);
  if (reply.timestamp == 0) reply.timestamp = clock.latest();
  if (reply.window.limit == 0) reply.window = peer.GetWindow(reply.request_id);
  reply.scan_parallelism = options.scan_parallelism;
  reply.is_low_on_space = is_low_on_space;
  if (clock_generation != 0)
    reply.revealed_time = {clock_generation, history.max_visible_timestamp()};
  RecordTimes(*this, peer, reply);
  peer.channel.Send(reply);
}

void ShardState::SendStatus(Peer& peer, uint64_t request_id, Status status) const {
  Reply reply{request_id, std::move(status)};
  SendReply(peer, reply);
}

void ShardState::RefuseRequest(Peer& peer, uint64_t request_id, PartitionId partition) const {
  peer.channel.DeferMessage(Ping{true, control->GetMap()->version()});
  Reply reply{request_id,
              MakeError(errors::kNotServing, "its primary is not serving yet or any more")};
  reply.partitions.push_back({partition});
  const std::shared_ptr<Partition>& primary = FindPartition(partition);
  reply.is_draining =
      primary != nullptr && primary->is_writable() && primary->drain().max_start_timestamp != 0;
  SendReply(peer, reply);
}

Status ShardState::ResolveCommitDependency(Branch& branch) {
  const WriteSet::State state = std::exchange(branch.commit_dependency, nullptr)->state();
  const std::optional<Branch::CallWrites> fallback = std::exchange(branch.fallback_writes, {});
  if (!fallback || state == WriteSet::State::kCommitted ||
      !options.safeguards.checks_commit_dependency) {
    return OkStatus();
  }
  if (state == WriteSet::State::kAborted) {
    branch.ReplaceCallWrites(*fallback);
    return OkStatus();
  }
  Status status = MakeLostBranchError(branch.partition->id());
  branches.EndBranch(branch, status);
  return status;
}

void ShardState::AdvanceClock(const Partition& partition) {
  const Timestamp ceiling = partition.limits().inherited_ceiling();
  const Timestamp now = clock.CreateTimestamp();
  if (now >= ceiling) return;
  const Duration delay = std::min<Duration>(
      SubtractTimestamps(ceiling, now),
      partition.start_time() + kMaxCeilingLead - environment.clock->GetMonotonicTime());
  if (delay > Duration::zero()) io::SleepFiber(delay);
  clock.ObserveTimestamp(ceiling);
}

bool IsRefusal(const Status& status) {
  return !status.ok() &&
         (HasErrorCode(status, errors::kRetryable) || HasErrorCode(status, errors::kNotServing));
}

Status MakeLostBranchError(PartitionId partition) {
  return MakeError(errors::kRetryable,
                   "the transaction lost its locks and writes in partition {}: the primary or the "
                   "connection to it has changed",
                   partition);
}

Status MakeUndecidedRowError() {
  return MakeError(errors::kRetryable,
                   "a row belongs to a prepared transaction that waits for an unavailable "
                   "partition");
}

Status MakeCancelledError() {
  return MakeError(errors::kInterrupted, "Query execution was interrupted");
}

}  // namespace twinleaf::transaction
