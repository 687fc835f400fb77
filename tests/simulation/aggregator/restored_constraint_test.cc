// RESTORE keeps every row of a backup whose constraints no longer hold, and reports them.

#include <fmt/format.h>

#include "tests/simulation/aggregator/catalog_fixture.h"

namespace twinleaf::aggregator {
namespace {

using testing::HasSubstr;
using testing::StartsWith;

class RestoredConstraintTest : public CatalogFixture {
 protected:
  // Gives the table t the rows 1 to 100, each with that number in all `column_count` columns.
  void InsertRows(size_t column_count) {
    Execute(
        fmt::format("INSERT INTO t WITH RECURSIVE s (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM s "
                    "WHERE n < 100) SELECT {} FROM s",
                    fmt::join(std::vector<std::string>(column_count, "n"), ",")));
  }

  void CreateRelatedDatabases() {
    Execute("CREATE DATABASE people");
    Execute("CREATE TABLE people.users (id INT PRIMARY KEY, code INT UNIQUE)");
    Execute(
        "CREATE TABLE orders (code INT, CONSTRAINT owner FOREIGN KEY (code) "
        "REFERENCES people.users (code) ON DELETE CASCADE)");
    Execute("INSERT INTO people.users VALUES (1, 1), (2, 2)");
    Execute("INSERT INTO orders VALUES (1), (2)");
  }

