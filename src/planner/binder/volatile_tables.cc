#include "planner/binder/volatile_tables.h"

#include <absl/functional/function_ref.h>

#include <algorithm>
#include <map>
#include <set>

namespace twinleaf::planner {
namespace {

using Node = expression::Expression;
using NodeVisitor = absl::FunctionRef<void(const Node&)>;
using SourceFilter = absl::FunctionRef<bool(Source&)>;

// Visits the expression nodes of a query, and those of the sources that `should_enter` accepts. It
// does not enter subqueries.
struct QueryWalker {
  void VisitValue(const Expression& value) const {
    if (value != nullptr) VisitNodes(*value, visit);
  }

  void VisitAggregate(const expression::AggregatePtr& function) const {
    if (function == nullptr) return;
    for (const Expression& argument : function->call().arguments) VisitValue(argument);
    for (const auto& key : function->call().order_by) VisitValue(key.expression);
  }

  void VisitGroup(const JoinGroup& group) const {
    for (const Expression& condition : group.conditions) VisitValue(condition);
    for (const SourcePointer& source : group.sources) {
      if (!should_enter(*source)) continue;
      VisitGroup(source->group);
      if (source->query != nullptr) VisitQuery(*source->query);
      for (const Branch& branch : source->branches) VisitQuery(*branch.query);
      for (const Branch& step : source->steps) VisitQuery(*step.query);
    }
  }

  void VisitWindow(const BoundWindow& window) const {
    for (const Expression& key : window.partition_keys) VisitValue(key);
    for (const OrderKey& key : window.order_keys) VisitValue(key.value);
    for (const plan::WindowFunction& function : window.functions) {
      VisitAggregate(function.aggregate);
      for (const Expression& argument : function.arguments) VisitValue(argument);
    }
  }

  void VisitQuery(const BoundQuery& query) const {
    VisitGroup(query.from);
    for (const Expression& key : query.group_keys) VisitValue(key);
    for (const plan::AggregateOutput& output : query.aggregates) VisitAggregate(output.function);
    VisitValue(query.having);
    for (const BoundWindow& window : query.windows) VisitWindow(window);
    for (const Output& output : query.outputs) VisitValue(output.value);
    for (const OrderKey& key : query.order) VisitValue(key.value);
  }

  NodeVisitor visit;
  SourceFilter should_enter;
};

void VisitAllNodes(const BoundQuery& query, NodeVisitor visit) {
  QueryWalker{visit, [](Source&) { return true; }}.VisitQuery(query);
}

bool ReadsSlots(const BoundQuery& query, const SlotSet& slots) {
  bool is_read = false;
  VisitAllNodes(query, [&](const Node& node) {
    is_read |= node.kind() == ExpressionKind::kColumn && slots.contains(node.index());
  });
  return is_read;
}

// Returns whether MySQL merges the derived table `query` into a SELECT statement.
bool IsMergeable(const BoundQuery& query) {
  bool has_assignment = false;
  VisitAllNodes(query,
                [&](const Node& node) { has_assignment |= node.IsCall("set_user_variable"); });
  return !has_assignment && !IsMaterialized(query) && !query.from.sources.empty() &&
         query.from.sources[0]->branches.empty();
}

}  // namespace

void MarkVolatileTables(BoundSubquery& subquery, const PlanningState& state) {
  if (!subquery.query->is_volatile) return;
  const unsigned varying_properties =
      expression::kVolatile | (state.assigns_variables ? expression::kNeedsSession : 0);
  subquery.is_deterministic = true;
  const auto visit = [&](const Node& node) {
    if (node.HasAny(varying_properties) || (node.kind() == ExpressionKind::kSubquery &&
                                            !state.subqueries[node.index()].is_deterministic)) {
      subquery.is_deterministic = false;
    }
  };
  const auto should_enter = [&](Source& source) {
    source.is_read_once |= source.query != nullptr && source.query->is_volatile &&
                           !source.alias.empty() &&
                           !(state.is_select && IsMergeable(*source.query)) &&
                           !ReadsSlots(*source.query, subquery.outer_slots);
    return !source.is_read_once;
  };
  QueryWalker{visit, should_enter}.VisitQuery(*subquery.query);
}

bool AssignsOuterVariable(const BoundQuery& query, const PlanningState& state) {
  if (!query.is_volatile || !state.assigns_variables) return false;
  std::set<std::string_view> assigned_names;
  std::map<std::string_view, std::set<const Node*>> reads;
  VisitAllNodes(query, [&](const Node& node) {
    const bool is_assignment = node.IsCall("set_user_variable");
    if (!is_assignment && !node.IsCall("get_user_variable") && !node.IsCall("get_decimal_variable"))
      return;
    const Node& name = *node.arguments()[0];
    if (is_assignment) {
      assigned_names.insert(name.constant().GetString());
    } else {
      reads[name.constant().GetString()].insert(&name);
    }
  });
  return std::ranges::any_of(assigned_names, [&](std::string_view name) {
    return std::ranges::count(state.variable_reads, name) > std::ssize(reads[name]);
  });
}

}  // namespace twinleaf::planner
