#include <gmock/gmock.h>

#include "base/errors.h"
#include "tests/simulation/control_plane_fixture.h"
#include "tests/simulation/harness/availability_probe.h"
#include "tests/simulation/harness/data_workload.h"
#include "tests/simulation/harness/randomized_run.h"
#include "tests/support/workloads/list_workload.h"
#include "tests/support/workloads/transfer_workload.h"

// What clients see of failures, with the real control plane and pair protocol.
namespace twinleaf::simulation {
namespace {

using test_support::Step;
using namespace std::chrono_literals;

// One client that increments a row of one partition.
struct Probe {
  int success_count = 0;
  int error_count = 0;
  int unknown_outcome_count = 0;
  Duration last_success_time{};
  Duration longest_outage{};
};

class TransactionFailureTest : public ControlPlaneFixture {
 protected:
  void StartLoad(const ClusterOptions& options = {}) {
    StartCluster(options);
    simulated_io::Scheduler* scheduler = &cluster_->simulator();
    workloads_.push_back(std::make_unique<DataWorkload>(
        cluster_.get(), std::make_unique<workloads::ListWorkload>(scheduler, 10ms, 200)));
    workloads_.push_back(std::make_unique<DataWorkload>(
        cluster_.get(), std::make_unique<workloads::TransferWorkload>(scheduler, 10ms, 200)));
    for (const auto& workload : workloads_) {
      for (SimulatedNode* node : cluster_->aggregators()) workload->StartClients(*node);
    }
    probes_.resize(options.partition_count, {.last_success_time = cluster_->now()});
    for (PartitionId id = 0; id < options.partition_count; ++id) {
      cluster_->GetAggregator(0).StartClient(
          0, [this, id](access::DataClient& client) { RunProbe(client, id); });
    }
    cluster_->RunFor(500ms);
  }

  // Checks the histories. No write may have had an unknown outcome.
  void StopLoad() {
    is_stopped_ = true;
    for (const auto& workload : workloads_) workload->Stop();
    for (const auto& workload : workloads_) {
      workload->Verify();
      EXPECT_EQ(workload->statistics().unknown_outcome_count, 0);
    }
    for (PartitionId id = 0; id < probes_.size(); ++id) {
      EXPECT_EQ(probes_[id].unknown_outcome_count, 0);
      EXPECT_EQ(Run({{Step::Kind::kGet, id, "probe"}}), std::to_string(probes_[id].success_count));
    }
  }

  // Returns the value of the last row, or "error NUMBER".
  std::string Run(const std::vector<Step>& steps) {
    std::string value;
    const Status status =
        cluster_->RunClient(cluster_->GetAggregator(0), [&](access::DataClient& client) {
          TL_ASSIGN_OR_RETURN(const auto rows,
                              test_support::RunScript(*client.CreateSession(), steps));
          if (!rows.empty()) value = rows.back().value;
          return OkStatus();
        });
    return status.ok() ? value : fmt::format("error {}", GetErrorCode(status).number);
  }

  std::vector<Probe> probes_;

 private:
  void RunProbe(access::DataClient& client, PartitionId id) {
    const auto session = client.CreateSession();
    for (Probe& probe = probes_[id]; !is_stopped_; io::SleepFiber(5ms)) {
      const Status status =
          test_support::RunScript(*session, {{Step::Kind::kAdd, id, "probe", "1"}}).status();
      probe.longest_outage =
          std::max(probe.longest_outage, cluster_->now() - probe.last_success_time);
      if (status.ok()) probe.last_success_time = cluster_->now();
      ++(status.ok()                                ? probe.success_count
         : HasErrorCode(status, errors::kRetryable) ? probe.error_count
                                                    : probe.unknown_outcome_count);
    }
  }

