#include "topology/witness_selection.h"

#include <gmock/gmock.h>

#include <map>
#include <set>
#include <string>

namespace twinleaf::topology {
namespace {

using testing::Contains;
using testing::ElementsAre;
using testing::Not;

// Leaves 1 and 2, 3 and 4 and so on are partners, and the aggregators follow them.
ClusterState CreateState(NodeId leaf_count, NodeId aggregator_count, NodeId domain_count) {
  ClusterState state;
  for (NodeId id = 1; id <= leaf_count + aggregator_count; ++id) {
    Node& node = *state.add_nodes();
    node.set_id(id);
    node.set_failure_domain(std::to_string(id % domain_count));
    if (id > leaf_count) continue;
    node.set_role(Node::LEAF);
    node.set_partner_id(id % 2 == 1 ? id + 1 : id - 1);
  }
  return state;
}

std::vector<NodeId> ChooseAmongAll(const ClusterState& state, NodeId leaf_id) {
  return ChooseWitnesses(state, leaf_id, [](NodeId) { return false; });
}

TEST(WitnessSelectionTest, SmallestClusterUsesItsAggregator) {
  EXPECT_THAT(ChooseAmongAll(CreateState(2, 1, 1), 1), ElementsAre(3));
}

TEST(WitnessSelectionTest, LargeClusterSpreadsOverDomainsPairsAndLeaves) {
  const ClusterState state = CreateState(200, 40, 5);
  std::map<NodeId, int> pair_counts;
  for (NodeId leaf_id = 1; leaf_id < 200; leaf_id += 2) {
    std::set<NodeId> domains = {leaf_id % 5, (leaf_id + 1) % 5};
    std::set<NodeId> pairs = {(leaf_id + 1) / 2};
    for (const NodeId id : ChooseAmongAll(state, leaf_id)) {
      domains.insert(id % 5);
      pairs.insert((id + 1) / 2);
      EXPECT_LE(++pair_counts[id], 8);
    }
    EXPECT_EQ(domains.size(), 5);
    EXPECT_EQ(ChooseAmongAll(state, leaf_id), ChooseAmongAll(state, leaf_id + 1));
    EXPECT_EQ(pairs.size(), 4);
  }
}

TEST(WitnessSelectionTest, SoloLeafAvoidsItsOwnDomain) {
  ClusterState state = CreateState(12, 9, 3);
  for (Node& node : *state.mutable_nodes()) node.set_is_down(node.failure_domain() == "2");
  for (const NodeId id : ChooseAmongAll(state, 1)) EXPECT_EQ(id % 3, 0);
}

TEST(WitnessSelectionTest, AvoidsVotersAndNodesThatAreDownOrExcluded) {
  ClusterState state = CreateState(20, 3, 1);
  const std::vector<NodeId> before = ChooseAmongAll(state, 1);
  state.add_voter_ids(before[0]);
  FindMutableNode(state, before[1])->set_is_down(true);
  const auto after = ChooseWitnesses(state, 1, [&](NodeId id) { return id == before[2]; });
  EXPECT_EQ(after.size(), kWitnessCount);
  for (const NodeId id : before) EXPECT_THAT(after, Not(Contains(id)));
}

}  // namespace
}  // namespace twinleaf::topology
