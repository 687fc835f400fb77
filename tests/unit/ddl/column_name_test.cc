#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "tests/support/stepped_database/stepped_database.h"

namespace twinleaf::ddl {
namespace {

using testing::ElementsAre;

TEST(ColumnNameTest, IgnoresTheCaseOfAllLettersButNoAccent) {
  test_support::SteppedDatabase database(1);
  for (const char* statement :
       {"CREATE TABLE items (Код INT, é INT, e INT)", "CREATE TABLE retired (код INT)",
        "INSERT INTO items (КОД) VALUES (1), (2)", "INSERT INTO retired VALUES (1)",
        "DELETE FROM items WHERE Код IN (SELECT Код FROM retired)"}) {
    ASSERT_EQ(database.Run(statement).status(), OkStatus());
  }
  EXPECT_THAT(database.Run("SELECT Код FROM items").value(), ElementsAre("2"));
}

TEST(ColumnNameTest, ColumnsThatDifferInTheCaseOfANonAsciiLetterStayDistinct) {
  test_support::SteppedDatabase database(1);
  ASSERT_TRUE(database.Run("CREATE TABLE t (é INT, É INT)").ok());
  ASSERT_EQ(database.Run("INSERT INTO t (É, é) VALUES (2, 1)").status(), OkStatus());
  EXPECT_THAT(database.Run("SELECT É, é, t.* FROM t").value(), ElementsAre("2,1,1,2"));
  ASSERT_EQ(database.Run("CREATE VIEW v AS SELECT É, é FROM t").status(), OkStatus());
  EXPECT_THAT(database.Run("SELECT * FROM v").value(), ElementsAre("2,1"));
  ASSERT_EQ(database.Run("ALTER TABLE t RENAME COLUMN É TO b").status(), OkStatus());
  EXPECT_THAT(database.Run("SELECT b FROM t").value(), ElementsAre("2"));
}

}  // namespace
}  // namespace twinleaf::ddl
