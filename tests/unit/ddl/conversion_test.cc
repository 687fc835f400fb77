// Writes between the actions of a schema job must not change what the job computes.

#include <fmt/format.h>
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "base/errors.h"
#include "tests/stepped_database/stepped_database.h"

namespace twinleaf::ddl {
namespace {

using testing::ElementsAre;

class ConversionTest : public testing::Test {
 protected:
  std::vector<std::string> Execute(const std::string& text) {
    StatusOr<std::vector<std::string>> rows = database_.Run(text);
    EXPECT_TRUE(rows.ok()) << text << ": " << rows.status();
    return rows.value_or(std::vector<std::string>());
  }

  void CreateTable(std::string_view type, std::string_view value) {
    Execute("DROP TABLE IF EXISTS t");
    Execute(fmt::format("CREATE TABLE t (id INT PRIMARY KEY, a {}, b INT DEFAULT 0)", type));
    Execute(fmt::format("INSERT INTO t (id, a) VALUES (0, {})", value));
  }

  // Calls `write` before each action, with the catalog of the previous step.
  void AlterTable(const std::string& clauses,
                  absl::FunctionRef<void(const catalog::Catalog&)> write) {
    catalog::CatalogPointer previous = database_.catalog();
    ASSERT_EQ(database_.StartJob("ALTER TABLE t " + clauses), OkStatus());
    while (database_.FindRunningJob() != nullptr) {
      write(*previous);
      const catalog::CatalogPointer current = database_.catalog();
      database_.AdvanceJob();
      if (current != database_.catalog()) previous = current;
    }
    ASSERT_EQ(database_.GetJobOutcome(), OkStatus());
  }

  test_support::SteppedDatabase database_{2};
};

TEST_F(ConversionTest, UsesTheTimeZoneOfTheAlterStatement) {
  struct Case {
    std::string type, clauses, column, expected;
  };
  for (const Case& test : std::vector<Case>{
           {"DATETIME", "MODIFY a TIMESTAMP", "a", "2026-06-01 20:00:00"},
           {"TIMESTAMP", "MODIFY a DATETIME", "a", "2026-06-01 20:00:00"},
           {"TIMESTAMP", "MODIFY a CHAR(19)", "a", "2026-06-01 20:00:00"},
           {"TIMESTAMP", "ADD c INT DEFAULT (hour(a))", "c", "20"},
           {"DATETIME", "ADD c INT DEFAULT (unix_timestamp(a))", "c", "1780351200"}}) {
    SCOPED_TRACE(test.clauses);
    database_.SetTimeZone("-02:00");
    CreateTable(test.type, "'2026-06-01 20:00:00'");
    int id = 0;
    AlterTable(test.clauses, [&](const catalog::Catalog&) {
      database_.SetTimeZone("+09:00");
      Execute("UPDATE t SET b = b + 1");
      if (!IsReversible(*database_.FindRunningJob())) return;
      Execute(fmt::format("INSERT INTO t (id, a) SELECT {}, a FROM t WHERE id = 0", ++id));
    });
    database_.SetTimeZone("-02:00");
    EXPECT_THAT(Execute(fmt::format("SELECT DISTINCT CONCAT({}) FROM t", test.column)),
                ElementsAre(test.expected));
  }
}

TEST_F(ConversionTest, ANonStrictWriterCannotTruncateTheNewValue) {
  CreateTable("VARCHAR(9)", "'7'");
  database_.SetStrictMode(false);
  AlterTable("MODIFY a INT", [&](const catalog::Catalog&) {
    if (!IsReversible(*database_.FindRunningJob())) return;
    EXPECT_FALSE(database_.Run("UPDATE t SET a = 'text'").ok());
  });
  EXPECT_THAT(Execute("SELECT a FROM t"), ElementsAre("7"));
}

TEST_F(ConversionTest, AWriterWithTheOldDefinitionKeepsValuesOfTheNewOne) {
  CreateTable("INT", "1");
  std::string expected = "1.00";
  AlterTable("MODIFY a DECIMAL(5, 2), ADD c INT DEFAULT (id + 1)",
             [&](const catalog::Catalog& previous) {
               if (IsReversible(*database_.FindRunningJob())) return;
               Execute("UPDATE t SET c = NULL");
               const Status status = database_.Run("UPDATE t SET a = 1.55").status();
               if (status.ok()) expected = "1.55";
               EXPECT_TRUE(status.ok() || HasErrorCode(status, errors::kRetryable)) << status;
               database_.RunWith(previous, "UPDATE t SET b = b + 1").IgnoreError();
               EXPECT_THAT(Execute("SELECT a, c FROM t"), ElementsAre(expected + ",NULL"));
             });
}

TEST_F(ConversionTest, AReaderWithTheOldDefinitionMeetsNoWiderValue) {
  struct Case {
    std::string old_type, old_value, new_type, new_value;
  };
  for (const Case& test :
       std::vector<Case>{{"TINYINT", "127", "INT", "128"},
                         {"INT NOT NULL", "1", "INT", "NULL"},
                         {"ENUM('x')", "'x'", "ENUM('x', 'y')", "'y'"},
                         {"SET('x', 'y')", "'x,y'", "SET('x', 'y', 'z')", "'z'"},
                         {"TIME(1)", "'01:02:03.4'", "TIME(2)", "'01:02:03.45'"}}) {
    SCOPED_TRACE(test.new_type);
    CreateTable(test.old_type, test.old_value);
    const catalog::CatalogPointer old_catalog = database_.catalog();
    AlterTable("MODIFY a " + test.new_type, [&](const catalog::Catalog&) {
      Execute("UPDATE t SET b = b + 1, a = " + test.old_value);
      if (!database_.Run("UPDATE t SET a = " + test.new_value).ok()) return;
      EXPECT_TRUE(HasErrorCode(database_.RunWith(*old_catalog, "SELECT a FROM t").status(),
                               errors::kStaleSchema));
    });
    Execute("UPDATE t SET a = " + test.new_value);
  }
}

TEST_F(ConversionTest, AnUpdateOfAnotherColumnNeedsNoInverseConversion) {
  CreateTable("VARCHAR(3)", "'1e3'");
  AlterTable("MODIFY a DECIMAL(9, 4)",
             [&](const catalog::Catalog&) { Execute("UPDATE t SET b = b + 1"); });
  EXPECT_THAT(Execute("SELECT a FROM t"), ElementsAre("1000.0000"));
}

}  // namespace
}  // namespace twinleaf::ddl
