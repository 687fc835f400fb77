// The passes of schema jobs run on the leaves, and build large indexes from sorted runs.

#include <random>

#include "tests/simulation/aggregator/cluster_fixture.h"

namespace twinleaf::aggregator {
namespace {

using namespace std::chrono_literals;
using ::testing::AnyOf;
using ::testing::HasSubstr;
using ::testing::Not;
using ::testing::StartsWith;

constexpr int kRowCount = 10000;

class LeafJobTest : public ClusterFixture {
 protected:
  void SetUp() override {
    StartSqlCluster({.leaf_count = 2, .partition_count = 4, .replication = {}});
    Execute(
        "CREATE TABLE t (id INT, tenant INT, a INT, b INT, PRIMARY KEY (id, tenant), SHARD KEY "
        "(tenant))");
    // One partition has enough rows to make the table large.
    Execute(
        "INSERT INTO t WITH RECURSIVE n (i) AS (SELECT 0 UNION ALL SELECT i + 1 FROM n WHERE i < "
        "99) "
        "SELECT x.i * 100 + y.i, IF(y.i < 90, 0, y.i), x.i * 100 + y.i, y.i FROM n x, n y");
  }

  std::string MakeRandomWrite() {
    // Few rows change, each of them often, so that each step of the job meets changed rows.
    const uint64_t id = random_() % 300 * 33;
    const int value = next_value_++;
    switch (random_() % 6) {
      case 0:
        return fmt::format("DELETE FROM t WHERE id = {}", id);
      case 1:
        return fmt::format(
            "INSERT INTO t SELECT {0}, 0, {1}, 0 WHERE NOT EXISTS (SELECT 1 FROM t WHERE id = {0})",
            id, value);
      case 2:
        return fmt::format("UPDATE t SET b = b + 1 WHERE id = {} AND tenant = 0", id);
      case 3:
        return fmt::format("UPDATE t SET tenant = {}, a = {} WHERE id = {}", value % 7, value, id);
      default:
        return fmt::format("UPDATE t SET a = {} WHERE id = {}", value, random_() % kRowCount);
    }
  }

  // Returns the answer to `change`. `inject_fault` runs once the job's current task is `task`.
  std::string ChangeUnderWrites(const std::string& change, std::string_view task = "",
                                Task inject_fault = nullptr) {
    const std::unique_ptr<TestClient> changer = Connect(2);
    const std::unique_ptr<TestClient> writer = Connect(1);
    std::string answer;
    io::FiberGroup fibers(cluster_->client_environment().loop);
    fibers.Start([&] { answer = changer->Query(change); });
    fibers.Start([&] {
      while (answer.empty()) {
        const std::string outcome = writer->Query(MakeRandomWrite());
        EXPECT_THAT(outcome, AnyOf(StartsWith("OK"), StartsWith("ERROR 1213")));
        if (!outcome.starts_with("OK") || has_injected_fault_) io::SleepFiber(10ms);
      }
    });
    fibers.Start([&] {
      while (inject_fault && !has_injected_fault_ && answer.empty()) {
        has_injected_fault_ =
            Query("SHOW SCHEMA JOBS WHERE state = 'running'").find(task) != std::string::npos;
      }
      if (inject_fault) inject_fault();
    });
    EXPECT_TRUE(cluster_->WaitUntil([&] { return fibers.size() == 0; }));
    EXPECT_EQ(std::exchange(has_injected_fault_, false), inject_fault != nullptr);
    return answer;
  }

  void ExpectIndexMatchesRows(std::string_view index, std::string_view column) {
    // A global index serves only equalities. These are all values that a row has ever had.
    std::string values = "0";
    for (int value = 1; value < next_value_; ++value) values += fmt::format(",{}", value);
    const auto make_query = [&](std::string_view name) {
      return fmt::format(
          "SELECT COUNT(*), SUM(CRC32(CONCAT_WS(',', id, tenant, {1}))) FROM t FORCE INDEX ({0}) "
          "WHERE {1} IN ({2})",
          name, column, values);
    };
    EXPECT_NE(Query("EXPLAIN " + make_query(index)).find(index), std::string::npos) << index;
    EXPECT_EQ(Query(make_query(index)), Query(make_query("PRIMARY")));
  }

  void BuildIndexes(std::string_view task, Task inject_fault) {
    EXPECT_EQ(ChangeUnderWrites("ALTER TABLE t ADD UNIQUE KEY by_a (a), ADD KEY by_b (b)", task,
                                std::move(inject_fault)),
              "OK");
    ExpectIndexMatchesRows("by_a", "a");
    ExpectIndexMatchesRows("by_b", "b");
  }

