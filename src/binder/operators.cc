#include "binder/operators.h"

#include <algorithm>
#include <utility>

#include "base/errors.h"
#include "expression/coercion/coercion.h"
#include "types/migrations/legacy_collations.h"

namespace twinleaf::binder {
namespace {

using expression::FunctionId;
using expression::MakeCall;
using expression::MakeCoercedCall;
using Kind = sql::Expression::Kind;
using sql::Operator;

}  // namespace

FunctionId GetOperatorFunction(Operator op) {
  using enum Operator;
  static constexpr std::pair<Operator, FunctionId> kFunctions[] = {
      {kNegate, FunctionId::kNegate},
      {kBitNot, FunctionId::kBitwiseNot},
      {kNot, FunctionId::kNot},
      {kIsNull, FunctionId::kIsNull},
      {kIsTrue, FunctionId::kIsTrue},
      {kIsFalse, FunctionId::kIsFalse},
      {kAdd, FunctionId::kAdd},
      {kSubtract, FunctionId::kSubtract},
      {kMultiply, FunctionId::kMultiply},
      {kDivide, FunctionId::kDivide},
      {kIntegerDivide, FunctionId::kIntegerDivide},
      {kModulo, FunctionId::kModulo},
      {kBitAnd, FunctionId::kBitwiseAnd},
      {kBitOr, FunctionId::kBitwiseOr},
      {kBitXor, FunctionId::kBitwiseXor},
      {kShiftLeft, FunctionId::kShiftLeft},
      {kShiftRight, FunctionId::kShiftRight},
      {kXor, FunctionId::kXor},
      {kEqual, FunctionId::kEqual},
      {kNullSafeEqual, FunctionId::kNullSafeEqual},
      {kNotEqual, FunctionId::kNotEqual},
      {kLess, FunctionId::kLess},
      {kLessOrEqual, FunctionId::kLessOrEqual},
      {kGreater, FunctionId::kGreater},
      {kGreaterOrEqual, FunctionId::kGreaterOrEqual},
      {kRegexp, FunctionId::kRegexpLike},
      {kAnd, FunctionId::kAnd},
      {kOr, FunctionId::kOr},
      {kLike, FunctionId::kLike},
      {kBetween, FunctionId::kBetween},
      {kIn, FunctionId::kIn},
  };
  return std::ranges::find(kFunctions, op, &std::pair<Operator, FunctionId>::first)->second;
}

Status MakeOperandError(size_t expected_count) {
  return MakeError(errors::kOperandColumnCount, "Operand should contain {} column(s)",
                   expected_count);
}

StatusOr<Expression> CombineTerms(FunctionId function, ExpressionList terms, bool is_stored) {
  if (terms.size() == 1) return terms[0];
  return MakeCoercedCall(function, std::move(terms), is_stored);
}

bool HaveDifferentWeights(const Expression& left, const Expression& right) {
  return left->type().IsString() && right->type().IsString() &&
         left->coercibility() == right->coercibility() &&
         AreDifferentVersions(left->type().collation, right->type().collation);
}

StatusOr<Expression> MakeEquality(FunctionId function, ExpressionList operands) {
  const bool is_inequality = function == FunctionId::kNotEqual;
  TL_ASSIGN_OR_RETURN(Expression result, MakeCall(function, operands));
  if (!HaveDifferentWeights(operands[0], operands[1])) return result;
  for (Expression& operand : operands) {
    const DataType& type = operand->type();
    operand = expression::MakeCast(
        operand, DataType::Varchar(kLongTextLength, GetCurrentVersion(type.collation)));
  }
  TL_ASSIGN_OR_RETURN(Expression current_result, MakeCall(function, std::move(operands)));
  return MakeCall(is_inequality ? FunctionId::kOr : FunctionId::kAnd,
                  {std::move(result), std::move(current_result)});
}

StatusOr<Expression> CompareRows(Operator op, const ExpressionList& left,
                                 const ExpressionList& right, bool is_stored) {
  if (left.size() != right.size()) return MakeOperandError(left.size());
  const bool is_equality =
      op == Operator::kEqual || op == Operator::kNullSafeEqual || op == Operator::kNotEqual;
  const auto compare_fields = [&](FunctionId function, size_t index) {
    ExpressionList fields = {left[index], right[index]};
    // Rows are ordered by the text of a TIME, if the other field is text.
    for (size_t side = 0; side < 2 && left.size() > 1 && op > Operator::kNotEqual; ++side) {
      if (fields[side]->type().id == TypeId::kTime && fields[1 - side]->type().IsString()) {
        fields[side] = expression::MakeCast(fields[side], DataType::Varchar(kLongTextLength));
      }
    }
    if (is_equality && HaveDifferentWeights(fields[0], fields[1]))
      return MakeEquality(function, std::move(fields));
    return MakeCoercedCall(function, std::move(fields), is_stored);
  };
  const FunctionId function = GetOperatorFunction(op);
  if (is_equality) {
    ExpressionList terms(left.size());
    for (size_t i = 0; i < left.size(); ++i) {
      TL_ASSIGN_OR_RETURN(terms[i], compare_fields(function, i));
    }
    return CombineTerms(op == Operator::kNotEqual ? FunctionId::kOr : FunctionId::kAnd,
                        std::move(terms), is_stored);
  }
  const FunctionId strict_relation = op == Operator::kLess || op == Operator::kLessOrEqual
                                         ? FunctionId::kLess
                                         : FunctionId::kGreater;
  TL_ASSIGN_OR_RETURN(Expression result, compare_fields(function, left.size() - 1));
  for (size_t i = left.size() - 1; i-- > 0;) {
    TL_ASSIGN_OR_RETURN(Expression differs, compare_fields(strict_relation, i));
    TL_ASSIGN_OR_RETURN(Expression equals, compare_fields(FunctionId::kEqual, i));
    TL_ASSIGN_OR_RETURN(result, MakeCall(FunctionId::kAnd, {equals, result}));
    TL_ASSIGN_OR_RETURN(result, MakeCall(FunctionId::kOr, {differs, result}));
  }
  return result;
}

std::string FormatNesting(const sql::Expression& node) {
  std::string text;
  for (size_t i = 0; node.kind == Kind::kRow && i < node.arguments.size(); ++i) {
    const sql::Expression& field = *node.arguments[i];
    if (field.kind == Kind::kRow)
      text += fmt::format("{}:{}({})", i, field.arguments.size(), FormatNesting(field));
  }
  return text;
}

}  // namespace twinleaf::binder
