#ifndef TWINLEAF_OPTIMIZER_ACCESS_PATH_ACCESS_PATH_H_
#define TWINLEAF_OPTIMIZER_ACCESS_PATH_ACCESS_PATH_H_

#include <optional>
#include <vector>

#include "optimizer/logical_names.h"

// Chooses indexes and partitions by their estimated cost. Where several indexes apply, the scan
// gets them all and compares them on each partition's data.
namespace twinleaf::optimizer {

class Estimator;

// The assumed size of a sharded table without statistics.
inline constexpr double kTableRowCount = 1e6;
// The cost of asking every partition without statistics, in units of one row read.
inline constexpr double kFanOutCost = 500;
// A lookup up to this cost is repeated for any number of rows. Unlike a hash table, it needs no
// memory.
inline constexpr double kMaxLookupCost = 100;

// An order that would save a sort.
struct OrderRequest {
  std::vector<plan::SortKey> keys;
  bool has_limit = false;
  // The scans lock the ranges that they search, so they should search as little as possible.
  bool locks_ranges = false;
  double needed_row_count = 1;  // With `has_limit` and statistics: an estimate.
};

struct AccessPath {
  uint32_t index = 0;
  std::vector<plan::IndexRange> ranges;
  std::vector<plan::IndexUnion> alternatives;  // See plan::Scan.
  ScanDirection direction = ScanDirection::kForward;
  plan::Route route;        // Of the index, if it is global.
  bool is_ordered = false;  // Within each partition, as requested.
  double row_count = 0;     // After all conjuncts.
  double cost = 0;
  bool has_competitor = false;  // Other estimates could give another index.
};

// Returns the estimated fraction of rows that pass `conjuncts`, given the slots of those rows.
double EstimateSelectivity(const ExpressionList& conjuncts, const SlotSet& own_slots,
                           Estimator* estimator = nullptr);

// In the following, slots that do not belong to the table `source` count as known values.
plan::Route FindRoute(const Source& source, const ExpressionList& conjuncts);
AccessPath ChooseAccessPath(const Source& source, const ExpressionList& conjuncts,
                            const OrderRequest& order, Estimator* estimator = nullptr);

// Returns a search of the lookup index of index `position`, if there is one and `conjuncts` route
// it.
std::optional<AccessPath> FindLookupPath(const Source& source, uint32_t position,
                                         const ExpressionList& conjuncts);

// Returns the slots of plan::GetKeyColumns() of index `position`.
plan::Slots GetKeySlots(const Source& source, uint32_t position);

// Returns the slots of the leading key columns of index `position` that it holds in full.
plan::Slots GetOrderedKeySlots(const Source& source, uint32_t position);

// Returns the ranges of index `position` that have all rows that pass `conjuncts`, or none.
std::vector<plan::IndexRange> FindIndexRanges(const Source& source, uint32_t position,
                                              const ExpressionList& conjuncts,
                                              unsigned excluded_properties = 0);

// Returns whether all rows that pass `conjuncts` are equal in `slot`.
bool IsFixed(Slot slot, const Source& source, const ExpressionList& conjuncts);

// Returns whether `index` is unique, and IsFixed() holds for each of its columns.
bool IsUniqueKeyFixed(const catalog::Index& index, const Source& source,
                      const ExpressionList& conjuncts);

}  // namespace twinleaf::optimizer

#endif  // TWINLEAF_OPTIMIZER_ACCESS_PATH_ACCESS_PATH_H_
