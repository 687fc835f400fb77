#ifndef TWINLEAF_OPTIMIZER_REWRITE_SUBQUERY_REWRITER_H_
#define TWINLEAF_OPTIMIZER_REWRITE_SUBQUERY_REWRITER_H_

#include <vector>

#include "optimizer/join_order/cost_model.h"
#include "optimizer/logical_names.h"

namespace twinleaf::optimizer {

// Converts between the correlated and the uncorrelated form of semi-joins and anti-joins, so that
// the side with fewer rows drives lookups in the other.
class SubqueryRewriter {
 public:
  // `costs` is null without statistics.
  SubqueryRewriter(LogicalStatement& statement, CostModel* costs)
      : statement_(statement), costs_(costs) {}

  // Rewrites the EXISTS and NOT IN among the conditions of `group`, whose rows are needed in
  // `order`. It changes no query, and new sources live as long as this object.
  void RewriteConditions(JoinGroup& group, const OrderRequest& order);

  // Returns the query of `source`, which is_subquery, without DISTINCT. Returns null unless that
  // only filters and joins tables.
  static LogicalQueryPointer RemoveDistinct(const Source& source);

 private:
  // Adds the distinct correlation keys of the EXISTS `subquery` to `group`, if the join should
  // start with them. Without statistics, they must be at most `max_row_count`. Returns whether it
  // did.
  bool TryDecorrelate(const LogicalSubquery& subquery, double max_row_count,
                      const OrderRequest& order, JoinGroup& group);

  // Returns the EXISTS that equals the IN expression `node`, if that cannot be NULL and `run_count`
  // lookups are cheaper. Otherwise returns null.
  Expression TryCorrelate(const Expression& node, double run_count);

  LogicalStatement& statement_;
  CostModel* costs_;
  // The planner remembers plans by these addresses, so they must not be reused.
  std::vector<SourcePointer> sources_;
};

}  // namespace twinleaf::optimizer

#endif  // TWINLEAF_OPTIMIZER_REWRITE_SUBQUERY_REWRITER_H_
