#include "binder/indexed_expressions.h"

#include <algorithm>
#include <optional>
#include <utility>

#include "binder/created_text.h"
#include "binder/expression_binder.h"
#include "binder/scope.h"
#include "expression/settings_dependence.h"
#include "types/coercion.h"

namespace twinleaf::binder {
namespace {

using expression::FunctionId;

// The offsets of two time zones differ by up to 28 hours.
constexpr int kMaxZoneDayCount = 2;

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
  // A DOUBLE(M, D) is rounded when it is stored, and compared with a tolerance.
  if (value.IsFloatingPoint()) {
    return column.id == value.id && !column.is_unsigned && column.scale == kFloatingScale &&
           value.scale == kFloatingScale;
  }
  return column.id == value.id && column.scale >= value.scale;
}

// Returns the lowest and the highest value of the integer or DECIMAL `type`.
std::pair<double, double> GetLimits(const DataType& type) {
  if (type.IsInteger()) {
    const IntegerRange range = GetIntegerRange(type);
    return {static_cast<double>(range.min), static_cast<double>(range.max)};
  }
  const double maximum = ConvertToDouble(
      Value::FromDecimal(Decimal::GetMaximum(static_cast<int>(type.length), type.scale)));
  return {type.is_unsigned ? 0 : -maximum, maximum};
}

// Returns whether `column` can cut off or clamp a `value`, as it does without an error for trailing
// spaces, and after IGNORE.
bool IsNarrower(const DataType& column, const DataType& value) {
  if (value.IsString()) return column.length < value.length;
  if (!value.IsNumeric() || value.IsFloatingPoint()) return false;
  return GetLimits(column).first > GetLimits(value).first ||
         GetLimits(column).second < GetLimits(value).second;
}

// Returns whether the rules for comparing `value` with `operand` are those for a column. For
// example, a number beside a DATE column is a date, and beside DATE() it is a number.
bool ComparesLikeColumn(const DataType& value, const DataType& operand) {
  return operand.id == TypeId::kNull || operand.IsString() ||
         (value.IsNumeric() && operand.IsNumeric()) || (value.IsTemporal() && operand.IsTemporal());
}

// A quotient has more digits than its type.
bool HasDivision(const Expression& value) {
  return value->IsCall(FunctionId::kDivide) || std::ranges::any_of(value->arguments(), HasDivision);
}

// Returns whether `value` is DATE() of a TIMESTAMP column, which differs by at most
// kMaxZoneDayCount between time zones.
bool IsLocalDate(const Expression& value) {
  return (value->IsCall(FunctionId::kDate) || value->kind() == ExpressionKind::kCast) &&
         value->type().id == TypeId::kDate && IsColumn(value->arguments()[0]) &&
         value->arguments()[0]->type().id == TypeId::kTimestamp;
}

class Substitution {
 public:
  Substitution(Expression definition, Expression column, BindingState& state)
      : definition_(std::move(definition)), column_(std::move(column)), state_(state) {}

  Expression ReplaceSortKey(const Expression& value) {
    const bool keeps_order = !ReplacesNull() && !IsLocalDate(definition_) &&
                             !IsNarrower(column_->type(), definition_->type());
    return keeps_order && RepeatsDefinition(value) ? column_ : value;
  }

  // Returns a condition that is true for the same rows as `condition`.
  StatusOr<Expression> ReplaceOperands(const Expression& condition) {
    constexpr expression::FunctionSet kComparisons =
        expression::kRelations | expression::FunctionSet{FunctionId::kIn, FunctionId::kBetween,
                                                         FunctionId::kLike, FunctionId::kIsNull};
    const bool is_comparison = condition->IsCall(kComparisons);
    if (is_comparison && IsLocalDate(definition_)) return AddDateBounds(condition);
    ExpressionList arguments = condition->arguments();
    for (Expression& argument : arguments) {
      if (condition->IsCall({FunctionId::kAnd, FunctionId::kOr})) {
        TL_ASSIGN_OR_RETURN(argument, ReplaceOperands(argument));
      } else if (is_comparison && RepeatsDefinition(argument) &&
                 CanReplaceOperand(*condition, argument)) {
        argument = column_;
      }
    }
    if (arguments == condition->arguments()) return condition;
    TL_ASSIGN_OR_RETURN(Expression replaced,
                        expression::MakeCall(condition->function_id(), std::move(arguments)));
    if (!is_comparison || !ReplacesNull()) return replaced;
    return expression::MakeConjunction({replaced, condition});
  }

