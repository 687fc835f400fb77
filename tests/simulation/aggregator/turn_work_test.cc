// Large statements and jobs leave the turns of the leaves' loops short, and free of blocking reads.

#include "tests/support/simulated_io/turn_work.h"

#include <fmt/core.h>

#include <string>

#include "tests/simulation/aggregator/cluster_fixture.h"

namespace twinleaf::aggregator {
namespace {

using namespace std::chrono_literals;

// A turn that handled all rows of the table, or all words of the text, would exceed this.
constexpr uint64_t kMaxUnitCount = 8000;

class TurnWorkTest : public ClusterFixture {
 protected:
  ~TurnWorkTest() override { EXPECT_TRUE(has_counted_work_); }

  void SetUp() override {
    // A read or commit up to these limits takes one turn. Lower limits let the table be small.
    StartSqlCluster({.leaf_count = 2,
                     .partition_count = 2,
                     .engine = {.max_unstaged_size = 256 << 10,
                                .staged_part_size = 256 << 10,
                                .max_inline_step_count = 512}});
    // Time slices expire only if computations take time.
    cluster_->simulator().SetComputationCost(20us);
    Execute("CREATE TABLE t (id INT PRIMARY KEY, a INT, body LONGTEXT)");
    Execute("INSERT INTO t VALUES (0, 0, 'text')");
  }

  void ExpectShortTurns(const std::string& sql) {
    simulated_io::TakeMaxTurnWork();
    EXPECT_THAT(Query(sql), testing::Not(testing::StartsWith("ERROR"))) << sql.substr(0, 100);
    cluster_->RunFor(2s);
    const simulated_io::TurnWork work = simulated_io::TakeMaxTurnWork();
    has_counted_work_ |= work.unit_count > 0;
    // Sanitizer builds count no allocations, and some statements touch no row.
#if !defined(__SANITIZE_ADDRESS__) && !defined(__SANITIZE_THREAD__)
    EXPECT_GT(work.unit_count, 0);
#endif
    EXPECT_LE(work.unit_count, kMaxUnitCount) << sql.substr(0, 100);
    EXPECT_EQ(work.blocking_read_count, 0) << sql.substr(0, 100);
  }

  void InsertRows() {
    for (int count = 1; count < 1 << 14; count *= 2)
      ExpectShortTurns(fmt::format("INSERT INTO t SELECT id + {}, id, body FROM t", count));
  }

 private:
  bool has_counted_work_ = false;
};

TEST_F(TurnWorkTest, LargeWritesBesideAnOldSnapshot) {
  InsertRows();
  Execute("BEGIN");
  ExpectShortTurns("SELECT COUNT(*) FROM t");
  std::unique_ptr<TestClient> reader = std::exchange(client_, Connect(0));
  ExpectShortTurns("UPDATE t SET a = a + 1");
  ExpectShortTurns("DELETE FROM t WHERE id % 2 = 0");
  client_.swap(reader);
  ExpectShortTurns("SELECT SUM(a) FROM t");
  ExpectShortTurns("COMMIT");
  ExpectShortTurns("DROP DATABASE shop");
}

TEST_F(TurnWorkTest, JobsAndViews) {
  InsertRows();
  ExpectShortTurns("ALTER TABLE t ADD KEY (a), ADD CHECK (MD5(body) <> '')");
  ExpectShortTurns("ALTER TABLE t MODIFY a VARCHAR(20)");
  ExpectShortTurns("CREATE MATERIALIZED VIEW v AS SELECT SHA1(a), MAX(id) FROM t GROUP BY 1");
  ExpectShortTurns("UPDATE t SET a = id % 100");
  ExpectShortTurns("SELECT COUNT(*) FROM v");
}

TEST_F(TurnWorkTest, FullTextOfManyWords) {
  std::string text;
  for (int index = 0; index < 100'000; ++index) text += fmt::format("word{} ", index);
  ExpectShortTurns("ALTER TABLE t ADD FULLTEXT (body)");
  ExpectShortTurns(fmt::format("INSERT INTO t VALUES (1, 1, '{}')", text));
  ExpectShortTurns("SELECT id FROM t WHERE MATCH (body) AGAINST ('word*' IN BOOLEAN MODE)");
  ExpectShortTurns("DELETE FROM t WHERE MATCH (body) AGAINST ('word7')");
}

TEST(TurnWorkDeathTest, LongTurnAborts) {
  const auto read_rows = [] {
    for (uint64_t count = 0; count <= simulated_io::kMaxTurnWork; ++count)
      simulated_io::CountRowWork(0);
  };
  EXPECT_DEATH(simulated_io::RunBoundedTurn(read_rows), "");
}

}  // namespace
}  // namespace twinleaf::aggregator
