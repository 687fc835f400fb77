// Plans the items of a FROM clause.

#include <algorithm>
#include <utility>

#include "planner/binder/volatile_tables.h"
#include "planner/optimizer/ambiguous_keys.h"
#include "planner/optimizer/input_requirements.h"
#include "planner/optimizer/key_ranges.h"
#include "planner/optimizer/optimizer.h"
#include "planner/optimizer/row_estimates.h"

namespace twinleaf::planner {
namespace {

using expression::kUsesSubqueries;
using expression::kVolatile;

constexpr double kVirtualRowCount = 1e3;
constexpr double kRecursionRowCount = 1e3;
// The rows that an ordered scan is taken to return before a limit above it is reached.
constexpr double kRowCountBeforeLimit = 1e3;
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

// Returns whether filtering the input of `query` by `conjunct` equals filtering its result.
bool CanPushIntoQuery(const Expression& conjunct, const BoundQuery& query) {
  if (query.limit || query.is_volatile || (query.is_grouped && query.group_keys.empty()) ||
      query.has_grand_total || conjunct->HasAny(kUsesSubqueries | kVolatile)) {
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
        std::ranges::any_of(query.windows, [&](const BoundWindow& window) {
          return std::ranges::none_of(window.partition_keys, is_output);
        })) {
      return false;
    }
    // Strings of one group can differ, and only their own collation does not see it.
    return !(query.is_grouped || query.is_distinct || !query.windows.empty()) ||
           !output.value->type().IsString() ||
           (conjunct->IsCall("=") &&
            ((is_output(operands[0]) && CanCompareByKey(operands[0], operands[1], false)) ||
             (is_output(operands[1]) && CanCompareByKey(operands[1], operands[0], false))));
  });
}

}  // namespace

Stream Optimizer::PlanSource(const Source& source, const ExpressionList& conjuncts,
                             const OrderRequest& order) {
  if (!ChargeWork(4 + conjuncts.size() / 16)) return Stream::MakeSingleRow();
  if (source.kind == Source::Kind::kTable && !source.is_read_once)
    return LockFormerKeys(source, PlanTable(source, conjuncts, order));
  std::pair key(&source, conjuncts);
  const auto found = planned_sources_.find(key);
  if (found != planned_sources_.end()) return found->second;
  return planned_sources_.emplace(std::move(key), PlanNestedSource(source, conjuncts))
      .first->second;
}

