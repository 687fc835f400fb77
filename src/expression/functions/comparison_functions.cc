// Comparison operators, BETWEEN, IN, LIKE, GREATEST and LEAST.

#include <algorithm>
#include <functional>

#include "base/errors.h"
#include "expression/batch/kernels.h"
#include "expression/branch_search.h"
#include "expression/function.h"
#include "expression/operands/comparand.h"
#include "types/coercion.h"
#include "types/comparison.h"
#include "types/format.h"
#include "types/utf8.h"

namespace twinleaf::expression {
namespace {

using Definition = Expression::Definition;

// A predicate that compares its first argument with each of the others.
class ComparingNode : public Expression {
 public:
  ComparingNode(Definition definition, std::vector<Comparand> comparands)
      : Expression(std::move(definition)), comparands_(std::move(comparands)) {}

 protected:
  const Expression& left() const { return *arguments()[0]; }
  const std::vector<Comparand>& comparands() const { return comparands_; }

  static const Value& SetResult(bool is_known, bool truth, Value& scratch) {
    is_known ? scratch.SetInt(truth ? 1 : 0) : scratch.SetNull();
    return scratch;
  }

 private:
  std::vector<Comparand> comparands_;
};

template <typename Relation>
class RelationNode final : public ComparingNode {
 public:
  using ComparingNode::ComparingNode;

  const Value& Compute(RowView row, EvaluationContext& context, Value& scratch) const override {
    const Value& value = left().Compute(row, context, scratch);
    if (value.is_null()) return value;
    const int order = comparands()[0].Compare(value, row, context);
    return SetResult(order != Comparand::kUnknown, Relation()(order, 0), scratch);
  }

  bool ComputeBatch(BatchEvaluator& batch, ScalarVector& result) const override {
    constexpr AcceptedOrders kOrders[] = {{Relation()(-1, 0), Relation()(0, 0), Relation()(1, 0)}};
    return CompareVectors(left(), comparands(), kOrders, /*is_disjunction=*/false, batch, result);
  }
};

class NullSafeEqualNode final : public ComparingNode {
 public:
  using ComparingNode::ComparingNode;

  const Value& Compute(RowView row, EvaluationContext& context, Value& scratch) const override {
    const Value& value = left().Compute(row, context, scratch);
    const Comparand& comparand = comparands()[0];
    return SetResult(true,
                     value.is_null() ? arguments()[1]->Compute(row, context, scratch).is_null()
                                     : comparand.Compare(value, row, context) == 0,
                     scratch);
  }
};

class BetweenNode final : public ComparingNode {
 public:
  using ComparingNode::ComparingNode;

  const Value& Compute(RowView row, EvaluationContext& context, Value& scratch) const override {
    const Value& value = left().Compute(row, context, scratch);
    if (value.is_null()) return value;
    const int lower = comparands()[0].Compare(value, row, context);
    if (lower == -1) return SetResult(true, false, scratch);
    const int upper = comparands()[1].Compare(value, row, context);
    if (upper == 1) return SetResult(true, false, scratch);
    return SetResult(lower != Comparand::kUnknown && upper != Comparand::kUnknown, true, scratch);
  }

  bool ComputeBatch(BatchEvaluator& batch, ScalarVector& result) const override {
    constexpr AcceptedOrders kOrders[] = {{.equal = true, .greater = true},
                                          {.less = true, .equal = true}};
    return CompareVectors(left(), comparands(), kOrders, /*is_disjunction=*/false, batch, result);
  }
};

class InNode final : public ComparingNode {
 public:
  InNode(Definition definition, std::vector<Comparand> all_comparands)
      : ComparingNode(std::move(definition), std::move(all_comparands)) {
    const DataType& type = comparands()[0].type();
    const bool is_sortable = std::ranges::all_of(comparands(), [&](const Comparand& item) {
      return item.right().kind() == ExpressionKind::kConstant &&
             !item.right().constant().is_null() && item.type().id == type.id &&
             item.type().collation == type.collation && !item.compares_time_with_text();
    });
    if (!is_sortable) return;
    for (const Comparand& item : comparands()) sorted_constants_.push_back(item.right().constant());
    std::ranges::sort(sorted_constants_, [&](const Value& first, const Value& second) {
      return CompareValues(first, second, type) < 0;
    });
  }

