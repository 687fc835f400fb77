// Logical operators, and the functions that choose one of their arguments.

#include <algorithm>

#include "base/errors.h"
#include "expression/batch/kernels.h"
#include "expression/branch_search.h"
#include "expression/function.h"
#include "expression/operands/comparand.h"

namespace twinleaf::expression {
namespace {

using Definition = Expression::Definition;

// AND if `Decisive` is false, and OR if it is true.
template <bool Decisive>
class JunctionNode final : public Expression {
 public:
  explicit JunctionNode(Definition definition) : Expression(std::move(definition)) {
    for (const ExpressionPtr& argument : arguments())
      operands_.push_back(MakeOperand(argument, Conversion::kNumber));
  }

  const Value& Compute(RowView row, EvaluationContext& context, Value& scratch) const override {
    return Combine</*IsCondition=*/false>(row, context, scratch);
  }

  bool ComputeBatch(BatchEvaluator& batch, ScalarVector& result) const override {
    return CombineTruthVectors(operands_, /*is_disjunction=*/Decisive, batch, result);
  }

  template <bool IsCondition>
  const Value& Combine(RowView row, EvaluationContext& context, Value& scratch) const {
    if (Decisive && operands_.size() >= kMinIndexedBranchCount) [[unlikely]] {
      if (const auto match = FindTrueCondition(operands_, row, context)) {
        return match->StoreTruth(operands_.size(), scratch);
      }
    }
    bool has_null = false;
    for (const ExpressionPtr& operand : operands_) {
      const Value& value = IsCondition ? ComputeCondition(*operand, row, context, scratch)
                                       : operand->Compute(row, context, scratch);
      if (value.is_null()) {
        if (IsCondition && !Decisive) return value;
        has_null = true;
      } else if (IsTrue(value) == Decisive) {
        scratch.SetInt(Decisive ? 1 : 0);
        return scratch;
      }
    }
    has_null ? scratch.SetNull() : scratch.SetInt(Decisive ? 0 : 1);
    return scratch;
  }

 private:
  ExpressionList operands_;
};

template <bool Decisive>
StatusOr<ExpressionPtr> BindJunction(Definition definition) {
  definition.type = DataType::Boolean().WithNullable(IsAnyNullable(definition.arguments));
  return std::make_shared<JunctionNode<Decisive>>(std::move(definition));
}

template <Truth IfNull, Truth IfFalse, Truth IfTrue>
class TruthTestNode final : public Expression {
 public:
  static StatusOr<ExpressionPtr> Bind(Definition definition) {
    definition.type = DataType::Boolean().WithNullable(IfNull == Truth::kUnknown &&
                                                       IsAnyNullable(definition.arguments));
    return std::make_shared<TruthTestNode>(std::move(definition));
  }

  explicit TruthTestNode(Definition definition)
      : Expression(std::move(definition)),
        operand_(MakeOperand(arguments()[0],
                             IfFalse == IfTrue ? Conversion::kNone : Conversion::kNumber)) {}

  const Value& Compute(RowView row, EvaluationContext& context, Value& scratch) const override {
    const Value& value = operand_->Compute(row, context, scratch);
    const Truth truth = value.is_null()                      ? IfNull
                        : IfFalse == IfTrue || IsTrue(value) ? IfTrue
                                                             : IfFalse;
    truth == Truth::kUnknown ? scratch.SetNull() : scratch.SetInt(static_cast<int>(truth));
    return scratch;
  }

  bool ComputeBatch(BatchEvaluator& batch, ScalarVector& result) const override {
    return TestTruthVector(*operand_, {IfNull, IfFalse, IfTrue}, batch, result);
  }

 private:
  ExpressionPtr operand_;
};

Value ExclusiveOr(const Invocation& call) {
  return Value::Bool(IsTrue(call.arguments[0]) != IsTrue(call.arguments[1]));
}

// Sets the type of `definition` to one that holds all of `results`, and converts them to it.
void MergeResults(Definition& definition, ExpressionList& results) {
  DataType type = DataType::Null().WithNullable(false);
  for (const ExpressionPtr& result : results) type = MergeTypes(type, result->type());
  if (type.IsString()) {
    const DerivedCollation derived = DeriveCollation(results, definition.function->GetName());
    type.collation = derived.collation;
    definition.coercibility = derived.coercibility;
  }
  if (type.id == TypeId::kDecimal) type.is_unsigned = false;
  for (ExpressionPtr& result : results) result = MakeWidenedOperand(result, type);
  definition.type = std::move(type);
}

// CASE with conditions, or with an operand and comparands. The last result is that of ELSE.
class CaseNode final : public Expression {
 public:
  CaseNode(Definition definition, ExpressionList conditions, std::vector<Comparand> comparands,
           ExpressionList results, bool is_if)
      : Expression(std::move(definition)),
        conditions_(std::move(conditions)),
        comparands_(std::move(comparands)),
        results_(std::move(results)),
        is_if_(is_if) {}

