// The table option TTL.

#include <gtest/gtest-spi.h>

#include "tests/simulation/aggregator/cluster_fixture.h"

namespace twinleaf::aggregator {
namespace {

using namespace std::chrono_literals;
using ::testing::HasSubstr;
using ::testing::Not;
using ::testing::StartsWith;

class RowExpirationTest : public ClusterFixture {
 protected:
  void SetUp() override { StartSqlCluster({.leaf_count = 2, .partition_count = 4}); }

  void CreateEvents() {
    Execute(
        "CREATE TABLE events (id INT PRIMARY KEY, time DATETIME(3), GLOBAL KEY by_time (time)) TTL "
        "= time + INTERVAL 2 DAY");
  }

  void WaitForPass() { cluster_->RunFor(8s); }

  std::string ListIds(std::string_view table) {
    return Query(fmt::format("SELECT GROUP_CONCAT(id ORDER BY id) FROM {}", table));
  }
};

TEST_F(RowExpirationTest, OnlyExpiredRowsAreDeleted) {
  Execute("SET sql_mode = ''");
  CreateEvents();
  Execute("CREATE TABLE keyless (id INT, time TIMESTAMP NULL) TTL = time + INTERVAL 48 HOUR");
  Execute(
      "CREATE REFERENCE TABLE copied (id INT PRIMARY KEY, time DATE) TTL time + INTERVAL 2 DAY");
  Execute("CREATE TABLE ancient (id INT, time TIMESTAMP NULL) TTL = time + INTERVAL 900 YEAR");
  for (const char* table : {"events", "keyless", "copied", "ancient"}) {
    Execute(
        fmt::format("INSERT INTO {} VALUES (1, NOW() - INTERVAL 3 DAY), (2, NOW()), (3, NULL), (4, "
                    "'0000-00-00'), (5, '1999-01-01'), (6, NOW() + INTERVAL 1 DAY)",
                    table));
  }
  Execute("INSERT INTO events VALUES (7, NOW() - INTERVAL 2 DAY + INTERVAL 10 SECOND)");
  WaitForPass();
  EXPECT_EQ(ListIds("events"), "2,3,4,6,7");
  EXPECT_EQ(ListIds("keyless"), "2,3,4,6");
  EXPECT_EQ(ListIds("copied"), "2,3,4,6");
  EXPECT_EQ(ListIds("ancient JOIN copied USING (id)"), "2,3,4,6");
  EXPECT_EQ(ListIds("ancient"), "1,2,3,4,5,6");
  WaitForPass();
  EXPECT_EQ(ListIds("events FORCE INDEX (by_time) WHERE time > '1990-01-01'"), "2,6");
}

TEST_F(RowExpirationTest, ForeignKeysActAsForADelete) {
  CreateEvents();
  Execute(
      "CREATE TABLE details (id INT PRIMARY KEY, event INT REFERENCES events (id) ON DELETE "
      "CASCADE)");
  Execute(
      "CREATE TABLE notes (id INT PRIMARY KEY, event INT REFERENCES events (id) ON DELETE SET "
      "NULL)");
  Execute(
      "CREATE TABLE holds (event INT REFERENCES events (id), detail INT REFERENCES details (id))");
  Execute("BEGIN");
  for (int id = 1; id <= 12; ++id) {
    Execute(fmt::format("INSERT INTO events VALUES ({}, '1999-01-01')", id));
  }
  Execute("INSERT INTO details SELECT id, id FROM events");
  Execute("INSERT INTO notes SELECT id, id FROM events");
  Execute("INSERT INTO holds VALUES (3, NULL), (NULL, 5)");
  Execute("COMMIT");
  WaitForPass();
  EXPECT_EQ(ListIds("events"), "3,5");
  EXPECT_EQ(ListIds("details"), "3,5");
  EXPECT_EQ(ListIds("notes WHERE event IS NOT NULL"), "3,5");
  Execute("DELETE FROM holds WHERE detail = 5");
  WaitForPass();
  EXPECT_EQ(ListIds("events"), "3");
}

TEST_F(RowExpirationTest, ACascadeWithinTheTableDeletesEachRowOnce) {
  Execute(
      "CREATE TABLE tree (id INT PRIMARY KEY, parent INT REFERENCES tree (id) ON DELETE SET NULL, "
      "time DATE) TTL = time + INTERVAL 2 DAY");
  Execute("BEGIN");
  for (int id = 1; id <= 20; ++id) {
    Execute(fmt::format(
        "INSERT INTO tree VALUES ({0}, NULLIF({0} - 1, 0), IF({0} < 20, '1999-01-01', NULL))", id));
  }
  Execute("COMMIT");
  WaitForPass();
  cluster_->RunFor(30s);
  EXPECT_EQ(ListIds("tree"), "20");
  EXPECT_EQ(ListIds("tree FORCE INDEX (parent) WHERE parent IS NULL"), "20");
}

TEST_F(RowExpirationTest, ACascadeFindsARowThatAnotherActionHasMoved) {
  Execute("CREATE UNSHARDED TABLE users (id INT PRIMARY KEY, time DATE)");
  Execute(
      "CREATE TABLE messages (sender INT REFERENCES users (id) ON DELETE SET NULL, recipient INT "
      "NOT NULL REFERENCES users (id) ON DELETE CASCADE, SHARD KEY (sender))");
  for (int id = 0; id < 20; ++id)
    Execute(fmt::format("INSERT INTO users VALUES ({}, '2001-01-01')", id));
  Execute("INSERT INTO messages SELECT id - 1, id FROM users WHERE id > 0");
  Execute("ALTER TABLE users TTL = time + INTERVAL 1 DAY");
  WaitForPass();
  EXPECT_EQ(Query("SELECT (SELECT COUNT(*) FROM users), (SELECT COUNT(*) FROM messages)"), "0,0");
}

TEST_F(RowExpirationTest, AChildThatIsCreatedDuringAPassGetsNoOrphans) {
  constexpr int kRowCount = 20000;
  Execute("CREATE TABLE parents (id INT PRIMARY KEY, time DATE)");
  std::string insertion = "INSERT INTO parents VALUES (0, '2001-01-01')";
  for (int id = 1; id < kRowCount; ++id) insertion += fmt::format(", ({}, '2001-01-01')", id);
  Execute(insertion);
  Execute("ALTER TABLE parents TTL = time + INTERVAL 1 DAY");
  while (Query("SELECT id FROM parents WHERE id = 0") == "0") cluster_->RunFor(1ms);
  Execute("CREATE TABLE children (id INT PRIMARY KEY REFERENCES parents (id))");
  Execute("INSERT INTO children SELECT id FROM parents ORDER BY id DESC LIMIT 8");
  ASSERT_EQ(Query("SELECT COUNT(*) FROM children"), "8");
  cluster_->RunFor(1min);
  EXPECT_EQ(ListIds("parents"), ListIds("children"));
}

TEST_F(RowExpirationTest, ARowWhoseCascadeTimesOutDoesNotStopItsPartition) {
  Execute("CREATE UNSHARDED TABLE parents (id INT PRIMARY KEY, time DATE)");
  Execute("CREATE TABLE children (id INT REFERENCES parents (id) ON DELETE CASCADE, total INT)");
  Execute("INSERT INTO parents VALUES (1, '2001-01-01'), (2, '2001-01-01'), (3, '2001-01-01')");
  Execute("INSERT INTO children VALUES (1, 0)");
  const auto writer = Connect(0);
  Execute("ALTER TABLE parents TTL = time + INTERVAL 1 DAY");
  ASSERT_EQ(writer->Query("BEGIN"), "OK");
  ASSERT_EQ(writer->Query("UPDATE children SET total = 5"), "OK 1");
  WaitForPass();
  EXPECT_EQ(ListIds("parents"), "1");
  ASSERT_EQ(writer->Query("COMMIT"), "OK");
  cluster_->RunFor(30s);
  EXPECT_EQ(Query("SELECT COUNT(*) FROM parents"), "0");
}

TEST_F(RowExpirationTest, LockedRowsAndTablesAreKept) {
  Execute("CREATE TABLE events (id INT PRIMARY KEY, time DATETIME)");
  Execute("INSERT INTO events VALUES (1, '1999-01-01'), (2, '1999-01-01')");
  const std::unique_ptr<TestClient> holder = Connect(1);
  Execute("LOCK TABLES events WRITE");
  Execute("ALTER TABLE events TTL = time + INTERVAL 1 DAY");
  WaitForPass();
  EXPECT_EQ(ListIds("events"), "1,2");
  Execute("UPDATE events SET time = NOW() - INTERVAL 1 DAY + INTERVAL 2 SECOND");
  Execute("UNLOCK TABLES");
  ASSERT_EQ(holder->Query("BEGIN"), "OK");
  ASSERT_THAT(holder->Query("UPDATE events SET time = NOW() WHERE id = 1"), StartsWith("OK 1"));
  WaitForPass();
  ASSERT_EQ(holder->Query("COMMIT"), "OK");
  WaitForPass();
  EXPECT_EQ(ListIds("events"), "1");
}

TEST_F(RowExpirationTest, RowsExpireAfterFailovers) {
  CreateEvents();
  Execute("INSERT INTO events VALUES (1, NULL)");
  for (int id = 2; id <= 9; ++id) {
    Execute(fmt::format("INSERT INTO events VALUES ({}, NOW() - INTERVAL 172797 SECOND)", id));
  }
  cluster_->GetMaster().Kill();
  cluster_->RunFor(3s);
  cluster_->GetLeaf(0).Kill();
  cluster_->RunFor(25s);
  EXPECT_EQ(ListIds("events"), "1");
}

// An expected failure: journal/bugs/open/expiration-resumes-late.md.
TEST_F(RowExpirationTest, RowsExpireWhileTheMasterCannotReachTheirLeaf) {
  Execute("CREATE TABLE events (id INT PRIMARY KEY, time DATETIME) TTL = time + INTERVAL 2 DAY");
  const std::string master_name = cluster_->GetMaster().name();
  const std::string leaf_name = cluster_->GetPrimary(0).name();
  cluster_->fabric().SetBlocked(master_name, leaf_name, true);
  cluster_->RunFor(3s);
  for (int id = 0; id < 20; ++id)
    Execute(fmt::format("INSERT INTO events VALUES ({}, '1999-01-01')", id));
  cluster_->RunFor(60s);
  const std::string has_rows = Query("SELECT COUNT(*) > 0 FROM events");
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(has_rows, "0"), "\"1\"");
  cluster_->fabric().Heal();
  cluster_->RunFor(60s);
  EXPECT_EQ(Query("SELECT COUNT(*) FROM events"), "0");
}

TEST_F(RowExpirationTest, AClockThatIsAheadDeletesNoLiveRow) {
  CreateEvents();
  for (int id = 1; id <= 12; ++id) {
    Execute(fmt::format("INSERT INTO events VALUES ({}, NOW())", id));
  }
  // The master and a leaf share a clock if they are on one machine.
  for (simulation::SimulatedNode* node : {&cluster_->GetLeaf(0), &cluster_->GetMaster()}) {
    node->host().ShiftWallClock(72h);
    Execute("INSERT INTO events VALUES (13, '1999-01-01')");
    WaitForPass();
    EXPECT_EQ(Query("SELECT COUNT(*), MAX(id) FROM events"), "12,12");
  }
}

TEST_F(RowExpirationTest, ALocalTimeExpiresOnlyOnceItHasInEveryZone) {
  const struct {
    const char* session_zone;
    const char* clause;
    const char* expected_ids;  // Each is the hours from its value to the present time in UTC.
  } cases[] = {{"-08:00", "", "0,3,5,11"},
               {"+09:00", "", "0,3"},
               {"+00:00", "AT TIME ZONE 'America/Los_Angeles'", "0,3,5,11"},
               {"-08:00", "AT TIME ZONE '+02:00'", "0"},
               {"+00:00", "AT TIME ZONE '+02:00' AND '-02:00'", "0,3,5"}};
  for (size_t i = 0; i < std::size(cases); ++i) {
    Execute(fmt::format("SET time_zone = '{}'", cases[i].session_zone));
    Execute(fmt::format("CREATE TABLE t{} (id INT, time DATETIME) TTL = time + INTERVAL 4 HOUR {}",
                        i, cases[i].clause));
    for (const int hours : {0, 3, 5, 11, 13}) {
      Execute(fmt::format("INSERT INTO t{0} VALUES ({1}, UTC_TIMESTAMP() - INTERVAL {1} HOUR)", i,
                          hours));
    }
  }
  Execute("SET time_zone = '-08:00'");
  Execute("CREATE TABLE converted (id INT, time TIMESTAMP) TTL = time + INTERVAL 4 HOUR");
  Execute("INSERT INTO converted VALUES (0, NOW()), (5, NOW() - INTERVAL 5 HOUR)");
  Execute("ALTER TABLE converted MODIFY time DATETIME");
  WaitForPass();
  for (size_t i = 0; i < std::size(cases); ++i)
    EXPECT_EQ(ListIds(fmt::format("t{}", i)), cases[i].expected_ids) << i;
  EXPECT_EQ(ListIds("converted"), "0");
}

TEST_F(RowExpirationTest, DefinitionsKeepTheirTimeZones) {
  Execute("SET time_zone = '-08:00'");
  CreateEvents();
  Execute("SET time_zone = '+00:00'");
  Execute("ALTER TABLE events MODIFY time DATETIME(6), TTL = time + INTERVAL 1 HOUR");
  Execute("CREATE TABLE copy LIKE events");
  Execute("BACKUP DATABASE shop TO 'zones'");
  Execute("DROP DATABASE shop");
  Execute("RESTORE DATABASE shop FROM 'zones'");
  Execute("USE shop");
  const std::string dump = Query("SHOW CREATE TABLE copy");
  EXPECT_THAT(dump, HasSubstr("INTERVAL 1 HOUR AT TIME ZONE '+00:00' AND '-08:00' */"));
  Execute("DROP TABLE copy");
  Execute(dump.substr(dump.find("CREATE TABLE")));
  EXPECT_EQ(Query("SHOW CREATE TABLE copy"), dump);

  EXPECT_THAT(Query("ALTER TABLE copy TTL = time + INTERVAL 1 DAY AT TIME ZONE 'Mars/Olympus'"),
              StartsWith("ERROR 1298"));
  Execute("ALTER TABLE copy MODIFY time TIMESTAMP NULL");
  EXPECT_THAT(Query("SHOW CREATE TABLE copy"), Not(HasSubstr("AT TIME ZONE")));
  EXPECT_THAT(Query("ALTER TABLE copy TTL = time + INTERVAL 1 DAY AT TIME ZONE 'UTC'"),
              HasSubstr("takes no AT TIME ZONE"));
}

TEST_F(RowExpirationTest, AChangeOfTheUtcOffsetShortensNoLifetime) {
  Execute("SET time_zone = 'America/Los_Angeles'");
  Execute("CREATE TABLE carts (id INT, time DATETIME) TTL = time + INTERVAL 1 HOUR");
  const auto set_utc_time = [&](std::string_view time) {
    const std::chrono::seconds shift(std::stoll(
        Query(fmt::format("SELECT TIMESTAMPDIFF(SECOND, UTC_TIMESTAMP(), '{}')", time))));
    for (auto& node : cluster_->nodes()) node.host().ShiftWallClock(shift);
    WaitForPass();
  };
  // It is 03:10 local time. The hour from 02:00 was skipped, so the first row is 20 minutes old.
  set_utc_time("2027-03-14 10:10:00");
  Execute("INSERT INTO carts VALUES (1, '2027-03-14 01:50'), (2, '2027-03-14 01:00')");
  WaitForPass();
  EXPECT_EQ(ListIds("carts"), "1");
  // It is 01:40 local time for the second time, and the first row is 30 minutes old.
  set_utc_time("2027-11-07 09:40:00");
  Execute("INSERT INTO carts VALUES (3, '2027-11-07 01:10'), (4, '2027-11-07 00:30')");
  WaitForPass();
  EXPECT_EQ(ListIds("carts"), "3");
}

class UnfinalizedExpirationTest : public ClusterFixture {};

TEST_F(UnfinalizedExpirationTest, TimeZonesNeedTheNewClusterVersion) {
  StartSqlCluster({.leaf_count = 2, .cluster_version = cluster_version::kPeakLoad - 1});
  Execute("SET time_zone = '-08:00'");
  Execute("CREATE TABLE carts (time DATETIME) TTL = time + INTERVAL 1 DAY");
  EXPECT_THAT(Query("SHOW WARNINGS"), HasSubstr("takes column 'time' as UTC"));
  EXPECT_THAT(Query("ALTER TABLE carts TTL = time + INTERVAL 1 DAY AT TIME ZONE '-08:00'"),
              StartsWith("ERROR 1235"));
}

TEST_F(RowExpirationTest, TheOptionFollowsItsColumn) {
  CreateEvents();
  Execute("ALTER TABLE events CHANGE time created TIMESTAMP NULL FIRST");
  Execute("CREATE TABLE copy LIKE events");
  EXPECT_THAT(Query("SHOW CREATE TABLE copy"), HasSubstr(" TTL=`created` + INTERVAL 2 DAY */"));
  EXPECT_THAT(Query("ALTER TABLE events DROP created"), HasSubstr("needed in the TTL"));
  EXPECT_THAT(Query("ALTER TABLE events MODIFY created BIGINT"), HasSubstr("must have the type"));
  EXPECT_THAT(Query("ALTER TABLE events TTL = id + INTERVAL 1 DAY"),
              HasSubstr("must have the type"));
  EXPECT_THAT(Query("ALTER TABLE events TTL = absent + INTERVAL 1 DAY"), StartsWith("ERROR 1054"));
  EXPECT_THAT(Query("ALTER TABLE events TTL = created + INTERVAL -1 DAY"),
              StartsWith("ERROR 1064"));
  Execute("ALTER TABLE events REMOVE TTL");
  Execute("INSERT INTO events VALUES ('1999-01-01', 1)");
  WaitForPass();
  EXPECT_EQ(ListIds("events"), "1");
  EXPECT_THAT(Query("SHOW CREATE TABLE events"), Not(HasSubstr("TTL")));
}

}  // namespace
}  // namespace twinleaf::aggregator
