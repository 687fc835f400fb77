#ifndef TWINLEAF_PLANNER_ESTIMATE_INPUTS_H_
#define TWINLEAF_PLANNER_ESTIMATE_INPUTS_H_

#include <optional>
#include <span>
#include <string>
#include <vector>

#include "plan/node.h"
#include "plan/table_statistics.h"
#include "planner/plan_context.h"

namespace twinleaf::planner {

// What the estimates of one plan were computed from. See journal/statistics.md.
struct EstimateInputs {
  struct ColumnInput {
    size_t table_index = 0;
    uint32_t position = 0;
    plan::ValueConstraint constraint;  // Without terms for a column of a join condition.
  };

  std::vector<catalog::TablePointer> tables;
  std::vector<plan::StatisticsPointer> statistics;  // From FindUsableStatistics().
  std::vector<ColumnInput> columns;
  std::vector<plan::Expression> numbers;  // Limits and constant conditions.
};

// Returns the statistics of each of `tables`, or none if one lacks them or all tables are small.
std::vector<plan::StatisticsPointer> FindUsableStatistics(
    std::span<const catalog::TablePointer> tables, const PlanContext& context);

// Evaluates EstimateInputs for the parameters of one execution.
class InputEvaluator {
 public:
  // `context` has a StatisticsSource.
  explicit InputEvaluator(const PlanContext& context);

  // Returns the rows that satisfy the constraint, or those of one value if it has no terms. Returns
  // nothing if the column has no histogram.
  std::optional<double> EstimateRows(const EstimateInputs::ColumnInput& input,
                                     std::span<const plan::StatisticsPointer> statistics);
  // Returns 0 for NULL or an error.
  double EvaluateNumber(const plan::Expression& value);

 private:
  expression::EvaluationContext evaluation_;
};

// Appends the magnitude of each estimate to `*key`. Executions with equal bytes can share a plan.
void AppendEstimateClasses(const EstimateInputs& inputs,
                           std::span<const plan::StatisticsPointer> statistics,
                           const PlanContext& context, std::string* key);

}  // namespace twinleaf::planner

#endif  // TWINLEAF_PLANNER_ESTIMATE_INPUTS_H_
