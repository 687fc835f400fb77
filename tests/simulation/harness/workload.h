#ifndef TWINLEAF_TESTS_SIMULATION_HARNESS_WORKLOAD_H_
#define TWINLEAF_TESTS_SIMULATION_HARNESS_WORKLOAD_H_

#include <memory>
#include <vector>

#include "tests/simulation/harness/simulated_cluster.h"

namespace twinleaf::simulation {

// Clients that run while faults are injected, and the checker of what they saw. Broken promises
// go to SimulatedCluster::ReportViolation(). Every node is killed before a workload is destroyed.
class Workload {
 public:
  virtual ~Workload() = default;

  // Runs once on the healthy cluster, and may wait.
  virtual void SetUp() {}

  // Starts clients on `aggregator`. Runs after SetUp(), and again after each restart until Stop().
  virtual void StartClients(SimulatedNode& aggregator) = 0;

  // The clients end after their current operation. Runs once the faults have ended.
  virtual void Stop() = 0;

  // Checks the history and the final state. Runs on the healthy cluster, and may wait.
  virtual void Verify() = 0;
};

// Returns the workloads that use the catalog and the key-value layer without SQL.
std::vector<std::unique_ptr<Workload>> CreateWorkloads(SimulatedCluster* cluster);

}  // namespace twinleaf::simulation

#endif  // TWINLEAF_TESTS_SIMULATION_HARNESS_WORKLOAD_H_
