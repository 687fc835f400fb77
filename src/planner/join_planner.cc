#include "planner/join_planner.h"

#include <algorithm>
#include <utility>

#include "planner/expression_planner.h"
#include "planner/hash_keys.h"
#include "planner/input_requirements.h"
#include "planner/key_ranges.h"
#include "planner/source_planner.h"
#include "planner/subquery_rewriter.h"

namespace twinleaf::planner {
namespace {

using expression::kUsesSubqueries;
using expression::kVolatile;

// A lookup up to this cost is preferred to a hash table however many rows probe it, because it
// needs no memory.
constexpr double kMaxLookupCost = 100;
constexpr double kMaxFanOutLookupCount = 100;
// Without a hash key, each left row is compared with all buffered rows.
constexpr double kMaxReplayedRowCount = 500;
// Planning a derived table a second time, for lookups, doubles the work at each level of nesting.
constexpr int kMaxLookupDepth = 2;

bool RouteReadsAny(const plan::Route& route, const SlotSet& slots) {
  return std::ranges::any_of(route.keys, [&](const ExpressionList& key) {
    return std::ranges::any_of(key,
                               [&](const Expression& value) { return ReadsAny(value, slots); });
  });
}

}  // namespace

Stream JoinPlanner::PlanGroup(JoinGroup group, const OrderRequest& order,
                              const QueryRequest& request) {
  SimplifyGroup(group);
  // A volatile conjunct is evaluated once for each joined row.
  ExpressionList volatile_conjuncts;
  if (group.sources.size() > 1 || request.run_count) {
    const auto rest = std::ranges::stable_partition(
        group.conditions, [](const Expression& conjunct) { return !conjunct->HasAny(kVolatile); });
    volatile_conjuncts.assign(rest.begin(), rest.end());
    group.conditions.erase(rest.begin(), rest.end());
  }

  JoinOrder join_order;
  if (group.sources.size() == 1 && !request.run_count) {
    join_order.steps.push_back({group.sources[0], {.row_count = 1}, {}, order.needed_row_count});
  } else {
    join_order = orderer_.ChooseOrder(group, order, request.run_count);
  }
  OrderRequest first_order = order;
  if (!join_order.steps.empty())
    first_order.needed_row_count = join_order.steps[0].needed_row_count;
  Stream stream = JoinInOrder(group, join_order, first_order, request, /*should_paginate=*/false);
  // Only a scan can be read in pages, so its joins within the partitions would read all rows.
  const bool reads_all_rows =
      stream.has_lost_row_goal || (stream.row_goal && stream.IsSplit() && !stream.residual.empty());
  if (reads_all_rows && join_order.steps.size() > 1 &&
      join_order.steps[0].source->kind == Source::Kind::kTable) {
    stream = JoinInOrder(group, join_order, first_order, request, /*should_paginate=*/true);
  }
  stream.residual.insert(stream.residual.end(), volatile_conjuncts.begin(),
                         volatile_conjuncts.end());
  return stream;
}

Stream JoinPlanner::JoinInOrder(JoinGroup group, const JoinOrder& join_order,
                                const OrderRequest& order, const QueryRequest& request,
                                bool should_paginate) {
  SlotSet unread_slots = group.GetSlots();
  Stream stream = Stream::MakeSingleRow();
  if (request.run_count) {
    stream.produced_slots = request.outer_slots;
    stream.row_count = *request.run_count;
  }
  for (const JoinOrder::Step& step : join_order.steps) {
    const Source& source = *step.source;
    const bool is_first = &step == join_order.steps.data();
    unread_slots = Subtract(unread_slots, source.slots);
    const ExpressionList conjuncts = FindUsableConjuncts(group.conditions, unread_slots);
    std::erase_if(group.conditions,
                  [&](const Expression& conjunct) { return !ReadsAny(conjunct, unread_slots); });

    if (source.kind == Source::Kind::kOuterJoin) {
      stream =
          JoinSource(std::move(stream), {source, source.group.conditions, step.lookup.row_count,
                                         step.needed_row_count, /*keeps_left_side=*/true});
      expressions_.ApplyFilter(conjuncts, stream);
    } else if (!is_first || request.run_count) {
      const bool keeps_left_side = request.run_count || stream.is_ordered ||
                                   stream.ordered_direction || !source.earlier_slots.empty();
      const bool is_semi_join =
          source.is_subquery &&
          FindUsableConjuncts(group.conditions, source.slots) == group.conditions;
      stream = JoinSource(std::move(stream), {source, conjuncts, step.lookup.row_count,
                                              step.needed_row_count, keeps_left_side, is_semi_join,
                                              /*should_read_once=*/is_first});
    } else {
      stream = sources_.PlanSource(source, conjuncts, order);
      if (should_paginate) ApplyPagination(state_.slots, stream);
    }
  }
  expressions_.ApplyFilter(group.conditions, stream);
  return stream;
}

bool JoinPlanner::PrefersLookups(const Stream& left, const Stream& right,
                                 const Stream& lookup) const {
  // The calls of a closed stream cannot be batched.
  const double fan_out_cost = state_.estimator.GetFanOutCost();
  const double lookup_cost =
      lookup.cost + (lookup.is_open ? 0 : std::max(fan_out_cost, plan::kCallCost));
  // The size of the hash table is an estimate, but the cost of few indexed lookups has a bound.
  const bool has_few_lookups = left.row_count <= kMaxFanOutLookupCount &&
                               left.row_count < right.row_count &&
                               lookup_cost <= fan_out_cost + kMaxLookupCost;
  return left.row_count * lookup_cost <= right.cost ||
         (IsIndexedLookup(lookup, right) &&
          (has_few_lookups ||
           (lookup_cost <= kMaxLookupCost &&
            (!state_.AllowsSwitch() || right.row_count > kMaxReplayedRowCount))));
}

Stream JoinPlanner::JoinSource(Stream left, const JoinStep& step) {
  ExpressionList own_conjuncts;
  ExpressionList links;
  for (const Expression& conjunct : step.conjuncts) {
    const bool is_link = ReadsAny(conjunct, left.produced_slots) || conjunct->HasAny(kVolatile);
    (is_link ? links : own_conjuncts).push_back(conjunct);
  }
  Stream right = sources_.PlanSource(step.source, own_conjuncts, {});
  const double row_count =
      std::clamp(left.row_count * step.match_count, 1.0, kTableRowCount * kTableRowCount);
  std::optional<Stream> joined = TryJoinByLookups(left, right, links, step);
  if (!joined) {
    const bool is_outer = step.source.kind == Source::Kind::kOuterJoin;
    const double cost = left.cost + right.cost;
    // The smaller side goes into the hash table.
    if (!step.keeps_left_side && left.row_count < right.row_count) std::swap(left, right);
    joined = JoinInPartition(left, right, links, is_outer, /*is_hashed=*/true);
    if (!joined) {
      CloseLeftSide(left);
      right.Close();
      joined = BuildJoin(std::move(left), std::move(right), links, is_outer, /*is_hashed=*/true,
                         /*is_batched=*/false);
    }
    joined->cost = cost;
  }
  joined->row_count = row_count;
  if (joined->row_goal && state_.estimator.has_statistics()) {
    joined->row_goal = {joined->row_goal->limit,
                        static_cast<uint32_t>(std::min(step.needed_row_count / 2, kTableRowCount)),
                        step.needed_row_count};
    joined->row_count = std::min(row_count, step.needed_row_count);
  }
  return *std::move(joined);
}

std::optional<Stream> JoinPlanner::TryJoinByLookups(Stream left, const Stream& right,
                                                    const ExpressionList& links,
                                                    const JoinStep& step) {
  if (links.empty() ||
      (step.source.kind != Source::Kind::kTable &&
       (lookup_depth_ >= kMaxLookupDepth || state_.volatile_call_count != 0)) ||
      (step.should_read_once &&
       !FindHashKeys(links, right.produced_slots, left.produced_slots).empty())) {
    return std::nullopt;
  }
  ++lookup_depth_;
  Stream lookup = sources_.PlanSource(step.source, step.conjuncts, {});
  --lookup_depth_;
  const bool needs_semi_join =
      step.is_semi_join && !lookup.is_open && TryRemoveDistinct(step, lookup);
  if (step.is_semi_join && lookup.residual.empty())
    lookup.Push(plan::Limit{.limit = MakeSingleRowLimit()});

  const bool is_preferred = PrefersLookups(left, right, lookup);
  const bool is_outer = step.source.kind == Source::Kind::kOuterJoin;
  left.cost += left.row_count * lookup.cost;
  if (!needs_semi_join) {
    if (std::optional<Stream> joined =
            JoinInPartition(left, lookup, {}, is_outer, /*is_hashed=*/false)) {
      return is_preferred ? joined : std::nullopt;
    }
  }
  // The left side may be much smaller than its estimate, so indexed lookups get a chance.
  const bool is_indexed = IsIndexedLookup(lookup, right);
  const std::optional<Stream> fallback =
      lookup.residual.empty() ? PlanHashFallback(left, right, links) : std::nullopt;
  if (!is_preferred &&
      !(fallback && is_indexed && (step.keeps_left_side || left.row_count >= right.row_count)))
    return std::nullopt;
  const bool is_batched = lookup.is_open;
  CloseLeftSide(left);
  std::optional<plan::MatchLimit> match_limit;
  if (left.row_goal && is_batched && !step.is_semi_join && lookup.cost > 1 &&
      state_.AllowsSwitch()) {
    match_limit = {
        state_.slots.Add(DataType::BigInt(), "match limit"),
        static_cast<uint32_t>(std::clamp(1 + step.needed_row_count, 2.0, kTableRowCount))};
    lookup.Push(plan::Limit{.limit = {state_.slots.MakeReference(match_limit->slot)}});
  }
  lookup.Close();
  if (fallback) lookup.Push(plan::Switch{.fallback = fallback->node, .max_cost = right.cost});
  if (needs_semi_join) {
    ApplyBatchedFilter(plan::Join::Kind::kSemi, std::move(lookup), left);
  } else {
    left = BuildJoin(std::move(left), std::move(lookup), {}, is_outer, /*is_hashed=*/false,
                     is_batched);
  }
  plan::Join join = std::get<plan::Join>(left.node->operation);
  join.match_limit = match_limit;
  // One lookup without an index makes the fallback due.
  if (fallback && !is_indexed) join.row_goal = {MakeSingleRowLimit()};
  left.node = MakeNode(std::move(join));
  return left;
}

std::optional<Stream> JoinPlanner::PlanHashFallback(const Stream& left, Stream right,
                                                    const ExpressionList& links) const {
  std::vector<plan::HashKey> keys = FindHashKeys(links, right.produced_slots, left.produced_slots);
  const Expression condition = expression::MakeConjunction(links);
  if (!state_.AllowsSwitch() || !right.residual.empty() || condition->HasAny(kUsesSubqueries) ||
      right.row_count > (keys.empty() ? kMaxReplayedRowCount : kTableRowCount)) {
    return std::nullopt;
  }
  right.Close();
  right.Push(plan::Materialize{.keys = std::move(keys)});
  right.Push(plan::Filter{.condition = condition});
  return right;
}

// The distinct rows of a subquery come together on the aggregator, which prevents batched lookups.
// A semi-join needs no DISTINCT.
bool JoinPlanner::TryRemoveDistinct(const JoinStep& step, Stream& lookup) {
  const BoundQueryPointer query = SubqueryRewriter::RemoveDistinct(step.source);
  if (query == nullptr) return false;
  Stream matches = sources_.PlanDerived(*query, step.conjuncts, {});
  if (!matches.is_open || !matches.residual.empty()) return false;
  lookup = std::move(matches);
  return true;
}

void JoinPlanner::CloseLeftSide(Stream& left) {
  ApplyPagination(state_.slots, left);
  if (left.row_goal && left.IsSplit()) {
    left.has_lost_row_goal = true;
    if (left.is_ordered) left.row_goal.reset();
  }
  left.Close();
}

std::optional<Stream> JoinPlanner::JoinInPartition(Stream left, Stream right,
                                                   const ExpressionList& links, bool is_outer,
                                                   bool is_hashed) {
  if (!left.is_open || !right.is_open) return std::nullopt;
  right.AddEqualities(links);
  if (left.IsReplicated() && !is_outer && !RouteReadsAny(right.route, left.produced_slots) &&
      !right.IsReplicated()) {
    // Each partition joins its own rows of `right` with its copy of `left`.
    left.route = right.route;
    left.partition_key = right.partition_key;
    if (right.route.kind == plan::Route::Kind::kFirst) right.route = {plan::Route::Kind::kAny};
  }
  if (!left.IsColocatedWith(right)) return std::nullopt;
  left.Absorb(right);
  if (!is_outer) {
    for (size_t i = 0; i < right.partition_key.size(); ++i) {
      left.partition_key[i].insert(left.partition_key[i].end(), right.partition_key[i].begin(),
                                   right.partition_key[i].end());
    }
  }
  Stream joined = BuildJoin(std::move(left), std::move(right), links, is_outer, is_hashed, false);
  if (joined.node == nullptr) return std::nullopt;
  return joined;
}

// Returns a stream without a node if the condition of an outer join cannot run where `left` does.
Stream JoinPlanner::BuildJoin(Stream left, Stream right, const ExpressionList& links, bool is_outer,
                              bool is_hashed, bool is_batched) {
  const SlotSet left_slots = left.produced_slots;
  AddAll(right.produced_slots, &left.produced_slots);
  ExpressionList conditions = links;
  ExpressionList& waiting = is_outer ? conditions : left.residual;
  waiting.insert(waiting.end(), right.residual.begin(), right.residual.end());
  ExpressionList lowered_conditions;
  for (const Expression& condition : conditions) {
    const Expression lowered = expressions_.TryLower(condition, left);
    if (lowered == nullptr && is_outer) return {};
    (lowered ? lowered_conditions : left.residual).push_back(lowered ? lowered : condition);
  }
  if (!is_outer) left.AddEqualities(lowered_conditions);
  if (is_hashed) {
    right.Push(plan::Materialize{
        .keys = FindHashKeys(lowered_conditions, right.produced_slots, left_slots)});
  }
  plan::Join join{is_outer ? plan::Join::Kind::kLeftOuter : plan::Join::Kind::kInner,
                  std::move(left.node), std::move(right.node),
                  expression::MakeConjunction(std::move(lowered_conditions))};
  if (is_batched) join.batched_left_slots.emplace();
  join.row_goal = left.row_goal;
  left.node = MakeNode(std::move(join));
  return left;
}

}  // namespace twinleaf::planner
