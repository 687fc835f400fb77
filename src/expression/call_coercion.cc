#include "expression/call_coercion.h"

#include <algorithm>
#include <span>

#include "expression/float_comparison.h"
#include "expression/function.h"
#include "expression/operand.h"
#include "expression/parameter_checks.h"
#include "expression/parameter_derivation.h"
#include "types/latin1.h"
#include "types/temporal.h"
#include "types/utf8.h"

namespace twinleaf::expression {
namespace {

using Operands = std::span<ExpressionPtr>;

bool IsColumn(const ExpressionPtr& operand) { return operand->kind() == ExpressionKind::kColumn; }
bool IsConstant(const ExpressionPtr& operand) {
  return !operand->HasAny(kUsesColumns | kUsesOuterReferences | kVolatile);
}
// Unlike IsConstant(), excludes prepared parameters, variables, subqueries and the current time.
bool DependsOnlyOnLiterals(const ExpressionPtr& operand) {
  if (operand->kind() == ExpressionKind::kParameter)
    return operand->label() == kLiteralParameterLabel;
  return !operand->HasAny(~unsigned{kUsesParameters}) &&
         std::ranges::all_of(operand->arguments(), DependsOnlyOnLiterals);
}
bool IsNumber(const ExpressionPtr& operand) { return operand->type().IsNumeric(); }
bool IsDouble(const ExpressionPtr& operand) { return operand->type().IsFloatingPoint(); }
bool IsText(const ExpressionPtr& operand) { return operand->type().IsString(); }
bool IsJson(const ExpressionPtr& operand) { return operand->type().id == TypeId::kJson; }
bool IsTime(const ExpressionPtr& operand) { return operand->type().id == TypeId::kTime; }
bool HasDate(const ExpressionPtr& operand) { return operand->type().HasDate(); }

bool IsPlainText(const ExpressionPtr& operand) {
  return IsText(operand) && !operand->type().HasMembers() && !operand->type().IsHexLiteral();
}
bool IsTemporal(const ExpressionPtr& operand) { return operand->type().IsTemporal(); }
bool HasLatin1(const ExpressionPtr& operand) { return IsLatin1(operand->type().collation); }
bool IsBinary(const ExpressionPtr& operand) { return operand->type().IsBinaryString(); }

bool IsChoice(const ExpressionPtr& operand) {
  return operand->IsCall("if") || operand->IsCall("case") || operand->IsCall("simple_case");
}
bool IsTextChoice(const ExpressionPtr& operand) { return IsText(operand) && IsChoice(operand); }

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
      TL_ASSIGN_OR_RETURN(other, MakeCall("year_operand", {other}));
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
      TL_ASSIGN_OR_RETURN(other, MakeCall("temporal_number", {other, sample}));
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
      TL_ASSIGN_OR_RETURN(other, MakeCall("time_operand", {other, scale}));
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
  if (is_rounded || HasDate(other)) {
    other = MakeCast(other, DataType::Temporal(TypeId::kTime, is_rounded ? column->type().scale
                                                                         : kMaxFractionalDigits));
  }
}

// A TIME compares with text as text, except for a TIME column with a constant.
bool ComparesAsText(const ExpressionPtr& time, const ExpressionPtr& other) {
  return IsTime(time) && IsText(other) && !(IsColumn(time) && IsConstant(other));
}

Status CoerceOperand(std::string_view name, ExpressionPtr& operand, ExpressionPtr& other) {
  if (ComparesAsText(operand, other)) CastToText(operand);
  if (IsTextChoice(operand) && HasDate(other) && name != "nullif") {
    operand = MakeCast(operand, DataType::Temporal(TypeId::kDateTime, kMaxFractionalDigits));
  }
  // The cast converts the chosen branch, which can be a date or an ENUM.
  if ((IsTextChoice(operand) || operand->IsCall("elt")) && IsNumber(other) && name != "nullif")
    CastToDouble(operand);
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
      CastToDouble(value);
    } else if (!std::ranges::all_of(bounds, IsConstant)) {
      return MakeUnsupportedError("a date or time BETWEEN a constant and a column with a number");
    }
  } else if (std::ranges::any_of(operands, HasDate)) {
    if (!HasDate(value)) {
      TL_ASSIGN_OR_RETURN(value, MakeCall("datetime_operand", {value}));
    }
  } else if (IsText(value) || ComparesAsText(value, bounds[0]) ||
             ComparesAsText(value, bounds[1])) {
    for (ExpressionPtr& operand : operands) {
      if (IsTime(operand)) CastToText(operand);
    }
  }
  return RoundTimeTexts(value, bounds);
}

// CASE, and IN with a list that is not constant, compare the 64 bits of integers without their
// sign.
void MatchSignedness(const ExpressionPtr& value, ExpressionPtr& item) {
  const DataType& left = value->type();
  const DataType& right = item->type();
  if (left.IsInteger() && right.IsInteger() && left.is_unsigned != right.is_unsigned &&
      (left.is_unsigned ? left : right).id == TypeId::kBigInt) {
    item = MakeCast(item, DataType::BigInt(left.is_unsigned));
  }
}

