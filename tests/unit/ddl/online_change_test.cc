// Runs random writes between the actions of a schema job, through every catalog version that the
// job has published, as aggregators with stale maps would.

#include <fmt/format.h>
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <map>
#include <random>

#include "base/errors.h"
#include "ddl/names.h"
#include "tests/support/stepped_database/stepped_database.h"

namespace twinleaf::ddl {
namespace {

using test_support::SteppedDatabase;
using testing::ElementsAre;

constexpr uint32_t kPartitionCount = 3;
constexpr int kKeyCount = 12;
constexpr int kOnlineSeedCount = 30;
constexpr int kOnlineWritesPerAction = 20;

Status CheckStoredEntries(SteppedDatabase& database) {
  return database.data().RunOnFiber([&] {
    return simulation::CheckStoredEntries(database.data().client(), *database.catalog());
  });
}

struct Change {
  std::string statement;
  // Must return no row after the change has succeeded.
  std::string violation_query = "SELECT 1 FROM t WHERE FALSE";
  std::string table_kind = "TABLE";
  bool hides_key = false;
  bool has_auto_global_indexes = true;
};

class OnlineChangeScenario {
 public:
  OnlineChangeScenario(const Change& change, uint64_t seed) : change_(change), random_(seed) {
    if (change.has_auto_global_indexes) database_.EnableAutoGlobalIndexes();
    Execute("CREATE TABLE parent (id INT PRIMARY KEY)");
    Execute(
        "INSERT INTO parent SELECT * FROM (WITH RECURSIVE n (i) AS (SELECT 0 UNION ALL SELECT i + "
        "1 FROM n WHERE i < 189) SELECT * FROM n) AS n");
    Execute(fmt::format(
        "CREATE {} t (id INT PRIMARY KEY, a INT, b INT, c INT DEFAULT 1, KEY by_b (b, c), "
        "UNIQUE KEY unique_b (b))",
        change.table_kind));
    versions_.push_back(database_.catalog());
    for (int i = 0; i < kKeyCount; ++i) WriteRandomly();
  }

  // Returns whether the change succeeded.
  bool Run(bool cancels) {
    const Status status = database_.StartJob(change_.statement);
    EXPECT_TRUE(status.ok()) << status;
    while (const Job* job = database_.FindRunningJob()) {
      if (versions_.back() != database_.catalog()) versions_.push_back(database_.catalog());
      for (int i = 0; i < kOnlineWritesPerAction; ++i) WriteRandomly();
      if (cancels && IsReversible(*job) && Draw(5) == 0) {
        database_.RollBackJob(MakeError(errors::kInterrupted, "cancelled"));
      } else {
        database_.AdvanceJob();
      }
    }
    versions_.push_back(database_.catalog());
    for (int i = 0; i < kOnlineWritesPerAction; ++i) WriteRandomly();
    Verify();
    return database_.GetJobOutcome().ok();
  }

 private:
  int Draw(size_t bound) { return static_cast<int>(random_() % bound); }

  std::vector<std::string> Execute(const std::string& text) {
    StatusOr<std::vector<std::string>> rows = database_.Run(text);
    EXPECT_TRUE(rows.ok()) << text << ": " << rows.status();
    return rows.value_or(std::vector<std::string>());
  }

  Status RunWithRecentVersion(const std::string& text) {
    const size_t age = Draw(std::min<size_t>(versions_.size(), 3));
    return database_.RunWith(*versions_[versions_.size() - 1 - age], text).status();
  }

  void MoveRow(int id, int new_id) {
    if (!model_.contains(id) || model_.contains(new_id)) return;
    if (!RunWithRecentVersion(fmt::format("UPDATE t SET id = {} WHERE id = {}", new_id, id)).ok()) {
      return;
    }
    model_[new_id] = model_.extract(id).mapped();
  }

