#include "binder/quotient_digits.h"

#include <algorithm>

#include "expression/function.h"
#include "types/conversion.h"

namespace twinleaf::binder {
namespace {

using expression::FunctionId;

// Returns `value` with its type, but without the digits beyond `scale`.
StatusOr<Expression> RoundQuotient(const Expression& value, int scale) {
  const DataType& type = value->type();
  const DataType rounded =
      DataType::Numeric(kMaxDecimalPrecision, std::max<int>(scale, type.scale));
  return MakeQuotient(expression::MakeCast(value, rounded), type);
}

// With GROUP BY, MySQL rounds each average in `value`, and computes with them afterwards.
StatusOr<Expression> RoundAverages(const Expression& value, int scale) {
  return expression::Rewrite(value, [&](const Expression& node) {
    const bool is_average = node->IsCall(FunctionId::kQuotient) && IsColumn(node->arguments()[0]);
    return is_average ? RoundQuotient(node, scale).value_or(node) : nullptr;
  });
}

}  // namespace

bool HasQuotient(const expression::Expression& value) {
  if (value.type().id != TypeId::kDecimal || value.kind() == ExpressionKind::kCast ||
      value.IsCall(
          {FunctionId::kRound, FunctionId::kTruncate, FunctionId::kFloor, FunctionId::kCeiling})) {
    return false;
  }
  return value.IsCall(FunctionId::kDivide) || value.IsCall(FunctionId::kQuotient) ||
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
      !is_stored && value->IsCall(FunctionId::kQuotient) ? value->arguments()[0] : value,
      DataType::Numeric(kMaxDecimalPrecision, scale));
}

StatusOr<Expression> MakeQuotient(Expression value, const DataType& type) {
  return expression::MakeCall(
      FunctionId::kQuotient,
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
    ReplaceOutput(std::move(widened), output, slots);
  }
  return declared_types;
}

Status MatchWindowScale(expression::FunctionId function, const Scope& scope,
                        ExpressionList& operands) {
  const LogicalQuery* query = scope.query;
  using enum expression::FunctionId;
  constexpr expression::FunctionSet kRoundingFunctions = {
      kEqual,  kBetween, kAdd,      kSubtract, kCase,  kSimpleCase, kIf,
      kIfnull, kNullif,  kCoalesce, kGreatest, kLeast, kField,      kInterval};
  if (query == nullptr || query->windows.empty() || !kRoundingFunctions.Contains(function))
    return OkStatus();
  const SlotSet window_slots = GetWindowSlots(*query);
  std::optional<int> scale;
  for (const Expression& operand : operands) {
    if (!ReadsAny(operand, window_slots)) continue;
    const DataType& type = operand->type();
    scale = std::max(scale.value_or(0), type.id == TypeId::kDecimal ? type.scale : 0);
  }
  if (!scale) return OkStatus();
  for (Expression& operand : operands) {
    if (!HasQuotient(*operand) || !operand->HasAny(expression::kUsesColumns) ||
        ReadsAny(operand, window_slots))
      continue;
    const bool reads_groups =
        !scope.select->group_by.empty() && ReadsAny(operand, GetComputedSlots(*query));
    TL_ASSIGN_OR_RETURN(
        operand, reads_groups ? RoundAverages(operand, *scale) : RoundQuotient(operand, *scale));
  }
  return OkStatus();
}

}  // namespace twinleaf::binder
