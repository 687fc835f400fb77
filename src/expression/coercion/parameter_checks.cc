#include "expression/coercion/parameter_checks.h"

#include <re2/re2.h>

#include <algorithm>
#include <cmath>

#include "base/errors.h"
#include "expression/coercion/operand.h"
#include "expression/coercion/operand_checks.h"
#include "expression/coercion/operand_traits.h"
#include "expression/function.h"
#include "types/coercion.h"
#include "types/format.h"
#include "types/latin1.h"
#include "types/utf8.h"

namespace twinleaf::expression {
namespace {

// For an argument of `name` whose `derived` type is a date or time, and whose `actual` type
// differs.
Status CheckMistypedArgument(std::string_view name, const DataType& actual,
                             const DataType& derived) {
  const bool is_extreme = IsOneOf(name, {"greatest", "least"});
  const bool is_choice = IsOneOf(name, {"coalesce", "ifnull", "if", "case", "simple_case"});
  if (derived.id == TypeId::kTime && actual.HasDate() &&
      (is_extreme || is_choice || IsOneOf(name, {"between", "timestamp"}))) {
    return MakeUnsupportedError("a parameter with a date in place of a TIME; apply TIME()");
  }
  const bool needs_fraction =
      IsOneOf(name, {"/", "div"}) && derived.id == TypeId::kDate && !actual.IsInteger();
  if (!actual.IsTemporal() && (is_extreme || needs_fraction)) {
    return MakeUnsupportedError(fmt::format(
        "'{}' of a {} and a parameter of another type; apply CAST()", name, GetTypeName(derived)));
  }
  return OkStatus();
}

// Returns whether argument `index` of `name` must be a date without a zero part.
bool NeedsCompleteDate(std::string_view name, size_t index, size_t argument_count) {
  if (IsOneOf(name, {"date_add", "date_sub"})) return index == 0;
  const Function* const function = FindFunction(name);
  if (function == nullptr) return false;
  const Signature signature(function->signature);
  return signature.Accepts(argument_count) && signature.GetLetter(index) == 'd';
}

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
  if (IsOneOf(relation, {"<", ">="})) return Value::FromDateTime(next_month);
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

constexpr Function kFunctions[] = {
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

// Returns whether the text `operand` can have the bytes of a BLOB parameter as its value.
bool CanReturnBlob(const ExpressionPtr& operand) {
  if (operand->kind() != ExpressionKind::kCall || !operand->HasAny(kUsesParameters) ||
      !operand->type().IsString() || operand->type().IsBinaryString() ||
      operand->IsCall(FunctionId::kConcat)) {
    return false;
  }
  return operand->IsCall(FunctionId::kBlobParameter) || operand->IsCall(FunctionId::kBlobText) ||
         std::ranges::any_of(operand->arguments(), CanReturnBlob);
}

// Returns whether `name` reads its argument `index` as a JSON document or value.
bool IsJsonArgument(std::string_view name, size_t index, size_t argument_count) {
  if (!name.starts_with("json_")) return false;
  const Function* const function = FindFunction(name);
  if (function == nullptr) return index + 1 == argument_count;  // An aggregate.
  const char letter = Signature(function->signature).GetLetter(index);
  return letter == 'j' || letter == 'q';
}

// Replaces each BLOB parameter in a text context by what `name` reads: text or bytes.
Status ResolveBlobArguments(std::string_view name, std::span<ExpressionPtr> arguments) {
  if (std::ranges::none_of(arguments, CanReturnBlob)) return OkStatus();
  if (const Function* function = FindFunction(name)) name = function->GetName();
  const bool has_latin1_peer = std::ranges::any_of(arguments, [](const ExpressionPtr& item) {
    return item->type().IsString() && IsLatin1(item->type().collation);
  });
  const bool is_comparison = IsRelationName(name) || IsOneOf(name, {"between", "in", "like"});
  const bool reads_bytes =
      (is_comparison && has_latin1_peer) || CountsBlobBytes(name, arguments) ||
      (IsOneOf(name, {"instr", "locate", "replace"}) && std::ranges::any_of(arguments, IsBinary)) ||
      IsOneOf(name,
              {"length", "char_length", "bit_length", "ascii", "ord", "hex", "to_base64", "md5",
               "sha1", "sha2", "crc32", "aes_encrypt", "aes_decrypt", "bin_to_uuid", "inet6_ntoa"});
  for (size_t i = 0; i < arguments.size(); ++i) {
    ExpressionPtr& argument = arguments[i];
    if (!CanReturnBlob(argument)) continue;
    const bool is_binary = reads_bytes || IsJsonArgument(name, i, arguments.size());
    if (argument->IsCall(FunctionId::kBlobParameter) && (is_binary || is_comparison)) {
      DataType type = argument->type();
      if (is_binary) type.collation = Collation::kBinary;
      argument = MakeParameter(argument->arguments()[0]->index(), std::move(type));
    } else if (is_binary) {
      argument = MakeCast(argument, DataType::Varchar(kLongTextLength, Collation::kBinary));
    }
  }
  return OkStatus();
}

}  // namespace

Status CheckParameterArguments(std::string_view name, std::span<ExpressionPtr> arguments) {
  TL_RETURN_IF_ERROR(ResolveBlobArguments(name, arguments));
  for (size_t i = 0; i < arguments.size(); ++i) {
    ExpressionPtr& argument = arguments[i];
    const ExpressionPtr value = RemoveParameterCast(argument);
    if (!IsPreparedParameter(value) || !argument->type().IsTemporal()) continue;
    if (IsOneOf(name, {"&", "|", "^"})) {
      return MakeUnsupportedError("a bit operation on a date or time with a parameter");
    }
    if (IsTime(value) && IsOneOf(name, {"date_add", "date_sub"}) && i == 0 &&
        (HasDate(argument) || IsDateUnit(arguments[2]->constant().GetString()))) {
      if (!HasDate(argument)) return CheckCastOperand(value, DataType::Temporal(TypeId::kDate));
      // The TIME gets the zero date, to which no interval can be added.
      argument =
          MakeConstant(Value::Null(), DataType::Temporal(TypeId::kDateTime, kMaxFractionalDigits));
      continue;
    }
    if (value != argument) {
      TL_RETURN_IF_ERROR(CheckCastOperand(value, argument->type()));
      TL_RETURN_IF_ERROR(CheckMistypedArgument(name, value->type(), argument->type()));
    }
    if (IsOneOf(name, {"between", "in"}))
      TL_RETURN_IF_ERROR(CheckCastOperand(value, arguments[i == 0 ? 1 : 0]->type()));
    if (name == "extract" && IsDateUnit(arguments[0]->constant().GetString())) {
      TL_RETURN_IF_ERROR(CheckCastOperand(value, DataType::Temporal(TypeId::kDate)));
    }
    if (value->type().HasDate() && NeedsCompleteDate(name, i, arguments.size())) {
      TL_ASSIGN_OR_RETURN(argument, MakeCall(FunctionId::kCompleteDate, {argument}));
    }
  }
  return OkStatus();
}

bool CountsBlobBytes(std::string_view name, std::span<const ExpressionPtr> arguments) {
  return IsOneOf(name, {"left", "right", "substring", "reverse", "lpad", "rpad", "insert"}) &&
         CanReturnBlob(arguments[0]);
}

StatusOr<ExpressionPtr> ConvertDateParameter(const ExpressionPtr& condition) {
  std::string relation(condition->GetFunctionName());
  if (!IsRelationName(relation)) return condition;
  ExpressionList operands = condition->arguments();
  const size_t index = IsColumn(operands[0]) ? 1 : 0;
  const ExpressionPtr value = RemoveParameterCast(operands[index]);
  if (!IsColumn(operands[1 - index]) || !std::ranges::all_of(operands, HasDate) ||
      IsTemporal(value))
    return condition;
  if (index == 0 && !IsOneOf(relation, {"=", "<>"})) relation[0] = relation[0] == '<' ? '>' : '<';
  TL_ASSIGN_OR_RETURN(operands[index], MakeCall(FunctionId::kComparedDate,
                                                {value, MakeConstant(Value::String(relation))}));
  return MakeCall(condition->GetFunctionName(), std::move(operands));
}

std::span<const Function> GetParameterFunctions() { return kFunctions; }

}  // namespace twinleaf::expression
