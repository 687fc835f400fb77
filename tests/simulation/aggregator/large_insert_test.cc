// An INSERT ... SELECT whose rows do not fit in one batch.

#include <chrono>
#include <cstdint>
#include <string>

#include "execution/memory_budget.h"
#include "tests/simulation/aggregator/server_fixture.h"

namespace twinleaf::aggregator {
namespace {

using namespace std::chrono_literals;
using testing::StartsWith;

class LargeInsertTest : public ServerFixture {
 protected:
  void SetUp() override {
    ServerFixture::SetUp();
    ASSERT_EQ(Query("CREATE TABLE t (id BIGINT AUTO_INCREMENT PRIMARY KEY, code INT UNIQUE)"),
              "OK");
    ASSERT_THAT(Query("INSERT INTO items (id) WITH RECURSIVE r (n) AS (SELECT 1 UNION ALL "
                      "SELECT n + 1 FROM r WHERE n < 200) SELECT n FROM r"),
                StartsWith("OK 200"));
    execution::SetSpillThresholdForTesting(1000);
  }
  void TearDown() override { execution::SetSpillThresholdForTesting(SIZE_MAX); }

  // Runs `statement`, whose first batch waits for the code 1 while another row gets an id.
  void RunBesideOtherInsert(const std::string& statement) {
    const auto other = ConnectAs(0, "root");
    ASSERT_EQ(other->Query("BEGIN"), "OK");
    ASSERT_THAT(other->Query("INSERT INTO t (code) VALUES (1)"), StartsWith("OK 1"));
    client_->SendQuery(statement);
    simulator_.RunFor(100ms);
    ASSERT_THAT(other->Query("INSERT INTO t (code) VALUES (-1)"), StartsWith("OK 1"));
    ASSERT_EQ(other->Query("ROLLBACK"), "OK");
    ASSERT_THAT(client_->ReadAnswer(), StartsWith("OK"));
  }

  static constexpr char kIdRange[] =
      "SELECT COUNT(*), MIN(id) - LAST_INSERT_ID(), MAX(id) - MIN(id) FROM t";
};

TEST_F(LargeInsertTest, GeneratesConsecutiveIds) {
  RunBesideOtherInsert("INSERT INTO t (code) SELECT id FROM items ORDER BY id");
  EXPECT_EQ(Query(kIdRange), "200,0,199");
}

TEST_F(LargeInsertTest, IgnoredRowsLeaveNoGapsInTheSteps) {
  ASSERT_EQ(Query("SET auto_increment_increment = 3"), "OK");
  RunBesideOtherInsert("INSERT IGNORE INTO t (code) SELECT (id + 1) DIV 2 FROM items ORDER BY id");
  EXPECT_EQ(Query(kIdRange), "100,0,297");
}

TEST_F(LargeInsertTest, ContinuesAboveAnExplicitId) {
  ASSERT_THAT(Query("INSERT INTO t SELECT IF(id = 101, 5000, NULL), id FROM items ORDER BY id"),
              StartsWith("OK 200"));
  EXPECT_EQ(Query("SELECT id FROM t WHERE code IN (1, 100, 102, 200) ORDER BY code"),
            "1;100;5001;5099");
}

struct LoadCase {
  int row_count;
  const char* id_field;
  const char* clauses;
  int increment = 1;
};

class LargeLoadTest : public ServerFixture, public testing::WithParamInterface<LoadCase> {};

TEST_P(LargeLoadTest, GeneratesConsecutiveIdsBesideOtherInserts) {
  const auto [row_count, id_field, clauses, increment] = GetParam();
  ASSERT_EQ(Query("CREATE TABLE t (id INT AUTO_INCREMENT PRIMARY KEY, line INT)"), "OK");
  ASSERT_EQ(Query(fmt::format("SET auto_increment_increment = {}", increment)), "OK");
  std::string file;
  for (int line = 0; line < row_count; ++line)
    file += fmt::format("{}{}\t{}\n", id_field, line, std::string(100'000, 'x'));
  client_->SetLocalFile(std::move(file));
  const auto other = ConnectAs(0, "root");
  std::string answer;
  io::FiberGroup fibers(aggregators_.cluster().client_environment().loop);
  fibers.Start([&] {
    answer = Query(fmt::format(
        "LOAD DATA LOCAL INFILE 'f' INTO TABLE t {} line = line + SLEEP(0.001)", clauses));
  });
  while (fibers.size() != 0) {
    ASSERT_THAT(other->Query("INSERT INTO t (line) VALUES (NULL)"), StartsWith("OK 1"));
    simulator_.RunFor(5ms);
  }
  ASSERT_THAT(answer, StartsWith(fmt::format("OK {}", row_count)));
  EXPECT_EQ(Query(fmt::format("SELECT COUNT(*) FROM t WHERE id = LAST_INSERT_ID() + line * {}",
                              increment)),
            std::to_string(row_count));
}

TEST_P(LargeLoadTest, LinesThatACheckRefusesTakeNoIds) {
  const auto [row_count, id_field, clauses, increment] = GetParam();
  ASSERT_EQ(Query("CREATE TABLE t (id INT AUTO_INCREMENT PRIMARY KEY, line INT CHECK (line % 2))"),
            "OK");
  ASSERT_EQ(Query(fmt::format("SET auto_increment_increment = {}", increment)), "OK");
  std::string file;
  for (int line = 0; line < row_count; ++line)
    file += fmt::format("{}{}\t{}\n", id_field, line, std::string(100'000, 'x'));
  client_->SetLocalFile(std::move(file));
  ASSERT_THAT(
      Query(fmt::format("LOAD DATA LOCAL INFILE 'f' IGNORE INTO TABLE t {} line = line", clauses)),
      StartsWith("OK"));
  EXPECT_EQ(Query(fmt::format(
                "SELECT COUNT(*) FROM t WHERE id = LAST_INSERT_ID() + line DIV 2 * {}", increment)),
            std::to_string(row_count / 2));
}

// A file of 60 lines is loaded in a transaction, and one of 190 lines by a job.
INSTANTIATE_TEST_SUITE_P(Files, LargeLoadTest,
                         testing::Values(LoadCase{60, "", "(line, @padding) SET"},
                                         LoadCase{60, "\\N\t", "(id, line, @padding) SET", 3},
                                         LoadCase{60, "7\t", "(id, line, @padding) SET id = NULL,"},
                                         LoadCase{190, "0\t", "(id, line, @padding) SET"}));

}  // namespace
}  // namespace twinleaf::aggregator
