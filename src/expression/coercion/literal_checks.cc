#include "expression/coercion/literal_checks.h"

#include "expression/operands/operand.h"
#include "expression/operands/operand_traits.h"

namespace twinleaf::expression {
namespace {

using enum FunctionId;

bool IsTextLiteral(const ExpressionPtr& operand) {
  return IsPlainText(operand) && DependsOnlyOnLiterals(operand);
}

Status AddDateCheck(const ExpressionPtr& date, const ExpressionPtr& text, bool is_list_item,
                    ExpressionList* checks) {
  if (!HasDate(date) || !IsTextLiteral(text)) return OkStatus();
  const ExpressionPtr sample = MakeConstant(Value::FromDate({}));
  TL_ASSIGN_OR_RETURN(ExpressionPtr check, is_list_item ? MakeCall(kBetween, {sample, text, sample})
                                                        : MakeCall(kEqual, {sample, text}));
  checks->push_back(std::move(check));
  return OkStatus();
}

Status AddCharacterSetChecks(const ExpressionList& arguments, ExpressionList* checks) {
  if (!std::ranges::all_of(arguments, IsText)) return OkStatus();
  const Collation collation = DeriveCollation(arguments, "").collation;
  for (const ExpressionPtr& text : arguments) {
    if (collation == Collation::kBinary || !text->arguments().empty() ||
        text->HasAny(~unsigned{kUsesParameters}) ||
        GetCollationInfo(text->type().collation).character_set <=
            GetCollationInfo(collation).character_set)
      continue;
    TL_ASSIGN_OR_RETURN(
        ExpressionPtr check,
        MakeCall(kConvertibleText,
                 {text, MakeConstant(Value::String(""), DataType::Varchar(0, collation)),
                  MakeConstant(Value::Uint(IsPreparedParameter(text) ? 0 : arguments.size()))}));
    checks->push_back(std::move(check));
  }
  return OkStatus();
}

bool IsJunction(const ExpressionPtr& condition) {
  return condition->IsCall(kAnd) || condition->IsCall(kOr);
}

bool HasConstantTerm(const ExpressionPtr& condition) {
  return IsConstant(condition) ||
         (IsJunction(condition) && std::ranges::any_of(condition->arguments(), HasConstantTerm));
}

}  // namespace

Status AddLiteralChecks(FunctionId function, const ExpressionList& arguments,
                        ExpressionList* checks) {
  const bool is_comparison = FunctionSet{kEqual, kNullif, kIn, kBetween}.Contains(function);
  for (size_t i = 1; is_comparison && i < arguments.size(); ++i) {
    TL_RETURN_IF_ERROR(AddDateCheck(arguments[0], arguments[i], arguments.size() > 2, checks));
    if (function != kBetween)
      TL_RETURN_IF_ERROR(AddDateCheck(arguments[i], arguments[0], arguments.size() > 2, checks));
  }
  return is_comparison ||
                 FunctionSet{kLike, kConcat, kConcatWs, kCoalesce, kIfnull}.Contains(function)
             ? AddCharacterSetChecks(arguments, checks)
             : OkStatus();
}

void AddNumberChecks(const ExpressionPtr& condition, ExpressionList* checks) {
  // Such a term can make MySQL remove the others first.
  if (HasConstantTerm(condition)) return;
  if (IsJunction(condition)) {
    for (const ExpressionPtr& term : condition->arguments()) AddNumberChecks(term, checks);
  }
  if (!condition->IsCall(kRelations) && !condition->IsCall(kIn)) return;
  const ExpressionList& operands = condition->arguments();
  const ExpressionPtr& column = operands[operands.size() == 2 && IsColumn(operands[1]) ? 1 : 0];
  if (!IsColumn(column) || !IsNumber(column) || column->type().id == TypeId::kBit) return;
  for (const ExpressionPtr& text : operands) {
    if (IsTextLiteral(text) && text->arguments().empty())
      checks->push_back(MakeCast(text, DataType::Double()));
  }
}

}  // namespace twinleaf::expression
