#ifndef TWINLEAF_DDL_DEFINITIONS_TRANSITION_H_
#define TWINLEAF_DDL_DEFINITIONS_TRANSITION_H_

#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "base/status.h"
#include "catalog/table.h"
#include "ddl/definitions/change_builder.h"

// Plans the versions through which a table gets from one definition to another, such that any two
// consecutive versions can be in use at once.
namespace twinleaf::ddl {

// A condition on the old definition's columns that every row must meet for the new definition to
// hold. It is enforced as a temporary CHECK.
struct RowCondition {
  std::string name;
  std::string expression;
  Status failure;
};

// Replaces NULL and 0 in a converted column that becomes AUTO_INCREMENT.
struct RowNumbering {
  catalog::ColumnId column_id = 0;
  // That of the new column, because writers of both definitions generate values at the same time.
  catalog::StorageId sequence_id = 0;
  // If set, the numbers start above this and all stored values, and no write may exceed it: writers
  // cannot see which numbers are taken.
  std::optional<uint64_t> max_explicit_value;
};

// Columns and indexes with the same id in both definitions keep their stored data.
struct TableTransition {
  catalog::TablePointer old_table;
  catalog::Table new_table;
  // For each new column whose values are converted from an old column, the id of that column.
  std::map<catalog::ColumnId, catalog::ColumnId> converted_columns;
  // The new columns whose defaults, sequence values or generated values are computed for each row.
  // A generated column that replaces an old column is in `converted_columns` too.
  std::set<catalog::ColumnId> computed_columns;
  std::optional<RowNumbering> numbering;
  std::vector<RowCondition> conditions;
  // If it is an error, the job fails with it before any change unless the table is empty.
  Status failure_unless_empty;
  // Set if a new sequence replaces that of the AUTO_INCREMENT column, and may start below it.
  bool restarts_sequence = false;
  // See catalog::ChangeSettings. Needs cluster_version::kSafetyFixes.
  bool adjusts_invalid_values = false;
  // The names of the constraints that only the new definition has.
  std::set<std::string> added_foreign_keys;
  std::set<std::string> added_checks;
  // Other tables whose definitions change when the new definition becomes public.
  std::vector<catalog::Table> dependent_tables;
};

// Returns whether values of `old_type` are stored, and keyed, as those of `new_type` are. If so and
// `new_type` has fewer values, adds the condition on the column `name` that excludes the others.
bool CanChangeInPlace(const std::string& name, const DataType& old_type, const DataType& new_type,
                      std::vector<RowCondition>& conditions);

// Adds the steps of `transition` to the builder's job. If the primary index is new, all others must
// be too, and the new definition must have a value for each column of the old keys.
Status PlanTransition(const TableTransition& transition, ChangeBuilder& builder);

// The same for any new definition that shares no storage with the old one. It copies nothing, so
// the job fails with `failure` if the table has a row.
void PlanReplacement(const TableTransition& transition, const Status& failure,
                     ChangeBuilder& builder);

}  // namespace twinleaf::ddl

#endif  // TWINLEAF_DDL_DEFINITIONS_TRANSITION_H_
