#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "tests/unit/transaction/scripted_cluster.h"

// Commits that are in doubt because a participant is lost for longer than a failover takes.
namespace twinleaf::transaction {
namespace {

using PendingRecords = ScriptedCluster::PendingRecords;
using namespace std::chrono_literals;

const NodeId kCoordinator = ScriptedCluster::GetAggregatorId(0);

// `writer` has an open transaction with a write in the partitions 0, its anchor, and 1.
class WithdrawalTest : public testing::Test {
 protected:
  WithdrawalTest() {
    writer.Begin();
    EXPECT_EQ(Describe(writer.Run({Put(0, "a", "1"), Put(1, "a", "1")})), "");
  }

  std::string LockRow(PartitionId partition, Duration timeout) {
    return Describe(reader.Wait(
        reader.Start({{test_support::Step::Kind::kGetForUpdate, partition, "a"}}), timeout));
  }

  void WaitForVoteRecords(size_t count) {
    ASSERT_TRUE(cluster.simulator().RunUntil(
        [&] { return cluster.CountMetadata(MetadataKind::kVote) == count; }, 5s));
  }

  ScriptedCluster cluster;
  ScriptedClient writer{&cluster, 0};
  ScriptedClient reader{&cluster, 1};
};

class LostParticipantTest : public WithdrawalTest,
                            public testing::WithParamInterface<std::tuple<int, PendingRecords>> {};

TEST_P(LostParticipantTest, SurvivorFreesItsRowsAndTheReturningParticipantAborts) {
  const auto [lost, pending_records] = GetParam();
  cluster.SetLogPaused(lost, true);
  const auto commit = writer.StartCommit();
  cluster.simulator().RunFor(20ms);
  cluster.SetPaused(kLeaves[lost], true);
  EXPECT_EQ(Describe(reader.Wait(reader.Start({Get(1 - lost, "a")}), 4s)), "");
  EXPECT_EQ(Describe(writer.Wait(commit, 200ms)), "error 1213");
  EXPECT_EQ(LockRow(1 - lost, 20ms), "");

  cluster.Kill(kLeaves[lost]);
  cluster.Kill(kCoordinator);
  cluster.simulator().RunFor(600s);
  cluster.FailOver(lost, 2, pending_records);
  cluster.simulator().RunFor(1ms);
  EXPECT_EQ(LockRow(lost, 2s), "");
  WaitForVoteRecords(0);
}

INSTANTIATE_TEST_SUITE_P(AnchorAndOther, LostParticipantTest,
                         testing::Combine(testing::Values(0, 1),
                                          testing::Values(PendingRecords::kKept,
                                                          PendingRecords::kLost)));

TEST_F(WithdrawalTest, VoteThatTheAnchorCountedIsNotWithdrawnAfterAFailover) {
  cluster.HoldMessages(kLeaves[0], kCoordinator, MessageType::kReply);
  const auto commit = writer.StartCommit();
  cluster.simulator().RunFor(20ms);
  cluster.SetPaused(kCoordinator, true);
  // The anchor commits by itself and is lost. The other participant never logs the decision.
  WaitForVoteRecords(2);
  cluster.SetLogPaused(1, true);
  ASSERT_EQ(LockRow(0, 1s), "a=1");
  cluster.Kill(kLeaves[0]);
  cluster.Kill(kLeaves[1]);
  cluster.FailOver(1, 2, PendingRecords::kLost);
  cluster.SetPaused(kCoordinator, false);
  EXPECT_EQ(Describe(writer.Wait(commit)), "error 1180");

  cluster.FailOver(0, 2, PendingRecords::kKept);
  EXPECT_EQ(LockRow(1, 2s), "a=1");
  EXPECT_EQ(LockRow(0, 2s), "a=1");
}

// An expected failure: journal/bugs/open/locks-after-pair-and-aggregator-loss.md.
TEST_F(WithdrawalTest, SurvivorFreesItsRowsIfTheAnchorIsLostAfterCountingItsVote) {
  cluster.HoldMessages(kLeaves[0], kCoordinator, MessageType::kReply);
  const auto commit = writer.StartCommit();
  cluster.simulator().RunFor(20ms);
  cluster.SetPaused(kCoordinator, true);
  WaitForVoteRecords(2);
  cluster.Kill(kLeaves[0]);
  cluster.SetPaused(kCoordinator, false);
  EXPECT_EQ(Describe(writer.Wait(commit)), "error 1180");
  const std::string rows = LockRow(1, 60s);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(rows.empty() || rows == "a=1") << rows, "error 1205");
}

TEST_F(WithdrawalTest, AnchorDoesNotCommitOnACountThatIsNotDurable) {
  cluster.HoldMessages(kLeaves[0], kCoordinator, MessageType::kReply);
  const auto commit = writer.StartCommit();
  cluster.simulator().RunFor(20ms);
  cluster.SetPaused(kCoordinator, true);
  cluster.SetLogPaused(1, true);
  EXPECT_EQ(LockRow(0, 3s), "unfinished");
}

TEST_F(WithdrawalTest, WithdrawalThatAFailoverLosesHasNoEffect) {
  cluster.SetLogPaused(0, true);
  const auto commit = writer.StartCommit();
  cluster.simulator().RunFor(20ms);
  cluster.Kill(kLeaves[0]);
  cluster.SetLogPaused(1, true);
  EXPECT_EQ(Describe(reader.Run({Get(1, "a")})), "error 1213");
  EXPECT_FALSE(commit->has_value());

  cluster.SetPaused(kCoordinator, true);
  cluster.FailOver(1, 2, PendingRecords::kLost);
  cluster.FailOver(0, 2, PendingRecords::kKept);
  cluster.simulator().RunFor(1ms);
  EXPECT_EQ(LockRow(1, 2s), "a=1");
  cluster.SetPaused(kCoordinator, false);
  EXPECT_EQ(Describe(writer.Wait(commit)), "ok");
}

TEST_F(WithdrawalTest, ParticipantThatReturnsFirstIsFreedAfterTheClientHasGivenUp) {
  for (const PartitionId partition : {0, 1}) cluster.SetLogPaused(partition, true);
  const auto commit = writer.StartCommit();
  cluster.simulator().RunFor(20ms);
  cluster.Kill(kLeaves[0]);
  cluster.Kill(kLeaves[1]);
  EXPECT_EQ(Describe(writer.Wait(commit)), "error 1180");
  cluster.simulator().RunFor(600s);
  cluster.FailOver(1, 2, PendingRecords::kKept);
  cluster.simulator().RunFor(1ms);
  EXPECT_EQ(LockRow(1, 1s), "");
}

TEST_F(WithdrawalTest, CommitReachesAParticipantThatReturnsWhileTheAnchorIsLost) {
  cluster.HoldMessages(kCoordinator, kLeaves[1], MessageType::kResolve);
  ASSERT_EQ(Describe(writer.Commit()), "ok");
  cluster.Kill(kLeaves[0]);
  cluster.Kill(kLeaves[1]);
  cluster.simulator().RunFor(600s);
  cluster.FailOver(1, 2, PendingRecords::kKept);
  cluster.simulator().RunFor(1ms);
  EXPECT_EQ(LockRow(1, 2s), "a=1");
}

}  // namespace
}  // namespace twinleaf::transaction
