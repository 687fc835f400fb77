#ifndef TWINLEAF_TESTS_SIMULATION_HARNESS_DATA_WORKLOAD_H_
#define TWINLEAF_TESTS_SIMULATION_HARNESS_DATA_WORKLOAD_H_

#include <memory>
#include <utility>

#include "tests/simulation/harness/workload.h"
#include "tests/support/workloads/workload.h"

namespace twinleaf::simulation {

// Runs the clients of a workload of reads and writes on every aggregator.
class DataWorkload final : public Workload {
 public:
  DataWorkload(SimulatedCluster* cluster, std::unique_ptr<workloads::Workload> workload)
      : cluster_(cluster), workload_(std::move(workload)) {}

  void StartClients(SimulatedNode& aggregator) override;
  void Stop() override { workload_->Stop(); }
  void Verify() override;

  const workloads::Statistics& statistics() const { return workload_->statistics(); }

 private:
  SimulatedCluster* cluster_;
  std::unique_ptr<workloads::Workload> workload_;
};

}  // namespace twinleaf::simulation

#endif  // TWINLEAF_TESTS_SIMULATION_HARNESS_DATA_WORKLOAD_H_
