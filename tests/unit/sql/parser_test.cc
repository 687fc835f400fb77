#include "sql/parser.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "base/errors.h"
#include "sql/formatter.h"
#include "sql/lexer.h"

namespace twinleaf::sql {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using Pairs = std::vector<std::pair<std::string, std::string>>;

QueryPointer ParseSelect(const std::string& text, Dialect dialect = {}) {
  const StatusOr<Statement> statement = ParseStatement(text, {dialect});
  EXPECT_TRUE(statement.ok()) << text << ": " << statement.status();
  return statement.ok() ? std::get<SelectStatement>(statement->node).query
                        : *ParseQuery("SELECT 0");
}

std::string Canonicalize(const std::string& expression, Dialect dialect = {}) {
  return FormatExpression(
      *std::get<Select>(ParseSelect("SELECT " + expression, dialect)->body).items[0].expression);
}

int GetErrorNumber(const std::string& text) {
  const Status status = ParseStatement(text).status();
  return status.ok() ? 0 : GetErrorCode(status).number;
}

std::string Repeat(std::string_view text, size_t count) {
  std::string result;
  while (count-- > 0) result += text;
  return result;
}

TEST(ParserTest, ExpressionsHaveMysqlPrecedenceAndSpecialForms) {
  for (const auto& [text, expected] : Pairs{
           {"1 + 2 * 3 - 4", "((1 + (2 * 3)) - 4)"},
           {"1 | 2 & 3 << 4 + 5 ^ 6", "(1 | (2 & (3 << (4 + (5 ^ 6)))))"},
           {"NOT 1 = 2 AND 3 AND 4 XOR 5 OR 6", "((((not (1 = 2)) and 3 and 4) xor 5) or 6)"},
           {"!1 = 2", "((not 1) = 2)"},
           {"1 = 2 IN (3) IS NOT NULL", "(not ((1 = (2 in (3))) is null))"},
           {"1 NOT BETWEEN 2 AND 3 AND 4", "((not (1 between 2 and 3)) and 4)"},
           {"- + - 1--1", "(-(-(1)) - -(1))"},
           {"a + INTERVAL 1 + 2 DAY", "date_add(`a`,interval (1 + 2) day)"},
           {"TIMESTAMPADD(HOUR, 1, a)", "date_add(`a`,interval 1 hour)"},
           {"INTERVAL(1, 2)", "interval(1,2)"},
           {"TRIM(LEADING 'x' FROM a)", "ltrim(`a`,'x')"},
           {"POSITION('x' IN a)", "locate('x',`a`)"},
           {"a->>'$.b'", "json_unquote(json_extract(`a`,'$.b'))"},
           {"CONVERT(a, UNSIGNED INT)", "cast(`a` as unsigned)"},
           {"((SELECT 1) + 2)", "((select 1 AS `1`) + 2)"},
           {"d.t.select", "`d`.`t`.`select`"},
           {"t.1e3 + 1x + .5e1", "((`t`.`1e3` + `1x`) + .5e1)"},
           {R"('a''b' "c\n\%")", R"('a''bc\n\\%')"},
           {"b'100000001' + 0xA", "(X'0101' + X'0a')"},
           {"1 /*!50000 + 2 */ /*!99999 + 3 */ /* + 4 */ # + 5\n -- + 6", "(1 + 2)"},
       }) {
    EXPECT_EQ(Canonicalize(text), expected);
    EXPECT_EQ(Canonicalize(expected), expected);
  }
}

TEST(ParserTest, SqlModeChangesTokens) {
  EXPECT_EQ(Canonicalize(R"("a")", {.ansi_quotes = true}), "`a`");
  EXPECT_EQ(Canonicalize(R"('a\')", {.no_backslash_escapes = true}), R"('a\\')");
  EXPECT_EQ(Canonicalize("1 + 2 || 3", {.pipes_as_concat = true}), "(1 + concat(2,3))");
  EXPECT_EQ(Canonicalize("1 + 2 || 3"), "((1 + 2) or 3)");
}

TEST(ParserTest, QueriesNestAsInMysql) {
  for (const auto& [text, expected] : Pairs{
           {"SELECT * FROM a, b JOIN c USING (x)",
            "select * from (`a` join (`b` join `c` using (`x`)))"},
           {"SELECT * FROM a LEFT JOIN b JOIN c ON 1 ON 2",
            "select * from (`a` left join (`b` join `c` on(1)) on(2))"},
           {"SELECT * UNION SELECT * INTERSECT SELECT * LIMIT 1, 2",
            "(select *) union ((select *) intersect (select *)) limit 2 offset 1"},
           {"(SELECT * LIMIT 5) ORDER BY 1 DESC", "(select * limit 5) order by 1 desc"},
           {"((SELECT * FROM t)) FOR UPDATE OF t SKIP LOCKED",
            "select * from `t` for update of `t` skip locked"},
       }) {
    EXPECT_EQ(FormatQuery(*ParseSelect(text)), expected);
    EXPECT_EQ(FormatQuery(*ParseSelect(expected)), expected);
  }
}

TEST(ParserTest, ColumnsAreNamedAfterTheirText) {
  const QueryPointer query = ParseSelect("SELECT t.A, 1  +  2, 'text', null, count(*) c, 3 'd'");
  std::vector<std::string> names;
  for (const SelectItem& item : std::get<Select>(query->body).items) names.push_back(item.name);
  EXPECT_THAT(names, ElementsAre("A", "1  +  2", "text", "NULL", "c", "d"));
}

TEST(ParserTest, SplitsStatements) {
  std::string_view text = "SELECT ';'; /* ; */ COMMIT;; -- end";
  EXPECT_EQ(GetErrorNumber(std::string(text)), errors::kSyntax.number);
  EXPECT_TRUE(std::holds_alternative<SelectStatement>(ParseNextStatement(&text)->node));
  EXPECT_TRUE(std::holds_alternative<TransactionStatement>(ParseNextStatement(&text)->node));
  EXPECT_EQ(text, "");
  EXPECT_TRUE(std::holds_alternative<EmptyStatement>(ParseStatement("-- comment")->node));
  EXPECT_EQ(GetErrorNumber(" "), 1065);
}

TEST(ParserTest, SyntaxErrorsQuoteTheirPosition) {
  EXPECT_THAT(std::string(GetMessage(ParseStatement("SELECT 1\nFROM WHERE x").status())),
              HasSubstr("near 'WHERE x' at line 2"));
  for (const char* text :
       {"SELECT $$", "SELECT 'open", "SELECT 1 /* open", "SELECT /*! 1", "SELECT ?", "SELECT X'1'",
        "SELECT (1", "SELECT 1)", "SELECT * FROM a LEFT JOIN b", "SELECT 1 LIMIT 1.5",
        "SELECT CAST(1 AS INT)", "CREATE TABLE t (a VARCHAR)"}) {
    EXPECT_EQ(GetErrorNumber(text), errors::kSyntax.number) << text;
  }
}

TEST(ParserTest, NamesUnsupportedFeatures) {
  for (const auto& [text, feature] : Pairs{
           {"CREATE TRIGGER x BEFORE INSERT ON t FOR EACH ROW DO 1", "CREATE TRIGGER"},
           {"CREATE TABLE t (a INT) PARTITION BY HASH (a + 1)",
            "PARTITION BY other than HASH of a column or KEY"},
           {"CREATE TABLE t (a TEXT, FULLTEXT (a) WITH PARSER ngram)", "WITH PARSER"},
           {"CREATE TABLE t (a INT) ENGINE = BLACKHOLE", "blackhole"},
           {"SELECT 1 INTO OUTFILE 'x'", "OUTFILE"},
           {"XA START 'x'", "XA"},
       }) {
    const Status status = ParseStatement(text).status();
    EXPECT_TRUE(HasErrorCode(status, errors::kUnsupported)) << text;
    EXPECT_THAT(std::string(GetMessage(status)), HasSubstr(feature));
  }
}

TEST(ParserTest, RefusesDeepNesting) {
  constexpr size_t kDepth = 50'000;
  for (const std::string& text :
       {"SELECT " + Repeat("(", kDepth) + "1" + Repeat(")", kDepth),
        "SELECT 1" + Repeat("+1", kDepth), "SELECT " + Repeat("- ", kDepth) + "1",
        "SELECT " + Repeat("NOT ", kDepth) + "1", "SELECT " + Repeat("CASE WHEN ", kDepth),
        "SELECT 1" + Repeat(" IS NULL", kDepth), "SELECT 'a'" + Repeat(" COLLATE x", kDepth),
        "SELECT 1" + Repeat(" UNION SELECT 1 UNION ALL SELECT 1", kDepth),
        Repeat("SELECT (", 100) + "SELECT 1" + Repeat(")", 100),
        "WITH c AS (SELECT 1)" + Repeat(", c AS (SELECT * FROM c)", kDepth) + " SELECT 1"}) {
    EXPECT_EQ(GetErrorNumber(text), errors::kNestingTooDeep.number) << text.substr(0, 60);
  }
  EXPECT_EQ(GetErrorNumber("SELECT 1 FROM t" + Repeat(", t", kMaxJoinedTables)), 1116);
  EXPECT_EQ(GetErrorNumber("SELECT 1" + Repeat(",1", kMaxTokenCount / 2)), 3170);
}

TEST(ParserTest, AcceptsLongFlatLists) {
  constexpr size_t kLength = 20'000;
  EXPECT_EQ(GetErrorNumber("SELECT 1" + Repeat(" OR a = 1 AND b", kLength)), 0);
  EXPECT_EQ(GetErrorNumber("SELECT 1" + Repeat(" UNION ALL SELECT 1", kLength)), 0);
  EXPECT_EQ(GetErrorNumber("INSERT t VALUES (1)" + Repeat(", (1)", kLength)), 0);
}

}  // namespace
}  // namespace twinleaf::sql
