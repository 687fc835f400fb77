// Binds scalar expressions, rows and subqueries.

#include <utility>

#include "base/errors.h"
#include "catalog/timestamp_default.h"
#include "expression/coercion/call_coercion.h"
#include "expression/coercion/float_comparison.h"
#include "expression/coercion/literal_checks.h"
#include "expression/coercion/operand_checks.h"
#include "expression/coercion/parameter_checks.h"
#include "expression/function.h"
#include "planner/binder/binder.h"
#include "planner/binder/quotient_digits.h"
#include "planner/binder/type_name.h"
#include "planner/binder/volatile_tables.h"
#include "sql/parser.h"
#include "types/conversion.h"
#include "types/latin1.h"
#include "types/row_encoding.h"

namespace twinleaf::planner {
namespace {

using expression::MakeCall;
using expression::MakeCoercedCall;
using expression::MakeConstant;
using Kind = sql::Expression::Kind;
using sql::Operator;

std::string_view GetOperatorName(Operator op) {
  using enum Operator;
  static constexpr std::pair<Operator, std::string_view> kNames[] = {{kNegate, "neg"},
                                                                     {kBitNot, "~"},
                                                                     {kNot, "not"},
                                                                     {kIsNull, "is_null"},
                                                                     {kIsTrue, "is_true"},
                                                                     {kIsFalse, "is_false"},
                                                                     {kAdd, "+"},
                                                                     {kSubtract, "-"},
                                                                     {kMultiply, "*"},
                                                                     {kDivide, "/"},
                                                                     {kIntegerDivide, "div"},
                                                                     {kModulo, "%"},
                                                                     {kBitAnd, "&"},
                                                                     {kBitOr, "|"},
                                                                     {kBitXor, "^"},
                                                                     {kShiftLeft, "<<"},
                                                                     {kShiftRight, ">>"},
                                                                     {kXor, "xor"},
                                                                     {kEqual, "="},
                                                                     {kNullSafeEqual, "<=>"},
                                                                     {kNotEqual, "<>"},
                                                                     {kLess, "<"},
                                                                     {kLessOrEqual, "<="},
                                                                     {kGreater, ">"},
                                                                     {kGreaterOrEqual, ">="},
                                                                     {kRegexp, "regexp_like"},
                                                                     {kAnd, "and"},
                                                                     {kOr, "or"},
                                                                     {kLike, "like"},
                                                                     {kBetween, "between"},
                                                                     {kIn, "in"}};
  return std::ranges::find(kNames, op, &std::pair<Operator, std::string_view>::first)->second;
}

bool IsComparison(Operator op) { return op >= Operator::kEqual && op <= Operator::kGreaterOrEqual; }

Status MakeOperandError(size_t expected_count) {
  return MakeError(errors::kOperandColumnCount, "Operand should contain {} column(s)",
                   expected_count);
}

StatusOr<Expression> CombineTerms(std::string_view name, ExpressionList terms, bool is_stored) {
  if (terms.size() == 1) return terms[0];
  return MakeCoercedCall(name, std::move(terms), is_stored);
}

// Expands a comparison of rows, which may have a single field, into comparisons of values.
StatusOr<Expression> CompareRows(Operator op, const ExpressionList& left,
                                 const ExpressionList& right, bool is_stored) {
  if (left.size() != right.size()) return MakeOperandError(left.size());
  const auto compare_fields = [&](std::string_view name, size_t index) {
    ExpressionList fields = {left[index], right[index]};
    // Rows are ordered by the text of a TIME, if the other field is text.
    for (size_t side = 0; side < 2 && left.size() > 1 && op > Operator::kNotEqual; ++side) {
      if (fields[side]->type().id == TypeId::kTime && fields[1 - side]->type().IsString()) {
        fields[side] = expression::MakeCast(fields[side], DataType::Varchar(kLongTextLength));
      }
    }
    return MakeCoercedCall(name, std::move(fields), is_stored);
  };
  const std::string_view name = GetOperatorName(op);
  if (op == Operator::kEqual || op == Operator::kNullSafeEqual || op == Operator::kNotEqual) {
    ExpressionList terms(left.size());
    for (size_t i = 0; i < left.size(); ++i) {
      TL_ASSIGN_OR_RETURN(terms[i], compare_fields(name, i));
    }
    return CombineTerms(op == Operator::kNotEqual ? "or" : "and", std::move(terms), is_stored);
  }
  const std::string_view strict_name = name.substr(0, 1);
  TL_ASSIGN_OR_RETURN(Expression result, compare_fields(name, left.size() - 1));
  for (size_t i = left.size() - 1; i-- > 0;) {
    TL_ASSIGN_OR_RETURN(Expression differs, compare_fields(strict_name, i));
    TL_ASSIGN_OR_RETURN(Expression equals, compare_fields("=", i));
    TL_ASSIGN_OR_RETURN(result, MakeCall("and", {equals, result}));
    TL_ASSIGN_OR_RETURN(result, MakeCall("or", {differs, result}));
  }
  return result;
}

bool ReadsDerivedTable(const Expression& value, const JoinGroup& group) {
  return std::ranges::any_of(group.sources, [&](const SourcePointer& source) {
    return source->kind == Source::Kind::kDerived ? ReadsAny(value, source->slots)
                                                  : ReadsDerivedTable(value, source->group);
  });
}

// Returns a text that identifies how rows are nested in `node`, which is empty if none are.
std::string FormatNesting(const sql::Expression& node) {
  std::string text;
  for (size_t i = 0; node.kind == Kind::kRow && i < node.arguments.size(); ++i) {
    const sql::Expression& field = *node.arguments[i];
    if (field.kind == Kind::kRow)
      text += fmt::format("{}:{}({})", i, field.arguments.size(), FormatNesting(field));
  }
  return text;
}

Expression MakeString(std::string_view text, Collation collation) {
  Value value = Value::String(text);
  DataType type = GetLiteralType(value);
  if (collation == Collation::kBinary) type.length = text.size();
  if (type.collation != Collation::kBinary) type.collation = collation;
  return MakeConstant(std::move(value), std::move(type));
}

StatusOr<Expression> MakeTemporal(const std::string& text, TypeId id, std::string_view type_name) {
  if (id == TypeId::kTime) {
    const std::optional<ParsedTime> time = ParseTime(text);
    if (time && !time->has_trailing_text && std::abs(time->value) <= kMaxTime) {
      return MakeConstant(Value::Time(time->value),
                          DataType::Temporal(id, time->fractional_digits).WithNullable(false));
    }
  } else if (const std::optional<ParsedDateTime> date = ParseDateTime(text);
             date && !date->has_trailing_text && !date->value.HasZeroPart() &&
             date->has_time == (id == TypeId::kDateTime)) {
    const DataType type = DataType::Temporal(id, date->fractional_digits).WithNullable(false);
    return expression::MakeCast(MakeString(text, kDefaultCollation), type);
  }
  return MakeError(errors::kIncorrectLiteral, "Incorrect {} value: '{}'", type_name, text);
}

// The result of a window function is rounded. So are the quotients of the row that are compared
// with it, as in MySQL's temporary table.
void RoundWindowComparisonOperands(const BoundQuery* query, ExpressionList& operands) {
  if (query == nullptr || query->windows.empty()) return;
  SlotSet window_slots;
  for (const BoundWindow& window : query->windows) {
    for (const plan::WindowFunction& function : window.functions)
      window_slots.insert(function.slot);
  }
  const auto is_window = [&](const Expression& operand) {
    return IsColumn(operand) && window_slots.contains(operand->index());
  };
  if (std::ranges::none_of(operands, is_window)) return;
  for (Expression& operand : operands) {
    // MySQL stores each aggregate, and computes with them afterwards.
    const bool is_aggregate = operand->IsCall("quotient") && IsColumn(operand->arguments()[0]);
    if (!is_aggregate && ReadsAny(operand, GetComputedSlots(*query))) continue;
    if (HasQuotient(*operand) && operand->HasAny(expression::kUsesColumns) &&
        !ReadsAny(operand, window_slots)) {
      operand = expression::MakeCast(
          operand, DataType::Numeric(kMaxDecimalPrecision, operand->type().scale));
    }
  }
}

ExpressionList GetOutputReferences(const BoundQuery& query) {
  ExpressionList references;
  references.reserve(query.outputs.size());
  for (const Output& output : query.outputs) references.push_back(MakeOutputReference(output));
  return references;
}

}  // namespace

StatusOr<Expression> Binder::BindExpression(const sql::Expression& node, Scope& scope) {
  TL_ASSIGN_OR_RETURN(Expression value, BindOperand(node, scope));
  TL_RETURN_IF_ERROR(derivation_.DeriveDefault(value));
  return value;
}

StatusOr<Expression> Binder::BindColumnValue(const sql::Expression& node, const DataType& column,
                                             Scope& scope) {
  return BindInContext(node, {column, ParameterType::Usage::kInput}, scope);
}

void Binder::SetTargetColumns(const sql::Query& query, std::span<const DataType> columns) {
  if (const auto* select = std::get_if<sql::Select>(&query.body)) {
    if (select->items.size() != columns.size()) return;
    for (size_t i = 0; i < columns.size(); ++i) {
      target_columns_[select->items[i].expression.get()] = columns[i];
    }
  } else if (const auto* operation = std::get_if<sql::SetOperation>(&query.body)) {
    for (const sql::QueryPointer& operand : operation->operands)
      SetTargetColumns(*operand, columns);
  } else {
    SetTargetColumns(*std::get<sql::QueryPointer>(query.body), columns);
  }
}

StatusOr<Expression> Binder::BindInContext(const sql::Expression& node,
                                           const ParameterType& context, Scope& scope) {
  TL_ASSIGN_OR_RETURN(Expression value, BindOperand(node, scope));
  TL_RETURN_IF_ERROR(derivation_.DeriveFromType(context.type, value, context.usage));
  return value;
}

StatusOr<Expression> Binder::BindOperand(const sql::Expression& node, Scope& scope) {
  return Nest(1, [&] { return BindNode(node, scope); });
}

StatusOr<Expression> Binder::BindNode(const sql::Expression& node, Scope& scope) {
  switch (node.kind) {
    case Kind::kLiteral:
      return BindLiteral(node);
    case Kind::kParameter:
      return BindParameter(node);
    case Kind::kColumn: {
      TL_ASSIGN_OR_RETURN(ScopeColumn column, ResolveColumn(node, scope));
      TL_RETURN_IF_ERROR(state_.ChargeCopy(column.value));
      return std::move(column.value);
    }
    case Kind::kDefault:
    case Kind::kInsertedValue:
      return BindColumnFunction(node, scope);
    case Kind::kUserVariable:
    case Kind::kAssignVariable:
    case Kind::kSystemVariable:
      return BindVariable(node, scope);
    case Kind::kOperator:
      return BindOperator(node, scope);
    case Kind::kFunction:
      return BindFunction(node, scope);
    case Kind::kCase:
      return BindCall(node.has_operand ? "simple_case" : "case", node, scope);
    case Kind::kCast:
      return BindCast(node, scope);
    case Kind::kCollate: {
      TL_ASSIGN_OR_RETURN(Expression value,
                          BindInContext(*node.arguments[0], {DataType::Text()}, scope));
      return MakeCall("collate", {std::move(value), MakeConstant(Value::String(node.name))});
    }
    case Kind::kRow:
    case Kind::kSubquery: {
      TL_ASSIGN_OR_RETURN(ExpressionList fields, BindRow(node, scope));
      if (fields.size() != 1) return MakeOperandError(1);
      return std::move(fields[0]);
    }
    case Kind::kExists:
    case Kind::kQuantified:
      return BindQuantified(node, scope);
    case Kind::kStar:
      break;
  }
  return MakeError(errors::kSyntax, "'*' is valid only as a select item");
}

StatusOr<Expression> Binder::BindCondition(const sql::Expression& node, Scope& scope,
                                           bool is_below_or) {
  if (node.kind == Kind::kOperator && (node.op == Operator::kAnd || node.op == Operator::kOr)) {
    ExpressionList terms;
    for (const sql::ExpressionPointer& term : node.arguments) {
      TL_ASSIGN_OR_RETURN(terms.emplace_back(), Nest(1, [&] {
                            return BindCondition(*term, scope,
                                                 is_below_or || node.op == Operator::kOr);
                          }));
    }
    return MakeCall(GetOperatorName(node.op), std::move(terms));
  }
  TL_ASSIGN_OR_RETURN(Expression condition, BindInContext(node, {DataType::BigInt()}, scope));
  if (is_below_or || !condition->IsCall("is_null") || node.arguments.size() != 1 ||
      node.arguments[0]->kind != Kind::kColumn) {
    TL_ASSIGN_OR_RETURN(condition, expression::ConvertDateParameter(condition));
    return expression::ConvertFloatConstants(expression::MakeCondition(condition));
  }
  // In MySQL, this finds the zero date in a DATE or DATETIME column that is NOT NULL.
  TL_ASSIGN_OR_RETURN(const ScopeColumn column, ResolveColumn(*node.arguments[0], scope));
  const bool is_merged =
      column.source == nullptr &&
      (scope.query == nullptr || !ReadsDerivedTable(column.value, scope.query->from));
  if (column.table == nullptr || is_merged) return condition;
  const DataType& type = column.table->columns[column.position].type;
  if (type.nullable || !type.HasDate() || type.id == TypeId::kTimestamp) return condition;
  TL_ASSIGN_OR_RETURN(Expression is_zero,
                      MakeCall("=", {column.value, MakeConstant(GetZeroValue(type), type)}));
  return column.value->type().nullable ? MakeCall("or", {condition, std::move(is_zero)}) : is_zero;
}

StatusOr<Expression> Binder::BindStoredExpression(std::string_view text, Scope& scope) {
  TL_ASSIGN_OR_RETURN(const sql::ExpressionPointer node, sql::ParseExpression(text));
  const Collation collation = std::exchange(collation_, kDefaultCollation);
  ++stored_expression_depth_;
  StatusOr<Expression> value = BindExpression(*node, scope);
  --stored_expression_depth_;
  collation_ = collation;
  return value;
}

StatusOr<Expression> Binder::BindDefault(const catalog::Column& column, Scope& row) {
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

StatusOr<Expression> Binder::BindLiteral(const sql::Expression& node) {
  using enum sql::LiteralKind;
  switch (node.literal_kind) {
    case kNull:
      return MakeConstant(Value::Null());
    case kBoolean:
      return MakeConstant(Value::Bool(node.text == "1"), DataType::Boolean().WithNullable(false));
    case kInteger:
    case kUnsignedInteger:
    case kDecimal:
    case kDouble: {
      TL_ASSIGN_OR_RETURN(Value number, ParseNumericLiteral(node.text));
      return MakeConstant(std::move(number));
    }
    case kBinaryString:
      return MakeString(node.text, Collation::kBinary);
    case kString:
    case kHexadecimal:
      break;
    case kDate:
      return MakeTemporal(node.text, TypeId::kDate, "DATE");
    case kTime:
      return MakeTemporal(node.text, TypeId::kTime, "TIME");
    case kTimestamp:
      return MakeTemporal(node.text, TypeId::kDateTime, "DATETIME");
  }
  if (!node.name.empty()) {
    TL_ASSIGN_OR_RETURN(const Collation collation, FindDefaultCollation(node.name));
    // The text of a latin1 client has been decoded already.
    const bool is_bytes = node.literal_kind == kHexadecimal || !IsLatin1(collation_);
    return MakeString(IsLatin1(collation) && is_bytes ? DecodeLatin1(node.text) : node.text,
                      collation);
  }
  if (node.literal_kind == kHexadecimal) return expression::MakeHexLiteral(node.text);
  return MakeString(node.text, collation_);
}

StatusOr<Expression> Binder::BindParameter(const sql::Expression& node) {
  const uint32_t index = node.parameter_index;
  if (context_.parameter_stage == ParameterStage::kUntyped) return derivation_.MakeMarker(index);
  if (index >= context_.parameters.size()) {
    return MakeError(errors::kInvalidArgument, "Parameter {} has no value", index + 1);
  }
  if (node.literal_kind == sql::LiteralKind::kHexadecimal) {
    // Only a constant can be both a string and a number.
    result_.is_cacheable = false;
    return expression::MakeHexLiteral(context_.parameters[index].GetString());
  }
  if (index < context_.parameter_types.size()) {
    if (!parameters_fit_ && context_.parameters[index].is_null())
      return derivation_.MakeMarker(index);
    return expression::MakeDerivedParameter(index, context_.parameters[index],
                                            context_.parameter_types[index], parameters_fit_,
                                            collation_);
  }
  DataType type = GetParameterType(context_.parameters[index]);
  if (type.IsString() && !type.IsBinaryString()) {
    type.collation =
        node.literal_kind == sql::LiteralKind::kBinaryString ? Collation::kBinary : collation_;
  }
  return node.literal_kind == sql::LiteralKind::kNull
             ? expression::MakeParameter(index, std::move(type))
             : expression::MakeLiteralParameter(index, std::move(type));
}

StatusOr<Expression> Binder::BindVariable(const sql::Expression& node, Scope& scope) {
  if (const auto field = substituted_variables_.find(node.name);
      node.kind == Kind::kUserVariable && field != substituted_variables_.end()) {
    for (Scope* inner = &scope; inner != nullptr; inner = inner->parent) {
      CollectSlots(field->second, &inner->outer_slots);
    }
    return field->second;
  }
  if (context_.variables == nullptr) return MakeUnsupportedError("variables in this context");
  result_.is_cacheable = false;
  if (node.kind == Kind::kSystemVariable) {
    TL_ASSIGN_OR_RETURN(Value value, context_.variables->GetSystemVariable(node.scope, node.name));
    DataType type = GetLiteralType(value);
    if (type.IsString()) type.collation = collation_;
    return MakeConstant(std::move(value), std::move(type));
  }
  const Expression name = MakeConstant(Value::String(node.name));
  if (node.kind == Kind::kUserVariable) {
    state_.variable_reads.push_back(node.name);
    // A variable that this statement assigns takes the type of the assigned value from there on.
    if (const auto assigned = state_.assigned_variables.find(node.name);
        assigned != state_.assigned_variables.end()) {
      return MakeCall("get_user_variable",
                      {name, MakeConstant(GetZeroValue(assigned->second), assigned->second)});
    }
    Value value = context_.variables->GetUserVariable(node.name);
    // The type needs the number of characters.
    TL_RETURN_IF_ERROR(state_.ChargeWork(value.GetHeapSize() / (16 << 10)));
    DataType type = GetLiteralType(value);
    if (type.IsString()) type.collation = context_.variables->GetUserVariableCollation(node.name);
    return MakeCall("get_user_variable", {name, MakeConstant(std::move(value), std::move(type))});
  }
  state_.assigns_variables = true;
  if (!state_.assigned_variables.contains(node.name)) {
    TL_RETURN_IF_ERROR(state_.ChargeWork(state_.subqueries.size() / 256));
    for (BoundSubquery& earlier : state_.subqueries)
      earlier.is_deterministic &= !earlier.read_variables.contains(node.name);
  }
  ++state_.volatile_call_count;
  TL_ASSIGN_OR_RETURN(Expression value, BindExpression(*node.arguments[0], scope));
  state_.assigned_variables[node.name] = value->type();
  return MakeCall("set_user_variable", {name, std::move(value)});
}

void Binder::FoldNullVariables(std::string_view function_name, ExpressionList& arguments) {
  for (size_t i = 0; i < arguments.size() && folds_null_variables_; ++i) {
    if (arguments[i]->IsCall("get_user_variable") &&
        arguments[i]->arguments()[1]->type().id == TypeId::kNull &&
        expression::IsResultArgument(function_name, i, arguments.size())) {
      arguments[i] = MakeConstant(Value::Null());
      has_folded_variable_ = true;
    }
  }
}

StatusOr<Expression> Binder::BindColumnFunction(const sql::Expression& node, Scope& scope) {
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
                                  state_.slots.GetName(slot));
  }
  TL_ASSIGN_OR_RETURN(const ScopeColumn column, ResolveColumn(reference, scope));
  if (node.kind == Kind::kInsertedValue) return MakeConstant(Value::Null());
  if (column.table == nullptr) return MakeUnsupportedError("DEFAULT() of a computed column");
  const catalog::Column& definition = column.table->columns[column.position];
  TL_ASSIGN_OR_RETURN(Expression value, BindDefault(definition, scope));
  if (definition.sequence_id != 0) value = MakeConstant(Value::Int(0));
  return expression::MakeCast(std::move(value), definition.type);
}

