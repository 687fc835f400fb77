#ifndef TWINLEAF_EXPRESSION_OPERANDS_COMPARAND_H_
#define TWINLEAF_EXPRESSION_OPERANDS_COMPARAND_H_

#include <optional>

#include "expression/expression.h"
#include "expression/operands/operand.h"

namespace twinleaf::expression {

// The right operand of a comparison, with the rules for comparing it with a given left operand.
// The caller computes the left operand, so IN, BETWEEN and CASE do that once. Internal to this
// library.
class Comparand {
 public:
  // Compare() returns it if the right operand is NULL.
  static constexpr int kUnknown = 2;

  // `operation` is the comparing function. Texts compare in `common_collation`, which all
  // operands of IN, BETWEEN or CASE decide.
  static StatusOr<Comparand> Make(const ExpressionPtr& left, const ExpressionPtr& right,
                                  FunctionId operation,
                                  std::optional<Collation> common_collation = std::nullopt);

  // Returns -1, 0, 1 or kUnknown. `left` is not NULL.
  int Compare(const Value& left, RowView row, EvaluationContext& context) const {
    Value scratch;
    const Value& right = right_->Compute(row, context, scratch);
    if (right.is_null()) return kUnknown;
    if (left.kind() == right.kind() && IsSignedScalar(left.kind())) {
      return left.GetInt() < right.GetInt() ? -1 : static_cast<int>(left.GetInt() > right.GetInt());
    }
    return CompareWith(left, right, context);
  }

  // The same for a value of right().
  int CompareWith(const Value& left, const Value& right, EvaluationContext& context) const;

  // The right operand after its conversion.
  const Expression& right() const { return *right_; }
  const DataType& type() const { return type_; }
  // If set, the text is converted for each comparison.
  bool compares_time_with_text() const { return time_type_.id == TypeId::kTime; }
  // Returns whether both operands are numbers, dates or times, and the left one is not converted.
  bool ComparesScalars() const {
    return (type_.IsNumeric() || type_.IsTemporal()) && left_conversion_ == Conversion::kNone &&
           !compares_time_with_text();
  }

 private:
  static bool IsSignedScalar(ValueKind kind) {
    return kind == ValueKind::kInt || (kind >= ValueKind::kDate && kind <= ValueKind::kTime);
  }

  // Text that is no valid TIME compares with the text of the TIME.
  int CompareTimeWithText(const Value& time, const Value& text,
                          const EvaluationContext& context) const;

  DataType type_;
  DataType time_type_;
  DataType left_type_;
  Conversion left_conversion_ = Conversion::kNone;
  ExpressionPtr right_;
};

// Returns the collation that the texts among `operands` have in common.
Collation DeriveComparisonCollation(const ExpressionList& operands);

}  // namespace twinleaf::expression

#endif  // TWINLEAF_EXPRESSION_OPERANDS_COMPARAND_H_
