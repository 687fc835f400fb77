#include "binder/created_text.h"

#include <algorithm>
#include <optional>
#include <utility>

#include "expression/operands/operand.h"

namespace twinleaf::binder {
namespace {

using expression::FunctionId;

bool IsCreatedText(const Expression& value) {
  return value->type().IsString() && value->type().collation == kDefaultCollation &&
         value->coercibility() == Coercibility::kNumeric;
}

// Returns the collation that `value` lacks, if it is a created text.
std::optional<Collation> FindMissingCollation(const Expression& value, const BindingState& state) {
  // As in MySQL, that is the reader's also in a view.
  const Collation collation = state.context.settings.connection_collation;
  if (state.stored_expression_depth > 0 || collation == kDefaultCollation ||
      collation == Collation::kBinary || !IsCreatedText(value)) {
    return std::nullopt;
  }
  // The names of the system do not depend on the connection.
  if (value->IsCall({FunctionId::kDatabase, FunctionId::kUser, FunctionId::kCurrentUser,
                     FunctionId::kCurrentRole, FunctionId::kVersion, FunctionId::kCharset,
                     FunctionId::kCollation})) {
    return std::nullopt;
  }
  // As in MySQL, UUID() is utf8mb3, so that its variable is comparable to any utf8mb4 column.
  const bool is_utf8mb3 = value->IsCall(FunctionId::kUuid) &&
                          GetCollationInfo(collation).character_set == CharacterSet::kUtf8mb4;
  return is_utf8mb3 ? Collation::kUtf8mb3GeneralCi : collation;
}

// The rules of coercion must still recognize a text that also stands for a number or a time.
bool StandsForOtherType(const Expression& value) {
  return value->IsCall({FunctionId::kDateAdd, FunctionId::kDateSub, FunctionId::kAddtime,
                        FunctionId::kSubtime}) ||
         MakeFunctionSpecificOperand(value, expression::Conversion::kDouble) != nullptr;
}

// COLLATE or CAST would make the collation prevail over that of a column.
StatusOr<Expression> ApplyCollation(Expression value, Collation collation) {
  return expression::MakeCall(
      FunctionId::kConcat,
      {std::move(value),
       expression::MakeConstant(Value::String(""),
                                DataType::Varchar(0, collation).WithNullable(false))});
}

}  // namespace

StatusOr<Expression> ApplyConnectionCollation(Expression value, const BindingState& state) {
  // The literals of a view with another collation would conflict with the result. The keys of a
  // materialized view are encoded in the default collation.
  if (!IsCreatedText(value) || state.collation != state.context.settings.connection_collation ||
      (state.view != nullptr && state.view->materialized_table_id != 0)) {
    return value;
  }
  if (StandsForOtherType(value)) return value;
  return ApplyConnectionCollationToText(std::move(value), state);
}

StatusOr<Expression> ApplyConnectionCollationToText(Expression value, const BindingState& state) {
  const std::optional<Collation> collation = FindMissingCollation(value, state);
  if (!collation) return value;
  return ApplyCollation(std::move(value), *collation);
}

Status ApplyDefinitionCollation(ExpressionList& operands, const BindingState& state) {
  const auto is_plain_text = [](const Expression& operand) {
    return IsCreatedText(operand) && !StandsForOtherType(operand);
  };
  if (state.stored_expression_depth == 0 || !std::ranges::all_of(operands, is_plain_text))
    return OkStatus();
  TL_ASSIGN_OR_RETURN(operands[0], ApplyCollation(operands[0], Collation::kUtf8mb4GeneralCi));
  return OkStatus();
}

Collation GetResultCollation(const Output& output, const BindingState& state) {
  return FindMissingCollation(output.value, state).value_or(output.column.type.collation);
}

const Expression& RemoveConnectionCollation(const Expression& value) {
  const ExpressionList& arguments = value->arguments();
  const bool is_applied = value->IsCall(FunctionId::kConcat) && arguments.size() == 2 &&
                          IsCreatedText(arguments[0]) &&
                          arguments[1]->kind() == ExpressionKind::kConstant &&
                          arguments[1]->constant() == Value::String("") &&
                          arguments[1]->type().collation != kDefaultCollation;
  return is_applied ? arguments[0] : value;
}

}  // namespace twinleaf::binder