// Each item has its own comparison type, except that a date makes all texts dates.
Status CoerceIn(ExpressionPtr& value, Operands items) {
  if (IsText(value) && std::ranges::any_of(items, HasDate) &&
      (std::ranges::any_of(items, IsTime) || std::ranges::any_of(items, IsNumber))) {
    return MakeUnsupportedError("text IN a list that has both a date and a time or number");
  }
  TL_RETURN_IF_ERROR(CheckTemporalNumbers(value, items));
  if (IsText(value) && std::ranges::any_of(items, HasDate) &&
      std::ranges::all_of(items, [](const auto& item) { return IsText(item) || HasDate(item); })) {
    TL_ASSIGN_OR_RETURN(value, MakeCall("datetime_operand", {value}));
  }
  const bool is_constant_list = std::ranges::all_of(items, IsConstant);
  for (ExpressionPtr& item : items) {
    if (!is_constant_list) MatchSignedness(value, item);
    if (IsPlainText(value)) CoerceNumberForText(item);
    if (IsText(value) && IsTime(item)) CastToText(item);
  }
  if (!std::ranges::all_of(items, IsText)) return OkStatus();
  if (std::ranges::all_of(items, IsPlainText)) CoerceNumberForText(value);
  if (IsTime(value) && (!IsColumn(value) || !std::ranges::all_of(items, IsConstant)))
    CastToText(value);
  if (IsTime(value)) {
    TL_RETURN_IF_ERROR(RoundTimeTexts(value, items));
    for (ExpressionPtr& item : items) {
      TL_ASSIGN_OR_RETURN(item, MakeCall("time_item", {item}));
    }
  }
  return std::ranges::all_of(items, IsConstant) ? ExpandYears(value, items) : OkStatus();
}

