#include <gtest/gtest-spi.h>

#include <functional>
#include <optional>

#include "base/errors.h"
#include "tests/simulation/control_plane_fixture.h"
#include "tests/simulation/harness/availability_probe.h"
#include "tests/support/programs/key_value_program.h"

// What open transactions see of planned moves and graceful stops.
namespace twinleaf::simulation {
namespace {

using test_support::RunScript;
using topology::NodeChange;
using Kind = test_support::Step::Kind;
using namespace std::chrono_literals;

class PlannedMoveTest : public ControlPlaneFixture {
 protected:
  // Starts a transaction that runs a step of `kind` in partition 0 before and after `idle_time`.
  // Returns the primary of that partition.
  SimulatedNode& StartTransaction(Kind kind, Duration idle_time) {
    cluster_->GetAggregator(1).StartClient(0, [=, this](access::DataClient& client) {
      const auto session = client.CreateSession();
      session->BeginTransaction(kind == Kind::kGet ? access::Isolation::kRepeatableRead
                                                   : access::Isolation::kReadCommitted);
      Status status = RunScript(*session, {{kind, 0, "key", "1"}}).status();
      io::SleepFiber(idle_time);
      status.Update(RunScript(*session, {{kind, 0, "key", "2"}}).status());
      status.Update(session->Commit());
      result_ = status;
    });
    cluster_->RunFor(500ms);
    return cluster_->GetPrimary(0);
  }

  Status WaitForResult() {
    cluster_->WaitUntil([&] { return result_.has_value(); }, 200s);
    return result_.value_or(MakeError(errors::kInternal, "the transaction has not ended"));
  }

  bool WaitForExit(const SimulatedNode& leaf, Duration timeout) {
    return cluster_->WaitUntil([&] { return !leaf.is_running(); }, timeout);
  }

  // Applies `inject` to a leaf whose pair is being removed, and whose move waits for a transaction.
  void ExpectFailoverDuringRemoval(const std::function<void(SimulatedNode&)>& inject) {
    StartCluster();
    SimulatedNode& leaf = StartTransaction(Kind::kPut, 100s);
    topology::MapChange change;
    change.mutable_node()->set_action(NodeChange::REMOVE);
    change.mutable_node()->add_nodes(leaf.name());
    change.mutable_node()->add_nodes(cluster_->FindPartner(leaf)->name());
    ASSERT_EQ(cluster_->SubmitChange(cluster_->GetMaster(), change), OkStatus());
    const AvailabilityProbe probe(cluster_.get(), cluster_->GetAggregator(2));
    cluster_->RunFor(5s);
    ASSERT_EQ(CountPrimaries(leaf), 1);
    inject(leaf);
    EXPECT_TRUE(cluster_->WaitUntil(
        [&] { return CountPrimaries(leaf) == 0 && cluster_->AreAllPartitionsServing(); }, 6s));
  }

 private:
  std::optional<Status> result_;
};

TEST_F(PlannedMoveTest, DetachWaitsForALongTransaction) {
  StartCluster();
  const SimulatedNode& leaf = StartTransaction(Kind::kPut, 80s);
  ASSERT_EQ(cluster_->ChangeNode(NodeChange::DETACH, leaf), OkStatus());
  EXPECT_EQ(WaitForResult(), OkStatus());
  EXPECT_TRUE(cluster_->WaitUntil([&] { return IsDown(leaf); }, 2s));
}

// An expected failure: journal/bugs/open/planned-moves-fail-statements.md.
TEST_F(PlannedMoveTest, IdleTransactionDoesNotDelayADetachment) {
  StartCluster();
  const SimulatedNode& leaf = StartTransaction(Kind::kPut, 80s);
  ASSERT_EQ(cluster_->ChangeNode(NodeChange::DETACH, leaf), OkStatus());
  const bool has_moved = cluster_->WaitUntil([&] { return CountPrimaries(leaf) == 0; }, 60s);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(has_moved), "has_moved");
  EXPECT_EQ(WaitForResult(), OkStatus());
}

TEST_F(PlannedMoveTest, FailureOfTheTargetSparesOpenTransactions) {
  StartCluster();
  const SimulatedNode& leaf = StartTransaction(Kind::kPut, 10s);
  ASSERT_EQ(cluster_->ChangeNode(NodeChange::DETACH, leaf), OkStatus());
  cluster_->RunFor(2s);
  SimulatedNode& target = *cluster_->FindPartner(leaf);
  target.Kill();
  cluster_->RunFor(2s);
  cluster_->StartNode(target);
  EXPECT_EQ(WaitForResult(), OkStatus());
  EXPECT_TRUE(cluster_->WaitUntil([&] { return IsDown(leaf); }));
}

TEST_F(PlannedMoveTest, StoppingLeafWaitsForATransaction) {
  StartCluster();
  SimulatedNode& leaf = StartTransaction(Kind::kPut, 40s);
  leaf.RequestStop();
  EXPECT_EQ(WaitForResult(), OkStatus());
  EXPECT_TRUE(WaitForExit(leaf, 2s));
}

// An expected failure: journal/bugs/open/planned-moves-fail-statements.md.
TEST_F(PlannedMoveTest, TransactionOutlastsTheStopOfItsLeaf) {
  StartCluster();
  StartTransaction(Kind::kPut, 80s).RequestStop();
  const Status status = WaitForResult();
  const int error_number = status.ok() ? 0 : GetErrorCode(status).number;
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(error_number, 0), "1213");
}

