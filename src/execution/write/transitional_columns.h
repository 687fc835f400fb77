#ifndef TWINLEAF_EXECUTION_WRITE_TRANSITIONAL_COLUMNS_H_
#define TWINLEAF_EXECUTION_WRITE_TRANSITIONAL_COLUMNS_H_

#include <cstdint>

#include "base/status.h"
#include "catalog/table.h"
#include "execution/frame.h"
#include "expression/evaluation_context.h"
#include "plan/statement.h"

// The columns that a running schema change has hidden, and that every writer maintains for it.
namespace twinleaf::execution {

// Returns the strict context in which the job and all writers evaluate the expressions of the
// schema change of `table`. `now` is the statement time only if `table` has no change settings.
expression::EvaluationContext MakeChangeContext(const catalog::Table& table, WallTime now,
                                                uint64_t random_state);

// Computes `target.generated_columns` for the row in the slots of `frame`. Fails with
// errors::kRetryable if a column in mode kExactInverse cannot represent the new value.
Status ComputeTransitionalColumns(const plan::WriteTarget& target, bool is_insertion,
                                  uint64_t row_number, expression::EvaluationContext& context,
                                  Frame& frame);

}  // namespace twinleaf::execution

#endif  // TWINLEAF_EXECUTION_WRITE_TRANSITIONAL_COLUMNS_H_
