#include "replication/restart/divergence.h"

#include <gtest/gtest.h>

namespace twinleaf::replication {
namespace {

TEST(DivergenceTest, RemainsOfADeletedCopyDoNotCatchUpAcrossAnUncomparedRestart) {
  constexpr NodeId kNodeId = 2;
  constexpr LogPosition kCheckpoint{1, 5};
  const PartitionLog primary_log(0, /*store=*/nullptr, {1, 9});
  topology::Partition partition;
  partition.set_epoch(4);
  partition.add_copies()->set_node_id(kNodeId);
  const auto classify = [&] {
    return ClassifyDivergence(partition, primary_log, kNodeId, kCheckpoint, {&kCheckpoint, 1},
                              std::nullopt);
  };
  EXPECT_EQ(classify(), Divergence::kNone);
  partition.set_uncompared_epoch(2);
  EXPECT_EQ(classify(), Divergence::kUnrelated);
  // A copy that has stayed in the map still has its whole log.
  partition.mutable_copies(0)->set_boot_id(1);
  EXPECT_EQ(classify(), Divergence::kNone);
}

}  // namespace
}  // namespace twinleaf::replication
