#include <fmt/format.h>

#include <array>
#include <set>
#include <string>

#include "absl/functional/function_ref.h"
#include "base/node_memory.h"
#include "tests/simulation/aggregator/server_fixture.h"
#include "tests/support/simulated_io/fiber_exhaustion.h"

namespace twinleaf::aggregator {
namespace {

using namespace std::chrono_literals;
using ::testing::AllOf;
using ::testing::HasSubstr;

// Returns `pattern` for each number below `count`, which replaces {0}.
std::string JoinTerms(int count, std::string_view pattern, std::string_view separator) {
  std::string text;
  for (int i = 0; i < count; ++i) {
    text.append(i == 0 ? "" : separator).append(fmt::format(fmt::runtime(pattern), i));
  }
  return text;
}

class HeavyStatementTest : public ServerFixture {
 protected:
  void SetUp() override {
    ServerFixture::SetUp();
    ASSERT_EQ(Query("CREATE TABLE t (id INT PRIMARY KEY, a INT, b VARCHAR(9))"), "OK");
    Query(
        "INSERT INTO t VALUES " +
        JoinTerms(2000,
                  "({0}, IF({0} % 7, {0} % 150, NULL), IF({0} % 11, CONCAT('K', {0} % 100), NULL))",
                  ","));
    ASSERT_EQ(Query("SELECT COUNT(*) FROM t"), "2000");
  }
  void TearDown() override { SetMemoryBudget(kDefaultMemoryBudget); }

