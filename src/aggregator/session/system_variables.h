#ifndef TWINLEAF_AGGREGATOR_SESSION_SYSTEM_VARIABLES_H_
#define TWINLEAF_AGGREGATOR_SESSION_SYSTEM_VARIABLES_H_

#include <cstdint>
#include <map>
#include <optional>
#include <span>
#include <string>
#include <string_view>

#include "access/data_session.h"
#include "base/status.h"
#include "mysql/constants.h"
#include "planner/planner.h"
#include "sql/dialect.h"
#include "types/collation.h"
#include "types/time_zone.h"
#include "types/value.h"

namespace twinleaf::aggregator {

inline constexpr std::string_view kServerVersion = "8.0.36-Twinleaf";

// What the system variables mean for a session's statements.
struct SessionSettings {
  // Returns the server status flags of the protocol that follow from the settings.
  uint16_t GetStatusFlags() const {
    return (autocommit ? mysql::server_status::kAutocommit : 0) |
           (dialect.no_backslash_escapes ? mysql::server_status::kNoBackslashEscapes : 0);
  }

  sql::Dialect dialect;
  planner::PlanSettings plan;
  std::optional<Collation> result_collation = kDefaultCollation;
  // An assigned character_set_database, which is the default character set of LOAD DATA.
  std::optional<Collation> database_collation;
  TimeZone time_zone;
  access::Isolation isolation = access::Isolation::kReadCommitted;
  bool has_assigned_isolation = false;
  bool autocommit = true;
  bool is_read_only = false;
  bool is_client_latin1 = false;
  bool tracks_schema = true;
  bool tracks_state_change = false;
  uint16_t auto_increment_increment = 1;
  uint16_t auto_increment_offset = 1;
  bool allows_zero_dates = false;
  bool allows_zero_date_parts = false;
  bool allows_division_by_zero = false;
  bool generates_id_for_zero = true;
  bool checks_foreign_keys = true;
  bool refuses_unrestricted_writes = false;
  bool records_notes = true;
  // mysqldump --all-databases dumps nothing unless SHOW DATABASES lists `mysql`. Its assignment to
  // information_schema_stats_expiry sets this, because a proxy can hide the program's name.
  bool lists_mysql_database = false;
  bool logs_slow_queries = false;  // Only the global value counts.
  Duration long_query_time = std::chrono::seconds(10);
  WallTime timestamp;  // Replaces the time of each statement unless it is zero.
  uint64_t select_limit = UINT64_MAX;
  uint64_t group_concat_max_length = 1024;
  uint64_t max_execution_time_ms = 0;
  uint64_t max_recursion_depth = 1000;
  uint64_t max_procedure_recursion_depth = 0;
  uint64_t lock_wait_timeout_seconds = 50;
  uint64_t table_lock_timeout_seconds = 31536000;
  uint64_t idle_timeout_seconds = 28800;
  uint64_t write_timeout_seconds = 60;
  // Only the global values of the rest count.
  uint64_t binary_log_retention_seconds = 86400;
  uint8_t parallel_stream_count = 0;
  bool is_server_read_only = false;
  bool is_server_super_read_only = false;
};

struct VariableDefinition {
  enum class Type : uint8_t { kBoolean, kInteger, kDouble, kString };
  // Validates `*value`, which has the variable's type, makes it canonical and applies it.
  using Setter = Status (*)(Value* value, SessionSettings* settings);

  std::string_view name;
  Type type;
  std::string_view default_text;
  // Null for a read-only variable.
  Setter setter = nullptr;
  // Other values change results in a way that Twinleaf does not implement.
  bool accepts_only_default = false;
};

// Sorted by name.
std::span<const VariableDefinition> GetVariableDefinitions();

// `name` is in lower case. The error is 1193.
StatusOr<const VariableDefinition*> FindVariable(std::string_view name);

// Returns whether the variable `name` has no global value that new sessions could copy.
inline bool IsSessionOnly(std::string_view name) {
  return name == "timestamp" || name == "character_set_database" || name == "sql_log_bin";
}

// Returns whether the variable `name` can be set only for the whole cluster.
inline bool IsGlobalOnly(std::string_view name) {
  return name == "auto_global_indexes" || name == "binlog_expire_logs_seconds" ||
         name == "binlog_parallel_streams" || name == "gtid_purged" || name == "log_bin" ||
         name == "read_only" || name == "slow_query_log" || name == "super_read_only";
}

// Converts `*value` to the type of `variable`, as SET does.
Status ConvertVariableValue(const VariableDefinition& variable, Value* value);

// Returns `value` as SHOW VARIABLES prints it.
std::string FormatVariableValue(const VariableDefinition& variable, const Value& value);

// The system variables of a session, or the global ones that new sessions copy.
class SystemVariables {
 public:
  const SessionSettings& settings() const { return settings_; }

  Value Get(const VariableDefinition& variable) const;

  // Changes nothing if it fails.
  Status Set(const VariableDefinition& variable, Value value);
  Status Set(std::string_view name, Value value);

  // Does what SET NAMES does.
  Status SetConnectionCollation(Collation collation);
  // Adds the flag `mode` to sql_mode.
  Status AddSqlMode(std::string_view mode);
  void set_dialect(sql::Dialect dialect) { settings_.dialect = dialect; }
  // Makes character_set_database follow the current database again.
  void ClearDatabaseCharacterSet() { settings_.database_collation.reset(); }
  // Makes the isolation level count as the default, although it was set.
  void ClearIsolationAssignment() { settings_.has_assigned_isolation = false; }

  // Returns whether session_track_system_variables lists `variable`.
  bool IsTracked(const VariableDefinition& variable) const;

 private:
  SessionSettings settings_;
  std::map<const VariableDefinition*, Value> assigned_values_;
};

}  // namespace twinleaf::aggregator

#endif  // TWINLEAF_AGGREGATOR_SESSION_SYSTEM_VARIABLES_H_
