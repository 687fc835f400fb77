#include "binder/quotient_digits.h"

#include <algorithm>

#include "expression/function.h"
#include "types/conversion.h"

namespace twinleaf::binder {

bool HasQuotient(const expression::Expression& value) {
  if (value.type().id != TypeId::kDecimal || value.kind() == ExpressionKind::kCast ||
      expression::IsOneOf(value.GetFunctionName(), {"round", "truncate", "floor", "ceiling"})) {
    return false;
  }
  return value.IsCall("/") || value.IsCall("quotient") ||
         std::ranges::any_of(value.arguments(),
                             [](const Expression& argument) { return HasQuotient(*argument); });
}

Expression WidenQuotient(const Expression& value, bool is_stored) {
  constexpr int kQuotientDigits = 18;
  const DataType& type = value->type();
  if (type.id != TypeId::kDecimal || type.scale == kMaxDecimalScale || !HasQuotient(*value))
    return nullptr;
  const int scale = is_stored ? expression::RoundToWords(type.scale) : type.scale + kQuotientDigits;
  return expression::MakeCast(
      !is_stored && value->IsCall("quotient") ? value->arguments()[0] : value,
      DataType::Numeric(kMaxDecimalPrecision, scale));
}

StatusOr<Expression> MakeQuotient(Expression value, const DataType& type) {
  return expression::MakeCall(
      "quotient",
      {std::move(value), expression::MakeConstant(GetZeroValue(type), type.WithNullable(false))});
}

DataType GetAverageType(const expression::Aggregate& average) {
  const DataType& argument = average.call().arguments[0]->type();
  return DataType::Numeric(GetNumericPrecision(argument) + expression::kDivisionScaleIncrement,
                           argument.scale + expression::kDivisionScaleIncrement);
}

std::vector<DataType> KeepQuotientDigits(LogicalQuery& query, bool is_stored, SlotTable& slots) {
  std::vector<DataType> declared_types;
  for (Output& output : query.outputs) {
    declared_types.push_back(output.column.type);
    Expression widened = WidenQuotient(output.value, is_stored);
    if (widened == nullptr || query.is_distinct || !query.windows.empty()) continue;
    output.value = std::move(widened);
    output.column.type = output.value->type();
    output.slot = slots.Add(output.column.type, output.column.name);
  }
  return declared_types;
}

}  // namespace twinleaf::binder
