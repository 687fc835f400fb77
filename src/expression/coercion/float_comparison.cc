#include "expression/coercion/float_comparison.h"

#include <algorithm>
#include <cmath>

#include "expression/coercion/operand.h"
#include "expression/function.h"

namespace twinleaf::expression {
namespace {

bool IsRelation(std::string_view name) {
  return IsOneOf(name, {"=", "<>", "<", "<=", ">", ">=", "<=>"});
}

bool IsColumn(const ExpressionPtr& operand) { return operand->kind() == ExpressionKind::kColumn; }

// Excludes the slot of an aggregate, whose value is not rounded to its scale.
bool IsFixedScaleColumn(const ExpressionPtr& operand) {
  return IsColumn(operand) && operand->type().IsFloatingPoint() && operand->type().length != 0;
}

double GetTolerance(int scale) { return 5 / std::pow(10.0, scale + 1); }

// compare_to_scale(left, right, scale) returns -1, 0 or 1.
Value CompareToScale(const Invocation& call) {
  const double difference = call.GetDouble(0) - call.GetDouble(1);
  if (std::abs(difference) < GetTolerance(static_cast<uint8_t>(call.GetInt(2))))
    return Value::Int(0);
  return Value::Int(difference < 0 ? -1 : 1);
}

// float_operand(number, sample) returns the value of a column with the type of `sample` that equals
// `number`, or else `number`.
Value ConvertFloatOperand(const Invocation& call) {
  const double number = call.GetDouble(0);
  const DataType& column = call.GetType(1);
  ConversionContext context{.strict = true};
  Value stored = call.arguments[0];
  const bool is_equal = Decimal::FromDouble(number).scale() <= column.scale &&
                        AssignToColumn(DataType::Double(), column, {}, context, &stored).ok();
  return is_equal ? stored : call.arguments[0];
}

// Returns null unless `node` compares a column with a constant.
StatusOr<ExpressionPtr> ConvertConstant(const Expression& node) {
  if (!IsRelation(node.GetFunctionName())) return nullptr;
  const Expression& first = *node.arguments()[0];
  const ExpressionList& compared =
      (first.IsCall(FunctionId::kCompareToScale) ? first : node).arguments();
  const size_t column_index = IsFixedScaleColumn(compared[0]) ? 0 : 1;
  const DataType& type = compared[column_index]->type();
  const ExpressionPtr& constant = compared[1 - column_index];
  if (!IsFixedScaleColumn(compared[column_index]) || constant->HasAny(kUsesColumns | kVolatile) ||
      constant->type().id == TypeId::kJson) {
    return nullptr;
  }
  ExpressionList operands = {compared[0], compared[1]};
  TL_ASSIGN_OR_RETURN(
      operands[1 - column_index],
      MakeCall(FunctionId::kFloatOperand, {constant, MakeConstant(GetZeroValue(type), type)}));
  return MakeCall(node.GetFunctionName(), std::move(operands));
}

constexpr Function kFunctions[] = {
    {FunctionId::kCompareToScale, "compare_to_scale", "ffi", InferInteger, CompareToScale,
     Function::kNeverNull},
    {FunctionId::kFloatOperand, "float_operand", "fv", InferDouble, ConvertFloatOperand,
     Function::kNeverNull},
};

}  // namespace

bool IsFixedScaleComparison(std::string_view name, const ExpressionList& arguments) {
  if (arguments.size() != 2 || (!IsRelation(name) && name != "nullif")) return false;
  const DataType& left = arguments[0]->type();
  const DataType& right = arguments[1]->type();
  if (!left.IsNumeric() || !right.IsNumeric() ||
      (!left.IsFloatingPoint() && !right.IsFloatingPoint()))
    return false;
  const bool are_rounded_alike = std::ranges::all_of(arguments, IsFixedScaleColumn) &&
                                 left.id == right.id && left.scale == right.scale;
  return !are_rounded_alike && std::max(left.scale, right.scale) < kFloatingScale;
}

StatusOr<ExpressionPtr> MakeFixedScaleComparison(std::string_view name, ExpressionList arguments) {
  const ExpressionPtr scale =
      MakeConstant(Value::Int(std::max(arguments[0]->type().scale, arguments[1]->type().scale)));
  // Stored values have no digits beyond their scale, so a join can hash the rounded ones.
  const auto is_stored = [](const ExpressionPtr& operand) {
    return operand->type().IsFloatingPoint() ? IsFixedScaleColumn(operand) : IsColumn(operand);
  };
  if (name != "nullif" && std::ranges::all_of(arguments, is_stored)) {
    for (ExpressionPtr& argument : arguments) {
      if (!argument->type().IsFloatingPoint()) continue;
      TL_ASSIGN_OR_RETURN(argument, MakeCall(FunctionId::kRound, {argument, scale}));
    }
    return MakeCall(name, std::move(arguments));
  }
  TL_ASSIGN_OR_RETURN(ExpressionPtr order,
                      MakeCall(FunctionId::kCompareToScale, {arguments[0], arguments[1], scale}));
  if (name == "nullif") {
    TL_ASSIGN_OR_RETURN(ExpressionPtr is_equal, MakeCall(FunctionId::kNot, {std::move(order)}));
    return MakeCall(FunctionId::kIf,
                    {std::move(is_equal), MakeConstant(Value::Null()), arguments[0]});
  }
  TL_ASSIGN_OR_RETURN(ExpressionPtr result,
                      MakeCall(name, {std::move(order), MakeConstant(Value::Int(0))}));
  if (name != "<=>") return result;
  TL_ASSIGN_OR_RETURN(ExpressionPtr is_identical, MakeCall(name, std::move(arguments)));
  return MakeCall(FunctionId::kOr, {std::move(result), std::move(is_identical)});
}

StatusOr<ExpressionPtr> ConvertFloatConstants(const ExpressionPtr& condition) {
  Status status;
  StatusOr<ExpressionPtr> result = Rewrite(condition, [&](const ExpressionPtr& node) {
    if (!node->HasAny(kUsesColumns)) return node;
    StatusOr<ExpressionPtr> converted = ConvertConstant(*node);
    status.Update(converted.status());
    return converted.value_or(node);
  });
  TL_RETURN_IF_ERROR(status);
  return result;
}

std::span<const Function> GetFloatComparisonFunctions() { return kFunctions; }

}  // namespace twinleaf::expression
