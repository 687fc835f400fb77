#include <fmt/core.h>

#include <string>

#include "tests/simulation/aggregator/cluster_fixture.h"

namespace twinleaf::aggregator {
namespace {

using FullDiskTest = ClusterFixture;

TEST_F(FullDiskTest, LargeLoadFailsBeforeItTakesTheReserve) {
  StartSqlCluster({});
  Execute("CREATE TABLE t (id INT PRIMARY KEY, payload MEDIUMTEXT)");
  std::string file;
  for (int id = 1; id <= 320; ++id) file += fmt::format("{}\t{:x>60000}\n", id, "");
  client_->SetLocalFile(file);
  cluster_->GetLeaf(0).disk().SetNearlyFull(true);
  EXPECT_THAT(Query("LOAD DATA LOCAL INFILE 'rows' INTO TABLE t"),
              testing::StartsWith("ERROR 1030: No space left on device"));
  Execute("INSERT INTO t VALUES (1, '')");
  EXPECT_EQ(Query("SELECT COUNT(*) FROM t"), "1");
}

TEST_F(FullDiskTest, SchemaChangeFailsBeforeItTakesTheReserve) {
  StartSqlCluster({});
  Execute("CREATE TABLE t (id INT PRIMARY KEY, a INT)");
  Execute("INSERT INTO t VALUES (1, 1)");
  for (simulation::SimulatedNode* leaf : cluster_->leaves()) leaf->disk().SetNearlyFull(true);
  for (const char* clause : {"MODIFY id INT UNSIGNED", "ADD KEY (a)", "ADD UNIQUE (a)"}) {
    EXPECT_THAT(Query(fmt::format("ALTER TABLE t {}", clause)),
                testing::StartsWith("ERROR 1030: No space left on device"));
  }
  Execute("ALTER TABLE t MODIFY a INT NOT NULL");
  Execute("ALTER TABLE t DROP a");
  EXPECT_EQ(Query("SELECT * FROM t"), "1");
}

}  // namespace
}  // namespace twinleaf::aggregator