StatusOr<Expression> Binder::BindOperator(const sql::Expression& node, Scope& scope) {
  if (node.op == Operator::kIn) return BindIn(node, scope);
  if (!IsComparison(node.op)) return BindCall(GetOperatorName(node.op), node, scope);
  TL_ASSIGN_OR_RETURN(const auto rows, BindComparedRows(node.arguments, scope));
  if (rows[0].size() > 1) return CompareRows(node.op, rows[0], rows[1], IsStored());
  ExpressionList operands = {rows[0][0], rows[1][0]};
  RoundWindowComparisonOperands(scope.query, operands);
  return CompareRows(node.op, {operands[0]}, {operands[1]}, IsStored());
}

StatusOr<Expression> Binder::BindIn(const sql::Expression& node, Scope& scope) {
  TL_ASSIGN_OR_RETURN(auto rows, BindComparedRows(node.arguments, scope));
  ExpressionList& left = rows[0];
  const bool is_list = left.size() == 1 && node.arguments.size() > 2;
  for (Expression& field : left) {
    // In a list of rows, 24 does not stand for the year 2024.
    if (field->type().id != TypeId::kYear || is_list || node.arguments.size() == 2) continue;
    field = expression::MakeCast(field, DataType::BigInt());
  }
  const BoundQueryPointer volatile_fields = left.size() > 1 ? ExtractVolatileFields(left) : nullptr;
  ExpressionList terms;
  if (is_list) terms.push_back(left[0]);
  for (const ExpressionList& item : std::span(rows).subspan(1)) {
    if (is_list && item.size() == 1) {
      terms.push_back(item[0]);
    } else {
      for (const Expression& field : left) TL_RETURN_IF_ERROR(state_.ChargeCopy(field));
      TL_ASSIGN_OR_RETURN(terms.emplace_back(),
                          CompareRows(Operator::kEqual, left, item, IsStored()));
    }
  }
  TL_ASSIGN_OR_RETURN(Expression result,
                      CombineTerms(is_list ? "in" : "or", std::move(terms), IsStored()));
  return AttachVolatileFields(volatile_fields, std::move(result));
}

