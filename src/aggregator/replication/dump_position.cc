#include "aggregator/replication/dump_position.h"

#include <algorithm>
#include <string>

#include "aggregator/replication/binary_log.h"
#include "aggregator/replication/channel_store.h"
#include "base/errors.h"
#include "binlog/schema_statements.h"
#include "binlog/stream.h"
#include "sql/formatter.h"

namespace twinleaf::aggregator {
namespace {

constexpr ErrorCode kOverlappingGtids{3546, "HY000"};

StatusOr<GtidSet> ReadChannelGtids(SqlThread& thread, InternalSession& session) {
  if (!thread.GetMetadata()->catalog->FindTable(binlog::kReplicationDatabase, "applied_gtids")) {
    return GtidSet();
  }
  return ReadAppliedGtids(session);
}

// No channel follows the cluster's own log, whose position a dump of the cluster has.
GtidSet RemoveOwnGtids(GtidSet gtids, const topology::ClusterMap& map) {
  GtidSet own_gtids;
  for (const std::string& uuid : gtids.ListUuids()) {
    if (binlog::Stream::IsUuidOfCluster(uuid, map))
      own_gtids.AddRange(uuid, 1, gtids.GetLastNumber(uuid));
  }
  gtids.SubtractSet(own_gtids);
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

Status CheckDumpPosition(const GtidSet& dump_gtids, Session& session) {
  const GtidSet gtids = RemoveOwnGtids(dump_gtids, *session.thread().control().GetMap());
  if (gtids.empty() || session.variables().Get(**FindVariable("sql_log_bin")).GetUint() != 0) {
    return OkStatus();
  }
  session.SynchronizeMetadata();
  InternalSession internal_session(&session.thread(), session.identity());
  TL_ASSIGN_OR_RETURN(GtidSet applied, ReadChannelGtids(session.thread(), internal_session));
  GtidSet known = GetImportedGtids(*session.thread().GetMetadata());
  known.AddSet(applied);
  GtidSet added = gtids;
  added.SubtractSet(known);
  if (added == gtids) return OkStatus();
  GtidSet missing = known;
  missing.SubtractSet(gtids);
  missing.RetainServersOf(gtids);
  // A shard that was split from another one has its own GTIDs and the start of the other's.
  const bool has_new_server = !std::ranges::includes(known.ListUuids(), gtids.ListUuids());
  applied.RetainServersOf(missing);
  if (!missing.empty() && (!has_new_server || !applied.empty())) {
    return MakeError(kOverlappingGtids,
                     "@@GLOBAL.GTID_PURGED cannot be changed: the dump lacks {}, which a channel "
                     "would not apply again. Take a new dump. If those belong to another shard, "
                     "use --set-gtid-purged=COMMENTED and run the dump's SET GLOBAL yourself",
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
