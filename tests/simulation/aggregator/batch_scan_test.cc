// Compares batch scans with row-at-a-time scans on random data and queries: the rows and their
// order, the errors and the warnings. `--gtest_random_seed` selects other inputs.

#include <absl/strings/str_join.h>

#include <random>
#include <string>
#include <vector>

#include "execution/batch/scan_batch.h"
#include "tests/simulation/aggregator/random_text.h"
#include "tests/simulation/aggregator/server_fixture.h"

namespace twinleaf::aggregator {
namespace {

const Grammar kGrammar = {
    {"row", "{g},{n},{u},{d},{f},{s},{e},{dt},{date},{ts},{time},{j},{counter}"},
    {"g", "0|1|2|3|4|7|63|64|NULL"},
    {"n", "0|1|-1|5|127|128|-129|70000|-2147483649|1099511627776|{g}|{g}"},
    {"u", "0|1|255|256|4294967296|NULL"},
    {"d", "0|1.5|-2.25|0.01|5|199.99|-70000.5|NULL"},
    {"f", "0|-0e0|1.5|-3|0.1|5|1e10|NULL"},
    {"s",
     "''|'a'|'A'|'a '|'b'|'5'|'paid'|'paie'|'shipped'|'abcd1efgh'|'abcd2efgh'|'abcdefgh1jklmnop'|"
     "'abcdefgh2jklmnop'|'a text of more than 22 bytes'|REPEAT('x', 130)|NULL"},
    {"e", "'z'|'a'|'m'|NULL"},
    {"dt", "'2026-01-01'|'2026-01-01 23:59:59.999'|'2026-01-02 05:00'|'2027-03-01 05:30'|NULL"},
    {"date", "'2026-01-01'|'2026-01-02'|'1999-12-31'|NULL"},
    {"ts", "'2026-01-01 00:30'|'2026-01-02 05:00'|NULL"},
    {"time", "'-01:00'|'00:00'|'12:30:01'|NULL"},
    {"j", "'1'|'1.0'|'[2]'|NULL"},
    {"counter", "0|10|1000"},
    // Values that no vector holds, that overflow, or that functions warn about.
    {"outlier",
     "n = 9223372036854775807|n = -9223372036854775808|u = 18446744073709551615|f = 1e308|"
     "d = 9999999999999999999999999999.99|d = 92233720368547758.07|s = REPEAT('y', 70000)|"
     "e = 'invalid'|dt = '2026-00-00 10:00'|dt = '0000-00-00 10:00'|date = 0|ts = 0"},
    {"change", "counter = counter + 3|g = {g}|s = {s}, d = {d}|added = {d}, label = {s}"},
    {"column", "g|g|n|u|d|f|counter|added|id"},
    {"literal", "0|1|2|5|-1|64|1.5|0.010|2e0|NULL|9223372036854775807"},
    {"operand", "{column}|{column}|{column}|{literal}|{number}"},
    {"number",
     "{column}|{column}|{column}|{column}|({operand} + {operand})|({operand} - {operand})|"
     "({operand} * {operand})|({operand} % {operand})|({operand} DIV {operand})|"
     "({operand} / {operand})|IF({test}, {operand}, {operand})|COALESCE({operand}, {operand})|"
     "CASE WHEN {test} THEN {operand} WHEN {test} THEN {operand} END|ABS({operand})|LENGTH(s)|"
     "YEAR(dt)|WEEK(dt)|HOUR(dt)|CAST({operand} AS DECIMAL(12, 1))"},
    {"relation", "=|<>|<|<=|>|>=|<=>"},
    {"moment", "dt|date|ts|{dt}|{date}|DATE(dt)"},
    {"test",
     "{number} {relation} {operand}|{column} {relation} {literal}|{moment} {relation} {moment}|"
     "{column} BETWEEN {literal} AND {operand}|{column} IN ({literal}, {literal}, {operand})|"
     "{column} IN (1, 2, 3, 4, 5, 6, 7, 64)|s {relation} {s}|e {relation} {e}|s LIKE 'a%'|"
     "label = s|{value} IS NULL|{column} IS TRUE|{column}|time {relation} {time}|s > 1|"
     "dt BETWEEN {dt} AND {moment}"},
    {"condition",
     "{test}|{test}|{test}|({condition} AND {test})|({condition} OR {test})|NOT ({condition})"},
    {"value",
     "{number}|{number}|g|s|label|e|dt|date|ts|time|j|DATE(dt)|DATE_FORMAT(dt, '%Y-%m')|"
     "DATE_FORMAT(dt, '%d %H')|CONCAT(DATE(dt), dt)|UPPER(s)|IF({test}, s, e)|({test})|"
     "CONCAT({number})|COALESCE(dt, date)"},
    {"aggregate",
     "COUNT(*)|COUNT({value})|SUM({number})|SUM({number})|AVG({number})|MIN({value})|MAX({value})|"
     "SUM({test})|BIT_XOR({column})|VAR_POP({column})|COUNT(DISTINCT {value})|ANY_VALUE({value})|"
     "GROUP_CONCAT(g)|JSON_LENGTH(JSON_ARRAYAGG({column}))"},
    {"where",
     "TRUE|{condition}|{condition}|id > 20 AND {condition}|g < 5 AND {condition}|"
     "{test} AND g IN (SELECT k FROM kinds WHERE weight > 0)|"
     "NOT EXISTS (SELECT 1 FROM kinds WHERE k = g)"},
    {"join",
     "JOIN kinds ON k = g|LEFT JOIN kinds ON k = g|LEFT JOIN kinds ON k = g AND weight < {operand}|"
     "JOIN kinds ON name = s|JOIN kinds ON weight = d|JOIN kinds ON k = n % 5 AND name <> s"},
    {"query",
     "SELECT id, {value} FROM t WHERE {where}|SELECT id FROM t WHERE {where} LIMIT 40|"
     "SELECT {aggregate}, {aggregate} FROM t WHERE {where}|"
     "SELECT {value}, {aggregate}, {aggregate} FROM t WHERE {where} GROUP BY 1|"
     "SELECT {value}, {value}, {value}, {aggregate}, id FROM t WHERE {where} GROUP BY 1, 2, 3|"
     "SELECT g, e, {aggregate} FROM t WHERE {where} GROUP BY 1, 2 WITH ROLLUP|"
     "SELECT DISTINCT {value}, {value} FROM t WHERE {where}|"
     "SELECT {value}, id FROM t WHERE {where} ORDER BY 1 LIMIT 5|"
     "SELECT {value}, id FROM t WHERE {where} ORDER BY 1 DESC, id DESC LIMIT 5|"
     "SELECT name, SUM(weight * {column}), {aggregate} FROM t {join} WHERE {where} GROUP BY 1|"
     "SELECT weight + d, id FROM t {join} WHERE weight > 1 OR {test} ORDER BY 1, 2 LIMIT 5|"
     "SELECT g, COUNT(*), MAX(id) FROM t WHERE g > 0 GROUP BY 1|"
     "SELECT k, (SELECT {aggregate} FROM t WHERE n > k AND s <> name) FROM kinds"},
};

class BatchScanTest : public ServerFixture {
 protected:
  static constexpr int kRowCount = 600;