StatusOr<Expression> Binder::BindCast(const sql::Expression& node, Scope& scope) {
  const sql::TypeName& name = *node.type;
  TL_ASSIGN_OR_RETURN(DataType type, ResolveTypeName(name, collation_));
  TL_ASSIGN_OR_RETURN(
      Expression value,
      BindInContext(*node.arguments[0], {type, ParameterType::Usage::kPinned}, scope));
  if (!IsStored()) TL_RETURN_IF_ERROR(expression::CheckCastOperand(value, type));
  if (type.id == TypeId::kJson) ConvertStoredPredicates(node.arguments, {&value, 1});
  if (!type.IsString()) {
    TL_RETURN_IF_ERROR(ValidateColumnType(type, "CAST"));
  } else if (!name.length || !type.IsBinaryString()) {
    // Only BINARY(n) pads its result.
    type = DataType::Varchar(name.length.value_or(kLongTextLength), type.collation);
  }
  value = expression::MakeCast(std::move(value), type);
  // In a stored definition, a conflict of collations must not arise after an upgrade.
  if (!type.IsString() || type.collation != kDefaultCollation || IsStored()) return value;
  return MakeCall("explicit_cast", {std::move(value)});
}

StatusOr<Expression> Binder::BindCall(std::string_view name, const sql::Expression& node,
                                      Scope& scope) {
  TL_ASSIGN_OR_RETURN(ExpressionList arguments, BindList(node.arguments, scope));
  TL_RETURN_IF_ERROR(node.kind == Kind::kCase
                         ? derivation_.DeriveCase(node.has_operand, node.has_else, arguments)
                         : derivation_.DeriveArguments(name, arguments));
  TL_RETURN_IF_ERROR(AddLiteralChecks(name, arguments));
  FoldNullVariables(name, arguments);
  if (name == "between" || name == "simple_case")
    RoundWindowComparisonOperands(scope.query, arguments);
  return MakeCoercedCall(name, std::move(arguments), IsStored());
}

