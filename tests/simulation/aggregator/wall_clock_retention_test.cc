// One wall clock that is ahead deletes nothing that is retained for a period.

#include <algorithm>

#include "tests/simulation/aggregator/forced_recovery_fixture.h"

namespace twinleaf::aggregator {
namespace {

using namespace std::chrono_literals;

class WallClockRetentionTest : public ForcedRecoveryTest {};

TEST_F(WallClockRetentionTest, KeyChangeRecordsRemain) {
  Execute("CREATE TABLE t (id INT PRIMARY KEY, tag INT)");
  Execute("INSERT INTO t SELECT n, n FROM numbers");
  Execute("UPDATE t SET id = id + 1000");
  cluster_->RunFor(2s);
  const size_t entry_count = CountStoredEntries();
  cluster_->FindNode(GetState().master_id())->host().ShiftWallClock(72h);
  cluster_->RunFor(25s);
  EXPECT_EQ(CountStoredEntries(), entry_count);
}

class BinaryLogRetentionTest : public ClusterFixture {};

TEST_F(BinaryLogRetentionTest, BinaryLogFilesRemain) {
  simulation::ClusterOptions options{.aggregator_count = 5, .witness_log_limit = 0};
  // The size limit holds all that the test writes, so only the period could release it.
  options.replication.log_retention_size = 64 << 20;
  StartSqlCluster(options);
  Execute("SET GLOBAL log_bin = ON");
  Execute("CREATE TABLE t (id INT PRIMARY KEY, body LONGBLOB)");
  for (int id = 0; id < 8; ++id) {
    Execute(fmt::format("INSERT INTO t VALUES ({}, REPEAT('a', 3000000))", id));
  }
  cluster_->RunFor(2s);
  ASSERT_THAT(Query("SHOW BINARY LOGS"), testing::HasSubstr(";"));
  cluster_->GetPrimary(0).host().ShiftWallClock(72h);
  Execute("DELETE FROM t");
  cluster_->RunFor(70s);
  EXPECT_THAT(Query("SHOW BINARY LOGS"), testing::HasSubstr(".000001,"));
}

class SharedWallClockTest : public ClusterFixture {};

TEST_F(SharedWallClockTest, NewMasterDoesNotConfirmTheClockOfItsOwnMachine) {
  StartSqlCluster({});
  simulation::SimulatedNode& leaf = cluster_->GetLeaf(0);
  simulation::SimulatedNode& aggregator = cluster_->GetAggregator(1);
  aggregator.Kill();
  aggregator.options().agent.failure_domain = leaf.options().agent.failure_domain;
  cluster_->StartNode(aggregator);
  ExpectHealthy();
  for (simulation::SimulatedNode* node : {&leaf, &aggregator}) node->host().ShiftWallClock(72h);
  const io::Clock& clock = *cluster_->client_environment().clock;
  io::Timer timer(cluster_->client_environment().loop);
  Duration max_lead{};
  timer.StartPeriodic(1ms, [&] {
    const WallTime now = clock.GetWallTime();
    max_lead = std::max<Duration>({max_lead, leaf.control().GetConfirmedWallTime().value() - now,
                                   leaf.control().CorrectWallTime(now + 72h) - now});
  });
  for (int i = 0; i < 10; ++i) {
    // The master forgets the readings of its previous term meanwhile.
    cluster_->RunFor(6s + i * 10ms);
    ASSERT_EQ(cluster_->BecomeMaster(i % 2 == 0 ? aggregator : cluster_->GetAggregator(0)),
              OkStatus());
  }
  EXPECT_LT(max_lead, 1s);
}

}  // namespace
}  // namespace twinleaf::aggregator
