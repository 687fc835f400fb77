// Runs randomized fault simulations for a range of seeds, each in a process of its own, so that a
// failed assertion names its seed and the others continue.

#include <fmt/core.h>
#include <spdlog/spdlog.h>
#include <sys/wait.h>
#include <unistd.h>

#include <CLI/CLI.hpp>
#include <chrono>
#include <cstdio>
#include <map>
#include <optional>
#include <random>

#include "tests/simulation/harness/fault_injector.h"
#include "tests/simulation/harness/message_corruption.h"
#include "tests/simulation/harness/randomized_run.h"
#include "tests/support/sql_workloads/sql_workload.h"

namespace twinleaf::simulation {
namespace {

struct Arguments {
  uint64_t first_seed = 1;
  uint64_t seed_count = 1;
  size_t job_count = 1;
  unsigned timeout_seconds = 600;
  std::optional<int> aggregator_count;
  std::optional<int> leaf_count;
  std::optional<uint32_t> partition_count;
  bool runs_sql = false;
  bool corrupts_messages = false;
  std::vector<std::string> application_names = sql_workloads::GetApplicationNames();
  std::optional<bool> changes_schema;
  std::optional<bool> makes_backups;
  uint32_t max_clock_offset_ms = 0;
  uint32_t mean_burst_length = sql_workloads::WorkloadOptions().mean_burst_length;
  RunOptions run;
};

// Makes `options` run one SQL application. Returns its description.
std::string ChooseSqlWorkload(const Arguments& arguments, RunOptions& options) {
  constexpr size_t kMemoryLimit = size_t{512} << 20;
  ClusterOptions& cluster = options.cluster;
  std::mt19937_64 random(cluster.seed);
  const sql_workloads::WorkloadOptions workload{
      .application_name =
          arguments.application_names[random() % arguments.application_names.size()],
      .changes_schema = arguments.changes_schema.value_or(random() % 2 == 0),
      .makes_backups = arguments.makes_backups.value_or(random() % 3 == 0),
      .kills_statements = random() % 3 == 0,
      .mean_burst_length = arguments.mean_burst_length,
      .computation_cost = std::chrono::microseconds(random() % 2 * 200)};
  // The other runs keep the low limits with which little data reaches checkpoints, scan loops and
  // staged commits.
  if (random() % 2 == 0) {
    const leaf::Shard::Options production =
        node::MakeShardOptions(kMemoryLimit, cluster.shard_count);
    cluster.replication = production.replication;
    cluster.engine = production.engine;
  } else if (random() % 2 == 0 && workload.application_name != "bulk") {
    cluster.engine.max_small_branch_size = cluster.engine.max_time_slice_size = 1;
    cluster.engine.max_unstaged_size = random() % 1000;
    cluster.engine.staged_part_size = 64;
    if (cluster.engine.max_unstaged_size % 2 == 0)
      cluster.engine.max_unspilled_size = 2 * cluster.engine.max_unstaged_size;
  }
  const Duration max_offset = std::chrono::milliseconds(arguments.max_clock_offset_ms);
  options.create_workloads = [workload, max_offset](SimulatedCluster* target) {
    if (max_offset != Duration::zero()) {
      for (SimulatedNode& node : target->nodes()) {
        node.host().ShiftWallClock(target->simulator().DrawDuration(-max_offset, max_offset));
      }
    }
    std::vector<std::unique_ptr<Workload>> workloads;
    workloads.push_back(sql_workloads::CreateSqlWorkload(target, workload));
    return workloads;
  };
  return workload.application_name + (workload.changes_schema ? ", ALTER" : "") +
         (workload.makes_backups ? ", BACKUP" : "") + (workload.kills_statements ? ", KILL" : "");
}

bool RunSeed(const Arguments& arguments, uint64_t seed) {
  RunOptions options = arguments.run;
  ClusterOptions& cluster = options.cluster;
  cluster = DrawClusterOptions(seed);
  cluster.aggregator_count = arguments.aggregator_count.value_or(cluster.aggregator_count);
  cluster.leaf_count = arguments.leaf_count.value_or(cluster.leaf_count);
  cluster.partition_count = arguments.partition_count.value_or(cluster.partition_count);
  const std::string workload =
      arguments.runs_sql ? ChooseSqlWorkload(arguments, options) : "key-value";
  const RunResult result =
      arguments.corrupts_messages ? RunWithCorruptMessages(options) : RunRandomizedFaults(options);
  if (!result.violations.empty()) {
    fmt::print("seed {} ({}): {}\n", seed, workload, result.violations.front());
  }
  spdlog::info("seed {}: {} aggregators, {} leaves, {} spares, {} ms, {} events", seed,
               cluster.aggregator_count, cluster.leaf_count, cluster.spare_count,
               result.simulated_time / std::chrono::milliseconds(1), result.event_count);
  std::fflush(stdout);
  return result.violations.empty();
}

// Returns the number of seeds that failed.
uint64_t RunSeedsInProcesses(const Arguments& arguments) {
  std::map<pid_t, uint64_t> running_seeds;
  uint64_t started_count = 0;
  uint64_t failure_count = 0;
  while (started_count < arguments.seed_count || !running_seeds.empty()) {
    if (started_count < arguments.seed_count && running_seeds.size() < arguments.job_count) {
      const uint64_t seed = arguments.first_seed + started_count++;
      const pid_t pid = fork();
      if (pid == 0) {
        alarm(arguments.timeout_seconds);
        _exit(RunSeed(arguments, seed) ? 0 : 1);
      }
      pid < 0 ? ++failure_count : running_seeds[pid] = seed;
      continue;
    }
    int status = 0;
    const uint64_t seed = running_seeds.extract(wait(&status)).mapped();
    if (WIFSIGNALED(status)) fmt::print("seed {}: ended by signal {}\n", seed, WTERMSIG(status));
    std::fflush(stdout);
    if (status != 0) ++failure_count;
  }
  return failure_count;
}

int RunMain(int argument_count, char** argument_values) {
  Arguments arguments;
  std::string log_level = "critical";
  CLI::App app("Runs simulated Twinleaf clusters through seeded faults and checks every promise.");
  app.add_option("--first-seed", arguments.first_seed, "The first seed");
  app.add_option("--seed-count", arguments.seed_count, "The number of consecutive seeds");
  app.add_option("--jobs", arguments.job_count, "Parallel processes")->check(CLI::PositiveNumber);
  app.add_option("--timeout", arguments.timeout_seconds, "Real seconds allowed for each seed");
  app.add_option("--episodes", arguments.run.episode_count, "Episodes of faults for each seed");
  app.add_option("--faults", arguments.run.fault_names, "The faults to draw from; default: all")
      ->delimiter(',')
      ->check(CLI::IsMember(FaultInjector::GetFaultNames()));
  CLI::Option* sql = app.add_flag("--sql", arguments.runs_sql,
                                  "Run an SQL application instead of key-value programs");
  app.add_flag("--corrupt-messages", arguments.corrupts_messages,
               "Change the payloads of messages, and check only that no node terminates")
      ->needs(sql);
  app.add_option("--applications", arguments.application_names,
                 "The applications to draw from; default: all")
      ->delimiter(',')
      ->check(CLI::IsMember(sql_workloads::GetApplicationNames()))
      ->needs(sql);
  app.add_option("--alter", arguments.changes_schema,
                 "Change the schema meanwhile; default: drawn from the seed")
      ->needs(sql);
  app.add_option("--backup", arguments.makes_backups,
                 "Back up and restore meanwhile; default: drawn from the seed")
      ->needs(sql);
  app.add_option("--clock-offset", arguments.max_clock_offset_ms,
                 "Each node's wall clock is wrong by up to this many milliseconds")
      ->needs(sql);
  app.add_option("--burst-length", arguments.mean_burst_length,
                 "Mean transactions of a client between two pauses")
      ->check(CLI::PositiveNumber)
      ->needs(sql);
  app.add_option("--aggregators", arguments.aggregator_count, "Default: drawn from the seed")
      ->check(CLI::Range(2, 1000));
  app.add_option("--leaves", arguments.leaf_count, "Default: drawn from the seed")
      ->check(CLI::Range(2, 1000));
  app.add_option("--partitions", arguments.partition_count, "Default: drawn from the seed")
      ->check(CLI::Range(1, 65'536));
  app.add_option("--log-level", log_level,
                 "'info' shows faults and cluster events, 'debug' also SQL statements")
      ->check(CLI::IsMember({"trace", "debug", "info", "warning", "error", "critical"}));
  CLI11_PARSE(app, argument_count, argument_values);
  spdlog::set_level(spdlog::level::from_str(log_level));

  // A single seed runs in this process, for debuggers.
  const uint64_t failure_count = arguments.seed_count == 1
                                     ? (RunSeed(arguments, arguments.first_seed) ? 0 : 1)
                                     : RunSeedsInProcesses(arguments);
  fmt::print("{} of {} seeds failed\n", failure_count, arguments.seed_count);
  return failure_count == 0 ? 0 : 1;
}

}  // namespace
}  // namespace twinleaf::simulation

int main(int argument_count, char** argument_values) {
  return twinleaf::simulation::RunMain(argument_count, argument_values);
}
