#include <fmt/format.h>
#include <gtest/gtest.h>

#include <tuple>

#include "base/node_memory.h"
#include "tests/unit/execution/test_database.h"

namespace twinleaf::execution {
namespace {

// Each test runs on one partition and on many, with the same expected results.
class QueryTest : public testing::TestWithParam<uint32_t> {
 protected:
  void SetUp() override {
    database_.PutTable(TableBuilder("t")
                           .AddColumn("id")
                           .AddColumn("k")
                           .AddColumn("name", DataType::Varchar(20))
                           .SetPrimaryKey({"id"})
                           .AddIndex({"k"}));
    database_.PutTable(TableBuilder("u").AddColumn("id").AddColumn("t_id").SetPrimaryKey({"id"}));
    ASSERT_EQ(Execute("INSERT INTO t VALUES (1, 10, 'b'), (2, 20, 'A'), (3, 10, 'a'), "
                      "(4, NULL, 'C'), (5, 30, NULL), (6, 20, 'c')"),
              "ok 6");
    ASSERT_EQ(Execute("INSERT INTO u VALUES (1, 2), (2, 2), (3, 5), (4, NULL), (5, 9)"), "ok 5");
  }

  std::string Execute(std::string_view sql) { return session_.Run(sql); }

  void InsertSeries(int first, int last) {
    session_.context().max_recursion_depth = last;
    ASSERT_EQ(
        Execute(fmt::format("INSERT INTO t WITH RECURSIVE s (n) AS (SELECT {} UNION ALL SELECT "
                            "n + 1 FROM s WHERE n < {}) SELECT n, n % 7, n * 7919 % 1000 FROM s",
                            first, last)),
        fmt::format("ok {}", last - first + 1));
  }

