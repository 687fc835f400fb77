#include "binder/rollup.h"

#include <algorithm>
#include <utility>

#include "base/errors.h"

namespace twinleaf::binder {
namespace {

using expression::MakeCall;
using expression::MakeConstant;

constexpr size_t kMaxKeyCount = 32;

Expression MakeInteger(size_t number) {
  return MakeConstant(Value::Int(static_cast<int64_t>(number)));
}

class RollupExpander {
 public:
  RollupExpander(LogicalStatement& statement, LogicalQuery& query)
      : statement_(statement), query_(query), keys_(query.group_keys), key_values_(keys_) {}

  Status Expand(const GroupingCalls& calls) {
    if (statement_.volatile_call_count != 0) TL_RETURN_IF_ERROR(IsolateInput());
    TL_RETURN_IF_ERROR(AddLevels());
    for (const auto& [slot, arguments] : calls) {
      TL_ASSIGN_OR_RETURN(grouping_values_[slot], MakeGroupingValue(arguments));
    }
    for (Output& output : query_.outputs) {
      const Expression original = output.value;
      TL_RETURN_IF_ERROR(Substitute(output.value));
      if (output.value == original) continue;
      output.column = {output.column.name, output.value->type()};
      output.slot = statement_.slots.Add(output.column.type, output.column.name);
    }
    if (query_.having != nullptr) TL_RETURN_IF_ERROR(Substitute(query_.having));
    for (OrderKey& key : query_.order) TL_RETURN_IF_ERROR(Substitute(key.value));
    if (!query_.order.empty() || query_.is_distinct) return OkStatus();
    // As in MySQL, each total follows the rows that it sums up.
    for (size_t i = 0; i < keys_.size(); ++i) {
      query_.order.push_back({is_rolled_up_[i]});
      // The group key has the text of an ENUM or SET, which has another order.
      query_.order.push_back(
          {keys_[i]->type().HasMembers() ? key_values_[i] : query_.group_keys[i]});
    }
    return OkStatus();
  }

 private:
  // Moves the input into a derived table, so that all levels share one evaluation of its volatile
  // conditions, keys and arguments.
  Status IsolateInput() {
    auto input =
        std::make_shared<LogicalQuery>(LogicalQuery{.from = query_.from, .is_volatile = true});
    for (const Slot slot : input->from.GetSlots()) {
      input->outputs.push_back({statement_.slots.MakeReference(slot), slot, {}});
    }
    const auto move_to_input = [&](Expression& value) {
      if (!value->HasAny(expression::kVolatile | expression::kUsesSubqueries)) return;
      const Slot slot = statement_.slots.Add(value->type(), "rollup input", value->coercibility());
      input->outputs.push_back(
          {std::exchange(value, statement_.slots.MakeReference(slot)), slot, {}});
    };
    std::ranges::for_each(key_values_, move_to_input);
    for (plan::AggregateOutput& aggregate : query_.aggregates) {
      expression::AggregateCall call = aggregate.function->call();
      std::ranges::for_each(call.arguments, move_to_input);
      TL_ASSIGN_OR_RETURN(aggregate.function, expression::MakeAggregate(std::move(call)));
    }
    query_.from = {.sources = {MakeDerivedSource(std::move(input))}};
    return OkStatus();
  }

  Status AddLevels() {
    auto levels = std::make_shared<Source>();
    levels->kind = Source::Kind::kValues;
    const Slot slot = statement_.slots.Add(DataType::BigInt(), "rollup level");
    levels->slots = {slot};
    for (size_t i = 0; i <= keys_.size(); ++i) levels->rows.push_back({MakeInteger(i)});
    query_.from.sources.push_back(std::move(levels));
    const Expression level = statement_.slots.MakeReference(slot);
    for (size_t i = 0; i < keys_.size(); ++i) {
      TL_ASSIGN_OR_RETURN(is_rolled_up_.emplace_back(), MakeCall("<=", {level, MakeInteger(i)}));
      TL_ASSIGN_OR_RETURN(
          query_.group_keys[i],
          MakeCall("if", {is_rolled_up_[i], MakeConstant(Value::Null()), key_values_[i]}));
    }
    query_.group_keys.push_back(level);
    query_.has_grand_total = true;
    return OkStatus();
  }

  size_t FindKey(const Expression& value) const {
    // Two columns of a derived table are different keys, even if their expressions are equal.
    if (const auto same_node = std::ranges::find(keys_, value); same_node != keys_.end())
      return same_node - keys_.begin();
    return std::ranges::find_if(keys_,
                                [&](const Expression& key) { return IsSameValue(key, value); }) -
           keys_.begin();
  }

  // GROUPING() has one bit for each argument, which is set if that key is rolled up.
  StatusOr<Expression> MakeGroupingValue(const ExpressionList& arguments) const {
    Expression bits = MakeInteger(0);
    for (const Expression& argument : arguments) {
      const size_t key = FindKey(argument);
      if (key == keys_.size()) {
        return MakeError(errors::kInvalidGroupingArgument,
                         "Argument '{}' of GROUPING function is not in GROUP BY",
                         expression::FormatExpression(*argument));
      }
      TL_ASSIGN_OR_RETURN(bits, MakeCall("*", {bits, MakeInteger(2)}));
      TL_ASSIGN_OR_RETURN(bits, MakeCall("+", {bits, is_rolled_up_[key]}));
    }
    return bits;
  }

  Status Substitute(Expression& value) const {
    bool has_changed = false;
    bool is_supported = true;
    TL_ASSIGN_OR_RETURN(Expression result, expression::Rewrite(value, [&](const Expression& node) {
                          Expression substitute = FindSubstitute(node);
                          has_changed |= substitute != nullptr;
                          if (substitute != nullptr || node->kind() != ExpressionKind::kSubquery)
                            return substitute;
                          is_supported &= std::ranges::none_of(
                              node->arguments(), [&](const Expression& column) {
                                return FindSubstitute(column) != nullptr;
                              });
                          return node;
                        }));
    if (!is_supported) return MakeUnsupportedError("a subquery that reads a ROLLUP key");
    if (has_changed) value = std::move(result);
    return statement_.ChargeCopy(value);
  }

  Expression FindSubstitute(const Expression& node) const {
    if (const size_t key = FindKey(node); key < keys_.size()) return query_.group_keys[key];
    const auto call =
        IsColumn(node) ? grouping_values_.find(node->index()) : grouping_values_.end();
    return call == grouping_values_.end() ? nullptr : call->second;
  }

  LogicalStatement& statement_;
  LogicalQuery& query_;
  const ExpressionList keys_;  // As they were written.
  ExpressionList key_values_;  // As the input provides them.
  ExpressionList is_rolled_up_;
  std::map<Slot, Expression> grouping_values_;
};

}  // namespace

Status ExpandRollup(const GroupingCalls& calls, LogicalStatement& statement, LogicalQuery& query) {
  if (!query.windows.empty()) return MakeUnsupportedError("window functions WITH ROLLUP");
  if (query.group_keys.size() > kMaxKeyCount) {
    return MakeUnsupportedError(fmt::format("ROLLUP of more than {} keys", kMaxKeyCount));
  }
  return RollupExpander(statement, query).Expand(calls);
}

}  // namespace twinleaf::binder
