#ifndef TWINLEAF_BENCH_RETRY_POLICY_H_
#define TWINLEAF_BENCH_RETRY_POLICY_H_

#include <cstdint>
#include <optional>
#include <random>
#include <string_view>

#include "base/time.h"

namespace twinleaf::bench {

enum class RetryMode {
  // Retries at once, a fixed number of times, which can be zero.
  kImmediate,
  // The loop of docs/guide/shard-keys.md: like kAll, but overload errors have a budget, and the
  // connection returns to its pool during the backoff.
  kBudget,
  // Retries each error with backoff for 15 s, and keeps the connection meanwhile.
  kAll,
};

// Returns whether the message of an error 1213 reports an overload.
bool IsOverloadMessage(std::string_view message);

// Decides for the operations of one application process whether and when they run again after error
// 1213. Performs no I/O and reads no clock.
class RetryPolicy {
 public:
  // The failed attempts of one operation.
  struct History {
    uint32_t error_count = 0;
    uint32_t overload_count = 0;
  };

  RetryPolicy(RetryMode mode, uint32_t immediate_retry_count)
      : mode_(mode), immediate_retry_count_(immediate_retry_count) {}

  // Call it once for each new operation, which adds to the budget.
  void RecordOperation();

  // Adds an error 1213 to `history`, and returns the delay before the next attempt, or nothing if
  // the operation fails. `age` is the time since the operation's start.
  std::optional<Duration> ChooseDelay(std::string_view message, Duration age, History& history,
                                      std::mt19937_64& random);

  bool KeepsConnection() const { return mode_ != RetryMode::kBudget; }

 private:
  // The budget counts operations.
  static constexpr int kRetryPrice = 10;
  static constexpr int kMaxBudget = 10 * kRetryPrice;

  RetryMode mode_;
  uint32_t immediate_retry_count_;
  int budget_ = kMaxBudget;
};

}  // namespace twinleaf::bench

#endif  // TWINLEAF_BENCH_RETRY_POLICY_H_
