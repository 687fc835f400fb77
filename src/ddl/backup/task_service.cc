#include "ddl/backup/task_service.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <list>
#include <map>
#include <utility>

#include "base/errors.h"
#include "ddl/backup/task_attempt.h"
#include "io/fiber.h"

namespace twinleaf::ddl {
namespace {

using namespace std::chrono_literals;

constexpr Duration kProgressInterval = 250ms;
// Enough to overlap the waits for leaves and disks. Each holds a few MiB.
constexpr size_t kMaxAttemptsPerThread = 4;

Status RunTask(const TaskAttempt& attempt) {
  switch (attempt.request.task().kind()) {
    case BackupTask::COPY_PARTITION:
      return CopyPartition(attempt);
    case BackupTask::COUNT_ROWS:
      return CountRows(attempt);
    case BackupTask::VERIFY:
      return VerifySource(attempt);
    case BackupTask::LOAD:
      return LoadSource(attempt);
    default:
      return MakeError(errors::kInternal, "A backup task has the unknown kind {}",
                       static_cast<int>(attempt.request.task().kind()));
  }
}

}  // namespace

// One call of RunTasks().
class TaskService::Dispatcher {
 public:
  Dispatcher(TaskService& service, const TaskContext& context, std::span<const BackupTask> tasks,
             size_t tasks_per_leaf)
      : service_(service),
        resources_(service.resources_),
        context_(context),
        tasks_(tasks),
        tasks_per_leaf_(tasks_per_leaf),
        reports_(tasks.size()) {
    for (size_t i = 0; i < tasks.size(); ++i) waiting_tasks_.push_back(i);
    for (const topology::Node& node : resources_.control_client->GetMap()->state().nodes()) {
      if (node.role() != topology::Node::AGGREGATOR || node.is_down()) continue;
      for (uint32_t shard = 0; shard < node.shard_count(); ++shard) {
        attempt_counts_by_worker_[{static_cast<ShardIndex>(shard), node.id()}];
      }
    }
    const rpc::Endpoint local = resources_.transport->GetLocalEndpoint();
    attempt_counts_by_worker_[{local.shard, local.node_id}];
  }

  StatusOr<std::vector<TaskReport>> Run(ProgressHandler on_progress) {
    io::Timer progress_timer(resources_.environment.loop);
    progress_timer.StartPeriodic(kProgressInterval, [this] { event_.Notify(); });
    // After an error it still waits for the attempts, so that none creates a file afterwards.
    while (fibers_.size() != 0 || (status_.ok() && !waiting_tasks_.empty())) {
      if (status_.ok()) StartAttempts();
      event_.Wait();
      if (status_.ok()) status_.Update(on_progress(CountRows()));
    }
    TL_RETURN_IF_ERROR(status_);
    // The last attempts can have ended while `on_progress` waited.
    TL_RETURN_IF_ERROR(on_progress(CountRows()));
    return std::move(reports_);
  }

 private:
  // In this order, equally busy threads of different aggregators are used first.
  using WorkerKey = std::pair<ShardIndex, NodeId>;

  struct SentAttempt {
    size_t task_index = 0;
    rpc::Endpoint worker;
    NodeId leaf_id = 0;
  };

  uint64_t CountRows() const {
    uint64_t row_count = 0;
    for (const TaskReport& report : reports_) row_count += report.row_count();
    return row_count;
  }

  void StartAttempts() {
    const topology::ClusterMapPointer map = resources_.control_client->GetMap();
    for (auto index = waiting_tasks_.begin(); index != waiting_tasks_.end();) {
      const BackupTask& task = tasks_[*index];
      const NodeId leaf_id =
          map->GetPartition(task.partition() % map->partition_count()).primary_node_id();
      if (attempt_counts_by_leaf_[leaf_id] >= tasks_per_leaf_) {
        ++index;
        continue;
      }
      auto& [worker, attempt_count] = *std::ranges::min_element(
          attempt_counts_by_worker_, {}, [](const auto& entry) { return entry.second; });
      if (attempt_count >= kMaxAttemptsPerThread) return;
      ++attempt_count;
      ++attempt_counts_by_leaf_[leaf_id];
      const SentAttempt attempt{*index, {worker.second, worker.first}, leaf_id};
      index = waiting_tasks_.erase(index);
      fibers_.Start([this, attempt] {
        EndAttempt(attempt, RunAttempt(attempt));
        event_.Notify();
      });
    }
  }

