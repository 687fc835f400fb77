#ifndef TWINLEAF_DDL_BACKUP_TASK_ATTEMPT_H_
#define TWINLEAF_DDL_BACKUP_TASK_ATTEMPT_H_

#include <absl/functional/function_ref.h>

#include <cstdint>

#include "base/status.h"
#include "ddl/backup/backup_files.h"
#include "ddl/backup/task.pb.h"
#include "ddl/catalog_store.h"

// Carries out one task of a backup or a restore, on a fiber of any aggregator.
namespace twinleaf::ddl {

// Returns an error if the caller should stop.
using CancellationCheck = absl::FunctionRef<Status()>;

// One attempt at a task.
struct TaskAttempt {
  const Resources& resources;
  CatalogStore& store;
  const BackupFiles& files;
  const TaskMessage::Start& request;
  uint64_t id = 0;
  CancellationCheck check_cancellation;
  // Its row count follows the progress.
  TaskReport& report;
};

// In back_up_database.cc.
Status CopyPartition(const TaskAttempt& attempt);
Status CountRows(const TaskAttempt& attempt);
// In restore_tasks.cc.
Status VerifySource(const TaskAttempt& attempt);
Status LoadSource(const TaskAttempt& attempt);

}  // namespace twinleaf::ddl

#endif  // TWINLEAF_DDL_BACKUP_TASK_ATTEMPT_H_