  void SetUp() override {
    ServerFixture::SetUp();
    Execute("SET sql_mode = ''");
    Execute(
        "CREATE TABLE t (shard INT, id INT, g INT, n BIGINT, u BIGINT UNSIGNED, d DECIMAL(30, 2), "
        "f DOUBLE, s MEDIUMTEXT, e ENUM('z', 'a', 'm', ''), dt DATETIME(3), date DATE, "
        "ts TIMESTAMP NULL, time TIME, j JSON, counter INT NOT NULL, PRIMARY KEY (shard, id), "
        "KEY (g), SHARD KEY (shard))");
    Execute("CREATE REFERENCE TABLE kinds (k INT PRIMARY KEY, name CHAR(9), weight DECIMAL(5, 2))");
    Execute(
        "INSERT INTO kinds VALUES (0, 'a', 1.5), (1, 'paid', 1.5), (3, 'b', NULL), (64, NULL, 0)");
    InsertRows(0, kRowCount / 2, "{row}");
    Execute("ALTER TABLE t ADD added DECIMAL(8, 2) DEFAULT 2.5, ADD label VARCHAR(200)");
    InsertRows(kRowCount / 2, kRowCount, "{row},{d},{s}");
  }

  void TearDown() override {
    execution::SetBatchThresholdsForTesting({});
    execution::SetSpillThresholdForTesting(SIZE_MAX);
  }

