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

TEST_F(PrivilegeTest, ProcessListHidesTheSourcePassword) {
  RunAll({"GRANT PROCESS ON *.* TO tenant"});
  // The statement waits for the other aggregator.
  aggregators_.cluster().GetAggregator(1).LosePower();
  client_->SendQuery("CHANGE REPLICATION SOURCE TO SOURCE_HOST = 'h', SOURCE_PASSWORD = 'secret'");
  simulator_.RunFor(std::chrono::milliseconds(10));
  EXPECT_THAT(tenant_->Query("SHOW FULL PROCESSLIST"),
              AllOf(HasSubstr("CHANGE REPLICATION SOURCE"), Not(HasSubstr("secret"))));
}

}  // namespace
}  // namespace twinleaf::aggregator
