#include "binder/rollup.h"

#include <algorithm>
#include <map>
#include <utility>

#include "base/errors.h"
#include "binder/subquery_binder.h"
#include "logical/traversal.h"

namespace twinleaf::binder {
namespace {

using expression::FunctionId;
using expression::MakeCall;
using expression::MakeConstant;

Expression MakeInteger(size_t number) {
  return MakeConstant(Value::Int(static_cast<int64_t>(number)));
}

Expression AddCopy(const Expression& value, const std::string& name, SlotTable& slots,
                   Scope& scope) {
  const Slot slot = slots.Add(value->type(), name, value->coercibility());
  scope.column_copies[slot] = value;
  return slots.MakeReference(slot);
}

// Returns the value of which `value` is a copy, or else `value`.
const Expression& GetOriginal(const Expression& value, const Scope& scope) {
  const auto& copies = scope.column_copies;
  const auto copy = IsColumn(value) ? copies.find(value->index()) : copies.end();
  return copy == copies.end() ? value : GetOriginal(copy->second, scope);
}

// MySQL returns and sorts the text of an ENUM or SET key. Expressions still see its number.
Expression RemoveMembers(const Expression& value) {
  const DataType& type = value->type();
  return type.HasMembers() ? ConvertTo(value, MergeTypes(type, DataType::Null())) : value;
}

class RollupBinder {
 public:
  RollupBinder(Scope& scope, LogicalStatement& statement)
      : scope_(scope),
        statement_(statement),
        query_(*scope.query),
        rollup_(query_.rollup.emplace()) {}

  Status Bind() {
    TL_RETURN_IF_ERROR(AddInputs());
    TL_RETURN_IF_ERROR(AddKeys());
    for (const auto& [slot, arguments] : scope_.grouping_calls) {
      TL_ASSIGN_OR_RETURN(grouping_values_[slot], MakeGroupingValue(arguments));
    }
    for (Output& output : query_.outputs) {
      const Expression original = output.value;
      TL_RETURN_IF_ERROR(Substitute(output.value));
      if (output.value == original) continue;
      output.value = RemoveMembers(output.value);
      output.column = {output.column.name, output.value->type()};
      output.slot = statement_.slots.Add(output.column.type, output.column.name);
    }
    if (query_.having != nullptr) TL_RETURN_IF_ERROR(Substitute(query_.having));
    for (LogicalWindow& window : query_.windows) TL_RETURN_IF_ERROR(SubstituteInWindow(window));
    for (OrderKey& key : query_.order) {
      TL_RETURN_IF_ERROR(Substitute(key.value));
      key.value = RemoveMembers(key.value);
    }
    if (!query_.order.empty() || query_.is_distinct) return OkStatus();
    // As in MySQL, each total follows the rows that it sums up.
    for (size_t i = 0; i < rollup_.keys.size(); ++i) {
      query_.order.push_back({is_rolled_up_[i]});
      query_.order.push_back({statement_.slots.MakeReference(rollup_.keys[i])});
    }
    return OkStatus();
  }

 private:
  Status AddInputs() {
    for (const auto& [slot, value] : scope_.column_copies) rollup_.inputs.push_back({slot, value});
    if (statement_.volatile_call_count == 0) return OkStatus();
    // All levels must aggregate the same value of a volatile argument.
    for (plan::AggregateOutput& aggregate : query_.aggregates) {
      expression::AggregateCall call = aggregate.function->call();
      for (Expression& value : call.arguments) {
        if (!value->HasAny(expression::kVolatile | expression::kUsesSubqueries)) continue;
        const Slot slot =
            statement_.slots.Add(value->type(), "rollup input", value->coercibility());
        rollup_.inputs.push_back(
            {slot, std::exchange(value, statement_.slots.MakeReference(slot))});
      }
      TL_ASSIGN_OR_RETURN(aggregate.function, expression::MakeAggregate(std::move(call)));
    }
    return OkStatus();
  }

  Status AddKeys() {
    SlotTable& slots = statement_.slots;
    rollup_.level = slots.Add(DataType::BigInt(), "rollup level");
    for (const Expression& key : query_.group_keys) {
      const size_t index = rollup_.keys.size();
      TL_ASSIGN_OR_RETURN(is_rolled_up_.emplace_back(),
                          MakeCall(FunctionId::kLessOrEqual,
                                   {slots.MakeReference(rollup_.level), MakeInteger(index)}));
      rollup_.keys.push_back(slots.Add(RemoveBooleanWidth(key->type()).WithNullable(true),
                                       fmt::format("rollup key{}", index + 1),
                                       key->coercibility()));
    }
    return OkStatus();
  }

