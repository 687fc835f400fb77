#include "transaction/coordinator/round_trip.h"

#include <algorithm>
#include <utility>

#include "transaction/coordinator/router.h"

namespace twinleaf::transaction {
namespace {

// The shortest transit time follows a slower route within about this many replies.
constexpr int kTransitTimeAdaptationCount = 1024;

Duration ScaleDuration(Duration duration, double factor) {
  return Duration(static_cast<int64_t>(static_cast<double>(duration.count()) * factor));
}

double DivideDurations(Duration dividend, Duration divisor) {
  return static_cast<double>(dividend.count()) / static_cast<double>(divisor.count());
}

// `nanoseconds` comes from another node.
Duration LimitDuration(uint64_t nanoseconds, Duration limit) {
  return Duration(std::min<uint64_t>(nanoseconds, limit.count()));
}

std::optional<PartitionId> FindSlowestPartition(const Reply& reply) {
  if (!reply.times.empty() && !reply.times[0].slowest_partition.empty()) {
    return reply.times[0].slowest_partition[0];
  }
  const auto& targets = reply.partitions.empty() ? reply.read_positions : reply.partitions;
  return targets.size() == 1 ? std::optional(targets[0].id) : std::nullopt;
}

// Returns the request that has determined the end of a wait, or null if none was sent.
const Request* FindSlowestRequest(std::span<const Request> requests) {
  const Request* last_answered = nullptr;
  const Request* unanswered = nullptr;
  for (const Request& request : requests) {
    if (!request.has_reply) {
      if (request.is_in_flight() && (unanswered == nullptr || request.link->is_suspected)) {
        unanswered = &request;
      }
    } else if (last_answered == nullptr ||
               request.round_trip.reply_time > last_answered->round_trip.reply_time) {
      last_answered = &request;
    }
  }
  const bool has_failed = last_answered != nullptr && !last_answered->status.ok();
  return unanswered == nullptr || has_failed ? last_answered : unanswered;
}

}  // namespace

void RoundTripMeter::RecordReply(const Reply& reply, io::PollWindow window, MonotonicTime now,
                                 RoundTrip& round_trip) {
  round_trip.reply_time = now;
  round_trip.partition = FindSlowestPartition(reply);
  PhaseTimes& times = round_trip.times;
  times = {};
  Duration transit_time = now - round_trip.start_time;
  const auto assign = [&](Phase phase, uint64_t nanoseconds) {
    times[phase] = LimitDuration(nanoseconds, transit_time);
    transit_time -= times[phase];
  };
  // The queues come last, because a message can arrive after the poll that it is counted from.
  if (!reply.times.empty()) {
    for (size_t i = kLeafPhases.size(); i-- > 0;) {
      assign(kLeafPhases[i], reply.times[0].durations[i]);
    }
  }
  assign(Phase::kAggregatorQueue, std::max(now - window.end, Duration()).count());

  min_transit_time_ =
      std::min(transit_time, min_transit_time_ +
                                 (transit_time - min_transit_time_) / kTransitTimeAdaptationCount);
  const Duration excess = transit_time - min_transit_time_;
  Duration leaf_wait =
      reply.times.empty() ? Duration() : LimitDuration(reply.times[0].poll_window_length, excess);
  Duration own_wait = std::min(window.length, excess);
  if (leaf_wait + own_wait > excess) {
    leaf_wait = ScaleDuration(excess, DivideDurations(leaf_wait, leaf_wait + own_wait));
    own_wait = excess - leaf_wait;
  }
  times[Phase::kLeafQueue] += leaf_wait;
  times[Phase::kAggregatorQueue] += own_wait;
  times[Phase::kNetwork] = transit_time - leaf_wait - own_wait;
  if (!reply.has_more_chunks) totals_ += {1, times};
}

LeafWaitScope::LeafWaitScope(std::span<const Request> requests) : requests_(requests) {
  if (timer_ == nullptr) return;
  start_time_ = timer_->GetTime();
  previous_phase_ = timer_->SwitchPhase(Phase::kNetwork, start_time_);
  earlier_network_time_ = timer_->GetTimes(start_time_)[Phase::kNetwork];
}

void LeafWaitScope::End() {
  io::PhaseTimer* const timer = std::exchange(timer_, nullptr);
  if (timer == nullptr) return;
  const MonotonicTime now = timer->GetTime();
  timer->SwitchPhase(previous_phase_, now);
  const Request* request = FindSlowestRequest(requests_);
  if (request == nullptr) return;
  const RoundTrip& round_trip = request->round_trip;
  if (now - start_time_ > timer->slowest_target.wait) {
    timer->slowest_target = {now - start_time_, request->link->channel.endpoint().node_id,
                             round_trip.partition};
  }
  const Duration total = round_trip.times.GetTotal();
  if (round_trip.reply_time <= start_time_ || total == Duration()) return;
  // The timer has already counted any wait for the scheduler.
  const Duration wait = timer->GetTimes(now)[Phase::kNetwork] - earlier_network_time_;
  const Duration wait_for_reply = std::min(round_trip.reply_time - start_time_, wait);
  timer->MoveTime(Phase::kNetwork, Phase::kAggregatorQueue, wait - wait_for_reply);
  // The wait covers only the end of the round trip if the statement has done other work meanwhile.
  const double share = std::min(DivideDurations(wait_for_reply, total), 1.0);
  for (size_t i = 0; i < kPhaseCount; ++i) {
    if (const Duration duration = round_trip.times.durations[i]; duration != Duration()) {
      timer->MoveTime(Phase::kNetwork, static_cast<Phase>(i), ScaleDuration(duration, share));
    }
  }
}

}  // namespace twinleaf::transaction
