#include "expression/operands/operand.h"

#include <algorithm>
#include <limits>

#include "base/errors.h"
#include "expression/call_cost.h"
#include "types/coercion.h"
#include "types/format.h"
#include "types/json.h"
#include "types/migrations/legacy_collations.h"
#include "types/utf8.h"

namespace twinleaf::expression {
namespace {

class ConversionNode final : public Expression {
 public:
  ConversionNode(Definition definition, Conversion conversion)
      : Expression(std::move(definition)), conversion_(conversion) {}

  const Value& Compute(RowView row, EvaluationContext& context, Value& scratch) const override {
    const Expression& operand = *arguments()[0];
    const Value& value = operand.Compute(row, context, scratch);
    if (conversion_ == Conversion::kJson &&
        (!operand.type().IsString() || operand.type().HasMembers())) {
      return context.Fail(MakeJsonTypeError(operand.type()));  // Also for NULL.
    }
    const bool is_local_date =
        value.kind() == ValueKind::kDate || value.kind() == ValueKind::kDateTime;
    if (value.is_null() || (conversion_ == Conversion::kDateTime && is_local_date &&
                            !value.GetDateTime().HasZeroPart()))
      return value;
    // MySQL saturates the text of a table's column, but wraps that of a merged derived table.
    if ((conversion_ == Conversion::kBits || conversion_ == Conversion::kInteger) &&
        operand.kind() == ExpressionKind::kColumn && operand.type().IsString() &&
        !operand.type().HasMembers() &&
        ConvertToInteger(value) > std::numeric_limits<int64_t>::max()) {
      return context.Fail(MakeUnsupportedError(
          "a text column with a number of 2^63 or more as an integer; use CAST(... AS UNSIGNED)"));
    }
    scratch = value;
    Status status = RunConversion(scratch, conversion_ == Conversion::kJson, context, [&] {
      ApplyConversion(operand.type(), conversion_, context, &scratch);
      return OkStatus();
    });
    return status.ok() ? scratch : context.Fail(std::move(status));
  }

