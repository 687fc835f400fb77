#include "bench/connection_pool.h"

#include <optional>
#include <utility>

#include "base/errors.h"
#include "bench/fibers.h"

namespace twinleaf::bench {
namespace {

constexpr size_t kConcurrentConnectCount = 32;
constexpr Duration kReconnectDelay = std::chrono::milliseconds(100);

}  // namespace

ConnectionPool::ConnectionPool(const Options& options, const io::Environment& environment,
                               Workload* workload, Counters* counters)
    : options_(options),
      environment_(environment),
      workload_(workload),
      counters_(counters),
      retry_policy_(options.retry_mode, options.retry_count),
      fibers_(environment.loop) {}

Status ConnectionPool::Connect(size_t count, size_t first_host_index) {
  next_host_index_ = first_host_index;
  return RunConcurrently(environment_.loop, kConcurrentConnectCount, [&](size_t) {
    while (connections_.size() < count) {
      SqlConnection* connection =
          connections_.emplace_back(CreateConnection(options_, environment_)).get();
      TL_RETURN_IF_ERROR(OpenConnection(*connection, options_.hosts));
      idle_connections_.push_back(connection);
    }
    return OkStatus();
  });
}

void ConnectionPool::Submit(const Workload::Operation& operation) {
  ++submitted_count_;
  if (idle_connections_.empty()) ++queued_count_;
  Enqueue(CreateRequest(operation));
}

void ConnectionPool::AdvanceTime(MonotonicTime now) {
  while (!delayed_requests_.empty() && delayed_requests_.begin()->first <= now) {
    Request request = delayed_requests_.extract(delayed_requests_.begin()).mapped();
    request.queue_time = now;
    Enqueue(request);
  }
  const std::chrono::duration<double> timeout(options_.pool_timeout_seconds);
  while (timeout.count() > 0 && !queue_.empty() && now - queue_.front().queue_time > timeout) {
    RecordResult(queue_.front(), OperationResult::kTimedOut);
    queue_.pop_front();
  }
}

void ConnectionPool::StartClosedLoop() {
  is_closed_loop_ = true;
  while (!idle_connections_.empty()) StartIdleConnection();
}

void ConnectionPool::Stop() {
  is_closed_loop_ = false;
  is_stopped_ = true;
  for (const auto& [time, request] : std::exchange(delayed_requests_, {})) {
    RecordResult(request, OperationResult::kFailed);
  }
}

Status ConnectionPool::OpenConnection(SqlConnection& connection,
                                      const std::vector<std::string>& hosts) {
  return connection.Open(hosts[next_host_index_++ % hosts.size()], options_.database);
}

ConnectionPool::Request ConnectionPool::CreateRequest(const Workload::Operation& operation) {
  retry_policy_.RecordOperation();
  const Request request{.operation = operation, .queue_time = operation.scheduled_time};
  RecordResult(request, OperationResult::kOffered);
  return request;
}

void ConnectionPool::Enqueue(const Request& request) {
  queue_.push_back(request);
  if (!idle_connections_.empty()) StartIdleConnection();
}

void ConnectionPool::StartIdleConnection() {
  SqlConnection* connection = idle_connections_.front();
  idle_connections_.pop_front();
  fibers_.Start([this, connection] {
    while (is_closed_loop_ || !queue_.empty()) RunNextRequest(*connection);
    idle_connections_.push_back(connection);
  });
}

void ConnectionPool::RunNextRequest(SqlConnection& connection) {
  if (!connection.IsOpen()) {
    const auto& hosts =
        options_.reconnect_hosts.empty() ? options_.hosts : options_.reconnect_hosts;
    if (!OpenConnection(connection, hosts).ok()) io::SleepFiber(kReconnectDelay);
  } else if (is_closed_loop_) {
    RunRequest(connection,
               CreateRequest(workload_->DrawOperation(environment_.clock->GetMonotonicTime())));
  } else {
    const Request request = queue_.front();
    queue_.pop_front();
    RunRequest(connection, request);
  }
}

void ConnectionPool::RunRequest(SqlConnection& connection, Request request) {
  do {
    const Status status = workload_->Run(connection, request.operation);
    if (status.ok()) return RecordResult(request, OperationResult::kSucceeded);
    if (!HasErrorCode(status, errors::kRetryable)) break;
    if (IsOverloadMessage(GetMessage(status))) RecordResult(request, OperationResult::kRefused);
    const MonotonicTime now = environment_.clock->GetMonotonicTime();
    const std::optional<Duration> delay =
        retry_policy_.ChooseDelay(GetMessage(status), now - request.operation.scheduled_time,
                                  request.history, workload_->random());
    if (!delay || is_stopped_) break;
    RecordResult(request, OperationResult::kRetried);
    if (!retry_policy_.KeepsConnection() && !is_closed_loop_) {
      delayed_requests_.emplace(now + *delay, request);
      return;
    }
    if (*delay > Duration::zero()) io::SleepFiber(*delay);
  } while (!is_stopped_);
  RecordResult(request, OperationResult::kFailed);
}

void ConnectionPool::RecordResult(const Request& request, OperationResult result) {
  counters_->RecordOperation(request.operation.GetCategory(), result);
}

}  // namespace twinleaf::bench
