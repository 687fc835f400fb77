#ifndef TWINLEAF_PLANNER_QUERY_PLANNER_H_
#define TWINLEAF_PLANNER_QUERY_PLANNER_H_

#include <optional>
#include <vector>

#include "planner/access_path.h"
#include "planner/bound_query.h"
#include "planner/stream.h"
#include "planner/subquery_rewriter.h"

namespace twinleaf::planner {

class LockPlanner;
class JoinPlanner;
class ExpressionPlanner;

// Plans the clauses above the joins, and splits them between leaves and the aggregator.
class QueryPlanner {
 public:
  QueryPlanner(PlanningState& state, JoinOrderer* orderer, LockPlanner* locks, JoinPlanner* joins,
               ExpressionPlanner* expressions)
      : state_(state),
        locks_(*locks),
        joins_(*joins),
        expressions_(*expressions),
        subquery_rewriter_(state, orderer) {}

  Stream PlanQuery(const BoundQuery& query, const QueryRequest& request);
  std::vector<plan::SortKey> ComputeSortKeys(const std::vector<OrderKey>& keys,
                                             std::vector<plan::Computation>& computed,
                                             Stream& stream);
  void ApplyProjection(std::vector<plan::Computation> computations, Stream& stream);

 private:
  Stream PlanInput(const BoundQuery& query, JoinGroup group, const QueryRequest& request);
  // Plans `group`, the input of `query`, for the MIN or MAX that `order` stands for. If the result
  // is ordered, it has only the deciding row of each partition.
  Stream PlanExtremum(const BoundQuery& query, JoinGroup group, plan::SortKey order,
                      const QueryRequest& request);
  Stream PlanFilteredGroup(const BoundQuery& query, const JoinGroup& group,
                           const OrderRequest& order, const QueryRequest& request);
  // Returns a slot for each of `values`, which are computed unless `computed` has them.
  plan::Slots ComputeSlots(const ExpressionList& values, std::vector<plan::Computation>& computed,
                           Stream& stream);
  void ComputeOutputs(const BoundQuery& query, bool only_volatile,
                      std::vector<plan::Computation>& computed, Stream& stream);
  void ApplyAggregate(plan::Aggregate aggregate, Stream& stream);
  void ApplyWindow(const BoundWindow& window, std::vector<plan::Computation>& computed,
                   Stream& stream);

  PlanningState& state_;
  LockPlanner& locks_;
  JoinPlanner& joins_;
  ExpressionPlanner& expressions_;
  SubqueryRewriter subquery_rewriter_;
};

}  // namespace twinleaf::planner

#endif  // TWINLEAF_PLANNER_QUERY_PLANNER_H_
