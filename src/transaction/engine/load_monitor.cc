#include "transaction/engine/load_monitor.h"

#include <algorithm>
#include <chrono>
#include <utility>

namespace twinleaf::transaction {
namespace {

constexpr Duration kTargetDelay = std::chrono::milliseconds(11);
// The delay must stay above this for several periods before there is a limit, so that a burst, a
// stall of the process or a closed loop of a few hundred clients gets no errors.
constexpr Duration kOverloadDelay = std::chrono::milliseconds(30);
constexpr int kMinSlowPeriodCount = 4;
// Lowering a limit takes several too. It needs seconds to rise and end, so an occasional long
// iteration would otherwise keep it for ever.
constexpr int kMinLoweringPeriodCount = 2;
// Few large statements, such as those of a bulk load, make long iterations too. They are not shed.
constexpr size_t kMinTotalLimit = 256;
constexpr size_t kMinLimit = 2;
constexpr size_t kMaxLimit = 1 << 14;

}  // namespace

void LoadMonitor::AddIteration(size_t request_count, Duration duration) {
  request_count_ += request_count;
  max_batch_size_ = std::max(max_batch_size_, request_count);
  total_delay_ += duration * request_count;
  busy_duration_ += duration;
  total_busy_duration_.store(GetTotalBusyDuration() + duration, std::memory_order_relaxed);
}

void LoadMonitor::UpdateLimit(size_t peer_count, Duration period) {
  peer_count = std::max<size_t>(peer_count, 1);
  const size_t max_batch_size = std::exchange(max_batch_size_, 0);
  const Duration delay =
      std::exchange(total_delay_, {}) / std::max<size_t>(std::exchange(request_count_, 0), 1);
  size_t limit = request_limit_;
  // A shard that is mostly idle has no standing queue, however long its iterations are.
  const bool is_mostly_idle = std::exchange(busy_duration_, {}) < period / 3;
  if (is_mostly_idle || delay <= (limit == 0 ? kOverloadDelay : kTargetDelay)) {
    slow_period_count_ = 0;
    if (limit != 0) limit += is_mostly_idle ? limit : limit / 8 + 1;
    request_limit_ = limit > kMaxLimit ? 0 : limit;
    return;
  }
  slow_period_count_ = std::min(slow_period_count_ + 1, kMinSlowPeriodCount);
  if (slow_period_count_ < (limit == 0 ? kMinSlowPeriodCount : kMinLoweringPeriodCount)) return;
  // Requests that wait for a sync or a lock are in flight without being in a batch.
  const size_t observed_limit = 2 * max_batch_size / peer_count + 1;
  limit = std::min(limit == 0 ? kMaxLimit : limit, observed_limit);
  limit = std::max<size_t>(limit * kTargetDelay / delay, limit / 2);
  request_limit_ = std::max({limit, kMinTotalLimit / peer_count, kMinLimit});
}

}  // namespace twinleaf::transaction
