#include "binder/created_text.h"

#include <algorithm>
#include <optional>
#include <utility>
#include <vector>

#include "expression/coercion/coercion.h"
#include "expression/operands/operand.h"
#include "types/utf8.h"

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
  if (IsSystemName(value)) return std::nullopt;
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

// The format of a date can put any character into a created text.
bool MayHaveNonAsciiFormat(const Expression& value) {
  const ExpressionList& arguments = value->arguments();
  if (arguments.size() > 1 && value->IsCall({FunctionId::kDateFormat, FunctionId::kTimeFormat,
                                             FunctionId::kFromUnixtime})) {
    const Value& format = arguments[1]->constant();
    return format.kind() != ValueKind::kString || !IsAscii(format.GetString());
  }
  return std::ranges::any_of(arguments, MayHaveNonAsciiFormat);
}

// Returns whether `call` derives the collation of its comparison from the argument at `index`.
bool AffectsComparisonCollation(const expression::Expression& call, size_t index) {
  using enum FunctionId;
  if (call.IsCall(kSimpleCase))
    return !expression::IsResultArgument(kSimpleCase, index, call.arguments().size());
  if (call.IsCall(kLocate)) return index == 1;
  if (call.IsCall({kInstr, kField})) return index == 0;
  return index < 2 || !call.IsCall(expression::kRegexFunctions | expression::FunctionSet{kLike});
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

bool ComparesTexts(FunctionId function) {
  using enum FunctionId;
  constexpr expression::FunctionSet kComparingFunctions =
      expression::kRelations | expression::kRegexFunctions |
      expression::FunctionSet{kIn,        kBetween, kLike,       kStrcmp,  kField,
                              kFindInSet, kLocate,  kInstr,      kNullif,  kSimpleCase,
                              kGreatest,  kLeast,   kJsonSearch, kCharset, kCollation};
  return kComparingFunctions.Contains(function);
}

bool IsSystemName(const Expression& value) {
  return value->IsCall({FunctionId::kDatabase, FunctionId::kUser, FunctionId::kCurrentUser,
                        FunctionId::kCurrentRole, FunctionId::kVersion, FunctionId::kCharset,
                        FunctionId::kCollation});
}

Expression ConvertToCollation(const Expression& text, Collation collation) {
  DataType type = text->type();
  type.collation = collation;
  return expression::MakeCast(text, type);
}

StatusOr<Expression> ApplyConnectionCollation(Expression value, const BindingState& state) {
  // The literals of a view with another collation would conflict with the result.
  if (!IsCreatedText(value) || state.collation != state.context.settings.connection_collation)
    return value;
  if (StandsForOtherType(value)) return value;
  return ApplyConnectionCollationToText(std::move(value), state);
}

StatusOr<Expression> ApplyConnectionCollationToText(Expression value, const BindingState& state) {
  const std::optional<Collation> collation = FindMissingCollation(value, state);
  if (!collation) return value;
  return ApplyCollation(std::move(value), *collation);
}

Status ApplyDefinitionCollation(ExpressionList& operands, const Scope& row,
                                const BindingState& state) {
  const auto is_plain_text = [](const Expression& operand) {
    return IsCreatedText(operand) && !StandsForOtherType(operand);
  };
  const std::vector<ScopeColumn>& columns = row.columns.qualified;
  // A materialized view is a stored expression too, but has a query.
  if (state.stored_expression_depth == 0 || row.query != nullptr || columns.empty() ||
      columns[0].table == nullptr || !std::ranges::all_of(operands, is_plain_text)) {
    return OkStatus();
  }
  const Collation collation =
      FindCollation(columns[0].table->collation).value_or(kDefaultCollation);
  if (collation == kDefaultCollation || collation == Collation::kBinary) return OkStatus();
  // A smaller character set could give all the characters that it lacks one weight.
  if (GetCollationInfo(collation).character_set != CharacterSet::kUtf8mb4 &&
      std::ranges::any_of(operands, MayHaveNonAsciiFormat)) {
    return OkStatus();
  }
  TL_ASSIGN_OR_RETURN(operands[0], ApplyCollation(operands[0], collation));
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

std::optional<Collation> FindComparisonCollation(const expression::Expression& node) {
  using enum FunctionId;
  if (node.kind() != ExpressionKind::kCall || !ComparesTexts(node.function_id()))
    return std::nullopt;
  const ExpressionList& arguments = node.arguments();
  ExpressionList operands;
  for (size_t i = 0; i < arguments.size(); ++i) {
    if (AffectsComparisonCollation(node, i)) operands.push_back(arguments[i]);
  }
  const auto is_string = [](const Expression& operand) { return operand->type().IsString(); };
  // Beside a number, date or time, a relation converts the text.
  if (node.IsCall(expression::kRelations)
          ? !std::ranges::all_of(operands, is_string)
          : node.IsCall({kIn, kBetween}) &&
                (operands[0]->type().IsTemporal() || operands[0]->type().IsNumeric())) {
    return std::nullopt;
  }
  return expression::DeriveCollation(operands, "").collation;
}

Expression RemoveUnusedCollations(const Expression& value) {
  const auto replace = [](const Expression& node) -> Expression {
    if (const Expression& text = RemoveConnectionCollation(node); text != node)
      return RemoveUnusedCollations(text);
    const std::optional<Collation> collation = FindComparisonCollation(*node);
    if (!collation) return nullptr;
    ExpressionList arguments = node->arguments();
    for (Expression& argument : arguments) argument = RemoveUnusedCollations(argument);
    if (arguments == node->arguments()) return node;
    const auto call = expression::MakeCall(node->function_id(), std::move(arguments));
    return call.ok() && FindComparisonCollation(**call) == collation ? *call : node;
  };
  return expression::Rewrite(value, replace).value_or(value);
}

}  // namespace twinleaf::binder
