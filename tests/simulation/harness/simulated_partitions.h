#ifndef TWINLEAF_TESTS_SIMULATION_HARNESS_SIMULATED_PARTITIONS_H_
#define TWINLEAF_TESTS_SIMULATION_HARNESS_SIMULATED_PARTITIONS_H_

#include <absl/functional/function_ref.h>

#include <cstdint>

#include "tests/simulation/harness/simulated_cluster.h"
#include "tests/simulation/harness/stored_entries.h"

namespace twinleaf::simulation {

// The smallest healthy cluster, for tests that call the SQL libraries directly.
class SimulatedPartitions {
 public:
  using Entries = StoredEntries;

  // `loader` is as in NodeOptions.
  explicit SimulatedPartitions(uint32_t partition_count, access::ProgramLoader loader = nullptr);

  // Runs `task` on a fiber of the client's loop, and the simulator until it returns. On such a
  // fiber it just calls `task`.
  Status RunOnFiber(absl::FunctionRef<Status()> task);

  // Requires the default loader.
  Entries ReadCommittedEntries(PartitionId partition);

  InstrumentedDataClient& client() { return cluster_.GetAggregator(0).data_clients().front(); }
  const io::Environment& environment() { return cluster_.GetAggregator(0).GetSqlEnvironment(); }
  simulated_io::Simulator& simulator() { return cluster_.simulator(); }

 private:
  SimulatedCluster cluster_;
  bool is_running_fiber_ = false;
};

}  // namespace twinleaf::simulation

#endif  // TWINLEAF_TESTS_SIMULATION_HARNESS_SIMULATED_PARTITIONS_H_
