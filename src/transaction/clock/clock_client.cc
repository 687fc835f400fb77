#include "transaction/clock/clock_client.h"

#include <algorithm>
#include <utility>

#include "io/phase_timer.h"

namespace twinleaf::transaction {
namespace {

using namespace std::chrono_literals;

// A busy coordinator renews its sample before that expires, so that no commit waits for a poll.
constexpr Duration kPollPeriod = kClockSampleLifetime / 2;
// While statements wait for the lower bound, more frequent polls bring the bounds closer together.
constexpr Duration kWaitingPollPeriod = 400us;
// The timeout of a poll counts checks, so that a pause of this thread is not blamed on the server.
constexpr Duration kPollCheckPeriod = 25ms;
constexpr int kMaxUnansweredCheckCount = 4;
// Only a node whose clock was ahead when it joined causes a longer wait. The next generation starts
// above that clock.
constexpr Duration kMaxLowerBoundDelay = 250ms;
constexpr Duration kDemandReportPeriod = 200ms;

}  // namespace

ClockClient::ClockClient(const io::Environment& environment, rpc::Transport* transport,
                         topology::ControlClient* control, HybridClock* clock, LinkPinger ping_link)
    : environment_(environment),
      transport_(transport),
      control_(control),
      clock_(clock),
      ping_link_(std::move(ping_link)) {
  SetClockHandlers<&ClockClient::HandleSample, &ClockClient::HandleHeartbeat,
                   &ClockClient::HandleInvitation, &ClockClient::HandleEnd>(transport, this);
  transport->AddLinkFailureHandler([this](rpc::Endpoint peer) {
    if (current_id_ != 0 && peer == generations_.at(current_id_).server) LeaveGeneration();
  });
}

std::optional<ClusterTime> ClockClient::ChooseSnapshotTime(size_t pin_count) {
  ReportDemand(pin_count);
  if (!is_joined() || !WaitForUpperBound() || !permits_snapshots_) return std::nullopt;
  const Timestamp timestamp = clock_->CreateTimestamp();
  const Timestamp max_timestamp =
      upper_bound_.GetTimestamp(clock_->GetMonotonicTime()) + kMaxLowerBoundDelay / 1us;
  if (timestamp <= max_timestamp) return ClusterTime{current_id_, timestamp};
  LeaveGeneration();
  return std::nullopt;
}

void ClockClient::WaitUntilCommitHasPassed(Timestamp start_timestamp, Timestamp commit_timestamp) {
  List<ClockGeneration> ids;
  for (const auto& [id, generation] : generations_) {
    if (start_timestamp <= generation.leave_timestamp) ids.push_back(id);
  }
  for (const ClockGeneration id : ids) WaitForLowerBound({id, commit_timestamp});
}

void ClockClient::ReportRefusedSnapshot(ClockGeneration generation) {
  if (generation != current_id_) return;
  SendClockMessage(*transport_, generations_.at(generation).server, ClockStop{generation});
}

void ClockClient::HandleSample(const rpc::Endpoint&, const ClockSample& sample) {
  const MonotonicTime poll_time{std::chrono::nanoseconds(sample.send_time)};
  if (current_id_ == 0 || sample.generation != current_id_ ||
      sample.boot_id != transport_->GetBootId() || poll_time > last_poll_time_ ||
      poll_time < last_poll_time_ - 1h) {
    return;
  }
  unanswered_check_count_ = 0;
  // The previous sample is the better one if this poll was delayed, unless the time has stepped.
  upper_bound_ = {permits_snapshots_
                      ? std::min(sample.timestamp, upper_bound_.GetTimestamp(poll_time))
                      : sample.timestamp,
                  poll_time};
  permits_snapshots_ = sample.permits_snapshots;
  AddLowerBound(sample.timestamp);
  if (is_joined()) return;
  // The commits that have started so far get their minimum timestamp from the header.
  clock_->ObserveTimestamp(upper_bound_.GetTimestamp(clock_->GetMonotonicTime()));
  ByteWriter writer(&payload_header_);
  EncodeMessage(ClockHeader{current_id_, clock_->latest()}, writer);
  for (const rpc::Endpoint shard : std::exchange(inviting_shards_, {})) ping_link_(shard);
}

void ClockClient::HandleHeartbeat(const rpc::Endpoint&, const ClockHeartbeat& heartbeat) {
  if (current_id_ != 0 && heartbeat.generation == current_id_) AddLowerBound(heartbeat.timestamp);
}

void ClockClient::HandleInvitation(const rpc::Endpoint& sender, const ClockInvitation& invitation) {
  if (invitation.generation == 0) return;
  if (current_id_ == 0 && !generations_.contains(invitation.generation)) {
    current_id_ = invitation.generation;
    generations_[current_id_].server = {invitation.server_id, kClockShard};
    clock_->SetFollowsWallClock(false);
    silent_tick_count_ = 0;
    if (!tick_timer_.is_pending()) tick_timer_.Start(kClockHeartbeatPeriod, [this] { Tick(); });
    SendPoll(Duration::zero());
  }
  if (invitation.generation != current_id_) {
    SendClockMessage(*transport_, sender, ClockStop{invitation.generation});
  } else if (is_joined()) {
    ping_link_(sender);
  } else {
    inviting_shards_.insert(sender);
  }
}

void ClockClient::HandleEnd(const rpc::Endpoint& sender, const ClockEnd& end) {
  const auto entry = generations_.find(end.generation);
  if (entry == generations_.end()) return;
  if (sender != entry->second.server) {
    entry->second.closed_shards.insert(sender);
    return;
  }
  clock_->ObserveTimestamp(end.timestamp);
  // The leaf shards of a restarted server have not heard of the end.
  if (end.timestamp == 0) SendStopRequests(end.generation, entry->second);
  if (end.generation == current_id_) ResetCurrentGeneration();
  generations_.erase(entry);
  NotifyWaiters();
}

bool ClockClient::WaitForUpperBound() {
  const ClockGeneration id = current_id_;
  const MonotonicTime start_time = clock_->GetMonotonicTime();
  SendPoll(kPollPeriod);
  while (upper_bound_.poll_time < start_time - kClockSampleLifetime) {
    WaitForChange(Duration::max());
    if (current_id_ != id) return false;
  }
  clock_->ObserveTimestamp(upper_bound_.GetTimestamp(start_time));
  return true;
}

void ClockClient::WaitForLowerBound(ClusterTime time) {
  const MonotonicTime start_time = clock_->GetMonotonicTime();
  for (MonotonicTime now = start_time;; now = clock_->GetMonotonicTime()) {
    const auto entry = generations_.find(time.generation);
    // The enrollments cover the replies to a client that has never joined.
    if (entry == generations_.end() || entry->second.leave_timestamp == 0) return;
    const Duration delay = entry->second.lower_bound.GetDelayUntil(time.timestamp, now);
    if (delay == Duration::zero()) return;
    if (time.generation == current_id_) {
      if (delay > kMaxLowerBoundDelay && upper_bound_.poll_time >= start_time) {
        LeaveGeneration();
      } else {
        SendPoll(delay < kPollPeriod ? kWaitingPollPeriod : kPollPeriod);
      }
    }
    WaitForChange(time.generation == current_id_ ? std::min(delay, kPollPeriod) : delay);
  }
}

void ClockClient::WaitForChange(Duration timeout) {
  io::FiberEvent event;
  io::Timer timer(environment_.loop);
  if (timeout != Duration::max()) timer.Start(timeout, [&event] { event.Notify(); });
  const io::PhaseScope phase(Phase::kClusterWait);
  const auto position = waiters_.insert(waiters_.end(), &event);
  event.Wait();
  waiters_.erase(position);
}

void ClockClient::NotifyWaiters() {
  for (io::FiberEvent* event : waiters_) event->Notify();
}

void ClockClient::ReportDemand(size_t pin_count) {
  unreported_pin_count_ += pin_count;
  const MonotonicTime now = clock_->GetMonotonicTime();
  if (last_report_time_ > now - kDemandReportPeriod) return;
  last_report_time_ = now;
  const ClockDemand demand{std::exchange(unreported_pin_count_, 0), clock_->latest()};
  if (const auto server = FindClockServer(*control_->GetMap())) {
    SendClockMessage(*transport_, *server, demand);
  }
}

void ClockClient::SendPoll(Duration min_interval) {
  const MonotonicTime now = clock_->GetMonotonicTime();
  if (last_poll_time_ > now - min_interval) return;
  last_poll_time_ = now;
  const auto send_time = static_cast<uint64_t>(now.time_since_epoch() / 1ns);
  // After the join, the clock has upper bounds of the cluster time, which must not raise that.
  SendClockMessage(*transport_, generations_.at(current_id_).server,
                   ClockPoll{current_id_, transport_->GetBootId(), send_time,
                             is_joined() ? 0 : clock_->latest()});
  if (!poll_timer_.is_pending()) {
    poll_timer_.Start(kPollCheckPeriod, [this] { CheckPollTimeout(); });
  }
}

void ClockClient::CheckPollTimeout() {
  if (upper_bound_.poll_time == last_poll_time_) return;
  if (++unanswered_check_count_ >= kMaxUnansweredCheckCount) return LeaveGeneration();
  poll_timer_.Start(kPollCheckPeriod, [this] { CheckPollTimeout(); });
}

void ClockClient::AddLowerBound(Timestamp timestamp) {
  silent_tick_count_ = 0;
  generations_.at(current_id_).lower_bound.AddSample(timestamp, clock_->GetMonotonicTime());
  clock_->ObserveTimestamp(timestamp);
  NotifyWaiters();
}

void ClockClient::ResetCurrentGeneration() {
  for (const rpc::Endpoint shard : std::exchange(inviting_shards_, {})) {
    SendClockMessage(*transport_, shard, ClockStop{current_id_});
  }
  current_id_ = 0;
  payload_header_.clear();
  upper_bound_ = {};
  permits_snapshots_ = false;
  last_poll_time_ = MonotonicTime::min();
  unanswered_check_count_ = 0;
  poll_timer_.Cancel();
  clock_->SetFollowsWallClock(true);
  NotifyWaiters();
}

void ClockClient::LeaveGeneration() {
  Generation& generation = generations_.at(current_id_);
  generation.leave_timestamp = is_joined() ? clock_->latest() : 0;
  SendStopRequests(current_id_, generation);
  ResetCurrentGeneration();
}

bool ClockClient::SendStopRequests(ClockGeneration id, const Generation& generation) {
  std::vector<rpc::Endpoint> shards = ListLeafShards(*control_->GetMap());
  std::erase_if(shards,
                [&](rpc::Endpoint shard) { return generation.closed_shards.contains(shard); });
  SendClockMessage(*transport_, generation.server, ClockStop{id});
  for (const rpc::Endpoint shard : shards) SendClockMessage(*transport_, shard, ClockStop{id});
  return !shards.empty();
}

void ClockClient::Tick() {
  if (std::erase_if(generations_, [&](const auto& entry) {
        return entry.first != current_id_ && !SendStopRequests(entry.first, entry.second);
      }) != 0) {
    NotifyWaiters();
  }
  if (current_id_ != 0 && ++silent_tick_count_ > kMaxSilentHeartbeatCount) LeaveGeneration();
  if (!generations_.empty()) tick_timer_.Start(kClockHeartbeatPeriod, [this] { Tick(); });
}

}  // namespace twinleaf::transaction
