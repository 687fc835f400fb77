#ifndef TWINLEAF_BINLOG_SOURCE_ROW_APPLIER_H_
#define TWINLEAF_BINLOG_SOURCE_ROW_APPLIER_H_

#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <functional>
#include <map>
#include <optional>
#include <span>
#include <string>

#include "binlog/source/event_decoder.h"
#include "catalog/catalog.h"

namespace twinleaf::binlog {

// Applies another server's row events with SQL statements, inside a transaction of the caller. It
// reduces the changes of each primary key to one, so a few statements carry many transactions, and
// all partitions execute them in parallel.
class RowApplier {
 public:
  struct Target {
    // These run a statement, and return the number of rows that it has changed.
    std::function<StatusOr<uint64_t>(const std::string&)> execute;
    // The statement can have literals with kDocumentIntroducer, and assigns STORED columns.
    std::function<StatusOr<uint64_t>(const catalog::Table&, std::string_view)> change_rows;
    // Returns the value of a scalar query, which is empty without a row.
    std::function<StatusOr<std::string>(std::string_view)> query_text;
    // Returns whether the source runs no referential action on the table.
    std::function<bool(const catalog::Table&)> ignores_foreign_keys;
    std::function<bool()> is_in_transaction;
    // The session starts in strict mode.
    std::function<Status(bool is_strict)> set_strict_mode;
    // Of the last statement, without notes.
    std::function<uint64_t()> count_warnings;
    // Makes the AUTO_INCREMENT column at `position` generate values above `value`.
    std::function<Status(const catalog::Table&, uint32_t position, uint64_t value)>
        advance_sequence;
  };

  explicit RowApplier(Target target) : target_(std::move(target)) {}

  // These fail if a row to change is missing, or if a row to insert exists.
  Status AddEvent(const SourceRowsEvent& event, const catalog::Catalog& catalog);
  Status Flush();

  Status SetForeignKeyChecks(bool checks_foreign_keys);

 private:
  struct NetChange {
    bool had_row = false;
    std::optional<std::string> new_row;  // An element of VALUES.
    LiteralRow logged_row;               // Of `new_row`, if the table evaluates expressions.
  };
  struct TableChanges {
    catalog::TablePointer table;
    absl::flat_hash_map<std::string, NetChange> changes_by_key;
    uint64_t highest_id = 0;  // Of the AUTO_INCREMENT column, also in rows that were deleted again.
  };

  // Returns whether the source has run a referential action for `change`. Fails if the actions
  // would then also change rows that the source has kept.
  StatusOr<bool> CheckReferentialActions(const catalog::Catalog& catalog,
                                         const catalog::Table& table,
                                         const SourceRowChange& change);
  Status AddNetChange(const catalog::TablePointer& table, const SourceRowChange& change);
  Status FlushTable(const TableChanges& changes);
  // Runs a `statement` that writes `logged_rows`. A writer without strict mode can have stored a
  // row about which an expression of `table` warns. So only the logged values must pass that mode.
  StatusOr<uint64_t> WriteRows(const catalog::Table& table, const std::string& statement,
                               std::span<const LiteralRow* const> logged_rows);
  // Finds the row by its old values, so it keeps the order and runs the referential actions.
  Status ApplyChange(const catalog::Table& table, const SourceRowChange& change);

  const Target target_;
  std::optional<bool> checks_foreign_keys_;
  std::map<TableId, TableChanges> tables_;
  size_t pending_size_ = 0;  // The estimated memory of `tables_`.
};

}  // namespace twinleaf::binlog

#endif  // TWINLEAF_BINLOG_SOURCE_ROW_APPLIER_H_
