// Compares random queries on a table with indexes, indexes on expressions and materialized views
// with those on a plain copy, in several time zones and SQL modes. `--gtest_random_seed` selects
// other inputs.

#include <absl/strings/str_replace.h>

#include <algorithm>
#include <random>
#include <string>
#include <vector>

#include "tests/simulation/aggregator/random_text.h"
#include "tests/simulation/aggregator/server_fixture.h"

namespace twinleaf::aggregator {
namespace {

const Grammar kPlanGrammar = {
    {"row", "{n}, {u}, {members}, {e}, {s}, {price}, {price}, {dt}, {ts}, {iso}"},
    {"n", "0|1|2|-3|63|64|100|NULL"},
    {"u", "0|7|9223372036854775807|9223372036854775808|18446744073709551615|NULL"},
    {"members", "''|'x'|'y'|'x,y'"},
    {"e", "'z'|'a'|'m'"},
    {"s", "'a'|'A'|'ab'|'abc'|'abc  '|'abcde'|'5'|NULL"},
    {"price", "0|1.25|1.5|0.1|-7.77|NULL"},
    {"dt", "{ts}|{ts}|'2026-00-00'|'0000-00-00'"},
    {"ts", "'2026-01-01 00:00'|'2026-01-01 23:30'|'2026-01-02 02:00'|'2026-01-03 12:00'|NULL"},
    {"iso", "'2026-01-01T22:00:00+00:00'|'2026-01-02T02:00:00+03:00'|'2026-01-02'|'0000-00-00'"},
    {"settings", "SET time_zone = {zone}, sql_mode = {mode}"},
    {"zone", "'+00:00'|'+05:00'|'+14:00'|'-13:00'"},
    {"mode", "''|'NO_ZERO_DATE,NO_ZERO_IN_DATE'"},
    {"relation", "=|<>|<|<=|>|>=|<=>"},
    {"number", "n * 2|n + 1|f * 2|d * 2|u"},
    {"number_operand", "{n}|{price}|{u}|3|0.2|2.5e0|126|127|200|'2'|'2.50'|n"},
    {"date", "DATE(dt)|DATE(ts)|DATE(iso)|dt + INTERVAL 1 DAY|dt"},
    {"date_operand",
     "'2026-01-01'|'2026-01-02'|'2026-01-02 23:30'|DATE'2026-01-02'|20260102|99999999"},
    {"test",
     "{number} {relation} {number_operand}|{number} IN ({number_operand}, {number_operand})|"
     "{number} BETWEEN {number_operand} AND {number_operand}|{number} LIKE {pattern}|"
     "{date} {relation} {date_operand}|{date} BETWEEN {date_operand} AND {date_operand}|"
     "dt BETWEEN {dt} AND '2026-01-03'|{date} LIKE {pattern}|{number} IS NULL|{date} IS NULL|"
     "LOWER(s) {relation} {s}|LOWER(s) {relation} {n}|LOWER(s) LIKE {pattern}|"
     "LEFT(s, 2) {relation} {s}|members = {members}|e {relation} {e}|token = {n}"},
    {"pattern", "'a%'|'%e'|'abc'|'%.50'|'3.00'|'%:00'|'2%'"},
    {"where", "{test}|{test}|{test} AND {test}|{test} OR {test}"},
    {"column", "u|u|e|members|dt|ts"},
    {"direction", "ASC|DESC"},
    {"offset", "0|9|30"},
    {"key", "DATE(ts)|DATE(iso)|DATE(dt)|members|e"},
    {"aggregate", "COUNT(*)|MIN(u)|MAX(u)|SUM(ts)"},
    {"query",
     "SELECT id FROM $table WHERE {where}|SELECT id FROM $table WHERE {where}|"
     "SELECT id FROM $table WHERE {where} FOR UPDATE|"
     "SELECT id FROM $table WHERE {where} ORDER BY {number}, id LIMIT 3|"
     "SELECT id FROM $table ORDER BY {date} DESC, id LIMIT 5|"
     "SELECT {column} FROM $table WHERE {test} ORDER BY 1 {direction} LIMIT 3|"
     "SELECT {column} FROM $table ORDER BY 1 {direction} LIMIT {offset}, 4|"
     "SELECT {key}, {aggregate} FROM $table GROUP BY 1|"
     "SELECT {aggregate} FROM $table WHERE {test}"},
};

using PlanIndependenceTest = ServerFixture;

TEST_F(PlanIndependenceTest, IndexesAndViewsChangeNoResult) {
  constexpr int kRowCount = 80;
  constexpr int kQueryCount = 1000;
  std::mt19937 random(GTEST_FLAG_GET(random_seed));
  const auto execute = [&](const std::string& text) {
    const std::string statement = GenerateText(kPlanGrammar, text, random);
    ASSERT_THAT(Query(statement), ::testing::StartsWith("OK")) << statement;
  };
  const auto query_sorted_rows = [&](const std::string& query, const char* table) {
    std::vector<std::string> rows =
        absl::StrSplit(Query(absl::StrReplaceAll(query, {{"$table", table}})), ';');
    std::ranges::sort(rows);
    return rows;
  };
  const std::string columns =
      "id INT, token INT, n INT, u BIGINT UNSIGNED, members SET('x', 'y'), e ENUM('z', 'a', 'm'), "
      "s VARCHAR(10), f DOUBLE(8, 2), d DECIMAL(6, 2), dt DATETIME, ts TIMESTAMP, iso VARCHAR(30)";
  execute("SET sql_mode = '', time_zone = '+00:00'");
  execute("CREATE TABLE plain (" + columns + ")");
  execute("CREATE TABLE optimized (" + columns +
          ", twice TINYINT AS (n * 2) NOT NULL, folded VARCHAR(3) AS (LOWER(s)), "
          "gross DECIMAL(12, 4) AS (d * 2), due DATETIME(6) AS (dt + INTERVAL 1 DAY), "
          "PRIMARY KEY (id, members), UNIQUE KEY (token), KEY (u), KEY (e), KEY (twice), "
          "KEY (folded), KEY (gross), KEY (due), KEY ((n + 1)), KEY ((f * 2)), KEY ((DATE(dt))), "
          "KEY ((DATE(ts))), KEY ((DATE(iso))), KEY ((LEFT(s, 2))), FOREIGN KEY (id) REFERENCES "
          "items (id))");
  int view_count = 0;
  for (const char* keys : {"DATE(ts)", "DATE(iso)", "DATE(dt), dt", "members, e"}) {
    execute(fmt::format(
        "CREATE MATERIALIZED VIEW v{} AS SELECT MIN(u) AS low FROM optimized GROUP BY {}",
        ++view_count, keys));
  }
  execute("CREATE MATERIALIZED VIEW total AS SELECT SUM(ts) AS n FROM optimized GROUP BY e");
  for (int id = 0; id < kRowCount; ++id) {
    execute(fmt::format("INSERT INTO items (id) VALUES ({})", id));
    execute(fmt::format("INSERT INTO plain VALUES ({0}, {0}, {{row}})", id));
    execute("SET time_zone = {zone}");
    execute(fmt::format(
        "INSERT IGNORE INTO optimized (id, token, n, u, members, e, s, f, d, dt, ts, iso) "
        "SELECT * FROM plain WHERE id = {}",
        id));
  }
  for (int i = 0; i < kQueryCount; ++i) {
    const std::string settings = GenerateText(kPlanGrammar, "{settings}", random);
    execute(settings);
    const std::string query = GenerateText(kPlanGrammar, "{query}", random);
    const std::vector<std::string> expected = query_sorted_rows(query, "plain");
    if (!client_->rows().has_value()) continue;  // For example, a date literal is invalid.
    EXPECT_EQ(query_sorted_rows(query, "optimized"), expected) << settings << "; " << query;
  }
}

}  // namespace
}  // namespace twinleaf::aggregator
