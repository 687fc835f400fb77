// An account can do, and learn of, only what it was granted.

#include <initializer_list>

#include "tests/simulation/aggregator/server_fixture.h"

namespace twinleaf::aggregator {
namespace {

using ::testing::HasSubstr;
using ::testing::Not;
using ::testing::StartsWith;

// `tenant_` has all privileges on the database `shop`, and none on the database `hr`.
class PrivilegeTest : public ServerFixture {
 protected:
  void SetUp() override {
    ServerFixture::SetUp();
    RunAll({"INSERT INTO items VALUES (1, 'a')", "CREATE DATABASE hr",
            "CREATE TABLE hr.salaries (id INT PRIMARY KEY, hidden_amount INT)",
            "INSERT INTO hr.salaries VALUES (1, 90000)",
            "CREATE USER tenant IDENTIFIED BY 'password'", "GRANT ALL ON shop.* TO tenant"});
    tenant_ = ConnectAs(0, "tenant");
  }

  void RunAll(std::initializer_list<const char*> statements) {
    for (const char* text : statements) ASSERT_THAT(Query(text), StartsWith("OK")) << text;
  }

  std::unique_ptr<TestClient> tenant_;
};

TEST_F(PrivilegeTest, WriteNeedsSelectOnTheTablesOfAnOuterJoin) {
  RunAll({"GRANT INSERT ON hr.salaries TO tenant"});
  const std::string tables =
      "(SELECT 1) d LEFT JOIN (items JOIN hr.salaries ON (@copy := hidden_amount) < 0) ON TRUE";
  EXPECT_THAT(tenant_->Query("UPDATE " + tables + " SET name = 'b'"), IsError(1142));
  EXPECT_THAT(tenant_->Query("DELETE items FROM " + tables), IsError(1142));
  EXPECT_EQ(tenant_->Query("SELECT @copy IS NULL"), "1");
}

TEST_F(PrivilegeTest, WriteNeedsSelectOnAViewWithoutTables) {
  RunAll({"CREATE VIEW hr.code AS SELECT 'secret' AS code", "GRANT INSERT ON hr.* TO tenant"});
  EXPECT_THAT(tenant_->Query("UPDATE items, hr.code SET name = code"), IsError(1142));
}

TEST_F(PrivilegeTest, UpdateOfAnOuterJoinInsertsNoRow) {
  EXPECT_EQ(Query("UPDATE (SELECT 5 AS id) d LEFT JOIN items ON items.id = d.id SET name = 'b'"),
            "OK");
  EXPECT_EQ(Query("SELECT * FROM items"), "1,a");
}

TEST_F(PrivilegeTest, DefaultRoleOfANewAccountNeedsTheRightToGrantIt) {
  RunAll({"CREATE ROLE reader", "GRANT CREATE USER ON *.* TO tenant"});
  EXPECT_THAT(tenant_->Query("CREATE USER clerk DEFAULT ROLE reader"), IsError(1227));
  RunAll({"GRANT reader TO tenant WITH ADMIN OPTION"});
  EXPECT_THAT(tenant_->Query("CREATE USER clerk DEFAULT ROLE reader, root"), IsError(1227));
  EXPECT_EQ(tenant_->Query("CREATE USER clerk DEFAULT ROLE reader"), "OK");
}

TEST_F(PrivilegeTest, ViewKeepsADefinerThatDoesNotExistYet) {
  RunAll({"CREATE DEFINER = analyst VIEW report AS SELECT hidden_amount FROM hr.salaries"});
  EXPECT_THAT(Query("SHOW WARNINGS"), HasSubstr("1449"));
  EXPECT_THAT(tenant_->Query("SELECT * FROM report"), IsError(1449));
  RunAll({"CREATE USER analyst"});
  EXPECT_THAT(tenant_->Query("SELECT * FROM report"), IsError(1356));
  RunAll({"GRANT SELECT ON hr.* TO analyst"});
  EXPECT_EQ(tenant_->Query("SELECT * FROM report"), "90000");
}

TEST_F(PrivilegeTest, DefinerMatchesTheHostPatternOfItsAccount) {
  RunAll({"CREATE DEFINER = tenant@localhost VIEW names AS SELECT name FROM items"});
  EXPECT_EQ(Query("SELECT definer FROM information_schema.views"), "tenant@%");
  EXPECT_EQ(Query("SELECT * FROM names"), "a");
}

TEST_F(PrivilegeTest, DefinerMatchesTheHostPatternOfALaterAccount) {
  RunAll({"CREATE DEFINER = analyst@localhost VIEW report AS SELECT hidden_amount FROM hr.salaries",
          "CREATE USER analyst"});
  EXPECT_THAT(tenant_->Query("SELECT * FROM report"), IsError(1356));
  RunAll({"ALTER VIEW report AS SELECT id FROM hr.salaries"});
  EXPECT_THAT(tenant_->Query("SELECT * FROM report"), IsError(1356));
  RunAll({"GRANT SELECT ON hr.* TO analyst"});
  EXPECT_EQ(tenant_->Query("SELECT * FROM report"), "1");
  EXPECT_THAT(Query("LOCK TABLES report READ"), HasSubstr("'analyst'@'%'"));
}

TEST_F(PrivilegeTest, ListedMysqlDatabaseNeedsAPrivilegeForUse) {
  ASSERT_EQ(tenant_->Query("SET information_schema_stats_expiry = 0"), "OK");
  EXPECT_THAT(tenant_->Query("USE mysql"), IsError(1044));
  RunAll({"SET information_schema_stats_expiry = 0", "USE mysql"});
}

TEST_F(PrivilegeTest, ProcessListHidesTheSourcePassword) {
  RunAll({"GRANT PROCESS ON *.* TO tenant"});
  // The statement waits for the other aggregator.
  aggregators_.cluster().GetAggregator(1).LosePower();
  client_->SendQuery("CHANGE REPLICATION SOURCE TO SOURCE_HOST = 'h', SOURCE_PASSWORD = 'secret'");
  simulator_.RunFor(std::chrono::milliseconds(10));
  EXPECT_THAT(tenant_->Query("SHOW FULL PROCESSLIST"),
              AllOf(HasSubstr("CHANGE REPLICATION SOURCE"), Not(HasSubstr("secret"))));
}

TEST_F(PrivilegeTest, ViewReadsAccountTablesAsItsDefiner) {
  RunAll({"CREATE VIEW names AS SELECT user FROM mysql.user WHERE user = 'root'",
          "CREATE VIEW account AS SELECT CURRENT_USER() AS name",
          "CREATE DEFINER = tenant VIEW own AS SELECT user FROM mysql.user",
          "CREATE DEFINER = tenant VIEW nested AS SELECT name, CURRENT_USER FROM account"});
  EXPECT_EQ(tenant_->Query("SELECT * FROM names"), "root");
  EXPECT_EQ(Query("SELECT *, CURRENT_USER() FROM nested"), "root@%,tenant@%,root@%");
  EXPECT_THAT(Query("SELECT * FROM own"), IsError(1356));
  for (const char* text :
       {"CREATE VIEW copy AS SELECT user FROM mysql.user",
        "CREATE TABLE copy AS SELECT user FROM mysql.user", "SELECT * FROM names, mysql.user"}) {
    EXPECT_THAT(tenant_->Query(text), IsError(1142)) << text;
  }
}

TEST_F(PrivilegeTest, ForUpdateNeedsItsPrivilegeInExpressionsAndViews) {
  RunAll({"GRANT SELECT ON hr.salaries TO tenant"});
  ASSERT_EQ(tenant_->Query("CREATE VIEW locked AS SELECT id FROM hr.salaries FOR UPDATE"), "OK");
  EXPECT_THAT(tenant_->Query("DO (SELECT id FROM hr.salaries FOR UPDATE)"), IsError(1142));
  EXPECT_EQ(tenant_->Query("SET @id = (SELECT id FROM hr.salaries FOR UPDATE)"), "OK");
  EXPECT_THAT(tenant_->Query("SELECT * FROM locked"), IsError(1356));
  RunAll({"GRANT UPDATE ON hr.salaries TO tenant"});
  EXPECT_EQ(tenant_->Query("DO (SELECT id FROM hr.salaries FOR UPDATE)"), "OK");
  EXPECT_EQ(tenant_->Query("SELECT * FROM locked"), "1");
}

TEST_F(PrivilegeTest, RenameNeedsCreateViewForTheMaterializedViewsThatMove) {
  RunAll({"CREATE MATERIALIZED VIEW totals AS SELECT COUNT(*) AS total FROM items",
          "GRANT CREATE, INSERT ON hr.items TO tenant"});
  for (const char* text :
       {"RENAME TABLE items TO hr.items", "RENAME TABLE items TO other, other TO hr.items",
        "ALTER TABLE items RENAME TO hr.items"}) {
    EXPECT_THAT(tenant_->Query(text), IsError(1142)) << text;
  }
  RunAll({"GRANT CREATE VIEW ON hr.totals TO tenant"});
  EXPECT_EQ(tenant_->Query("RENAME TABLE items TO hr.items"), "OK");
}

TEST_F(PrivilegeTest, UnusedPartOfAViewListsNoHiddenColumn) {
  for (const char* query :
       {"WITH c AS (SELECT * FROM hr.salaries) SELECT 1",
        "SELECT 1 FROM items WINDOW w AS (ORDER BY (SELECT * FROM hr.salaries))",
        "WITH c AS (SELECT * FROM hr.missing) SELECT 1"}) {
    EXPECT_THAT(tenant_->Query(fmt::format("CREATE OR REPLACE VIEW v AS {}", query)), IsError(1142))
        << query;
  }
}

TEST_F(PrivilegeTest, ViewRevealsNothingOfAHiddenInnerView) {
  RunAll({"CREATE VIEW hr.masked AS SELECT MD5(hidden_amount) AS token FROM hr.salaries",
          "CREATE VIEW tokens AS SELECT token FROM hr.masked"});
  EXPECT_THAT(tenant_->Query("EXPLAIN SELECT * FROM tokens"), IsError(1345));
  EXPECT_THAT(Query("EXPLAIN SELECT * FROM tokens"), HasSubstr("salaries"));
  RunAll({"ALTER TABLE hr.salaries DROP hidden_amount"});
  // As in MySQL, the error has no cause for any account.
  const std::string expected_error =
      "ERROR 1356: View 'shop.tokens' references invalid table(s) or column(s) or function(s) or "
      "definer/invoker of view lack rights to use them";
  EXPECT_EQ(tenant_->Query("SELECT * FROM tokens"), expected_error);
  EXPECT_EQ(Query("SELECT * FROM tokens"), expected_error);
}

TEST_F(PrivilegeTest, ErrorsOfAViewNameNoObjectUnderIt) {
  RunAll({"CREATE USER author", "GRANT SELECT ON hr.* TO author",
          "CREATE DEFINER = author VIEW amounts AS SELECT hidden_amount AS n FROM hr.salaries",
          "CREATE DEFINER = author VIEW hr.hidden_view AS SELECT id FROM hr.salaries",
          "CREATE VIEW ids AS SELECT id FROM hr.hidden_view"});
  const auto expect_error = [&](const char* text, int number) {
    EXPECT_THAT(tenant_->Query(text),
                AllOf(IsError(number), Not(HasSubstr("hidden")), Not(HasSubstr("salaries"))));
  };
  expect_error("LOCK TABLES amounts READ", 1142);
  expect_error("SELECT n, COUNT(*) FROM amounts", 1140);
  RunAll({"REVOKE SELECT ON hr.* FROM author"});
  expect_error("SELECT * FROM ids", 1356);
  RunAll({"DROP USER author"});
  expect_error("SELECT * FROM ids", 1449);
  EXPECT_THAT(Query("SELECT * FROM ids"), HasSubstr("hidden_view"));
}

TEST_F(PrivilegeTest, LocksAndTemporaryTablesShowNoOtherTable) {
  RunAll({"GRANT CREATE TEMPORARY TABLES, LOCK TABLES ON hr.* TO tenant"});
  EXPECT_THAT(tenant_->Query("SHOW CREATE TABLE hr.salaries"), IsError(1146));
  EXPECT_EQ(tenant_->Query("SHOW TABLES FROM hr"), "");
  for (const char* text :
       {"USE hr", "CREATE TEMPORARY TABLE own (id INT)", "ALTER TABLE own COMMENT 'text'",
        "INSERT INTO own VALUES (1)", "CREATE TEMPORARY TABLE copy SELECT * FROM own",
        "TRUNCATE own", "DROP TEMPORARY TABLE IF EXISTS own, missing"}) {
    EXPECT_THAT(tenant_->Query(text), StartsWith("OK")) << text;
  }
  EXPECT_EQ(tenant_->Query("SELECT id FROM copy"), "1");
  EXPECT_THAT(tenant_->Query("SHOW COLUMNS FROM copy"), StartsWith("id,int"));
  EXPECT_THAT(tenant_->Query("SHOW CREATE TABLE copy"), HasSubstr("`id` int"));
}

TEST_F(PrivilegeTest, ForeignKeyErrorsRevealNothingOfAHiddenTable) {
  RunAll({"CREATE TABLE teams (site INT, id INT, PRIMARY KEY (site, id))",
          "INSERT INTO teams VALUES (1, 1), (2, 2)",
          "CREATE TABLE hr.members (id INT PRIMARY KEY, site INT, team INT, name VARCHAR(20), "
          "UNIQUE KEY (site, name), FOREIGN KEY (site, team) REFERENCES shop.teams (site, id) "
          "ON UPDATE CASCADE)",
          "INSERT INTO hr.members VALUES (1, 1, 1, 'secret'), (2, 2, 2, 'secret')"});
  const std::string update = "UPDATE teams SET site = 2 WHERE id = 1";
  EXPECT_THAT(Query(update), HasSubstr("secret"));
  EXPECT_THAT(tenant_->Query(update), AllOf(IsError(1062), Not(HasSubstr("secret"))));
  EXPECT_THAT(tenant_->Query("DELETE FROM teams"), AllOf(IsError(1451), Not(HasSubstr("members"))));
  EXPECT_EQ(tenant_->Query("DELETE IGNORE FROM teams"), "OK");
  EXPECT_THAT(tenant_->Query("SHOW WARNINGS"), AllOf(HasSubstr("1451"), Not(HasSubstr("members"))));
  EXPECT_THAT(tenant_->Query("UPDATE teams SET site = 2, id = 2 WHERE id = 1"), IsError(1062));
  EXPECT_THAT(tenant_->Query("INSERT INTO teams VALUES (1, 1)"), HasSubstr("'1-1'"));
}

}  // namespace
}  // namespace twinleaf::aggregator
