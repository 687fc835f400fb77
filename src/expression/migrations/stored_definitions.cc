#include "expression/migrations/stored_definitions.h"

#include "expression/coercion/coercion.h"
#include "expression/operands/operand.h"
#include "expression/operands/operand_traits.h"
#include "types/temporal.h"

namespace twinleaf::expression {
namespace {

using enum FunctionId;

// Lets the first of two binary collations prevail, where a statement gets error 1267.
void UnifyBinaryCollations(ExpressionList& arguments) {
  const DerivedCollation derived = DeriveCollation(arguments, "");
  if (derived.conflict.ok()) return;
  // The others have narrower character sets, and take no part in the conflict.
  const CharacterSet character_set = GetCollationInfo(derived.collation).character_set;
  ExpressionPtr first;
  for (ExpressionPtr& argument : arguments) {
    const CollationInfo& info = GetCollationInfo(argument->type().collation);
    if (!IsText(argument) || argument->coercibility() != derived.coercibility ||
        !IsBinaryCollation(info.id) || info.character_set != character_set)
      continue;
    if (first == nullptr) first = argument;
    if (argument->type().collation != first->type().collation)
      argument = MakeCast(argument, DataType::Varchar(kLongTextLength, first->type().collation));
  }
}

// Converts the constant texts whose comparison with a date would fail in a statement: zero dates,
// and those with a malformed UTC offset, which is ignored.
void ConvertRefusedDates(FunctionId function, ExpressionList& arguments) {
  const bool is_comparison =
      (kRelations | FunctionSet{kBetween, kIn, kNullif, kSimpleCase}).Contains(function);
  for (size_t i = 0; is_comparison && i < arguments.size(); ++i) {
    ExpressionPtr& text = arguments[i];
    if (text->constant().kind() != ValueKind::kString || !HasDate(arguments[i == 0 ? 1 : 0]) ||
        IsResultArgument(function, i, arguments.size()))
      continue;
    const std::string_view literal = text->constant().GetString();
    std::optional<ParsedDateTime> date = ParseDateTime(literal);
    if (date && !date->value.HasZeroPart()) continue;
    if (!date)
      date = ParseDateTime(literal.substr(0, literal.find_first_of("+-", literal.find(':'))));
    if (date) text = MakeConstant(Value::FromDateTime(date->value));
  }
}

}  // namespace

Status KeepStoredCallValid(Call& call) {
  ConvertRefusedDates(call.function, call.arguments);
  UnifyBinaryCollations(call.arguments);
  // JSON_VALID() of bytes is false in a statement, which would make an existing check refuse every
  // row.
  if (call.function == kJsonValid && IsBinary(call.arguments[0])) {
    TL_ASSIGN_OR_RETURN(call.replacement, MakeCall(kJsonValidBytes, call.arguments));
  }
  return OkStatus();
}

}  // namespace twinleaf::expression
