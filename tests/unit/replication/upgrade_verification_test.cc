#include "replication/migrations/upgrade_verification.h"

#include <gtest/gtest.h>

#include <string>

namespace twinleaf::replication {
namespace {

using topology::Node;
using topology::Partition;

constexpr NodeId kLeafId = 1;
constexpr NodeId kPartnerId = 2;

// Under release 0.2.0, the partner has stopped in version 10, and the leaf has saved that map.
class UpgradeVerificationTest : public testing::Test {
 protected:
  UpgradeVerificationTest() {
    for (const NodeId id : {kLeafId, kPartnerId}) {
      Node& node = *state_.add_nodes();
      node.set_id(id);
      node.set_name(id == kLeafId ? "leaf" : "partner");
      node.set_role(Node::LEAF);
      node.set_boot_id(1);
      node.set_partner_id(kLeafId + kPartnerId - id);
      node.set_is_down(id == kPartnerId);
      node.set_is_stopping(id == kPartnerId);
    }
    Partition& partition = *state_.add_partitions();
    partition.set_epoch(5);
    partition.set_primary_epoch(2);
    partition.set_primary_node_id(kLeafId);
    partition.set_is_primary_started(true);
    partition.add_copies()->set_node_id(kLeafId);
    AddEvent(0, "node_stopped", "partner");
  }

  void AddEvent(int64_t seconds, const std::string& kind, const std::string& node_name) {
    topology::ClusterEvent& event = *state_.add_events();
    event.set_map_version(next_version_++);
    event.set_time_microseconds(seconds * 1'000'000);
    event.set_kind(kind);
    event.set_node_name(node_name);
  }

  Partition::Refusal CheckDisk() const { return CheckUnwitnessedDisk(state_, {kLeafId, 0}, disk_); }

  uint64_t next_version_ = 10;
  topology::ClusterState state_;
  DiskContents disk_{.map_version = 10, .last_epochs = {{0, 5}}};
};

TEST_F(UpgradeVerificationTest, LogMayLackOnlyTheLastEpochOfAStartedPrimary) {
  disk_.last_epochs[0] = 3;
  EXPECT_EQ(CheckDisk(), Partition::OLD_DISK);
  disk_.last_epochs[0] = 4;
  EXPECT_EQ(CheckDisk(), Partition::NO_REFUSAL);
  state_.mutable_partitions(0)->set_primary_epoch(5);
  EXPECT_EQ(CheckDisk(), Partition::OLD_DISK);
}

TEST_F(UpgradeVerificationTest, DiskMustHaveAMapThatTheLeafHasLongOutlived) {
  AddEvent(100, "node_stopped", "aggregator");
  AddEvent(111, "node_stopped", "leaf");
  AddEvent(200, "node_recovered", "leaf");
  EXPECT_EQ(CheckDisk(), Partition::OLD_DISK);
  ++disk_.map_version;
  EXPECT_EQ(CheckDisk(), Partition::NO_REFUSAL);
}

TEST_F(UpgradeVerificationTest, TimeWithoutTheLeafOrAMasterDoesNotCount) {
  AddEvent(100, "node_stopped", "aggregator");
  AddEvent(200, "master_elected", "aggregator");
  AddEvent(201, "leaf_failed", "leaf");
  AddEvent(300, "node_stopped", "aggregator");
  AddEvent(400, "node_recovered", "leaf");
  EXPECT_EQ(CheckDisk(), Partition::NO_REFUSAL);
}

TEST_F(UpgradeVerificationTest, LeafThatHasServedAloneForHoursNeedsConfirmation) {
  AddEvent(7200, "node_stopped", "leaf");
  EXPECT_EQ(CheckDisk(), Partition::UNWITNESSED_COPY);
}

TEST_F(UpgradeVerificationTest, SlowShutdownOfTheOtherNodesNeedsNoConfirmation) {
  AddEvent(600, "node_stopped", "leaf");
  AddEvent(7200, "node_stopped", "aggregator");
  AddEvent(7300, "node_recovered", "leaf");
  EXPECT_EQ(CheckDisk(), Partition::NO_REFUSAL);
}

TEST_F(UpgradeVerificationTest, RefusalLastsUntilTheDiskIsReplaced) {
  state_.mutable_partitions(0)->set_refusal(Partition::OLD_DISK);
  EXPECT_EQ(CheckDisk(), Partition::NO_REFUSAL);
  disk_.has_upgraded_map = true;
  EXPECT_EQ(CheckDisk(), Partition::OLD_DISK);
}

TEST_F(UpgradeVerificationTest, FailureOfThePartnerOutlastsItsEvent) {
  state_.clear_events();
  EXPECT_EQ(CheckDisk(), Partition::NO_REFUSAL);
  state_.mutable_nodes(1)->clear_is_stopping();
  EXPECT_EQ(CheckDisk(), Partition::UNWITNESSED_COPY);
}

}  // namespace
}  // namespace twinleaf::replication