StatusOr<ExpressionList> Binder::BindList(const sql::ExpressionList& nodes, Scope& scope) {
  ExpressionList values(nodes.size());
  for (size_t i = 0; i < nodes.size(); ++i) {
    TL_ASSIGN_OR_RETURN(values[i], BindOperand(*nodes[i], scope));
  }
  return values;
}

StatusOr<ExpressionList> Binder::BindRow(const sql::Expression& node, Scope& scope) {
  ExpressionList fields;
  if (node.kind == Kind::kRow) {
    for (const sql::ExpressionPointer& field : node.arguments) {
      if (field->kind != Kind::kRow) {
        TL_ASSIGN_OR_RETURN(fields.emplace_back(), BindOperand(*field, scope));
        continue;
      }
      TL_ASSIGN_OR_RETURN(const ExpressionList nested,
                          Nest(1, [&] { return BindRow(*field, scope); }));
      fields.insert(fields.end(), nested.begin(), nested.end());
    }
    // A row comparison can use each field twice.
    for (const Expression& field : fields) TL_RETURN_IF_ERROR(state_.ChargeCopy(field));
    return fields;
  }
  if (node.kind != Kind::kSubquery) {
    TL_ASSIGN_OR_RETURN(fields.emplace_back(), BindOperand(node, scope));
    return fields;
  }
  TL_ASSIGN_OR_RETURN(BoundSubquery subquery, BindSubquery(*node.query, scope));
  BoundQuery& query = *subquery.query;
  const std::vector<DataType> declared_types = KeepQuotientDigits(query, /*is_stored=*/false);
  if (query.outputs.size() > 1 && query.limit && subquery.is_deterministic &&
      subquery.outer_slots.empty()) {
    // All fields must come from one run, because another one could choose a different row.
    const SourcePointer row = MakeDerivedSource(subquery.query);
    row->is_read_once = true;
    subquery.query = std::make_shared<BoundQuery>(BoundQuery{.from = {.sources = {row}}});
    for (const Output& output : query.outputs)
      subquery.query->outputs.push_back({MakeOutputReference(output), output.slot, output.column});
  }
  for (const Expression& field : GetOutputReferences(query)) {
    subquery.value = field;
    const DataType& type = declared_types[fields.size()];
    Expression value = AddSubquery(subquery, RemoveBooleanWidth(field->type()).WithNullable(true));
    if (type != field->type()) {
      TL_ASSIGN_OR_RETURN(value, MakeQuotient(std::move(value), type));
    }
    fields.push_back(std::move(value));
  }
  return fields;
}

