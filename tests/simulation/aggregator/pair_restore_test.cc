// FORCE restores the partitions of a lost pair from the log archive, while the others serve.

#include <gtest/gtest-spi.h>

#include <algorithm>
#include <memory>
#include <string>
#include <utility>

#include "tests/simulation/aggregator/log_archive_fixture.h"

namespace twinleaf::aggregator {
namespace {

using namespace std::chrono_literals;
using simulation::SimulatedNode;
using testing::HasSubstr;
using testing::StartsWith;

class PairRestoreTest : public LogArchiveFixture {
 protected:
  void StartBank(int leaf_count = 4, uint64_t witness_log_limit = 0) {
    StartArchivedCluster(
        {.aggregator_count = 5, .leaf_count = leaf_count, .witness_log_limit = witness_log_limit});
    first_leaf_ = &cluster_->GetPrimary(0);
    second_leaf_ = cluster_->FindPartner(*first_leaf_);
    CreateBank();
    InsertTransfers(-100);
  }

  void InsertTransfers(int first_id) {
    Execute(fmt::format(
        "INSERT INTO transfers WITH RECURSIVE r (n) AS (SELECT 0 UNION ALL SELECT n + 1 FROM r "
        "WHERE n < 99) SELECT {} + n, 0, 0, n FROM r",
        first_id));
  }

  void LosePair() {
    first_leaf_->Kill();
    second_leaf_->Kill();
    cluster_->RunFor(3s);
  }

  std::string MakeForceStatement() const {
    return fmt::format("REMOVE LEAF '{}', '{}' FORCE", first_leaf_->name(), second_leaf_->name());
  }

  // Only a reader of the whole inventory needs that stream.
  void AddUnreadableStream() {
    const std::string object_path = ListArchiveFiles("/log/log-").front();
    const std::string stream_path =
        object_path.substr(0, object_path.rfind('-')) + "-0000000000000001";
    ASSERT_EQ(bucket_->CreateDirectories(stream_path), OkStatus());
    bucket_->SetRequestHandler([=](const std::string& path) {
      return path == stream_path ? MakeError(errors::kIo, "timeout") : OkStatus();
    });
  }

  void ExpectConsistentIndexes() {
    cluster_->RunFor(5s);  // The master deletes the former rows meanwhile.
    ExpectConsistentEntries(aggregator_index_);
  }

  // The repair must not convert the former rows again, of which some have been deleted since.
  void ExpectStaleCopyToLoseNothing() {
    second_leaf_->Kill();
    cluster_->RunFor(3s);
    InsertTransfers(0);
    Execute("UPDATE transfers SET id = id + 1000 WHERE id < 0");
    Execute("ALTER TABLE transfers DROP PRIMARY KEY, ADD PRIMARY KEY (amount, id)");
    Execute("DELETE FROM transfers WHERE amount < 50");
    const std::string rows = Query("SELECT * FROM transfers ORDER BY id");
    cluster_->RunFor(2s);
    first_leaf_->Kill();
    // With one witness lost and another restarted, the stale copy needs FORCE.
    auto witness_ids = GetState().partitions(0).witness_ids();
    std::stable_partition(witness_ids.begin(), witness_ids.end(), [this](NodeId id) {
      return FindNode(GetState(), id)->role() == topology::Node::AGGREGATOR;
    });
    SimulatedNode& witness = *cluster_->FindNode(witness_ids[0]);
    SimulatedNode& restarted_witness = *cluster_->FindNode(witness_ids[1]);
    witness.Kill();
    restarted_witness.Kill();
    cluster_->StartNode(restarted_witness);
    cluster_->StartNode(*second_leaf_);
    cluster_->RunFor(15s);
    if (&witness == &cluster_->GetAggregator(aggregator_index_)) --aggregator_index_;
    client_ = Connect(aggregator_index_);
    Execute(fmt::format("REMOVE AGGREGATOR '{}'", witness.name()));
    Execute(fmt::format("REMOVE LEAF '{}' FORCE", first_leaf_->name()));
    EXPECT_NE(GetState().partitions(0).loss_epoch(), 0);
    EXPECT_EQ(Query("SELECT * FROM transfers ORDER BY id"), rows);
    ExpectConsistentIndexes();
  }

