#include <fmt/core.h>

#include <string>

#include "tests/unit/aggregator/cluster_fixture.h"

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

}  // namespace
}  // namespace twinleaf::aggregator
