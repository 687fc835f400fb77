#include "optimizer/join_order/cost_model.h"

#include <algorithm>
#include <span>

#include "optimizer/access_path/input_requirements.h"
#include "optimizer/join_order/row_estimates.h"
#include "optimizer/rewrite/join_simplification.h"
#include "optimizer/rewrite/predicate_pushdown.h"

namespace twinleaf::optimizer {
namespace {

using Step = JoinEstimate::Step;

// Trying each source as the first multiplies the work by their number.
constexpr size_t kMaxSearchedSourceCount = 8;
// Conditions multiply the estimates of nested sources at each level.
constexpr int kMaxPushdownDepth = 2;
constexpr double kHashInsertionCost = 1;
constexpr double kHashProbeCost = 0.1;
// The rows that pass the filter of a later step are seldom spread evenly, and there may be none. So
// a limit is assumed to need more rows than estimated, by up to this factor.
constexpr double kMaxLimitMargin = 4;
constexpr double kMaxRowCount = 1e15;
// Estimates of zero would make all later steps free.
constexpr double kMinRowCount = 0.1;
// Of a source that reads no stored table.
constexpr double kGeneratedRowCount = 100;

double MultiplyRows(double row_count, const Step& step) {
  return std::clamp(row_count * step.lookup.row_count, 1 / kMaxRowCount, kMaxRowCount);
}

// Returns the cost of the cheaper method of joining `row_count` rows with the source of `step`.
double GetJoinCost(double row_count, const Step& step) {
  return std::min(std::max(row_count, kMinRowCount) * step.lookup.cost,
                  GetHashJoinCost(row_count + MultiplyRows(row_count, step), step.scan));
}

}  // namespace

double GetHashJoinCost(double left_row_count, const CostEstimate& right) {
  return right.cost + right.row_count * kHashInsertionCost + left_row_count * kHashProbeCost;
}

JoinEstimate CostModel::ChooseOrder(const JoinGroup& group, const OrderRequest& order,
                                    std::optional<double> run_count) {
  JoinEstimate best = CompleteOrder(group, nullptr, run_count.value_or(1));
  ComputeTotal(group, order, best);
  if (run_count || best.steps.empty() || group.sources.size() > kMaxSearchedSourceCount) {
    return best;
  }
  const SourcePointer greedy_first = best.steps[0].source;
  for (const SourcePointer& source : group.sources) {
    if (source == greedy_first || !CanBeJoinedNext(*source, group.GetSlots())) continue;
    JoinEstimate candidate = CompleteOrder(group, source, 1);
    ComputeTotal(group, order, candidate);
    if (candidate.total.cost < best.total.cost) best = std::move(candidate);
  }
  return best;
}

JoinEstimate CostModel::CompleteOrder(const JoinGroup& group, const SourcePointer& first,
                                      double run_count) {
  JoinEstimate result;
  std::vector<SourcePointer> remaining = group.sources;
  SlotSet unread_slots = group.GetSlots();
  double row_count = run_count;
  const auto get_rank = [&](const Step& step) {
    return GetJoinCost(row_count, step) +
           MultiplyRows(row_count, step) * estimator_.partition_count();
  };
  while (!remaining.empty() &&
         statement_.ChargeWork(remaining.size() * (2 + group.conditions.size() / 64)).ok()) {
    std::optional<Step> best;
    for (const SourcePointer& source : remaining) {
      if (!CanBeJoinedNext(*source, unread_slots) ||
          (first && result.steps.empty() && source != first)) {
        continue;
      }
      Step step = EstimateStep(group, source, unread_slots);
      if (!best || get_rank(step) < get_rank(*best)) best = std::move(step);
    }
    const Step& step =
        result.steps.emplace_back(best ? *best : EstimateStep(group, remaining[0], unread_slots));
    row_count = MultiplyRows(row_count, step);
    unread_slots = Subtract(unread_slots, step.source->slots);
    std::erase(remaining, step.source);
  }
  return result;
}

Step CostModel::EstimateStep(const JoinGroup& group, const SourcePointer& source,
                             const SlotSet& unread_slots) {
  const bool is_outer = source->kind == Source::Kind::kOuterJoin;
  ExpressionList conjuncts;
  for (const Expression& conjunct : is_outer ? source->group.conditions : group.conditions) {
    if (ReadsAny(conjunct, source->slots)) conjuncts.push_back(conjunct);
  }
  conjuncts = FindUsableConjuncts(conjuncts, Subtract(unread_slots, source->slots));
  Step step{source, EstimateSource(source, conjuncts)};
  const size_t link_count = std::erase_if(conjuncts, [&](const Expression& conjunct) {
    return std::ranges::any_of(group.sources, [&](const SourcePointer& other) {
      return other != source && ReadsAny(conjunct, other->slots);
    });
  });
  step.scan = EstimateSource(source, conjuncts);
  if (is_outer) {
    // WHERE filters the result of an outer join.
    const bool is_filtered =
        FindUsableConjuncts(group.conditions, source->slots) != group.conditions;
    step.lookup.row_count =
        std::max(1.0, step.lookup.row_count) / (is_filtered ? kMaxLimitMargin : 1);
  }
  if (source->is_subquery && link_count > 0) {
    // A semi-join stops at the first match in each partition.
    if (step.lookup.row_count > estimator_.partition_count()) {
      step.lookup.cost *= estimator_.partition_count() / step.lookup.row_count;
    }
    step.lookup.row_count = std::min(1.0, step.lookup.row_count);
  }
  return step;
}

CostEstimate CostModel::ApplyLimit(const JoinGroup& group, const OrderRequest& order,
                                   JoinEstimate& result) {
  const Source& first = *result.steps[0].source;
  const double fraction = std::min(1.0, order.needed_row_count / result.total.row_count);
  double step_row_count = 1;
  double margin = 1;
  for (Step& step : result.steps) {
    step_row_count = MultiplyRows(step_row_count, step);
    step.needed_row_count = std::max(1.0, step_row_count * fraction);
    const Source& source = *step.source;
    if (&source == &first) continue;
    const double selectivity =
        source.kind == Source::Kind::kTable
            ? step.scan.row_count / estimator_.EstimateTableRows(source.table->id)
            : step.lookup.row_count;
    margin = std::min(kMaxLimitMargin,
                      margin * (1 + kMaxLimitMargin * (1 - std::min(1.0, selectivity))));
  }
  CostEstimate estimate = result.steps[0].lookup;
  if (first.kind != Source::Kind::kTable) return estimate;
  const double assumed_row_count = result.steps[0].needed_row_count * margin;
  if (order.keys.empty()) {
    estimate.cost *= assumed_row_count / std::max(assumed_row_count, estimate.row_count);
  } else {
    const AccessPath path = ChooseAccessPath(
        first, FindUsableConjuncts(group.conditions, Subtract(group.GetSlots(), first.slots)),
        {.keys = order.keys, .has_limit = true, .needed_row_count = assumed_row_count},
        &estimator_);
    if (!path.is_ordered) return estimate;
    estimate.cost = path.cost;
  }
  estimate.row_count = std::min(estimate.row_count, assumed_row_count);
  return estimate;
}

void CostModel::ComputeTotal(const JoinGroup& group, const OrderRequest& order,
                             JoinEstimate& result) {
  result.total = {.row_count = 1};
  if (result.steps.empty()) return;
  for (const Step& step : result.steps) {
    result.total.row_count = MultiplyRows(result.total.row_count, step);
  }
  auto [row_count, cost] =
      order.has_limit ? ApplyLimit(group, order, result) : result.steps[0].lookup;
  for (const Step& step : std::span(result.steps).subspan(1)) {
    cost += GetJoinCost(row_count, step);
    row_count = MultiplyRows(row_count, step);
  }
  result.total.cost = cost;
}

CostEstimate CostModel::EstimateSource(const SourcePointer& source,
                                       const ExpressionList& conjuncts) {
  std::pair key(source, conjuncts);
  if (const auto found = estimates_.find(key); found != estimates_.end()) return found->second;
  CostEstimate estimate;
  if (source->kind == Source::Kind::kTable) {
    const AccessPath path = ChooseAccessPath(*source, conjuncts, {}, &estimator_);
    estimate = {path.row_count, std::max(1.0, path.cost)};
  } else if (depth_ < kMaxPushdownDepth || conjuncts.empty()) {
    ++depth_;
    estimate = EstimateNestedSource(*source, conjuncts);
    --depth_;
  } else {
    estimate = EstimateSource(source, {});
    estimate.row_count *= estimator_.EstimateSelectivity(conjuncts, source->slots);
  }
  return estimates_[std::move(key)] = estimate;
}

CostEstimate CostModel::EstimateQuery(const LogicalQuery& query, const ExpressionList& conjuncts) {
  ConjunctSplit split = PushIntoQuery(conjuncts, query);
  JoinGroup group = query.from;
  group.Append({.conditions = std::move(split.pushed)});
  SimplifyJoins(group);
  CostEstimate estimate = ChooseOrder(group, GetOrderRequest(query, &estimator_)).total;
  if (query.is_grouped) {
    ExpressionList keys = query.group_keys;
    // A lookup by a group key finds one value of it.
    std::erase_if(keys, [&](const Expression& key) {
      return IsColumn(key) && IsFixed(key->index(), {.slots = group.GetSlots()}, group.conditions);
    });
    estimate.row_count = estimator_.EstimateGroupCount(keys, estimate.row_count);
  }
  if (query.limit) {
    estimate.row_count = std::min(estimate.row_count, estimator_.EstimateLimit(*query.limit));
  }
  SlotSet output_slots;
  for (const Output& output : query.outputs) output_slots.insert(output.slot);
  estimate.row_count *= estimator_.EstimateSelectivity(split.remaining, output_slots);
  return estimate;
}

CostEstimate CostModel::EstimateNestedSource(const Source& source,
                                             const ExpressionList& conjuncts) {
  if (source.kind == Source::Kind::kDerived) return EstimateQuery(*source.query, conjuncts);
  if (source.kind == Source::Kind::kOuterJoin) {
    return ChooseOrder({source.group.sources, conjuncts}, {}).total;
  }
  const double selectivity = estimator_.EstimateSelectivity(conjuncts, source.slots);
  if (source.kind != Source::Kind::kAppend)
    return {kGeneratedRowCount * selectivity, kGeneratedRowCount};
  const ExpressionList pushed = PushIntoSetOperation(conjuncts, source).pushed;
  CostEstimate total;
  for (const Branch& branch : source.branches) {
    const CostEstimate estimate = EstimateQuery(
        *branch.query, PushIntoBranch(pushed, source, branch).value_or(ConjunctSplit()).pushed);
    total = {total.row_count + estimate.row_count, total.cost + estimate.cost + kCallCost};
  }
  return total;
}

}  // namespace twinleaf::optimizer
