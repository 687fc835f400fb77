#include "ddl/backup/task_service.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <list>
#include <set>

#include "base/errors.h"
#include "ddl/backup/task_attempt.h"

namespace twinleaf::ddl {
namespace {

using namespace std::chrono_literals;

constexpr Duration kPollInterval = 250ms;
// After this many polls without an answer the task goes to another thread.
constexpr uint32_t kMaxUnansweredPollCount = 20;
// An attempt that is not polled for this long has lost its statement.
constexpr Duration kOrphanTimeout = 30s;
// Enough to overlap the waits for leaves and disks. Each holds a few MiB.
constexpr size_t kMaxAttemptsPerThread = 4;

Status RunTask(const TaskAttempt& attempt) {
  switch (attempt.request.task().kind()) {
    case BackupTask::COPY_PARTITION:
      return CopyPartition(attempt);
    case BackupTask::VERIFY:
      return VerifySource(attempt);
    case BackupTask::LOAD:
      return LoadSource(attempt);
    default:
      return MakeError(errors::kInternal, "A backup task has the unknown kind {}",
                       static_cast<int>(attempt.request.task().kind()));
  }
}

TaskReport MakeLostAttemptReport() {
  TaskReport report;
  report.set_has_ended(true);
  report.set_status(
      EncodeStatus(MakeError(errors::kLostAttempt, "the task or its result was lost")));
  return report;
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
    io::Timer poll_timer(resources_.environment.loop);
    poll_timer.StartPeriodic(kPollInterval, [this] { PollAttempts(); });
    // After an error it still waits for the attempts, so that none creates a file afterwards.
    while (!attempt_ids_.empty() || (status_.ok() && !waiting_tasks_.empty())) {
      if (status_.ok()) StartAttempts();
      event_.Wait();
      const uint64_t row_count = CollectReports();
      if (status_.ok()) status_ = on_progress(row_count);
    }
    TL_RETURN_IF_ERROR(status_);
    return std::move(reports_);
  }

 private:
  // In this order, equally busy threads of different aggregators are used first.
  using WorkerKey = std::pair<ShardIndex, NodeId>;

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
      TaskMessage message;
      message.set_attempt_id(service_.next_attempt_id_++);
      *message.mutable_start()->mutable_context() = context_;
      *message.mutable_start()->mutable_task() = task;
      const rpc::Endpoint endpoint{worker.second, worker.first};
      service_.sent_attempts_[message.attempt_id()] = {
          .task_index = *index, .worker = endpoint, .leaf_id = leaf_id, .completion = &event_};
      attempt_ids_.insert(message.attempt_id());
      resources_.transport->SendProtobuf(endpoint, rpc::Service::kBackup, message);
      index = waiting_tasks_.erase(index);
    }
  }

  void PollAttempts() {
    TaskMessage message;
    message.mutable_poll()->set_is_cancelled(!status_.ok());
    for (const uint64_t id : attempt_ids_) {
      SentAttempt& attempt = service_.sent_attempts_.at(id);
      if (attempt.report.has_ended()) continue;
      const topology::Node* node =
          resources_.control_client->GetMap()->FindNode(attempt.worker.node_id);
      if (!IsLocal(attempt.worker) && (node == nullptr || node->is_down() ||
                                       ++attempt.unanswered_poll_count > kMaxUnansweredPollCount)) {
        attempt.report = MakeLostAttemptReport();
      }
      message.set_attempt_id(id);
      resources_.transport->SendProtobuf(attempt.worker, rpc::Service::kBackup, message);
    }
    event_.Notify();
  }

  // Returns the rows of all tasks.
  uint64_t CollectReports() {
    uint64_t running_row_count = 0;
    std::erase_if(attempt_ids_, [&](uint64_t id) {
      SentAttempt& attempt = service_.sent_attempts_.at(id);
      if (!attempt.report.has_ended()) {
        running_row_count += attempt.report.row_count();
        return false;
      }
      EndAttempt(attempt);
      service_.sent_attempts_.erase(id);
      return true;
    });
    return finished_row_count_ + running_row_count;
  }

  void EndAttempt(SentAttempt& attempt) {
    --attempt_counts_by_leaf_[attempt.leaf_id];
    const auto worker =
        attempt_counts_by_worker_.find({attempt.worker.shard, attempt.worker.node_id});
    if (worker != attempt_counts_by_worker_.end()) --worker->second;
    const Status status = DecodeStatus(attempt.report.status());
    if (status.ok()) {
      finished_row_count_ += attempt.report.row_count();
      reports_[attempt.task_index] = std::move(attempt.report);
      return;
    }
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
  std::set<uint64_t> attempt_ids_;
  std::map<WorkerKey, size_t> attempt_counts_by_worker_;
  std::map<NodeId, size_t> attempt_counts_by_leaf_;
  uint64_t finished_row_count_ = 0;
  Status status_;
  io::FiberEvent event_;
};

