#include "catalog/catalog.h"
#include "execution/table_codec.h"
#include "tests/simulation/aggregator/cluster_fixture.h"

namespace twinleaf::aggregator {
namespace {

using namespace std::chrono_literals;
using simulation::SimulatedNode;

class LostPairJobTest : public ClusterFixture {
 protected:
  // `key` is the value of the table's first column.
  SimulatedNode& GetPrimaryOfRow(std::string_view table_name, int key) {
    const auto table =
        catalog::Catalog::Decode(GetState().catalog()).value()->FindTable("shop", table_name);
    const execution::IndexCodec codec(*table, table->GetPrimaryIndex());
    return cluster_->GetPrimary(codec.GetPartition(Row{Value::Int(key)}, 2));
  }
};

TEST_F(LostPairJobTest, ChildrenOfExpiringRowsStayReadable) {
  StartSqlCluster({.partition_count = 2});
  Execute("CREATE UNSHARDED TABLE visits (id INT PRIMARY KEY, created DATE)");
  Execute(
      "CREATE TABLE clicks (user_id INT, visit_id INT REFERENCES visits (id) ON DELETE CASCADE, "
      "PRIMARY KEY (user_id, visit_id), SHARD KEY (user_id))");
  SimulatedNode& primary = GetPrimaryOfRow("visits", 1);
  SimulatedNode& partner = *cluster_->FindPartner(primary);
  int user_id = 0;
  while (&GetPrimaryOfRow("clicks", user_id) == &primary) ++user_id;
  ASSERT_NE(&GetPrimaryOfRow("clicks", user_id), &partner);
  Execute("ALTER TABLE visits TTL = created + INTERVAL 1 DAY");

  // Whenever a batch commits, it prepares on the healthy pair and waits for the stalled disk. Only
  // then does a plain read of the clicks wait. The stalls are too short for a failover.
  const std::string read = fmt::format("SELECT COUNT(*) FROM clicks WHERE user_id = {}", user_id);
  Execute("SET max_execution_time = 20");
  std::string count = "0";
  for (int stall_count = 0; !count.starts_with("ERROR 3024"); ++stall_count) {
    ASSERT_LT(stall_count, 200) << "no batch has been prepared";
    partner.disk().SetStalled(false);
    cluster_->RunFor(1ms);
    if (count == "0") {
      Execute("BEGIN");
      Execute("INSERT INTO visits VALUES (1, '2001-01-01'), (2, '2001-01-01')");
      Execute(fmt::format("INSERT INTO clicks SELECT {}, id FROM visits", user_id));
      Execute("COMMIT");
    }
    partner.disk().SetStalled(true);
    cluster_->RunFor(150ms);
    count = Query(read);
  }
  Execute("SET max_execution_time = 0");
  primary.Kill();
  partner.Kill();
  cluster_->RunFor(5s);
  EXPECT_EQ(Query(read), "2");
  EXPECT_EQ(Query(read + " FOR UPDATE NOWAIT"), "2");

  partner.disk().SetStalled(false);
  ASSERT_EQ(primary.Start(), OkStatus());
  ASSERT_EQ(partner.Start(), OkStatus());
  EXPECT_TRUE(cluster_->WaitUntil([&] {
    cluster_->RunFor(1s);
    return Query(read) == "0";
  }));
  EXPECT_EQ(Query("SELECT COUNT(*) FROM visits"), "0");
}

// A master of release 0.4.0 does not run the batches that a leaf refuses.
TEST_F(LostPairJobTest, LeavesCommitBatchesOfSeveralPairsBeforeFinalization) {
  constexpr size_t kValueSize = 700;
  constexpr size_t kRowCount = 1000;
  StartSqlCluster({.cluster_version = cluster_version::kSafetyFixes - 1});
  Execute(fmt::format("CREATE TABLE t (id INT PRIMARY KEY, a VARBINARY({}))", kValueSize));
  Execute(
      fmt::format("INSERT INTO t WITH RECURSIVE r (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM r "
                  "WHERE n < {}) SELECT n, RPAD(n, {}, 'x') FROM r",
                  kRowCount, kValueSize));
  const std::string master = cluster_->GetMaster().name();
  const size_t initial_size = cluster_->fabric().GetTransmittedSize(master);
  Execute("ALTER TABLE t ADD UNIQUE KEY (a)");
  EXPECT_LT(cluster_->fabric().GetTransmittedSize(master) - initial_size,
            kRowCount * kValueSize / 2);
}

}  // namespace
}  // namespace twinleaf::aggregator
