#include "aggregator/session/table_accesses.h"

#include <absl/hash/hash.h>

#include <algorithm>
#include <utility>
#include <vector>

#include "execution/write/write_graph.h"

namespace twinleaf::aggregator {

using locking::Mode;
using planner::TableOperation;

locking::Resource FindResource(const catalog::Catalog& catalog, std::string_view database,
                               std::string_view name) {
  const catalog::TablePointer table = catalog.FindTable(database, name);
  return table != nullptr ? table->id : locking::MakeNameResource(database, name);
}

Mode GetAccessMode(TableOperation operation) {
  return operation == TableOperation::kSelect ? Mode::kRead : Mode::kWrite;
}

void AddRelatedTables(const catalog::Table& table, TableOperation operation,
                      const catalog::Catalog& catalog, locking::ResourceSet& accesses) {
  if (operation == TableOperation::kSelect || operation == TableOperation::kLock) return;
  using Write = std::pair<const catalog::Table*, TableOperation>;
  std::vector<Write> writes = {{&table, operation}};
  for (size_t i = 0; i < writes.size(); ++i) {
    const catalog::Table& written = *writes[i].first;
    const bool is_delete = writes[i].second == TableOperation::kDelete;
    for (const catalog::ForeignKey& key : written.foreign_keys) {
      const catalog::TablePointer parent =
          catalog.FindPermanentTable(key.parent_database, key.parent_table);
      if (parent != nullptr && !is_delete) accesses.Add(parent->id, Mode::kRead);
    }
    if (writes[i].second == TableOperation::kInsert) continue;
    for (const auto& [child, key] : catalog.GetReferencingKeys(written)) {
      const catalog::ReferentialAction action = is_delete ? key->on_delete : key->on_update;
      accesses.Add(child->id, execution::IsCascading(action) ? Mode::kWrite : Mode::kRead);
      const Write cascade{child.get(), is_delete && action == catalog::ReferentialAction::kCascade
                                           ? TableOperation::kDelete
                                           : TableOperation::kUpdate};
      if (execution::IsCascading(action) && std::ranges::count(writes, cascade) == 0) {
        writes.push_back(cascade);
      }
    }
  }
}

locking::ResourceSet ListTableAccesses(std::span<const planner::TableUse> direct_uses,
                                       std::span<const planner::TableUse> indirect_uses,
                                       const catalog::Catalog& catalog) {
  locking::ResourceSet accesses;
  const auto add_use = [&](const planner::TableUse& use, TableOperation operation) {
    accesses.Add(FindResource(catalog, use.database, use.name), GetAccessMode(operation));
    if (const catalog::TablePointer table = catalog.FindTable(use.database, use.name)) {
      AddRelatedTables(*table, operation, catalog, accesses);
    }
  };
  for (const planner::TableUse& use : direct_uses) {
    add_use(use, use.operation);
    if (catalog.FindView(use.database, use.name) == nullptr) continue;
    for (const planner::TableUse& source : indirect_uses) add_use(source, use.operation);
  }
  return accesses;
}

bool RemoveTemporaryTables(const catalog::Catalog& catalog, std::vector<planner::TableUse>& uses) {
  return std::erase_if(uses, [&](const planner::TableUse& use) {
           return catalog.FindTemporaryTable(use.database, use.name) != nullptr;
         }) != 0;
}

size_t HashLockedDefinitions(const locking::ResourceSet& locked, const catalog::Catalog& catalog) {
  const bool covers_all = locked.FindMode(locking::kDefinitions).has_value();
  size_t hash = 0;
  for (const auto& [id, table] : catalog.tables()) {
    const bool covers_rows = locked.FindMode(id).has_value();
    if (!covers_all && !covers_rows) continue;
    // TRUNCATE replaces the primary index, and so can LOAD DATA.
    hash = absl::HashOf(hash, id, table->database, table->name,
                        covers_rows ? table->GetPrimaryIndex().id : 0);
    for (const catalog::Column& column : table->columns) {
      if (!column.is_hidden) hash = absl::HashOf(hash, column.id, column.name);
    }
  }
  for (const auto& [database_name, database] : catalog.databases()) {
    for (const auto& [name, view] : database.views) {
      if (covers_all || locked.FindMode(locking::MakeNameResource(database_name, name))) {
        hash = absl::HashOf(hash, database_name, name, view.query.text());
      }
    }
  }
  return hash;
}

}  // namespace twinleaf::aggregator