  const Value& Compute(RowView row, EvaluationContext& context, Value& scratch) const override {
    return results_[FindBranch(row, context, scratch)]->Compute(row, context, scratch);
  }

  bool ComputeBatch(BatchEvaluator& batch, ScalarVector& result) const override {
    return comparands_.empty() && ChooseVectorElements(conditions_, results_, batch, result);
  }

  // Returns a node that converts each result by the result's own type.
  ExpressionPtr ConvertResults(Conversion conversion) const {
    ExpressionList results = results_;
    const size_t first_result = comparands_.empty() ? 1 : 2;
    for (size_t i = 0; first_result + 2 * i <= arguments().size(); ++i) {
      const size_t index = std::min(first_result + 2 * i, arguments().size() - 1);
      results[i] = MakeOperand(arguments()[index], conversion);
    }
    return std::make_shared<CaseNode>(
        Definition{.kind = ExpressionKind::kCast, .arguments = arguments()}, conditions_,
        comparands_, std::move(results), is_if_);
  }

 private:
  size_t FindBranch(RowView row, EvaluationContext& context, Value& scratch) const {
    if (conditions_.size() >= kMinIndexedBranchCount) [[unlikely]] {
      if (const auto match = FindTrueCondition(conditions_, row, context)) return match->index;
    }
    for (size_t i = 0; i < conditions_.size(); ++i) {
      const Value& value = is_if_ ? ComputeCondition(*conditions_[i], row, context, scratch)
                                  : conditions_[i]->Compute(row, context, scratch);
      if (!value.is_null() && IsTrue(value)) return i;
    }
    if (!comparands_.empty()) {
      const Value& value = arguments()[0]->Compute(row, context, scratch);
      if (comparands_.size() >= kMinIndexedBranchCount && !value.is_null()) [[unlikely]] {
        if (const auto match = FindEqualComparand(comparands_, value, row, context))
          return match->index;
      }
      for (size_t i = 0; i < comparands_.size() && !value.is_null(); ++i) {
        if (comparands_[i].Compare(value, row, context) == 0) return i;
      }
    }
    return results_.size() - 1;
  }

  ExpressionList conditions_;
  std::vector<Comparand> comparands_;
  ExpressionList results_;
  bool is_if_;  // In MySQL, an AND of CASE WHEN goes on after NULL.
};

template <bool HasOperand>
StatusOr<ExpressionPtr> BindCase(Definition definition) {
  const ExpressionList& arguments = definition.arguments;
  ExpressionList conditions;
  std::vector<Comparand> comparands;
  ExpressionList results;
  ExpressionList compared = {arguments[0]};
  for (size_t i = 1; HasOperand && i + 1 < arguments.size(); i += 2)
    compared.push_back(arguments[i]);
  const Collation collation = DeriveComparisonCollation(compared);
  size_t index = HasOperand ? 1 : 0;
  for (; index + 1 < arguments.size(); index += 2) {
    if (HasOperand) {
      TL_ASSIGN_OR_RETURN(comparands.emplace_back(), Comparand::Make(arguments[0], arguments[index],
                                                                     FunctionId::kCase, collation));
    } else {
      conditions.push_back(MakeOperand(arguments[index], Conversion::kNumber));
    }
    results.push_back(arguments[index + 1]);
  }
  results.push_back(index < arguments.size() ? arguments[index] : MakeConstant(Value::Null()));
  MergeResults(definition, results);
  const bool is_if = definition.function->id == FunctionId::kIf;
  return std::make_shared<CaseNode>(std::move(definition), std::move(conditions),
                                    std::move(comparands), std::move(results), is_if);
}

class CoalesceNode final : public Expression {
 public:
  CoalesceNode(Definition definition, ExpressionList results)
      : Expression(std::move(definition)), results_(std::move(results)) {}

  const Value& Compute(RowView row, EvaluationContext& context, Value& scratch) const override {
    for (const ExpressionPtr& result : results_) {
      if (const Value& value = result->Compute(row, context, scratch); !value.is_null())
        return value;
    }
    scratch.SetNull();
    return scratch;
  }

  bool ComputeBatch(BatchEvaluator& batch, ScalarVector& result) const override {
    return CoalesceVectors(results_, batch, result);
  }

