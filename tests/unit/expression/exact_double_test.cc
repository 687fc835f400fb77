#include "expression/aggregates/exact_double.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <cmath>
#include <random>
#include <vector>

#include "types/decimal.h"

namespace twinleaf::expression {
namespace {

double AddExactly(const std::vector<double>& terms) {
  ExactDouble sum;
  for (const double term : terms) sum.Add(term);
  return sum.Round();
}

TEST(ExactDoubleTest, EqualsTheRoundedIntegerSumInAnyOrder) {
  for (uint64_t seed = 0; seed < 5000; ++seed) {
    std::mt19937_64 random(seed);
    // Terms with few bits often give a sum that is halfway between two doubles.
    std::vector<double> terms(1 + random() % 8);
    Int128 expected = 0;
    for (double& term : terms) {
      term = std::ldexp(static_cast<double>(random() % 7) - 3,
                        static_cast<int>(random() % 3 * 53 + random() % 2));
      expected += static_cast<Int128>(term);
    }
    ASSERT_EQ(AddExactly(terms), static_cast<double>(expected)) << "seed " << seed;
    std::ranges::reverse(terms);
    ASSERT_EQ(AddExactly(terms), static_cast<double>(expected)) << "seed " << seed;
  }
}

TEST(ExactDoubleTest, OverflowIsPermanent) {
  EXPECT_FALSE(std::isfinite(AddExactly({1e308, 1, 1e308, -1e308, 1})));
}

}  // namespace
}  // namespace twinleaf::expression
