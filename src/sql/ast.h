#ifndef TWINLEAF_SQL_AST_H_
#define TWINLEAF_SQL_AST_H_

#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <variant>
#include <vector>

#include "sql/ast_ddl.h"
#include "sql/ast_expression.h"
#include "sql/ast_query.h"

// Session and administration statements, and the union of all statements.
namespace twinleaf::sql {

struct Statement;

// Only comments. Text without even a comment is error 1065.
struct EmptyStatement {};

struct ExplainStatement {
  std::shared_ptr<const Statement> statement;  // SELECT, INSERT, UPDATE or DELETE.
  bool is_analyze = false;
  bool is_logical = false;  // FORMAT = LOGICAL
};

struct UseStatement {
  std::string database;
};

// DO expressions
struct DoStatement {
  ExpressionList expressions;
};

// PREPARE name FROM text, EXECUTE name USING variables, and DEALLOCATE PREPARE name.
struct PrepareStatement {
  enum class Kind : uint8_t { kPrepare, kExecute, kDeallocate };

  Kind kind = Kind::kPrepare;
  std::string name;          // Lower case.
  ExpressionList arguments;  // The text, or the user variables.
};

struct VariableAssignment {
  bool is_user_variable = false;
  VariableScope scope = VariableScope::kDefault;
  std::string name;  // Lower case.
  // kDefault for DEFAULT. For a system variable, a bare word such as ON is a string literal.
  ExpressionPointer value;
};

// SET NAMES and SET CHARACTER SET become assignments of character_set_client,
// character_set_results, character_set_connection and collation_connection.
struct SetStatement {
  std::vector<VariableAssignment> assignments;
};

enum class IsolationLevel : uint8_t {
  kReadUncommitted,
  kReadCommitted,
  kRepeatableRead,
  kSerializable,
};

struct SetTransactionStatement {
  VariableScope scope = VariableScope::kDefault;  // kDefault: only the next transaction.
  std::optional<IsolationLevel> isolation;
  std::optional<bool> is_read_only;
};

struct TransactionStatement {
  enum class Kind : uint8_t {
    kBegin,
    kCommit,
    kRollback,
    kSavepoint,
    kRollbackToSavepoint,
    kReleaseSavepoint,
  };

  Kind kind = Kind::kBegin;
  std::optional<bool> is_read_only;
  bool with_consistent_snapshot = false;
  bool and_chain = false;
  std::string savepoint;
};

struct LockTablesStatement {
  struct Lock {
    TableName table;
    std::string alias;
    bool is_write = false;
    bool is_local = false;  // READ LOCAL.
  };

  std::vector<Lock> locks;  // Empty for UNLOCK TABLES.
};

// LOCK INSTANCE FOR BACKUP and UNLOCK INSTANCE.
struct LockInstanceStatement {
  bool is_unlock = false;
};

struct ReplicationStatement {
  enum class Kind : uint8_t {
    kShowBinaryLogStatus,
    kShowBinaryLogs,
    kShowReplicaStatus,
    kChangeSource,
    kStartReplica,
    kStopReplica,
    kResetReplica,  // RESET REPLICA ALL
  };

  Kind kind = Kind::kShowBinaryLogStatus;
  std::optional<std::string> channel;
  // Of kChangeSource: each name, in lower case, with its value.
  std::vector<std::pair<std::string, std::string>> options;
};

struct KillStatement {
  bool is_query = false;  // KILL QUERY instead of KILL [CONNECTION].
  ExpressionPointer connection_id;
};

// FLUSH PRIVILEGES, TABLES, LOGS or STATUS. Nothing is cached that they would have to flush.
struct FlushStatement {
  std::optional<std::vector<TableName>> tables;  // Of FLUSH TABLES; empty for all.
  bool with_read_lock = false;
};

// ANALYZE TABLE, OPTIMIZE TABLE and CHECK TABLE.
struct TableMaintenanceStatement {
  std::string operation;  // "analyze", "optimize" or "check".
  std::vector<TableName> tables;
};

struct UserName {
  std::string name;
  std::string host = "%";
  bool is_current_user = false;
};

struct ShowStatement {
  enum class Kind : uint8_t {
    kDatabases,
    kTables,
    kTableStatus,
    kColumns,  // Also DESCRIBE.
    kIndexes,
    kCreateDatabase,
    kCreateTable,
    kCreateView,
    kTriggers,
    kEvents,
    kProcedureStatus,
    kFunctionStatus,
    kCreateProcedure,
    kCreateFunction,
    kCharacterSets,
    kCollations,
    kEngines,
    kPlugins,
    kVariables,
    kStatus,
    kProcessList,
    kWarnings,
    kErrors,
    kGrants,
    kLeaves,
    kAggregators,
    kPartitions,
    kSchemaJobs,
    // SHOW followed by other words, such as FAILOVER EVENTS: the information_schema table whose
    // name joins them with underscores, in `table.name`.
    kOther,
  };

  Kind kind = Kind::kDatabases;
  bool is_full = false;
  bool if_not_exists = false;  // Of SHOW CREATE DATABASE.
  VariableScope scope = VariableScope::kDefault;
  TableName table;  // Only `table.database` for the kinds that take a database.
  std::optional<UserName> user;
  std::vector<UserName> roles;  // Of SHOW GRANTS ... USING.
  std::optional<std::string> like;
  ExpressionPointer where;
  Limit limit;
};

// RETAIN CURRENT PASSWORD and DISCARD OLD PASSWORD.
enum class SecondaryPassword : uint8_t { kUnchanged, kRetainCurrent, kDiscard };

struct AccountStatement {
  enum class Kind : uint8_t {
    kCreateUser,
    kAlterUser,  // Also SET PASSWORD.
    kDropUser,
    kGrant,
    kRevoke,
  };
  struct Account {
    UserName user;
    std::optional<std::string> password;
    std::string plugin;  // IDENTIFIED WITH, in lower case.
    SecondaryPassword secondary_password = SecondaryPassword::kUnchanged;
  };

