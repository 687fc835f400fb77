#include "planner/binder/quotient_digits.h"

#include <algorithm>

#include "expression/function.h"

namespace twinleaf::planner {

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

}  // namespace twinleaf::planner
