#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <optional>
#include <vector>

#include "base/errors.h"
#include "tests/unit/replication/test_cluster.h"

namespace twinleaf::replication {
namespace {

using std::chrono::milliseconds;
using std::chrono::seconds;

// Leaf 2 has been down for so long that all its copies need snapshots.
class SegmentTransferTest : public testing::Test {
 protected:
  static constexpr PartitionId kRebuiltPartitionCount = 6;

  void StartCluster(ClusterVersion active_version = cluster_version::kSupported.max,
                    std::set<NodeId> row_copying_leaf_ids = {}) {
    cluster_.emplace(ClusterOptions{.leaf_count = 4,
                                    .partition_count = kRebuiltPartitionCount,
                                    .max_value_size = 2000,
                                    .replication = {.checkpoint_log_size = 128 << 10,
                                                    .max_retained_log_size = 128 << 10,
                                                    .max_segment_size = 64 << 10},
                                    .witness_log_limit = 0,
                                    .active_version = active_version,
                                    .row_copying_leaf_ids = std::move(row_copying_leaf_ids)});
    ASSERT_TRUE(cluster_->WaitForWrites(seconds(1)));
    cluster_->KillLeaf(2);
    cluster_->RunFor(seconds(4));
    cluster_->simulator.fabric().SetLatency(milliseconds(2), milliseconds(2));
  }

  void TearDown() override {
    EXPECT_TRUE(cluster_->Converge()) << cluster_->master.map()->state().DebugString();
    EXPECT_THAT(cluster_->violations, testing::IsEmpty());
  }

  uint64_t GetCopiedSize(PartitionId id) {
    return cluster_->GetLeaf(2)->GetCopyStatus(id).copied_bytes();
  }

  // Returns the partition.
  PartitionId WaitForUnfinishedTransfer() {
    PartitionId id = 0;
    EXPECT_TRUE(cluster_->WaitUntil([&] {
      id = (id + 1) % kRebuiltPartitionCount;
      return !cluster_->IsInSync(id, 2) && GetCopiedSize(id) > 3000 && GetCopiedSize(id) < 10'000;
    }));
    return id;
  }

  // Makes leaf 2 count the messages of transfers, and drop them.
  void InterceptTransfers() {
    cluster_->GetLeaf(2)->copy_transport->SetHandler(
        rpc::Service::kCatchUp, [this](const rpc::Message&) { ++intercepted_count_; });
  }

  std::optional<TestCluster> cluster_;
  int intercepted_count_ = 0;
};

TEST_F(SegmentTransferTest, BusiestPartitionsGetTheirCopiesFirst) {
  StartCluster();
  const std::vector<PartitionId> expected_order = {4, 1, 5, 0, 3, 2};
  int request_count = 100'000;
  for (const PartitionId id : expected_order) {
    cluster_->GetLeaf(1)->request_counts[id] = request_count /= 2;
  }
  cluster_->RunFor(milliseconds(200));
  cluster_->StartLeaf(2);
  std::vector<PartitionId> order;
  EXPECT_TRUE(cluster_->WaitUntil([&] {
    for (PartitionId id = 0; id < kRebuiltPartitionCount; ++id) {
      if (GetCopiedSize(id) < 3000 || std::ranges::count(order, id) > 0) continue;
      // The previous partition has all its rows, of which there are more than this.
      EXPECT_TRUE(order.empty() || cluster_->IsInSync(order.back(), 2) ||
                  GetCopiedSize(order.back()) > 15'000);
      order.push_back(id);
    }
    return order.size() == kRebuiltPartitionCount;
  }));
  EXPECT_EQ(order, expected_order);
}

TEST_F(SegmentTransferTest, BrokenLinkKeepsTheOldCopyAndRepeatsTheTransfer) {
  StartCluster();
  cluster_->StartLeaf(2);
  for (const NodeId id : {1, 2, 1}) {
    const PartitionId partition = WaitForUnfinishedTransfer();
    const LogPosition old_position = cluster_->GetLeaf(2)->log->GetCommittedPosition(partition);
    cluster_->GetLeaf(id)->copy_transport->CloseLink({3 - id, kCopyShard});
    cluster_->RunFor(milliseconds(30));
    EXPECT_EQ(cluster_->GetLeaf(2)->log->GetCommittedPosition(partition), old_position);
  }
}

TEST_F(SegmentTransferTest, PowerLossOfEitherLeafDuringATransferIsHarmless) {
  StartCluster();
  cluster_->StartLeaf(2);
  for (const NodeId id : {1, 2, 1, 2}) {
    WaitForUnfinishedTransfer();
    cluster_->CutPower(id);
    cluster_->StartLeaf(id);
  }
}

TEST_F(SegmentTransferTest, SilentReceiverDoesNotDelayOthers) {
  StartCluster();
  cluster_->StartLeaf(2);
  InterceptTransfers();
  ASSERT_TRUE(cluster_->WaitUntil([&] { return intercepted_count_ > 0; }));
  ASSERT_TRUE(cluster_->AddCopy(0, 3));
  EXPECT_TRUE(cluster_->WaitUntil([&] { return cluster_->IsInSync(0, 3); }, seconds(2)));
  // The transfer times out, and the next one begins.
  const int count = intercepted_count_;
  EXPECT_TRUE(cluster_->WaitUntil([&] { return intercepted_count_ > count; }, seconds(12)));
  cluster_->KillLeaf(2);
  cluster_->StartLeaf(2);
}

TEST_F(SegmentTransferTest, DamagedSegmentsAreReplacedByRowsAndThenRepaired) {
  StartCluster();
  simulated_io::SimulatedDisk& disk = cluster_->GetHost(1).disk();
  disk.SetSnapshotError(MakeError(errors::kCorruption, "a filter is damaged"));
  cluster_->StartLeaf(2);
  cluster_->RunFor(seconds(1));
  for (PartitionId id = 0; id < kRebuiltPartitionCount; ++id)
    EXPECT_FALSE(cluster_->IsInSync(id, 2));
  InterceptTransfers();
  disk.SetSnapshotError(OkStatus());
  EXPECT_TRUE(
      cluster_->WaitUntil([&] { return cluster_->GetPartition(0).primary_node_id() == 2; }));
  cluster_->KillLeaf(2);
  cluster_->StartLeaf(2);
}

TEST_F(SegmentTransferTest, RowsAreCopiedBeforeTheUpgradeIsFinalized) {
  StartCluster(cluster_version::kSafetyFixes);
  cluster_->StartLeaf(2);
  InterceptTransfers();
  EXPECT_TRUE(cluster_->WaitUntil([&] { return cluster_->IsHealthy(); }, seconds(5)));
  EXPECT_EQ(intercepted_count_, 0);
}

TEST_F(SegmentTransferTest, RowsAreCopiedFromALeafWithoutSegments) {
  StartCluster(cluster_version::kSupported.max, /*row_copying_leaf_ids=*/{1});
  cluster_->StartLeaf(2);
  EXPECT_TRUE(cluster_->WaitUntil([&] { return cluster_->IsHealthy(); }, seconds(5)));
}

}  // namespace
}  // namespace twinleaf::replication
