#include "tests/unit/aggregator/server_fixture.h"

namespace twinleaf::aggregator {
namespace {

using ::testing::HasSubstr;
using AccountTest = ServerFixture;

TEST_F(AccountTest, ConnectionOfADroppedAccountDoesNotBecomeANewOne) {
  const auto create_account = [&] {
    ASSERT_EQ(Query("CREATE USER clerk IDENTIFIED BY 'password'"), "OK");
    ASSERT_EQ(Query("GRANT SELECT ON items TO clerk"), "OK");
  };
  create_account();
  const auto former = ConnectAs(0, "clerk");
  Query("DROP USER clerk");
  create_account();
  const auto current = ConnectAs(0, "clerk");
  const std::string id = current->Query("SELECT CONNECTION_ID()");
  EXPECT_THAT(former->Query("SELECT id FROM items"), IsError(1142));
  EXPECT_THAT(former->Query("SET PASSWORD = 'other'"), IsError(1227));
  EXPECT_EQ(former->Query("SELECT id FROM information_schema.processlist WHERE id = " + id), "");
  EXPECT_THAT(former->Query("KILL " + id), IsError(1095));
  EXPECT_EQ(current->Query("SELECT id FROM items"), "");
}

TEST_F(AccountTest, ViewNeedsThePrivilegesOfItsCreator) {
  for (const char* text :
       {"CREATE DATABASE reports", "INSERT INTO items VALUES (1, 'a')",
        "CREATE USER analyst IDENTIFIED BY 'password'", "GRANT ALL ON reports.* TO analyst",
        "GRANT SELECT ON items TO analyst"}) {
    ASSERT_THAT(Query(text), ::testing::StartsWith("OK")) << text;
  }
  const auto analyst = ConnectAs(0, "analyst");
  ASSERT_EQ(analyst->Query("CREATE VIEW reports.ids AS SELECT id FROM items"), "OK");
  ASSERT_EQ(Query("CREATE VIEW nested AS SELECT id FROM reports.ids"), "OK");
  EXPECT_EQ(analyst->Query("SELECT * FROM reports.ids"), "1");
  EXPECT_EQ(Query("SELECT definer FROM information_schema.views WHERE table_name = 'ids'"),
            "analyst@%");
  Query("REVOKE SELECT ON items FROM analyst");
  EXPECT_THAT(analyst->Query("SELECT * FROM reports.ids"), IsError(1356));
  EXPECT_THAT(analyst->Query("CREATE TABLE reports.copy AS SELECT * FROM reports.ids"),
              IsError(1356));
  EXPECT_THAT(Query("SELECT * FROM nested"), IsError(1356));
  Query("DROP USER analyst");
  EXPECT_THAT(Query("SELECT * FROM nested"), IsError(1449));
  ASSERT_EQ(Query("ALTER VIEW reports.ids AS SELECT id FROM items"), "OK");
  EXPECT_EQ(Query("SELECT * FROM nested"), "1");
}

TEST_F(AccountTest, OnlyAnAccountWithSuperChoosesTheDefiner) {
  Query("CREATE USER migration IDENTIFIED BY 'password'");
  Query("GRANT ALL ON shop.* TO migration");
  const auto migration = ConnectAs(0, "migration");
  ASSERT_EQ(migration->Query("CREATE DEFINER = root VIEW own AS SELECT id FROM items"), "OK");
  Query("GRANT SUPER ON *.* TO migration");
  ASSERT_EQ(migration->Query("CREATE DEFINER = root VIEW shared AS SELECT id FROM items"), "OK");
  Query("DROP USER migration");
  EXPECT_THAT(Query("SELECT * FROM own"), IsError(1449));
  EXPECT_EQ(Query("SELECT * FROM shared"), "");
}

TEST_F(AccountTest, ChecksPrivilegesBeforeItRevealsAnything) {
  for (const char* text :
       {"CREATE DATABASE reports", "INSERT INTO items VALUES (1, 'secret'), (2, 'secret')",
        "CREATE TABLE cards (id INT, number INT)",
        "CREATE VIEW numbers AS SELECT number FROM cards",
        "CREATE USER clerk IDENTIFIED BY 'password'", "GRANT ALL ON reports.* TO clerk",
        "GRANT INDEX ON items TO clerk"}) {
    ASSERT_THAT(Query(text), ::testing::StartsWith("OK")) << text;
  }
  ASSERT_THAT(Query("ALTER TABLE items ADD UNIQUE (name)"), IsError(1062));
  const auto clerk = ConnectAs(0, "clerk");
  for (const char* text : {"ALTER TABLE items DROP PRIMARY KEY",
                           "ALTER TABLE items ADD PRIMARY KEY (id)", "LOCK TABLES numbers READ",
                           "CREATE VIEW reports.pairs AS SELECT 1 FROM (SELECT * FROM cards a JOIN "
                           "cards b USING (id)) c"}) {
    EXPECT_THAT(clerk->Query(text), IsError(1142)) << text;
  }
  EXPECT_EQ(clerk->Query("CREATE INDEX by_name ON items (name)"), "OK");
  EXPECT_THAT(clerk->Query("SHOW SCHEMA JOBS"), ::testing::Not(HasSubstr("secret")));
  EXPECT_THAT(Query("SHOW SCHEMA JOBS"), HasSubstr("secret"));
}

TEST_F(AccountTest, RefusesNamesThatNoObjectOrAccountCanHave) {
  Query("CREATE USER clerk");
  EXPECT_THAT(Query("GRANT SELECT ON shop.`*` TO clerk"), IsError(1235));
  EXPECT_THAT(Query("GRANT SELECT ON shop." + std::string(65, 'a') + " TO clerk"), IsError(1059));
  EXPECT_THAT(Query("CREATE USER 'jos\xe9'"), IsError(1300));
}

TEST_F(AccountTest, RequireNoneEndsTheNeedForTls) {
  ASSERT_EQ(Query("CREATE USER clerk IDENTIFIED BY 'password' REQUIRE SSL"), "OK");
  EXPECT_THAT(Connect(0)->LogIn("clerk", "wrong"), IsError(1045));
  EXPECT_THAT(Connect(0)->LogIn("clerk", "password"), IsError(3159));
  ASSERT_EQ(Query("ALTER USER clerk REQUIRE NONE"), "OK");
  EXPECT_EQ(Connect(0)->LogIn("clerk", "password"), "OK");
}

TEST_F(AccountTest, KeepsAnAdministratorWhoCanLogInWithoutACertificate) {
  EXPECT_THAT(Query("ALTER USER root REQUIRE SSL"), IsError(1396));
  EXPECT_EQ(Connect(0)->LogIn("root", "password"), "OK");
}

}  // namespace
}  // namespace twinleaf::aggregator
