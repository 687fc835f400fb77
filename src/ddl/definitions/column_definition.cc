#include "ddl/definitions/column_definition.h"

#include <cstdlib>
#include <functional>

#include "base/errors.h"
#include "binder/type_name.h"
#include "catalog/timestamp_default.h"
#include "ddl/definitions/generated_columns.h"
#include "ddl/names.h"
#include "expression/coercion/coercion.h"
#include "planner/planner.h"
#include "sql/formatter.h"
#include "sql/parser.h"
#include "types/conversion.h"
#include "types/format.h"
#include "types/row_encoding.h"

namespace twinleaf::ddl {
namespace {

using ExpressionKind = sql::Expression::Kind;

Status MakeInvalidDefaultError(const catalog::Column& column) {
  return MakeError(errors::kInvalidDefault, "Invalid default value for '{}'", column.name);
}

bool IsSignedLiteral(const sql::Expression& value) {
  const bool is_negation =
      value.kind == ExpressionKind::kOperator && value.op == sql::Operator::kNegate;
  return (is_negation ? *value.arguments[0] : value).kind == ExpressionKind::kLiteral;
}

bool IsTimestamp(const DataType& type) {
  return type.id == TypeId::kDateTime || type.id == TypeId::kTimestamp;
}

// Returns whether `call`, a call of now(), has the fractional digits of a timestamp column.
bool MatchesTimestampColumn(const sql::Expression& call, const DataType& type) {
  const std::string digits = call.arguments.empty() ? "0" : call.arguments[0]->text;
  return IsTimestamp(type) && digits == std::to_string(type.scale);
}

StatusOr<Value> EvaluateForColumn(const expression::Expression& bound,
                                  const catalog::Column& column,
                                  expression::EvaluationContext& evaluation) {
  Value value;
  TL_RETURN_IF_ERROR(bound.EvaluateForColumn({}, column.type, {column.name}, evaluation, &value));
  return value;
}

}  // namespace

StatusOr<std::string> ResolveCollationName(const sql::CharacterSetOptions& options,
                                           std::string_view fallback) {
  TL_ASSIGN_OR_RETURN(const Collation fallback_collation, FindCollation(fallback));
  const sql::TypeName text_type{.kind = sql::TypeName::Kind::kText,
                                .character_set = options.character_set,
                                .collation = options.collation};
  TL_ASSIGN_OR_RETURN(const DataType type, binder::ResolveTypeName(text_type, fallback_collation));
  return std::string(GetCollationInfo(type.collation).name);
}

StatusOr<catalog::Column> BuildColumn(const sql::ColumnDefinition& definition,
                                      const catalog::Table& table,
                                      expression::EvaluationContext& evaluation) {
  TL_RETURN_IF_ERROR(ValidateName(definition.name, NameKind::kColumn));
  catalog::Column column{.name = definition.name, .comment = definition.comment};
  TL_ASSIGN_OR_RETURN(const Collation collation, FindCollation(table.collation));
  TL_ASSIGN_OR_RETURN(column.type, binder::ResolveTypeName(definition.type, collation));
  TL_RETURN_IF_ERROR(ValidateColumnType(column.type, column.name));
  column.type.nullable = definition.is_nullable.value_or(true) && !definition.is_auto_increment;
  if (definition.generation != nullptr) {
    TL_RETURN_IF_ERROR(SetGeneration(definition, column));
    return column;
  }
  if (definition.is_auto_increment) {
    if (column.type.id > TypeId::kBigInt) {
      return MakeError(errors::kInvalidColumnSpecifier,
                       "Incorrect column specifier for column '{}'", column.name);
    }
    const sql::Expression* value = definition.default_value.get();
    const bool is_null = value == nullptr || (value->kind == ExpressionKind::kLiteral &&
                                              value->literal_kind == sql::LiteralKind::kNull);
    if (!is_null) return MakeInvalidDefaultError(column);
  } else {
    TL_RETURN_IF_ERROR(SetDefault(definition, column, evaluation));
  }
  if (definition.on_update != nullptr) {
    if (!MatchesTimestampColumn(*definition.on_update, column.type)) {
      return MakeError(errors::kInvalidOnUpdate, "Invalid ON UPDATE clause for '{}' column",
                       column.name);
    }
    column.on_update_expression = sql::FormatExpression(*definition.on_update);
  }
  return column;
}

Status SetDefault(const sql::ColumnDefinition& definition, catalog::Column& column,
                  expression::EvaluationContext& evaluation) {
  column.default_expression.reset();
  if (definition.default_value == nullptr) return OkStatus();
  const sql::Expression& value = *definition.default_value;
  // Without qualifiers, the expression stays valid when the table is renamed.
  const std::string expression = sql::FormatExpression(value, {.rename_column = std::identity()});
  if (!IsSignedLiteral(value)) {
    const bool is_current_timestamp = !definition.is_default_parenthesized &&
                                      value.kind == ExpressionKind::kFunction &&
                                      IsTimestamp(column.type);
    column.default_expression = is_current_timestamp ? expression : "(" + expression + ")";
    return OkStatus();
  }
  TL_ASSIGN_OR_RETURN(const auto bound, planner::BindTableExpression(value, {}));
  const StatusOr<Value> converted = EvaluateForColumn(*bound, column, evaluation);
  if (!converted.ok()) return MakeInvalidDefaultError(column);
  if (definition.is_default_parenthesized) {
    column.default_expression = "(" + expression + ")";
    return OkStatus();
  }
  if (converted->is_null()) return OkStatus();
  if (column.type.id == TypeId::kBit) {
    column.default_expression = std::to_string(converted->GetUint());
    return OkStatus();
  }
  std::string text = FormatValue(*converted, column.type, TimeZone());
  if (column.type.id == TypeId::kFloat) {
    // A FLOAT is shown with six digits, but has more.
    const auto number = static_cast<float>(converted->GetDouble());
    if (static_cast<float>(std::strtod(text.c_str(), nullptr)) != number) {
      text = fmt::format("{}", number);
    }
  }
  column.default_expression = column.type.IsNumeric() ? text : QuoteString(text);
  return OkStatus();
}

Status ValidateDefault(const catalog::Column& column, const catalog::Table& table) {
  if (!column.default_expression) return OkStatus();
  TL_ASSIGN_OR_RETURN(const auto bound, BindStoredExpression(*column.default_expression, table));
  if (column.HasExpressionDefault() || !column.type.IsString()) return OkStatus();
  expression::EvaluationContext evaluation;
  evaluation.strict = true;
  return EvaluateForColumn(*bound, column, evaluation).ok() ? OkStatus()
                                                            : MakeInvalidDefaultError(column);
}

StatusOr<std::optional<std::string>> ComputeInitialValue(
    const catalog::Column& column, const catalog::Table& table,
    expression::EvaluationContext& evaluation) {
  Value value = column.type.nullable ? Value::Null() : GetZeroValue(column.type);
  if (const std::optional<Value> timestamp = catalog::GetTimestampDefault(column)) {
    value = *timestamp;
  } else if (column.default_expression.has_value()) {
    TL_ASSIGN_OR_RETURN(auto bound, BindStoredExpression(*column.default_expression, table));
    // As in MySQL, the expression (NOW()) gives the first instant of a repeated time.
    if (!column.HasExpressionDefault()) {
      TL_ASSIGN_OR_RETURN(bound, expression::MakeAutomaticValue(bound, column.type));
    }
    if (bound->HasAny(expression::kVolatile | expression::kUsesColumns)) return std::nullopt;
    // A long evaluation would block the event loop here. A job's does not.
    if (HasErrorCode(EvaluateIfShort(*bound, evaluation, &value), errors::kInterrupted))
      return std::nullopt;
    TL_ASSIGN_OR_RETURN(value, EvaluateForColumn(*bound, column, evaluation));
  }
  std::string bytes;
  ByteWriter writer(&bytes);
  if (!value.is_null()) WriteValue(value, writer);
  return bytes;
}

StatusOr<expression::ExpressionPtr> BindStoredExpression(std::string_view text,
                                                         const catalog::Table& table) {
  TL_ASSIGN_OR_RETURN(const sql::ExpressionPointer parsed, sql::ParseExpression(text));
  return planner::BindTableExpression(*parsed, table);
}

std::string_view GetDeclaredName(const catalog::Column& column) {
  const std::string_view name = column.name;
  return IsInternalName(name) ? name.substr(0, name.size() - 1) : name;
}

}  // namespace twinleaf::ddl