 private:
  ExpressionList results_;
};

StatusOr<ExpressionPtr> BindCoalesce(Definition definition) {
  ExpressionList results = definition.arguments;
  MergeResults(definition, results);
  definition.type.nullable =
      std::ranges::all_of(definition.arguments,
                          [](const ExpressionPtr& argument) { return argument->type().nullable; });
  return std::make_shared<CoalesceNode>(std::move(definition), std::move(results));
}

class NullIfNode final : public Expression {
 public:
  NullIfNode(Definition definition, Comparand comparand)
      : Expression(std::move(definition)), comparand_(std::move(comparand)) {}

  const Value& Compute(RowView row, EvaluationContext& context, Value& scratch) const override {
    const Value& value = arguments()[0]->Compute(row, context, scratch);
    if (value.is_null() || comparand_.Compare(value, row, context) != 0) return value;
    scratch.SetNull();
    return scratch;
  }

 private:
  Comparand comparand_;
};

StatusOr<ExpressionPtr> BindNullIf(Definition definition) {
  TL_ASSIGN_OR_RETURN(
      Comparand comparand,
      Comparand::Make(definition.arguments[0], definition.arguments[1], FunctionId::kNullif));
  definition.type = MergeTypes(definition.arguments[0]->type(), DataType::Null());
  definition.coercibility = definition.arguments[0]->coercibility();
  return std::make_shared<NullIfNode>(std::move(definition), std::move(comparand));
}

StatusOr<ExpressionPtr> BindIdentity(Definition definition) {
  ExpressionList results = definition.arguments;
  definition.type = results[0]->type();
  // Drivers read TINYINT(1) as a boolean.
  if (definition.type.id == TypeId::kTinyInt) definition.type.length = 0;
  definition.coercibility = results[0]->coercibility();
  return std::make_shared<CoalesceNode>(std::move(definition), std::move(results));
}

// Unlike CAST, it does not pad the DECIMAL that a text starts with.
StatusOr<ExpressionPtr> BindParameterCast(Definition definition) {
  ExpressionPtr result = definition.arguments[0];
  definition.type = result->type();
  definition.coercibility = result->coercibility();
  if (result->kind() == ExpressionKind::kCast && result->type().id == TypeId::kDecimal) {
    TL_ASSIGN_OR_RETURN(result, MakeCall(FunctionId::kDecimalOperand,
                                         {result->arguments()[0], result->arguments()[0]}));
  }
  return std::make_shared<CoalesceNode>(std::move(definition), ExpressionList{result});
}

// The text of a CAST in the statement has the rank of a column, unlike that of an internal cast.
StatusOr<ExpressionPtr> BindExplicitCast(Definition definition) {
  ExpressionList results = definition.arguments;
  definition.type = results[0]->type();
  definition.coercibility = Coercibility::kImplicit;
  return std::make_shared<CoalesceNode>(std::move(definition), std::move(results));
}

// assign_to_column(value, sample, 'column_name', is_strict) converts `value` for storage in a
// column that has the type of `sample`.
Value AssignToSampleColumn(const Invocation& call) {
  Value value = call.arguments[0];
  const bool was_strict = call.context.strict;
  call.context.strict = was_strict || call.GetInt(3) != 0;
  // As in Expression::EvaluateForColumn().
  const bool is_decimal = value.kind() == ValueKind::kDecimal && call.node.type().IsString();
  Status status = AssignToColumn(is_decimal ? GetLiteralType(value) : call.GetType(0),
                                 call.node.type(), {call.GetString(2)}, call.context, &value);
  call.context.strict = was_strict;
  return status.ok() ? value : call.Fail(std::move(status));
}

StatusOr<ExpressionPtr> BindAssignment(Definition definition) {
  const auto is_constant = [&](size_t index) {
    const Expression& argument = *definition.arguments[index];
    return argument.kind() == ExpressionKind::kConstant && !argument.type().nullable;
  };
  if (!is_constant(2) || !is_constant(3)) {
    return MakeError(errors::kInvalidArgument, "Incorrect arguments to assign_to_column");
  }
  definition.coercibility = Coercibility::kImplicit;
  return BindKernel(
      std::move(definition),
      [](const TypeInput& input) { return input.GetType(1).WithNullable(true); },
      AssignToSampleColumn);
}

// A scalar subquery that is computed in advance must fail only if a row needs its value. So
// single_row(first_row(subquery), has_second_row(subquery)) defers its error 1242.
template <bool ReturnsValue>
class RowCountGuardNode final : public Expression {
 public:
  static StatusOr<ExpressionPtr> Bind(Definition definition) {
    definition.type =
        ReturnsValue ? definition.arguments[0]->type().WithNullable(true) : DataType::Boolean();
    definition.coercibility = definition.arguments[0]->coercibility();
    return std::make_shared<RowCountGuardNode>(std::move(definition));
  }

