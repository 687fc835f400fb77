// A view keeps the settings of the session that has created it.

#include "tests/unit/aggregator/server_fixture.h"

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
}

TEST_F(ViewSettingsTest, ItsDefinitionNamesTheDatabaseOfItsTables) {
  ASSERT_EQ(Query("CREATE DATABASE reports"), "OK 1");
  ASSERT_EQ(Query("CREATE VIEW reports.v AS WITH c AS (SELECT id FROM items) SELECT * FROM c"),
            "OK");
  EXPECT_THAT(Query("SHOW CREATE VIEW reports.v"),
              testing::ContainsRegex("from `shop`.`items`.*from `c`"));
}

}  // namespace
}  // namespace twinleaf::aggregator
