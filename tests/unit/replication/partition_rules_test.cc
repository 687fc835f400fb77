#include "topology/partition_rules.h"

#include <gtest/gtest.h>

#include <array>
#include <functional>
#include <map>

namespace twinleaf::topology {
namespace {

// Leaf N is in its boot 10 * N. The partition has leaf 1 as its primary and leaf 2 as its replica.
class PartitionRulesTest : public testing::Test {
 protected:
  PartitionRulesTest() {
    PlacePartition(std::array<rpc::Endpoint, 2>{{{1, 0}, {2, 0}}}, get_leaf, &partition);
  }

  bool Request(NodeId requester, BootId requester_boot_id, PartitionChange::Kind kind,
               NodeId node_id = 0, Epoch epoch = 0) {
    PartitionChanges request;
    request.set_requester_node_id(requester);
    request.set_requester_boot_id(requester_boot_id);
    PartitionChange* change = request.add_changes();
    change->set_kind(kind);
    change->set_epoch(epoch != 0 ? epoch : partition.epoch());
    change->set_node_id(node_id);
    change->set_boot_id(leaves[node_id].boot_id);
    if (restart_point.new_epoch() != 0) *change->mutable_restart_point() = restart_point;
    return ApplyPartitionChanges(request, get_leaf, &partitions);
  }

  bool SetDown(NodeId node_id, bool is_down) {
    leaves[node_id].is_down = is_down;
    return HandleLeafFailures(get_leaf, &partition);
  }

  bool IsInSync(NodeId node_id) const { return FindCopy(partition, node_id)->in_sync(); }

  void SetRestartPoint(Epoch last_epoch) {
    restart_point.set_new_epoch(partition.primary_epoch());
    restart_point.set_last_epoch(last_epoch);
    restart_point.set_last_lsn(5);
  }

  // Forces leaf 1 with a log that ends in `last_epoch`, and returns `has_unverified_tail`.
  bool ForceLog(Epoch last_epoch) {
    SetDown(1, false);
    EXPECT_TRUE(AcceptDataLoss(1, get_leaf, &partition));
    SetRestartPoint(last_epoch);
    EXPECT_TRUE(Request(1, 10, PartitionChange::REPORT_LOSS_POINT));
    return partition.has_unverified_tail();
  }

  void FailOverWithLogPosition() {
    ASSERT_TRUE(SetDown(1, true));
    SetRestartPoint(1);
    ASSERT_TRUE(Request(2, 20, PartitionChange::DROP_COPY, 1));
    ASSERT_TRUE(Request(2, 20, PartitionChange::CONFIRM_PRIMARY));
  }

