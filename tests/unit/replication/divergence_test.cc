#include "replication/restart/divergence.h"

#include <gtest/gtest.h>

#include "storage/write_batch.h"
#include "tests/unit/replication/test_cluster.h"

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

TEST(DivergenceTest, TailIsReflectedUnlessTheRowsShowOtherValues) {
  using Kind = storage::Mutation::Kind;
  TestCluster cluster({.partition_count = 1, .active_version = cluster_version::kBaseline});
  storage::RowStore& store = *cluster.GetLeaf(1)->store;
  constexpr PartitionId kPartitionId = 7;
  const auto encode_batch = [](const storage::Mutation& mutation) {
    std::string batch;
    storage::AppendMutation(mutation, &batch);
    return batch;
  };
  ASSERT_TRUE(store.Apply(kPartitionId, {1, 1}, encode_batch({Kind::kPut, "a", "1"})).ok());
  const auto is_reflected = [&](const storage::Mutation& mutation) {
    PartitionLog log(kPartitionId, &store, {1, 1});
    EXPECT_TRUE(log.Replay({kPartitionId, {1, 2}, 1, encode_batch(mutation)}, 0).ok());
    log.CompareTailWithRows();
    return log.max_reflected_lsn() == 2;
  };
  EXPECT_TRUE(is_reflected({Kind::kPut, "a", "1"}));
  EXPECT_TRUE(is_reflected({Kind::kDelete, "b", ""}));
  EXPECT_TRUE(is_reflected({Kind::kDeleteRange, "a", "c"}));
  EXPECT_FALSE(is_reflected({Kind::kPut, "a", "2"}));
  EXPECT_FALSE(is_reflected({Kind::kPut, "b", "1"}));
  EXPECT_FALSE(is_reflected({Kind::kDelete, "a", ""}));

  store.EnableReflectedLsns();
  ASSERT_TRUE(store.Apply(kPartitionId, {1, 1}, encode_batch({Kind::kPut, "a", "1"})).ok());
  EXPECT_FALSE(is_reflected({Kind::kPut, "a", "1"}));
  EXPECT_FALSE(is_reflected({Kind::kDeleteRange, "a", "c"}));
  ASSERT_TRUE(store.Apply(kPartitionId, {1, 2}, encode_batch({Kind::kDeleteRange, "a", "c"})).ok());
  EXPECT_TRUE(is_reflected({Kind::kDeleteRange, "a", "c"}));
}

}  // namespace
}  // namespace twinleaf::replication
