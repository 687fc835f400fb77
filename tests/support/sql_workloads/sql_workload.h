#ifndef TWINLEAF_TESTS_SUPPORT_SQL_WORKLOADS_SQL_WORKLOAD_H_
#define TWINLEAF_TESTS_SUPPORT_SQL_WORKLOADS_SQL_WORKLOAD_H_

#include <cstdint>
#include <memory>
#include <string>
#include <vector>

#include "tests/simulation/harness/simulated_cluster.h"
#include "tests/simulation/harness/workload.h"

namespace twinleaf::sql_workloads {

struct WorkloadOptions {
  // One of GetApplicationNames().
  std::string application_name;
  // One more client alters the application's tables.
  bool changes_schema = false;
  // One more client makes backups, restores them and checks the result.
  bool makes_backups = false;
  // One more client kills the statements and connections of the others.
  bool kills_statements = false;
  // The transactions of one client in each burst. With more, more faults meet a commit.
  uint32_t mean_burst_length = 3;
  // See Scheduler::SetComputationCost().
  Duration computation_cost{};
};

std::vector<std::string> GetApplicationNames();

// Runs an application through MySQL connections to every aggregator. At the end, it also compares
// the stored entries with the catalog, and the two copies of each partition.
std::unique_ptr<simulation::Workload> CreateSqlWorkload(simulation::SimulatedCluster* cluster,
                                                        const WorkloadOptions& options);

}  // namespace twinleaf::sql_workloads

#endif  // TWINLEAF_TESTS_SUPPORT_SQL_WORKLOADS_SQL_WORKLOAD_H_
