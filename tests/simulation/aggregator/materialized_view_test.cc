// Materialized views with concurrent transactions, bulk jobs and faults.

#include <absl/strings/str_replace.h>
#include <gtest/gtest-spi.h>
#include <re2/re2.h>

#include "base/node_memory.h"
#include "io/fiber.h"
#include "tests/simulation/aggregator/forced_recovery_fixture.h"

namespace twinleaf::aggregator {
namespace {

using namespace std::chrono_literals;
using ::testing::HasSubstr;
using ::testing::StartsWith;

constexpr int kGroupCount = 2;
constexpr std::string_view kDashboard =
    "SELECT category, COUNT(*), MIN(stock), MAX(stock), SUM(stock) FROM items GROUP BY 1 ORDER BY "
    "1";

class MaterializedViewTest : public ForcedRecoveryTest {
 protected:
  void SetUp() override {
    ForcedRecoveryTest::SetUp();
    Execute("CREATE TABLE items (id INT PRIMARY KEY, category INT, stock INT NOT NULL, note INT)");
    Execute("INSERT INTO items SELECT n, n % 2, n, 0 FROM numbers");
    Execute(
        "CREATE MATERIALIZED VIEW totals AS SELECT category, MIN(stock) AS lowest, SUM(stock) AS "
        "total "
        "FROM items GROUP BY category");
  }

  void TearDown() override {
    SetMemoryBudget(kDefaultMemoryBudget);
    ForcedRecoveryTest::TearDown();
  }

  void WaitForMerge() { cluster_->RunFor(6s); }

  int CountReadRows(std::string_view query) {
    int count = -1;
    EXPECT_TRUE(RE2::PartialMatch(Query(fmt::format("EXPLAIN ANALYZE {}", query)),
                                  "rows_read=(\\d+)", &count));
    return count;
  }

  void SetDisksNearlyFull(bool is_nearly_full) {
    for (SimulatedNode* leaf : cluster_->leaves()) leaf->disk().SetNearlyFull(is_nearly_full);
  }

  std::string QueryViewStatus() {
    return Query("SELECT STATE, UNMERGED_ENTRY_COUNT FROM information_schema.MATERIALIZED_VIEWS");
  }

  void ExpectExactAnswer(std::string_view query = kDashboard) {
    const std::string expected =
        Query(absl::StrReplaceAll(std::string(query), {{"FROM items", "FROM items USE INDEX ()"}}));
    EXPECT_TRUE(client_->rows().has_value()) << expected;
    EXPECT_EQ(Query(query), expected);
  }

  // The answer must be exact at once, and must soon come from the groups alone.
  void ExpectMaintainedView() {
    ExpectExactAnswer();
    WaitForMerge();
    ExpectExactAnswer();
    EXPECT_LE(CountReadRows(kDashboard), kGroupCount * GetState().partitions_size());
  }

  void CreateTableOfLongTexts() {
    Execute("DROP MATERIALIZED VIEW totals");
    Execute("DROP TABLE items");
    Execute(
        "CREATE TABLE items (owner INT, id INT, body TEXT, PRIMARY KEY (owner, id), SHARD KEY "
        "(owner))");
    // Texts differ before or after a long common part, or are short. Some occur twice.
    Execute(
        "INSERT INTO items SELECT 1, n, CONCAT(n % 3, REPEAT('x', IF(n % 5, 5000, 5)), n * 7 % 11) "
        "FROM numbers WHERE n <= 40");
  }

  size_t FindMaxKeySize() {
    size_t max_key_size = 0;
    const auto read_keys = [&](access::DataClient& client) -> Status {
      for (PartitionId id = 0; id < client.GetPartitionCount(); ++id) {
        TL_ASSIGN_OR_RETURN(const auto entries, simulation::ReadStoredEntries(client, id));
        for (const auto& [key, value] : entries) max_key_size = std::max(max_key_size, key.size());
      }
      return OkStatus();
    };
    EXPECT_EQ(cluster_->RunClient(cluster_->GetAggregator(4), read_keys), OkStatus());
    return max_key_size;
  }

