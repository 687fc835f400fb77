#ifndef TWINLEAF_BENCH_VERIFICATION_REPORT_H_
#define TWINLEAF_BENCH_VERIFICATION_REPORT_H_

#include <array>
#include <cstdint>
#include <set>
#include <string>
#include <vector>

#include "base/status.h"
#include "bench/ledger.h"

namespace twinleaf::bench {

// Sums signed units for each item in constant memory, to find items whose sum is not zero. Each
// bucket keeps two moments, so only errors in three or more of its items could cancel.
struct StockSketch {
  static constexpr size_t kBucketCount = 509;

  void AddUnits(int64_t item_id, int64_t unit_count);

  // Both are modulo 2^64.
  std::array<uint64_t, kBucketCount> unit_sums{};
  std::array<uint64_t, kBucketCount> id_weighted_sums{};
};

// The findings in one part of the data or of the ledgers, with the sums that only all parts
// together can check. Its size does not depend on the part's.
struct VerificationReport {
  void AddViolation(std::string description);
  void Merge(const VerificationReport& part);
  // Adds the violations that the sums show. Requires that all parts are merged.
  void CheckTotals();

  std::string FormatJson() const;
  static StatusOr<VerificationReport> ReadJsonFile(const std::string& path);

  // The values of --instance whose parts are included, and of --instances.
  std::multiset<uint32_t> instances;
  uint32_t instance_count = 1;

  int64_t violation_count = 0;
  std::vector<std::string> examples;

  int64_t item_count = 0;
  int64_t order_count = 0;
  // Orders that the load or a ledger entry accounts for.
  int64_t explained_order_count = 0;
  int64_t ledger_payment_count = 0;
  CountedWrites ledger_writes{};
  int64_t status_update_count = 0;
  int64_t hot_row_update_count = 0;
  // Stock plus sold units minus initial stock: of the sale item, and of all other items.
  int64_t sale_item_surplus = 0;
  StockSketch surpluses;
};

}  // namespace twinleaf::bench

#endif  // TWINLEAF_BENCH_VERIFICATION_REPORT_H_
