#include "expression/coercion/casts.h"

#include <algorithm>

#include "expression/coercion/coercion.h"
#include "expression/operands/operand.h"
#include "expression/operands/operand_traits.h"
#include "types/latin1.h"

namespace twinleaf::expression {
namespace {

using enum FunctionId;

// `is_double` selects DOUBLE in place of DECIMAL. Neither changes the scale of `operand`.
Status WidenOperand(bool is_double, ExpressionPtr& operand) {
  if (!operand->HasAny(kNeedsSession) || !IsNumber(operand) || IsDouble(operand) ||
      (!is_double && !operand->type().IsInteger())) {
    return OkStatus();
  }
  ExpressionList arguments = operand->arguments();
  if (operand->IsCall(kGetUserVariable)) {
    DataType type = DataType::Double();
    type.scale = operand->type().scale;
    TL_ASSIGN_OR_RETURN(operand, is_double ? RetypeVariable(*operand, type)
                                           : MakeCall(kGetDecimalVariable, {arguments[0]}));
  } else if (IsChoice(operand)) {
    for (size_t i = 0; i < arguments.size(); ++i) {
      if (IsResultArgument(operand->function_id(), i, arguments.size()))
        TL_RETURN_IF_ERROR(WidenOperand(is_double, arguments[i]));
    }
    TL_ASSIGN_OR_RETURN(operand, MakeCall(operand->function_id(), std::move(arguments)));
  }
  return OkStatus();
}

}  // namespace

ExpressionPtr CastToDouble(const ExpressionPtr& operand) {
  return IsDouble(operand) ? operand : MakeCast(operand, DataType::Double());
}

ExpressionPtr CastToScaledDouble(const ExpressionPtr& operand) {
  DataType type = DataType::Double();
  type.scale = operand->type().scale;
  return MakeCast(operand, std::move(type));
}

ExpressionPtr CastToWidestDecimal(const ExpressionPtr& operand) {
  return MakeCast(operand, DataType::Numeric(kMaxDecimalPrecision, kMaxDecimalScale));
}

StatusOr<ExpressionPtr> CastToBits(const ExpressionPtr& number) {
  return MakeCall(kBitwiseOr, {number, MakeConstant(Value::Int(0))});
}

StatusOr<ExpressionPtr> CastJsonToTruth(const ExpressionPtr& json) {
  return MakeCall(kNotEqual, {json, MakeConstant(Value::Int(0))});
}

ExpressionPtr CastToTime(const ExpressionPtr& operand) {
  return MakeCast(operand, DataType::Temporal(TypeId::kTime, kMaxFractionalDigits));
}

ExpressionPtr CastToLocalTime(const ExpressionPtr& operand) {
  const DataType& type = operand->type();
  return type.id == TypeId::kTimestamp
             ? MakeCast(operand, DataType::Temporal(TypeId::kDateTime, type.scale))
             : operand;
}

ExpressionPtr CastToText(const ExpressionPtr& operand) {
  return CastToCollation(operand, IsJson(operand) ? Collation::kUtf8mb4Bin : kDefaultCollation);
}

ExpressionPtr CastToCollation(const ExpressionPtr& operand, Collation collation) {
  return MakeCast(operand, DataType::Varchar(kLongTextLength, collation));
}

StatusOr<ExpressionPtr> CastArgumentsToBinaryCollation(const ExpressionPtr& call) {
  ExpressionList arguments = call->arguments();
  for (ExpressionPtr& argument : arguments) {
    if (IsText(argument))
      argument = CastToCollation(argument, GetBinaryCollation(call->type().collation));
  }
  return MakeCall(call->function_id(), std::move(arguments));
}

ExpressionPtr MatchSignedness(const ExpressionPtr& item, const Call& call) {
  const DataType& left = call.arguments[0]->type();
  const DataType& right = item->type();
  const bool differs = left.IsInteger() && right.IsInteger() &&
                       left.is_unsigned != right.is_unsigned &&
                       (left.is_unsigned ? left : right).id == TypeId::kBigInt;
  return differs ? MakeCast(item, DataType::BigInt(left.is_unsigned)) : item;
}

Status UnifyLatin1AndBytes(Call& call) {
  const Collation collation = DeriveCollation(call.arguments, "").collation;
  if (collation != Collation::kBinary && !IsLatin1(collation)) return OkStatus();
  for (ExpressionPtr& operand : call.arguments) {
    if (collation == Collation::kBinary ? IsLatin1(operand->type().collation) : IsBinary(operand))
      operand = CastToCollation(operand, collation);
  }
  return OkStatus();
}

Status WidenVariables(Call& call) {
  ExpressionList& arguments = call.arguments;
  const bool is_operator = !IsResultArgument(call.function, arguments.size() - 1, arguments.size());
  const auto is_operand = [&](size_t index) {
    return is_operator || IsResultArgument(call.function, index, arguments.size());
  };
  bool is_double = false;
  bool is_decimal = call.function == kDivide;
  for (size_t i = 0; i < arguments.size(); ++i) {
    if (!is_operand(i)) continue;
    if (!is_operator && !IsNumber(arguments[i]) && !IsNull(arguments[i])) return OkStatus();
    is_double |= IsDouble(arguments[i]) || (IsText(arguments[i]) && !IsBinary(arguments[i]));
    is_decimal |= arguments[i]->type().id == TypeId::kDecimal;
  }
  for (size_t i = 0; i < arguments.size() && (is_double || is_decimal); ++i) {
    if (is_operand(i)) TL_RETURN_IF_ERROR(WidenOperand(is_double, arguments[i]));
  }
  return OkStatus();
}

bool CanReturnBlob(const ExpressionPtr& operand) {
  if (operand->kind() != ExpressionKind::kCall || !operand->HasAny(kUsesParameters) ||
      !IsText(operand) || IsBinary(operand) || operand->IsCall(kConcat)) {
    return false;
  }
  return operand->IsCall({kBlobParameter, kBlobText}) ||
         std::ranges::any_of(operand->arguments(), CanReturnBlob);
}

ExpressionPtr CastBlobToBytes(const ExpressionPtr& operand) {
  if (!operand->IsCall(kBlobParameter)) return CastToCollation(operand, Collation::kBinary);
  DataType type = operand->type();
  type.collation = Collation::kBinary;
  return MakeParameter(operand->arguments()[0]->index(), std::move(type));
}

StatusOr<ExpressionPtr> CompareItemsSeparately(const Call& call) {
  // Bounds the growth of nested lists.
  constexpr size_t kMaxCopiedNodeCount = 10'000;
  const bool is_case = call.function == kSimpleCase;
  const ExpressionPtr& value = call.arguments[0];
  ExpressionList terms(call.arguments.begin() + 1, call.arguments.end());
  const size_t step = is_case ? 2 : 1;
  if (value->HasAny(kVolatile | kUsesSubqueries) ||
      value->node_count() * (terms.size() / step) > kMaxCopiedNodeCount)
    return nullptr;
  if (IsChoice(value) && std::ranges::none_of(value->arguments(), [](const ExpressionPtr& item) {
        return IsTemporal(item) || item->type().HasMembers();
      }))
    return nullptr;
  for (size_t i = 0; i + step <= terms.size(); i += step) {
    ExpressionList compared = {value, terms[i]};
    if (is_case) compared.push_back(MakeConstant(Value::Int(1)));
    TL_ASSIGN_OR_RETURN(terms[i], MakeCoercedCall(call.function, std::move(compared)));
  }
  return MakeCoercedCall(is_case ? kCase : kOr, std::move(terms));
}

bool HasComparisonTolerance(const Call& call) {
  const DataType& left = call.arguments[0]->type();
  const DataType& right = call.arguments[1]->type();
  if (!left.IsNumeric() || !right.IsNumeric() ||
      (!left.IsFloatingPoint() && !right.IsFloatingPoint()))
    return false;
  const bool are_rounded_alike = std::ranges::all_of(call.arguments, IsFixedScaleColumn) &&
                                 left.id == right.id && left.scale == right.scale;
  return !are_rounded_alike && std::max(left.scale, right.scale) < kFloatingScale;
}

StatusOr<ExpressionPtr> CompareWithTolerance(const Call& call) {
  ExpressionList arguments = call.arguments;
  const ExpressionPtr scale =
      MakeConstant(Value::Int(std::max(arguments[0]->type().scale, arguments[1]->type().scale)));
  // Stored values have no digits beyond their scale, so a join can hash the rounded ones.
  const auto is_stored = [](const ExpressionPtr& operand) {
    return IsDouble(operand) ? IsFixedScaleColumn(operand) : IsColumn(operand);
  };
  if (call.function != kNullif && std::ranges::all_of(arguments, is_stored)) {
    for (ExpressionPtr& argument : arguments) {
      if (!IsDouble(argument)) continue;
      TL_ASSIGN_OR_RETURN(argument, MakeCall(kRound, {argument, scale}));
    }
    return MakeCall(call.function, std::move(arguments));
  }
  TL_ASSIGN_OR_RETURN(ExpressionPtr order,
                      MakeCall(kCompareToScale, {arguments[0], arguments[1], scale}));
  if (call.function == kNullif) {
    TL_ASSIGN_OR_RETURN(ExpressionPtr is_equal, MakeCall(kNot, {std::move(order)}));
    return MakeCall(kIf, {std::move(is_equal), MakeConstant(Value::Null()), arguments[0]});
  }
  TL_ASSIGN_OR_RETURN(ExpressionPtr result,
                      MakeCall(call.function, {std::move(order), MakeConstant(Value::Int(0))}));
  if (call.function != kNullSafeEqual) return result;
  TL_ASSIGN_OR_RETURN(ExpressionPtr is_identical, MakeCall(kNullSafeEqual, std::move(arguments)));
  return MakeCall(kOr, {std::move(result), std::move(is_identical)});
}

}  // namespace twinleaf::expression
