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

class CreatedTextTest : public ServerFixture {
 protected:
  void CreateTokens() {
    ASSERT_EQ(Query("SET NAMES utf8mb4 COLLATE utf8mb4_bin"), "OK");
    ASSERT_EQ(Query("CREATE TABLE visits (id INT PRIMARY KEY, token VARBINARY(3))"), "OK");
    ASSERT_THAT(
        Query("INSERT INTO visits VALUES (1, FROM_BASE64('abcd')), (2, FROM_BASE64('ABCD')), "
              "(3, FROM_BASE64('ABCD')), (4, FROM_BASE64('Zzzz'))"),
        testing::StartsWith("OK"));
  }
};

TEST_F(CreatedTextTest, MaterializedViewHasTheCollationOfTheConnection) {
  CreateTokens();
  const std::pair<std::string_view, bool> queries[] = {
      {"TO_BASE64(token) AS x, COUNT(*) AS n FROM visits {} GROUP BY x", true},
      {"LEFT(TO_BASE64(token), 2) AS x, COUNT(MD5(id)) AS n FROM visits {} GROUP BY x", true},
      {"COUNT(*) AS x FROM visits {} WHERE TO_BASE64(token) = 'ABCD'", true},
      {"COUNT(*) AS x FROM visits {} WHERE TO_BASE64(token) = UPPER(TO_BASE64(token))", false},
      {"MAX(TO_BASE64(token)) AS x FROM visits {}", false}};
  for (const auto& [text, reads_view] : queries) {
    SCOPED_TRACE(text);
    const std::string definition = fmt::format(fmt::runtime(text), "");
    ASSERT_EQ(Query("CREATE MATERIALIZED VIEW v AS SELECT " + definition), "OK");
    const std::string expected =
        Query("SELECT " + fmt::format(fmt::runtime(text), "USE INDEX ()") + " ORDER BY x");
    EXPECT_EQ(Query("SELECT * FROM v ORDER BY x"), expected);
    EXPECT_EQ(Query("SELECT " + definition + " ORDER BY x"), expected);
    EXPECT_EQ(Query("EXPLAIN SELECT * FROM v").find("ViewScan") != std::string::npos, reads_view);
    ASSERT_EQ(Query("DROP MATERIALIZED VIEW v"), "OK");
  }
}

TEST_F(CreatedTextTest, SearchWithAnUncomparedArgumentKeepsTheCollationOfTheConnection) {
  CreateTokens();
  ASSERT_EQ(Query("ALTER TABLE visits ADD letter CHAR(1) DEFAULT 'B'"), "OK");
  for (const std::string_view search :
       {"LOCATE('B', TO_BASE64(token))", "LOCATE(letter, TO_BASE64(token))",
        "INSTR(TO_BASE64(token), letter)", "FIELD(TO_BASE64(token), 'ABCD')",
        "TO_BASE64(token) LIKE UPPER(TO_BASE64(token)) ESCAPE '!'",
        "REGEXP_LIKE(TO_BASE64(token), UPPER(TO_BASE64(token)), 'm')"}) {
    SCOPED_TRACE(search);
    const std::string count = fmt::format("SELECT COUNT(*) FROM visits WHERE ({}) = 0", search);
    ASSERT_EQ(Query(count), "2");
    ASSERT_EQ(Query(fmt::format("CREATE MATERIALIZED VIEW v AS SELECT {} AS x, COUNT(*) AS n "
                                "FROM visits GROUP BY x",
                                search)),
              "OK");
    EXPECT_EQ(Query(count), "2");
    EXPECT_EQ(Query("SELECT n FROM v WHERE x = 0"), "2");
    ASSERT_EQ(Query("DROP MATERIALIZED VIEW v"), "OK");
    ASSERT_EQ(Query(fmt::format("ALTER TABLE visits ADD KEY search (({}))", search)), "OK");
    EXPECT_EQ(Query(count), "2");
    ASSERT_EQ(Query("ALTER TABLE visits DROP KEY search"), "OK");
  }
}

TEST_F(CreatedTextTest, IndexServesOnlyComparisonsInItsCollation) {
  CreateTokens();
  ASSERT_EQ(
      Query("ALTER TABLE visits ADD KEY is_equal ((TO_BASE64(token) = 'ABCD')), ADD KEY digest "
            "((CRC32(MD5(token))))"),
      "OK");
  constexpr std::string_view kSearch =
      "SELECT COUNT(*) FROM visits WHERE (TO_BASE64(token) = 'ABCD') = 1";
  EXPECT_EQ(Query(kSearch), "2");
  EXPECT_THAT(Query("EXPLAIN SELECT id FROM visits WHERE CRC32(MD5(token)) = 7"),
              testing::HasSubstr("index=digest"));
  ASSERT_EQ(Query("SET NAMES utf8mb4 COLLATE utf8mb4_0900_ai_ci"), "OK");
  EXPECT_EQ(Query(kSearch), "3");
  EXPECT_THAT(Query(fmt::format("EXPLAIN {}", kSearch)), testing::HasSubstr("index=is_equal"));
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
