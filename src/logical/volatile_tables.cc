#include "logical/volatile_tables.h"

#include <algorithm>
#include <map>
#include <set>

#include "logical/traversal.h"

namespace twinleaf::logical {
namespace {

using expression::FunctionId;

using Node = expression::Expression;

bool ReadsSlots(const LogicalQuery& query, const SlotSet& slots) {
  bool is_read = false;
  VisitAllNodes(query, [&](const Node& node) {
    is_read |= node.kind() == ExpressionKind::kColumn && slots.contains(node.index());
  });
  return is_read;
}

// Returns whether MySQL merges the derived table `query` into a SELECT statement.
bool IsMergeable(const LogicalQuery& query) {
  bool has_assignment = false;
  VisitAllNodes(query, [&](const Node& node) {
    has_assignment |= node.IsCall(FunctionId::kSetUserVariable);
  });
  return !has_assignment && !IsMaterialized(query) && !query.from.sources.empty() &&
         query.from.sources[0]->branches.empty();
}

}  // namespace

void MarkVolatileTables(LogicalSubquery& subquery, const LogicalStatement& statement) {
  if (!subquery.query->is_volatile) return;
  const unsigned varying_properties =
      expression::kVolatile | (statement.assigns_variables ? expression::kNeedsSession : 0);
  subquery.is_deterministic = true;
  const auto visit = [&](const Node& node) {
    if (node.HasAny(varying_properties) || (node.kind() == ExpressionKind::kSubquery &&
                                            !statement.subqueries[node.index()].is_deterministic)) {
      subquery.is_deterministic = false;
    }
  };
  const auto should_enter = [&](Source& source) {
    if (source.query != nullptr && source.query->is_volatile && !source.alias.empty() &&
        !source.is_read_once && !ReadsSlots(*source.query, subquery.outer_slots)) {
      const bool is_merged = (statement.is_select || source.is_view) && IsMergeable(*source.query);
      source.is_read_once = !is_merged;
      source.query->runs_for_each_lookup |= is_merged && !subquery.outer_slots.empty();
    }
    return !source.is_read_once;
  };
  VisitQueryNodes(*subquery.query, visit, should_enter);
}

bool AssignsOuterVariable(const LogicalQuery& query, const LogicalStatement& statement) {
  if (!query.is_volatile || !statement.assigns_variables) return false;
  std::set<std::string_view> assigned_names;
  std::map<std::string_view, std::set<const Node*>> reads;
  VisitAllNodes(query, [&](const Node& node) {
    const bool is_assignment = node.IsCall(FunctionId::kSetUserVariable);
    if (!is_assignment && !node.IsCall(FunctionId::kGetUserVariable) &&
        !node.IsCall(FunctionId::kGetDecimalVariable))
      return;
    const Node& name = *node.arguments()[0];
    if (is_assignment) {
      assigned_names.insert(name.constant().GetString());
    } else {
      reads[name.constant().GetString()].insert(&name);
    }
  });
  return std::ranges::any_of(assigned_names, [&](std::string_view name) {
    return std::ranges::count(statement.variable_reads, name) > std::ssize(reads[name]);
  });
}

bool IsVolatile(const Expression& value, const LogicalStatement& statement) {
  if (value->HasAny(expression::kVolatile)) return true;
  if (!value->HasAny(expression::kUsesSubqueries)) return false;
  if (value->kind() == ExpressionKind::kSubquery) {
    const LogicalSubquery& subquery = statement.subqueries[value->index()];
    return subquery.query->is_volatile && !subquery.is_deterministic;
  }
  return std::ranges::any_of(value->arguments(), [&](const Expression& argument) {
    return IsVolatile(argument, statement);
  });
}

}  // namespace twinleaf::logical
