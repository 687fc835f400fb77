// A standby applies another cluster's log archive, and serves a consistent state once promoted.

#include <gtest/gtest-spi.h>

#include <algorithm>
#include <memory>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "ddl/jobs/job.h"
#include "ddl/standby/standby_state.h"
#include "tests/simulation/aggregator/log_archive_fixture.h"
#include "topology/partition_rules.h"

namespace twinleaf::aggregator {
namespace {

using namespace std::chrono_literals;
using testing::AllOf;
using testing::Contains;
using testing::HasSubstr;
using testing::StartsWith;

constexpr const char* kStartStatement = "START STANDBY FROM 's3://bucket/log'";

// The fixture's functions apply to the current one of two clusters, which share only the bucket.
class StandbyTest : public LogArchiveFixture {
 protected:
  void TearDown() override {
    LogArchiveFixture::TearDown();
    SwitchCluster();
    LogArchiveFixture::TearDown();
  }

  void StartSource() {
    StartArchivedCluster(options_);
    WaitForBaseCopies();
  }

  void SwitchCluster() {
    std::swap(cluster_, other_cluster_);
    std::swap(client_, other_client_);
  }

  // Replaces the other cluster with a new one, and switches to it.
  void SwitchToNewCluster() {
    SwitchCluster();
    client_.reset();
    if (cluster_ != nullptr) {
      EXPECT_THAT(cluster_->violations(), testing::IsEmpty());
    }
    cluster_.reset();
    ++options_.seed;
    options_.server.storage.s3_disk = bucket_;
    cluster_ = std::make_unique<simulation::SimulatedCluster>(options_);
    ExpectHealthy();
    client_ = Connect(options_.aggregator_count - 1, "");
  }

  void SwitchToNewStandby() {
    SwitchToNewCluster();
    Execute(kStartStatement);
  }

  void RunBothClusters(Duration duration) {
    for (; duration > 0s; duration -= 100ms) {
      cluster_->RunFor(100ms);
      other_cluster_->RunFor(100ms);
    }
  }

  void PromoteStandby() {
    Execute("PROMOTE STANDBY");
    Execute("USE shop");
  }

  void WaitForSchemaJobs() {
    EXPECT_TRUE(cluster_->WaitUntil([this] {
      return std::ranges::all_of(ddl::DecodeJobs(GetState().catalog()).value(),
                                 [](const auto& entry) { return HasEnded(entry.second); });
    }));
  }

  // Runs `statements` slowly, and then promotes a standby at every `stride`th recovery point of
  // that time. Each must have all effects of a statement or none.
  void ExpectAtomicPromotions(const std::vector<std::string>& statements, size_t stride) {
    cluster_->RunFor(2s);
    const size_t earlier_point_count = ListArchiveFiles("/points/").size();
    std::vector<std::string> dumps = {DumpDatabase("shop")};
    for (const std::string& statement : statements) {
      cluster_->fabric().SetLatency(10ms, 20ms);
      Execute(statement);
      cluster_->fabric().SetLatency(50us, 200us);
      dumps.push_back(DumpDatabase("shop"));
    }
    cluster_->RunFor(600ms);
    const size_t point_count = ListArchiveFiles("/points/").size();
    cluster_->RunFor(2s);
    options_.aggregator_count = 1;
    std::vector<std::string> points = ListArchiveFiles("/points/");
    for (size_t count = point_count; count > earlier_point_count; count -= stride) {
      SCOPED_TRACE(count);
      for (; points.size() > count; points.pop_back()) {
        ASSERT_EQ(bucket_->RemoveFile(points.back()), OkStatus());
      }
      SwitchToNewStandby();
      PromoteStandby();
      WaitForSchemaJobs();
      const std::string dump = DumpDatabase("shop");
      EXPECT_THAT(count == point_count ? std::vector{dumps.back()} : dumps, Contains(dump));
      cluster_->RunFor(2s);  // The merges of materialized views have staged parts until they end.
      ExpectConsistentEntries(0);
      SwitchCluster();
    }
  }

