#include "transaction/participant/admission/load_monitor.h"

#include <algorithm>
#include <chrono>
#include <utility>

namespace twinleaf::transaction {
namespace {

// The target while at least one statement is shed for every few served ones. Otherwise it is
// kOverloadDelay, or a load that starts no limit could keep one for ever.
constexpr Duration kHeavyOverloadDelay = std::chrono::milliseconds(11);
constexpr size_t kHeavyOverloadDivisor = 3;
// The delay must stay above this for several periods before there is a limit, so that a burst, a
// stall of the process or a closed loop of a few hundred clients gets no errors.
constexpr Duration kOverloadDelay = std::chrono::milliseconds(30);
constexpr int kMinSlowPeriodCount = 4;
// Lowering a limit takes several too. It needs seconds to rise and end, so an occasional long
// iteration would otherwise keep it for ever.
constexpr int kMinLoweringPeriodCount = 2;
// Few large statements, background work or a lack of CPU time make long iterations too. Shedding
// does not shorten these, and a limit that is divided among hundreds of coordinators would refuse
// random bursts. So a limit needs an iteration with this many requests, and half as many to stay.
constexpr size_t kMinTotalLimit = 256;
constexpr size_t kMinLimit = 2;
constexpr size_t kMaxLimit = 1 << 14;
// Estimates the requests in flight from those of a long iteration.
constexpr size_t kInFlightFactor = 3;

size_t Decay(size_t count) { return count * 7 / 8; }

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
  const size_t request_count = std::exchange(request_count_, 0);
  const Duration delay = std::exchange(total_delay_, {}) / std::max<size_t>(request_count, 1);
  recent_request_count_ = Decay(recent_request_count_) + request_count;
  const size_t refusal_count = std::exchange(recent_refusal_count_, Decay(recent_refusal_count_));
  const bool is_heavy =
      request_limit_ != 0 && refusal_count > recent_request_count_ / kHeavyOverloadDivisor;
  const Duration target_delay = is_heavy ? kHeavyOverloadDelay : kOverloadDelay;
  size_t limit = request_limit_;
  // A shard that is mostly idle has no standing queue, however long its iterations are.
  const bool is_mostly_idle = std::exchange(busy_duration_, {}) < period / 3;
  const bool has_few_requests = max_batch_size < (limit == 0 ? kMinTotalLimit : kMinTotalLimit / 2);
  if (is_mostly_idle || has_few_requests || delay <= target_delay) {
    slow_period_count_ = 0;
    if (limit != 0) limit += is_mostly_idle ? limit : limit / 8 + 1;
    request_limit_ = limit > kMaxLimit ? 0 : limit;
    return;
  }
  slow_period_count_ = std::min(slow_period_count_ + 1, kMinSlowPeriodCount);
  if (slow_period_count_ < (limit == 0 ? kMinSlowPeriodCount : kMinLoweringPeriodCount)) return;
  // A limit that refuses nothing may be far above the number of requests in flight.
  if (limit == 0 || refusal_count == 0) {
    limit =
        std::min(limit == 0 ? kMaxLimit : limit, kInFlightFactor * max_batch_size / peer_count + 1);
  }
  // Requests on the network, or that wait for a sync, are in flight without being queued here. So
  // the limit falls by the excess of the queue, and not in proportion to the delay.
  const size_t excess_count = max_batch_size * (delay - target_delay) / delay;
  limit -= std::min((excess_count + peer_count - 1) / peer_count, limit / 2);
  request_limit_ = std::max({limit, kMinTotalLimit / peer_count, kMinLimit});
}

}  // namespace twinleaf::transaction
