#ifndef TWINLEAF_EXECUTION_WRITE_TRANSITIONAL_COLUMNS_H_
#define TWINLEAF_EXECUTION_WRITE_TRANSITIONAL_COLUMNS_H_

#include <cstdint>
#include <span>
#include <string_view>

#include "base/status.h"
#include "catalog/table.h"
#include "expression/evaluation_context.h"
#include "plan/statement.h"

// The columns that a running schema change has hidden, and that every writer maintains for it.
namespace twinleaf::execution {

// A check with this name refuses no row. It is false for a row that may have a default which the
// job replaces, so that the same statement can be valid under the new definition.
inline constexpr std::string_view kReplacedDefaultCheckName = "replaced default ";
// A table with a check of this name generates no AUTO_INCREMENT value, because its new sequence may
// be below those that writers with the previous definition have stored.
inline constexpr std::string_view kPendingSequenceCheckName = "pending sequence ";
// Marks a version whose updates must not change what a column with GenerationMode::kInsertion would
// get as its default. A replica of the binary log computes that at the publication.
inline constexpr std::string_view kStableDefaultCheckName = "stable default ";

// Marks a version whose counter updates begin to share no row. In the next one they are ordinary
// updates, which would make the transactions that share a row deadlock.
inline constexpr std::string_view kUnsharedRowsCheckName = "unshared rows ";

// Returns the strict context in which the job and all writers evaluate the expressions of the
// schema change of `table`. `now` is the statement time only if `table` has no change settings.
expression::EvaluationContext MakeChangeContext(const catalog::Table& table, WallTime now,
                                                uint64_t random_state);

// Returns the hidden column into which a schema job converts the visible `column`, or null.
const catalog::Column* FindConvertedColumn(const catalog::Table& table,
                                           const catalog::Column& column);

// Returns the position of the column whose value the hidden generated `column` takes if its
// expression fails with `error`, or that error. Only the upgrade of generated values has one: the
// row's writer can have had NO_UNSIGNED_SUBTRACTION.
StatusOr<uint32_t> FindKeptColumn(const catalog::Table& table, const catalog::Column& column,
                                  const Status& error);

// Like AssignToColumn(), with the rules by which MySQL's ALTER TABLE converts a stored value.
Status ConvertStoredValue(const DataType& old_type, const DataType& new_type,
                          const AssignmentTarget& target, ConversionContext& context, Value* value);

// Returns whether two values that are equal in `type` can differ after their conversions to
// `left_type` and `right_type`.
bool CanSeparateEqualValues(const DataType& type, const DataType& left_type,
                            const DataType& right_type);

// Converts `source`, of `source_type`, into `*value` of the hidden `column`. If that has a
// sequence, NULL and 0 leave `*value` as it is: a generated number, or NULL until the row gets one.
Status ConvertIntoColumn(Value source, const DataType& source_type, const catalog::Column& column,
                         const AssignmentTarget& target, ConversionContext& context, Value* value);

// Every changed row passes through this function. It computes `target.generated_columns` for the
// row in `slots`, and tests the last CountChangeConditions() of `target.checks`. The job can still
// be rolled back, so a violation always fails the statement: with errors::kRetryable if
// `is_retryable`, or if the statement may succeed after the job.
Status ApplySchemaChange(const plan::WriteTarget& target, bool is_insertion, bool is_retryable,
                         uint64_t row_number, expression::EvaluationContext& session,
                         std::span<Value> slots);
size_t CountChangeConditions(const plan::WriteTarget& target);

// Returns errors::kRetryable, for a write whose effect depends on how the job of `table` ends.
Status MakeUnfinishedChangeError(const catalog::Table& table, std::string_view cause);

}  // namespace twinleaf::execution

#endif  // TWINLEAF_EXECUTION_WRITE_TRANSITIONAL_COLUMNS_H_
