// The binary log after the leaves have deleted records that its indexer still needs.

#include <gtest/gtest-spi.h>

#include "tests/simulation/aggregator/cluster_fixture.h"

namespace twinleaf::aggregator {
namespace {

using namespace std::chrono_literals;

using BinaryLogGapTest = ClusterFixture;

// An expected failure: journal/bugs/open/binary-log-cannot-skip-a-gap.md.
TEST_F(BinaryLogGapTest, NewSnapshotGetsAPositionAfterAGap) {
  simulation::ClusterOptions options{.aggregator_count = 1, .leaf_count = 2, .partition_count = 1};
  options.replication.log_retention_size = 0;
  StartSqlCluster(options);
  Execute("SET GLOBAL log_bin = ON");
  Execute("CREATE TABLE t (id INT PRIMARY KEY, body LONGBLOB)");
  ASSERT_THAT(Query("SHOW BINARY LOG STATUS"), testing::HasSubstr(".000001,"));
  for (int id = 0; id < 8; ++id) {
    Execute(fmt::format("INSERT INTO t VALUES ({}, REPEAT('a', 500000))", id));
  }
  // The indexer restarts at the last stored file, whose records the leaves delete meanwhile.
  cluster_->GetAggregator(0).Kill();
  cluster_->RunFor(30s);
  cluster_->StartNode(cluster_->GetAggregator(0));
  cluster_->RunFor(70s);
  client_ = Connect(0);
  const std::string answer = Query("SHOW BINARY LOG STATUS");
  EXPECT_NONFATAL_FAILURE(EXPECT_THAT(answer, testing::Not(testing::StartsWith("ERROR"))), "1236");
}

}  // namespace
}  // namespace twinleaf::aggregator