// CASE compares a JSON value as a number or as its text, with the quotes of a string.
Status CoerceCase(Operands arguments) {
  ExpressionPtr& value = arguments[0];
  bool has_number = false;
  bool has_other_type = false;
  for (size_t i = 1; i + 1 < arguments.size(); i += 2) {
    ExpressionPtr& item = arguments[i];
    MatchSignedness(value, item);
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

Status CheckArguments(std::string_view name, Operands arguments) {
  if (IsOneOf(name, {"bin", "conv", "oct"}) && IsTemporal(arguments[0])) {
    return MakeUnsupportedError(fmt::format("a date or time in {}()", name));
  }
  for (const ExpressionPtr& argument : arguments) {
    if (!IsTextChoice(argument)) continue;
    const ExpressionList& branches = argument->arguments();
    if ((IsOneOf(name, {"date_add", "date_sub"}) &&
         (std::ranges::any_of(branches, IsTime) || std::ranges::any_of(branches, IsDouble))) ||
        (IsOneOf(name, {"addtime", "subtime", "timediff"}) &&
         std::ranges::any_of(branches, IsTemporal))) {
      return MakeUnsupportedError(
          fmt::format("IF or CASE of a date or time and another type in {}()", name));
    }
  }
  if (std::ranges::any_of(arguments, HasDate)) {
    const auto is_fraction = [](const auto& item) {
      return IsNumber(item) && item->type().scale > 0;
    };
    if (name == "timediff" && std::ranges::any_of(arguments, IsNumber)) {
      return MakeUnsupportedError("TIMEDIFF() of a date and a number");
    }
    if (IsOneOf(name, {"greatest", "least"}) && std::ranges::any_of(arguments, is_fraction)) {
      return MakeUnsupportedError("GREATEST or LEAST of a date and a number with a fraction");
    }
  }
  if (name == "nullif" && IsNumber(arguments.front()) && IsTemporal(arguments.back())) {
    return MakeUnsupportedError("NULLIF() of a number and a date or time");
  }
  if (name == "strcmp" && std::ranges::any_of(arguments, IsConstant) &&
      std::ranges::any_of(arguments, [](const auto& argument) {
        return IsColumn(argument) &&
               (IsTemporal(argument) || argument->type().id == TypeId::kBigInt ||
                argument->type().id == TypeId::kYear);
      })) {
    return MakeUnsupportedError("STRCMP() of a constant and a BIGINT, date or time column");
  }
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
  if (IsOneOf(name, {"addtime", "subtime", "timediff"})) {
    std::ranges::transform(arguments, arguments.begin(), RemoveParameterCast);
  }
  if (arguments.empty() || !IsOneOf(name, {"nullif", "unix_timestamp"})) return;
  ExpressionPtr& first = arguments.front();
  const ExpressionPtr value = RemoveParameterCast(first);
  if (IsTemporal(first) && (IsText(value) || (IsNumber(value) && name != "nullif"))) first = value;
  // NULLIF returns its parameter with the collation that it derived.
  const ExpressionPtr& peer = arguments.back();
  if (first->kind() == ExpressionKind::kParameter && !DependsOnlyOnLiterals(first) &&
      IsText(first) && IsText(peer) && !IsConstant(peer) &&
      GetCollationInfo(first->type().collation).character_set ==
          GetCollationInfo(peer->type().collation).character_set) {
    first = MakeCast(first, DataType::Varchar(kLongTextLength, peer->type().collation));
  }
}

Status CoerceArguments(std::string_view name, Operands arguments) {
  if (arguments.empty()) return OkStatus();
  TL_RETURN_IF_ERROR(CheckArguments(name, arguments));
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
  // The operator converts the chosen branch to bits.
  if (name == "hex" && IsNumber(arguments[0]) && IsChoice(arguments[0])) {
    TL_ASSIGN_OR_RETURN(arguments[0], MakeCall("|", {arguments[0], MakeConstant(Value::Int(0))}));
  }
  if (name == "field" && std::ranges::none_of(arguments, IsNumber)) {
    for (ExpressionPtr& argument : arguments) {
      if (IsJson(argument) || IsTemporal(argument)) CastToText(argument);
    }
  }
  if (arguments.size() < 2) return OkStatus();
  if (name == "between" && arguments.size() == 3) return CoerceBetween(arguments);
  if (IsOneOf(name, {"addtime", "subtime", "timestamp"}) && HasDate(arguments[1])) {
    return MakeUnsupportedError("a date as the second argument of ADDTIME, SUBTIME or TIMESTAMP");
  }
  if (name == "in") return CoerceIn(arguments[0], arguments.subspan(1));
  if (name == "simple_case") return CoerceCase(arguments);
  if (!IsOneOf(name, {"nullif", "=", "<>", "<", "<=", ">", ">=", "<=>"})) return OkStatus();
  TL_RETURN_IF_ERROR(CoerceOperand(name, arguments[0], arguments[1]));
  // NULLIF returns its first argument, so that must keep its value.
  return name == "nullif" ? OkStatus() : CoerceOperand(name, arguments[1], arguments[0]);
}

}  // namespace

StatusOr<ExpressionPtr> MakeCoercedCall(std::string_view name, ExpressionList arguments) {
  const std::string lower_name = ToLowerAscii(name);
  const bool is_time_sum =
      IsOneOf(lower_name, {"addtime", "subtime"}) && !arguments.empty() && IsTime(arguments[0]);
  TL_RETURN_IF_ERROR(CheckParameterArguments(lower_name, arguments));
  CoerceParameters(lower_name, arguments);
  // Such a parameter is not NULL, even if its cast is.
  if (lower_name == "<=>" && std::ranges::any_of(arguments, [](const auto& item) {
        return RemoveParameterCast(item) != item;
      })) {
    TL_ASSIGN_OR_RETURN(ExpressionPtr is_equal, MakeCoercedCall("=", std::move(arguments)));
    return MakeCall("is_true", {std::move(is_equal)});
  }
  TL_RETURN_IF_ERROR(CoerceArguments(lower_name, arguments));
  if (IsFixedScaleComparison(lower_name, arguments)) {
    return MakeFixedScaleComparison(lower_name, std::move(arguments));
  }
  TL_ASSIGN_OR_RETURN(ExpressionPtr call, MakeCall(name, std::move(arguments)));
  if (lower_name == "nullif" && (IsTemporal(call) || call->type().id == TypeId::kYear))
    CastToText(call);
  if (is_time_sum && !IsTime(call)) {
    return MakeCall("parameter_time_sum",
                    {MakeCast(call, DataType::Temporal(TypeId::kTime, kMaxFractionalDigits))});
  }
  return call;
}

StatusOr<ExpressionPtr> MakeAutomaticValue(ExpressionPtr value, const DataType& column) {
  if (column.id != TypeId::kTimestamp || !value->IsCall("now")) return value;
  return MakeCall("statement_timestamp", value->arguments());
}

ExpressionPtr ConvertComputedTimestamp(ExpressionPtr operand) {
  return operand->kind() == ExpressionKind::kCall ? ConvertToLocalTime(operand)
                                                  : std::move(operand);
}

bool PrintsOwnDigits(const Expression& value) {
  const std::string_view name = value.GetFunctionName();
  if (value.type().id == TypeId::kBit)
    return IsOneOf(name, {"coalesce", "ifnull", "any_value", "greatest", "least"});
  return value.type().id == TypeId::kDecimal &&
         (value.kind() == ExpressionKind::kParameter ||
          IsOneOf(name, {"get_user_variable", "set_user_variable"}));
}

ExpressionPtr MakeCondition(ExpressionPtr value) {
  if (!IsJson(value)) return value;
  return MakeCall("<>", {value, MakeConstant(Value::Int(0))}).value_or(value);
}

}  // namespace twinleaf::expression
