#include "expression/expression.h"

#include <absl/container/inlined_vector.h>

#include <algorithm>

#include "base/errors.h"
#include "expression/call_cost.h"
#include "expression/function.h"
#include "expression/operands/operand.h"

namespace twinleaf::expression {
namespace {

class ConstantNode final : public Expression {
 public:
  explicit ConstantNode(Definition definition) : Expression(std::move(definition)) {}

  const Value& Compute(RowView /*row*/, EvaluationContext& /*context*/,
                       Value& /*scratch*/) const override {
    return constant();
  }
};

[[gnu::cold, gnu::noinline]] const Value& FailOnMissingValue(const Expression& node,
                                                             EvaluationContext& context) {
  return context.Fail(MakeError(errors::kInternal, "{} has no value here", FormatExpression(node)));
}

template <ExpressionKind Kind>
class ReferenceNode final : public Expression {
 public:
  ReferenceNode(uint32_t index, DataType type, Coercibility coercibility, std::string label)
      : Expression({.kind = Kind,
                    .type = std::move(type),
                    .coercibility = coercibility,
                    .index = index,
                    .label = std::move(label)}) {}

  const Value& Compute(RowView row, EvaluationContext& context, Value& /*scratch*/) const override {
    if constexpr (Kind == ExpressionKind::kParameter) row = context.parameters;
    if constexpr (Kind == ExpressionKind::kOuterReference) row = context.outer_values;
    return index() < row.size() ? row[index()] : FailOnMissingValue(*this, context);
  }
};

class SubqueryNode final : public Expression {
 public:
  explicit SubqueryNode(Definition definition) : Expression(std::move(definition)) {}

  const Value& Compute(RowView row, EvaluationContext& context, Value& scratch) const override {
    absl::InlinedVector<Value, 2> values;
    for (const ExpressionPtr& argument : arguments())
      values.push_back(argument->Compute(row, context, scratch));
    if (context.subqueries == nullptr || !context.error.ok())
      return FailOnMissingValue(*this, context);
    Status status = context.subqueries->EvaluateSubquery(index(), values, context, &scratch);
    return status.ok() ? scratch : context.Fail(std::move(status));
  }
};

// Returns the implicit conversion that a cast to `target` starts with.
Conversion GetConversionForCast(const DataType& target) {
  if (target.IsString()) return Conversion::kText;
  if (target.IsFloatingPoint()) return Conversion::kDouble;
  if (target.id == TypeId::kDecimal) return Conversion::kComparableDecimal;
  if (target.id == TypeId::kBigInt) return Conversion::kBits;
  if (target.HasDate()) return Conversion::kCastDate;
  return target.id == TypeId::kTime ? Conversion::kTime : Conversion::kNone;
}

// Returns the result of MakeFunctionSpecificOperand() for a cast of `operand` to `target`.
ExpressionPtr MakeCastOperand(const ExpressionPtr& operand, const DataType& target) {
  // A cast to an integer reads text as text, and one to UNSIGNED reads a DECIMAL as a DECIMAL.
  const DataType& source = operand->type();
  if (target.id == TypeId::kBigInt && source.id == TypeId::kJson &&
      operand->IsCall(FunctionId::kNullif)) {
    return MakeOperand(operand, Conversion::kText);
  }
  const bool is_text = source.IsString() && !operand->IsCall(FunctionId::kGreatest) &&
                       !operand->IsCall(FunctionId::kLeast);
  if (target.id == TypeId::kBigInt &&
      (is_text || (target.is_unsigned && source.id == TypeId::kDecimal))) {
    return nullptr;
  }
  return MakeFunctionSpecificOperand(operand, GetConversionForCast(target));
}

class CastNode final : public Expression {
 public:
  explicit CastNode(Definition definition)
      : Expression(std::move(definition)),
        special_operand_(MakeCastOperand(arguments()[0], type())) {}