  std::string ListInvalidConstraints() {
    return Query(
        "SELECT table_schema, constraint_name, error_number "
        "FROM information_schema.invalid_constraints ORDER BY 1, 2");
  }
};

TEST_F(RestoredConstraintTest, RepeatedUniqueValuesAreRestoredAndReported) {
  Execute("CREATE TABLE first (id INT PRIMARY KEY)");
  Execute(
      "CREATE TABLE t (id INT PRIMARY KEY, a INT, b INT, c INT UNIQUE, GLOBAL KEY (a), GLOBAL KEY "
      "(b))");
  InsertRows(4);
  Execute("UPDATE t SET a = 7, b = LEAST(b, 99)");
  EditTables([](catalog::Table& table) {
    for (catalog::Index& index : table.indexes) index.is_unique = true;
  });
  Execute("BACKUP DATABASE shop TO 'damaged'");
  EXPECT_THAT(Query("RESTORE DATABASE copied FROM 'damaged'"), StartsWith("OK 100"));
  EXPECT_THAT(Query("SHOW WARNINGS"), HasSubstr("1062,'a' of table 'copied.t'"));
  EXPECT_EQ(ListInvalidConstraints(), "copied,a,1062;copied,b,1062");
  Execute("BACKUP DATABASE copied TO 'marked'");
  EXPECT_THAT(Query("RESTORE DATABASE again FROM 'marked'"), StartsWith("OK 100"));

  Execute("USE again");
  Execute("INSERT INTO first VALUES (1)");
  EXPECT_EQ(Query("SELECT COUNT(*) FROM t WHERE a = 7"), "100");
  EXPECT_EQ(Query("SELECT id FROM t WHERE b = 99 ORDER BY id"), "99;100");
  EXPECT_EQ(Query("SELECT DISTINCT a FROM t"), "7");
  EXPECT_EQ(Query("SELECT id FROM t WHERE c = 5"), "5");
  EXPECT_THAT(Query("DELETE FROM t"), HasSubstr("Drop that key"));
  Execute("ALTER TABLE t DROP KEY a");
  Execute("ALTER TABLE t DROP KEY b");
  Execute("UPDATE t SET a = id");
  Execute("ALTER TABLE t ADD UNIQUE (a)");
}

TEST_F(RestoredConstraintTest, RunsThatStartWithTheRepeatedValueAreAllMerged) {
  Execute("CREATE TABLE t (id INT PRIMARY KEY, a INT, GLOBAL KEY (a))");
  Execute("INSERT INTO t VALUES (1, 7)");
  // Some of these pairs of rows are in different partitions.
  for (int id = 2; id <= 6; ++id) {
    Execute(fmt::format("INSERT INTO t VALUES ({}, 7)", id));
    EditTables([](catalog::Table& table) { table.indexes[1].is_unique = true; });
    Execute(fmt::format("BACKUP DATABASE shop TO 'pair{}'", id));
    EXPECT_THAT(Query(fmt::format("RESTORE DATABASE copied FROM 'pair{}'", id)),
                StartsWith("OK 2"));
    Execute("DROP DATABASE copied");
    EditTables([](catalog::Table& table) { table.indexes[1].is_unique = false; });
    Execute("DELETE FROM t WHERE id > 1");
  }
}

TEST_F(RestoredConstraintTest, RowsWithOnePrimaryKeyGetAHiddenKey) {
  Execute("CREATE TABLE t (id INT, owner INT, PRIMARY KEY (id, owner), SHARD KEY (owner))");
  InsertRows(2);
  Execute("UPDATE t SET id = 1 WHERE id <= 10");
  EditTables([](catalog::Table& table) { table.indexes[0].columns.pop_back(); });
  Execute("BACKUP DATABASE shop TO 'damaged'");
  EXPECT_THAT(Query("RESTORE DATABASE copied FROM 'damaged'"), StartsWith("OK 100"));
  EXPECT_EQ(ListInvalidConstraints(), "copied,former_primary,1062");
  Execute("USE copied");
  EXPECT_EQ(Query("SELECT SUM(owner) FROM t WHERE id = 1"), "55");
  Execute("ALTER TABLE t DROP KEY former_primary");
  Execute("INSERT INTO t SELECT id, owner + 100 FROM t");
  Execute("UPDATE t SET id = owner");
  Execute("ALTER TABLE t ADD PRIMARY KEY (id)");
  EXPECT_EQ(Query("SELECT COUNT(*), SUM(id) FROM t"), "200,20100");
}

TEST_F(RestoredConstraintTest, AParentThatDoesNotMatchHasNoEffectOnItsChild) {
  CreateRelatedDatabases();
  Execute("BACKUP DATABASE shop TO 'orders'");
  Execute("DROP TABLE orders");
  Execute("ALTER TABLE people.users MODIFY code DECIMAL(3,1)");
  Execute("RESTORE DATABASE copied FROM 'orders'");
  EXPECT_THAT(Query("SHOW WARNINGS"), HasSubstr("3780,'owner' of table 'copied.orders'"));
  EXPECT_EQ(ListInvalidConstraints(), "copied,owner,3780");
  Execute("DELETE FROM people.users WHERE id = 1");
  EXPECT_EQ(Query("SELECT COUNT(*) FROM copied.orders"), "2");
  EXPECT_THAT(Query("INSERT INTO copied.orders VALUES (2)"), StartsWith("ERROR 1452"));

  Execute("ALTER TABLE people.users ADD name TEXT");
  Execute("ALTER TABLE copied.orders COMMENT 'restored'");
  Execute("ALTER TABLE people.users MODIFY code INT");
  EXPECT_EQ(ListInvalidConstraints(), "");
  Execute("INSERT INTO copied.orders VALUES (2)");
  Execute("DELETE FROM people.users WHERE id = 2");
  EXPECT_EQ(Query("SELECT * FROM copied.orders"), "1");
}

TEST_F(RestoredConstraintTest, ExistingChildrenOfARestoredParentAreValidated) {
  CreateRelatedDatabases();
  Execute("BACKUP DATABASE people TO 'users'");
  Execute("INSERT INTO people.users VALUES (3, 3)");
  Execute("INSERT INTO orders VALUES (3), (3)");
  Execute("SET foreign_key_checks = 0");
  Execute("DROP DATABASE people");
  Execute("RESTORE DATABASE people FROM 'users'");
  EXPECT_THAT(Query("SHOW WARNINGS"), HasSubstr("1452,2 rows violate foreign key 'owner'"));
  Execute("ALTER TABLE people.users RENAME COLUMN code TO number");
  Execute("DROP DATABASE people");
  Execute("RESTORE DATABASE people FROM 'users'");
  EXPECT_THAT(Query("SHOW WARNINGS"), HasSubstr("3734,'owner' of table 'shop.orders'"));
}

}  // namespace
}  // namespace twinleaf::aggregator
