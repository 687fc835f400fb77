// Compares random queries with and without materialized views, between random writes.
// `--gtest_random_seed` selects other inputs.

#include <absl/strings/str_replace.h>

#include <algorithm>
#include <chrono>

#include "tests/simulation/aggregator/random_text.h"
#include "tests/simulation/aggregator/server_fixture.h"

namespace twinleaf::aggregator {
namespace {

const Grammar kViewGrammar = {
    {"digit", "0|1|2|3|4|5|6|7|8|9"},
    {"id", "{digit}{digit}"},
    {"g", "0|1|2|3|NULL"},
    {"e", "'z'|'a'|'m'|''|NULL"},
    {"s", "'a'|'b'|'c'|NULL"},
    {"x", "1.5|-2.25|99999999999999999999999999999999999999.99|0|NULL"},
    {"u", "0|7|18446744073709551615|NULL"},
    {"f", "1.5|-3|NULL"},
    {"dt",
     "'2026-01-01'|'2026-01-01 23:59:59.999'|'2026-01-02 05:00'|'2026-01-02 05:30'|'2026-00-00'|"
     "'2027-03-01'|0|NULL"},
    {"d", "'2026-01-31'|'2026-02-01'|'2026-02-00'|'2026-02-10'|0|NULL"},
    {"insert", "REPLACE t VALUES ({id}, {g}, {e}, {s}, {x}, {u}, {f}, {dt}, {d})"},
    {"write",
     "{insert}|{insert}|DELETE FROM t WHERE id = {id}|UPDATE t SET g = g + 1 WHERE id = {id}"},
    {"view",
     "GROUP BY g, e|GROUP BY s, g|GROUP BY DATE(dt), g|GROUP BY DATE_FORMAT(dt, '%Y-%m-%d %H:00')|"
     "GROUP BY DATE_FORMAT(d, '%Y-%m')|GROUP BY YEAR(dt)|"
     "WHERE g > 1 AND s IN ('a', 'b') GROUP BY e"},
    {"measure",
     "COUNT(*)|COUNT(x)|SUM(x)|AVG(x)|SUM(u)|AVG(u)|MIN(e)|MAX(e)|MIN(s)|MAX(x)|MIN(f)|MAX(dt)|"
     "MIN(u)|SUM(x / 7)|AVG(g / 3)|SUM(g > 1)|SUM(dt)"},
    {"aggregates", "{measure}, {measure}|{measure}|{measure}|{measure}, COUNT(DISTINCT g)"},
    {"relation", "<|<=|>|>="},
    {"moment",
     "'2026-01-02'|'2026-01-01'|'2026-01-01 23:59:59.999'|'2026-01-02 05:00'|'2026-02-01'|"
     "'2026-01-31'|'2027-01-01'"},
    {"condition",
     "TRUE|g = 1|g > 1 AND s IN ('a', 'b')|g > 0 AND s IN ('a', 'b')|e = 'a'|e > 1 AND g = 2|"
     "g IS NULL|s >= 'b'|s = 'A' AND g <> 2|g IN (1, 2) AND e < 'n'|DATE(dt) = '2026-01-02'|"
     "YEAR(dt) < 2027"},
    {"where", "{condition}|{condition}|{condition}|dt {relation} {moment}|d {relation} {moment}"},
    {"key", "g|e|s|g % 2|DATE(dt)|YEAR(dt)"},
    {"grouping", "GROUP BY 1|GROUP BY 1|GROUP BY 1 WITH ROLLUP"},
    {"join", "JOIN|LEFT JOIN"},
    {"query",
     "SELECT {aggregates} FROM t WHERE {where}|"
     "SELECT {key}, {aggregates} FROM t WHERE {where} {grouping}|"
     "SELECT n, {aggregates} FROM t {join} r ON r.id = g WHERE {where} {grouping}"},
};

using MaterializedViewRandomTest = ServerFixture;

TEST_F(MaterializedViewRandomTest, QueriesAgreeWithTheTable) {
  constexpr int kQueryCount = 300;
  std::mt19937 random(GTEST_FLAG_GET(random_seed));
  const auto execute = [&](std::string_view text) {
    const std::string statement = GenerateText(kViewGrammar, text, random);
    ASSERT_THAT(Query(statement), ::testing::StartsWith("OK")) << statement;
  };
  const auto query_sorted_rows = [&](const std::string& query) {
    std::vector<std::string> rows = absl::StrSplit(Query(query), ';');
    EXPECT_TRUE(client_->rows().has_value()) << query;
    std::ranges::sort(rows);
    return rows;
  };
  execute("SET sql_mode = ''");
  execute(
      "CREATE TABLE t (id INT PRIMARY KEY, g INT, e ENUM('z', 'a', 'm'), s VARCHAR(5), "
      "x DECIMAL(40, 2), u BIGINT UNSIGNED, f DOUBLE, dt DATETIME(3), d DATE)");
  execute("CREATE REFERENCE TABLE r (id INT, n INT)");
  execute("INSERT r VALUES (0, 1), (1, 1), (1, 2), (3, NULL)");
  for (int i = 0; i < 100; ++i) execute("{insert}");
  const std::string measures = absl::StrReplaceAll(kViewGrammar.at("measure"), {{"|", ","}});
  const std::vector<std::string> views = absl::StrSplit(kViewGrammar.at("view"), '|');
  for (int index = 0; const std::string& clauses : views) {
    execute(fmt::format("CREATE MATERIALIZED VIEW v{} AS SELECT {} FROM t {}", index++, measures,
                        clauses));
  }
  int view_query_count = 0;
  for (int i = 0; i < kQueryCount; ++i) {
    execute("{write}");
    if (i % 60 == 0) simulator_.RunFor(std::chrono::seconds(5));  // Merges the logs.
    const std::string query = GenerateText(kViewGrammar, "{query}", random);
    ASSERT_EQ(query_sorted_rows(query),
              query_sorted_rows(absl::StrReplaceAll(query, {{"FROM t", "FROM t USE INDEX ()"}})))
        << query;
    view_query_count += Query("EXPLAIN " + query).find("ViewScan") != std::string::npos ? 1 : 0;
  }
  EXPECT_GT(view_query_count, kQueryCount / 5);
}

}  // namespace
}  // namespace twinleaf::aggregator
