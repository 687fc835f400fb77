#include "tests/simulation/harness/simulated_partitions.h"

#include "base/check.h"

namespace twinleaf::simulation {

SimulatedPartitions::SimulatedPartitions(uint32_t partition_count, access::ProgramLoader loader)
    : cluster_({.aggregator_count = 1,
                .leaf_count = 2,
                .partition_count = partition_count,
                .replication = {},
                .program_loader = loader,
                .instruments_calls = true}) {
  const Status status = cluster_.WaitUntilHealthy();
  TL_CHECK(status.ok(), "{}", GetMessage(status));
}

Status SimulatedPartitions::RunOnFiber(absl::FunctionRef<Status()> task) {
  if (is_running_fiber_) return task();
  is_running_fiber_ = true;
  Status status;
  cluster_.GetAggregator(0).StartClient(0, [&](access::DataClient& /*client*/) {
    status = task();
    is_running_fiber_ = false;
  });
  TL_CHECK(simulator().RunUntil([this] { return !is_running_fiber_; }, std::chrono::hours(1)),
           "the task did not return");
  return status;
}

SimulatedPartitions::Entries SimulatedPartitions::ReadCommittedEntries(PartitionId partition) {
  Entries entries;
  const Status status = RunOnFiber([&]() -> Status {
    TL_ASSIGN_OR_RETURN(entries, ReadStoredEntries(client(), partition));
    return OkStatus();
  });
  TL_CHECK(status.ok(), "{}", GetMessage(status));
  return entries;
}

}  // namespace twinleaf::simulation