  Kind kind = Kind::kCreateUser;
  bool has_existence_condition = false;  // IF EXISTS or IF NOT EXISTS.
  std::vector<Account> accounts;
  std::optional<bool> requires_tls;              // REQUIRE SSL or REQUIRE NONE
  std::optional<bool> is_locked;                 // ACCOUNT LOCK or ACCOUNT UNLOCK
  std::optional<uint32_t> max_connection_count;  // WITH MAX_USER_CONNECTIONS
  // In upper case with single spaces, such as "SELECT", "CREATE USER", "GRANT OPTION" or "ALL".
  std::vector<std::string> privileges;
  TableName object;          // Either part can be "*". An empty database is the current one.
  std::string routine_type;  // "PROCEDURE" or "FUNCTION" if `object` is a routine.
  bool with_grant_option = false;
  bool revokes_all_objects = false;     // REVOKE ALL without ON: every grant of the accounts.
  std::vector<UserName> default_roles;  // Of CREATE USER, which also grants them.
};

// A role is a locked account, so CREATE ROLE and DROP ROLE are AccountStatements.
struct RoleStatement {
  enum class Kind : uint8_t { kGrant, kRevoke, kSetDefault, kSet, kReset /* SET ROLE DEFAULT */ };

  Kind kind = Kind::kGrant;
  std::vector<UserName> roles;
  std::vector<UserName> accounts;
  bool selects_other_roles = false;  // ALL, or ALL EXCEPT `roles`.
  bool with_admin_option = false;
  bool if_exists = false;
};

struct DropStoredProgramStatement {
  std::string type;  // "TRIGGER" or "EVENT".
  bool if_exists = false;
  TableName name;
};

struct CallStatement {
  TableName procedure;
  ExpressionList arguments;
};

// What SIGNAL sets and GET DIAGNOSTICS reads.
enum class DiagnosticsItem : uint8_t {
  kClassOrigin,
  kSubclassOrigin,
  kConstraintCatalog,
  kConstraintSchema,
  kConstraintName,
  kCatalogName,
  kSchemaName,
  kTableName,
  kColumnName,
  kCursorName,
  kMessageText,
  kErrorNumber,
  kSqlState,
  // These two describe the statement.
  kConditionCount,
  kRowCount,
};

// By DiagnosticsItem.
inline constexpr const char* kDiagnosticsItemNames[] = {
    "CLASS_ORIGIN",      "SUBCLASS_ORIGIN", "CONSTRAINT_CATALOG", "CONSTRAINT_SCHEMA",
    "CONSTRAINT_NAME",   "CATALOG_NAME",    "SCHEMA_NAME",        "TABLE_NAME",
    "COLUMN_NAME",       "CURSOR_NAME",     "MESSAGE_TEXT",       "MYSQL_ERRNO",
    "RETURNED_SQLSTATE", "NUMBER",          "ROW_COUNT"};

// SIGNAL and RESIGNAL.
struct SignalStatement {
  bool is_resignal = false;
  std::string sql_state;  // Empty if RESIGNAL names no condition.
  std::vector<DiagnosticsItem> items;
  ExpressionList values;  // One for each item.
};

struct GetDiagnosticsStatement {
  bool is_stacked = false;
  ExpressionPointer condition_number;  // Null if the items describe the statement.
  std::vector<DiagnosticsItem> items;
  ExpressionList targets;  // A variable for each item.
};

struct ClusterStatement {
  enum class Kind : uint8_t {
    kAddLeaf,
    kRemoveLeaf,
    kDetachLeaf,
    kAttachLeaf,
    kRemoveAggregator,  // With `nodes`.
    kRebalancePartitions,
    kMovePartition,  // With `partition_id` and one of `nodes`.
    kRestoreRedundancy,
    kSetAsMaster,    // AGGREGATOR SET AS MASTER
    kCheckReplicas,  // CHECK REPLICAS
    kFinalizeUpgrade,
    kReloadTls,          // ALTER INSTANCE RELOAD TLS
    kRotatePasswordKey,  // ALTER INSTANCE ROTATE PASSWORD KEY
    kShowLogArchive,
    kStartStandby,  // With `location`.
    kPromoteStandby,
    kShowStandbyStatus,
  };

  Kind kind = Kind::kRebalancePartitions;
  std::vector<std::string> nodes;  // Names, or addresses as "host:port".
  bool is_forced = false;          // A trailing FORCE.
  bool is_explain = false;         // A leading EXPLAIN.
  std::string location;
  uint64_t partition_id = 0;
};

struct Statement {
  std::variant<EmptyStatement, SelectStatement, InsertStatement, UpdateStatement, DeleteStatement,
               LoadDataStatement, ExplainStatement, DdlStatement, BackupStatement, ShowStatement,
               UseStatement, DoStatement, SetStatement, SetTransactionStatement,
               TransactionStatement, LockTablesStatement, LockInstanceStatement,
               ReplicationStatement, KillStatement, FlushStatement, TableMaintenanceStatement,
               AccountStatement, RoleStatement, DropStoredProgramStatement, ClusterStatement,
               CallStatement, SignalStatement, GetDiagnosticsStatement, PrepareStatement>
      node;
  uint32_t parameter_count = 0;
};

}  // namespace twinleaf::sql

#endif  // TWINLEAF_SQL_AST_H_
