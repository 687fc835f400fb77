#include "tests/support/simulated_aggregator/simulated_aggregators.h"

#include "base/check.h"

namespace twinleaf::aggregator {

SimulatedAggregators::SimulatedAggregators(int aggregator_count, uint32_t partition_count,
                                           const ServerOptions& options,
                                           const transaction::EngineOptions& engine)
    : cluster_({.aggregator_count = aggregator_count,
                .leaf_count = 2,
                .partition_count = partition_count,
                .shard_count = 2,
                .replication = {},
                .engine = engine,
                .server = options,
                .instruments_calls = true}) {
  const Status status = cluster_.WaitUntilHealthy();
  TL_CHECK(status.ok(), "{}", GetMessage(status));
}

std::unique_ptr<TestClient> SimulatedAggregators::Connect(int aggregator_index) {
  return std::make_unique<TestClient>(&simulator(), cluster_.client_environment(),
                                      cluster_.GetAggregator(aggregator_index).GetMysqlAddress());
}

}  // namespace twinleaf::aggregator
