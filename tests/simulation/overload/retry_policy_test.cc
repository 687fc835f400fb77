#include "bench/retry_policy.h"

#include <gtest/gtest.h>

namespace twinleaf::bench {
namespace {

constexpr std::string_view kRefusal = "[overload] try again later";

struct RetryTotals {
  int retry_count = 0;
  Duration delay{};
};

// Runs operations whose attempts all fail with `message`.
RetryTotals FailOperations(RetryPolicy policy, std::string_view message, int operation_count) {
  std::mt19937_64 random(1);
  RetryTotals totals;
  for (int index = 0; index < operation_count; ++index) {
    policy.RecordOperation();
    RetryPolicy::History history;
    Duration age{};
    while (const auto delay = policy.ChooseDelay(message, age, history, random)) {
      ++totals.retry_count;
      age += *delay;
    }
    totals.delay += age;
  }
  return totals;
}

TEST(RetryPolicyTest, BudgetLimitsTheRetriesOfRefusals) {
  EXPECT_EQ(FailOperations({RetryMode::kBudget, 0}, kRefusal, 1).retry_count, 2);
  EXPECT_EQ(FailOperations({RetryMode::kBudget, 0}, kRefusal, 1001).retry_count, 110);
}

TEST(RetryPolicyTest, BackoffOutlastsFailover) {
  for (const RetryTotals totals : {FailOperations({RetryMode::kBudget, 0}, "no primary", 1),
                                   FailOperations({RetryMode::kAll, 0}, kRefusal, 1)}) {
    EXPECT_GT(totals.delay, std::chrono::seconds(10));
    EXPECT_LT(totals.retry_count, 50);
  }
}

TEST(RetryPolicyTest, ImmediateRetriesHaveNoDelay) {
  const RetryTotals totals = FailOperations({RetryMode::kImmediate, 3}, kRefusal, 100);
  EXPECT_EQ(totals.retry_count, 300);
  EXPECT_EQ(totals.delay, Duration::zero());
}

}  // namespace
}  // namespace twinleaf::bench