  simulation::ClusterOptions options_{
      .leaf_count = 2,
      .partition_count = 4,
      .replication = {.log_retention_size = 64 << 20},
      .engine = {.max_unstaged_size = 16 << 10, .staged_part_size = 4 << 10}};
  std::unique_ptr<simulation::SimulatedCluster> other_cluster_;
  std::unique_ptr<TestClient> other_client_;
};

TEST_F(StandbyTest, FollowsFailuresAndMovesOfBothClustersAndLosesOnlyTheLastSeconds) {
  StartSource();
  CreateBank();
  StartTransfers(200ms);
  SwitchToNewStandby();
  RunBothClusters(3s);
  for (int i = 0; i < 2; ++i) {
    SwitchCluster();
    for (simulation::SimulatedNode* node : {&cluster_->GetLeaf(0), &cluster_->GetAggregator(0)}) {
      node->LosePower();
      RunBothClusters(3s);
      cluster_->StartNode(*node);
      RunBothClusters(2s);
    }
    for (int j = 0; j < 2; ++j) cluster_->StartNode(cluster_->AddLeaf(/*is_spare=*/false));
    RunBothClusters(1s);
    client_->SendQuery("REBALANCE PARTITIONS");
    RunBothClusters(3s);
    EXPECT_THAT(client_->ReadAnswer(), StartsWith("OK"));
  }
  EXPECT_THAT(Query("SHOW STANDBY STATUS"), StartsWith("s3://bucket/log,applying,"));
  const Duration loss_time = other_cluster_->now();
  PromoteStandby();
  EXPECT_EQ(ListWrongBalances("shop"), "");
  const std::string ids = ';' + Query("SELECT id FROM transfers") + ';';
  for (const auto& [id, time] : acknowledgement_times_) {
    ASSERT_TRUE(loss_time - time < 2s || ids.find(fmt::format(";{};", id)) != std::string::npos);
  }
  EXPECT_GT(acknowledged_transfer_count_, 500);
  ExpectConsistentEntries(0);
}

TEST_F(StandbyTest, ConcurrentIncrementsAreCutInCommitOrder) {
  options_.server.storage.s3_disk = bucket_;
  StartSqlCluster(options_);
  CreateBank();
  // The decisions of the transfers overtake each other, also while the base copies are taken.
  cluster_->fabric().SetLatency(100us, 20ms);
  StartTransfers(1ms, /*client_count=*/16);
  Execute("SET GLOBAL log_archive = 's3://bucket/log'");
  cluster_->RunFor(11s);
  StopTransfers();
  options_.aggregator_count = 1;
  int promotion_count = 0;
  for (;; ++promotion_count) {
    ASSERT_EQ(bucket_->RemoveFile(ListArchiveFiles("/points/").back()), OkStatus());
    SwitchToNewStandby();
    if (!Query("PROMOTE STANDBY").starts_with("OK")) break;
    EXPECT_EQ(ListWrongBalances("shop"), "");
    SwitchCluster();
  }
  EXPECT_THAT(Query("SHOW STANDBY STATUS"), HasSubstr("no usable base copy"));
  EXPECT_GT(promotion_count, 12);
}

TEST_F(StandbyTest, SchemaChangesAreAtomic) {
  StartSource();
  Execute("CREATE TABLE t (id INT, a INT NOT NULL, b TEXT)");
  Execute("INSERT INTO t VALUES (1, 10, 'x'), (2, 20, 'y'), (3, 30, 'z'), (4, 40, NULL)");
  ExpectAtomicPromotions(
      {"BACKUP DATABASE shop TO 's3://bucket/base'", "ALTER TABLE t ADD PRIMARY KEY (id)",
       "ALTER TABLE t MODIFY a VARCHAR(9) NOT NULL, ADD UNIQUE (a)",
       "ALTER TABLE t ADD SHARD KEY (a)", "CREATE TABLE u AS SELECT * FROM t",
       "CREATE MATERIALIZED VIEW m AS SELECT a, COUNT(*) FROM u GROUP BY a", "TRUNCATE t",
       "DROP TABLE t", "RESTORE TABLE t FROM 's3://bucket/base'"},
      /*stride=*/1);
}

TEST_F(StandbyTest, LoadsAndLargeTransactionsAreAtomic) {
  StartSource();
  Execute("CREATE TABLE t (id INT PRIMARY KEY, a MEDIUMTEXT)");
  Execute("CREATE REFERENCE TABLE r (id INT PRIMARY KEY)");
  Execute("CREATE MATERIALIZED VIEW m AS SELECT id % 3 AS g, COUNT(*) FROM t GROUP BY id % 3");
  ExpectAtomicPromotions({"INSERT INTO r VALUES (1), (2), (3), (4), (5)",
                          "INSERT INTO t SELECT -id, REPEAT(id, 30000) FROM r", PrepareLoad("t"),
                          "DELETE FROM t WHERE id % 3 = 0"},
                         /*stride=*/1);
}

TEST_F(StandbyTest, InterruptedCopiesAndPassesContinue) {
  options_.partition_count = 2;
  StartArchivedCluster(options_);
  Execute("CREATE TABLE t (id INT PRIMARY KEY, n INT NOT NULL, a MEDIUMTEXT)");
  for (int id = 0; id < 100; ++id) {
    if (id == 50) WaitForBaseCopies();
    Execute(fmt::format("INSERT INTO t VALUES ({0}, 0, REPEAT({0}, 30000))", id));
    Execute("BEGIN");
    Execute(fmt::format("UPDATE t SET n = n + 1 WHERE id = {}", id % 4));
    Execute("COMMIT");
  }
  cluster_->RunFor(2s);
  const std::string dump = DumpDatabase("shop");
  SwitchToNewStandby();
  client_->SendQuery("PROMOTE STANDBY");
  // A fence makes the running tasks fail at their next commit.
  const auto fence_tasks = [this](access::DataClient& client) {
    const auto state = ddl::ReadStandbyState(GetState().catalog());
    const ddl::Resources resources{cluster_->GetAggregator(0).GetSqlEnvironment(), &client};
    return state.ok() ? FenceStandbyTasks(resources, *state).status() : OkStatus();
  };
  cluster_->fabric().SetLatency(2ms, 3ms);
  while (ddl::IsStandby(GetState().catalog()) && cluster_->now() < 20s) {
    cluster_->RunFor(100ms);
    cluster_->RunClient(cluster_->GetAggregator(0), fence_tasks).IgnoreError();
  }
  EXPECT_THAT(client_->ReadAnswer(), StartsWith("OK"));
  EXPECT_EQ(DumpDatabase("shop"), dump);
}

TEST_F(StandbyTest, AccountsSequencesAndViewsContinue) {
  StartSource();
  // The timestamps of the source are ahead of the standby's clocks.
  cluster_->GetAggregator(2).host().ShiftWallClock(1h);
  Execute("CREATE TABLE t (id INT AUTO_INCREMENT PRIMARY KEY, a INT)");
  Execute("CREATE MATERIALIZED VIEW m AS SELECT a, COUNT(*) AS n FROM t GROUP BY a");
  Execute("INSERT INTO t (a) VALUES (1), (1), (1), (1), (1), (1), (1), (1), (2)");
  const std::string deleted_id = Query("SELECT MAX(id) FROM t");
  Execute("DELETE FROM t WHERE a = 2");
  for (int i = 0; i < 20; ++i) Execute(fmt::format("CREATE OR REPLACE VIEW v AS SELECT {}", i));
  Execute("CREATE TEMPORARY TABLE scratch AS SELECT * FROM t");
  Execute("CREATE USER clerk IDENTIFIED BY 'secret'");
  Execute("GRANT SELECT ON shop.* TO clerk");
  Execute("ALTER USER root IDENTIFIED BY 'other'");
  Execute("SET GLOBAL wait_timeout = 77");
  Execute("SET GLOBAL super_read_only = ON");
  cluster_->RunFor(6s);
  SwitchToNewStandby();
  PromoteStandby();
  ExpectConsistentEntries(0);
  Execute("INSERT INTO t (a) SELECT 3 FROM t");
  EXPECT_EQ(Query("SELECT COUNT(*) FROM t WHERE id > " + deleted_id), "8");
  EXPECT_EQ(Query("SELECT * FROM m ORDER BY a"), "1,8;3,8");
  EXPECT_EQ(Query("SELECT @@global.wait_timeout, @@log_archive"), "77,");
  EXPECT_EQ(Connect(0)->Query("SELECT * FROM v"), "19");
  TestClient clerk(&cluster_->simulator(), cluster_->client_environment(),
                   cluster_->GetAggregator(1).GetMysqlAddress());
  ASSERT_EQ(clerk.LogIn("clerk", "secret", "shop"), "OK");
  EXPECT_EQ(clerk.Query("SELECT COUNT(*) FROM t"), "16");
  Execute("ALTER TABLE t ADD KEY (a)");
  EXPECT_EQ(Query("SHOW STANDBY STATUS"), "");
}

TEST_F(StandbyTest, PromotionGrantsNoLocalAccountWithTheNameOfARole) {
  StartSource();
  Execute("CREATE ROLE staff, kept");
  Execute("CREATE USER clerk IDENTIFIED BY 'secret' DEFAULT ROLE staff, kept");
  cluster_->RunFor(6s);
  SwitchToNewCluster();
  Execute("CREATE USER staff");
  Execute("GRANT ALL ON *.* TO staff");
  Execute(kStartStatement);
  Execute("PROMOTE STANDBY");
  EXPECT_THAT(Query("SHOW WARNINGS"), HasSubstr("`staff`@`%` is not granted to `clerk`@`%`"));
  EXPECT_EQ(Query("SELECT from_user FROM mysql.role_edges"), "kept");
}

TEST_F(StandbyTest, PromotionRepeatsAnUpgradeJobThatItHasRolledBack) {
  options_.cluster_version = cluster_version::kSafetyFixes - 1;
  StartSource();
  Execute("CREATE TABLE t (id INT PRIMARY KEY, a INT AS (id + 1))");
  Execute("INSERT INTO t (id) VALUES (1)");
  // The job waits for this transaction.
  const std::unique_ptr<TestClient> writer = Connect(1);
  ASSERT_EQ(writer->Query("BEGIN"), "OK");
  ASSERT_THAT(writer->Query("DELETE FROM t"), StartsWith("OK"));
  Execute("FINALIZE UPGRADE");
  cluster_->RunFor(6s);
  constexpr std::string_view kStates =
      "SELECT state FROM information_schema.schema_jobs WHERE operation LIKE 'UPGRADE%' ORDER BY 1";
  ASSERT_EQ(Query(kStates), "running");
  options_.cluster_version = cluster_version::kSupported.max;
  SwitchToNewStandby();
  PromoteStandby();
  cluster_->RunFor(20s);
  EXPECT_EQ(Query(kStates), "failed;succeeded");
}

TEST_F(StandbyTest, LastRecoveryPointOutlastsTheExpiryPeriod) {
  options_.leaf_count = 4;
  StartSource();
  Execute("SET GLOBAL log_archive_expire_seconds = 20");
  CreateBank();
  SwitchToNewStandby();
  RunBothClusters(5s);
  SwitchCluster();
  // The primary of partition 0 deletes the expired files.
  for (int i = 0; i < options_.leaf_count; ++i) {
    simulation::SimulatedNode& leaf = cluster_->GetLeaf(i);
    if (topology::FindCopy(GetState().partitions(0), leaf.id()) == nullptr) leaf.Kill();
  }
  RunBothClusters(45s);
  SwitchCluster();
  PromoteStandby();
  EXPECT_EQ(Query("SELECT COUNT(*) FROM accounts"), "4");
}

TEST_F(StandbyTest, ArchiveThatBeganBeforeTheStandbyExpires) {
  StartSource();
  SwitchToNewCluster();
  Execute("SET GLOBAL log_archive = 's3://bucket/own'");
  Execute("SET GLOBAL log_archive_expire_seconds = 8");
  RunBothClusters(3s);
  ASSERT_THAT(ListArchiveFiles("/own/points/"), testing::Not(testing::IsEmpty()));
  Execute(kStartStatement);
  RunBothClusters(5s);
  const std::vector<std::string> old_paths = ListArchiveFiles("/own/log-");
  RunBothClusters(30s);
  EXPECT_THAT(ListArchiveFiles("/own/log-"),
              testing::Each(testing::Not(testing::AnyOfArray(old_paths))));
}

TEST_F(StandbyTest, StaysPromotableBeforeALostObject) {
  StartSource();
  CreateBank();
  SwitchToNewStandby();
  RunBothClusters(5s);
  SwitchCluster();
  const std::vector<std::string> earlier_paths = ListArchiveFiles("/log-");
  for (int i = 0; i < 6; ++i) {
    Execute("UPDATE accounts SET balance = balance + 1");
    cluster_->RunFor(1s);
  }
  std::vector<std::string> paths;
  std::ranges::set_difference(ListArchiveFiles("/log-"), earlier_paths, std::back_inserter(paths));
  ASSERT_EQ(bucket_->RemoveFile(paths.at(2)), OkStatus());
  SwitchCluster();
  cluster_->RunFor(3s);
  PromoteStandby();
  EXPECT_EQ(Query("SELECT COUNT(*), COUNT(DISTINCT balance), MAX(balance) < 6 FROM accounts"),
            "4,1,1");
}

TEST_F(StandbyTest, StaysPromotableBeforeALostObjectThatFollowsItsBaseCopy) {
  StartSource();
  CreateBank();
  cluster_->RunFor(2s);
  const std::vector<std::string> earlier_paths = ListArchiveFiles("/log-");
  for (int i = 0; i < 6; ++i) {
    Execute("UPDATE accounts SET balance = balance + 1");
    cluster_->RunFor(1s);
  }
  std::vector<std::string> paths;
  std::ranges::set_difference(ListArchiveFiles("/log-"), earlier_paths, std::back_inserter(paths));
  ASSERT_EQ(bucket_->RemoveFile(paths.at(2)), OkStatus());
  SwitchToNewStandby();
  cluster_->RunFor(3s);
  PromoteStandby();
  EXPECT_EQ(Query("SELECT COUNT(*), COUNT(DISTINCT balance), MAX(balance) < 6 FROM accounts"),
            "4,1,1");
}

TEST_F(StandbyTest, LostRecoveryPointIsReportedAndReplaced) {
  StartSource();
  CreateBank();
  SwitchToNewStandby();
  RunBothClusters(40s);
  const std::vector<std::string> paths = ListArchiveFiles("/points/");
  for (size_t i = 0; i + 4 < paths.size(); ++i)
    ASSERT_EQ(bucket_->RemoveFile(paths[i]), OkStatus());
  EXPECT_THAT(Query("SHOW STANDBY STATUS"), HasSubstr("unreadable file points/"));
  RunBothClusters(8s);
  PromoteStandby();
  EXPECT_EQ(Query("SELECT COUNT(*) FROM accounts"), "4");
}

TEST_F(StandbyTest, StopsAtAGapUntilTheArchiveHasNewBaseCopies) {
  options_.replication = simulation::ClusterOptions().replication;
  options_.replication.log_retention_size = 0;
  StartSource();
  Execute("CREATE TABLE t (id INT PRIMARY KEY, a TEXT)");
  Execute("INSERT INTO t VALUES (-1, ''), (-2, ''), (-3, ''), (-4, '')");
  SwitchToNewStandby();
  RunBothClusters(3s);
  SwitchCluster();
  bucket_->SetReachable(false);
  Execute("DELETE FROM t");
  for (int id = 1; id < 30; ++id) {
    Execute(fmt::format("INSERT INTO t VALUES ({}, REPEAT('x', 30000))", id));
    RunBothClusters(300ms);
  }
  const std::string dump = DumpDatabase("shop");
  SwitchCluster();
  EXPECT_THAT(Query("SHOW STANDBY STATUS"), HasSubstr("the bucket is unreachable"));
  EXPECT_THAT(Query("PROMOTE STANDBY"), HasSubstr("the bucket is unreachable"));
  bucket_->SetReachable(true);
  RunBothClusters(10s);
  EXPECT_THAT(other_client_->Query("SHOW LOG ARCHIVE"), HasSubstr(";"));
  EXPECT_THAT(Query("SHOW STANDBY STATUS"),
              AllOf(HasSubstr("applying"), testing::EndsWith("NULL")));
  PromoteStandby();
  EXPECT_EQ(DumpDatabase("shop"), dump);
}

TEST_F(StandbyTest, PromotionNeedsTheClusterVersionOfTheLastWrites) {
  const auto install_next_release = [this] {
    const ClusterVersion version = GetCurrentRelease().versions.max;
    for (simulation::SimulatedNode& node : cluster_->nodes()) {
      node.Kill();
      node.options().agent.release = {"next", {version, version + 1}};
      cluster_->StartNode(node);
      ExpectHealthy();
    }
    client_ = Connect(0, "");
  };
  StartSource();
  Execute("CREATE TABLE t (id INT PRIMARY KEY)");
  install_next_release();
  SwitchToNewStandby();
  install_next_release();
  RunBothClusters(3s);
  SwitchCluster();
  Execute("FINALIZE UPGRADE");
  Execute("INSERT INTO shop.t VALUES (1)");
  RunBothClusters(3s);
  SwitchCluster();
  ASSERT_THAT(Query("PROMOTE STANDBY"), testing::HasSubstr("upgrade it"));
  Execute("FINALIZE UPGRADE");
  PromoteStandby();
  EXPECT_EQ(Query("SELECT id FROM t"), "1");
}

TEST_F(StandbyTest, SourceCanBeLostJustAfterTheRenewalOfABaseCopy) {
  StartSource();
  Execute("CREATE TABLE t (id INT PRIMARY KEY)");
  Execute("INSERT INTO t VALUES (1), (2), (3)");
  Execute("SET GLOBAL log_archive_expire_seconds = 80");
  const std::vector<std::string> first_copies = ListArchiveFiles("/copy-");
  ASSERT_TRUE(cluster_->WaitUntil([&] { return ListArchiveFiles("/copy-") != first_copies; }));
  cluster_->RunFor(20ms);
  SwitchToNewStandby();
  PromoteStandby();
  EXPECT_EQ(Query("SELECT COUNT(*) FROM t"), "3");
}

TEST_F(StandbyTest, PreviousBaseCopyIsDeletedMinutesAfterTheRenewal) {
  StartSource();
  const std::vector<std::string> first_copies = ListArchiveFiles("/copy-");
  for (simulation::SimulatedNode& node : cluster_->nodes()) node.host().ShiftWallClock(25h);
  cluster_->RunFor(5min + 10s);
  EXPECT_EQ(ListArchiveFiles("/copy-").size(), 2 * first_copies.size());
  cluster_->RunFor(5min);
  EXPECT_THAT(ListArchiveFiles("/copy-"),
              AllOf(testing::SizeIs(first_copies.size()), testing::Not(Contains(first_copies[0]))));
}

TEST_F(StandbyTest, FollowsTheRestoreOfALostPair) {
  options_.leaf_count = 4;
  StartSource();
  CreateBank();
  StartTransfers(100ms);
  SwitchToNewStandby();
  SwitchCluster();
  RunBothClusters(2500ms);
  simulation::SimulatedNode& leaf = cluster_->GetPrimary(0);
  simulation::SimulatedNode& partner = *cluster_->FindPartner(leaf);
  leaf.Kill();
  partner.Kill();
  RunBothClusters(3s);
  StopTransfers();
  Execute(fmt::format("REMOVE LEAF '{}', '{}' FORCE", leaf.name(), partner.name()));
  Execute("DELETE FROM transfers WHERE id < 20");
  RunBothClusters(8s);
  const std::string dump = DumpDatabase("shop");
  SwitchCluster();
  PromoteStandby();
  EXPECT_EQ(DumpDatabase("shop"), dump);
  ExpectConsistentEntries(0);
}

// An expected failure: journal/design/standby.md.
TEST_F(StandbyTest, FollowsTheOtherPairsWhileAPairOfTheSourceIsDown) {
  options_.leaf_count = 4;
  StartSource();
  Execute("CREATE TABLE t (id INT PRIMARY KEY)");
  cluster_->RunFor(2s);
  simulation::SimulatedNode& leaf = cluster_->GetPrimary(0);
  cluster_->FindPartner(leaf)->Kill();
  leaf.Kill();
  cluster_->RunFor(3s);
  int row_count = 0;
  for (int id = 0; id < 10; ++id) {
    if (Query(fmt::format("INSERT INTO t VALUES ({})", id)) == "OK 1") ++row_count;
  }
  cluster_->RunFor(20s);
  SwitchToNewStandby();
  PromoteStandby();
  const std::string count = Query("SELECT COUNT(*) FROM t");
  ASSERT_TRUE(client_->rows().has_value()) << count;
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(count, std::to_string(row_count)) << "rows are lost",
                          "rows are lost");
}

TEST_F(StandbyTest, FollowsASourceWithoutAMaster) {
  StartSource();
  CreateBank();
  SetElectionManual(true);
  cluster_->GetMaster().Kill();
  cluster_->RunFor(2s);
  Execute("UPDATE accounts SET balance = 5");
  cluster_->RunFor(3s);
  SwitchToNewStandby();
  Execute("SET GLOBAL log_bin = ON");
  PromoteStandby();
  EXPECT_EQ(Query("SELECT SUM(balance), @@log_bin FROM accounts"), "20,0");
}

TEST_F(StandbyTest, PromotedClusterBecomesTheSourceOfTheNextStandby) {
  StartSource();
  CreateBank();
  cluster_->RunFor(2s);
  SwitchToNewStandby();
  Execute("SET GLOBAL log_archive = 's3://bucket/next'");
  PromoteStandby();
  Execute("UPDATE accounts SET balance = 5 WHERE id < 2");
  cluster_->RunFor(6s);
  SwitchToNewCluster();
  Execute("START STANDBY FROM 's3://bucket/next'");
  PromoteStandby();
  EXPECT_EQ(Query("SELECT COUNT(*), SUM(balance) FROM accounts"), "4,10");
}

TEST_F(StandbyTest, PromotionOutlastsItsMaster) {
  StartSource();
  CreateBank();
  cluster_->RunFor(2s);
  SwitchToNewCluster();
  cluster_->RunFor(3s);
  Execute(kStartStatement);
  bucket_->SetReachable(false);
  client_->SendQuery("PROMOTE STANDBY");
  cluster_->RunFor(1s);
  cluster_->GetMaster().Kill();
  bucket_->SetReachable(true);
  EXPECT_THAT(client_->ReadAnswer(), StartsWith("OK"));
  EXPECT_THAT(Query("SHOW WARNINGS"), HasSubstr("The promoted state is that of"));
  EXPECT_EQ(Query("SELECT COUNT(*) FROM shop.accounts"), "4");
}

TEST_F(StandbyTest, PromotionAddsTheGlobalVariablesThatTheStandbyHasNotSet) {
  StartSource();
  Execute("SET GLOBAL log_archive_expire_seconds = 0");
  Execute("SET GLOBAL spare_delay_seconds = 77");
  Execute("SET GLOBAL auto_master_election = OFF");
  cluster_->RunFor(2s);
  constexpr std::string_view kQuery =
      "SELECT @@log_archive_expire_seconds, @@spare_delay_seconds, @@auto_master_election, "
      "@@log_archive";
  SwitchToNewStandby();
  PromoteStandby();
  EXPECT_EQ(Query(kQuery), "0,77,0,");
  SwitchCluster();
  SwitchToNewStandby();
  Execute("SET GLOBAL log_archive_expire_seconds = 1000");
  Execute("SET GLOBAL spare_delay_seconds = 5");
  Execute("SET GLOBAL log_archive = 's3://bucket/next'");
  PromoteStandby();
  EXPECT_EQ(Query(kQuery), "1000,5,0,s3://bucket/next");
}

TEST_F(StandbyTest, ReportsASourceThatIsSilentOrHasMovedItsArchive) {
  StartSource();
  cluster_->RunFor(2s);
  SwitchToNewStandby();
  cluster_->RunFor(8s);
  EXPECT_THAT(Query("SHOW STANDBY STATUS"), HasSubstr("gets no later recovery point"));
  RunBothClusters(3s);
  EXPECT_THAT(Query("SHOW STANDBY STATUS"), testing::EndsWith("NULL"));
  SwitchCluster();
  Execute("SET GLOBAL log_archive = 's3://bucket/next'");
  SwitchCluster();
  RunBothClusters(8s);
  EXPECT_THAT(Query("SHOW STANDBY STATUS"), HasSubstr("moved it to 's3://bucket/next'"));
  Execute("PROMOTE STANDBY");
  EXPECT_THAT(Query("SHOW WARNINGS"), HasSubstr("lacks the later writes of the source"));
}

TEST_F(StandbyTest, LongRoundAfterAnOutageDoesNotFailThePromotion) {
  StartSource();
  Execute("CREATE TABLE t (id INT PRIMARY KEY)");
  SwitchToNewStandby();
  RunBothClusters(3s);
  SwitchCluster();
  // The standby applies each of these in several round trips.
  for (int i = 0; i < 50; ++i) Execute("TRUNCATE t");
  Execute("INSERT INTO t VALUES (1), (2), (3)");
  cluster_->RunFor(2s);
  SwitchCluster();
  bucket_->SetReachable(false);
  cluster_->RunFor(7s);
  EXPECT_THAT(Query("SHOW STANDBY STATUS"), HasSubstr("the bucket is unreachable"));
  cluster_->fabric().SetLatency(20ms, 25ms);
  bucket_->SetReachable(true);
  const Duration start_time = cluster_->now();
  Execute("PROMOTE STANDBY");
  EXPECT_GT(cluster_->now() - start_time, 25s);
  EXPECT_EQ(Query("SELECT COUNT(*) FROM shop.t"), "3");
}

TEST_F(StandbyTest, ReportsPasswordsThatAreEncryptedWithAnotherSecret) {
  StartSource();
  Execute("CREATE USER clerk IDENTIFIED BY 'password'");
  SwitchToNewStandby();
  RunBothClusters(3s);
  SwitchCluster();
  simulation::SimulatedNode& aggregator = cluster_->GetAggregator(1);
  aggregator.Kill();
  aggregator.options().server.get_cluster_secrets = [] {
    return mysql::ClusterSecrets{"next", std::string(simulation::SimulatedNode::kClusterSecret)};
  };
  cluster_->StartNode(aggregator);
  ExpectHealthy();
  client_ = Connect(1);
  Execute("ALTER INSTANCE ROTATE PASSWORD KEY");
  Execute("BACKUP DATABASE shop TO 's3://bucket/base' WITH ACCOUNTS");
  SwitchCluster();
  RunBothClusters(3s);
  const auto names_account = HasSubstr("'clerk'@'%' was set under another cluster secret");
  EXPECT_THAT(Query("SHOW STANDBY STATUS"), names_account);
  Execute("PROMOTE STANDBY");
  EXPECT_THAT(Query("SHOW WARNINGS"), names_account);
  // An expected failure: journal/bugs/open/standby-lacks-rotated-secret.md.
  const std::string answer = TestClient(&cluster_->simulator(), cluster_->client_environment(),
                                        cluster_->GetAggregator(0).GetMysqlAddress())
                                 .LogIn("clerk", "password");
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(answer, "OK"), "ERROR 3159");
  Execute("DROP USER clerk");
  Execute("RESTORE DATABASE copy FROM 's3://bucket/base' WITH ACCOUNTS");
  EXPECT_THAT(Query("SHOW WARNINGS"), names_account);
}