  const Value& Compute(RowView row, EvaluationContext& context, Value& scratch) const override {
    const Expression& operand = *arguments()[0];
    scratch = (special_operand_ ? *special_operand_ : operand).Compute(row, context, scratch);
    Status status = RunConversion(scratch, type().id == TypeId::kJson, context, [&] {
      return special_operand_ ? CastValue(GetLiteralType(scratch), type(), context, &scratch)
                              : CastValue(operand.type(), type(), context, &scratch);
    });
    return status.ok() ? scratch : context.Fail(std::move(status));
  }

 private:
  ExpressionPtr special_operand_;
};

uint8_t GetOwnProperties(const Expression::Definition& definition) {
  switch (definition.kind) {
    case ExpressionKind::kColumn:
      return kUsesColumns;
    case ExpressionKind::kOuterReference:
      return kUsesOuterReferences;
    case ExpressionKind::kParameter:
      return kUsesParameters;
    case ExpressionKind::kSubquery:
      return kUsesSubqueries;
    case ExpressionKind::kCall:
      return static_cast<uint8_t>(definition.function->flags);
    default:
      return 0;
  }
}

void CollectConjuncts(const ExpressionPtr& condition, ExpressionList* conjuncts) {
  if (condition == nullptr) return;
  if (!condition->IsCall(FunctionId::kAnd)) return conjuncts->push_back(condition);
  for (const ExpressionPtr& argument : condition->arguments())
    CollectConjuncts(argument, conjuncts);
}

}  // namespace

Expression::Expression(Definition definition)
    : definition_(std::move(definition)),
      properties_(GetOwnProperties(definition_)),
      function_id_(kind() == ExpressionKind::kCall ? definition_.function->id : FunctionId::kNone) {
  for (const ExpressionPtr& argument : arguments()) {
    properties_ |= argument->properties_;
    depth_ = std::max<uint16_t>(depth_, argument->depth_ + 1);
    node_count_ = std::min<uint64_t>(uint64_t{node_count_} + argument->node_count_, UINT32_MAX);
  }
}

std::string_view Expression::GetFunctionName() const {
  return expression::GetFunctionName(function_id_);
}

Status Expression::Evaluate(RowView row, EvaluationContext& context, Value* result) const {
  context.CountWork(node_count_);
  Value scratch;
  const Value& value = Compute(row, context, scratch);
  if (!context.error.ok()) [[unlikely]] {
    return context.TakeError();
  }
  // The largest scale is that of parameters and variables, whose results are not padded.
  if (value.kind() == ValueKind::kDecimal && type().id == TypeId::kDecimal &&
      value.GetDecimal().scale() != type().scale &&
      (type().scale < kMaxDecimalScale || value.GetDecimal().scale() > kMaxDecimalScale)) {
    result->SetDecimal(value.GetDecimal().Rescale(type().scale));
  } else if (&value == &scratch) {
    *result = std::move(scratch);
  } else {
    *result = value;
  }
  return OkStatus();
}

Status Expression::EvaluateForColumn(RowView row, const DataType& column,
                                     const AssignmentTarget& target, EvaluationContext& context,
                                     Value* result) const {
  context.CountWork(node_count_);
  Value scratch;
  *result = Compute(row, context, scratch);
  TL_RETURN_IF_ERROR(context.TakeError());
  // A text column gets every digit of a quotient too.
  const bool is_decimal = result->kind() == ValueKind::kDecimal && column.IsString();
  return RunConversion(*result, column.id == TypeId::kJson, context, [&] {
    return AssignToColumn(is_decimal ? GetLiteralType(*result) : type(), column, target, context,
                          result);
  });
}

StatusOr<bool> Expression::EvaluateCondition(RowView row, EvaluationContext& context) const {
  context.CountWork(node_count_);
  Value scratch;
  const Value* value = &ComputeCondition(*this, row, context, scratch);
  if (value->kind() > ValueKind::kDecimal) [[unlikely]] {
    scratch = *value;
    ApplyConversion(type(), Conversion::kNumber, context, &scratch);
    value = &scratch;
  }
  if (!context.error.ok()) [[unlikely]] {
    return context.TakeError();
  }
  return !value->is_null() && IsTrue(*value);
}

ExpressionPtr MakeConstant(Value value) {
  DataType type = GetLiteralType(value);
  return MakeConstant(std::move(value), std::move(type));
}

ExpressionPtr MakeConstant(Value value, DataType type, Coercibility coercibility) {
  return std::make_shared<ConstantNode>(Expression::Definition{
      .type = std::move(type), .coercibility = coercibility, .constant = std::move(value)});
}

ExpressionPtr MakeHexLiteral(std::string_view bytes) {
  return MakeConstant(
      Value::String(bytes),
      DataType::HexLiteral(static_cast<uint32_t>(bytes.size())).WithNullable(false));
}

ExpressionPtr MakeColumn(uint32_t slot, DataType type, std::string label,
                         Coercibility coercibility) {
  return std::make_shared<ReferenceNode<ExpressionKind::kColumn>>(slot, std::move(type),
                                                                  coercibility, std::move(label));
}

ExpressionPtr MakeOuterReference(uint32_t index, DataType type, std::string label) {
  return std::make_shared<ReferenceNode<ExpressionKind::kOuterReference>>(
      index, std::move(type), Coercibility::kImplicit, std::move(label));
}

ExpressionPtr MakeParameter(uint32_t index, DataType type) {
  return std::make_shared<ReferenceNode<ExpressionKind::kParameter>>(index, std::move(type),
                                                                     Coercibility::kLiteral, "");
}

ExpressionPtr MakeLiteralParameter(uint32_t index, DataType type) {
  return std::make_shared<ReferenceNode<ExpressionKind::kParameter>>(
      index, std::move(type), Coercibility::kLiteral, std::string(kLiteralParameterLabel));
}

ExpressionPtr MakeSubquery(uint32_t subquery_index, DataType type, ExpressionList arguments,
                           Coercibility coercibility) {
  return std::make_shared<SubqueryNode>(Expression::Definition{.kind = ExpressionKind::kSubquery,
                                                               .type = std::move(type),
                                                               .coercibility = coercibility,
                                                               .index = subquery_index,
                                                               .arguments = std::move(arguments)});
}

ExpressionPtr MakeCast(ExpressionPtr argument, DataType target) {
  const DataType& source = argument->type();
  if (target.id == TypeId::kVarchar && target.length == kLongTextLength) {
    // The text of such a TIME can have a date.
    const uint64_t date_length = argument->IsCall(FunctionId::kParameterTimeSum) ? 11 : 0;
    target = MakeStringType(TypeInput{{argument}, target.collation}.GetLength(0) + date_length,
                            target.collation);
  }
  const bool is_always_valid =
      target.IsNumeric() ? target.id != TypeId::kYear && !source.IsTemporal()
                         : target.id == source.id && target.collation == source.collation &&
                               target.scale >= source.scale;
  target.nullable = source.nullable || !is_always_valid;
  // The default collation stands for that of the connection, so a column's collation overrides it.
  const Coercibility coercibility =
      target.collation == kDefaultCollation ? Coercibility::kSystem : Coercibility::kImplicit;
  return std::make_shared<CastNode>(Expression::Definition{.kind = ExpressionKind::kCast,
                                                           .type = std::move(target),
                                                           .coercibility = coercibility,
                                                           .arguments = {std::move(argument)}});
}

ExpressionPtr MakeConjunction(ExpressionList conditions) {
  if (conditions.size() <= 1) return conditions.empty() ? nullptr : conditions[0];
  // It bypasses the depth limit of MakeCall(), so it cannot fail.
  const Function& function = *FindFunction(FunctionId::kAnd);
  return *function.bind({.kind = ExpressionKind::kCall,
                         .coercibility = Coercibility::kLiteral,
                         .function = &function,
                         .arguments = std::move(conditions)});
}

ExpressionList SplitConjunction(const ExpressionPtr& condition) {
  ExpressionList conjuncts;
  CollectConjuncts(condition, &conjuncts);
  return conjuncts;
}

}  // namespace twinleaf::expression
