#include "planner/lock_planner.h"

#include <algorithm>
#include <utility>

#include "planner/expression_planner.h"
#include "planner/input_requirements.h"
#include "planner/join_planner.h"
#include "planner/query_planner.h"
#include "planner/source_planner.h"

namespace twinleaf::planner {
namespace {

// The candidates beyond the limit that are read once others have taken the first ones.
constexpr int64_t kSpareCandidateCount = 128;

struct GroupSummary {
  bool has_lock = false;
  bool skips_locked_rows = false;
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

bool IsVolatile(const Expression& value) { return value->HasAny(expression::kVolatile); }

// Returns a plan for the first offset + count rows of `stream`, or for all without `limit`.
plan::NodePointer TakeFirstRows(Stream stream, const std::vector<plan::SortKey>& keys,
                                const std::optional<plan::RowLimit>& limit) {
  ApplyOrderAndLimit(keys, limit, stream, /*is_partial=*/true);
  stream.Close();
  return std::move(stream.node);
}

// Replaces `stream` by the distinct rows of `passes`. A limit above it keeps the later passes from
// running.
void ReplaceByPasses(std::vector<plan::NodePointer> passes, const GroupSummary& summary,
                     Stream& stream) {
  stream.Close();
  stream.node = MakeNode(plan::Append{std::move(passes)});
  stream.Push(plan::Aggregate{.keys = summary.primary_key_slots});
}

// Adds the results `pins` of sources_.PinRow() to the outer joins in `group`, which then lock
// no other match. A candidate without a match still looks for one.
Status PinOuterJoins(const JoinGroup& group, const ExpressionList& pins) {
  for (const SourcePointer& source : group.sources) {
    if (source->kind != Source::Kind::kOuterJoin) continue;
    TL_RETURN_IF_ERROR(PinOuterJoins(source->group, pins));
    for (const Expression& pin : pins) {
      if (!ReadsAny(pin, source->slots)) continue;
      TL_ASSIGN_OR_RETURN(const Expression has_no_match,
                          expression::MakeCall("is_null", {pin->arguments()[1]}));
      TL_ASSIGN_OR_RETURN(source->group.conditions.emplace_back(),
                          expression::MakeCall("or", {has_no_match, pin}));
    }
  }
  return OkStatus();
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

Stream LockPlanner::ReduceLocks(const BoundQuery& query, const JoinGroup& group,
                                const OrderRequest& order, Stream stream) {
  const GroupSummary summary = SummarizeGroup(group);
  const bool is_filtered_on_leaf = stream.is_open && stream.residual.empty();
  const bool stops_at_limit =
      is_filtered_on_leaf && !stream.IsSplit() && (query.order.empty() || stream.is_ordered);
  if (summary.skips_locked_rows) {
    const bool returns_every_row =
        group.sources.size() == 1 && is_filtered_on_leaf && (!query.limit || stops_at_limit);
    if (returns_every_row) return stream;
    return PlanSkippingLocks(query, group, order, std::move(stream));
  }
  if (!summary.has_lock || !ReadsPrefix(query) || stops_at_limit) return stream;
  return PlanLockedPrefix(query, group, order, std::move(stream));
}

// A pass without locks finds the index key of the last row within the limit, and the second pass
// locks each partition up to that key. If rows have gone in between, a third pass locks as many
// rows as the limit in each partition.
Stream LockPlanner::PlanLockedPrefix(const BoundQuery& query, const JoinGroup& group,
                                     const OrderRequest& order, Stream stream) {
  const GroupSummary summary = SummarizeGroup(group);
  // The order of the result must be that of one index. A sort depends on all its input.
  if (!(query.order.empty() ? group.sources.size() == 1 && stream.row_goal
                            : stream.ordered_direction.has_value()) ||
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
  const Slot key = state_.slots.Add(key_type, "index key");
  const Slot last_key = state_.slots.Add(key_type, "last index key");
  bool has_index_order = true;
  const auto plan_pass = [&](bool acquires_locks, const Expression& bound) {
    const auto change = [&](Source& table, bool /*is_nullable*/) {
      table.acquires_locks = acquires_locks;
      if (!is_ordering(table)) return;
      table.key_slot = key;
      table.last_key = bound;
    };
    Stream pass = joins_.PlanGroup(ChangeTables(group, change), order, {});
    has_index_order &= query.order.empty() || pass.ordered_direction == stream.ordered_direction;
    if (!pass.residual.empty()) ApplyPagination(state_.slots, pass);
    expressions_.ApplyResidual(pass);
    pass.is_ordered = pass.is_ordered || query.order.empty();
    return TakeFirstRows(std::move(pass), {{key, is_backward}}, query.limit);
  };
  StatusOr<expression::AggregatePtr> find_last = expression::MakeAggregate(
      {.name = is_backward ? "min" : "max", .arguments = {state_.slots.MakeReference(key)}});
  state_.status.Update(find_last.status());
  if (!find_last.ok()) return stream;
  plan::Join bounded_pass{
      .left = MakeNode(plan::Aggregate{.input = plan_pass(/*acquires_locks=*/false, nullptr),
                                       .aggregates = {{last_key, *std::move(find_last)}},
                                       .has_default_row = true}),
      .right = plan_pass(/*acquires_locks=*/true, state_.slots.MakeReference(last_key))};
  const plan::NodePointer last_pass = plan_pass(/*acquires_locks=*/true, nullptr);
  if (!has_index_order) return stream;
  ReplaceByPasses({MakeNode(std::move(bounded_pass)), last_pass}, summary, stream);
  stream.residual.clear();
  stream.is_ordered = true;
  return stream;
}

// Candidates are joined rows that nobody had locked when they were read. Each is then looked up by
// its keys, locked and checked again, until the limit is reached.
Stream LockPlanner::PlanSkippingLocks(const BoundQuery& query, const JoinGroup& group,
                                      const OrderRequest& order, Stream stream) {
  const GroupSummary summary = SummarizeGroup(group);
  // DISTINCT and HAVING pass on each row as it comes.
  const bool stops_early = query.limit && !query.is_grouped && query.windows.empty();
  const SlotSet other_slots = Subtract(group.GetSlots(), summary.table_slots);
  const bool is_ordered_by_other_sources =
      stops_early && std::ranges::any_of(query.order, [&](const OrderKey& key) {
        return ReadsAny(key.value, other_slots);
      });
  JoinGroup rechecked = group;
  if (is_ordered_by_other_sources) {
    // Each candidate keeps the values that gave it its position.
    std::erase_if(rechecked.sources, [&](const SourcePointer& source) {
      return !source->is_subquery && Intersect(source->slots, summary.table_slots).empty();
    });
    if (!SummarizeGroup(rechecked).has_unique_rows) return stream;
  }
  JoinGroup unlocked = ChangeTables(
      group, [](Source& table, bool /*is_nullable*/) { table.acquires_locks = false; });
  std::erase_if(unlocked.conditions, IsVolatile);
  Stream rows = joins_.PlanGroup(std::move(unlocked), order, {});
  if (!rows.residual.empty()) ApplyPagination(state_.slots, rows);
  expressions_.ApplyResidual(rows);
  std::vector<plan::SortKey> keys;
  std::vector<plan::NodePointer> passes;
  if (stops_early) {
    std::vector<plan::Computation> computed;
    keys = queries_.ComputeSortKeys(query.order, computed, rows);
  }
  if (stops_early && !is_ordered_by_other_sources) {
    const plan::RowLimit wide_limit{query.limit->count,
                                    expression::MakeConstant(Value::Int(kSpareCandidateCount))};
    passes = {TakeFirstRows(rows, keys, query.limit), TakeFirstRows(rows, keys, wide_limit)};
  }
  passes.push_back(TakeFirstRows(rows, keys, std::nullopt));
  if (is_ordered_by_other_sources) {
    rows.Close();
    rows.node = std::move(passes[0]);
  } else {
    ReplaceByPasses(std::move(passes), summary, rows);
  }

  plan::Project copies;
  ExpressionList pins;
  JoinGroup pinned = ChangeTables(rechecked, [&](Source& table, bool is_nullable) {
    if (!is_nullable) table.usable_indexes = {0};
    std::ranges::move(sources_.PinRow(table, is_nullable, &copies), std::back_inserter(pins));
  });
  state_.status.Update(PinOuterJoins(pinned, pins));
  pinned.conditions.insert(pinned.conditions.begin(), pins.begin(), pins.end());
  rows.Push(std::move(copies));
  Stream lookup = joins_.PlanGroup(std::move(pinned), {}, {});
  expressions_.ApplyResidual(lookup);
  plan::Join join{.left = std::move(rows.node), .releases_unused_locks = true};
  if (lookup.is_open && !stops_early) join.batched_left_slots.emplace();
  lookup.Close();
  join.right = std::move(lookup.node);
  rows.node = MakeNode(std::move(join));
  rows.is_ordered = stops_early;
  return rows;
}

}  // namespace twinleaf::planner