  std::mt19937_64 random_{1};
  int next_value_ = kRowCount;
  bool has_injected_fault_ = false;
};

TEST_F(LeafJobTest, ASortedBuildIncludesConcurrentWrites) {
  BuildIndexes("delete changed entries", [] {});
}

TEST_F(LeafJobTest, ASortedBuildSurvivesALeafFailureWhileItSorts) {
  BuildIndexes("sort index entries", [this] {
    io::SleepFiber(10ms);
    cluster_->GetLeaf(0).Kill();
  });
}

TEST_F(LeafJobTest, ASortedBuildSurvivesALeafFailureWhileItMerges) {
  BuildIndexes("merge runs", [this] { cluster_->GetLeaf(1).Kill(); });
  // The returning copy gets the indexes too.
  cluster_->StartNode(cluster_->GetLeaf(1));
  ASSERT_EQ(cluster_->WaitUntilHealthy(), OkStatus());
  cluster_->GetLeaf(0).Kill();
  cluster_->RunFor(10s);
  ExpectIndexMatchesRows("by_a", "a");
}

TEST_F(LeafJobTest, ASortedBuildSurvivesAMasterFailure) {
  BuildIndexes("sort index entries", [this] {
    io::SleepFiber(10ms);
    cluster_->GetMaster().Kill();
  });
}

TEST_F(LeafJobTest, AnalyzeTableBuildsALookupIndexDespiteALeafFailure) {
  Execute("CREATE INDEX by_a ON t (a)");
  Execute("SET GLOBAL auto_global_indexes = ON");
  EXPECT_THAT(
      ChangeUnderWrites("ANALYZE TABLE t", "merge runs", [this] { cluster_->GetLeaf(1).Kill(); }),
      HasSubstr("Index 'by_a' now has a lookup index"));
  // The join of few rows looks up each value by itself.
  for (int first = 0; first < kRowCount; first += 3300) {
    const std::string rows = fmt::format(
        "(SELECT a FROM t WHERE id % 33 = 0 AND id >= {} ORDER BY id LIMIT 100) s", first);
    const std::string join =
        "SELECT COUNT(t.a), SUM(t.a) FROM " + rows + " LEFT JOIN t ON t.a = s.a";
    EXPECT_THAT(Query("EXPLAIN " + join), HasSubstr("lookup("));
    EXPECT_EQ(Query(join), Query("SELECT COUNT(a), SUM(a) FROM " + rows));
  }
}

TEST_F(LeafJobTest, ASortedBuildReportsADuplicate) {
  Execute("UPDATE t SET a = 5 WHERE id = 9999");
  EXPECT_THAT(Query("CREATE UNIQUE INDEX by_a ON t (a)"),
              StartsWith("ERROR 1062: Duplicate entry '5'"));
  EXPECT_THAT(Query("SHOW CREATE TABLE t"), Not(HasSubstr("by_a")));
}

TEST_F(LeafJobTest, ASortedBuildReportsADuplicateThatIsWrittenAfterItsScan) {
  EXPECT_THAT(ChangeUnderWrites("CREATE UNIQUE INDEX by_a ON t (a)", "merge runs",
                                [this] { Execute("INSERT INTO t VALUES (-1, 1, 5, 0)"); }),
              StartsWith("ERROR 1062: Duplicate entry '5'"));
}

TEST_F(LeafJobTest, ADuplicateThatIsDeletedAfterTheScanIsNoError) {
  Execute("INSERT INTO t VALUES (-1, 1, 5, 0)");
  BuildIndexes("merge runs", [this] { Execute("DELETE FROM t WHERE id = -1 AND tenant = 1"); });
}

TEST_F(LeafJobTest, TheHolderOfATableLockCanBuildAnIndex) {
  Execute("LOCK TABLES t WRITE");
  Execute("CREATE UNIQUE INDEX by_a ON t (a)");
  Execute("UNLOCK TABLES");
  ExpectIndexMatchesRows("by_a", "a");
}

TEST_F(LeafJobTest, AShardKeyChangeSurvivesWritesAndALeafFailure) {
  Execute("DELETE FROM t WHERE id % 11 <> 0");
  Execute("ALTER TABLE t ADD UNIQUE KEY by_a (a), ADD KEY by_b (b)");
  const std::string stable_rows = "SELECT COUNT(*), SUM(id), SUM(b) FROM t WHERE id % 33 <> 0";
  const std::string expected = Query(stable_rows);
  EXPECT_EQ(ChangeUnderWrites("ALTER TABLE t ADD SHARD KEY (a)", "build index",
                              [this] { cluster_->GetLeaf(0).Kill(); }),
            "OK");
  EXPECT_THAT(Query("SHOW CREATE TABLE t"), HasSubstr("SHARD KEY (`a`)"));
  EXPECT_THAT(Query("SHOW CREATE TABLE t"), Not(HasSubstr("GLOBAL")));
  EXPECT_EQ(Query(stable_rows), expected);
  ExpectIndexMatchesRows("by_a", "a");
  ExpectIndexMatchesRows("by_b", "b");
  EXPECT_THAT(Query("INSERT INTO t VALUES (11, 0, -1, 0)"), StartsWith("ERROR 1062"));
}

}  // namespace
}  // namespace twinleaf::aggregator