 private:
  Conversion conversion_;
};

Status ConvertToComparableDecimal(const DataType& source, EvaluationContext& context,
                                  Value* value) {
  PrepareForNumericContext(source, context, value);
  if (value->kind() != ValueKind::kString) return OkStatus();
  NumberSyntax syntax{};
  const Decimal number = ParseDecimalPrefix(value->GetString(), &syntax);
  if (syntax != NumberSyntax::kComplete && !TrimWhitespace(value->GetString()).empty()) {
    TL_RETURN_IF_ERROR(context.Report(MakeTruncationError("DOUBLE", value->GetString())));
  }
  value->SetDecimal(number);
  return OkStatus();
}

Status ConvertToLocalDate(const DataType& source, Conversion conversion, EvaluationContext& context,
                          Value* value) {
  const std::optional<ParsedDateTime> parsed = ConvertToDateTime(*value, context);
  const bool is_comparison =
      conversion == Conversion::kComparableDateTime || conversion == Conversion::kDateLiteral;
  const bool is_refused_zero =
      parsed && parsed->value == DateTime() && source.IsString() && !context.allow_zero_dates;
  const bool is_allowed_by_mode = parsed && (source.IsTemporal() || context.Allows(parsed->value));
  const bool allows_zero_part = (is_comparison && (is_allowed_by_mode || source.IsNumeric())) ||
                                (conversion == Conversion::kDateFields && !is_refused_zero) ||
                                (conversion == Conversion::kCastDate && is_allowed_by_mode);
  const bool is_valid = parsed && (allows_zero_part || !parsed->value.HasZeroPart());
  if (!is_valid || parsed->has_trailing_text) {
    TL_RETURN_IF_ERROR(
        context.Report(MakeError(errors::kIncorrectValue, "Incorrect datetime value: '{:.128}'",
                                 FormatValue(*value, source))));
  }
  if (is_valid) {
    *value = parsed->has_time ? Value::FromDateTime(parsed->value) : Value::FromDate(parsed->value);
  } else {
    *value = is_comparison ? Value::FromDate({}) : Value::Null();
  }
  return OkStatus();
}

Status Convert(const DataType& source, Conversion conversion, EvaluationContext& context,
               Value* value) {
  switch (conversion) {
    case Conversion::kNone:
    case Conversion::kCollated:
      return OkStatus();
    case Conversion::kCollatedText:
    case Conversion::kText:
      value->SetString(FormatValue(*value, source, context.time_zone));
      return OkStatus();
    case Conversion::kInteger: {
      const bool is_unsigned = GetArithmeticType(source).is_unsigned && !source.IsFloatingPoint();
      TL_RETURN_IF_ERROR(CastValue(source, DataType::BigInt(is_unsigned), context, value));
      if (!value->is_null())
        value->SetInt(static_cast<int64_t>(
            std::min<Int128>(value->GetInt128(), std::numeric_limits<int64_t>::max())));
      return OkStatus();
    }
    case Conversion::kBits:
      TL_RETURN_IF_ERROR(CastValue(source, DataType::BigInt(), context, value));
      if (!value->is_null()) value->SetUint(value->GetUint());
      return OkStatus();
    case Conversion::kDouble:
      return CastValue(source, DataType::Double(), context, value);
    case Conversion::kNumber:
      if (GetArithmeticType(source).IsFloatingPoint())
        return CastValue(source, DataType::Double(), context, value);
      PrepareForNumericContext(source, context, value);
      return OkStatus();
    case Conversion::kComparableDecimal:
      return ConvertToComparableDecimal(source, context, value);
    case Conversion::kDateLiteral:
      if (const auto parsed = ParseDateTime(value->GetString());
          !context.strict && (!parsed || !context.Allows(parsed->value)))
        return MakeDateLiteralError(value->GetString());
      [[fallthrough]];
    case Conversion::kDateTime:
    case Conversion::kDateFields:
    case Conversion::kCastDate:
    case Conversion::kComparableDateTime:
      return ConvertToLocalDate(source, conversion, context, value);
    case Conversion::kTime:
      return CastValue(source, DataType::Temporal(TypeId::kTime, kMaxFractionalDigits), context,
                       value);
    case Conversion::kJson:
      if (source.IsBinaryString()) {
        return MakeError(errors::kInvalidJsonCharacterSet,
                         "Cannot create a JSON value from a string with CHARACTER SET 'binary'.");
      }
      if (source.IsString() && !source.HasMembers())
        return CastValue(source, DataType::Json(), context, value);
      return MakeJsonTypeError(source);
    case Conversion::kToJson: {
      // MySQL keeps five bits of the hours.
      if (value->kind() == ValueKind::kTime &&
          std::abs(value->GetInt()) >= 32 * kMicrosecondsPerHour) {
        return MakeUnsupportedError("a TIME of 32 hours or more in JSON");
      }
      // A decimal has the digits of its value, which can differ from the scale of its type.
      const DataType type = value->kind() == ValueKind::kDecimal ? GetLiteralType(*value) : source;
      TL_ASSIGN_OR_RETURN(*value, MakeJsonValue(ConvertToJson(*value, type, context.time_zone)));
      return OkStatus();
    }
  }
  return OkStatus();
}

// Replaces the conversion of a constant by its result, unless that warns or reads session state.
ExpressionPtr FoldConversion(ExpressionPtr conversion) {
  const Expression& operand = *conversion->arguments()[0];
  if (operand.kind() != ExpressionKind::kConstant) return conversion;
  const Value& input = operand.constant();
  if (input.kind() == ValueKind::kTimestamp || input.kind() == ValueKind::kTime) return conversion;
  if (input.kind() == ValueKind::kString) {
    const std::optional<ParsedDateTime> parsed = ParseDateTime(input.GetString());
    if (parsed && parsed->utc_offset_seconds) return conversion;
  }
  EvaluationContext context;
  Value scratch;
  const Value& result = conversion->Compute({}, context, scratch);
  return context.error.ok() && context.warnings.count() == 0 ? MakeConstant(result) : conversion;
}

std::string_view GetCoercibilityName(Coercibility coercibility) {
  static constexpr std::string_view kNames[] = {"EXPLICIT",  "NONE",    "IMPLICIT", "SYSCONST",
                                                "COERCIBLE", "NUMERIC", "IGNORABLE"};
  return kNames[static_cast<size_t>(coercibility)];
}

}  // namespace

DataType GetArithmeticType(const DataType& type) {
  DataType result = DataType::Double();
  if (type.IsInteger() || type.IsHexLiteral() || (type.IsTemporal() && type.scale == 0)) {
    result = DataType::BigInt(type.is_unsigned);
  } else if (type.id == TypeId::kDecimal || type.IsTemporal()) {
    result = DataType::Numeric(GetNumericPrecision(type), type.scale);
  } else if (type.IsFloatingPoint() || type.id == TypeId::kNull) {
    result.scale = type.scale;
  }
  return result.WithNullable(type.nullable);
}

Status MakeDateLiteralError(std::string_view text) {
  return MakeError(errors::kIncorrectLiteral, "Incorrect DATETIME value: '{:.128}'", text);
}

Status MakeJsonTypeError(const DataType& source) {
  return MakeError(errors::kInvalidJsonType,
                   "Invalid data type {} for JSON data; a JSON string or JSON type is required.",
                   GetTypeName(source));
}

bool NeedsConversion(const DataType& source, Conversion conversion) {
  if (source.id == TypeId::kNull) return false;
  switch (conversion) {
    case Conversion::kNone:
    case Conversion::kCollated:
      return false;
    case Conversion::kCollatedText:
    case Conversion::kText:
      return !source.IsString();
    case Conversion::kInteger:
      return GetValueKind(source) != ValueKind::kInt;
    case Conversion::kBits:
      return GetValueKind(source) != ValueKind::kUint;
    case Conversion::kDouble:
      return !source.IsFloatingPoint();
    case Conversion::kNumber:
    case Conversion::kComparableDecimal:
      return !source.IsNumeric();
    case Conversion::kDateTime:
    case Conversion::kDateLiteral:
      return true;
    case Conversion::kDateFields:
    case Conversion::kCastDate:
    case Conversion::kComparableDateTime:
      return source.id != TypeId::kDate && source.id != TypeId::kDateTime;
    case Conversion::kTime:
      return source.id != TypeId::kTime;
    case Conversion::kJson:
    case Conversion::kToJson:
      return source.id != TypeId::kJson;
  }
  return true;
}

void ApplyConversion(const DataType& source, Conversion conversion, EvaluationContext& context,
                     Value* value) {
  if (Status status = Convert(source, conversion, context, value); !status.ok())
    *value = context.Fail(std::move(status));
}

ExpressionPtr MakeOperand(const ExpressionPtr& operand, Conversion conversion) {
  if (!NeedsConversion(operand->type(), conversion)) return operand;
  if (ExpressionPtr converted = MakeFunctionSpecificOperand(operand, conversion)) return converted;
  return FoldConversion(std::make_shared<ConversionNode>(
      Expression::Definition{.kind = ExpressionKind::kCast, .arguments = {operand}}, conversion));
}

ExpressionPtr MakeWidenedOperand(const ExpressionPtr& operand, const DataType& merged) {
  const DataType& source = operand->type();
  if (merged.IsString()) return MakeOperand(operand, Conversion::kText);
  // A value keeps its digits until it is output: a decimal those of its own scale, and an integer
  // those of a DOUBLE.
  DataType target = merged;
  if (target.id == TypeId::kDecimal) target.scale = source.scale;
  if (target.id == TypeId::kFloat) target.id = TypeId::kDouble;
  const bool has_same_kind = GetValueKind(source) == GetValueKind(target);
  if (source.id == TypeId::kNull || has_same_kind) return operand;
  return FoldConversion(MakeCast(operand, target));
}

DerivedCollation GetDerivedCollation(const Expression& expression) {
  const DataType& type = expression.type();
  if (type.IsString()) return {type.collation, expression.coercibility()};
  if (type.id == TypeId::kJson) return {Collation::kUtf8mb4Bin, Coercibility::kImplicit};
  if (type.id == TypeId::kBit && !PrintsOwnDigits(expression))
    return {Collation::kBinary, Coercibility::kImplicit};
  return {kDefaultCollation,
          type.id == TypeId::kNull ? Coercibility::kNull : Coercibility::kNumeric};
}

DerivedCollation CombineCollations(DerivedCollation left, DerivedCollation right,
                                   std::string_view operation) {
  if (left.coercibility != right.coercibility)
    return left.coercibility < right.coercibility ? left : right;
  if (left.collation == right.collation || left.collation == Collation::kBinary) return left;
  if (right.collation == Collation::kBinary) return right;
  // A legacy collation prevails, so that its column's index stays usable.
  if (IsLegacyVersionOf(left.collation, right.collation)) return left;
  if (IsLegacyVersionOf(right.collation, left.collation)) return right;
  const CollationInfo& left_info = GetCollationInfo(left.collation);
  const CollationInfo& right_info = GetCollationInfo(right.collation);
  if (left_info.character_set != right_info.character_set)
    return left_info.character_set > right_info.character_set ? left : right;
  const bool is_left_binary = IsBinaryCollation(left.collation);
  if (left.coercibility != Coercibility::kExplicit &&
      is_left_binary != IsBinaryCollation(right.collation)) {
    return is_left_binary ? left : right;
  }
  return {GetBinaryCollation(left.collation), left.coercibility,
          MakeError(errors::kIllegalCollationMix,
                    "Illegal mix of collations ({0},{2}) and ({1},{2}) for operation '{3}'",
                    left_info.name, right_info.name, GetCoercibilityName(left.coercibility),
                    operation)};
}

ErrorCode GetCollationErrorCode(size_t operand_count) {
  if (operand_count <= 2) return errors::kIllegalCollationMix;
  return operand_count == 3 ? errors::kIllegalCollationTriple : errors::kIllegalCollationList;
}

DerivedCollation DeriveCollation(std::span<const ExpressionPtr> operands,
                                 std::string_view operation) {
  DerivedCollation derived;
  for (const ExpressionPtr& operand : operands) {
    derived = CombineCollations(derived, GetDerivedCollation(*operand), operation);
  }
  if (!derived.conflict.ok() && operands.size() > 2) {
    derived.conflict =
        MakeErrorFromText(GetCollationErrorCode(operands.size()), GetMessage(derived.conflict));
  }
  if (derived.collation != Collation::kBinary) {
    derived.coercibility = std::min(derived.coercibility, Coercibility::kNumeric);
  }
  return derived;
}

int GetFractionalDigits(const Expression& operand, bool needs_date) {
  const DataType& type = operand.type();
  if (!type.IsString() && type.id != TypeId::kJson)
    return std::min<int>(type.scale, kMaxFractionalDigits);
  if (const Value value = EvaluateShortConstant(operand); !value.is_null()) {
    const std::string_view text = value.GetString();
    const std::optional<ParsedDateTime> date = ParseDateTime(text);
    const std::optional<ParsedTime> time = ParseTime(text);
    if (date || (time && !needs_date))
      return std::max(date ? date->fractional_digits : 0, time ? time->fractional_digits : 0);
  }
  return kMaxFractionalDigits;
}

std::optional<int64_t> GetConstantInteger(const Expression& expression) {
  const Value value = EvaluateShortConstant(expression);
  if (value.is_null()) return std::nullopt;
  constexpr Int128 kLimit = std::numeric_limits<int64_t>::max();
  return static_cast<int64_t>(std::clamp(ConvertToInteger(value), -kLimit, kLimit));
}

ExpressionPtr RemoveParameterCast(const ExpressionPtr& operand) {
  if (!operand->IsCall(FunctionId::kParameterCast) ||
      operand->arguments()[0]->kind() != ExpressionKind::kCast)
    return operand;
  return operand->arguments()[0]->arguments()[0];
}

}  // namespace twinleaf::expression
