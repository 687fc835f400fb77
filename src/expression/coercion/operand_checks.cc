#include "expression/coercion/operand_checks.h"

#include "base/errors.h"
#include "expression/call_cost.h"
#include "expression/coercion/operand.h"
#include "expression/coercion/operand_traits.h"
#include "types/temporal.h"

namespace twinleaf::expression {
namespace {

using std::ranges::any_of;

Status MakeMixError(std::string_view construct) {
  return MakeUnsupportedError(fmt::format("{}; apply CAST()", construct));
}

Status CheckTemporalFunction(std::string_view name, Operands arguments) {
  const auto is_fraction = [](const ExpressionPtr& item) {
    return IsNumber(item) && item->type().scale > 0;
  };
  if (IsOneOf(name, {"bin", "conv", "oct"}) && IsTemporal(arguments[0])) {
    return MakeMixError(fmt::format("a date or time in {}()", name));
  }
  if (std::ranges::none_of(arguments, HasDate)) return OkStatus();
  if (name == "timediff" && any_of(arguments, IsNumber)) {
    return MakeMixError("TIMEDIFF() of a date and a number");
  }
  if (IsOneOf(name, {"greatest", "least"}) && any_of(arguments, is_fraction)) {
    return MakeMixError("GREATEST or LEAST of a date and a number with a fraction");
  }
  if (IsOneOf(name, {"addtime", "subtime", "timestamp"}) && arguments.size() == 2 &&
      HasDate(arguments[1])) {
    return MakeMixError("a date as the second argument of ADDTIME, SUBTIME or TIMESTAMP");
  }
  return OkStatus();
}

// For the `operands` that BETWEEN, IN or CASE compares. The first is compared with all others.
Status CheckComparedList(std::string_view name, Operands operands) {
  if (name == "in" && IsText(operands[0]) && any_of(operands, HasDate) &&
      (any_of(operands, IsTime) || any_of(operands, IsNumber))) {
    return MakeMixError("text IN a list that has both a date and a time or number");
  }
  if (name == "between" && IsColumn(operands[0]) && IsTime(operands[0]) &&
      any_of(operands, IsText) &&
      any_of(operands, [](const auto& item) { return IsJson(item) && IsConstant(item); })) {
    return MakeMixError("a TIME column BETWEEN a text and a JSON constant");
  }
  if (any_of(operands, IsNumber) || any_of(operands, IsJson)) return OkStatus();
  return DeriveCollation(operands, name).conflict;
}

// Returns whether MySQL replaces a constant that is compared with `operand` by a value of its type.
bool ConvertsConstant(const ExpressionPtr& operand) {
  const TypeId id = operand->type().id;
  return IsColumn(operand) && (IsTemporal(operand) || id == TypeId::kBigInt || id == TypeId::kYear);
}

// For a relation, NULLIF or STRCMP.
Status CheckComparison(std::string_view name, Operands operands) {
  if (name == "strcmp" && any_of(operands, IsConstant) && any_of(operands, ConvertsConstant)) {
    return MakeMixError("STRCMP() of a constant and a BIGINT, date or time column");
  }
  // MySQL returns the constant as it has converted it for the comparison.
  if (name == "nullif" && DependsOnlyOnLiterals(operands[0]) && IsColumn(operands[1]) &&
      (IsNumber(operands[0]) ? IsTemporal(operands[1])
                             : HasDate(operands[0]) && IsTime(operands[1]))) {
    return MakeMixError("NULLIF() of a constant and a date or time column of another type");
  }
  for (const ExpressionPtr& operand : operands) {
    if (!any_of(operands, HasDate) || !IsText(operand) || operand->HasAny(~0U)) continue;
    const Value constant = EvaluateShortConstant(*operand);
    if (!constant.is_null() && !ParseDateTime(constant.GetString())) {
      return MakeDateLiteralError(constant.GetString());
    }
  }
  return OkStatus();
}

Status CheckRegexTexts(std::string_view name, Operands arguments) {
  const Operands texts = arguments.first(name == "regexp_replace" ? 3 : 2);
  const auto text = std::ranges::find_if(
      texts, [](const ExpressionPtr& item) { return IsText(item) && !IsBinary(item); });
  if (text != texts.end() && any_of(texts, IsBinary)) {
    return MakeError(
        errors::kRegexCharacterSetMismatch,
        "Character set 'binary' cannot be used in conjunction with '{}' in call to {}.",
        GetCollationInfo((*text)->type().collation).name, name);
  }
  return OkStatus();
}

}  // namespace

bool IsResultArgument(std::string_view name, size_t index, size_t argument_count) {
  if (name == "if") return index > 0;
  if (name == "case") return index % 2 == 1 || index + 1 == argument_count;
  if (name == "simple_case") return (index > 0 && index % 2 == 0) || index + 1 == argument_count;
  return IsOneOf(name, {"coalesce", "ifnull", "greatest", "least"});
}

Status CheckOperandTypes(std::string_view name, Operands arguments) {
  if (arguments.empty()) return OkStatus();
  if (IsRelationName(name) || IsOneOf(name, {"nullif", "strcmp"})) {
    return CheckComparison(name, arguments);
  }
  if (IsOneOf(name, {"between", "in"})) return CheckComparedList(name, arguments);
  if (name == "simple_case") {
    ExpressionList compared = {arguments[0]};
    for (size_t i = 1; i + 1 < arguments.size(); i += 2) compared.push_back(arguments[i]);
    return CheckComparedList(name, compared);
  }
  return name.starts_with("regexp_") ? CheckRegexTexts(name, arguments)
                                     : CheckTemporalFunction(name, arguments);
}

Status CheckCastOperand(const ExpressionPtr& operand, const DataType& target) {
  return IsPreparedParameter(operand) && IsTime(operand) && target.HasDate()
             ? MakeUnsupportedError("a TIME parameter in place of a date")
             : OkStatus();
}

}  // namespace twinleaf::expression
