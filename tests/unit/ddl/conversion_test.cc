// Writes between the actions of a schema job must not change what the job computes.

#include <fmt/format.h>
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "base/errors.h"
#include "ddl/definitions/statements.h"
#include "sql/parser.h"
#include "tests/support/stepped_database/stepped_database.h"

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

  // The highest value of the column is 1.
  void StartNumbering() {
    const sql::Statement statement =
        *sql::ParseStatement("ALTER TABLE t MODIFY a INT AUTO_INCREMENT, ADD KEY (a)");
    const auto& change =
        std::get<sql::AlterTable>(std::get<sql::DdlStatement>(statement.node).command);
    ASSERT_EQ(database_.StartJob([&](ChangeBuilder& builder) {
      return PlanChangeWithNumbering(change, 1, builder);
    }),
              OkStatus());
  }

  test_support::SteppedDatabase database_{2};
};

TEST_F(ConversionTest, AWriteThatBothDefinitionsAcceptCanBeRetried) {
  for (const auto& [type, clauses] : std::vector<std::pair<std::string, std::string>>{
           {"INT", "MODIFY a INT NOT NULL DEFAULT 5"},
           {"INT", "MODIFY a INT UNSIGNED NOT NULL DEFAULT 5"},
           {"INT DEFAULT 500", "MODIFY a TINYINT"},
           {"CHAR(3) DEFAULT 'n/a'", "MODIFY a INT DEFAULT 0"},
           {"CHAR(36) DEFAULT (uuid())", "MODIFY a CHAR(3)"},
           {"INT DEFAULT 0", "ALTER a SET DEFAULT 1, ADD CHECK (a > 0)"},
           {"INT", "MODIFY a INT UNSIGNED AUTO_INCREMENT UNIQUE"}}) {
    SCOPED_TRACE(clauses);
    CreateTable(type, "1");
    int id = 0;
    AlterTable(clauses, [&](const catalog::Catalog&) {
      const Status status =
          database_.Run(fmt::format("INSERT INTO t (id) VALUES ({})", ++id)).status();
      EXPECT_TRUE(status.ok() || HasErrorCode(status, errors::kRetryable)) << status;
    });
  }
  CreateTable("INT DEFAULT 500", "1");
  ASSERT_EQ(database_.StartJob("ALTER TABLE t MODIFY a TINYINT"), OkStatus());
  EXPECT_EQ(GetErrorCode(database_.Run("UPDATE t SET a = DEFAULT").status()).number, 1213);
  EXPECT_EQ(GetErrorCode(database_.Run("UPDATE t SET a = 501").status()).number, 3819);
}

TEST_F(ConversionTest, ANewSequenceRepeatsNoValueOfAWriterWithThePreviousDefinition) {
  CreateTable("INT", "1");
  int id = 0;
  AlterTable("MODIFY a INT AUTO_INCREMENT, ADD KEY (a)", [&](const catalog::Catalog& previous) {
    const std::string next_value = Execute("SELECT MAX(a) + 1 FROM t").at(0);
    database_.RunWith(previous, fmt::format("INSERT INTO t VALUES ({}, {}, 0)", ++id, next_value))
        .IgnoreError();
    if (IsReversible(*database_.FindRunningJob())) return;
    const Status status =
        database_.Run(fmt::format("INSERT INTO t (id) VALUES ({})", ++id)).status();
    EXPECT_TRUE(status.ok() || HasErrorCode(status, errors::kRetryable)) << status;
  });
  Execute("INSERT INTO t (id) VALUES (-1)");
  EXPECT_THAT(Execute("SELECT COUNT(*) - COUNT(DISTINCT a), COUNT(*) > 2 FROM t"),
              ElementsAre("0,1"));
}

TEST_F(ConversionTest, NumberingStartsAboveARowThatMovesBehindTheJob) {
  for (int first_key = 100; first_key <= 1600; first_key += 100) {
    CreateTable("INT", "0");
    Execute(fmt::format("INSERT INTO t (id, a) VALUES ({}, 1)", first_key));
    StartNumbering();
    for (; database_.FindRunningJob() != nullptr; database_.AdvanceJob()) {
      Execute("UPDATE t SET id = id + 1 WHERE id > 0");
    }
    EXPECT_THAT(Execute("SELECT a FROM t ORDER BY id"), ElementsAre("2", "1"));
  }
}

