#ifndef TWINLEAF_EXPRESSION_OPERANDS_OPERAND_TRAITS_H_
#define TWINLEAF_EXPRESSION_OPERANDS_OPERAND_TRAITS_H_

#include <algorithm>
#include <string_view>

#include "expression/expression.h"
#include "expression/function.h"

// The properties of an operand that MySQL's conversions depend on. Internal to this library.
namespace twinleaf::expression {

inline constexpr FunctionSet kCoalescingFunctions = {FunctionId::kCoalesce, FunctionId::kIfnull};
inline constexpr FunctionSet kExtremeFunctions = {FunctionId::kGreatest, FunctionId::kLeast};

// The subject of error 1235.
inline constexpr std::string_view kTimeParameterAsDate = "a TIME parameter in place of a date";

inline bool IsColumn(const ExpressionPtr& operand) {
  return operand->kind() == ExpressionKind::kColumn;
}
inline bool IsConstant(const ExpressionPtr& operand) {
  return !operand->HasAny(kUsesColumns | kUsesOuterReferences | kVolatile);
}
// Unlike IsConstant(), excludes prepared parameters, variables, subqueries and the current time.
inline bool DependsOnlyOnLiterals(const ExpressionPtr& operand) {
  if (operand->kind() == ExpressionKind::kParameter)
    return operand->label() == kLiteralParameterLabel;
  return !operand->HasAny(~unsigned{kUsesParameters}) &&
         std::ranges::all_of(operand->arguments(), DependsOnlyOnLiterals);
}
inline bool IsPreparedParameter(const ExpressionPtr& operand) {
  return operand->kind() == ExpressionKind::kParameter && !DependsOnlyOnLiterals(operand);
}
inline bool HasPreparedParameter(const ExpressionPtr& operand) {
  return IsPreparedParameter(operand) ||
         std::ranges::any_of(operand->arguments(), HasPreparedParameter);
}

inline bool IsNull(const ExpressionPtr& operand) { return operand->type().id == TypeId::kNull; }
inline bool IsNumber(const ExpressionPtr& operand) { return operand->type().IsNumeric(); }
inline bool IsDouble(const ExpressionPtr& operand) { return operand->type().IsFloatingPoint(); }
inline bool IsText(const ExpressionPtr& operand) { return operand->type().IsString(); }
inline bool IsPlainText(const ExpressionPtr& operand) {
  return IsText(operand) && !operand->type().HasMembers() && !operand->type().IsHexLiteral();
}
inline bool IsBinary(const ExpressionPtr& operand) { return operand->type().IsBinaryString(); }
inline bool IsJson(const ExpressionPtr& operand) { return operand->type().id == TypeId::kJson; }
inline bool IsTime(const ExpressionPtr& operand) { return operand->type().id == TypeId::kTime; }
inline bool HasDate(const ExpressionPtr& operand) { return operand->type().HasDate(); }
inline bool IsTemporal(const ExpressionPtr& operand) { return operand->type().IsTemporal(); }

// FLOAT(M,D) or DOUBLE(M,D). Excludes the slot of an aggregate, whose value is not rounded to its
// scale.
inline bool IsFixedScaleColumn(const ExpressionPtr& operand) {
  return IsColumn(operand) && IsDouble(operand) && operand->type().length != 0;
}

// IF and CASE pass a conversion on to the chosen branch.
inline bool IsChoice(const ExpressionPtr& operand) { return operand->IsCall(kBranchingFunctions); }

inline bool IsTemporalSum(const ExpressionPtr& operand) {
  return operand->IsCall(
      {FunctionId::kDateAdd, FunctionId::kDateSub, FunctionId::kAddtime, FunctionId::kSubtime});
}

inline bool IsDateUnit(std::string_view unit) {
  constexpr std::string_view kUnits[] = {"day", "week", "month", "quarter", "year", "year_month"};
  return std::ranges::count(kUnits, unit) != 0;
}

}  // namespace twinleaf::expression

#endif  // TWINLEAF_EXPRESSION_OPERANDS_OPERAND_TRAITS_H_
