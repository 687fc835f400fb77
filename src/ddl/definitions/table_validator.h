#ifndef TWINLEAF_DDL_DEFINITIONS_TABLE_VALIDATOR_H_
#define TWINLEAF_DDL_DEFINITIONS_TABLE_VALIDATOR_H_

#include <absl/functional/function_ref.h>

#include <optional>
#include <string>
#include <vector>

#include "base/status.h"
#include "catalog/catalog.h"
#include "ddl/definitions/dependency_graph.h"

// The rules that span several elements of a definition, or a child and its parent. They read no
// rows. publication.h applies them to every job.
namespace twinleaf::ddl {

inline constexpr uint64_t kMaxKeySize = 3072;  // In bytes.

// A violated rule. The error is the one that MySQL has for it.
struct Defect {
  TableElement element;
  std::string name;  // Of the element.
  Status error;
  std::optional<catalog::ColumnId> column_id;  // Set if the element is a column.
};

// Returns the table that a foreign key names, or null.
using ParentFinder = absl::FunctionRef<catalog::TablePointer(const catalog::ForeignKey&)>;

// Returns the defects within `table`, and then those of ListReferenceDefects().
std::vector<Defect> ListDefects(const catalog::Table& table, ParentFinder find_parent);
// Returns the foreign keys of `child` whose parents are missing, with errors::kMissingParent, or do
// not match.
std::vector<Defect> ListReferenceDefects(const catalog::Table& child, ParentFinder find_parent);

// Returns the defects of a published `table` of `catalog`, without the elements of running jobs.
std::vector<Defect> ListDefects(const catalog::Table& table, const catalog::Catalog& catalog);

}  // namespace twinleaf::ddl

#endif  // TWINLEAF_DDL_DEFINITIONS_TABLE_VALIDATOR_H_
