#ifndef TWINLEAF_EXECUTION_MAINTENANCE_INDEX_RUNS_H_
#define TWINLEAF_EXECUTION_MAINTENANCE_INDEX_RUNS_H_

#include <cstdint>
#include <string>
#include <vector>

#include "access/data_session.h"
#include "access/sorted_run.h"
#include "catalog/table.h"
#include "execution/maintenance/schema_change.h"
#include "expression/evaluation_context.h"

// The data steps that build indexes from sorted runs while the table changes. Each must be called
// on a fiber, can be repeated, and advances `position` if it succeeds. See docs/internals/jobs.md.
//
// An *extract* is a compressed block with the new entries of consecutive rows. It is stored beside
// those rows and never replaced. So a repeated step makes the same runs, and the entries that the
// runs have for a row can be found after the row has changed.
namespace twinleaf::execution {

struct SortedIndexBuild {
  // Has the new indexes, which are its only ones that are not public, and the published version.
  catalog::TablePointer table;
  access::LoadId load_id = 0;
  catalog::StorageId extract_id = 0;
  // Has recorded the keys of all rows that were written since before the first extract.
  catalog::StorageId change_log_id = 0;
};

// Returns, for each partition, the argument of StoreRun() with the entries of the next rows.
StatusOr<std::vector<std::string>> MakeIndexRuns(access::DataClient& client,
                                                 const SortedIndexBuild& build,
                                                 expression::EvaluationHost& host,
                                                 TablePosition& position);

// Deletes the ingested entries of the next `max_row_count` rows in the change log. The indexes must
// be delete-only, and older versions must have been fenced.
Status DeleteChangedEntries(access::DataClient& client, const SortedIndexBuild& build,
                            uint32_t max_row_count, TablePosition& position);

}  // namespace twinleaf::execution

#endif  // TWINLEAF_EXECUTION_MAINTENANCE_INDEX_RUNS_H_
