// A lock of GET_LOCK() has one holder, and the next one sees all that the former ever commits.

#include <string>

#include "tests/simulation/aggregator/cluster_fixture.h"
#include "tests/simulation/aggregator/server_fixture.h"

namespace twinleaf::aggregator {
namespace {

using namespace std::chrono_literals;
using simulation::SimulatedNode;

constexpr std::string_view kRead = "SELECT * FROM t WHERE id = 1";
constexpr std::string_view kWrite = "UPDATE t SET n = 1 WHERE id = 1";

// `holder_` has the lock on the second aggregator, and `client_` is the next holder.
class UserLockTest : public ClusterFixture {
 protected:
  void SetUp() override {
    StartSqlCluster({.aggregator_count = 5, .leaf_count = 2, .partition_count = 1});
    Execute("CREATE TABLE t (id INT PRIMARY KEY, n INT)");
    Execute("INSERT INTO t VALUES (1, 0)");
    aggregator_ = &cluster_->GetAggregator(1);
    primary_ = &cluster_->GetPrimary(0);
    replica_ = cluster_->FindPartner(*primary_);
    holder_ = Connect(1);
    ASSERT_EQ(holder_->Query("SELECT GET_LOCK('job', 0)"), "1");
    ASSERT_EQ(holder_->Query(kRead), "1,0");
  }

  void TearDown() override {
    holder_.reset();
    ClusterFixture::TearDown();
  }

  // The write waits for the replica, but not long enough for a failover.
  void StartSlowWrite() {
    replica_->disk().SetExtraLatency(350ms);
    holder_->SendQuery(kWrite);
    cluster_->RunFor(5ms);
    replica_->disk().SetExtraLatency(0ms);
  }

  void ExpectNextHolderToRead(const std::string& row) {
    ASSERT_EQ(Query("SELECT GET_LOCK('job', 20)"), "1");
    std::string answer;
    EXPECT_TRUE(cluster_->WaitUntil([&] { return !(answer = Query(kRead)).starts_with("ERROR"); }));
    EXPECT_EQ(answer, row);
    cluster_->RunFor(5s);
    EXPECT_EQ(Query(kRead), row);
  }