  TestDatabase database_{GetParam()};
  TestSession session_{&database_};
};

TEST_P(QueryTest, PointReadMakesOneCallToOnePartition) {
  const uint64_t target_count = database_.client().target_count();
  EXPECT_EQ(Execute("SELECT name FROM t WHERE id = '2'"), "A");
  EXPECT_EQ(database_.client().target_count(), target_count + 1);
}

TEST_P(QueryTest, ConvertsInexactBounds) {
  EXPECT_EQ(Execute("SELECT id FROM t WHERE id = 2.5"), "");
  EXPECT_EQ(Execute("SELECT id FROM t WHERE id > 1.5 AND id < 3.5 ORDER BY id"), "2;3");
  EXPECT_EQ(Execute("SELECT id FROM t WHERE id >= 2.5 AND id <= 4.5 ORDER BY id"), "3;4");
  EXPECT_EQ(Execute("SELECT id FROM t WHERE id > 2 AND id < 4"), "3");
  EXPECT_EQ(Execute("SELECT COUNT(*) FROM t WHERE id < 1e30 AND id > -1e30"), "6");
  EXPECT_EQ(Execute("SELECT id FROM t WHERE id > 4 AND id < 2"), "");
}

TEST_P(QueryTest, HandlesNullInRanges) {
  EXPECT_EQ(Execute("SELECT id FROM t WHERE k IS NULL"), "4");
  EXPECT_EQ(Execute("SELECT id FROM t WHERE k = NULL"), "");
  EXPECT_EQ(Execute("SELECT id FROM t WHERE k < 20 ORDER BY id"), "1;3");
}

TEST_P(QueryTest, ReturnsRowsOfOverlappingRangesOnce) {
  EXPECT_EQ(Execute("SELECT id FROM t WHERE id IN (5, 1, 5, 8, 1) ORDER BY id DESC"), "5;1");
  EXPECT_EQ(Execute("SELECT id, name FROM t WHERE k BETWEEN 10 AND 20 OR k = 20 OR "
                    "k BETWEEN 15 AND 25 ORDER BY id"),
            "1,b;2,A;3,a;6,c");
}

TEST_P(QueryTest, MergesByCollation) {
  EXPECT_EQ(Execute("SELECT id FROM t ORDER BY name, id"), "5;2;3;1;4;6");
  EXPECT_EQ(Execute("SELECT id FROM t ORDER BY name DESC, id LIMIT 2 OFFSET 1"), "6;1");
  EXPECT_EQ(Execute("SELECT COUNT(DISTINCT name), COUNT(name) FROM t"), "3,5");
  EXPECT_EQ(Execute("SELECT id FROM t ORDER BY id LIMIT 18446744073709551615 OFFSET 4"), "5;6");
}

TEST_P(QueryTest, MergesPartialAggregates) {
  EXPECT_EQ(Execute("SELECT k, COUNT(*), AVG(id) FROM t GROUP BY k ORDER BY k"),
            "NULL,1,4.0000;10,2,2.0000;20,2,4.0000;30,1,5.0000");
  EXPECT_EQ(Execute("SELECT COUNT(*), SUM(k), MIN(name) FROM t WHERE id > 9"), "0,NULL,NULL");
  EXPECT_EQ(Execute("SELECT DISTINCT k FROM t ORDER BY k LIMIT 2 OFFSET 1"), "10;20");
}

TEST_P(QueryTest, GroupsManyRowsByCollation) {
  InsertSeries(7, 3000);
  EXPECT_EQ(Execute("SELECT COUNT(*), SUM(id * 1.5) FROM t WHERE id > 6 GROUP BY "
                    "ELT(id % 4, 'a', 'A', 'b') ORDER BY 2"),
            "749,1688620.5;749,1689744.0;1496,3373854.0");
}

TEST_P(QueryTest, KeepsTheFirstRowsOfALargeSort) {
  InsertSeries(7, 3000);
  EXPECT_EQ(
      Execute("SELECT id FROM t ORDER BY id * 7919 % 3001 DESC LIMIT 3 OFFSET 40"),
      Execute("SELECT id FROM (SELECT id, ROW_NUMBER() OVER (ORDER BY id * 7919 % 3001 DESC) n "
              "FROM t) d WHERE n BETWEEN 41 AND 43 ORDER BY n"));
}

TEST_P(QueryTest, MergesTheRunsOfALargeSort) {
  InsertSeries(7, 200);
  EXPECT_EQ(Execute("SELECT COUNT(*), SUM(n = position) FROM (SELECT a.id * 200 - b.id + 1 AS n, "
                    "ROW_NUMBER() OVER (ORDER BY a.id, b.id DESC) AS position FROM t b, t a) d"),
            "40000,40000");
  EXPECT_EQ(Execute("SELECT a.id, b.id FROM t b, t a ORDER BY a.id * 200 - b.id LIMIT 10000, 2"),
            "51,200;51,199");
}

TEST_P(QueryTest, JoinsTablesThatAreNotColocated) {
  EXPECT_EQ(Execute("SELECT u.id, t.k FROM u LEFT JOIN t ON t.id = u.t_id ORDER BY u.id"),
            "1,20;2,20;3,30;4,NULL;5,NULL");
  EXPECT_EQ(Execute("SELECT t.id, u.id FROM t JOIN u ON t.k = u.t_id * 10 ORDER BY 1, 2"),
            "2,1;2,2;6,1;6,2");
}

TEST_P(QueryTest, JoinsAcrossSeveralBatches) {
  InsertSeries(7, 1000);
  EXPECT_EQ(Execute("SELECT COUNT(*), COUNT(b.id), SUM(a.id - b.id) FROM t a "
                    "LEFT JOIN t b ON b.id = a.id - 10"),
            "1000,990,9900");
}

TEST_P(QueryTest, EvaluatesSubqueries) {
  EXPECT_EQ(Execute("SELECT id FROM t WHERE id IN (SELECT t_id FROM u) ORDER BY id"), "2;5");
  EXPECT_EQ(Execute("SELECT id FROM t WHERE id NOT IN (SELECT t_id FROM u)"), "");
  EXPECT_EQ(Execute("SELECT (SELECT COUNT(*) FROM u WHERE t_id = t.id) FROM t ORDER BY id"),
            "0;2;0;0;1;0");
  EXPECT_EQ(Execute("SELECT id FROM t WHERE NOT EXISTS (SELECT 1 FROM u WHERE u.id = t.id)"), "6");
  EXPECT_EQ(Execute("SELECT (SELECT id FROM u)"), "error 1242");
}

TEST_P(QueryTest, ComputesWindowFunctions) {
  EXPECT_EQ(Execute("SELECT RANK() OVER w, DENSE_RANK() OVER w, SUM(id) OVER w, CUME_DIST() OVER w "
                    "FROM t WHERE k < 30 WINDOW w AS (ORDER BY k) ORDER BY id"),
            "1,1,4,0.5;3,2,12,1;1,1,4,0.5;3,2,12,1");
  EXPECT_EQ(Execute("SELECT LAG(id) OVER w, LEAD(id, 2, 0) OVER w, NTILE(4) OVER w FROM t "
                    "WINDOW w AS (ORDER BY id) ORDER BY id"),
            "NULL,3,1;1,4,1;2,5,2;3,6,2;4,0,3;5,0,4");
  EXPECT_EQ(Execute("SELECT SUM(id) OVER (ORDER BY id ROWS BETWEEN 1 PRECEDING AND 1 FOLLOWING), "
                    "COUNT(*) OVER (ORDER BY k DESC RANGE BETWEEN 10 PRECEDING AND CURRENT ROW), "
                    "FIRST_VALUE(id) OVER (PARTITION BY k ORDER BY id) FROM t ORDER BY id"),
            "3,4,1;6,3,2;9,4,1;12,1,4;15,1,5;11,3,2");
}

TEST_P(QueryTest, SlidesWideFrames) {
  InsertSeries(7, 200);
  for (const std::string_view function : {"SUM", "MIN", "COUNT", "AVG", "BIT_XOR"}) {
    for (const auto& [frame, low, high] :
         {std::tuple("ROWS BETWEEN 20 PRECEDING AND 3 FOLLOWING", -20, 3),
          std::tuple("RANGE BETWEEN 30 PRECEDING AND 5 PRECEDING", -30, -5),
          std::tuple("ROWS BETWEEN 1 FOLLOWING AND UNBOUNDED FOLLOWING", 1, 200)}) {
      EXPECT_EQ(
          Execute(fmt::format("SELECT {}(k * id % 50) OVER (ORDER BY id {}) FROM t ORDER BY id",
                              function, frame)),
          Execute(fmt::format("SELECT (SELECT {}(k * id % 50) FROM t WHERE id - o.id BETWEEN "
                              "{} AND {}) FROM t o ORDER BY id",
                              function, low, high)))
          << function << " " << frame;
    }
  }
}

TEST_P(QueryTest, LimitsRecursion) {
  EXPECT_EQ(Execute("WITH RECURSIVE s (n) AS (SELECT 0 UNION SELECT (n + 1) % 3 FROM s) "
                    "SELECT n FROM s"),
            "0;1;2");
  EXPECT_EQ(Execute("WITH RECURSIVE s (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM s) "
                    "SELECT COUNT(*) FROM s"),
            "error 3636");
}

TEST_P(QueryTest, RefusesToBufferMoreThanTheMemoryLimit) {
  InsertSeries(7, 500);
  SetMemoryBudget(size_t{2} << 20);
  EXPECT_EQ(Execute("SELECT a.id FROM t a, t b ORDER BY a.id * b.id"), "error 1041");
  EXPECT_EQ(Execute("SELECT COUNT(DISTINCT a.id * 1000 + b.id) FROM t a, t b"), "error 1041");
  EXPECT_EQ(Execute("SELECT a.id FROM t a, t b ORDER BY a.id * b.id DESC LIMIT 1"), "500");
  SetMemoryBudget(kDefaultMemoryBudget);
}

TEST_P(QueryTest, CommonTableBeyondTheMemoryLimitRunsForEachReference) {
  InsertSeries(7, 500);
  SetMemoryBudget(size_t{2} << 20);
  EXPECT_EQ(Execute("WITH r AS (SELECT a.id * b.id n FROM t a, t b LIMIT 200000) SELECT COUNT(*), "
                    "SUM(n) = (SELECT SUM(n) FROM r) FROM r"),
            "200000,1");
  // The second run starts inside the first.
  EXPECT_EQ(Execute("WITH r AS (SELECT a.id, b.id n FROM t a, t b LIMIT 250000) SELECT SUM(id) "
                    "FROM r WHERE n <= (SELECT MAX(n) FROM r)"),
            "62625000");
  SetMemoryBudget(kDefaultMemoryBudget);
}

TEST_P(QueryTest, PartialGroupsAndCachedLookupsKeepToTheMemoryLimit) {
  InsertSeries(7, 30000);
  ASSERT_EQ(Execute("INSERT INTO u SELECT id, 7 + id % 20000 FROM t WHERE id >= 7"), "ok 29994");
  SetMemoryBudget(size_t{4} << 20);
  EXPECT_EQ(Execute("SELECT COUNT(*), SUM(u.id), MIN(u.id) FROM u JOIN t ON t.id = u.t_id"),
            "29998,450014990,1");
  EXPECT_EQ(Execute("SELECT COUNT(*) FROM (SELECT DISTINCT t_id % 5000 FROM u) d"), "5001");
  SetMemoryBudget(kDefaultMemoryBudget);
}

TEST_P(QueryTest, LockingReadSkipsOrRefusesLockedRows) {
  TestSession other(&database_);
  other.session().BeginTransaction(access::Isolation::kReadCommitted);
  EXPECT_EQ(other.Run("SELECT id FROM t WHERE k = 10 ORDER BY id FOR UPDATE"), "1;3");
  EXPECT_EQ(Execute("SELECT id FROM t ORDER BY id FOR UPDATE SKIP LOCKED"), "2;4;5;6");
  EXPECT_EQ(Execute("SELECT id FROM t WHERE id = 3 FOR SHARE NOWAIT"), "error 3572");
  EXPECT_EQ(Execute("UPDATE t SET k = 0 WHERE id IN (2, 4)"), "ok 2");
  // Without an index, the locked rows are among those that may come to match.
  EXPECT_EQ(Execute("UPDATE t SET k = 0 WHERE name = 'c'"), "error 1205");
}

INSTANTIATE_TEST_SUITE_P(PartitionCounts, QueryTest, testing::Values(1, 8));

}  // namespace
}  // namespace twinleaf::execution