Stream Optimizer::PlanNestedSource(const Source& source, const ExpressionList& conjuncts) {
  switch (source.kind) {
    case Source::Kind::kValues: {
      // Like a reference table, it can be joined in any partition.
      Stream stream{
          .node = MakeNode(plan::Values{{source.slots.begin(), source.slots.end()}, source.rows}),
          .is_open = true,
          .route = {plan::Route::Kind::kAny},
          .produced_slots = source.slots};
      ApplyFilter(conjuncts, stream);
      return stream;
    }
    case Source::Kind::kTable: {
      ExpressionList own_conjuncts;
      ExpressionList links;
      SlotSet outer_slots;
      for (const Expression& conjunct : conjuncts) {
        const SlotSet slots = Subtract(GetSlots(conjunct), source.slots);
        (slots.empty() ? own_conjuncts : links).push_back(conjunct);
        AddAll(slots, &outer_slots);
      }
      Stream stream = LockFormerKeys(source, PlanTable(source, own_conjuncts, {}));
      ApplyResidual(stream);
      stream.Close();
      stream.Push(plan::Materialize{.keys = FindHashKeys(links, source.slots, outer_slots)});
      stream.is_ordered = false;
      stream.ordered_direction.reset();
      ApplyFilter(links, stream);
      return stream;
    }
    case Source::Kind::kDerived: {
      if (!source.is_read_once && (source.alias.empty() || source.query->from.sources.empty() ||
                                   !AssignsOuterVariable(*source.query, state_))) {
        return PlanDerived(*source.query, conjuncts, {});
      }
      Stream stream = PlanDerived(*source.query, {}, {});
      stream.Close();
      stream.Push(plan::Materialize{.slots = {source.slots.begin(), source.slots.end()},
                                    .is_shared = true});
      ApplyFilter(conjuncts, stream);
      return stream;
    }
    case Source::Kind::kOuterJoin:
      return PlanGroup({source.group.sources, conjuncts}, {}, {});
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
  Lower({&scan.filter}, stream);
  stream.node = MakeNode(std::move(scan));
  return stream;
}

Stream Optimizer::PlanTable(const Source& source, ExpressionList conjuncts,
                            const OrderRequest& order) {
  StatusOr<ExpressionList> expanded = ExpandAmbiguousKeys(source, conjuncts, state_);
  status_.Update(expanded.status());
  if (expanded.ok()) conjuncts = *std::move(expanded);
  Stream stream{
      .is_open = true, .route = FindRoute(source, conjuncts), .produced_slots = source.slots};
  for (const uint32_t position : source.table->shard_key) {
    stream.partition_key.push_back({state_.slots.MakeReference(source.first_slot + position)});
  }
  stream.AddEqualities(conjuncts);
  ExpressionList filters;
  for (const Expression& conjunct : conjuncts) {
    const Expression lowered = TryLower(conjunct, stream);
    (lowered ? filters : stream.residual).push_back(lowered ? lowered : conjunct);
  }
  stream.AddEqualities(filters);
  const std::optional<plan::RowLock> lock = source.lock ? source.lock : state_.default_lock;
  const bool locks_ranges = lock && lock->wait != plan::RowLock::Wait::kSkipLocked;
  AccessPath path = ChooseAccessPath(source, filters, {order.keys, order.has_limit, locks_ranges});
  stream.route = std::move(path.route);
  stream.is_ordered = path.is_ordered;
  if (path.is_ordered) stream.ordered_direction = path.direction;
  stream.row_count = path.row_count;
  if (path.is_ordered && order.has_limit && !locks_ranges)
    stream.row_count = std::min(stream.row_count, kRowCountBeforeLimit);
  stream.cost = path.cost + stream.cost * stream.row_count;
  state_.locks_whole_table |= source.lock && path.ranges.empty() && path.alternatives.empty();
  plan::Scan scan{source.table, path.index, std::move(path.ranges), path.direction};
  scan.lock = lock;
  (lock ? stream.reads_latest_rows : stream.reads_snapshot) = true;
  if (scan.lock) scan.lock->is_acquired = source.acquires_locks;
  scan.alternatives = std::move(path.alternatives);
  scan.stops_early = order.has_limit && (order.keys.empty() || path.is_ordered);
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
    // The lock of an entry keeps its row from moving before it is fetched. But a unique key names
    // one row, whose lock comes first: see access::LockRetention.
    SlotSet unique_key;
    if (locks_ranges && source.acquires_locks && source.table->indexes[path.index].is_unique) {
      const plan::Slots key = GetOrderedKeySlots(source, path.index);
      unique_key.insert(key.begin(), key.end());
      AddAll(unique_key, &entry_slots);
      scan.lock->retention = access::LockRetention::kIfAbsent;
    }
    scan.columns = ListColumns(source, entry_slots);
    stream.node = MakeNode(std::move(scan));
    ApplyPagination(state_.slots, stream);
    stream.residual.clear();
    FetchRows(source, conjuncts, unique_key, stream);
    return stream;
  }
  scan.columns = ListColumns(source, source.slots);
  scan.filter = expression::MakeConjunction(std::move(filters));
  stream.node = MakeNode(std::move(scan));
  return stream;
}

ExpressionList Optimizer::PinRow(const Source& source, bool is_nullable, plan::Project* copies) {
  return PinSlots(GetLocatorSlots(source), is_nullable, copies);
}

ExpressionList Optimizer::PinSlots(const SlotSet& slots, bool is_nullable, plan::Project* copies) {
  ExpressionList conditions;
  for (const Slot slot : slots) {
    Expression column = state_.slots.MakeReference(slot);
    if (is_nullable) {
      column = expression::MakeColumn(slot, column->type().WithNullable(true), column->label());
    }
    const Slot copy = state_.slots.Add(column->type(), "found " + column->label());
    copies->computations.push_back({copy, column});
    conditions.push_back(Unwrap(expression::MakeCall(column->type().nullable ? "<=>" : "=",
                                                     {column, state_.slots.MakeReference(copy)})));
  }
  return conditions;
}

