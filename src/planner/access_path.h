#ifndef TWINLEAF_PLANNER_ACCESS_PATH_H_
#define TWINLEAF_PLANNER_ACCESS_PATH_H_

#include <vector>

#include "planner/bound_query.h"

// Chooses indexes and partitions by their estimated cost. Where several indexes apply, the scan
// gets them all and compares them on each partition's data.
namespace twinleaf::planner {

// An order that would save a sort.
struct OrderRequest {
  std::vector<plan::SortKey> keys;
  // Set if the rows after the first in this order may not be needed.
  std::optional<plan::RowLimit> limit;
  double needed_row_count = 0;  // An estimate, if there is a limit.
  // The scans lock the ranges that they search, so they should search as little as possible.
  bool locks_ranges = false;
};

struct AccessPath {
  uint32_t index = 0;
  std::vector<plan::IndexRange> ranges;
  std::vector<plan::IndexUnion> alternatives;  // See plan::Scan.
  ScanDirection direction = ScanDirection::kForward;
  plan::Route route;        // Of the index, if it is global.
  bool is_ordered = false;  // Within each partition, as requested.
  // If set, the path is the union of one path for each term of this conjunct.
  Expression split_disjunction;
  // `ranges` start at the second column of the index, and apply to each value of the first.
  bool is_skip_scan = false;
  uint32_t first_probe_size = 0;  // See plan::Scan.
  double row_count = 0;           // After all conjuncts. It can be below 1.
  double cost = 0;
};

// In the following, slots that do not belong to the table `source` count as known values.
plan::Route FindRoute(const Source& source, const ExpressionList& conjuncts);
AccessPath ChooseAccessPath(const Source& source, const ExpressionList& conjuncts,
                            const OrderRequest& order);

// Returns the slots of the leading key columns of index `position` that it holds in full.
plan::Slots GetOrderedKeySlots(const Source& source, uint32_t position);

// Returns the ranges of index `position` that have all rows that pass `conjuncts`, or none.
std::vector<plan::IndexRange> FindIndexRanges(const Source& source, uint32_t position,
                                              const ExpressionList& conjuncts,
                                              unsigned excluded_properties = 0);

// Returns whether all rows that pass `conjuncts` are equal in `slot`.
bool IsFixed(Slot slot, const Source& source, const ExpressionList& conjuncts);

}  // namespace twinleaf::planner

#endif  // TWINLEAF_PLANNER_ACCESS_PATH_H_
