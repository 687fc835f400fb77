#include "execution/write/relocated_rows.h"

#include <utility>

#include "execution/row_buffer.h"

namespace twinleaf::execution {

Status RelocatedRows::RecordUpdate(const TableWriter& table, RowView old_row, RowView new_row) {
  if (!table.IsRelocated(old_row, new_row)) return OkStatus();
  const IndexCodec& primary = table.codecs().front();
  auto& [old_key, new_key, locator] = latest_updates_.emplace_back();
  primary.EncodeKey(old_row, &old_key);
  primary.EncodeKey(new_row, &new_key);
  locator.resize(new_row.size());
  for (const auto& part : primary.index().columns) locator[part.position] = new_row[part.position];
  for (const auto& part : primary.routing_columns())
    locator[part.position] = new_row[part.position];
  return charge_.Add(2 * (kHashEntrySize + old_key.size() + new_key.size()) +
                     locator.size() * sizeof(Value));
}

void RelocatedRows::UpdateLocator(const TableWriter& table, Row* row) {
  for (Update& update : std::exchange(latest_updates_, {})) {
    if (auto earlier = original_keys_.extract(update.old_key)) update.old_key = earlier.mapped();
    original_keys_[update.new_key] = update.old_key;
    rows_[update.old_key] = std::move(update.locator);
  }
  if (rows_.empty()) return;
  std::string key;
  table.codecs().front().EncodeKey(*row, &key);
  if (const auto found = rows_.find(key); found != rows_.end()) *row = found->second;
}

}  // namespace twinleaf::execution