void Optimizer::FetchRows(const Source& source, const ExpressionList& conjuncts,
                          const SlotSet& unique_key, Stream& rows) {
  rows.Close();
  plan::Project copies;
  ExpressionList key_conditions = PinRow(source, /*is_nullable=*/false, &copies);
  const ExpressionList unique_conditions =
      PinSlots(Subtract(unique_key, GetLocatorSlots(source)), /*is_nullable=*/false, &copies);
  rows.Push(std::move(copies));

  // The other conjuncts only filter, so that they cannot change the index or the route.
  Source by_key = source;
  by_key.usable_indexes = {0};
  by_key.key_slot.reset();
  by_key.last_key = nullptr;
  Stream lookup = PlanTable(by_key, key_conditions, {});
  plan::Scan scan = std::get<plan::Scan>(lookup.node->operation);
  if (!unique_key.empty()) {
    scan.lock->retention = access::LockRetention::kIfPresent;
    rows.residual = conjuncts;
  }
  for (const Expression& conjunct : unique_key.empty() ? conjuncts : unique_conditions) {
    const Expression lowered = TryLower(conjunct, lookup);
    (lowered ? key_conditions : rows.residual).push_back(lowered ? lowered : conjunct);
  }
  scan.filter = expression::MakeConjunction(std::move(key_conditions));
  lookup.node = MakeNode(std::move(scan));
  lookup.Close();
  plan::Join join{.left = std::move(rows.node), .right = std::move(lookup.node)};
  join.repeats_until_matched = !unique_key.empty();
  join.batched_left_slots.emplace();
  rows.node = MakeNode(std::move(join));
  if (!unique_key.empty()) ApplyFilter(std::exchange(rows.residual, {}), rows);
}

Stream Optimizer::PlanDerived(const BoundQuery& query, const ExpressionList& conjuncts,
                              Request request) {
  ExpressionList filters;
  for (const Expression& conjunct : conjuncts) {
    (CanPushIntoQuery(conjunct, query) ? request.conjuncts : filters).push_back(conjunct);
  }
  Stream stream = PlanQuery(query, request);
  stream.is_ordered = false;
  stream.ordered_direction.reset();
  if (query.is_volatile && stream.IsReplicated()) stream.Close();
  ApplyFilter(filters, stream);
  return stream;
}

Stream Optimizer::PlanAppend(const Source& source, const ExpressionList& conjuncts) {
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
    ApplyProjection(branch.computations, rows);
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
      Expression inner = Unwrap(expression::Rewrite(conjunct, [&](const Expression& node) {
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
    ApplyResidual(rows);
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
      add_branch(step, PlanRepeatedQuery(*step.query, previous_slots, kRecursionRowCount), steps);
    }
    stream.node = MakeNode(plan::Recursion{std::move(stream.node),
                                           MakeNode(std::move(steps)),
                                           {source.slots.begin(), source.slots.end()},
                                           source.previous_slots,
                                           source.is_distinct});
  }
  ApplyFilter(final_filters, stream);
  return stream;
}

void Optimizer::ApplyFilter(const ExpressionList& conjuncts, Stream& stream) {
  ExpressionList filters;
  for (const Expression& conjunct : conjuncts) {
    const Expression lowered = TryLower(conjunct, stream);
    (lowered ? filters : stream.residual).push_back(lowered ? lowered : conjunct);
  }
  if (filters.empty()) return;
  stream.AddEqualities(filters);
  stream.row_count =
      std::max(1.0, stream.row_count * EstimateSelectivity(filters, stream.produced_slots));
  stream.Push(plan::Filter{.condition = expression::MakeConjunction(std::move(filters))});
}

void Optimizer::ApplyResidual(Stream& stream) {
  ApplyFilter(std::exchange(stream.residual, {}), stream);
  if (stream.residual.empty()) return;
  stream.Close();
  ExpressionList filters;
  for (Expression& conjunct : std::exchange(stream.residual, {})) {
    if (!TryApplyAsJoin(conjunct, stream)) filters.push_back(std::move(conjunct));
  }
  ApplyFilter(filters, stream);
}

}  // namespace twinleaf::planner
