#ifndef TWINLEAF_DDL_CONTEXT_H_
#define TWINLEAF_DDL_CONTEXT_H_

#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "access/data_session.h"
#include "archive/storage_options.h"
#include "base/cluster_version.h"
#include "base/status.h"
#include "execution/maintenance/schema_change.h"
#include "execution/sequences/sequence_cache.h"
#include "io/environment.h"
#include "io/fiber.h"
#include "planner/planner.h"
#include "rpc/transport.h"
#include "topology/control_client.h"
#include "types/time_zone.h"

namespace twinleaf::locking {
class BackgroundUse;
}  // namespace twinleaf::locking

namespace twinleaf::ddl {

class LoadStageClient;

// What one SQL thread lends to schema changes. None of the pointers is owned or null.
struct Resources {
  io::Environment environment;
  access::DataClient* data_client = nullptr;
  topology::ControlClient* control_client = nullptr;
  execution::SequenceCache* sequences = nullptr;
  archive::StorageOptions storage;
  rpc::Transport* transport = nullptr;
  LoadStageClient* load_stages = nullptr;
  // Optional. Returns the catalog of the current map, so that it is not decoded once more.
  std::function<catalog::CatalogPointer()> get_catalog;
  // Optional. Returns whether a session of any aggregator has or awaits a lock such as LOCK TABLES.
  std::function<bool()> has_session_locks;
  // Optional. Regularly gets the lag in microseconds on the master of a standby, and otherwise
  // zero.
  std::function<void(uint64_t)> report_standby_lag;
  // Returns whether read_only is on, which forbids background changes too. Required on a thread
  // that runs jobs.
  std::function<bool()> is_read_only;
  // Returns what the expiration of a table's rows uses, as a statement of this thread. Required on
  // a thread that runs jobs.
  std::function<std::unique_ptr<locking::BackgroundUse>(const catalog::Table&)> register_expiration;
  // Return whether the load of a dump pauses that expiration, by a lock that this thread knows, or
  // that only other nodes know. The second needs a fiber. Required on a thread that runs jobs.
  std::function<bool(const catalog::Table&)> is_expiration_paused;
  std::function<bool(const catalog::Table&)> has_remote_expiration_pause;
  // Changes the accounts of `source` that would gain privileges beside those of `standby`. Required
  // on a thread that runs jobs.
  std::function<Status(const topology::CatalogState& standby, topology::CatalogState& source)>
      restrict_source_accounts;
  // Optional. Returns that variable as of the current map.
  std::function<bool()> has_auto_global_indexes;
  // SchemaService sets it. See AccessStorage().
  io::FiberGroup* storage_fibers = nullptr;
};

// The locks of GET_LOCK() that a connection holds.
struct HeldUserLocks {
  uint32_t connection_id = 0;
  std::vector<std::string> names;
};

// Identifies a statement that several sessions may run, such as two appliers of one replication
// channel. They share its jobs, so that it takes effect once.
struct SharedStatement {
  std::string id;
  // The statements of one source run in order. The jobs of its last statement are never deleted,
  // because they may be the only record that the statement has taken effect.
  std::string source;
  // Fails if another session has completed the statement, whose jobs may have been deleted since.
  std::function<Status()> check_incomplete;
  // Whether the source has copied the table of an ALTER TABLE, if its log shows that.
  std::optional<bool> copies_table;
  // If the source has used its zone SYSTEM: binlog::SystemTimeZone::ListRepeatedPeriodBounds().
  std::vector<int64_t> repeated_period_bounds;
};

// The state of the client's session that a schema change depends on.
struct SessionContext {
  std::string database;  // Empty if none is selected.
  bool foreign_key_checks = true;
  bool allow_zero_dates = false;
  bool allow_zero_date_parts = false;
  bool generates_id_for_zero = true;
  TimeZone time_zone;
  WallTime timestamp;  // Replaces the time of the statement in defaults, unless it is zero.
  // For the query of a view.
  planner::PlanSettings plan_settings;
  planner::VirtualTableFinder find_virtual_table = nullptr;
  const planner::TableVisibility* visibility = nullptr;
  std::string account_name;
  std::string account_host;
  ClusterVersion active_version = cluster_version::kBaseline;
  // Optional. Fails unless the user may read a table. Readers of a view need no privilege on its
  // tables, so its creator does.
  std::function<Status(const sql::TableName&)> check_select_privilege;
  // Optional. Returns the next AUTO_INCREMENT value of a table, so that raising it blocks no write.
  std::function<StatusOr<execution::AutoIncrementValue>(const catalog::Table&)>
      read_auto_increment_value;
  // Optional. Waits until no table lock of another session covers one of the tables, which a job is
  // about to give new versions. No such lock is then granted until the statement has ended.
  std::function<Status(std::span<const TableId>)> admit_changed_tables;
  HeldUserLocks user_locks;
  // Optional. Polled while the statement waits. An error cancels the change if it can still be
  // rolled back, and then becomes the statement's result.
  std::function<Status()> check_interrupt;
  const SharedStatement* shared_statement = nullptr;
  bool omits_binary_log = false;
  std::string sql_mode;  // For a new routine.
  // The catalog entries that BACKUP ... WITH ACCOUNTS stores.
  std::map<std::string, std::string> account_entries;
};

struct StatementResult {
  uint64_t affected_rows = 0;
  // For SHOW WARNINGS, such as error 1050 of CREATE TABLE IF NOT EXISTS.
  std::vector<Status> notes;
  std::vector<Status> warnings;
  bool has_created_routine = false;
  // The catalog entries that RESTORE ... WITH ACCOUNTS has read.
  std::map<std::string, std::string> account_entries;
};

}  // namespace twinleaf::ddl

#endif  // TWINLEAF_DDL_CONTEXT_H_