 private:
  // Whether the column can have an implicit default for NULL, as after IGNORE.
  bool ReplacesNull() const { return definition_->type().nullable && !column_->type().nullable; }

  bool RepeatsDefinition(const Expression& value) {
    if (!IsEquivalent(value, definition_, /*compares_parameters=*/false)) return false;
    if (value->HasAny(expression::kUsesParameters)) state_.properties.is_cacheable = false;
    return IsEquivalent(value, definition_, /*compares_parameters=*/true);
  }

  bool CanReplaceOperand(const expression::Expression& comparison, const Expression& value) {
    const DataType& type = value->type();
    const bool is_like = comparison.IsCall(FunctionId::kLike);
    // A number or a time is formatted with the scale of its type.
    if ((is_like && !type.IsString()) ||
        (ReplacesNull() && comparison.IsCall({FunctionId::kIsNull, FunctionId::kNullSafeEqual}))) {
      return false;
    }
    // The collation of a comparison with another text column could change.
    const auto is_text_column = [](const Expression& operand) {
      return operand->type().IsString() && operand->coercibility() <= Coercibility::kImplicit;
    };
    if (type.IsString() && value->coercibility() != Coercibility::kImplicit &&
        (value->coercibility() != Coercibility::kExplicit ||
         std::ranges::count_if(comparison.arguments(), is_text_column) != 1)) {
      return false;
    }
    const bool is_narrower = IsNarrower(column_->type(), definition_->type());
    return std::ranges::all_of(comparison.arguments(), [&](const Expression& operand) {
      return operand == value || (ComparesLikeColumn(type, operand->type()) &&
                                  (!is_narrower || IsWithinLimits(operand, is_like)));
    });
  }

  // Returns whether `operand` is a constant that compares with a value that the column has cut off
  // or clamped as it does with the whole value.
  bool IsWithinLimits(const Expression& operand, bool is_pattern) {
    const std::optional<Value> constant = EvaluateConstant(operand);
    if (!constant || constant->is_null()) return constant.has_value();
    const Value& value = *constant;
    if (column_->type().IsString()) {
      const std::string_view text = value.GetString();
      const size_t wildcard_offset = is_pattern ? text.find('%') : std::string_view::npos;
      return text.size() < column_->type().length && wildcard_offset >= text.size() - 1;
    }
    if (operand->type().IsBinaryString()) return false;  // X'0100' is compared as 256.
    const double number = ConvertToDouble(value);
    const auto [minimum, maximum] = GetLimits(column_->type());
    return number < maximum &&
           (number > minimum || minimum <= GetLimits(definition_->type()).first);
  }

