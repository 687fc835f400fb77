#include "optimizer/join_order/join_order.h"

#include <algorithm>
#include <optional>
#include <utility>

#include "optimizer/join_order/row_estimates.h"
#include "optimizer/rewrite/join_simplification.h"

namespace twinleaf::optimizer {
namespace {

using expression::kVolatile;

// Breaking ties takes time that is quadratic in the sources of a join.
constexpr size_t kMaxTieBreakSourceCount = 8;

// Returns whether another table of `group` can be read by a lookup once `source` has been read.
bool EnablesLookup(const JoinGroup& group, const Source& source, const SlotSet& unread_slots) {
  const SlotSet later_slots = Subtract(unread_slots, source.slots);
  return std::ranges::any_of(group.sources, [&](const SourcePointer& other) {
    if (other.get() == &source || other->kind != Source::Kind::kTable ||
        other->table->is_reference) {
      return false;
    }
    const ExpressionList conjuncts =
        FindUsableConjuncts(group.conditions, Subtract(later_slots, other->slots));
    return ChooseAccessPath(*other, conjuncts, {}).cost <= kMaxLookupCost;
  });
}

// Returns the position of the inner-joined source with the fewest matches for each row so far, and
// that number. Outer joins come last, in their written order.
std::pair<size_t, double> ChooseNextSource(const JoinGroup& group, const SlotSet& unread_slots,
                                           const OrderRequest& order) {
  std::optional<std::pair<size_t, double>> best;
  for (size_t i = 0; i < group.sources.size(); ++i) {
    const Source& source = *group.sources[i];
    if (!CanBeJoinedNext(source, unread_slots)) continue;
    const double rows = EstimateRows(
        source, FindUsableConjuncts(group.conditions, Subtract(unread_slots, source.slots)), order);
    // Of two whole tables, the one with the foreign key goes first if that key has no index.
    // Otherwise it, usually the larger one, would go into a hash table.
    const bool wins_tie = best && rows == best->second && rows >= kTableRowCount &&
                          group.sources.size() <= kMaxTieBreakSourceCount &&
                          EnablesLookup(group, source, unread_slots) &&
                          !EnablesLookup(group, *group.sources[best->first], unread_slots);
    if (!best || rows < best->second || wins_tie) best = {i, rows};
  }
  if (best) return *best;
  return {0, EstimateGroupRows(group.sources[0]->group)};
}

// Also removes those that may read a variable that the statement assigns.
ExpressionList ExtractVolatileConditions(const LogicalStatement& statement,
                                         ExpressionList& conditions) {
  const unsigned properties =
      kVolatile | (statement.assigns_variables ? expression::kNeedsSession : 0);
  const auto rest = std::ranges::stable_partition(
      conditions, [&](const Expression& conjunct) { return !conjunct->HasAny(properties); });
  ExpressionList extracted(rest.begin(), rest.end());
  conditions.erase(rest.begin(), rest.end());
  return extracted;
}

}  // namespace

StatusOr<JoinOrder> OrderJoins(JoinGroup group, const OrderRequest& order,
                               std::optional<double> run_count, LogicalStatement& statement,
                               CostModel* costs) {
  const bool follows_outer_rows = run_count.has_value();
  SimplifyJoins(group);
  JoinOrder result;
  if (group.sources.size() > 1 || follows_outer_rows)
    result.volatile_conditions = ExtractVolatileConditions(statement, group.conditions);
  JoinEstimate estimate;
  if (costs != nullptr && (group.sources.size() > 1 || follows_outer_rows)) {
    estimate = costs->ChooseOrder(group, order, run_count);
  }
  SlotSet unread_slots = group.GetSlots();
  while (!group.sources.empty()) {
    TL_RETURN_IF_ERROR(
        statement.ChargeWork(group.sources.size() * (2 + group.conditions.size() / 64)));
    const bool is_first = result.sources.empty() && !follows_outer_rows;
    OrderedSource next{.source = group.sources[0]};
    if (!estimate.steps.empty()) {
      const JoinEstimate::Step& step = estimate.steps[result.sources.size()];
      next = {.source = step.source, .match_count = step.lookup.row_count};
      if (order.has_limit) next.needed_row_count = step.needed_row_count;
    } else if (!is_first || group.sources.size() > 1) {
      const auto [position, match_count] =
          ChooseNextSource(group, unread_slots, is_first ? order : OrderRequest());
      next = {.source = group.sources[position], .match_count = match_count};
    }
    std::erase(group.sources, next.source);
    unread_slots = Subtract(unread_slots, next.source->slots);
    next.conjuncts = FindUsableConjuncts(group.conditions, unread_slots);
    std::erase_if(group.conditions,
                  [&](const Expression& conjunct) { return !ReadsAny(conjunct, unread_slots); });
    next.is_semi_join = next.source->is_subquery &&
                        std::ranges::none_of(group.conditions, [&](const Expression& conjunct) {
                          return ReadsAny(conjunct, next.source->slots);
                        });
    result.sources.push_back(std::move(next));
  }
  result.conditions = std::move(group.conditions);
  return result;
}

}  // namespace twinleaf::optimizer
