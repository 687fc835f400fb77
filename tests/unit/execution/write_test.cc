#include <fmt/format.h>
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <array>
#include <random>

#include "tests/unit/execution/test_database.h"

namespace twinleaf::execution {
namespace {

using catalog::ReferentialAction;

// The layouts take different paths: on the leaf, through global indexes, and to every copy.
enum class Layout : uint8_t { kLocal, kGlobalUniqueKey, kGlobalPrimaryKey, kReference };

TableBuilder MakeTable(std::string name, Layout layout) {
  TableBuilder builder(std::move(name));
  builder.AddColumn("id").AddColumn("u").AddColumn("v");
  if (layout == Layout::kReference) builder.SetReference();
  if (layout == Layout::kGlobalPrimaryKey) builder.SetShardKey({"v"});
  builder.SetPrimaryKey({"id"});
  builder.AddUniqueIndex(layout == Layout::kLocal ? Names{"u", "id"} : Names{"u"});
  builder.AddIndex({"v"}, layout == Layout::kGlobalUniqueKey);
  return builder;
}

class WriteTest : public testing::TestWithParam<Layout> {
 protected:
  void SetUp() override {
    database_.PutTable(MakeTable("t", GetParam()).AddCheck("v < 100"));
    ASSERT_EQ(Execute("INSERT INTO t VALUES (1, 10, 0), (2, 20, 0), (3, NULL, 1), (4, NULL, 2)"),
              "ok 4");
  }
  void TearDown() override { database_.ExpectConsistentIndexes(); }

  std::string Execute(std::string_view sql) { return session_.Run(sql); }
  std::string SelectAll() { return Execute("SELECT * FROM t ORDER BY id"); }