TEST_F(ConversionTest, NumberingRepeatsNoValueThatIsInsertedMeanwhile) {
  CreateTable("INT", "0");
  StartNumbering();
  for (int id = 1; IsReversible(*database_.FindRunningJob()); ++id) {
    const Status status =
        database_.Run(fmt::format("INSERT INTO t VALUES ({0}, {0}, 0)", id)).status();
    EXPECT_TRUE(status.ok() || (id > 1 && HasErrorCode(status, errors::kRetryable))) << status;
    database_.AdvanceJob();
  }
  EXPECT_THAT(Execute("SELECT COUNT(*) - COUNT(DISTINCT a), MIN(a) FROM t"), ElementsAre("0,1"));
}

TEST_F(ConversionTest, NumberingRestoresNoValueThatAnUpdateHasRemoved) {
  CreateTable("INT", "1");
  StartNumbering();
  while (database_.catalog()->FindTable("test", "t")->columns.size() == 3) database_.AdvanceJob();
  Execute("UPDATE t SET b = 1");
  EXPECT_TRUE(HasErrorCode(database_.Run("UPDATE t SET a = NULL").status(), errors::kRetryable));
}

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

// The expected values are those of MySQL 8.4.
TEST_F(ConversionTest, FollowsTheRulesOfAlterTableInsteadOfThoseOfInsert) {
  struct Case {
    std::string old_type, value, new_type, expression, expected;
  };
  for (const Case& test : std::vector<Case>{{"TINYINT", "1", "ENUM('0', '1', '2')", "a", "1"},
                                            {"INT", "2", "SET('2', '1')", "a", "2"},
                                            {"BIT(1)", "1", "CHAR(1)", "a", "1"},
                                            {"VARCHAR(2)", "'12'", "BIT(16)", "a + 0", "12"},
                                            {"CHAR(3)", "'1.6'", "BIT(8)", "a + 0", "1"},
                                            {"TIME", "2", "YEAR", "a", "2002"},
                                            {"DOUBLE", "1.6", "BIT(8)", "a + 0", "2"},
                                            {"ENUM('x', 'y')", "'y'", "BIT(8)", "a + 0", "2"}}) {
    SCOPED_TRACE(test.new_type);
    CreateTable(test.old_type, test.value);
    Execute("INSERT INTO t (id, a) SELECT 1, a FROM t");
    AlterTable("MODIFY a " + test.new_type, [&](const catalog::Catalog& previous) {
      Execute("UPDATE t SET b = b + 1 WHERE id = 1");
      Execute("REPLACE INTO t (id, a) SELECT 2, a FROM t WHERE id = 0");
      database_.RunWith(previous, "UPDATE t SET b = b + 1 WHERE id = 2").IgnoreError();
    });
    EXPECT_THAT(Execute(fmt::format("SELECT DISTINCT CONCAT({}) FROM t", test.expression)),
                ElementsAre(test.expected));
  }
}

TEST_F(ConversionTest, RefusesZeroDatesInStrictMode) {
  CreateTable("VARCHAR(10)", "'2024-00-00'");
  EXPECT_EQ(GetErrorCode(database_.Run("ALTER TABLE t MODIFY a DATE").status()).number, 1292);
}

TEST_F(ConversionTest, KeepsAllDigitsOfAFloatDefault) {
  CreateTable("INT", "1");
  Execute("ALTER TABLE t ADD c FLOAT DEFAULT 1234567");
  Execute("INSERT INTO t (id) VALUES (1)");
  EXPECT_THAT(Execute("SELECT DISTINCT CAST(c AS SIGNED) FROM t"), ElementsAre("1234567"));
}

TEST_F(ConversionTest, ANewCharacterSetKeepsTheCapacityOfText) {
  CreateTable("TINYTEXT CHARSET latin1", "REPEAT('é', 200)");
  Execute("ALTER TABLE t CONVERT TO CHARACTER SET utf8mb4");
  EXPECT_THAT(Execute("SELECT LENGTH(a) FROM t"), ElementsAre("400"));
}

TEST_F(ConversionTest, ConvertsNumbersToJson) {
  for (const auto& [type, value] :
       {std::pair("INT", "1"), {"DECIMAL(4,2)", "1.5"}, {"DOUBLE", "1.5"}, {"YEAR", "2020"}}) {
    CreateTable(type, value);
    AlterTable("MODIFY a JSON",
               [&](const catalog::Catalog&) { Execute("UPDATE t SET b = b + 1"); });
    EXPECT_THAT(Execute("SELECT a FROM t"), ElementsAre(value));
  }
}

TEST_F(ConversionTest, NumbersRowsFromTheAutoIncrementOption) {
  CreateTable("INT", "1");
  Execute("ALTER TABLE t ADD n INT AUTO_INCREMENT UNIQUE, AUTO_INCREMENT = 1000");
  EXPECT_THAT(Execute("SELECT n FROM t"), ElementsAre("1000"));
}

}  // namespace
}  // namespace twinleaf::ddl
