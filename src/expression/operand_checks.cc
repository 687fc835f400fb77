#include "expression/operand_checks.h"

#include "expression/operand.h"
#include "expression/operand_traits.h"
#include "types/errors.h"
#include "types/temporal.h"

namespace twinleaf::expression {
namespace {

using std::ranges::all_of;
using std::ranges::any_of;

// The families of types, as bits of a set.
enum Family : uint8_t { kNumber = 1, kDate = 2, kTime = 4, kText = 8, kJson = 16 };
constexpr unsigned kTemporal = kDate | kTime;

unsigned GetFamily(const ExpressionPtr& operand) {
  if (IsNull(operand)) return 0;
  if (IsTemporal(operand)) return IsTime(operand) ? kTime : kDate;
  if (IsNumber(operand)) return kNumber;
  return IsJson(operand) ? kJson : kText;
}

unsigned GetFamilies(std::span<const ExpressionPtr> operands) {
  unsigned families = 0;
  for (const ExpressionPtr& operand : operands) families |= GetFamily(operand);
  return families;
}

bool HasAll(unsigned families, unsigned subset) { return (families & subset) == subset; }

Status MakeMixError(std::string_view construct) {
  return MakeUnsupportedError(fmt::format("{}; apply CAST()", construct));
}

bool IsParameter(const ExpressionPtr& operand) {
  return IsPreparedParameter(RemoveParameterCast(operand));
}

// Such as 'abc' for a number.
bool IsMistypedParameter(const ExpressionPtr& operand) {
  return GetFamily(RemoveParameterCast(operand)) != GetFamily(operand);
}

bool IsTimeParameter(const ExpressionPtr& operand) {
  return IsParameter(operand) && IsTime(RemoveParameterCast(operand));
}

// Appends the operands that a call of `name` can return, through any nested IF, COALESCE and so on.
// Returns false if the function computes its result instead.
bool CollectResults(std::string_view name, std::span<const ExpressionPtr> arguments,
                    ExpressionList& results) {
  const size_t old_size = results.size();
  for (size_t i = 0; i < arguments.size(); ++i) {
    if (!IsResultArgument(name, i, arguments.size()) && (name != "nullif" || i > 0)) continue;
    if (!CollectResults(arguments[i]->GetFunctionName(), arguments[i]->arguments(), results))
      results.push_back(arguments[i]);
  }
  return results.size() > old_size;
}

bool CanReturnTimeParameter(const ExpressionPtr& operand) {
  ExpressionList results = {operand};
  CollectResults(operand->GetFunctionName(), operand->arguments(), results);
  return any_of(results, IsTimeParameter);
}

// For an `operand` that is converted to a value of `family`, which is kDate or kTime.
Status CheckTemporalOperand(const ExpressionPtr& operand, Family family) {
  ExpressionList results;
  const bool is_choice = CollectResults(operand->GetFunctionName(), operand->arguments(), results);
  if (family == kDate && CanReturnTimeParameter(operand)) {
    return MakeUnsupportedError("a TIME parameter in place of a date");
  }
  if (family == kDate && IsNumber(operand) && operand->type().scale > 0 &&
      !operand->arguments().empty()) {
    return MakeMixError("a computed fraction as a date");
  }
  if ((IsDouble(operand) && operand->kind() == ExpressionKind::kCast) ||
      (operand->IsCall("nullif") && GetFamilies(operand->arguments()) == (kText | kNumber))) {
    return MakeMixError("a cast to DOUBLE, or NULLIF() of text and a number, as a date or time");
  }
  if (!is_choice) return OkStatus();
  const bool has_variable_number = any_of(
      results, [](const ExpressionPtr& result) { return IsNumber(result) && !IsConstant(result); });
  const bool has_time_as_date = family == kDate && any_of(results, IsTime);
  if (any_of(results, IsMistypedParameter) || HasAll(GetFamilies(results), kTemporal) ||
      (IsText(operand) && (has_variable_number || has_time_as_date))) {
    return MakeMixError("IF, CASE or COALESCE of unrelated types as a date or time");
  }
  return OkStatus();
}

// Returns the family that the function `name` converts argument `index` to, if that is temporal.
std::optional<Family> GetExpectedFamily(std::string_view name, Operands arguments, size_t index) {
  if (IsOneOf(name, {"addtime", "subtime", "timediff", "time"})) return kTime;
  if (IsOneOf(name, {"date_add", "date_sub"}) && IsTime(RemoveParameterCast(arguments[0])) &&
      !IsDateUnit(arguments[2]->constant().GetString())) {
    return std::nullopt;
  }
  if (name == "timestamp") return index == 0 ? kDate : kTime;
  if (IsOneOf(name, {"date", "date_add", "date_sub", "unix_timestamp"}) && index == 0) return kDate;
  if (name == "extract") return IsDateUnit(arguments[0]->constant().GetString()) ? kDate : kTime;
  const char letter = Signature(FindFunction(name)->signature).GetLetter(index);
  if (letter == 'd' || letter == 'z') return kDate;
  return letter == 't' ? std::optional(kTime) : std::nullopt;
}

Status CheckTemporalFunction(std::string_view name, Operands arguments) {
  for (size_t i = 0; i < std::min<size_t>(arguments.size(), 3); ++i) {
    if (const std::optional<Family> family = GetExpectedFamily(name, arguments, i)) {
      TL_RETURN_IF_ERROR(CheckTemporalOperand(arguments[i], *family));
    }
  }
  const ExpressionPtr& first = arguments[0];
  if (name == "unix_timestamp" && IsNumber(RemoveParameterCast(first)) && !IsColumn(first) &&
      !(DependsOnlyOnLiterals(first) && first->arguments().empty())) {
    return MakeMixError("UNIX_TIMESTAMP() of a computed number");
  }
  if (name == "extract" && arguments[0]->constant().GetString().starts_with("day_") &&
      IsChoice(arguments[1])) {
    return MakeMixError("EXTRACT() of a day and a time from IF or CASE");
  }
  if (!IsOneOf(name, {"addtime", "subtime", "timestamp", "timediff"}) || arguments.size() < 2)
    return OkStatus();
  if (any_of(arguments, [](const ExpressionPtr& argument) {
        return IsTextChoice(argument) && any_of(argument->arguments(), HasDate);
      })) {
    return MakeMixError(fmt::format("IF or CASE of a date and another type in {}()", name));
  }
  if (name == "timediff") {
    if (any_of(arguments, HasDate) && any_of(arguments, IsTextTimeSum)) {
      return MakeMixError("TIMEDIFF() of a date and ADDTIME() or SUBTIME() of a text");
    }
    if (any_of(arguments, [](const ExpressionPtr& item) {
          return IsNumber(item) && HasPreparedParameter(item);
        })) {
      return MakeMixError("TIMEDIFF() of a number that is computed from a parameter");
    }
    return any_of(arguments, IsNumber) &&
                   (any_of(arguments, HasDate) || any_of(arguments, IsParameter))
               ? MakeMixError("TIMEDIFF() of a number and a date or parameter")
               : OkStatus();
  }
  if (IsTime(first) && IsText(RemoveParameterCast(first))) {
    return MakeMixError("ADDTIME() or SUBTIME() of a parameter that is no time");
  }
  if (HasDate(arguments[1])) {
    return MakeMixError("a date as the second argument of ADDTIME, SUBTIME or TIMESTAMP");
  }
  return IsNumber(first)
             ? MakeMixError("a number as the first argument of ADDTIME, SUBTIME or TIMESTAMP")
             : OkStatus();
}

// For the functions that return one of `results`.
Status CheckResults(std::string_view name, const ExpressionList& results) {
  const auto has_type = [&](TypeId id, bool is_unsigned) {
    return any_of(results, [&](const ExpressionPtr& result) {
      return result->type().id == id && result->type().is_unsigned == is_unsigned;
    });
  };
  // MySQL declares a TINYINT, and its binary protocol sends the low 8 bits of the year.
  if (has_type(TypeId::kYear, true) &&
      (has_type(TypeId::kTinyInt, false) || has_type(TypeId::kTinyInt, true)) &&
      all_of(results, [](const ExpressionPtr& result) {
        return result->type().id == TypeId::kYear || result->type().id <= TypeId::kTinyInt;
      })) {
    return MakeMixError("a choice between a YEAR and a TINYINT");
  }
  const unsigned families = GetFamilies(results);
  const bool is_extreme = IsOneOf(name, {"greatest", "least"});
  const bool has_temporal_peer = any_of(
      results, [](const ExpressionPtr& item) { return IsTemporal(item) && !IsParameter(item); });
  for (const ExpressionPtr& result : results) {
    if (is_extreme && HasAll(families, kDate) && IsNumber(result) && result->type().scale > 0) {
      return MakeMixError("GREATEST or LEAST of a date and a number with a fraction");
    }
    if (IsTimeParameter(result) && HasAll(families, kDate)) {
      return MakeUnsupportedError("a TIME parameter in place of a date");
    }
    if (IsParameter(result) && IsTemporal(result) &&
        (IsNumber(RemoveParameterCast(result)) ||
         (IsTime(result) && families != kTime && !all_of(results, IsConstant)) ||
         (has_temporal_peer && (families & (kNumber | kJson)) != 0))) {
      return MakeMixError("a choice between a date or time, a parameter and another type");
    }
    if (IsParameter(result) && result->type().IsInteger() && has_type(TypeId::kYear, true) &&
        !all_of(results, [](const ExpressionPtr& item) {
          return item->type().IsInteger() || IsNull(item);
        })) {
      return MakeMixError("a choice between a YEAR, a parameter and a type that is no integer");
    }
    if (IsUnparsedParameter(result) && HasAll(families, kDate)) {
      return MakeMixError("a choice between a date and a parameter that is no date");
    }
    if (is_extreme && IsMistypedParameter(result)) {
      return MakeMixError("GREATEST or LEAST of a parameter of another type");
    }
  }
  return OkStatus();
}

// For a TIME `value`. MySQL compares the texts of the times, unless it can convert every item.
Status CheckTimeList(const ExpressionPtr& value, Operands items) {
  const auto is_integer = [](const ExpressionPtr& item) { return item->type().IsInteger(); };
  const auto has_same_text = [&](const ExpressionPtr& item) {
    return IsNull(item) || (IsTime(item) && item->type().scale == value->type().scale);
  };
  if (all_of(items, IsText) || all_of(items, is_integer) || all_of(items, IsTimeParameter) ||
      all_of(items, has_same_text))
    return OkStatus();
  return MakeMixError("a TIME IN a list of mixed types or of another precision");
}

// For the `operands` of CheckComparedList(), if one is a date or time.
bool MixesUnrelatedTypes(std::string_view name, Operands operands) {
  const ExpressionPtr& value = operands[0];
  const Operands items = operands.subspan(1);
  const unsigned families = GetFamilies(operands);
  const bool is_temporal_column = IsColumn(value) && IsTemporal(value);
  if (HasAll(families, kJson) || HasAll(families, kTemporal)) return true;
  if (IsNumber(value) && IsConstant(value)) return true;
  if (name == "simple_case" && HasAll(families, kNumber | kTime)) return true;
  if (name == "between" && IsTime(value) && is_temporal_column) {
    const auto is_fraction = [](const ExpressionPtr& item) {
      return IsNumber(item) && item->type().scale > 0;
    };
    if (any_of(items, is_fraction)) return true;
  }
  if (name == "between") {
    return is_temporal_column && HasAll(families, kNumber) &&
           (HasAll(families, kText | kTime) || HasAll(GetFamilies(items), kTime));
  }
  if (HasAll(families, kNumber | kText)) return true;
  if (any_of(operands, IsParameter)) {
    const bool has_text_column =
        any_of(items, [](const ExpressionPtr& item) { return IsColumn(item) && IsText(item); });
    if ((!IsTemporal(value) && !IsConstant(value) && !(IsText(value) && all_of(items, HasDate))) ||
        (IsParameter(value) && (has_text_column || HasAll(families, kNumber))))
      return true;
  }
  if (is_temporal_column && HasAll(families, kNumber)) {
    return name != "in" || (GetFamilies(items) != kNumber && value->type().id != TypeId::kDate);
  }
  return name == "simple_case" && HasAll(families, kTime | kText) &&
         !(IsTime(value) && all_of(items, IsConstant));
}

// For the `operands` that BETWEEN, IN or CASE compares. The first is compared with all others.
Status CheckComparedList(std::string_view name, Operands operands) {
  const ExpressionPtr& value = operands[0];
  const Operands items = operands.subspan(1);
  const unsigned families = GetFamilies(operands);
  const unsigned item_families = GetFamilies(items);
  if (name == "in" && HasAll(item_families, kJson) && !IsJson(value) && item_families != kJson) {
    return MakeMixError("IN a list of JSON and other values");
  }
  if (!HasAll(families, kNumber) && !HasAll(families, kJson)) {
    TL_RETURN_IF_ERROR(DeriveCollation(operands, name).conflict);
  }
  if (IsNumber(value) && (HasAll(item_families, kJson) || any_of(items, IsBinary)) &&
      any_of(items, IsMistypedParameter)) {
    return MakeMixError("comparison of a number with a mistyped parameter and JSON or bytes");
  }
  if (name == "between" && value->type().id == TypeId::kBigInt && value->type().is_unsigned &&
      any_of(items, IsMistypedParameter)) {
    return MakeMixError("a BIGINT UNSIGNED BETWEEN parameters that are no numbers");
  }
  if ((families & kTemporal) == 0) return OkStatus();
  if (MixesUnrelatedTypes(name, operands)) {
    return MakeMixError("BETWEEN, IN or CASE that compares a date or time with unrelated types");
  }
  return name == "in" && IsTime(value) ? CheckTimeList(value, items) : OkStatus();
}

// Returns whether MySQL replaces a constant that is compared with `operand` by a value of its type.
bool ConvertsConstant(const ExpressionPtr& operand) {
  const TypeId id = operand->type().id;
  return IsColumn(operand) && (id == TypeId::kBigInt || id == TypeId::kYear);
}

Status CheckNullIf(const ExpressionPtr& value, const ExpressionPtr& other) {
  const unsigned families = GetFamily(value) | GetFamily(other);
  const DataType& type = value->type();
  const bool is_integral = type.IsInteger() || (type.id == TypeId::kDecimal && type.scale == 0);
  if (value->IsCall("parameter_time_sum") ||
      (IsConstant(value) && other->type().id == TypeId::kYear) ||
      (IsNumber(RemoveParameterCast(value)) && IsTemporal(other)) || HasAll(families, kTemporal) ||
      (HasAll(families, kTime | kText) && !IsConstant(other)) ||
      (IsConstant(value) && !is_integral && !IsParameter(value) && ConvertsConstant(other)) ||
      (IsMistypedParameter(value) && value->type().id == TypeId::kDecimal)) {
    return MakeMixError("NULLIF() of unrelated types");
  }
  return OkStatus();
}

Status CheckComparison(std::string_view name, Operands operands) {
  const unsigned families = GetFamilies(operands);
  for (const ExpressionPtr& operand : operands) {
    if ((families & kTemporal) == 0) break;
    TL_RETURN_IF_ERROR(CheckTemporalOperand(operand, HasAll(families, kDate) ? kDate : kTime));
    const bool is_prepared_date =
        IsParameter(operand) ? RemoveParameterCast(operand)->type().id == TypeId::kDate
                             : HasDate(operand) && any_of(operand->arguments(), IsParameter);
    if (HasAll(families, kTime) && is_prepared_date) {
      return MakeUnsupportedError("a parameter with a date in place of a TIME; apply TIME()");
    }
  }
  if (HasAll(families, kNumber) && any_of(operands, CanReturnTimeParameter)) {
    return MakeMixError("comparison of a TIME parameter and a number");
  }
  const auto is_year = [](const ExpressionPtr& item) { return item->type().id == TypeId::kYear; };
  if (HasAll(families, kDate | kNumber) && any_of(operands, IsParameter) &&
      (any_of(operands, is_year) || all_of(operands, IsConstant))) {
    return MakeMixError("comparison of a date and a YEAR or constant number, with a parameter");
  }
  if (operands.size() > 2 && IsParameter(operands[0]) && is_year(operands[0]) &&
      !all_of(operands, is_year)) {
    return MakeMixError("comparison of a parameter with both a YEAR and another type");
  }
  if (name == "between" && is_year(operands[0]) && HasAll(families, kJson)) {
    return MakeMixError("a YEAR BETWEEN JSON values");
  }
  if (name == "nullif") TL_RETURN_IF_ERROR(CheckNullIf(operands[0], operands[1]));
  if (name != "nullif" && !IsRelationName(name)) return CheckComparedList(name, operands);
  for (const ExpressionPtr& operand : operands) {
    if (!HasAll(families, kDate) || !IsText(operand) || operand->HasAny(~0U)) continue;
    EvaluationContext context;
    Value constant;
    if (operand->Evaluate({}, context, &constant).ok() && !constant.is_null() &&
        !ParseDateTime(constant.GetString())) {
      return MakeDateLiteralError(constant.GetString());
    }
  }
  return OkStatus();
}

Status CheckStringFunction(std::string_view name, Operands arguments) {
  // MySQL compares a number with the text of another number or a date in latin1.
  const bool lacks_collation = all_of(arguments, [](const ExpressionPtr& argument) {
    return IsNumber(argument) || argument->IsCall("quote");
  });
  if (name == "strcmp" && lacks_collation && any_of(arguments, IsNumber) &&
      any_of(arguments, IsText)) {
    return MakeMixError("STRCMP() of a number and QUOTE()");
  }
  if (name == "strcmp" &&
      ((any_of(arguments, IsTemporal) &&
        arguments[0]->type().WithNullable(true) != arguments[1]->type().WithNullable(true)) ||
       (any_of(arguments, IsConstant) && any_of(arguments, ConvertsConstant)))) {
    return MakeMixError("STRCMP() of a date or time, or of a constant and a BIGINT column");
  }
  if (!name.starts_with("regexp_")) return OkStatus();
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

// In MySQL, a choice between one ENUM or SET and NULL keeps that type.
bool HasMembers(const ExpressionPtr& operand) {
  ExpressionList results;
  CollectResults(operand->GetFunctionName(), operand->arguments(), results);
  std::erase_if(results, IsNull);
  return (results.size() == 1 && !operand->IsCall("nullif") ? results[0] : operand)
      ->type()
      .HasMembers();
}

// Returns whether a string function of `operand` gives a binary string in MySQL.
bool HasBinaryText(const ExpressionPtr& operand) {
  return (IsDouble(operand) && DependsOnlyOnLiterals(operand)) || IsTimeParameter(operand) ||
         IsUnparsedParameter(operand);
}

// Converting each value would check this too, but not for NULL or in a branch that no row takes.
Status CheckJsonDocuments(std::string_view name, Operands arguments) {
  const auto is_nontext_parameter = [](const ExpressionPtr& item) {
    return IsParameter(item) && !IsText(RemoveParameterCast(item)) && !IsJson(item);
  };
  const Signature signature(FindFunction(name)->signature);
  for (size_t i = 0; i < arguments.size(); ++i) {
    const ExpressionPtr& argument = arguments[i];
    if (signature.GetLetter(i) == 'j' &&
        (IsNumber(argument) || IsTemporal(argument) || HasMembers(argument))) {
      return MakeJsonTypeError(argument->type());
    }
    ExpressionList results;
    CollectResults(argument->GetFunctionName(), argument->arguments(), results);
    if (IsText(argument) && any_of(results, is_nontext_parameter)) {
      return MakeMixError("a choice between parameters of unrelated types in a JSON function");
    }
    if (IsChoice(argument) && HasMembers(argument) &&
        IsOneOf(name, {"json_quote", "json_unquote", "json_valid"})) {
      return MakeMixError(fmt::format("an ENUM or SET in {}()", name));
    }
    if (IsText(argument) && argument->kind() == ExpressionKind::kCall &&
        !argument->arguments().empty() && !IsChoice(argument) &&
        !IsOneOf(argument->GetFunctionName(), {"elt", "make_set"}) &&
        (HasBinaryText(argument->arguments()[0]) ||
         (IsMistypedParameter(argument->arguments()[0]) &&
          std::ranges::count_if(argument->arguments(), IsText) == 1))) {
      return MakeMixError("the text of a DOUBLE constant or mistyped parameter in a JSON function");
    }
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
  if (IsRelationName(name) || IsOneOf(name, {"between", "in", "nullif"})) {
    return CheckComparison(name, arguments);
  }
  if (name == "simple_case") {
    ExpressionList compared = {arguments[0]};
    for (size_t i = 1; i + 1 < arguments.size(); i += 2) compared.push_back(arguments[i]);
    TL_RETURN_IF_ERROR(CheckComparison(name, compared));
  }
  if (ExpressionList results; CollectResults(name, arguments, results)) {
    return CheckResults(name, results);
  }
  if (name.starts_with("json_")) return CheckJsonDocuments(name, arguments);
  TL_RETURN_IF_ERROR(CheckStringFunction(name, arguments));
  if (IsOneOf(name, {"&", "|", "^"}) && all_of(arguments, IsDouble) &&
      std::ranges::count_if(arguments, IsParameter) == 1) {
    return MakeMixError("a bit operation on a DOUBLE and a parameter");
  }
  if (IsOneOf(name, {"~", "<<", ">>", "bit_count"}) && IsTimeParameter(arguments[0])) {
    return MakeMixError("a bit operation on a TIME parameter");
  }
  if (IsOneOf(name, {"+", "-", "*", "/", "%"}) && any_of(arguments, HasDate) &&
      any_of(arguments, IsUnparsedParameter)) {
    return MakeMixError("arithmetic on a date and a text parameter");
  }
  if (IsOneOf(name, {"/", "%"}) && any_of(arguments, [](const ExpressionPtr& argument) {
        return IsMistypedParameter(argument) && argument->type().is_unsigned;
      })) {
    return MakeMixError("division of an unsigned number and a parameter that is no number");
  }
  if (name == "field" && any_of(arguments, IsNumber) && any_of(arguments, IsTextChoice)) {
    return MakeMixError("FIELD() of a number and an IF or CASE that gives text");
  }
  if (IsOneOf(name, {"bin", "conv", "oct"}) && IsTemporal(arguments[0])) {
    return MakeMixError(fmt::format("a date or time in {}()", name));
  }
  return CheckTemporalFunction(name, arguments);
}

Status CheckCastOperand(const ExpressionPtr& operand, const DataType& target) {
  if (target.id == TypeId::kTime && IsOneOf(operand->GetFunctionName(), {"coalesce", "ifnull"}) &&
      all_of(operand->arguments(), IsParameter)) {
    return MakeUnsupportedError("a cast to TIME of COALESCE() of parameters; cast each one");
  }
  return target.IsTemporal() ? CheckTemporalOperand(operand, target.HasDate() ? kDate : kTime)
                             : OkStatus();
}

}  // namespace twinleaf::expression
