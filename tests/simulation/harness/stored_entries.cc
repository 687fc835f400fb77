#include "tests/simulation/harness/stored_entries.h"

#include <absl/strings/escaping.h>

#include <vector>

#include "base/errors.h"
#include "execution/maintenance/schema_change.h"
#include "execution/table_codec.h"
#include "execution/views/view_format.h"
#include "tests/support/programs/key_value_program.h"
#include "topology/change_log_state.h"

namespace twinleaf::simulation {
namespace {

// Removes the entries of one index or sequence from `entries`, and returns them.
StoredEntries ExtractEntries(StoredEntries& entries, catalog::StorageId id) {
  const KeyRange range = execution::GetStorageRange(id);
  const auto begin = entries.lower_bound(range.begin);
  const auto end = entries.lower_bound(range.end);
  StoredEntries extracted(begin, end);
  entries.erase(begin, end);
  return extracted;
}

// Checks and removes the entries of `index`. The primary index fills `rows`.
Status CheckIndex(const catalog::Table& table, const catalog::Index& index,
                  std::vector<StoredEntries>& partitions, std::vector<Row>& rows) {
  const execution::IndexCodec codec(table, index);
  std::vector<StoredEntries> stored;
  for (StoredEntries& entries : partitions) {
    stored.push_back(ExtractEntries(entries, index.id));
    if (!codec.is_primary()) continue;
    for (auto& [key, value] : stored.back()) {
      // A row can be in the encoding of an earlier definition.
      Row row;
      TL_RETURN_IF_ERROR(codec.DecodeValue(value, &row));
      codec.EncodeValue(row, &value);
      if (!table.is_reference || stored.size() == 1) rows.push_back(std::move(row));
    }
  }
  if (index.state != catalog::SchemaState::kPublic) return OkStatus();
  const std::string name = fmt::format("index {} of {}.{}", index.name, table.database, table.name);
  std::vector<StoredEntries> expected(partitions.size());
  for (const Row& row : rows) {
    std::string key;
    StoredEntries& entries = expected[codec.GetPartition(row, partitions.size())];
    bool is_duplicate = false;
    codec.VisitKeys(row, &key, [&] {
      is_duplicate |= entries.contains(key);
      codec.EncodeValue(row, &entries[key]);
    });
    if (is_duplicate)
      return MakeError(errors::kCorruption, "{}: {}", name, codec.FormatDuplicateMessage(row));
  }
  for (PartitionId id = 0; id < partitions.size(); ++id) {
    const StoredEntries& entries = expected[table.is_reference ? 0 : id];
    if (stored[id] == entries) continue;
    return MakeError(errors::kCorruption,
                     "the {} entries of {} in partition {} differ from the {} that the rows imply",
                     stored[id].size(), name, id, entries.size());
  }
  return OkStatus();
}

bool HasViewLogEntries(const catalog::MaterializedView& view, const StoredEntries& entries) {
  using execution::ViewSection;
  const auto has_entries = [&](ViewSection section) {
    const std::string prefix = execution::MakeViewPrefix(view, section);
    const auto entry = entries.lower_bound(prefix);
    return entry != entries.end() && entry->first.starts_with(prefix);
  };
  return has_entries(ViewSection::kLoadedRows) || has_entries(ViewSection::kChanges);
}

}  // namespace

StatusOr<StoredEntries> ReadStoredEntries(access::DataClient& client, PartitionId partition) {
  TL_ASSIGN_OR_RETURN(const std::vector<test_support::Row> rows,
                      test_support::RunScript(*client.CreateSession(),
                                              {{test_support::Step::Kind::kScan, partition}},
                                              {.is_scan = true, .table_version = UINT64_MAX}));
  StoredEntries entries;
  for (const test_support::Row& row : rows) entries.emplace(row.key, row.value);
  return entries;
}

Status CheckStoredEntries(access::DataClient& client, const catalog::Catalog& catalog) {
  std::vector<StoredEntries> partitions(client.GetPartitionCount());
  for (PartitionId id = 0; id < partitions.size(); ++id) {
    TL_ASSIGN_OR_RETURN(partitions[id], ReadStoredEntries(client, id));
    ExtractEntries(partitions[id], access::kMoveRecordStorageId);
    std::erase_if(partitions[id], [](const auto& entry) {
      return entry.first.starts_with(topology::kChangeLogKeyPrefix);
    });
  }
  for (const auto& [table_id, table] : catalog.tables()) {
    std::vector<Row> rows;
    for (const catalog::Index& index : table->indexes) {
      TL_RETURN_IF_ERROR(CheckIndex(*table, index, partitions, rows));
    }
    for (const catalog::StorageId id : table->GetStorageIds()) {
      for (StoredEntries& entries : partitions) ExtractEntries(entries, id);
    }
  }
  for (PartitionId id = 0; id < partitions.size(); ++id) {
    if (partitions[id].empty()) continue;
    return MakeError(errors::kCorruption,
                     "partition {} has {} entries of no table; the first key is {}", id,
                     partitions[id].size(), absl::BytesToHexString(partitions[id].begin()->first));
  }
  return OkStatus();
}

Status CheckViewLogsAreMerged(access::DataClient& client, const catalog::Catalog& catalog) {
  for (PartitionId id = 0; id < client.GetPartitionCount(); ++id) {
    TL_ASSIGN_OR_RETURN(const StoredEntries entries, ReadStoredEntries(client, id));
    for (const auto& [table_id, table] : catalog.tables()) {
      for (const catalog::MaterializedView& view : table->materialized_views) {
        if (!HasViewLogEntries(view, entries)) continue;
        return MakeError(errors::kCorruption, "partition {} has unmerged log entries of view {}",
                         id, view.name);
      }
    }
  }
  return OkStatus();
}

}  // namespace twinleaf::simulation
