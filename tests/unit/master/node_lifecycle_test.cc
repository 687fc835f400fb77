#include "master/node_lifecycle.h"

#include <gtest/gtest.h>

#include "base/cluster_version.h"
#include "topology/change_log_state.h"

namespace twinleaf::master {
namespace {

using topology::Node;

// A witness-only leaf with an empty data directory joins under the name of a leaf that is down.
class WitnessOnlyRegistrationTest : public testing::Test {
 protected:
  static constexpr NodeId kPredecessorId = 1;
  static constexpr NodeId kNewId = 2;

  Status RegisterAfter(Node::Assignment predecessor_assignment) {
    Node node;
    node.set_id(kPredecessorId);
    node.set_name("leaf");
    node.set_role(Node::LEAF);
    node.set_assignment(predecessor_assignment);
    node.set_is_down(true);
    PutNode(state_, node);
    node.set_id(kNewId);
    node.set_assignment(Node::WITNESS);
    node.set_min_cluster_version(cluster_version::kSupported.min);
    node.set_max_cluster_version(cluster_version::kSupported.max);
    Status status = CheckRegistration(state_, node);
    MapEditor editor(&state_, WallTime());
    RegisterNode(editor, node);
    return status;
  }

  topology::ClusterState state_;
};

TEST_F(WitnessOnlyRegistrationTest, SuccessorOfASpareStaysAWitness) {
  ASSERT_EQ(RegisterAfter(Node::SPARE), OkStatus());
  EXPECT_EQ(FindNode(state_, kNewId)->assignment(), Node::WITNESS);
  EXPECT_EQ(FindNode(state_, kPredecessorId)->assignment(), Node::REMOVING);
}

TEST_F(WitnessOnlyRegistrationTest, SuccessorOfAMemberIsRefused) {
  state_.add_home_leaf_ids(kPredecessorId);
  EXPECT_FALSE(RegisterAfter(Node::MEMBER).ok());
  EXPECT_EQ(FindNode(state_, kNewId), nullptr);
  EXPECT_EQ(state_.home_leaf_ids(0), kPredecessorId);
}

TEST(NodeRemovalTest, LeafStaysWhileTheCurrentFileOfTheBinaryLogNeedsIt) {
  using namespace std::chrono_literals;
  constexpr NodeId kLeafId = 1;
  topology::ClusterState state;
  Node& leaf = *state.add_nodes();
  leaf.set_id(kLeafId);
  leaf.set_role(Node::LEAF);
  leaf.set_assignment(Node::REMOVING);
  state.add_partitions()->add_copies()->set_node_id(kLeafId);
  topology::ChangeLogState log;
  log.mutable_binary_log()->set_id(1);
  topology::CatalogChange change;
  PutChangeLogState(log, change);
  *state.mutable_catalog()->mutable_entries() = change.puts();

  MapEditor editor(&state, WallTime());
  CopyTimes copy_times;
  RecordCopyTimes(state, std::vector<PartitionId>{0}, 100s, copy_times);
  DeleteRemovedNodes(editor, 100s, copy_times);
  state.mutable_partitions(0)->clear_copies();
  DeleteRemovedNodes(editor, 120s, copy_times);
  EXPECT_EQ(state.nodes_size(), 1);
  DeleteRemovedNodes(editor, 130s, copy_times);
  EXPECT_EQ(state.nodes_size(), 0);
}

}  // namespace
}  // namespace twinleaf::master
