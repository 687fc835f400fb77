#include "binder/operators.h"

#include <algorithm>
#include <utility>

#include "base/errors.h"
#include "expression/coercion/call_coercion.h"

namespace twinleaf::binder {
namespace {

using expression::MakeCall;
using expression::MakeCoercedCall;
using Kind = sql::Expression::Kind;
using sql::Operator;

}  // namespace

std::string_view GetOperatorName(Operator op) {
  using enum Operator;
  static constexpr std::pair<Operator, std::string_view> kNames[] = {{kNegate, "neg"},
                                                                     {kBitNot, "~"},
                                                                     {kNot, "not"},
                                                                     {kIsNull, "is_null"},
                                                                     {kIsTrue, "is_true"},
                                                                     {kIsFalse, "is_false"},
                                                                     {kAdd, "+"},
                                                                     {kSubtract, "-"},
                                                                     {kMultiply, "*"},
                                                                     {kDivide, "/"},
                                                                     {kIntegerDivide, "div"},
                                                                     {kModulo, "%"},
                                                                     {kBitAnd, "&"},
                                                                     {kBitOr, "|"},
                                                                     {kBitXor, "^"},
                                                                     {kShiftLeft, "<<"},
                                                                     {kShiftRight, ">>"},
                                                                     {kXor, "xor"},
                                                                     {kEqual, "="},
                                                                     {kNullSafeEqual, "<=>"},
                                                                     {kNotEqual, "<>"},
                                                                     {kLess, "<"},
                                                                     {kLessOrEqual, "<="},
                                                                     {kGreater, ">"},
                                                                     {kGreaterOrEqual, ">="},
                                                                     {kRegexp, "regexp_like"},
                                                                     {kAnd, "and"},
                                                                     {kOr, "or"},
                                                                     {kLike, "like"},
                                                                     {kBetween, "between"},
                                                                     {kIn, "in"}};
  return std::ranges::find(kNames, op, &std::pair<Operator, std::string_view>::first)->second;
}

Status MakeOperandError(size_t expected_count) {
  return MakeError(errors::kOperandColumnCount, "Operand should contain {} column(s)",
                   expected_count);
}

StatusOr<Expression> CombineTerms(std::string_view name, ExpressionList terms, bool is_stored) {
  if (terms.size() == 1) return terms[0];
  return MakeCoercedCall(name, std::move(terms), is_stored);
}

StatusOr<Expression> CompareRows(Operator op, const ExpressionList& left,
                                 const ExpressionList& right, bool is_stored) {
  if (left.size() != right.size()) return MakeOperandError(left.size());
  const auto compare_fields = [&](std::string_view name, size_t index) {
    ExpressionList fields = {left[index], right[index]};
    // Rows are ordered by the text of a TIME, if the other field is text.
    for (size_t side = 0; side < 2 && left.size() > 1 && op > Operator::kNotEqual; ++side) {
      if (fields[side]->type().id == TypeId::kTime && fields[1 - side]->type().IsString()) {
        fields[side] = expression::MakeCast(fields[side], DataType::Varchar(kLongTextLength));
      }
    }
    return MakeCoercedCall(name, std::move(fields), is_stored);
  };
  const std::string_view name = GetOperatorName(op);
  if (op == Operator::kEqual || op == Operator::kNullSafeEqual || op == Operator::kNotEqual) {
    ExpressionList terms(left.size());
    for (size_t i = 0; i < left.size(); ++i) {
      TL_ASSIGN_OR_RETURN(terms[i], compare_fields(name, i));
    }
    return CombineTerms(op == Operator::kNotEqual ? "or" : "and", std::move(terms), is_stored);
  }
  const std::string_view strict_name = name.substr(0, 1);
  TL_ASSIGN_OR_RETURN(Expression result, compare_fields(name, left.size() - 1));
  for (size_t i = left.size() - 1; i-- > 0;) {
    TL_ASSIGN_OR_RETURN(Expression differs, compare_fields(strict_name, i));
    TL_ASSIGN_OR_RETURN(Expression equals, compare_fields("=", i));
    TL_ASSIGN_OR_RETURN(result, MakeCall("and", {equals, result}));
    TL_ASSIGN_OR_RETURN(result, MakeCall("or", {differs, result}));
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
