#include "master/failure_detector.h"

#include <gtest/gtest.h>

#include <chrono>

namespace twinleaf::master {
namespace {

using topology::Node;

// Leaves 1 and 2 are silent partners. The aggregators 3 to 7 precede the only other leaf.
TEST(FailureDetectorTest, AnotherLeafObservesALeafWithoutItsPartner) {
  constexpr NodeId kOtherLeafId = 8;
  topology::ClusterState state;
  state.set_master_id(3);
  FailureDetector detector;
  for (NodeId id = 1; id <= kOtherLeafId; ++id) {
    Node& node = *state.add_nodes();
    node.set_id(id);
    node.set_role(id <= 2 || id == kOtherLeafId ? Node::LEAF : Node::AGGREGATOR);
    if (id <= 2) {
      node.set_partner_id(3 - id);
    } else {
      detector.RecordHeartbeat(node, node.boot_id(), {});
    }
  }
  ASSERT_TRUE(detector.FindFailedNodes(state).empty());
  FailureDetector::ProbeRequests requests = detector.PlanProbes(state);
  EXPECT_EQ(requests.size(), 4);
  EXPECT_EQ(requests[kOtherLeafId].size(), 2);
}

}  // namespace
}  // namespace twinleaf::master
