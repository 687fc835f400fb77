#ifndef TWINLEAF_PLANNER_OPTIMIZER_H_
#define TWINLEAF_PLANNER_OPTIMIZER_H_

#include <vector>

#include "planner/expression_planner.h"
#include "planner/join_planner.h"
#include "planner/lock_planner.h"
#include "planner/query_planner.h"
#include "planner/source_planner.h"

namespace twinleaf::planner {

// Turns the bound queries of one statement into distributed plans. Its parts call each other as the
// queries nest. Errors go to PlanningState::status.
class Optimizer {
 public:
  explicit Optimizer(PlanningState& state)
      : orderer_(state),
        queries_(state, &orderer_, &locks_, &joins_, &expressions_),
        locks_(state, &queries_, &sources_, &joins_, &expressions_),
        sources_(state, &queries_, &joins_, &expressions_),
        joins_(state, &orderer_, &sources_, &expressions_),
        expressions_(state, &orderer_, &queries_) {}

  // Returns a closed plan that writes the slots of the outputs of `query`.
  plan::NodePointer PlanRoot(const BoundQuery& query) {
    Stream stream = queries_.PlanQuery(query, {});
    stream.Close();
    return stream.node;
  }

  Expression LowerForAggregator(const Expression& value) {
    return expressions_.LowerForAggregator(value);
  }
  const std::vector<plan::Subquery>& subqueries() const { return expressions_.subqueries(); }

 private:
  JoinOrderer orderer_;
  QueryPlanner queries_;
  LockPlanner locks_;
  SourcePlanner sources_;
  JoinPlanner joins_;
  ExpressionPlanner expressions_;
};

}  // namespace twinleaf::planner

#endif  // TWINLEAF_PLANNER_OPTIMIZER_H_
