#ifndef TWINLEAF_OPTIMIZER_JOIN_ORDER_JOIN_ORDER_H_
#define TWINLEAF_OPTIMIZER_JOIN_ORDER_JOIN_ORDER_H_

#include <vector>

#include "optimizer/access_path/access_path.h"

namespace twinleaf::optimizer {

struct OrderedSource {
  SourcePointer source;
  ExpressionList conjuncts;   // Those that can be evaluated once `source` has been read.
  double match_count = 1;     // Estimated, for each row of the earlier sources.
  bool is_semi_join = false;  // Nothing after this step reads the slots of `source`.
};

// A left-deep join tree.
struct JoinOrder {
  std::vector<OrderedSource> sources;
  ExpressionList conditions;           // Only of a group without sources.
  ExpressionList volatile_conditions;  // They are evaluated once for each joined row.
};

// Simplifies `group` and orders its sources. `order` is the order of rows that would save a sort.
// With `follows_outer_rows`, the first source is joined to the rows of an enclosing query.
StatusOr<JoinOrder> OrderJoins(JoinGroup group, const OrderRequest& order, bool follows_outer_rows,
                               LogicalStatement& statement);

}  // namespace twinleaf::optimizer

#endif  // TWINLEAF_OPTIMIZER_JOIN_ORDER_JOIN_ORDER_H_
