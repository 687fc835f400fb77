// Which tables of a statement come from the snapshot, and which are locked.

#include <string>

#include "tests/simulation/aggregator/server_fixture.h"

namespace twinleaf::aggregator {
namespace {

using testing::StartsWith;

class StatementLockTest : public ServerFixture {
 protected:
  void SetUp() override {
    ServerFixture::SetUp();
    other_ = ConnectAs(1, "root");
    Execute("CREATE TABLE totals (n INT)");
    Execute("CREATE TABLE owners (id INT PRIMARY KEY)");
    Execute("INSERT INTO items VALUES (1, 'a')");
    Execute("INSERT INTO owners VALUES (1)");
  }

  void Execute(const std::string& statement) {
    ASSERT_THAT(Query(statement), StartsWith("OK")) << statement;
  }

  bool IsLocked(const std::string& table) {
    return other_->Query("SELECT id FROM " + table + " FOR UPDATE NOWAIT") != "1";
  }

  static constexpr char kSummary[] = "INSERT INTO totals SELECT COUNT(*) FROM items GROUP BY name";
  std::unique_ptr<TestClient> other_;
};

TEST_F(StatementLockTest, ChainedTransactionKeepsWhetherItsLevelWasAssigned) {
  for (const char* chain : {"COMMIT AND CHAIN", "ROLLBACK AND CHAIN"}) {
    for (const bool is_assigned : {false, true}) {
      if (is_assigned) Execute("SET TRANSACTION ISOLATION LEVEL READ COMMITTED");
      Execute("BEGIN");
      Execute(chain);
      Execute(kSummary);
      EXPECT_NE(IsLocked("items"), is_assigned) << chain;
      Execute("COMMIT");
    }
  }
}

TEST_F(StatementLockTest, DefaultLevelIsNotAssigned) {
  Execute("SET SESSION TRANSACTION ISOLATION LEVEL READ COMMITTED");
  Execute("SET transaction_isolation = DEFAULT");
  Execute("BEGIN");
  Execute(kSummary);
  EXPECT_TRUE(IsLocked("items"));
}

TEST_F(StatementLockTest, SummaryForShareLocksItsSubquery) {
  const std::string query =
      "SELECT COUNT(*) FROM items WHERE id IN (SELECT id FROM owners) GROUP BY name FOR SHARE";
  Execute("SET SESSION TRANSACTION ISOLATION LEVEL READ COMMITTED");
  for (const std::string& source : {query, "(" + query + ")"}) {
    Execute("BEGIN");
    Execute("INSERT INTO totals " + source);
    EXPECT_TRUE(IsLocked("items")) << source;
    EXPECT_TRUE(IsLocked("owners")) << source;
    Execute("COMMIT");
  }
}

TEST_F(StatementLockTest, UnlockedTablesComeFromTheSnapshotInTheSamePartition) {
  Execute("CREATE UNSHARDED TABLE jobs (id INT PRIMARY KEY)");
  Execute("CREATE UNSHARDED TABLE pauses (id INT PRIMARY KEY)");
  Execute("INSERT INTO jobs VALUES (1), (2)");
  Execute("INSERT INTO pauses VALUES (1)");
  Execute("START TRANSACTION WITH CONSISTENT SNAPSHOT");
  ASSERT_THAT(other_->Query("UPDATE pauses SET id = 2"), StartsWith("OK 1"));
  const std::string query =
      "SELECT id FROM jobs WHERE NOT EXISTS (SELECT 1 FROM pauses WHERE pauses.id = jobs.id) ";
  EXPECT_EQ(Query(query + "FOR UPDATE SKIP LOCKED"), "2");
  EXPECT_EQ(Query(query + "FOR UPDATE OF jobs"), "2");
  EXPECT_EQ(Query("SELECT id FROM pauses WHERE EXISTS (SELECT 1 FROM jobs WHERE jobs.id = "
                  "pauses.id FOR UPDATE)"),
            "1");
}

}  // namespace
}  // namespace twinleaf::aggregator
