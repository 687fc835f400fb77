#ifndef TWINLEAF_BINLOG_SOURCE_SOURCE_STATEMENT_H_
#define TWINLEAF_BINLOG_SOURCE_SOURCE_STATEMENT_H_

#include <cstdint>
#include <functional>
#include <optional>
#include <string>
#include <string_view>

#include "base/status.h"
#include "base/time.h"
#include "catalog/catalog.h"
#include "sql/ast_query.h"
#include "types/collation.h"

namespace twinleaf::binlog {

// A channel omits such a database of its source.
inline bool IsSystemDatabase(std::string_view name) { return name == "mysql" || name == "sys"; }

// What a schema change of the source meets in this cluster.
struct SchemaChangeTarget {
  const catalog::Catalog& catalog;
  // The change runs in the time zone of its session, and not only with the UTC offset of its time.
  bool has_source_time_zone = true;
  std::function<StatusOr<bool>(const catalog::Table&, std::string_view condition)> has_row;
  // Since cluster version 6, a conversion from BIT to TEXT or BLOB copies the bytes, as in MySQL.
  bool copies_bytes_of_bits = false;
};

// Another order of a table's columns, or of the members of an ENUM or SET. Row events show neither
// without binlog_row_metadata = FULL.
struct OrderDifference {
  TableId table_id = 0;
  std::string description;
};

// A statement of another server's binary log, with the settings of its session. MySQL does not log
// the rows that a schema change computes, so they must be computed with the same settings.
struct SourceStatement {
  // Reads the status variables of a query event, up to the first unknown one.
  void ReadSettings(std::string_view status_variables);
  // Lowers the versions of the comments in `text` that Twinleaf would skip. MySQL logs only those
  // that it has executed with a version.
  void EnableVersionedComments();

  // Returns whether it concerns only the accounts, the storage or the system databases of the
  // source.
  bool IsLocalToSource() const;
  // Returns the SET statement that gives a session these settings, except foreign_key_checks.
  std::string FormatSettings() const;
  // Returns the text that has the same effect after FormatSettings(). Fails with error 1235 unless
  // the statement is a schema change, or if it would have another effect on `target`.
  StatusOr<std::string> TranslateSchemaChange(const SchemaChangeTarget& target) const;
  // Fails with error 1235 unless the statement is a schema change that can be omitted, because it
  // leaves the rows of the remaining tables in place.
  Status CheckKeepsRows() const;
  // Returns whether an ALTER TABLE has computed the STORED columns that depend on the time zone
  // again, or nothing if only its definitions can tell.
  std::optional<bool> FindIfCopiesTable() const;
  // Compares a table that the statement defines or alters with that of `catalog`.
  std::optional<OrderDifference> FindOrderDifference(const catalog::Catalog& catalog) const;

  catalog::TablePointer FindTable(const sql::TableName& table,
                                  const catalog::Catalog& catalog) const {
    return catalog.FindTable(table.database.empty() ? database : table.database, table.name);
  }

  std::string database;
  std::string text;
  WallTime time;
  bool checks_foreign_keys = true;
  uint64_t sql_mode_flags = 0;
  std::string time_zone = "SYSTEM";
  bool uses_time_zone = false;  // MySQL logs it only then.
  // The session has used the source's zone SYSTEM, which FormatSettings() takes as UTC.
  bool uses_system_time_zone = false;
  uint16_t time_name_locale = 0;  // Zero is en_US.
  uint16_t client_collation_id = GetMysqlId(kDefaultCollation);
  uint16_t connection_collation_id = client_collation_id;
  uint16_t server_collation_id = client_collation_id;
  uint16_t utf8mb4_collation_id = client_collation_id;  // default_collation_for_utf8mb4
  std::optional<uint8_t> unknown_variable;              // The code of a status variable.
  bool has_explicit_timestamp_defaults = true;
  bool has_xid = false;  // Only a change of an InnoDB table has one.
  // MySQL 8 has logged it without an XID, so it has not changed an InnoDB table.
  bool is_nonatomic = false;
};

}  // namespace twinleaf::binlog

#endif  // TWINLEAF_BINLOG_SOURCE_SOURCE_STATEMENT_H_
