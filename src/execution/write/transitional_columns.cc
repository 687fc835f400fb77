#include "execution/write/transitional_columns.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>

#include "base/errors.h"
#include "base/quoted_identifier.h"
#include "expression/call_cost.h"
#include "types/conversion.h"

namespace twinleaf::execution {
namespace {

using catalog::GenerationMode;

// Returns the type through which ALTER TABLE converts, or `old_type` if it converts as INSERT does.
DataType GetIntermediateType(const DataType& old_type, const DataType& new_type,
                             const ConversionContext& context) {
  if (old_type.id == TypeId::kBit && new_type.id == TypeId::kText &&
      !context.converts_bits_to_digits) {
    return DataType::Text(sizeof(uint64_t), Collation::kBinary).WithNullable(true);
  }
  if (old_type.id == TypeId::kBit) return DataType::BigInt(/*is_unsigned=*/true).WithNullable(true);
  if (new_type.id == TypeId::kBit ||
      (new_type.id == TypeId::kYear && (old_type.IsNumeric() || old_type.IsTemporal()))) {
    return DataType::BigInt(old_type.is_unsigned).WithNullable(true);
  }
  const bool converts_text =
      (new_type.id == TypeId::kJson && old_type.IsNumeric()) ||
      ((new_type.HasMembers() || new_type.id == TypeId::kJson) && old_type.IsNumeric()) ||
      (new_type.IsString() && old_type.IsFloatingPoint());
  return converts_text ? DataType::Text().WithNullable(true) : old_type;
}

Status ConvertThrough(const DataType& source_type, const DataType& intermediate_type,
                      const DataType& type, const AssignmentTarget& target,
                      ConversionContext& context, Value* value) {
  if (intermediate_type != source_type) {
    TL_RETURN_IF_ERROR(AssignToColumn(source_type, intermediate_type, target, context, value));
  }
  return AssignToColumn(intermediate_type, type, target, context, value);
}

// Makes `value`, of the replaced `column`, follow the value `expected` of its successor. Returns
// whether converting it to `successor_type` gives `expected` again.
bool InvertConversion(const catalog::Column& column, const Value& expected,
                      const DataType& successor_type, ConversionContext& context, Value& value) {
  const auto is_exact = [&] {
    Value converted = value;
    return ConvertStoredValue(column.type, successor_type, {column.name}, context, &converted)
               .ok() &&
           converted == expected;
  };
  if (is_exact()) return true;
  ConversionContext lenient_context = context;
  lenient_context.strict = false;
  for (const DataType& intermediate_type :
       {GetIntermediateType(column.type, successor_type, context), successor_type}) {
    value = expected;
    if (!ConvertThrough(successor_type, intermediate_type, column.type, {column.name},
                        lenient_context, &value)
             .ok()) {
      value = GetZeroValue(column.type);
    }
    if (is_exact()) return true;
  }
  return false;
}

Status ComputeTransitionalColumns(const plan::WriteTarget& target, bool is_insertion,
                                  uint64_t row_number, expression::EvaluationContext& context,
                                  std::span<Value> slots) {
  for (const plan::Assignment& assignment : target.generated_columns) {
    const catalog::Column& column = target.table->columns[assignment.column];
    const GenerationMode mode = column.generation_mode;
    Value& value = slots[target.row[assignment.column]];
    if (mode == GenerationMode::kInverse || mode == GenerationMode::kExactInverse) {
      Value expected;
      TL_RETURN_IF_ERROR(assignment.value->Evaluate(slots, context, &expected));
      const DataType& type = assignment.value->type();
      const bool parses_json = column.type.id == TypeId::kJson || type.id == TypeId::kJson;
      bool is_exact = false;
      TL_RETURN_IF_ERROR(RunConversion(expected, parses_json, context, [&] {
        is_exact = InvertConversion(column, expected, type, context, value);
        return OkStatus();
      }));
      if (is_exact || mode == GenerationMode::kInverse) continue;
      return MakeUnfinishedChangeError(*target.table,
                                       "a value does not fit the old type of its column");
    }
    if (mode == GenerationMode::kInsertion && !is_insertion) {
      if (std::ranges::count(target.checks, kStableDefaultCheckName, &plan::Check::name) == 0)
        continue;
      Value expected;
      const Status status = assignment.value->EvaluateForColumn(
          slots, column.type, {column.name, row_number}, context, &expected);
      if (status.ok() && expected == value) continue;
      return MakeUnfinishedChangeError(*target.table,
                                       "the update changes the default of an added column");
    }
    if (assignment.value->kind() == expression::ExpressionKind::kColumn) {
      Value source;
      TL_RETURN_IF_ERROR(assignment.value->Evaluate(slots, context, &source));
      TL_RETURN_IF_ERROR(RunConversion(source, column.type.id == TypeId::kJson, context, [&] {
        return ConvertIntoColumn(std::move(source), assignment.value->type(), column,
                                 {column.name, row_number}, context, &value);
      }));
      // A value below the start of the numbering is an explicit one, which the row must not keep.
      if (column.sequence_id != 0 && !value.is_null() &&
          ConvertToInteger(value) < target.table->auto_increment_start &&
          ConvertToDouble(slots[assignment.value->index()]) == 0) {
        return MakeUnfinishedChangeError(*target.table, "the row needs a new number");
      }
      continue;
    }
    const Status status = assignment.value->EvaluateForColumn(
        slots, column.type, {column.name, row_number}, context, &value);
    if (status.ok()) continue;
    TL_ASSIGN_OR_RETURN(const uint32_t kept, FindKeptColumn(*target.table, column, status));
    value = slots[target.row[kept]];
  }
  return OkStatus();
}

// Returns `refusal`, unless the statement of the row in `slots` may succeed after the job.
Status ExplainRefusal(const plan::WriteTarget& target, const Status& refusal,
                      expression::EvaluationContext& context, RowView slots) {
  for (const plan::Check& check : target.checks) {
    Value truth;
    if ((check.name == kReplacedDefaultCheckName || check.name == catalog::kTransitionCheckName) &&
        check.condition->Evaluate(slots, context, &truth).ok() && !truth.is_null() &&
        ConvertToDouble(truth) == 0) {
      return MakeUnfinishedChangeError(*target.table, GetMessage(refusal));
    }
  }
  return refusal;
}

}  // namespace

Status ConvertStoredValue(const DataType& old_type, const DataType& new_type,
                          const AssignmentTarget& target, ConversionContext& context,
                          Value* value) {
  if (new_type.id == TypeId::kBit && old_type.IsString() && !old_type.HasMembers() &&
      !value->is_null()) {
    // A fraction is cut off, not rounded.
    const std::string_view text = value->GetString();
    *value = Value::String(text.substr(0, text.find('.')));
  }
  return ConvertThrough(old_type, GetIntermediateType(old_type, new_type, context), new_type,
                        target, context, value);
}

const catalog::Column* FindConvertedColumn(const catalog::Table& table,
                                           const catalog::Column& column) {
  const auto found = std::ranges::find_if(table.columns, [&](const catalog::Column& other) {
    return other.generation_expression &&
           *other.generation_expression == QuoteIdentifier(column.name);
  });
  return found == table.columns.end() ? nullptr : &*found;
}

StatusOr<uint32_t> FindKeptColumn(const catalog::Table& table, const catalog::Column& column,
                                  const Status& error) {
  if (!table.change_settings || !table.change_settings->adjusts_invalid_values ||
      !HasErrorCode(error, errors::kResultOutOfRange)) {
    return error;
  }
  // The name of the hidden column ends with a further space.
  const auto kept = std::ranges::find_if(
      table.columns, [&](const catalog::Column& other) { return other.name + ' ' == column.name; });
  if (kept == table.columns.end()) return error;
  return kept - table.columns.begin();
}

bool CanSeparateEqualValues(const DataType& type, const DataType& left_type,
                            const DataType& right_type) {
  // Other values are equal only if they are identical.
  const bool has_collation = type.IsString() && !type.IsBinaryString() && !type.HasMembers();
  return has_collation || left_type.WithNullable(right_type.nullable) != right_type;
}

Status ConvertIntoColumn(Value source, const DataType& source_type, const catalog::Column& column,
                         const AssignmentTarget& target, ConversionContext& context, Value* value) {
  const bool has_sequence = column.sequence_id != 0;
  if (has_sequence && source.is_null()) return OkStatus();
  TL_RETURN_IF_ERROR(ConvertStoredValue(source_type, column.type, target, context, &source));
  if (!has_sequence || ConvertToInteger(source) != 0) *value = std::move(source);
  return OkStatus();
}

expression::EvaluationContext MakeChangeContext(const catalog::Table& table, WallTime now,
                                                uint64_t random_state) {
  const catalog::ChangeSettings settings =
      table.change_settings.value_or(catalog::ChangeSettings{.statement_time = now});
  expression::EvaluationContext context;
  context.time_zone = settings.time_zone;
  context.statement_time = settings.statement_time;
  context.strict = !settings.adjusts_invalid_values;
  context.allow_zero_dates = !settings.refuses_zero_dates;
  context.allow_zero_date_parts = !settings.refuses_zero_date_parts;
  context.converts_bits_to_digits = !settings.copies_bytes_of_bits;
  context.random_state = random_state;
  // All contexts of a change have the same time.
  context.uuid_time_offset = static_cast<uint32_t>(random_state);
  return context;
}

size_t CountChangeConditions(const plan::WriteTarget& target) {
  return std::min<size_t>(target.checks.size(),
                          std::ranges::count(target.table->checks, catalog::SchemaState::kWriteOnly,
                                             &catalog::CheckConstraint::state));
}

Status ApplySchemaChange(const plan::WriteTarget& target, bool is_insertion, bool is_retryable,
                         uint64_t row_number, expression::EvaluationContext& session,
                         std::span<Value> slots) {
  const size_t condition_count = CountChangeConditions(target);
  if (condition_count == 0 && target.generated_columns.empty()) return OkStatus();
  expression::EvaluationContext context =
      MakeChangeContext(*target.table, session.statement_time, session.random_state);
  context.host = session.host;
  // The work of many short rows adds up.
  context.unchecked_work = session.unchecked_work;
  const absl::Cleanup keep_work = [&] { session.unchecked_work = context.unchecked_work; };
  const Status status =
      ComputeTransitionalColumns(target, is_insertion, row_number, context, slots);
  session.random_state = context.random_state;
  context.strict = false;
  if (!status.ok()) return ExplainRefusal(target, status, context, slots);
  for (const plan::Check& check : std::span(target.checks).last(condition_count)) {
    if (check.name == kReplacedDefaultCheckName) continue;
    Value truth;
    TL_RETURN_IF_ERROR(check.condition->Evaluate(slots, context, &truth));
    if (truth.is_null() || ConvertToDouble(truth) != 0) continue;
    if (check.name == catalog::kTransitionCheckName) {
      return MakeUnfinishedChangeError(*target.table, "the row does not fit both definitions");
    }
    const Status violation =
        MakeError(errors::kCheckViolated, "Check constraint '{}' is violated.", check.name);
    return is_retryable ? MakeUnfinishedChangeError(*target.table, GetMessage(violation))
                        : ExplainRefusal(target, violation, context, slots);
  }
  return OkStatus();
}

Status MakeUnfinishedChangeError(const catalog::Table& table, std::string_view cause) {
  return MakeError(errors::kRetryable, "Try again when ALTER TABLE '{}' has finished: {}",
                   table.name, cause);
}

}  // namespace twinleaf::execution
