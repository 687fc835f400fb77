#include "transaction/participant/clock_fence.h"

#include <algorithm>
#include <utility>

namespace twinleaf::transaction {
namespace {

using namespace std::chrono_literals;

constexpr Duration kEnrollmentPollPeriod = 2ms;
// If the server has failed, the lower bound passes its last snapshot in this time: it lags by at
// most a fifth of kClockHeartbeatPeriod, and advances at four fifths of the rate or more.
constexpr Duration kCloseTimeout = 100ms;
constexpr size_t kMaxClosedGenerationCount = 16;

ClockHeader ReadClockHeader(std::string_view payload) {
  ClockHeader header;
  // It stops at the first other message.
  DispatchMessages<ClockHeader>(payload, [&](const ClockHeader& message) { header = message; });
  return HasValidTimestamps(header) ? header : ClockHeader();
}

}  // namespace

ClockFence::ClockFence(ShardState* shard, rpc::Transport::MessageHandler handle_requests)
    : shard_(*shard), handle_requests_(std::move(handle_requests)) {
  SetClockHandlers<&ClockFence::HandleHeartbeat, &ClockFence::HandleStop, &ClockFence::HandleEnd>(
      shard_.transport, this);
  shard_.transport->AddLinkFailureHandler(
      [this](rpc::Endpoint peer) { deferred_payloads_.erase(peer); });
}

// The predecessor logs the end of an interval before any commit outside it, so an interval that is
// still open has lasted until this term.
void ClockFence::HandlePrimaryStarted(Partition& partition) {
  ClockIntervals& intervals = partition.clock_intervals();
  if (intervals.is_open() && intervals.intervals.back().generation != shard_.clock_generation) {
    const ClusterTime* end = FindClosedGeneration(intervals.intervals.back().generation);
    intervals.intervals.back().end = end != nullptr ? end->timestamp : 0;
    LogIntervals(partition);
  }
  if (shard_.clock_generation == 0) return;
  if (intervals.is_open() && !unjoined_coordinators_.empty()) {
    intervals.intervals.pop_back();
    LogIntervals(partition);
  }
  if (!intervals.is_open()) StartEnrollment();
}

void ClockFence::HandleHeartbeat(const rpc::Endpoint& sender, const ClockHeartbeat& heartbeat) {
  if (heartbeat.generation == 0) return;
  if (FindClosedGeneration(heartbeat.generation) != nullptr) {
    return SendClockMessage(*shard_.transport, sender, ClockStop{heartbeat.generation});
  }
  if (shard_.clock_generation == 0) OpenGeneration(heartbeat.generation, sender);
  if (shard_.clock_generation != heartbeat.generation) return StartClosing();
  silent_tick_count_ = 0;
  lower_bound_.AddSample(heartbeat.timestamp, shard_.clock.GetMonotonicTime());
  shard_.clock.ObserveTimestamp(heartbeat.timestamp);
  if (enrollment_.max_commit_timestamp == 0) return;
  if (enrollment_.is_complete && !heartbeat.needs_reply) return;
  if (!enrollment_.is_complete && heartbeat.enrollment_id == enrollment_.id) {
    CompleteEnrollment(heartbeat.timestamp);
  }
  SendEnrollment();
}

void ClockFence::HandleStop(const rpc::Endpoint& sender, const ClockStop& stop) {
  if (stop.generation == 0 || stop.generation != shard_.clock_generation) {
    return SendClockMessage(*shard_.transport, sender, ClockEnd{stop.generation});
  }
  stop_requesters_.insert(sender);
  StartClosing();
}

void ClockFence::HandleEnd(const rpc::Endpoint& sender, const ClockEnd& end) {
  if (end.generation == 0 || end.generation != shard_.clock_generation || sender != server_) return;
  end.timestamp != 0 ? CloseGeneration(end.timestamp) : StartClosing();
}

bool ClockFence::CheckHeader(const rpc::Message& message) {
  const ClockHeader header = ReadClockHeader(message.payload);
  if (header.generation != shard_.clock_generation) [[unlikely]] {
    std::vector<DeferredPayload>& payloads = deferred_payloads_[message.sender];
    if (payloads.empty()) SendInvitation(message.sender);
    payloads.push_back({message.sender_boot_id, std::string(message.payload)});
    return false;
  }
  silent_tick_count_ = 0;
  if (!deferred_payloads_.empty() || !unjoined_coordinators_.empty()) [[unlikely]] {
    shard_.clock.ObserveTimestamp(header.clock);
    unjoined_coordinators_.erase(message.sender);
    ReleasePayloads(message.sender);
  }
  return true;
}

void ClockFence::SendInvitation(rpc::Endpoint coordinator) {
  SendClockMessage(*shard_.transport, coordinator,
                   ClockInvitation{shard_.clock_generation, server_.node_id});
}

void ClockFence::ReleasePayloads(rpc::Endpoint sender) {
  const auto entry = deferred_payloads_.extract(sender);
  if (entry.empty()) return;
  for (const DeferredPayload& payload : entry.mapped()) {
    handle_requests_({sender, payload.sender_boot_id, payload.bytes});
  }
}

void ClockFence::OpenGeneration(ClockGeneration generation, rpc::Endpoint server) {
  shard_.clock.CreateTimestamp();
  shard_.clock.SetFollowsWallClock(false);
  shard_.clock_generation = generation;
  shard_.history.StartRecording();
  server_ = server;
  lower_bound_ = {};
  for (const auto& [id, peer] : shard_.peers) {
    if (!peer->HasRequests()) continue;
    unjoined_coordinators_.insert(peer->channel.endpoint());
    SendInvitation(peer->channel.endpoint());
  }
  tick_timer_.StartPeriodic(kClockHeartbeatPeriod, [this] { Tick(); });
  StartEnrollment();
}

void ClockFence::StartEnrollment() {
  enrollment_ = {.id = (*shard_.environment.random)() | 1};
  enrollment_timer_.Start(Duration::zero(), [this] { AdvanceEnrollment(); });
}

void ClockFence::AdvanceEnrollment() {
  enrollment_timer_.Start(kEnrollmentPollPeriod, [this] { AdvanceEnrollment(); });
  if (std::ranges::any_of(shard_.peers, [&](const auto& entry) {
        return entry.second->HasRequests() &&
               unjoined_coordinators_.contains(entry.second->channel.endpoint());
      })) {
    return;
  }
  unjoined_coordinators_.clear();
  const auto needs_interval = [](Partition& partition) {
    return !partition.clock_intervals().is_open();
  };
  Timestamp timestamp = shard_.clock.CreateTimestamp();
  for (const auto& [id, partition] : shard_.partitions) {
    if (!needs_interval(*partition) || shard_.HasClockReached(*partition)) continue;
    // As in ShardState::WaitForClock(), no clock should run ahead because of the ceiling's lead.
    if (shard_.clock.GetMonotonicTime() < partition->start_time() + kMaxCeilingLead) return;
    timestamp = std::max(timestamp, partition->limits().inherited_ceiling());
  }
  if (enrollment_.max_prepare_timestamp == 0) enrollment_.max_prepare_timestamp = timestamp;
  if (std::ranges::any_of(shard_.branches.ListPrepared(), [&](const BranchPointer& branch) {
        return needs_interval(*branch->partition) && !branch->write_set->IsFinal() &&
               branch->prepare_timestamp <= enrollment_.max_prepare_timestamp;
      })) {
    return;
  }
  enrollment_timer_.Cancel();
  enrollment_.max_commit_timestamp = timestamp;
  SendEnrollment();
}

void ClockFence::SendEnrollment() {
  SendClockMessage(*shard_.transport, server_,
                   ClockEnrollment{shard_.clock_generation, enrollment_.id,
                                   enrollment_.max_commit_timestamp, enrollment_.is_complete});
}

// A snapshot from `timestamp` on returns its first result after every commit outside the generation
// has started, and one from `max_commit_timestamp` on includes them all.
void ClockFence::CompleteEnrollment(Timestamp timestamp) {
  enrollment_.is_complete = true;
  for (const auto& [id, partition] : shard_.partitions) {
    if (partition->clock_intervals().is_open()) continue;
    partition->clock_intervals().intervals.push_back(
        {shard_.clock_generation, std::max(timestamp, enrollment_.max_commit_timestamp)});
    LogIntervals(*partition);
  }
}

void ClockFence::StartClosing() {
  if (close_timer_.is_pending()) return;
  SendClockMessage(*shard_.transport, server_, ClockStop{shard_.clock_generation});
  close_timer_.Start(kCloseTimeout, [this] {
    CloseGeneration(lower_bound_.GetTimestamp(shard_.clock.GetMonotonicTime()));
  });
}

void ClockFence::CloseGeneration(Timestamp end_timestamp) {
  const ClockGeneration generation = std::exchange(shard_.clock_generation, 0);
  for (io::Timer* timer : {&enrollment_timer_, &close_timer_, &tick_timer_}) timer->Cancel();
  shard_.clock.ObserveTimestamp(end_timestamp);
  for (const auto& [id, partition] : shard_.partitions) {
    if (!partition->clock_intervals().is_open()) continue;
    partition->clock_intervals().intervals.back().end = end_timestamp;
    LogIntervals(*partition);
  }
  shard_.clock.SetFollowsWallClock(true);
  if (closed_generations_.size() == kMaxClosedGenerationCount) closed_generations_.pop_front();
  closed_generations_.push_back({generation, end_timestamp});
  unjoined_coordinators_.clear();
  for (const rpc::Endpoint requester : std::exchange(stop_requesters_, {})) {
    SendClockMessage(*shard_.transport, requester, ClockEnd{generation});
  }
  while (!deferred_payloads_.empty()) ReleasePayloads(deferred_payloads_.begin()->first);
}

const ClusterTime* ClockFence::FindClosedGeneration(ClockGeneration generation) const {
  const auto end = std::ranges::find(closed_generations_, generation, &ClusterTime::generation);
  return end == closed_generations_.end() ? nullptr : &*end;
}

void ClockFence::LogIntervals(Partition& partition) {
  // More than can begin before a snapshot in the first of them is registered.
  constexpr size_t kRecentIntervalCount = 4;
  List<ClockInterval>& intervals = partition.clock_intervals().intervals;
  auto* const recent_begin = intervals.end() - std::min(intervals.size(), kRecentIntervalCount);
  intervals.erase(std::remove_if(intervals.begin(), recent_begin,
                                 [&](const ClockInterval& interval) {
                                   return !shard_.history.HasRegistration(interval.begin,
                                                                          interval.end);
                                 }),
                  recent_begin);
  if (!partition.is_writable()) return;
  std::string metadata;
  PutMetadata(MetadataKey(MetadataKind::kClockIntervals), partition.clock_intervals(), &metadata);
  partition.AppendRecord({.internal_mutations = metadata}, Urgency::kImmediate);
}

void ClockFence::Tick() {
  if (++silent_tick_count_ > kMaxSilentHeartbeatCount) StartClosing();
  for (const auto& [sender, payloads] : deferred_payloads_) SendInvitation(sender);
}

}  // namespace twinleaf::transaction