  // The column has the date in the zone of the session that wrote the row. So it cannot decide
  // `comparison`, but it can rule out the rows of other days.
  StatusOr<Expression> AddDateBounds(const Expression& comparison) {
    using enum FunctionId;
    const ExpressionList& operands = comparison->arguments();
    if (!comparison->IsCall({kEqual, kLess, kLessOrEqual, kGreater, kGreaterOrEqual, kBetween}) ||
        !RepeatsDefinition(operands[0])) {
      return comparison;
    }
    ExpressionList conditions;
    for (const bool is_lower : {true, false}) {
      const Expression& bound = is_lower ? operands[1] : operands.back();
      if (comparison->IsCall(is_lower ? expression::FunctionSet{kLess, kLessOrEqual}
                                      : expression::FunctionSet{kGreater, kGreaterOrEqual}) ||
          !std::all_of(operands.begin() + 1, operands.end(),
                       [this](const Expression& operand) { return IsOrdinaryDate(operand); })) {
        continue;
      }
      TL_ASSIGN_OR_RETURN(
          const Expression day,
          expression::MakeCall(is_lower ? kDateSub : kDateAdd,
                               {expression::MakeCast(bound, DataType::Temporal(TypeId::kDate)),
                                expression::MakeConstant(Value::Int(kMaxZoneDayCount)),
                                expression::MakeConstant(Value::String("day"))}));
      TL_ASSIGN_OR_RETURN(
          conditions.emplace_back(),
          expression::MakeCall(is_lower ? kGreaterOrEqual : kLessOrEqual, {column_, day}));
    }
    conditions.push_back(comparison);
    return expression::MakeConjunction(std::move(conditions));
  }

  // Returns whether `operand` is a constant date to which a few days can be added or subtracted.
  bool IsOrdinaryDate(const Expression& operand) {
    if (!operand->type().HasDate() && !operand->type().IsString()) return false;
    if (operand->type().HasDate() && operand->HasAny(expression::kUsesStatementTime)) {
      // Such as CURDATE() - INTERVAL 7 DAY. COALESCE() or IF() could choose an extreme date.
      return operand->IsCall({FunctionId::kCurdate, FunctionId::kNow}) ||
             (operand->IsCall(FunctionId::kDateSub) && IsOrdinaryDate(operand->arguments()[0]) &&
              EvaluateConstant(operand->arguments()[1]));
    }
    const std::optional<Value> value = EvaluateConstant(operand);
    if (!value || value->is_null()) return false;
    const std::optional<ParsedDateTime> date = ConvertToDateTime(*value, {});
    return date && !date->has_trailing_text && !date->value.HasZeroPart() && date->value.year > 1 &&
           date->value.year < 9999;
  }

  // Returns nothing if `operand` reads more than parameters. A plan that uses those is not cached.
  std::optional<Value> EvaluateConstant(const Expression& operand) {
    if (operand->HasAny(~unsigned{expression::kUsesParameters})) return std::nullopt;
    if (operand->HasAny(expression::kUsesParameters)) state_.properties.is_cacheable = false;
    expression::EvaluationContext context;
    context.parameters = state_.context.parameters;
    Value value;
    if (!EvaluateIfShort(*operand, context, &value).ok()) return std::nullopt;
    return value;
  }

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
           FindComparisonCollation(*value) == FindComparisonCollation(*pattern) &&
           (value->kind() != ExpressionKind::kCast ||
            type.WithNullable(true) == pattern->type().WithNullable(true)) &&
           std::ranges::equal(
               value->arguments(), pattern->arguments(), [&](const auto& left, const auto& right) {
                 return IsEquivalent(RemoveConnectionCollation(left), right, compares_parameters);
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
          // The column has the result for the settings of the session that wrote the row.
          (MayUseTimeZone(*definition) && !IsLocalDate(definition)) || MayParseDate(*definition) ||
          (column.type.id == TypeId::kDecimal && HasDivision(definition))) {
        continue;
      }
      Substitution substitution(std::move(definition),
                                state.statement.slots.MakeReference(source->first_slot + position),
                                state);
      for (const Expression& original : std::exchange(query.from.conditions, {})) {
        TL_ASSIGN_OR_RETURN(const Expression replaced, substitution.ReplaceOperands(original));
        for (const Expression& condition : expression::SplitConjunction(replaced)) {
          query.from.conditions.push_back(condition);
          if (replaced != original && condition != original)
            query.substituted_conditions.emplace_back(condition, original);
        }
      }
      if (query.is_grouped || query.is_distinct) continue;
      for (OrderKey& key : query.order) key.value = substitution.ReplaceSortKey(key.value);
    }
  }
  return OkStatus();
}

}  // namespace twinleaf::binder
