#ifndef TWINLEAF_BINLOG_SOURCE_SOURCE_STATEMENT_H_
#define TWINLEAF_BINLOG_SOURCE_SOURCE_STATEMENT_H_

#include <cstdint>
#include <string>
#include <string_view>

#include "base/status.h"
#include "base/time.h"
#include "catalog/catalog.h"
#include "types/collation.h"

namespace twinleaf::binlog {

// A statement of another server's binary log, with the settings of its session. MySQL does not log
// the rows that a schema change computes, so they must be computed with the same settings.
struct SourceStatement {
  // Reads the status variables of a query event, up to the first unknown one.
  void ReadSettings(std::string_view status_variables);

  // Returns the SET statement that gives a session these settings, except foreign_key_checks.
  std::string FormatSettings() const;
  // Returns the text that has the same effect after FormatSettings(). Fails with error 1235 unless
  // the statement is a schema change, or if it would have another effect on `catalog`.
  StatusOr<std::string> TranslateSchemaChange(const catalog::Catalog& catalog) const;
  // Fails with error 1235 unless the statement is a schema change that can be omitted, because it
  // leaves the rows of the remaining tables in place.
  Status CheckKeepsRows() const;

  std::string database;
  std::string text;
  WallTime time;
  bool checks_foreign_keys = true;
  uint64_t sql_mode_flags = 0;
  std::string time_zone = "SYSTEM";
  uint16_t client_collation_id = GetMysqlId(kDefaultCollation);
  uint16_t connection_collation_id = client_collation_id;
  uint16_t server_collation_id = client_collation_id;
  bool has_explicit_timestamp_defaults = true;
  bool has_xid = false;  // Only a change of an InnoDB table has one.
  // MySQL 8 has logged it without an XID, so it has not changed an InnoDB table.
  bool is_nonatomic = false;
};

}  // namespace twinleaf::binlog

#endif  // TWINLEAF_BINLOG_SOURCE_SOURCE_STATEMENT_H_
