#include "binder/created_text.h"

#include <utility>

#include "expression/operands/operand.h"

namespace twinleaf::binder {
namespace {

using expression::FunctionId;

bool IsCreatedText(const Expression& value) {
  return value->type().IsString() && value->type().collation == kDefaultCollation &&
         value->coercibility() == Coercibility::kNumeric;
}

}  // namespace

StatusOr<Expression> ApplyConnectionCollation(Expression value, const BindingState& state) {
  if (state.IsStored() || state.collation == kDefaultCollation ||
      state.collation == Collation::kBinary || !IsCreatedText(value)) {
    return value;
  }
  // The names of the system do not depend on the connection.
  if (value->IsCall({FunctionId::kDatabase, FunctionId::kUser, FunctionId::kCurrentUser,
                     FunctionId::kCurrentRole, FunctionId::kVersion, FunctionId::kCharset,
                     FunctionId::kCollation})) {
    return value;
  }
  // The rules of coercion must still recognize a text that also stands for a number or a time.
  if (value->IsCall({FunctionId::kDateAdd, FunctionId::kDateSub, FunctionId::kAddtime,
                     FunctionId::kSubtime}) ||
      MakeFunctionSpecificOperand(value, expression::Conversion::kDouble) != nullptr) {
    return value;
  }
  // As in MySQL, UUID() is utf8mb3, so that its variable is comparable to any utf8mb4 column.
  const bool is_utf8mb3 = value->IsCall(FunctionId::kUuid) &&
                          GetCollationInfo(state.collation).character_set == CharacterSet::kUtf8mb4;
  const Collation collation = is_utf8mb3 ? Collation::kUtf8mb3GeneralCi : state.collation;
  // COLLATE or CAST would make the collation prevail over that of a column.
  return expression::MakeCall(
      FunctionId::kConcat,
      {std::move(value),
       expression::MakeConstant(Value::String(""),
                                DataType::Varchar(0, collation).WithNullable(false))});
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
