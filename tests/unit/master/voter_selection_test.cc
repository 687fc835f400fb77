#include "master/voter_selection.h"

#include <gmock/gmock.h>

#include <string>

namespace twinleaf::master {
namespace {

using testing::ElementsAre;
using topology::Node;

class VoterSelectionTest : public testing::Test {
 protected:
  // Ids count from 1.
  void AddNode(Node::Role role, const std::string& failure_domain, NodeId partner_id = 0) {
    Node& node = *state_.add_nodes();
    node.set_id(state_.nodes_size());
    node.set_role(role);
    node.set_failure_domain(failure_domain);
    node.set_partner_id(partner_id);
  }

  std::set<NodeId> Converge(std::set<NodeId> voter_ids) const {
    for (int step = 0; step < 20; ++step) voter_ids = ChooseVoters(state_, voter_ids, {});
    EXPECT_EQ(ChooseVoters(state_, voter_ids, {}), voter_ids);
    return voter_ids;
  }

  topology::ClusterState state_;
};

TEST_F(VoterSelectionTest, CountIsOddAndGrowsWithTheCluster) {
  for (const size_t expected_count : {1, 1, 3, 3, 5, 5, 5}) {
    AddNode(Node::AGGREGATOR, "host");
    EXPECT_EQ(Converge({1}).size(), expected_count);
  }
}

TEST_F(VoterSelectionTest, PrefersAggregatorsAndAvoidsPartners) {
  for (const NodeId partner_id : {2, 1, 4, 3}) AddNode(Node::LEAF, "host", partner_id);
  for (int i = 0; i < 3; ++i) AddNode(Node::AGGREGATOR, "host");
  EXPECT_THAT(Converge({1, 2, 3, 4, 5}),
              ElementsAre(testing::AnyOf(1, 2), testing::AnyOf(3, 4), 5, 6, 7));
}

TEST_F(VoterSelectionTest, PrefersSeparateFailureDomainsToAggregators) {
  for (int i = 0; i < 5; ++i) AddNode(Node::AGGREGATOR, "rack-0");
  for (int i = 1; i < 5; ++i) AddNode(Node::LEAF, "rack-" + std::to_string(i));
  EXPECT_THAT(Converge({1, 2, 3, 4, 5}), ElementsAre(testing::Le(5), 6, 7, 8, 9));
}

TEST_F(VoterSelectionTest, ReplacesOneLostVoterAtATimeAndOnlyWithARunningNode) {
  for (int i = 0; i < 7; ++i) AddNode(Node::AGGREGATOR, "host");
  for (const NodeId id : {1, 2, 6}) FindMutableNode(state_, id)->set_is_down(true);
  EXPECT_THAT(ChooseVoters(state_, {1, 2, 3, 4, 5}, {}), ElementsAre(1, 2, 3, 4, 5));
  EXPECT_THAT(ChooseVoters(state_, {1, 2, 3, 4, 5}, {1, 2}), ElementsAre(2, 3, 4, 5, 7));
  EXPECT_THAT(ChooseVoters(state_, {2, 3, 4, 5, 7}, {1, 2}), ElementsAre(2, 3, 4, 5, 7));
}

TEST_F(VoterSelectionTest, LostVoterWithoutAReplacementIsRemovedUntilItReturns) {
  for (int i = 0; i < 3; ++i) AddNode(Node::AGGREGATOR, "host");
  EXPECT_THAT(ChooseVoters(state_, {1, 2, 3}, {2}), ElementsAre(1, 3));
  EXPECT_THAT(ChooseVoters(state_, {1, 3}, {}), ElementsAre(1, 2, 3));
  for (int i = 0; i < 2; ++i) AddNode(Node::AGGREGATOR, "host");
  EXPECT_THAT(ChooseVoters(state_, {1, 2, 3, 4, 5}, {2}), ElementsAre(3, 4, 5));
}

}  // namespace
}  // namespace twinleaf::master
