#ifndef TWINLEAF_PLANNER_SUBQUERY_REWRITER_H_
#define TWINLEAF_PLANNER_SUBQUERY_REWRITER_H_

#include <map>
#include <utility>
#include <vector>

#include "planner/bound_query.h"
#include "planner/join_order.h"

namespace twinleaf::planner {

// Converts between the correlated and the uncorrelated form of semi-joins and anti-joins, so that
// the side with fewer rows drives lookups in the other.
class SubqueryRewriter {
 public:
  SubqueryRewriter(PlanningState& state, JoinOrderer* orderer)
      : state_(state), orderer_(*orderer) {}

  // Turns `columns IN (uncorrelated query)` into a join with the query's distinct rows, so that
  // either side can drive index lookups in the other. It takes over that query. Returns false for
  // any other `conjunct`.
  static bool TryConvertToJoin(const Expression& conjunct, PlanningState& state, JoinGroup& group);

  // Rewrites the EXISTS and NOT IN among the conditions of `group`, whose rows are needed in
  // `order`. It changes no query, and new sources live as long as this object.
  void RewriteConditions(JoinGroup& group, const OrderRequest& order);

  // Returns an expression with EXISTS that equals the subquery expression `node`, if that is an IN
  // for which `run_count` lookups are cheaper. Otherwise returns null.
  Expression TryConvertToExists(const Expression& node, double run_count);

  // Returns the query of `source`, which is_subquery, without DISTINCT. Returns null unless that
  // only filters and joins tables.
  static BoundQueryPointer RemoveDistinct(const Source& source);

 private:
  // Adds the distinct correlation keys of the EXISTS `node` to `group`, if the cheapest join
  // order then starts with them. Returns whether it did.
  bool TryDecorrelate(const Expression& node, const OrderRequest& order, JoinGroup& group);

  // Returns tests with EXISTS for the IN expression `node`. It is true if the first is, and else
  // NULL if another is. Returns none unless `run_count` lookups cost less than reading its query.
  ExpressionList TryCorrelate(const Expression& node, double run_count);
  // Returns EXISTS of the rows of `query` that pass `conjuncts`. Both read only `outer_values`.
  Expression MakeExists(const BoundQuery& query, ExpressionList conjuncts,
                        const ExpressionList& outer_values);
  Expression MakeCall(std::string_view name, ExpressionList arguments) {
    return state_.Unwrap(expression::MakeCall(name, std::move(arguments)));
  }

  PlanningState& state_;
  JoinOrderer& orderer_;
  std::map<uint32_t, ExpressionList> correlated_tests_;  // By the index of the subquery.
  // The optimizer remembers plans by these addresses, so they must not be reused.
  std::vector<SourcePointer> sources_;
};

}  // namespace twinleaf::planner

#endif  // TWINLEAF_PLANNER_SUBQUERY_REWRITER_H_
