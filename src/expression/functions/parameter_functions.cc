// The internal functions that convert or check the value of a prepared statement's parameter.

#include <re2/re2.h>

#include <cmath>

#include "base/errors.h"
#include "expression/function.h"
#include "types/coercion.h"
#include "types/format.h"
#include "types/utf8.h"

namespace twinleaf::expression {
namespace {

Value CheckCompleteDate(const Invocation& call) {
  if (!call.GetDateTime(0).HasZeroPart()) return call.arguments[0];
  return call.Fail(MakeUnsupportedError("date arithmetic on a parameter with a zero month or day"));
}

// Returns the number that all of `text` spells, or else 0.
double ParseWholeText(std::string_view text) {
  NumberSyntax syntax{};
  const double number = ParseDoublePrefix(text, &syntax);
  return syntax == NumberSyntax::kComplete ? number : 0;
}

bool IsNegativeNumber(std::string_view text) {
  return text.starts_with('-') && ParseWholeText(text) < 0;
}

// Unlike the literal, the parameter '-0.4' is out of range. The column reports that for '-1'.
Value ConvertUnsignedInput(const Invocation& call) {
  return IsNegativeNumber(call.GetString(0)) ? Value::String("-1") : call.arguments[0];
}

// A BIT column stores the bytes of a text, unless a parameter spells a number outside 64 bits.
Value ConvertBitInput(const Invocation& call) {
  const double number = ParseWholeText(call.GetString(0));
  if (number > -0.5 && number < 0x1p64) return call.arguments[0];
  call.Report(MakeError(errors::kOutOfRange, "Out of range value '{:.64}' for a BIT column",
                        call.GetString(0)));
  return number < 0 ? Value::String("") : call.arguments[0];
}

// Text that stays text beside a BIT or an unsigned column is signed only if it spells a number.
Value ConvertBitOperand(const Invocation& call) {
  const Value& bits = call.arguments[1];
  return Value::FromDecimal(
      Decimal(IsNegativeNumber(call.GetString(0)) ? bits.GetInt() : bits.GetInt128(), 0));
}

// MySQL stores midnight for these numbers, or wraps them around.
Value CheckTimeInput(const Invocation& call) {
  const Value& value = call.arguments[0];
  const std::string text = value.kind() == ValueKind::kString ? std::string(value.GetString())
                                                              : std::to_string(value.GetUint());
  if (std::abs(ParseWholeText(text)) < 0x1p63) return value;
  if (call.context.strict && text.find_first_of("eE") == std::string::npos) {
    return call.Fail(MakeError(errors::kIncorrectValue, "Incorrect time value: '{:.64}'", text));
  }
  return call.Fail(MakeUnsupportedError(fmt::format("the parameter {:.64} as a TIME", text)));
}

// MySQL accepts trailing white space in a literal, but reports a truncation for a parameter.
Value CheckYearInput(const Invocation& call) {
  const std::string_view text = call.GetString(0);
  if (ParseWholeText(text) != 0 && IsSpace(text.back())) {
    call.Report(MakeError(errors::kDataTruncated, "Data truncated for YEAR value '{:.64}'", text));
  }
  return call.arguments[0];
}

// compared_date(parameter, 'relation') is the right operand of `column relation parameter`. For a
// day after the end of its month, such as February 31, it is a valid date with the same outcome.
Value ConvertComparedDate(const Invocation& call) {
  Value date = call.arguments[0];
  static const RE2 month_end_pattern(
      R"(((?:\d\d){1,2}[-/]?(?:0?[2469]|11)[-/]?)(?:29|30|31)((?:\d{6})?(?:\D.*)?))");
  std::string prefix;
  std::string suffix;
  std::optional<ParsedDateTime> valid_day;
  if (!ConvertToDateTime(date, call.context) &&
      RE2::FullMatch(FormatValue(date, call.GetType(0)), month_end_pattern, &prefix, &suffix)) {
    valid_day = ParseDateTime(prefix + "28" + suffix);
  }
  if (!valid_day || valid_day->has_trailing_text) {
    Status status = CastValue(call.GetType(0), call.node.type(), call.context, &date);
    return status.ok() ? date : call.Fail(std::move(status));
  }
  const std::string_view relation = call.GetString(1);
  if (relation == "=") return Value::Null();
  const DateTime next_month{valid_day->value.year, valid_day->value.month + 1, 1};
  if (relation == "<" || relation == ">=") return Value::FromDateTime(next_month);
  if (relation == "<>") return Value::FromDateTime({.microsecond = 1});
  return Value::FromDateTime(
      DateTime::FromEpochMicroseconds(next_month.ToEpochMicroseconds() - 1).value_or(DateTime()));
}

Value GetArgument(const Invocation& call) { return call.arguments[0]; }

// A text whose type comes from a NULL literal is binary, but any other collation prevails.
class NullPeerNode final : public Expression {
 public:
  static StatusOr<ExpressionPtr> Bind(Definition definition) {
    definition.type = definition.arguments[0]->type();
    definition.coercibility = Coercibility::kNull;
    return std::make_shared<NullPeerNode>(std::move(definition));
  }

  explicit NullPeerNode(Definition definition) : Expression(std::move(definition)) {}

  const Value& Compute(RowView row, EvaluationContext& context, Value& scratch) const override {
    return arguments()[0]->Compute(row, context, scratch);
  }
};

constexpr Function kParameterFunctions[] = {
    {FunctionId::kCompleteDate, "complete_date", "z", InferFirstType, CheckCompleteDate},
    {FunctionId::kUnsignedInput, "unsigned_input", "x", InferFirstType, ConvertUnsignedInput},
    {FunctionId::kBitInput, "bit_input", "x", InferFirstType, ConvertBitInput},
    {FunctionId::kBitOperand, "bit_operand", "xu",
     [](const TypeInput&) { return DataType::Numeric(20, 0); }, ConvertBitOperand},
    {FunctionId::kTimeInput, "time_input", "v", InferFirstType, CheckTimeInput},
    {FunctionId::kYearInput, "year_input", "x", InferFirstType, CheckYearInput},
    {FunctionId::kComparedDate, "compared_date", "vx",
     [](const TypeInput&) { return DataType::Temporal(TypeId::kDateTime, kMaxFractionalDigits); },
     ConvertComparedDate},
    {FunctionId::kBlobParameter, "blob_parameter", "s", InferFirstType, GetArgument},
    // blob_text(bytes, sample) declares `bytes` as text of the collation of `sample`.
    {FunctionId::kBlobText, "blob_text", "xc", InferFirstString, GetArgument},
    {FunctionId::kNullPeer, "null_peer", "v", NullPeerNode::Bind},
};

}  // namespace

std::span<const Function> GetParameterFunctions() { return kParameterFunctions; }

}  // namespace twinleaf::expression
