#include "planner/views/view_planner.h"

#include <absl/functional/function_ref.h>

#include <algorithm>
#include <memory>
#include <ranges>
#include <tuple>
#include <utility>
#include <variant>

#include "optimizer/access_path/input_requirements.h"
#include "planner/distribution/join_planner.h"
#include "planner/views/view_binding.h"
#include "planner/views/view_matching.h"

namespace twinleaf::planner {
namespace {

// Returns whether `group` has only `table` and unlocked reference tables, and its conditions read
// only `own_slots`. Any other block could run many times, and each run reads the views' logs.
bool IsSelfContained(const JoinGroup& group, const Source& table, const SlotSet& own_slots) {
  const auto is_uncorrelated = [&](const Expression& value) {
    return Subtract(GetSlots(value), own_slots).empty();
  };
  return std::ranges::all_of(group.conditions, is_uncorrelated) &&
         std::ranges::all_of(group.sources, [&](const SourcePointer& source) {
           if (source->kind == Source::Kind::kOuterJoin)
             return IsSelfContained(source->group, table, own_slots);
           return source->kind == Source::Kind::kTable && !source->lock &&
                  (source.get() == &table || source->table->is_reference);
         });
}

// Returns whether `query` needs only the first entries of indexes of its only table.
bool ReadsOnlyIndexEnds(const LogicalQuery& query, const JoinGroup& from) {
  const auto is_ordered = [&](const optimizer::OrderRequest& order) {
    return optimizer::ChooseAccessPath(*from.sources[0], from.conditions, order).is_ordered;
  };
  if (from.sources.size() != 1) return false;
  if (!query.group_keys.empty()) {
    const optimizer::OrderRequest order = optimizer::GetOrderRequest(query);
    // A group with aggregates can have any number of rows.
    return query.aggregates.empty() && optimizer::NeedsOnlyFirstGroups(query) && is_ordered(order);
  }
  const std::vector<plan::SortKey> extrema = optimizer::GetExtremumOrders(query);
  return !extrema.empty() && std::ranges::all_of(extrema, [&](plan::SortKey key) {
    return is_ordered({{key}, true});
  });
}

// Returns `node` with the result of `replace` instead of its first scan, or null if that is null.
StatusOr<plan::NodePointer> ReplaceFirstScan(
    plan::Node node, absl::FunctionRef<StatusOr<plan::NodePointer>(const plan::Scan&)> replace) {
  if (const auto* scan = std::get_if<plan::Scan>(&node.operation)) return replace(*scan);
  plan::NodePointer* input = nullptr;
  if (auto* join = std::get_if<plan::Join>(&node.operation)) {
    input = &join->left;
  } else if (auto* filter = std::get_if<plan::Filter>(&node.operation)) {
    input = &filter->input;
  } else if (auto* partitions = std::get_if<plan::EachPartition>(&node.operation)) {
    input = &partitions->input;
  } else if (auto* remote = std::get_if<plan::Remote>(&node.operation)) {
    input = &remote->fragment;
  } else {
    return nullptr;
  }
  TL_ASSIGN_OR_RETURN(*input, ReplaceFirstScan(**input, replace));
  return *input == nullptr ? nullptr : MakeNode(std::move(node.operation));
}

// A view has the expressions of its definition, and not their indexed columns. Returns whether a
// condition of `from` has changed.
bool RestoreIndexedExpressions(const LogicalQuery& query, JoinGroup& from) {
  ExpressionList conditions;
  for (Expression condition : from.conditions) {
    for (const auto& [substitute, original] : std::views::reverse(query.substituted_conditions)) {
      if (condition == substitute) condition = original;
    }
    if (std::ranges::count(conditions, condition) == 0) conditions.push_back(std::move(condition));
  }
  return std::exchange(from.conditions, conditions) != conditions;
}

}  // namespace

const Source* ViewPlanner::FindAggregatedTable(const JoinGroup& from) const {
  const auto found = std::ranges::find_if(from.sources, [&](const SourcePointer& source) {
    return source->kind == Source::Kind::kTable &&
           (!source->table->is_reference || from.sources.size() == 1);
  });
  if (found == from.sources.end()) return nullptr;
  const Source& source = **found;
  const bool is_usable = !source.table->materialized_views.empty() && !source.has_index_hints &&
                         !source.is_read_once && source.earlier_slots.empty() &&
                         !statement_.default_lock && statement_.volatile_call_count == 0 &&
                         IsSelfContained(from, source, from.GetSlots());
  return is_usable ? &source : nullptr;
}

void ViewPlanner::RequireFirstSource(const Source& first, JoinGroup& group) {
  for (SourcePointer& source : group.sources) {
    if (source.get() == &first) continue;
    source = copied_sources_.emplace_back(std::make_shared<Source>(*source));
    AddAll(first.slots, &source->earlier_slots);
    RequireFirstSource(first, source->group);
  }
}

StatusOr<std::optional<Stream>> ViewPlanner::TryPlanInput(const LogicalQuery& query,
                                                          JoinGroup from) {
  const Source* source = FindAggregatedTable(from);
  // A view keeps only one of the texts that are equal.
  if (source == nullptr || query.has_reproducible_keys || ReadsOnlyIndexEnds(query, from))
    return std::nullopt;
  std::vector<plan::ViewScan> candidates;
  for (uint32_t position = 0; position < source->table->materialized_views.size(); ++position) {
    if (!source->table->materialized_views[position].is_readable) continue;
    TL_RETURN_IF_ERROR(statement_.ChargeWork(16 + source->slots.size() / 4));
    TL_ASSIGN_OR_RETURN(const plan::ViewDefinition definition,
                        BindMaterializedView(source->table, position));
    if (auto scan = MatchView(definition, query, from, *source))
      candidates.push_back(*std::move(scan));
  }
  if (candidates.empty()) {
    return RestoreIndexedExpressions(query, from) ? TryPlanInput(query, std::move(from))
                                                  : std::nullopt;
  }
  RequireFirstSource(*source, from);
  TL_ASSIGN_OR_RETURN(Stream stream, joins_.PlanGroup(from, {}, {}));
  TL_ASSIGN_OR_RETURN(stream.node, ReplaceFirstScan(*stream.node, [&](const plan::Scan& scan) {
                        return ReplaceScan(scan, *source, candidates);
                      }));
  if (stream.node == nullptr) return std::nullopt;
  stream.is_ordered = false;
  stream.has_partial_states = !query.aggregates.empty();
  return stream;
}

StatusOr<plan::NodePointer> ViewPlanner::ReplaceScan(const plan::Scan& scan, const Source& source,
                                                     std::vector<plan::ViewScan> candidates) {
  if (scan.table != source.table) return nullptr;
  const catalog::Index& index = scan.table->indexes[scan.index];
  const ExpressionList conjuncts = expression::SplitConjunction(scan.filter);
  if (index.is_global || optimizer::IsUniqueKeyFixed(index, source, conjuncts)) return nullptr;
  for (plan::ViewScan& candidate : candidates) {
    candidate.filter = scan.filter;
    TL_ASSIGN_OR_RETURN(candidate.key_ranges,
                        FindViewRanges(candidate, conjuncts, source, statement_.slots));
  }
  // The views that probably read the fewest groups come first.
  std::ranges::stable_sort(candidates, {}, [](const plan::ViewScan& candidate) {
    return std::tuple(candidate.key_ranges.empty(), candidate.definition.keys.size(),
                      candidate.definition.filter == nullptr);
  });
  // A further view is useful only if the parameters or the time zone can rule out the earlier ones.
  const auto last = std::ranges::find_if(candidates, [](const plan::ViewScan& candidate) {
    return candidate.requirements.empty() && !candidate.definition.depends_on_time_zone;
  });
  if (last != candidates.end()) candidates.erase(last + 1, candidates.end());
  // An index that serves a condition which the view lacks can beat a read of all groups.
  std::erase_if(candidates, [&](const plan::ViewScan& candidate) {
    return !scan.ranges.empty() && candidate.key_ranges.empty() &&
           conjuncts.size() > expression::SplitConjunction(candidate.definition.filter).size();
  });
  if (candidates.empty()) return nullptr;

  plan::Aggregate aggregate{.input = MakeNode(scan), .phase = plan::Aggregate::Phase::kBeforeJoin};
  for (const auto& output : candidates[0].outputs) aggregate.aggregates.push_back(output.aggregate);
  plan::NodePointer node = aggregate.aggregates.empty() ? aggregate.input : MakeNode(aggregate);
  for (; !candidates.empty(); candidates.pop_back()) {
    candidates.back().fallback = std::move(node);
    node = MakeNode(std::move(candidates.back()));
  }
  return node;
}

}  // namespace twinleaf::planner
