#include "planner/expression_binder.h"

#include <utility>

#include "base/errors.h"
#include "catalog/timestamp_default.h"
#include "expression/call_coercion.h"
#include "expression/column_value.h"
#include "expression/float_comparison.h"
#include "expression/function.h"
#include "expression/operand_checks.h"
#include "planner/function_binder.h"
#include "planner/query_binder.h"
#include "planner/type_name.h"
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

StatusOr<Expression> CombineTerms(std::string_view name, ExpressionList terms) {
  if (terms.size() == 1) return terms[0];
  return MakeCoercedCall(name, std::move(terms));
}

// Expands a comparison of rows, which may have a single field, into comparisons of values.
StatusOr<Expression> CompareRows(Operator op, const ExpressionList& left,
                                 const ExpressionList& right) {
  if (left.size() != right.size()) return MakeOperandError(left.size());
  const std::string_view name = GetOperatorName(op);
  if (op == Operator::kEqual || op == Operator::kNullSafeEqual || op == Operator::kNotEqual) {
    ExpressionList terms(left.size());
    for (size_t i = 0; i < left.size(); ++i) {
      TL_ASSIGN_OR_RETURN(terms[i], MakeCoercedCall(name, {left[i], right[i]}));
    }
    return CombineTerms(op == Operator::kNotEqual ? "or" : "and", std::move(terms));
  }
  const std::string_view strict_name = name.substr(0, 1);
  TL_ASSIGN_OR_RETURN(Expression result, MakeCoercedCall(name, {left.back(), right.back()}));
  for (size_t i = left.size() - 1; i-- > 0;) {
    TL_ASSIGN_OR_RETURN(Expression differs, MakeCoercedCall(strict_name, {left[i], right[i]}));
    TL_ASSIGN_OR_RETURN(Expression equals, MakeCoercedCall("=", {left[i], right[i]}));
    TL_ASSIGN_OR_RETURN(result, MakeCall("and", {equals, result}));
    TL_ASSIGN_OR_RETURN(result, MakeCall("or", {differs, result}));
  }
  return result;
}

// Adds the checks for the literals among `rows`, the first of which is compared with the others.
Status AddLiteralChecks(std::span<const ExpressionList> rows, ExpressionList* checks) {
  const bool is_list = rows.size() > 2;
  for (const ExpressionList& row : rows.subspan(1)) {
    for (size_t i = 0; i < std::min(row.size(), rows[0].size()); ++i) {
      TL_RETURN_IF_ERROR(expression::AddDateLiteralCheck(rows[0][i], row[i], is_list, checks));
      TL_RETURN_IF_ERROR(expression::AddDateLiteralCheck(row[i], rows[0][i], is_list, checks));
    }
  }
  return OkStatus();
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

constexpr int kQuotientDigits = 18;

bool HasQuotient(const expression::Expression& value) {
  return value.IsCall("/") || value.IsCall("quotient") ||
         std::ranges::any_of(value.arguments(),
                             [](const Expression& argument) { return HasQuotient(*argument); });
}

ExpressionList GetOutputReferences(const BoundQuery& query) {
  ExpressionList references;
  for (const Output& output : query.outputs) {
    references.push_back(
        expression::MakeColumn(output.slot, output.column.type, output.column.name));
  }
  return references;
}

}  // namespace

StatusOr<Expression> ExpressionBinder::BindExpression(const sql::Expression& node, Scope& scope) {
  TL_ASSIGN_OR_RETURN(Expression value, BindOperand(node, scope));
  TL_RETURN_IF_ERROR(binding_.derivation.DeriveDefault(value));
  return value;
}

StatusOr<Expression> ExpressionBinder::BindColumnValue(const sql::Expression& node,
                                                       const DataType& column, Scope& scope) {
  return BindInContext(node, {column, ParameterType::Usage::kInput}, scope);
}

