#ifndef TWINLEAF_OPTIMIZER_STATISTICS_ESTIMATE_INPUTS_H_
#define TWINLEAF_OPTIMIZER_STATISTICS_ESTIMATE_INPUTS_H_

#include <optional>
#include <string>
#include <vector>

#include "expression/evaluation_context.h"
#include "plan/node.h"
#include "plan/table_statistics.h"

namespace twinleaf::optimizer {

// The values of one column that lie in a range of each of `terms`, whose key is that column.
struct ColumnConstraint {
  TableId table_id = 0;
  uint32_t position = 0;
  DataType type;
  std::vector<std::vector<plan::IndexRange>> terms = {};
};

// What the estimates of one plan were computed from. See journal/design/statistics.md.
struct EstimateInputs {
  std::vector<ColumnConstraint> columns;  // Without terms for a column of a join condition.
  std::vector<plan::Expression> numbers;  // Limits and constant conditions.
};

// Evaluates expressions without columns for one execution. `statistics` must outlive it.
class InputEvaluator {
 public:
  explicit InputEvaluator(const plan::StatementStatistics& statistics);

  // Returns null if the column has no histogram.
  const plan::ColumnStatistics* FindColumn(const ColumnConstraint& constraint) const;
  // Returns the rows that satisfy `constraint`, or those of one value if it has no terms. Returns
  // nothing if the column has no histogram.
  std::optional<double> EstimateRows(const ColumnConstraint& constraint) const;
  // Returns 0 for NULL or an error.
  double EvaluateNumber(const plan::Expression& value) const;

 private:
  const plan::StatementStatistics& statistics_;
  expression::EvaluationContext evaluation_;
};

// Appends the magnitude of each estimate to `*key`. Executions with equal bytes can share a plan.
void AppendEstimateClasses(const EstimateInputs& inputs,
                           const plan::StatementStatistics& statistics, std::string* key);

}  // namespace twinleaf::optimizer

#endif  // TWINLEAF_OPTIMIZER_STATISTICS_ESTIMATE_INPUTS_H_
