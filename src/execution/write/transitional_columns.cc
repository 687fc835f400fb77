#include "execution/write/transitional_columns.h"

#include "base/errors.h"
#include "types/conversion.h"

namespace twinleaf::execution {
namespace {

using catalog::GenerationMode;

// Makes `value`, of the replaced `column`, follow `successor`. Returns whether converting it gives
// the value of `successor` again.
StatusOr<bool> InvertConversion(const catalog::Column& column,
                                const expression::Expression& successor, RowView slots,
                                expression::EvaluationContext& context, Value& value) {
  Value expected;
  TL_RETURN_IF_ERROR(successor.Evaluate(slots, context, &expected));
  const auto is_exact = [&] {
    Value converted = value;
    return AssignToColumn(column.type, successor.type(), {column.name}, context, &converted).ok() &&
           converted == expected;
  };
  if (is_exact()) return true;
  ConversionContext lenient_context = context;
  lenient_context.strict = false;
  value = expected;
  if (!AssignToColumn(successor.type(), column.type, {column.name}, lenient_context, &value).ok()) {
    value = GetZeroValue(column.type);
  }
  return is_exact();
}

}  // namespace

expression::EvaluationContext MakeChangeContext(const catalog::Table& table, WallTime now,
                                                uint64_t random_state) {
  const catalog::ChangeSettings settings =
      table.change_settings.value_or(catalog::ChangeSettings{.statement_time = now});
  expression::EvaluationContext context;
  context.time_zone = settings.time_zone;
  context.statement_time = settings.statement_time;
  context.strict = true;
  context.allow_zero_dates = context.allow_zero_date_parts = true;
  context.random_state = random_state;
  return context;
}

Status ComputeTransitionalColumns(const plan::WriteTarget& target, bool is_insertion,
                                  uint64_t row_number, expression::EvaluationContext& context,
                                  Frame& frame) {
  for (const plan::Assignment& assignment : target.generated_columns) {
    const catalog::Column& column = target.table->columns[assignment.column];
    const GenerationMode mode = column.generation_mode;
    Value& value = frame[target.row[assignment.column]];
    if (mode == GenerationMode::kInverse || mode == GenerationMode::kExactInverse) {
      TL_ASSIGN_OR_RETURN(const bool is_exact, InvertConversion(column, *assignment.value,
                                                                frame.slots(), context, value));
      if (is_exact || mode == GenerationMode::kInverse) continue;
      return MakeError(errors::kRetryable,
                       "ALTER TABLE '{}' has not finished, and a value does not fit the old type "
                       "of its column",
                       target.table->name);
    }
    if (mode == GenerationMode::kInsertion && !is_insertion) continue;
    TL_RETURN_IF_ERROR(assignment.value->EvaluateForColumn(
        frame.slots(), column.type, {column.name, row_number}, context, &value));
  }
  return OkStatus();
}

}  // namespace twinleaf::execution
