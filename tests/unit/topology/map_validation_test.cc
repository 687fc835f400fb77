#include "topology/map_validation.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <string>
#include <utility>

namespace twinleaf::topology {
namespace {

using testing::HasSubstr;

class MapValidationTest : public testing::Test {
 protected:
  MapValidationTest() {
    previous_.set_cluster_id(7);
    Partition& partition = *previous_.add_partitions();
    partition.set_epoch(3);
    partition.set_primary_epoch(1);
    partition.set_primary_node_id(1);
    for (const NodeId id : {1, 2}) {
      previous_.add_nodes()->set_id(id);
      partition.add_copies()->set_node_id(id);
    }
    state_ = previous_;
  }

  // Returns the error for `state_` on the primary, and undoes the changes of `state_`.
  std::string ValidateAndReset() {
    return std::string(GetMessage(ValidateMap(previous_, std::exchange(state_, previous_), 1)));
  }

  Partition& partition() { return *state_.mutable_partitions(0); }

  ClusterState previous_;
  ClusterState state_;
};

TEST_F(MapValidationTest, PromotionIsValid) {
  partition().set_epoch(4);
  partition().set_primary_epoch(4);
  partition().set_primary_node_id(2);
  EXPECT_EQ(ValidateAndReset(), "");
}

TEST_F(MapValidationTest, MalformedPartitionIsRejected) {
  partition().set_epoch(2);
  EXPECT_THAT(ValidateAndReset(), HasSubstr("lower epoch"));
  partition().set_primary_node_id(2);
  EXPECT_THAT(ValidateAndReset(), HasSubstr("another primary"));
  partition().mutable_copies()->DeleteSubrange(0, 1);
  EXPECT_THAT(ValidateAndReset(), HasSubstr("has no copy"));
  partition().mutable_copies(1)->set_node_id(1);
  EXPECT_THAT(ValidateAndReset(), HasSubstr("twice"));
  state_.add_partitions();
  EXPECT_THAT(ValidateAndReset(), HasSubstr("has 2 partitions"));
}

TEST_F(MapValidationTest, MalformedNodeIsRejected) {
  state_.mutable_nodes()->SwapElements(0, 1);
  EXPECT_THAT(ValidateAndReset(), HasSubstr("not sorted"));
  state_.mutable_nodes(0)->set_shard_count(UINT32_MAX);
  EXPECT_THAT(ValidateAndReset(), HasSubstr("threads"));
}

}  // namespace
}  // namespace twinleaf::topology