  TestDatabase database_;
  TestSession session_{&database_};
};

TEST_P(WriteTest, FailedInsertLeavesNothing) {
  const std::string rows = SelectAll();
  EXPECT_EQ(Execute("INSERT INTO t VALUES (5, 50, 5), (2, 60, 6)"), "error 1062");
  EXPECT_EQ(session_.error_message(), "Duplicate entry '2' for key 't.PRIMARY'");
  EXPECT_EQ(Execute("INSERT INTO t VALUES (5, 50, 5), (5, 60, 6)"), "error 1062");
  EXPECT_EQ(Execute("INSERT INTO t VALUES (5, 50, 5), (6, 60, 100)"), "error 3819");
  EXPECT_EQ(Execute("INSERT INTO t VALUES (5, 50, 5), (NULL, 60, 6)"), "error 1048");
  EXPECT_EQ(Execute("INSERT INTO t VALUES (5, 50, 5), (6, 'x', 6)"), "error 1366");
  EXPECT_EQ(SelectAll(), rows);
}

TEST_P(WriteTest, IgnoreTurnsViolationsIntoWarnings) {
  EXPECT_EQ(Execute("INSERT IGNORE INTO t VALUES (1, 11, 7), (5, 50, 5), (5, 51, 6), (6, 60, 100)"),
            "ok 1");
  EXPECT_EQ(session_.GetWarningCount(), 3);
  EXPECT_EQ(Execute("UPDATE IGNORE t SET id = id + 1 WHERE id >= 4 ORDER BY id"), "ok 1");
  EXPECT_EQ(SelectAll(), "1,10,0;2,20,0;3,NULL,1;4,NULL,2;6,50,5");
}

TEST_P(WriteTest, UpsertCountsRowsAsMysqlDoes) {
  const std::string_view upsert = "INSERT INTO t VALUES {} ON DUPLICATE KEY UPDATE u = VALUES(u)";
  EXPECT_EQ(Execute(fmt::format(fmt::runtime(upsert), "(1, 11, 9), (5, 50, 5), (5, 51, 9)")),
            "ok 5");
  EXPECT_EQ(Execute(fmt::format(fmt::runtime(upsert), "(1, 11, 9)")), "ok 0");
  session_.context().count_found_rows = true;
  EXPECT_EQ(Execute(fmt::format(fmt::runtime(upsert), "(1, 11, 9)")), "ok 1");
  EXPECT_EQ(SelectAll(), "1,11,0;2,20,0;3,NULL,1;4,NULL,2;5,51,5");
}

TEST_P(WriteTest, ReplaceDeletesEveryConflictingRow) {
  const bool is_u_unique = GetParam() != Layout::kLocal;
  EXPECT_EQ(Execute("REPLACE INTO t VALUES (1, 20, 7)"), is_u_unique ? "ok 3" : "ok 2");
  EXPECT_EQ(Execute("SELECT id, v FROM t WHERE u = 20 ORDER BY id"),
            is_u_unique ? "1,7" : "1,7;2,0");
}

TEST_P(WriteTest, UpdateChangesEachRowOnce) {
  EXPECT_EQ(Execute("UPDATE t SET v = v + 1, u = u + v WHERE v >= 0"), "ok 4");
  EXPECT_EQ(Execute("UPDATE t SET id = id + 1 ORDER BY id"), "error 1062");
  EXPECT_EQ(Execute("UPDATE t SET id = id + 1 ORDER BY id DESC"), "ok 4");
  EXPECT_EQ(SelectAll(), "2,11,1;3,21,1;4,NULL,2;5,NULL,3");
  EXPECT_EQ(Execute("UPDATE t SET v = 1"), "ok 2");
  EXPECT_EQ(session_.result().matched_rows, 4);
}

TEST_P(WriteTest, LimitAppliesToTheWholeTable) {
  EXPECT_EQ(Execute("UPDATE t SET u = NULL, v = 9 LIMIT 3"), "ok 3");
  EXPECT_EQ(Execute("DELETE FROM t ORDER BY id DESC LIMIT 2"), "ok 2");
  EXPECT_EQ(Execute("SELECT id FROM t ORDER BY id"), "1;2");
}

TEST_P(WriteTest, InsertSelectDoesNotSeeItsOwnRows) {
  EXPECT_EQ(Execute("INSERT INTO t SELECT id + 4, NULL, v FROM t"), "ok 4");
  EXPECT_EQ(Execute("INSERT INTO t SELECT s.id, NULL, s.v FROM t s WHERE s.id = 4 "
                    "ON DUPLICATE KEY UPDATE u = s.v + 70"),
            "ok 2");
  EXPECT_EQ(Execute("SELECT COUNT(*), MAX(u) FROM t"), "8,72");
}

TEST_P(WriteTest, JoinWritesEachRowOnce) {
  EXPECT_EQ(Execute("UPDATE t a JOIN t b ON b.v = 0 SET a.u = a.u + 1 WHERE a.id = 1"), "ok 1");
  EXPECT_EQ(Execute("UPDATE t a JOIN t b ON b.id = 1 SET a.u = b.u - 4, a.v = 8 WHERE a.id = 2"),
            "ok 1");
  EXPECT_EQ(Execute("DELETE b FROM t a LEFT JOIN t b ON b.id = a.v + 3"), "ok 2");
  EXPECT_EQ(SelectAll(), "1,11,0;2,7,8");
}

TEST_P(WriteTest, FailedStatementKeepsItsTransaction) {
  session_.session().BeginTransaction(access::Isolation::kReadCommitted);
  EXPECT_EQ(Execute("DELETE FROM t WHERE id > 2"), "ok 2");
  EXPECT_EQ(Execute("INSERT INTO t VALUES (3, 30, 3), (1, 40, 4)"), "error 1062");
  ASSERT_TRUE(session_.Commit().ok());
  EXPECT_EQ(SelectAll(), "1,10,0;2,20,0");
}

INSTANTIATE_TEST_SUITE_P(Layouts, WriteTest,
                         testing::Values(Layout::kLocal, Layout::kGlobalUniqueKey,
                                         Layout::kGlobalPrimaryKey, Layout::kReference));

TEST(WriteCallsTest, SinglePartitionWritesMakeOneCall) {
  TestDatabase database;
  database.PutTable(MakeTable("t", Layout::kLocal));
  TestSession session(&database);
  for (const std::string_view sql :
       {"INSERT INTO t VALUES (1, 1, 1)", "UPDATE t SET v = v + 1 WHERE id = 1",
        "INSERT INTO t VALUES (1, 1, 1) ON DUPLICATE KEY UPDATE v = v + 1",
        "REPLACE INTO t VALUES (1, 2, 3)", "DELETE FROM t WHERE id = 1"}) {
    const uint64_t target_count = database.client().target_count();
    EXPECT_TRUE(session.Run(sql).starts_with("ok")) << sql;
    EXPECT_EQ(database.client().target_count(), target_count + 1) << sql;
  }
}

TEST(WriteCallsTest, UpsertThroughGlobalIndexBatchesItsLookups) {
  TestDatabase database;
  database.PutTable(MakeTable("t", Layout::kGlobalUniqueKey));
  TestSession session(&database);
  for (const int first_id : {0, 1000}) {
    std::string rows;
    for (int i = 0; i < 200; ++i) rows += fmt::format("({}, {}, 0), ", first_id + i, i);
    const uint64_t call_count = database.client().call_count();
    EXPECT_EQ(session.Run(fmt::format(
                  "INSERT INTO t VALUES {} (-1, 0, 0) ON DUPLICATE KEY UPDATE v = v + 1", rows)),
              first_id == 0 ? "ok 202" : "ok 402");
    EXPECT_LE(database.client().call_count(), call_count + 5);
  }
  EXPECT_EQ(session.Run("SELECT COUNT(*), SUM(v) FROM t"), "200,202");
  database.ExpectConsistentIndexes();
}

TEST(DuplicateOrderTest, UpsertPrefersThePrimaryKey) {
  TestDatabase database;
  TableBuilder builder = MakeTable("t", Layout::kGlobalPrimaryKey);
  std::swap(builder.table().indexes[1], builder.table().indexes[2]);
  database.PutTable(builder);
  TestSession session(&database);
  ASSERT_EQ(session.Run("INSERT INTO t VALUES (1, 10, 0), (2, 20, 0)"), "ok 2");
  EXPECT_EQ(session.Run("INSERT INTO t VALUES (1, 20, 5) ON DUPLICATE KEY UPDATE v = 7"), "ok 2");
  EXPECT_EQ(session.Run("SELECT id FROM t WHERE v = 7"), "1");
}

TEST(RowMoveTest, LockingScanAndMoveExcludeEachOther) {
  TestDatabase database;
  database.PutTable(MakeTable("t", Layout::kGlobalPrimaryKey));
  TestSession mover(&database);
  TestSession scanner(&database);
  ASSERT_EQ(mover.Run("INSERT INTO t VALUES (1, 1, 1)"), "ok 1");
  scanner.session().BeginTransaction(access::Isolation::kReadCommitted);
  ASSERT_EQ(scanner.Run("SELECT id FROM t WHERE u + 0 = 2 FOR UPDATE"), "");
  EXPECT_EQ(mover.Run("UPDATE t SET u = 2 WHERE id = 1"), "error 1205");
  EXPECT_EQ(mover.Run("UPDATE t SET v = 2 WHERE id = 1"), "error 1205");
}

std::string MakeRandomStatement(std::mt19937& random) {
  const auto pick = [&](auto... choices) {
    return std::array<std::string, sizeof...(choices)>{choices...}[random() % sizeof...(choices)];
  };
  const auto make_number = [&] { return std::to_string(random() % 12); };
  const auto make_value = [&] { return random() % 5 == 0 ? "NULL" : make_number(); };
  const std::string table = pick("p", "p", "c", "g");
  const std::string column = pick("id", "u", "v");
  std::string rows;
  for (size_t count = 1 + random() % 3; count > 0; --count) {
    rows += "(" + make_number();
    rows += ", " + make_value();
    rows += ", " + make_value() + (count > 1 ? "), " : ")");
  }
  std::string condition = pick("id", "u", "v");
  condition += pick(" = ", " = ", " > ");
  condition += make_number();
  const std::string ignore = pick("", "IGNORE");
  switch (random() % 8) {
    case 0:
      return fmt::format("DELETE {} FROM {} WHERE {} ORDER BY id", ignore, table, condition);
    case 1:
    case 2:
      return fmt::format("UPDATE {0} {1} SET {2} = ({2} + {3}) % 12 WHERE {4} ORDER BY id", ignore,
                         table, column, make_number(), condition);
    case 3:
      return fmt::format("REPLACE INTO {} VALUES {}", table, rows);
    case 4:
      return fmt::format("INSERT {} INTO {} VALUES {} ON DUPLICATE KEY UPDATE {} = VALUES(v)",
                         ignore, table, rows, column);
    default:
      return fmt::format("INSERT {} INTO {} VALUES {}", ignore, table, rows);
  }
}

// The same statements must give the same rows in every layout, with no dangling reference.
TEST(RandomWriteTest, LayoutsAgreeAndKeepConstraints) {
  constexpr std::array kLayouts = {Layout::kGlobalUniqueKey, Layout::kGlobalPrimaryKey,
                                   Layout::kReference};
  constexpr std::array kActions = {ReferentialAction::kCascade, ReferentialAction::kSetNull,
                                   ReferentialAction::kRestrict};
  for (uint32_t seed = 0; seed < 18; ++seed) {
    std::mt19937 random(seed);
    std::array<TestDatabase, 2> databases = {TestDatabase(1), TestDatabase(5)};
    for (TestDatabase& database : databases) {
      database.PutTable(MakeTable("p", kLayouts[random() % 3]));
      database.PutTable(MakeTable("c", kLayouts[random() % 3])
                            .AddForeignKey({"v"}, "p", {"id"}, kActions[seed % 3]));
      database.PutTable(MakeTable("g", kLayouts[random() % 3])
                            .AddForeignKey({"u"}, "c", {"u"}, kActions[seed / 3 % 3]));
    }
    TestSession expected(&databases.front());
    TestSession actual(&databases.back());
    for (int step = 0; step < 200; ++step) {
      const std::string sql = MakeRandomStatement(random);
      SCOPED_TRACE(fmt::format("seed {}, step {}: {}", seed, step, sql));
      const std::string result = expected.Run(sql);
      if (result.starts_with("ok")) {
        ASSERT_EQ(actual.Run(sql), result);
      } else {
        // Partitions work in parallel, so any one of several violations can be reported.
        ASSERT_TRUE(actual.Run(sql).starts_with("error")) << result;
        ASSERT_THAT(result, testing::AnyOf("error 1048", "error 1062", "error 1451", "error 1452"));
      }
      constexpr std::string_view kAllRows =
          "SELECT 1, p.* FROM p UNION ALL SELECT 2, c.* FROM c UNION ALL SELECT 3, g.* FROM g "
          "ORDER BY 1, 2";
      ASSERT_EQ(actual.Run(kAllRows), expected.Run(kAllRows));
      ASSERT_EQ(
          actual.Run("SELECT c.id FROM c LEFT JOIN p ON p.id = c.v WHERE c.v >= 0 AND p.id IS "
                     "NULL UNION SELECT g.id FROM g LEFT JOIN c ON c.u = g.u WHERE g.u >= 0 "
                     "AND c.id IS NULL"),
          "");
      ASSERT_NO_FATAL_FAILURE(databases.back().ExpectConsistentIndexes());
    }
  }
}

}  // namespace
}  // namespace twinleaf::execution
