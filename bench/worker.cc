#include "bench/worker.h"

#include <algorithm>
#include <ctime>
#include <deque>
#include <memory>
#include <vector>

#include "bench/fibers.h"
#include "io/fiber.h"

namespace twinleaf::bench {
namespace {

using std::chrono::milliseconds;
using Phase = SharedState::Phase;

constexpr size_t kConcurrentConnectCount = 32;
constexpr size_t kDashboardConnectionCount = 4;
constexpr Duration kPollPeriod = milliseconds(5);
constexpr Duration kReconnectDelay = milliseconds(100);
// Queued operations may start, and running ones finish, for this long after the run.
constexpr Duration kQueueDrainTimeout = std::chrono::seconds(1);
constexpr Duration kDrainTimeout = std::chrono::seconds(30);
// Beyond these, the results describe the load generator rather than the server.
constexpr double kMaxCpuShare = 0.85;
constexpr double kMaxQueuedShare = 0.1;

// Connections that serve one queue of operations. A fiber exists only while a connection is busy.
class ConnectionPool {
 public:
  ConnectionPool(const Options& options, const io::Environment& environment, Workload* workload)
      : options_(options),
        environment_(environment),
        workload_(workload),
        fibers_(environment.loop) {}

  // Opens `count` connections to the hosts in turn, from the host `first_host_index` on.
  Status Connect(size_t count, size_t first_host_index) {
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

  // Uses the connection that has been idle longest, so that all connections carry traffic.
  void Submit(const Workload::Operation& operation) {
    queue_.push_back(operation);
    ++submitted_count_;
    if (idle_connections_.empty()) {
      ++queued_count_;
    } else {
      StartIdleConnection();
    }
  }

  // Keeps every connection busy until StopAccepting().
  void StartClosedLoop() {
    is_closed_loop_ = true;
    while (!idle_connections_.empty()) StartIdleConnection();
  }

  void StopAccepting() { is_closed_loop_ = false; }
  size_t DropQueue() { return std::exchange(queue_, {}).size(); }
  size_t GetBusyCount() const { return fibers_.size(); }
  // The share of the submitted operations that found no idle connection.
  double GetQueuedShare() const { return queued_count_ / std::max<double>(submitted_count_, 1); }

 private:
  Status OpenConnection(SqlConnection& connection, const std::vector<std::string>& hosts) {
    return connection.Open(hosts[next_host_index_++ % hosts.size()], options_.database);
  }

  void StartIdleConnection() {
    SqlConnection* connection = idle_connections_.front();
    idle_connections_.pop_front();
    fibers_.Start([this, connection] {
      while (is_closed_loop_ || !queue_.empty()) RunNextOperation(*connection);
      idle_connections_.push_back(connection);
    });
  }

  void RunNextOperation(SqlConnection& connection) {
    if (!connection.IsOpen()) {
      const auto& hosts =
          options_.reconnect_hosts.empty() ? options_.hosts : options_.reconnect_hosts;
      if (!OpenConnection(connection, hosts).ok()) io::SleepFiber(kReconnectDelay);
    } else if (is_closed_loop_) {
      workload_->Run(connection, workload_->DrawOperation(environment_.clock->GetMonotonicTime()));
    } else {
      const Workload::Operation operation = queue_.front();
      queue_.pop_front();
      workload_->Run(connection, operation);
    }
  }

  const Options& options_;
  const io::Environment environment_;
  Workload* workload_;
  std::vector<std::unique_ptr<SqlConnection>> connections_;
  std::deque<SqlConnection*> idle_connections_;
  std::deque<Workload::Operation> queue_;
  size_t next_host_index_ = 0;
  uint64_t submitted_count_ = 0;
  uint64_t queued_count_ = 0;
  bool is_closed_loop_ = false;
  io::FiberGroup fibers_;
};

class Worker {
 public:
  Worker(const Options& options, uint32_t index, KeyDistributions& keys, SharedState& shared,
         const io::Environment& environment)
      : options_(options),
        index_(index),
        control_(shared.control[0]),
        counters_(shared.counters[index]),
        clock_(*environment.clock),
        workload_(options, index, environment.clock, &keys, shared.histories, &counters_),
        pool_(options, environment, &workload_),
        dashboard_pool_(options, environment, &workload_) {}