  void WriteRandomly() {
    const int id = Draw(kKeyCount);
    const std::string a = Draw(100) == 0 ? "NULL" : std::to_string(Draw(200));
    const std::string b = std::to_string(Draw(40));
    const int kind = Draw(5);
    if (kind == 4) return MoveRow(id, Draw(kKeyCount));
    const std::string text =
        kind == 0   ? fmt::format("DELETE FROM t WHERE id = {}", id)
        : kind == 1 ? fmt::format("UPDATE t SET a = {}, b = {} WHERE id = {}", a, b, id)
                    : fmt::format("INSERT INTO t (id, a, b) VALUES ({}, {}, {})", id, a, b);
    const Status status = RunWithRecentVersion(text);
    if (HasErrorCode(status, errors::kDuplicateEntry)) {
      const bool has_conflict = std::ranges::any_of(model_, [&](const auto& row) {
        return row.first == id ? kind != 1 : row.second.first == a || row.second.second == b;
      });
      EXPECT_TRUE(has_conflict) << text << ": " << status;
    } else if (!status.ok()) {
      // A stale version, or the violation of a constraint that is being added.
      EXPECT_THAT(GetErrorCode(status).number,
                  testing::AnyOf(errors::kStaleSchema.number, 1048, 1264, 1452, 3819))
          << text << ": " << status;
    } else if (kind == 0) {
      model_.erase(id);
    } else if (kind != 1 || model_.contains(id)) {
      model_[id] = {a, b};
    }
  }

  void Verify() {
    std::vector<std::string> expected_rows;
    expected_rows.reserve(model_.size());
    for (const auto& [id, row] : model_) {
      expected_rows.push_back(fmt::format("{},{},{}", id, row.first, row.second));
    }
    EXPECT_EQ(Execute("SELECT id, a, b FROM t ORDER BY id + 0"), expected_rows);
    EXPECT_GT(database_.data().ReadCommittedEntries(0).size(), model_.size());
    EXPECT_EQ(CheckStoredEntries(database_), OkStatus());
    const catalog::TablePointer table = database_.catalog()->FindTable("test", "t");
    const int hidden_count = change_.hides_key && database_.GetJobOutcome().ok() ? 1 : 0;
    EXPECT_EQ(std::ranges::count(table->columns, true, &catalog::Column::is_hidden), hidden_count);
    // Under auto_global_indexes, each foreign key has a lookup index.
    EXPECT_EQ(std::ranges::count(table->indexes, true, &catalog::Index::is_hidden),
              hidden_count + change_.has_auto_global_indexes * std::ssize(table->foreign_keys));
    if (database_.GetJobOutcome().ok()) {
      EXPECT_THAT(Execute(change_.violation_query), ElementsAre());
    }
  }

