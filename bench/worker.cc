#include "bench/worker.h"

#include <algorithm>
#include <ctime>

#include "bench/connection_pool.h"
#include "bench/fibers.h"
#include "io/fiber.h"

namespace twinleaf::bench {
namespace {

using std::chrono::milliseconds;
using Phase = SharedState::Phase;

constexpr size_t kDashboardConnectionCount = 4;
constexpr Duration kPollPeriod = milliseconds(5);
// Queued operations may start, and running ones finish, for this long after the run.
constexpr Duration kQueueDrainTimeout = std::chrono::seconds(1);
constexpr Duration kDrainTimeout = std::chrono::seconds(30);
// Beyond these, the results describe the load generator rather than the server.
constexpr double kMaxCpuShare = 0.85;
constexpr double kMaxQueuedShare = 0.1;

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
        pool_(options, environment, &workload_, &counters_),
        dashboard_pool_(options, environment, &workload_, &counters_) {}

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
      pool_.AdvanceTime(now);
      dashboard_pool_.AdvanceTime(now);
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
    pool_.Stop();
    dashboard_pool_.Stop();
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
