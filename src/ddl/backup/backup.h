#ifndef TWINLEAF_DDL_BACKUP_BACKUP_H_
#define TWINLEAF_DDL_BACKUP_BACKUP_H_

#include <cstdint>
#include <string>

#include "base/status.h"
#include "ddl/backup/backup_files.h"
#include "ddl/backup/owned_job.h"
#include "ddl/backup/task_service.h"
#include "sql/ast_ddl.h"

// Both functions start and finish `job`, run on a fiber, and return the number of rows. See
// journal/design/backup.md.
namespace twinleaf::ddl {

// Copies each partition of the database while the leaves log which rows change, and then reads
// those rows in one snapshot. So the backup holds the state of that snapshot, and a failure repeats
// only a small part of the work. The tables cannot be altered meanwhile.
StatusOr<StatementResult> BackUpDatabase(const sql::BackupStatement& statement,
                                         const BackupFiles& files, OwnedJob& job,
                                         TaskService& task_service);

// Verifies every file, loads the rows into a hidden database or table, and then publishes that
// under its name, which must be free. No constraint keeps a row from being restored: those that do
// not hold are warnings of the result.
StatusOr<StatementResult> RestoreDatabase(const sql::BackupStatement& statement,
                                          const BackupFiles& files, OwnedJob& job,
                                          TaskService& task_service);

// Returns the context of the tasks that back up or restore `database`, without the fields of a job.
TaskContext MakeTaskContext(const BackupFiles& files, const catalog::Database& database);

}  // namespace twinleaf::ddl

#endif  // TWINLEAF_DDL_BACKUP_BACKUP_H_
