#include "aggregator/replication/dump_position.h"

#include <string>

#include "aggregator/replication/binary_log.h"
#include "aggregator/replication/channel_store.h"
#include "base/errors.h"
#include "binlog/schema_statements.h"
#include "sql/formatter.h"

namespace twinleaf::aggregator {
namespace {

constexpr ErrorCode kOverlappingGtids{3546, "HY000"};

// Returns the GTIDs that dumps and channels have brought.
StatusOr<GtidSet> ReadKnownGtids(SqlThread& thread, InternalSession& session) {
  GtidSet gtids;
  if (thread.GetMetadata()->catalog->FindTable(binlog::kReplicationDatabase, "applied_gtids")) {
    TL_ASSIGN_OR_RETURN(gtids, ReadAppliedGtids(session));
  }
  gtids.AddSet(GetImportedGtids(*thread.GetMetadata()));
  return gtids;
}

// Returns the name of a table that has a row, or an empty string.
StatusOr<std::string> FindNonemptyTable(SqlThread& thread, InternalSession& session) {
  const catalog::CatalogPointer catalog = thread.GetMetadata()->catalog;
  for (const auto& [id, table] : catalog->tables()) {
    if (binlog::FindVisibleTable(*catalog, id, cluster_version::kSafetyFixes) == nullptr) continue;
    std::string name =
        sql::QuoteIdentifier(table->database) + "." + sql::QuoteIdentifier(table->name);
    TL_ASSIGN_OR_RETURN(const std::string result,
                        session.QueryText(fmt::format("SELECT 1 FROM {} LIMIT 1", name)));
    if (!result.empty()) return name;
  }
  return std::string();
}

}  // namespace

Status CheckDumpPosition(const GtidSet& gtids, Session& session) {
  if (gtids.empty() || session.variables().Get(**FindVariable("sql_log_bin")).GetUint() != 0) {
    return OkStatus();
  }
  session.SynchronizeMetadata();
  InternalSession internal_session(&session.thread(), session.identity());
  TL_ASSIGN_OR_RETURN(const GtidSet known, ReadKnownGtids(session.thread(), internal_session));
  GtidSet added = gtids;
  added.SubtractSet(known);
  if (added == gtids) return OkStatus();
  GtidSet missing = known;
  missing.SubtractSet(gtids);
  missing.RetainServersOf(gtids);
  if (!missing.empty()) {
    return MakeError(kOverlappingGtids,
                     "@@GLOBAL.GTID_PURGED cannot be changed: the dump lacks {}, which a channel "
                     "would not apply again. Take a new dump",
                     missing.Format());
  }
  added.RetainServersOf(known);
  if (added.empty()) return OkStatus();
  TL_ASSIGN_OR_RETURN(const std::string table,
                      FindNonemptyTable(session.thread(), internal_session));
  if (table.empty()) return OkStatus();
  return MakeError(kOverlappingGtids,
                   "@@GLOBAL.GTID_PURGED cannot be changed: a channel would skip {0} for existing "
                   "tables, such as {1}. If the dump replaces all rows of its source, first run "
                   "SET GLOBAL gtid_purged = '+{0}'",
                   added.Format(), table);
}

}  // namespace twinleaf::aggregator
