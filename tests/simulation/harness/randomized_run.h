#ifndef TWINLEAF_TESTS_SIMULATION_HARNESS_RANDOMIZED_RUN_H_
#define TWINLEAF_TESTS_SIMULATION_HARNESS_RANDOMIZED_RUN_H_

#include <cstdint>
#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "tests/simulation/harness/simulated_cluster.h"
#include "tests/simulation/harness/workload.h"

namespace twinleaf::simulation {

struct RunOptions {
  ClusterOptions cluster;
  int episode_count = 4;
  // Empty means all of FaultInjector::GetFaultNames().
  std::vector<std::string> fault_names;
  std::function<std::vector<std::unique_ptr<Workload>>(SimulatedCluster*)> create_workloads =
      CreateWorkloads;
  // Runs under the workloads, before the episodes.
  std::function<Status(SimulatedCluster&)> run_scenario;
};

struct RunResult {
  std::vector<std::string> violations;
  Duration simulated_time{};
  // Equal for two runs with the same options.
  uint64_t event_count = 0;
};

// Returns a small cluster whose shape depends on `seed`.
ClusterOptions DrawClusterOptions(uint64_t seed);

// Runs the workloads through episodes of faults. Then the cluster must become healthy by itself,
// and the workloads verify what they saw.
RunResult RunRandomizedFaults(const RunOptions& options);

}  // namespace twinleaf::simulation

#endif  // TWINLEAF_TESTS_SIMULATION_HARNESS_RANDOMIZED_RUN_H_
