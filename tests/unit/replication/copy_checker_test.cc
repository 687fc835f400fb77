#include "topology/copy_checker.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "storage/write_batch.h"
#include "tests/unit/replication/test_cluster.h"

namespace twinleaf::replication {
namespace {

using std::chrono::milliseconds;
using std::chrono::seconds;
using testing::Each;
using testing::ElementsAre;
using Result = topology::CopyComparison::Result;

class CopyCheckerTest : public testing::Test {
 protected:
  explicit CopyCheckerTest(PartitionId partition_count = 3)
      : cluster({.partition_count = partition_count, .max_value_size = 20'000}) {
    cluster.RunFor(seconds(1));
  }

  std::vector<Result> CompareCopies() {
    const auto comparisons = cluster.copy_checker->CompareCopies([this] {
      cluster.RunFor(milliseconds(5));
      return OkStatus();
    });
    std::vector<Result> results;
    for (const auto& comparison : comparisons.value()) results.push_back(comparison.result);
    return results;
  }

  TestCluster cluster;
};

TEST_F(CopyCheckerTest, CopiesAreEqualWhileWritesContinue) {
  for (int round = 0; round < 20; ++round) EXPECT_THAT(CompareCopies(), Each(Result::kEqual));
}

TEST_F(CopyCheckerTest, ExtraRowIsDetected) {
  TestLeaf& replica = *cluster.GetLeaf(1);
  std::string batch;
  storage::AppendMutation({.key = "extra", .value = "1"}, &batch);
  ASSERT_TRUE(replica.store->Apply(1, replica.log->GetCommittedPosition(1), batch).ok());
  EXPECT_THAT(CompareCopies(), ElementsAre(Result::kEqual, Result::kDifferent, Result::kEqual));
}

// A second request to one primary would race with the removal of the frozen copies.
class OnePrimaryPerLeafTest : public CopyCheckerTest {
 protected:
  OnePrimaryPerLeafTest() : CopyCheckerTest(2) {}
};

TEST_F(OnePrimaryPerLeafTest, FrozenLeafEndsTheWait) {
  cluster.GetLeaf(2)->process.SetPaused(true);
  EXPECT_THAT(CompareCopies(), Each(Result::kFailed));
  cluster.RunFor(seconds(1));
  EXPECT_THAT(CompareCopies(), Each(Result::kSingleCopy));
}

}  // namespace
}  // namespace twinleaf::replication
