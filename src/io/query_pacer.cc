#include "io/query_pacer.h"

#include <algorithm>
#include <chrono>
#include <utility>

namespace twinleaf::io {
namespace {

using Seconds = std::chrono::duration<double>;

constexpr Duration kPacingWindowDuration = std::chrono::milliseconds(100);
// A query that resumes late, as after any timer, may make up for this much.
constexpr Duration kMaxCredit = std::chrono::microseconds(500);
constexpr Duration kQuerySliceDuration = std::chrono::microseconds(100);
// A query that takes longer between two calls has waited for the disk or for a core.
constexpr Duration kMaxRunDuration = std::chrono::microseconds(500);

}  // namespace

Duration QueryPacer::EndTimeSlice(MonotonicTime now, Duration slice_duration,
                                  Duration* query_duration) {
  const Duration max_short_duration = kMaxShortQueryDuration / options_.part_count;
  const bool was_long = *query_duration >= max_short_duration;
  *query_duration += slice_duration;
  if (*query_duration < max_short_duration) return {};

  const std::lock_guard lock(mutex_);
  if (const Seconds window = now - window_start_time_; window >= kPacingWindowDuration) {
    const auto request_count = static_cast<double>(request_count_.exchange(0));
    requests_per_second_ = request_count / window.count() / options_.thread_count;
    window_start_time_ = now;
  }
  const double load = std::min(requests_per_second_ / options_.full_requests_per_second, 1.0);
  if (load * options_.max_share <= options_.min_share) return {};
  const double core_count = options_.thread_count * options_.min_share / load;
  const Duration cost = was_long ? slice_duration : *query_duration;
  resume_time_ = std::max(resume_time_, now - std::max(cost, kMaxCredit)) +
                 std::chrono::round<Duration>(cost / core_count);
  return std::max(resume_time_ - now, Duration::zero());
}

void PacedQuery::AddRunTime(MonotonicTime now) {
  last_run_duration_ = std::min(now - last_time_.value_or(now), kMaxRunDuration);
  slice_duration_ += last_run_duration_;
  last_time_ = now;
}

Duration PacedQuery::ChoosePause(MonotonicTime now, QueryPacer& pacer) {
  AddRunTime(now);
  if (slice_duration_ < kQuerySliceDuration) return {};
  return pacer.EndTimeSlice(now, std::exchange(slice_duration_, {}), &query_duration_);
}

}  // namespace twinleaf::io
