// Rounding and real-valued functions.

#include <xxhash.h>

#include <algorithm>
#include <cmath>
#include <numbers>

#include "base/errors.h"
#include "expression/function.h"
#include "expression/functions/number_locales.h"
#include "types/comparison.h"
#include "types/format.h"
#include "types/utf8.h"

namespace twinleaf::expression {
namespace {

Value MakeReal(const Invocation& call, double number) {
  return std::isfinite(number) ? Value::Double(number) : call.Fail(MakeOverflowError(call.node));
}

// Returns `number` in the result type of `call`, which is an integer or a DECIMAL.
Value MakeExact(const Invocation& call, const Decimal& number) {
  if (!call.node.type().IsInteger()) return Value::FromDecimal(number);
  Value result;
  return StoreInteger(number.ToInteger(), call.node, call.context, result);
}

// For functions that are NULL outside their domain.
template <double (*Operation)(double)>
Value ApplyReal(const Invocation& call) {
  const double result = Operation(call.GetDouble(0));
  return std::isnan(result) ? Value::Null() : MakeReal(call, result);
}

double GetCotangent(double angle) { return 1 / std::tan(angle); }
double ConvertToDegrees(double radians) { return radians * (180 / std::numbers::pi); }
double ConvertToRadians(double degrees) { return degrees * (std::numbers::pi / 180); }

template <double (*Logarithm)(double)>
Value ApplyLogarithm(const Invocation& call) {
  const double number = call.GetDouble(call.size() - 1);
  const bool has_base = call.size() > 1;
  if (number <= 0 || (has_base && (call.GetDouble(0) <= 0 || call.GetDouble(0) == 1))) {
    return call.Report(MakeError(errors::kInvalidLogarithm, "Invalid argument for logarithm"));
  }
  return Value::Double(has_base ? Logarithm(number) / Logarithm(call.GetDouble(0))
                                : Logarithm(number));
}

Value RaiseToPower(const Invocation& call) {
  return MakeReal(call, std::pow(call.GetDouble(0), call.GetDouble(1)));
}

Value GetArcTangent(const Invocation& call) {
  return Value::Double(call.size() == 1 ? std::atan(call.GetDouble(0))
                                        : std::atan2(call.GetDouble(0), call.GetDouble(1)));
}

DataType InferArithmetic(const TypeInput& input) { return GetArithmeticType(input.GetType(0)); }

Value GetAbsolute(const Invocation& call) {
  const Value& number = call.arguments[0];
  if (number.kind() == ValueKind::kDouble) return Value::Double(std::abs(number.GetDouble()));
  const Decimal exact = ConvertToDecimal(number);
  return MakeExact(call, exact.is_negative() ? -exact : exact);
}

// Formats a decimal without padding it to the scale of its type.
Value FormatUnpadded(const Invocation& call) {
  const Decimal number = ConvertToDecimal(call.arguments[0]);
  // MySQL keeps as many digits of a quotient as fit the lengths that it infers.
  if (number.scale() > call.GetType(0).scale) {
    return call.Fail(MakeUnsupportedError("a quotient or AVG in a UNION with text; apply ROUND()"));
  }
  return Value::String(number.ToString());
}

// quotient(value, sample) has the type of `sample`, and the digits of `value` that `/` would keep.
Value TruncateQuotient(const Invocation& call) {
  const int scale = RoundToWords(call.node.type().scale);
  return Value::FromDecimal(
      ConvertToDecimal(call.arguments[0]).Rescale(scale, Rounding::kTruncate));
}

DataType InferQuotient(const TypeInput& input) {
  return DataType::Numeric(GetNumericPrecision(input.GetType(1)), input.GetType(1).scale);
}

DataType InferWholeNumber(const TypeInput& input) {
  DataType type = InferArithmetic(input);
  if (type.IsFloatingPoint()) return DataType::Double();
  const int digit_count = static_cast<int>(type.length) - type.scale + (type.scale == 0 ? 0 : 1);
  if (type.IsInteger()) return type;
  return digit_count < 19 ? DataType::BigInt() : DataType::Numeric(digit_count, 0);
}

double RoundDouble(double number, Rounding rounding) {
  switch (rounding) {
    case Rounding::kFloor:
      return std::floor(number);
    case Rounding::kCeiling:
      return std::ceil(number);
    case Rounding::kTruncate:
      return std::trunc(number);
    default:
      return std::rint(number);
  }
}

double RoundDouble(double number, int digits, Rounding rounding) {
  const double factor = std::pow(10.0, std::abs(digits));
  if (digits < 0) return std::isinf(factor) ? 0 : RoundDouble(number / factor, rounding) * factor;
  return std::isfinite(number * factor) ? RoundDouble(number * factor, rounding) / factor : number;
}

DataType InferRounded(const TypeInput& input) {
  const DataType type = InferArithmetic(input);
  if (type.id != TypeId::kDecimal) return type.IsInteger() ? type : DataType::Double();
  const int64_t digits = input.arguments.size() == 1
                             ? 0
                             : GetConstantInteger(*input.arguments[1]).value_or(type.scale);
  const auto scale = static_cast<int>(std::clamp<int64_t>(digits, 0, type.scale));
  return DataType::Numeric(
      static_cast<int>(type.length) - type.scale + scale + (digits < type.scale ? 1 : 0), scale);
}

template <Rounding Mode>
Value Round(const Invocation& call) {
  const Value& number = call.arguments[0];
  const auto digits =
      static_cast<int>(call.size() == 1 ? 0 : std::clamp<int64_t>(call.GetInt(1), -400, 400));
  if (number.kind() == ValueKind::kDouble)
    return MakeReal(call, RoundDouble(number.GetDouble(), digits, Mode));
  const int scale = call.node.type().scale;
  return MakeExact(call, ConvertToDecimal(number).Rescale(std::min(digits, scale), Mode));
}

const NumberStyle& GetNumberStyle(const Invocation& call) {
  if (call.size() <= 2) return kNumberStyles[0];
  const std::string_view locale = call.arguments[2].is_null() ? "NULL" : call.GetString(2);
  const std::string key = " " + ToLowerAscii(locale) + " ";
  for (const NumberStyle& style : kNumberStyles) {
    if (style.locales.find(key) != std::string_view::npos) return style;
  }
  call.context.warnings.Add(MakeError(errors::kUnknownLocale, "Unknown locale: '{:.64}'", locale));
  return kNumberStyles[0];
}

Value FormatNumber(const Invocation& call) {
  if (call.arguments[0].is_null() || call.arguments[1].is_null()) return Value::Null();
  const NumberStyle& style = GetNumberStyle(call);
  const Value& number = call.arguments[0];
  const auto digits = static_cast<int>(std::clamp<int64_t>(call.GetInt(1), 0, kMaxDecimalScale));
  DataType double_type = DataType::Double();
  double_type.scale = digits;
  std::string text =
      number.kind() == ValueKind::kDouble
          ? FormatValue(Value::Double(RoundDouble(number.GetDouble(), digits, Rounding::kHalfUp)),
                        double_type)
          : ConvertToDecimal(number).Rescale(digits).ToString();
  const size_t first_digit = text.starts_with('-') ? 1 : 0;
  size_t end = std::min(text.find('.'), text.size());
  if (end < text.size()) text[end] = style.decimal_point;
  for (size_t size = 3; end > first_digit + size; size = style.higher_group_size) {
    end -= size;
    text.insert(end, style.group_separator);
  }
  return Value::String(text);
}

Value DrawUniform(const Invocation& call) {
  return Value::Double(static_cast<double>(DrawRandom(call.context) >> 11) * 0x1p-53);
}

StatusOr<ExpressionPtr> BindRandom(Expression::Definition definition) {
  // The sequence of a seed would depend on how rows are spread over partitions.
  if (!definition.arguments.empty()) return MakeUnsupportedError("RAND() with a seed");
  return BindKernel(std::move(definition), InferDouble, DrawUniform);
}

DataType InferPi(const TypeInput& /*input*/) {
  DataType type = DataType::Double();
  type.scale = 6;
  return type;
}

constexpr Function kMathFunctions[] = {
    {FunctionId::kAbs, "abs", "n", InferArithmetic, GetAbsolute, Function::kNeverNull},
    {FunctionId::kSign, "sign", "n", InferInteger,
     [](const Invocation& call) {
       return Value::Int(std::clamp(CompareNumbers(call.arguments[0], Value::Int(0)), -1, 1));
     },
     Function::kNeverNull},
    {FunctionId::kFloor, "floor", "n", InferWholeNumber, Round<Rounding::kFloor>,
     Function::kNeverNull},
    {FunctionId::kCeiling, "ceiling ceil", "n", InferWholeNumber, Round<Rounding::kCeiling>,
     Function::kNeverNull},
    {FunctionId::kRound, "round", "n|i", InferRounded, Round<Rounding::kHalfUp>,
     Function::kNeverNull},
    {FunctionId::kTruncate, "truncate", "ni", InferRounded, Round<Rounding::kTruncate>,
     Function::kNeverNull},
    {FunctionId::kQuotient, "quotient", "nv", InferQuotient, TruncateQuotient,
     Function::kNeverNull},
    {FunctionId::kUnpaddedText, "unpadded_text", "n", InferVarchar<kMaxDecimalPrecision * 2>,
     FormatUnpadded, Function::kNeverNull},
    {FunctionId::kFormat, "format", "ni|x", InferVarchar<448>, FormatNumber,
     Function::kAcceptsNull},
    {FunctionId::kSqrt, "sqrt", "f", InferDouble, ApplyReal<std::sqrt>},
    {FunctionId::kExp, "exp", "f", InferDouble, ApplyReal<std::exp>},
    {FunctionId::kPow, "pow power", "ff", InferDouble, RaiseToPower},
    {FunctionId::kLn, "ln", "f", InferDouble, ApplyLogarithm<std::log>},
    {FunctionId::kLog, "log", "f|f", InferDouble, ApplyLogarithm<std::log>},
    {FunctionId::kLog2, "log2", "f", InferDouble, ApplyLogarithm<std::log2>},
    {FunctionId::kLog10, "log10", "f", InferDouble, ApplyLogarithm<std::log10>},
    {FunctionId::kSin, "sin", "f", InferDouble, ApplyReal<std::sin>},
    {FunctionId::kCos, "cos", "f", InferDouble, ApplyReal<std::cos>},
    {FunctionId::kTan, "tan", "f", InferDouble, ApplyReal<std::tan>},
    {FunctionId::kCot, "cot", "f", InferDouble, ApplyReal<GetCotangent>},
    {FunctionId::kAsin, "asin", "f", InferDouble, ApplyReal<std::asin>},
    {FunctionId::kAcos, "acos", "f", InferDouble, ApplyReal<std::acos>},
    {FunctionId::kAtan, "atan atan2", "f|f", InferDouble, GetArcTangent},
    {FunctionId::kDegrees, "degrees", "f", InferDouble, ApplyReal<ConvertToDegrees>,
     Function::kNeverNull},
    {FunctionId::kRadians, "radians", "f", InferDouble, ApplyReal<ConvertToRadians>,
     Function::kNeverNull},
    {FunctionId::kPi, "pi", "", InferPi,
     [](const Invocation& /*call*/) { return Value::Double(std::numbers::pi); },
     Function::kNeverNull},
    {FunctionId::kRand, "rand", "|v", BindRandom, kVolatile | Function::kNeverNull},
};

}  // namespace

uint64_t DrawRandom(EvaluationContext& context) {
  // Hashing the whole state keeps the sequences of nearby seeds apart.
  const uint64_t previous = context.random_state;
  context.random_state = XXH3_64bits(&previous, sizeof(previous));
  return context.random_state;
}

std::span<const Function> GetMathFunctions() { return kMathFunctions; }

}  // namespace twinleaf::expression
