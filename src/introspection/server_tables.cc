// The tables that describe the MySQL server and the session.

#include <utility>

#include "introspection/virtual_table.h"
#include "types/collation.h"

namespace twinleaf::introspection {
namespace {

template <SessionTable kTable>
void GenerateSessionRows(MetadataSource& source, RowWriter& writer) {
  writer.AddRows(source.session().ListRows(kTable));
}

void GenerateCharacterSets(MetadataSource& /*source*/, RowWriter& writer) {
  for (const CollationInfo& collation : GetAllCollations()) {
    if (!collation.is_default) continue;
    writer.AddRow({collation.character_set_name, collation.name, collation.character_set_name,
                   collation.max_bytes_per_character});
  }
}

void GenerateCollations(MetadataSource& /*source*/, RowWriter& writer) {
  for (const CollationInfo& collation : GetAllCollations()) {
    writer.AddRow({collation.name, collation.character_set_name, GetMysqlId(collation.id),
                   collation.is_default ? "Yes" : "", "Yes", 1,
                   collation.pads_with_spaces ? "PAD SPACE" : "NO PAD"});
  }
}

void GenerateCollationApplicability(MetadataSource& /*source*/, RowWriter& writer) {
  for (const CollationInfo& collation : GetAllCollations()) {
    writer.AddRow({collation.name, collation.character_set_name});
  }
}

// Clients look for this name to decide whether tables have transactions and foreign keys.
void GenerateEngines(MetadataSource& /*source*/, RowWriter& writer) {
  writer.AddRow({"InnoDB", "DEFAULT", "Twinleaf's sharded, replicated, transactional storage",
                 "YES", "NO", "YES"});
}

constexpr std::string_view kVariableColumns = "VARIABLE_NAME VARIABLE_VALUE";

constexpr VirtualTable kServerTables[] = {
    {"SESSION_VARIABLES", kVariableColumns, GenerateSessionRows<SessionTable::kSessionVariables>},
    {"GLOBAL_VARIABLES", kVariableColumns, GenerateSessionRows<SessionTable::kGlobalVariables>},
    {"SESSION_STATUS", kVariableColumns, GenerateSessionRows<SessionTable::kSessionStatus>},
    {"GLOBAL_STATUS", kVariableColumns, GenerateSessionRows<SessionTable::kGlobalStatus>},
    {"PROCESSLIST", "ID:int USER HOST DB COMMAND TIME:int STATE INFO",
     GenerateSessionRows<SessionTable::kProcessList>},
    {"STATEMENT_STATISTICS",
     "DB:name STATEMENT EXECUTIONS:int ERRORS:int TOTAL_ROWS:int MEAN_PARTITIONS:int "
     "TOTAL_MICROSECONDS:int MEAN_MICROSECONDS:int MAX_MICROSECONDS:int TOTAL_ROWS_READ:int "
     "ACCOUNT:name P50_MICROSECONDS:int P95_MICROSECONDS:int P99_MICROSECONDS:int FIRST_SEEN:time "
     "LAST_SEEN:time LONGEST_PHASE AGGREGATOR_QUEUE_MICROSECONDS:int PLANNING_MICROSECONDS:int "
     "AGGREGATOR_EXECUTION_MICROSECONDS:int NETWORK_MICROSECONDS:int LEAF_QUEUE_MICROSECONDS:int "
     "LEAF_EXECUTION_MICROSECONDS:int LOCK_WAIT_MICROSECONDS:int DISK_READ_MICROSECONDS:int "
     "LOG_SYNC_MICROSECONDS:int REPLICATION_MICROSECONDS:int CLUSTER_WAIT_MICROSECONDS:int "
     "CLIENT_WAIT_MICROSECONDS:int",
     GenerateSessionRows<SessionTable::kStatementStatistics>},
    {"EVENTS_STATEMENTS_SUMMARY_BY_DIGEST",
     "SCHEMA_NAME:name DIGEST DIGEST_TEXT COUNT_STAR:int SUM_TIMER_WAIT:int MIN_TIMER_WAIT:int "
     "AVG_TIMER_WAIT:int MAX_TIMER_WAIT:int SUM_LOCK_TIME:int SUM_ERRORS:int SUM_WARNINGS:int "
     "SUM_ROWS_AFFECTED:int SUM_ROWS_SENT:int SUM_ROWS_EXAMINED:int FIRST_SEEN:time LAST_SEEN:time "
     "QUANTILE_95:int QUANTILE_99:int QUANTILE_999:int SUM_CPU_TIME:int "
     "SUM_CREATED_TMP_DISK_TABLES:int SUM_CREATED_TMP_TABLES:int SUM_SORT_MERGE_PASSES:int "
     "SUM_SORT_ROWS:int SUM_NO_INDEX_USED:int",
     GenerateSessionRows<SessionTable::kDigestSummaries>},
    {"DEADLOCKS",
     "TIME:time TRX_ID:int OBJECT_SCHEMA:name OBJECT_NAME:name PARTITION_ID:int INDEX_NAME "
     "LOCK_MODE LOCK_DATA BLOCKING_TRX_IDS BLOCKING_LOCK_MODE OUTCOME THREAD_ID:int ACCOUNT:name "
     "STATEMENT",
     GenerateSessionRows<SessionTable::kDeadlocks>},
    {"FAN_OUT_STATEMENTS",
     "DB:name STATEMENT FAN_OUTS:int TOTAL_PARTITIONS:int CAUSE SUGGESTED_DDL",
     GenerateSessionRows<SessionTable::kFanOutStatements>},
    {"INNODB_TRX",
     "trx_id:int trx_state trx_started:time trx_requested_lock_id trx_wait_started:time "
     "trx_weight:int trx_mysql_thread_id:int trx_query trx_rows_locked:int trx_rows_modified:int "
     "trx_isolation_level trx_is_read_only:int",
     GenerateSessionRows<SessionTable::kTransactions>},
    {"DATA_LOCKS",
     "ENGINE ENGINE_LOCK_ID ENGINE_TRANSACTION_ID:int THREAD_ID:int OBJECT_SCHEMA:name "
     "OBJECT_NAME:name PARTITION_NAME INDEX_NAME LOCK_TYPE LOCK_MODE LOCK_STATUS LOCK_DATA",
     GenerateSessionRows<SessionTable::kDataLocks>},
    {"DATA_LOCK_WAITS",
     "ENGINE REQUESTING_ENGINE_LOCK_ID REQUESTING_ENGINE_TRANSACTION_ID:int "
     "REQUESTING_THREAD_ID:int BLOCKING_ENGINE_LOCK_ID BLOCKING_ENGINE_TRANSACTION_ID:int "
     "BLOCKING_THREAD_ID:int",
     GenerateSessionRows<SessionTable::kDataLockWaits>},
    {"INNODB_LOCK_WAITS",
     "wait_started:time wait_age_secs:int locked_table locked_table_schema:name "
     "locked_table_name:name locked_table_partition locked_index locked_type waiting_trx_id:int "
     "waiting_trx_started:time waiting_trx_rows_locked:int waiting_trx_rows_modified:int "
     "waiting_pid:int waiting_query waiting_lock_id waiting_lock_mode blocking_trx_id:int "
     "blocking_trx_started:time blocking_trx_rows_locked:int blocking_trx_rows_modified:int "
     "blocking_pid:int blocking_query blocking_lock_id blocking_lock_mode sql_kill_blocking_query "
     "sql_kill_blocking_connection",
     GenerateSessionRows<SessionTable::kLockWaitDetails>},
    {"CHARACTER_SETS", "CHARACTER_SET_NAME DEFAULT_COLLATE_NAME DESCRIPTION MAXLEN:int",
     GenerateCharacterSets},
    {"COLLATIONS",
     "COLLATION_NAME CHARACTER_SET_NAME ID:int IS_DEFAULT IS_COMPILED SORTLEN:int PAD_ATTRIBUTE",
     GenerateCollations},
    {"COLLATION_CHARACTER_SET_APPLICABILITY", "COLLATION_NAME CHARACTER_SET_NAME",
     GenerateCollationApplicability},
    {"ENGINES", "ENGINE SUPPORT COMMENT TRANSACTIONS XA SAVEPOINTS", GenerateEngines},
    {"PLUGINS", "PLUGIN_NAME PLUGIN_STATUS PLUGIN_TYPE PLUGIN_LIBRARY PLUGIN_LICENSE"},
};

}  // namespace

std::span<const VirtualTable> GetServerTables() { return kServerTables; }

}  // namespace twinleaf::introspection
