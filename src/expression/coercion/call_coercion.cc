#include "expression/coercion/call_coercion.h"

#include <algorithm>
#include <span>

#include "expression/coercion/float_comparison.h"
#include "expression/coercion/operand.h"
#include "expression/coercion/operand_checks.h"
#include "expression/coercion/operand_traits.h"
#include "expression/coercion/parameter_checks.h"
#include "expression/coercion/variable_coercion.h"
#include "expression/function.h"
#include "types/latin1.h"
#include "types/temporal.h"

namespace twinleaf::expression {
namespace {

bool HasLatin1(const ExpressionPtr& operand) { return IsLatin1(operand->type().collation); }

void CastToDouble(ExpressionPtr& operand) {
  if (!IsDouble(operand)) operand = MakeCast(operand, DataType::Double());
}

void CastToText(ExpressionPtr& operand) {
  const Collation collation = IsJson(operand) ? Collation::kUtf8mb4Bin : kDefaultCollation;
  operand = MakeCast(operand, DataType::Varchar(kLongTextLength, collation));
}

ExpressionPtr ConvertToLocalTime(const ExpressionPtr& operand) {
  const DataType& type = operand->type();
  return type.id == TypeId::kTimestamp
             ? MakeCast(operand, DataType::Temporal(TypeId::kDateTime, type.scale))
             : operand;
}

// latin1 is held as UTF-8, so it needs a conversion wherever it meets bytes.
void CoerceLatin1(std::string_view name, Operands operands) {
  if (std::ranges::none_of(operands, HasLatin1)) return;
  Collation collation = Collation::kBinary;
  if (!IsOneOf(name, {"aes_decrypt", "aes_encrypt", "ascii", "crc32", "hex", "md5", "ord", "sha",
                      "sha1", "sha2", "to_base64"})) {
    if (std::ranges::none_of(operands, IsBinary) || name.starts_with("json_")) return;
    collation = DeriveCollation(operands, name).collation;
    if (collation != Collation::kBinary && !IsLatin1(collation)) return;
  }
  for (ExpressionPtr& operand : operands) {
    if (collation == Collation::kBinary ? HasLatin1(operand) : IsBinary(operand)) {
      operand = MakeCast(operand, DataType::Varchar(kLongTextLength, collation));
    }
  }
}

// A number and text compare as DOUBLE. A column stays exact, as in a lookup through its index.
void CoerceNumberForText(ExpressionPtr& number) {
  if (IsNumber(number) && !IsColumn(number) && number->kind() != ExpressionKind::kOuterReference)
    CastToDouble(number);
}

// If `column` is a YEAR column, reads each constant of `others` as that column would store it.
Status ExpandYears(const ExpressionPtr& column, Operands others) {
  if (!IsColumn(column) || column->type().id != TypeId::kYear) return OkStatus();
  for (ExpressionPtr& other : others) {
    const bool is_marker = other->HasAny(kUsesParameters) && !DependsOnlyOnLiterals(other);
    if (IsConstant(other) && !IsJson(other) && !is_marker) {
      TL_ASSIGN_OR_RETURN(other, MakeCall(FunctionId::kYearOperand, {other}));
    }
  }
  return OkStatus();
}

// If `column` is a date or time column, makes each constant number of `others` check its value.
Status CheckTemporalNumbers(const ExpressionPtr& column, Operands others) {
  if (!IsColumn(column) || !IsTemporal(column)) return OkStatus();
  const ExpressionPtr sample = MakeConstant(Value::Null(), column->type().WithNullable(true));
  for (ExpressionPtr& other : others) {
    if (IsNumber(other) && IsConstant(other)) {
      TL_ASSIGN_OR_RETURN(other, MakeCall(FunctionId::kTemporalNumber, {other, sample}));
    }
  }
  return OkStatus();
}

// If `column` is a BIGINT column, makes each DOUBLE of `others` exact.
Status ConvertDoubles(const ExpressionPtr& column, Operands others) {
  if (!IsColumn(column) || column->type().id != TypeId::kBigInt) return OkStatus();
  const ExpressionPtr is_signed = MakeConstant(Value::Bool(!column->type().is_unsigned));
  for (ExpressionPtr& other : others) {
    if (IsDouble(other)) {
      TL_ASSIGN_OR_RETURN(other, MakeCall(FunctionId::kExactOperand, {other, is_signed}));
    }
  }
  return OkStatus();
}

// If `column` is a text column, makes each binary literal of `others` check its encoding.
Status CheckBinaryLiterals(const ExpressionPtr& column, Operands others) {
  if (!IsColumn(column) || !IsText(column) || IsBinary(column)) return OkStatus();
  for (ExpressionPtr& other : others) {
    if (IsBinary(other) && other->arguments().empty() && DependsOnlyOnLiterals(other)) {
      TL_ASSIGN_OR_RETURN(other, MakeCall(FunctionId::kUtf8Operand, {other}));
    }
  }
  return OkStatus();
}

// If `column` is a TIME column, rounds each constant text of `others` to the column's scale.
Status RoundTimeTexts(const ExpressionPtr& column, Operands others) {
  if (!IsColumn(column) || !IsTime(column)) return OkStatus();
  const ExpressionPtr scale = MakeConstant(Value::Int(column->type().scale));
  for (ExpressionPtr& other : others) {
    if (IsPlainText(other) && DependsOnlyOnLiterals(other)) {
      TL_ASSIGN_OR_RETURN(other, MakeCall(FunctionId::kTimeOperand, {other, scale}));
    }
  }
  return OkStatus();
}

// The same for a constant of another type. A TIME literal keeps its digits.
void RoundTimeConstant(const ExpressionPtr& column, ExpressionPtr& other) {
  if (!IsColumn(column) || !IsTime(column) || !IsConstant(other)) return;
  const bool is_computed =
      other->kind() == ExpressionKind::kCall || other->kind() == ExpressionKind::kCast;
  const bool is_rounded = DependsOnlyOnLiterals(other) &&
                          other->type().scale > column->type().scale &&
                          (IsTime(other) ? is_computed : IsNumber(other) || HasDate(other));
  const bool is_date_parameter =
      HasPreparedParameter(other) && (is_computed || other->type().id == TypeId::kDate);
  if (is_rounded || (HasDate(other) && !is_date_parameter)) {
    other = MakeCast(other, DataType::Temporal(TypeId::kTime, is_rounded ? column->type().scale
                                                                         : kMaxFractionalDigits));
  }
}

// A TIME compares with text as text, except for a TIME column with a constant that no function
// computes from a parameter.
bool ComparesAsText(const ExpressionPtr& time, const ExpressionPtr& other) {
  if (!IsTime(time) || !IsText(other)) return false;
  return !IsColumn(time) || !IsConstant(other) ||
         std::ranges::any_of(other->arguments(), HasPreparedParameter);
}

// Returns whether the number of a text can differ from the one that it spells, as for a date or an
// ENUM that IF chooses.
bool HasOwnNumber(const ExpressionPtr& operand) {
  return IsText(operand) && MakeFunctionSpecificOperand(operand, Conversion::kDouble) != nullptr;
}

Status CoerceOperand(std::string_view name, ExpressionPtr& operand, ExpressionPtr& other) {
  if (ComparesAsText(operand, other)) CastToText(operand);
  if ((IsTextChoice(operand) || IsTextTimeSum(operand)) && HasDate(other) && !IsConstant(operand) &&
      !IsConstant(other) && name != "nullif") {
    operand = MakeCast(operand, DataType::Temporal(TypeId::kDateTime, kMaxFractionalDigits));
  }
  if (HasDate(other) && name != "nullif" && IsPreparedParameter(operand) &&
      (IsText(operand) || IsTime(operand))) {
    TL_ASSIGN_OR_RETURN(operand, MakeCall(FunctionId::kDatetimeOperand, {operand}));
  }
  // The cast converts the chosen operand, which can have another type than the result.
  if (IsTemporal(operand) && IsNumber(other) && name != "nullif" &&
      RemoveParameterCast(operand) == operand &&
      MakeFunctionSpecificOperand(operand, Conversion::kComparableDecimal) != nullptr) {
    operand = MakeCast(operand, DataType::Numeric(kMaxDecimalPrecision, kMaxFractionalDigits));
  }
  if (HasOwnNumber(operand) && IsNumber(other) && name != "nullif") CastToDouble(operand);
  TL_RETURN_IF_ERROR(CheckBinaryLiterals(operand, {&other, 1}));
  if (IsConstant(other)) TL_RETURN_IF_ERROR(ConvertDoubles(operand, {&other, 1}));
  TL_RETURN_IF_ERROR(CheckTemporalNumbers(operand, {&other, 1}));
  RoundTimeConstant(operand, other);
  TL_RETURN_IF_ERROR(RoundTimeTexts(operand, {&other, 1}));
  if (IsPlainText(other) && name != "nullif") CoerceNumberForText(operand);
  if (IsColumn(operand) && IsTime(operand) && IsJson(other) && DependsOnlyOnLiterals(other)) {
    return MakeUnsupportedError("comparison of a TIME column with a JSON constant");
  }
  // MySQL converts a constant to the type of a BIGINT column.
  if (IsColumn(operand) && operand->type().id == TypeId::kBigInt && IsJson(other) &&
      DependsOnlyOnLiterals(other)) {
    other = MakeCast(other, DataType::Numeric(kMaxDecimalPrecision, kMaxDecimalScale));
  }
  if (operand->type().id == TypeId::kYear && !IsConstant(operand) && IsTemporal(other) &&
      !IsConstant(other)) {
    return MakeUnsupportedError("comparison of a YEAR column with a date or time; apply YEAR()");
  }

  return ExpandYears(operand, {&other, 1});
}

// All three operands compare in one type.
Status CoerceBetween(Operands operands) {
  ExpressionPtr& value = operands[0];
  const Operands bounds = operands.subspan(1);
  TL_RETURN_IF_ERROR(ExpandYears(value, bounds));
  if (std::ranges::all_of(bounds, IsConstant)) TL_RETURN_IF_ERROR(ConvertDoubles(value, bounds));
  if (std::ranges::all_of(bounds, IsText)) TL_RETURN_IF_ERROR(CheckBinaryLiterals(value, bounds));
  TL_RETURN_IF_ERROR(CheckTemporalNumbers(value, bounds));
  const bool has_number = std::ranges::any_of(operands, IsNumber);
  for (ExpressionPtr& operand : operands) {
    if (IsJson(operand)) has_number ? CastToDouble(operand) : CastToText(operand);
  }
  if (has_number) {
    if (IsNumber(value)) {
      if (std::ranges::any_of(bounds, IsPlainText)) CoerceNumberForText(value);
      if (std::ranges::any_of(bounds, IsDouble)) std::ranges::for_each(bounds, CastToDouble);
    } else if (!IsColumn(value) || !value->type().IsTemporal() ||
               std::ranges::none_of(bounds, IsConstant)) {
      std::ranges::for_each(operands, CastToDouble);
    } else if (!std::ranges::all_of(bounds, IsConstant)) {
      return MakeUnsupportedError("a date or time BETWEEN a constant and a column with a number");
    }
  } else if (std::ranges::any_of(operands, HasDate)) {
    if (!HasDate(value)) {
      TL_ASSIGN_OR_RETURN(value, MakeCall(FunctionId::kDatetimeOperand, {value}));
    }
  } else if (IsText(value) || ComparesAsText(value, bounds[0]) ||
             ComparesAsText(value, bounds[1])) {
    for (ExpressionPtr& operand : operands) {
      if (IsTime(operand)) CastToText(operand);
    }
  }
  return RoundTimeTexts(value, bounds);
}

// CASE, and IN with an item that is no constant integer, compare the 64 bits of integers without
// their sign.
void MatchSignedness(const ExpressionPtr& value, ExpressionPtr& item) {
  const DataType& left = value->type();
  const DataType& right = item->type();
  if (left.IsInteger() && right.IsInteger() && left.is_unsigned != right.is_unsigned &&
      (left.is_unsigned ? left : right).id == TypeId::kBigInt) {
    item = MakeCast(item, DataType::BigInt(left.is_unsigned));
  }
}

void CoerceOwnNumber(ExpressionPtr& value, std::span<const ExpressionPtr> items) {
  if (std::ranges::any_of(items, IsNumber) && std::ranges::none_of(items, IsText) &&
      HasOwnNumber(value)) {
    CastToDouble(value);
  }
}

// IN and CASE compute their first argument once, so it cannot be both a text and its own number.
// Returns a call that compares it separately with each item if it must be both, and otherwise null.
StatusOr<ExpressionPtr> SplitMixedList(std::string_view name, const ExpressionList& arguments) {
  // Bounds the growth of nested lists.
  constexpr size_t kMaxCopiedNodeCount = 10'000;
  const bool is_case = name == "simple_case";
  if (!is_case && name != "in") return nullptr;
  const ExpressionPtr& value = arguments[0];
  ExpressionList items;
  const size_t step = is_case ? 2 : 1;
  for (size_t i = 1; i + step <= arguments.size(); i += step) items.push_back(arguments[i]);
  if (std::ranges::none_of(items, IsNumber) || std::ranges::none_of(items, IsText) ||
      value->HasAny(kVolatile | kUsesSubqueries) ||
      value->node_count() * items.size() > kMaxCopiedNodeCount || !HasOwnNumber(value))
    return nullptr;
  if (IsChoice(value) && std::ranges::none_of(value->arguments(), [](const ExpressionPtr& item) {
        return IsTemporal(item) || item->type().HasMembers();
      }))
    return nullptr;
  ExpressionList terms(arguments.begin() + 1, arguments.end());
  for (size_t i = 0; i < items.size(); ++i) {
    ExpressionList compared = {value, items[i]};
    if (is_case) compared.push_back(MakeConstant(Value::Int(1)));
    TL_ASSIGN_OR_RETURN(terms[i * step], MakeCoercedCall(name, std::move(compared)));
  }
  return MakeCoercedCall(is_case ? "case" : "or", std::move(terms));
}

// Each item has its own comparison type, except that a date makes all texts dates, and JSON can
// make all items JSON.
Status CoerceIn(ExpressionPtr& value, Operands items) {
  const bool has_one_comparison_type = IsDouble(value) || value->type().id == TypeId::kBit ||
                                       std::ranges::none_of(items, [](const ExpressionPtr& item) {
                                         return IsNumber(item) || RemoveParameterCast(item) != item;
                                       });
  if (!IsJson(value) && std::ranges::any_of(items, IsJson) && has_one_comparison_type) {
    TL_ASSIGN_OR_RETURN(value, MakeCall(FunctionId::kJsonOperand, {value}));
    return OkStatus();
  }
  CoerceOwnNumber(value, items);
  if (std::ranges::all_of(items, IsConstant)) TL_RETURN_IF_ERROR(ConvertDoubles(value, items));
  if (std::ranges::none_of(items, HasDate)) TL_RETURN_IF_ERROR(CheckBinaryLiterals(value, items));
  TL_RETURN_IF_ERROR(CheckTemporalNumbers(value, items));
  if (IsText(value) && std::ranges::any_of(items, HasDate)) {
    TL_ASSIGN_OR_RETURN(value, MakeCall(FunctionId::kDatetimeOperand, {value}));
  }
  const bool is_constant_list = std::ranges::all_of(items, [](const ExpressionPtr& item) {
    return IsConstant(item) && (item->type().IsInteger() || IsNull(item));
  });
  for (ExpressionPtr& item : items) {
    if (!is_constant_list) MatchSignedness(value, item);
    if (IsPlainText(value)) CoerceNumberForText(item);
    if (IsText(value) && IsTime(item)) CastToText(item);
  }
  if (std::ranges::any_of(items, HasDate) &&
      std::ranges::all_of(items, [](const ExpressionPtr& item) {
        return IsConstant(item) && (!IsNumber(item) || IsDouble(item));
      }))
    return ExpandYears(value, items);
  if (!std::ranges::all_of(items, IsText)) return OkStatus();
  if (std::ranges::all_of(items, IsPlainText)) CoerceNumberForText(value);
  if (IsTime(value) && (!IsColumn(value) || !std::ranges::all_of(items, IsConstant)))
    CastToText(value);
  TL_RETURN_IF_ERROR(RoundTimeTexts(value, items));
  for (ExpressionPtr& item : IsTime(value) ? items : Operands()) {
    TL_ASSIGN_OR_RETURN(item, MakeCall(FunctionId::kTimeItem, {item}));
  }
  return std::ranges::all_of(items, IsConstant) ? ExpandYears(value, items) : OkStatus();
}

// CASE compares a JSON value as a number or as its text, with the quotes of a string.
Status CoerceCase(Operands arguments) {
  ExpressionPtr& value = arguments[0];
  ExpressionList items;
  for (size_t i = 1; i + 1 < arguments.size(); i += 2) items.push_back(arguments[i]);
  CoerceOwnNumber(value, items);
  bool has_number = false;
  bool has_other_type = false;
  for (size_t i = 1; i + 1 < arguments.size(); i += 2) {
    ExpressionPtr& item = arguments[i];
    MatchSignedness(value, item);
    if (IsText(value) && HasDate(item)) {
      item = MakeCast(item, DataType::Varchar(kLongTextLength, value->type().collation));
    }
    if (IsPlainText(value) && IsNumber(item)) CastToDouble(item);
    if (IsJson(item)) IsNumber(value) ? CastToDouble(item) : CastToText(item);
    has_number |= IsNumber(item);
    has_other_type |= !IsNumber(item) && item->type().id != TypeId::kNull;
  }
  if (!IsJson(value)) return OkStatus();
  if (has_number && has_other_type) {
    return MakeUnsupportedError("CASE of a JSON value with both numbers and other types");
  }
  has_number ? CastToDouble(value) : CastToText(value);
  return OkStatus();
}

// In the hour that a time zone repeats, local times have another order than instants.
void CoerceTimestamps(std::string_view name, Operands arguments) {
  if (IsOneOf(name, {"if", "case", "simple_case", "coalesce", "ifnull"})) return;
  for (ExpressionPtr& argument : arguments) {
    argument = IsOneOf(name, {"greatest", "least"}) ? ConvertToLocalTime(argument)
                                                    : ConvertComputedTimestamp(argument);
  }
}

// Some functions read a parameter without the cast to its derived type.
void CoerceParameters(std::string_view name, Operands arguments) {
  const bool has_year = std::ranges::any_of(
      arguments, [](const ExpressionPtr& item) { return item->type().id == TypeId::kYear; });
  for (ExpressionPtr& argument : arguments) {
    const ExpressionPtr value = RemoveParameterCast(argument);
    if (has_year && value != argument && IsOneOf(name, {"+", "-", "*", "%", "div"})) {
      argument = MakeCast(value, DataType::BigInt(/*is_unsigned=*/true));
    }
    if (has_year && value != argument && name == "/" && &argument == &arguments.back()) {
      argument = MakeCast(value, DataType::Numeric(kMaxDecimalPrecision, kMaxDecimalScale));
    }
    if ((IsRelationName(name) || name == "between") && std::ranges::any_of(arguments, IsColumn) &&
        argument->type().is_unsigned && value != argument && IsText(value)) {
      argument = MakeCall(FunctionId::kBitOperand, {value, value}).value_or(argument);
    }
  }
  if (IsOneOf(name, {"bin", "conv", "oct"}) && IsText(RemoveParameterCast(arguments[0]))) {
    arguments[0] = RemoveParameterCast(arguments[0]);
  }
  if (name == "time" && IsPreparedParameter(arguments[0])) {
    arguments[0] = MakeCast(arguments[0], DataType::Temporal(TypeId::kTime, kMaxFractionalDigits));
  }
  if (IsOneOf(name, {"addtime", "subtime", "timediff"})) {
    std::ranges::transform(arguments, arguments.begin(), RemoveParameterCast);
  }
  if (arguments.empty() || !IsOneOf(name, {"nullif", "unix_timestamp"})) return;
  ExpressionPtr& first = arguments.front();
  const ExpressionPtr value = RemoveParameterCast(first);
  if (has_year && IsText(value)) first = value;
  if (IsTemporal(first) && (!IsTemporal(value) || (HasDate(value) && name == "nullif"))) {
    first = value;
    if (IsNumber(first) && name == "nullif") CastToText(first);
  }
  // NULLIF returns its parameter with the collation that it derived.
  const ExpressionPtr& peer = arguments.back();
  if (first->kind() == ExpressionKind::kParameter && !DependsOnlyOnLiterals(first) &&
      IsText(first) && IsText(peer) && !IsConstant(peer) &&
      GetCollationInfo(first->type().collation).character_set ==
          GetCollationInfo(peer->type().collation).character_set) {
    first = MakeCast(first, DataType::Varchar(kLongTextLength, peer->type().collation));
  }
}

bool CanReturnPlainDate(const ExpressionPtr& operand) {
  return operand->type().id == TypeId::kDateTime &&
         std::ranges::none_of(operand->arguments(), IsTime) &&
         (IsChoice(operand) || operand->IsCall({FunctionId::kCoalesce, FunctionId::kIfnull})) &&
         std::ranges::any_of(operand->arguments(), [](const ExpressionPtr& argument) {
           return argument->type().id == TypeId::kDate;
         });
}

bool KeepsDayAsTime(const ExpressionPtr& date) {
  if (IsChoice(date)) {
    return std::ranges::any_of(date->arguments(), [](const ExpressionPtr& argument) {
      return HasDate(argument) && KeepsDayAsTime(argument);
    });
  }
  return date->kind() == ExpressionKind::kSubquery ||
         (date->arguments().empty() && !IsConstant(date) && !date->HasAny(kVolatile)) ||
         IsPreparedParameter(date) || IsTemporalSum(date) || date->IsCall(FunctionId::kStrToDate);
}

// For the functions that read an argument as a date by its type alone.
Status CoerceDateArguments(std::string_view name, Operands arguments) {
  ExpressionPtr& first = arguments[0];
  if (IsOneOf(name, {"date_add", "date_sub", "unix_timestamp"}) && IsText(first) &&
      (IsChoice(first) || IsTextTimeSum(first))) {
    TL_ASSIGN_OR_RETURN(first, MakeCall(FunctionId::kDateText, {first}));
  }
  if (name == "timediff" && std::ranges::any_of(arguments, CanReturnPlainDate)) {
    for (ExpressionPtr& date : arguments) {
      if (date->type().id == TypeId::kDate)
        date = MakeCast(date, DataType::Temporal(TypeId::kDateTime));
    }
  }
  if (name == "extract" && !IsDateUnit(first->constant().GetString()) &&
      !first->constant().GetString().starts_with("day_") && IsChoice(arguments[1]) &&
      (IsText(arguments[1]) ? std::ranges::any_of(arguments[1]->arguments(), HasDate)
                            : HasDate(arguments[1]) && HasPreparedParameter(arguments[1]))) {
    arguments[1] = MakeCast(arguments[1], DataType::Temporal(TypeId::kTime, kMaxFractionalDigits));
  }
  // For DAY_HOUR and its relatives, most functions give only their time of day.
  if (name == "extract" && first->constant().GetString().starts_with("day_")) {
    ExpressionPtr& date = arguments[1];
    if (HasDate(date) && !KeepsDayAsTime(date))
      date = MakeCast(date, DataType::Temporal(TypeId::kTime, kMaxFractionalDigits));
  }
  return OkStatus();
}

// MySQL gives the argument of a hash function a binary collation, which that call then matches by.
Status CoerceHashedText(ExpressionPtr& text) {
  const std::string_view name = text->GetFunctionName();
  if (!IsOneOf(name, {"regexp_replace", "regexp_substr", "greatest", "least"}) || !IsText(text) ||
      IsBinary(text))
    return OkStatus();
  const DataType type =
      DataType::Varchar(kLongTextLength, GetBinaryCollation(text->type().collation));
  ExpressionList arguments = text->arguments();
  for (ExpressionPtr& argument : arguments) {
    if (IsText(argument)) argument = MakeCast(argument, type);
  }
  TL_ASSIGN_OR_RETURN(text, MakeCall(name, std::move(arguments)));
  return OkStatus();
}

// Lets the first of two binary collations prevail, where a statement gets error 1267.
void UnifyBinaryCollations(Operands arguments) {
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
void ConvertRefusedDates(std::string_view name, Operands arguments) {
  const bool is_comparison =
      IsRelationName(name) || IsOneOf(name, {"between", "in", "nullif", "simple_case"});
  for (size_t i = 0; is_comparison && i < arguments.size(); ++i) {
    ExpressionPtr& text = arguments[i];
    if (text->constant().kind() != ValueKind::kString || !HasDate(arguments[i == 0 ? 1 : 0]) ||
        IsResultArgument(name, i, arguments.size()))
      continue;
    const std::string_view literal = text->constant().GetString();
    std::optional<ParsedDateTime> date = ParseDateTime(literal);
    if (date && !date->value.HasZeroPart()) continue;
    if (!date)
      date = ParseDateTime(literal.substr(0, literal.find_first_of("+-", literal.find(':'))));
    if (date) text = MakeConstant(Value::FromDateTime(date->value));
  }
}

Status CoerceArguments(std::string_view name, Operands arguments) {
  if (arguments.empty()) return OkStatus();
  TL_RETURN_IF_ERROR(CoerceVariables(name, arguments));
  TL_RETURN_IF_ERROR(CoerceDateArguments(name, arguments));
  if (IsOneOf(name, {"md5", "sha", "sha1", "sha2"}))
    TL_RETURN_IF_ERROR(CoerceHashedText(arguments[0]));
  CoerceLatin1(name, arguments);
  CoerceTimestamps(name, arguments);
  if (IsOneOf(name, {"and", "or", "xor", "not", "is_true", "is_false"})) {
    for (ExpressionPtr& argument : arguments) argument = MakeCondition(argument);
  }
  if (IsTemporal(arguments[0]) &&
      IsOneOf(name, {"abs", "ceil", "ceiling", "floor", "format", "neg", "round", "truncate"})) {
    DataType type = DataType::Double();
    type.scale = arguments[0]->type().scale;
    arguments[0] = MakeCast(arguments[0], std::move(type));
  }
  // The operator converts the chosen branch to bits, and reports the overflow of a DOUBLE.
  if (name == "hex" && IsNumber(arguments[0]) &&
      (IsChoice(arguments[0]) || IsDouble(arguments[0]))) {
    TL_ASSIGN_OR_RETURN(arguments[0], MakeCall(FunctionId::kBitwiseOr,
                                               {arguments[0], MakeConstant(Value::Int(0))}));
  }
  if (name == "hex" && IsTemporal(arguments[0])) CastToText(arguments[0]);
  if (name == "field" && std::ranges::none_of(arguments, IsNumber)) {
    for (ExpressionPtr& argument : arguments) {
      // A parameter has six fractional digits only if it is parsed from text.
      if (IsTemporal(argument) && IsPreparedParameter(argument)) {
        argument = MakeParameter(argument->index(), DataType::Temporal(argument->type().id));
      } else if (IsTemporal(argument) && IsText(RemoveParameterCast(argument))) {
        argument = argument->arguments()[0];
      }
      if (IsJson(argument) || IsTemporal(argument)) CastToText(argument);
    }
  }
  if (name == "field" &&
      std::ranges::all_of(arguments, [](const auto& item) { return item->type().IsInteger(); })) {
    for (ExpressionPtr& item : arguments.subspan(1)) MatchSignedness(arguments[0], item);
  }
  if (arguments.size() < 2) return OkStatus();
  if (name == "between" && arguments.size() == 3) return CoerceBetween(arguments);
  if (name == "in") return CoerceIn(arguments[0], arguments.subspan(1));
  if (name == "simple_case") return CoerceCase(arguments);
  if (name != "nullif" && !IsRelationName(name)) return OkStatus();
  TL_RETURN_IF_ERROR(CoerceOperand(name, arguments[0], arguments[1]));
  // NULLIF returns its first argument, so that must keep its value.
  return name == "nullif" ? OkStatus() : CoerceOperand(name, arguments[1], arguments[0]);
}

}  // namespace

StatusOr<ExpressionPtr> MakeCoercedCall(std::string_view name, ExpressionList arguments,
                                        bool is_stored) {
  const Function* const function = FindFunction(name);
  if (function == nullptr || !Signature(function->signature).Accepts(arguments.size())) {
    return MakeCall(name, std::move(arguments));
  }
  name = function->GetName();
  const bool is_time_sum =
      IsOneOf(name, {"addtime", "subtime"}) && !arguments.empty() && IsTime(arguments[0]);
  if (is_stored) {
    ConvertRefusedDates(name, arguments);
    UnifyBinaryCollations(arguments);
    // JSON_VALID() of bytes is false in a statement, which would make an existing check refuse
    // every row.
    if (name == "json_valid" && IsBinary(arguments[0])) name = "json_valid_bytes";
  } else {
    TL_RETURN_IF_ERROR(CheckOperandTypes(name, arguments));
  }
  TL_ASSIGN_OR_RETURN(ExpressionPtr call, SplitMixedList(name, arguments));
  if (call != nullptr) return call;
  const ExpressionPtr text_sample = CountsBlobBytes(name, arguments)
                                        ? MakeConstant(Value::String(""), arguments[0]->type())
                                        : nullptr;
  TL_RETURN_IF_ERROR(CheckParameterArguments(name, arguments));
  CoerceParameters(name, arguments);
  if (name == "neg" && IsPreparedParameter(RemoveParameterCast(arguments[0])) &&
      arguments[0]->type().is_unsigned) {
    TL_ASSIGN_OR_RETURN(
        ExpressionPtr negated,
        MakeCall(FunctionId::kSubtract, {MakeConstant(Value::Int(0)), arguments[0]}));
    return MakeCast(std::move(negated), DataType::BigInt());
  }
  // Such a parameter is not NULL, even if its cast is.
  if (name == "<=>" && std::ranges::any_of(arguments, [](const auto& item) {
        return RemoveParameterCast(item) != item;
      })) {
    TL_ASSIGN_OR_RETURN(ExpressionPtr is_equal, MakeCoercedCall("=", std::move(arguments)));
    return MakeCall(FunctionId::kIsTrue, {std::move(is_equal)});
  }
  TL_RETURN_IF_ERROR(CoerceArguments(name, arguments));
  if (IsFixedScaleComparison(name, arguments)) {
    return MakeFixedScaleComparison(name, std::move(arguments));
  }
  TL_ASSIGN_OR_RETURN(call, MakeCall(name, std::move(arguments)));
  if (text_sample != nullptr)
    return MakeCall(FunctionId::kBlobText, {std::move(call), text_sample});
  if (name == "nullif" && (IsTemporal(call) || call->type().id == TypeId::kYear)) CastToText(call);
  if (is_time_sum && !IsTime(call)) {
    return MakeCall(FunctionId::kParameterTimeSum,
                    {MakeCast(call, DataType::Temporal(TypeId::kTime, kMaxFractionalDigits))});
  }
  return call;
}

StatusOr<ExpressionPtr> MakeAutomaticValue(ExpressionPtr value, const DataType& column) {
  if (column.id != TypeId::kTimestamp || !value->IsCall(FunctionId::kNow)) return value;
  return MakeCall(FunctionId::kStatementTimestamp, value->arguments());
}

ExpressionPtr ConvertComputedTimestamp(ExpressionPtr operand) {
  return operand->kind() == ExpressionKind::kCall ? ConvertToLocalTime(operand)
                                                  : std::move(operand);
}

ExpressionPtr MakeCondition(ExpressionPtr value) {
  if (!IsJson(value)) return value;
  return MakeCall(FunctionId::kNotEqual, {value, MakeConstant(Value::Int(0))}).value_or(value);
}

}  // namespace twinleaf::expression
