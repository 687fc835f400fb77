#include "expression/coercion/coercion.h"

#include "expression/coercion/casts.h"
#include "expression/coercion/rule.h"
#include "expression/function.h"
#include "expression/operands/operand_traits.h"

namespace twinleaf::expression {
namespace {

using enum FunctionId;

// A date column compares with a parameter such as '2024-02-31', which is NULL elsewhere.
StatusOr<ExpressionPtr> CastDateParameter(const ExpressionPtr& term) {
  if (!term->IsCall(kRelations)) return term;
  ExpressionList operands = term->arguments();
  const size_t index = IsColumn(operands[0]) ? 1 : 0;
  const ExpressionPtr value = RemoveParameterCast(operands[index]);
  if (!IsColumn(operands[1 - index]) || !std::ranges::all_of(operands, HasDate) ||
      IsTemporal(value))
    return term;
  std::string relation(term->GetFunctionName());
  if (index == 0 && !term->IsCall({kEqual, kNotEqual}))
    relation[0] = relation[0] == '<' ? '>' : '<';
  TL_ASSIGN_OR_RETURN(operands[index],
                      MakeCall(kComparedDate, {value, MakeConstant(Value::String(relation))}));
  return MakeCall(term->function_id(), std::move(operands));
}

// A FLOAT(M,D) or DOUBLE(M,D) column equals a constant of any type if it would store all digits of
// the constant as its own value. Returns null unless `node` is such a comparison.
StatusOr<ExpressionPtr> CastFloatConstant(const Expression& node) {
  if (!node.IsCall(kRelations)) return nullptr;
  const Expression& first = *node.arguments()[0];
  const ExpressionList& compared = (first.IsCall(kCompareToScale) ? first : node).arguments();
  const size_t column_index = IsFixedScaleColumn(compared[0]) ? 0 : 1;
  const DataType& type = compared[column_index]->type();
  const ExpressionPtr& constant = compared[1 - column_index];
  if (!IsFixedScaleColumn(compared[column_index]) || constant->HasAny(kUsesColumns | kVolatile) ||
      IsJson(constant)) {
    return nullptr;
  }
  ExpressionList operands = {compared[0], compared[1]};
  TL_ASSIGN_OR_RETURN(operands[1 - column_index],
                      MakeCall(kFloatOperand, {constant, MakeConstant(GetZeroValue(type), type)}));
  return MakeCall(node.function_id(), std::move(operands));
}

}  // namespace

StatusOr<ExpressionPtr> MakeCoercedCall(FunctionId function, ExpressionList arguments,
                                        bool is_stored) {
  if (arguments.empty() || !AcceptsArgumentCount(function, arguments.size()))
    return MakeCall(function, std::move(arguments));
  Call call{function, std::move(arguments), is_stored};
  for (const Rule& rule : GetCoercionRules()) {
    if (!rule.functions.Contains(function) || !rule.condition(call)) continue;
    TL_RETURN_IF_ERROR(rule.action(call));
    if (call.replacement != nullptr) return call.replacement;
  }
  TL_ASSIGN_OR_RETURN(ExpressionPtr result, MakeCall(function, std::move(call.arguments)));
  return call.result_cast ? call.result_cast(result) : result;
}

StatusOr<ExpressionPtr> MakeCoercedCall(std::string_view name, ExpressionList arguments,
                                        bool is_stored) {
  const FunctionId function = FindFunctionId(name);
  return AcceptsArgumentCount(function, arguments.size())
             ? MakeCoercedCall(function, std::move(arguments), is_stored)
             : MakeCall(name, std::move(arguments));
}

StatusOr<ExpressionPtr> CoerceConditionTerm(const ExpressionPtr& term) {
  TL_ASSIGN_OR_RETURN(const ExpressionPtr condition,
                      IsJson(term) ? CastJsonToTruth(term) : CastDateParameter(term));
  Status status;
  StatusOr<ExpressionPtr> result = Rewrite(condition, [&](const ExpressionPtr& node) {
    if (!node->HasAny(kUsesColumns)) return node;
    StatusOr<ExpressionPtr> converted = CastFloatConstant(*node);
    status.Update(converted.status());
    return converted.value_or(node);
  });
  TL_RETURN_IF_ERROR(status);
  return result;
}

Status CheckCastOperand(const ExpressionPtr& operand, const DataType& target) {
  return IsPreparedParameter(operand) && IsTime(operand) && target.HasDate()
             ? MakeUnsupportedError(kTimeParameterAsDate)
             : OkStatus();
}

StatusOr<ExpressionPtr> MakeAutomaticValue(ExpressionPtr value, const DataType& column) {
  if (column.id != TypeId::kTimestamp || !value->IsCall(kNow)) return value;
  return MakeCall(kStatementTimestamp, value->arguments());
}

ExpressionPtr ConvertComputedTimestamp(const ExpressionPtr& operand) {
  return operand->kind() == ExpressionKind::kCall ? CastToLocalTime(operand) : operand;
}

bool IsResultArgument(FunctionId function, size_t index, size_t argument_count) {
  if (function == kIf) return index > 0;
  if (function == kCase) return index % 2 == 1 || index + 1 == argument_count;
  if (function == kSimpleCase) return (index > 0 && index % 2 == 0) || index + 1 == argument_count;
  return (kCoalescingFunctions | kExtremeFunctions).Contains(function);
}

}  // namespace twinleaf::expression