StatusOr<std::vector<ExpressionList>> Binder::BindComparedRows(const sql::ExpressionList& nodes,
                                                               Scope& scope) {
  std::vector<ExpressionList> rows;
  for (const sql::ExpressionPointer& node : nodes) {
    TL_ASSIGN_OR_RETURN(rows.emplace_back(), BindRow(*node, scope));
    if (rows.back().size() != rows[0].size() || FormatNesting(*node) != FormatNesting(*nodes[0]))
      return MakeOperandError(rows[0].size());
  }
  TL_RETURN_IF_ERROR(derivation_.DeriveRows(rows));
  for (size_t i = 0; i < rows[0].size(); ++i) {
    ExpressionList fields;
    for (const ExpressionList& row : rows) fields.push_back(row[i]);
    TL_RETURN_IF_ERROR(AddLiteralChecks(rows.size() > 2 ? "in" : "=", fields));
  }
  return rows;
}

Status Binder::AddLiteralChecks(std::string_view name, const ExpressionList& arguments) {
  return IsStored()
             ? OkStatus()
             : expression::AddLiteralChecks(name, arguments, &result_.statement.literal_checks);
}

std::vector<DataType> Binder::KeepQuotientDigits(BoundQuery& query, bool is_stored) {
  std::vector<DataType> declared_types;
  for (Output& output : query.outputs) {
    declared_types.push_back(output.column.type);
    Expression widened = WidenQuotient(output.value, is_stored);
    if (widened == nullptr || query.is_distinct || !query.windows.empty()) continue;
    output.value = std::move(widened);
    output.column.type = output.value->type();
    output.slot = state_.slots.Add(output.column.type, output.column.name);
  }
  return declared_types;
}

