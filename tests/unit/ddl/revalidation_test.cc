// ALTER TABLE tests the constraints that depend on a changed column, for the stored rows and for
// those that are written between any two actions of its job.

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <string>
#include <vector>

#include "base/errors.h"
#include "tests/support/stepped_database/stepped_database.h"

namespace twinleaf::ddl {
namespace {

using test_support::SteppedDatabase;

struct RevalidationScenario {
  const char* name;
  std::vector<const char*> setup;  // Leaves rows that `change` accepts.
  const char* change;
  const char* write;  // Valid before `change`, which then fails with `error_number`.
  int error_number;
  const char* violation_query;
};

constexpr const char* kOrphanQuery = "SELECT * FROM c WHERE k NOT IN (SELECT k FROM p)";
constexpr const char* kTreeOrphanQuery = "SELECT * FROM t WHERE up NOT IN (SELECT k FROM t)";

std::vector<RevalidationScenario> ListScenarios() {
  const std::vector<const char*> text_keys = {
      "CREATE TABLE p (k VARCHAR(4) PRIMARY KEY)",
      "CREATE TABLE c (k VARCHAR(4), FOREIGN KEY (k) REFERENCES p (k) ON UPDATE CASCADE)",
      "INSERT INTO p VALUES ('a')", "INSERT INTO c VALUES ('A')"};
  const std::vector<const char*> tree = {
      "CREATE TABLE t (k VARCHAR(4) PRIMARY KEY, up VARCHAR(4) REFERENCES t (k))",
      "INSERT INTO t VALUES ('a', NULL), ('b', 'a')"};
  constexpr const char* kConversion =
      "ALTER TABLE t CONVERT TO CHARACTER SET utf8mb4 COLLATE utf8mb4_bin";
  return {
      {"TrimmedParent", text_keys, "ALTER TABLE p MODIFY k CHAR(4)", "UPDATE p SET k = 'b '", 1833,
       kOrphanQuery},
      {"TrimmedChild", text_keys, "ALTER TABLE c MODIFY k CHAR(4)", "UPDATE p SET k = 'b '", 1832,
       kOrphanQuery},
      {"CollationOfBothColumns", tree, kConversion, "INSERT INTO t VALUES ('c', 'A')", 1452,
       kTreeOrphanQuery},
      {"CollationOfARowThatIsItsParent", tree, kConversion, "INSERT INTO t VALUES ('c', 'C')", 1452,
       kTreeOrphanQuery},
      {"KeyToANewIndex",
       {"CREATE TABLE t (k INT, up INT)", "INSERT INTO t VALUES (1, 2), (2, 3), (3, NULL)"},
       "ALTER TABLE t ADD UNIQUE (k), ADD FOREIGN KEY (up) REFERENCES t (k)",
       "DELETE FROM t WHERE k = 2",
       1452,
       kTreeOrphanQuery},
      {"KeyToAConvertedPrimaryKey",
       {"CREATE TABLE t (k INT PRIMARY KEY, up CHAR(3))", "INSERT INTO t VALUES (1, 2), (2, NULL)"},
       "ALTER TABLE t MODIFY k CHAR(3), ADD FOREIGN KEY (up) REFERENCES t (k)",
       "UPDATE t SET k = 7 WHERE k = 2",
       1452,
       kTreeOrphanQuery},
      {"KeptCheckOfAWiderTime",
       {"CREATE TABLE t (d DATETIME, CHECK (LENGTH(d) = 19))", "INSERT INTO t VALUES (NULL)"},
       "ALTER TABLE t MODIFY d DATETIME(3)",
       "UPDATE t SET d = '2020-01-01'",
       3819,
       "SELECT * FROM t WHERE LENGTH(d) <> 19"},
      {"CheckOfADefault",
       {"CREATE TABLE t (a INT, b INT DEFAULT 5, CHECK (a < DEFAULT(b)))",
        "INSERT INTO t (a) VALUES (1)"},
       "ALTER TABLE t ALTER b SET DEFAULT 2",
       "INSERT INTO t (a) VALUES (3)",
       3819,
       "SELECT * FROM t WHERE a >= DEFAULT(b)"},
      {"AddedCheckOfAWiderTime",
       {"CREATE TABLE t (d TIME)", "INSERT INTO t VALUES (NULL)"},
       "ALTER TABLE t MODIFY d TIME(3), ADD CHECK (LENGTH(d) = 8)",
       "UPDATE t SET d = '10:00'",
       3819,
       "SELECT * FROM t WHERE LENGTH(d) <> 8"},
  };
}

class RevalidationTest : public testing::TestWithParam<RevalidationScenario> {
 protected:
  static void RunSetup(SteppedDatabase& database) {
    for (const char* text : GetParam().setup) ASSERT_EQ(database.Run(text).status(), OkStatus());
  }
};

TEST_P(RevalidationTest, AcceptsValidRows) {
  SteppedDatabase database(2);
  RunSetup(database);
  EXPECT_EQ(database.Run(GetParam().change).status(), OkStatus());
}

TEST_P(RevalidationTest, RefusesAStoredViolation) {
  SteppedDatabase database(2);
  RunSetup(database);
  ASSERT_EQ(database.Run(GetParam().write).status(), OkStatus());
  const Status status = database.Run(GetParam().change).status();
  ASSERT_FALSE(status.ok());
  EXPECT_EQ(GetErrorCode(status).number, GetParam().error_number) << status;
}

TEST_P(RevalidationTest, NoConcurrentWriteLeavesAViolation) {
  for (const bool is_stale : {false, true}) {
    bool has_ended = false;
    for (int action_count = 0; !has_ended; ++action_count) {
      SteppedDatabase database(2);
      RunSetup(database);
      catalog::CatalogPointer previous_catalog = database.catalog();
      ASSERT_EQ(database.StartJob(GetParam().change), OkStatus());
      for (int i = 0; i < action_count; ++i) {
        previous_catalog = database.catalog();
        database.AdvanceJob();
      }
      has_ended = database.FindRunningJob() == nullptr;
      const bool is_written =
          database.RunWith(is_stale ? *previous_catalog : *database.catalog(), GetParam().write)
              .ok();
      while (database.FindRunningJob() != nullptr) database.AdvanceJob();
      // Only an accepted write may fail the job, which then leaves the old definition.
      if (is_written && !database.GetJobOutcome().ok()) continue;
      EXPECT_THAT(database.Run(GetParam().violation_query).value(), testing::IsEmpty())
          << "action_count " << action_count << ", is_stale " << is_stale;
    }
  }
}

INSTANTIATE_TEST_SUITE_P(Changes, RevalidationTest, testing::ValuesIn(ListScenarios()),
                         [](const auto& test) { return std::string(test.param.name); });

TEST(MismatchedParentTest, GetsANewVersionWhenItsChildStartsToMatch) {
  SteppedDatabase database(2);
  for (const char* text : {"CREATE TABLE p (k INT PRIMARY KEY)", "INSERT INTO p VALUES (1)",
                           "CREATE TABLE c (k INT REFERENCES p (k))"}) {
    ASSERT_EQ(database.Run(text).status(), OkStatus());
  }
  catalog::Table child = *database.catalog()->FindTable("test", "c");
  child.columns[0].type.id = TypeId::kSmallInt;
  ++child.version;
  catalog::CatalogEditor editor(*database.catalog());
  editor.PutTable(child);
  database.Apply(editor);
  const catalog::CatalogPointer stale_catalog = database.catalog();
  ASSERT_EQ(database.Run("ALTER TABLE c MODIFY k INT").status(), OkStatus());
  ASSERT_EQ(database.Run("INSERT INTO c VALUES (1)").status(), OkStatus());
  const Status status = database.RunWith(*stale_catalog, "DELETE FROM p").status();
  EXPECT_TRUE(HasErrorCode(status, errors::kStaleSchema)) << status;
}

TEST(ExistingDefectTest, DoesNotPreventRenamingAndMovingItsColumn) {
  SteppedDatabase database(2);
  ASSERT_EQ(database
                .Run("CREATE TABLE t (a INT, id INT PRIMARY KEY AUTO_INCREMENT, "
                     "b INT DEFAULT (a + 1))")
                .status(),
            OkStatus());
  catalog::Table table = *database.catalog()->FindTable("test", "t");
  table.columns[2].default_expression = "(`id` + 1)";
  ++table.version;
  catalog::CatalogEditor editor(*database.catalog());
  editor.PutTable(table);
  database.Apply(editor);
  EXPECT_EQ(database.Run("ALTER TABLE t RENAME COLUMN b TO c, DROP a").status(), OkStatus());
  const Status status = database.Run("ALTER TABLE t ADD d INT DEFAULT (id + 1)").status();
  EXPECT_TRUE(HasErrorCode(status, errors::kDefaultReadsAutoIncrement)) << status;
}

TEST(ComputedColumnTest, ReadsTheNewValuesOfItsInputs) {
  SteppedDatabase database(2);
  ASSERT_EQ(database.Run("CREATE TABLE t (id INT PRIMARY KEY, d TIME)").status(), OkStatus());
  int row_count = 0;
  const auto insert_row = [&] {
    return database.Run("INSERT INTO t (id, d) VALUES (" + std::to_string(++row_count) +
                        ", '1:00')");
  };
  ASSERT_EQ(insert_row().status(), OkStatus());
  ASSERT_EQ(database.StartJob("ALTER TABLE t ADD z INT DEFAULT (y * 2), "
                              "ADD y INT DEFAULT (LENGTH(d)) FIRST, MODIFY d TIME(3)"),
            OkStatus());
  for (; database.FindRunningJob() != nullptr; database.AdvanceJob()) {
    ASSERT_EQ(insert_row().status(), OkStatus());
  }
  EXPECT_THAT(database.Run("SELECT DISTINCT y, z FROM t").value(), testing::ElementsAre("12,24"));
}

}  // namespace
}  // namespace twinleaf::ddl
