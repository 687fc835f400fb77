#include "planner/locking/lock_planner.h"

#include <algorithm>
#include <set>
#include <utility>

#include "planner/distribution/clause_planner.h"
#include "planner/distribution/expression_planner.h"
#include "planner/distribution/join_planner.h"
#include "planner/distribution/stream_operations.h"
#include "planner/distribution/table_planner.h"

namespace twinleaf::planner {
namespace {

using expression::FunctionId;

// The candidates beyond the limit that further passes read once others have taken the first ones.
constexpr int64_t kSpareCandidateCounts[] = {128, 2048};

struct GroupSummary {
  bool has_lock = false;
  bool skips_locked_rows = false;
  // The reference tables with FOR UPDATE SKIP LOCKED.
  std::vector<const Source*> reference_tables;
  SlotSet table_slots;
  plan::Slots primary_key_slots;
  bool has_unique_rows = true;  // In `primary_key_slots`.
};

void AddToSummary(const JoinGroup& group, GroupSummary* summary) {
  for (const SourcePointer& source : group.sources) {
    if (source->kind == Source::Kind::kOuterJoin) {
      AddToSummary(source->group, summary);
    } else if (source->kind != Source::Kind::kTable) {
      summary->has_unique_rows &= source->is_subquery;
    } else {
      summary->has_lock |= source->lock.has_value();
      summary->skips_locked_rows |=
          source->lock && source->lock->wait == plan::RowLock::Wait::kSkipLocked;
      if (source->table->is_reference && source->lock &&
          source->lock->mode == access::LockMode::kExclusive &&
          source->lock->wait == plan::RowLock::Wait::kSkipLocked) {
        summary->reference_tables.push_back(source.get());
      }
      AddAll(source->slots, &summary->table_slots);
      for (const catalog::IndexColumn& column : source->table->GetPrimaryIndex().columns) {
        summary->primary_key_slots.push_back(source->first_slot + column.position);
      }
    }
  }
}

GroupSummary SummarizeGroup(const JoinGroup& group) {
  GroupSummary summary;
  AddToSummary(group, &summary);
  return summary;
}

// Returns whether `query` needs only the first rows of its input.
bool ReadsPrefix(const LogicalQuery& query) {
  return query.limit && !query.is_grouped && !query.having && query.windows.empty() &&
         !query.is_distinct;
}

bool IsVolatile(const Expression& value) { return value->HasAny(expression::kVolatile); }

// Makes the outer joins of `group` read only the candidate's row, if it has one. `pins` are results
// of PinRow().
Status PinOuterJoins(JoinGroup& group, const ExpressionList& pins) {
  for (const SourcePointer& source : group.sources) {
    if (source->kind != Source::Kind::kOuterJoin) continue;
    TL_RETURN_IF_ERROR(PinOuterJoins(source->group, pins));
    for (const Expression& pin : pins) {
      if (!ReadsAny(pin, source->slots)) continue;
      TL_ASSIGN_OR_RETURN(const Expression has_no_row,
                          expression::MakeCall(FunctionId::kIsNull, {pin->arguments()[1]}));
      TL_ASSIGN_OR_RETURN(source->group.conditions.emplace_back(),
                          expression::MakeCall(FunctionId::kOr, {has_no_row, pin}));
    }
  }
  return OkStatus();
}

// Returns a plan for the first offset + count rows of `stream`, or for all without `limit`.
plan::NodePointer TakeFirstRows(Stream stream, const std::vector<plan::SortKey>& keys,
                                const std::optional<plan::RowLimit>& limit) {
  ApplyOrderAndLimit(keys, limit, stream, /*is_partial=*/true);
  stream.Close();
  return std::move(stream.node);
}

// Returns plans for more and more of the candidates `rows`. The last one has them all. Concurrent
// statements compete for the same first candidates, so each may need many times its `limit`.
std::vector<plan::NodePointer> PlanCandidatePasses(const Stream& rows,
                                                   const std::vector<plan::SortKey>& keys,
                                                   const plan::RowLimit& limit, SlotTable& slots) {
  Stream pages = rows;
  pages.is_ordered |= keys.empty();
  ApplyPagination(slots, pages, limit);
  if (rows.is_open && !pages.is_open) return {std::move(pages.node)};
  std::vector<plan::NodePointer> passes = {TakeFirstRows(rows, keys, limit)};
  for (const int64_t spare_count : kSpareCandidateCounts) {
    const plan::RowLimit wide_limit{limit.count, expression::MakeConstant(Value::Int(spare_count))};
    passes.push_back(TakeFirstRows(rows, keys, wide_limit));
  }
  passes.push_back(TakeFirstRows(rows, keys, std::nullopt));
  return passes;
}

// Replaces `stream` by the distinct rows of `passes`. A limit above it keeps the later passes from
// running.
void ReplaceByPasses(std::vector<plan::NodePointer> passes, const GroupSummary& summary,
                     Stream& stream) {
  stream.Close();
  stream.node = MakeNode(plan::Append{std::move(passes)});
  stream.Push(plan::Aggregate{.keys = summary.primary_key_slots});
}

// Returns a source with slots of its own that reads the primary index of `table`.
Source CopyForLookup(const Source& table, SlotTable& slots) {
  Source copy = table;
  copy.usable_indexes = {0};
  copy.slots.clear();
  for (const catalog::Column& column : table.table->columns) {
    copy.slots.insert(slots.Add(column.type, "copy." + column.name));
  }
  copy.first_slot = *copy.slots.begin();
  copy.key_slot.reset();
  copy.last_key = nullptr;
  return copy;
}

// Returns `table` with the primary index of its previous definition as its only index.
catalog::TablePointer MakeFormerTable(const catalog::Table& table) {
  auto former = std::make_shared<catalog::Table>(table);
  for (const catalog::Index& index : table.indexes) {
    if (!index.shadow || !index.shadow->stores_rows) continue;
    former->shard_key = index.shadow->shard_key;
    former->indexes = {
        {.id = index.id, .name = index.name, .columns = index.columns, .is_unique = true}};
    for (const catalog::IndexColumn& column : index.columns)
      former->columns[column.position].type.nullable = false;
  }
  return former;
}

}  // namespace

JoinGroup LockPlanner::ChangeTables(JoinGroup group, absl::FunctionRef<void(Source&, bool)> change,
                                    bool is_nullable) {
  for (SourcePointer& source : group.sources) {
    if (source->kind != Source::Kind::kTable && source->kind != Source::Kind::kOuterJoin) continue;
    source = copied_sources_.emplace_back(std::make_shared<Source>(*source));
    if (source->kind == Source::Kind::kTable) {
      change(*source, is_nullable);
    } else {
      source->group = ChangeTables(source->group, change, /*is_nullable=*/true);
    }
  }
  return group;
}

StatusOr<Stream> LockPlanner::ReduceLocks(const LogicalQuery& query, const JoinGroup& group,
                                          const optimizer::OrderRequest& order, Stream stream) {
  const GroupSummary summary = SummarizeGroup(group);
  const bool is_filtered_on_leaf = stream.is_open && stream.residual.empty();
  const bool stops_at_limit =
      is_filtered_on_leaf && !stream.IsSplit() && (query.order.empty() || stream.is_ordered);
  if (summary.skips_locked_rows) {
    const bool returns_every_row = group.sources.size() == 1 && is_filtered_on_leaf &&
                                   summary.reference_tables.empty() &&
                                   (!query.limit || stops_at_limit);
    if (returns_every_row) return stream;
    return PlanSkippingLocks(query, group, order, std::move(stream));
  }
  if (!summary.has_lock || !ReadsPrefix(query) || stops_at_limit) return stream;
  return PlanLockedPrefix(query, group, order, std::move(stream));
}

// A pass without locks finds the index key of the last row within the limit, and the second pass
// locks each partition up to that key. If rows have gone in between, a third pass locks as many
// rows as the limit in each partition.
StatusOr<Stream> LockPlanner::PlanLockedPrefix(const LogicalQuery& query, const JoinGroup& group,
                                               const optimizer::OrderRequest& order,
                                               Stream stream) {
  const GroupSummary summary = SummarizeGroup(group);
  // The order of the result must be that of one index. A sort depends on all its input.
  if (!(query.order.empty() ? group.sources.size() == 1 : stream.ordered_direction.has_value()) ||
      !summary.has_unique_rows || std::ranges::any_of(group.conditions, IsVolatile)) {
    return stream;
  }
  const auto is_ordering = [&](const Source& source) {
    return source.kind == Source::Kind::kTable && source.lock &&
           (order.keys.empty() || source.slots.contains(order.keys[0].slot));
  };
  if (std::ranges::none_of(group.sources,
                           [&](const auto& source) { return is_ordering(*source); })) {
    return stream;
  }
  const bool is_backward = stream.ordered_direction == ScanDirection::kBackward;
  const DataType key_type = DataType::Text(kLongTextLength, Collation::kBinary);
  const Slot key = statement_.slots.Add(key_type, "index key");
  const Slot last_key = statement_.slots.Add(key_type, "last index key");
  const auto plan_pass = [&](bool acquires_locks,
                             const Expression& bound) -> StatusOr<plan::NodePointer> {
    const auto change = [&](Source& table, bool /*is_nullable*/) {
      table.acquires_locks = acquires_locks;
      if (!is_ordering(table)) return;
      table.key_slot = key;
      table.last_key = bound;
    };
    TL_ASSIGN_OR_RETURN(Stream pass, joins_.PlanGroup(ChangeTables(group, change), order, {}));
    TL_RETURN_IF_ERROR(expressions_.ApplyResidual(pass));
    pass.is_ordered = pass.is_ordered || query.order.empty();
    return TakeFirstRows(std::move(pass), {{key, is_backward}}, query.limit);
  };
  TL_ASSIGN_OR_RETURN(
      expression::AggregatePtr find_last,
      expression::MakeAggregate({.function = is_backward ? FunctionId::kMin : FunctionId::kMax,
                                 .arguments = {statement_.slots.MakeReference(key)}}));
  plan::Aggregate first_pass{.aggregates = {{last_key, std::move(find_last)}},
                             .has_default_row = true};
  TL_ASSIGN_OR_RETURN(first_pass.input, plan_pass(/*acquires_locks=*/false, nullptr));
  plan::Join bounded_pass{.left = MakeNode(std::move(first_pass))};
  TL_ASSIGN_OR_RETURN(bounded_pass.right,
                      plan_pass(/*acquires_locks=*/true, statement_.slots.MakeReference(last_key)));
  TL_ASSIGN_OR_RETURN(plan::NodePointer third_pass, plan_pass(/*acquires_locks=*/true, nullptr));
  ReplaceByPasses({MakeNode(std::move(bounded_pass)), std::move(third_pass)}, summary, stream);
  stream.residual.clear();
  stream.is_ordered = true;
  return stream;
}

// Candidates are joined rows that nobody had locked when they were read. Each is then looked up by
// its keys, locked and checked again, until the limit is reached.
StatusOr<Stream> LockPlanner::PlanSkippingLocks(const LogicalQuery& query, const JoinGroup& group,
                                                const optimizer::OrderRequest& order,
                                                Stream stream) {
  GroupSummary summary = SummarizeGroup(group);
  // DISTINCT and HAVING pass on each row as it comes.
  const bool stops_early = query.limit && !query.is_grouped && query.windows.empty();
  const SlotSet other_slots = Subtract(group.GetSlots(), summary.table_slots);
  // The columns of derived tables by which the rows are ordered are part of a candidate.
  SlotSet order_slots;
  for (const OrderKey& key : query.order) {
    if (stops_early) AddAll(Intersect(GetSlots(key.value), other_slots), &order_slots);
  }
  if (!order_slots.empty() && statement_.volatile_call_count != 0) return stream;
  std::ranges::copy(order_slots, std::back_inserter(summary.primary_key_slots));
  JoinGroup unlocked = ChangeTables(
      group, [](Source& table, bool /*is_nullable*/) { table.acquires_locks = false; });
  std::erase_if(unlocked.conditions, IsVolatile);
  TL_ASSIGN_OR_RETURN(Stream rows, joins_.PlanGroup(std::move(unlocked), order, {}));
  TL_RETURN_IF_ERROR(expressions_.ApplyResidual(rows));
  std::vector<plan::NodePointer> passes;
  if (stops_early) {
    TL_ASSIGN_OR_RETURN(const std::vector<plan::SortKey> keys,
                        ClausePlanner(statement_, expressions_, rows).ComputeSortKeys(query.order));
    passes = PlanCandidatePasses(rows, keys, *query.limit, statement_.slots);
  } else {
    passes = {TakeFirstRows(rows, {}, std::nullopt)};
  }
  // A lookup overwrites the slots of the candidates, which a running join would still need.
  if (group.sources.size() > 1 || group.sources[0]->kind != Source::Kind::kTable) {
    for (plan::NodePointer& pass : passes) pass = MakeNode(plan::Materialize{.input = pass});
  }
  ReplaceByPasses(std::move(passes), summary, rows);

  const auto skip_locked_copies = [&](bool acquires_locks) -> Status {
    for (const Source* table : summary.reference_tables) {
      TL_ASSIGN_OR_RETURN(plan::Join join, PlanLockedCopyFilter(*table, acquires_locks));
      join.left = std::move(rows.node);
      if (!stops_early) join.batched_left_slots.emplace();
      rows.node = MakeNode(std::move(join));
    }
    return OkStatus();
  };
  TL_RETURN_IF_ERROR(skip_locked_copies(/*acquires_locks=*/false));

  plan::Project copies;
  TL_ASSIGN_OR_RETURN(JoinGroup pinned, PinCandidate(group, order_slots, &copies));
  rows.Push(std::move(copies));
  TL_ASSIGN_OR_RETURN(Stream lookup, joins_.PlanGroup(std::move(pinned), {}, {}));
  TL_RETURN_IF_ERROR(expressions_.ApplyResidual(lookup));
  plan::Join join{.left = std::move(rows.node)};
  if (lookup.is_open && ReadsPrefix(query) && group.sources.size() == 1 &&
      summary.reference_tables.empty()) {
    join.claim_limit = query.limit;
  }
  if (lookup.is_open && (!stops_early || join.claim_limit)) join.batched_left_slots.emplace();
  lookup.Close();
  join.right = std::move(lookup.node);
  rows.node = MakeNode(std::move(join));
  TL_RETURN_IF_ERROR(skip_locked_copies(/*acquires_locks=*/true));
  rows.is_ordered = stops_early;
  return rows;
}

StatusOr<JoinGroup> LockPlanner::PinCandidate(const JoinGroup& group, const SlotSet& order_slots,
                                              plan::Project* copies) {
  std::vector<std::pair<const Source*, bool>> copied_tables;
  JoinGroup lookups = ChangeTables(group, [&](Source& table, bool is_nullable) {
    if (!is_nullable) table.usable_indexes = {0};
    copied_tables.emplace_back(&table, is_nullable);
  });
  JoinGroup pinned;
  for (const auto& [table, is_nullable] : copied_tables) {
    TL_ASSIGN_OR_RETURN(ExpressionList pins, tables_.PinRow(*table, is_nullable, copies));
    pinned.Append({.conditions = std::move(pins)});
  }
  TL_RETURN_IF_ERROR(PinOuterJoins(lookups, pinned.conditions));
  pinned.Append(std::move(lookups));
  TL_ASSIGN_OR_RETURN(ExpressionList order_pins,
                      tables_.PinSlots(order_slots, /*is_nullable=*/true, copies));
  pinned.Append({.conditions = std::move(order_pins)});
  return pinned;
}

StatusOr<plan::Join> LockPlanner::PlanLockedCopyFilter(const Source& table, bool acquires_locks) {
  Source copy = CopyForLookup(table, statement_.slots);
  copy.acquires_locks = acquires_locks;

  ExpressionList conditions;
  Expression key_part;  // NULL in the unmatched rows of an outer join.
  for (const catalog::IndexColumn& column : table.table->GetPrimaryIndex().columns) {
    const Slot slot = table.first_slot + column.position;
    key_part = expression::MakeColumn(slot, statement_.slots.GetType(slot).WithNullable(true),
                                      statement_.slots.GetName(slot));
    TL_ASSIGN_OR_RETURN(
        conditions.emplace_back(),
        expression::MakeCall(
            FunctionId::kEqual,
            {statement_.slots.MakeReference(copy.first_slot + column.position), key_part}));
  }
  // Each partition that skips the row returns one.
  TL_ASSIGN_OR_RETURN(Stream skipping, tables_.PlanTable(copy, conditions, {}));
  skipping.node = MakeNode(plan::Join{.kind = plan::Join::Kind::kAnti,
                                      .left = Stream::MakeSingleRow().node,
                                      .right = std::move(skipping.node)});
  skipping.route = {plan::Route::Kind::kAll};
  skipping.Close();
  plan::Join join{.kind = plan::Join::Kind::kAnti, .right = std::move(skipping.node)};
  TL_ASSIGN_OR_RETURN(const Expression is_unmatched,
                      expression::MakeCall(FunctionId::kIsNull, {key_part}));
  TL_ASSIGN_OR_RETURN(join.condition, expression::MakeCall(FunctionId::kNot, {is_unmatched}));
  return join;
}

StatusOr<Stream> LockPlanner::LockFormerKeys(const Source& table, Stream rows) {
  std::optional<plan::RowLock> lock = table.lock ? table.lock : statement_.default_lock;
  // A write locks both keys of its row by itself.
  if (!locks_former_keys_ || !lock || !table.acquires_locks || table.is_written ||
      table.table->pending_cutover != catalog::PendingCutover::kPrimaryKey) {
    return rows;
  }
  // A writer with the next version stores no such entry, which would look like a skipped one.
  if (lock->wait == plan::RowLock::Wait::kSkipLocked) lock->wait = plan::RowLock::Wait::kWait;
  Source former = table;
  former.table = MakeFormerTable(*table.table);
  former.lock = lock;
  former = CopyForLookup(former, statement_.slots);

  std::set<uint32_t> positions(former.table->shard_key.begin(), former.table->shard_key.end());
  for (const catalog::IndexColumn& column : former.table->GetPrimaryIndex().columns)
    positions.insert(column.position);
  ExpressionList conditions;
  for (const uint32_t position : positions) {
    const Expression column = statement_.slots.MakeReference(former.first_slot + position);
    TL_ASSIGN_OR_RETURN(
        conditions.emplace_back(),
        expression::MakeCall(
            column->type().nullable ? FunctionId::kNullSafeEqual : FunctionId::kEqual,
            {column, statement_.slots.MakeReference(table.first_slot + position)}));
  }
  TL_ASSIGN_OR_RETURN(Stream lookup, tables_.PlanTable(former, conditions, {}));
  lookup.Close();
  rows.Close();
  plan::Join join{.kind = plan::Join::Kind::kLeftOuter,
                  .left = std::move(rows.node),
                  .right = std::move(lookup.node)};
  join.batched_left_slots.emplace();
  rows.node = MakeNode(std::move(join));
  return rows;
}

}  // namespace twinleaf::planner