  // Returns the index of the key that is `value` itself, or else another name of it.
  std::optional<size_t> FindKey(const Expression& value) const {
    std::optional<size_t> found;
    for (size_t i = 0; i < query_.group_keys.size(); ++i) {
      const Expression& key = query_.group_keys[i];
      if (IsSameValue(key, value)) return i;
      if (!found && !scope_.column_copies.empty() &&
          IsSameValue(GetOriginal(key, scope_), GetOriginal(value, scope_)))
        found = i;
    }
    return found;
  }

  // GROUPING() has one bit for each argument, which is set if that key is rolled up.
  StatusOr<Expression> MakeGroupingValue(const ExpressionList& arguments) const {
    Expression bits = MakeInteger(0);
    for (const Expression& argument : arguments) {
      const std::optional<size_t> key = FindKey(argument);
      if (!key) {
        return MakeError(errors::kInvalidGroupingArgument,
                         "Argument '{}' of GROUPING function is not in GROUP BY",
                         expression::FormatExpression(*argument));
      }
      TL_ASSIGN_OR_RETURN(bits, MakeCall(FunctionId::kMultiply, {bits, MakeInteger(2)}));
      TL_ASSIGN_OR_RETURN(bits, MakeCall(FunctionId::kAdd, {bits, is_rolled_up_[*key]}));
    }
    return bits;
  }

  Status Substitute(Expression& value) {
    bool has_changed = false;
    Status status;
    const auto replace = [&](const Expression& node) {
      Expression substitute = FindSubstitute(node);
      if (substitute == nullptr && node->kind() == ExpressionKind::kSubquery) {
        const StatusOr<Expression> subquery = SubstituteInComparison(node);
        status.Update(subquery.status());
        substitute = subquery.value_or(node);
        if (ReadsKey(substitute))
          status.Update(MakeUnsupportedError("a subquery that reads a ROLLUP key"));
      }
      has_changed |= substitute != nullptr && substitute != node;
      return substitute;
    };
    TL_ASSIGN_OR_RETURN(Expression result, expression::Rewrite(value, replace));
    TL_RETURN_IF_ERROR(status);
    if (has_changed) value = std::move(result);
    return statement_.ChargeCopy(value);
  }

  bool ReadsKey(const Expression& subquery) const {
    return std::ranges::any_of(subquery->arguments(), [&](const Expression& column) {
      return FindSubstitute(column) != nullptr;
    });
  }

  // If the subquery `node` is a comparison with volatile fields, returns a copy that reads the
  // ROLLUP keys, because an aggregate's argument may still use the original. Otherwise returns
  // `node`.
  StatusOr<Expression> SubstituteInComparison(const Expression& node) {
    const LogicalQuery* const fields = FindVolatileFields(statement_.subqueries[node->index()]);
    if (fields == nullptr) return node;
    if (comparisons_.contains(node->index())) return comparisons_[node->index()];
    LogicalSubquery subquery = statement_.subqueries[node->index()];
    const auto fields_copy = std::make_shared<LogicalQuery>(*fields);
    subquery.query = std::make_shared<LogicalQuery>(*subquery.query);
    subquery.query->from.sources = {MakeDerivedSource(fields_copy)};
    for (const LogicalQueryPointer& query : {fields_copy, subquery.query}) {
      for (Output& output : query->outputs) TL_RETURN_IF_ERROR(Substitute(output.value));
    }
    SlotSet inputs = std::exchange(subquery.outer_slots, {});
    inputs.insert(rollup_.keys.begin(), rollup_.keys.end());
    inputs.insert(rollup_.level);
    VisitAllNodes(*subquery.query, [&](const expression::Expression& part) {
      if (part.kind() == ExpressionKind::kColumn && inputs.contains(part.index()))
        subquery.outer_slots.insert(part.index());
    });
    const Expression result = expression::MakeSubquery(
        statement_.subqueries.size(), node->type(),
        statement_.slots.MakeReferences(subquery.outer_slots), node->coercibility());
    statement_.subqueries.push_back(std::move(subquery));
    return comparisons_[node->index()] = result;
  }

