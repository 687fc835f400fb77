#include "binder/expression_binder.h"

#include <algorithm>
#include <utility>

#include "base/errors.h"
#include "binder/created_text.h"
#include "binder/fulltext_match.h"
#include "binder/function_binder.h"
#include "binder/literals.h"
#include "binder/metadata_collation.h"
#include "binder/operators.h"
#include "binder/quotient_digits.h"
#include "binder/rounded_comparison.h"
#include "binder/subquery_binder.h"
#include "binder/type_name.h"
#include "binder/variable_binder.h"
#include "catalog/timestamp_default.h"
#include "expression/coercion/coercion.h"
#include "sql/parser.h"
#include "types/conversion.h"
#include "types/copied_number.h"
#include "types/row_encoding.h"

namespace twinleaf::binder {
namespace {

using expression::FunctionId;
using expression::MakeCall;
using expression::MakeCoercedCall;
using expression::MakeConstant;
using Kind = sql::Expression::Kind;
using sql::Operator;

bool IsComparison(Operator op) { return op >= Operator::kEqual && op <= Operator::kGreaterOrEqual; }

bool ReadsDerivedTable(const Expression& value, const JoinGroup& group) {
  return std::ranges::any_of(group.sources, [&](const SourcePointer& source) {
    return source->kind == Source::Kind::kDerived ? ReadsAny(value, source->slots)
                                                  : ReadsDerivedTable(value, source->group);
  });
}

// A comparison of `rows` with `volatile_fields` becomes a subquery, which may still read computed
// group keys.
void AddSubqueryInputs(const LogicalQueryPointer& volatile_fields,
                       std::span<const ExpressionList> rows, Scope& scope) {
  if (volatile_fields == nullptr || !scope.clause.allows_aggregates) return;
  ExpressionList& inputs = scope.query->subquery_inputs;
  for (const Output& field : volatile_fields->outputs) inputs.push_back(field.value);
  for (const ExpressionList& row : rows) inputs.insert(inputs.end(), row.begin(), row.end());
}

bool IsUnsignedInPlaceOfSigned(const Expression& value, const PlanContext& context) {
  return value->kind() == ExpressionKind::kParameter && value->type().IsInteger() &&
         value->type().is_unsigned && value->index() < context.parameter_types.size() &&
         context.parameter_types[value->index()].type.IsInteger() &&
         !context.parameter_types[value->index()].type.is_unsigned;
}

}  // namespace

StatusOr<Expression> ExpressionBinder::BindExpression(const sql::Expression& node, Scope& scope) {
  TL_ASSIGN_OR_RETURN(Expression value, BindOperand(node, scope));
  TL_RETURN_IF_ERROR(state_.derivation.DeriveDefault(value));
  return value;
}

StatusOr<Expression> ExpressionBinder::BindColumnValue(const sql::Expression& node,
                                                       const DataType& column, Scope& scope) {
  TL_ASSIGN_OR_RETURN(Expression value,
                      BindInContext(node, {column, ParameterType::Usage::kInput}, scope));
  if (!HasFixedDigits(column)) return IsColumn(value) ? value : UseMemberNames(value, column);
  if (state_.context.writes_row_images && value->type().IsFloatingPoint())
    return expression::MakeCast(std::move(value), MakeCopiedNumberType(column));
  const bool is_proposed_value =
      insert_target_ != nullptr && IsColumn(value) && value->index() >= first_proposed_slot_ &&
      value->index() < first_proposed_slot_ + insert_target_->table->columns.size();
  if (!is_proposed_value) {
    if (node.kind != Kind::kColumn) return value;
    const auto source = FindColumn(scope.columns, node, scope.clause.name);
    if (!source.ok() || *source == nullptr || (*source)->table == nullptr) return value;
  }
  return MarkColumnCopy(std::move(value), column);
}

Expression ExpressionBinder::UseMemberNames(Expression value, const DataType& column) {
  const DataType type = value->type();
  if (column.id != TypeId::kBit || !type.HasMembers()) return value;
  return expression::MakeCast(
      std::move(value), DataType::Text(kTextLength, type.collation).WithNullable(type.nullable));
}

Expression ExpressionBinder::MarkColumnCopy(Expression value, const DataType& column) const {
  const PlanContext& context = state_.context;
  if (context.active_version < cluster_version::kSafetyFixes || context.converts_stored_values ||
      !IsCopiedUnrounded(value->type(), column)) {
    return value;
  }
  return expression::MakeCast(std::move(value), MakeCopiedNumberType(column));
}

StatusOr<Expression> ExpressionBinder::BindCondition(const sql::Expression& node, Scope& scope,
                                                     bool is_below_or) {
  if (node.kind == Kind::kOperator && (node.op == Operator::kAnd || node.op == Operator::kOr)) {
    ExpressionList terms;
    for (const sql::ExpressionPointer& term : node.arguments) {
      TL_ASSIGN_OR_RETURN(terms.emplace_back(), state_.Nest(1, [&] {
        return BindCondition(*term, scope, is_below_or || node.op == Operator::kOr);
      }));
    }
    return MakeCall(GetOperatorFunction(node.op), std::move(terms));
  }
  TL_ASSIGN_OR_RETURN(Expression condition, BindInContext(node, {DataType::BigInt()}, scope));
  if (!state_.relevances.empty()) {
    TL_ASSIGN_OR_RETURN(condition, ConvertRelevanceTest(condition, state_));
  }
  if (is_below_or || !condition->IsCall(FunctionId::kIsNull) || node.arguments.size() != 1 ||
      node.arguments[0]->kind != Kind::kColumn) {
    return expression::CoerceConditionTerm(condition);
  }
  // In MySQL, this finds the zero date in a DATE or DATETIME column that is NOT NULL.
  TL_ASSIGN_OR_RETURN(const ScopeColumn column, ResolveColumn(*node.arguments[0], scope));
  const bool is_merged =
      column.source == nullptr &&
      (scope.query == nullptr || !ReadsDerivedTable(column.value, scope.query->from));
  if (column.table == nullptr || is_merged) return condition;
  const DataType& type = column.table->columns[column.position].type;
  if (type.nullable || !type.HasDate() || type.id == TypeId::kTimestamp) return condition;
  TL_ASSIGN_OR_RETURN(
      Expression is_zero,
      MakeCall(FunctionId::kEqual, {column.value, MakeConstant(GetZeroValue(type), type)}));
  return column.value->type().nullable ? MakeCall(FunctionId::kOr, {condition, std::move(is_zero)})
                                       : is_zero;
}

StatusOr<Expression> ExpressionBinder::BindStoredExpression(std::string_view text, Scope& scope) {
  TL_ASSIGN_OR_RETURN(const sql::ExpressionPointer node, sql::ParseExpression(text));
  const Collation collation = std::exchange(state_.collation, kDefaultCollation);
  ++state_.stored_expression_depth;
  StatusOr<Expression> value = BindExpression(*node, scope);
  --state_.stored_expression_depth;
  state_.collation = collation;
  return value;
}

StatusOr<Expression> ExpressionBinder::BindDefault(const catalog::Column& column, Scope& row) {
  if (column.IsGenerated()) return MakeConstant(Value::Null());
  if (const std::optional<Value> timestamp = catalog::GetTimestampDefault(column)) {
    return MakeConstant(*timestamp, column.type);
  }
  if (column.default_expression) {
    TL_ASSIGN_OR_RETURN(Expression value, BindStoredExpression(*column.default_expression, row));
    return expression::MakeAutomaticValue(std::move(value), column.type);
  }
  if (column.is_hidden && !column.initial_value.empty() && column.sequence_id == 0) {
    ByteReader reader(column.initial_value);
    Value value;
    ReadValue(reader, &value);
    return MakeConstant(std::move(value), column.type);
  }
  if (column.type.nullable || column.sequence_id != 0 || column.generation_expression) {
    return MakeConstant(Value::Null());
  }
  if (!allows_implicit_defaults_ && !column.is_hidden && column.type.id != TypeId::kEnum) {
    return MakeError(errors::kNoDefaultValue, "Field '{}' doesn't have a default value",
                     column.name);
  }
  return MakeConstant(GetZeroValue(column.type), column.type);
}

StatusOr<Expression> ExpressionBinder::BindOperand(const sql::Expression& node, Scope& scope) {
  return state_.Nest(1, [&] { return BindNode(node, scope); });
}

StatusOr<Expression> ExpressionBinder::BindInContext(const sql::Expression& node,
                                                     const ParameterType& context, Scope& scope) {
  TL_ASSIGN_OR_RETURN(Expression value, BindOperand(node, scope));
  TL_RETURN_IF_ERROR(state_.derivation.DeriveFromType(context.type, value, context.usage));
  return value;
}

StatusOr<ExpressionList> ExpressionBinder::BindList(const sql::ExpressionList& nodes,
                                                    Scope& scope) {
  ExpressionList values(nodes.size());
  for (size_t i = 0; i < nodes.size(); ++i) {
    TL_ASSIGN_OR_RETURN(values[i], BindOperand(*nodes[i], scope));
  }
  return values;
}

StatusOr<ExpressionList> ExpressionBinder::BindRow(const sql::Expression& node, Scope& scope) {
  ExpressionList fields;
  if (node.kind == Kind::kRow) {
    for (const sql::ExpressionPointer& field : node.arguments) {
      if (field->kind != Kind::kRow) {
        TL_ASSIGN_OR_RETURN(fields.emplace_back(), BindOperand(*field, scope));
        continue;
      }
      TL_ASSIGN_OR_RETURN(const ExpressionList nested,
                          state_.Nest(1, [&] { return BindRow(*field, scope); }));
      fields.insert(fields.end(), nested.begin(), nested.end());
    }
    // A row comparison can use each field twice.
    for (const Expression& field : fields) TL_RETURN_IF_ERROR(statement_.ChargeCopy(field));
    return fields;
  }
  if (node.kind != Kind::kSubquery) {
    TL_ASSIGN_OR_RETURN(fields.emplace_back(), BindOperand(node, scope));
    return fields;
  }
  return subqueries_.BindFields(node, scope);
}

StatusOr<Expression> ExpressionBinder::BindNode(const sql::Expression& node, Scope& scope) {
  switch (node.kind) {
    case Kind::kLiteral:
      return BindLiteral(node, state_.collation);
    case Kind::kParameter:
      return BindParameter(node, state_);
    case Kind::kColumn: {
      TL_ASSIGN_OR_RETURN(ScopeColumn column, ResolveColumn(node, scope));
      TL_RETURN_IF_ERROR(statement_.ChargeCopy(column.value));
      return std::move(column.value);
    }
    case Kind::kDefault:
    case Kind::kInsertedValue:
      return BindColumnFunction(node, scope);
    case Kind::kUserVariable:
    case Kind::kAssignVariable:
    case Kind::kSystemVariable:
      return variables_.BindVariable(node, scope);
    case Kind::kOperator:
      return BindOperator(node, scope);
    case Kind::kFunction:
      if (IsMatch(node)) return BindMatch(node, scope, *this, state_);
      return functions_.BindFunction(node, scope);
    case Kind::kCase:
      return BindCall(node.has_operand ? FunctionId::kSimpleCase : FunctionId::kCase, node, scope);
    case Kind::kCast:
      return BindCast(node, scope);
    case Kind::kCollate: {
      TL_ASSIGN_OR_RETURN(Expression value,
                          BindInContext(*node.arguments[0], {DataType::Text()}, scope));
      return MakeCall(FunctionId::kCollate,
                      {std::move(value), MakeConstant(Value::String(node.name))});
    }
    case Kind::kRow:
    case Kind::kSubquery: {
      TL_ASSIGN_OR_RETURN(ExpressionList fields, BindRow(node, scope));
      if (fields.size() != 1) return MakeOperandError(1);
      return std::move(fields[0]);
    }
    case Kind::kExists:
    case Kind::kQuantified:
      return subqueries_.BindQuantified(node, scope);
    case Kind::kStar:
      break;
  }
  return MakeError(errors::kSyntax, "'*' is valid only as a select item");
}

StatusOr<Expression> ExpressionBinder::BindColumnFunction(const sql::Expression& node,
                                                          Scope& scope) {
  if (node.arguments.empty()) {
    return MakeError(errors::kSyntax, "DEFAULT is valid only as the value of a column");
  }
  const sql::Expression& reference = *node.arguments[0];
  if (node.kind == Kind::kInsertedValue && insert_target_ != nullptr) {
    const std::optional<uint32_t> position = insert_target_->table->FindColumn(reference.name);
    if (!position) return MakeUnknownColumnError(reference, scope.clause.name);
    const Slot slot = first_proposed_slot_ + *position;
    for (Scope* inner = &scope; inner != nullptr; inner = inner->parent) {
      inner->outer_slots.insert(slot);
    }
    return expression::MakeColumn(slot,
                                  insert_target_->table->columns[*position].type.WithNullable(true),
                                  statement_.slots.GetName(slot));
  }
  TL_ASSIGN_OR_RETURN(const ScopeColumn column, ResolveColumn(reference, scope));
  if (node.kind == Kind::kInsertedValue) return MakeConstant(Value::Null());
  if (column.table == nullptr) return MakeUnsupportedError("DEFAULT() of a computed column");
  const catalog::Column& definition = column.table->columns[column.position];
  TL_ASSIGN_OR_RETURN(Expression value, BindDefault(definition, scope));
  if (definition.sequence_id != 0) value = MakeConstant(Value::Int(0));
  return expression::MakeCast(std::move(value), definition.type);
}

StatusOr<Expression> ExpressionBinder::BindOperator(const sql::Expression& node, Scope& scope) {
  if (node.op == Operator::kIn) return BindIn(node, scope);
  if (!IsComparison(node.op)) {
    TL_ASSIGN_OR_RETURN(Expression call, BindCall(GetOperatorFunction(node.op), node, scope));
    const bool needs_sign = state_.context.settings.has_signed_subtraction &&
                            call->IsCall(FunctionId::kSubtract) && call->type().is_unsigned;
    return needs_sign ? MakeCall(FunctionId::kSignedSubtract, call->arguments()) : call;
  }
  TL_ASSIGN_OR_RETURN(auto rows, BindComparedRows(node.arguments, scope));
  LogicalQueryPointer volatile_fields;
  if (rows[0].size() > 1) {
    TL_ASSIGN_OR_RETURN(volatile_fields, subqueries_.ExtractVolatileFields(rows));
    AddSubqueryInputs(volatile_fields, rows, scope);
  }
  TL_ASSIGN_OR_RETURN(Expression result, CompareRows(node.op, rows[0], rows[1], state_.IsStored()));
  return subqueries_.AttachVolatileFields(volatile_fields, std::move(result));
}

StatusOr<Expression> ExpressionBinder::BindIn(const sql::Expression& node, Scope& scope) {
  TL_ASSIGN_OR_RETURN(auto rows, BindComparedRows(node.arguments, scope));
  ExpressionList& left = rows[0];
  const bool is_list = left.size() == 1 && node.arguments.size() > 2;
  for (Expression& field : left) {
    // In a list of rows, 24 does not stand for the year 2024.
    if (field->type().id != TypeId::kYear || is_list || node.arguments.size() == 2) continue;
    field = expression::MakeCast(field, DataType::BigInt());
  }
  LogicalQueryPointer volatile_fields;
  if (left.size() > 1) {
    TL_ASSIGN_OR_RETURN(volatile_fields, subqueries_.ExtractVolatileFields(rows));
    AddSubqueryInputs(volatile_fields, rows, scope);
  }
  ExpressionList terms;
  if (is_list) terms.push_back(left[0]);
  for (const ExpressionList& item : std::span(rows).subspan(1)) {
    if (is_list && item.size() == 1) {
      terms.push_back(item[0]);
    } else {
      for (const Expression& field : left) TL_RETURN_IF_ERROR(statement_.ChargeCopy(field));
      TL_ASSIGN_OR_RETURN(terms.emplace_back(),
                          CompareRows(Operator::kEqual, left, item, state_.IsStored()));
    }
  }
  TL_ASSIGN_OR_RETURN(Expression result, CombineTerms(is_list ? FunctionId::kIn : FunctionId::kOr,
                                                      std::move(terms), state_.IsStored()));
  return subqueries_.AttachVolatileFields(volatile_fields, std::move(result));
}

StatusOr<Expression> ExpressionBinder::BindCast(const sql::Expression& node, Scope& scope) {
  const sql::TypeName& name = *node.type;
  TL_ASSIGN_OR_RETURN(DataType type, ResolveTypeName(name, state_.collation));
  TL_ASSIGN_OR_RETURN(
      Expression value,
      BindInContext(*node.arguments[0], {type, ParameterType::Usage::kPinned}, scope));
  if (!state_.IsStored()) TL_RETURN_IF_ERROR(expression::CheckCastOperand(value, type));
  if (type.id == TypeId::kJson) ConvertStoredPredicates(node.arguments, {&value, 1});
  if (!type.IsString()) {
    TL_RETURN_IF_ERROR(ValidateColumnType(type, "CAST"));
  } else if (!name.length || !type.IsBinaryString()) {
    // Only BINARY(n) pads its result.
    type = DataType::Varchar(name.length.value_or(kLongTextLength), type.collation);
  }
  value = expression::MakeCast(std::move(value), type);
  // In a stored definition, a conflict of collations must not arise after an upgrade.
  if (!type.IsString() || type.collation != kDefaultCollation || state_.IsStored()) return value;
  return MakeCall(FunctionId::kExplicitCast, {std::move(value)});
}

StatusOr<Expression> ExpressionBinder::BindCall(FunctionId function, const sql::Expression& node,
                                                Scope& scope) {
  TL_ASSIGN_OR_RETURN(ExpressionList arguments, BindList(node.arguments, scope));
  TL_RETURN_IF_ERROR(node.kind == Kind::kCase
                         ? state_.derivation.DeriveCase(node.has_operand, node.has_else, arguments)
                         : state_.derivation.DeriveArguments(function, arguments));
  TL_RETURN_IF_ERROR(state_.AddLiteralChecks(function, arguments));
  variables_.FoldNullVariables(function, arguments);
  TL_RETURN_IF_ERROR(MatchWindowScale(function, scope, arguments));
  // The negation of a parameter has the signedness of its derived type, whatever the client sent.
  if (function == FunctionId::kNegate && IsUnsignedInPlaceOfSigned(arguments[0], state_.context))
    return MakeCall(FunctionId::kSignedSubtract, {MakeConstant(Value::Int(0)), arguments[0]});
  ResolveMetadataCollations(function, arguments, scope);
  if (function == FunctionId::kBetween)
    TL_RETURN_IF_ERROR(ApplyDefinitionCollation(arguments, scope, state_));
  return MakeCoercedCall(function, std::move(arguments), state_.IsStored());
}

StatusOr<std::vector<ExpressionList>> ExpressionBinder::BindComparedRows(
    const sql::ExpressionList& nodes, Scope& scope) {
  std::vector<ExpressionList> rows;
  for (const sql::ExpressionPointer& node : nodes) {
    TL_ASSIGN_OR_RETURN(rows.emplace_back(), BindRow(*node, scope));
    if (rows.back().size() != rows[0].size() || FormatNesting(*node) != FormatNesting(*nodes[0]))
      return MakeOperandError(rows[0].size());
  }
  TL_RETURN_IF_ERROR(state_.derivation.DeriveRows(rows));
  for (size_t i = 0; i < rows[0].size(); ++i) {
    ExpressionList fields;
    for (const ExpressionList& row : rows) fields.push_back(row[i]);
    TL_RETURN_IF_ERROR(
        state_.AddLiteralChecks(rows.size() > 2 ? FunctionId::kIn : FunctionId::kEqual, fields));
    TL_RETURN_IF_ERROR(MatchWindowScale(FunctionId::kEqual, scope, fields));
    ResolveMetadataCollations(FunctionId::kEqual, fields, scope);
    TL_RETURN_IF_ERROR(ApplyDefinitionCollation(fields, scope, state_));
    TL_RETURN_IF_ERROR(RoundComparedColumns(scope, fields));
    for (size_t row = 0; row < rows.size(); ++row) rows[row][i] = std::move(fields[row]);
  }
  return rows;
}

}  // namespace twinleaf::binder
