// One wall clock that is ahead deletes nothing that is retained for a period.

#include "tests/simulation/aggregator/forced_recovery_fixture.h"

namespace twinleaf::aggregator {
namespace {

using namespace std::chrono_literals;

class WallClockRetentionTest : public ForcedRecoveryTest {};

TEST_F(WallClockRetentionTest, KeyChangeRecordsRemain) {
  Execute("CREATE TABLE t (id INT PRIMARY KEY, tag INT)");
  Execute("INSERT INTO t SELECT n, n FROM numbers");
  Execute("UPDATE t SET id = id + 1000");
  cluster_->RunFor(2s);
  const size_t entry_count = CountStoredEntries();
  cluster_->FindNode(GetState().master_id())->host().ShiftWallClock(72h);
  cluster_->RunFor(25s);
  EXPECT_EQ(CountStoredEntries(), entry_count);
}

TEST_F(WallClockRetentionTest, BinaryLogFilesRemain) {
  Execute("SET GLOBAL log_bin = ON");
  Execute("CREATE TABLE t (id INT PRIMARY KEY, body LONGBLOB)");
  for (int id = 0; id < 8; ++id) {
    Execute(fmt::format("INSERT INTO t VALUES ({}, REPEAT('a', 3000000))", id));
  }
  cluster_->RunFor(2s);
  ASSERT_THAT(Query("SHOW BINARY LOGS"), testing::HasSubstr(";"));
  cluster_->GetPrimary(0).host().ShiftWallClock(72h);
  Execute("DELETE FROM t");
  cluster_->RunFor(70s);
  EXPECT_THAT(Query("SHOW BINARY LOGS"), testing::HasSubstr(".000001,"));
}

}  // namespace
}  // namespace twinleaf::aggregator
