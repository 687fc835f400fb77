#include "planner/source_planner.h"

#include <algorithm>
#include <utility>

#include "planner/expression_planner.h"
#include "planner/input_requirements.h"
#include "planner/join_planner.h"
#include "planner/key_ranges.h"
#include "planner/query_planner.h"

namespace twinleaf::planner {
namespace {

using expression::kUsesSubqueries;
using expression::kVolatile;

constexpr double kVirtualRowCount = 1e3;
constexpr double kRecursionRowCount = 1e3;
// The rows that an ordered scan is taken to return before a limit above it is reached.
constexpr double kRowCountBeforeLimit = 1e3;
constexpr double kGuessedPageSize = 16;
constexpr double kPartitionsPerPageRow = 64;
constexpr double kMinResidualSelectivity = 0.01;
// Limits the conditions that are copied into the branches of a UNION.
constexpr size_t kMaxCopiedNodeCount = 100'000;

std::vector<plan::ColumnSlot> ListColumns(const Source& source, const SlotSet& slots) {
  std::vector<plan::ColumnSlot> columns;
  for (const Slot slot : slots) columns.push_back({slot - source.first_slot, slot});
  return columns;
}

// Returns the slots of the columns that locate a row: its primary key and its shard key.
SlotSet GetLocatorSlots(const Source& source) {
  SlotSet slots;
  for (const catalog::IndexColumn& column : source.table->GetPrimaryIndex().columns) {
    slots.insert(source.first_slot + column.position);
  }
  for (const uint32_t position : source.table->shard_key)
    slots.insert(source.first_slot + position);
  return slots;
}

// Runs `scan` for each value of the first column of its index. See AccessPath::is_skip_scan.
plan::NodePointer BuildSkipScan(const Source& source, plan::Scan scan, PlanningState& state) {
  const uint32_t position = source.table->indexes[scan.index].columns[0].position;
  const Expression column = state.slots.MakeReference(source.first_slot + position);
  const Slot slot = state.slots.Add(column->type(), "each " + column->label());
  const Expression value = state.slots.MakeReference(slot);
  plan::Scan values{.table = source.table,
                    .index = scan.index,
                    .columns = {{position, slot}},
                    .distinct_part_count = 1};
  for (plan::IndexRange& range : scan.ranges)
    range.prefix.insert(range.prefix.begin(), {value, /*matches_null=*/true});
  scan.filter = expression::MakeConjunction(
      {state.Unwrap(expression::MakeCall("<=>", {column, value})), scan.filter});
  return MakeNode(plan::Join{
      .left = MakeNode(plan::Aggregate{.input = MakeNode(std::move(values)), .keys = {slot}}),
      .right = MakeNode(std::move(scan))});
}

// Returns the closed stream `rows`, whose calls read the slots of `bindings`, with a step before it
// that computes them.
Stream PrependBindings(std::vector<plan::Computation> bindings, Stream rows) {
  if (bindings.empty()) return rows;
  Stream values = Stream::MakeSingleRow();
  values.Push(plan::Project{.computations = std::move(bindings)});
  rows.node = MakeNode(plan::Join{.left = std::move(values.node), .right = std::move(rows.node)});
  return rows;
}

}  // namespace

Stream SourcePlanner::PlanSource(const Source& source, const ExpressionList& conjuncts,
                                 const OrderRequest& order) {
  if (!state_.TryChargeWork(4 + conjuncts.size() / 16)) return Stream::MakeSingleRow();
  if (source.kind == Source::Kind::kTable) return PlanTable(source, conjuncts, order);
  std::pair key(&source, conjuncts);
  const auto found = planned_sources_.find(key);
  if (found != planned_sources_.end()) return found->second;
  return planned_sources_.emplace(std::move(key), PlanNestedSource(source, conjuncts))
      .first->second;
}

Stream SourcePlanner::PlanNestedSource(const Source& source, const ExpressionList& conjuncts) {
  switch (source.kind) {
    case Source::Kind::kValues: {
      // Like a reference table, it can be joined in any partition.
      Stream stream{
          .node = MakeNode(plan::Values{{source.slots.begin(), source.slots.end()}, source.rows}),
          .is_open = true,
          .route = {plan::Route::Kind::kAny},
          .produced_slots = source.slots};
      expressions_.ApplyFilter(conjuncts, stream);
      return stream;
    }
    case Source::Kind::kDerived:
      return PlanDerived(*source.query, conjuncts, {});
    case Source::Kind::kOuterJoin:
      return joins_.PlanGroup({source.group.sources, conjuncts}, {}, {});
    case Source::Kind::kAppend:
    case Source::Kind::kRecursion:
      return PlanAppend(source, conjuncts);
    default:
      break;
  }
  Stream stream{
      .produced_slots = source.slots, .row_count = kVirtualRowCount, .cost = kTableRowCount};
  plan::VirtualScan scan{source.table, ListColumns(source, source.slots),
                         expression::MakeConjunction(conjuncts)};
  expressions_.Lower({&scan.filter}, stream);
  stream.node = MakeNode(std::move(scan));
  return stream;
}

Stream SourcePlanner::PlanTable(const Source& source, const ExpressionList& conjuncts,
                                const OrderRequest& order) {
  Stream stream{
      .is_open = true, .route = FindRoute(source, conjuncts), .produced_slots = source.slots};
  for (const uint32_t position : source.table->shard_key) {
    stream.partition_key.push_back({state_.slots.MakeReference(source.first_slot + position)});
  }
  stream.AddEqualities(conjuncts);
  ExpressionList filters = conjuncts;
  if (state_.estimator.has_statistics() && std::erase_if(filters, [](const Expression& conjunct) {
                                             return conjunct->HasAny(kUsesSubqueries);
                                           }) > 0) {
    stream.row_count = std::max(1.0, ChooseAccessPath(source, filters, {}).row_count);
  }
  filters.clear();
  for (const Expression& conjunct : conjuncts) {
    const Expression lowered = expressions_.TryLower(conjunct, stream);
    (lowered ? filters : stream.residual).push_back(lowered ? lowered : conjunct);
  }
  stream.cost /= stream.row_count;
  stream.AddEqualities(filters);
  const std::optional<plan::RowLock> lock = source.lock ? source.lock : state_.default_lock;
  const bool locks_ranges = lock && lock->wait != plan::RowLock::Wait::kSkipLocked;
  // A condition with a subquery rejects some of the rows that the scan returns.
  const double needed_row_count =
      order.needed_row_count /
      std::max(kMinResidualSelectivity,
               state_.estimator.EstimateSelectivity(stream.residual, source.slots));
  AccessPath path =
      ChooseAccessPath(source, filters, {order.keys, order.limit, needed_row_count, locks_ranges});
  if (path.split_disjunction) {
    return PrependBindings(std::move(stream.bindings), PlanIndexUnion(source, conjuncts, path));
  }
  stream.route = std::move(path.route);
  stream.is_ordered = path.is_ordered;
  stream.starts_with_full_scan = path.ranges.empty() && path.alternatives.empty();
  if (path.is_ordered) stream.ordered_direction = path.direction;
  stream.row_count = std::max(1.0, path.row_count);
  const bool has_statistics = state_.estimator.has_statistics();
  if (order.limit && (order.keys.empty() || path.is_ordered)) {
    // Each page costs a seek in every partition.
    const double page_size =
        has_statistics ? std::max(needed_row_count / 2,
                                  state_.estimator.partition_count() / kPartitionsPerPageRow)
                       : kGuessedPageSize;
    stream.row_goal = {*order.limit,
                       static_cast<uint32_t>(std::min(page_size, kRowCountBeforeLimit))};
    if (has_statistics) stream.row_goal->max_row_count = needed_row_count;
    if (has_statistics || (path.is_ordered && !locks_ranges)) {
      stream.row_count =
          std::min(stream.row_count, has_statistics ? needed_row_count : kRowCountBeforeLimit);
    }
  }
  stream.cost = path.cost + stream.cost * stream.row_count;
  plan::Scan scan{source.table, path.index, std::move(path.ranges), path.direction};
  // The lock of a global entry keeps its row from moving before it is fetched.
  scan.lock = lock;
  if (scan.lock) scan.lock->is_acquired = source.acquires_locks;
  scan.alternatives = std::move(path.alternatives);
  scan.stops_early = stream.row_goal.has_value();
  scan.first_probe_size = path.first_probe_size;
  scan.key_slot = source.key_slot;
  scan.last_key = source.last_key;
  if (source.table->indexes[path.index].is_global) {
    SlotSet entry_slots = GetLocatorSlots(source);
    if (stream.route.keys.empty()) {
      // Saves the fetches of rows that the entries rule out.
      const plan::Slots key = GetOrderedKeySlots(source, path.index);
      entry_slots.insert(key.begin(), key.end());
      scan.filter = expression::MakeConjunction(
          FindUsableConjuncts(filters, Subtract(source.slots, {key.begin(), key.end()})));
      if (scan.filter && scan.filter->HasAny(kUsesSubqueries | kVolatile)) scan.filter = nullptr;
    }
    // With SKIP LOCKED, a row that moves is left out like any other that is being written.
    if (lock && !locks_ranges) scan.lock->is_acquired = false;
    scan.columns = ListColumns(source, entry_slots);
    stream.node = MakeNode(std::move(scan));
    ApplyPagination(state_.slots, stream);
    stream.residual.clear();
    FetchRows(source, conjuncts, stream);
    return stream;
  }
  scan.columns = ListColumns(source, source.slots);
  scan.filter = expression::MakeConjunction(std::move(filters));
  stream.node = path.is_skip_scan ? BuildSkipScan(source, std::move(scan), state_)
                                  : MakeNode(std::move(scan));
  return stream;
}

Stream SourcePlanner::PlanIndexUnion(const Source& source, ExpressionList conjuncts,
                                     const AccessPath& path) {
  Stream stream{.produced_slots = source.slots,
                .row_count = std::max(1.0, path.row_count),
                .cost = path.cost};
  std::erase(conjuncts, path.split_disjunction);
  const auto deferred = std::ranges::stable_partition(conjuncts, [](const Expression& conjunct) {
    return !conjunct->HasAny(kUsesSubqueries | kVolatile | expression::kNeedsSession);
  });
  stream.residual.assign(deferred.begin(), deferred.end());
  conjuncts.erase(deferred.begin(), deferred.end());
  plan::Append append;
  for (const Expression& term : path.split_disjunction->arguments()) {
    ExpressionList branch_conjuncts = expression::SplitConjunction(term);
    branch_conjuncts.insert(branch_conjuncts.end(), conjuncts.begin(), conjuncts.end());
    Stream branch = PlanSource(source, branch_conjuncts, {});
    branch.Close();
    append.inputs.push_back(std::move(branch.node));
    // Each row comes from the first term that it satisfies.
    const Expression is_true = state_.Unwrap(expression::MakeCall("is_true", {term}));
    conjuncts.push_back(state_.Unwrap(expression::MakeCall("not", {is_true})));
  }
  stream.node = MakeNode(std::move(append));
  return stream;
}

ExpressionList SourcePlanner::PinRow(const Source& source, bool is_nullable,
                                     plan::Project* copies) {
  ExpressionList conditions;
  for (const Slot slot : GetLocatorSlots(source)) {
    Expression column = state_.slots.MakeReference(slot);
    if (is_nullable) {
      column = expression::MakeColumn(slot, column->type().WithNullable(true), column->label());
    }
    const Slot copy = state_.slots.Add(column->type(), "found " + column->label());
    copies->computations.push_back({copy, column});
    conditions.push_back(state_.Unwrap(expression::MakeCall(
        column->type().nullable ? "<=>" : "=", {column, state_.slots.MakeReference(copy)})));
  }
  return conditions;
}

void SourcePlanner::FetchRows(const Source& source, const ExpressionList& conjuncts, Stream& rows) {
  rows.Close();
  plan::Project copies;
  ExpressionList key_conditions = PinRow(source, /*is_nullable=*/false, &copies);
  rows.Push(std::move(copies));

  // The other conjuncts only filter, so that they cannot change the index or the route.
  Source by_key = source;
  by_key.usable_indexes = {0};
  by_key.key_slot.reset();
  by_key.last_key = nullptr;
  Stream lookup = PlanTable(by_key, key_conditions, {});
  plan::Scan scan = std::get<plan::Scan>(lookup.node->operation);
  for (const Expression& conjunct : conjuncts) {
    const Expression lowered = expressions_.TryLower(conjunct, lookup);
    (lowered ? key_conditions : rows.residual).push_back(lowered ? lowered : conjunct);
  }
  scan.filter = expression::MakeConjunction(std::move(key_conditions));
  lookup.node = MakeNode(std::move(scan));
  lookup.Close();
  plan::Join join{.left = std::move(rows.node), .right = std::move(lookup.node)};
  join.batched_left_slots.emplace();
  join.row_goal = rows.row_goal;
  rows.node = MakeNode(std::move(join));
}

Stream SourcePlanner::PlanDerived(const BoundQuery& query, const ExpressionList& conjuncts,
                                  QueryRequest request) {
  ExpressionList filters;
  for (const Expression& conjunct : conjuncts) {
    (CanPushIntoQuery(conjunct, query) ? request.conjuncts : filters).push_back(conjunct);
  }
  Stream stream = queries_.PlanQuery(query, request);
  stream.is_ordered = false;
  stream.ordered_direction.reset();
  if (query.is_volatile && stream.IsReplicated()) stream.Close();
  expressions_.ApplyFilter(filters, stream);
  return stream;
}

Stream SourcePlanner::PlanAppend(const Source& source, const ExpressionList& conjuncts) {
  Stream stream{.produced_slots = source.slots, .row_count = 0};
  ExpressionList shared_filters;
  ExpressionList final_filters;
  size_t copied_node_count = 0;
  for (const Expression& conjunct : conjuncts) {
    size_t node_count = 0;
    expression::VisitNodes(*conjunct, [&](const expression::Expression&) { ++node_count; });
    copied_node_count += node_count * source.branches.size();
    const bool is_shared = source.steps.empty() && !conjunct->HasAny(kUsesSubqueries | kVolatile) &&
                           copied_node_count <= kMaxCopiedNodeCount;
    (is_shared ? shared_filters : final_filters).push_back(conjunct);
  }
  const auto add_branch = [&](const Branch& branch, Stream rows, plan::Append& append) {
    rows.Close();
    queries_.ApplyProjection(branch.computations, rows);
    stream.row_count += rows.row_count;
    stream.cost += rows.cost;
    append.inputs.push_back(std::move(rows.node));
  };
  plan::Append append;
  for (const Branch& branch : source.branches) {
    // A conjunct moves into the branch only where the branch has the types that it was bound for.
    ExpressionList inner_filters;
    ExpressionList outer_filters;
    for (const Expression& conjunct : shared_filters) {
      bool has_same_types = true;
      Expression inner = state_.Unwrap(expression::Rewrite(conjunct, [&](const Expression& node) {
        if (!IsColumn(node) || !source.slots.contains(node->index())) return Expression();
        const Expression& value =
            std::ranges::find(branch.computations, node->index(), &plan::Computation::slot)->value;
        const bool is_same = IsColumn(value) && value->type().id != TypeId::kNull;
        has_same_types &= is_same;
        return is_same ? value : node;
      }));
      (has_same_types ? inner_filters : outer_filters).push_back(has_same_types ? inner : conjunct);
    }
    Stream rows = PlanDerived(*branch.query, inner_filters, {});
    expressions_.ApplyResidual(rows);
    add_branch(branch, std::move(rows), append);
    if (!outer_filters.empty()) {
      append.inputs.back() =
          MakeNode(plan::Filter{append.inputs.back(), expression::MakeConjunction(outer_filters)});
    }
  }
  stream.node = MakeNode(std::move(append));
  if (!source.steps.empty()) {
    const SlotSet previous_slots(source.previous_slots.begin(), source.previous_slots.end());
    plan::Append steps;
    for (const Branch& step : source.steps) {
      add_branch(step,
                 expressions_.PlanRepeatedQuery(*step.query, previous_slots, kRecursionRowCount),
                 steps);
    }
    stream.node = MakeNode(plan::Recursion{std::move(stream.node),
                                           MakeNode(std::move(steps)),
                                           {source.slots.begin(), source.slots.end()},
                                           source.previous_slots,
                                           source.is_distinct});
  }
  expressions_.ApplyFilter(final_filters, stream);
  return stream;
}

}  // namespace twinleaf::planner
