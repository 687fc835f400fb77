#ifndef TWINLEAF_DDL_DEFINITIONS_REVALIDATION_H_
#define TWINLEAF_DDL_DEFINITIONS_REVALIDATION_H_

#include <cstddef>
#include <set>
#include <string>
#include <utility>
#include <vector>

#include "catalog/catalog.h"
#include "ddl/definitions/transition.h"

namespace twinleaf::ddl {

// The tests of stored rows that follow from the dependents of a transition's converted columns. The
// indexes of those columns are built again, which tests their uniqueness.
struct Revalidation {
  // Of the new definition's enforced checks that are added, or that read a converted column.
  std::set<size_t> check_indexes;
  // Where only one side of a kept foreign key is converted, each value must equal its old one. The
  // conditions name the hidden columns of the job.
  std::vector<RowCondition> key_conditions;
  // The kept foreign keys for which each child is compared with its parent instead. See
  // execution::ParentLink::ComparesValues().
  std::set<std::string> foreign_key_names;
  // The same for the keys that reference the table, with the ids of their tables.
  std::set<std::pair<TableId, std::string>> referencing_keys;
};

// `catalog` has the old definition. As in MySQL, foreign keys are tested only with
// `checks_foreign_keys`.
Revalidation PlanRevalidation(const TableTransition& transition, const catalog::Catalog& catalog,
                              bool checks_foreign_keys);

}  // namespace twinleaf::ddl

#endif  // TWINLEAF_DDL_DEFINITIONS_REVALIDATION_H_