  int aggregator_index_ = 4;  // Of one that is running.
  SimulatedNode* first_leaf_ = nullptr;
  SimulatedNode* second_leaf_ = nullptr;
};

TEST_F(PairRestoreTest, LosesOnlyTheLastSecondsAndReportsEachCutTransaction) {
  StartBank();
  StartTransfers(60ms);
  WaitForBaseCopies();
  Execute("CREATE TABLE parts (id INT PRIMARY KEY)");
  for (int id = 0; id < 270; id += 10) {
    cluster_->RunFor(100ms);
    Execute(fmt::format("INSERT INTO parts SELECT {} + amount FROM transfers WHERE id < -90", id));
  }
  const Duration loss_time = cluster_->now();
  LosePair();
  StopTransfers();
  Execute(MakeForceStatement());
  int lost_count = 0;
  for (const auto& [id, time] : acknowledgement_times_) {
    if (Query(fmt::format("SELECT COUNT(*) FROM transfers WHERE id = {}", id)) == "1") continue;
    ++lost_count;
    ASSERT_LT(loss_time - time, 1100ms) << id;
  }
  EXPECT_GT(lost_count, 0);
  EXPECT_THAT(Query("SELECT kind FROM information_schema.data_loss"),
              testing::AllOf(HasSubstr("cut_transactions"), testing::Not(HasSubstr("log_gap"))));
  const std::string incomplete_ids = Query(
      "SELECT CONCAT('`id` = ', id) FROM parts WHERE id DIV 10 IN (SELECT id DIV 10 FROM parts "
      "GROUP BY 1 HAVING COUNT(*) < 10) ORDER BY id");
  EXPECT_THAT(incomplete_ids, StartsWith("`id` = "));
  EXPECT_EQ(Query("SELECT row_key FROM twinleaf_recovery.force_1 WHERE table_name = 'parts' AND "
                  "outcome = 'cut' ORDER BY 1"),
            incomplete_ids);
  ExpectConsistentIndexes();
  EXPECT_EQ(cluster_->WaitUntilHealthy(), OkStatus());
}

TEST_F(PairRestoreTest, UndoStatementsReverseTheCutTransactions) {
  StartBank();
  Execute("SET GLOBAL log_bin = ON");
  Execute("INSERT INTO accounts SELECT -id, 0 FROM transfers WHERE id < -90");
  // The leaves learn from the transfers that the balances are counters.
  StartTransfers(10ms);
  WaitForBaseCopies();
  StopTransfers();
  cluster_->RunFor(2s);
  const std::string dump = DumpDatabase("shop");
  bucket_->SetReachable(false);
  Execute("BEGIN");
  for (int id = 91; id <= 100; ++id) {
    Execute(fmt::format("UPDATE accounts SET balance = balance + 7 WHERE id = {}", id));
  }
  Execute("COMMIT");
  Execute("BEGIN");
  Execute("UPDATE transfers SET source = id WHERE amount < 20");
  Execute("DELETE FROM transfers WHERE id < 0 AND amount >= 80");
  InsertTransfers(-200);
  Execute("COMMIT");
  cluster_->RunFor(200ms);
  LosePair();
  bucket_->SetReachable(true);
  Execute(MakeForceStatement());
  // The reversal of an increment must keep later changes of its counter.
  Execute("UPDATE accounts SET balance = balance + 1000");
  EXPECT_THAT(Query("SELECT undo_statement FROM twinleaf_recovery.force_1"),
              HasSubstr("SET `balance` = `balance` - (7 - 0) WHERE `id` = "));
  for (const TestClient::TextRow& row : std::vector(client_->rows().value())) {
    EXPECT_EQ(Query(row[0].value()), "OK 1");
  }
  Execute("UPDATE accounts SET balance = balance - 1000");
  EXPECT_EQ(DumpDatabase("shop"), dump);
}

TEST_F(PairRestoreTest, NewLeavesReplaceTheOnlyPairRepeatedly) {
  StartBank(/*leaf_count=*/2);
  Execute("BACKUP DATABASE shop TO 's3://bucket/base'");
  WaitForBaseCopies();
  const int64_t time = ReadTime();
  for (const int first_id : {0, 100}) {
    InsertTransfers(first_id);
    cluster_->RunFor(6s);
    LosePair();
    const std::string statement = MakeForceStatement();
    EXPECT_THAT(Query(statement), HasSubstr("no running member can restore it"));
    for (SimulatedNode** leaf : {&first_leaf_, &second_leaf_}) {
      *leaf = &cluster_->AddLeaf(/*is_spare=*/false);
      cluster_->StartNode(**leaf);
    }
    cluster_->RunFor(5s);
    Execute(statement);
    EXPECT_EQ(Query("SELECT COUNT(*) FROM transfers"), std::to_string(200 + first_id));
  }
  cluster_->RunFor(6s);
  EXPECT_EQ(ListArchiveFiles("/copy-").size(), 8);
  EXPECT_THAT(RestoreCopy(ReadTime()), HasSubstr("has a gap after"));
  EXPECT_EQ(RestoreCopy(time), "OK 104");
}

TEST_F(PairRestoreTest, WaitsForTheBucketAndOutlastsRestarts) {
  StartBank();
  WaitForBaseCopies();
  // The log then has loaded runs and their ingestion.
  Execute("BACKUP DATABASE shop TO 's3://bucket/base'");
  Execute("RESTORE TABLE transfers AS loaded FROM 's3://bucket/base'");
  Execute("UPDATE transfers SET id = -id");
  cluster_->RunFor(2s);
  LosePair();
  bool is_forced = false;
  cluster_->AddMapListener([&](const topology::ClusterMap& map) {
    if (!is_forced && map.GetPartition(0).loss_epoch() != 0) {
      is_forced = true;
      bucket_->SetReachable(false);
    }
  });
  client_->SendQuery(MakeForceStatement());
  cluster_->RunFor(3s);
  ASSERT_TRUE(is_forced);
  EXPECT_THAT(Connect(0)->Query("SELECT COUNT(*) FROM transfers"), StartsWith("ERROR 1213"));
  cluster_->GetPrimary(0).LosePower();
  cluster_->StartNode(cluster_->GetPrimary(0));
  bucket_->SetReachable(true);
  EXPECT_THAT(client_->ReadAnswer(), StartsWith("OK"));
  EXPECT_EQ(Query("SELECT COUNT(*), SUM(id) FROM transfers"), "100,5050");
  EXPECT_EQ(Query("SELECT COUNT(*), SUM(id) FROM loaded"), "100,-5050");
  ExpectConsistentIndexes();
}

TEST_F(PairRestoreTest, StaleCopyGetsTheArchivedWritesOfItsLostPartner) {
  StartBank();
  WaitForBaseCopies();
  ExpectStaleCopyToLoseNothing();
}

TEST_F(PairRestoreTest, StaleCopyGetsTheWitnessedWritesOfItsLostPartner) {
  StartBank(/*leaf_count=*/4, replication::kDefaultWitnessLogLimit);
  Execute("SET GLOBAL log_archive = ''");
  ExpectStaleCopyToLoseNothing();
}

TEST_F(PairRestoreTest, IsRefusedWithoutABaseCopy) {
  StartBank();
  DeleteBaseCopies();
  LosePair();
  EXPECT_THAT(Query(MakeForceStatement()), HasSubstr("no running leaf has a copy of partition"));
}

TEST_F(PairRestoreTest, LogAfterTheBaseCopiesDoesNotExpire) {
  StartBank();
  WaitForBaseCopies();
  InsertTransfers(0);
  cluster_->RunFor(30s);
  bucket_->SetRequestHandler([](const std::string& path) {
    return path.find("/copy-") == std::string::npos ? OkStatus() : MakeError(errors::kIo, "full");
  });
  Execute("SET GLOBAL log_archive_expire_seconds = 12");
  InsertTransfers(100);
  cluster_->RunFor(8s);
  LosePair();
  cluster_->RunFor(20s);
  bucket_->SetRequestHandler(nullptr);
  Execute(MakeForceStatement());
  EXPECT_EQ(Query("SELECT COUNT(*) FROM transfers"), "300");
}

TEST_F(PairRestoreTest, GapWithoutAFailedRequestRenewsTheBaseCopies) {
  StartBank();
  Execute("CREATE TABLE t (id INT PRIMARY KEY, a TEXT)");
  WaitForBaseCopies();
  // Such a disk retains no log.
  for (SimulatedNode* leaf : cluster_->leaves()) leaf->disk().SetNearlyFull(true);
  cluster_->RunFor(200ms);
  for (int id = 0; id < 600; ++id) {
    Execute(fmt::format("REPLACE INTO t VALUES ({}, REPEAT({}, 10000))", id % 32, id));
  }
  for (SimulatedNode* leaf : cluster_->leaves()) leaf->disk().SetNearlyFull(false);
  cluster_->RunFor(10s);
  ASSERT_THAT(Query("SHOW LOG ARCHIVE"), HasSubstr(";"));
  InsertTransfers(0);
  cluster_->RunFor(2s);
  LosePair();
  Execute(MakeForceStatement());
  EXPECT_EQ(Query("SELECT COUNT(*) FROM transfers"), "200");
}

TEST_F(PairRestoreTest, NewPrimaryArchivesWithoutReadingEarlierStreams) {
  StartBank();
  WaitForBaseCopies();
  AddUnreadableStream();
  first_leaf_->Kill();
  cluster_->RunFor(5s);
  InsertTransfers(0);
  cluster_->RunFor(2s);
  second_leaf_->Kill();
  cluster_->RunFor(3s);
  bucket_->SetRequestHandler(nullptr);
  Execute(MakeForceStatement());
  EXPECT_EQ(Query("SELECT COUNT(*) FROM transfers"), "200");
}

TEST_F(PairRestoreTest, FormerPrimaryArchivesWithoutReadingEarlierStreams) {
  StartBank();
  WaitForBaseCopies();
  AddUnreadableStream();
  // The second leaf gives the primaries back before it has archived any of their records.
  bucket_->SetReachable(false);
  first_leaf_->Kill();
  cluster_->RunFor(3s);
  cluster_->StartNode(*first_leaf_);
  ExpectHealthy();
  bucket_->SetReachable(true);
  InsertTransfers(0);
  cluster_->RunFor(3s);
  LosePair();
  bucket_->SetRequestHandler(nullptr);
  Execute(MakeForceStatement());
  EXPECT_EQ(Query("SELECT COUNT(*) FROM transfers"), "200");
}

TEST_F(PairRestoreTest, KeyChangeInTheLastSecondLosesNoEarlierRow) {
  StartBank();
  WaitForBaseCopies();
  Execute("ALTER TABLE transfers ADD SHARD KEY (amount)");
  LosePair();
  Execute(MakeForceStatement());
  EXPECT_THAT(Query("SHOW WARNINGS"), testing::Not(HasSubstr("lacks the rows")));
  EXPECT_EQ(Query("SELECT COUNT(*), SUM(id) FROM transfers"), "100,-5050");
  ExpectConsistentIndexes();
}

TEST_F(PairRestoreTest, ArchivedKeyChangeIsNotReportedAsLost) {
  StartBank();
  WaitForBaseCopies();
  Execute("ALTER TABLE transfers ADD SHARD KEY (amount)");
  cluster_->RunFor(4s);
  LosePair();
  Execute(MakeForceStatement());
  EXPECT_THAT(Query("SHOW WARNINGS"), testing::Not(HasSubstr("lacks the rows")));
  EXPECT_EQ(Query("SELECT COUNT(*), SUM(id) FROM transfers"), "100,-5050");
}

TEST_F(PairRestoreTest, KeyChangeDuringALongOutageOfTheBucketLosesNoEarlierRow) {
  StartBank();
  WaitForBaseCopies();
  bucket_->SetReachable(false);
  const auto altering_client = Connect(0);
  altering_client->SendQuery("ALTER TABLE transfers ADD SHARD KEY (amount)");
  cluster_->RunFor(25s);
  LosePair();
  bucket_->SetReachable(true);
  Execute(MakeForceStatement());
  EXPECT_EQ(Query("SELECT COUNT(*), SUM(id) FROM transfers"), "100,-5050");
  ExpectConsistentIndexes();
}

TEST_F(PairRestoreTest, KeyChangeWaitsForTheBucketWithoutDelayingWrites) {
  StartBank();
  bucket_->SetReachable(false);
  const auto altering_client = Connect(0);
  altering_client->SendQuery("ALTER TABLE transfers ADD SHARD KEY (amount)");
  cluster_->RunFor(2s);
  EXPECT_THAT(Query("SHOW SCHEMA JOBS"), HasSubstr("waits for the log archive"));
  const Duration start_time = cluster_->now();
  InsertTransfers(0);
  Execute("CREATE TABLE t (id INT PRIMARY KEY)");
  Execute(PrepareLoad("t"));
  EXPECT_LT(cluster_->now() - start_time, 1s);
  bucket_->SetReachable(true);
  EXPECT_THAT(altering_client->ReadAnswer(), StartsWith("OK"));
  EXPECT_EQ(Query("SELECT COUNT(*), SUM(id) FROM transfers"), "200,-100");
}

// An expected failure: journal/bugs/open/archive-delays-recovery-and-key-changes.md.
TEST_F(PairRestoreTest, KeyChangeEndsWhileTheBucketIsUnreachable) {
  StartBank();
  bucket_->SetReachable(false);
  const auto altering_client = Connect(0);
  altering_client->SendQuery("ALTER TABLE transfers ADD SHARD KEY (amount)");
  cluster_->RunFor(120s);
  const std::string jobs = Query("SHOW SCHEMA JOBS");
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(altering_client->HasInput()) << jobs,
                          "waits for the log archive");
}

// An expected failure: journal/bugs/open/archive-delays-recovery-and-key-changes.md.
TEST_F(PairRestoreTest, RecoveryReadsOnlyTheStreamsOfItsPartitions) {
  StartBank();
  WaitForBaseCopies();
  AddUnreadableStream();
  LosePair();
  Execute(MakeForceStatement());
  const bool is_serving = cluster_->AreAllPartitionsServing();
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_serving), "is_serving");
  bucket_->SetRequestHandler(nullptr);
  EXPECT_TRUE(cluster_->WaitUntil([&] { return cluster_->AreAllPartitionsServing(); }));
}