  const Value& Compute(RowView row, EvaluationContext& context, Value& scratch) const override {
    const Value& value = left().Compute(row, context, scratch);
    if (value.is_null()) return value;
    if (!sorted_constants_.empty())
      return SetResult(true, ContainsConstant(value, context), scratch);
    if (comparands().size() >= kMinIndexedBranchCount) [[unlikely]] {
      if (const auto match = FindEqualComparand(comparands(), value, row, context)) {
        return match->StoreTruth(comparands().size(), scratch);
      }
    }
    bool has_null = false;
    for (const Comparand& item : comparands()) {
      const int order = item.Compare(value, row, context);
      if (order == 0) return SetResult(true, true, scratch);
      has_null |= order == Comparand::kUnknown;
    }
    return SetResult(!has_null, false, scratch);
  }

  bool ComputeBatch(BatchEvaluator& batch, ScalarVector& result) const override {
    constexpr AcceptedOrders kOrders[] = {{.equal = true}};
    return CompareVectors(left(), comparands(), kOrders, /*is_disjunction=*/true, batch, result);
  }

 private:
  bool ContainsConstant(const Value& value, EvaluationContext& context) const {
    for (RowView rest = sorted_constants_; !rest.empty();) {
      const size_t middle = rest.size() / 2;
      const int order = comparands()[0].CompareWith(value, rest[middle], context);
      if (order == 0) return true;
      rest = order < 0 ? rest.first(middle) : rest.subspan(middle + 1);
    }
    return false;
  }

  // Empty unless all items are non-NULL constants with one comparison type.
  Row sorted_constants_;
};

template <typename Node>
StatusOr<ExpressionPtr> BindComparison(Definition definition) {
  const Collation collation = DeriveComparisonCollation(definition.arguments);
  std::vector<Comparand> comparands;
  for (const ExpressionPtr& right : std::span(definition.arguments).subspan(1)) {
    TL_ASSIGN_OR_RETURN(
        comparands.emplace_back(),
        Comparand::Make(definition.arguments[0], right, definition.function->id, collation));
  }
  const bool compares_times = std::ranges::any_of(
      comparands, [](const Comparand& item) { return item.type().id == TypeId::kTime; });
  definition.type =
      DataType::Boolean().WithNullable(!std::is_same_v<Node, NullSafeEqualNode> &&
                                       (compares_times || IsAnyNullable(definition.arguments)));
  return std::make_shared<Node>(std::move(definition), std::move(comparands));
}

Value Like(const Invocation& call) {
  const std::string_view escape = call.size() > 2 ? call.GetString(2) : "\\";
  if (escape.size() > 1 && CountCharacters(escape) > 1) {
    return call.Fail(MakeError(errors::kInvalidArgument, "Incorrect arguments to ESCAPE"));
  }
  const std::optional<bool> matches =
      TryMatchLike(call.GetString(0), call.GetString(1), escape, call.collation);
  return matches ? Value::Bool(*matches) : call.Fail(MakeLikeLimitError());
}

Value CompareTexts(const Invocation& call) {
  return Value::Int(
      std::clamp(CompareStrings(call.GetString(0), call.GetString(1), call.collation), -1, 1));
}

Value FindInterval(const Invocation& call) {
  if (call.arguments[0].is_null()) return Value::Int(-1);
  size_t index = 1;
  while (index < call.size() && (call.arguments[index].is_null() ||
                                 CompareNumbers(call.arguments[index], call.arguments[0]) <= 0))
    ++index;
  return Value::Int(static_cast<int64_t>(index - 1));
}

// GREATEST if `Sign` is 1, and LEAST if it is -1.
template <int Sign>
class ExtremeNode final : public Expression {
 public:
  ExtremeNode(Definition definition, ExpressionList operands, DataType date_type)
      : Expression(std::move(definition)),
        operands_(std::move(operands)),
        date_type_(std::move(date_type)) {}

  const Value& Compute(RowView row, EvaluationContext& context, Value& scratch) const override {
    Value extreme;
    Value extreme_date;
    int fractional_digits = 0;
    for (size_t i = 0; i < operands_.size(); ++i) {
      const Value& value = operands_[i]->Compute(row, context, scratch);
      if (value.is_null()) return value;
      if (!date_type_.HasDate()) {
        UpdateExtreme(value, type(), &extreme);
        continue;
      }
      const DataType& source = operands_[i]->type();
      Value text = value;
      ApplyConversion(source, Conversion::kText, context, &text);
      // A number counts as its text: 1024 is no date, although it is one in a comparison.
      Value date = source.IsNumeric() ? text : value;
      ApplyConversion(source, Conversion::kComparableDateTime, context, &date);
      if (!source.IsTemporal() && !date.is_null() && !context.Allows(date.GetDateTime()))
        date = Value::FromDate({});
      UpdateExtreme(date, date_type_, &extreme_date);
      // A parameter has the digits of its text, unless it is a prepared date or time.
      const bool is_parameter =
          operands_[i]->kind() == ExpressionKind::kParameter &&
          (!source.IsTemporal() || operands_[i]->label() == kLiteralParameterLabel);
      fractional_digits =
          std::max(fractional_digits,
                   GetFractionalDigits(is_parameter ? *MakeConstant(value) : *operands_[i]));
      if (source.IsString() && !ParseDateTime(value.GetString()))
        fractional_digits = kMaxFractionalDigits;
      UpdateExtreme(text, type(), &extreme);
    }
    // If the extreme is no valid date, the comparison of the texts decides.
    if (!extreme_date.is_null() && extreme_date.GetDateTime() != DateTime()) {
      const DateTime date = extreme_date.GetDateTime();
      extreme.SetString(FormatValue(
          date_type_.id == TypeId::kDate ? Value::FromDate(date) : Value::FromDateTime(date),
          DataType::Temporal(date_type_.id, fractional_digits)));
    }
    scratch = std::move(extreme);
    return scratch;
  }

