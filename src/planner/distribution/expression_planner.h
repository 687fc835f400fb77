#ifndef TWINLEAF_PLANNER_DISTRIBUTION_EXPRESSION_PLANNER_H_
#define TWINLEAF_PLANNER_DISTRIBUTION_EXPRESSION_PLANNER_H_

#include <map>
#include <utility>
#include <vector>

#include "optimizer/join_order/cost_model.h"
#include "planner/distribution/query_request.h"
#include "planner/distribution/stream.h"

namespace twinleaf::planner {

class QueryPlanner;

// Decides where expressions are evaluated. Lowering replaces their subqueries by planned ones. For
// an open stream it also moves what a leaf cannot evaluate into the stream's bindings.
class ExpressionPlanner {
 public:
  ExpressionPlanner(LogicalStatement& statement, optimizer::CostModel* costs, QueryPlanner* queries)
      : statement_(statement), costs_(costs), queries_(*queries) {}

  // Returns null if `stream` is open, and a part of `value` needs both the aggregator and the row.
  StatusOr<Expression> TryLower(const Expression& value, Stream& stream);
  // Lowers `*values`, which may be null, for the next operator on `stream`. It closes `stream` if
  // that is necessary.
  Status Lower(const std::vector<Expression*>& values, Stream& stream);
  StatusOr<Expression> LowerForAggregator(const Expression& value);

  // Leaves the conjuncts that would close `stream` in its `residual`.
  Status ApplyFilter(const ExpressionList& conjuncts, Stream& stream);
  Status ApplyResidual(Stream& stream);
  Status ApplyProjection(std::vector<plan::Computation> computations, Stream& stream);

  // Plans `query` to be started `run_count` times from the aggregator.
  StatusOr<Stream> PlanRepeatedQuery(const LogicalQuery& query, const SlotSet& outer_slots,
                                     double run_count);

  // Applies MakeBatchable() to the closed stream `lookup`. Returns false if that is impossible.
  bool TryMakeBatchable(Stream& lookup) const;
  // Returns the cost of reading the open stream `rows` up to the first row of each partition.
  double EstimateFirstRowCost(const Stream& rows) const;
  optimizer::Estimator* GetEstimator() const { return optimizer::GetEstimator(costs_); }

  // Indexed by the lowered subquery expressions. Includes those of discarded alternatives.
  const std::vector<plan::Subquery>& subqueries() const { return subqueries_; }
  // See plan::Statement.
  const ExpressionList& advance_reads() const { return advance_reads_; }

 private:
  // TryLower() for a subquery or a session function. `is_skippable` says that an enclosing function
  // may not evaluate `node`.
  StatusOr<Expression> TryLowerNode(const Expression& node, bool is_skippable, Stream& stream);
  Expression BindOnAggregator(const Expression& value, Stream& stream);
  // Applies `conjunct` to the closed `stream` as a batched join, if it is a suitable [NOT] EXISTS.
  StatusOr<bool> TryApplyAsJoin(const Expression& conjunct, Stream& stream);
  // Replaces the correlated subqueries of `value` by the results of batched joins, which it puts on
  // the closed `stream`. It leaves those that a function can skip.
  Status BatchSubqueries(Expression& value, Stream& stream);
  // Does that for the subquery `node`. Returns `node` if it is unsuitable.
  StatusOr<Expression> BatchSubquery(const Expression& node, Stream& stream);

  // Returns whether `run_count` starts of `query`, at `run_cost` each, should read its tables once.
  StatusOr<bool> ShouldReadOnce(const LogicalQuery& query, const SlotSet& outer_slots,
                                double run_count, double run_cost);

  // These two return null if the subquery `node` cannot run where `stream` does.
  StatusOr<Expression> LowerSubquery(const Expression& node, Stream& stream);
  StatusOr<Expression> BuildSubquery(const Expression& node, const plan::NodePointer& root,
                                     Stream& stream);
  Expression AddSubquery(plan::Subquery subquery, const Expression& node);
  StatusOr<const Stream*> PlanOnce(const LogicalQuery& query, const QueryRequest& request);

  LogicalStatement& statement_;
  optimizer::CostModel* costs_;  // Null without statistics.
  QueryPlanner& queries_;
  std::vector<plan::Subquery> subqueries_;
  ExpressionList advance_reads_;
  // Earlier plans, so that trying alternatives at each level of nesting does not multiply work.
  std::map<std::pair<const LogicalQuery*, bool>, Stream> planned_queries_;
  std::map<uint32_t, Expression> uncorrelated_subqueries_;  // As lowered for the aggregator.
};

}  // namespace twinleaf::planner

#endif  // TWINLEAF_PLANNER_DISTRIBUTION_EXPRESSION_PLANNER_H_