  SimulatedNode* aggregator_ = nullptr;
  SimulatedNode* primary_ = nullptr;
  SimulatedNode* replica_ = nullptr;
  std::unique_ptr<TestClient> holder_;
};

TEST_F(UserLockTest, NextHolderSeesTheWriteOfAnAggregatorThatRestartedAtOnce) {
  ASSERT_EQ(cluster_->BecomeMaster(*aggregator_), OkStatus());
  SetElectionManual(true);
  cluster_->RunFor(2s);
  ASSERT_EQ(holder_->Query("INSERT INTO t VALUES (2, 0)"), "OK 1");
  ASSERT_EQ(Query(kRead), "1,0");
  StartSlowWrite();
  aggregator_->Kill();
  cluster_->StartNode(*aggregator_);
  cluster_->RunFor(30ms);
  ExpectNextHolderToRead("1,1");
  EXPECT_EQ(CountEvents("aggregator_failed"), 0);
}

TEST_F(UserLockTest, NextHolderSeesTheWriteOnALeafThatSkippedTheFailure) {
  primary_->SetMapWithheld(true);
  StartSlowWrite();
  aggregator_->Kill();
  ASSERT_TRUE(cluster_->WaitUntil([&] { return IsDown(*aggregator_); }));
  Execute("REMOVE AGGREGATOR 'aggregator-1'");
  cluster_->RunFor(5ms);
  primary_->SetMapWithheld(false);
  ExpectNextHolderToRead("1,1");
}

TEST_F(UserLockTest, LockOutlastsItsConnectionWhileAWriteHasAnUnknownOutcome) {
  for (SimulatedNode* leaf : {primary_, replica_}) leaf->SetPaused(true);
  EXPECT_THAT(holder_->Query(kWrite), IsError(1180));
  holder_.reset();
  EXPECT_EQ(Query("SELECT GET_LOCK('job', 3), GET_LOCK('other', 0)"), "0,1");
  for (SimulatedNode* leaf : {primary_, replica_}) leaf->SetPaused(false);
  ASSERT_EQ(Query("SELECT GET_LOCK('job', 20)"), "1");
  std::string answer;
  EXPECT_TRUE(cluster_->WaitUntil([&] { return !(answer = Query(kRead)).starts_with("ERROR"); }));
  ExpectNextHolderToRead(answer);
}

TEST_F(UserLockTest, ReleaseTakesEffectOnceACommitIsDecided) {
  ASSERT_EQ(holder_->Query("BEGIN"), "OK");
  ASSERT_EQ(holder_->Query(kWrite), "OK 1");
  for (SimulatedNode* leaf : {primary_, replica_}) leaf->SetPaused(true);
  EXPECT_THAT(holder_->Query("COMMIT"), IsError(1180));
  EXPECT_EQ(holder_->Query("SELECT RELEASE_LOCK('job')"), "1");
  EXPECT_EQ(Query("SELECT GET_LOCK('job', 3)"), "0");
  for (SimulatedNode* leaf : {primary_, replica_}) leaf->SetPaused(false);
  EXPECT_EQ(Query("SELECT GET_LOCK('job', 20)"), "1");
}

TEST_F(UserLockTest, NextHolderSeesTheSchemaChangeOfAFailedAggregator) {
  primary_->disk().SetExtraLatency(50ms);
  replica_->disk().SetExtraLatency(50ms);
  holder_->SendQuery("ALTER TABLE t MODIFY n DECIMAL(5, 2)");
  cluster_->RunFor(30ms);
  aggregator_->Kill();
  ASSERT_TRUE(cluster_->WaitUntil([&] { return IsDown(*aggregator_); }));
  ExpectNextHolderToRead("1,0.00");
}

TEST_F(UserLockTest, ReleaseTakesEffectOnceACatalogChangeIsDecided) {
  for (SimulatedNode* voter : GetVoters()) voter->disk().SetStalled(voter != aggregator_);
  EXPECT_THAT(holder_->Query("CREATE USER created"), IsError(1180));
  EXPECT_EQ(holder_->Query("SELECT RELEASE_LOCK('job')"), "1");
  EXPECT_EQ(Query("SELECT GET_LOCK('job', 3)"), "0");
  for (SimulatedNode& node : cluster_->nodes()) node.disk().SetStalled(false);
  EXPECT_EQ(Query("SELECT GET_LOCK('job', 5)"), "1");
  Execute("DROP USER created");
}

TEST_F(UserLockTest, MasterRefusesACatalogChangeFromBeforeTheFailureOfItsAggregator) {
  cluster_->fabric().SetIsolated(aggregator_->name(), true);
  topology::MapChange change;
  change.mutable_catalog()->set_expected_version(GetState().catalog().version());
  (*change.mutable_catalog()->mutable_puts())["late"] = "value";
  aggregator_->control().SubmitChange(change, [](const Status&) {});
  ASSERT_TRUE(cluster_->WaitUntil([&] { return IsDown(*aggregator_); }));
  ASSERT_EQ(Query("SELECT GET_LOCK('job', 0)"), "1");
  cluster_->fabric().SetIsolated(aggregator_->name(), false);
  cluster_->RunFor(1s);
  EXPECT_FALSE(HasCatalogEntry("late"));
}

TEST_F(UserLockTest, LockIsGrantedAlthoughALinkIsInBackoff) {
  cluster_->fabric().StallConnections("aggregator-1", "aggregator-4");
  EXPECT_EQ(holder_->Query("SELECT GET_LOCK('other', 3)"), "1");
}

TEST_F(UserLockTest, NoLockIsGrantedUntilAMasterKnowsTheThreadsOfARestartedAggregator) {
  SetElectionManual(true);
  cluster_->RunFor(2s);
  SimulatedNode& master = cluster_->GetMaster();
  master.Kill();
  aggregator_->Kill();
  aggregator_->options().agent.shard_count = 4;
  cluster_->StartNode(*aggregator_);
  master.options().agent.shard_count = 4;
  for (SimulatedNode* leaf : cluster_->leaves()) leaf->disk().SetStalled(true);
  for (SimulatedNode* voter : cluster_->aggregators()) voter->disk().SetStalled(voter != &master);
  cluster_->StartNode(master);
  std::vector<std::unique_ptr<TestClient>> clients(8);
  int holder_count = 0;
  for (auto& client : clients) client = Connect(0);
  for (int i = 7; i >= 0; --i)
    holder_count += clients[i]->Query("SELECT GET_LOCK('job', 0)") == "1";
  EXPECT_EQ(holder_count, 0);

  for (SimulatedNode& node : cluster_->nodes()) node.disk().SetStalled(false);
  ExpectHealthy();
  for (const auto& client : clients)
    holder_count += client->Query("SELECT GET_LOCK('job', 0)") == "1";
  EXPECT_EQ(holder_count, 1);
}

}  // namespace
}  // namespace twinleaf::aggregator
