// Injects one delay at a time, and checks the phase and the leaf that the statement's time names.

#include "base/phase_times.h"

#include <re2/re2.h>
#include <spdlog/sinks/ringbuffer_sink.h>
#include <spdlog/spdlog.h>

#include <map>
#include <tuple>

#include "base/cluster_version.h"
#include "tests/simulation/aggregator/cluster_fixture.h"

namespace twinleaf::aggregator {
namespace {

using namespace std::chrono_literals;
using ::testing::AllOf;
using ::testing::HasSubstr;
using ::testing::Not;
using ::testing::StartsWith;

class PhaseTimesTest : public ClusterFixture {
 protected:
  // Shorter than any failure detection.
  static constexpr Duration kDelay = 80ms;
  static constexpr std::string_view kUpdate = "UPDATE items SET stock = stock * 2 WHERE id = 1";
  static constexpr std::string_view kRead = "SELECT stock FROM items WHERE id = 1";
  static constexpr std::string_view kFanOut = "SELECT SUM(stock) FROM items";

  PhaseTimesTest() { spdlog::set_default_logger(std::make_shared<spdlog::logger>("", log_)); }
  ~PhaseTimesTest() override { spdlog::set_default_logger(original_logger_); }

  void StartShop(const simulation::ClusterOptions& options = {}) {
    StartSqlCluster(options);
    Execute("CREATE TABLE items (id INT PRIMARY KEY, stock INT)");
    for (int id = 1; id <= 32; ++id) Execute(fmt::format("INSERT INTO items VALUES ({}, 1)", id));
    Execute("SET GLOBAL slow_query_log = ON");
    Execute("SET long_query_time = 0");
    ASSERT_TRUE(RE2::PartialMatch(Query(fmt::format("EXPLAIN {}", kRead)), R"(partitions=(\d+))",
                                  &partition_));
    primary_ = &cluster_->GetPrimary(partition_);
    replica_ = cluster_->FindPartner(*primary_);
    Query(kFanOut);
    cluster_->RunFor(100ms);
  }

  void PauseBriefly(simulation::SimulatedNode& node) {
    node.SetPaused(true);
    cluster_->simulator().Schedule(kDelay, [&node] { node.SetPaused(false); });
  }

