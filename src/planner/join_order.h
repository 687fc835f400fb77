#ifndef TWINLEAF_PLANNER_JOIN_ORDER_H_
#define TWINLEAF_PLANNER_JOIN_ORDER_H_

#include <map>
#include <optional>
#include <utility>
#include <vector>

#include "planner/access_path.h"
#include "planner/bound_query.h"

namespace twinleaf::planner {

struct CostEstimate {
  double row_count = 0;
  double cost = 0;  // See plan::kCallCost.
};

struct JoinOrder {
  struct Step {
    SourcePointer source;
    CostEstimate lookup;          // For each row of the earlier steps.
    CostEstimate scan;            // Without the conditions that need those rows.
    double needed_row_count = 1;  // Of the result of the step, before the limit is reached.
  };

  std::vector<Step> steps;
  CostEstimate total;
  double first_row_count = 0;  // A guess, lowered if a limit can end the first source.
};

// Turns the outer joins of `group` whose unmatched rows would be filtered out into inner joins, and
// adds the equalities with constants that its conditions imply.
void SimplifyGroup(JoinGroup& group);

// Orders the joins of one statement by cost, without building plans. It tries each source as the
// first, and continues greedily. Outer joins come last, in their written order.
class JoinOrderer {
 public:
  explicit JoinOrderer(PlanningState& state) : state_(state) {}

  // `group` is simplified, and its sources must outlive this object. See QueryRequest::run_count.
  JoinOrder ChooseOrder(const JoinGroup& group, const OrderRequest& order,
                        std::optional<double> run_count = {});

  // `conjuncts` replace the conditions of an outer join.
  CostEstimate EstimateSource(const Source& source, const ExpressionList& conjuncts);

 private:
  // Returns the greedy order that starts with `first`, unless that is null.
  JoinOrder CompleteOrder(const JoinGroup& group, const SourcePointer& first, double run_count);
  JoinOrder::Step EstimateStep(const JoinGroup& group, const SourcePointer& source,
                               const SlotSet& unread_slots);
  static void ComputeTotal(const JoinGroup& group, const OrderRequest& order, JoinOrder& result);
  CostEstimate EstimateNestedSource(const Source& source, const ExpressionList& conjuncts);

  PlanningState& state_;
  std::map<std::pair<const Source*, ExpressionList>, CostEstimate> estimates_;
  int depth_ = 0;
};

}  // namespace twinleaf::planner

#endif  // TWINLEAF_PLANNER_JOIN_ORDER_H_
