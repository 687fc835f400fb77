#ifndef TWINLEAF_SQL_AST_DDL_H_
#define TWINLEAF_SQL_AST_DDL_H_

#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <utility>
#include <variant>
#include <vector>

#include "sql/ast_expression.h"
#include "sql/ast_query.h"

// Statements that change the schema.
namespace twinleaf::sql {

// Keys and checks that are written in a column's definition become elements of the table.
struct ColumnDefinition {
  std::string name;
  TypeName type;
  std::optional<bool> is_nullable;
  ExpressionPointer default_value;
  ExpressionPointer on_update;  // A call of now().
  bool is_auto_increment = false;
  std::string comment;
  bool is_default_parenthesized = false;
  ExpressionPointer generation;  // GENERATED ALWAYS AS.
  bool is_stored = false;
};

struct KeyPart {
  std::string column;
  uint32_t prefix_length = 0;
  bool is_descending = false;
  ExpressionPointer expression;  // Replaces `column`.
};

struct IndexDefinition {
  enum class Kind : uint8_t { kPrimary, kUnique, kPlain, kFulltext };

  Kind kind = Kind::kPlain;
  std::string name;
  std::vector<KeyPart> parts;
  bool is_global = false;
  std::string comment;
  bool is_local = false;  // Excludes `is_global`.
  bool is_invisible = false;
};

enum class ReferentialAction : uint8_t { kNoAction, kRestrict, kCascade, kSetNull };

struct ForeignKeyDefinition {
  std::string name;
  std::string index_name;
  std::vector<std::string> columns;
  TableName parent;
  std::vector<std::string> parent_columns;
  ReferentialAction on_delete = ReferentialAction::kNoAction;
  ReferentialAction on_update = ReferentialAction::kNoAction;
};

struct CheckDefinition {
  std::string name;
  ExpressionPointer condition;
  bool is_enforced = true;
};

struct TableElements {
  std::vector<ColumnDefinition> columns;
  std::vector<IndexDefinition> indexes;
  std::vector<ForeignKeyDefinition> foreign_keys;
  std::vector<CheckDefinition> checks;
};

// Both are in lower case.
struct CharacterSetOptions {
  std::string character_set;
  std::string collation;
};

struct TtlOption {
  std::string column;
  std::string interval;                 // Such as "30 DAY". Empty for REMOVE TTL.
  std::vector<std::string> time_zones;  // Of AT TIME ZONE.
};

// Options that only tune MySQL's storage, such as MAX_ROWS, are dropped.
struct TableOptions {
  CharacterSetOptions text;
  std::optional<uint64_t> auto_increment;
  std::optional<bool> has_ordered_ids;  // AUTO_INCREMENT_MODE
  std::optional<std::string> comment;
  std::optional<TtlOption> ttl;
  bool is_unsharded = false;
  std::optional<bool> has_dynamic_row_format;  // Set by any ROW_FORMAT.
  // Clauses that concern only MySQL's files. FORCE, ENGINE and KEY_BLOCK_SIZE rebuild them.
  bool has_storage_option = false;
  bool requests_rebuild = false;
};

struct CreateDatabase {
  std::string name;
  bool if_not_exists = false;
  CharacterSetOptions text;
};

struct AlterDatabase {
  std::string name;  // Empty means the current database.
  CharacterSetOptions text;
};

struct DropDatabase {
  std::string name;
  bool if_exists = false;
};

struct CreateTable {
  TableName table;
  bool if_not_exists = false;
  bool is_reference = false;
  TableElements elements;
  std::vector<std::string> shard_key;
  TableOptions options;
  std::optional<TableName> like;
  QueryPointer query;  // Of CREATE TABLE ... SELECT.
  bool is_temporary = false;
};

// DROP TABLE and DROP VIEW.
struct DropTables {
  std::vector<TableName> tables;
  bool if_exists = false;
  bool is_view = false;
  bool is_materialized = false;
  bool is_temporary = false;
};

struct TruncateTable {
  TableName table;
};

struct RenameTables {
  std::vector<std::pair<TableName, TableName>> renames;  // Old and new name, applied in order.
};

// One clause of ALTER TABLE other than an added index or constraint.
struct AlterAction {
  enum class Kind : uint8_t {
    kAddColumn,       // `column`, `is_first`, `after`.
    kChangeColumn,    // CHANGE and MODIFY: `name`, `column`, `is_first`, `after`.
    kRenameColumn,    // `name`, `new_name`.
    kSetDefault,      // `name`, `column.default_value`, which is null for DROP DEFAULT.
    kDropColumn,      // `name`.
    kDropIndex,       // `name`, which is PRIMARY for DROP PRIMARY KEY.
    kRenameIndex,     // `name`, `new_name`.
    kDropForeignKey,  // `name`.
    kDropCheck,       // `name`.
    kDropConstraint,  // `name`.
    kShowIndex,       // ALTER INDEX `name` VISIBLE.
    kHideIndex,       // ALTER INDEX `name` INVISIBLE.
  };

