#ifndef TWINLEAF_CATALOG_TABLE_H_
#define TWINLEAF_CATALOG_TABLE_H_

#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/errors.h"
#include "base/identifiers.h"
#include "base/status.h"
#include "base/time.h"
#include "catalog/materialized_view.h"
#include "catalog/table_lock.h"
#include "types/data_type.h"
#include "types/time_zone.h"

// Table definitions. A column is referred to by its position in Table::columns. Expressions are
// SQL text, which the planner binds.
namespace twinleaf::catalog {

// Names a column in stored rows. Unique within a table, small, and never reused, so that adding,
// dropping and reordering columns rewrites no rows.
using ColumnId = uint32_t;

// Bounds the memory that is indexed by ColumnId.
inline constexpr ColumnId kMaxColumnId = 65535;

// Compares the names of columns, indexes or constraints, which ignore case.
bool AreNamesEqual(std::string_view left, std::string_view right);
// Ignores only the case of ASCII letters. A table can have columns whose names differ only in
// the case of other letters, and this tells them apart.
bool AreNamesSpelledAlike(std::string_view left, std::string_view right);

// Names the key range of an index or a sequence in every partition. Unique in the cluster, nonzero,
// and never reused.
using StorageId = uint32_t;
// The exception: the ids from this one on belong to temporary tables, which no catalog lists.
inline constexpr StorageId kFirstTemporaryId = StorageId{1} << 31;

// The steps of an online schema change. Only kPublic elements are read. Writers add entries to, or
// enforce, an element from kWriteOnly on, and delete its entries from kDeleteOnly on.
enum class SchemaState : uint8_t { kPublic, kWriteOnly, kDeleteOnly };

// How a writer maintains a column that a schema change has hidden, with its generation expression.
enum class GenerationMode : uint8_t {
  kEveryWrite,
  // An update keeps the value, which a writer with the new definition may have assigned.
  kInsertion,
  // The expression is the column that replaces this one. A value that converts to that column's is
  // kept, and otherwise replaced by the nearest one.
  kInverse,
  // The same while writers with the old definition still convert this column: a write is refused
  // if they would get another value.
  kExactInverse,
};

// Rows hold the values of both kinds of generated columns. The kind decides only which definitions
// are valid.
enum class GeneratedKind : uint8_t { kNone, kVirtual, kStored };

// How the values of an AUTO_INCREMENT column are allocated. All but the first need cluster
// version 7.
enum class SequenceMode : uint8_t {
  kUnordered,  // From blocks that each aggregator caches. Also that of a hidden key.
  kOrdered,    // A value is above all that were acknowledged before its statement began.
  kChanging,   // During a change of the mode. It can be used beside either of the others.
};

struct Column {
  bool HasExpressionDefault() const {
    return default_expression && default_expression->starts_with('(');
  }
  bool IsGenerated() const { return generated_kind != GeneratedKind::kNone; }
  bool IsVirtual() const { return generated_kind == GeneratedKind::kVirtual; }
  // Returns whether the column holds the value of an expression in an index.
  bool IsIndexExpression() const { return is_hidden && IsGenerated(); }