StatusOr<BoundSubquery> Binder::BindSubquery(const sql::Query& query, Scope& scope) {
  if (context_.catalog == nullptr) return MakeUnsupportedError("subqueries in a table definition");
  Scope boundary{.parent = &scope};

  BoundSubquery subquery;
  const ptrdiff_t first_read = std::ssize(state_.variable_reads);
  TL_ASSIGN_OR_RETURN(subquery.query, BindQuery(query, &boundary));
  subquery.read_variables.insert(state_.variable_reads.begin() + first_read,
                                 state_.variable_reads.end());
  subquery.outer_slots = std::move(boundary.outer_slots);
  subquery.is_deterministic = !subquery.query->is_volatile && !state_.assigns_variables;
  MarkVolatileTables(subquery, state_);
  return subquery;
}

StatusOr<Expression> Binder::BindQuantified(const sql::Expression& node, Scope& scope) {
  ExpressionList left;
  if (node.kind == Kind::kQuantified) {
    TL_ASSIGN_OR_RETURN(left, BindRow(*node.arguments[0], scope));
    if (!FormatNesting(*node.arguments[0]).empty()) return MakeOperandError(1);
    TL_RETURN_IF_ERROR(derivation_.DeriveRows({&left, 1}));
    if (scope.clause.allows_aggregates)
      std::ranges::copy(left, std::back_inserter(scope.query->subquery_inputs));
    if (node.op == (node.is_all ? Operator::kNotEqual : Operator::kEqual))
      state_.compared_operation = std::get_if<sql::SetOperation>(&node.query->body);
  }
  TL_ASSIGN_OR_RETURN(BoundSubquery subquery, BindSubquery(*node.query, scope));
  state_.compared_operation = nullptr;
  BoundQuery& query = *subquery.query;
  for (const Expression& field : left) TL_RETURN_IF_ERROR(state_.ChargeCopy(field));
  if (!query.limit) query.order.clear();
  if (node.kind == Kind::kExists) {
    subquery.kind = plan::Subquery::Kind::kExists;
    if (!query.limit) {
      query.outputs.clear();
      query.is_distinct = false;
      query.limit = {MakeConstant(Value::Int(1)), nullptr};
    }
    return AddSubquery(std::move(subquery), DataType::Boolean().WithNullable(false));
  }
  // `a op ALL (q)` is `NOT (a NOT op ANY (q))`.
  subquery.kind = plan::Subquery::Kind::kAny;
  if (!query.limit && std::ranges::any_of(query.outputs, [](const Output& output) {
        return HasQuotient(*output.value);
      })) {
    query.is_distinct = false;  // It would round the quotient, and decides nothing.
  }
  const std::vector<DataType> declared_types = KeepQuotientDigits(query, /*is_stored=*/false);
  ExpressionList right = GetOutputReferences(query);
  for (size_t i = 0; i < right.size(); ++i) {
    if (declared_types[i] == right[i]->type()) continue;
    TL_ASSIGN_OR_RETURN(right[i], MakeQuotient(right[i], declared_types[i]));
  }
  const BoundQueryPointer volatile_fields = ExtractVolatileFields(left);
  const bool is_not_in = node.is_all && node.op == Operator::kNotEqual;
  TL_ASSIGN_OR_RETURN(subquery.value,
                      CompareRows(is_not_in ? Operator::kEqual : node.op, left, right, IsStored()));
  if (is_not_in || (!node.is_all && node.op == Operator::kEqual)) {
    subquery.in_operands = std::move(left);
  } else if (node.is_all) {
    TL_ASSIGN_OR_RETURN(subquery.value, MakeCall("not", {subquery.value}));
  }
  Expression any =
      AttachVolatileFields(volatile_fields, AddSubquery(std::move(subquery), DataType::Boolean()));
  if (node.is_all) return MakeCall("not", {std::move(any)});
  return any;
}

