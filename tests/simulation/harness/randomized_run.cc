#include "tests/simulation/harness/randomized_run.h"

#include <absl/cleanup/cleanup.h>

#include <random>

#include "base/errors.h"
#include "tests/simulation/harness/fault_injector.h"
#include "tests/simulation/harness/workload.h"

namespace twinleaf::simulation {
namespace {

// The map can look healthy while a node is stuck, so this asks the nodes themselves.
Status WaitForRecovery(SimulatedCluster& cluster) {
  TL_RETURN_IF_ERROR(cluster.WaitUntilHealthy());
  const bool has_recovered = cluster.WaitUntil([&] {
    const auto status = cluster.QueryStatus(cluster.GetAggregator(0));
    return status.ok() && status->master_id != 0 && status->CountUnavailablePartitions() == 0 &&
           status->CountSingleCopyPartitions() == 0 && !cluster.DescribeUnhealthiness();
  });
  if (has_recovered) return OkStatus();
  return MakeError(errors::kInternal, "the nodes do not report a master and two live copies");
}

Status RunWorkloads(SimulatedCluster& cluster, const RunOptions& options) {
  const std::vector<std::unique_ptr<Workload>> workloads = options.create_workloads(&cluster);
  FaultInjector injector(&cluster, options.fault_names);
  const absl::Cleanup kill_nodes = [&] {
    for (SimulatedNode& node : cluster.nodes()) node.Kill();
  };
  TL_RETURN_IF_ERROR(cluster.WaitUntilHealthy());
  for (const auto& workload : workloads) workload->SetUp();

  bool is_stopped = false;
  const auto start_clients = [&](SimulatedNode& node) {
    if (node.is_leaf() || is_stopped) return;
    for (const auto& workload : workloads) workload->StartClients(node);
  };
  for (SimulatedNode& node : cluster.nodes()) start_clients(node);
  cluster.AddStartListener(start_clients);
  if (options.run_scenario) TL_RETURN_IF_ERROR(options.run_scenario(cluster));
  for (int i = 0; i < options.episode_count && cluster.violations().empty(); ++i) {
    TL_RETURN_IF_ERROR(injector.RunEpisode());
  }
  TL_RETURN_IF_ERROR(WaitForRecovery(cluster));

  is_stopped = true;
  for (const auto& workload : workloads) workload->Stop();
  cluster.RunFor(std::chrono::seconds(1));
  TL_RETURN_IF_ERROR(WaitForRecovery(cluster));
  for (const auto& workload : workloads) workload->Verify();
  return OkStatus();
}

}  // namespace

ClusterOptions DrawClusterOptions(uint64_t seed) {
  std::mt19937_64 random(~seed);
  ClusterOptions options = {.seed = seed};
  options.aggregator_count = 2 + static_cast<int>(random() % 3);
  options.leaf_count = 2 + 2 * static_cast<int>(random() % 3);
  options.spare_count = random() % 3 == 0 ? 1 : 0;
  options.partition_count = options.leaf_count * (1 + random() % 3);
  options.shard_count = 1 + random() % 2;
  options.is_leaf_count_announced = random() % 4 != 0;
  // The workloads' reads are small, so only a lower limit sends them to the scan loops.
  if (random() % 2 == 0) options.engine.max_inline_step_count = 12;
  options.engine.increment_training_count = 0;
  options.engine.scan_parallelism = 1 + random() % 2;
  if (random() % 4 == 0) {
    const uint64_t draw = random();
    options.witness_log_limit = draw % 3 == 0 ? 0 : draw % 50'000;
  }
  if (random() % 2 == 0) options.clock_server.min_pin_rate = 1;
  return options;
}

RunResult RunRandomizedFaults(const RunOptions& options) {
  SimulatedCluster cluster(options.cluster);
  if (const Status status = RunWorkloads(cluster, options); !status.ok()) {
    cluster.ReportViolation(std::string(GetMessage(status)));
  }
  return {.violations = cluster.violations(),
          .simulated_time = cluster.now(),
          .event_count = cluster.simulator().event_count()};
}

}  // namespace twinleaf::simulation