TEST_F(StandbyTest, UnsuitableClustersAndStatementsAreRefused) {
  StartArchivedCluster(options_);
  EXPECT_THAT(Query(kStartStatement), HasSubstr("its own standby"));
  EXPECT_THAT(Query("PROMOTE STANDBY"), HasSubstr("is not a standby"));
  DeleteBaseCopies();
  SwitchToNewStandby();
  EXPECT_THAT(Query("CREATE DATABASE d"), StartsWith("ERROR 1836"));
  EXPECT_THAT(Query("START STANDBY FROM 's3://bucket/other'"), HasSubstr("is not a log archive"));
  EXPECT_THAT(Query("PROMOTE STANDBY"), HasSubstr("no usable base copy of partition 0"));
  EXPECT_THAT(Query("SHOW STANDBY STATUS"), StartsWith("s3://bucket/log,copying,NULL,NULL,"));
  SwitchCluster();
  SwitchToNewCluster();
  for (const char* text : {"CREATE DATABASE d", "CREATE TABLE d.t (a INT)", "DROP DATABASE d"}) {
    Execute(text);
  }
  EXPECT_THAT(Query(kStartStatement), HasSubstr("must be a new cluster"));
  SwitchCluster();
  options_.partition_count = 3;
  SwitchToNewCluster();
  EXPECT_THAT(Query(kStartStatement), HasSubstr("The source has 4 partitions"));
}

}  // namespace
}  // namespace twinleaf::aggregator
