#include "expression/parameter_checks.h"

#include <re2/re2.h>

#include <algorithm>
#include <cmath>

#include "expression/function.h"
#include "expression/operand.h"
#include "expression/operand_checks.h"
#include "expression/operand_traits.h"
#include "types/coercion.h"
#include "types/errors.h"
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
      IsOneOf(name, {"/", "div"}) && derived.HasDate() && !actual.IsInteger();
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

// In WHERE, MySQL compares with a day such as February 31, but elsewhere it gives NULL.
Value CheckComparedDate(const Invocation& call) {
  const Value& value = call.arguments[0];
  static const RE2 month_end_pattern(
      R"('?\d{4}([-/]\d\d?[-/]|0[2469]|11)(29|30|31)(\d{6})?(\D.*)?)");
  if (ConvertToDateTime(value, call.context) ||
      !RE2::FullMatch(FormatLiteral(value), month_end_pattern))
    return value;
  return call.Fail(MakeUnsupportedError(fmt::format(
      "comparison of a date with the parameter {:.64}, which is no date", FormatLiteral(value))));
}

// MySQL reads its bytes as latin1.
Value CheckAsciiText(const Invocation& call) {
  if (IsAscii(call.GetString(0))) return call.arguments[0];
  return call.Fail(
      MakeUnsupportedError("a non-ASCII parameter in place of a number, date or time"));
}

// Whether MySQL drops a fraction depends on the other operands.
Value CheckIntegerText(const Invocation& call) {
  const Value& text = call.arguments[0];
  if (ConvertToDouble(text) == std::trunc(ConvertToDouble(text))) return text;
  return call.Fail(MakeUnsupportedError("a text parameter with a fraction in place of a BIT"));
}

// MySQL reads these texts as unsigned numbers, and all others as signed ones.
Value CheckSignedText(const Invocation& call) {
  const double number = ConvertToDouble(call.arguments[0]);
  if (number < 0 ? IsNegativeNumber(call.GetString(0)) : number < 0x1p63) return call.arguments[0];
  return call.Fail(MakeUnsupportedError(
      fmt::format("the text parameter '{:.64}' in place of a BIT", call.GetString(0))));
}

// MySQL drops the sign.
Value CheckNonnegativeTime(const Invocation& call) {
  if (call.arguments[0].GetInt() >= 0) return call.arguments[0];
  return call.Fail(MakeUnsupportedError("a negative TIME parameter in place of a number"));
}

// MySQL gives the result the type YEAR, of which it sends 16 bits.
Value CheckYearResult(const Invocation& call) {
  if (call.arguments[0].GetUint() <= UINT16_MAX) return call.arguments[0];
  return call.Fail(MakeUnsupportedError("a parameter outside 0 to 65535 in place of a YEAR"));
}

Value CheckAsciiBlob(const Invocation& call) {
  if (IsAscii(call.GetString(0))) return call.arguments[0];
  return call.Fail(
      MakeUnsupportedError("a BLOB parameter with bytes above 127 in this text function; apply "
                           "CAST(? AS CHAR) or CAST(? AS BINARY)"));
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
    {"complete_date", "z", InferFirstType, CheckCompleteDate},
    {"unsigned_input", "x", InferFirstType, ConvertUnsignedInput},
    {"bit_input", "x", InferFirstType, ConvertBitInput},
    {"time_input", "v", InferFirstType, CheckTimeInput},
    {"year_input", "x", InferFirstType, CheckYearInput},
    {"compared_date", "v", InferFirstType, CheckComparedDate},
    {"ascii_text", "s", InferFirstType, CheckAsciiText},
    {"integer_text", "x", InferFirstType, CheckIntegerText},
    {"signed_text", "x", InferFirstType, CheckSignedText},
    {"nonnegative_time", "v", InferFirstType, CheckNonnegativeTime},
    {"year_result", "v", InferFirstType, CheckYearResult},
    {"blob_parameter", "s", InferFirstType, GetArgument},
    {"ascii_blob", "s", InferFirstType, CheckAsciiBlob},
    {"null_peer", "v", NullPeerNode::Bind},
};

// Applies the function `name` to the parameter that `cast` converts to its derived type.
Status InsertCheckBelowCast(std::string_view name, ExpressionPtr& cast) {
  TL_ASSIGN_OR_RETURN(const ExpressionPtr checked, MakeCall(name, {RemoveParameterCast(cast)}));
  TL_ASSIGN_OR_RETURN(cast, MakeCall("parameter_cast", {MakeCast(checked, cast->type())}));
  return OkStatus();
}

// Checks the integer parameters whose type was derived from a YEAR.
Status CheckYearArguments(std::string_view name, std::span<ExpressionPtr> arguments) {
  const auto is_peer = [&](size_t index) {
    return IsResultArgument(name, index, arguments.size());
  };
  bool has_year = false;
  for (size_t i = 0; i < arguments.size(); ++i) {
    has_year |= arguments[i]->type().id == TypeId::kYear && is_peer(i);
  }
  for (size_t i = 0; i < arguments.size() && has_year; ++i) {
    if (IsPreparedParameter(RemoveParameterCast(arguments[i])) &&
        arguments[i]->type().IsInteger() && is_peer(i)) {
      TL_ASSIGN_OR_RETURN(arguments[i], MakeCall("year_result", {arguments[i]}));
    }
  }
  return OkStatus();
}

