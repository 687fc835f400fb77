#ifndef TWINLEAF_DDL_JOBS_SORTED_INDEX_BUILD_H_
#define TWINLEAF_DDL_JOBS_SORTED_INDEX_BUILD_H_

#include <absl/functional/function_ref.h>

#include "catalog/table.h"
#include "ddl/context.h"
#include "ddl/definitions/change_builder.h"
#include "ddl/jobs/job.pb.h"
#include "execution/maintenance/index_runs.h"

// Builds the new indexes of a large table from sorted runs, and only the entries of concurrently
// changed rows in transactions. See docs/internals/jobs.md.
namespace twinleaf::ddl {

// Returns whether sorted runs are faster for `table`, judging by some of its partitions. Must be
// called on a fiber.
bool IsTableLarge(access::DataClient& client, const catalog::Table& table);

// Converts the builder's planned job to a sorted build, if it builds indexes of a large `table` and
// rewrites no rows.
void PlanSortedIndexBuild(const catalog::Table& table, ChangeBuilder& builder);

// Makes a job whose current task is MERGE_RUNS build its indexes in transactions instead.
void AbandonSortedIndexBuild(Job& job);

// Fails if FORCE has discarded writes since the job's change log started.
Status CheckSortedIndexBuild(const Job& job, const topology::ClusterState& state);

// `table` is the published version.
StatusOr<execution::SortedIndexBuild> DecodeSortedIndexBuild(const RowTask& task,
                                                             const catalog::Table& table);

// One batch of SORT_INDEX_ENTRIES. Must be called on a fiber.
Status SortIndexEntries(const Resources& resources, const execution::SortedIndexBuild& build,
                        expression::EvaluationHost& host, execution::TablePosition& position);

}  // namespace twinleaf::ddl

#endif  // TWINLEAF_DDL_JOBS_SORTED_INDEX_BUILD_H_
