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
  CopyCheckerTest() { cluster.RunFor(seconds(1)); }

  std::vector<Result> CompareCopies() {
    comparisons = cluster.copy_checker
                      ->CompareCopies([this] {
                        cluster.RunFor(milliseconds(5));
                        return OkStatus();
                      })
                      .value();
    std::vector<Result> results;
    results.reserve(comparisons.size());
    for (const auto& comparison : comparisons) results.push_back(comparison.result);
    return results;
  }

  // Gives the replica of partition 1, on leaf 1, a row that its primary lacks.
  void AddExtraRow() {
    TestLeaf& replica = *cluster.GetLeaf(1);
    std::string batch;
    storage::AppendMutation({.key = "extra", .value = "diverged value"}, &batch);
    ASSERT_EQ(replica.store->Apply(1, replica.log->GetCommittedPosition(1), batch), OkStatus());
  }

  TestCluster cluster{{.partition_count = 3, .max_value_size = 20'000}};
  std::vector<topology::CopyComparison> comparisons;
};

TEST_F(CopyCheckerTest, CopiesAreEqualWhileWritesContinue) {
  for (int round = 0; round < 20; ++round) EXPECT_THAT(CompareCopies(), Each(Result::kEqual));
}

TEST_F(CopyCheckerTest, ExtraRowIsDetected) {
  AddExtraRow();
  EXPECT_THAT(CompareCopies(), ElementsAre(Result::kEqual, Result::kDifferent, Result::kEqual));
}

TEST_F(CopyCheckerTest, DifferentCopiesAreSavedOnce) {
  AddExtraRow();
  ASSERT_EQ(CompareCopies()[1], Result::kDifferent);
  const auto reports = comparisons[1].reports;
  ASSERT_EQ(reports.size(), 2);
  ASSERT_EQ(CompareCopies()[1], Result::kDifferent);
  for (const auto& [node_id, report] : reports) {
    constexpr std::string_view kPrefix = "saved to ";
    ASSERT_TRUE(report.archive_result().starts_with(kPrefix)) << report.archive_result();
    const auto file = cluster.GetLeaf(node_id)
                          ->environment.disk
                          ->OpenFile(report.archive_result().substr(kPrefix.size()),
                                     io::Disk::OpenMode::kExisting)
                          .value();
    const std::string contents = file->Read(0, file->GetSize().value()).value();
    EXPECT_EQ(contents.find("diverged value") != std::string::npos, node_id == 1);
    EXPECT_EQ(comparisons[1].reports[node_id].archive_result(), report.archive_result());
  }
}

TEST_F(CopyCheckerTest, DifferentCopyDoesNotFillTheDisk) {
  AddExtraRow();
  cluster.simulator.GetHost(TestCluster::GetHostName(1)).disk().SetNearlyFull(true);
  ASSERT_EQ(CompareCopies()[1], Result::kDifferent);
  EXPECT_THAT(comparisons[1].reports[1].archive_result(),
              testing::StartsWith("not saved: the free disk"));
  EXPECT_THAT(comparisons[1].reports[2].archive_result(), testing::StartsWith("saved to"));
}

TEST_F(CopyCheckerTest, CopyThatCatchesUpIsAwaited) {
  cluster.GetLeaf(2)->process.SetPaused(true);
  cluster.RunFor(seconds(3));
  cluster.GetLeaf(2)->process.SetPaused(false);
  // The leaf is up again, but cannot catch up yet.
  cluster.SetBlocked(1, 2, true);
  cluster.RunFor(milliseconds(300));
  cluster.simulator.Schedule(seconds(2), [this] { cluster.simulator.fabric().Heal(); });
  EXPECT_THAT(CompareCopies(), Each(Result::kEqual));
}

TEST_F(CopyCheckerTest, CopyThatCannotCatchUpEndsTheWait) {
  cluster.GetLeaf(2)->process.SetPaused(true);
  cluster.RunFor(seconds(3));
  cluster.GetLeaf(2)->process.SetPaused(false);
  cluster.SetBlocked(1, 2, true);
  cluster.RunFor(milliseconds(300));
  EXPECT_THAT(CompareCopies(), Each(Result::kSingleCopy));
  EXPECT_EQ(comparisons[0].error, "the second copy is catching up");
}

TEST_F(CopyCheckerTest, RequestThatIsLostBetweenTheLeavesEndsTheWait) {
  cluster.master.is_available = false;
  // A reset loses a random part of the data in flight.
  for (int round = 0; round < 30; ++round) {
    cluster.SetBlocked(1, 2, true);
    cluster.SetBlocked(2, 1, true);
    int wait_count = 0;
    const auto result = cluster.copy_checker->CompareCopies([&] {
      cluster.RunFor(milliseconds(2));
      if (++wait_count == 1) {
        cluster.simulator.fabric().BreakConnections(TestCluster::GetHostName(1),
                                                    TestCluster::GetHostName(2));
        cluster.simulator.fabric().Heal();
      }
      return wait_count < 2500 ? OkStatus() : absl::DeadlineExceededError("no result after 5 s");
    });
    ASSERT_EQ(result.status(), OkStatus());
    cluster.RunFor(milliseconds(300));
  }
}

TEST_F(CopyCheckerTest, FrozenLeafEndsTheWait) {
  cluster.GetLeaf(2)->process.SetPaused(true);
  // The copy would otherwise be dropped just before or just after the last comparison starts.
  cluster.master.holds_requests = true;
  EXPECT_THAT(CompareCopies(), Each(Result::kFailed));
  cluster.master.holds_requests = false;
  cluster.RunFor(seconds(1));
  EXPECT_THAT(CompareCopies(), Each(Result::kSingleCopy));
}

}  // namespace
}  // namespace twinleaf::replication
