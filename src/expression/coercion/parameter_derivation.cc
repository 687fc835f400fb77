#include "expression/coercion/parameter_derivation.h"

#include <algorithm>

#include "expression/coercion/casts.h"
#include "expression/function.h"
#include "expression/operands/operand_traits.h"

namespace twinleaf::expression {
namespace {

using enum FunctionId;
using Parsing = ParameterType::Parsing;
using Usage = ParameterType::Usage;

bool IsMarker(const ExpressionPtr& node) {
  return node->kind() == ExpressionKind::kParameter && node->type().id == TypeId::kNull;
}

// Every typed call has typed its arguments, so a tree with a marker is untyped.
bool IsUntyped(const ExpressionPtr& node) {
  return node->HasAny(kUsesParameters) &&
         (IsMarker(node) || std::ranges::any_of(node->arguments(), IsUntyped));
}

// Returns the arguments at `first`, `first + step`, and so on before `end`.
std::vector<ExpressionPtr*> SelectOperands(ExpressionList& arguments, size_t first = 0,
                                           size_t step = 1, size_t end = SIZE_MAX) {
  std::vector<ExpressionPtr*> operands;
  for (size_t i = first; i < std::min(end, arguments.size()); i += step) {
    operands.push_back(&arguments[i]);
  }
  return operands;
}

// Returns the parameter type for a letter of a signature. Beside those of Conversion, 'a' is DATE,
// 'D' is a pinned DATETIME, 'T' is TIME, 'U' is BIGINT UNSIGNED and 'b' is a binary string.
ParameterType GetLetterType(char letter) {
  switch (letter) {
    case 'i':
    case 'u':
      return {DataType::BigInt()};
    case 'U':
      return {DataType::BigInt(/*is_unsigned=*/true)};
    case 'f':
      return {DataType::Double()};
    case 'n':
      return {DataType::Numeric(kMaxDecimalPrecision, kMaxDecimalScale)};
    case 'd':
    case 'z':
      return {DataType::Temporal(TypeId::kDateTime)};
    case 't':
      return {DataType::Temporal(TypeId::kDateTime), Usage::kPinned, Parsing::kPrefersTime};
    case 'D':
      return {DataType::Temporal(TypeId::kDateTime), Usage::kPinned};
    case 'j':
    case 'q':
      return {DataType::Json(), Usage::kInput};
    case 'a':
      return {DataType::Temporal(TypeId::kDate)};
    case 'T':
      return {DataType::Temporal(TypeId::kTime)};
    case 'b':
      return {DataType::Text(kTextLength, Collation::kBinary)};
    default:
      return {DataType::Text()};
  }
}

// Returns the signature of date_add and date_sub for an interval of `unit`.
std::string_view GetIntervalSignature(std::string_view unit) {
  if (unit == "year_month") return "axv";
  if (IsDateUnit(unit)) return "aiv";
  if (unit == "second") return "dnv";
  return unit.find('_') == std::string_view::npos ? "div" : "dxv";
}

// Returns the letters that give the types of markers among the `arguments` of `function`.
std::string_view GetMarkerSignature(FunctionId function, const ExpressionList& arguments) {
  // The functions whose own signature does not give MySQL's types, or that have none.
  static constexpr std::pair<FunctionSet, std::string_view> kSignatures[] = {
      {{kAnd, kOr, kXor, kNot, kIsTrue, kIsFalse, kInterval, kBin, kOct, kConv, kNtile}, "|i*"},
      {{kBitAnd, kBitOr, kBitXor}, "U"},
      {{kSign, kSum, kAvg}, "f"},
      {{kStddevPop, kStddevSamp, kVarPop, kVarSamp}, "n"},
      {{kBitwiseNot, kBitCount, kShiftLeft, kShiftRight}, "b|i"},
      {{kJsonArray, kJsonObject}, "|x*"},
      {{kDate}, "a"},
      {{kTime}, "t"},
      {{kExtract}, "vt"},
      {{kTimestamp, kUnixTimestamp}, "d|T"},
      {{kAddtime, kSubtime, kTimeToSec}, "T|T"},
      {{kGetLock, kNthValue, kLag, kLead}, "x|ix"},
  };
  if (FunctionSet{kDateAdd, kDateSub}.Contains(function) && arguments.size() == 3) {
    return GetIntervalSignature(arguments[2]->constant().GetString());
  }
  if (function == kExtract && IsDateUnit(arguments[0]->constant().GetString())) {
    return "vD";
  }
  for (const auto& [functions, signature] : kSignatures) {
    if (functions.Contains(function)) return signature;
  }
  const Function* const scalar = FindFunction(function);
  return scalar == nullptr ? "|x*" : scalar->signature;
}

// The call distinguishes the cast from one that the statement has.
StatusOr<ExpressionPtr> MakeParameterCast(ExpressionPtr parameter, const DataType& target) {
  return MakeCall(kParameterCast, {MakeCast(std::move(parameter), target)});
}

// Such a parameter has the collation of text, but a value that some functions read as bytes.
bool IsBlobInText(const ParameterType& derived) {
  return derived.is_blob && derived.usage == Usage::kOperand && derived.type.IsString() &&
         !derived.type.IsBinaryString();
}

// Returns the function that makes a text parameter differ from a literal, or kNone.
FunctionId FindTextFunction(const ParameterType& derived) {
  const DataType& type = derived.type;
  if (IsBlobInText(derived)) return kBlobParameter;
  if (derived.usage != Usage::kInput) {
    return type.IsBinaryString() && type.length == 0 ? kNullPeer : kNone;
  }
  if (type.id == TypeId::kYear) return kYearInput;
  if (type.id == TypeId::kBit) return kBitInput;
  if (type.id == TypeId::kTime) return kTimeInput;
  return type.id == TypeId::kBigInt && type.is_unsigned ? kUnsignedInput : kNone;
}

// The type of their result follows from those of their arguments.
constexpr FunctionSet kArithmetic = {kAdd,    kSubtract, kMultiply, kDivide, kModulo,
                                     kNegate, kAbs,      kFloor,    kCeiling};
constexpr FunctionSet kBitwiseOperators = {kBitwiseAnd, kBitwiseOr, kBitwiseXor};

}  // namespace

ExpressionPtr ParameterDerivation::MakeMarker(uint32_t index) {
  if (index >= types_.size()) types_.resize(index + 1, ParameterType::Derive(DataType::Text()));
  return MakeParameter(index, DataType::Null());
}

Status ParameterDerivation::DeriveFromType(const DataType& context, ExpressionPtr& operand,
                                           Usage usage) {
  return types_.empty() ? OkStatus() : DeriveFromContext({context, usage}, operand);
}

Status ParameterDerivation::DeriveFromContext(const ParameterType& context,
                                              ExpressionPtr& operand) {
  if (!IsUntyped(operand)) return OkStatus();
  ParameterType derived =
      ParameterType::Derive(context.type, IsMarker(operand) ? context.usage : Usage::kOperand);
  derived.parsing = context.parsing;
  DataType marker_type = derived.type;
  if (marker_type.IsString() && !marker_type.IsBinaryString()) marker_type.collation = collation_;
  TL_ASSIGN_OR_RETURN(operand, Rewrite(operand, [&](const ExpressionPtr& node) -> ExpressionPtr {
                        if (!IsMarker(node)) return nullptr;
                        types_[node->index()] = derived;
                        return MakeParameter(node->index(), marker_type);
                      }));
  return OkStatus();
}

Status ParameterDerivation::DeriveDefault(ExpressionPtr& operand) {
  return DeriveFromType(operand->IsCall(kArithmetic) ? DataType::Double() : DataType::Text(),
                        operand);
}

Status ParameterDerivation::DeriveRows(std::span<ExpressionList> rows) {
  for (size_t field = 0; field < rows[0].size() && !types_.empty(); ++field) {
    Operands operands;
    for (ExpressionList& row : rows) operands.push_back(&row[field]);
    // Only in `? IN (...)` is text parsed as a document.
    if (rows.size() > 2 && IsJson(rows[1][field]))
      TL_RETURN_IF_ERROR(DeriveFromType(DataType::Json(), rows[0][field]));
    TL_RETURN_IF_ERROR(DeriveFromPeers(operands));
  }
  return OkStatus();
}

Status ParameterDerivation::DeriveFromPeers(const Operands& operands) {
  auto base = std::ranges::find_if(operands, [](auto* operand) { return !IsUntyped(*operand); });
  if (base == operands.end()) {
    base = operands.begin();
    TL_RETURN_IF_ERROR(DeriveFromType(DataType::Text(), **base));
  }
  const DataType& context = (**base)->type();
  // Text that is compared with JSON is a JSON string, not a document.
  const Usage usage = context.id == TypeId::kJson ? Usage::kInput : Usage::kOperand;
  for (ExpressionPtr* operand : operands) {
    TL_RETURN_IF_ERROR(DeriveFromType(context, *operand, usage));
  }
  return OkStatus();
}

Status ParameterDerivation::DeriveArguments(FunctionId function, ExpressionList& arguments) {
  // MakeCoercedCall() does this for the other JSON functions.
  if (FunctionSet{kJsonArrayagg, kJsonObjectagg}.Contains(function) && !arguments.empty() &&
      CanReturnBlob(arguments.back())) {
    arguments.back() = CastBlobToBytes(arguments.back());
  }
  if (types_.empty() || std::ranges::none_of(arguments, IsUntyped)) return OkStatus();
  if ((kArithmetic | kBitwiseOperators).Contains(function) || function == kIntegerDivide) {
    return DeriveArithmetic(function, arguments);
  }
  if (FunctionSet{kCoalesce, kIfnull, kGreatest, kLeast, kAnyValue}.Contains(function)) {
    return DeriveFromTypedPeer(SelectOperands(arguments));
  }
  if (function == kNullif && std::ranges::all_of(arguments, IsUntyped)) return OkStatus();
  if (const auto peer = std::ranges::find_if_not(arguments, IsUntyped);
      function == kField && peer != arguments.end() && IsTemporal(*peer) &&
      (*peer)->type().id != TypeId::kDate) {
    const ParameterType context{.type = (*peer)->type(), .parsing = Parsing::kNone};
    for (ExpressionPtr& item : arguments) TL_RETURN_IF_ERROR(DeriveFromContext(context, item));
  }
  if (kRelations.Contains(function) ||
      FunctionSet{kBetween, kIn, kNullif, kField, kTimediff}.Contains(function)) {
    return DeriveFromPeers(SelectOperands(arguments));
  }
  if (function == kIf) {
    TL_RETURN_IF_ERROR(DeriveFromType(DataType::BigInt(), arguments[0]));
    return DeriveFromTypedPeer(SelectOperands(arguments, 1));
  }
  if (FunctionSet{kMin, kMax}.Contains(function)) {
    if (IsChoice(arguments[0])) {
      return DeriveFromContext({.type = DataType::BigInt(), .parsing = Parsing::kIntegerPrefix},
                               arguments[0]);
    }
    if (arguments[0]->IsCall(kCoalescingFunctions)) {
      return DeriveFromType(DataType::Double(), arguments[0]);
    }
  }
  if (FunctionSet{kLag, kLead}.Contains(function)) {
    TL_RETURN_IF_ERROR(DeriveFromPeers(SelectOperands(arguments, 0, 2)));
  }
  const Signature signature(GetMarkerSignature(function, arguments));
  if (!signature.Accepts(arguments.size())) return OkStatus();
  for (size_t i = 0; i < arguments.size(); ++i) {
    TL_RETURN_IF_ERROR(DeriveFromContext(GetLetterType(signature.GetLetter(i)), arguments[i]));
  }
  return OkStatus();
}

Status ParameterDerivation::DeriveFromTypedPeer(const Operands& operands) {
  const auto base = std::ranges::find_if(operands, [](auto* item) { return !IsUntyped(*item); });
  if (base == operands.end()) return OkStatus();
  for (ExpressionPtr* operand : operands) {
    TL_RETURN_IF_ERROR(DeriveFromType((**base)->type(), *operand));
  }
  return OkStatus();
}

Status ParameterDerivation::DeriveArithmetic(FunctionId function, ExpressionList& arguments) {
  const auto base = std::ranges::find_if_not(arguments, IsUntyped);
  if (base == arguments.end() && kArithmetic.Contains(function)) return OkStatus();
  const DataType context = base != arguments.end()
                               ? (*base)->type()
                               : GetLetterType(function == kIntegerDivide ? 'i' : 'b').type;
  // A bit operation rounds a DECIMAL by its own rule.
  const bool keeps_value = context.id == TypeId::kJson ||
                           (context.IsFloatingPoint() && kBitwiseOperators.Contains(function));
  const Usage usage = keeps_value ? Usage::kInput : Usage::kOperand;
  for (ExpressionPtr& argument : arguments) {
    TL_RETURN_IF_ERROR(DeriveFromType(context, argument, usage));
  }
  return OkStatus();
}

Status ParameterDerivation::DeriveCase(bool has_operand, bool has_else, ExpressionList& arguments) {
  if (types_.empty()) return OkStatus();
  const size_t first_test = has_operand ? 1 : 0;
  Operands tests = SelectOperands(arguments, first_test, 2, arguments.size() - 1);
  if (has_operand) tests.push_back(arguments.data());
  TL_RETURN_IF_ERROR(DeriveFromPeers(tests));
  Operands results = SelectOperands(arguments, first_test + 1, 2);
  if (has_else) results.push_back(&arguments.back());
  return DeriveFromTypedPeer(results);
}

StatusOr<ExpressionPtr> MakeDerivedParameter(uint32_t index, const Value& value,
                                             const ParameterType& derived, bool fits,
                                             Collation collation) {
  const DataType& target = derived.type;
  DataType type = value.is_null() ? target : GetParameterType(value);
  if (type.IsString()) {
    const bool is_binary =
        derived.is_blob ? !(fits && IsBlobInText(derived)) : fits && target.IsBinaryString();
    type.collation = is_binary ? Collation::kBinary : collation;
  } else if (derived.usage != Usage::kOperand && type.IsTemporal() && target.IsString()) {
    // A cast shows fractional seconds only if there are some, and a text column never gets them.
    if (!fits) type.scale = kMaxFractionalDigits;
    if (derived.usage == Usage::kInput) type.scale = 0;
  } else if (derived.usage != Usage::kInput) {
    type = ParameterType::Derive(type).type.WithNullable(type.nullable);
  }
  if (fits && target.id == TypeId::kYear && value.kind() == ValueKind::kUint) type = target;
  ExpressionPtr parameter = MakeParameter(index, type);
  const bool is_year_input = derived.usage == Usage::kInput && target.id == TypeId::kYear;
  if ((fits || is_year_input) && type.IsString()) {
    const FunctionId function = FindTextFunction(derived);
    if (function != kNone) return MakeCall(function, {std::move(parameter)});
  }
  if (derived.usage == Usage::kInput && value.kind() == ValueKind::kUint &&
      target.id == TypeId::kTime) {
    return MakeCall(kTimeInput, {std::move(parameter)});
  }
  if (!fits || derived.usage != Usage::kOperand || GetValueKind(type) == GetValueKind(target))
    return parameter;

  return MakeParameterCast(std::move(parameter),
                           target.IsInteger()
                               ? DataType::BigInt(target.is_unsigned && target.id != TypeId::kYear)
                               : target);
}

}  // namespace twinleaf::expression