// Returns whether the text `operand` can have the bytes of a BLOB parameter as its value.
bool CanReturnBlob(const ExpressionPtr& operand) {
  if (operand->kind() != ExpressionKind::kCall || !operand->HasAny(kUsesParameters) ||
      !operand->type().IsString() || operand->type().IsBinaryString() ||
      operand->IsCall("concat")) {
    return false;
  }
  return operand->IsCall("blob_parameter") ||
         std::ranges::any_of(operand->arguments(), CanReturnBlob);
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
      name.starts_with("json_") || (is_comparison && has_latin1_peer) ||
      (IsOneOf(name, {"instr", "locate", "replace"}) && std::ranges::any_of(arguments, IsBinary)) ||
      IsOneOf(name,
              {"length", "char_length", "bit_length", "ascii", "ord", "hex", "to_base64", "md5",
               "sha1", "sha2", "crc32", "aes_encrypt", "aes_decrypt", "bin_to_uuid", "inet6_ntoa"});
  const bool reads_text =
      !has_latin1_peer &&
      (is_comparison || IsOneOf(name, {"concat", "concat_ws", "coalesce", "ifnull", "if", "case",
                                       "simple_case", "nullif", "charset", "collation", "lower",
                                       "upper", "trim", "ltrim", "rtrim"}));
  for (ExpressionPtr& argument : arguments) {
    if (!CanReturnBlob(argument)) continue;
    const bool is_parameter = argument->IsCall("blob_parameter");
    const size_t index = &argument - arguments.data();
    const bool is_json_text =
        name.starts_with("json_") && FindFunction(name) != nullptr &&
        std::string_view("jq").find(Signature(FindFunction(name)->signature).GetLetter(index)) ==
            std::string_view::npos;
    if (is_json_text || (name.starts_with("json_") && !is_parameter)) {
      return MakeUnsupportedError("a BLOB parameter in this JSON function; apply CAST(? AS CHAR)");
    }
    if (is_parameter && (reads_bytes || is_comparison)) {
      DataType type = argument->type();
      if (reads_bytes) type.collation = Collation::kBinary;
      argument = MakeParameter(argument->arguments()[0]->index(), std::move(type));
    } else if (!reads_text) {
      TL_ASSIGN_OR_RETURN(argument, MakeCall("ascii_blob", {argument}));
    }
  }
  return OkStatus();
}

}  // namespace

Status CheckParameterArguments(std::string_view name, std::span<ExpressionPtr> arguments) {
  TL_RETURN_IF_ERROR(ResolveBlobArguments(name, arguments));
  TL_RETURN_IF_ERROR(CheckYearArguments(name, arguments));
  if (name == "nullif" && arguments.size() == 2 && arguments[1]->type().id == TypeId::kYear &&
      IsPreparedParameter(RemoveParameterCast(arguments[0]))) {
    return MakeUnsupportedError("NULLIF() of a parameter and a YEAR; apply CAST()");
  }
  const bool compares_bits = (IsRelationName(name) || name == "between") &&
                             std::ranges::any_of(arguments, [](const ExpressionPtr& item) {
                               return IsColumn(item) && item->type().id == TypeId::kBit;
                             });
  for (size_t i = 0; i < arguments.size(); ++i) {
    ExpressionPtr& argument = arguments[i];
    if (name == "/" && IsPreparedParameter(argument) && argument->type().id == TypeId::kYear) {
      return MakeUnsupportedError("a quotient of a parameter and a YEAR; apply CAST()");
    }
    const ExpressionPtr value = RemoveParameterCast(argument);
    if (IsOneOf(name, {"between", "in"}) && arguments[0]->type().id == TypeId::kBit &&
        value != argument && IsText(value)) {
      TL_RETURN_IF_ERROR(InsertCheckBelowCast("integer_text", argument));
    }
    if (compares_bits && value != argument && IsText(value)) {
      TL_RETURN_IF_ERROR(InsertCheckBelowCast("signed_text", argument));
    }
    const bool can_return_date_parameter =
        HasDate(value) && std::ranges::any_of(value->arguments(), IsPreparedParameter) &&
        (IsChoice(value) || value->kind() == ExpressionKind::kCast ||
         IsOneOf(value->GetFunctionName(), {"coalesce", "ifnull"}));
    if (can_return_date_parameter && NeedsCompleteDate(name, i, arguments.size())) {
      TL_ASSIGN_OR_RETURN(argument, MakeCall("complete_date", {argument}));
    }
    if (!IsPreparedParameter(value) || !argument->type().IsTemporal()) continue;
    if (IsOneOf(name, {"&", "|", "^"})) {
      return MakeUnsupportedError("a bit operation on a date or time with a parameter");
    }
    if (value != argument) {
      if (value->type().id == TypeId::kTime && IsOneOf(name, {"date_add", "date_sub"}) &&
          argument->type().id == TypeId::kDateTime) {
        // The TIME gets the zero date, to which no interval can be added.
        argument = MakeConstant(Value::Null(), argument->type().WithNullable(true));
        continue;
      }
      TL_RETURN_IF_ERROR(CheckCastOperand(value, argument->type()));
      TL_RETURN_IF_ERROR(CheckMistypedArgument(name, value->type(), argument->type()));
      if (HasDate(argument) && !IsTemporal(value) &&
          (IsRelationName(name) || IsOneOf(name, {"between", "in"}))) {
        TL_RETURN_IF_ERROR(InsertCheckBelowCast("compared_date", argument));
      }
    }
    if (value->type().HasDate() && NeedsCompleteDate(name, i, arguments.size())) {
      TL_ASSIGN_OR_RETURN(argument, MakeCall("complete_date", {argument}));
    }
  }
  return OkStatus();
}

std::span<const Function> GetParameterFunctions() { return kFunctions; }

}  // namespace twinleaf::expression
