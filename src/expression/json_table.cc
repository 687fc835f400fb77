#include "expression/json_table.h"

#include <algorithm>
#include <optional>
#include <utility>

#include "base/errors.h"
#include "expression/call_cost.h"
#include "types/coercion.h"

namespace twinleaf::expression {
namespace {

using Kind = JsonTableColumn::Kind;

StatusOr<Value> ConvertMatches(const std::vector<JsonDocument*>& matches,
                               const JsonTableColumn& column, const ConversionContext& context) {
  if (matches.size() == 1) return ConvertJsonTableValue(*matches[0], column, context);
  JsonDocument array = JsonDocument::array();
  for (const JsonDocument* match : matches) array.push_back(*match);
  return ConvertJsonTableValue(array, column, context);
}

StatusOr<Value> EvaluateColumn(const JsonTableColumn& column, JsonDocument& row,
                               const ConversionContext& context) {
  const std::vector<JsonDocument*> matches = column.path.Find(row);
  if (column.kind == Kind::kExists) {
    return ConvertJsonTableValue(JsonDocument(matches.empty() ? 0 : 1), column, context);
  }
  if (matches.empty()) {
    if (!column.on_empty.is_error) return column.on_empty.value;
    return MakeError(errors::kMissingJsonTableValue, "Missing value for JSON_TABLE column '{}'",
                     column.name);
  }
  StatusOr<Value> value = ConvertMatches(matches, column, context);
  if (value.ok() || column.on_error.is_error) return value;
  return column.on_error.value;
}

void SetToNull(const JsonTableColumn& column, std::span<Value> slots) {
  if (column.kind != Kind::kNested) slots[column.slot].SetNull();
  for (const JsonTableColumn& child : column.columns) SetToNull(child, slots);
}

// MySQL ignores the text after a valid date or time, such as the Z of ISO 8601.
Status AssignTemporal(const JsonTableColumn& column, ConversionContext context, Value* value) {
  const auto has_trailing_text = [](const auto& parsed) {
    return parsed && parsed->has_trailing_text;
  };
  context.strict = column.type.HasDate() ? !has_trailing_text(ConvertToDateTime(*value, context))
                                         : !has_trailing_text(ConvertToTime(*value, context));
  TL_RETURN_IF_ERROR(
      AssignToColumn(GetLiteralType(*value), column.type, {column.name}, context, value));
  const bool is_out_of_range =
      std::ranges::count(context.warnings.stored(), errors::kOutOfRange.number, &Warning::code) > 0;
  return is_out_of_range ? MakeError(errors::kOutOfRange, "Out of range value") : OkStatus();
}

}  // namespace

StatusOr<Value> ConvertJsonTableValue(const JsonDocument& document, const JsonTableColumn& column,
                                      const ConversionContext& context) {
  const DataType& type = column.type;
  if (document.is_null()) return Value::Null();
  if (type.id == TypeId::kJson) return MakeJsonValue(document);
  if (document.is_structured()) {
    return MakeError(errors::kWrongJsonTableValue,
                     "Can't store an array or an object in the scalar JSON_TABLE column '{}'",
                     column.name);
  }
  const std::optional<std::string> text = GetJsonString(document);
  if (type.IsFloatingPoint() && text == "") return Value::Double(0);
  Value value = type.IsNumeric() ? GetJsonScalar(document) : Value::Null();
  if (value.is_null()) value = Value::String(text ? *text : FormatJson(document));
  const bool is_text = value.kind() == ValueKind::kString;
  ConversionContext strict_context{.time_zone = context.time_zone,
                                   .statement_time = context.statement_time,
                                   .strict = !type.HasMembers()};
  Status status = type.IsTemporal() ? AssignTemporal(column, strict_context, &value)
                                    : AssignToColumn(GetLiteralType(value), type, {column.name},
                                                     strict_context, &value);
  if (type.IsNumeric() && is_text && !HasErrorCode(status, errors::kOutOfRange) &&
      (!status.ok() || (type.id != TypeId::kDecimal && text.value_or("").ends_with(' ')) ||
       (type.IsInteger() && text.value_or("").find_first_of(".eE") != std::string::npos))) {
    return MakeError(errors::kInvalidJsonCast, "Invalid JSON value for CAST to {} from column {}",
                     FormatType(type), column.name);
  }
  if (!status.ok() || (type.IsTemporal() && !text)) {
    return MakeError(errors::kJsonTableValueOutOfRange,
                     "Value is out of range for JSON_TABLE's column '{}'", column.name);
  }
  return value;
}

Status VisitJsonTableRows(const JsonTableColumn& table, JsonDocument& document,
                          EvaluationContext& context, std::span<Value> slots,
                          absl::FunctionRef<Status(size_t)> charge_row,
                          absl::FunctionRef<Status()> consume) {
  uint64_t ordinal = 0;
  for (JsonDocument* row : table.path.Find(document)) {
    ++ordinal;
    size_t row_size = 0;
    for (const JsonTableColumn& column : table.columns) {
      if (column.kind == Kind::kNested) {
        SetToNull(column, slots);
      } else if (column.kind == Kind::kOrdinality) {
        slots[column.slot] = Value::Uint(ordinal);
      } else {
        TL_ASSIGN_OR_RETURN(slots[column.slot], EvaluateColumn(column, *row, context));
        const Value& value = slots[column.slot];
        if (value.GetHeapSize() == 0) continue;
        context.CountWork(EstimateConversionCost(value, /*parses_json=*/false).work);
        CheckResultMemory(value, context);
        TL_RETURN_IF_ERROR(context.TakeError());
        if (value.GetHeapSize() < kMinCheckedResultSize)
          TL_RETURN_IF_ERROR(charge_row(row_size += value.GetHeapSize()));
      }
    }
    // Sibling paths give their rows in turn. Without any, the row has NULL for them all.
    bool has_nested_row = false;
    for (const JsonTableColumn& column : table.columns) {
      if (column.kind != Kind::kNested) continue;
      const auto charge_nested_row = [&](size_t size) { return charge_row(row_size + size); };
      TL_RETURN_IF_ERROR(VisitJsonTableRows(column, *row, context, slots, charge_nested_row, [&] {
        has_nested_row = true;
        return consume();
      }));
      SetToNull(column, slots);
    }
    if (!has_nested_row) TL_RETURN_IF_ERROR(consume());
  }
  return OkStatus();
}

}  // namespace twinleaf::expression
