// Runs random statements of every kind between the actions of a schema job. Each one that succeeds
// also runs in a second database, which has the published definition and no job. Their rows must
// agree.

#include <fmt/format.h>
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <random>

#include "base/errors.h"
#include "ddl/recovery/rewrite_history.h"
#include "tests/support/stepped_database/stepped_database.h"

namespace twinleaf::ddl {
namespace {

using test_support::SteppedDatabase;

constexpr int kSeedCount = 8;
constexpr int kWritesPerAction = 8;

// {0} and {1} are keys of `parent`, {2} is an id of `t`, and {3} is a value.
constexpr const char* kWrites[] = {
    "INSERT IGNORE INTO parent VALUES ({0}), ({1})",
    "INSERT IGNORE INTO owner VALUES ({0}), ({1})",
    "UPDATE IGNORE parent SET id = {1} WHERE id = {0}",
    "UPDATE IGNORE parent SET id = {0} WHERE id = {1}",
    "REPLACE INTO owner VALUES ({0})",
    "DELETE IGNORE FROM parent WHERE id = {0}",
    "DELETE IGNORE FROM amount WHERE id = {3}",
    "INSERT IGNORE INTO t (parent_id, id, owner_id, a) VALUES ({0}, {2}, {1}, {3})",
    "INSERT IGNORE INTO t (parent_id, id, a) SELECT id, {2}, {3} + id FROM parent WHERE id >= {0}",
    "REPLACE INTO t (parent_id, id, a) VALUES ({0}, {2}, {3})",
    "INSERT INTO t (parent_id, id, a) VALUES ({0}, {2}, {3}) ON DUPLICATE KEY UPDATE a = a + 1",
    "UPDATE IGNORE t SET a = {3} WHERE parent_id = {0} AND id = {2}",
    "UPDATE IGNORE t SET id = 1 - id WHERE parent_id = {0} AND id = {2}",
};

class Scenario {
 public:
  explicit Scenario(uint64_t seed) : random_(seed) {
    for (const char* text :
         {"CREATE TABLE parent (id INT PRIMARY KEY)", "CREATE TABLE owner LIKE parent",
          "CREATE TABLE amount LIKE parent",
          "CREATE TABLE t (parent_id INT, id INT, owner_id INT, a SMALLINT NOT NULL, "
          "PRIMARY KEY (parent_id, id), SHARD KEY (parent_id), "
          "FOREIGN KEY (parent_id) REFERENCES parent (id) ON UPDATE CASCADE, "
          "CONSTRAINT owned FOREIGN KEY (owner_id) REFERENCES owner (id) ON DELETE SET NULL)",
          "INSERT INTO amount WITH RECURSIVE n (i) AS (SELECT 0 UNION ALL SELECT i + 1 FROM n "
          "WHERE i < 50) SELECT * FROM n",
          "INSERT INTO parent VALUES (0), (2), (4), (6)", "INSERT INTO owner SELECT * FROM parent",
          "INSERT INTO t SELECT id, 0, id, id FROM parent"}) {
      EXPECT_EQ(database_.Run(text).status(), OkStatus()) << text;
      EXPECT_EQ(reference_.Run(text).status(), OkStatus()) << text;
    }
  }

  void Run(const std::string& change, int cancelled_action) {
    ASSERT_EQ(database_.StartJob(change), OkStatus());
    bool is_published = false;
    for (int action = 0; const Job* job = database_.FindRunningJob(); ++action) {
      if (job->state() == Job::RUNNING && !IsReversible(*job) &&
          !std::exchange(is_published, true)) {
        ASSERT_EQ(reference_.Run(change).status(), OkStatus());
      }
      for (int i = 0; i < kWritesPerAction; ++i) ASSERT_NO_FATAL_FAILURE(WriteRandomly());
      if (action == cancelled_action && IsReversible(*job)) {
        database_.RollBackJob(MakeError(errors::kInterrupted, "cancelled"));
      } else {
        database_.AdvanceJob();
      }
    }
    EXPECT_FALSE(HasErrorCode(database_.GetJobOutcome(), errors::kRetryable));
    CompareRows();
    EXPECT_EQ(database_.data().RunOnFiber([&] {
      return simulation::CheckStoredEntries(database_.data().client(), *database_.catalog());
    }),
              OkStatus());
  }

 private:
  void WriteRandomly() {
    const uint64_t values[] = {random_() % 8, random_() % 8, random_() % 2, random_() % 48};
    const std::string text = fmt::format(fmt::runtime(kWrites[random_() % std::size(kWrites)]),
                                         values[0], values[1], values[2], values[3]);
    SCOPED_TRACE(text);
    const Status status = database_.Run(text).status();
    if (status.ok()) {
      ASSERT_EQ(reference_.Run(text).status(), OkStatus());
    } else if (text.find("IGNORE") != std::string::npos) {
      ASSERT_TRUE(HasErrorCode(status, errors::kRetryable)) << status;
    }
    CompareRows();
  }

