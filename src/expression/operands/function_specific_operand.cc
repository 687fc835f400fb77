// Implements MakeFunctionSpecificOperand() and PrintsOwnDigits() of operand.h.

#include <algorithm>
#include <cmath>
#include <functional>
#include <limits>
#include <utility>

#include "base/errors.h"
#include "expression/function.h"
#include "expression/operands/operand.h"
#include "expression/operands/operand_traits.h"
#include "types/coercion.h"
#include "types/format.h"

namespace twinleaf::expression {
namespace {

using enum Conversion;

// The longest text of a DOUBLE in a string function.
constexpr size_t kComputedDoubleWidth = 22;
constexpr size_t kDoubleColumnWidth = 24;

// Applies a function to the non-NULL values of its operand.
class TransformNode final : public Expression {
 public:
  using Transform = std::function<void(EvaluationContext&, Value*)>;

  TransformNode(const ExpressionPtr& operand, Transform transform)
      : Expression({.kind = ExpressionKind::kCast, .arguments = {operand}}),
        transform_(std::move(transform)) {}

  const Value& Compute(RowView row, EvaluationContext& context, Value& scratch) const override {
    scratch = arguments()[0]->Compute(row, context, scratch);
    if (!scratch.is_null()) transform_(context, &scratch);
    return scratch;
  }

