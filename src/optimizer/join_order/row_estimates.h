#ifndef TWINLEAF_OPTIMIZER_JOIN_ORDER_ROW_ESTIMATES_H_
#define TWINLEAF_OPTIMIZER_JOIN_ORDER_ROW_ESTIMATES_H_

#include "optimizer/access_path/access_path.h"
#include "optimizer/logical_names.h"

namespace twinleaf::optimizer {

inline constexpr double kJsonTableRowCount = 10;

// Returns the rows of `source` that pass `conjuncts`, or fewer if an index lets it stop at the
// limit of `order`.
double EstimateRows(const Source& source, const ExpressionList& conjuncts,
                    const OrderRequest& order);

// Takes the most selective source of `group` to determine its size.
double EstimateGroupRows(const JoinGroup& group);

// Returns whether `source` is inner-joined, and may come before the sources of `unread_slots`.
bool CanBeJoinedNext(const Source& source, const SlotSet& unread_slots);

// Returns those of `conjuncts` that read none of `unread_slots`.
ExpressionList FindUsableConjuncts(const ExpressionList& conjuncts, const SlotSet& unread_slots);

// Returns whether `query` is an aggregate without groups, or has a LIMIT of one row with these
// `parameters`. MySQL reads such a derived table first.
bool HasAtMostOneRow(const LogicalQuery& query, RowView parameters);

}  // namespace twinleaf::optimizer

#endif  // TWINLEAF_OPTIMIZER_JOIN_ORDER_ROW_ESTIMATES_H_