TEST_F(PlannedMoveTest, StoppingLeafWaitsForASnapshotAndIsNotReplacedMeanwhile) {
  StartCluster({.spare_count = 1});
  SimulatedNode& leaf = StartTransaction(Kind::kGet, 50s);
  const SimulatedNode* partner = cluster_->FindPartner(leaf);
  leaf.RequestStop();
  EXPECT_EQ(WaitForResult(), OkStatus());
  EXPECT_TRUE(WaitForExit(leaf, 2s));
  cluster_->RunFor(5s);
  EXPECT_EQ(cluster_->FindPartner(*partner), &leaf);
  EXPECT_TRUE(cluster_->WaitUntil([&] { return cluster_->FindPartner(*partner) != &leaf; }, 10s));
}

TEST_F(PlannedMoveTest, StoppingLeafHandsOverAndExitsWithinItsTimeout) {
  for (const Kind kind : {Kind::kPut, Kind::kGet}) {
    StartCluster();
    SimulatedNode& leaf = StartTransaction(kind, 100s);
    leaf.RequestStop();
    EXPECT_TRUE(cluster_->WaitUntil([&] { return CountPrimaries(leaf) == 0; }, 56s));
    EXPECT_TRUE(WaitForExit(leaf, kind == Kind::kPut ? 2s : 61s));
    EXPECT_EQ(CountEvents("leaf_failed"), 0);
  }
}

TEST_F(PlannedMoveTest, PairKeepsServingIfThePartnerOfAWaitingLeafIsStoppedToo) {
  for (const Kind kind : {Kind::kPut, Kind::kGet}) {
    StartCluster();
    SimulatedNode& leaf = StartTransaction(kind, 100s);
    SimulatedNode& partner = *cluster_->FindPartner(leaf);
    leaf.RequestStop();
    cluster_->RunFor(10s);
    const AvailabilityProbe probe(cluster_.get(), cluster_->GetAggregator(2));
    partner.RequestStop();
    EXPECT_TRUE(WaitForExit(leaf, 3s));
    cluster_->RunFor(3s);
    EXPECT_TRUE(partner.is_running());
    cluster_->StartNode(leaf);
    EXPECT_TRUE(cluster_->WaitUntil([&] { return CountPrimaries(partner) == 0; }, 20s));
    cluster_->RunFor(2s);
    EXPECT_LE(probe.GetLongestOutage() / 1ms, 500);
  }
}

TEST_F(PlannedMoveTest, RemovedLeafWithAStalledDiskFailsOver) {
  ExpectFailoverDuringRemoval([](SimulatedNode& leaf) { leaf.disk().SetStalled(true); });
}

TEST_F(PlannedMoveTest, RemovedLeafWithASlowDiskIsDemoted) {
  ExpectFailoverDuringRemoval([](SimulatedNode& leaf) { leaf.disk().SetExtraLatency(20ms); });
}

TEST_F(PlannedMoveTest, RemovedLeafThatIsCutFromTheAggregatorsFailsOver) {
  ExpectFailoverDuringRemoval([&](const SimulatedNode& leaf) {
    for (const SimulatedNode* aggregator : cluster_->aggregators()) {
      cluster_->fabric().SetBlocked(leaf.name(), aggregator->name(), true);
      cluster_->fabric().SetBlocked(aggregator->name(), leaf.name(), true);
    }
  });
}

}  // namespace
}  // namespace twinleaf::simulation
