#ifndef TWINLEAF_OPTIMIZER_JOIN_ORDER_COST_MODEL_H_
#define TWINLEAF_OPTIMIZER_JOIN_ORDER_COST_MODEL_H_

#include <map>
#include <optional>
#include <utility>
#include <vector>

#include "optimizer/access_path/access_path.h"
#include "optimizer/statistics/estimator.h"

namespace twinleaf::optimizer {

struct CostEstimate {
  double row_count = 0;
  double cost = 0;  // See kCallCost.
};

// The estimates for one order of the sources of a join.
struct JoinEstimate {
  struct Step {
    SourcePointer source;
    CostEstimate lookup = {};     // For each row of the earlier steps.
    CostEstimate scan = {};       // Without the conditions that need those rows.
    double needed_row_count = 1;  // Of the result of the step, before the limit is reached.
  };

  std::vector<Step> steps;
  CostEstimate total;
};

// Returns the cost of joining `left_row_count` rows with a hash table of the rows of `right`.
double GetHashJoinCost(double left_row_count, const CostEstimate& right);

// Compares the join orders of one statement with statistics, without building plans. It tries each
// source as the first, and continues greedily. Outer joins come last, in their written order.
class CostModel {
 public:
  // Both arguments must outlive this object.
  CostModel(LogicalStatement& statement, const plan::StatementStatistics& statistics)
      : statement_(statement), estimator_(statistics) {}

  Estimator& estimator() { return estimator_; }

  // `group` is simplified. With `run_count`, its first source is joined to that many outer rows.
  // Steps are missing if the statement exceeds its limit of work.
  JoinEstimate ChooseOrder(const JoinGroup& group, const OrderRequest& order,
                           std::optional<double> run_count = {});

 private:
  // Returns the greedy order that starts with `first`, unless that is null.
  JoinEstimate CompleteOrder(const JoinGroup& group, const SourcePointer& first, double run_count);
  JoinEstimate::Step EstimateStep(const JoinGroup& group, const SourcePointer& source,
                                  const SlotSet& unread_slots);
  void ComputeTotal(const JoinGroup& group, const OrderRequest& order, JoinEstimate& result);
  // Sets the needed rows of each step. Returns the estimate of the first step below the limit.
  CostEstimate ApplyLimit(const JoinGroup& group, const OrderRequest& order, JoinEstimate& result);
  // `conjuncts` replace the conditions of an outer join.
  CostEstimate EstimateSource(const SourcePointer& source, const ExpressionList& conjuncts);
  CostEstimate EstimateNestedSource(const Source& source, const ExpressionList& conjuncts);
  CostEstimate EstimateQuery(const LogicalQuery& query, const ExpressionList& conjuncts);

  LogicalStatement& statement_;
  Estimator estimator_;
  std::map<std::pair<SourcePointer, ExpressionList>, CostEstimate> estimates_;
  int depth_ = 0;
};

// `costs` is null without statistics.
inline Estimator* GetEstimator(CostModel* costs) {
  return costs == nullptr ? nullptr : &costs->estimator();
}

}  // namespace twinleaf::optimizer

#endif  // TWINLEAF_OPTIMIZER_JOIN_ORDER_COST_MODEL_H_
