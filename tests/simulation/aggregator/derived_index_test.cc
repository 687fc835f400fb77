// Full-text indexes, generated columns and indexes on expressions under locks, schema changes,
// faults, loads and restores. tests/sql/answers has their results.

#include <fmt/format.h>

#include <string>
#include <string_view>
#include <utility>

#include "tests/simulation/aggregator/forced_recovery_fixture.h"

namespace twinleaf::aggregator {
namespace {

using ::testing::HasSubstr;
using ::testing::StartsWith;

class DerivedIndexTest : public ForcedRecoveryTest {
 protected:
  void SetUp() override {
    ForcedRecoveryTest::SetUp();
    Execute(
        "CREATE TABLE items (id INT PRIMARY KEY, title VARCHAR(99), stock INT, "
        "doubled INT AS (2 * stock), FULLTEXT words (title), KEY by_length ((LENGTH(title))))");
    Execute(
        "INSERT INTO items (id, title, stock) SELECT n, CONCAT(IF(n % 10, 'pine', 'oak'), ' item', "
        "n), n FROM numbers");
  }

  std::string Search(std::string_view words, std::string_view locking = "") {
    return Query(fmt::format("SELECT COUNT(*) FROM items WHERE MATCH (title) AGAINST ('{}') {}",
                             words, locking));
  }

  void ExpectDerivedValues() {
    ExpectConsistentEntries();
    EXPECT_EQ(Search("oak"), Query("SELECT COUNT(*) FROM items WHERE title LIKE 'oak %'"));
    EXPECT_EQ(Query("SELECT COUNT(*) FROM items WHERE NOT doubled <=> 2 * stock"), "0");
    EXPECT_EQ(Query("SELECT COUNT(*) FROM items WHERE LENGTH(title) = 10"),
              Query("SELECT COUNT(*) FROM items USE INDEX () WHERE LENGTH(title) = 10"));
  }
};

TEST_F(DerivedIndexTest, SearchesReadOnlyTheirRows) {
  for (const char* condition : {"MATCH (title) AGAINST ('+pine +item7' IN BOOLEAN MODE)",
                                "MATCH (title) AGAINST ('item7') > 0"}) {
    EXPECT_THAT(Query(fmt::format("EXPLAIN ANALYZE SELECT * FROM items WHERE {}", condition)),
                HasSubstr("rows_read=1 "));
  }
  EXPECT_THAT(Query("EXPLAIN ANALYZE SELECT * FROM items WHERE LENGTH(title) = 10"),
              HasSubstr("rows_read=18 "));
}

TEST_F(DerivedIndexTest, ALockingSearchKeepsMatchingRowsOut) {
  const auto other = Connect(0);
  EXPECT_EQ(other->Query("SET innodb_lock_wait_timeout = 1"), "OK");
  Execute("BEGIN");
  EXPECT_EQ(Search("oak", "FOR UPDATE"), "10");
  EXPECT_THAT(other->Query("UPDATE items SET title = 'oak' WHERE id = 1"),
              StartsWith("ERROR 1205"));
  EXPECT_THAT(other->Query("UPDATE items SET stock = 0 WHERE id = 10"), StartsWith("ERROR 1205"));
  EXPECT_EQ(other->Query("UPDATE items SET title = 'elm' WHERE id = 1"), "OK 1");
}

TEST_F(DerivedIndexTest, ASnapshotFindsItsOwnVersionsOfRows) {
  Execute("START TRANSACTION WITH CONSISTENT SNAPSHOT");
  EXPECT_EQ(Connect(0)->Query("UPDATE items SET title = 'elm' WHERE id IN (10, 20)"), "OK 2");
  EXPECT_EQ(Search("oak"), "10");
  Execute("UPDATE items SET stock = 0 WHERE id = 10");
  EXPECT_EQ(Search("elm"), "1");
  EXPECT_EQ(Search("oak"), "9");
}

TEST_F(DerivedIndexTest, WritersRunDuringSchemaChanges) {
  const auto administrator = Connect(0);
  int step = 0;
  for (const char* clauses :
       {"DROP KEY words, ADD FULLTEXT words (title)",
        "DROP doubled, ADD doubled BIGINT AS (stock + stock) STORED, ADD KEY (doubled)",
        "MODIFY stock DECIMAL(9), MODIFY title VARCHAR(99) COLLATE utf8mb4_bin",
        "ADD SHARD KEY (stock)", "DROP KEY by_length"}) {
    SCOPED_TRACE(clauses);
    administrator->SendQuery(fmt::format("ALTER TABLE items {}", clauses));
    const int first_step = step;
    for (; !administrator->HasInput(); ++step) {
      Query(fmt::format(
          "UPDATE items SET title = '{} item{}', stock = stock + 1, id = -id WHERE ABS(id) = {}",
          step % 3 == 0 ? "oak" : "elm", step, 1 + step * 7 % 100));
      Query(fmt::format("REPLACE INTO items (id, title, stock) VALUES ({}, 'oak stool', {})",
                        200 + step % 9, step));
      EXPECT_EQ(Query("SELECT COUNT(*) FROM items WHERE NOT doubled <=> 2 * stock OR LENGTH(title) "
                      "IS NULL"),
                "0");
    }
    EXPECT_THAT(administrator->ReadAnswer(), StartsWith("OK"));
    EXPECT_GT(step, first_step);
    ExpectDerivedValues();
  }
}

TEST_F(DerivedIndexTest, ALargeTableIsIndexedFromSortedRunsAndItsSizeIsEstimated) {
  Execute(
      "CREATE TABLE notes (id INT, shard INT, body TEXT, PRIMARY KEY (shard, id), SHARD KEY "
      "(shard))");
  Execute(
      "INSERT INTO notes SELECT 100 * a.n + b.n, 0, CONCAT('word', a.n) FROM numbers a, numbers b");
  Execute("CREATE FULLTEXT INDEX words ON notes (body)");
  ExpectConsistentEntries();
  // The exact value is the square of log10(10000 / 100).
  EXPECT_EQ(
      Query("SELECT COUNT(*) FROM notes WHERE MATCH (body) AGAINST ('word7') BETWEEN 3.8 AND 4.2"),
      "100");
}

TEST_F(DerivedIndexTest, SurviveALoadAndARestore) {
  std::string file;
  for (int id = 200; id < 220; ++id)
    file += fmt::format("{0}\toak item{0}\t{0}\t0\t{1}\n", id, std::string(1 << 20, 'x'));
  client_->SetLocalFile(std::move(file));
  Execute("LOAD DATA LOCAL INFILE 'f' INTO TABLE items (id, title, stock, doubled, @padding)");
  EXPECT_EQ(
      Query("SELECT COUNT(*) FROM information_schema.SCHEMA_JOBS WHERE OPERATION = 'LOAD DATA'"),
      "1");
  Execute("BACKUP DATABASE shop TO 'backup'");
  Execute("RESTORE DATABASE copy FROM 'backup'");
  Execute("USE copy");
  EXPECT_EQ(Search("oak"), "30");
  ExpectDerivedValues();
}

TEST_F(DerivedIndexTest, TheRepairAfterForceBuildsThem) {
  Execute("ALTER TABLE items DROP KEY words, DROP KEY by_length, DROP doubled");
  StopFirstLeaf();
  Execute(
      "ALTER TABLE items ADD FULLTEXT (title), ADD KEY ((LENGTH(title))), ADD doubled INT AS (2 * "
      "stock)");
  ForceStaleLeaf();
  EXPECT_EQ(Search("oak"), "10");
  ExpectDerivedValues();
}

}  // namespace
}  // namespace twinleaf::aggregator
