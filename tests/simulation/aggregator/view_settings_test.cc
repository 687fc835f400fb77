// A view keeps the settings of the session that has created it.

#include "tests/simulation/aggregator/server_fixture.h"

namespace twinleaf::aggregator {
namespace {

using ViewSettingsTest = ServerFixture;

TEST_F(ViewSettingsTest, LiteralsHaveTheCollationOfTheCreator) {
  ASSERT_EQ(Query("CREATE VIEW folded AS SELECT 'a' = 'A' AS x"), "OK");
  ASSERT_EQ(Query("SET NAMES utf8mb4 COLLATE utf8mb4_bin"), "OK");
  ASSERT_EQ(Query("CREATE VIEW exact AS SELECT 'a' = 'A' AS y"), "OK");
  EXPECT_EQ(Query("SELECT * FROM folded, exact"), "1,0");
  EXPECT_EQ(ConnectAs(1, "root")->Query("SELECT * FROM folded, exact"), "1,0");
  EXPECT_THAT(Query("SHOW CREATE VIEW exact"), testing::EndsWith("utf8mb4_bin"));
  EXPECT_EQ(
      Query("SELECT collation_connection FROM information_schema.views WHERE table_name = 'exact'"),
      "utf8mb4_bin");
}

TEST_F(ViewSettingsTest, CanBeCreatedOverTheStubViewOfADump) {
  for (const char* expression :
       {"details->>'$.a'", "TIMESTAMP(day, starts)", "ADDTIME(created, '01:00:00')",
        "TIMEDIFF(TIMESTAMP'2020-01-02 00:00:00', created)"}) {
    SCOPED_TRACE(expression);
    ASSERT_EQ(
        Query(
            "CREATE OR REPLACE VIEW v AS SELECT 1 AS details, 1 AS day, 1 AS starts, 1 AS created"),
        "OK");
    ASSERT_EQ(
        Query(fmt::format("CREATE OR REPLACE VIEW report AS SELECT {} AS x FROM v", expression)),
        "OK");
    ASSERT_EQ(Query("CREATE OR REPLACE VIEW summary AS SELECT x FROM report"), "OK");
    ASSERT_EQ(
        Query("ALTER VIEW v AS SELECT JSON_OBJECT('a', 2) AS details, DATE'2020-01-01' AS day, "
              "TIME'10:00' AS starts, TIMESTAMP'2020-01-01 09:00:00' AS created"),
        "OK");
    EXPECT_EQ(Query("SELECT x FROM summary"), Query(fmt::format("SELECT {} FROM v", expression)));
  }
}

TEST_F(ViewSettingsTest, ItsDefinitionNamesTheDatabaseOfItsTables) {
  ASSERT_EQ(Query("CREATE DATABASE reports"), "OK 1");
  ASSERT_EQ(Query("CREATE VIEW reports.v AS WITH c AS (SELECT id FROM items) SELECT * FROM c"),
            "OK");
  EXPECT_THAT(Query("SHOW CREATE VIEW reports.v"),
              testing::ContainsRegex("from `shop`.`items`.*from `c`"));
}

TEST_F(ViewSettingsTest, ItsDefinitionOmitsTheCurrentDatabaseIfThatKeepsItsMeaning) {
  ASSERT_EQ(Query("CREATE VIEW v AS SELECT shop.items.id FROM shop.items"), "OK");
  EXPECT_THAT(Query("SHOW CREATE VIEW v"), testing::Not(testing::HasSubstr("shop")));
  for (const char* keyword : {"", "RECURSIVE"}) {
    ASSERT_EQ(Query(fmt::format(
                  "ALTER VIEW v AS WITH {} items AS (SELECT 1 AS id) SELECT id FROM shop.items",
                  keyword)),
              "OK");
    EXPECT_THAT(Query("SHOW CREATE VIEW v"), testing::HasSubstr("`shop`.`items`"));
  }
}

}  // namespace
}  // namespace twinleaf::aggregator