  // Loads 20 rows with a file that is large enough for a job.
  void LoadRows(int first_id, std::string_view modifier) {
    std::string file;
    for (int id = first_id; id < first_id + 20; ++id) {
      file += fmt::format("{}\t1\t{}\t{}\n", id, -id, std::string(1 << 20, 'x'));
    }
    client_->SetLocalFile(std::move(file));
    Execute(fmt::format(
        "LOAD DATA LOCAL INFILE 'f' {} INTO TABLE items (id, category, stock, @padding)",
        modifier));
  }
};

TEST_F(MaterializedViewTest, QueryReadsGroupsInsteadOfRows) {
  EXPECT_LE(CountReadRows(kDashboard), kGroupCount * GetState().partitions_size());
  Execute("DELETE FROM items WHERE stock < 60 OR stock > 90");
  ExpectMaintainedView();
  EXPECT_EQ(Query("SELECT * FROM totals ORDER BY 1"), "0,60,1200;1,61,1125");
  Execute("DELETE FROM items WHERE category = 0");
  ExpectMaintainedView();
  Execute("DROP MATERIALIZED VIEW totals");
  EXPECT_EQ(CountStoredEntries(), 15);
}

TEST_F(MaterializedViewTest, IncrementsShareTheirRowAndCommitInAnyOrder) {
  const std::unique_ptr<TestClient> first = Connect(1);
  const auto add_to_stock = [](TestClient& client, int amount) {
    EXPECT_EQ(client.Query("BEGIN"), "OK");
    EXPECT_THAT(
        client.Query(fmt::format("UPDATE items SET stock = stock + {} WHERE id = 1", amount)),
        StartsWith("OK 1"));
  };
  // A statement shares its row only after some commits.
  for (int i = 0; i < 10; ++i) {
    add_to_stock(*client_, 10);
    Execute("COMMIT");
  }
  add_to_stock(*first, 50);
  // The log's start must not pass the open entry, although later ones are merged.
  for (const char* expected : {"111", "121"}) {
    add_to_stock(*client_, 10);
    Execute("COMMIT");
    EXPECT_EQ(Query("SELECT MAX(stock) FROM items"), expected);
    ExpectMaintainedView();
  }
  ASSERT_EQ(first->Query("COMMIT"), "OK");
  EXPECT_EQ(Query("SELECT MIN(stock), MAX(stock) FROM items"), "2,171");
  Execute("UPDATE items SET category = 0 WHERE id = 1");
  Execute("UPDATE items SET stock = stock + 1 WHERE id = 1");
  ExpectMaintainedView();
}

TEST_F(MaterializedViewTest, TransactionSeesItsSnapshotAndItsOwnWrites) {
  const std::unique_ptr<TestClient> other = Connect(1);
  Execute("SET SESSION TRANSACTION ISOLATION LEVEL REPEATABLE READ");
  for (const char* assignment :
       {"note = note + 1", "stock = stock + 3", "stock = 7", "note = 99"}) {
    Execute("BEGIN");
    const std::string first_answer = Query(kDashboard);
    ASSERT_THAT(other->Query("UPDATE items SET stock = stock - 50 WHERE id < 9"),
                StartsWith("OK 8"));
    WaitForMerge();
    EXPECT_EQ(Query(kDashboard), first_answer);
    Execute("UPDATE items SET stock = stock * 2 WHERE id = 100");
    ExpectExactAnswer();
    EXPECT_LT(CountReadRows(kDashboard), 100);
    Execute("SAVEPOINT earlier");
    Execute(fmt::format("UPDATE items SET {} WHERE id = 1", assignment));
    ExpectExactAnswer();
    Execute("ROLLBACK TO earlier");
    ExpectExactAnswer();
    Execute("COMMIT");
  }
  ExpectMaintainedView();
}

TEST_F(MaterializedViewTest, IncrementsAreResolvedAcrossBatches) {
  Execute("DELETE FROM items WHERE id > 2");
  Execute("ALTER TABLE items ADD SHARD KEY (note), DROP PRIMARY KEY, ADD PRIMARY KEY (note, id)");
  WaitForMerge();
  // The lock pauses the merges.
  Execute("SET autocommit = 0");
  Execute("LOCK TABLES items WRITE, numbers a READ, numbers b READ, numbers c READ");
  for (int i = 0; i < 14; ++i) {
    Execute("UPDATE items SET stock = stock - 9 WHERE note = 0 AND id = 1");
    Execute("COMMIT");
    if (i != 11) continue;
    Execute(
        "INSERT INTO items SELECT 2, 0, 0, 0 FROM numbers a, numbers b, numbers c WHERE b.n <= 42 "
        "AND c.n <= 8 "
        "ON DUPLICATE KEY UPDATE stock = items.stock + 1");
    Execute("COMMIT");
  }
  Execute("UNLOCK TABLES");
  Execute("SET autocommit = 1");
  ExpectMaintainedView();
  EXPECT_EQ(Query("SELECT MIN(stock), MAX(stock) FROM items"), "-125,33602");
}

TEST_F(MaterializedViewTest, SurvivesSchemaChanges) {
  for (const char* change :
       {"ADD extra INT FIRST", "ADD KEY (note)", "MODIFY stock BIGINT NOT NULL",
        "MODIFY stock DECIMAL(9, 1)", "MODIFY category CHAR(3)", "ADD SHARD KEY (note)",
        "DROP PRIMARY KEY"}) {
    SCOPED_TRACE(change);
    Execute(fmt::format("ALTER TABLE items {}", change));
    Execute("UPDATE items SET stock = stock + 30, note = id WHERE stock < 40");
    ExpectMaintainedView();
  }
  Execute("TRUNCATE items");
  EXPECT_EQ(Query(kDashboard), "");
  Execute("INSERT INTO items (id, category, stock, note) SELECT n, 0, n, n FROM numbers");
  ExpectMaintainedView();
  Execute("DROP TABLE items");
  WaitForMerge();
  EXPECT_EQ(CountStoredEntries(), 0);
}

TEST_F(MaterializedViewTest, SurvivesLoads) {
  for (const int first_id : {300, 200}) {
    LoadRows(first_id, "");
    Execute(fmt::format("DELETE FROM items WHERE id = {}", first_id + 19));
    ExpectMaintainedView();
  }
  Execute("DELETE FROM items");
  LoadRows(1, "REPLACE");
  Execute("INSERT INTO items SELECT n + 20, 0, n, 0 FROM numbers");
  ExpectMaintainedView();
  EXPECT_EQ(
      Query("SELECT COUNT(*) FROM information_schema.SCHEMA_JOBS WHERE OPERATION = 'LOAD DATA'"),
      "3");
}

TEST_F(MaterializedViewTest, SurvivesARestore) {
  Execute("UPDATE items SET stock = stock - 10 WHERE id = 1");
  Execute("BACKUP DATABASE shop TO 'backup'");
  Execute("RESTORE DATABASE copy FROM 'backup'");
  Execute("DROP DATABASE shop");
  Execute("USE copy");
  EXPECT_EQ(Query("SELECT lowest FROM totals ORDER BY 1"), "-9;2");
  ExpectMaintainedView();
}

TEST_F(MaterializedViewTest, StatusShowsTheBuildAndTheBacklog) {
  EXPECT_EQ(QueryViewStatus(), "ready,0");
  Execute("LOCK TABLES items WRITE");
  Execute("UPDATE items SET stock = 0 WHERE id <= 7");
  EXPECT_EQ(QueryViewStatus(), "ready,7");
  Execute("UNLOCK TABLES");
  Execute("ALTER TABLE items MODIFY stock DECIMAL(9, 1) NOT NULL");
  EXPECT_THAT(QueryViewStatus(), StartsWith("building,"));
  WaitForMerge();
  EXPECT_EQ(QueryViewStatus(), "ready,0");
}

TEST_F(MaterializedViewTest, NearlyFullDisksStopBuildsButNotMerges) {
  SetDisksNearlyFull(true);
  EXPECT_THAT(Query("CREATE MATERIALIZED VIEW size AS SELECT COUNT(*) AS n FROM items"),
              StartsWith("ERROR 1030: No space left on device"));
  Execute("DROP MATERIALIZED VIEW IF EXISTS size");
  Execute("UPDATE items SET stock = 0 WHERE id <= 2");
  WaitForMerge();
  EXPECT_EQ(QueryViewStatus(), "ready,0");

  // The leaves build the replaced view in the background.
  SetDisksNearlyFull(false);
  Execute("ALTER TABLE items MODIFY stock DECIMAL(9, 1) NOT NULL");
  SetDisksNearlyFull(true);
  Execute("UPDATE items SET stock = -1 WHERE id <= 2");
  cluster_->RunFor(20s);
  EXPECT_EQ(QueryViewStatus(), "building,0");
  EXPECT_EQ(Query("SELECT lowest FROM totals"), "-1.0;-1.0");
  SetDisksNearlyFull(false);
  cluster_->RunFor(70s);
  EXPECT_EQ(QueryViewStatus(), "ready,0");
  EXPECT_EQ(Query("SELECT lowest FROM totals"), "-1.0;-1.0");
}

TEST_F(MaterializedViewTest, IsMergedAfterAFailoverAndWithoutAMaster) {
  Execute("UPDATE items SET stock = -stock");
  StopFirstLeaf();
  for (int i = 0; i < 3; ++i) cluster_->GetAggregator(i).Kill();
  Execute("UPDATE items SET stock = stock * 3");
  ExpectMaintainedView();
}

TEST_F(MaterializedViewTest, FollowsTheRepairAfterForce) {
  StopFirstLeaf();
  Execute("UPDATE items SET id = id + 1000, stock = stock + 7");
  Execute("CREATE MATERIALIZED VIEW later AS SELECT MAX(id), COUNT(*) FROM items");
  WaitForMerge();
  ForceStaleLeaf();
  EXPECT_EQ(Query("SELECT * FROM later"), "1100,100");
  ExpectMaintainedView();
}

TEST_F(MaterializedViewTest, ReaderNeedsPrivilegesOnlyOnTheView) {
  Execute("CREATE USER reader IDENTIFIED BY 'password'");
  Execute("GRANT SELECT ON shop.totals TO reader");
  TestClient reader(&cluster_->simulator(), cluster_->client_environment(),
                    cluster_->GetAggregator(4).GetMysqlAddress());
  ASSERT_EQ(reader.LogIn("reader", "password", "shop"), "OK");
  EXPECT_EQ(reader.Query("SELECT SUM(total) FROM totals"), "5050");
  EXPECT_THAT(reader.Query(kDashboard), HasSubstr("denied"));
  Execute("GRANT SELECT, CREATE VIEW ON shop.* TO reader");
  EXPECT_THAT(reader.Query("CREATE MATERIALIZED VIEW v AS SELECT COUNT(*) FROM items"),
              HasSubstr("INDEX command denied"));
}

TEST_F(MaterializedViewTest, IdleViewsHoldNoFibers) {
  const auto count_available_fibers = [] {
    io::SetFiberLimit(4000);
    io::FiberGroup fibers(/*loop=*/nullptr);
    while (io::CanStartFibers(1)) fibers.Start([] { io::FiberEvent().Wait(); });
    io::SetFiberLimit(SIZE_MAX);
    return static_cast<int>(fibers.size());
  };
  constexpr int kViewCount = 15;
  const int old_count = count_available_fibers();
  for (int i = 0; i < kViewCount; ++i) {
    Execute(
        fmt::format("CREATE MATERIALIZED VIEW v{0} AS SELECT note, COUNT(*) AS total FROM "
                    "items WHERE stock > {0} GROUP BY note",
                    i));
  }
  Execute("UPDATE items SET stock = stock * 2");
  WaitForMerge();
  EXPECT_EQ(Query("SELECT SUM(UNMERGED_ENTRY_COUNT) FROM information_schema.MATERIALIZED_VIEWS"),
            "0");
  EXPECT_LT(old_count - count_available_fibers(), kViewCount);
}

TEST_F(MaterializedViewTest, RecoversFromARowThatExceedsTheMemoryBudget) {
  constexpr std::string_view kQuery =
      "SELECT body->>'$.status' AS status, COUNT(*) AS total, MAX(id) AS id FROM documents GROUP "
      "BY 1";
  const std::string ordered_query = fmt::format("{} ORDER BY 1", kQuery);
  Execute("DROP MATERIALIZED VIEW totals");
  Execute(
      "CREATE TABLE documents (owner INT, id INT, body LONGTEXT, PRIMARY KEY (owner, id), SHARD "
      "KEY (owner))");
  Execute("INSERT INTO documents SELECT 1, n, JSON_OBJECT('status', n % 2) FROM numbers");
  Execute(fmt::format("CREATE MATERIALIZED VIEW statuses AS {}", kQuery));
  // The tree of this document is estimated at 30 MB.
  SetMemoryBudget(size_t{24} << 20);
  Execute(
      R"(INSERT INTO documents VALUES (1, 0, CONCAT('{"status":2,"a":[', REPEAT('[[[]]],', 100000), '1]}')))");
  EXPECT_THAT(Query(ordered_query), StartsWith("ERROR 1041"));
  // The log must not grow behind the row.
  Execute("DELETE FROM documents WHERE id > 90");
  cluster_->RunFor(30s);
  EXPECT_EQ(QueryViewStatus(), "building,0");
  Execute("DELETE FROM documents WHERE id = 0");
  EXPECT_EQ(Query(ordered_query), "0,45,90;1,45,89");
  cluster_->RunFor(70s);
  EXPECT_EQ(Query(ordered_query), "0,45,90;1,45,89");
  EXPECT_EQ(CountReadRows(ordered_query), 2);
  // The old value counts are gone too.
  Execute("DELETE FROM documents WHERE id > 80");
  WaitForMerge();
  EXPECT_EQ(Query(ordered_query), "0,40,80;1,40,79");
}

TEST_F(MaterializedViewTest, MergesShortEntriesOfLargeRowsInSmallBatches) {
  Execute("DROP MATERIALIZED VIEW totals");
  Execute(
      "CREATE TABLE documents (owner INT, id INT, kind INT, body LONGTEXT, PRIMARY KEY (owner, "
      "id), SHARD KEY (owner))");
  Execute(
      "CREATE MATERIALIZED VIEW sizes AS SELECT kind, SUM(LENGTH(body)) AS total FROM documents "
      "GROUP BY kind");
  Execute("INSERT INTO documents SELECT 1, n, n, REPEAT('x', 200000) FROM numbers");
  WaitForMerge();
  ASSERT_EQ(QueryViewStatus(), "ready,0");
  SetMemoryBudget(size_t{16} << 20);
  Execute("INSERT INTO documents SELECT 1, -n, n, 'x' FROM numbers");
  WaitForMerge();
  EXPECT_EQ(QueryViewStatus(), "ready,0");
  EXPECT_EQ(Query("SELECT SUM(total) FROM sizes"), "20000100");
}

TEST_F(MaterializedViewTest, LongExtremaHaveShortKeysAndStayExact) {
  constexpr std::string_view kQuery = "SELECT MD5(MIN(body)), MD5(MAX(body)) FROM items";
  CreateTableOfLongTexts();
  Execute(
      "CREATE MATERIALIZED VIEW extrema AS SELECT MIN(body) AS lowest, MAX(body) AS highest FROM "
      "items");
  EXPECT_LT(FindMaxKeySize(), 4200);
  for (int i = 0; i < 36; ++i) {
    Execute(
        fmt::format("DELETE FROM items ORDER BY body {}, id LIMIT 1", i % 2 == 0 ? "ASC" : "DESC"));
    ExpectExactAnswer(kQuery);
    if (i % 3 == 0) WaitForMerge();
  }
  WaitForMerge();
  EXPECT_EQ(CountReadRows(kQuery), 1);
}

TEST_F(MaterializedViewTest, LongGroupsHaveShortKeysAndStayExact) {
  CreateTableOfLongTexts();
  Execute(
      "CREATE MATERIALIZED VIEW texts AS SELECT body, COUNT(*) AS n, MAX(id) AS highest FROM items "
      "GROUP BY body");
  EXPECT_LT(FindMaxKeySize(), 4200);
  const std::string bound = fmt::format("'1{:x>5000}5'", "");
  for (int i = 0; i < 12; ++i) {
    Execute(fmt::format("DELETE FROM items WHERE id = {}", 3 * i));
    Execute(fmt::format("UPDATE items SET body = {} WHERE id = {}", bound, 3 * i + 1));
    for (const std::string& condition :
         {std::string("body >= '1x'"), "body = " + bound, "body < " + bound, "body > " + bound}) {
      ExpectExactAnswer(fmt::format(
          "SELECT MD5(body), COUNT(*), MAX(id) FROM items WHERE {} GROUP BY body ORDER BY 1",
          condition));
    }
    if (i % 3 == 0) WaitForMerge();
  }
}

class UnfinalizedViewTest : public MaterializedViewTest {
 protected:
  void SetUp() override {
    StartSqlCluster({.aggregator_count = 5,
                     .leaf_count = 2,
                     .cluster_version = cluster_version::kSafetyFixes - 1});
  }
};

TEST_F(UnfinalizedViewTest, WholeKeysStayExactButAreNotShortened) {
  constexpr std::string_view kQuery =
      "SELECT MD5(body), COUNT(*), MAX(id) FROM items GROUP BY body ORDER BY 1";
  Execute("CREATE TABLE items (id INT PRIMARY KEY, body TEXT)");
  Execute(
      "CREATE MATERIALIZED VIEW texts AS SELECT body, MAX(id) AS highest FROM items GROUP BY body");
  const auto insert_rows = [&](int first_id, int group_count) {
    for (int id = first_id; id < first_id + 40; ++id)
      Execute(fmt::format("INSERT INTO items VALUES ({}, CONCAT(REPEAT('x', 5000), {}))", id,
                          id % group_count));
    ExpectExactAnswer(kQuery);
    WaitForMerge();
    ExpectExactAnswer(kQuery);
  };
  insert_rows(0, 2);
  Execute("FINALIZE UPGRADE");
  Execute("DELETE FROM items WHERE id > 20");
  insert_rows(-40, 3);
  EXPECT_EQ(QueryViewStatus(), "ready,0");
  // An expected failure: see the end of journal/bugs/fixed/limits/view-keys-take-memory.md.
  const size_t max_key_size = FindMaxKeySize();
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(max_key_size, 10'000), "max_key_size");
}

}  // namespace
}  // namespace twinleaf::aggregator
