#ifndef TWINLEAF_BINLOG_SCHEMA_STATEMENTS_H_
#define TWINLEAF_BINLOG_SCHEMA_STATEMENTS_H_

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/cluster_version.h"
#include "binlog/event.h"
#include "catalog/catalog.h"

namespace twinleaf::binlog {

// Holds the progress of replication from other servers. The binary log omits it.
inline constexpr std::string_view kReplicationDatabase = "twinleaf_replication";

struct SchemaStatement {
  std::string database;  // The default database.
  std::string text;
  QuerySettings settings;
};

// Returns the table `id` of `catalog`, or null if there is none that clients can see. Before
// `version` 6, that includes a table that RESTORE TABLE is filling.
catalog::TablePointer FindVisibleTable(const catalog::Catalog& catalog, TableId id,
                                       ClusterVersion version);

// Returns the position in `table` of the AUTO_INCREMENT column that a job has filled with new
// numbers while it was hidden in the previous version, `old_table`. A replica would choose other
// numbers, so DescribeSchemaChange() truncates such a table, and its rows must follow.
std::optional<uint32_t> FindNumberedColumn(const catalog::Table& old_table,
                                           const catalog::Table& table);

// Returns the statements with which MySQL gets from the visible definitions of `old_catalog` to
// those of its successor. They have no syntax that MySQL lacks. Clients store offsets, so the
// result for the cluster `version` of a change must never vary.
std::vector<SchemaStatement> DescribeSchemaChange(const catalog::Catalog& old_catalog,
                                                  const catalog::Catalog& new_catalog,
                                                  ClusterVersion version);

}  // namespace twinleaf::binlog

#endif  // TWINLEAF_BINLOG_SCHEMA_STATEMENTS_H_