  Status SubstituteInWindow(LogicalWindow& window) {
    for (Expression& key : window.partition_keys) TL_RETURN_IF_ERROR(Substitute(key));
    for (OrderKey& key : window.order_keys) TL_RETURN_IF_ERROR(Substitute(key.value));
    for (plan::WindowFunction& function : window.functions) {
      for (Expression& argument : function.arguments) TL_RETURN_IF_ERROR(Substitute(argument));
      for (plan::FrameBound* bound : {&function.start, &function.end}) {
        if (bound->value != nullptr) TL_RETURN_IF_ERROR(Substitute(bound->value));
      }
      if (function.aggregate == nullptr) continue;
      expression::AggregateCall call = function.aggregate->call();
      for (Expression& argument : call.arguments) TL_RETURN_IF_ERROR(Substitute(argument));
      TL_ASSIGN_OR_RETURN(function.aggregate, expression::MakeAggregate(std::move(call)));
    }
    // Peers stay in the order of the rollup.
    for (size_t i = 0; i < rollup_.keys.size(); ++i) {
      window.tie_breakers.push_back(is_rolled_up_[i]);
      window.tie_breakers.push_back(statement_.slots.MakeReference(rollup_.keys[i]));
    }
    return OkStatus();
  }

  Expression FindSubstitute(const Expression& node) const {
    if (const std::optional<size_t> key = FindKey(node))
      return statement_.slots.MakeReference(rollup_.keys[*key]);
    const auto call =
        IsColumn(node) ? grouping_values_.find(node->index()) : grouping_values_.end();
    return call == grouping_values_.end() ? nullptr : call->second;
  }

  const Scope& scope_;
  LogicalStatement& statement_;
  LogicalQuery& query_;
  logical::Rollup& rollup_;
  ExpressionList is_rolled_up_;  // By key.
  std::map<Slot, Expression> grouping_values_;
  std::map<size_t, Expression> comparisons_;  // By the index of the original subquery.
};

}  // namespace

void SeparateEqualColumns(SlotTable& slots, Scope& scope) {
  std::vector<ScopeColumn>& columns = scope.columns.qualified;
  for (auto column = columns.begin(); column != columns.end(); ++column) {
    const auto is_equal = [&](const ScopeColumn& other) {
      return IsSameValue(other.value, column->value);
    };
    if (column->source == nullptr && std::any_of(columns.begin(), column, is_equal))
      column->value = AddCopy(column->value, column->name, slots, scope);
  }
  for (ScopeColumn& column : scope.columns.unqualified) column.value = columns[column.id].value;
}

void SeparateEqualOutput(Output& output, SlotTable& slots, Scope& scope) {
  const auto is_equal = [&](const Expression& other) { return IsSameValue(other, output.value); };
  if (std::ranges::any_of(scope.query->group_keys, is_equal) &&
      std::ranges::count_if(scope.query->outputs, is_equal, &Output::value) > 1) {
    output.value = AddCopy(output.value, output.column.name, slots, scope);
  }
}

StatusOr<LogicalQuery> MergeEqualColumns(const Scope& scope) {
  LogicalQuery query = *scope.query;
  std::vector<Expression*> values;
  for (ExpressionList* list : {&query.group_keys, &query.subquery_inputs}) {
    for (Expression& value : *list) values.push_back(&value);
  }
  for (Output& output : query.outputs) values.push_back(&output.value);
  for (OrderKey& key : query.order) values.push_back(&key.value);
  if (query.having != nullptr) values.push_back(&query.having);
  const auto replace_copy = [&](const Expression& node) {
    return IsColumn(node) ? GetOriginal(node, scope) : nullptr;
  };
  for (Expression* value : values) {
    TL_ASSIGN_OR_RETURN(*value, expression::Rewrite(*value, replace_copy));
  }
  return query;
}

Status BindRollup(Scope& scope, LogicalStatement& statement) {
  constexpr size_t kMaxKeyCount = plan::GroupingSets::kMaxKeyCount;
  if (scope.query->group_keys.size() > kMaxKeyCount) {
    return MakeUnsupportedError(fmt::format("ROLLUP of more than {} keys", kMaxKeyCount));
  }
  return RollupBinder(scope, statement).Bind();
}

}  // namespace twinleaf::binder