TaskService::TaskService(const Resources& resources, CatalogStore& store)
    : resources_(resources),
      store_(store),
      next_attempt_id_(static_cast<uint32_t>((*resources.environment.random)())),
      fibers_(resources.environment.loop) {
  resources.transport->SetHandler(rpc::Service::kBackup,
                                  [this](const rpc::Message& message) { HandleMessage(message); });
}

StatusOr<std::vector<TaskReport>> TaskService::RunTasks(const TaskContext& context,
                                                        std::span<const BackupTask> tasks,
                                                        size_t tasks_per_leaf,
                                                        ProgressHandler on_progress) {
  return Dispatcher(*this, context, tasks, tasks_per_leaf).Run(on_progress);
}

void TaskService::HandleMessage(const rpc::Message& message) {
  TaskMessage body;
  if (!rpc::ParseProtobuf(message, body)) return;
  if (body.has_start()) {
    fibers_.Start(
        [this, sender = message.sender, body = std::move(body)] { RunAttempt(sender, body); });
  } else if (body.has_poll()) {
    const auto attempt = received_attempts_.find({message.sender, body.attempt_id()});
    if (attempt == received_attempts_.end()) {
      return SendReport(message.sender, body.attempt_id(), MakeLostAttemptReport());
    }
    attempt->second.poll_time = resources_.environment.clock->GetMonotonicTime();
    attempt->second.is_cancelled |= body.poll().is_cancelled();
    SendReport(message.sender, body.attempt_id(), attempt->second.report);
  } else if (const auto attempt = sent_attempts_.find(body.attempt_id());
             attempt != sent_attempts_.end() && attempt->second.worker == message.sender &&
             !attempt->second.report.has_ended()) {
    attempt->second.unanswered_poll_count = 0;
    attempt->second.report = std::move(*body.mutable_report());
    if (attempt->second.report.has_ended()) attempt->second.completion->Notify();
  }
}

void TaskService::RunAttempt(rpc::Endpoint sender, const TaskMessage& message) {
  const io::Clock& clock = *resources_.environment.clock;
  const auto [entry, is_new] = received_attempts_.try_emplace({sender, message.attempt_id()});
  if (!is_new) return;
  ReceivedAttempt& attempt = entry->second;
  attempt.poll_time = clock.GetMonotonicTime();
  const auto check_cancellation = [&] {
    if (!attempt.is_cancelled && clock.GetMonotonicTime() < attempt.poll_time + kOrphanTimeout) {
      return OkStatus();
    }
    return MakeError(errors::kLostAttempt, "the task was cancelled");
  };
  const Status status = [&]() -> Status {
    TL_ASSIGN_OR_RETURN(const BackupFiles files,
                        BackupFiles::Locate(resources_, message.start().context().backup_name()));
    return RunTask({resources_, store_, files, message.start(), message.attempt_id(),
                    check_cancellation, attempt.report});
  }();
  attempt.report.set_has_ended(true);
  attempt.report.set_status(EncodeStatus(status));
  SendReport(sender, message.attempt_id(), attempt.report);
  received_attempts_.erase(entry);
}

void TaskService::SendReport(rpc::Endpoint receiver, uint64_t attempt_id,
                             const TaskReport& report) const {
  TaskMessage message;
  message.set_attempt_id(attempt_id);
  *message.mutable_report() = report;
  resources_.transport->SendProtobuf(receiver, rpc::Service::kBackup, message);
}

}  // namespace twinleaf::ddl
