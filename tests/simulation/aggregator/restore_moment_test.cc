// RESTORE ... UNTIL restores the requested moment, whatever the clocks and the nodes have done.

#include <gtest/gtest-spi.h>

#include <iterator>
#include <random>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "tests/simulation/aggregator/log_archive_fixture.h"

namespace twinleaf::aggregator {
namespace {

using namespace std::chrono_literals;
using simulation::SimulatedNode;
using testing::HasSubstr;
using testing::StartsWith;

class RestoreMomentTest : public LogArchiveFixture {
 protected:
  void StartPair(simulation::ClusterOptions options = {.leaf_count = 2, .partition_count = 1}) {
    options.replication.log_retention_size = 64 << 20;
    StartArchivedCluster(options);
    start_time_ = ReadTime() - cluster_->now() / 1us;
    Execute("CREATE TABLE t (id INT PRIMARY KEY)");
  }

  // Returns the microseconds since 1970 of a clock that is never stepped.
  int64_t GetTrueTime() const { return start_time_ + cluster_->now() / 1us; }

  // Returns a moment 0.6 s after the first row and 50 ms before the second.
  int64_t InsertAroundMoment() {
    Execute("INSERT INTO t VALUES (1)");
    cluster_->RunFor(600ms);
    const int64_t time = GetTrueTime();
    cluster_->RunFor(50ms);
    Execute("INSERT INTO t VALUES (2)");
    return time;
  }

  void StepClockBriefly(SimulatedNode& node, Duration offset) {
    node.host().ShiftWallClock(offset);
    cluster_->RunFor(2s);
    node.host().ShiftWallClock(-offset);
    cluster_->RunFor(2s);
  }

  // Starts the cluster clock if `min_pin_rate` is zero.
  void ReadSnapshot() {
    Execute("SET TRANSACTION ISOLATION LEVEL REPEATABLE READ");
    Execute("BEGIN");
    Query("SELECT * FROM t");
    Execute("COMMIT");
    cluster_->RunFor(2s);
  }

  // Returns the column `End` of the first row of SHOW LOG ARCHIVE.
  std::string ReadArchiveEnd() {
    Query("SHOW LOG ARCHIVE");
    return client_->rows().value().at(0).at(2).value();
  }

  bool IsRecent(std::string_view time) {
    return Query(fmt::format("SELECT '{}' BETWEEN NOW(6) - INTERVAL 2 SECOND AND NOW(6)", time)) ==
           "1";
  }

