#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include <optional>
#include <vector>

#include "tests/simulation/control_plane_fixture.h"
#include "tests/support/programs/key_value_program.h"
#include "transaction/clock/clock_protocol.h"

// Snapshots of the cluster clock, with the real control plane and pair protocol.
namespace twinleaf::simulation {
namespace {

using test_support::RunScript;
using test_support::Step;
using namespace std::chrono_literals;

class ClusterClockTest : public ControlPlaneFixture {
 protected:
  void SetUp() override { StartCluster({.clock_server = {.min_pin_rate = 1}}); }

  SimulatedNode& GetClockServer() {
    return *cluster_->FindNode(transaction::FindClockServer(cluster_->GetMap()).value().node_id);
  }

  std::vector<Step> MakeSteps(Step::Kind kind) {
    std::vector<Step> steps;
    steps.reserve(cluster_->options().partition_count);
    for (PartitionId id = 0; id < cluster_->options().partition_count; ++id) {
      steps.push_back({kind, id, "row", "1"});
    }
    return steps;
  }

  // A transaction reads one partition before all rows change and `event` runs, and all afterwards.
  void ExpectSnapshotToSurvive(absl::FunctionRef<void()> event) {
    bool has_snapshot = false;
    bool has_event_ended = false;
    const auto run_transaction = [&](access::DataClient& client) -> Status {
      const auto reader = client.CreateSession();
      const auto writer = client.CreateSession();
      // The first snapshot starts the clock, and the write makes the coordinator join.
      reader->BeginTransaction(access::Isolation::kRepeatableRead);
      TL_RETURN_IF_ERROR(reader->AcquireTransactionSnapshot());
      reader->Rollback();
      io::SleepFiber(500ms);
      TL_RETURN_IF_ERROR(RunScript(*writer, MakeSteps(Step::Kind::kAdd)).status());
      reader->BeginTransaction(access::Isolation::kRepeatableRead);
      TL_RETURN_IF_ERROR(RunScript(*reader, {{Step::Kind::kGet, 0, "row"}}).status());
      TL_RETURN_IF_ERROR(RunScript(*writer, MakeSteps(Step::Kind::kAdd)).status());
      for (has_snapshot = true; !has_event_ended;) io::SleepFiber(10ms);
      TL_RETURN_IF_ERROR(RunScript(*writer, MakeSteps(Step::Kind::kAdd)).status());
      TL_ASSIGN_OR_RETURN(const auto rows, RunScript(*reader, MakeSteps(Step::Kind::kGet)));
      EXPECT_EQ(rows,
                std::vector(cluster_->options().partition_count, test_support::Row{"row", "1"}));
      return OkStatus();
    };
    std::optional<Status> result;
    cluster_->GetAggregator(&GetClockServer() == &cluster_->GetAggregator(0) ? 1 : 0)
        .StartClient(0, [&](access::DataClient& client) { result = run_transaction(client); });
    cluster_->WaitUntil([&] { return has_snapshot || result; });
    event();
    has_event_ended = true;
    cluster_->WaitUntil([&] { return result.has_value(); });
    EXPECT_THAT(result, testing::Optional(OkStatus()));
  }
};

TEST_F(ClusterClockTest, SnapshotSurvivesTheLossOfAPrimary) {
  ExpectSnapshotToSurvive([&] {
    cluster_->GetPrimary(1).Kill();
    cluster_->RunFor(20s);
  });
}

TEST_F(ClusterClockTest, SnapshotSurvivesAFailoverAndTheFailback) {
  ExpectSnapshotToSurvive([&] {
    SimulatedNode& leaf = cluster_->GetPrimary(1);
    leaf.Kill();
    cluster_->RunFor(2s);
    cluster_->StartNode(leaf);
    ExpectHealthy();
  });
}

TEST_F(ClusterClockTest, SnapshotSurvivesTheLossOfTheClockServer) {
  ExpectSnapshotToSurvive([&] { GetClockServer().LosePower(); });
}

// An expected failure: journal/bugs/open/clock-server-failure-disturbs-clients.md.
TEST_F(ClusterClockTest, SilentClockServerDelaysNoWrite) {
  ExpectSnapshotToSurvive([] {});
  SimulatedNode& server = GetClockServer();
  PartitionId id = 0;
  while (FindCopy(cluster_->GetMap().GetPartition(id), server.id()) != nullptr) ++id;
  server.SetPaused(true);
  int64_t max_delay_ms = 0;
  const auto write_rows = [&](access::DataClient& client) -> Status {
    for (const Duration end_time = cluster_->now() + 1s; cluster_->now() < end_time;) {
      const Duration start_time = cluster_->now();
      TL_RETURN_IF_ERROR(
          RunScript(*client.CreateSession(), {{Step::Kind::kAdd, id, "row", "1"}}).status());
      max_delay_ms = std::max(max_delay_ms, (cluster_->now() - start_time) / 1ms);
    }
    return OkStatus();
  };
  ASSERT_EQ(
      cluster_->RunClient(cluster_->GetAggregator(&server == &cluster_->GetAggregator(0) ? 1 : 0),
                          write_rows),
      OkStatus());
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(max_delay_ms, 100), "max_delay_ms");
}

TEST_F(ClusterClockTest, SnapshotSurvivesARebalance) {
  ExpectSnapshotToSurvive([&] {
    for (int i = 0; i < 4; ++i) cluster_->StartNode(cluster_->AddLeaf(/*is_spare=*/false));
    ExpectHealthy();
    topology::MapChange change;
    change.mutable_rebalance();
    EXPECT_EQ(cluster_->SubmitChange(cluster_->GetMaster(), change), OkStatus());
    ExpectHealthy();
  });
}

}  // namespace
}  // namespace twinleaf::simulation