  // Compares `list` of 100 terms, which is indexed, with `halves` of 50 each, which are not.
  void ExpectSameAsLinearSearch(std::string_view list, std::string_view halves,
                                std::string_view term, std::string_view separator) {
    const std::string all = JoinTerms(100, term, separator);
    const std::string first = JoinTerms(50, term, separator);
    const std::string second = all.substr(first.size() + separator.size());
    EXPECT_EQ(Query(fmt::format("SELECT COUNT(*) FROM t WHERE ({}) <=> ({})",
                                fmt::format(fmt::runtime(list), all),
                                fmt::format(fmt::runtime(halves), first, second))),
              "2000")
        << list << term;
  }
};

TEST_F(HeavyStatementTest, IndexedListsAgreeWithLinearSearch) {
  for (const char* term : {"({0}, 'k{0}')", "('{0}', 'K{0}')", "({0} % 3, NULLIF('k{0}', 'k7'))"}) {
    ExpectSameAsLinearSearch("(a, b) IN ({})", "(a, b) IN ({}) OR (a, b) IN ({})", term, ",");
  }
  for (const char* term : {"{0} * 2", "NULLIF({0}, 9)", "{0} / 2", "'{0}'"}) {
    ExpectSameAsLinearSearch("a IN ({}, 120.0, id)", "a IN ({}) OR a IN ({}, 120.0, id)", term,
                             ",");
  }
  ExpectSameAsLinearSearch("id = 3 OR {} OR b > 'k90'", "(id = 3 OR {}) OR ({} OR b > 'k90')",
                           "({0} = a AND id > {0} * 9)", " OR ");
  ExpectSameAsLinearSearch("CASE a {} END", "IFNULL(CASE a {} END, CASE a {} END)",
                           "WHEN {0} % 70 THEN {0}", " ");
  ExpectSameAsLinearSearch(
      "CASE WHEN id < 99 THEN -1 {} WHEN a > 9 THEN -2 END",
      "IFNULL(CASE WHEN id < 99 THEN -1 {} END, CASE {} WHEN a > 9 THEN -2 END)",
      "WHEN b = CONCAT('k', {0} % 60) AND a > 99 - {0} THEN {0}", " ");
}

TEST_F(HeavyStatementTest, RefusesWhatTheMemoryLimitCannotHoldAndReleasesEverything) {
  simulator_.RunFor(1s);
  const size_t reserved_size = GetReservedMemory();
  SetMemoryBudget(size_t{16} << 20);
  const auto names_the_limit = AllOf(IsError(1041), HasSubstr("--memory-limit"));
  EXPECT_EQ(Query("SELECT COUNT(*) FROM t WHERE id IN (" + JoinTerms(3000, "{}", ",") + ")"),
            "2000");
  EXPECT_THAT(Query("SELECT COUNT(*) FROM t WHERE id IN (" + JoinTerms(99000, "{}", ",") + ")"),
              names_the_limit);
  EXPECT_THAT(Query("DO " + JoinTerms(99000, "{}", " OR ")), names_the_limit);
  EXPECT_THAT(Query("PREPARE s FROM 'DO " + JoinTerms(99000, "{}", " OR ") + "'"), names_the_limit);
  EXPECT_THAT(Query("DO " + JoinTerms(20, "REPEAT('a', 1000000 + {})", ",")), names_the_limit);
  EXPECT_THAT(Query("SELECT id FROM t WHERE id = 1 AND MD5(REPEAT(id, 20000000))"),
              names_the_limit);
  EXPECT_EQ(Query("SET @a = REPEAT('a', 1000000)"), "OK");
  EXPECT_THAT(Query("SELECT " + JoinTerms(20, "@a", ",")), names_the_limit);
  EXPECT_EQ(Query("SET @a = NULL"), "OK");
  simulator_.RunFor(1s);
  EXPECT_EQ(GetReservedMemory(), reserved_size);
}

TEST_F(HeavyStatementTest, ShortStatementsRunWhileLongOnesWaitForMemory) {
  const std::string long_query =
      "SELECT COUNT(*) FROM t WHERE a NOT IN (" + JoinTerms(3000, "{}", ",") + ")";
  MemoryReservation others;
  others.ForceResize(GetMemoryBudget());
  EXPECT_THAT(Query(long_query), IsError(1041));
  const auto waiting = ConnectAs(0, "root");
  waiting->SendQuery(long_query);
  EXPECT_EQ(Query("BEGIN"), "OK");
  EXPECT_EQ(Query("INSERT INTO items VALUES (1, 'a')"), "OK 1");
  EXPECT_EQ(Query("COMMIT"), "OK");
  EXPECT_EQ(Query("SELECT name FROM items WHERE id = 1"), "a");
  others.ForceResize(0);
  EXPECT_EQ(waiting->ReadAnswer(), "0");
}

TEST_F(HeavyStatementTest, CommandsWaitAtTheFiberLimit) {
  // Each of the two threads gets two of these connections.
  const std::array clients = {ConnectAs(1, "root"), ConnectAs(1, "root"), ConnectAs(1, "root"),
                              ConnectAs(1, "root")};
  const simulated_io::FiberExhaustion exhaustion;
  for (const auto& client : clients) client->SendQuery("SELECT UNIX_TIMESTAMP() + SLEEP(10)");
  std::multiset<int64_t> start_times;
  for (const auto& client : clients) start_times.insert(std::stoll(client->ReadAnswer()));
  EXPECT_GE(*start_times.rbegin() - *start_times.begin(), 9);
}

TEST_F(HeavyStatementTest, LockHolderAndKillPassTheCommandsThatWaitForAFiber) {
  // Each of the two threads gets two of these connections.
  const std::array sleepers = {ConnectAs(0, "root"), ConnectAs(0, "root"), ConnectAs(0, "root"),
                               ConnectAs(0, "root")};
  const std::string queued_id = sleepers.back()->Query("SELECT CONNECTION_ID()");
  ASSERT_EQ(Query("BEGIN"), "OK");
  ASSERT_EQ(Query("INSERT INTO items VALUES (1, 'a')"), "OK 1");
  const Duration start_time = simulator_.now();
  const simulated_io::FiberExhaustion exhaustion;
  for (const auto& sleeper : sleepers) {
    sleeper->SendQuery("DO SLEEP(20)");
    simulator_.RunFor(100ms);
  }
  EXPECT_EQ(Query("KILL QUERY " + queued_id), "OK");
  EXPECT_THAT(sleepers.back()->ReadAnswer(), IsError(1317));
  for (const char* statement : {"DO 1", "COMMIT"}) {
    const simulated_io::FiberExhaustion exhaustion_of_freed_stacks;
    EXPECT_THAT(Query(statement), testing::StartsWith("OK"));
  }
  EXPECT_LT(simulator_.now() - start_time, 10s);
}

TEST_F(HeavyStatementTest, SavepointsCountAgainstTheBudget) {
  const size_t old_size = GetReservedMemory();
  ASSERT_EQ(Query("BEGIN"), "OK");
  for (int i = 0; i < 200; ++i) ASSERT_EQ(Query(fmt::format("SAVEPOINT s{:01000}", i)), "OK");
  EXPECT_GE(GetReservedMemory(), old_size + 200'000);
  ASSERT_EQ(Query("COMMIT"), "OK");
  EXPECT_LE(GetReservedMemory(), old_size);
}

}  // namespace
}  // namespace twinleaf::aggregator