  Status RunAttempt(const SentAttempt& attempt) {
    TaskMessage::Start request;
    *request.mutable_context() = context_;
    *request.mutable_task() = tasks_[attempt.task_index];
    return service_.attempts_.RunAttempt(attempt.worker, jobs::TaskMessage::Start::BACKUP, request,
                                         reports_[attempt.task_index], [this] { return status_; });
  }

  void EndAttempt(const SentAttempt& attempt, const Status& status) {
    --attempt_counts_by_leaf_[attempt.leaf_id];
    const auto worker =
        attempt_counts_by_worker_.find({attempt.worker.shard, attempt.worker.node_id});
    if (worker != attempt_counts_by_worker_.end()) --worker->second;
    if (status.ok()) return;
    reports_[attempt.task_index].Clear();
    waiting_tasks_.push_front(attempt.task_index);
    if (IsLocal(attempt.worker)) {
      if (!HasErrorCode(status, errors::kLostAttempt)) status_.Update(status);
      return;
    }
    const size_t removed_count = std::erase_if(attempt_counts_by_worker_, [&](const auto& entry) {
      return entry.first.second == attempt.worker.node_id;
    });
    if (removed_count == 0 || !status_.ok()) return;
    spdlog::info("Backup '{}' continues without aggregator {:016x} after error {}",
                 context_.backup_name(), attempt.worker.node_id, GetErrorCode(status).number);
  }

  bool IsLocal(rpc::Endpoint worker) const {
    return worker.node_id == resources_.transport->GetLocalEndpoint().node_id;
  }

  TaskService& service_;
  const Resources& resources_;
  const TaskContext& context_;
  const std::span<const BackupTask> tasks_;
  const size_t tasks_per_leaf_;
  std::vector<TaskReport> reports_;
  std::list<size_t> waiting_tasks_;
  std::map<WorkerKey, size_t> attempt_counts_by_worker_;
  std::map<NodeId, size_t> attempt_counts_by_leaf_;
  Status status_;
  io::FiberEvent event_;
  io::FiberGroup fibers_{resources_.environment.loop};
};

TaskService::TaskService(const Resources& resources, CatalogStore& store,
                         jobs::TaskService& attempts)
    : resources_(resources), store_(store), attempts_(attempts) {
  attempts.SetHandler<TaskMessage::Start, TaskReport>(
      jobs::TaskMessage::Start::BACKUP,
      [this](const TaskMessage::Start& request, const jobs::Attempt& attempt,
             TaskReport& report) -> Status {
        TL_ASSIGN_OR_RETURN(const BackupFiles files,
                            BackupFiles::Locate(resources_, request.context().backup_name()));
        return RunTask(
            {resources_, store_, files, request, attempt.id, attempt.check_cancellation, report});
      });
}

StatusOr<std::vector<TaskReport>> TaskService::RunTasks(const TaskContext& context,
                                                        std::span<const BackupTask> tasks,
                                                        size_t tasks_per_leaf,
                                                        ProgressHandler on_progress) {
  // It is decided once, so that an upgrade cannot make the attempts of a task differ.
  TaskContext common_context = context;
  common_context.set_splits_fulltext_runs(resources_.transport->GetClusterVersion() >=
                                          cluster_version::kSafetyFixes);
  return Dispatcher(*this, common_context, tasks, tasks_per_leaf).Run(on_progress);
}

}  // namespace twinleaf::ddl
