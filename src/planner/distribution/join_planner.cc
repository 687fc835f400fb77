#include "planner/distribution/join_planner.h"

#include <algorithm>
#include <utility>

#include "optimizer/join_order/join_order.h"
#include "optimizer/rewrite/join_simplification.h"
#include "optimizer/rewrite/subquery_rewriter.h"
#include "planner/distribution/expression_planner.h"
#include "planner/distribution/hash_keys.h"
#include "planner/distribution/source_planner.h"
#include "planner/distribution/stream_operations.h"

namespace twinleaf::planner {
namespace {

using expression::kVolatile;

constexpr double kMaxFanOutLookupCount = 100;

// Planning a derived table a second time, for lookups, doubles the work at each level of nesting.
constexpr int kMaxLookupDepth = 2;

bool RouteReadsAny(const plan::Route& route, const SlotSet& slots) {
  return std::ranges::any_of(route.keys, [&](const ExpressionList& key) {
    return std::ranges::any_of(key,
                               [&](const Expression& value) { return ReadsAny(value, slots); });
  });
}

// Returns whether the first call of the joins `node` reads several partitions without pages.
bool ReadsAllPartitionRows(const plan::Node& node) {
  const auto visit = [](const auto& operation) {
    if constexpr (requires { operation.pagination; }) {
      return operation.route.SpansPartitions() && !operation.pagination;
    } else if constexpr (requires { operation.left; }) {
      return ReadsAllPartitionRows(*operation.left);
    } else if constexpr (requires { operation.input; }) {
      return ReadsAllPartitionRows(*operation.input);
    } else {
      return false;
    }
  };
  return std::visit(visit, node.operation);
}

bool RunsForEachLookup(const Source& source) {
  return (source.query != nullptr && source.query->runs_for_each_lookup) ||
         std::ranges::any_of(source.group.sources,
                             [](const SourcePointer& inner) { return RunsForEachLookup(*inner); });
}

}  // namespace

StatusOr<Stream> JoinPlanner::PlanGroup(JoinGroup group, const optimizer::OrderRequest& order,
                                        const QueryRequest& request) {
  TL_ASSIGN_OR_RETURN(
      const optimizer::JoinOrder joins,
      optimizer::OrderJoins(std::move(group), order, request.run_count, statement_, costs_));
  if (costs_ != nullptr && order.has_limit) return JoinBelowLimit(joins, order, request);
  return JoinInOrder(joins, order, request, /*paginates=*/false);
}

StatusOr<Stream> JoinPlanner::JoinBelowLimit(const optimizer::JoinOrder& joins,
                                             const optimizer::OrderRequest& order,
                                             const QueryRequest& request) {
  StatusOr<Stream> stream = JoinInOrder(joins, order, request, /*paginates=*/false);
  // Only a scan can be read in pages, so a join within the partitions would read all its rows.
  if (stream.ok() && stream->needed_row_count && joins.sources.size() > 1 &&
      (stream->IsSplit() ? !stream->residual.empty() : ReadsAllPartitionRows(*stream->node))) {
    stream = JoinInOrder(joins, order, request, /*paginates=*/true);
  }
  return stream;
}

StatusOr<Stream> JoinPlanner::JoinInOrder(const optimizer::JoinOrder& joins,
                                          optimizer::OrderRequest order,
                                          const QueryRequest& request, bool paginates) {
  Stream stream;
  if (request.run_count || joins.sources.empty() ||
      joins.sources[0].source->kind == Source::Kind::kOuterJoin) {
    stream = Stream::MakeSingleRow();
  }
  if (request.run_count) {
    stream.produced_slots = request.outer_slots;
    stream.row_count = *request.run_count;
  }
  for (const auto& [source, conjuncts, match_count, is_semi_join, needed_row_count] :
       joins.sources) {
    if (stream.node == nullptr) {
      order.needed_row_count = needed_row_count.value_or(order.needed_row_count);
      TL_ASSIGN_OR_RETURN(stream, sources_.PlanSource(*source, conjuncts, order));
      if (paginates) ApplyPagination(statement_.slots, stream);
      continue;
    }
    const bool is_outer = source->kind == Source::Kind::kOuterJoin;
    const JoinStep step{
        .source = *source,
        .conjuncts = is_outer ? source->group.conditions : conjuncts,
        .match_count = match_count,
        .keeps_left_side = is_outer || request.run_count || stream.is_ordered ||
                           stream.needed_row_count || !source->earlier_slots.empty(),
        .has_limit = order.has_limit,
        .is_semi_join = is_semi_join,
        .is_anti_join = is_outer && optimizer::KeepsOnlyUnmatchedRows(*source, conjuncts),
        .is_repeated = request.run_count.has_value()};
    TL_RETURN_IF_ERROR(JoinSource(step, stream));
    if (stream.needed_row_count) stream.needed_row_count = needed_row_count;
    if (is_outer) TL_RETURN_IF_ERROR(expressions_.ApplyFilter(conjuncts, stream));
  }
  TL_RETURN_IF_ERROR(expressions_.ApplyFilter(joins.conditions, stream));
  stream.residual.insert(stream.residual.end(), joins.volatile_conditions.begin(),
                         joins.volatile_conditions.end());
  return stream;
}

bool JoinPlanner::PrefersLookups(const JoinStep& step, const ExpressionList& links,
                                 const Stream& left, const Stream& right,
                                 const Stream& lookup) const {
  if (costs_ == nullptr) {
    const double lookup_cost = lookup.cost + (lookup.is_open ? 0 : optimizer::kFanOutCost);
    // The size of the hash table is a guess, but the cost of few indexed lookups has a bound.
    const bool has_few_lookups = left.row_count <= kMaxFanOutLookupCount &&
                                 left.row_count < right.row_count &&
                                 lookup_cost <= optimizer::kFanOutCost + optimizer::kMaxLookupCost;
    return has_few_lookups || left.row_count * lookup_cost <= right.cost ||
           (lookup_cost <= optimizer::kMaxLookupCost && lookup_cost <= right.cost);
  }
  // Without an index, each left row beyond the estimate would cost another scan.
  if (lookup.cost >= right.cost) return false;
  // A hash table would lock all its rows.
  if (right.reads_latest_rows) return true;
  const bool is_batched =
      !step.is_repeated && (lookup.is_open || MakeBatchable(lookup.node) != nullptr);
  const double probe_count =
      left.row_count * (FindHashKeys(links, right.produced_slots, left.produced_slots).empty()
                            ? right.row_count
                            : 1);
  return left.row_count * (lookup.cost + (is_batched ? 0 : optimizer::kCallCost)) <=
         optimizer::GetHashJoinCost(probe_count, {right.row_count, right.cost});
}

Status JoinPlanner::JoinSource(const JoinStep& step, Stream& left) {
  ExpressionList own_conjuncts;
  ExpressionList links;
  for (const Expression& conjunct : step.conjuncts) {
    const bool is_link = ReadsAny(conjunct, left.produced_slots) || conjunct->HasAny(kVolatile);
    (is_link ? links : own_conjuncts).push_back(conjunct);
  }
  TL_ASSIGN_OR_RETURN(Stream right, sources_.PlanSource(step.source, own_conjuncts, {}));
  return JoinByCheaperMethod(step, std::move(links), left, right);
}

Status JoinPlanner::JoinByCheaperMethod(const JoinStep& step, ExpressionList links, Stream& left,
                                        Stream& right) {
  const double row_count = std::max(1.0, left.row_count * step.match_count);
  double cost = left.cost + right.cost;
  bool is_hashed = true;
  const bool needs_lookups = RunsForEachLookup(step.source) || !step.source.lateral_slots.empty();
  if (needs_lookups || (!links.empty() && (step.source.kind == Source::Kind::kTable ||
                                           (lookup_depth_ < kMaxLookupDepth &&
                                            statement_.volatile_call_count == 0)))) {
    ++lookup_depth_;
    TL_ASSIGN_OR_RETURN(Stream lookup, sources_.PlanSource(step.source, step.conjuncts, {}));
    --lookup_depth_;
    if (step.is_semi_join && !lookup.is_open) {
      TL_ASSIGN_OR_RETURN(const bool is_joined, TrySemiJoin(step, right.cost, left));
      if (is_joined) return OkStatus();
    }
    // The first match decides. A locking read still locks all of them.
    if (step.is_anti_join && lookup.is_open && lookup.residual.empty() &&
        !lookup.reads_latest_rows) {
      lookup.cost = expressions_.EstimateFirstRowCost(lookup);
      lookup.Push(plan::Limit{.limit = {expression::MakeConstant(Value::Int(1))}});
    }
    if (needs_lookups || PrefersLookups(step, links, left, right, lookup)) {
      cost = left.cost + left.row_count * lookup.cost;
      right = std::move(lookup);
      links.clear();
      is_hashed = false;
    }
  }
  // The smaller side goes into the hash table.
  if (is_hashed && !step.keeps_left_side && left.row_count < right.row_count)
    std::swap(left, right);

  TL_RETURN_IF_ERROR(JoinStreams(step, links, is_hashed, left, right));
  left.row_count = std::min(row_count, optimizer::kTableRowCount * optimizer::kTableRowCount);
  left.cost = cost;
  return OkStatus();
}

Status JoinPlanner::JoinStreams(const JoinStep& step, const ExpressionList& links, bool is_hashed,
                                Stream& left, Stream& right) {
  const bool is_outer = step.source.kind == Source::Kind::kOuterJoin;
  TL_ASSIGN_OR_RETURN(std::optional<Stream> joined,
                      JoinInPartition(left, right, links, is_outer, is_hashed));
  if (!joined) {
    // A batch looks up equal keys once.
    const bool is_batched = !is_hashed && !RunsForEachLookup(step.source) &&
                            (right.is_open || expressions_.TryMakeBatchable(right));
    if (step.has_limit) ApplyPagination(statement_.slots, left);
    left.Close();
    right.Close();
    TL_ASSIGN_OR_RETURN(joined, BuildJoin(std::move(left), std::move(right), links, is_outer,
                                          is_hashed, is_batched));
  }
  left = *std::move(joined);
  return OkStatus();
}

// The distinct rows of a subquery come together on the aggregator, which prevents batched lookups.
// A semi-join needs no DISTINCT.
StatusOr<bool> JoinPlanner::TrySemiJoin(const JoinStep& step, double max_cost, Stream& left) {
  const LogicalQueryPointer query = optimizer::SubqueryRewriter::RemoveDistinct(step.source);
  if (query == nullptr) return false;
  TL_ASSIGN_OR_RETURN(Stream lookup, sources_.PlanDerived(*query, step.conjuncts));
  if (!lookup.is_open || !lookup.residual.empty()) return false;
  lookup.cost = expressions_.EstimateFirstRowCost(lookup);
  if (left.row_count * lookup.cost > max_cost) return false;
  lookup.Push(plan::Limit{.limit = {expression::MakeConstant(Value::Int(1))}});
  if (step.has_limit) ApplyPagination(statement_.slots, left);
  ApplyBatchedJoin(plan::Join::Kind::kSemi, std::move(lookup), left);
  return true;
}

StatusOr<std::optional<Stream>> JoinPlanner::JoinInPartition(Stream left, Stream right,
                                                             const ExpressionList& links,
                                                             bool is_outer, bool is_hashed) {
  if (!left.is_open || !right.is_open) return std::nullopt;
  right.AddEqualities(links);
  if (left.IsReplicated() && !is_outer && !RouteReadsAny(right.route, left.produced_slots) &&
      !right.IsReplicated()) {
    // Each partition joins its own rows of `right` with its copy of `left`.
    left.route = right.route;
    // The ranges of a lookup can read `left`.
    if (!is_hashed) left.route.lookup = nullptr;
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
  TL_ASSIGN_OR_RETURN(Stream joined, BuildJoin(std::move(left), std::move(right), links, is_outer,
                                               is_hashed, false));
  if (joined.node == nullptr) return std::nullopt;
  return joined;
}

// Returns a stream without a node if the condition of an outer join cannot run where `left` does.
StatusOr<Stream> JoinPlanner::BuildJoin(Stream left, Stream right, const ExpressionList& links,
                                        bool is_outer, bool is_hashed, bool is_batched) {
  const SlotSet left_slots = left.produced_slots;
  AddAll(right.produced_slots, &left.produced_slots);
  ExpressionList conditions = links;
  ExpressionList& waiting = is_outer ? conditions : left.residual;
  waiting.insert(waiting.end(), right.residual.begin(), right.residual.end());
  ExpressionList lowered_conditions;
  for (const Expression& condition : conditions) {
    TL_ASSIGN_OR_RETURN(const Expression lowered, expressions_.TryLower(condition, left));
    if (lowered == nullptr && is_outer) return Stream();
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
  join.first_batch_size = GetFirstBatchSize(left);
  left.node = MakeNode(std::move(join));
  return left;
}

}  // namespace twinleaf::planner
