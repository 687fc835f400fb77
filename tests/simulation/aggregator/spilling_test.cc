#include <gtest/gtest-spi.h>

#include <cstdint>
#include <string>

#include "base/node_memory.h"
#include "execution/memory_budget.h"
#include "tests/simulation/aggregator/cluster_fixture.h"
#include "tests/simulation/aggregator/server_fixture.h"

namespace twinleaf::aggregator {
namespace {

using namespace std::chrono_literals;
using simulated_io::SimulatedDisk;

// `t` has 1,600 rows of 3 KB. All nodes share one memory budget.
class SpillingTest : public ServerFixture {
 protected:
  static constexpr size_t kSmallBudget = size_t{8} << 20;

  void SetUp() override {
    ServerFixture::SetUp();
    ASSERT_EQ(Query("CREATE TABLE t (id INT PRIMARY KEY, a INT, note VARBINARY(4000))"), "OK");
    Query(
        "INSERT INTO t WITH RECURSIVE r (n) AS (SELECT 0 UNION ALL SELECT n + 1 FROM r WHERE n < "
        "39) "
        "SELECT x.n * 40 + y.n, (y.n * 40 + x.n) DIV 2, RPAD(MD5(x.n * 40 + y.n), 3000, 'x') FROM "
        "r x, r y");
    ASSERT_EQ(Query("SELECT COUNT(*) FROM t"), "1600");
    simulator_.RunFor(1s);
  }
  void TearDown() override { SetMemoryBudget(kDefaultMemoryBudget); }

