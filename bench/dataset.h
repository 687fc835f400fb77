#ifndef TWINLEAF_BENCH_DATASET_H_
#define TWINLEAF_BENCH_DATASET_H_

#include <fmt/core.h>

#include <cstdint>
#include <string>

// The marketplace's initial data. Every value is a function of its key, so a run can check the
// answers that it gets without reading the tables first. Identifiers start at 1.
namespace twinleaf::bench {

inline constexpr int64_t kRowsPerScaleUnit = 10000;
inline constexpr int64_t kCategoryCount = 20;
// Each customer starts with orders 1 to this count, of one line each.
inline constexpr int64_t kInitialOrderCount = 3;
// The item of the hot-row and hot-item mixes. It never sells out.
inline constexpr int64_t kHotItemId = 1;
// A scarce item in high demand, which keeps selling out and being restocked.
inline constexpr int64_t kSaleItemId = 100;
inline constexpr int64_t kRestockUnitCount = 500;

class Dataset {
 public:
  explicit Dataset(uint32_t scale) : row_count_(scale * kRowsPerScaleUnit) {}

  int64_t customer_count() const { return row_count_; }
  int64_t item_count() const { return row_count_; }

  static std::string GetCustomerName(int64_t id) { return fmt::format("Customer {}", id); }
  static std::string GetCustomerEmail(int64_t id) { return fmt::format("c{}@example.com", id); }
  static std::string GetCategoryName(int64_t id) { return fmt::format("Category {:02}", id); }
  static std::string GetItemTitle(int64_t id) { return fmt::format("Item {} of the catalog", id); }
  static int64_t GetItemCategory(int64_t id) { return id % kCategoryCount + 1; }
  static int64_t GetItemPriceCents(int64_t id) { return 199 + id * 7919 % 20000; }
  // One item in 50 is scarce, so that runs meet sold-out items.
  static bool IsScarce(int64_t id) { return id % 50 == 0; }
  static int64_t GetInitialStock(int64_t id) { return IsScarce(id) ? 5 : 2'000'000'000; }

  int64_t GetInitialOrderItem(int64_t customer_id, int64_t order_id) const {
    return (customer_id * 31 + order_id * 1009) % item_count() + 1;
  }
  int64_t GetInitialOrderCents(int64_t customer_id, int64_t order_id) const {
    return GetItemPriceCents(GetInitialOrderItem(customer_id, order_id));
  }

 private:
  int64_t row_count_;
};

}  // namespace twinleaf::bench

#endif  // TWINLEAF_BENCH_DATASET_H_
