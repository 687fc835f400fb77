#include "ddl/definitions/lookup_indexes.h"

#include <algorithm>
#include <tuple>
#include <utility>
#include <vector>

#include "ddl/definitions/transition.h"

namespace twinleaf::ddl {
namespace {

using catalog::ForeignKey;
using catalog::Index;
using catalog::Table;

// An entry belongs in the partition of the parent key, which the writer of a child row locks.
uint32_t CountRoutingParts(const ForeignKey& key, const Table* parent) {
  const auto is_same_column = [&](uint32_t position, const std::string& name) {
    return parent->FindColumn(name) == position;
  };
  const bool starts_with_shard_key =
      parent != nullptr &&
      std::ranges::mismatch(parent->shard_key, key.parent_columns, is_same_column).in1 ==
          parent->shard_key.end();
  return starts_with_shard_key ? parent->shard_key.size() : key.columns.size();
}

const Index* FindReusableIndex(const Table* old_table, const Index& index) {
  if (old_table == nullptr) return nullptr;
  const auto old_index = std::ranges::find(old_table->indexes, index.id, &Index::id);
  const bool is_unchanged = old_index != old_table->indexes.end() &&
                            old_index->lookup_part_count == index.lookup_part_count;
  return is_unchanged ? old_table->FindLookupIndex(*old_index) : nullptr;
}

bool RequestsLookupForKey(const Index& index, const ForeignKey& key) {
  return index.lookup_part_count != 0 && index.lookup_part_count <= key.columns.size() &&
         index.StartsWith(key.columns);
}

bool RequestsLookupForAnyKey(const Index& index, const Table& table) {
  return std::ranges::any_of(
      table.foreign_keys, [&](const ForeignKey& key) { return RequestsLookupForKey(index, key); });
}

}  // namespace

void RemoveLookupIndexes(Table& table) {
  std::erase_if(table.indexes, [](const Index& index) { return index.IsLookup(); });
}

void AddLookupIndexes(const Table* old_table, Table& table, ChangeBuilder& builder) {
  std::vector<Index> lookups;
  for (Index& index : table.indexes) {
    const Index* old_lookup = FindReusableIndex(old_table, index);
    const bool is_withheld = old_lookup == nullptr && !builder.snapshot().has_auto_global_indexes &&
                             RequestsLookupForAnyKey(index, table);
    if (is_withheld || table.IsRoutedByPrefix(index, index.lookup_part_count)) {
      index.lookup_part_count = 0;
    }
    if (index.lookup_part_count == 0) continue;
    Index& lookup = lookups.emplace_back(
        Index{.id = old_lookup != nullptr ? old_lookup->id : builder.AllocateId(),
              .name = index.GetLookupName(),
              .columns = index.columns,
              .is_global = true,
              .is_hidden = true,
              .routing_part_count = index.lookup_part_count});
    lookup.columns.resize(index.CountWholeParts());
  }
  table.indexes.insert(table.indexes.end(), lookups.begin(), lookups.end());
}

void RequestLookupIndex(const ForeignKey& key, const catalog::Catalog& catalog, Table& child) {
  if (child.HasRoutedIndex(key)) return;
  const auto get_rank = [](const Index& index) {
    return std::tuple(index.is_global, index.columns.size(), index.is_unique);
  };
  Index* best = nullptr;
  for (Index& index : child.indexes) {
    if (index.is_hidden || !index.StartsWith(key.columns)) continue;
    if (index.is_declared_local) return;
    if (best == nullptr || get_rank(index) < get_rank(*best)) best = &index;
  }
  if (best == nullptr) return;
  const catalog::TablePointer other = catalog.FindTable(key.parent_database, key.parent_table);
  const Table* parent = key.References(child) ? &child : other.get();
  if (parent == nullptr || parent->IsSharded()) {
    best->lookup_part_count = CountRoutingParts(key, parent);
  } else if (!best->is_global && (!best->is_unique || best == &child.GetPrimaryIndex())) {
    // A dump can create the child before its parent, so the definition records the decision.
    best->is_declared_local = true;
  }
}

void ReleaseLookupIndexes(const Table& old_table, Table& table) {
  for (const ForeignKey& key : old_table.foreign_keys) {
    if (std::ranges::count(table.foreign_keys, key.name, &ForeignKey::name) != 0) continue;
    for (const Index& old_index : old_table.indexes) {
      const auto index = std::ranges::find(table.indexes, old_index.id, &Index::id);
      if (index != table.indexes.end() && old_index.StartsWith(key.columns) &&
          index->lookup_part_count <= key.columns.size()) {
        index->lookup_part_count = 0;
      }
    }
  }
}

bool HasForeignKeyLookupIndex(const Table& table) {
  return std::ranges::any_of(
      table.indexes, [&](const Index& index) { return RequestsLookupForAnyKey(index, table); });
}

Status PlanLookupIndexRemoval(const catalog::TablePointer& table, ChangeBuilder& builder) {
  TableTransition transition{table, *table};
  RemoveLookupIndexes(transition.new_table);
  for (Index& index : transition.new_table.indexes) {
    if (RequestsLookupForAnyKey(index, *table)) index.lookup_part_count = 0;
  }
  AddLookupIndexes(table.get(), transition.new_table, builder);
  return PlanTransition(transition, builder);
}

}  // namespace twinleaf::ddl
