#include "binder/variable_binder.h"

#include <utility>

#include "binder/created_text.h"
#include "binder/expression_binder.h"
#include "binder/variable_collation.h"
#include "expression/coercion/coercion.h"
#include "types/conversion.h"
#include "types/utf8.h"

namespace twinleaf::binder {
namespace {

using expression::FunctionId;
using expression::MakeCall;
using expression::MakeConstant;
using Kind = sql::Expression::Kind;

}  // namespace

StatusOr<Expression> VariableBinder::BindVariable(const sql::Expression& node, Scope& scope) {
  const auto field = substituted_variables_.find(node.name);
  const bool is_field = field != substituted_variables_.end();
  if (node.kind == Kind::kUserVariable && is_field && !assigned_variables_.contains(node.name)) {
    for (Scope* inner = &scope; inner != nullptr; inner = inner->parent) {
      CollectSlots(field->second, &inner->outer_slots);
    }
    return field->second;
  }
  if (state_.context.variables == nullptr) return MakeUnsupportedError("variables in this context");
  state_.properties.is_cacheable = false;
  if (node.kind == Kind::kSystemVariable) {
    TL_ASSIGN_OR_RETURN(Value value,
                        state_.context.variables->GetSystemVariable(node.scope, node.name));
    DataType type = GetLiteralType(value);
    if (type.IsString()) type.collation = state_.collation;
    return MakeConstant(std::move(value), std::move(type));
  }
  const Expression name = MakeConstant(Value::String(node.name));
  if (node.kind == Kind::kUserVariable) {
    statement_.variable_reads.push_back(node.name);
    // A variable that this statement assigns takes the type of the assigned value from there on.
    if (const auto assigned = assigned_variables_.find(node.name);
        assigned != assigned_variables_.end()) {
      return MakeCall(FunctionId::kGetUserVariable,
                      {name, MakeConstant(GetZeroValue(assigned->second), assigned->second)});
    }
    Value value = state_.context.variables->GetUserVariable(node.name);
    // The type needs the number of characters.
    TL_RETURN_IF_ERROR(statement_.ChargeWork(value.GetHeapSize() / (16 << 10)));
    DataType type = GetLiteralType(value);
    if (type.IsString())
      type.collation = state_.context.variables->GetUserVariableCollation(node.name);
    return MakeCall(FunctionId::kGetUserVariable,
                    {name, MakeConstant(std::move(value), std::move(type))});
  }
  statement_.assigns_variables = true;
  if (!assigned_variables_.contains(node.name)) {
    TL_RETURN_IF_ERROR(statement_.ChargeWork(statement_.subqueries.size() / 256));
    for (LogicalSubquery& earlier : statement_.subqueries)
      earlier.is_deterministic &= !earlier.read_variables.contains(node.name);
  }
  ++statement_.volatile_call_count;
  TL_ASSIGN_OR_RETURN(Expression value, expressions_.BindExpression(*node.arguments[0], scope));
  TL_ASSIGN_OR_RETURN(value, ApplyConnectionCollationToText(std::move(value), state_));
  if (const std::optional<Collation> collation = FindVariableCollation(value, scope.query, state_))
    value = ConvertToCollation(value, *collation);
  // As in MySQL, the variable of a field remains a string: a row can skip the assignment.
  // An ASCII constant has the same bytes in the field's character set.
  const bool keeps_field_type =
      is_field && (!value->type().IsString() || (value->kind() == ExpressionKind::kConstant &&
                                                 value->constant().kind() == ValueKind::kString &&
                                                 IsAscii(value->constant().GetString())));
  assigned_variables_[node.name] = keeps_field_type ? field->second->type() : value->type();
  return MakeCall(FunctionId::kSetUserVariable, {name, std::move(value)});
}

void VariableBinder::FoldNullVariables(expression::FunctionId function, ExpressionList& arguments) {
  for (size_t i = 0; i < arguments.size() && folds_null_variables_; ++i) {
    if (arguments[i]->IsCall(FunctionId::kGetUserVariable) &&
        arguments[i]->arguments()[1]->type().id == TypeId::kNull &&
        expression::IsResultArgument(function, i, arguments.size())) {
      arguments[i] = MakeConstant(Value::Null());
      has_folded_variable_ = true;
    }
  }
}

}  // namespace twinleaf::binder
