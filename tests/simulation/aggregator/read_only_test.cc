// SET GLOBAL read_only while nodes fail or lag.

#include "tests/simulation/aggregator/cluster_fixture.h"
#include "tests/simulation/aggregator/server_fixture.h"

namespace twinleaf::aggregator {
namespace {

using namespace std::chrono_literals;
using ::testing::HasSubstr;

class ReadOnlyTest : public ClusterFixture {
 protected:
  void SetUp() override {
    StartSqlCluster({});
    Execute("CREATE TABLE t (id INT PRIMARY KEY)");
  }

  // Runs `write` on an aggregator that learns of super_read_only only after it has admitted it.
  std::string WriteWithStaleCatalog(std::string_view write, bool is_in_transaction = false) {
    const std::unique_ptr<TestClient> writer = Connect(1);
    EXPECT_EQ(writer->Query("DELETE FROM t"), "OK");
    if (is_in_transaction) {
      EXPECT_EQ(writer->Query("BEGIN"), "OK");
    }
    writer->SetLocalFile(local_file_);
    cluster_->GetAggregator(1).SetMapWithheld(true);
    Execute("SET GLOBAL super_read_only = ON");
    writer->SendQuery(write);
    cluster_->RunFor(1s);
    cluster_->GetAggregator(1).SetMapWithheld(false);
    std::string answer = writer->ReadAnswer();
    EXPECT_EQ(writer->Query("SELECT COUNT(*) FROM t FOR SHARE"), "0");
    EXPECT_EQ(writer->Query("COMMIT"), "OK");
    Execute("SET GLOBAL read_only = OFF");
    return answer;
  }

  void KillPair() {
    cluster_->FindPartner(cluster_->GetLeaf(0))->Kill();
    cluster_->GetLeaf(0).Kill();
    cluster_->RunFor(5s);
  }