  const Change& change_;
  std::mt19937_64 random_;
  SteppedDatabase database_{kPartitionCount};
  std::vector<catalog::CatalogPointer> versions_;
  std::map<int, std::pair<std::string, std::string>> model_;  // The values of a and b by id.
};

class OnlineChangeTest : public testing::TestWithParam<Change> {};

TEST_P(OnlineChangeTest, KeepsRowsAndIndexesConsistent) {
  int success_count = 0;
  for (int seed = 0; seed < kOnlineSeedCount && !HasFailure(); ++seed) {
    SCOPED_TRACE(fmt::format("{}, seed {}", GetParam().statement, seed));
    success_count += OnlineChangeScenario(GetParam(), seed).Run(/*cancels=*/seed % 3 == 0) ? 1 : 0;
  }
  EXPECT_GT(success_count, 0);
}

INSTANTIATE_TEST_SUITE_P(
    Changes, OnlineChangeTest,
    testing::ValuesIn(std::vector<Change>{
        {"CREATE INDEX by_a ON t (a)"},
        {"CREATE GLOBAL INDEX by_a ON t (a)"},
        {"CREATE UNIQUE INDEX by_a ON t (a)"},
        {.statement = "CREATE UNIQUE INDEX by_a ON t (a)", .table_kind = "REFERENCE TABLE"},
        {"DROP INDEX by_b ON t"},
        {"DROP INDEX unique_b ON t"},
        {"ALTER TABLE t DROP COLUMN c"},
        {"ALTER TABLE t ADD d INT NOT NULL DEFAULT 7 FIRST, ADD KEY (d, a)",
         "SELECT 1 FROM t WHERE NOT d <=> 7"},
        {"ALTER TABLE t ADD d DOUBLE NOT NULL DEFAULT (rand() + 1), ADD KEY (d)",
         "SELECT 1 FROM t WHERE COALESCE(d, 0) < 1"},
        {"ALTER TABLE t MODIFY a INT NOT NULL",
         "SELECT 1 FROM t WHERE CONCAT(a, NULLIF(1, 2)) IS NULL"},
        {"ALTER TABLE t MODIFY a TINYINT UNSIGNED, MODIFY b TINYINT"},
        {"ALTER TABLE t MODIFY b VARCHAR(5) FIRST"},
        {.statement = "ALTER TABLE t MODIFY b DECIMAL(5)", .table_kind = "REFERENCE TABLE"},
        {"ALTER TABLE t MODIFY id BIGINT UNSIGNED"},
        {"ALTER TABLE t MODIFY id VARCHAR(5), DROP COLUMN c"},
        {.statement = "ALTER TABLE t MODIFY id DECIMAL(5)", .table_kind = "REFERENCE TABLE"},
        {"ALTER TABLE t DROP PRIMARY KEY, ADD PRIMARY KEY (b, id), ADD UNIQUE (id)"},
        {.statement = "ALTER TABLE t DROP PRIMARY KEY, ADD UNIQUE (id)", .hides_key = true},
        {"ALTER TABLE t ADD n INT AUTO_INCREMENT UNIQUE",
         "SELECT 1 FROM t WHERE COALESCE(n, 0) = 0"},
        {"ALTER TABLE t ADD CHECK (a < 190)", "SELECT 1 FROM t WHERE a >= 190"},
        {"ALTER TABLE t ADD FOREIGN KEY (a) REFERENCES parent (id)",
         "SELECT 1 FROM t WHERE a >= 190"},
        {.statement = "ALTER TABLE t ADD FOREIGN KEY (a) REFERENCES parent (id)",
         .violation_query = "SELECT 1 FROM t WHERE a >= 190",
         .has_auto_global_indexes = false},
    }));

TEST(SchemaJobTest, DropAndTruncateDeleteTheStoredEntries) {
  SteppedDatabase database(kPartitionCount);
  for (const char* statement : {"TRUNCATE t", "DROP TABLE t", "DROP DATABASE test"}) {
    ASSERT_TRUE(database.Run("CREATE TABLE IF NOT EXISTS t (a INT UNIQUE)").ok());
    ASSERT_TRUE(database.Run("INSERT INTO t VALUES (1), (2), (3)").ok());
    const catalog::CatalogPointer old_catalog = database.catalog();
    ASSERT_TRUE(database.Run(statement).ok());
    for (PartitionId id = 0; id < kPartitionCount; ++id) {
      EXPECT_THAT(database.data().ReadCommittedEntries(id), ElementsAre()) << statement;
    }
    EXPECT_TRUE(HasErrorCode(database.RunWith(*old_catalog, "SELECT * FROM t").status(),
                             errors::kStaleSchema));
  }
}

TEST(SchemaJobTest, AddingAndDroppingColumnsRewritesNoRow) {
  SteppedDatabase database(kPartitionCount);
  ASSERT_TRUE(database.Run("CREATE TABLE t (id INT PRIMARY KEY, a INT, b VARCHAR(5))").ok());
  ASSERT_TRUE(database.Run("INSERT INTO t VALUES (1, 2, 'x')").ok());
  const uint64_t call_count = database.data().client().call_count();
  ASSERT_TRUE(
      database
          .Run("ALTER TABLE t ADD c INT DEFAULT 3, DROP a, MODIFY b VARCHAR(9), MODIFY id BIGINT")
          .ok());
  EXPECT_EQ(database.data().client().call_count(), call_count);
  EXPECT_THAT(*database.Run("SELECT * FROM t"), ElementsAre("1,x,3"));
}

TEST(SchemaJobTest, ConvertedKeyColumnKeepsRowsAndSequence) {
  for (const char* keys :
       {"PRIMARY KEY (id)", "KEY (id), SHARD KEY (id)", "PRIMARY KEY (id), SHARD KEY (a)"}) {
    SCOPED_TRACE(keys);
    SteppedDatabase database(kPartitionCount);
    for (const std::string& statement : std::vector<std::string>{
             fmt::format("CREATE TABLE t (id INT AUTO_INCREMENT, a INT, KEY (a), {})", keys),
             "INSERT INTO t VALUES (70, 1), (300, 2)", "ALTER TABLE t ADD b INT DEFAULT 5",
             "ALTER TABLE t MODIFY id BIGINT UNSIGNED AUTO_INCREMENT, MODIFY a CHAR(3)",
             "INSERT INTO t (a) VALUES ('x')"}) {
      ASSERT_EQ(database.Run(statement).status(), OkStatus()) << statement;
    }
    EXPECT_THAT(*database.Run("SELECT * FROM t WHERE id = 300"), ElementsAre("300,2,5"));
    EXPECT_THAT(*database.Run("SELECT id > 300 FROM t WHERE a = 'X'"), ElementsAre("1"));
    EXPECT_EQ(CheckStoredEntries(database), OkStatus());
  }
}

TEST(SchemaJobTest, RowsThatAreInsertedDuringAChangeKeepTheirGeneratedIds) {
  for (const auto& [definition, change] : std::map<std::string, std::string>{
           {"id INT AUTO_INCREMENT PRIMARY KEY, a INT", "MODIFY id BIGINT UNSIGNED AUTO_INCREMENT"},
           {"a INT", "ADD id INT AUTO_INCREMENT PRIMARY KEY"}}) {
    SCOPED_TRACE(change);
    SteppedDatabase database(kPartitionCount);
    ASSERT_TRUE(database.Run(fmt::format("CREATE TABLE t ({})", definition)).ok());
    ASSERT_TRUE(database.Run("INSERT INTO t (a) VALUES (1), (1)").ok());
    ASSERT_TRUE(database.StartJob("ALTER TABLE t " + change).ok());
    int row_count = 2;
    for (; database.FindRunningJob() != nullptr; row_count += 2) {
      ASSERT_EQ(database.Run("INSERT INTO t (a) VALUES (1), (1)").status(), OkStatus());
      database.AdvanceJob();
    }
    ASSERT_EQ(database.GetJobOutcome(), OkStatus());
    EXPECT_THAT(*database.Run("SELECT COUNT(DISTINCT id), MIN(id) FROM t"),
                ElementsAre(fmt::format("{},1", row_count)));
    EXPECT_EQ(CheckStoredEntries(database), OkStatus());
  }
}

TEST(SchemaJobTest, KeysThatCollideAfterTheirConversionRollTheChangeBack) {
  SteppedDatabase database(kPartitionCount);
  ASSERT_TRUE(database.Run("CREATE TABLE t (id VARCHAR(5) PRIMARY KEY)").ok());
  ASSERT_TRUE(database.Run("INSERT INTO t VALUES ('1'), ('01')").ok());
  EXPECT_TRUE(
      HasErrorCode(database.Run("ALTER TABLE t MODIFY id INT").status(), errors::kDuplicateEntry));
  EXPECT_THAT(*database.Run("SELECT * FROM t ORDER BY id"), ElementsAre("01", "1"));
  EXPECT_EQ(CheckStoredEntries(database), OkStatus());
}

TEST(SchemaJobTest, DroppingAKeyColumnNeverLosesARow) {
  // The row arrives after `action_count` actions of the job.
  for (int action_count = 0; action_count < 14; ++action_count) {
    SteppedDatabase database(kPartitionCount);
    ASSERT_TRUE(database.Run("CREATE TABLE t (id INT PRIMARY KEY, a INT)").ok());
    const catalog::CatalogPointer old_catalog = database.catalog();
    ASSERT_TRUE(database.StartJob("ALTER TABLE t DROP COLUMN id").ok());
    for (int i = 0; i < action_count && database.FindRunningJob() != nullptr; ++i)
      database.AdvanceJob();
    const bool is_inserted = database.RunWith(*old_catalog, "INSERT INTO t VALUES (1, 1)").ok();
    while (database.FindRunningJob() != nullptr) database.AdvanceJob();
    EXPECT_EQ(HasErrorCode(database.GetJobOutcome(), errors::kUnsupported), is_inserted);
    EXPECT_EQ(database.Run("SELECT * FROM t")->size(), is_inserted ? 1 : 0);
  }
}

TEST(SchemaJobTest, RefusesOversizedDefinitions) {
  SteppedDatabase database(kPartitionCount);
  const std::string text(kMaxDefinitionSize, 'x');
  for (const char* prefix : {"CREATE TABLE t (a INT) COMMENT", "CREATE VIEW v AS SELECT"}) {
    EXPECT_EQ(GetErrorCode(database.Run(fmt::format("{} '{}'", prefix, text)).status()).number,
              1117);
  }
}

TEST(SchemaJobTest, ATableBelongsToOneJobAtATime) {
  SteppedDatabase database(kPartitionCount);
  ASSERT_TRUE(database.Run("CREATE TABLE t (a INT)").ok());
  ASSERT_TRUE(database.StartJob("CREATE INDEX by_a ON t (a)").ok());
  for (const char* statement : {"DROP TABLE t", "RENAME TABLE t TO u", "DROP DATABASE test"}) {
    EXPECT_TRUE(HasErrorCode(database.StartJob(statement), errors::kLockWaitTimeout)) << statement;
  }
}

TEST(SchemaJobTest, AReplacedViewCannotBeRunInItsOldForm) {
  SteppedDatabase database(kPartitionCount);
  ASSERT_TRUE(database.Run("CREATE TABLE t (a INT)").ok());
  ASSERT_TRUE(database.Run("CREATE VIEW v AS SELECT a FROM t").ok());
  ASSERT_TRUE(database.Run("CREATE VIEW w AS SELECT a FROM v").ok());
  EXPECT_EQ(GetErrorCode(database.Run("ALTER VIEW v AS SELECT a FROM w").status()).number, 1462);
  const catalog::CatalogPointer old_catalog = database.catalog();
  ASSERT_TRUE(database.Run("ALTER VIEW w AS SELECT 1").ok());
  EXPECT_TRUE(HasErrorCode(database.RunWith(*old_catalog, "SELECT * FROM w").status(),
                           errors::kStaleSchema));
}

TEST(SchemaJobTest, ADefaultWithAQualifiedColumnSurvivesARename) {
  SteppedDatabase database(kPartitionCount);
  for (const char* statement : {"CREATE TABLE t (a INT, b INT DEFAULT (t.a * 2))",
                                "RENAME TABLE t TO u", "INSERT INTO u (a) VALUES (3)"}) {
    ASSERT_EQ(database.Run(statement).status(), OkStatus());
  }
  EXPECT_THAT(*database.Run("SELECT b FROM u"), ElementsAre("6"));
}

TEST(SchemaJobTest, NoPassOverTheRowsProlongsTheSwitchToANewKey) {
  SteppedDatabase database(kPartitionCount);
  ASSERT_TRUE(database.Run("CREATE TABLE t (id INT PRIMARY KEY)").ok());
  ASSERT_TRUE(database.Run("INSERT INTO t VALUES (7)").ok());
  ASSERT_TRUE(database.StartJob("ALTER TABLE t MODIFY id INT UNSIGNED AUTO_INCREMENT").ok());
  for (; const Job* job = database.FindRunningJob(); database.AdvanceJob()) {
    if (job->steps(0).tasks().empty()) continue;
    EXPECT_EQ(database.catalog()->FindTable("test", "t")->pending_cutover,
              catalog::PendingCutover::kNone);
  }
  ASSERT_TRUE(database.Run("INSERT INTO t VALUES ()").ok());
  EXPECT_THAT(*database.Run("SELECT COUNT(*) FROM t WHERE id > 7"), ElementsAre("1"));
}

}  // namespace
}  // namespace twinleaf::ddl
