#ifndef TWINLEAF_EXECUTION_VIEWS_VIEW_LOG_H_
#define TWINLEAF_EXECUTION_VIEWS_VIEW_LOG_H_

#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "access/program.h"
#include "catalog/table.h"
#include "plan/node.h"
#include "types/value.h"

// A writer never touches the groups of a materialized view. It adds an entry with a key of its own
// to the view's log, in the transaction and partition of the row. So writers do not conflict.
namespace twinleaf::execution {

// The bits of an entry's first byte. An entry with neither has increments.
inline constexpr uint8_t kHasOldRow = 1;
inline constexpr uint8_t kHasNewRow = 2;

// An entry's key is locked at most this many microseconds after the timestamp in that key.
inline constexpr uint64_t kMaxLogLockDelay = 20'000;

std::string MakeLogKey(std::string_view prefix, uint64_t timestamp);

// The caller must have locked the entry's row, so that the keys order the changes of that row.
Status AppendLogEntry(access::PartitionAccess& partition, std::string_view prefix,
                      std::string_view entry);

// Encodes the log entries of one view. Immutable.
class ViewLogEncoder {
 public:
  ViewLogEncoder(const catalog::Table& table, const catalog::MaterializedView& view);

  // For AppendLogEntry().
  const std::string& key_prefix() const { return key_prefix_; }

  // Returns whether the view's input differs between two rows of the table.
  bool IsAffected(RowView old_row, RowView new_row) const;

  // These replace the content of their output. An absent row is empty.
  void EncodeChange(std::string_view row_key, RowView old_row, RowView new_row,
                    std::string* entry) const;
  // Returns false if `increments` do not affect the view.
  bool EncodeIncrements(std::string_view row_key, std::span<const access::Increment> increments,
                        std::string* entry) const;
  // Gives the key of the entry for a row of a bulk load. Each load has a higher table version.
  void EncodeLoadedKey(std::string_view row_key, std::string* key) const;

 private:
  std::string key_prefix_;
  std::string loaded_key_prefix_;
  std::vector<catalog::ColumnId> column_ids_;
  std::vector<plan::ColumnSlot> columns_;
};

std::vector<ViewLogEncoder> MakeViewLogEncoders(const catalog::Table& table);

// For a writer that has only the stored form of a row. Locks `row_key`, and logs that its value is
// about to become `value`.
Status LogStoredRowChange(access::PartitionAccess& partition, const catalog::Table& table,
                          std::string_view row_key, std::optional<std::string_view> value);

}  // namespace twinleaf::execution

#endif  // TWINLEAF_EXECUTION_VIEWS_VIEW_LOG_H_
