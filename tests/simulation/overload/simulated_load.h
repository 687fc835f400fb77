#ifndef TWINLEAF_TESTS_SIMULATION_OVERLOAD_SIMULATED_LOAD_H_
#define TWINLEAF_TESTS_SIMULATION_OVERLOAD_SIMULATED_LOAD_H_

#include <cstddef>
#include <deque>
#include <functional>
#include <map>
#include <memory>
#include <random>
#include <set>
#include <string>
#include <vector>

#include "bench/retry_policy.h"
#include "io/fiber.h"
#include "tests/simulation/harness/simulated_cluster.h"
#include "tests/support/simulated_aggregator/test_client.h"

namespace twinleaf::simulation {

// Open-loop MySQL clients that share one pool of connections to the database `shop`. An operation
// fails once it has waited for a connection for a second. An error other than 1213 is a violation.
class SimulatedLoad {
 public:
  using Statements = std::vector<std::string>;
  using Generator = std::function<Statements(std::mt19937_64&)>;

  struct Summary {
    // Of the operations that succeeded in the interval, without BEGIN and COMMIT.
    double statements_per_second = 0;
    // These are about the operations that started in the interval.
    double success_share = 0;
    Duration p99_latency{};  // Of those that succeeded.
  };

  // Returns once all connections are open.
  SimulatedLoad(SimulatedCluster* cluster, size_t connection_count, bench::RetryPolicy policy);

  // From now on, operations of the kind `name` arrive as a Poisson process.
  void StartSource(const std::string& name, double operations_per_second, Generator generator);
  void StopSource(const std::string& name) { sources_.erase(name); }

  // Stops all sources and retries, and runs the simulator until no operation is left.
  void Drain();

  Summary Summarize(const std::set<std::string>& names, Duration start, Duration end) const;
  size_t CountSuccesses(const std::string& name) const;
  // Returns a line for each second from `start` on, with the goodput of each kind of operation.
  std::string FormatTimeline(Duration start) const;

 private:
  struct Operation {
    std::string name;
    Statements statements;
    Duration start_time;
    Duration queue_time{};
    Duration end_time{};
    bool has_succeeded = false;
    bench::RetryPolicy::History history;
    std::unique_ptr<io::Timer> backoff_timer;
  };
  struct Source {
    double operations_per_second;
    Generator generator;
    Duration next_time;
    std::unique_ptr<io::Timer> timer;
  };

  void ScheduleArrival(const std::string& name);
  void Enqueue(Operation* operation);
  void RunOperation(aggregator::TestClient& client, Operation* operation);

  SimulatedCluster* cluster_;
  io::EventLoop* loop_;
  bench::RetryPolicy policy_;
  std::mt19937_64 random_;
  std::deque<Operation> operations_;
  std::deque<Operation*> queue_;
  std::deque<aggregator::TestClient> clients_;
  std::deque<aggregator::TestClient*> idle_clients_;
  std::map<std::string, Source> sources_;
  bool is_draining_ = false;
  io::FiberGroup fibers_;
};

}  // namespace twinleaf::simulation

#endif  // TWINLEAF_TESTS_SIMULATION_OVERLOAD_SIMULATED_LOAD_H_
