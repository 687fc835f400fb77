#ifndef TWINLEAF_DDL_MIGRATIONS_JOB_MIGRATION_H_
#define TWINLEAF_DDL_MIGRATIONS_JOB_MIGRATION_H_

#include "base/status.h"
#include "catalog/catalog.h"
#include "ddl/jobs/job.h"

// Jobs that were running when an earlier release stopped.
namespace twinleaf::ddl {

bool NeedsMigration(const Job& job);

// Stores `job`, which has not ended and belongs to `catalog`, in the current format. A load of
// 0.2.0 that has not committed is rolled back, as if its client had cancelled it.
Status MigrateJob(Job job, const catalog::Catalog& catalog, JobEditor& editor);

}  // namespace twinleaf::ddl

#endif  // TWINLEAF_DDL_MIGRATIONS_JOB_MIGRATION_H_
