#include "jobs/task_service.h"

#include <algorithm>
#include <chrono>

#include "base/bytes.h"
#include "base/cluster_version.h"

namespace twinleaf::jobs {
namespace {

using namespace std::chrono_literals;

constexpr Duration kPollInterval = 250ms;
constexpr uint32_t kMaxUnansweredPollCount = 20;
// An attempt that is not polled for this long has lost its caller.
constexpr Duration kOrphanTimeout = 30s;
constexpr Duration kMapPollInterval = 2ms;

TaskMessage::Report MakeFinalReport(const Status& status) {
  TaskMessage::Report report;
  report.set_has_ended(true);
  ByteWriter writer(report.mutable_status());
  WriteStatus(status, writer);
  return report;
}

TaskMessage::Report MakeLostAttemptReport() {
  return MakeFinalReport(MakeError(errors::kLostAttempt, "the task or its result was lost"));
}

void EncodeEvidence(const access::CommitEvidence& evidence, ClusterVersion version,
                    TaskMessage::Report& report) {
  report.set_commit_timestamp(evidence.timestamp);
  for (const auto& [id, position] : evidence.positions) {
    if (version >= cluster_version::kPeakLoad) {
      report.add_partition_ids(id);
    } else {
      report.mutable_epochs()->Resize(static_cast<int>(id), 0);
      report.mutable_lsns()->Resize(static_cast<int>(id), 0);
    }
    report.add_epochs(position.epoch);
    report.add_lsns(position.lsn);
  }
}

access::CommitEvidence DecodeEvidence(const TaskMessage::Report& report) {
  access::CommitEvidence evidence{.timestamp = report.commit_timestamp()};
  for (int i = 0; i < std::min(report.epochs_size(), report.lsns_size()); ++i) {
    const PartitionId id = i < report.partition_ids_size() ? report.partition_ids(i) : i;
    evidence.positions.emplace_back(id, LogPosition{report.epochs(i), report.lsns(i)});
  }
  return evidence;
}

}  // namespace

TaskService::TaskService(const io::Environment& environment, rpc::Transport* transport,
                         topology::ControlClient* control, access::DataClient* data_client)
    : environment_(environment),
      transport_(transport),
      control_(control),
      data_client_(data_client),
      next_attempt_id_(static_cast<uint32_t>(transport->GetBootId()) +
                       (uint64_t{transport->GetLocalEndpoint().shard} << 32)) {
  transport->SetHandler(rpc::Service::kTask,
                        [this](const rpc::Message& message) { HandleMessage(message); });
  transport->AddLinkFailureHandler([this](rpc::Endpoint peer) { HandleLinkFailure(peer); });
}

Status TaskService::RunAttempt(rpc::Endpoint worker, TaskKind kind,
                               const google::protobuf::MessageLite& request,
                               google::protobuf::MessageLite& progress,
                               absl::FunctionRef<Status()> check_cancellation) {
  const uint64_t id = next_attempt_id_++;
  TaskMessage message;
  message.set_attempt_id(id);
  message.mutable_start()->set_kind(kind);
  message.mutable_start()->set_request(request.SerializeAsString());
  message.mutable_start()->set_map_version(control_->GetMap()->version());
  SentAttempt& attempt = sent_attempts_[id];
  attempt.worker = worker;
  transport_->SendProtobuf(worker, rpc::Service::kTask, message);

  Status status;
  io::Timer poll_timer(environment_.loop);
  poll_timer.StartPeriodic(kPollInterval, [&] { PollAttempt(id, !status.ok()); });
  for (bool has_ended = false; !has_ended;) {
    attempt.event.Wait();
    has_ended = attempt.report.has_ended();
    const std::string& bytes = attempt.report.progress();
    if (!bytes.empty() && !progress.ParseFromString(bytes)) {
      status.Update(MakeError(errors::kCorruption, "The report of a task is malformed"));
    }
    if (status.ok() && !has_ended) status = check_cancellation();
  }
  ByteReader reader(attempt.report.status());
  status.Update(ReadStatus(reader));
  sent_attempts_.erase(id);
  return status;
}

void TaskService::SentAttempt::MarkLost() {
  if (report.has_ended()) return;
  report = MakeLostAttemptReport();
  event.Notify();
}

void TaskService::PollAttempt(uint64_t attempt_id, bool is_cancelled) {
  SentAttempt& attempt = sent_attempts_.at(attempt_id);
  if (attempt.report.has_ended()) return;
  const topology::Node* node = control_->GetMap()->FindNode(attempt.worker.node_id);
  if (attempt.worker.node_id != control_->GetNodeId() &&
      (node == nullptr || node->is_down() ||
       ++attempt.unanswered_poll_count > kMaxUnansweredPollCount)) {
    attempt.MarkLost();
  }
  TaskMessage message;
  message.set_attempt_id(attempt_id);
  message.mutable_poll()->set_is_cancelled(is_cancelled || attempt.report.has_ended());
  transport_->SendProtobuf(attempt.worker, rpc::Service::kTask, message);
  attempt.event.Notify();
}

void TaskService::HandleMessage(const rpc::Message& message) {
  TaskMessage body;
  if (!rpc::ParseProtobuf(message, body)) return;
  if (body.has_start()) {
    fibers_.Start(
        [this, sender = message.sender, body = std::move(body)] { ServeAttempt(sender, body); });
  } else if (body.has_poll()) {
    const auto attempt = received_attempts_.find({message.sender, body.attempt_id()});
    if (attempt == received_attempts_.end()) {
      return SendReport(message.sender, body.attempt_id(), MakeLostAttemptReport(), nullptr);
    }
    attempt->second.poll_time = environment_.clock->GetMonotonicTime();
    attempt->second.is_cancelled |= body.poll().is_cancelled();
    SendReport(message.sender, body.attempt_id(), {}, attempt->second.progress);
  } else if (const auto attempt = sent_attempts_.find(body.attempt_id());
             attempt != sent_attempts_.end() && attempt->second.worker == message.sender &&
             !attempt->second.report.has_ended()) {
    attempt->second.unanswered_poll_count = 0;
    data_client_->ObserveCommitEvidence(DecodeEvidence(body.report()));
    attempt->second.report = std::move(*body.mutable_report());
    attempt->second.event.Notify();
  }
}

void TaskService::HandleLinkFailure(rpc::Endpoint peer) {
  for (auto& [id, attempt] : sent_attempts_) {
    if (attempt.worker == peer) attempt.MarkLost();
  }
  for (auto& [key, attempt] : received_attempts_) attempt.is_cancelled |= key.first == peer;
}

void TaskService::ServeAttempt(rpc::Endpoint sender, const TaskMessage& message) {
  const auto [entry, is_new] = received_attempts_.try_emplace({sender, message.attempt_id()});
  if (!is_new) return;
  const Status status = RunHandler(sender.node_id, message, entry->second);
  SendReport(sender, message.attempt_id(), MakeFinalReport(status), entry->second.progress);
  received_attempts_.erase(entry);
}

Status TaskService::RunHandler(NodeId sender_id, const TaskMessage& message,
                               ReceivedAttempt& received) {
  const io::Clock& clock = *environment_.clock;
  received.poll_time = clock.GetMonotonicTime();
  const auto check_cancellation = [&] {
    if (!received.is_cancelled && clock.GetMonotonicTime() < received.poll_time + kOrphanTimeout) {
      return OkStatus();
    }
    return MakeError(errors::kLostAttempt, "the task was cancelled");
  };
  const TaskMessage::Start& start = message.start();
  const auto handler = handlers_.find(start.kind());
  if (handler == handlers_.end()) {
    return MakeError(errors::kInternal, "This thread runs no tasks of kind {}",
                     static_cast<int>(start.kind()));
  }
  while (control_->GetMap()->version() < start.map_version()) {
    TL_RETURN_IF_ERROR(check_cancellation());
    control_->ReportNewerMap(sender_id, start.map_version());
    io::SleepFiber(kMapPollInterval);
  }
  return handler->second(start.request(), {message.attempt_id(), check_cancellation},
                         received.progress);
}

void TaskService::SendReport(rpc::Endpoint receiver, uint64_t attempt_id,
                             TaskMessage::Report report, const ProgressPointer& progress) const {
  TaskMessage message;
  message.set_attempt_id(attempt_id);
  if (progress != nullptr) report.set_progress(progress->SerializeAsString());
  EncodeEvidence(data_client_->GetCommitEvidence(), transport_->GetClusterVersion(), report);
  *message.mutable_report() = std::move(report);
  transport_->SendProtobuf(receiver, rpc::Service::kTask, message);
}

}  // namespace twinleaf::jobs