TEST_F(PairRestoreTest, KeyChangeEndsAlthoughEachInventoryTakesLong) {
  StartArchivedCluster({.aggregator_count = 1, .leaf_count = 4, .partition_count = 8});
  CreateBank();
  WaitForBaseCopies();
  // The aggregator's storage pauses for 6 s after each stream.
  simulated_io::SimulatedDisk& disk = cluster_->GetAggregator(0).disk();
  io::Timer timer(cluster_->client_environment().loop);
  bucket_->SetRequestHandler([&](const std::string& path) {
    if (path.substr(path.rfind('/')).starts_with("/log-") && !disk.is_stalled()) {
      disk.SetStalled(true);
      timer.Start(6s, [&] { disk.SetStalled(false); });
    }
    return OkStatus();
  });
  client_->SendQuery("ALTER TABLE transfers ADD SHARD KEY (amount)");
  cluster_->RunFor(3min);
  EXPECT_THAT(Connect(0)->Query("SHOW CREATE TABLE transfers"), HasSubstr("SHARD KEY (`amount`)"));
  bucket_->SetRequestHandler(nullptr);
  disk.SetStalled(false);
  EXPECT_THAT(client_->ReadAnswer(), StartsWith("OK"));
}

TEST_F(PairRestoreTest, LoadInTheLastSecondIsWhole) {
  for (const bool is_acknowledged : {true, false}) {
    bucket_ = std::make_shared<simulated_io::SimulatedBucket>();
    StartBank();
    WaitForBaseCopies();
    Execute("CREATE TABLE t (id INT PRIMARY KEY)");
    const std::string statement = PrepareLoad("t");
    const std::unique_ptr<TestClient> loader = std::exchange(client_, Connect(0));
    std::string answer;
    io::EventLoop* loop = cluster_->client_environment().loop;
    io::FiberGroup fibers(loop);
    loop->Post([&] { fibers.Start([&] { answer = loader->Query(statement); }); });
    ASSERT_TRUE(cluster_->WaitUntil([&] {
      return is_acknowledged ? !answer.empty() : Query("SELECT COUNT(*) FROM t") == "1000";
    }));
    LosePair();
    cluster_->RunFor(3s);
    Execute(MakeForceStatement());
    if (is_acknowledged) {
      EXPECT_EQ(answer, "OK 1000");
      EXPECT_THAT(Query("SHOW WARNINGS"), testing::Not(HasSubstr("only a part of the rows")));
    }
    EXPECT_EQ(Query("SELECT COUNT(*) FROM t"), "1000");
    EXPECT_TRUE(cluster_->WaitUntil([&] { return !answer.empty(); }));
  }
}

