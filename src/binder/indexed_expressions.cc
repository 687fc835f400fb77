#include "binder/indexed_expressions.h"

#include <algorithm>
#include <utility>

#include "binder/expression_binder.h"
#include "binder/scope.h"

namespace twinleaf::binder {
namespace {

using expression::FunctionId;

bool IsIndexed(const Source& source, uint32_t position) {
  return std::ranges::any_of(source.usable_indexes, [&](uint32_t index) {
    return std::ranges::count(source.table->indexes[index].columns, position,
                              &catalog::IndexColumn::position) != 0;
  });
}

// Returns whether a `column` that accepts a `value` also compares as that value does.
bool PreservesValues(const DataType& column, const DataType& value) {
  if (value.HasMembers() || value.id == TypeId::kNull) return false;
  if (value.IsString()) {
    return (column.id == TypeId::kVarchar || column.id == TypeId::kText) &&
           column.collation == value.collation;
  }
  if (value.id <= TypeId::kBigInt) return column.id <= TypeId::kBigInt;
  return column.id == value.id && column.scale >= value.scale;
}

// A quotient has more digits than its type.
bool HasDivision(const Expression& value) {
  return value->IsCall(FunctionId::kDivide) || std::ranges::any_of(value->arguments(), HasDivision);
}

class Substitution {
 public:
  Substitution(Expression definition, Expression column, BindingState& state)
      : definition_(std::move(definition)), column_(std::move(column)), state_(state) {}

  Expression ReplaceValue(const Expression& value) {
    if (!IsEquivalent(value, definition_, /*compares_parameters=*/false)) return value;
    if (value->HasAny(expression::kUsesParameters)) state_.properties.is_cacheable = false;
    return IsEquivalent(value, definition_, /*compares_parameters=*/true) ? column_ : value;
  }

  StatusOr<Expression> ReplaceOperands(const Expression& condition) {
    constexpr expression::FunctionSet kComparisons =
        expression::kRelations | expression::FunctionSet{FunctionId::kIn, FunctionId::kBetween,
                                                         FunctionId::kLike, FunctionId::kIsNull};
    ExpressionList arguments = condition->arguments();
    // The collation of a comparison with another text column could change.
    const auto text_column_count = std::ranges::count_if(arguments, [](const Expression& argument) {
      return argument->type().IsString() && argument->coercibility() <= Coercibility::kImplicit;
    });
    for (Expression& argument : arguments) {
      if (condition->IsCall({FunctionId::kAnd, FunctionId::kOr})) {
        TL_ASSIGN_OR_RETURN(argument, ReplaceOperands(argument));
      } else if (condition->IsCall(kComparisons) &&
                 (!argument->type().IsString() ||
                  argument->coercibility() == Coercibility::kImplicit ||
                  (argument->coercibility() == Coercibility::kExplicit &&
                   text_column_count == 1))) {
        argument = ReplaceValue(argument);
      }
    }
    if (arguments == condition->arguments()) return condition;
    return expression::MakeCall(condition->function_id(), std::move(arguments));
  }

 private:
  bool IsEquivalent(const Expression& value, const Expression& pattern,
                    bool compares_parameters) const {
    // Only the casts of a statement have this marker.
    if (value->IsCall(FunctionId::kExplicitCast))
      return IsEquivalent(value->arguments()[0], pattern, compares_parameters);
    if (pattern->kind() == ExpressionKind::kConstant) {
      if (value->kind() != ExpressionKind::kParameter) return IsSameValue(value, pattern);
      const auto& parameters = state_.context.parameters;
      return !compares_parameters ||
             (value->index() < parameters.size() &&
              parameters[value->index()] == pattern->constant() &&
              value->type().IsBinaryString() == pattern->type().IsBinaryString());
    }
    const DataType& type = value->type();
    return value->kind() == pattern->kind() && value->function_id() == pattern->function_id() &&
           value->index() == pattern->index() && type.collation == pattern->type().collation &&
           (value->kind() != ExpressionKind::kCast ||
            type.WithNullable(true) == pattern->type().WithNullable(true)) &&
           std::ranges::equal(value->arguments(), pattern->arguments(),
                              [&](const auto& left, const auto& right) {
                                return IsEquivalent(left, right, compares_parameters);
                              });
  }

  const Expression definition_;
  const Expression column_;
  BindingState& state_;
};

}  // namespace

Status SubstituteIndexedExpressions(LogicalQuery& query, ExpressionBinder& expressions,
                                    BindingState& state) {
  for (const SourcePointer& source : query.from.sources) {
    if (source->kind != Source::Kind::kTable) continue;
    for (uint32_t position = 0; position < source->table->columns.size(); ++position) {
      const catalog::Column& column = source->table->columns[position];
      if (!column.IsGenerated() || !IsIndexed(*source, position) ||
          state.stored_expression_depth > 0)
        continue;
      Scope row = MakeRowScope(*source, state.statement.slots);
      TL_ASSIGN_OR_RETURN(Expression definition,
                          expressions.BindStoredExpression(*column.default_expression, row));
      if (IsColumn(definition) || !definition->HasAny(expression::kUsesColumns) ||
          !PreservesValues(column.type, definition->type()) ||
          (column.type.id == TypeId::kDecimal && HasDivision(definition))) {
        continue;
      }
      Substitution substitution(std::move(definition),
                                state.statement.slots.MakeReference(source->first_slot + position),
                                state);
      for (Expression& condition : query.from.conditions) {
        TL_ASSIGN_OR_RETURN(condition, substitution.ReplaceOperands(condition));
      }
      if (query.is_grouped || query.is_distinct) continue;
      for (OrderKey& key : query.order) key.value = substitution.ReplaceValue(key.value);
    }
  }
  return OkStatus();
}

}  // namespace twinleaf::binder
