#ifndef TWINLEAF_BINLOG_SOURCE_ROW_APPLIER_H_
#define TWINLEAF_BINLOG_SOURCE_ROW_APPLIER_H_

#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <functional>
#include <map>
#include <optional>
#include <string>

#include "binlog/source/event_decoder.h"
#include "catalog/catalog.h"

namespace twinleaf::binlog {

// Applies another server's row events with SQL statements, inside a transaction of the caller. It
// reduces the changes of each primary key to one, so a few statements carry many transactions, and
// all partitions execute them in parallel.
class RowApplier {
 public:
  // Runs a statement, and returns the number of rows that it has changed.
  using Executor = std::function<StatusOr<uint64_t>(const std::string&)>;

  explicit RowApplier(Executor execute) : execute_(std::move(execute)) {}

  // These fail if a row to change is missing, or if a row to insert exists.
  Status AddEvent(const SourceRowsEvent& event, const catalog::Catalog& catalog);
  Status Flush();

  Status SetForeignKeyChecks(bool checks_foreign_keys);

 private:
  struct NetChange {
    bool had_row = false;
    std::optional<std::string> new_row;  // An element of VALUES.
  };
  struct TableChanges {
    catalog::TablePointer table;
    absl::flat_hash_map<std::string, NetChange> changes_by_key;
  };

  Status AddNetChange(const catalog::TablePointer& table, const SourceRowChange& change);
  Status FlushTable(const TableChanges& changes);
  // Finds the row by its old values, so it keeps the order and runs the referential actions.
  Status ApplyChange(const catalog::Table& table, const SourceRowChange& change);

  const Executor execute_;
  std::optional<bool> checks_foreign_keys_;
  std::map<TableId, TableChanges> tables_;
};

}  // namespace twinleaf::binlog

#endif  // TWINLEAF_BINLOG_SOURCE_ROW_APPLIER_H_
