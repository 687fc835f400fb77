#include "bench/retry_policy.h"

#include <algorithm>
#include <cmath>

namespace twinleaf::bench {
namespace {

using Seconds = std::chrono::duration<double>;

constexpr Duration kRetryTimeout = std::chrono::seconds(15);
constexpr Seconds kFirstBackoff{0.01};
constexpr Seconds kMaxBackoff{1};
// The budget alone hardly limits the retries of one pair among many.
constexpr uint32_t kMaxOverloadRetryCount = 2;

}  // namespace

// The marker is "[overload]". Release 0.4.1 lacks it, and says "overloaded".
bool IsOverloadMessage(std::string_view message) {
  return message.find("overload") != std::string_view::npos;
}

void RetryPolicy::RecordOperation() { budget_ = std::min(budget_ + 1, kMaxBudget); }

std::optional<Duration> RetryPolicy::ChooseDelay(std::string_view message, Duration age,
                                                 History& history, std::mt19937_64& random) {
  const uint32_t retry_index = history.error_count++;
  if (mode_ == RetryMode::kImmediate) {
    return retry_index < immediate_retry_count_ ? std::optional(Duration::zero()) : std::nullopt;
  }
  if (age > kRetryTimeout) return std::nullopt;
  if (mode_ == RetryMode::kBudget && IsOverloadMessage(message)) {
    if (++history.overload_count > kMaxOverloadRetryCount || budget_ < kRetryPrice) {
      return std::nullopt;
    }
    budget_ -= kRetryPrice;
  }
  const Seconds max_delay = std::min(kMaxBackoff, kFirstBackoff * std::exp2(retry_index));
  return duration_cast<Duration>(max_delay * std::uniform_real_distribution()(random));
}

}  // namespace twinleaf::bench
