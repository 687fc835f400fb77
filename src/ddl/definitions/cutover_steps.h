#ifndef TWINLEAF_DDL_DEFINITIONS_CUTOVER_STEPS_H_
#define TWINLEAF_DDL_DEFINITIONS_CUTOVER_STEPS_H_

#include "base/status.h"
#include "catalog/catalog.h"
#include "ddl/jobs/job.pb.h"

// Two versions of the catalog may be in use together only if they agree on the rows, columns and
// queries behind each name, and on the children that the writers of each parent check. A step that
// breaks this rule is a cutover: no statement uses its definitions until the older ones are fenced.
namespace twinleaf::ddl {

// Compares each step of `job`, which has not started, with the version before it, and sets
// `is_replaced`, `has_new_parent` and `has_new_child` of its tables. `base` precedes the first
// step.
Status MarkCutovers(const catalog::Catalog& base, Job& job);

// Precedes a cutover of existing tables or views with a reversible step, which
// waits for the open writers and for all partitions while the former definitions stay in use.
// Otherwise statements would wait for those. Needs cluster_version::kSafetyFixes. `editor`
// allocates the id of the table lock. Returns whether it has added a step. The renaming that ends
// an ALTER TABLE gets such a step too, which cannot be reversed.
bool AddDrainStep(const catalog::Catalog& base, catalog::CatalogEditor& editor, Job& job);

// Returns whether a name has passed from one column to another between two versions of a table.
bool HasReassignedColumnName(const catalog::Table& earlier, const catalog::Table& later);

// While a primary key is replaced, the earlier version writes the rows of the later one too.
bool HaveSameRows(const catalog::Table& earlier, const catalog::Table& later);

}  // namespace twinleaf::ddl

#endif  // TWINLEAF_DDL_DEFINITIONS_CUTOVER_STEPS_H_
