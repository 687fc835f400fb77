#ifndef TWINLEAF_PLANNER_DISTRIBUTION_CLAUSE_PLANNER_H_
#define TWINLEAF_PLANNER_DISTRIBUTION_CLAUSE_PLANNER_H_

#include <vector>

#include "planner/distribution/expression_planner.h"
#include "planner/distribution/stream.h"

namespace twinleaf::planner {

// Puts the clauses of one query block on `stream`, its input, and splits them between the leaves
// and the aggregator. It computes each expression only once.
class ClausePlanner {
 public:
  ClausePlanner(LogicalStatement& statement, ExpressionPlanner& expressions, Stream& stream)
      : statement_(statement), expressions_(expressions), stream_(stream) {}

  // Applies all clauses after FROM and WHERE.
  Status ApplyClauses(const LogicalQuery& query);

  StatusOr<std::vector<plan::SortKey>> ComputeSortKeys(const std::vector<OrderKey>& keys);
  Status ComputeOutputs(const LogicalQuery& query, bool only_volatile = false);

 private:
  // Returns a slot for each of `values`, which are computed unless `computed_` has them.
  StatusOr<plan::Slots> ComputeSlots(const ExpressionList& values);
  // Repeats the rows for each level of the ROLLUP, if there is one. Returns the keys to group by.
  StatusOr<ExpressionList> ApplyGroupingSets(const LogicalQuery& query);
  Status ApplyGrouping(const LogicalQuery& query);
  Status ApplyHaving(const LogicalQuery& query);
  Status ApplyWindow(const LogicalWindow& window);
  Status ApplyDistinct(const LogicalQuery& query);
  // ApplyAggregate() for the GROUP BY or DISTINCT of `query`.
  Status ApplyGroupKeys(const LogicalQuery& query, plan::Aggregate aggregate);
  Status ApplyAggregate(plan::Aggregate aggregate);

  LogicalStatement& statement_;
  ExpressionPlanner& expressions_;
  Stream& stream_;
  std::vector<plan::Computation> computed_;
};

}  // namespace twinleaf::planner

#endif  // TWINLEAF_PLANNER_DISTRIBUTION_CLAUSE_PLANNER_H_