  Status Run() {
    const uint32_t process_count = options_.process_count;
    const size_t first_index = uint64_t{options_.connection_count} * index_ / process_count;
    const size_t end_index = uint64_t{options_.connection_count} * (index_ + 1) / process_count;
    TL_RETURN_IF_ERROR(pool_.Connect(end_index - first_index, first_index));
    if (HasDashboards()) TL_RETURN_IF_ERROR(dashboard_pool_.Connect(kDashboardConnectionCount, 0));
    ++control_.connected_worker_count;
    while (control_.phase == Phase::kConnecting) io::SleepFiber(kPollPeriod);
    GenerateLoad();
    Drain();
    return workload_.ledger().Save(options_.ledger_directory);
  }

 private:
  bool HasDashboards() const {
    return index_ == 0 && options_.dashboard_rate > 0 && options_.mix == Mix::kMarketplace;
  }

  static Duration ConvertSeconds(double seconds) {
    return duration_cast<Duration>(std::chrono::duration<double>(seconds));
  }

  // Open-loop operations arrive as a Poisson process, and dashboards at a fixed period.
  void GenerateLoad() {
    const MonotonicTime start_time = clock_.GetMonotonicTime();
    const std::clock_t start_cpu_time = std::clock();
    MonotonicTime operation_time = options_.rate > 0 ? start_time : MonotonicTime::max();
    MonotonicTime dashboard_time = HasDashboards() ? start_time : MonotonicTime::max();
    const double operation_rate =
        options_.rate / options_.process_count / workload_.GetStatementsPerOperation();
    if (options_.rate == 0) pool_.StartClosedLoop();
    while (control_.phase == Phase::kRunning) {
      const MonotonicTime now = clock_.GetMonotonicTime();
      while (operation_time <= now) {
        pool_.Submit(workload_.DrawOperation(operation_time));
        operation_time +=
            ConvertSeconds(std::exponential_distribution(operation_rate)(workload_.random()));
      }
      for (; dashboard_time <= now; dashboard_time += ConvertSeconds(1 / options_.dashboard_rate)) {
        dashboard_pool_.Submit(workload_.DrawDashboard(dashboard_time));
      }
      io::SleepFiber(std::min({operation_time, dashboard_time, now + kPollPeriod}) -
                     clock_.GetMonotonicTime());
    }
    pool_.StopAccepting();
    const std::chrono::duration<double> elapsed = clock_.GetMonotonicTime() - start_time;
    WarnIfBottleneck(static_cast<double>(std::clock() - start_cpu_time) / CLOCKS_PER_SEC /
                     elapsed.count());
  }

  void WarnIfBottleneck(double cpu_share) const {
    if (cpu_share > kMaxCpuShare) {
      fmt::print(stderr, "warning: worker {} used {:.0f}% of a core; raise --processes\n", index_,
                 100 * cpu_share);
    } else if (pool_.GetQueuedShare() > kMaxQueuedShare) {
      fmt::print(stderr,
                 "warning: {:.0f}% of the operations of worker {} waited for a connection; unless "
                 "the server is saturated, raise --connections\n",
                 100 * pool_.GetQueuedShare(), index_);
    }
  }

  void Drain() {
    const auto count_busy = [this] {
      return pool_.GetBusyCount() + dashboard_pool_.GetBusyCount();
    };
    const auto wait_until_idle = [&](Duration timeout) {
      const MonotonicTime deadline = clock_.GetMonotonicTime() + timeout;
      while (count_busy() > 0 && clock_.GetMonotonicTime() < deadline) io::SleepFiber(kPollPeriod);
    };
    wait_until_idle(kQueueDrainTimeout);
    counters_.RecordEvent(Event::kUnfinished, pool_.DropQueue() + dashboard_pool_.DropQueue());
    wait_until_idle(kDrainTimeout);
    counters_.RecordEvent(Event::kUnfinished, count_busy());
  }

  const Options& options_;
  const uint32_t index_;
  SharedState::Control& control_;
  Counters& counters_;
  const io::Clock& clock_;
  Workload workload_;
  ConnectionPool pool_;
  ConnectionPool dashboard_pool_;
};

}  // namespace

Status RunWorker(const Options& options, uint32_t worker_index, KeyDistributions& keys,
                 SharedState& shared) {
  return RunOnFiber([&](const io::Environment& environment) {
    return Worker(options, worker_index, keys, shared, environment).Run();
  });
}

}  // namespace twinleaf::bench
