#include "replication/shard_context.h"

#include <gtest/gtest.h>

#include "tests/unit/replication/test_cluster.h"

namespace twinleaf::replication {
namespace {

using namespace std::chrono_literals;

TEST(ShardContextTest, SeveralSlowStartsOfPrimariesDelayTheNextOne) {
  TestCluster cluster({});
  ShardContext context{.environment = cluster.GetLeaf(1)->environment};
  const MonotonicTime now = context.GetTime();
  context.RecordStart(now - 30ms);
  EXPECT_LE(context.next_start_time, now);
  context.RecordStart(now - 30ms);
  EXPECT_GT(context.next_start_time, now);
}

}  // namespace
}  // namespace twinleaf::replication
