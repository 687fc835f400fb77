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
  ProbeRequests requests = detector.PlanProbes(state);
  EXPECT_EQ(requests.size(), 4);
  EXPECT_EQ(requests[kOtherLeafId].size(), 2);
}

// A new master has heard only from itself and two other nodes.
TEST(FailureDetectorTest, SilentNodesTakeTurnsAtFewObserversAndNoneFailsUnobserved) {
  using std::chrono::milliseconds;
  constexpr NodeId kNodeCount = 100;
  constexpr NodeId kObserverCount = 3;
  topology::ClusterState state;
  state.set_master_id(1);
  for (NodeId id = 1; id <= kNodeCount; ++id) state.add_nodes()->set_id(id);
  FailureDetector detector;
  ProbeRequests requests;
  std::set<NodeId> probed_ids;
  for (int tick = 0; tick < 100; ++tick, detector.AdvanceTime(milliseconds(100))) {
    for (NodeId id = 1; id <= kObserverCount; ++id) {
      Heartbeat heartbeat;
      EXPECT_LE(requests[id].size(), ProbePlan::kMaxTargetCount);
      for (const NodeId target_id : requests[id]) {
        ProbeResult& result = *heartbeat.add_probe_results();
        result.set_node_id(target_id);
        result.set_has_answered(true);
        probed_ids.insert(target_id);
      }
      detector.RecordHeartbeat(*FindNode(state, id), 0, heartbeat);
    }
    ASSERT_TRUE(detector.FindFailedNodes(state).empty()) << tick;
    requests = detector.PlanProbes(state);
  }
  EXPECT_EQ(probed_ids.size(), kNodeCount - kObserverCount);
}

}  // namespace
}  // namespace twinleaf::master
