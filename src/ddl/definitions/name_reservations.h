#ifndef TWINLEAF_DDL_DEFINITIONS_NAME_RESERVATIONS_H_
#define TWINLEAF_DDL_DEFINITIONS_NAME_RESERVATIONS_H_

#include "base/status.h"
#include "ddl/definitions/publication.h"
#include "ddl/jobs/job.h"
#include "sql/ast_query.h"

namespace twinleaf::ddl {

// Admits the names that `job` gives, takes away or references. `job` has not started, its cutovers
// are marked, and `publication` is its result on `snapshot`. `replaced_job` may be null.
//
// Fails with errors::kLockWaitTimeout while another job has reserved one of these names, and with
// error 1050 if another table has one, or will get it from RESTORE TABLE. Otherwise sets
// `reserved_names` if the job replaces a table or a view.
Status ReserveNames(const CatalogSnapshot& snapshot, const Publication& publication,
                    const Job* replaced_job, Job& job);

// Fails with errors::kLockWaitTimeout while a job other than `replaced_job` has reserved `name`.
Status CheckUnreserved(const CatalogSnapshot& snapshot, const Job* replaced_job,
                       const sql::TableName& name);

}  // namespace twinleaf::ddl

#endif  // TWINLEAF_DDL_DEFINITIONS_NAME_RESERVATIONS_H_