  std::vector<std::unique_ptr<DataWorkload>> workloads_;
  bool is_stopped_ = false;
};

// The engine asserts that each commit is above its partition's closed timestamp.
TEST_F(TransactionFailureTest, TimestampsIncreaseAfterAllNodesRestartWithEarlierClocks) {
  StartCluster();
  const uint32_t partition_count = cluster_->options().partition_count;
  for (PartitionId id = 0; id < partition_count; ++id) {
    EXPECT_EQ(Run({{Step::Kind::kAdd, id, "row", "1"}}), "1");
  }
  cluster_->RunFor(6s);
  for (SimulatedNode& node : cluster_->nodes()) {
    node.LosePower();
    node.host().ShiftWallClock(-24h);
  }
  for (SimulatedNode& node : cluster_->nodes()) cluster_->StartNode(node);
  ExpectHealthy();
  for (PartitionId id = 0; id < partition_count; ++id) {
    EXPECT_EQ(Run({{Step::Kind::kAdd, id, "row", "1"}}), "2");
  }
}

TEST_F(TransactionFailureTest, SnapshotSurvivesADetachDuringItsReads) {
  StartCluster();
  std::vector<Step> reads;
  for (PartitionId id = 0; id < cluster_->options().partition_count; ++id) {
    if (&cluster_->GetPrimary(id) == &cluster_->GetLeaf(0)) {
      reads.push_back({Step::Kind::kGet, id, "row"});
    }
  }
  bool is_detached = false;
  std::optional<Status> result;
  cluster_->GetAggregator(1).StartClient(0, [&](access::DataClient& client) {
    const auto session = client.CreateSession();
    session->BeginTransaction(access::Isolation::kRepeatableRead);
    Status status;
    while (status.ok() && !is_detached) status = test_support::RunScript(*session, reads).status();
    result = status;
  });
  cluster_->RunFor(100ms);
  EXPECT_EQ(cluster_->ChangeNode(topology::NodeChange::DETACH, cluster_->GetLeaf(0)), OkStatus());
  EXPECT_TRUE(cluster_->WaitUntil([&] { return IsDown(cluster_->GetLeaf(0)); }));
  cluster_->RunFor(100ms);
  is_detached = true;
  ASSERT_TRUE(cluster_->WaitUntil([&] { return result.has_value(); }));
  EXPECT_EQ(result, OkStatus());
}

enum class LeafFault { kKill, kPowerLoss, kFreeze, kIsolation };

class LeafFailureTest : public TransactionFailureTest,
                        public testing::WithParamInterface<LeafFault> {};

TEST_P(LeafFailureTest, WritesResumeWithinTwoSecondsAndOtherPartitionsSeeNoError) {
  StartLoad();
  SimulatedNode& leaf = cluster_->GetLeaf(0);
  std::vector<bool> is_affected(probes_.size());
  for (PartitionId id = 0; id < probes_.size(); ++id) {
    is_affected[id] = &cluster_->GetPrimary(id) == &leaf;
  }
  if (GetParam() == LeafFault::kKill) leaf.Kill();
  if (GetParam() == LeafFault::kPowerLoss) leaf.LosePower();
  leaf.SetPaused(GetParam() == LeafFault::kFreeze);
  cluster_->fabric().SetIsolated(leaf.name(), GetParam() == LeafFault::kIsolation);
  cluster_->RunFor(4s);
  leaf.SetPaused(false);
  cluster_->fabric().Heal();
  cluster_->StartNode(leaf);
  ExpectHealthy();
  cluster_->RunFor(500ms);
  StopLoad();
  for (PartitionId id = 0; id < probes_.size(); ++id) {
    EXPECT_LE(probes_[id].longest_outage, 2s) << "partition " << id;
    EXPECT_TRUE(is_affected[id] || probes_[id].error_count == 0) << "partition " << id;
  }
}

INSTANTIATE_TEST_SUITE_P(Faults, LeafFailureTest,
                         testing::Values(LeafFault::kKill, LeafFault::kPowerLoss,
                                         LeafFault::kFreeze, LeafFault::kIsolation));

TEST_F(TransactionFailureTest, RollingRestartOfLeavesCausesNoError) {
  StartLoad();
  for (SimulatedNode* leaf : cluster_->leaves()) {
    leaf->RequestStop();
    ASSERT_TRUE(cluster_->WaitUntil([&] { return !leaf->is_running(); }));
    cluster_->StartNode(*leaf);
    ExpectHealthy();
  }
  StopLoad();
  for (const Probe& probe : probes_) {
    EXPECT_EQ(probe.error_count, 0);
    EXPECT_LE(probe.longest_outage, 500ms);
  }
}

TEST_F(TransactionFailureTest, LocksOfDeadAndFrozenAggregatorsAreFreeWithinTwoSeconds) {
  StartLoad();
  std::vector<Step> steps;
  for (const int index : {1, 2}) {
    std::vector<Step> writes;
    for (PartitionId id = 0; id < probes_.size(); ++id) {
      writes.push_back({Step::Kind::kAdd, id, fmt::format("held/{}", index), "1"});
      steps.push_back(writes.back());
    }
    cluster_->GetAggregator(index).StartClient(0, [writes](access::DataClient& client) {
      const auto session = client.CreateSession();
      session->BeginTransaction(access::Isolation::kReadCommitted);
      EXPECT_TRUE(test_support::RunScript(*session, writes).ok());
      io::SleepFiber(60s);
    });
  }
  cluster_->RunFor(1s);
  cluster_->GetAggregator(1).LosePower();
  cluster_->GetAggregator(2).SetPaused(true);
  const Duration failure_time = cluster_->now();
  EXPECT_EQ(Run(steps), "1");
  EXPECT_LE(cluster_->now() - failure_time, 2s);
  cluster_->GetAggregator(2).SetPaused(false);
  StopLoad();
}

TEST_F(TransactionFailureTest, LostPairFailsOnlyStatementsThatNeedIt) {
  StartCluster();
  SimulatedNode& leaf = cluster_->GetPrimary(0);
  SimulatedNode& partner = *cluster_->FindPartner(leaf);
  std::vector<Step> lost;
  std::vector<Step> others;
  for (PartitionId id = 0; id < cluster_->options().partition_count; ++id) {
    const SimulatedNode* primary = &cluster_->GetPrimary(id);
    (primary == &leaf || primary == &partner ? lost : others)
        .push_back({Step::Kind::kAdd, id, "row", "1"});
  }
  leaf.Kill();
  partner.Kill();
  cluster_->RunFor(5s);
  EXPECT_EQ(Run(others), "1");
  const Duration start_time = cluster_->now();
  EXPECT_EQ(Run({lost[0]}), "error 1213");
  EXPECT_EQ(Run({others[0], lost[0]}), "error 1213");
  EXPECT_EQ(Run({{Step::Kind::kScan, others[0].partition}, {Step::Kind::kScan, lost[0].partition}}),
            "error 1213");
  EXPECT_LE(cluster_->now() - start_time, 150ms);
  EXPECT_EQ(Run(others), "2");
}

TEST(TransactionSafeguardTest, CheckerDetectsRemovalOfOutcomeLookup) {
  const auto has_expected_violation =
      testing::Contains(testing::ContainsRegex("write [0-9]+ was|accounts sum to"));
  std::vector<std::string> violations;
  for (uint64_t seed = 1; seed <= 50 && !testing::Value(violations, has_expected_violation);
       ++seed) {
    RunOptions options{.cluster = DrawClusterOptions(seed), .fault_names = {"kill", "disk-stall"}};
    options.cluster.engine.safeguards.looks_up_outcomes = false;
    violations = RunRandomizedFaults(options).violations;
  }
  EXPECT_THAT(violations, has_expected_violation);
}

// The leaf keeps its lease up to the promotion, and one aggregator still routes to it afterwards.
TEST_F(TransactionFailureTest, SuccessorSkipsTheLeaseOnlyOnceEveryAggregatorKnowsIt) {
  for (const bool checks_routing : {true, false}) {
    ClusterOptions options;
    options.replication.safeguards.checks_routing = checks_routing;
    StartCluster(options);
    SimulatedNode& leaf = cluster_->GetPrimary(0);
    SimulatedNode& stale = cluster_->GetAggregator(2);
    const auto run_step = [&](SimulatedNode& aggregator, const Step& step) {
      std::string value = "error";
      cluster_
          ->RunClient(aggregator,
                      [&](access::DataClient& client) {
                        TL_ASSIGN_OR_RETURN(const auto rows, test_support::RunScript(
                                                                 *client.CreateSession(), {step}));
                        value = rows.empty() ? "" : rows.back().value;
                        return OkStatus();
                      })
          .IgnoreError();
      return value;
    };
    const Step increment{Step::Kind::kAdd, 0, "row", "1"};
    ASSERT_NE(run_step(stale, increment), "error");
    leaf.SetMapWithheld(true);
    stale.SetMapWithheld(true);
    const AvailabilityProbe first(cluster_.get(), cluster_->GetAggregator(0));
    const AvailabilityProbe second(cluster_.get(), cluster_->GetAggregator(1));
    for (const char* name : {"aggregator-0", "aggregator-1"}) {
      cluster_->fabric().SetBlocked(leaf.name(), name, true);
    }
    ASSERT_TRUE(cluster_->WaitUntil([&] { return IsDown(leaf); }));
    while (run_step(cluster_->GetAggregator(1), increment) == "error") cluster_->RunFor(10ms);
    EXPECT_EQ(run_step(stale, {Step::Kind::kGet, 0, "row"}) == "1", !checks_routing);
  }
}

}  // namespace
}  // namespace twinleaf::simulation