  size_t SumOverDisks(size_t (SimulatedDisk::*count)() const) {
    size_t sum = 0;
    for (auto& node : aggregators_.cluster().nodes()) sum += (node.host().disk().*count)();
    return sum;
  }
  size_t CountCreatedFiles() { return SumOverDisks(&SimulatedDisk::created_temporary_file_count); }
  size_t CountRemainingFiles() {
    simulator_.RunFor(5s);
    return SumOverDisks(&SimulatedDisk::CountTemporaryFiles);
  }
};

TEST_F(SpillingTest, LargeCommonTableWithTiedRowsRunsOnce) {
  SetMemoryBudget(kSmallBudget);
  const size_t file_count = CountCreatedFiles();
  EXPECT_EQ(Query("WITH r AS (SELECT id, note FROM t LIMIT 1500) SELECT COUNT(*), "
                  "SUM(id + CRC32(note)) = (SELECT SUM(id + CRC32(note)) FROM r) FROM r"),
            "1500,1");
  EXPECT_GT(CountCreatedFiles(), file_count);

  // These rows come from no leaf, so only the common table can create a file.
  const size_t later_file_count = CountCreatedFiles();
  EXPECT_EQ(Query("WITH RECURSIVE n (i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 950), "
                  "r AS (SELECT REPEAT(MD5(i), 300) AS note FROM n LIMIT 900) SELECT COUNT(*), "
                  "SUM(CRC32(note)) = (SELECT SUM(CRC32(note)) FROM r) FROM r"),
            "900,1");
  EXPECT_GT(CountCreatedFiles(), later_file_count);
}

TEST_F(SpillingTest, QueriesHaveTheSameAnswersAsInMemory) {
  for (const char* query :
       {"SELECT id, note FROM t ORDER BY a DESC, id",
        "SELECT SUM(CRC32(m) * a) FROM (SELECT a, MAX(note) m FROM t GROUP BY a) g",
        "SELECT COUNT(*), SUM(CRC32(note)) FROM (SELECT DISTINCT note FROM t) d",
        "SELECT a % 2, COUNT(DISTINCT note), SUM(DISTINCT a), SUM(a) FROM t GROUP BY 1 ORDER BY 1",
        "SELECT SUM(CRC32(p) * id) FROM (SELECT id, LAG(note, 700) OVER (ORDER BY id) p FROM t) w",
        "SELECT COUNT(*), SUM(x.note < y.note) FROM t x LEFT JOIN t y ON y.a = x.a + 9"}) {
    SetMemoryBudget(kDefaultMemoryBudget);
    const size_t file_count = CountCreatedFiles();
    const std::string expected = Query(query);
    ASSERT_TRUE(client_->rows().has_value()) << expected;
    EXPECT_EQ(CountCreatedFiles(), file_count) << query;
    SetMemoryBudget(kSmallBudget);
    const std::string actual = Query(query);
    EXPECT_TRUE(actual == expected) << query << ": " << actual.substr(0, 200);
    EXPECT_GT(CountCreatedFiles(), file_count) << query;
  }
  EXPECT_EQ(CountRemainingFiles(), 0);
}

TEST_F(SpillingTest, IndexOrderNeedsNoBuffer) {
  execution::SetSpillThresholdForTesting(1);
  Query("SELECT * FROM t ORDER BY id");
  execution::SetSpillThresholdForTesting(SIZE_MAX);
  EXPECT_THAT(client_->rows(), testing::Optional(testing::SizeIs(1600)));
  EXPECT_EQ(CountCreatedFiles(), 0);
}

TEST_F(SpillingTest, WritesKeepIndexesAndForeignKeys) {
  ASSERT_EQ(
      Query("CREATE TABLE child (id INT AUTO_INCREMENT PRIMARY KEY, t_id INT UNIQUE, note BLOB, "
            "FOREIGN KEY (t_id) REFERENCES t (id) ON DELETE CASCADE)"),
      "OK");
  SetMemoryBudget(4 * kSmallBudget);
  EXPECT_THAT(Query("INSERT INTO child (t_id, note) SELECT id % 1599, REPEAT(note, 8) FROM t"),
              IsError(1062));
  EXPECT_THAT(Query("INSERT INTO child (t_id, note) SELECT id, REPEAT(note, 8) FROM t"),
              testing::StartsWith("OK 1600"));
  EXPECT_THAT(Query("DELETE FROM t WHERE a >= 100"), testing::StartsWith("OK 1400"));
  EXPECT_EQ(Query("SELECT COUNT(*), SUM(child.note = REPEAT(t.note, 8)) FROM child LEFT JOIN t ON "
                  "t.id = t_id"),
            "200,200");
  EXPECT_GT(CountCreatedFiles(), 0);
  EXPECT_EQ(CountRemainingFiles(), 0);
}

TEST_F(SpillingTest, CascadesOfOneParentSpill) {
  ASSERT_EQ(Query("CREATE TABLE child (id INT PRIMARY KEY, t_id INT, note BLOB, LOCAL KEY (t_id), "
                  "FOREIGN KEY (t_id) REFERENCES t (id) ON DELETE CASCADE ON UPDATE CASCADE)"),
            "OK");
  ASSERT_EQ(Query("CREATE TABLE grandchild (id INT PRIMARY KEY, child_id INT, FOREIGN KEY "
                  "(child_id) REFERENCES child (id) ON DELETE SET NULL)"),
            "OK");
  ASSERT_THAT(Query("INSERT INTO child SELECT id, id = 7, REPEAT(note, 4) FROM t"),
              testing::StartsWith("OK 1600"));
  ASSERT_THAT(Query("INSERT INTO grandchild SELECT id, id FROM t"), testing::StartsWith("OK 1600"));
  SetMemoryBudget(4 * kSmallBudget);
  EXPECT_THAT(Query("UPDATE t SET id = -1 WHERE id = 0"), testing::StartsWith("OK 1"));
  EXPECT_EQ(Query("SELECT COUNT(*), SUM(LENGTH(note)) FROM child WHERE t_id = -1"),
            "1599,19188000");
  EXPECT_EQ(Query("DELETE FROM t WHERE id = -1"), "OK 1");
  EXPECT_EQ(Query("SELECT id FROM child"), "7");
  EXPECT_EQ(Query("SELECT id FROM grandchild WHERE child_id IS NOT NULL"), "7");
  EXPECT_EQ(CountRemainingFiles(), 0);
}

TEST_F(SpillingTest, CascadeOfAnExpiredRowSpills) {
  ASSERT_EQ(
      Query("CREATE TABLE parent (id INT PRIMARY KEY, time DATETIME) TTL = time + INTERVAL 1 DAY"),
      "OK");
  ASSERT_EQ(Query("CREATE TABLE child (id INT PRIMARY KEY, parent_id INT, note BLOB, LOCAL KEY "
                  "(parent_id), FOREIGN KEY (parent_id) REFERENCES parent (id) ON DELETE CASCADE)"),
            "OK");
  ASSERT_EQ(Query("INSERT INTO parent VALUES (1, NULL)"), "OK 1");
  ASSERT_THAT(Query("INSERT INTO child SELECT id, 1, REPEAT(note, 4) FROM t"),
              testing::StartsWith("OK 1600"));
  SetMemoryBudget(4 * kSmallBudget);
  ASSERT_THAT(Query("UPDATE parent SET time = NOW() - INTERVAL 2 DAY"),
              testing::StartsWith("OK 1"));
  simulator_.RunFor(60s);
  EXPECT_EQ(Query("SELECT COUNT(*) FROM child"), "0");
}

TEST_F(SpillingTest, KeysOfAFrequentWordSpill) {
  ASSERT_EQ(
      Query("CREATE TABLE pages (site INT, url VARBINARY(3000), body TEXT, PRIMARY KEY (site, "
            "url), SHARD KEY (site), FULLTEXT (body))"),
      "OK");
  ASSERT_THAT(Query("INSERT INTO pages SELECT 1, RPAD(LPAD(id, 4, '0'), 3000, 'x'), IF(id % 4, "
                    "'red apple', 'green apple') FROM t"),
              testing::StartsWith("OK 1600"));
  simulator_.RunFor(5s);
  SetMemoryBudget(kSmallBudget / 2);
  const auto search = [&](const std::string& words, const std::string& output,
                          const std::string& order = "") {
    return Query("SELECT " + output + " FROM pages WHERE site = 1 AND MATCH (body) AGAINST ('" +
                 words + "' IN BOOLEAN MODE) " + order);
  };
  EXPECT_EQ(search("apple red", "COUNT(*)"), "1600");
  EXPECT_EQ(search("+apple +red", "COUNT(*)"), "1200");
  EXPECT_EQ(search("green", "LEFT(url, 4)", "ORDER BY url DESC LIMIT 1"), "1596");
  EXPECT_EQ(search("red", "LEFT(url, 4)", "ORDER BY url LIMIT 1"), "0001");
  EXPECT_EQ(CountRemainingFiles(), 0);
}

TEST_F(SpillingTest, TransactionReadsManyRowsThatItHasUpdatedAfterAnother) {
  ASSERT_EQ(Query("CREATE TABLE orders (id INT PRIMARY KEY, customer INT, n INT, note BLOB, SHARD "
                  "KEY (customer))"),
            "OK");
  ASSERT_THAT(Query("INSERT INTO orders SELECT id, a, 0, REPEAT(note, 4) FROM t"),
              testing::StartsWith("OK 1600"));
  ASSERT_EQ(Query("START TRANSACTION WITH CONSISTENT SNAPSHOT"), "OK");
  const auto other = ConnectAs(1, "root");
  ASSERT_THAT(other->Query("UPDATE orders SET n = 1, customer = customer + (id < 8)"),
              testing::StartsWith("OK 1600"));
  ASSERT_THAT(Query("UPDATE orders SET n = 2, customer = customer - (id < 4)"),
              testing::StartsWith("OK 1600"));
  SetMemoryBudget(GetReservedMemory() + 2 * kSmallBudget);
  EXPECT_EQ(Query("SELECT n FROM orders WHERE customer = 200 AND id = 10"), "2");
  EXPECT_EQ(Query("SELECT COUNT(*), SUM(n), SUM(customer - a) FROM orders JOIN t USING (id)"),
            "1600,3200,4");
}

TEST_F(SpillingTest, TransactionReadsManyRowsThatItHasUpdatedAfterTheirInsertionByAnother) {
  ASSERT_EQ(Query("CREATE TABLE orders (id INT PRIMARY KEY, customer INT, n INT, note BLOB, SHARD "
                  "KEY (customer))"),
            "OK");
  ASSERT_EQ(Query("START TRANSACTION WITH CONSISTENT SNAPSHOT"), "OK");
  ASSERT_THAT(
      ConnectAs(1, "root")->Query("INSERT INTO orders SELECT id, a, 1, REPEAT(note, 4) FROM t"),
      testing::StartsWith("OK 1600"));
  ASSERT_THAT(Query("UPDATE orders SET n = 2 WHERE id > 0"), testing::StartsWith("OK 1599"));
  SetMemoryBudget(GetReservedMemory() + 2 * kSmallBudget);
  EXPECT_EQ(Query("SELECT n FROM orders WHERE customer = 200 AND id = 10"), "2");
  EXPECT_EQ(Query("SELECT COUNT(*), SUM(n), MIN(LENGTH(note)) FROM orders"), "1599,3198,12000");
}

// An expected failure: see the cost in journal/bugs/fixed/limits/own-write-read-exceeds-memory.md.
TEST_F(SpillingTest, KeysOfUpdatedRowsThatAnotherHasInsertedNeedNotFitInMemory) {
  ASSERT_EQ(Query("CREATE TABLE orders (id VARBINARY(3000) PRIMARY KEY, customer INT, n INT, SHARD "
                  "KEY (customer))"),
            "OK");
  ASSERT_EQ(Query("START TRANSACTION WITH CONSISTENT SNAPSHOT"), "OK");
  ASSERT_THAT(ConnectAs(1, "root")->Query("INSERT INTO orders SELECT note, a, 1 FROM t"),
              testing::StartsWith("OK 1600"));
  ASSERT_THAT(Query("UPDATE orders SET n = 2"), testing::StartsWith("OK 1600"));
  SetMemoryBudget(GetReservedMemory() + 2 * kSmallBudget);
  const std::string sum = Query("SELECT SUM(n) FROM orders");
  EXPECT_NONFATAL_FAILURE(EXPECT_THAT(sum, testing::StartsWith("3200")), "ERROR 1041");
}

TEST_F(SpillingTest, FullDiskFailsOnlyTheStatement) {
  SetMemoryBudget(kSmallBudget);
  aggregators_.cluster().GetAggregator(0).host().disk().SetNearlyFull(true);
  ASSERT_EQ(Query("BEGIN"), "OK");
  ASSERT_EQ(Query("INSERT INTO items VALUES (1, 'kept')"), "OK 1");
  EXPECT_THAT(Query("SELECT COUNT(DISTINCT note) FROM t"), IsError(1114));
  ASSERT_EQ(Query("COMMIT"), "OK");
  EXPECT_EQ(Query("SELECT name FROM items"), "kept");
  EXPECT_EQ(CountRemainingFiles(), 0);
}

TEST_F(SpillingTest, LockingReadThatCannotSpillReportsTheFullDisk) {
  const std::string query = "SELECT REPEAT(note, 20) FROM t FOR UPDATE";
  SetMemoryBudget(GetReservedMemory() + 4 * kSmallBudget);
  ASSERT_EQ(Query("BEGIN"), "OK");
  ASSERT_EQ(Query("INSERT INTO items VALUES (1, 'kept')"), "OK 1");
  Query(query);
  ASSERT_THAT(client_->rows(), testing::Optional(testing::SizeIs(1600)));
  for (auto& node : aggregators_.cluster().nodes()) node.host().disk().SetNearlyFull(true);
  EXPECT_THAT(Query(query), IsError(1114));
  ASSERT_EQ(Query("COMMIT"), "OK");
  EXPECT_EQ(Query("SELECT name FROM items"), "kept");
}

// An expected failure: journal/bugs/open/unspilled-locking-read-hides-full-disk.md.
TEST_F(SpillingTest, LockingReadThatFitsOnlyItsLeavesReportsTheFullDisk) {
  for (auto& node : aggregators_.cluster().nodes()) node.host().disk().SetNearlyFull(true);
  // All nodes share the budget, which has room for one copy of the result.
  SetMemoryBudget(GetReservedMemory() + 18 * kSmallBudget);
  const std::string result = Query("SELECT REPEAT(note, 20) FROM t FOR UPDATE");
  EXPECT_NONFATAL_FAILURE(EXPECT_THAT(result, IsError(1114)), "ERROR 1041");
}

TEST_F(SpillingTest, KillRemovesTheFiles) {
  SetMemoryBudget(kSmallBudget);
  const auto victim = ConnectAs(0, "root");
  const std::string id = victim->Query("SELECT CONNECTION_ID()");
  victim->SendQuery("SELECT SUM(SLEEP(LENGTH(m))) FROM (SELECT MAX(note) m FROM t GROUP BY a) g");
  ASSERT_GT(CountRemainingFiles(), 0);
  ASSERT_EQ(Query("KILL " + id), "OK");
  EXPECT_EQ(CountRemainingFiles(), 0);
}

using LongSearchTest = ClusterFixture;

TEST_F(LongSearchTest, CountsOfAllPartitionsAreNotKeptTogether) {
  StartSqlCluster({.leaf_count = 2, .partition_count = 256});
  Execute("CREATE TABLE t (id INT PRIMARY KEY, body TEXT, FULLTEXT (body))");
  Execute("INSERT INTO t VALUES (1, 'w17 w18'), (2, 'w17'), (3, 'other')");
  const auto rank = [&](const std::string& words) {
    return Query("SELECT MATCH (body) AGAINST ('" + words + "') FROM t WHERE id = 1");
  };
  std::string words;
  for (int i = 0; i < 4000; ++i) words += " w" + std::to_string(i);
  const std::string expected = rank("w17 w18");
  EXPECT_THAT(expected, testing::StartsWith("0.2586"));
  SetMemoryBudget(GetReservedMemory() + (size_t{6} << 20));
  EXPECT_EQ(rank(words), expected);
  SetMemoryBudget(kDefaultMemoryBudget);
}

using SummaryInsertTest = ServerFixture;

TEST_F(SummaryInsertTest, LocksItsSourceUnlessReadCommittedWasAssigned) {
  ASSERT_EQ(Query("CREATE TABLE totals (n INT)"), "OK");
  ASSERT_EQ(Query("INSERT INTO items VALUES (1, 'a')"), "OK 1");
  const auto other = ConnectAs(1, "root");
  const auto locks_source = [&](const std::string& clause) {
    EXPECT_EQ(Query("BEGIN"), "OK");
    EXPECT_THAT(Query("INSERT INTO totals SELECT COUNT(*) FROM items " + clause),
                testing::StartsWith("OK 1"));
    const bool is_locked = other->Query("SELECT id FROM items FOR UPDATE NOWAIT") != "1";
    EXPECT_EQ(Query("COMMIT"), "OK");
    return is_locked;
  };
  EXPECT_TRUE(locks_source("GROUP BY name"));
  ASSERT_EQ(Query("SET TRANSACTION ISOLATION LEVEL READ COMMITTED"), "OK");
  EXPECT_FALSE(locks_source("GROUP BY name"));
  EXPECT_TRUE(locks_source("GROUP BY name"));
  ASSERT_EQ(Query("SET SESSION TRANSACTION ISOLATION LEVEL READ COMMITTED"), "OK");
  EXPECT_FALSE(locks_source("GROUP BY name"));
  EXPECT_TRUE(locks_source("GROUP BY name FOR SHARE"));
  EXPECT_TRUE(locks_source(""));
  ASSERT_EQ(Query("SET SESSION TRANSACTION ISOLATION LEVEL REPEATABLE READ"), "OK");
  EXPECT_TRUE(locks_source("GROUP BY name"));
}

}  // namespace
}  // namespace twinleaf::aggregator
