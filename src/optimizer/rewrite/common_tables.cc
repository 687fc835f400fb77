#include "optimizer/rewrite/common_tables.h"

#include <algorithm>
#include <utility>

#include "logical/traversal.h"
#include "optimizer/access_path/access_path.h"

namespace twinleaf::optimizer {
namespace {

// Adds the columns that identify a row of `group`.
void CollectRowKeys(const JoinGroup& group, const SlotTable& slots, ExpressionList* keys) {
  for (const SourcePointer& source : group.sources) {
    if (source->is_subquery) continue;
    if (source->kind == Source::Kind::kOuterJoin) {
      CollectRowKeys(source->group, slots, keys);
    } else if (source->kind == Source::Kind::kTable) {
      for (const catalog::IndexColumn& part : source->table->GetPrimaryIndex().columns)
        keys->push_back(slots.MakeReference(source->first_slot + part.position));
    } else {
      for (const Slot slot : source->slots) keys->push_back(slots.MakeReference(slot));
    }
  }
}

Status RemoveOrderDependence(LogicalQuery& query, const SlotTable& slots) {
  ExpressionList row_keys;
  // The rows of a sorted derived table keep its order.
  const bool is_sorted = query.from.HasOrderedSource();
  if (!is_sorted) CollectRowKeys(query.from, slots, &row_keys);
  for (plan::AggregateOutput& aggregate : query.aggregates) {
    TL_ASSIGN_OR_RETURN(aggregate.function, MakeReproducible(aggregate.function, row_keys));
  }
  for (LogicalWindow& window : query.windows) {
    for (plan::WindowFunction& function : window.functions) {
      if (function.aggregate == nullptr) continue;
      TL_ASSIGN_OR_RETURN(function.aggregate, MakeReproducible(function.aggregate, {}));
    }
    // No condition is pushed below a window without keys, so its plans are equal.
    if (is_sorted || (window.partition_keys.empty() && window.order_keys.empty())) continue;
    window.tie_breakers = query.is_grouped ? query.group_keys : row_keys;
  }
  return OkStatus();
}

// Returns whether no two rows of `query` are equal in its sort keys.
bool HasTotalOrder(const LogicalQuery& query) {
  const auto is_sort_key = [&](const Expression& value) {
    return std::ranges::any_of(query.order,
                               [&](const OrderKey& key) { return IsSameValue(key.value, value); });
  };
  if (query.is_grouped) return std::ranges::all_of(query.group_keys, is_sort_key);
  if (query.from.sources.size() != 1 || query.from.sources[0]->kind != Source::Kind::kTable)
    return query.from.sources.empty();
  const Source& source = *query.from.sources[0];
  return std::ranges::all_of(source.table->GetPrimaryIndex().columns, [&](const auto& part) {
    const Slot slot = source.first_slot + part.position;
    return is_sort_key(expression::MakeColumn(slot, source.table->columns[part.position].type)) ||
           IsFixed(slot, source, query.from.conditions);
  });
}

bool MustRunOnce(const logical::CommonBlock& block) {
  const LogicalQuery& query = *block.copies[0];
  if (block.is_correlated || query.outputs.empty()) return false;
  // A join can start even a single reference again, which could then skip other rows.
  if (block.skips_locked_rows && query.limit) return true;
  return block.copies.size() > 1 && (query.is_volatile || (query.limit && !HasTotalOrder(query)));
}

// Gives the tables of `shared` the locks that a locking clause has put on those of its `copy`.
void MergeLocks(const LogicalQuery& copy, const LogicalQuery& shared) {
  const std::vector<Source*> copied_tables = ListTables(copy);
  const std::vector<Source*> tables = ListTables(shared);
  for (size_t i = 0; i < std::min(tables.size(), copied_tables.size()); ++i) {
    const std::optional<plan::RowLock> lock = copied_tables[i]->lock;
    std::optional<plan::RowLock>& merged = tables[i]->lock;
    if (!lock) continue;
    if (!merged) merged = lock;
    if (lock->mode == access::LockMode::kExclusive) merged->mode = lock->mode;
  }
}

// Replaces each of `copies` by a query that reads its outputs from one run of the block.
void ShareRows(const std::vector<LogicalQueryPointer>& copies, SlotTable& slots) {
  // A query that inherits the order of a copy has added the sort keys to its outputs.
  const auto count_outputs = [](const LogicalQueryPointer& copy) { return copy->outputs.size(); };
  const auto shared =
      std::make_shared<LogicalQuery>(**std::ranges::max_element(copies, {}, count_outputs));
  for (Output& output : shared->outputs) {
    output.column.type = slots.GetType(output.slot).WithNullable(output.column.type.nullable);
    output.slot = slots.Add(output.column.type, "shared " + output.column.name);
  }
  for (const LogicalQueryPointer& copy : copies) {
    MergeLocks(*copy, *shared);
    LogicalQuery reader{.from = {{MakeDerivedSource(shared)}}, .outputs = std::move(copy->outputs)};
    reader.from.sources[0]->is_read_once = true;
    for (size_t i = 0; i < reader.outputs.size(); ++i)
      reader.outputs[i].value = MakeOutputReference(shared->outputs[i]);
    *copy = std::move(reader);
  }
}

}  // namespace

Status UnifyCommonTables(LogicalStatement& statement) {
  const std::vector<logical::CommonBlock> blocks = std::exchange(statement.common_blocks, {});
  std::vector<const logical::CommonBlock*> shared_blocks;
  for (const logical::CommonBlock& block : blocks) {
    if (MustRunOnce(block)) {
      shared_blocks.push_back(&block);
    } else if (block.copies.size() > 1) {
      for (const LogicalQueryPointer& copy : block.copies)
        TL_RETURN_IF_ERROR(RemoveOrderDependence(*copy, statement.slots));
    }
  }
  // This comes last because the blocks of nested common tables have copies in common.
  for (const logical::CommonBlock* block : shared_blocks) ShareRows(block->copies, statement.slots);
  return OkStatus();
}

}  // namespace twinleaf::optimizer
