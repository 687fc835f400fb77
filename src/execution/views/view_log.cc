#include "execution/views/view_log.h"

#include <algorithm>

#include "base/bytes.h"
#include "execution/views/view_format.h"
#include "types/row_encoding.h"

namespace twinleaf::execution {

std::string MakeLogKey(std::string_view prefix, uint64_t timestamp) {
  std::string key(prefix);
  ByteWriter(&key).WriteBigEndian(timestamp);
  return key;
}

Status AppendLogEntry(access::PartitionAccess& partition, std::string_view prefix,
                      std::string_view entry) {
  while (true) {
    const uint64_t timestamp = partition.CreateTimestamp();
    const std::string key = MakeLogKey(prefix, timestamp);
    TL_RETURN_IF_ERROR(partition.Lock(key, access::LockMode::kExclusive, access::LockWait::kWait));
    // Lock() can suspend the fiber, and a merge may have advanced the log's start meanwhile.
    if (partition.CreateTimestamp() - timestamp <= kMaxLogLockDelay)
      return partition.Put(key, entry);
  }
}

ViewLogEncoder::ViewLogEncoder(const catalog::Table& table, const catalog::MaterializedView& view)
    : key_prefix_(MakeViewPrefix(view, ViewSection::kChanges)),
      loaded_key_prefix_(MakeLogKey(MakeViewPrefix(view, ViewSection::kLoadedRows), table.version)),
      column_ids_(view.input_column_ids),
      columns_(ListInputColumns(table, view)) {}

bool ViewLogEncoder::IsAffected(RowView old_row, RowView new_row) const {
  return std::ranges::any_of(columns_, [&](const plan::ColumnSlot& input) {
    return old_row[input.column] != new_row[input.column];
  });
}

void ViewLogEncoder::EncodeChange(std::string_view row_key, RowView old_row, RowView new_row,
                                  std::string* entry) const {
  entry->clear();
  ByteWriter writer(entry);
  writer.WriteFixed<uint8_t>((old_row.empty() ? 0 : kHasOldRow) |
                             (new_row.empty() ? 0 : kHasNewRow));
  writer.WriteString(row_key);
  for (const RowView row : {old_row, new_row}) {
    if (row.empty()) continue;
    for (const plan::ColumnSlot& input : columns_) WriteValue(row[input.column], writer);
  }
}

bool ViewLogEncoder::EncodeIncrements(std::string_view row_key,
                                      std::span<const access::Increment> increments,
                                      std::string* entry) const {
  entry->assign(1, '\0');
  ByteWriter writer(entry);
  writer.WriteString(row_key);
  const size_t empty_size = entry->size();
  for (const access::Increment& increment : increments) {
    const auto id = std::ranges::find(column_ids_, increment.field);
    if (id == column_ids_.end() || increment.amount == 0) continue;
    writer.WriteVarint(id - column_ids_.begin());
    WriteValue(Value::Int(increment.amount), writer);
  }
  return entry->size() > empty_size;
}

void ViewLogEncoder::EncodeLoadedKey(std::string_view row_key, std::string* key) const {
  key->assign(loaded_key_prefix_).append(row_key);
}

std::vector<ViewLogEncoder> MakeViewLogEncoders(const catalog::Table& table) {
  std::vector<ViewLogEncoder> encoders;
  encoders.reserve(table.materialized_views.size());
  for (const auto& view : table.materialized_views) encoders.emplace_back(table, view);
  return encoders;
}

Status LogStoredRowChange(access::PartitionAccess& partition, const catalog::Table& table,
                          std::string_view row_key, std::optional<std::string_view> value) {
  const IndexCodec codec(table, table.GetPrimaryIndex());
  std::string bytes;
  TL_ASSIGN_OR_RETURN(
      const bool exists,
      partition.LockAndGet(row_key, access::LockMode::kExclusive, access::LockWait::kWait,
                           access::LockRetention::kAlways, &bytes));
  Row old_row;
  Row new_row;
  if (exists) TL_RETURN_IF_ERROR(codec.DecodeValue(bytes, &old_row));
  if (value) TL_RETURN_IF_ERROR(codec.DecodeValue(*value, &new_row));
  for (const ViewLogEncoder& log : MakeViewLogEncoders(table)) {
    if (!exists && !value) break;
    log.EncodeChange(row_key, old_row, new_row, &bytes);
    TL_RETURN_IF_ERROR(AppendLogEntry(partition, log.key_prefix(), bytes));
  }
  return OkStatus();
}

}  // namespace twinleaf::execution
