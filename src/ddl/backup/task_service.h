#ifndef TWINLEAF_DDL_BACKUP_TASK_SERVICE_H_
#define TWINLEAF_DDL_BACKUP_TASK_SERVICE_H_

#include <absl/functional/function_ref.h>

#include <cstdint>
#include <map>
#include <span>
#include <utility>
#include <vector>

#include "base/status.h"
#include "ddl/backup/task.pb.h"
#include "ddl/catalog_store.h"
#include "io/fiber.h"
#include "rpc/transport.h"

namespace twinleaf::ddl {

// Spreads the tasks of backups and restores over the SQL threads of all aggregators, and runs those
// that this thread is given. One instance per SQL thread.
class TaskService {
 public:
  // Receives the rows that the tasks have processed so far. An error cancels them.
  using ProgressHandler = absl::FunctionRef<Status(uint64_t row_count)>;

  // Both arguments must outlive this object.
  TaskService(const Resources& resources, CatalogStore& store);

  // Runs every task, at most `tasks_per_leaf` at a time for each leaf, and returns their reports.
  // Another aggregator that fails a task, as it does if it lacks the backup's files, gets no
  // further one, and the task is repeated. So only an error on this aggregator is final. Needs a
  // fiber.
  StatusOr<std::vector<TaskReport>> RunTasks(const TaskContext& context,
                                             std::span<const BackupTask> tasks,
                                             size_t tasks_per_leaf, ProgressHandler on_progress);

 private:
  class Dispatcher;

  // An attempt that this thread has started on `worker`.
  struct SentAttempt {
    size_t task_index = 0;
    rpc::Endpoint worker;
    NodeId leaf_id = 0;
    TaskReport report;
    uint32_t unanswered_poll_count = 0;
    io::FiberEvent* completion = nullptr;
  };

  // An attempt that runs on this thread.
  struct ReceivedAttempt {
    TaskReport report;
    MonotonicTime poll_time;
    bool is_cancelled = false;
  };

  void HandleMessage(const rpc::Message& message);
  void RunAttempt(rpc::Endpoint sender, const TaskMessage& message);
  void SendReport(rpc::Endpoint receiver, uint64_t attempt_id, const TaskReport& report) const;

  const Resources& resources_;
  CatalogStore& store_;
  uint64_t next_attempt_id_;
  std::map<uint64_t, SentAttempt> sent_attempts_;
  std::map<std::pair<rpc::Endpoint, uint64_t>, ReceivedAttempt> received_attempts_;
  io::FiberGroup fibers_;
};

}  // namespace twinleaf::ddl

#endif  // TWINLEAF_DDL_BACKUP_TASK_SERVICE_H_
