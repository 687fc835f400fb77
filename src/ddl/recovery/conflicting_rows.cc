#include "ddl/recovery/conflicting_rows.h"

#include <algorithm>
#include <string>
#include <utility>
#include <vector>

#include "base/errors.h"
#include "ddl/definitions/table_editor.h"
#include "ddl/names.h"
#include "execution/table_codec.h"
#include "types/key_encoding.h"

namespace twinleaf::ddl {
namespace {

using catalog::Column;
using catalog::Table;

// Far above the keys that the sequence of a side table generates.
constexpr uint64_t kMinRowKey = uint64_t{1} << 62;

// The side table's storage has the two ids after `id`.
Table MakeExceptionTable(const Table& table, TableId id) {
  Table exception_table{.id = id,
                        .database = table.database,
                        .name = fmt::format("{:.40}_displaced_{}", table.name, id),
                        .next_column_id = table.next_column_id + 1,
                        .collation = table.collation};
  for (const Column& column : table.columns) {
    if (column.is_hidden) continue;
    exception_table.columns.push_back({column.id, column.name, column.type.WithNullable(true)});
  }
  const auto key_position = static_cast<uint32_t>(exception_table.columns.size());
  exception_table.columns.push_back(
      {.id = table.next_column_id,
       .name = MakeInternalName("row key"),
       .type = DataType::BigInt(/*is_unsigned=*/true).WithNullable(false),
       .is_hidden = true,
       .sequence_id = id + 1});
  exception_table.indexes.push_back({.id = id + 2,
                                     .name = std::string(kPrimaryIndexName),
                                     .columns = {{key_position}},
                                     .is_unique = true,
                                     .is_hidden = true});
  exception_table.shard_key = {key_position};
  return exception_table;
}

}  // namespace

catalog::TablePointer FindExceptionTable(const catalog::Catalog& catalog, const Table& table) {
  for (const auto& [id, candidate] : catalog.tables()) {
    if (candidate->name.find("_displaced_") != std::string::npos &&
        catalog::EncodeTable(*candidate) == catalog::EncodeTable(MakeExceptionTable(table, id))) {
      return candidate;
    }
  }
  return nullptr;
}

StatusOr<catalog::TablePointer> FindOrCreateExceptionTable(CatalogStore& store,
                                                           const Table& table) {
  while (true) {
    TL_ASSIGN_OR_RETURN(const SnapshotPointer snapshot, store.Synchronize());
    if (snapshot->catalog->FindTable(table.database, table.name) == nullptr) {
      return MakeError(errors::kStaleSchema, "Table '{}' was dropped or renamed", table.name);
    }
    if (auto exception_table = FindExceptionTable(*snapshot->catalog, table))
      return exception_table;
    catalog::CatalogEditor editor(*snapshot->catalog);
    const Table exception_table = MakeExceptionTable(table, editor.AllocateId());
    for (size_t i = 0; i < exception_table.GetStorageIds().size(); ++i) editor.AllocateId();
    editor.PutTable(exception_table);
    const Status status = store.Submit(editor);
    if (!HasErrorCode(status, errors::kVersionConflict)) TL_RETURN_IF_ERROR(status);
  }
}

execution::StoredEntry EncodeConflictingRow(const Table& table, const Table& exception_table,
                                            const Row& row, const execution::StoredEntry& source,
                                            uint32_t partition_count) {
  Row side_row;
  for (size_t position = 0; position < row.size(); ++position) {
    if (!table.columns[position].is_hidden) side_row.push_back(row[position]);
  }
  side_row.push_back(
      Value::Uint(kMinRowKey + HashShardKey(source.key + source.value) % kMinRowKey));
  const execution::IndexCodec codec(exception_table, exception_table.GetPrimaryIndex());
  execution::StoredEntry entry{codec.GetPartition(side_row, partition_count)};
  codec.EncodeKey(side_row, &entry.key);
  codec.EncodeValue(side_row, &entry.value);
  return entry;
}

}  // namespace twinleaf::ddl
