#include "aggregator/replication/dump_position.h"

#include <algorithm>
#include <chrono>
#include <set>
#include <string>

#include "aggregator/replication/binary_log.h"
#include "aggregator/replication/channel_store.h"
#include "base/errors.h"
#include "binlog/schema_statements.h"
#include "binlog/stream.h"
#include "expression/user_lock_access.h"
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

// Returns whether the dump is safe only if no other dump of its source is loading.
StatusOr<bool> ComparePositions(const GtidSet& gtids, Session& session) {
  session.SynchronizeMetadata();
  InternalSession internal_session(&session.thread(), session.identity());
  TL_ASSIGN_OR_RETURN(GtidSet applied, ReadChannelGtids(session.thread(), internal_session));
  GtidSet known = GetImportedGtids(*session.thread().GetMetadata());
  known.AddSet(applied);
  const std::set<std::string> known_uuids = known.ListUuids();
  const std::set<std::string> uuids = gtids.ListUuids();
  // Another dump may be about to set its position.
  const bool is_first = !known_uuids.contains(*uuids.begin());
  GtidSet added = gtids;
  added.SubtractSet(known);
  if (added == gtids) return is_first;
  GtidSet missing = known;
  missing.SubtractSet(gtids);
  missing.RetainServersOf(gtids);
  // A shard that was split from another one has its own GTIDs and the start of the other's. So has
  // the successor of a failed source, and only a channel shows that the dump is not of a new shard.
  applied.RetainServersOf(gtids);
  const bool may_be_split = applied.empty() && !std::ranges::includes(known_uuids, uuids);
  if (!missing.empty() && !may_be_split) {
    return MakeError(kOverlappingGtids,
                     "@@GLOBAL.GTID_PURGED cannot be changed: the dump lacks {}, which a channel "
                     "would not apply again. Take a new dump. If those belong to another shard, "
                     "use --set-gtid-purged=COMMENTED and run the dump's SET GLOBAL yourself",
                     missing.Format());
  }
  if (may_be_split) added.RetainServersOf(known);
  if (added.empty()) return is_first;
  TL_ASSIGN_OR_RETURN(const std::string table,
                      FindNonemptyTable(session.thread(), internal_session));
  if (table.empty()) return true;
  return MakeError(kOverlappingGtids,
                   "@@GLOBAL.GTID_PURGED cannot be changed: a channel would skip {0} for existing "
                   "tables, such as {1}. If the dump replaces all rows of its source, or is of "
                   "another shard, first run SET GLOBAL gtid_purged = '+{0}'",
                   added.Format(), table);
}

}  // namespace

Status CheckDumpPosition(const GtidSet& dump_gtids, Session& session) {
  constexpr int kMaxAttemptCount = 20;
  constexpr Duration kLockTimeout = std::chrono::milliseconds(100);
  const GtidSet gtids = RemoveOwnGtids(dump_gtids, *session.thread().control().GetMap());
  if (gtids.empty() || session.variables().Get(**FindVariable("sql_log_bin")).GetUint() != 0) {
    return OkStatus();
  }
  // The session keeps the lock, because its tables have no rows for a while.
  const std::string lock_name = "twinleaf dump " + FormatUuid(*gtids.ListUuids().begin());
  for (int attempt = 0; attempt < kMaxAttemptCount; ++attempt) {
    TL_ASSIGN_OR_RETURN(const bool has_lock,
                        session.GetUserLocks().Acquire(lock_name, kLockTimeout));
    const StatusOr<bool> needs_lock = ComparePositions(gtids, session);
    if (has_lock && !needs_lock.ok()) session.GetUserLocks().Release(lock_name).IgnoreError();
    if (has_lock || !needs_lock.value_or(false)) return needs_lock.status();
  }
  return MakeError(
      kOverlappingGtids,
      "@@GLOBAL.GTID_PURGED cannot be changed: another connection loads a dump of this "
      "source with another position. Copy all databases of a source with one dump");
}

}  // namespace twinleaf::aggregator
