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
  bool operator==(const TableUse&) const = default;

  std::string database;
  std::string name;
  TableOperation operation = TableOperation::kSelect;
};

// What the binder finds out about a statement, for privilege checks, locks and the plan cache.
struct StatementProperties {
  std::vector<TableUse> table_uses;            // Without virtual tables and what is under views.
  std::vector<TableUse> indirect_table_uses;   // The tables and views under views.
  std::vector<ParameterType> parameter_types;  // For ParameterStage::kUntyped.
  std::vector<TableId> source_table_ids;  // One for each occurrence of a table, also as a target.
  bool is_cacheable = true;
  bool has_locking_read = false;
  bool has_exclusive_read = false;  // FOR UPDATE
};

}  // namespace twinleaf::binder

#endif  // TWINLEAF_BINDER_STATEMENT_PROPERTIES_H_