  explicit RowCountGuardNode(Definition definition) : Expression(std::move(definition)) {}

  const Value& Compute(RowView row, EvaluationContext& context, Value& scratch) const override {
    if (!context.error.ok()) return context.Fail(OkStatus());
    const Value& value = arguments()[0]->Compute(row, context, scratch);
    const bool has_second_row = HasErrorCode(context.error, errors::kSubqueryHasSeveralRows);
    if (has_second_row) context.error = OkStatus();
    if (ReturnsValue) return value;
    scratch.SetInt(has_second_row ? 1 : 0);
    return scratch;
  }
};

StatusOr<ExpressionPtr> BindSingleRow(Definition definition) {
  definition.coercibility = definition.arguments[0]->coercibility();
  return BindKernel(std::move(definition), InferFirstType, [](const Invocation& call) {
    return call.arguments[1] == Value::Int(1)
               ? call.Fail(
                     MakeError(errors::kSubqueryHasSeveralRows, "Subquery returns more than 1 row"))
               : call.arguments[0];
  });
}

using enum Truth;

constexpr Function kControlFunctions[] = {
    {FunctionId::kAnd, "and", "v|v*", BindJunction<false>},
    {FunctionId::kOr, "or", "v|v*", BindJunction<true>},
    {FunctionId::kXor, "xor", "nn", InferBoolean, ExclusiveOr, Function::kNeverNull},
    {FunctionId::kNot, "not", "v", TruthTestNode<kUnknown, kTrue, kFalse>::Bind},
    {FunctionId::kIsNull, "is_null isnull", "v", TruthTestNode<kTrue, kFalse, kFalse>::Bind},
    {FunctionId::kIsNotNull, "is_not_null", "v", TruthTestNode<kFalse, kTrue, kTrue>::Bind},
    {FunctionId::kIsTrue, "is_true", "v", TruthTestNode<kFalse, kFalse, kTrue>::Bind},
    {FunctionId::kIsFalse, "is_false", "v", TruthTestNode<kFalse, kTrue, kFalse>::Bind},
    {FunctionId::kCase, "case", "vv|v*", BindCase<false>},
    {FunctionId::kSimpleCase, "simple_case", "vvv|v*", BindCase<true>},
    {FunctionId::kIf, "if", "vvv", BindCase<false>},
    {FunctionId::kCoalesce, "coalesce", "v|v*", BindCoalesce},
    {FunctionId::kIfnull, "ifnull", "vv", BindCoalesce},
    {FunctionId::kNullif, "nullif", "vv", BindNullIf},
    {FunctionId::kFirstRow, "first_row", "v", RowCountGuardNode<true>::Bind},
    {FunctionId::kHasSecondRow, "has_second_row", "v", RowCountGuardNode<false>::Bind},
    {FunctionId::kSingleRow, "single_row", "vi", BindSingleRow, Function::kAcceptsNull},
    {FunctionId::kAnyValue, "any_value", "v", BindIdentity},
    // The value of an outer query's alias. It is constant during one run of the subquery.
    {FunctionId::kAliasOperand, "alias_operand", "v", BindIdentity},
    {FunctionId::kExplicitCast, "explicit_cast", "v", BindExplicitCast},
    {FunctionId::kParameterCast, "parameter_cast", "v", BindParameterCast},
    {FunctionId::kParameterTimeSum, "parameter_time_sum", "v", BindIdentity},
    {FunctionId::kAssignToColumn, "assign_to_column", "vvxi", BindAssignment,
     Function::kAcceptsNull},
};

}  // namespace

const Value& ComputeCondition(const Expression& condition, RowView row, EvaluationContext& context,
                              Value& scratch) {
  if (const Function* const function = condition.definition().function) {
    if (function->bind == BindJunction<false>)
      return static_cast<const JunctionNode<false>&>(condition).Combine<true>(row, context,
                                                                              scratch);
    if (function->bind == BindJunction<true>)
      return static_cast<const JunctionNode<true>&>(condition).Combine<true>(row, context, scratch);
  }
  return condition.Compute(row, context, scratch);
}

ExpressionPtr ConvertBranches(const Expression& operand, Conversion conversion) {
  const auto* node = dynamic_cast<const CaseNode*>(&operand);
  return node == nullptr ? nullptr : node->ConvertResults(conversion);
}

std::span<const Function> GetControlFunctions() { return kControlFunctions; }

}  // namespace twinleaf::expression
