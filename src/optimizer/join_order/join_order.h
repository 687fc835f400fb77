#ifndef TWINLEAF_OPTIMIZER_JOIN_ORDER_JOIN_ORDER_H_
#define TWINLEAF_OPTIMIZER_JOIN_ORDER_JOIN_ORDER_H_

#include <optional>
#include <vector>

#include "optimizer/access_path/access_path.h"
#include "optimizer/join_order/cost_model.h"

namespace twinleaf::optimizer {

struct OrderedSource {
  SourcePointer source;
  ExpressionList conjuncts;   // Those that can be evaluated once `source` has been read.
  double match_count = 1;     // Estimated, for each row of the earlier sources.
  bool is_semi_join = false;  // Nothing after this step reads the slots of `source`.
  // With statistics and a limit: the rows of this step that are read before the limit is reached.
  std::optional<double> needed_row_count = {};
};

// A left-deep join tree.
struct JoinOrder {
  std::vector<OrderedSource> sources;
  ExpressionList conditions;           // Only of a group without sources.
  ExpressionList volatile_conditions;  // They are evaluated once for each joined row.
};

// Simplifies `group` and orders its sources. `order` is the order of rows that would save a sort.
// With `run_count`, the first source is joined to that many rows of an enclosing query. `costs` is
// null without statistics.
StatusOr<JoinOrder> OrderJoins(JoinGroup group, const OrderRequest& order,
                               std::optional<double> run_count, LogicalStatement& statement,
                               CostModel* costs);

}  // namespace twinleaf::optimizer

#endif  // TWINLEAF_OPTIMIZER_JOIN_ORDER_JOIN_ORDER_H_
