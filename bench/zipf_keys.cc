#include "bench/zipf_keys.h"

#include <algorithm>
#include <cmath>

namespace twinleaf::bench {

ZipfKeys::ZipfKeys(int64_t count, double exponent)
    : count_(count),
      exponent_(exponent),
      min_area_(Integrate(1.5) - 1),
      max_area_(Integrate(static_cast<double>(count) + 0.5)) {}

int64_t ZipfKeys::DrawRank(std::mt19937_64& random) const {
  while (true) {
    const double area = std::uniform_real_distribution(min_area_, max_area_)(random);
    const double value =
        std::clamp(std::round(InvertIntegral(area)), 1.0, static_cast<double>(count_));
    if (area >= Integrate(value + 0.5) - std::pow(value, -exponent_)) {
      return static_cast<int64_t>(value) - 1;
    }
  }
}

int64_t ZipfKeys::GetId(int64_t rank) const {
  // A prime above every count, so the multiplication permutes the ranks.
  constexpr int64_t kMultiplier = 2654435761;
  return rank * kMultiplier % count_ + 1;
}

double ZipfKeys::Integrate(double x) const {
  return exponent_ == 1 ? std::log(x) : std::pow(x, 1 - exponent_) / (1 - exponent_);
}

double ZipfKeys::InvertIntegral(double area) const {
  return exponent_ == 1 ? std::exp(area) : std::pow(area * (1 - exponent_), 1 / (1 - exponent_));
}

}  // namespace twinleaf::bench
