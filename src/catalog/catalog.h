#ifndef TWINLEAF_CATALOG_CATALOG_H_
#define TWINLEAF_CATALOG_CATALOG_H_

#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/shared_text.h"
#include "base/status.h"
#include "catalog/table.h"
#include "topology/cluster_map.pb.h"

namespace twinleaf::catalog {

template <typename T>
using NameMap = std::map<std::string, T, std::less<>>;

struct View {
  std::string database;
  std::string name;
  // Empty if the columns take their names from the query.
  std::vector<std::string> column_names;
  // A SELECT statement, and the database against which its unqualified names resolve.
  SharedText query;
  std::string default_database;
  // The account that created the view. Empty in a view of format version 1 or 2.
  std::string creator_name;
  std::string creator_host;
  // The databases and names of the tables and views on which that account needs SELECT.
  std::vector<std::pair<std::string, std::string>> sources;
  // Of the literals and casts in `query`. A view of format version 1 or 2 has none, and uses the
  // connection collation of its reader.
  std::optional<Collation> collation;
  // Set in such a view until ddl/migrations/view_migration.h has rewritten `query`.
  bool has_unqualified_names = false;
  // Nonzero if it stands for a materialized view of this table, and so has no entry of its own.
  TableId materialized_table_id = 0;
  // Unset in a view from before cluster_version::kSafetyFixes. There CURRENT_USER() is the reader,
  // by whom the view may filter its rows.
  bool is_creator_current_user = false;
  // Set by RESTORE since that version. The creator need not exist unless the view has `sources`.
  bool is_restored = false;
  // SQL SECURITY INVOKER: its reader needs the privileges on `sources`, instead of its creator.
  // Since cluster_version::kPeakLoad.
  bool is_invoker = false;
};

class Routine;  // routine.h
using RoutinePointer = std::shared_ptr<const Routine>;

// Names of databases, tables and views are case-sensitive.
struct Database {
  std::string name;
  // The name of the default collation of new tables.
  std::string collation;
  // Filled by Catalog from the entries of the tables, views and routines.
  NameMap<TablePointer> tables;
  NameMap<View> views;
  NameMap<RoutinePointer> routines;  // By MakeRoutineId().
};

struct ForeignKeyReference {
  TablePointer child;
  const ForeignKey* foreign_key = nullptr;  // Owned by `child`.
};

// One version of all schemas. Immutable, so threads share it.
class Catalog {
 public:
  // Decodes `state`, and ignores entries of other kinds. Tables whose version is the same in
  // `previous`, which may be null, are shared with it instead of being decoded again. So are
  // the unchanged queries of views.
  static StatusOr<std::shared_ptr<const Catalog>> Decode(const topology::CatalogState& state,
                                                         const Catalog* previous = nullptr);

  // Returns a catalog with only `table`.
  static Catalog FromTable(const TablePointer& table);

  uint64_t version() const { return version_; }
  const NameMap<Database>& databases() const { return databases_; }
  const std::map<TableId, TablePointer>& tables() const { return tables_; }
  const NameMap<NameMap<TablePointer>>& temporary_tables() const { return temporary_tables_; }
  // The locks of all tables that have one.
  const std::vector<TableLock>& table_locks() const { return table_locks_; }

  // These return null if there is no such object.
  const Database* FindDatabase(std::string_view name) const;
  TablePointer FindTable(std::string_view database, std::string_view name) const;
  TablePointer FindPermanentTable(std::string_view database, std::string_view name) const;
  TablePointer FindTemporaryTable(std::string_view database, std::string_view name) const;
  TablePointer FindTable(TableId id) const;
  const View* FindView(std::string_view database, std::string_view name) const;
  RoutinePointer FindRoutine(bool is_function, std::string_view database,
                             std::string_view name) const;

  // Returns the table that `key` of `child` names, or null if that is missing or fails
  // ValidateReference(), as it can after a RESTORE. No row has a parent then.
  TablePointer FindParent(const Table& child, const ForeignKey& key) const;
  // Returns the foreign keys whose FindParent() is `parent`, ordered by the id of the child.
  std::span<const ForeignKeyReference> GetReferencingKeys(const Table& parent) const;

  // The lowest value that no TableId or StorageId has had.
  uint32_t next_id() const { return next_id_; }

  // These replace an existing table or view in a copy that only one session plans with. `table`
  // keeps its name, lock and foreign keys.
  void ReplaceTable(const TablePointer& table);
  void ReplaceView(const View& view);
  // In such a copy, hides any table or view with the name of `table`. Only the searches by name
  // find it.
  void AddTemporaryTable(const TablePointer& table) {
    temporary_tables_[table->database][table->name] = table;
  }

 private:
  Status AddTable(TablePointer table);

  uint64_t version_ = 0;
  uint32_t next_id_ = 1;
  NameMap<Database> databases_;
  std::map<TableId, TablePointer> tables_;
  NameMap<NameMap<TablePointer>> temporary_tables_;  // By database and name.
  std::vector<TableLock> table_locks_;
  std::map<TableId, std::vector<ForeignKeyReference>> referencing_keys_;
};

using CatalogPointer = std::shared_ptr<const Catalog>;

StatusOr<std::vector<TablePointer>> DecodeTablesWithMaterializedViews(
    const topology::CatalogState& state);

// Makes `state` never allocate its next `count` ids, which lost versions may have used.
void SkipIds(uint32_t count, topology::CatalogState& state);

// Builds one atomic change of a catalog version.
class CatalogEditor {
 public:
  explicit CatalogEditor(const Catalog& base);

  // Returns a new TableId or StorageId.
  uint32_t AllocateId();

  // Does not store the tables, views and routines of `database`.
  void PutDatabase(const Database& database);
  // The same change must delete those.
  void DeleteDatabase(std::string_view name);
  // The caller increments `table.version` when it changes an existing table.
  void PutTable(const Table& table);
  void DeleteTable(TableId id);
  // Ignores a materialized view, which PutTable() stores.
  void PutView(const View& view);
  void DeleteView(std::string_view database, std::string_view name);
  void PutRoutine(Routine routine);
  void DeleteRoutine(const Routine& routine);

  // The last call for a key wins.
  void PutEntry(const std::string& key, std::string value);
  void DeleteEntry(const std::string& key);

  const topology::CatalogChange& change() const { return change_; }

 private:
  topology::CatalogChange change_;
  uint32_t next_id_;
};

}  // namespace twinleaf::catalog

#endif  // TWINLEAF_CATALOG_CATALOG_H_
