#ifndef TWINLEAF_PLANNER_DISTRIBUTION_QUERY_PLANNER_H_
#define TWINLEAF_PLANNER_DISTRIBUTION_QUERY_PLANNER_H_

#include <memory>

#include "optimizer/access_path/access_path.h"
#include "optimizer/join_order/cost_model.h"
#include "optimizer/rewrite/evaluation_order.h"
#include "optimizer/rewrite/subquery_rewriter.h"
#include "planner/distribution/query_request.h"
#include "planner/distribution/stream.h"
#include "planner/views/view_planner.h"

namespace twinleaf::planner {

class ExpressionPlanner;
class JoinPlanner;
class LockPlanner;

// Plans a query block: decides which rows of its input it needs, and puts its clauses on them.
class QueryPlanner {
 public:
  QueryPlanner(LogicalStatement& statement, optimizer::CostModel* costs, JoinPlanner* joins,
               LockPlanner* locks, ExpressionPlanner* expressions)
      : statement_(statement),
        costs_(costs),
        joins_(*joins),
        locks_(*locks),
        expressions_(*expressions) {}

  // Returns a stream that writes the slots of the outputs of `query`.
  StatusOr<Stream> PlanQuery(const LogicalQuery& query, const QueryRequest& request);

 private:
  // Returns null unless optimizer::SplitOffSingleRows() applies.
  [[gnu::noinline]] StatusOr<std::unique_ptr<Stream>> TryPlanAfterSingleRows(
      const LogicalQuery& query, const QueryRequest& request);
  StatusOr<Stream> PlanOrderedAssignments(const LogicalQuery& query,
                                          const optimizer::OrderedAssignments& assignments,
                                          const QueryRequest& request);
  StatusOr<Stream> PlanInput(const LogicalQuery& query, const QueryRequest& request);
  // Plans `group`, the input of `query`, for the MIN or MAX that `order` stands for. If the result
  // is ordered, it has only the deciding row of each partition.
  StatusOr<Stream> PlanExtremum(const LogicalQuery& query, const JoinGroup& group,
                                plan::SortKey order, const QueryRequest& request);
  StatusOr<Stream> PlanFilteredGroup(const LogicalQuery& query, const JoinGroup& group,
                                     const optimizer::OrderRequest& order,
                                     const QueryRequest& request);

  LogicalStatement& statement_;
  optimizer::CostModel* costs_;  // Null without statistics.
  JoinPlanner& joins_;
  LockPlanner& locks_;
  ExpressionPlanner& expressions_;
  optimizer::SubqueryRewriter subquery_rewriter_{statement_, costs_};
  ViewPlanner views_{statement_, &joins_};
};

}  // namespace twinleaf::planner

#endif  // TWINLEAF_PLANNER_DISTRIBUTION_QUERY_PLANNER_H_