  ColumnId id = 0;
  std::string name;
  DataType type;  // `type.nullable` is false for NOT NULL.
  // Not visible to SQL, such as the key of a table that was declared without one.
  bool is_hidden = false;
  // Nonzero for an AUTO_INCREMENT column and for a hidden key: the sequence of generated values.
  StorageId sequence_id = 0;
  // Versions that are in use together must not disagree on it, except by kChanging.
  SequenceMode sequence_mode = SequenceMode::kUnordered;
  // A literal of the column's type, a call of now() for CURRENT_TIMESTAMP, or any expression in
  // parentheses.
  std::optional<std::string> default_expression;
  std::optional<std::string> on_update_expression;
  std::optional<std::string> generation_expression;
  GenerationMode generation_mode = GenerationMode::kEveryWrite;
  // The value of the column in rows that were stored before it was added, in the format of
  // WriteValue(). Empty means NULL.
  std::string initial_value;
  std::string comment;
  // Such as "30 DAY": a row is deleted that long after the column's value. At most one column of
  // a table has it.
  std::string ttl_interval;
  // For a DATETIME or DATE: a row is deleted once it has expired with the value taken in each of
  // these time zones. Empty means UTC. Since cluster version 7.
  std::vector<std::string> ttl_time_zones;
  // A generated column always has the value of its `default_expression`, which is in parentheses.
  GeneratedKind generated_kind = GeneratedKind::kNone;
};

struct IndexColumn {
  uint32_t position = 0;
  // If nonzero, only this many leading characters (bytes of a binary string) are indexed.
  uint32_t prefix_length = 0;
  // Only reported by SHOW statements: entries are stored ascending and scanned in either direction.
  bool is_descending = false;
  // With a prefix of a text whose collation has expansions, the key has the first bytes of the
  // whole text's sort key, so that equal texts have equal keys. Never set in a unique index.
  bool truncates_sort_key = false;
};

// While a schema change replaces the primary key or the shard key, each definition has the indexes
// of the other one as shadows: their entries are encoded and routed as that definition does it.
struct ShadowLayout {
  // It is the other definition's primary index, so its entries are whole rows.
  bool stores_rows = false;
  // Of the other definition.
  std::vector<IndexColumn> primary_key;
  std::vector<uint32_t> shard_key;
  bool is_global = false;
};

struct Index {
  // A lookup index is a hidden global copy of another index. It tells which partitions have rows
  // with given values.
  bool IsLookup() const { return routing_part_count != 0; }
  std::string GetLookupName() const { return name + " lookup"; }
  // Returns whether the first columns are those at `positions`, in full.
  bool StartsWith(std::span<const uint32_t> positions) const;
  // Returns the number of columns before the first one with a prefix length, and 0 for a full-text
  // index.
  uint32_t CountWholeParts() const;
  // Returns whether a query may read ranges of the index.
  bool IsSearchable() const {
    return state == SchemaState::kPublic && !IsLookup() && !is_fulltext && !is_invisible;
  }

  StorageId id = 0;
  std::string name;
  std::vector<IndexColumn> columns;
  bool is_unique = false;
  // Entries are sharded by the index's columns instead of being stored with their rows. A unique
  // index of a sharded table must be global unless it contains the whole shard key.
  bool is_global = false;
  // Not visible to SQL, such as the global index that enforces a primary key which lacks a column
  // of the shard key. That index is named "PRIMARY" too.
  bool is_hidden = false;
  SchemaState state = SchemaState::kPublic;
  std::string comment;
  // A shadow is never kPublic. In a sharded table it is global, because its entries are not stored
  // with this definition's rows.
  std::optional<ShadowLayout> shadow;
  // Rows that FORCE or RESTORE has recovered repeat its unique key. Such an index is not kPublic.
  bool has_duplicates = false;
  // The definition has LOCAL, so nothing gives the index entries outside the partitions of its
  // rows.
  bool is_declared_local = false;
  // If nonzero, the index has a lookup index with this `routing_part_count`.
  uint32_t lookup_part_count = 0;
  // Nonzero only in a lookup index: the number of leading columns that shard its entries. An entry
  // with NULL in one of them is in the partition of its row, so that those share no partition.
  uint32_t routing_part_count = 0;
  // It has an entry for each word of its columns. It is never unique, and global only as a shadow.
  bool is_fulltext = false;
  // INVISIBLE: writers maintain it and constraints use it, but queries do not.
  bool is_invisible = false;
  // Of a full-text index: see fulltext::WordRules. Since cluster version 6.
  bool folds_dotted_i = false;
};

enum class ReferentialAction : uint8_t { kNoAction, kRestrict, kCascade, kSetNull };

struct Table;

// The parent is named, not identified, because it need not exist while foreign_key_checks is off.
struct ForeignKey {
  bool References(const Table& parent) const;

  std::string name;
  std::vector<uint32_t> columns;
  std::string parent_database;
  std::string parent_table;
  std::vector<std::string> parent_columns;
  ReferentialAction on_delete = ReferentialAction::kNoAction;
  ReferentialAction on_update = ReferentialAction::kNoAction;
  SchemaState state = SchemaState::kPublic;
};

// The name of a schema job's check that refuses rows which the old or the new definition stores,
// until the job ends.
inline constexpr std::string_view kTransitionCheckName = "schema change ";

struct CheckConstraint {
  std::string name;
  std::string expression;
  bool is_enforced = true;
  SchemaState state = SchemaState::kPublic;
};

// The settings of the session that started a schema change. Whoever computes a value or tests a
// condition for the change uses these, so the result does not depend on who writes a row.
struct ChangeSettings {
  TimeZone time_zone;
  WallTime statement_time;
  bool refuses_zero_dates = false;
  bool refuses_zero_date_parts = false;
  bool adjusts_invalid_values = false;  // As INSERT IGNORE does.
  // A BIT becomes a TEXT or BLOB with its bytes, not its digits. Since cluster version 6.
  bool copies_bytes_of_bits = false;
};

// What a version replaces, if that keeps it from being used beside the previous version. The job
// publishes it under the table lock, but a failure can release that lock before the job's fence. So
// statements complete the switch before they use the version; see ddl/jobs/cutover_completer.h.
enum class PendingCutover : uint8_t {
  kNone,
  kSequence,    // It concerns insertions.
  kPrimaryKey,  // It concerns all statements that lock rows, and can include a sequence.
};

struct Table {
  // Fails if an index has duplicates. The table can then only be read.
  Status CheckUniqueKeys() const;

