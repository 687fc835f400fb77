#ifndef TWINLEAF_BINDER_STATEMENT_PROPERTIES_H_
#define TWINLEAF_BINDER_STATEMENT_PROPERTIES_H_

#include <cstdint>
#include <string>
#include <vector>

#include "catalog/table.h"
#include "types/parameter_type.h"

namespace twinleaf::binder {

// kLock is FOR UPDATE, and comes with kSelect.
enum class TableOperation : uint8_t { kSelect, kInsert, kUpdate, kDelete, kLock };

// A table or view that the user needs a privilege for. A view stands for the tables under it.
struct TableUse {
  bool operator==(const TableUse& other) const {
    return database == other.database && name == other.name && operation == other.operation;
  }

  std::string database;
  std::string name;
  TableOperation operation = TableOperation::kSelect;
  // The names under which a query or a write uses it, for LOCK TABLES. Empty for other statements.
  std::vector<std::string> aliases = {};
};

// A use that the definer of the view whose query has it needs the privilege for.
struct DefinerUse {
  bool operator==(const DefinerUse&) const = default;

  std::string view_database;
  std::string view_name;  // Empty outside of views, where the user needs the privilege.
  TableUse use;
};

// The most that the stored functions of a statement, and the routines that they call, can do.
enum class FunctionEffects : uint8_t { kNoCalls, kComputes, kReadsTables, kWritesTables };

// What the binder finds out about a statement, for privilege checks, locks and the plan cache.
struct StatementProperties {
  std::vector<TableUse> table_uses;           // Without virtual tables and what is under views.
  std::vector<TableUse> indirect_table_uses;  // The tables and views under views.
  // What catalog::View::sources lacks: FOR UPDATE in views, all reads of the grant tables, and the
  // tables of views with SQL SECURITY INVOKER.
  std::vector<DefinerUse> definer_uses;
  std::vector<ParameterType> parameter_types;  // For ParameterStage::kUntyped.
  std::vector<TableId> source_table_ids;  // One for each occurrence of a table, also as a target.
  bool is_cacheable = true;
  FunctionEffects function_effects = FunctionEffects::kNoCalls;
  bool has_locking_read = false;
  bool has_exclusive_read = false;  // FOR UPDATE
};

}  // namespace twinleaf::binder

#endif  // TWINLEAF_BINDER_STATEMENT_PROPERTIES_H_
