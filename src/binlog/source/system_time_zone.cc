#include "binlog/source/system_time_zone.h"

#include <fmt/chrono.h>
#include <fmt/format.h>

#include <chrono>
#include <iterator>
#include <utility>

#include "base/errors.h"
#include "binlog/time_zone_finder.h"

namespace twinleaf::binlog {
namespace {

using Offsets = std::map<int64_t, int>;

// Adds the offsets at the Unix `times` to `samples`.
Status ReadOffsets(const std::vector<int64_t>& times, SystemTimeZone::QueryRunner run_query,
                   Offsets& samples) {
  std::vector<std::string> expressions;
  expressions.reserve(times.size());
  for (const int64_t time : times) {
    expressions.push_back(
        fmt::format("TIMESTAMPDIFF(MINUTE, '{0}', CONVERT_TZ('{0}', '+00:00', 'SYSTEM'))",
                    fmt::format("{:%F %T}", fmt::gmtime(time))));
  }
  TL_ASSIGN_OR_RETURN(const std::vector<int> offsets,
                      run_query(fmt::format("SELECT {}", fmt::join(expressions, ", "))));
  if (offsets.size() != times.size()) {
    return MakeError(errors::kRetryable, "The source has returned {} UTC offsets, expected {}",
                     offsets.size(), times.size());
  }
  for (size_t i = 0; i < times.size(); ++i) samples[times[i]] = offsets[i];
  return OkStatus();
}

}  // namespace

StatusOr<SystemTimeZone> SystemTimeZone::Read(QueryRunner run_query) {
  // Morocco keeps an offset for only about 30 days.
  constexpr int64_t kSamplePeriod = std::chrono::days(25) / std::chrono::seconds(1);
  std::vector<int64_t> times;
  for (int64_t time = kSamplePeriod; time < INT32_MAX; time += kSamplePeriod) times.push_back(time);
  Offsets samples;
  // Each query halves all intervals in which the offset changes.
  while (!times.empty()) {
    TL_RETURN_IF_ERROR(ReadOffsets(std::exchange(times, {}), run_query, samples));
    for (auto left = samples.begin(), right = std::next(left); right != samples.end();
         left = right++) {
      if (left->second != right->second && right->first - left->first > 1)
        times.push_back((left->first + right->first) / 2);
    }
  }
  SystemTimeZone zone;
  zone.offsets_.begin()->second = samples.begin()->second;
  for (const auto& [time, offset] : samples) {
    if (offset != zone.offsets_.rbegin()->second) zone.offsets_[time] = offset;
  }
  return zone;
}

std::string SystemTimeZone::FormatOffset(WallTime time) const {
  const auto next = offsets_.upper_bound(time.time_since_epoch() / std::chrono::seconds(1));
  return FormatUtcOffset(static_cast<UtcOffset>(std::prev(next)->second));
}

std::vector<int64_t> SystemTimeZone::ListRepeatedPeriodBounds() const {
  std::vector<int64_t> bounds;
  int previous_offset = offsets_.begin()->second;
  for (const auto& [time, offset] : offsets_) {
    const int64_t repeated_seconds =
        int64_t{60} * (std::exchange(previous_offset, offset) - offset);
    if (repeated_seconds > 0)
      bounds.insert(bounds.end(), {time - repeated_seconds, time + repeated_seconds});
  }
  return bounds;
}

}  // namespace twinleaf::binlog