StatusOr<Expression> ExpressionBinder::BindInContext(const sql::Expression& node,
                                                     const ParameterType& context, Scope& scope) {
  TL_ASSIGN_OR_RETURN(Expression value, BindOperand(node, scope));
  TL_RETURN_IF_ERROR(binding_.derivation.DeriveFromType(context.type, value, context.usage));
  return value;
}

StatusOr<Expression> ExpressionBinder::BindOperand(const sql::Expression& node, Scope& scope) {
  return binding_.Nest(1, [&] { return BindNode(node, scope); });
}

StatusOr<Expression> ExpressionBinder::BindNode(const sql::Expression& node, Scope& scope) {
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
      return functions_.BindFunction(node, scope);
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

StatusOr<Expression> ExpressionBinder::BindCondition(const sql::Expression& node, Scope& scope) {
  if (node.kind == Kind::kOperator && (node.op == Operator::kAnd || node.op == Operator::kOr)) {
    ExpressionList terms;
    for (const sql::ExpressionPointer& term : node.arguments) {
      TL_ASSIGN_OR_RETURN(terms.emplace_back(),
                          binding_.Nest(1, [&] { return BindCondition(*term, scope); }));
    }
    // `? IS NULL OR a = ?` can then be routed. A plan is cached by which parameters are NULL.
    const auto is_false = [&](const Expression& term) {
      if (!term->IsCall("is_null") || term->arguments()[0]->kind() != ExpressionKind::kParameter)
        return false;
      const uint32_t index = term->arguments()[0]->index();
      return index < context_.parameters.size() && !context_.parameters[index].is_null();
    };
    if (node.op == Operator::kOr && !std::ranges::all_of(terms, is_false))
      std::erase_if(terms, is_false);
    if (terms.size() == 1) return terms[0];
    return MakeCall(GetOperatorName(node.op), std::move(terms));
  }
  TL_ASSIGN_OR_RETURN(Expression condition, BindInContext(node, {DataType::BigInt()}, scope));
  if (!condition->IsCall("is_null") || node.arguments.size() != 1 ||
      node.arguments[0]->kind != Kind::kColumn) {
    return expression::ConvertFloatConstants(expression::MakeCondition(condition));
  }
  // In MySQL, this finds the zero date in a DATE or DATETIME column that is NOT NULL.
  TL_ASSIGN_OR_RETURN(const ScopeColumn column, ResolveColumn(*node.arguments[0], scope));
  if (column.table == nullptr) return condition;
  const DataType& type = column.table->columns[column.position].type;
  if (type.nullable || !type.HasDate() || type.id == TypeId::kTimestamp) return condition;
  TL_ASSIGN_OR_RETURN(Expression is_zero,
                      MakeCall("=", {column.value, MakeConstant(GetZeroValue(type), type)}));
  return column.value->type().nullable ? MakeCall("or", {condition, std::move(is_zero)}) : is_zero;
}

StatusOr<Expression> ExpressionBinder::BindStoredExpression(std::string_view text, Scope& scope) {
  TL_ASSIGN_OR_RETURN(const sql::ExpressionPointer node, sql::ParseExpression(text));
  const Collation collation = std::exchange(collation_, kDefaultCollation);
  StatusOr<Expression> value = BindExpression(*node, scope);
  collation_ = collation;
  return value;
}

StatusOr<Expression> ExpressionBinder::BindDefault(const catalog::Column& column, Scope& row) {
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

StatusOr<Expression> ExpressionBinder::BindLiteral(const sql::Expression& node) {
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

StatusOr<Expression> ExpressionBinder::BindParameter(const sql::Expression& node) {
  const uint32_t index = node.parameter_index;
  if (context_.parameter_stage == ParameterStage::kUntyped)
    return binding_.derivation.MakeMarker(index);
  if (index >= context_.parameters.size()) {
    return MakeError(errors::kInvalidArgument, "Parameter {} has no value", index + 1);
  }
  if (node.literal_kind == sql::LiteralKind::kHexadecimal) {
    // Only a constant can be both a string and a number.
    binding_.result.is_cacheable = false;
    return expression::MakeHexLiteral(context_.parameters[index].GetString());
  }
  if (index < context_.parameter_types.size()) {
    if (!parameters_fit_ && context_.parameters[index].is_null())
      return binding_.derivation.MakeMarker(index);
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

StatusOr<Expression> ExpressionBinder::BindVariable(const sql::Expression& node, Scope& scope) {
  if (const auto field = substituted_variables_.find(node.name);
      node.kind == Kind::kUserVariable && field != substituted_variables_.end()) {
    for (Scope* inner = &scope; inner != nullptr; inner = inner->parent) {
      CollectSlots(field->second, &inner->outer_slots);
    }
    return field->second;
  }
  if (context_.variables == nullptr) return MakeUnsupportedError("variables in this context");
  binding_.result.is_cacheable = false;
  if (node.kind == Kind::kSystemVariable) {
    TL_ASSIGN_OR_RETURN(Value value, context_.variables->GetSystemVariable(node.scope, node.name));
    DataType type = GetLiteralType(value);
    if (type.IsString()) type.collation = collation_;
    return MakeConstant(std::move(value), std::move(type));
  }
  const Expression name = MakeConstant(Value::String(node.name));
  if (node.kind == Kind::kUserVariable) {
    // A variable that this statement assigns takes the type of the assigned value from there on.
    if (const auto assigned = assigned_variables_.find(node.name);
        assigned != assigned_variables_.end()) {
      return MakeCall("get_user_variable",
                      {name, MakeConstant(GetZeroValue(assigned->second), assigned->second)});
    }
    Value value = context_.variables->GetUserVariable(node.name);
    DataType type = GetLiteralType(value);
    if (type.IsString()) type.collation = context_.variables->GetUserVariableCollation(node.name);
    return MakeCall("get_user_variable", {name, MakeConstant(std::move(value), std::move(type))});
  }
  state_.assigns_variables = true;
  ++state_.volatile_call_count;
  TL_ASSIGN_OR_RETURN(Expression value, BindExpression(*node.arguments[0], scope));
  assigned_variables_[node.name] = value->type();
  return MakeCall("set_user_variable", {name, std::move(value)});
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
                                  state_.slots.GetName(slot));
  }
  TL_ASSIGN_OR_RETURN(const ScopeColumn column, ResolveColumn(reference, scope));
  if (node.kind == Kind::kInsertedValue) return MakeConstant(Value::Null());
  if (column.table == nullptr) return MakeUnsupportedError("DEFAULT() of a computed column");
  const catalog::Column& definition = column.table->columns[column.position];
  TL_ASSIGN_OR_RETURN(Expression value, BindDefault(definition, scope));
  return expression::MakeCast(std::move(value), definition.type);
}

StatusOr<Expression> ExpressionBinder::BindOperator(const sql::Expression& node, Scope& scope) {
  if (node.op == Operator::kIn) return BindIn(node, scope);
  if (!IsComparison(node.op)) return BindCall(GetOperatorName(node.op), node, scope);
  TL_ASSIGN_OR_RETURN(const auto rows, BindComparedRows(node.arguments, scope));
  TL_RETURN_IF_ERROR(AddLiteralChecks(rows, &binding_.result.statement.literal_checks));
  return CompareRows(node.op, rows[0], rows[1]);
}

StatusOr<Expression> ExpressionBinder::BindIn(const sql::Expression& node, Scope& scope) {
  TL_ASSIGN_OR_RETURN(auto rows, BindComparedRows(node.arguments, scope));
  TL_RETURN_IF_ERROR(AddLiteralChecks(rows, &binding_.result.statement.literal_checks));
  ExpressionList& left = rows[0];
  const bool is_list = left.size() == 1 && node.arguments.size() > 2;
  for (Expression& field : left) {
    // In a list of rows, 24 does not stand for the year 2024.
    if (field->type().id != TypeId::kYear || is_list || node.arguments.size() == 2) continue;
    field = expression::MakeCast(field, DataType::BigInt());
  }
  ExpressionList terms;
  if (is_list) terms.push_back(left[0]);
  for (const ExpressionList& item : std::span(rows).subspan(1)) {
    if (is_list && item.size() == 1) {
      terms.push_back(item[0]);
    } else {
      for (const Expression& field : left) TL_RETURN_IF_ERROR(state_.ChargeCopy(field));
      TL_ASSIGN_OR_RETURN(terms.emplace_back(), CompareRows(Operator::kEqual, left, item));
    }
  }
  return CombineTerms(is_list ? "in" : "or", std::move(terms));
}

StatusOr<Expression> ExpressionBinder::BindCast(const sql::Expression& node, Scope& scope) {
  const sql::TypeName& name = *node.type;
  TL_ASSIGN_OR_RETURN(DataType type, ResolveTypeName(name, collation_));
  TL_ASSIGN_OR_RETURN(
      Expression value,
      BindInContext(*node.arguments[0], {type, ParameterType::Usage::kPinned}, scope));
  TL_RETURN_IF_ERROR(expression::CheckCastOperand(value, type));
  if (!type.IsString()) {
    TL_RETURN_IF_ERROR(ValidateColumnType(type, "CAST"));
  } else if (!name.length || !type.IsBinaryString()) {
    // Only BINARY(n) pads its result.
    type = DataType::Varchar(name.length.value_or(kLongTextLength), type.collation);
  }
  value = expression::MakeCast(std::move(value), type);
  if (!type.IsString() || type.collation != kDefaultCollation) return value;
  return expression::MakeCall("explicit_cast", {std::move(value)});
}

StatusOr<Expression> ExpressionBinder::BindCall(std::string_view name, const sql::Expression& node,
                                                Scope& scope) {
  TL_ASSIGN_OR_RETURN(ExpressionList arguments, BindList(node.arguments, scope));
  TL_RETURN_IF_ERROR(
      node.kind == Kind::kCase
          ? binding_.derivation.DeriveCase(node.has_operand, node.has_else, arguments)
          : binding_.derivation.DeriveArguments(name, arguments));
  for (size_t i = 1; i < arguments.size() && name == "between"; ++i) {
    TL_RETURN_IF_ERROR(expression::AddDateLiteralCheck(arguments[0], arguments[i],
                                                       /*is_list_item=*/true,
                                                       &binding_.result.statement.literal_checks));
  }
  return MakeCoercedCall(name, std::move(arguments));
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
    // A row comparison can use each field twice.
    TL_ASSIGN_OR_RETURN(fields, BindList(node.arguments, scope));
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
  for (const Expression& field : GetOutputReferences(query)) {
    subquery.value = field;
    const DataType& type = declared_types[fields.size()];
    Expression value = AddSubquery(subquery, field->type().WithNullable(true));
    if (type != field->type()) {
      TL_ASSIGN_OR_RETURN(value, FunctionBinder::MakeQuotient(std::move(value), type));
    }
    fields.push_back(std::move(value));
  }
  return fields;
}

StatusOr<std::vector<ExpressionList>> ExpressionBinder::BindComparedRows(
    const sql::ExpressionList& nodes, Scope& scope) {
  std::vector<ExpressionList> rows;
  for (const sql::ExpressionPointer& node : nodes) {
    TL_ASSIGN_OR_RETURN(rows.emplace_back(), BindRow(*node, scope));
    if (rows.back().size() != rows[0].size()) return MakeOperandError(rows[0].size());
  }
  TL_RETURN_IF_ERROR(binding_.derivation.DeriveRows(rows));
  return rows;
}

std::vector<DataType> ExpressionBinder::KeepQuotientDigits(BoundQuery& query, bool is_stored) {
  std::vector<DataType> declared_types;
  for (Output& output : query.outputs) {
    const DataType& type = declared_types.emplace_back(output.column.type);
    if (type.id != TypeId::kDecimal || type.scale == kMaxDecimalScale ||
        !HasQuotient(*output.value) || query.is_distinct || !query.windows.empty())
      continue;
    if (!is_stored && output.value->IsCall("quotient")) output.value = output.value->arguments()[0];
    const int scale =
        is_stored ? expression::RoundToWords(type.scale) : type.scale + kQuotientDigits;
    output.value =
        expression::MakeCast(output.value, DataType::Numeric(kMaxDecimalPrecision, scale));
    output.column.type = output.value->type();
    output.slot = state_.slots.Add(output.column.type, output.column.name);
  }
  return declared_types;
}

StatusOr<BoundSubquery> ExpressionBinder::BindSubquery(const sql::Query& query, Scope& scope) {
  if (context_.catalog == nullptr) return MakeUnsupportedError("subqueries in a table definition");
  Scope boundary{.parent = &scope};

  BoundSubquery subquery;
  TL_ASSIGN_OR_RETURN(subquery.query, queries_.BindQuery(query, &boundary));
  subquery.outer_slots = std::move(boundary.outer_slots);
  subquery.is_deterministic = !subquery.query->is_volatile && !state_.assigns_variables;
  return subquery;
}

StatusOr<Expression> ExpressionBinder::BindQuantified(const sql::Expression& node, Scope& scope) {
  ExpressionList left;
  if (node.kind == Kind::kQuantified) {
    TL_ASSIGN_OR_RETURN(left, BindRow(*node.arguments[0], scope));
    TL_RETURN_IF_ERROR(binding_.derivation.DeriveRows({&left, 1}));
  }
  TL_ASSIGN_OR_RETURN(BoundSubquery subquery, BindSubquery(*node.query, scope));
  BoundQuery& query = *subquery.query;
  for (const Expression& field : left) TL_RETURN_IF_ERROR(state_.ChargeCopy(field));
  if (!query.limit) query.order.clear();
  if (node.kind == Kind::kExists) {
    subquery.kind = plan::Subquery::Kind::kExists;
    if (!query.limit) {
      query.outputs.clear();
      query.is_distinct = false;
      query.limit = {MakeConstant(Value::Int(1)), nullptr};
    } else if (!query.limit->offset && !query.is_grouped &&
               query.limit->count->type().IsInteger()) {
      // Query builders write LIMIT 1 here. The condition lets a rewrite ignore the limit.
      query.outputs.clear();
      query.is_distinct = false;
      query.order.clear();
      TL_ASSIGN_OR_RETURN(query.from.conditions.emplace_back(),
                          MakeCall("<>", {query.limit->count, MakeConstant(Value::Int(0))}));
    }
    return AddSubquery(std::move(subquery), DataType::Boolean().WithNullable(false));
  }
  // `a op ALL (q)` is `NOT (a NOT op ANY (q))`.
  subquery.kind = plan::Subquery::Kind::kAny;
  const bool is_not_in = node.is_all && node.op == Operator::kNotEqual;
  TL_ASSIGN_OR_RETURN(subquery.value, CompareRows(is_not_in ? Operator::kEqual : node.op, left,
                                                  GetOutputReferences(query)));
  if (is_not_in || (!node.is_all && node.op == Operator::kEqual)) {
    subquery.in_operands = std::move(left);
  } else if (node.is_all) {
    TL_ASSIGN_OR_RETURN(subquery.value, MakeCall("not", {subquery.value}));
  }
  Expression any = AddSubquery(std::move(subquery), DataType::Boolean());
  if (node.is_all) return MakeCall("not", {std::move(any)});
  return any;
}

Expression ExpressionBinder::AddSubquery(BoundSubquery subquery, const DataType& type) {
  SlotSet arguments = GetSlots(subquery.value);
  for (Output& output : subquery.query->outputs) {
    arguments.erase(output.slot);
    // The reader of the subquery cannot choose between the text and the bytes of the parameter.
    if (output.value->IsCall("blob_parameter"))
      output.value = *MakeCall("ascii_blob", {output.value});
  }
  AddAll(subquery.outer_slots, &arguments);
  state_.subqueries.push_back(std::move(subquery));
  return expression::MakeSubquery(state_.subqueries.size() - 1, type,
                                  state_.slots.MakeReferences(arguments));
}

}  // namespace twinleaf::planner