  Kind kind = Kind::kAddColumn;
  std::string name;
  std::string new_name;
  ColumnDefinition column;
  bool is_first = false;
  std::string after;
};

// Also CREATE INDEX and DROP INDEX.
struct AlterTable {
  // What the LOCK clause keeps other sessions from: nothing, writes, or reads and writes.
  enum class Lock : uint8_t { kNone, kShared, kExclusive };
  enum class Algorithm : uint8_t { kDefault, kInstant, kCopy };

  TableName table;
  std::vector<AlterAction> actions;
  TableElements added;  // Indexes and constraints; added columns are in `actions`.
  TableOptions options;
  bool converts_text = false;  // CONVERT TO CHARACTER SET, given in `options.text`.
  std::optional<TableName> new_name;
  Lock lock = Lock::kNone;
  Algorithm algorithm = Algorithm::kDefault;  // Also for INPLACE.
  std::vector<std::string> shard_key;         // Of ADD SHARD KEY.
  // Set only by ANALYZE TABLE: new values of catalog::Index::lookup_part_count, by index id.
  std::optional<std::map<uint32_t, uint32_t>> lookup_part_counts;
};

// Also ALTER VIEW.
struct CreateView {
  TableName view;
  bool or_replace = false;
  bool must_exist = false;
  bool is_materialized = false;
  bool if_not_exists = false;
  std::vector<std::string> columns;
  QueryPointer query;
  std::string definer_name;        // Empty for the current user.
  std::string definer_host;        // Both are empty without DEFINER.
  std::optional<bool> is_invoker;  // Unset without SQL SECURITY.
};

struct Program;  // ast_program.h

struct RoutineName : TableName {
  bool is_function = false;
};

// Each is unset without its clause.
struct RoutineCharacteristics {
  std::optional<std::string> comment;
  std::optional<std::string> data_access;  // Such as "READS SQL DATA".
  std::optional<bool> is_deterministic;
  std::optional<bool> is_invoker;
};

// CREATE PROCEDURE and CREATE FUNCTION.
struct CreateRoutine {
  RoutineName routine;
  bool if_not_exists = false;
  std::string definer_name;  // Empty for the current user.
  std::string definer_host;
  RoutineCharacteristics characteristics;
  // As written, but without the delimiters of versioned comments.
  std::string parameter_list;
  std::string body;
  std::shared_ptr<const Program> program;
};

struct AlterRoutine {
  RoutineName routine;
  RoutineCharacteristics characteristics;
};

struct DropRoutine {
  RoutineName routine;
  bool if_exists = false;
};

// CANCEL SCHEMA JOB id
struct CancelSchemaJob {
  uint64_t job_id = 0;
};

struct DdlStatement {
  std::variant<CreateDatabase, AlterDatabase, DropDatabase, CreateTable, DropTables, TruncateTable,
               RenameTables, AlterTable, CreateView, CreateRoutine, AlterRoutine, DropRoutine,
               CancelSchemaJob>
      command;
};

// BACKUP DATABASE database TO 'name' [WITH ACCOUNTS]
// RESTORE DATABASE database FROM 'name' [UNTIL {'datetime' | LATEST}] [WITH ACCOUNTS]
// RESTORE TABLE [database.]table [AS new_table] FROM 'name' [UNTIL {'datetime' | LATEST}]
struct BackupStatement {
  bool is_restore = false;
  std::string database;
  std::string name;
  std::optional<std::string> table;
  std::string new_table;             // Without AS, it equals `table`.
  bool replays_log = false;          // It has an UNTIL clause.
  std::optional<std::string> until;  // Nothing for LATEST.
  bool has_accounts = false;
};

}  // namespace twinleaf::sql

#endif  // TWINLEAF_SQL_AST_DDL_H_
