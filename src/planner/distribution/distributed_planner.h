#ifndef TWINLEAF_PLANNER_DISTRIBUTION_DISTRIBUTED_PLANNER_H_
#define TWINLEAF_PLANNER_DISTRIBUTION_DISTRIBUTED_PLANNER_H_

#include <memory>
#include <string>
#include <vector>

#include "planner/distribution/expression_planner.h"
#include "planner/distribution/join_planner.h"
#include "planner/distribution/query_planner.h"
#include "planner/distribution/source_planner.h"
#include "planner/distribution/table_planner.h"
#include "planner/locking/lock_planner.h"

namespace twinleaf::planner {

// Turns the logical plan of one statement into a distributed plan. The parts call each other as the
// query blocks nest, and ask the optimizer for the rewrites, join order and access paths of each.
class DistributedPlanner {
 public:
  // See PlanContext for `locks_former_keys` and `statistics`.
  DistributedPlanner(LogicalStatement& statement, bool locks_former_keys,
                     const plan::StatementStatistics* statistics)
      : statement_(statement),
        costs_(statistics == nullptr
                   ? nullptr
                   : std::make_unique<optimizer::CostModel>(statement, *statistics)),
        queries_(statement, costs_.get(), &joins_, &locks_, &expressions_),
        joins_(statement, costs_.get(), &sources_, &expressions_),
        sources_(statement, &queries_, &joins_, &tables_, &locks_, &expressions_),
        tables_(statement, costs_.get(), &expressions_),
        locks_(statement, locks_former_keys, &joins_, &tables_, &expressions_),
        expressions_(statement, costs_.get(), &queries_) {}
  DistributedPlanner(const DistributedPlanner&) = delete;
  DistributedPlanner& operator=(const DistributedPlanner&) = delete;

  // Returns a plan for the aggregator that writes the slots of the outputs of `query`.
  StatusOr<plan::NodePointer> PlanRoot(const LogicalQuery& query);

  // Returns `value` with its subqueries planned for evaluation on the aggregator.
  StatusOr<Expression> LowerForAggregator(const Expression& value);

  // Makes PlanRoot() append the text of the logical plan to `*lines`.
  void RecordLogicalPlan(std::vector<std::string>* lines) { logical_plan_lines_ = lines; }

  TablePlanner& tables() { return tables_; }
  const ExpressionPlanner& expressions() const { return expressions_; }

 private:
  // Handles the query blocks that were bound since the last call.
  Status PrepareNewBlocks();

  LogicalStatement& statement_;
  std::unique_ptr<optimizer::CostModel> costs_;
  QueryPlanner queries_;
  JoinPlanner joins_;
  SourcePlanner sources_;
  TablePlanner tables_;
  LockPlanner locks_;
  ExpressionPlanner expressions_;
  std::vector<std::string>* logical_plan_lines_ = nullptr;
  size_t known_subquery_count_ = 0;
};

}  // namespace twinleaf::planner

#endif  // TWINLEAF_PLANNER_DISTRIBUTION_DISTRIBUTED_PLANNER_H_
