#include "expression/operands/comparand.h"

#include "expression/function.h"
#include "types/comparison.h"
#include "types/format.h"

namespace twinleaf::expression {
namespace {

bool IsRowInvariant(const Expression& expression) {
  return !expression.HasAny(kUsesColumns | kUsesOuterReferences | kUsesSubqueries);
}

Conversion GetConversion(const Expression& operand, const DataType& comparison,
                         FunctionId operation) {
  if (comparison.id == TypeId::kJson) return Conversion::kToJson;
  if (comparison.id == TypeId::kDateTime) {
    using enum FunctionId;
    const bool is_lenient = FunctionSet{kBetween, kIn, kCase, kNullif}.Contains(operation);
    return operand.type().IsString() && IsRowInvariant(operand) && !is_lenient
               ? Conversion::kDateLiteral
               : Conversion::kComparableDateTime;
  }
  if (comparison.id == TypeId::kTime) return Conversion::kTime;
  if (!comparison.IsNumeric() || operand.type().IsNumeric()) return Conversion::kNone;
  return comparison.IsFloatingPoint() ? Conversion::kDouble : Conversion::kComparableDecimal;
}

// Returns whether `number` is a constant that MySQL reads as a value of the temporal `column`.
bool IsTemporalNumber(const Expression& column, const Expression& number) {
  return column.kind() == ExpressionKind::kColumn && column.type().IsTemporal() &&
         number.type().IsNumeric() && IsRowInvariant(number);
}

StatusOr<DataType> InferComparisonType(const Expression& left, const Expression& right,
                                       FunctionId operation,
                                       std::optional<Collation> common_collation) {
  if (operation != FunctionId::kCase &&
      (IsTemporalNumber(left, right) || IsTemporalNumber(right, left))) {
    return GetComparisonType((left.type().IsTemporal() ? left : right).type(), DataType::Text());
  }
  DataType type = GetComparisonType(left.type(), right.type());
  if (type.IsString()) {
    const DerivedCollation derived = CombineCollations(
        GetDerivedCollation(left), GetDerivedCollation(right), GetFunctionName(operation));
    TL_RETURN_IF_ERROR(derived.conflict);
    type.collation = common_collation.value_or(derived.collation);
  }
  return type;
}

}  // namespace

StatusOr<DataType> GetComparisonType(const Expression& left, const Expression& right) {
  return InferComparisonType(left, right, FunctionId::kEqual, std::nullopt);
}

Collation DeriveComparisonCollation(const ExpressionList& operands) {
  DerivedCollation derived;
  for (const ExpressionPtr& operand : operands) {
    if (operand->type().IsString()) {
      derived = CombineCollations(derived, GetDerivedCollation(*operand), "in");
    }
  }
  return derived.collation;
}

StatusOr<Comparand> Comparand::Make(const ExpressionPtr& left, const ExpressionPtr& right,
                                    FunctionId operation,
                                    std::optional<Collation> common_collation) {
  Comparand comparand;
  TL_ASSIGN_OR_RETURN(comparand.type_,
                      InferComparisonType(*left, *right, operation, common_collation));
  comparand.right_ = MakeOperand(right, GetConversion(*right, comparand.type_, operation));
  const bool has_text = left->type().IsString() || right->type().IsString();
  const bool is_converted =
      !left->type().IsString() && comparand.right_->kind() == ExpressionKind::kConstant;
  if (comparand.type_.id == TypeId::kTime && has_text && !is_converted) {
    comparand.time_type_ = (left->type().IsString() ? right : left)->type();
    comparand.right_ = right;
    return comparand;
  }
  const Conversion left_conversion = GetConversion(*left, comparand.type_, operation);
  if (NeedsConversion(left->type(), left_conversion)) {
    comparand.left_type_ = left->type();
    comparand.left_conversion_ = left_conversion;
  }

  return comparand;
}

int Comparand::CompareTimeWithText(const Value& time, const Value& text,
                                   const EvaluationContext& context) const {
  const std::optional<ParsedTime> parsed = ConvertToTime(text, context);
  if (parsed && !parsed->has_trailing_text && std::abs(parsed->value) <= kMaxTime) {
    return CompareValues(time, Value::Time(parsed->value), type_);
  }
  return CompareStrings(FormatValue(time, time_type_), text.GetString(), kDefaultCollation);
}

int Comparand::CompareWith(const Value& left, const Value& right,
                           EvaluationContext& context) const {
  int order = 0;
  if (compares_time_with_text()) {
    order = left.kind() == ValueKind::kTime ? CompareTimeWithText(left, right, context)
                                            : -CompareTimeWithText(right, left, context);
  } else if (left_conversion_ == Conversion::kNone) {
    order = CompareValues(left, right, type_);
  } else {
    Value converted = left;
    ApplyConversion(left_type_, left_conversion_, context, &converted);
    if (converted.is_null()) return kUnknown;
    order = CompareValues(converted, right, type_);
  }
  return order < 0 ? -1 : static_cast<int>(order > 0);
}

}  // namespace twinleaf::expression