BoundQueryPointer Binder::ExtractVolatileFields(ExpressionList& fields) {
  if (context_.catalog == nullptr || stored_expression_depth_ > 0)
    return nullptr;  // No subqueries there.
  BoundQueryPointer query;
  for (Expression& field : fields) {
    if (!field->HasAny(expression::kVolatile)) continue;
    if (query == nullptr) query = std::make_shared<BoundQuery>(BoundQuery{.is_volatile = true});
    AddOutput(field, {.name = "operand"}, {}, *query);
    field = MakeOutputReference(query->outputs.back());
  }
  return query;
}

Expression Binder::AttachVolatileFields(BoundQueryPointer fields, Expression value) {
  if (fields == nullptr) return value;
  BoundSubquery subquery{.query = std::make_shared<BoundQuery>(BoundQuery{.is_volatile = true}),
                         .outer_slots = GetSlots(value),
                         .is_deterministic = false};
  for (const Output& field : fields->outputs) {
    subquery.outer_slots.erase(field.slot);
    CollectSlots(field.value, &subquery.outer_slots);
  }
  subquery.query->from.sources.push_back(MakeDerivedSource(std::move(fields)));
  AddOutput(std::move(value), {.name = "comparison"}, {}, *subquery.query);
  subquery.value = MakeOutputReference(subquery.query->outputs[0]);
  return AddSubquery(std::move(subquery), DataType::Boolean());
}

Expression Binder::AddSubquery(BoundSubquery subquery, const DataType& type) {
  SlotSet arguments = GetSlots(subquery.value);
  for (const Output& output : subquery.query->outputs) arguments.erase(output.slot);
  const Coercibility coercibility =
      type.IsString() ? subquery.value->coercibility() : Coercibility::kImplicit;
  AddAll(subquery.outer_slots, &arguments);
  state_.subqueries.push_back(std::move(subquery));
  return expression::MakeSubquery(state_.subqueries.size() - 1, type,
                                  state_.slots.MakeReferences(arguments), coercibility);
}

}  // namespace twinleaf::planner