  RestartPoint restart_point;  // Of the next requests.
  std::map<NodeId, LeafState> leaves{{1, {false, 10}}, {2, {false, 20}}, {3, {false, 30}}};
  std::function<LeafState(NodeId)> get_leaf = [this](NodeId node_id) { return leaves[node_id]; };
  google::protobuf::RepeatedPtrField<Partition> partitions;
  Partition& partition = *partitions.Add();
};

TEST_F(PartitionRulesTest, PromotionIsCompleteOnlyAfterTheConfirmation) {
  EXPECT_TRUE(SetDown(1, true));
  EXPECT_FALSE(HandleLeafFailures(get_leaf, &partition));
  EXPECT_EQ(partition.primary_node_id(), 2);
  EXPECT_TRUE(IsInSync(1));
  EXPECT_FALSE(IsServing(partition, get_leaf));
  EXPECT_TRUE(Request(2, 20, PartitionChange::CONFIRM_PRIMARY));
  EXPECT_TRUE(IsServing(partition, get_leaf));
  EXPECT_EQ(partition.epoch(), 2);
  EXPECT_TRUE(IsInSync(1));
  EXPECT_FALSE(Request(1, 10, PartitionChange::DROP_COPY, 2));
  EXPECT_TRUE(Request(2, 20, PartitionChange::DROP_COPY, 1));
  EXPECT_FALSE(IsInSync(1));
}

TEST_F(PartitionRulesTest, FailedCopyStaysInSyncUntilThePrimaryAsksToDropIt) {
  EXPECT_FALSE(SetDown(2, true));
  EXPECT_FALSE(SetDown(1, true));
  EXPECT_FALSE(DropFailedReplicas(get_leaf, &partition));
  EXPECT_TRUE(SetDown(2, false));
  EXPECT_TRUE(IsInSync(1) && IsInSync(2));
  EXPECT_TRUE(Request(2, 20, PartitionChange::DROP_COPY, 1));
  EXPECT_FALSE(IsInSync(1));
}

TEST_F(PartitionRulesTest, LastInSyncCopyIsNeitherDroppedNorReplaced) {
  SetDown(2, true);
  EXPECT_TRUE(DropFailedReplicas(get_leaf, &partition));
  SetDown(2, false);
  EXPECT_FALSE(SetDown(1, true));
  EXPECT_FALSE(Request(1, 10, PartitionChange::DROP_COPY, 1));
  EXPECT_FALSE(RemoveCopy(1, get_leaf, &partition));
  EXPECT_TRUE(AcceptDataLoss(2, get_leaf, &partition));
  EXPECT_TRUE(IsInSync(2) && !IsInSync(1));
  EXPECT_EQ(partition.loss_epoch(), partition.epoch());
}

TEST_F(PartitionRulesTest, PromotionOfARestartedReplicaKeepsTheFormerPrimaryInSync) {
  leaves[2].boot_id = 21;
  EXPECT_TRUE(SetDown(1, true));
  EXPECT_FALSE(HandleLeafFailures(get_leaf, &partition));
  EXPECT_TRUE(IsInSync(1));
  // The promoted copy finds that its disk is old.
  SetDown(1, false);
  EXPECT_TRUE(Request(2, 21, PartitionChange::DROP_COPY, 2));
  EXPECT_EQ(partition.primary_node_id(), 1);
}

TEST_F(PartitionRulesTest, RestartedPrimaryKeepsItsReplicaUntilItIsConfirmed) {
  leaves[1].boot_id = 11;
  EXPECT_FALSE(SetDown(2, true));
  EXPECT_FALSE(Request(1, 11, PartitionChange::DROP_COPY, 2));
  EXPECT_FALSE(Request(1, 10, PartitionChange::DROP_COPY, 2));
  EXPECT_FALSE(RemoveCopy(2, get_leaf, &partition) || DropFailedReplicas(get_leaf, &partition));
  EXPECT_TRUE(Request(1, 11, PartitionChange::CONFIRM_PRIMARY));
  EXPECT_FALSE(IsInSync(2));
}

TEST_F(PartitionRulesTest, AdmissionNeedsTheEpochAndThePrimarysBoot) {
  ASSERT_TRUE(AddCopy({3, 0}, &partition));
  const Epoch epoch = partition.epoch();
  EXPECT_FALSE(Request(2, 20, PartitionChange::ADMIT_COPY, 3));
  EXPECT_FALSE(Request(1, 11, PartitionChange::ADMIT_COPY, 3));
  EXPECT_TRUE(Request(1, 10, PartitionChange::DROP_COPY, 3));
  EXPECT_FALSE(Request(1, 10, PartitionChange::ADMIT_COPY, 3, epoch));
  EXPECT_TRUE(Request(1, 10, PartitionChange::ADMIT_COPY, 3));
  EXPECT_EQ(CountAvailableCopies(partition, get_leaf), 3);
}

TEST_F(PartitionRulesTest, FailureOfTheTargetCancelsAMove) {
  EXPECT_FALSE(Request(1, 10, PartitionChange::HAND_OVER, 2));
  EXPECT_TRUE(RequestMove(2, get_leaf, &partition));
  SetDown(2, true);
  EXPECT_TRUE(Request(1, 10, PartitionChange::DROP_COPY, 2));
  EXPECT_EQ(partition.move_target_node_id(), 0);
  EXPECT_FALSE(RequestMove(2, get_leaf, &partition));
}

TEST_F(PartitionRulesTest, ForcedLogIsVerifiedByTheRecordedPositionOfAFailover) {
  FailOverWithLogPosition();
  EXPECT_FALSE(ForceLog(1));
}

TEST_F(PartitionRulesTest, ForcedLogFromBeforeAnUnrecordedFailoverIsUnverifiedUntilTheRepairEnds) {
  ASSERT_TRUE(SetDown(1, true));
  EXPECT_TRUE(ForceLog(1));
  EXPECT_TRUE(ForceLog(partition.epoch()));
  EXPECT_TRUE(EndRepair(&partition));
  EXPECT_FALSE(ForceLog(partition.epoch()));
}

TEST_F(PartitionRulesTest, ForcedLogOfARemovedCopyIsUnverified) {
  FailOverWithLogPosition();
  ASSERT_TRUE(RemoveCopy(1, get_leaf, &partition));
  ASSERT_TRUE(AddCopy({1, 0}, &partition));
  EXPECT_TRUE(ForceLog(1));
}

TEST_F(PartitionRulesTest, ForcedLogFromBeforeAFailoverOfADivergedCopyIsUnverified) {
  FailOverWithLogPosition();
  partition.set_refusal(Partition::DIVERGED_COPY);
  EXPECT_TRUE(ForceLog(1));
}

}  // namespace
}  // namespace twinleaf::topology