  // Reads the answer of `client_`, and sets `fields_` to its line of the slow log.
  void FinishStatement() {
    EXPECT_THAT(client_->ReadAnswer(), Not(StartsWith("ERROR")));
    for (const std::string& line : log_->last_formatted()) {
      if (line.find("slow query:") == std::string::npos) continue;
      fields_.clear();
      re2::StringPiece input(line);
      for (std::string name, value;
           RE2::FindAndConsume(&input, R"((\w+)="?([^\s"]*))", &name, &value);) {
        fields_[name] = value;
      }
    }
  }

  void RunStatement(std::string_view text) {
    client_->SendQuery(text);
    FinishStatement();
  }

  double GetMilliseconds(const std::string& field) {
    return fields_.contains(field) ? 1000 * std::stod(fields_[field]) : 0;
  }

  void ExpectDelayIn(const std::string& phase) {
    SCOPED_TRACE(::testing::PrintToString(fields_));
    EXPECT_EQ(fields_["longest_phase"], phase);
    EXPECT_NEAR(GetMilliseconds(phase + "_seconds"), kDelay / 1ms, 8);
    double sum = 0;
    for (const std::string_view name : kPhaseNames)
      sum += GetMilliseconds(fmt::format("{}_seconds", name));
    EXPECT_NEAR(sum, GetMilliseconds("seconds"), 0.02);
    EXPECT_NEAR(sum, kDelay / 1ms, 10);
  }

  void ExpectSlowestTargetIsPrimary() {
    EXPECT_EQ(fields_["slowest_leaf"], primary_->name());
    EXPECT_EQ(fields_["slowest_partition"], std::to_string(partition_));
    EXPECT_EQ(fields_["replica"], replica_->name());
  }

  const std::shared_ptr<spdlog::logger> original_logger_ = spdlog::default_logger();
  const std::shared_ptr<spdlog::sinks::ringbuffer_sink_mt> log_ =
      std::make_shared<spdlog::sinks::ringbuffer_sink_mt>(100);
  std::map<std::string, std::string> fields_;
  PartitionId partition_ = 0;  // Of item 1.
  simulation::SimulatedNode* primary_ = nullptr;
  simulation::SimulatedNode* replica_ = nullptr;
};

TEST_F(PhaseTimesTest, LockWaitNamesItsPartitionAmongSeveral) {
  StartShop();
  const auto holder = Connect(0);
  for (const std::string_view text : {kUpdate, {"UPDATE items SET stock = stock * 2"}}) {
    ASSERT_EQ(holder->Query("BEGIN"), "OK");
    ASSERT_THAT(holder->Query(fmt::format("{} FOR UPDATE", kRead)), Not(StartsWith("ERROR")));
    Execute("BEGIN");
    client_->SendQuery(text);
    cluster_->RunFor(kDelay);
    ASSERT_EQ(holder->Query("ROLLBACK"), "OK");
    FinishStatement();
    ExpectDelayIn("lock_wait");
    ExpectSlowestTargetIsPrimary();
    Execute("ROLLBACK");
  }
}

TEST_F(PhaseTimesTest, TableLocksAndUserLocksAreLockWaits) {
  StartShop();
  for (const auto& [lock, unlock, text] :
       {std::tuple("LOCK TABLES items WRITE", "UNLOCK TABLES", kRead),
        {"DO GET_LOCK('name', 0)", "DO RELEASE_LOCK('name')", "SELECT GET_LOCK('name', 10)"}}) {
    const auto holder = Connect(0);
    ASSERT_EQ(holder->Query(lock), "OK");
    client_->SendQuery(text);
    cluster_->RunFor(kDelay);
    ASSERT_EQ(holder->Query(unlock), "OK");
    FinishStatement();
    EXPECT_EQ(fields_["longest_phase"], "lock_wait") << text;
  }
}

TEST_F(PhaseTimesTest, PausedReplicaIsReplication) {
  StartShop();
  PauseBriefly(*replica_);
  RunStatement(kUpdate);
  ExpectDelayIn("replication");
  ExpectSlowestTargetIsPrimary();
}

TEST_F(PhaseTimesTest, PausedPrimaryIsItsQueueWhateverItsClockRate) {
  StartShop();
  primary_->host().SetClockRate(1.01);
  primary_->host().ShiftWallClock(-3ms);
  PauseBriefly(*primary_);
  RunStatement(kRead);
  ExpectDelayIn("leaf_queue");
  ExpectSlowestTargetIsPrimary();
}

TEST_F(PhaseTimesTest, SlowDiskIsLogSyncOnThePrimaryAndReplicationOnTheReplica) {
  StartShop();
  for (const auto& [leaf, phase] : {std::pair(primary_, "log_sync"), {replica_, "replication"}}) {
    leaf->host().disk().SetExtraLatency(kDelay);
    RunStatement(kUpdate);
    ExpectDelayIn(phase);
    leaf->host().disk().SetExtraLatency({});
    cluster_->RunFor(1s);
  }
}

TEST_F(PhaseTimesTest, SlowLinkIsNetwork) {
  StartShop();
  cluster_->fabric().SetLatency(kDelay / 2, kDelay / 2);
  RunStatement(kRead);
  ExpectDelayIn("network");
}

TEST_F(PhaseTimesTest, PausedAggregatorIsItsQueue) {
  StartShop();
  PauseBriefly(*primary_);
  client_->SendQuery(kRead);
  cluster_->RunFor(2ms);
  PauseBriefly(*cluster_->aggregators().back());
  primary_->SetPaused(false);
  FinishStatement();
  ExpectDelayIn("aggregator_queue");
}

TEST_F(PhaseTimesTest, FanOutHasThePhasesOfItsSlowestLeaf) {
  StartShop();
  for (simulation::SimulatedNode* leaf : cluster_->leaves()) {
    PauseBriefly(*leaf);
    RunStatement(kFanOut);
    ExpectDelayIn("leaf_queue");
    EXPECT_EQ(fields_["slowest_leaf"], leaf->name());
    cluster_->RunFor(1s);
  }
}

TEST_F(PhaseTimesTest, CommitOfAllPartitionsHasThePhasesOfItsSlowestLeaf) {
  StartShop();
  Execute("BEGIN");
  Execute("UPDATE items SET stock = stock * 2");
  PauseBriefly(*primary_);
  RunStatement("COMMIT");
  // The pause delays the records of both leaves of its pair.
  const bool is_primary_last = fields_["slowest_leaf"] == primary_->name();
  EXPECT_EQ(fields_["slowest_leaf"], (is_primary_last ? primary_ : replica_)->name());
  ExpectDelayIn(is_primary_last ? "leaf_queue" : "replication");
}

TEST_F(PhaseTimesTest, LeavesReportNothingBeforeTheUpgradeIsFinalized) {
  StartShop({.cluster_version = cluster_version::kSafetyFixes});
  PauseBriefly(*replica_);
  RunStatement(kUpdate);
  ExpectDelayIn("network");
  ExpectSlowestTargetIsPrimary();
  EXPECT_THAT(Query("TRUNCATE information_schema.statement_statistics"), StartsWith("ERROR 1235"));
  Execute("FINALIZE UPGRADE");
  PauseBriefly(*replica_);
  RunStatement(kUpdate);
  ExpectDelayIn("replication");
}

TEST_F(PhaseTimesTest, ExplainAnalyzeMeasuresTheOperatorsOfBothTiers) {
  StartShop({.cluster_version = cluster_version::kSafetyFixes});
  // The scan is long enough for batches.
  Execute(
      "INSERT INTO items SELECT 100 * a.id + b.id + 10000 * c.id, b.id FROM items a, items b, "
      "items c WHERE c.id <= 4");
  const std::string_view query = "SELECT SUM(stock) FROM items WHERE stock > 30";
  EXPECT_THAT(Query(fmt::format("EXPLAIN ANALYZE {}", query)),
              AllOf(HasSubstr("(actual rows=4 loops=1"), Not(HasSubstr("rows=256"))));
  Execute("FINALIZE UPGRADE");
  PauseBriefly(*primary_);
  const std::string plan = Query(fmt::format("EXPLAIN ANALYZE {}", query));
  for (const char* pattern :
       {R"(^Aggregate final[^;]* \(actual rows=1 loops=1 microseconds=[78]\d{4}\);)",
        R"(Remote[^;]* \(actual rows=4 loops=1 [^;]* leaf_queue_microseconds=[78]\d{4})",
        R"(Aggregate partial[^;]* \(actual rows=4 loops=4 microseconds=\d{1,3}\))",
        R"(Scan items[^;]* \(actual rows=256 loops=8 )",
        R"(Total rows=1 rows_read=4128 [^;]* leaf_queue_microseconds=[78]\d{4})"}) {
    EXPECT_TRUE(RE2::PartialMatch(plan, pattern)) << pattern << " is not in " << plan;
  }
  // The limit leaves the output of the leaves unread.
  EXPECT_TRUE(
      RE2::PartialMatch(Query("EXPLAIN ANALYZE SELECT id FROM items ORDER BY stock LIMIT 2"),
                        R"(Scan items[^;]* \(actual rows=4128 loops=8 )"));
}

TEST_F(PhaseTimesTest, StatisticsHavePercentilesPhasesAndAccounts) {
  StartShop();
  Execute("CREATE USER clerk IDENTIFIED BY 'password'");
  Execute("GRANT SELECT, UPDATE ON shop.* TO clerk");
  Execute("TRUNCATE TABLE performance_schema.events_statements_summary_by_digest");
  TestClient clerk(&cluster_->simulator(), cluster_->client_environment(),
                   cluster_->GetAggregator(0).GetMysqlAddress());
  ASSERT_EQ(clerk.LogIn("clerk", "password", "shop"), "OK");
  for (int i = 0; i < 50; ++i) {
    if (i == 25) PauseBriefly(*replica_);
    ASSERT_EQ(clerk.Query("UPDATE items SET stock = -stock WHERE id = 1"), "OK 1");
  }
  Execute("UPDATE items SET stock = -stock WHERE id = 2");
  EXPECT_EQ(Query("SELECT account, executions, p50_microseconds < 10000, "
                  "p99_microseconds BETWEEN 70000 AND 90000, replication_microseconds > 70000 "
                  "FROM information_schema.statement_statistics ORDER BY 1"),
            "clerk@%,50,1,1,1;root@%,1,1,0,0");
  EXPECT_EQ(Query("SELECT schema_name, digest_text, digest = SHA2(digest_text, 256), count_star, "
                  "sum_rows_affected, sum_rows_sent, ROUND(max_timer_wait / 1e10), "
                  "first_seen < last_seen "
                  "FROM performance_schema.events_statements_summary_by_digest "
                  "WHERE digest_text LIKE 'UPDATE%'"),
            "shop,UPDATE items SET stock = -stock WHERE id = ?,1,51,51,0,8,1");
  for (const char* text : {"TRUNCATE information_schema.statement_statistics",
                           "SELECT * FROM performance_schema.events_statements_summary_by_digest",
                           "SELECT * FROM information_schema.deadlocks"}) {
    EXPECT_THAT(clerk.Query(text), AllOf(StartsWith("ERROR"), HasSubstr("PROCESS")));
  }
}

TEST_F(PhaseTimesTest, EvictionKeepsExpensiveShapesAndLosesNoExecution) {
  StartShop();
  Execute("TRUNCATE information_schema.statement_statistics");
  Query("SELECT SLEEP(1)");
  for (int i = 0; i < 1500; ++i) Query(fmt::format("SELECT 1 AS report_{}", i));
  Query(kFanOut);
  EXPECT_EQ(Query("SELECT SUM(executions), COUNT(*) <= 1001, SUM(statement IS NULL), "
                  "SUM(statement = 'SELECT SLEEP(?)'), SUM(statement LIKE 'SELECT SUM(stock)%') "
                  "FROM information_schema.statement_statistics"),
            "1502,1,1,1,1");
}

TEST_F(PhaseTimesTest, DeadlockIsReportedWithItsVictimAndLock) {
  StartShop();
  const auto other = Connect(0);
  ASSERT_EQ(other->Query("BEGIN"), "OK");
  ASSERT_EQ(other->Query("UPDATE items SET stock = stock * 2 WHERE id = 1"), "OK 1");
  Execute("BEGIN");
  Execute("UPDATE items SET stock = stock * 2 WHERE id = 2");
  const std::string blocker = Query(
      "SELECT trx_id FROM information_schema.innodb_trx "
      "WHERE trx_mysql_thread_id <> CONNECTION_ID()");
  other->SendQuery("UPDATE items SET stock = stock * 2 WHERE id = 2");
  EXPECT_THAT(Query("DELETE FROM items WHERE id = 1"), StartsWith("ERROR 1213"));
  EXPECT_EQ(other->ReadAnswer(), "OK 1");
  EXPECT_EQ(
      Query("SELECT object_name, index_name, lock_data, partition_id, blocking_trx_ids, "
            "outcome, thread_id = CONNECTION_ID(), statement FROM information_schema.deadlocks"),
      fmt::format("items,PRIMARY,1,{},{},ROLLED BACK,1,DELETE FROM items WHERE id = ?", partition_,
                  blocker));
}

}  // namespace
}  // namespace twinleaf::aggregator
