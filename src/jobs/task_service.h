#ifndef TWINLEAF_JOBS_TASK_SERVICE_H_
#define TWINLEAF_JOBS_TASK_SERVICE_H_

#include <absl/functional/function_ref.h>
#include <google/protobuf/message_lite.h>

#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <string>
#include <utility>

#include "access/data_session.h"
#include "base/errors.h"
#include "base/status.h"
#include "io/environment.h"
#include "io/fiber.h"
#include "jobs/task_message.pb.h"
#include "rpc/transport.h"
#include "topology/control_client.h"

namespace twinleaf::jobs {

using TaskKind = TaskMessage::Start::Kind;

// One execution of a task, as its handler sees it.
struct Attempt {
  uint64_t id = 0;
  // Fails with errors::kLostAttempt once the caller has cancelled the attempt or stopped polling.
  std::function<Status()> check_cancellation;
};

// Runs the tasks of jobs on other threads of the cluster, and those that this thread is given. An
// attempt that its caller has given up can still be running, so tasks must be idempotent or fenced.
// One instance per thread; it handles rpc::Service::kTask. See docs/internals/jobs.md.
class TaskService {
 public:
  // The objects that are pointed to must outlive the service.
  TaskService(const io::Environment& environment, rpc::Transport* transport,
              topology::ControlClient* control, access::DataClient* data_client);

  // `run(request, attempt, progress)` gets a fiber for each task of `kind`, once this thread's map
  // is as new as the caller's was. The caller receives `progress` with each poll, and at the end.
  template <typename Request, typename Progress>
  void SetHandler(TaskKind kind,
                  std::function<Status(const Request&, const Attempt&, Progress&)> run) {
    handlers_[kind] = [run = std::move(run)](const std::string& bytes, const Attempt& attempt,
                                             ProgressPointer& progress) {
      Request request;
      if (!request.ParseFromString(bytes)) {
        return MakeError(errors::kCorruption, "The request of a task is malformed");
      }
      progress = std::make_unique<Progress>();
      return run(request, attempt, static_cast<Progress&>(*progress));
    };
  }

  // Runs one attempt on `worker`, waits for it on a fiber, and returns its status. That is
  // errors::kLostAttempt if the worker fails or is unreachable. Each non-empty report replaces
  // `progress`. `check_cancellation` is called regularly; its error cancels the attempt, and is
  // returned once that has ended. This thread's data client has then observed the commits behind
  // `progress` as if it had made them itself.
  Status RunAttempt(rpc::Endpoint worker, TaskKind kind,
                    const google::protobuf::MessageLite& request,
                    google::protobuf::MessageLite& progress,
                    absl::FunctionRef<Status()> check_cancellation);

 private:
  using ProgressPointer = std::unique_ptr<google::protobuf::MessageLite>;
  using Handler = std::function<Status(const std::string&, const Attempt&, ProgressPointer&)>;

  struct SentAttempt {
    // Ends the attempt, unless it has ended.
    void MarkLost();

    rpc::Endpoint worker;
    TaskMessage::Report report;
    uint32_t unanswered_poll_count = 0;
    io::FiberEvent event;
  };

  struct ReceivedAttempt {
    ProgressPointer progress;
    MonotonicTime poll_time;
    bool is_cancelled = false;
  };

  void PollAttempt(uint64_t attempt_id, bool is_cancelled);
  void HandleMessage(const rpc::Message& message);
  void HandleLinkFailure(rpc::Endpoint peer);
  void ServeAttempt(rpc::Endpoint sender, const TaskMessage& message);
  Status RunHandler(NodeId sender_id, const TaskMessage& message, ReceivedAttempt& received);
  void SendReport(rpc::Endpoint receiver, uint64_t attempt_id, TaskMessage::Report report,
                  const ProgressPointer& progress) const;

  const io::Environment environment_;
  rpc::Transport* transport_;
  topology::ControlClient* control_;
  access::DataClient* data_client_;
  std::map<TaskKind, Handler> handlers_;
  uint64_t next_attempt_id_;
  std::map<uint64_t, SentAttempt> sent_attempts_;
  std::map<std::pair<rpc::Endpoint, uint64_t>, ReceivedAttempt> received_attempts_;
  io::FiberGroup fibers_{environment_.loop};
};

}  // namespace twinleaf::jobs

#endif  // TWINLEAF_JOBS_TASK_SERVICE_H_
