#ifndef TWINLEAF_EXECUTION_TABLE_CODEC_H_
#define TWINLEAF_EXECUTION_TABLE_CODEC_H_

#include <cstdint>
#include <span>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "base/identifiers.h"
#include "base/interruption.h"
#include "base/status.h"
#include "catalog/table.h"
#include "execution/fulltext_keys.h"
#include "expression/evaluation_context.h"
#include "plan/node.h"
#include "types/value.h"

// Maps rows to key-value entries. docs/internals/storage-format.md specifies the format. A `row`
// has one value for each column of the table; a function reads only the columns that it needs.
namespace twinleaf::execution {

// Returns the first bytes of every key of an index or a sequence.
std::string MakeKeyPrefix(catalog::StorageId id);

// Returns the start of the keys that each row has once in a full-text index. A big-endian hash of
// 32 bits follows.
inline std::string MakeDocumentKeyPrefix(catalog::StorageId id) {
  return MakeKeyPrefix(id) + std::string(2, '\0');
}

// Returns whether a row can move to another partition and keep its primary key.
inline bool HasMovableRows(const catalog::Table& table) {
  return !table.ContainsShardKey(table.GetPrimaryIndex());
}

// Appends `value` as a key part of `column`, of which an index has `prefix_length` characters.
void AppendIndexKeyPart(const Value& value, const catalog::Column& column, uint32_t prefix_length,
                        std::string* key);

// Returns the lowest ColumnId that the value of a primary entry is too old to have.
size_t CountStoredColumns(std::string_view row_value);

// Decodes some columns of the entries of one index.
class EntryDecoder {
 public:
  Status Decode(std::string_view entry_value, std::span<Value> slots) const {
    return slots_.empty() ? OkStatus() : DecodeColumns(entry_value, slots);
  }

  // The slot of each stored value, or -1, and the value that it has if the entry ends before it.
  std::span<const int32_t> slots() const { return slots_; }
  RowView initial_values() const { return initial_values_; }

 private:
  friend class IndexCodec;

  Status DecodeColumns(std::string_view entry_value, std::span<Value> slots) const;

  std::vector<int32_t> slots_;
  std::vector<Value> initial_values_;
};

// The entries of one index. Those of the primary index are the rows. `table` must outlive it.
class IndexCodec {
 public:
  IndexCodec(const catalog::Table& table, const catalog::Index& index);

  const catalog::Table& table() const { return *table_; }
  const catalog::Index& index() const { return *index_; }
  bool is_primary() const { return index_ == &table_->GetPrimaryIndex(); }
  const std::string& key_prefix() const { return key_prefix_; }
  // See plan::GetKeyColumns().
  const std::vector<catalog::IndexColumn>& key_columns() const { return key_columns_; }
  // The columns whose hash selects the partition of an entry. Empty unless the table is sharded.
  const std::vector<catalog::IndexColumn>& routing_columns() const { return routing_columns_; }
  // The columns in the value of a secondary entry. They locate the row.
  const std::vector<catalog::IndexColumn>& stored_columns() const { return stored_columns_; }

  // Returns whether an entry has the whole value of the column at `position`.
  bool Covers(uint32_t position) const;
  // Returns whether no other row may have the key of `row`: the index is unique and no part is
  // NULL.
  bool HasUniqueKey(RowView row) const;

  // On an event loop, EncodeFulltextKeys() and VisitKeys() must run in RunStep() with this cost.
  // It is zero for other indexes.
  expression::StepCost EstimateFulltextCost(RowView row) const;
  FulltextKeys EncodeFulltextKeys(RowView row) const;
  // Calls `visit()` with each key of `row` in `*key`. Only a full-text index has several.
  template <typename Visitor>
  void VisitKeys(RowView row, std::string* key, Visitor visit) const {
    if (!index_->is_fulltext) {
      EncodeKey(row, key);
      return visit();
    }
    const FulltextKeys keys = EncodeFulltextKeys(row);
    InterruptionPoller poller;
    for (size_t i = 0; i < keys.size() && !poller.IsInterrupted(); ++i) {
      keys.GetKey(i, key);
      visit();
    }
  }

  // These replace the content of their output.
  void EncodeKey(RowView row, std::string* key) const;
  void EncodeValue(RowView row, std::string* value) const;
  // Gives the bytes that all keys with the first `part_count` key columns of `row` start with.
  void EncodeKeyPrefix(RowView row, size_t part_count, std::string* prefix) const;

  // Returns 0 for a reference table.
  PartitionId GetPartition(RowView row, uint32_t partition_count) const;

  // Columns that the entries lack are not written.
  EntryDecoder MakeDecoder(std::span<const plan::ColumnSlot> columns) const;
  // Writes every column that `entry_value` has to its position in `*row`.
  Status DecodeValue(std::string_view entry_value, Row* row) const;

  // Returns whether the keys of `part` are truncated sort keys. Unlike the keys of truncated texts,
  // those keep the order and the equalities of the values.
  bool HasTruncatedSortKeys(const catalog::IndexColumn& part) const;
  void AppendKeyPart(const Value& value, const catalog::IndexColumn& part, std::string* key) const;

  // Returns the message of error 1062 for the key of `row`.
  std::string FormatDuplicateMessage(RowView row) const;

  bool StoresRows() const {
    return is_primary() || (index_->shadow && index_->shadow->stores_rows);
  }

 private:
  const std::vector<catalog::IndexColumn>& GetPrimaryKey() const {
    return index_->shadow ? index_->shadow->primary_key : table_->GetPrimaryIndex().columns;
  }
  const std::vector<uint32_t>& GetShardKey() const {
    return index_->shadow ? index_->shadow->shard_key : table_->shard_key;
  }
  void AppendKeyParts(std::span<const catalog::IndexColumn> columns, RowView row,
                      std::string* key) const;
  void AddStoredColumn(catalog::IndexColumn column);

  const catalog::Table* table_;
  const catalog::Index* index_;
  std::string key_prefix_;
  std::vector<catalog::IndexColumn> key_columns_;
  std::vector<catalog::IndexColumn> routing_columns_;
  std::vector<catalog::IndexColumn> stored_columns_;
  // For the primary index: the position of each ColumnId, or -1 for a dropped column.
  std::vector<int32_t> positions_by_id_;
  EntryDecoder row_decoder_;
};

}  // namespace twinleaf::execution

#endif  // TWINLEAF_EXECUTION_TABLE_CODEC_H_