 private:
  Transform transform_;
};

ExpressionPtr MakeDoubleText(const ExpressionPtr& operand) {
  const size_t width =
      operand->kind() == ExpressionKind::kColumn ? kDoubleColumnWidth : kComputedDoubleWidth;
  return std::make_shared<TransformNode>(operand, [width](EvaluationContext&, Value* value) {
    value->SetString(FormatDouble(value->GetDouble(), width));
  });
}

// `operand` gives a date or a time in canonical text.
ExpressionPtr ConvertTemporalText(const ExpressionPtr& operand, Conversion conversion) {
  return std::make_shared<TransformNode>(
      operand, [conversion](EvaluationContext& context, Value* value) {
        const bool has_date = value->GetString().find('-', 1) != std::string_view::npos;
        ApplyConversion(DataType::Text(), has_date ? kDateFields : kTime, context, value);
        if (!value->is_null()) ApplyConversion(GetLiteralType(*value), conversion, context, value);
      });
}

bool ReturnsArgument(const Expression& operand) {
  return operand.IsCall(kBranchingFunctions | kCoalescingFunctions | kExtremeFunctions |
                        FunctionSet{FunctionId::kNullif});
}

bool HasArgumentOfType(const Expression& call, TypeId id) {
  return std::ranges::any_of(call.arguments(), [id](const ExpressionPtr& item) {
    return RemoveParameterCast(item)->type().id == id;
  });
}

// An IF or CASE that is no integer gives the 64 bits of its branch, which count as signed.
ExpressionPtr ConvertBranchesToInteger(const ExpressionPtr& operand, Conversion conversion) {
  ExpressionPtr bits = ConvertBranches(*operand, kBits);
  if (operand->IsCall(FunctionId::kNullif) && operand->type().IsNumeric() &&
      ConvertBranchesToInteger(operand->arguments()[0], kBits) != nullptr) {
    return std::make_shared<TransformNode>(
        operand, [type = operand->type(), conversion](EvaluationContext& context, Value* value) {
          if (ConvertToInteger(*value) > std::numeric_limits<int64_t>::max()) {
            *value = context.Fail(MakeUnsupportedError(
                "NULLIF() of an IF or CASE that gives 2^63 or more as an integer"));
          } else {
            ApplyConversion(type, conversion, context, value);
          }
        });
  }
  if (bits == nullptr || conversion == kBits) return bits;
  return std::make_shared<TransformNode>(
      bits, [](EvaluationContext&, Value* value) { value->SetInt(value->GetInt()); });
}

// ELT passes a conversion to DOUBLE or to an integer on to the chosen argument, as CASE does.
ExpressionPtr ConvertElements(const ExpressionList& arguments, Conversion conversion) {
  ExpressionList case_arguments = {MakeCast(arguments[0], DataType::BigInt())};
  for (size_t i = 1; i < arguments.size(); ++i) {
    case_arguments.push_back(MakeConstant(Value::Uint(i)));
    case_arguments.push_back(arguments[i]);
  }
  const StatusOr<ExpressionPtr> choice =
      MakeCall(FunctionId::kSimpleCase, std::move(case_arguments));
  if (!choice.ok()) return nullptr;
  return conversion == kDouble ? ConvertBranches(**choice, kDouble)
                               : ConvertBranchesToInteger(*choice, conversion);
}

// Converts the `value` of a parameter directly, not through its derived `type`.
ExpressionPtr ConvertUncastParameter(const ExpressionPtr& value, const DataType& type,
                                     Conversion conversion) {
  if (conversion != kNumber && conversion != kComparableDecimal)
    return MakeOperand(value, conversion);
  if (!type.IsTemporal()) return nullptr;
  const bool is_exact = !IsDouble(value);
  return is_exact && type.scale > 0 ? MakeOperand(value, conversion)
                                    : MakeCast(value, GetArithmeticType(type));
}

ExpressionPtr ConvertCall(FunctionId function, ExpressionList arguments, Conversion conversion) {
  const StatusOr<ExpressionPtr> call = MakeCall(function, std::move(arguments));
  return call.ok() ? MakeOperand(*call, conversion) : nullptr;
}

// As a number, GREATEST or LEAST of mixed types compares dates if one is a date, and else numbers.
ExpressionPtr ConvertTemporalExtreme(const Expression& call, Conversion conversion) {
  DataType date_type;
  for (const ExpressionPtr& argument : call.arguments()) {
    if (HasDate(argument)) date_type = MergeTypes(date_type, argument->type());
  }
  ExpressionList numbers = call.arguments();
  for (ExpressionPtr& number : numbers) {
    if (date_type.HasDate())
      number = MakeCall(FunctionId::kDatetimeOperand, {number}).value_or(number);
    if (date_type.id == TypeId::kDate) number = MakeCast(number, date_type);
    number = MakeCast(number, DataType::Double());
  }
  return ConvertCall(call.function_id(), std::move(numbers), conversion);
}

// A TIME parameter gets the zero date, where any other TIME gets the current one.
ExpressionPtr ConvertTimeParameterToDate(const ExpressionPtr& parameter, Conversion conversion) {
  return std::make_shared<TransformNode>(
      parameter, [conversion](EvaluationContext& context, Value* value) {
        if (conversion == kDateTime) {
          *value = context.Fail(MakeUnsupportedError(kTimeParameterAsDate));
          return;
        }
        DateTime date = *DateTime::FromEpochMicroseconds(
            std::min(std::abs(value->GetInt()), kMicrosecondsPerDay - 1));
        date.year = date.month = date.day = 0;
        *value = Value::FromDateTime(date);
      });
}

ExpressionPtr MakeNumericOperand(const ExpressionPtr& operand, Conversion conversion) {
  const ExpressionList& arguments = operand->arguments();
  if (operand->IsCall(FunctionId::kQuotient) && conversion == kDouble)
    return MakeOperand(arguments[0], kDouble);
  if (operand->IsCall(FunctionId::kElt) && conversion != kComparableDecimal)
    return ConvertElements(arguments, conversion);
  if (operand->IsCall(FunctionId::kUnixTimestamp) && !operand->type().IsInteger() &&
      (conversion == kInteger || conversion == kBits)) {
    return MakeOperand(*MakeCall(FunctionId::kFloor, {operand}), conversion);
  }
  if (operand->IsCall(FunctionId::kDayname))
    return MakeOperand(*MakeCall(FunctionId::kWeekday, arguments), conversion);
  if (operand->IsCall(FunctionId::kNullif) && arguments[0]->type().HasMembers()) {
    return std::make_shared<TransformNode>(operand, [type = arguments[0]->type(), conversion](
                                                        EvaluationContext& context, Value* value) {
      ApplyConversion(type, conversion, context, value);
    });
  }
  if (operand->IsCall(kExtremeFunctions) && operand->type().IsString() &&
      std::ranges::any_of(arguments, IsTemporal)) {
    return ConvertTemporalExtreme(*operand, conversion);
  }
  if (operand->IsCall(kCoalescingFunctions) && operand->type().id == TypeId::kDateTime &&
      HasArgumentOfType(*operand, TypeId::kDate) && conversion != kInteger && conversion != kBits &&
      (conversion != kNumber || operand->type().scale > 0)) {
    // Unless it is read as an integer, a DATE keeps its eight digits.
    ExpressionList numbers;
    for (const ExpressionPtr& argument : arguments) {
      const ExpressionPtr value = RemoveParameterCast(argument);
      numbers.push_back(
          MakeCast(value->type().id == TypeId::kDate ? value : MakeCast(argument, operand->type()),
                   GetArithmeticType(operand->type())));
    }
    return ConvertCall(operand->function_id(), std::move(numbers), conversion);
  }
  return nullptr;
}

// `conversion` is kBits or kInteger.
ExpressionPtr MakeIntegerOperand(const ExpressionPtr& operand, Conversion conversion) {
  const DataType& type = operand->type();
  const bool is_cast = operand->kind() == ExpressionKind::kCast;
  if ((!is_cast && operand->kind() != ExpressionKind::kCall) || type.IsInteger() || IsJson(operand))
    return nullptr;
  if (ExpressionPtr bits = ConvertBranchesToInteger(operand, conversion)) return bits;
  // Such a sum rounds its digits, not its time: 10:00:59.9 gives 100060.
  if (type.IsTemporal() && type.scale > 0 && IsTemporalSum(operand))
    return MakeOperand(MakeCast(operand, GetArithmeticType(type)), conversion);
  if (!type.IsFloatingPoint() || operand->IsCall({FunctionId::kNullif, FunctionId::kGetUserVariable,
                                                  FunctionId::kSetUserVariable})) {
    return nullptr;
  }
  // A computed DOUBLE overflows where a column saturates. A cast truncates where others round.
  return std::make_shared<TransformNode>(operand, [is_cast, conversion](EvaluationContext& context,
                                                                        Value* value) {
    const double number = value->GetDouble();
    if (number < -0x1p63 || number >= 0x1p63) {
      *value = context.Fail(MakeError(
          errors::kResultOutOfRange, "BIGINT value is out of range in '{}'", FormatDouble(number)));
      return;
    }
    if (is_cast) value->SetDouble(std::trunc(number));
    ApplyConversion(DataType::Double(), conversion, context, value);
  });
}

}  // namespace

ExpressionPtr MakeFunctionSpecificOperand(const ExpressionPtr& operand, Conversion conversion) {
  const DataType& type = operand->type();
  if (conversion == kNumber && type.IsString()) conversion = kDouble;
  if (conversion == kCollatedText) conversion = kText;
  if (const ExpressionPtr value = RemoveParameterCast(operand); value != operand) {
    if (ExpressionPtr converted = ConvertUncastParameter(value, type, conversion)) return converted;
  }
  if (conversion == kText) {
    // ADDTIME of a parameter is a TIME, but its text keeps the parameter's date.
    if (operand->IsCall(FunctionId::kParameterTimeSum) &&
        operand->arguments()[0]->kind() == ExpressionKind::kCast) {
      return MakeOperand(operand->arguments()[0]->arguments()[0], kText);
    }
    if (ChoosesUnparsedJson(*operand)) {
      ExpressionList arguments = operand->arguments();
      for (ExpressionPtr& argument : arguments) {
        if (IsJson(argument)) argument = RemoveParameterCast(argument);
      }
      return ConvertCall(operand->function_id(), std::move(arguments), kText);
    }
    if (ExpressionPtr text = RetypeVariable(*operand, DataType::Text())) return text;
    // These print all digits of a FLOAT.
    if (type.id == TypeId::kFloat && type.scale >= kFloatingScale &&
        operand->IsCall(kCoalescingFunctions | kExtremeFunctions)) {
      return MakeOperand(MakeCast(operand, DataType::Double()), kText);
    }
    if (PrintsOwnDigits(*operand)) {
      return std::make_shared<TransformNode>(operand, [](EvaluationContext&, Value* value) {
        value->SetString(ConvertToDecimal(*value).ToString());
      });
    }
    if (type.IsNumeric()) {
      if (ExpressionPtr branches = ConvertBranches(*operand, kText)) return branches;
    }
    const bool is_double = type.id == TypeId::kDouble && type.scale == kFloatingScale;
    return is_double ? MakeDoubleText(operand) : nullptr;
  }
  // JSON records the type of a cast to BINARY(n) as VARBINARY.
  if (conversion == kToJson && operand->kind() == ExpressionKind::kCast &&
      type.id == TypeId::kChar) {
    return MakeOperand(MakeCast(operand, DataType::Varchar(kLongTextLength, type.collation)),
                       kToJson);
  }
  // Only a predicate itself gives true or false in JSON.
  if (conversion == kToJson && type.WithNullable(true) == DataType::Boolean() &&
      ReturnsArgument(*operand)) {
    return MakeOperand(MakeCast(operand, DataType::BigInt()), kToJson);
  }
  const bool is_to_number = conversion == kDouble || conversion == kInteger ||
                            conversion == kBits || conversion == kComparableDecimal ||
                            (conversion == kNumber && ReturnsArgument(*operand));
  const bool is_to_temporal = conversion == kDateTime || conversion == kDateFields ||
                              conversion == kCastDate || conversion == kTime ||
                              conversion == kComparableDateTime;
  if (is_to_temporal && conversion != kTime && IsTime(operand) && IsPreparedParameter(operand))
    return ConvertTimeParameterToDate(operand, conversion);
  // MakeCoercedCall() makes NULLIF of a date or time a text, but it keeps its value.
  if (operand->kind() == ExpressionKind::kCast && type.IsString() && is_to_number &&
      operand->arguments()[0]->IsCall(FunctionId::kNullif) &&
      operand->arguments()[0]->type().IsTemporal()) {
    return MakeOperand(operand->arguments()[0], conversion);
  }
  if (conversion == kBits || conversion == kInteger) {
    if (ExpressionPtr integer = MakeIntegerOperand(operand, conversion)) return integer;
  }
  if (operand->kind() != ExpressionKind::kCall || (!is_to_number && !is_to_temporal))
    return nullptr;
  if (type.IsString() || (type.IsTemporal() && (is_to_number || conversion == kTime)) ||
      (type.IsNumeric() && is_to_temporal && HasArgumentOfType(*operand, TypeId::kVarchar))) {
    if (ExpressionPtr branches = ConvertBranches(*operand, conversion)) return branches;
  }
  if (type.IsString() && IsTemporalSum(operand)) return ConvertTemporalText(operand, conversion);
  return is_to_number ? MakeNumericOperand(operand, conversion) : nullptr;
}

ExpressionPtr RetypeVariable(const Expression& operand, const DataType& type) {
  if (!operand.IsCall(FunctionId::kGetUserVariable) || !operand.type().IsNumeric() ||
      operand.type().IsFloatingPoint()) {
    return nullptr;
  }
  return MakeCall(FunctionId::kGetUserVariable,
                  {operand.arguments()[0], MakeConstant(GetZeroValue(type), type)})
      .value_or(nullptr);
}

bool ChoosesUnparsedJson(const Expression& value) {
  return value.type().id == TypeId::kJson && ReturnsArgument(value) &&
         std::ranges::any_of(value.arguments(), [](const ExpressionPtr& argument) {
           return IsJson(argument) && IsText(RemoveParameterCast(argument));
         });
}

bool PrintsOwnDigits(const Expression& value) {
  if (value.IsCall(FunctionId::kNullif) && value.type().id == TypeId::kDecimal) {
    // A deeper choice can return a quotient, whose extra digits must not show.
    const ExpressionPtr& first = value.arguments()[0];
    return PrintsOwnDigits(*first) ||
           (IsChoice(first) && (value.type().scale == kMaxDecimalScale || first->depth() == 2));
  }
  if (value.type().id == TypeId::kBit)
    return value.IsCall(kCoalescingFunctions | kExtremeFunctions |
                        FunctionSet{FunctionId::kAnyValue});
  return value.type().id == TypeId::kDecimal &&
         (value.kind() == ExpressionKind::kParameter ||
          value.IsCall({FunctionId::kGetUserVariable, FunctionId::kSetUserVariable}));
}

}  // namespace twinleaf::expression