// An expected failure: journal/design/export-barrier.md.
TEST_F(PairRestoreTest, KeepsTheWritesOfTheLastSecond) {
  StartBank();
  WaitForBaseCopies();
  InsertTransfers(0);
  LosePair();
  Execute(MakeForceStatement());
  const std::string count = Query("SELECT COUNT(*) FROM transfers WHERE id >= 0");
  ASSERT_TRUE(client_->rows().has_value()) << count;
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(count, "100") << "rows are lost", "rows are lost");
}

TEST_F(PairRestoreTest, LoadDuringAnOutageOfTheBucketIsReportedAsCut) {
  StartBank();
  Execute("CREATE TABLE t (id INT PRIMARY KEY)");
  WaitForBaseCopies();
  bucket_->SetReachable(false);
  Execute(PrepareLoad("t"));
  LosePair();
  bucket_->SetReachable(true);
  Execute(MakeForceStatement());
  EXPECT_THAT(Query("SHOW WARNINGS"), HasSubstr("'shop.t' may keep only a part of the rows"));
}

TEST_F(PairRestoreTest, MovesAndGeneratedValuesOfTheLastSecondHarmNoEarlierRow) {
  StartBank();
  for (const char* table : {"updated", "replaced"}) {
    Execute(fmt::format("CREATE TABLE {} (id INT PRIMARY KEY, code INT UNIQUE)", table));
    Execute(fmt::format("INSERT INTO {} SELECT id, amount FROM transfers", table));
  }
  Execute("CREATE TABLE numbered (id INT AUTO_INCREMENT PRIMARY KEY)");
  WaitForBaseCopies();
  bucket_->SetReachable(false);
  for (int code = 0; code < 20; ++code) {
    Execute(fmt::format("UPDATE updated SET id = {0} WHERE code = {0}", code));
    Execute(fmt::format("REPLACE INTO replaced VALUES ({0}, {0})", code));
  }
  Execute("INSERT INTO numbered SELECT NULL FROM transfers");
  const std::string last_id = Query("SELECT MAX(id) FROM numbered");
  LosePair();
  bucket_->SetReachable(true);
  Execute(MakeForceStatement());
  for (const std::string table : {"updated", "replaced"}) {
    EXPECT_EQ(Query("SELECT COUNT(*), COUNT(DISTINCT code) FROM " + table), "100,100") << table;
  }
  Execute("INSERT INTO numbered VALUES (NULL)");
  EXPECT_EQ(Query("SELECT LAST_INSERT_ID() > " + last_id), "1");
}

}  // namespace
}  // namespace twinleaf::aggregator
