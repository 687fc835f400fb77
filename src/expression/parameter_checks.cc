#include "expression/parameter_checks.h"

#include <cmath>

#include "expression/call_coercion.h"
#include "expression/parameter_derivation.h"
#include "types/coercion.h"
#include "types/errors.h"

namespace twinleaf::expression {
namespace {

bool IsPreparedParameter(const Expression& operand) {
  return operand.kind() == ExpressionKind::kParameter && operand.label() != kLiteralParameterLabel;
}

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

DataType InferArgumentType(const TypeInput& input) { return input.GetType(0); }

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
  if (number >= 0 && number < 0x1p64) return call.arguments[0];
  call.Report(MakeError(errors::kOutOfRange, "Out of range value '{:.64}' for a BIT column",
                        call.GetString(0)));
  return number < 0 ? Value::String("") : call.arguments[0];
}

// MySQL stores midnight for these numbers.
Value CheckTimeInput(const Invocation& call) {
  if (std::abs(ParseWholeText(call.GetString(0))) < 0x1p63) return call.arguments[0];
  return call.Fail(
      MakeError(errors::kIncorrectValue, "Incorrect time value: '{:.64}'", call.GetString(0)));
}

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
    {"complete_date", "z", InferArgumentType, CheckCompleteDate},
    {"unsigned_input", "x", InferArgumentType, ConvertUnsignedInput},
    {"bit_input", "x", InferArgumentType, ConvertBitInput},
    {"time_input", "x", InferArgumentType, CheckTimeInput},
    {"null_peer", "v", NullPeerNode::Bind},
};

}  // namespace

Status CheckParameterArguments(std::string_view name, std::span<ExpressionPtr> arguments) {
  for (size_t i = 0; i < arguments.size(); ++i) {
    ExpressionPtr& argument = arguments[i];
    const ExpressionPtr value = RemoveParameterCast(argument);
    if (!IsPreparedParameter(*value) || !argument->type().IsTemporal()) continue;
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
      TL_RETURN_IF_ERROR(CheckParameterCast(value, argument->type()));
      TL_RETURN_IF_ERROR(CheckMistypedArgument(name, value->type(), argument->type()));
    }
    if (IsOneOf(name, {"=", "<>", "<", "<=", ">", ">=", "<=>", "between", "in"})) {
      for (const ExpressionPtr& other : i == 0 ? arguments : arguments.first(1)) {
        TL_RETURN_IF_ERROR(CheckParameterCast(value, other->type()));
      }
    }
    if (name == "extract" && i == 1 &&
        IsOneOf(arguments[0]->constant().GetString(),
                {"day", "week", "month", "quarter", "year", "year_month"})) {
      TL_RETURN_IF_ERROR(CheckParameterCast(value, DataType::Temporal(TypeId::kDate)));
    }
    if (value->type().HasDate() && NeedsCompleteDate(name, i, arguments.size())) {
      TL_ASSIGN_OR_RETURN(argument, MakeCall("complete_date", {argument}));
    }
  }
  return OkStatus();
}

Status CheckParameterCast(const ExpressionPtr& operand, const DataType& target) {
  if (IsPreparedParameter(*operand) && operand->type().id == TypeId::kTime && target.HasDate()) {
    return MakeUnsupportedError("a TIME parameter in place of a date");
  }
  return OkStatus();
}

std::span<const Function> GetParameterFunctions() { return kFunctions; }

}  // namespace twinleaf::expression
