#ifndef TWINLEAF_EXPRESSION_COERCION_OPERAND_TRAITS_H_
#define TWINLEAF_EXPRESSION_COERCION_OPERAND_TRAITS_H_

#include <algorithm>
#include <span>

#include "expression/expression.h"
#include "expression/function.h"

// The properties of an operand that MySQL's conversions depend on. Internal to this library.
namespace twinleaf::expression {

using Operands = std::span<ExpressionPtr>;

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

// IF and CASE pass a conversion on to the chosen branch.
inline bool IsChoice(const ExpressionPtr& operand) {
  return operand->IsCall({FunctionId::kIf, FunctionId::kCase, FunctionId::kSimpleCase});
}
inline bool IsTextChoice(const ExpressionPtr& operand) {
  return IsText(operand) && IsChoice(operand);
}

inline bool IsTemporalSum(const ExpressionPtr& operand) {
  return operand->IsCall(
      {FunctionId::kDateAdd, FunctionId::kDateSub, FunctionId::kAddtime, FunctionId::kSubtime});
}

// Its value decides whether such a text has a date.
inline bool IsTextTimeSum(const ExpressionPtr& operand) {
  return IsText(operand) &&
         (operand->IsCall(FunctionId::kAddtime) || operand->IsCall(FunctionId::kSubtime));
}

inline bool IsDateUnit(std::string_view unit) {
  return IsOneOf(unit, {"day", "week", "month", "quarter", "year", "year_month"});
}

inline bool IsRelationName(std::string_view name) {
  return IsOneOf(name, {"=", "<>", "<", "<=", ">", ">=", "<=>"});
}

}  // namespace twinleaf::expression

#endif  // TWINLEAF_EXPRESSION_COERCION_OPERAND_TRAITS_H_
