#include "expression/coercion/variable_coercion.h"

#include "expression/coercion/operand_checks.h"
#include "expression/coercion/operand_traits.h"

namespace twinleaf::expression {
namespace {

// `is_double` selects DOUBLE in place of DECIMAL. Neither changes the scale of `operand`.
Status WidenVariables(bool is_double, ExpressionPtr& operand) {
  if (!operand->HasAny(kNeedsSession) || !IsNumber(operand) || IsDouble(operand) ||
      (!is_double && !operand->type().IsInteger())) {
    return OkStatus();
  }
  ExpressionList arguments = operand->arguments();
  const std::string_view name = operand->GetFunctionName();
  if (name == "get_user_variable") {
    DataType type = DataType::Double();
    type.scale = operand->type().scale;
    TL_ASSIGN_OR_RETURN(operand, is_double
                                     ? RetypeVariable(*operand, type)
                                     : MakeCall(FunctionId::kGetDecimalVariable, {arguments[0]}));
  } else if (IsChoice(operand)) {
    for (size_t i = 0; i < arguments.size(); ++i) {
      if (IsResultArgument(name, i, arguments.size()))
        TL_RETURN_IF_ERROR(WidenVariables(is_double, arguments[i]));
    }
    TL_ASSIGN_OR_RETURN(operand, MakeCall(name, std::move(arguments)));
  }
  return OkStatus();
}

}  // namespace

ExpressionPtr RetypeVariable(const Expression& operand, const DataType& type) {
  if (!operand.IsCall(FunctionId::kGetUserVariable) || !operand.type().IsNumeric() ||
      operand.type().IsFloatingPoint()) {
    return nullptr;
  }
  return MakeCall(FunctionId::kGetUserVariable,
                  {operand.arguments()[0], MakeConstant(GetZeroValue(type), type)})
      .value_or(nullptr);
}

Status CoerceVariables(std::string_view name, Operands arguments) {
  const bool is_operator =
      IsRelationName(name) || IsOneOf(name, {"+", "-", "*", "/", "%", "between"});
  const auto is_operand = [&](size_t index) {
    return is_operator || IsResultArgument(name, index, arguments.size());
  };
  bool is_double = false;
  bool is_decimal = name == "/";
  for (size_t i = 0; i < arguments.size(); ++i) {
    if (!is_operand(i)) continue;
    if (!is_operator && !IsNumber(arguments[i]) && !IsNull(arguments[i])) return OkStatus();
    is_double |= IsDouble(arguments[i]) || (IsText(arguments[i]) && !IsBinary(arguments[i]));
    is_decimal |= arguments[i]->type().id == TypeId::kDecimal;
  }
  for (size_t i = 0; i < arguments.size() && (is_double || is_decimal); ++i) {
    if (is_operand(i)) TL_RETURN_IF_ERROR(WidenVariables(is_double, arguments[i]));
  }
  return OkStatus();
}

}  // namespace twinleaf::expression