  // Ignores case, and skips hidden columns.
  std::optional<uint32_t> FindColumn(std::string_view column_name) const;
  std::optional<uint32_t> FindColumnById(ColumnId column_id) const;
  // Ignores case, and skips hidden indexes. Returns null if there is none.
  const Index* FindIndex(std::string_view index_name) const;
  // Returns the public lookup index of `index`, or null.
  const Index* FindLookupIndex(const Index& index) const;
  // Returns the AUTO_INCREMENT column, which is never the hidden key.
  std::optional<uint32_t> FindAutoIncrementColumn() const;
  std::optional<uint32_t> FindTtlColumn() const;
  bool ReferencesItself() const;

  const Index& GetPrimaryIndex() const { return indexes.front(); }
  bool HasHiddenKey() const { return columns[GetPrimaryIndex().columns[0].position].is_hidden; }
  // All rows of all unsharded tables are in one partition: that of the empty shard key.
  bool IsUnsharded() const { return has_explicit_shard_key && shard_key.empty(); }
  // Returns whether different partitions have different rows.
  bool IsSharded() const { return !is_reference && !IsUnsharded(); }
  // Returns whether `index` has every column of the shard key, in full.
  bool ContainsShardKey(const Index& index) const;
  // Returns whether the first `part_count` columns of `index`, which is no lookup index, determine
  // the partition of an entry.
  bool IsRoutedByPrefix(const Index& index, size_t part_count) const;
  // Returns whether a search for the rows with one value of `key` reaches one partition.
  bool HasRoutedIndex(const ForeignKey& key) const;
  // Returns whether `index` is unique and rows with equal keys could be in different partitions.
  bool RequiresGlobalIndex(const Index& index) const {
    return index.is_unique && !ContainsShardKey(index);
  }
  // Returns the ids of all indexes, sequences and materialized views.
  std::vector<StorageId> GetStorageIds() const;

  TableId id = 0;
  // Starts at 1 and grows with each change of the definition. A change of a foreign key also
  // changes the version of its parent.
  uint64_t version = 1;
  std::string database;
  std::string name;
  // A reference table has a copy in every partition, no shard key and no global index.
  bool is_reference = false;
  std::vector<Column> columns;
  ColumnId next_column_id = 0;
  std::vector<uint32_t> shard_key;
  // Whether the definition had a SHARD KEY clause, or UNSHARDED.
  bool has_explicit_shard_key = false;
  // The first is the primary index, which is local and stores the rows.
  std::vector<Index> indexes;
  std::vector<ForeignKey> foreign_keys;
  std::vector<CheckConstraint> checks;
  std::vector<MaterializedView> materialized_views;
  // The AUTO_INCREMENT table option: no lower value is generated.
  uint64_t auto_increment_start = 1;
  // The name of the default collation of new columns.
  std::string collation;
  std::string comment;
  std::optional<TableLock> lock;
  PendingCutover pending_cutover = PendingCutover::kNone;
  // Set in the intermediate versions of a schema change.
  std::optional<ChangeSettings> change_settings;
  // Only one session sees the table.
  bool is_temporary = false;
  // The option ROW_FORMAT = DYNAMIC, on which only the result of CHECKSUM TABLE depends.
  bool has_dynamic_row_format = false;
  // No release before 0.4.1 has stored its generated values. See ddl/migrations/generated_values.h.
  bool has_current_generated_values = false;
};

using TablePointer = std::shared_ptr<const Table>;

// Fails with MySQL's error unless `parent` has the columns that `key` of `child` names, with
// compatible types and with a unique key on them.
Status ValidateReference(const Table& child, const ForeignKey& key, const Table& parent);

// The versioned format of a table in the catalog and in plan fragments.
std::string EncodeTable(const Table& table);
// Fails with errors::kCorruption unless `bytes` holds a table whose positions are all valid.
StatusOr<TablePointer> DecodeTable(std::string_view bytes);

}  // namespace twinleaf::catalog

#endif  // TWINLEAF_CATALOG_TABLE_H_
