#include "aggregator/replication/dump_position.h"

#include <algorithm>
#include <chrono>
#include <map>
#include <set>
#include <string>
#include <utility>
#include <vector>

#include "aggregator/replication/binary_log.h"
#include "aggregator/replication/channel_store.h"
#include "base/errors.h"
#include "binlog/schema_statements.h"
#include "binlog/stream.h"
#include "catalog/entry_format.h"
#include "expression/user_lock_access.h"
#include "sql/formatter.h"

namespace twinleaf::aggregator {
namespace {

constexpr ErrorCode kOverlappingGtids{3546, "HY000"};
constexpr const char* kTablesBeforeDumpKey = "replication_tables_before_dump";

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

std::string QualifyName(const catalog::Table& table) {
  return sql::QuoteIdentifier(table.database) + "." + sql::QuoteIdentifier(table.name);
}

// Returns the name of one of `tables` that has a row, or an empty string.
StatusOr<std::string> FindNonemptyTable(const std::vector<catalog::TablePointer>& tables,
                                        InternalSession& session) {
  for (const catalog::TablePointer& table : tables) {
    std::string name = QualifyName(*table);
    TL_ASSIGN_OR_RETURN(const std::string result,
                        session.QueryText(fmt::format("SELECT 1 FROM {} LIMIT 1", name)));
    if (!result.empty()) return name;
  }
  return std::string();
}

std::vector<catalog::TablePointer> ListVisibleTables(const catalog::Catalog& catalog) {
  std::vector<catalog::TablePointer> tables;
  for (const auto& [id, table] : catalog.tables()) {
    if (binlog::FindVisibleTable(catalog, id, cluster_version::kSafetyFixes) != nullptr)
      tables.push_back(table);
  }
  return tables;
}

// The result is empty if there is no such entry.
StatusOr<TablesBeforeDump> ReadTablesBeforeDump(const SqlThread& thread) {
  const topology::ClusterMapPointer map = thread.control().GetMap();
  const auto& entries = map->state().catalog().entries();
  const auto entry = entries.find(kTablesBeforeDumpKey);
  if (entry == entries.end()) return TablesBeforeDump();
  return catalog::ParseEntry<TablesBeforeDump>(entry->second);
}

Status StoreTablesBeforeDump(const std::vector<catalog::TablePointer>& tables,
                             const GtidSet& skipped_gtids, SqlThread& thread) {
  if (thread.GetClusterVersion() < cluster_version::kSafetyFixes) return OkStatus();
  std::map<std::string, TablesBeforeDump::Database> databases;
  for (const catalog::TablePointer& table : tables)
    databases[table->database].add_table_ids(table->id);
  TablesBeforeDump entry;
  entry.set_skipped_gtids(skipped_gtids.Format());
  for (auto& [name, database] : databases) *entry.add_databases() = std::move(database);
  return thread.ChangeCatalog([&](const Metadata&, catalog::CatalogEditor& editor) {
    editor.PutEntry(kTablesBeforeDumpKey, catalog::SerializeEntry(entry));
    return OkStatus();
  });
}

// Removes the entry if `is_obsolete` accepts its skipped GTIDs.
Status DeleteTablesBeforeDump(SqlThread& thread,
                              absl::FunctionRef<bool(const GtidSet&)> is_obsolete) {
  TL_ASSIGN_OR_RETURN(const TablesBeforeDump entry, ReadTablesBeforeDump(thread));
  TL_ASSIGN_OR_RETURN(const GtidSet skipped_gtids, GtidSet::Parse(entry.skipped_gtids()));
  if (skipped_gtids.empty() || !is_obsolete(skipped_gtids)) return OkStatus();
  return thread.ChangeCatalog([](const Metadata&, catalog::CatalogEditor& editor) {
    editor.DeleteEntry(kTablesBeforeDumpKey);
    return OkStatus();
  });
}

// A dump either replaces each table that it covers, or has only rows. In the latter case, a row in
// one table shows that it covers the database. Returns null if no table of `database` remains.
StatusOr<catalog::TablePointer> FindUncoveredTable(const TablesBeforeDump::Database& database,
                                                   const catalog::Catalog& catalog,
                                                   InternalSession& session) {
  std::vector<catalog::TablePointer> tables;
  for (const TableId id : database.table_ids()) {
    if (catalog::TablePointer table = catalog.FindTable(id)) tables.push_back(std::move(table));
  }
  const bool has_replaced_table = std::ssize(tables) < database.table_ids_size();
  catalog::TablePointer empty_table;
  for (const catalog::TablePointer& table : tables) {
    TL_ASSIGN_OR_RETURN(const std::string name, FindNonemptyTable({table}, session));
    if (!name.empty() && !has_replaced_table) return nullptr;
    if (name.empty()) empty_table = table;
  }
  return empty_table;
}

// Returns whether the dump is safe only if no other dump of its source is loading.
StatusOr<bool> ComparePositions(const GtidSet& gtids, bool has_lock, Session& session) {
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
  const auto tables = ListVisibleTables(*session.thread().GetMetadata()->catalog);
  TL_ASSIGN_OR_RETURN(const std::string table, FindNonemptyTable(tables, internal_session));
  if (table.empty() && has_lock)
    TL_RETURN_IF_ERROR(StoreTablesBeforeDump(tables, added, session.thread()));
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
  if (gtids.empty()) return OkStatus();
  if (session.variables().Get(**FindVariable("sql_log_bin")).GetUint() != 0) {
    return DeleteTablesBeforeDump(session.thread(), [&](GtidSet skipped_gtids) {
      skipped_gtids.SubtractSet(gtids);
      return skipped_gtids.empty();
    });
  }
  // The session keeps the lock, because its tables have no rows for a while.
  const std::string lock_name = "twinleaf dump " + FormatUuid(*gtids.ListUuids().begin());
  for (int attempt = 0; attempt < kMaxAttemptCount; ++attempt) {
    TL_ASSIGN_OR_RETURN(const bool has_lock,
                        session.GetUserLocks().Acquire(lock_name, kLockTimeout));
    const StatusOr<bool> needs_lock = ComparePositions(gtids, has_lock, session);
    if (has_lock && !needs_lock.ok()) session.GetUserLocks().Release(lock_name).IgnoreError();
    if (has_lock || !needs_lock.value_or(false)) return needs_lock.status();
  }
  return MakeError(
      kOverlappingGtids,
      "@@GLOBAL.GTID_PURGED cannot be changed: another connection loads a dump of this "
      "source with another position. Copy all databases of a source with one dump");
}

Status CheckDumpCoversTables(Session& session) {
  SqlThread& thread = session.thread();
  TL_ASSIGN_OR_RETURN(const TablesBeforeDump entry, ReadTablesBeforeDump(thread));
  const catalog::CatalogPointer catalog = thread.GetMetadata()->catalog;
  InternalSession internal_session(&thread, session.identity());
  for (const TablesBeforeDump::Database& database : entry.databases()) {
    TL_ASSIGN_OR_RETURN(const catalog::TablePointer table,
                        FindUncoveredTable(database, *catalog, internal_session));
    if (table == nullptr) continue;
    return MakeError(
        kOverlappingGtids,
        "A channel would skip {0} for table {1}, which is older than the last dump and "
        "still empty. Copy all databases of the source with one dump. If the table "
        "lacks no rows, run SET GLOBAL gtid_purged = '+{0}'",
        entry.skipped_gtids(), QualifyName(*table));
  }
  return DeleteTablesBeforeDump(thread, [](const GtidSet&) { return true; });
}

}  // namespace twinleaf::aggregator