 private:
  static void UpdateExtreme(const Value& value, const DataType& type, Value* extreme) {
    const int order = extreme->is_null() ? 1 : Sign * CompareValues(value, *extreme, type);
    // Of equal texts or decimals, GREATEST gives the last.
    const bool prefers_last = Sign > 0 && (type.IsString() || type.id == TypeId::kDecimal);
    if (order > 0 || (order == 0 && prefers_last)) *extreme = value;
  }

  ExpressionList operands_;
  // Set if dates are mixed with text or numbers. They compare as dates, and give text.
  DataType date_type_;
};

template <int Sign>
StatusOr<ExpressionPtr> BindExtreme(Definition definition) {
  DataType merged;
  DataType date_type;
  for (const ExpressionPtr& argument : definition.arguments) {
    merged = MergeTypes(merged,
                        argument->type().id == TypeId::kJson ? DataType::Text() : argument->type());
    if (argument->type().HasDate()) date_type = MergeTypes(date_type, argument->type());
  }
  if (merged.IsString()) {
    const DerivedCollation derived =
        DeriveCollation(definition.arguments, definition.function->GetName());
    merged.collation = derived.collation;
    definition.coercibility = derived.coercibility;
    if (date_type.id == TypeId::kTimestamp) date_type.id = TypeId::kDateTime;
  } else {
    date_type = DataType::Null();
  }
  if (merged.id == TypeId::kDecimal) merged.is_unsigned = false;
  ExpressionList operands;
  for (const ExpressionPtr& argument : definition.arguments) {
    operands.push_back(date_type.HasDate() ? argument : MakeWidenedOperand(argument, merged));
  }
  definition.type = merged.WithNullable(IsAnyNullable(definition.arguments));
  return std::make_shared<ExtremeNode<Sign>>(std::move(definition), std::move(operands),
                                             std::move(date_type));
}

constexpr Function kComparisonFunctions[] = {
    {FunctionId::kEqual, "=", "vv", BindComparison<RelationNode<std::equal_to<>>>},
    {FunctionId::kNotEqual, "<> !=", "vv", BindComparison<RelationNode<std::not_equal_to<>>>},
    {FunctionId::kLess, "<", "vv", BindComparison<RelationNode<std::less<>>>},
    {FunctionId::kLessOrEqual, "<=", "vv", BindComparison<RelationNode<std::less_equal<>>>},
    {FunctionId::kGreater, ">", "vv", BindComparison<RelationNode<std::greater<>>>},
    {FunctionId::kGreaterOrEqual, ">=", "vv", BindComparison<RelationNode<std::greater_equal<>>>},
    {FunctionId::kNullSafeEqual, "<=>", "vv", BindComparison<NullSafeEqualNode>},
    {FunctionId::kBetween, "between", "vvv", BindComparison<BetweenNode>},
    {FunctionId::kIn, "in", "vv|v*", BindComparison<InNode>},
    {FunctionId::kLike, "like", "ss|x", InferBoolean, Like, Function::kNeverNull},
    {FunctionId::kStrcmp, "strcmp", "ss", InferInteger, CompareTexts, Function::kNeverNull},
    {FunctionId::kInterval, "interval", "nn|n*", InferInteger, FindInterval,
     Function::kAcceptsNull | Function::kNeverNull},
    {FunctionId::kGreatest, "greatest", "vv|v*", BindExtreme<1>},
    {FunctionId::kLeast, "least", "vv|v*", BindExtreme<-1>},
};

}  // namespace

Status MakeLikeLimitError() {
  return MakeError(errors::kMatchTimeout,
                   "The LIKE pattern needs too many steps to match this text.");
}

std::span<const Function> GetComparisonFunctions() { return kComparisonFunctions; }

}  // namespace twinleaf::expression
