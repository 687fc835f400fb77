#ifndef TWINLEAF_DDL_BACKUP_RESTORE_REPORT_H_
#define TWINLEAF_DDL_BACKUP_RESTORE_REPORT_H_

#include <string>
#include <vector>

#include "base/status.h"
#include "ddl/backup/owned_job.h"

namespace twinleaf::ddl {

// Returns and logs a warning for each Defect of the restored `database` and of the foreign keys to
// it. A backup is a snapshot of only one database, so this also counts the orphans of each foreign
// key between it and another one. A nonzero `table_id` is the only table that was restored. Must be
// called on a fiber, after `job` has succeeded.
std::vector<Status> ReportRestoredConstraints(const std::string& database, TableId table_id,
                                              const OwnedJob& job);

}  // namespace twinleaf::ddl

#endif  // TWINLEAF_DDL_BACKUP_RESTORE_REPORT_H_
