// RESTORE ... UNTIL gives a consistent state at every archived moment, and refuses all others.

#include <gtest/gtest-spi.h>

#include <map>
#include <memory>
#include <set>
#include <string>
#include <utility>
#include <vector>

#include "catalog/catalog.h"
#include "tests/simulation/aggregator/log_archive_fixture.h"

namespace twinleaf::aggregator {
namespace {

using namespace std::chrono_literals;
using simulation::SimulatedNode;
using testing::AnyOf;
using testing::HasSubstr;
using testing::StartsWith;

class PointInTimeRestoreTest : public LogArchiveFixture {
 protected:
  void StartSmallCluster() {
    StartArchivedCluster({.leaf_count = 2,
                          .partition_count = 2,
                          .replication = {.log_retention_size = 64 << 20},
                          .engine = {.max_unstaged_size = 16 << 10, .staged_part_size = 4 << 10}});
  }

  // Restores moments during `statement`. Each must show either all of its effects or none.
  void ExpectAtomicRestores(const std::string& statement, int moment_count = 6) {
    SCOPED_TRACE(statement);
    const std::string before = DumpDatabase("shop");
    const int64_t start_time = ReadTime();
    Execute(statement);
    const int64_t duration = ReadTime() - start_time;
    const std::string after = DumpDatabase("shop");
    for (int i = 0; i < moment_count; ++i) {
      ASSERT_THAT(RestoreCopy(start_time + duration * i / moment_count), StartsWith("OK"));
      EXPECT_THAT(DumpDatabase("copy"), AnyOf(before, i == 0 ? before : after));
    }
    ASSERT_THAT(RestoreCopy(ReadTime()), StartsWith("OK"));
    EXPECT_EQ(DumpDatabase("copy"), after);
  }

