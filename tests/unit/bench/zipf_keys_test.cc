#include "bench/zipf_keys.h"

#include <gtest/gtest.h>

#include <cmath>
#include <numeric>
#include <vector>

namespace twinleaf::bench {
namespace {

TEST(ZipfKeysTest, FrequenciesMatchTheDistribution) {
  constexpr int kKeyCount = 50;
  constexpr int kSampleCount = 200000;
  for (const double exponent : {0.0, 0.8, 1.0, 2.0}) {
    const ZipfKeys keys(kKeyCount, exponent);
    std::mt19937_64 random(1);
    std::vector<int> counts(kKeyCount);
    for (int i = 0; i < kSampleCount; ++i) ++counts.at(keys.DrawRank(random));

    std::vector<double> weights(kKeyCount);
    for (int rank = 0; rank < kKeyCount; ++rank) weights[rank] = std::pow(rank + 1, -exponent);
    const double total_weight = std::accumulate(weights.begin(), weights.end(), 0.0);
    for (int rank = 0; rank < kKeyCount; ++rank) {
      const double expected = kSampleCount * weights[rank] / total_weight;
      EXPECT_NEAR(counts[rank], expected, 4 * std::sqrt(expected))
          << "exponent " << exponent << ", rank " << rank;
    }
  }
}

}  // namespace
}  // namespace twinleaf::bench
