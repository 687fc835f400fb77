#include "binder/transitional_value.h"

#include <fmt/format.h>

#include <utility>

#include "sql/formatter.h"

namespace twinleaf::binder {
namespace {

using expression::ExpressionPtr;
using expression::FunctionId;
using expression::MakeConstant;

// Returns `value` as `column` stores it.
StatusOr<ExpressionPtr> MakeStoredValue(ExpressionPtr value, const catalog::Column& column) {
  return expression::MakeCall(
      FunctionId::kAssignToColumn,
      {std::move(value), MakeConstant(Value::Null(), column.type),
       MakeConstant(Value::String(column.name)), MakeConstant(Value::Int(0))});
}

}  // namespace

StatusOr<ExpressionPtr> BindTransitionalValue(
    const catalog::Column& column,
    absl::FunctionRef<StatusOr<ExpressionPtr>(const std::string&)> bind) {
  const std::string& text = *column.generation_expression;
  const std::string name = sql::QuoteIdentifier(column.name);
  // An added default is `coalesce(column, default)`, which would merge the two types first.
  if (const std::string prefix = fmt::format("coalesce({}, ", name); text.starts_with(prefix)) {
    TL_ASSIGN_OR_RETURN(const ExpressionPtr current, bind(name));
    TL_ASSIGN_OR_RETURN(ExpressionPtr value,
                        bind(text.substr(prefix.size(), text.size() - prefix.size() - 1)));
    TL_ASSIGN_OR_RETURN(value, MakeStoredValue(std::move(value), column));
    return expression::MakeCall(FunctionId::kCoalesce, {current, std::move(value)});
  }
  TL_ASSIGN_OR_RETURN(ExpressionPtr value, bind(text));
  // The expression of a generated column is in parentheses.
  const bool is_copy =
      text.starts_with('(') && value->kind() == expression::ExpressionKind::kColumn;
  return is_copy ? MakeStoredValue(std::move(value), column) : value;
}

}  // namespace twinleaf::binder
