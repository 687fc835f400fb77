#include "tests/simulation/control_plane_fixture.h"
#include "tests/support/programs/key_value_program.h"

namespace twinleaf::simulation {
namespace {

using namespace std::chrono_literals;

class WriteStallTest : public ControlPlaneFixture {
 protected:
  // Stalls the row store of partition 0's replica, and lets the primary learn that.
  void SetReplicaStalled(bool is_stalled) {
    cluster_->FindPartner(cluster_->GetPrimary(0))->disk().SetCompactionBlocked(is_stalled);
    cluster_->RunFor(200ms);
  }

  Duration MeasureWrite(size_t size) {
    const test_support::Step step{test_support::Step::Kind::kPut, 0, "key", std::string(size, 'x')};
    const Duration start_time = cluster_->now();
    EXPECT_EQ(cluster_->RunClient(
                  cluster_->GetAggregator(0),
                  [&](access::DataClient& client) {
                    return test_support::RunScript(*client.CreateSession(), {step}).status();
                  }),
              OkStatus());
    return cluster_->now() - start_time;
  }
};

TEST_F(WriteStallTest, StalledReplicaDelaysLargeWritesForALimitedTime) {
  StartCluster();
  SetReplicaStalled(true);
  SetReplicaStalled(false);
  EXPECT_LT(MeasureWrite(10'000), 100ms);

  SetReplicaStalled(true);
  EXPECT_LT(MeasureWrite(10), 100ms);
  const Duration delay = MeasureWrite(10'000);
  EXPECT_GT(delay, 2s);
  EXPECT_LT(delay, 3100ms);
  EXPECT_LT(MeasureWrite(10'000), 100ms);
}

TEST_F(WriteStallTest, StalledReplicaDelaysStagedCommits) {
  StartCluster({.engine = {.max_small_branch_size = 0, .max_unstaged_size = 0}});
  SetReplicaStalled(true);
  EXPECT_GT(MeasureWrite(10'000), 2s);
}

TEST_F(WriteStallTest, ReplicaReportsNoStallBeforeTheUpgradeIsFinalized) {
  StartCluster({.cluster_version = cluster_version::kSafetyFixes - 1});
  SetReplicaStalled(true);
  EXPECT_LT(MeasureWrite(10'000), 100ms);
}

}  // namespace
}  // namespace twinleaf::simulation
