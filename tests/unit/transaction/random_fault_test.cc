#include <gtest/gtest.h>

#include <cstdlib>

#include "tests/support/workloads/list_workload.h"
#include "tests/support/workloads/order_workload.h"
#include "tests/support/workloads/transfer_workload.h"
#include "tests/unit/transaction/log_checker.h"
#include "tests/unit/transaction/scripted_cluster.h"

// The workloads under random faults. Failovers are instant here, so they come far more often than
// the pair protocol would allow. TWINLEAF_FIRST_SEED and TWINLEAF_SEED_COUNT select other seeds.
namespace twinleaf::transaction {
namespace {

using Cluster = ScriptedCluster;
using namespace std::chrono_literals;

// Injects one fault and schedules its end.
void InjectFault(Cluster& cluster, bool shifts_clocks) {
  simulated_io::Simulator& simulator = cluster.simulator();
  std::mt19937_64& random = simulator.random();
  const PartitionId partition = random() % Cluster::kPartitionCount;
  const int other_leaf =
      (cluster.GetPrimary(partition) + 1 + random() % (Cluster::kLeafCount - 1)) %
      Cluster::kLeafCount;
  const NodeId leaf = Cluster::GetLeafId(random() % Cluster::kLeafCount);
  const NodeId aggregator = Cluster::GetAggregatorId(random() % Cluster::kAggregatorCount);
  const NodeId node = random() % 2 == 0 ? leaf : aggregator;
  const Duration duration = simulator.DrawDuration(1ms, random() % 8 == 0 ? 2500ms : 60ms);
  const auto toggle = [&](const auto& set_fault) {
    set_fault(true);
    simulator.Schedule(duration, [set_fault] { set_fault(false); });
  };
  switch (random() % 10) {
    case 0:
      return cluster.FailOver(partition, other_leaf, Cluster::PendingRecords::kKept);
    case 1:
      return cluster.FailOver(partition, other_leaf, Cluster::PendingRecords::kLost);
    case 2:
      return cluster.StartMove(partition, other_leaf);
    case 3:
      return cluster.BreakLink(leaf, aggregator);
    case 4:
      return toggle([=, &cluster](bool is_on) { cluster.SetLogPaused(partition, is_on); });
    case 5:
      return toggle([=, &cluster](bool is_on) { cluster.SetLease(partition, !is_on); });
    case 6:
      return toggle([=, &cluster](bool is_on) { cluster.SetPaused(node, is_on); });
    case 7:
      return toggle([=, &cluster](bool is_on) { cluster.SetMapWithheld(node, is_on); });
    case 8:
      if (!shifts_clocks) return;
      return cluster.GetHost(node).ShiftWallClock(simulator.DrawDuration(0s, 200s) - 100s);
    default:
      using enum MessageType;
      const std::vector<MessageType> type_groups[] = {
          {kPrepare, kCommitOnePhase, kStageWrites, kValidateLocks},
          {kResolve},
          {kSealSnapshot},
          {kPinSnapshot}};
      return toggle([=, &cluster, types = type_groups[random() % 4]](bool is_on) {
        if (!is_on) return cluster.ReleaseMessages(aggregator, leaf);
        for (const MessageType type : types) cluster.HoldMessages(aggregator, leaf, type);
      });
  }
}

// Injects a fault that concerns the cluster clock. Most calls do nothing, so that generations last.
void InjectClockFault(Cluster& cluster) {
  simulated_io::Simulator& simulator = cluster.simulator();
  std::mt19937_64& random = simulator.random();
  const NodeId server = Cluster::GetClockServerId(0);
  const NodeId node = random() % 2 == 0
                          ? Cluster::GetLeafId(random() % Cluster::kLeafCount)
                          : Cluster::GetAggregatorId(random() % Cluster::kAggregatorCount);
  const auto toggle = [&](const auto& set_fault) {
    set_fault(true);
    simulator.Schedule(simulator.DrawDuration(1ms, random() % 8 == 0 ? 800ms : 60ms),
                       [set_fault] { set_fault(false); });
  };
  const double rate = random() % 2 == 0 ? 0.95 : 1.045;
  const uint64_t choice = random() % 64;
  if (choice < 8) {
    cluster.GetHost(choice < 2 ? server : node).SetClockRate(rate);
  } else if (choice < 12) {
    toggle([=, &cluster](bool is_on) { cluster.SetBlocked(node, server, is_on); });
  } else if (choice < 16) {
    toggle([=, &cluster](bool is_on) { cluster.SetBlocked(server, node, is_on); });
  } else if (choice == 16) {
    toggle([=, &cluster](bool is_on) { cluster.SetPaused(server, is_on); });
  } else if (choice == 17) {
    toggle([=, &cluster](bool is_on) { cluster.SetNodeDown(server, is_on); });
  } else if (choice == 18) {
    cluster.RestartClockServer(0);
  }
}

// Returns the first violation.
Status RunSeed(uint64_t seed, EngineOptions options = {}, bool logs_before_images = false,
               bool has_cluster_clock = false) {
  options.increment_training_count = seed % 4 == 0 ? 1 : 0;
  if (seed % 3 == 0) options.max_small_branch_size = options.max_time_slice_size = 1;
  if (seed % 6 == 0) {
    options.max_unstaged_size = seed % 12 == 0 ? 0 : 300;
    options.staged_part_size = 24;
  }
  std::vector<std::unique_ptr<workloads::Workload>> workloads;
  Cluster cluster(seed, options);
  if (logs_before_images) cluster.EnableBinaryLog();
  if (has_cluster_clock) cluster.AddClockServers();
  simulated_io::Simulator& simulator = cluster.simulator();
  workloads.push_back(std::make_unique<workloads::ListWorkload>(&simulator, 10ms, 8));
  workloads.push_back(std::make_unique<workloads::TransferWorkload>(&simulator, 10ms, 8));
  workloads.push_back(std::make_unique<workloads::TransferWorkload>(
      &simulator, 4ms, 2, workloads::TransferWorkload::Kind::kIncrements));
  for (int i = 0; i < 24; ++i) {
    const int aggregator = i / 3 % Cluster::kAggregatorCount;
    cluster.StartFiber(aggregator, [&cluster, aggregator, &workload = *workloads[i % 3]] {
      workload.RunClient(cluster.GetCoordinator(aggregator));
    });
  }
  for (int i = 0; i < 60; ++i) {
    simulator.RunFor(simulator.DrawDuration(0ms, 150ms));
    InjectFault(cluster, /*shifts_clocks=*/true);
    if (has_cluster_clock) InjectClockFault(cluster);
  }
  for (const auto& workload : workloads) workload->Stop();
  simulator.RunFor(15s);
  ScriptedClient checker(&cluster);
  for (const auto& workload : workloads) {
    EXPECT_EQ(workload->running_client_count(), 0) << "seed " << seed;
    EXPECT_EQ(workload->statistics().unknown_outcome_count, 0) << "seed " << seed;
    EXPECT_GT(workload->statistics().success_count, 0) << "seed " << seed;
    TL_RETURN_IF_ERROR(checker.Wait(
        checker.StartTask([&](auto&) { return workload->Check(cluster.GetCoordinator(0)); })));
  }
  simulator.RunFor(200s);
  EXPECT_EQ(cluster.CountMetadata(MetadataKind::kPrepared), 0) << "seed " << seed;
  EXPECT_EQ(cluster.CountMetadata(MetadataKind::kIncrements), 0) << "seed " << seed;
  EXPECT_EQ(cluster.CountMetadata(MetadataKind::kStaged), 0) << "seed " << seed;
  EXPECT_EQ(cluster.CountMetadata(MetadataKind::kPartialValue), 0) << "seed " << seed;
  EXPECT_EQ(cluster.CountMetadata(MetadataKind::kOutcome), 0) << "seed " << seed;
  return CheckLogs(cluster);
}

Status RunOrderSeed(uint64_t seed, bool has_cluster_clock = false) {
  const bool shifts_clocks = seed % 2 == 0 || has_cluster_clock;
  EngineOptions options{.increment_training_count = 0};
  if (seed % 3 == 0) options.max_inline_step_count = 0;
  std::optional<workloads::OrderWorkload> workload;
  Cluster cluster(seed, options);
  simulated_io::Simulator& simulator = cluster.simulator();
  if (has_cluster_clock) cluster.AddClockServers();
  workload.emplace(&simulator, 4ms, [=] { return !shifts_clocks; });
  for (int i = 0; i < 8; ++i) {
    const int aggregator = i % Cluster::kAggregatorCount;
    cluster.StartFiber(
        aggregator, [&, aggregator] { workload->RunClient(cluster.GetCoordinator(aggregator)); });
  }
  for (int i = 0; i < 30; ++i) {
    simulator.RunFor(simulator.DrawDuration(0ms, 150ms));
    InjectFault(cluster, shifts_clocks);
    if (has_cluster_clock) InjectClockFault(cluster);
  }
  workload->Stop();
  simulator.RunFor(15s);
  EXPECT_GT(workload->statistics().success_count, 0) << "seed " << seed;
  ScriptedClient checker(&cluster);
  return checker.Wait(
      checker.StartTask([&](auto&) { return workload->Check(cluster.GetCoordinator(0)); }));
}

// Returns whether a checker finds a wrong result. Errors and timeouts do not count.
bool FindsViolation(const Safeguards& safeguards) {
  for (uint64_t seed = 1; seed <= 100; ++seed) {
    if (absl::IsDataLoss(RunSeed(seed, {.safeguards = safeguards}))) return true;
  }
  return false;
}

uint64_t GetSetting(const char* variable, uint64_t default_value) {
  const char* value = std::getenv(variable);
  return value == nullptr ? default_value : std::stoul(value);
}

void CheckSeeds(absl::FunctionRef<Status(uint64_t)> run_seed, uint64_t default_seed_count = 30) {
  const uint64_t first_seed = GetSetting("TWINLEAF_FIRST_SEED", 1);
  const uint64_t seed_count = GetSetting("TWINLEAF_SEED_COUNT", default_seed_count);
  for (uint64_t seed = first_seed; seed < first_seed + seed_count; ++seed) {
    const Status status = run_seed(seed);
    EXPECT_TRUE(status.ok()) << "seed " << seed << ": " << status;
  }
}

TEST(RandomFaultTest, HistoriesAreCorrect) {
  CheckSeeds([](uint64_t seed) { return RunSeed(seed); });
}

TEST(RandomFaultTest, HistoriesOfSpilledTransactionsAreCorrect) {
  CheckSeeds(
      [](uint64_t seed) {
        return RunSeed(seed, {.max_unspilled_size = seed % 5 * 100},
                       /*logs_before_images=*/seed % 7 == 0);
      },
      /*default_seed_count=*/12);
}

TEST(RandomFaultTest, BeforeImagesAreThePrecedingValues) {
  CheckSeeds([](uint64_t seed) { return RunSeed(seed, {}, /*logs_before_images=*/true); });
}

TEST(RandomFaultTest, ReadsAgreeOnTheOrderOfCommits) {
  CheckSeeds([](uint64_t seed) { return RunOrderSeed(seed); });
}

TEST(RandomFaultTest, HistoriesWithTheClusterClockAreCorrect) {
  CheckSeeds(
      [](uint64_t seed) {
        EngineOptions options;
        if (seed % 5 == 0) options.max_unspilled_size = 100;
        return RunSeed(seed, options, /*logs_before_images=*/false, /*has_cluster_clock=*/true);
      },
      /*default_seed_count=*/12);
}

TEST(RandomFaultTest, ReadsWithTheClusterClockAgreeOnTheOrderOfCommits) {
  CheckSeeds([](uint64_t seed) { return RunOrderSeed(seed, /*has_cluster_clock=*/true); });
}

TEST(RandomFaultTest, CheckerDetectsRemovalOfOutcomeLookup) {
  EXPECT_TRUE(FindsViolation({.looks_up_outcomes = false}));
}

TEST(RandomFaultTest, CheckerDetectsIncrementsThatIgnoreEachOther) {
  EXPECT_TRUE(FindsViolation({.counts_undecided_increments = false}));
}

TEST(RandomFaultTest, CheckerDetectsReadsThatSkipPreparedRows) {
  EXPECT_TRUE(FindsViolation({.waits_for_prepared_rows = false}));
}

}  // namespace
}  // namespace twinleaf::transaction
