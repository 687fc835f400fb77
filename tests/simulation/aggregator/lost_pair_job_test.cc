// The rows on a healthy pair that a job of a lost pair was changing.

#include <gtest/gtest-spi.h>

#include "catalog/catalog.h"
#include "execution/table_codec.h"
#include "tests/simulation/aggregator/cluster_fixture.h"

namespace twinleaf::aggregator {
namespace {

using namespace std::chrono_literals;
using simulation::SimulatedNode;

using LostPairJobTest = ClusterFixture;

// An expected failure: journal/bugs/open/lost-pair-locks-rows-through-job.md.
TEST_F(LostPairJobTest, ChildrenOfExpiringRowsStayReadable) {
  StartSqlCluster({.partition_count = 2});
  Execute("CREATE UNSHARDED TABLE visits (id INT PRIMARY KEY, created DATE)");
  Execute(
      "CREATE TABLE clicks (user_id INT, visit_id INT REFERENCES visits (id) ON DELETE CASCADE, "
      "PRIMARY KEY (user_id, visit_id), SHARD KEY (user_id))");
  Execute("CREATE TABLE users (id INT PRIMARY KEY)");
  Execute(
      "INSERT INTO visits WITH RECURSIVE r (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM r "
      "WHERE n < 1000) SELECT n, '2001-01-01' FROM r");
  Execute("INSERT INTO clicks SELECT id % 8, id FROM visits");
  Execute("ALTER TABLE visits TTL = created + INTERVAL 1 DAY");
  ASSERT_TRUE(cluster_->WaitUntil([&] { return Query("SELECT COUNT(*) FROM visits") != "1000"; }));

  // The next batch is prepared on the healthy pair, and waits for the stalled disk until the kill.
  const auto table =
      catalog::Catalog::Decode(GetState().catalog()).value()->FindTable("shop", "visits");
  const execution::IndexCodec codec(*table, table->GetPrimaryIndex());
  SimulatedNode& primary = cluster_->GetPrimary(codec.GetPartition(Row{Value::Int(1)}, 2));
  SimulatedNode& partner = *cluster_->FindPartner(primary);
  partner.disk().SetStalled(true);
  cluster_->RunFor(500ms);
  primary.Kill();
  partner.Kill();
  cluster_->RunFor(12s);

  int user_id = 0;
  while (Query(fmt::format("SELECT COUNT(*) FROM users WHERE id = {}", user_id)) != "0") {
    ASSERT_LT(++user_id, 8);
  }
  const std::string answer =
      Query(fmt::format("SELECT COUNT(*) >= 0 FROM clicks WHERE user_id = {}", user_id));
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(answer, "1"), "prepared transaction");
}

}  // namespace
}  // namespace twinleaf::aggregator
