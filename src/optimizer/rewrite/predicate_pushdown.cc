#include "optimizer/rewrite/predicate_pushdown.h"

#include <algorithm>
#include <utility>

#include "optimizer/access_path/key_ranges.h"

namespace twinleaf::optimizer {
namespace {

using expression::FunctionId;
using expression::kUsesSubqueries;
using expression::kVolatile;

// Limits the conditions that are copied into the branches of a UNION.
constexpr size_t kMaxCopiedNodeCount = 100'000;

bool CanPushIntoQuery(const Expression& conjunct, const LogicalQuery& query) {
  if (query.limit || (query.is_volatile && !query.runs_for_each_lookup) ||
      (query.is_grouped && query.group_keys.empty()) || query.rollup ||
      conjunct->HasAny(kUsesSubqueries | kVolatile)) {
    return false;
  }
  const SlotSet slots = GetSlots(conjunct);
  const SlotSet from_slots = query.from.GetSlots();
  const ExpressionList& operands = conjunct->arguments();
  return std::ranges::all_of(query.outputs, [&](const Output& output) {
    if (!slots.contains(output.slot)) return true;
    const auto is_output = [&](const Expression& key) { return IsSameValue(key, output.value); };
    if (!from_slots.contains(output.slot) ||
        (query.is_grouped && std::ranges::none_of(query.group_keys, is_output)) ||
        std::ranges::any_of(query.windows, [&](const LogicalWindow& window) {
          return std::ranges::none_of(window.partition_keys, is_output);
        })) {
      return false;
    }
    // Strings of one group can differ, and only their own collation does not see it.
    return !(query.is_grouped || query.is_distinct || !query.windows.empty()) ||
           !output.value->type().IsString() ||
           (conjunct->IsCall(FunctionId::kEqual) &&
            ((is_output(operands[0]) && CanCompareByKey(operands[0], operands[1], false)) ||
             (is_output(operands[1]) && CanCompareByKey(operands[1], operands[0], false))));
  });
}

// Returns `conjunct` in terms of the table of `query`, if it compares a computed group key and a
// materialized view of that table may be ordered by the key. Otherwise returns null.
Expression ExpandComputedKey(const Expression& conjunct, const LogicalQuery& query) {
  const auto& sources = query.from.sources;
  if (sources.size() != 1 || sources[0]->table == nullptr ||
      sources[0]->table->materialized_views.empty() || query.limit || query.rollup ||
      query.is_volatile || !query.windows.empty() ||
      conjunct->HasAny(kUsesSubqueries | kVolatile) ||
      !(conjunct->IsCall(expression::kRelations) ||
        conjunct->IsCall({FunctionId::kIn, FunctionId::kBetween}))) {
    return nullptr;
  }
  const ExpressionList& operands = conjunct->arguments();
  const Expression& column = operands[0];
  const auto output = std::ranges::find(query.outputs, column->index(), &Output::slot);
  if (!IsColumn(column) || output == query.outputs.end()) return nullptr;
  const Expression& key = output->value;
  const auto is_key = [&](const Expression& value) { return IsSameValue(value, key); };
  const auto is_bound = [&](const Expression& value) {
    return !value->HasAny(expression::kUsesColumns) &&
           CanCompareByKey(column, value, /*is_range=*/true);
  };
  // Other expressions can compare differently from their stored results.
  const bool is_exact =
      key->type().IsInteger() || key->type().HasDate() || key->IsCall(FunctionId::kDateFormat);
  if (!is_exact || key->HasAny(kUsesSubqueries) || std::ranges::none_of(query.group_keys, is_key) ||
      !std::all_of(operands.begin() + 1, operands.end(), is_bound)) {
    return nullptr;
  }
  const auto expand = [&](const Expression& node) { return IsColumn(node) ? key : nullptr; };
  return expression::Rewrite(conjunct, expand).value_or(nullptr);
}

}  // namespace

ConjunctSplit PushIntoQuery(const ExpressionList& conjuncts, const LogicalQuery& query) {
  ConjunctSplit split;
  for (const Expression& conjunct : conjuncts) {
    if (CanPushIntoQuery(conjunct, query)) {
      split.pushed.push_back(conjunct);
      continue;
    }
    split.remaining.push_back(conjunct);
    if (const Expression expanded = ExpandComputedKey(conjunct, query))
      split.pushed.push_back(expanded);
  }
  return split;
}

ConjunctSplit PushIntoSetOperation(const ExpressionList& conjuncts, const Source& source) {
  ConjunctSplit split;
  size_t copied_node_count = 0;
  for (const Expression& conjunct : conjuncts) {
    copied_node_count += conjunct->node_count() * source.branches.size();
    const bool is_pushed = source.steps.empty() && !conjunct->HasAny(kUsesSubqueries | kVolatile) &&
                           copied_node_count <= kMaxCopiedNodeCount;
    (is_pushed ? split.pushed : split.remaining).push_back(conjunct);
  }
  return split;
}

StatusOr<ConjunctSplit> PushIntoBranch(const ExpressionList& conjuncts, const Source& source,
                                       const Branch& branch) {
  ConjunctSplit split;
  for (const Expression& conjunct : conjuncts) {
    bool has_same_types = true;
    const auto replace_column = [&](const Expression& node) {
      if (!IsColumn(node) || !source.slots.contains(node->index())) return Expression();
      const Expression& value =
          std::ranges::find(branch.computations, node->index(), &plan::Computation::slot)->value;
      const bool is_same = IsColumn(value) && value->type().id != TypeId::kNull;
      has_same_types &= is_same;
      return is_same ? value : node;
    };
    TL_ASSIGN_OR_RETURN(Expression inner, expression::Rewrite(conjunct, replace_column));
    if (has_same_types) {
      split.pushed.push_back(std::move(inner));
    } else {
      split.remaining.push_back(conjunct);
    }
  }
  return split;
}

}  // namespace twinleaf::optimizer
