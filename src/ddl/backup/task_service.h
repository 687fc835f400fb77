#ifndef TWINLEAF_DDL_BACKUP_TASK_SERVICE_H_
#define TWINLEAF_DDL_BACKUP_TASK_SERVICE_H_

#include <absl/functional/function_ref.h>

#include <cstdint>
#include <span>
#include <vector>

#include "base/status.h"
#include "ddl/backup/task.pb.h"
#include "ddl/catalog_store.h"
#include "jobs/task_service.h"

namespace twinleaf::ddl {

// Spreads the tasks of backups and restores over the SQL threads of all aggregators, and runs those
// that this thread is given. One instance per SQL thread.
class TaskService {
 public:
  // Receives the rows that the tasks have processed so far. An error cancels them.
  using ProgressHandler = absl::FunctionRef<Status(uint64_t row_count)>;

  // The arguments must outlive this object.
  TaskService(const Resources& resources, CatalogStore& store, jobs::TaskService& attempts);

  // Runs every task, at most `tasks_per_leaf` at a time for each leaf, and returns their reports.
  // Another aggregator that fails a task, as it does if it lacks the backup's files, gets no
  // further one, and the task is repeated. So only an error on this aggregator is final. Needs a
  // fiber.
  StatusOr<std::vector<TaskReport>> RunTasks(const TaskContext& context,
                                             std::span<const BackupTask> tasks,
                                             size_t tasks_per_leaf, ProgressHandler on_progress);

 private:
  class Dispatcher;

  const Resources& resources_;
  CatalogStore& store_;
  jobs::TaskService& attempts_;
};

}  // namespace twinleaf::ddl

#endif  // TWINLEAF_DDL_BACKUP_TASK_SERVICE_H_
