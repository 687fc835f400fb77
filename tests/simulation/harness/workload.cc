#include "tests/simulation/harness/workload.h"

#include <algorithm>

#include "tests/simulation/harness/catalog_workload.h"
#include "tests/simulation/harness/data_workload.h"
#include "tests/support/workloads/list_workload.h"
#include "tests/support/workloads/order_workload.h"
#include "tests/support/workloads/transfer_workload.h"

namespace twinleaf::simulation {

std::vector<std::unique_ptr<Workload>> CreateWorkloads(SimulatedCluster* cluster) {
  std::vector<std::unique_ptr<Workload>> workloads;
  workloads.push_back(std::make_unique<CatalogWorkload>(cluster));
  simulated_io::Scheduler* scheduler = &cluster->simulator();
  // A larger cluster has more clients and wider fan-outs, which would take most of a run's time.
  const Duration max_think_time =
      std::chrono::milliseconds(100) * std::max<size_t>(1, cluster->nodes().size() / 8);
  const size_t key_count = 2 * cluster->options().partition_count;
  workloads.push_back(std::make_unique<DataWorkload>(
      cluster, std::make_unique<workloads::ListWorkload>(scheduler, max_think_time, key_count)));
  workloads.push_back(std::make_unique<DataWorkload>(
      cluster,
      std::make_unique<workloads::TransferWorkload>(scheduler, max_think_time, key_count)));
  workloads.push_back(
      std::make_unique<DataWorkload>(cluster, std::make_unique<workloads::TransferWorkload>(
                                                  scheduler, max_think_time, key_count / 4 + 1,
                                                  workloads::TransferWorkload::Kind::kIncrements)));
  // No fault ever sets a clock right again.
  const auto have_clocks_agreed = [cluster] {
    const WallTime time = cluster->nodes().front().host().GetWallTime();
    return std::ranges::all_of(
        cluster->nodes(), [&](SimulatedNode& node) { return node.host().GetWallTime() == time; });
  };
  workloads.push_back(std::make_unique<DataWorkload>(
      cluster,
      std::make_unique<workloads::OrderWorkload>(scheduler, max_think_time, have_clocks_agreed)));
  return workloads;
}

}  // namespace twinleaf::simulation