  void CompareRows() {
    constexpr std::string_view kQuery =
        "SELECT parent_id + 0, id + 0, owner_id, a + 0, (SELECT COUNT(*) FROM amount) FROM t "
        "ORDER BY 1, 2";
    ASSERT_EQ(database_.Run(kQuery).value(), reference_.Run(kQuery).value());
  }

  std::mt19937_64 random_;
  SteppedDatabase database_{3};
  SteppedDatabase reference_{1};
};

class ConcurrentWriteTest : public testing::TestWithParam<const char*> {};

TEST_P(ConcurrentWriteTest, HasTheEffectOfThePublishedDefinitionOrFails) {
  for (int seed = 0; seed < kSeedCount && !HasFailure(); ++seed) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    Scenario(seed).Run(fmt::format("ALTER TABLE t {}", GetParam()), seed % 3 == 2 ? seed : -1);
  }
}

INSTANTIATE_TEST_SUITE_P(
    Changes, ConcurrentWriteTest,
    testing::Values("MODIFY a DECIMAL(9) NOT NULL", "MODIFY id BIGINT UNSIGNED",
                    "DROP FOREIGN KEY owned, MODIFY owner_id BIGINT UNSIGNED",
                    "ADD n INT AUTO_INCREMENT UNIQUE", "ADD UNIQUE (a)",
                    "ADD UNIQUE (parent_id, a)", "ADD CHECK (a < 46)",
                    "ADD FOREIGN KEY (owner_id) REFERENCES amount (id) ON DELETE CASCADE",
                    "MODIFY a INT NOT NULL, ADD FOREIGN KEY (a) REFERENCES amount (id)"));

TEST(UnfinishedChangeTest, RefusesWithARetryableErrorWhatTheNewDefinitionAllows) {
  struct Case {
    std::string clause, write;
  };
  for (const Case& test :
       std::vector<Case>{{"MODIFY a BIGINT", "INSERT INTO t VALUES (2, 3000000000)"},
                         {"MODIFY a BIGINT", "INSERT IGNORE INTO t VALUES (2, 3000000000)"},
                         {"ADD FOREIGN KEY (a) REFERENCES parent (id) ON DELETE CASCADE",
                          "DELETE FROM parent"}}) {
    SCOPED_TRACE(test.write);
    SteppedDatabase database(2);
    database.EnableAutoGlobalIndexes();
    for (const char* text : {"CREATE TABLE parent (id INT PRIMARY KEY)",
                             "CREATE TABLE t (id INT PRIMARY KEY, a INT, KEY (a))",
                             "INSERT INTO parent VALUES (1)", "INSERT INTO t VALUES (1, 1)"}) {
      ASSERT_EQ(database.Run(text).status(), OkStatus());
    }
    ASSERT_EQ(database.StartJob("ALTER TABLE t " + test.clause), OkStatus());
    // The first step of a foreign key only adds its lookup index.
    while (test.clause.starts_with("ADD FOREIGN KEY") &&
           database.catalog()->FindTable("test", "t")->foreign_keys.empty()) {
      database.AdvanceJob();
    }
    EXPECT_TRUE(HasErrorCode(database.Run(test.write).status(), errors::kRetryable));
    while (database.FindRunningJob() != nullptr) database.AdvanceJob();
    EXPECT_EQ(database.Run(test.write).status(), OkStatus());
  }
}

TEST(UnfinishedChangeTest, ARowThatMovesBehindTheJobGetsItsNewColumns) {
  for (const char* move : {"UPDATE parent SET id = id + 100", "UPDATE t SET id = id - 1"}) {
    for (const char* clause :
         {"CHANGE a n DECIMAL(9) NOT NULL", "ADD n INT AUTO_INCREMENT UNIQUE"}) {
      SCOPED_TRACE(fmt::format("{}, {}", move, clause));
      SteppedDatabase database(4);
      for (const char* text :
           {"CREATE TABLE parent (id INT PRIMARY KEY)",
            "CREATE TABLE t (parent_id INT REFERENCES parent (id) ON UPDATE CASCADE, id INT, "
            "a INT, PRIMARY KEY (parent_id, id))",
            "INSERT INTO parent VALUES (1), (2), (3), (4), (5)",
            "INSERT INTO t SELECT p.id, q.id, 7 FROM parent p, parent q"}) {
        ASSERT_EQ(database.Run(text).status(), OkStatus());
      }
      ASSERT_EQ(database.StartJob(fmt::format("ALTER TABLE t {}", clause)), OkStatus());
      for (; database.FindRunningJob() != nullptr; database.AdvanceJob()) {
        ASSERT_EQ(database.Run(move).status(), OkStatus());
      }
      ASSERT_EQ(database.GetJobOutcome(), OkStatus());
      EXPECT_THAT(*database.Run("SELECT SUM(n + 0 > 0) FROM t"), testing::ElementsAre("25"));
    }
  }
}

TEST(UnfinishedChangeTest, RetainedFormerRowIsNoDuplicate) {
  topology::ClusterState state;
  state.add_partitions()->add_copies()->set_boot_id(1);  // A stale copy.
  SteppedDatabase database(1);
  ASSERT_EQ(database.Run("CREATE TABLE t (id INT PRIMARY KEY)").status(), OkStatus());
  ASSERT_EQ(database.Run("INSERT INTO t VALUES (5)").status(), OkStatus());
  ASSERT_EQ(database.StartJob("ALTER TABLE t MODIFY id BIGINT UNSIGNED"), OkStatus());
  while (database.FindRunningJob()->steps_size() > 3) database.AdvanceJob();
  Job job = *database.FindRunningJob();
  ASSERT_EQ(RetainFormerRows(state, job), OkStatus());
  catalog::CatalogEditor editor(*database.catalog());
  JobEditor({}, editor, {}).PutJob(job);
  database.Apply(editor);
  while (database.FindRunningJob()->steps_size() > 2) database.AdvanceJob();
  const catalog::CatalogPointer previous = database.catalog();
  while (database.FindRunningJob()->steps_size() > 1) database.AdvanceJob();
  ASSERT_EQ(database.Run("DELETE FROM t").status(), OkStatus());
  EXPECT_EQ(database.RunWith(*previous, "INSERT INTO t VALUES (5)").status(), OkStatus());
}

TEST(UnfinishedChangeTest, ARowThatMovesBehindAKeyChangeGetsItsIndexEntries) {
  SteppedDatabase database(4);
  ASSERT_EQ(database
                .Run("CREATE TABLE t (id INT PRIMARY KEY, code INT NOT NULL, a INT, b INT UNIQUE, "
                     "KEY (a))")
                .status(),
            OkStatus());
  for (int id = 0; id < 40; ++id) {
    ASSERT_EQ(database.Run(fmt::format("INSERT INTO t VALUES ({0}, {0}, {0}, {0})", id)).status(),
              OkStatus());
  }
  ASSERT_EQ(database.StartJob("ALTER TABLE t DROP PRIMARY KEY, ADD PRIMARY KEY (code)"),
            OkStatus());
  for (; database.FindRunningJob() != nullptr; database.AdvanceJob()) {
    ASSERT_EQ(database.Run("UPDATE t SET id = id + 100").status(), OkStatus());
  }
  ASSERT_EQ(database.GetJobOutcome(), OkStatus());
  EXPECT_THAT(*database.Run("SELECT COUNT(*) FROM t FORCE INDEX (a) WHERE a >= 0"),
              testing::ElementsAre("40"));
  ASSERT_EQ(database.Run("INSERT IGNORE INTO t SELECT 0, code + 100, a, b FROM t").status(),
            OkStatus());
  EXPECT_THAT(*database.Run("SELECT COUNT(*) FROM t"), testing::ElementsAre("40"));
}

TEST(UnfinishedChangeTest, ANewSequenceStartsAboveARowThatMovesBehindTheJob) {
  for (int first_key = 100; first_key <= 20000; first_key += 100) {
    SteppedDatabase database(4);
    ASSERT_EQ(database.Run("CREATE TABLE t (id INT PRIMARY KEY, n INT NOT NULL UNIQUE)").status(),
              OkStatus());
    ASSERT_EQ(database.Run(fmt::format("INSERT INTO t VALUES ({}, 900000)", first_key)).status(),
              OkStatus());
    ASSERT_EQ(database.StartJob("ALTER TABLE t MODIFY n INT NOT NULL AUTO_INCREMENT"), OkStatus());
    for (; database.FindRunningJob() != nullptr; database.AdvanceJob()) {
      ASSERT_EQ(database.Run("UPDATE t SET id = id + 1").status(), OkStatus());
    }
    ASSERT_EQ(database.GetJobOutcome(), OkStatus());
    ASSERT_EQ(database.Run("INSERT INTO t (id) VALUES (0)").status(), OkStatus());
    EXPECT_THAT(*database.Run("SELECT MIN(n) FROM t"), testing::ElementsAre("900000")) << first_key;
  }
}

}  // namespace
}  // namespace twinleaf::ddl