  int64_t start_time_ = 0;
};

TEST_F(RestoreMomentTest, ClockOfThePrimaryJumpsAfterTheBackup) {
  StartPair();
  BackUp();
  StepClockBriefly(cluster_->GetPrimary(0), 1h);
  EXPECT_EQ(RestoreCopy(InsertAroundMoment()), "OK 1");
}

TEST_F(RestoreMomentTest, ClockOfThePrimaryJumpsBeforeTheBackup) {
  StartPair();
  StepClockBriefly(cluster_->GetPrimary(0), 1h);
  BackUp();
  EXPECT_EQ(RestoreCopy(InsertAroundMoment()), "OK 1");
  const std::string end = ReadArchiveEnd();
  EXPECT_TRUE(IsRecent(end)) << end;
  EXPECT_EQ(Query(fmt::format("RESTORE DATABASE last FROM 's3://bucket/base' UNTIL '{}'", end)),
            "OK 2");
  EXPECT_THAT(RestoreCopy(GetTrueTime() + 60'000'000), HasSubstr("ends at"));
}

TEST_F(RestoreMomentTest, ClockOfTheOnlyPrimaryStaysWrong) {
  StartPair();
  BackUp();
  simulated_io::Host& host = cluster_->GetPrimary(0).host();
  for (const Duration offset : {-1h, 1h}) {
    Execute("DELETE FROM t");
    host.ShiftWallClock(offset);
    EXPECT_EQ(RestoreCopy(InsertAroundMoment()), "OK 1");
    host.ShiftWallClock(-offset);
  }
}

TEST_F(RestoreMomentTest, AllClocksJumpAndReturn) {
  StartPair();
  BackUp();
  for (const Duration offset : {1h, -1h}) {
    for (SimulatedNode& node : cluster_->nodes()) node.host().ShiftWallClock(offset);
    cluster_->RunFor(2s);
  }
  EXPECT_EQ(RestoreCopy(InsertAroundMoment()), "OK 1");
}

TEST_F(RestoreMomentTest, TimeThatOccursTwiceIsRefused) {
  StartPair();
  BackUp();
  cluster_->RunFor(2s);
  const int64_t time = InsertAroundMoment();
  cluster_->RunFor(1s);
  for (SimulatedNode& node : cluster_->nodes()) node.host().ShiftWallClock(-3s);
  cluster_->RunFor(6s);
  EXPECT_THAT(RestoreCopy(time), HasSubstr("is ambiguous"));
  EXPECT_EQ(Query("SHOW DATABASES LIKE 'copy%'"), "");
}

// An expected failure: journal/bugs/open/restore-takes-first-occurrence.md.
TEST_F(RestoreMomentTest, TimeThatOccursTwiceAfterALargeStepIsRefused) {
  StartPair();
  BackUp();
  cluster_->RunFor(2s);
  const int64_t time = InsertAroundMoment();
  cluster_->RunFor(20s);
  for (SimulatedNode& node : cluster_->nodes()) node.host().ShiftWallClock(-22s);
  cluster_->RunFor(30s);
  const std::string answer = RestoreCopy(time);
  EXPECT_NONFATAL_FAILURE(EXPECT_THAT(answer, HasSubstr("is ambiguous")), "OK 1");
}

TEST_F(RestoreMomentTest, AllClocksStepAheadOfTheClusterClock) {
  simulation::ClusterOptions options{.leaf_count = 2, .partition_count = 2};
  options.clock_server.min_pin_rate = 0;
  StartPair(options);
  BackUp();
  ReadSnapshot();
  for (SimulatedNode& node : cluster_->nodes()) node.host().ShiftWallClock(800ms);
  start_time_ += 800'000;
  ReadSnapshot();
  EXPECT_EQ(RestoreCopy(InsertAroundMoment()), "OK 1");
}

TEST_F(RestoreMomentTest, ListedEndIsRestorableWhileTheClusterClockRuns) {
  simulation::ClusterOptions options{.leaf_count = 4, .partition_count = 4};
  options.clock_server.min_pin_rate = 0;
  StartPair(options);
  BackUp();
  for (int i = 0; i < 8; ++i) {
    Execute(fmt::format("INSERT INTO t VALUES ({})", i));
    ReadSnapshot();
    cluster_->RunFor(i * 70ms);
    // The leaves store no objects without the owner mark, so the archive ends.
    ASSERT_EQ(bucket_->RenameFile("bucket/log/archive", "bucket/mark"), OkStatus());
    cluster_->RunFor(2s);
    EXPECT_EQ(Query(fmt::format("RESTORE DATABASE copy{} FROM 's3://bucket/base' UNTIL '{}'", i,
                                ReadArchiveEnd())),
              fmt::format("OK {}", i + 1));
    ASSERT_EQ(bucket_->RenameFile("bucket/mark", "bucket/log/archive"), OkStatus());
  }
}

TEST_F(RestoreMomentTest, ClockOfOneLeafIsWrongInAClusterWithTwoFailureDomains) {
  StartPair({.leaf_count = 6, .partition_count = 6});
  int index = 0;
  for (SimulatedNode& node : cluster_->nodes()) {
    node.Kill();
    node.options().agent.failure_domain = fmt::format("zone-{}", index++ % 2);
    cluster_->StartNode(node);
    ASSERT_EQ(cluster_->WaitUntilHealthy(), OkStatus());
  }
  cluster_->RunFor(10s);
  client_ = Connect(0);
  for (const int leaf_index : {0, 1}) {
    simulated_io::Host& host = cluster_->GetLeaf(leaf_index).host();
    host.ShiftWallClock(-1h);
    cluster_->RunFor(3s);
    for (int i = 0; i < 10; ++i) {
      const std::string end = ReadArchiveEnd();
      EXPECT_TRUE(IsRecent(end)) << end;
      cluster_->RunFor(300ms);
    }
    host.ShiftWallClock(1h);
  }
}

// The parameter is the seed.
class RandomRestoreTest : public RestoreMomentTest, public testing::WithParamInterface<int> {
 protected:
  // After a fault, a restore can lack the commits of this many microseconds before its moment.
  static constexpr int64_t kMaxMissingTime = 500'000;

  // The state of the database `ledger`, which a statement between these times has produced.
  struct Version {
    int64_t start_time = 0;
    int64_t end_time = 0;
    std::string dump;
  };

  void ChangeLedger() {
    const int number = static_cast<int>(versions_.size());
    const std::vector<std::string> statements = {
        fmt::format("INSERT INTO ledger.a (id) VALUES ({0}), (-{0})", number),
        fmt::format("UPDATE ledger.a SET amount = amount + {}", number),
        "DELETE FROM ledger.a ORDER BY id LIMIT 1",
        fmt::format("ALTER TABLE ledger.a ADD c{0} INT DEFAULT {0}", number),
        fmt::format("ALTER TABLE ledger.a MODIFY amount DECIMAL({}, 1) DEFAULT 1",
                    10 + number % 40),
        fmt::format("CREATE TABLE ledger.t{} AS SELECT id FROM ledger.a", number),
        "RENAME TABLE ledger.a TO ledger.swap, ledger.b TO ledger.a, ledger.swap TO ledger.b"};
    const int64_t start_time = GetTrueTime();
    Execute(statements[random_() % statements.size()]);
    versions_.push_back({start_time, GetTrueTime(), DumpDatabase("ledger")});
    cluster_->RunFor(random_() % 1000 * 1ms);
  }

  void FailOver(SimulatedNode& node) {
    node.LosePower();
    cluster_->RunFor(4s);
    ChangeLedger();
    cluster_->StartNode(node);
    ASSERT_EQ(cluster_->WaitUntilHealthy(), OkStatus());
  }

