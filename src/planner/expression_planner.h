#ifndef TWINLEAF_PLANNER_EXPRESSION_PLANNER_H_
#define TWINLEAF_PLANNER_EXPRESSION_PLANNER_H_

#include <map>
#include <utility>
#include <vector>

#include "planner/access_path.h"
#include "planner/bound_query.h"
#include "planner/stream.h"
#include "planner/subquery_rewriter.h"

namespace twinleaf::planner {

class QueryPlanner;

// Decides where conditions, subqueries and session functions are evaluated.
class ExpressionPlanner {
 public:
  ExpressionPlanner(PlanningState& state, JoinOrderer* orderer, QueryPlanner* queries)
      : state_(state), queries_(*queries), rewriter_(state, orderer) {}

  // Conjuncts that must wait are left in the stream's `residual`.
  void ApplyFilter(const ExpressionList& conjuncts, Stream& stream);
  void ApplyResidual(Stream& stream);
  // Returns `value` with its subqueries planned for evaluation on the aggregator.
  Expression LowerForAggregator(const Expression& value);
  // Lowering replaces subqueries by planned ones. For an open stream it also
  // moves what a leaf cannot evaluate into the stream's bindings, or fails if that depends on the
  // row.
  Expression TryLower(const Expression& value, Stream& stream);
  // Lowers `*values`, which may be null, and closes `stream` if that is necessary.
  void Lower(const std::vector<Expression*>& values, Stream& stream);
  // Plans `query` to be started `run_count` times from the aggregator.
  Stream PlanRepeatedQuery(const BoundQuery& query, const SlotSet& outer_slots, double run_count);

  // Indexed by the subquery expressions of the plans. Includes those of discarded alternatives.
  const std::vector<plan::Subquery>& subqueries() const { return subqueries_; }

 private:
  // Applies `conjunct` to the closed `stream` as a batched join, if it is a suitable [NOT] EXISTS.
  bool TryApplyAsJoin(const Expression& conjunct, Stream& stream);
  Expression LowerSubquery(const Expression& node, Stream& stream);
  Expression BuildSubquery(const Expression& node, const plan::NodePointer& root, Stream& stream);
  Expression AddSubquery(plan::Subquery subquery, const Expression& node);
  // Closes `stream`, the plan of `query` for one run. Replaces it by a plan that reads the tables
  // once and returns true, or gives it that plan as a fallback, if either is likely to pay.
  bool ReduceRepetition(const BoundQuery& query, const SlotSet& outer_slots, double run_count,
                        Stream& stream);
  const Stream& PlanOnce(const BoundQuery& query, const QueryRequest& request);

  PlanningState& state_;
  QueryPlanner& queries_;
  SubqueryRewriter rewriter_;
  std::vector<plan::Subquery> subqueries_;
  // Earlier plans, so that trying alternatives at each level of nesting does not multiply work.
  std::map<std::pair<const BoundQuery*, bool>, Stream> planned_queries_;
};

}  // namespace twinleaf::planner

#endif  // TWINLEAF_PLANNER_EXPRESSION_PLANNER_H_