  void Execute(const std::string& statement) {
    ASSERT_THAT(Query(statement), ::testing::StartsWith("OK")) << statement;
  }

  std::string ExpandRules(std::string_view text) { return GenerateText(kGrammar, text, random_); }

  void InsertRows(int first_id, int end_id, std::string_view values) {
    std::vector<std::string> rows;
    for (int id = first_id; id < end_id; ++id)
      rows.push_back(fmt::format("({}, {}, {})", id % 2, id, ExpandRules(values)));
    Execute("INSERT INTO t VALUES " + absl::StrJoin(rows, ","));
  }

  std::string MakeUpdate(std::string_view assignments) {
    const size_t id = random_() % kRowCount;
    return fmt::format("UPDATE t SET {} WHERE shard = {} AND id = {}", ExpandRules(assignments),
                       id % 2, id);
  }

  std::string QueryWithWarnings(const std::string& query, execution::BatchThresholds thresholds) {
    execution::SetBatchThresholdsForTesting(thresholds);
    const std::string result = Query(query);
    const std::string warnings = Query("SHOW WARNINGS");
    return fmt::format("{}\n{}\n{}", result, warnings, Query("SELECT @@warning_count"));
  }

  void CompareRandomQueries(int query_count) {
    int error_count = 0;
    for (int i = 0; i < query_count; ++i) {
      const std::string query = ExpandRules("{query}");
      const std::string expected = QueryWithWarnings(query, {.min_scanned_row_count = UINT64_MAX});
      ASSERT_EQ(QueryWithWarnings(query, {random_() % 100, 1 + random_() % 4}), expected) << query;
      error_count += expected.starts_with("ERROR") ? 1 : 0;
    }
    EXPECT_LT(error_count, query_count / 2);
  }

  std::mt19937 random_{static_cast<unsigned>(GTEST_FLAG_GET(random_seed))};
};

TEST_F(BatchScanTest, AgreesWithRowScans) {
  CompareRandomQueries(250);
  for (int i = 0; i < 15; ++i) Execute(MakeUpdate("{outlier}"));
  CompareRandomQueries(150);
  execution::SetSpillThresholdForTesting(1000);
  for (const char* query :
       {"SELECT n, s, COUNT(*), SUM(d) FROM t WHERE s > 'b' GROUP BY 1, 2 ORDER BY 1, 2",
        "SELECT DISTINCT n, g FROM t ORDER BY 1, 2"}) {
    EXPECT_EQ(QueryWithWarnings(query, {0, 1}), QueryWithWarnings(query, {UINT64_MAX}));
  }
}

TEST_F(BatchScanTest, AgreesWithRowScansOfAnOldSnapshotAndOwnWrites) {
  Execute("START TRANSACTION WITH CONSISTENT SNAPSHOT");
  const std::string totals = "SELECT SUM(counter), SUM(g), SUM(added), COUNT(*) FROM t";
  const std::string expected = QueryWithWarnings(totals, {UINT64_MAX});
  const auto writer = ConnectAs(1, "root");
  for (int i = 0; i < 40; ++i)
    ASSERT_THAT(writer->Query(MakeUpdate("{change}")), ::testing::StartsWith("OK"));
  EXPECT_EQ(QueryWithWarnings(totals, {0, 1}), expected);
  for (int i = 0; i < 40; ++i) Execute(MakeUpdate("{change}"));
  Execute("DELETE FROM t WHERE id % 50 = 7");
  InsertRows(kRowCount, kRowCount + 20, "{row},{d},{s}");
  CompareRandomQueries(100);
}

}  // namespace
}  // namespace twinleaf::aggregator