  std::string local_file_;
};

TEST_F(ReadOnlyTest, AnAggregatorWithAStaleCatalogWritesNoRow) {
  EXPECT_THAT(WriteWithStaleCatalog("INSERT INTO t VALUES (1)"), IsError(1290));
  EXPECT_THAT(WriteWithStaleCatalog("INSERT INTO t VALUES (1), (2), (3), (4)"), IsError(1290));
  EXPECT_THAT(WriteWithStaleCatalog("INSERT INTO t VALUES (1)", /*is_in_transaction=*/true),
              IsError(1290));
  EXPECT_EQ(Connect(1)->Query("INSERT INTO t VALUES (1)"), "OK 1");
}

TEST_F(ReadOnlyTest, AnAggregatorWithAStaleCatalogChangesNoDefinition) {
  EXPECT_THAT(WriteWithStaleCatalog("CREATE TABLE u (id INT)"), IsError(1290));
  EXPECT_THAT(WriteWithStaleCatalog("TRUNCATE TABLE t"), IsError(1290));
}

TEST_F(ReadOnlyTest, AnAggregatorWithAStaleCatalogRunsNoCascade) {
  Execute("CREATE TABLE parents (id INT PRIMARY KEY)");
  Execute("CREATE TABLE children (id INT REFERENCES parents (id) ON DELETE CASCADE)");
  Execute("INSERT INTO parents VALUES (1), (2), (3)");
  Execute("INSERT INTO children SELECT id FROM parents");
  EXPECT_THAT(WriteWithStaleCatalog("DELETE FROM parents"), IsError(1290));
  EXPECT_EQ(Query("SELECT COUNT(*) FROM children"), "3");
}

TEST_F(ReadOnlyTest, AnAggregatorWithAStaleCatalogRestoresNoTable) {
  const auto writer = Connect(1);
  ASSERT_THAT(writer->Query("BACKUP DATABASE shop TO 'first'"), testing::StartsWith("OK"));
  EXPECT_THAT(WriteWithStaleCatalog("RESTORE DATABASE copy FROM 'first'"), IsError(1290));
  EXPECT_EQ(Query("SHOW DATABASES LIKE 'copy'"), "");
}

TEST_F(ReadOnlyTest, AnAggregatorThatPausesDuringARestorePublishesNoTableAfterwards) {
  const auto writer = Connect(1);
  Execute("INSERT INTO t VALUES (1), (2), (3)");
  ASSERT_THAT(writer->Query("BACKUP DATABASE shop TO 'first'"), testing::StartsWith("OK"));
  const uint64_t version = GetState().catalog().version();
  writer->SendQuery("RESTORE DATABASE copy FROM 'first'");
  ASSERT_TRUE(
      cluster_->simulator().RunUntil([&] { return GetState().catalog().version() > version; }, 5s));
  cluster_->GetAggregator(1).SetPaused(true);
  Execute("SET GLOBAL super_read_only = ON");
  ASSERT_EQ(Query("SHOW DATABASES LIKE 'copy'"), "");
  cluster_->GetAggregator(1).SetPaused(false);
  ExpectHealthy();
  EXPECT_THAT(writer->ReadAnswer(), testing::StartsWith("ERROR"));
  EXPECT_EQ(Query("SHOW DATABASES LIKE 'copy'"), "");
}

TEST_F(ReadOnlyTest, AnAggregatorWithAStaleCatalogLoadsNoFile) {
  // A large file is loaded by a job.
  for (int id = 0; id < 1500000; ++id) local_file_ += fmt::format("{}\n", id);
  EXPECT_THAT(WriteWithStaleCatalog("LOAD DATA LOCAL INFILE 'ids' INTO TABLE t"), IsError(1290));
}

TEST_F(ReadOnlyTest, AnAggregatorThatPausesBeforeTheJobOfALoadLoadsNoFile) {
  const std::unique_ptr<TestClient> writer = Connect(1);
  for (int id = 0; id < 1500000; ++id) local_file_ += fmt::format("{}\n", id);
  writer->SetLocalFile(local_file_);
  // The aggregator admits the statement and requests the file, which ReadAnswer() sends.
  writer->SendQuery("LOAD DATA LOCAL INFILE 'ids' INTO TABLE t");
  cluster_->RunFor(100ms);
  cluster_->GetAggregator(1).SetPaused(true);
  Execute("SET GLOBAL super_read_only = ON");
  cluster_->GetAggregator(1).SetPaused(false);
  ExpectHealthy();
  EXPECT_THAT(writer->ReadAnswer(), IsError(1290));
  EXPECT_EQ(Query("SELECT COUNT(*) FROM t"), "0");
}

TEST_F(ReadOnlyTest, AnAggregatorThatPausesInAStatementChangesNoAccountAfterwards) {
  constexpr std::string_view kCountUsers = "SELECT COUNT(*) FROM mysql.user";
  for (int step = 0; step < 20; ++step) {
    const std::unique_ptr<TestClient> writer = Connect(1);
    writer->SendQuery(fmt::format("CREATE USER visitor_{}", step));
    cluster_->RunFor(step * 100us);
    cluster_->GetAggregator(1).SetPaused(true);
    Execute("SET GLOBAL super_read_only = ON");
    const std::string user_count = Query(kCountUsers);
    ASSERT_THAT(user_count, ::testing::Not(HasSubstr("ERROR")));
    cluster_->GetAggregator(1).SetPaused(false);
    writer->ReadAnswer();
    EXPECT_EQ(Query(kCountUsers), user_count) << step;
    ExpectHealthy();
    Execute("SET GLOBAL read_only = OFF");
  }
}

TEST_F(ReadOnlyTest, ALostPairMattersOnlyBesideAnOutdatedAggregator) {
  KillPair();
  Execute("SET GLOBAL read_only = ON");
  Execute("SET GLOBAL read_only = OFF");
  cluster_->GetAggregator(1).SetMapWithheld(true);
  EXPECT_THAT(Query("SET GLOBAL read_only = ON"), HasSubstr("'aggregator-1' has not confirmed"));
}

}  // namespace
}  // namespace twinleaf::aggregator
