#ifndef TWINLEAF_BENCH_ZIPF_KEYS_H_
#define TWINLEAF_BENCH_ZIPF_KEYS_H_

#include <cstdint>
#include <random>

namespace twinleaf::bench {

// A Zipf distribution in constant memory, by Hörmann and Derflinger's rejection-inversion method.
// Abseil's requires an exponent above 1.
class ZipfKeys {
 public:
  ZipfKeys(int64_t count, double exponent);

  // Returns a rank below `count`, with a probability proportional to 1 / (rank + 1)^`exponent`.
  int64_t DrawRank(std::mt19937_64& random) const;
  // Scatters the ranks over the ids from 1 to `count`.
  int64_t GetId(int64_t rank) const;
  int64_t DrawId(std::mt19937_64& random) const { return GetId(DrawRank(random)); }

 private:
  // An antiderivative of x^-`exponent`, and its inverse.
  double Integrate(double x) const;
  double InvertIntegral(double area) const;

  int64_t count_;
  double exponent_;
  double min_area_;
  double max_area_;
};

}  // namespace twinleaf::bench

#endif  // TWINLEAF_BENCH_ZIPF_KEYS_H_
