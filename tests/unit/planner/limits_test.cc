// Tests that large and deeply nested statements run, or are refused, on a fiber's stack.

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "tests/support/simulated_aggregator/simulated_aggregators.h"

namespace twinleaf::planner {
namespace {

using ::testing::StartsWith;

// Joins `pattern`, formatted with each number below `count` and its successor.
std::string Repeat(std::string_view pattern, int count, std::string_view separator) {
  std::string text;
  for (int i = 0; i < count; ++i) {
    text += (i == 0 ? "" : separator);
    text += fmt::format(fmt::runtime(pattern), i, i + 1);
  }
  return text;
}

// Substitutes `text` into `pattern` `count` times.
std::string Nest(std::string_view pattern, int count, std::string text) {
  for (int i = 0; i < count; ++i) text = fmt::format(fmt::runtime(pattern), text);
  return text;
}

class LimitsTest : public ::testing::Test {
 protected:
  void SetUp() override {
    ASSERT_EQ(client_->LogIn("root", "password"), "OK");
    for (const char* statement :
         {"CREATE DATABASE shop", "USE shop", "CREATE TABLE t (a INT PRIMARY KEY, b INT)",
          "INSERT INTO t VALUES (1, 1), (2, 2)"}) {
      ASSERT_THAT(Query(statement), StartsWith("OK"));
    }
  }

  std::string Query(const std::string& text) { return client_->Query(text); }

  aggregator::SimulatedAggregators cluster_{1, 4};
  std::unique_ptr<aggregator::TestClient> client_ = cluster_.Connect(0);
};

TEST_F(LimitsTest, RunsLongLists) {
  const std::string count = "SELECT COUNT(*) FROM t WHERE ";
  EXPECT_EQ(Query(count + "a IN (" + Repeat("{0}", 20'000, ",") + ")"), "2");
  EXPECT_EQ(Query(count + Repeat("a = {0}", 20'000, " OR ")), "2");
  EXPECT_EQ(Query(count + Repeat("a = {0}", 20'000, " AND ")), "0");
  EXPECT_EQ(Query(count + "(a, b) IN (" + Repeat("({0}, {0})", 10'000, ",") + ")"), "2");
}

TEST_F(LimitsTest, JoinsSixtyOneTables) {
  EXPECT_EQ(Query("SELECT COUNT(*) FROM " + Repeat("t t{0}", 61, ",") + " WHERE " +
                  Repeat("t{0}.b = t{1}.a", 60, " AND ")),
            "2");
}

TEST_F(LimitsTest, NestingDoesNotMultiplyWork) {
  for (const char* pattern :
       {"SELECT a FROM t WHERE b IN ({})", "SELECT a FROM t WHERE b + 9 NOT IN ({})",
        "SELECT DISTINCT t.a FROM t JOIN ({}) x ON x.a = t.b"}) {
    EXPECT_EQ(Query("SELECT COUNT(*) FROM (" + Nest(pattern, 25, "SELECT a FROM t") + ") y"), "2");
  }
}

TEST_F(LimitsTest, RefusesExponentialExpansion) {
  EXPECT_THAT(Query("WITH c0 AS (SELECT 1 a), " +
                    Repeat("c{1} AS (SELECT a FROM c{0} UNION SELECT a FROM c{0})", 25, ",") +
                    " SELECT * FROM c25"),
              StartsWith("ERROR 3170"));
  EXPECT_THAT(Query("SELECT " + Nest("({} IN (SELECT b FROM t))", 30, "b") + " FROM t"),
              StartsWith("ERROR 3170"));
  EXPECT_THAT(Query("SELECT " + Nest("(({}), a) < (1, 2)", 40, "a") + " FROM t"),
              StartsWith("ERROR 3170"));
  EXPECT_THAT(Query(Repeat("SELECT a FROM t WHERE a = {0}", 5000, " UNION ALL ")),
              StartsWith("ERROR 3170"));
}

TEST_F(LimitsTest, RunsOuterJoinsThatAreNestedUpToTheLimit) {
  ASSERT_EQ(Query("CREATE VIEW v0 AS SELECT a FROM t"), "OK");
  const std::string joins = Repeat("RIGHT JOIN t t{1} ON t{1}.b = t{0}.a", 54, " ");
  for (int number = 1; number <= 5; ++number) {
    ASSERT_EQ(Query(fmt::format("CREATE VIEW v{} AS SELECT t54.a FROM v{} t0 {}", number,
                                number - 1, joins)),
              "OK");
  }
  EXPECT_EQ(Query("SELECT COUNT(*) FROM v5"), "2");
}

TEST_F(LimitsTest, RefusesDeeplyNestedViews) {
  ASSERT_EQ(Query("CREATE VIEW v0 AS SELECT a FROM t"), "OK");
  const auto create_view = [&](int number) {
    return Query(
        fmt::format("CREATE VIEW v{} AS SELECT {} a", number,
                    Nest("ABS({})", 130, fmt::format("(SELECT MAX(a) FROM v{})", number - 1))));
  };
  ASSERT_EQ(create_view(1), "OK");
  ASSERT_EQ(create_view(2), "OK");
  EXPECT_EQ(Query("SELECT * FROM v2"), "2");
  EXPECT_THAT(create_view(3), StartsWith("ERROR 1436"));
}

}  // namespace
}  // namespace twinleaf::planner