  // The clock of at most one node is wrong.
  void StepClock() {
    constexpr Duration kOffsets[] = {0s, 800ms, -800ms, 7s, -7s, 1h, -1h};
    if (stepped_node_ != nullptr) stepped_node_->host().ShiftWallClock(-clock_offset_);
    cluster_->RunFor(500ms);
    stepped_node_ = random_() % 4 == 0 ? &cluster_->GetMaster() : pair_[random_() % 2];
    clock_offset_ = kOffsets[random_() % std::size(kOffsets)];
    stepped_node_->host().ShiftWallClock(clock_offset_);
  }

  void InjectFault() {
    switch (random_() % 8) {
      case 0:
        return FailOver(*pair_[random_() % 2]);
      case 1:
        return FailOver(cluster_->GetAggregator(0));
      case 2:
        for (SimulatedNode* leaf : std::exchange(pair_, ReplacePair(pair_))) {
          // Only a leaf that stops for good during an outage can take records with it.
          if (!is_reachable_ && random_() % 4 != 0) continue;
          can_have_gap_ |= !is_reachable_;
          leaf->RequestStop();
        }
        return;
      case 3:
      case 4:
        return StepClock();
      default:
        bucket_->SetReachable(is_reachable_ = !is_reachable_);
    }
  }

  void ExpectLedgerAt(int64_t time) {
    std::vector<std::string> dumps;
    for (size_t i = 0; i < versions_.size() && versions_[i].start_time <= time; ++i) {
      if (i + 1 == versions_.size() || versions_[i + 1].end_time >= time - kMaxMissingTime) {
        dumps.push_back(versions_[i].dump);
      }
    }
    EXPECT_THAT(dumps, testing::Contains(DumpDatabase("copy")));
  }

  void ExpectTransfersAt(int64_t time) {
    EXPECT_EQ(ListWrongBalances("copy"), "");
    const std::string ids = ';' + Query("SELECT id FROM copy.transfers") + ';';
    for (const auto& [id, start_time] : transfer_start_times_) {
      const auto acknowledgement = acknowledgement_times_.find(id);
      if (ids.find(fmt::format(";{};", id)) != std::string::npos) {
        ASSERT_LE(start_time_ + start_time / 1us, time) << id;
      } else if (acknowledgement != acknowledgement_times_.end()) {
        ASSERT_GE(start_time_ + acknowledgement->second / 1us, time - kMaxMissingTime) << id;
      }
    }
  }

  std::mt19937_64 random_{static_cast<uint64_t>(GetParam())};
  std::vector<Version> versions_;
  std::vector<SimulatedNode*> pair_;
  SimulatedNode* stepped_node_ = nullptr;
  Duration clock_offset_{};
  bool is_reachable_ = true;
  bool can_have_gap_ = false;
};

TEST_P(RandomRestoreTest, EachMomentEqualsTheRecordOfTheClientsOrFollowsAReportedGap) {
  StartPair({.seed = random_(), .leaf_count = 2, .partition_count = 4});
  pair_ = cluster_->leaves();
  CreateBank();
  Execute("CREATE DATABASE ledger");
  Execute("CREATE TABLE ledger.a (id INT PRIMARY KEY, amount DECIMAL(9, 1) DEFAULT 1)");
  Execute("CREATE TABLE ledger.b LIKE ledger.a");
  versions_.push_back({0, 0, DumpDatabase("ledger")});
  BackUp();
  Execute("BACKUP DATABASE ledger TO 's3://bucket/ledger'");
  const int64_t first_time = GetTrueTime();
  StartTransfers(400ms, /*client_count=*/2);
  for (int step = 0; step < 12; ++step) {
    InjectFault();
    ChangeLedger();
    ChangeLedger();
  }
  StopTransfers();
  const int64_t duration = GetTrueTime() - first_time;
  bucket_->SetReachable(true);
  cluster_->RunFor(5s);
  ASSERT_GT(acknowledged_transfer_count_, 20);
  const size_t range_count = CountArchivedRanges();
  const std::string gap_start = client_->rows().value().at(0).at(2).value();
  EXPECT_TRUE(range_count == 1 || can_have_gap_);
  for (int i = 0; i < 12; ++i) {
    const auto time = static_cast<int64_t>(first_time + random_() % duration);
    SCOPED_TRACE(FormatTime(time));
    const std::string answer = RestoreCopy(time, "ledger");
    // The gap can also hold the outcome of the last schema change before it.
    if (range_count > 1 && answer.find("lacks the outcome") != std::string::npos) continue;
    if (range_count > 1 && FormatTime(time) > gap_start && answer.starts_with("ERROR")) {
      EXPECT_THAT(answer, testing::ContainsRegex("has a gap after|lacks the log of partition"));
      continue;
    }
    ASSERT_THAT(answer, StartsWith("OK"));
    ExpectLedgerAt(time);
    ASSERT_THAT(RestoreCopy(time), StartsWith("OK"));
    ExpectTransfersAt(time);
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, RandomRestoreTest, testing::Range(1, 13));

}  // namespace
}  // namespace twinleaf::aggregator
