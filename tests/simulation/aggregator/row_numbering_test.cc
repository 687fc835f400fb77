// ALTER TABLE replaces NULL and 0 in a column that becomes AUTO_INCREMENT.

#include <random>

#include "tests/simulation/aggregator/server_fixture.h"
#include "tests/simulation/harness/stored_entries.h"

namespace twinleaf::aggregator {
namespace {

class RowNumberingTest : public ServerFixture {
 protected:
  // Returns the error of the change, or else the ids.
  std::string AlterTable(std::string_view type, std::string_view rows, std::string_view clauses) {
    Query("DROP TABLE IF EXISTS t");
    EXPECT_EQ(Query(fmt::format("CREATE TABLE t (id {})", type)), "OK");
    Query(fmt::format("INSERT INTO t VALUES {}", rows));
    const std::string answer =
        Query(fmt::format("ALTER TABLE t MODIFY id INT AUTO_INCREMENT {}", clauses));
    return answer == "OK" ? Query("SELECT id FROM t ORDER BY id") : answer;
  }

  void TearDown() override {
    simulation::SimulatedCluster& cluster = aggregators_.cluster();
    const auto catalog = *catalog::Catalog::Decode(cluster.GetMap().state().catalog());
    EXPECT_EQ(cluster.RunClient(cluster.GetAggregator(0),
                                [&](access::DataClient& client) {
                                  return simulation::CheckStoredEntries(client, *catalog);
                                }),
              OkStatus());
  }
};

TEST_F(RowNumberingTest, APrimaryKeyGetsTheValuesOfMysql) {
  EXPECT_EQ(AlterTable("INT PRIMARY KEY", "(-3), (0), (5)", ""), "-3;1;5");
  ASSERT_EQ(Query("INSERT INTO t VALUES ()"), "OK 1");
  EXPECT_EQ(Query("SELECT LAST_INSERT_ID()"), "6");
  EXPECT_EQ(AlterTable("INT PRIMARY KEY", "(0), (1)", ", AUTO_INCREMENT = 100"), "1;100");
  EXPECT_THAT(AlterTable("INT PRIMARY KEY", "(0), (1)", ""), IsError(1062));
  EXPECT_EQ(Query("SELECT id FROM t ORDER BY id"), "0;1");
}

TEST_F(RowNumberingTest, OtherColumnsGetValuesAboveTheStoredOnes) {
  EXPECT_EQ(AlterTable("INT, k INT, PRIMARY KEY (id, k)", "(0, 1), (1, 2)", ""), "1;2");
  EXPECT_EQ(AlterTable("INT NOT NULL", "(0), (0), (0)", "PRIMARY KEY"), "1;2;3");
  EXPECT_EQ(AlterTable("INT", "(2), (NULL), (0)", ", ADD KEY (id)"), "2;3;4");
  EXPECT_EQ(AlterTable("CHAR(3)", "('2'), (NULL), ('0')", "UNIQUE"), "2;3;4");
  EXPECT_THAT(AlterTable("CHAR(3)", "(NULL), ('x')", "UNIQUE"), IsError(1366));
}

TEST_F(RowNumberingTest, ARenamedColumnIsNumbered) {
  ASSERT_EQ(Query("INSERT INTO items VALUES (0, 'a'), (5, 'b')"), "OK 2");
  ASSERT_EQ(Query("ALTER TABLE items CHANGE id item_id INT AUTO_INCREMENT"), "OK");
  ASSERT_EQ(Query("INSERT INTO items VALUES (NULL, 'c')"), "OK 1");
  EXPECT_EQ(Query("SELECT item_id FROM items ORDER BY 1"), "1;5;6");
}

TEST_F(RowNumberingTest, ZeroStaysForAForeignKeyAndForTheSqlMode) {
  ASSERT_EQ(Query("CREATE TABLE notes (id INT REFERENCES items (id))"), "OK");
  ASSERT_EQ(Query("INSERT INTO items VALUES (0, 'a')"), "OK 1");
  ASSERT_EQ(Query("ALTER TABLE items MODIFY id INT AUTO_INCREMENT"), "OK");
  EXPECT_EQ(Query("SELECT id FROM items"), "0");
  ASSERT_EQ(Query("SET sql_mode = 'NO_AUTO_VALUE_ON_ZERO'"), "OK");
  EXPECT_EQ(AlterTable("INT PRIMARY KEY", "(0), (1)", ""), "0;1");
}

TEST_F(RowNumberingTest, ConcurrentWritesKeepTheirValuesOrGetDistinctOnes) {
  ASSERT_EQ(Query("CREATE TABLE t (k INT PRIMARY KEY, id INT NOT NULL, expected INT, KEY (id))"),
            "OK");
  ASSERT_EQ(Query("INSERT INTO t VALUES (1, 0, 0), (2, 0, 0), (3, 0, 0)"), "OK 3");
  std::mt19937 random(1);
  bool is_finished = false;
  int last_key = 3;
  io::FiberGroup fibers(aggregators_.cluster().client_environment().loop);
  for (int i = 0; i < 2; ++i) {
    fibers.Start([&, writer = ConnectAs(i, "root")] {
      // {0} is a new key, and {1} an earlier one.
      constexpr const char* kWrites[] = {
          "INSERT INTO t VALUES ({0}, 0, 0)", "INSERT INTO t VALUES ({0}, -{0}, -{0})",
          "UPDATE t SET k = {0} WHERE k = {1}",
          "UPDATE t SET id = -{0}, expected = -{0} WHERE k = {1} + 3"};
      while (!is_finished) {
        const int key = ++last_key;
        const char* write = kWrites[random() % std::size(kWrites)];
        EXPECT_THAT(writer->Query(fmt::format(fmt::runtime(write), key, random() % key)),
                    testing::AnyOf(testing::StartsWith("OK"), IsError(1213)));
      }
    });
  }
  EXPECT_EQ(Query("ALTER TABLE t MODIFY id INT AUTO_INCREMENT"), "OK");
  is_finished = true;
  ASSERT_TRUE(aggregators_.cluster().WaitUntil([&] { return fibers.size() == 0; }));
  EXPECT_EQ(Query("SELECT k FROM t WHERE NOT IF(expected = 0, id + 0 > 0, id = expected) IS TRUE"),
            "");
  EXPECT_EQ(Query("SELECT COUNT(*) - COUNT(DISTINCT id), COUNT(*) > 20 FROM t"), "0,1");
}

TEST_F(RowNumberingTest, WritersOfBothDefinitionsGenerateDistinctValues) {
  ASSERT_EQ(Query("CREATE TABLE t (k INT PRIMARY KEY, id INT, KEY (id))"), "OK");
  ASSERT_EQ(Query("INSERT INTO t (k) VALUES (0)"), "OK 1");
  bool is_finished = false;
  int last_key = 0;
  io::FiberGroup fibers(aggregators_.cluster().client_environment().loop);
  for (int i = 0; i < 6; ++i) {
    fibers.Start([&, writer = ConnectAs(i % 2, "root")] {
      while (!is_finished) {
        // The job's search for the highest value misses an uncommitted row.
        ASSERT_EQ(writer->Query("BEGIN"), "OK");
        EXPECT_THAT(writer->Query(fmt::format("INSERT INTO t (k) VALUES ({})", ++last_key)),
                    testing::AnyOf("OK 1", IsError(1213)));
        io::SleepFiber(std::chrono::milliseconds(last_key % 7 * 10));
        ASSERT_EQ(writer->Query("COMMIT"), "OK");
      }
    });
  }
  for (int i = 0; i < 5; ++i) {
    EXPECT_EQ(Query("ALTER TABLE t MODIFY id INT AUTO_INCREMENT"), "OK");
    EXPECT_EQ(Query("SELECT COUNT(*) - COUNT(DISTINCT id) FROM t"), "0");
    EXPECT_EQ(Query("ALTER TABLE t MODIFY id INT"), "OK");
  }
  is_finished = true;
  EXPECT_TRUE(aggregators_.cluster().WaitUntil([&] { return fibers.size() == 0; }));
}

}  // namespace
}  // namespace twinleaf::aggregator
