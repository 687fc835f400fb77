#ifndef TWINLEAF_TESTS_SUPPORT_SIMULATED_AGGREGATOR_SIMULATED_AGGREGATORS_H_
#define TWINLEAF_TESTS_SUPPORT_SIMULATED_AGGREGATOR_SIMULATED_AGGREGATORS_H_

#include <cstdint>
#include <memory>

#include "aggregator/aggregator_server.h"
#include "tests/simulation/harness/simulated_cluster.h"
#include "tests/support/simulated_aggregator/test_client.h"

namespace twinleaf::aggregator {

// A healthy simulated cluster for MySQL clients: one pair of leaves, and two threads on each node.
// The password of root is "password".
class SimulatedAggregators {
 public:
  // The addresses and the secret in `options` are replaced.
  SimulatedAggregators(
      int aggregator_count, uint32_t partition_count, const ServerOptions& options = {},
      const transaction::EngineOptions& engine = simulation::ClusterOptions().engine);

  // The client must be destroyed before this object.
  std::unique_ptr<TestClient> Connect(int aggregator_index);

  simulation::SimulatedCluster& cluster() { return cluster_; }
  simulated_io::Simulator& simulator() { return cluster_.simulator(); }
  AggregatorServer& GetServer(int aggregator_index) {
    return cluster_.GetAggregator(aggregator_index).server();
  }

 private:
  simulation::SimulatedCluster cluster_;
};

}  // namespace twinleaf::aggregator

#endif  // TWINLEAF_TESTS_SUPPORT_SIMULATED_AGGREGATOR_SIMULATED_AGGREGATORS_H_