  // Leaves an archive that ends while it catches up: after `statement`, but before the next schema
  // change. Table `t` has one row before `statement`, and two at the returned time.
  int64_t TruncateArchiveAfter(const std::string& statement) {
    StartArchivedCluster(
        {.leaf_count = 2, .partition_count = 1, .replication = {.log_retention_size = 64 << 20}});
    Execute("CREATE TABLE t (id INT PRIMARY KEY)");
    Execute("CREATE DATABASE other");
    Execute("CREATE TABLE other.filler (id INT PRIMARY KEY, a LONGTEXT)");
    BackUp();
    bucket_->SetReachable(false);
    // The writer repeats its failed object, and the next one has the first 8 MiB of the backlog.
    const size_t kept_count = ListArchiveFiles("/log/log-").size() + 2;
    cluster_->RunFor(3s);
    Execute("INSERT INTO t VALUES (1)");
    Execute(statement);
    Execute("INSERT INTO t VALUES (2)");
    cluster_->RunFor(1s);
    const int64_t time = ReadTime();
    cluster_->RunFor(2s);
    for (int id = 0; id < 12; ++id) {
      Execute(fmt::format("INSERT INTO other.filler VALUES ({}, REPEAT('x', 900000))", id));
    }
    Execute("DROP TABLE other.filler");
    bucket_->SetReachable(true);
    cluster_->RunFor(3s);
    Execute("SET GLOBAL log_archive = ''");
    cluster_->RunFor(2s);
    const std::vector<std::string> paths = ListArchiveFiles("/log/log-");
    for (size_t i = kept_count; i < paths.size(); ++i) {
      EXPECT_EQ(bucket_->RemoveFile(paths[i]), OkStatus());
    }
    return time;
  }
};

TEST_F(PointInTimeRestoreTest, ConcurrentIncrementsAreRestoredInCommitOrder) {
  StartArchivedCluster({.partition_count = 4});
  CreateBank();
  StartTransfers(1ms);
  cluster_->RunFor(100ms);
  BackUp();
  const int64_t start_time = ReadTime();
  cluster_->RunFor(300ms);
  StopTransfers();
  int transfer_count = 0;
  for (int64_t offset = 50'000; offset < 250'000; offset += 10'007) {
    ASSERT_THAT(RestoreCopy(start_time + offset), StartsWith("OK"));
    EXPECT_EQ(ListWrongBalances("copy"), "");
    const int previous_count = transfer_count;
    transfer_count = std::stoi(Query("SELECT COUNT(*) FROM copy.transfers"));
    EXPECT_GE(transfer_count, previous_count);
  }
  EXPECT_GT(transfer_count, 0);
  EXPECT_LT(transfer_count, acknowledged_transfer_count_);
}

TEST_F(PointInTimeRestoreTest, RowsExpireAlthoughAChildOfTheBackupWasDroppedLater) {
  StartSmallCluster();
  Execute("CREATE TABLE carts (id INT PRIMARY KEY, time DATETIME) TTL = time + INTERVAL 1 DAY");
  Execute("CREATE TABLE orders (cart INT REFERENCES carts (id))");
  BackUp();
  Execute("DROP TABLE orders");
  const std::string time = FormatTime(ReadTime());
  Execute("DROP DATABASE shop");
  Execute(fmt::format("RESTORE DATABASE shop FROM 's3://bucket/base' UNTIL '{}'", time));
  Execute("INSERT INTO shop.carts VALUES (1, '2001-01-01')");
  cluster_->RunFor(12s);
  EXPECT_EQ(Query("SELECT COUNT(*) FROM shop.carts"), "0");
}

TEST_F(PointInTimeRestoreTest, FailoversAndMovesLeaveNoGapEvenWhileTheBucketIsUnreachable) {
  StartArchivedCluster({.leaf_count = 2, .partition_count = 4});
  CreateBank();
  BackUp();
  StartTransfers(400ms);
  std::vector<int64_t> times;
  const auto pass_time = [&] {
    times.push_back(ReadTime());
    cluster_->RunFor(1500ms);
  };
  for (const bool is_reachable : {true, false}) {
    bucket_->SetReachable(is_reachable);
    const int earlier_count = acknowledged_transfer_count_;
    pass_time();
    EXPECT_GT(acknowledged_transfer_count_, earlier_count);
    for (simulation::SimulatedNode* node : {&cluster_->GetLeaf(0), &cluster_->GetAggregator(0)}) {
      node->LosePower();
      pass_time();
      cluster_->StartNode(*node);
      ASSERT_EQ(cluster_->WaitUntilHealthy(), OkStatus());
    }
    for (int i = 0; i < 2; ++i) cluster_->StartNode(cluster_->AddLeaf(/*is_spare=*/false));
    pass_time();
    Execute("REBALANCE PARTITIONS");
    pass_time();
  }
  bucket_->SetReachable(true);
  StopTransfers();
  cluster_->RunFor(3s);
  pass_time();
  EXPECT_EQ(CountArchivedRanges(), 1);
  for (const int64_t time : times) {
    ASSERT_THAT(RestoreCopy(time), StartsWith("OK"));
    EXPECT_EQ(ListWrongBalances("copy"), "");
  }
  EXPECT_EQ(DumpDatabase("copy"), DumpDatabase("shop"));
}

TEST_F(PointInTimeRestoreTest, SchemaChangesAreAtomic) {
  StartSmallCluster();
  Execute("CREATE TABLE t (id INT, a INT NOT NULL, b TEXT)");
  Execute("INSERT INTO t VALUES (1, 10, 'x'), (2, 20, 'y'), (3, 30, 'z'), (4, 40, NULL)");
  BackUp();
  for (const char* statement :
       {"ALTER TABLE t ADD PRIMARY KEY (id)", "ALTER TABLE t MODIFY a VARCHAR(9) NOT NULL",
        "ALTER TABLE t ADD c INT DEFAULT 7, DROP b, ADD UNIQUE (a)",
        "ALTER TABLE t DROP PRIMARY KEY, ADD PRIMARY KEY (a)", "CREATE TABLE u AS SELECT * FROM t",
        "RENAME TABLE u TO w", "TRUNCATE t", "CREATE VIEW v AS SELECT id FROM w", "DROP TABLE t",
        "RESTORE TABLE t FROM 's3://bucket/base'"}) {
    ExpectAtomicRestores(statement);
  }
}

TEST_F(PointInTimeRestoreTest, LoadsAndLargeTransactionsAreAtomic) {
  StartSmallCluster();
  Execute("CREATE TABLE t (id INT PRIMARY KEY, a MEDIUMTEXT)");
  Execute("CREATE REFERENCE TABLE r (id INT PRIMARY KEY)");
  BackUp();
  ExpectAtomicRestores("INSERT INTO r VALUES (1), (2), (3), (4), (5)", 2);
  ExpectAtomicRestores("INSERT INTO t SELECT -id, REPEAT(id, 30000) FROM r");
  std::string file;
  for (int id = 0; id < 1000; ++id) file += fmt::format("{}\t{:20000}\n", id, id);
  client_->SetLocalFile(file);
  ExpectAtomicRestores("LOAD DATA LOCAL INFILE 'f' INTO TABLE t (id, @text) SET a = TRIM(@text)",
                       20);
  EXPECT_THAT(Query("SHOW SCHEMA JOBS"), HasSubstr("LOAD DATA"));
  ExpectAtomicRestores("DELETE FROM t WHERE id % 3 = 0", 2);

  // A load counts from its commit, although no partition has ingested it then.
  Execute("DELETE FROM t WHERE id >= 0");
  bool is_committing = false;
  cluster_->AddMapListener([&](const topology::ClusterMap& map) {
    if (catalog::Catalog::Decode(map.state().catalog()).value()->table_locks().empty() ||
        std::exchange(is_committing, true)) {
      return;
    }
    for (auto* leaf : cluster_->leaves()) leaf->disk().SetIngestionBlocked(true);
  });
  const std::unique_ptr<TestClient> loader = Connect(0);
  loader->SetLocalFile(file);
  loader->SendQuery("LOAD DATA LOCAL INFILE 'f' INTO TABLE t (id, @text)");
  io::EventLoop* loop = cluster_->client_environment().loop;
  io::FiberGroup fibers(loop);
  loop->Post([&] { fibers.Start([&] { EXPECT_EQ(loader->ReadAnswer(), "OK 1000"); }); });
  ASSERT_TRUE(cluster_->WaitUntil([&] { return is_committing; }));
  cluster_->RunFor(1s);
  const int64_t time = ReadTime();
  cluster_->RunFor(100ms);
  for (auto* leaf : cluster_->leaves()) leaf->disk().SetIngestionBlocked(false);
  ASSERT_TRUE(cluster_->WaitUntil([&] { return fibers.size() == 0; }));
  ASSERT_THAT(RestoreCopy(time), StartsWith("OK"));
  EXPECT_EQ(DumpDatabase("copy"), DumpDatabase("shop"));
}

TEST_F(PointInTimeRestoreTest, TableIsRestoredBesideTheOriginalOrAfterItsDrop) {
  StartSmallCluster();
  Execute("CREATE TABLE parent (id INT PRIMARY KEY)");
  Execute(
      "CREATE TABLE t (id INT AUTO_INCREMENT PRIMARY KEY, p INT, FOREIGN KEY (p) REFERENCES parent "
      "(id))");
  BackUp();
  Execute("INSERT INTO parent VALUES (1), (2)");
  Execute("INSERT INTO t (p) VALUES (1), (2)");
  const std::string deleted_id = Query("SELECT MAX(id) FROM t");
  Execute("DELETE FROM t WHERE p = 2");
  cluster_->RunFor(1s);
  const std::string source =
      fmt::format("FROM 's3://bucket/base' UNTIL '{}'", FormatTime(ReadTime()));
  Execute("DELETE FROM t");
  Execute("DELETE FROM parent");
  EXPECT_THAT(Query("RESTORE TABLE t " + source), StartsWith("ERROR 1050"));
  EXPECT_THAT(Query("RESTORE TABLE missing " + source), StartsWith("ERROR 1146"));
  EXPECT_EQ(Query("RESTORE TABLE shop.t AS earlier " + source), "OK 1");
  Execute("INSERT INTO earlier (p) VALUES (9)");
  EXPECT_EQ(Query("SELECT p, id > " + deleted_id + " FROM earlier ORDER BY p"), "1,0;9,1");
  Execute("DROP TABLE t");
  EXPECT_EQ(Query("RESTORE TABLE t " + source), "OK 1");
  EXPECT_THAT(Query("SHOW WARNINGS"), HasSubstr("1452"));
  EXPECT_THAT(Query("INSERT INTO t (p) VALUES (9)"), StartsWith("ERROR 1452"));
}

TEST_F(PointInTimeRestoreTest, TimesAreThoseOfTheWallClocksAfterAClockJump) {
  StartSmallCluster();
  Execute("CREATE TABLE t (id INT PRIMARY KEY)");
  cluster_->GetAggregator(2).host().ShiftWallClock(1h);
  Execute("INSERT INTO t VALUES (1), (2), (3)");
  cluster_->GetAggregator(2).host().ShiftWallClock(-1h);
  BackUp();
  Execute("INSERT INTO t VALUES (4), (5), (6)");
  cluster_->RunFor(2s);
  const int64_t time = ReadTime();
  Execute("DELETE FROM t");
  EXPECT_EQ(RestoreCopy(time), "OK 6");
}

TEST_F(PointInTimeRestoreTest, GapIsReportedAndNeverCrossed) {
  simulation::ClusterOptions options{.leaf_count = 2, .partition_count = 2};
  options.replication.log_retention_size = 0;
  StartArchivedCluster(options);
  Execute("CREATE TABLE t (id INT PRIMARY KEY, a TEXT)");
  BackUp();
  Execute("INSERT INTO t VALUES (0, '')");
  cluster_->RunFor(3s);
  bucket_->SetReachable(false);
  for (int id = 1; id < 30; ++id) {
    Execute(fmt::format("INSERT INTO t VALUES ({}, REPEAT('x', 30000))", id));
    cluster_->RunFor(200ms);
  }
  bucket_->SetReachable(true);
  cluster_->RunFor(3s);
  EXPECT_EQ(CountArchivedRanges(), 2);
  EXPECT_THAT(RestoreCopy(ReadTime()), HasSubstr("has a gap after"));
  EXPECT_EQ(Query("RESTORE DATABASE latest FROM 's3://bucket/base' UNTIL LATEST").substr(0, 2),
            "OK");
  EXPECT_THAT(Query("SHOW WARNINGS"), HasSubstr("has a gap after"));
  BackUp("later");
  Execute("DELETE FROM t WHERE id = 0");
  cluster_->RunFor(1s);
  EXPECT_EQ(RestoreCopy(ReadTime(), "later"), "OK 29");
}

TEST_F(PointInTimeRestoreTest, MissingOrDamagedObjectIsNeverSkipped) {
  StartSmallCluster();
  Execute("CREATE TABLE t (id INT PRIMARY KEY)");
  BackUp();
  for (int id = 0; id < 4; ++id) {
    Execute(fmt::format("INSERT INTO t VALUES ({0}), (10 + {0}), (20 + {0})", id));
    cluster_->RunFor(1s);
  }
  const int64_t time = ReadTime();
  Execute("SET GLOBAL log_archive = ''");
  int failure_count = 0;
  for (const std::string& path : bucket_->disk().ListFiles()) {
    if (path.find("/log-") == std::string::npos) continue;
    const auto image = bucket_->disk().CaptureImage();
    bucket_->disk().CorruptByte(path, image.files.at(path).size - 1);
    EXPECT_THAT(RestoreCopy(time), AnyOf("OK 12", HasSubstr("fail their checksum")));
    ASSERT_EQ(bucket_->RemoveFile(path), OkStatus());
    const std::string answer = RestoreCopy(time);
    EXPECT_THAT(answer, AnyOf("OK 12", HasSubstr("Log archive 's3://bucket/log'")));
    failure_count += answer.starts_with("ERROR") ? 1 : 0;
    bucket_->disk().RestoreImage(image);
  }
  EXPECT_GE(failure_count, 8);
}

TEST_F(PointInTimeRestoreTest, NothingIsArchivedBelowTheMountPointOfAbsentStorage) {
  StartSmallCluster();
  Execute("CREATE TABLE t (id INT PRIMARY KEY)");
  BackUp();
  WaitForBaseCopies();
  bucket_->SetMounted(false);
  Execute("INSERT INTO t VALUES (1), (2), (3), (4)");
  cluster_->RunFor(4s);
  bucket_->SetMounted(true);
  cluster_->RunFor(2s);
  EXPECT_EQ(RestoreCopy(ReadTime()), "OK 4");
}

TEST_F(PointInTimeRestoreTest, SchemaChangeDuringAnOutageOfTheBucketIsRestored) {
  StartSmallCluster();
  Execute("CREATE TABLE orders (id INT PRIMARY KEY)");
  BackUp();
  bucket_->SetReachable(false);
  cluster_->RunFor(3s);
  Execute("CREATE TABLE invoices (id INT PRIMARY KEY)");
  Execute("INSERT INTO invoices VALUES (1), (2), (3)");
  const std::string dump = DumpDatabase("shop");
  cluster_->RunFor(2s);
  const int64_t time = ReadTime();
  cluster_->RunFor(8s);
  // The next change is then logged in another partition.
  cluster_->GetPrimary(0).Kill();
  Execute("DROP TABLE orders");
  Execute("DROP TABLE invoices");
  bucket_->SetReachable(true);
  cluster_->RunFor(5s);
  ASSERT_THAT(RestoreCopy(time), StartsWith("OK"));
  EXPECT_EQ(DumpDatabase("copy"), dump);
}

TEST_F(PointInTimeRestoreTest, OutcomeOfASchemaChangeInAnotherDatabaseIsNotNeeded) {
  const int64_t time = TruncateArchiveAfter("CREATE TABLE other.u (id INT PRIMARY KEY)");
  EXPECT_EQ(RestoreCopy(time), "OK 2");
  EXPECT_EQ(Query("RESTORE DATABASE latest FROM 's3://bucket/base' UNTIL LATEST"), "OK 2");
}

TEST_F(PointInTimeRestoreTest, LatestMomentPrecedesASchemaChangeWithAnUnknownOutcome) {
  const int64_t time = TruncateArchiveAfter("CREATE TABLE u (id INT PRIMARY KEY)");
  EXPECT_THAT(RestoreCopy(time), HasSubstr("lacks the outcome"));
  EXPECT_EQ(Query("RESTORE DATABASE copy FROM 's3://bucket/base' UNTIL LATEST"), "OK 1");
  EXPECT_THAT(Query("SHOW WARNINGS"), HasSubstr("the restore stops before it"));
  EXPECT_EQ(Query("SHOW TABLES FROM copy"), "t");
}

TEST_F(PointInTimeRestoreTest, InventoryCanTakeLongWhileItsReadsProgress) {
  StartArchivedCluster({.leaf_count = 4, .partition_count = 8});
  Execute("CREATE TABLE t (id INT PRIMARY KEY)");
  BackUp();
  Execute("INSERT INTO t VALUES (1), (2), (3)");
  Execute("SET GLOBAL log_archive = ''");
  cluster_->RunFor(2s);
  // The aggregator's storage pauses for 8 s after each of four streams.
  simulated_io::SimulatedDisk& disk = cluster_->GetAggregator(0).disk();
  io::Timer timer(cluster_->client_environment().loop);
  std::set<std::string> stream_paths;
  bucket_->SetRequestHandler([&](const std::string& path) {
    if (path.substr(path.rfind('/')).starts_with("/log-") && stream_paths.size() < 4 &&
        stream_paths.insert(path).second) {
      disk.SetStalled(true);
      timer.Start(8s, [&] { disk.SetStalled(false); });
    }
    return OkStatus();
  });
  const Duration start_time = cluster_->now();
  EXPECT_EQ(Connect(0)->Query("RESTORE DATABASE copy FROM 's3://bucket/base' UNTIL LATEST"),
            "OK 3");
  EXPECT_GT(cluster_->now() - start_time, 24s);
  bucket_->SetRequestHandler(nullptr);
}

TEST_F(PointInTimeRestoreTest, DamagedLastObjectOfAnEndedStreamStopsNothingElse) {
  StartSmallCluster();
  Execute("CREATE TABLE t (id INT PRIMARY KEY)");
  WaitForBaseCopies();
  std::map<std::string, std::string> last_paths;  // By stream.
  for (SimulatedNode* leaf : cluster_->leaves()) leaf->Kill();
  for (const std::string& path : ListArchiveFiles("/log-")) {
    if (!path.ends_with(".partial")) last_paths[path.substr(0, path.rfind('/'))] = path;
  }
  for (const auto& [stream, path] : last_paths) bucket_->disk().CorruptByte(path, 20);
  for (SimulatedNode* leaf : cluster_->leaves()) cluster_->StartNode(*leaf);
  ASSERT_EQ(cluster_->WaitUntilHealthy(), OkStatus());
  cluster_->RunFor(3s);
  BackUp();
  Execute("INSERT INTO t VALUES (1), (2), (3)");
  cluster_->RunFor(1s);
  EXPECT_EQ(RestoreCopy(ReadTime()), "OK 3");
}

TEST_F(PointInTimeRestoreTest, OneWallClockThatIsAheadExpiresNothing) {
  StartSmallCluster();
  Execute("CREATE TABLE t (id INT PRIMARY KEY)");
  BackUp();
  Execute("INSERT INTO t VALUES (1), (2), (3)");
  cluster_->RunFor(1s);
  const int64_t time = ReadTime();
  cluster_->RunFor(7s);
  simulated_io::Host& host = cluster_->GetPrimary(0).host();
  host.ShiftWallClock(8 * 24h);
  cluster_->RunFor(35s);
  host.ShiftWallClock(-8 * 24h);
  EXPECT_EQ(RestoreCopy(time), "OK 3");
}

TEST_F(PointInTimeRestoreTest, OneWallClockThatIsAheadReleasesNoUnarchivedLog) {
  simulation::ClusterOptions options{.leaf_count = 2, .partition_count = 2};
  options.replication.log_retention_size = 64 << 20;
  StartArchivedCluster(options);
  Execute("CREATE TABLE t (id INT PRIMARY KEY, a TEXT)");
  BackUp();
  bucket_->SetReachable(false);
  cluster_->RunFor(2s);
  for (int id = 0; id < 30; ++id) {
    Execute(fmt::format("INSERT INTO t VALUES ({}, REPEAT('x', 30000))", id));
  }
  cluster_->RunFor(5s);
  simulated_io::Host& host = cluster_->GetPrimary(0).host();
  host.ShiftWallClock(8 * 24h);
  cluster_->RunFor(1s);
  host.ShiftWallClock(-8 * 24h);
  bucket_->SetReachable(true);
  cluster_->RunFor(3s);
  EXPECT_EQ(Query("RESTORE DATABASE copy FROM 's3://bucket/base' UNTIL LATEST"), "OK 30");
}

TEST_F(PointInTimeRestoreTest, HealthyArchiveNeedsNoRetainedLog) {
  simulation::ClusterOptions options{.leaf_count = 2, .partition_count = 2};
  options.replication.log_retention_size = 0;
  StartArchivedCluster(options);
  Execute("CREATE TABLE t (id INT PRIMARY KEY, a TEXT)");
  BackUp();
  for (int id = 0; id < 60; ++id) {
    Execute(fmt::format("INSERT INTO t VALUES ({}, REPEAT('x', 30000))", id));
    cluster_->RunFor(100ms);
  }
  EXPECT_EQ(RestoreCopy(ReadTime()), "OK 60");
}

TEST_F(PointInTimeRestoreTest, BackupRespectsTheReservationOfAnotherClusterWithTheSameJobId) {
  StartSmallCluster();
  const std::string path =
      fmt::format("bucket/base/running-{}", GetState().catalog().version() + 1);
  ASSERT_EQ(bucket_->CreateDirectories("bucket/base"), OkStatus());
  ASSERT_EQ(bucket_->OpenFile(path, io::Disk::OpenMode::kCreateIfMissing).status(), OkStatus());
  EXPECT_THAT(Query("BACKUP DATABASE shop TO 's3://bucket/base'"), HasSubstr("already exists"));
  EXPECT_THAT(ListArchiveFiles("/base/"), testing::ElementsAre(path));
}

TEST_F(PointInTimeRestoreTest, BackupsBelowTheArchiveDoNotExpire) {
  StartSmallCluster();
  Execute("CREATE TABLE t (id INT PRIMARY KEY)");
  Execute("INSERT INTO t VALUES (1), (2), (3)");
  const std::vector<std::string> names = {"log/points/202701", "log/log-events/202701"};
  for (const std::string& name : names) BackUp(name);
  cluster_->RunFor(35s);
  for (const std::string& name : names) {
    EXPECT_EQ(Query(fmt::format("RESTORE DATABASE copy FROM 's3://bucket/{}'", name)), "OK 3");
    Execute("DROP DATABASE IF EXISTS copy");
  }
}

TEST_F(PointInTimeRestoreTest, OldReleaseCanReadOnlyTheBackupsBeforeFinalization) {
  StartArchivedCluster({.leaf_count = 2, .cluster_version = cluster_version::kBaseline});
  BackUp("before");
  Execute("FINALIZE UPGRADE");
  BackUp("after");
  const auto read_as_old_release = [this](std::string_view name) {
    const uint32_t version =
        GetFormatVersion(StoredFormat::kBackupManifest, cluster_version::kBaseline);
    return io::ReadCheckedFile(*bucket_, fmt::format("bucket/{}/manifest", name), version).status();
  };
  EXPECT_EQ(read_as_old_release("before"), OkStatus());
  EXPECT_TRUE(HasErrorCode(read_as_old_release("after"), errors::kUnsupported));
  Execute("RESTORE DATABASE first FROM 's3://bucket/before'");
  Execute("RESTORE DATABASE second FROM 's3://bucket/after'");
}

TEST_F(PointInTimeRestoreTest, TwoClustersCannotBothActivateOneArchive) {
  StartSmallCluster();
  const std::string mark_path = "bucket/shared/archive";
  // Another cluster marks the location after this one has found it empty.
  bucket_->SetRequestHandler([&, is_first = true](const std::string& path) mutable {
    const bool is_file = path.starts_with("bucket/shared/") && !path.ends_with('/');
    if (!is_file || !std::exchange(is_first, false)) return OkStatus();
    return io::WriteCheckedFile(bucket_->disk(), mark_path, 1, "42");
  });
  EXPECT_THAT(Query("SET GLOBAL log_archive = 's3://bucket/shared'"), HasSubstr("neither empty"));
  bucket_->SetRequestHandler(nullptr);
  EXPECT_EQ(io::ReadCheckedFile(*bucket_, mark_path, 1).value_or(""), "42");
}

TEST_F(PointInTimeRestoreTest, ExpiredObjectsAreDeleted) {
  StartSmallCluster();
  Execute("CREATE TABLE t (id INT PRIMARY KEY)");
  BackUp();
  Execute("INSERT INTO t VALUES (1)");
  Execute("SET GLOBAL log_archive_expire_seconds = 8");
  cluster_->RunFor(30s);
  const size_t point_count = ListArchiveFiles("/points/").size();
  EXPECT_LT(point_count, 25);
  // Each partition also has a hint and its previous base copy.
  const size_t hint_count = ListArchiveFiles("/hints/").size();
  EXPECT_EQ(hint_count, 2);
  EXPECT_EQ(ListArchiveFiles("/copy-").size(), 4);
  const size_t previous_copy_count = 2;
  EXPECT_LT(bucket_->disk().ListFiles().size() - point_count - hint_count - previous_copy_count,
            35);
  EXPECT_THAT(RestoreCopy(ReadTime()), HasSubstr("lacks the log of partition 0 from the time"));
  BackUp("later");
  EXPECT_EQ(RestoreCopy(ReadTime(), "later"), "OK 1");
}

TEST_F(PointInTimeRestoreTest, RestorePinsItsLogForAFewMinutes) {
  StartSmallCluster();
  Execute("CREATE TABLE t (id INT PRIMARY KEY)");
  BackUp();
  Execute("INSERT INTO t VALUES (1), (2), (3), (4)");
  Execute("SET GLOBAL log_archive_expire_seconds = 8");
  for (int i = 0; i < 2; ++i) {
    EXPECT_EQ(RestoreCopy(ReadTime()), "OK 4");
    cluster_->RunFor(15s);
  }
  for (simulation::SimulatedNode& node : cluster_->nodes()) node.host().ShiftWallClock(6min);
  cluster_->RunFor(5s);
  EXPECT_THAT(RestoreCopy(ReadTime()), HasSubstr("lacks the log"));
  EXPECT_THAT(ListArchiveFiles("/pins/"), testing::IsEmpty());
}

TEST_F(PointInTimeRestoreTest, UnusableLocationsAndMomentsAreRefused) {
  StartSmallCluster();
  Execute("CREATE DATABASE other");
  Execute("CREATE TABLE other.moved (id INT PRIMARY KEY)");
  BackUp();
  Execute("RENAME TABLE other.moved TO moved");
  cluster_->RunFor(1s);
  EXPECT_THAT(RestoreCopy(ReadTime()), HasSubstr("'moved' was moved from another database"));
  EXPECT_THAT(RestoreCopy(ReadTime() - 60'000'000), HasSubstr("which is after UNTIL"));
  EXPECT_THAT(RestoreCopy(ReadTime() + 60'000'000), HasSubstr("ends at"));
  EXPECT_THAT(Query("RESTORE DATABASE copy FROM 's3://bucket/base' UNTIL 'noon'"),
              HasSubstr("Incorrect DATETIME"));
  EXPECT_THAT(Query("SET GLOBAL log_archive = 's3://bucket/base'"), HasSubstr("neither empty nor"));
  EXPECT_THAT(Query("SET GLOBAL log_archive = 's3://key:secret@bucket'"),
              testing::AllOf(HasSubstr("An S3 location is"), testing::Not(HasSubstr("secret"))));
  EXPECT_THAT(Query("SET GLOBAL log_archive = 'unshared'"), HasSubstr("need the same storage"));
  EXPECT_EQ(Query("SELECT @@log_archive"), "s3://bucket/log");
  cluster_->RunFor(3s);
  EXPECT_EQ(CountArchivedRanges(), 1);
  Execute("SET GLOBAL log_archive = DEFAULT");
  BackUp("unarchived");
  EXPECT_THAT(RestoreCopy(ReadTime(), "unarchived"), HasSubstr("while log_archive was set"));
}

// An expected failure: journal/bugs/open/unusable-log-archive-stays-set.md.
TEST_F(PointInTimeRestoreTest, UnusableArchiveIsRevertedAlthoughItsAggregatorFails) {
  StartArchivedCluster({});
  const auto administrator = Connect(1);
  administrator->SendQuery("SET GLOBAL log_archive = 'unshared'");
  cluster_->RunFor(10s);
  cluster_->GetAggregator(1).Kill();
  cluster_->RunFor(60s);
  const std::string location = Query("SELECT @@GLOBAL.log_archive");
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(location, "s3://bucket/log"), "\"unshared\"");
}

TEST_F(PointInTimeRestoreTest, AccountsAreRestoredOnlyByAnAdministratorAndReplaceNone) {
  StartSmallCluster();
  Execute("CREATE USER dropped IDENTIFIED BY 'old', operator IDENTIFIED BY 'old'");
  Execute("GRANT BACKUP_ADMIN ON *.* TO dropped, operator");
  BackUp("plain");
  Execute("BACKUP DATABASE shop TO 's3://bucket/base' WITH ACCOUNTS");
  Execute("DROP USER dropped");
  Execute("ALTER USER operator IDENTIFIED BY 'new'");
  EXPECT_THAT(Query("RESTORE DATABASE copy FROM 's3://bucket/plain' WITH ACCOUNTS"),
              HasSubstr("was not made WITH ACCOUNTS"));
  Execute("RESTORE DATABASE copy FROM 's3://bucket/base' WITH ACCOUNTS");
  for (const auto& [user, password] : {std::pair("dropped", "old"), {"operator", "new"}}) {
    TestClient client(&cluster_->simulator(), cluster_->client_environment(),
                      cluster_->GetAggregator(0).GetMysqlAddress());
    ASSERT_EQ(client.LogIn(user, password), "OK");
    EXPECT_THAT(client.Query("SHOW GRANTS"), HasSubstr("BACKUP_ADMIN"));
    for (const char* statement : {"BACKUP DATABASE shop TO 's3://bucket/denied' WITH ACCOUNTS",
                                  "RESTORE DATABASE denied FROM 's3://bucket/base' WITH ACCOUNTS",
                                  "SET GLOBAL log_archive = ''"}) {
      EXPECT_THAT(client.Query(statement), StartsWith("ERROR 1227"));
    }
  }
}

}  // namespace
}  // namespace twinleaf::aggregator
