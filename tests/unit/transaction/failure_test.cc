#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <deque>
#include <string>
#include <vector>

#include "tests/unit/transaction/scripted_cluster.h"

// Scripted interleavings of failures with writes and commits.
namespace twinleaf::transaction {
namespace {

using PendingRecords = ScriptedCluster::PendingRecords;
using namespace std::chrono_literals;

const NodeId kFirstAggregator = ScriptedCluster::GetAggregatorId(0);

class FailureTest : public testing::Test {
 protected:
  explicit FailureTest(const EngineOptions& options = {}) : cluster(1, options) {}

  // Opens a transaction of `first` with a write on each of the leaves 0 and 1.
  void BeginTwoWrites() {
    first.Begin();
    ASSERT_EQ(Describe(first.Run({Put(0, "a", "1"), Put(1, "b", "1")})), "");
  }

  // Locks both rows, so it also shows that their locks are free.
  std::string LockBothRows(Duration timeout) {
    using Kind = test_support::Step::Kind;
    return Describe(second.Wait(
        second.Start({{Kind::kGetForUpdate, 0, "a"}, {Kind::kGetForUpdate, 1, "b"}}), timeout));
  }

  // Returns the final value after a write whose record is in flight when its primary dies.
  std::string FailOverDuringWrite(PendingRecords pending_records) {
    cluster.SetLogPaused(0, true);
    const auto write = first.Start({Add(0, "a", 1)});
    cluster.simulator().RunFor(20ms);
    cluster.Kill(kLeaves[0]);
    cluster.simulator().RunFor(1s);
    cluster.FailOver(0, 1, pending_records);
    EXPECT_TRUE(first.Wait(write, 200ms).ok());
    return Describe(second.Run({Get(0, "a")}));
  }

  // Returns the final rows after a one-round insertion whose call reaches partition 1 only after
  // the anchor has given up. With `changes_term`, the call is routed for a later term there.
  std::string DelayInsertion(bool changes_term) {
    EXPECT_EQ(Describe(first.Run({Add(0, "a", 0), Add(1, "b", 0), Get(2, "c")})), "a=0 b=0");
    if (changes_term) cluster.AnnounceFailOver(1, 2, kFirstAggregator);
    const NodeId late_leaf = kLeaves[changes_term ? 2 : 1];
    cluster.HoldMessages(kFirstAggregator, late_leaf, MessageType::kWriteAndPrepare);
    const auto insertion = first.Start({Add(0, "a", 1), Add(1, "b", 1)}, {.is_insertion = true});
    cluster.simulator().RunFor(20ms);
    cluster.SetPaused(kFirstAggregator, true);
    cluster.simulator().RunFor(1300ms);
    if (changes_term) cluster.FailOver(1, 2, PendingRecords::kKept);
    cluster.SetPaused(kFirstAggregator, false);
    cluster.ReleaseMessages(kFirstAggregator, late_leaf);
    EXPECT_TRUE(first.Wait(insertion).ok());
    return LockBothRows(1s);
  }

  ScriptedCluster cluster;
  ScriptedClient first{&cluster, 0};
  ScriptedClient second{&cluster, 1};
};

TEST_F(FailureTest, WriteThatSurvivesFailoverIsAppliedOnce) {
  EXPECT_EQ(FailOverDuringWrite(PendingRecords::kKept), "a=1");
}

TEST_F(FailureTest, WriteThatIsLostInFailoverIsAppliedOnce) {
  EXPECT_EQ(FailOverDuringWrite(PendingRecords::kLost), "a=1");
}

class FailureWithoutOutcomeLookupTest : public FailureTest {
 protected:
  FailureWithoutOutcomeLookupTest() : FailureTest({.safeguards = {.looks_up_outcomes = false}}) {}
};

TEST_F(FailureWithoutOutcomeLookupTest, WriteIsAppliedTwice) {
  EXPECT_EQ(FailOverDuringWrite(PendingRecords::kKept), "a=2");
}

TEST_F(FailureTest, LostReplyIsRecoveredWithItsOutput) {
  ASSERT_EQ(Describe(first.Run({Add(0, "a", 1)})), "a=1");
  cluster.HoldMessages(kLeaves[0], kFirstAggregator, MessageType::kReply);
  const auto write = first.Start({Add(0, "a", 1)});
  cluster.simulator().RunFor(20ms);
  ASSERT_EQ(Describe(second.Run({Add(0, "a", 1)})), "a=3");
  cluster.BreakLink(kLeaves[0], kFirstAggregator);
  EXPECT_EQ(Describe(first.Wait(write)), "a=2");
}

TEST_F(FailureTest, PausedAggregatorDoesNotTakeExpiredOutcomeForFailure) {
  ASSERT_EQ(Describe(first.Run({Get(0, "a")})), "");
  cluster.HoldMessages(kLeaves[0], kFirstAggregator, MessageType::kReply);
  const auto write = first.Start({Add(0, "a", 1)});
  cluster.simulator().RunFor(20ms);
  cluster.SetPaused(kFirstAggregator, true);
  cluster.BreakLink(kLeaves[0], kFirstAggregator);
  cluster.simulator().RunFor(200s);
  ASSERT_EQ(cluster.CountMetadata(MetadataKind::kOutcome), 0);
  cluster.SetPaused(kFirstAggregator, false);
  EXPECT_EQ(Describe(first.Wait(write)), "error 1180");
  EXPECT_EQ(Describe(second.Run({Get(0, "a")})), "a=1");
}

TEST_F(FailureTest, ReplacedPrimaryAnswersNothingToAggregatorWithOldMap) {
  ASSERT_EQ(Describe(first.Run({Put(0, "a", "old")})), "");
  cluster.SetMapWithheld(kFirstAggregator, true);
  cluster.SetMapWithheld(kLeaves[0], true);
  cluster.FailOver(0, 1, PendingRecords::kLost);
  ASSERT_EQ(Describe(second.Run({Put(0, "a", "new")})), "");
  EXPECT_EQ(Describe(first.Run({Get(0, "a")})), "error 1213");
  EXPECT_EQ(Describe(first.Run({Put(0, "a", "stale")})), "error 1213");
  cluster.SetMapWithheld(kFirstAggregator, false);
  EXPECT_EQ(Describe(first.Run({Get(0, "a")})), "a=new");
}

TEST_F(FailureTest, TransactionReadsNothingFromAReplacedPrimaryThatHasItsBranch) {
  first.Begin();
  ASSERT_EQ(Describe(first.Run({Put(0, "a", "1")})), "");
  cluster.FailOverWithinLease(0, 2);
  ASSERT_EQ(Describe(second.Run({Put(0, "b", "new")})), "");
  EXPECT_EQ(Describe(first.Run({Get(0, "b")})), "error 1213");
}

TEST_F(FailureTest, LeafRejectsAnOutOfRangeCommitTimestamp) {
  BeginTwoWrites();
  cluster.HoldMessages(kFirstAggregator, kLeaves[1], MessageType::kResolve);
  ASSERT_EQ(Describe(first.Commit()), "ok");
  cluster.simulator().RunFor(20ms);
  const std::string held_payload = cluster.GetFirstHeldPayload(kFirstAggregator, kLeaves[1]);
  std::string payload;
  ByteWriter writer(&payload);
  DispatchMessages<Resolve>(held_payload, [&](Resolve message) {
    message.timestamp = UINT64_MAX;
    EncodeMessage(message, writer);
  });
  ASSERT_FALSE(payload.empty());
  cluster.SendPayload(kLeaves[2], kLeaves[1], rpc::Service::kResolution, payload);
  cluster.SendPayload(ScriptedCluster::GetAggregatorId(1), kLeaves[1], rpc::Service::kRequest,
                      payload);
  cluster.simulator().RunFor(100ms);
  cluster.ReleaseMessages(kFirstAggregator, kLeaves[1]);
  EXPECT_EQ(LockBothRows(2s), "a=1 b=1");
}

TEST_F(FailureTest, ReplacedAnchorWithALeaseDoesNotAbortACommittedTransaction) {
  cluster.SetMapWithheld(kLeaves[1], true);
  cluster.FailOverWithinLease(0, 2);
  BeginTwoWrites();
  cluster.HoldMessages(kFirstAggregator, kLeaves[1], MessageType::kResolve);
  ASSERT_EQ(Describe(first.Commit()), "ok");
  cluster.simulator().RunFor(20ms);
  cluster.Kill(kFirstAggregator);
  // Leaf 1 gets no decision, and asks the anchor's former primary, which never had the branch.
  cluster.simulator().RunFor(2s);
  cluster.SetMapWithheld(kLeaves[1], false);
  EXPECT_EQ(LockBothRows(2s), "a=1 b=1");
}

TEST_F(FailureTest, ReplacedPrimaryDoesNotHideACommittedTransactionFromItsReader) {
  const NodeId second_aggregator = ScriptedCluster::GetAggregatorId(1);
  BeginTwoWrites();
  cluster.HoldMessages(kFirstAggregator, kLeaves[1], MessageType::kResolve);
  ASSERT_EQ(Describe(first.Commit()), "ok");
  cluster.SetMapWithheld(second_aggregator, true);
  const auto read = second.Start({Get(0, "a"), Get(1, "b")}, {.is_scan = true});
  cluster.simulator().RunFor(100ms);
  cluster.FailOverWithinLease(1, 2);
  // The commit ends without leaf 1, which then asks the anchor about a deleted outcome.
  for (int i = 0; i < 20; ++i) {
    ASSERT_EQ(Describe(first.Run({Put(0, "c", "1")})), "");
    cluster.simulator().RunFor(100ms);
  }
  cluster.SetMapWithheld(second_aggregator, false);
  cluster.SetMapWithheld(kLeaves[1], false);
  EXPECT_THAT(Describe(second.Wait(read)), testing::AnyOf("a=1 b=1", "error 1213"));
}

TEST_F(FailureTest, ReadOfOneShardSeesAllOfATransactionThatAFailoverHasBroughtThere) {
  BeginTwoWrites();
  cluster.HoldMessages(kFirstAggregator, kLeaves[1], MessageType::kPrepare);
  const auto commit = first.StartCommit();
  cluster.simulator().RunFor(10ms);
  cluster.HoldMessages(kLeaves[1], kLeaves[1], MessageType::kResolve);
  cluster.FailOver(0, 1, PendingRecords::kKept);
  cluster.simulator().RunFor(2ms);
  const auto read = second.Start({Get(0, "a"), Get(1, "b")});
  cluster.simulator().RunFor(2ms);
  cluster.ReleaseMessages(kFirstAggregator, kLeaves[1]);
  ASSERT_EQ(Describe(first.Wait(commit)), "ok");
  EXPECT_EQ(Describe(second.Wait(read)), "a=1 b=1");
}

TEST_F(FailureTest, ShortLossOfLeaseDelaysStatementsWithoutErrors) {
  cluster.SetLease(0, false);
  const auto read = first.Start({Get(0, "a")});
  const auto write = second.Start({Add(0, "b", 1)});
  EXPECT_EQ(Describe(first.Wait(read, 2s)), "unfinished");
  EXPECT_FALSE(write->has_value());
  cluster.SetLease(0, true);
  EXPECT_EQ(Describe(first.Wait(read)), "");
  EXPECT_EQ(Describe(second.Wait(write)), "b=1");
}

TEST_F(FailureTest, FrozenLeafFailsItsStatementsFastAndNoOthers) {
  cluster.SetPaused(kLeaves[0], true);
  EXPECT_EQ(Describe(first.Wait(first.Start({Get(0, "a")}), 600ms)), "error 1213");
  EXPECT_EQ(Describe(first.Wait(first.Start({Put(3, "a", "1")}), 50ms)), "error 1213");
  EXPECT_EQ(Describe(first.Wait(first.Start({Scan(0), Scan(1)}), 50ms)), "error 1213");
  EXPECT_EQ(Describe(first.Run({Add(1, "b", 1), Add(2, "c", 1)})), "b=1 c=1");
  EXPECT_EQ(Describe(first.Wait(first.Start({Scan(1), Scan(2)}, {.statement = {}}), 50ms)),
            "b=1 c=1");
  cluster.simulator().RunFor(10s);
  cluster.SetPaused(kLeaves[0], false);
  cluster.simulator().RunFor(200ms);
  EXPECT_EQ(Describe(first.Run({Scan(0), Scan(3)})), "");
}

TEST_F(FailureTest, WriteInFlightToLostPairHasUnknownOutcome) {
  cluster.SetLogPaused(0, true);
  const auto write = first.Start({Add(0, "a", 1)});
  cluster.simulator().RunFor(20ms);
  cluster.Kill(kLeaves[0]);
  EXPECT_EQ(Describe(first.Wait(write)), "error 1180");
  EXPECT_EQ(Describe(second.Run({Add(0, "a", 1)})), "error 1213");
}

TEST_F(FailureTest, OpenTransactionRollsBackWhenParticipantFailsOver) {
  BeginTwoWrites();
  cluster.Kill(kLeaves[1]);
  cluster.FailOver(1, 2, PendingRecords::kKept);
  EXPECT_EQ(Describe(first.Commit()), "error 1213");
  EXPECT_EQ(LockBothRows(2s), "");
}

TEST_F(FailureTest, LockThatWasLostPreventsCommit) {
  first.Begin();
  ASSERT_EQ(Describe(first.Run({Put(0, "a", "1"), {test_support::Step::Kind::kGetShared, 1, "b"}})),
            "");
  cluster.FailOver(1, 2, PendingRecords::kKept);
  ASSERT_EQ(Describe(second.Run({Put(1, "b", "2")})), "");
  EXPECT_EQ(Describe(first.Commit()), "error 1213");
  EXPECT_EQ(LockBothRows(2s), "b=2");
}

class PrepareFailoverTest : public FailureTest,
                            public testing::WithParamInterface<std::tuple<int, PendingRecords>> {};

TEST_P(PrepareFailoverTest, CommitIsAllOrNothing) {
  const auto [partition, pending_records] = GetParam();
  BeginTwoWrites();
  cluster.SetLogPaused(partition, true);
  const auto commit = first.StartCommit();
  cluster.simulator().RunFor(20ms);
  cluster.Kill(kLeaves[partition]);
  cluster.simulator().RunFor(1500ms);
  cluster.FailOver(partition, 2, pending_records);
  const bool is_kept = pending_records == PendingRecords::kKept;
  EXPECT_EQ(Describe(first.Wait(commit, 200ms)), is_kept ? "ok" : "error 1213");
  EXPECT_EQ(LockBothRows(200ms), is_kept ? "a=1 b=1" : "");
}

INSTANTIATE_TEST_SUITE_P(AnchorAndOther, PrepareFailoverTest,
                         testing::Combine(testing::Values(0, 1),
                                          testing::Values(PendingRecords::kKept,
                                                          PendingRecords::kLost)));

TEST_F(FailureTest, FrozenAggregatorLosesItsLocksWithinTwoSeconds) {
  BeginTwoWrites();
  cluster.SetPaused(kFirstAggregator, true);
  EXPECT_EQ(LockBothRows(2s), "");
  cluster.SetPaused(kFirstAggregator, false);
  EXPECT_EQ(Describe(first.Commit()), "error 1213");
}

TEST_F(FailureTest, LeavesCommitWhenAggregatorFreezesAfterAllPrepares) {
  BeginTwoWrites();
  for (const NodeId leaf : kLeaves)
    cluster.HoldMessages(kFirstAggregator, leaf, MessageType::kResolve);
  ASSERT_EQ(Describe(first.Commit()), "ok");
  cluster.SetPaused(kFirstAggregator, true);
  EXPECT_EQ(Describe(second.Wait(second.Start({Get(0, "other")}), 20ms)), "");
  EXPECT_EQ(Describe(second.Wait(second.Start({Get(1, "b")}), 2s)), "b=1");
  EXPECT_EQ(LockBothRows(100ms), "a=1 b=1");
  cluster.simulator().RunFor(200s);
  EXPECT_EQ(cluster.CountMetadata(MetadataKind::kOutcome), 0);
}

TEST_F(FailureTest, LeavesDoNotResolveASlowCommitOfACoordinatorThatAnswers) {
  BeginTwoWrites();
  cluster.SetLogPaused(1, true);
  cluster.HoldMessages(kLeaves[0], kLeaves[1], MessageType::kResolve);
  cluster.HoldMessages(kLeaves[1], kLeaves[0], MessageType::kResolve);
  const auto commit = first.StartCommit();
  cluster.simulator().RunFor(4s);
  EXPECT_FALSE(cluster.HasHeldMessages(kLeaves[0], kLeaves[1]));
  EXPECT_FALSE(cluster.HasHeldMessages(kLeaves[1], kLeaves[0]));
  cluster.SetLogPaused(1, false);
  EXPECT_EQ(Describe(first.Wait(commit)), "ok");
}

TEST_F(FailureTest, BurstOfCommitsReachesTheLeavesInPortions) {
  constexpr size_t kClientCount = 1100;
  std::deque<ScriptedClient> clients;
  for (size_t i = 0; i < kClientCount; ++i) {
    const std::string key = std::to_string(i);
    clients.emplace_back(&cluster).Begin();
    ASSERT_EQ(Describe(clients.back().Run({Put(0, key, "1"), Put(3, key, "1")})), "");
  }
  cluster.SetLogPaused(3, true);
  std::vector<Future<Status>> commits;
  commits.reserve(kClientCount);
  for (ScriptedClient& client : clients) commits.push_back(client.StartCommit());
  cluster.simulator().RunFor(500ms);
  EXPECT_LT(cluster.CountMetadata(MetadataKind::kPrepared), kClientCount);
  cluster.SetLogPaused(3, false);
  for (const auto& commit : commits) ASSERT_EQ(Describe(first.Wait(commit)), "ok");
}

class LatePrepareTest : public FailureTest, public testing::WithParamInterface<int> {};

TEST_P(LatePrepareTest, PrepareAfterResolutionIsRefused) {
  const NodeId late_leaf = kLeaves[GetParam()];
  BeginTwoWrites();
  cluster.HoldMessages(kFirstAggregator, late_leaf, MessageType::kPrepare);
  const auto commit = first.StartCommit();
  cluster.simulator().RunFor(20ms);
  cluster.SetPaused(kFirstAggregator, true);
  EXPECT_EQ(LockBothRows(1300ms), "");
  ASSERT_TRUE(cluster.HasHeldMessages(kFirstAggregator, late_leaf));
  cluster.SetPaused(kFirstAggregator, false);
  cluster.ReleaseMessages(kFirstAggregator, late_leaf);
  EXPECT_EQ(Describe(first.Wait(commit)), "error 1213");
  EXPECT_EQ(LockBothRows(100ms), "");
}

INSTANTIATE_TEST_SUITE_P(AnchorAndOther, LatePrepareTest, testing::Values(0, 1));

class LateInsertionTest : public FailureTest, public testing::WithParamInterface<bool> {};

TEST_P(LateInsertionTest, CallAfterResolutionIsRefusedAndRunsAgain) {
  EXPECT_EQ(DelayInsertion(GetParam()), "a=1 b=1");
}

INSTANTIATE_TEST_SUITE_P(SameAndNextTerm, LateInsertionTest, testing::Bool());

class UnfencedInsertionTest : public FailureTest, public testing::WithParamInterface<bool> {
 protected:
  UnfencedInsertionTest() : FailureTest({.safeguards = {.fences_late_prepares = false}}) {}
};

TEST_P(UnfencedInsertionTest, InsertionIsAppliedInPart) {
  EXPECT_EQ(DelayInsertion(GetParam()), "a=0 b=1");
}

INSTANTIATE_TEST_SUITE_P(SameAndNextTerm, UnfencedInsertionTest, testing::Bool());

class AbsentParticipantTest : public FailureTest, public testing::WithParamInterface<int> {};

TEST_P(AbsentParticipantTest, OutcomeIsKeptUntilEveryParticipantHasLoggedIt) {
  const int absent = GetParam();
  BeginTwoWrites();
  cluster.HoldMessages(kFirstAggregator, kLeaves[absent], MessageType::kResolve);
  ASSERT_EQ(Describe(first.Commit()), "ok");
  cluster.Kill(kLeaves[absent]);
  cluster.simulator().RunFor(600s);
  cluster.Kill(kFirstAggregator);
  cluster.FailOver(absent, 2, PendingRecords::kLost);
  cluster.simulator().RunFor(1ms);
  EXPECT_EQ(LockBothRows(2s), "a=1 b=1");
}

INSTANTIATE_TEST_SUITE_P(AnchorAndOther, AbsentParticipantTest, testing::Values(0, 1));

TEST_F(FailureTest, PlannedMoveWaitsForOpenTransactionAndCausesNoError) {
  BeginTwoWrites();
  cluster.StartMove(0, 2);
  cluster.simulator().RunFor(10ms);
  EXPECT_EQ(Describe(second.Wait(second.Start({Add(0, "c", 1)}), 100ms)), "c=1");
  cluster.simulator().RunFor(30s);
  EXPECT_EQ(cluster.GetPrimary(0), 0);
  EXPECT_EQ(Describe(first.Run({Add(0, "a", 1)})), "a=2");
  EXPECT_EQ(Describe(first.Commit()), "ok");
  cluster.simulator().RunFor(100ms);
  EXPECT_EQ(cluster.GetPrimary(0), 2);
  EXPECT_EQ(LockBothRows(200ms), "a=2 b=1");
}

TEST_F(FailureTest, PlannedMoveStartsAgainIfALaterTransactionOutlastsTheDrain) {
  BeginTwoWrites();
  cluster.StartMove(0, 2);
  cluster.simulator().RunFor(10ms);
  second.Begin();
  EXPECT_EQ(Describe(second.Run({Add(0, "c", 1)})), "c=1");
  EXPECT_EQ(Describe(first.Commit()), "ok");
  cluster.simulator().RunFor(100ms);
  EXPECT_EQ(Describe(first.Wait(first.Start({Add(0, "a", 1)}), 2s)), "a=2");
  cluster.simulator().RunFor(10s);
  EXPECT_EQ(Describe(second.Commit()), "ok");
  cluster.simulator().RunFor(100ms);
  EXPECT_EQ(cluster.GetPrimary(0), 2);
}

TEST_F(FailureTest, PlannedMoveWaitsForAnIdleTransactionAndDelaysNoOther) {
  BeginTwoWrites();
  cluster.StartMove(0, 2);
  for (int i = 0; i < 200; ++i) {
    cluster.simulator().RunFor(1s);
    ASSERT_EQ(Describe(second.Wait(second.Start({Put(0, "c", "1")}), 20ms)), "");
  }
  EXPECT_EQ(Describe(first.Commit()), "ok");
  cluster.simulator().RunFor(100ms);
  EXPECT_EQ(cluster.GetPrimary(0), 2);
  EXPECT_EQ(LockBothRows(200ms), "a=1 b=1");
}

class OverlappingTransactionTest : public FailureTest {
 protected:
  // Moves partition 0 while two clients run transactions of `duration` there, half of that apart.
  // Returns the number of those that fail. `moves_under_load` says whether the move ends first.
  int CountFailuresDuringMove(Duration duration, bool moves_under_load) {
    bool is_stopped = false;
    int failure_count = 0;
    const auto start_client = [&](ScriptedClient& client, const std::string& key) {
      return client.StartTask([&, key](access::DataSession& session) {
        while (!is_stopped) {
          session.BeginTransaction(access::Isolation::kReadCommitted);
          Status status = test_support::RunScript(session, {Add(0, key, 1)}).status();
          io::SleepFiber(duration);
          status.Update(session.Commit());
          if (!status.ok()) ++failure_count;
        }
        return OkStatus();
      });
    };
    const auto first_run = start_client(first, "a");
    cluster.simulator().RunFor(duration / 2);
    const auto second_run = start_client(second, "b");
    cluster.StartMove(0, 2);
    cluster.simulator().RunFor(78s);
    EXPECT_EQ(cluster.GetPrimary(0), moves_under_load ? 2 : 0);
    is_stopped = true;
    EXPECT_EQ(first.Wait(first_run), OkStatus());
    EXPECT_EQ(second.Wait(second_run), OkStatus());
    cluster.simulator().RunFor(100ms);
    EXPECT_EQ(cluster.GetPrimary(0), 2);
    return failure_count;
  }
};

TEST_F(OverlappingTransactionTest, PlannedMoveSparesThoseOfFourSeconds) {
  EXPECT_EQ(CountFailuresDuringMove(4s, /*moves_under_load=*/true), 0);
}

TEST_F(OverlappingTransactionTest, PlannedMoveSparesThoseOfTwentySeconds) {
  EXPECT_EQ(CountFailuresDuringMove(20s, /*moves_under_load=*/false), 0);
}

TEST_F(FailureTest, StatementWaitsAsLongAsAMoveHoldsItBack) {
  BeginTwoWrites();
  cluster.StartMove(0, 2);
  cluster.simulator().RunFor(61s);
  second.Begin();
  ASSERT_EQ(Describe(second.Run({Add(0, "c", 1)})), "c=1");
  ASSERT_EQ(Describe(first.Commit()), "ok");
  cluster.simulator().RunFor(100ms);
  BeginTwoWrites();
  ASSERT_EQ(Describe(second.Commit()), "ok");
  cluster.simulator().RunFor(200ms);
  ScriptedClient third(&cluster);
  const auto write = third.Start({Add(0, "d", 1)});
  EXPECT_EQ(Describe(third.Wait(write, 7s)), "unfinished");
  EXPECT_EQ(Describe(first.Commit()), "ok");
  EXPECT_EQ(Describe(third.Wait(write, 200ms)), "d=1");
  EXPECT_EQ(cluster.GetPrimary(0), 2);
}

TEST_F(FailureTest, EachMoveOfAPartitionHasItsOwnRetryTimeout) {
  // The aggregator is one move ahead of the leaves, so each attempt is refused.
  cluster.AnnounceFailOver(0, 1, kFirstAggregator);
  cluster.simulator().RunFor(10ms);
  const auto write = first.Start({Add(0, "a", 1)});
  cluster.simulator().RunFor(3s);
  cluster.AnnounceFailOver(0, 2, kFirstAggregator);
  cluster.simulator().RunFor(3s);
  cluster.FailOver(0, 2, PendingRecords::kKept);
  EXPECT_EQ(Describe(first.Wait(write)), "a=1");
}

TEST_F(FailureTest, IdleAggregatorKnowsItsOutcomeAfterAnotherClockWasAhead) {
  ASSERT_EQ(Describe(second.Run({Get(0, "a")})), "");
  cluster.GetHost(kFirstAggregator).ShiftWallClock(1h);
  ASSERT_EQ(Describe(first.Run({Put(0, "other", "1")})), "");
  cluster.Kill(kFirstAggregator);
  cluster.simulator().RunFor(200s);
  ASSERT_EQ(cluster.CountMetadata(MetadataKind::kExpiry), 1);
  cluster.SetLogPaused(0, true);
  const auto write = second.Start({Add(0, "a", 1)});
  cluster.simulator().RunFor(20ms);
  cluster.Kill(kLeaves[0]);
  cluster.FailOver(0, 1, PendingRecords::kLost);
  EXPECT_EQ(Describe(second.Wait(write)), "a=1");
}

class LongLockWaitTest : public FailureTest, public testing::WithParamInterface<bool> {};

TEST_P(LongLockWaitTest, WriteKnowsItsOutcomeAfterAFailover) {
  // The coordinator never releases this outcome, so it expires during the wait.
  cluster.SetLogPaused(0, true);
  first.Start({Put(0, "other", "1")},
              {.statement = {.is_single_call = true, .needs_outcome = false}});
  cluster.simulator().RunFor(20ms);
  cluster.BreakLink(kFirstAggregator, kLeaves[0]);
  cluster.SetLogPaused(0, false);
  cluster.simulator().RunFor(2s);
  ASSERT_EQ(cluster.CountMetadata(MetadataKind::kOutcome), 1);

  BeginTwoWrites();
  access::StatementOptions options{.is_single_call = true};
  options.lock_wait_timeout = 300s;
  const auto write = second.Start({Add(0, "a", 1)}, {.statement = options});
  cluster.simulator().RunFor(200s);
  ASSERT_EQ(cluster.CountMetadata(MetadataKind::kExpiry), 1);
  if (const bool has_record = GetParam(); has_record) {
    cluster.SetLogPaused(0, true);
    first.StartTask([](access::DataSession& session) {
      session.Rollback();
      return true;
    });
    cluster.simulator().RunFor(20ms);
  }
  cluster.Kill(kLeaves[0]);
  cluster.FailOver(0, 2, PendingRecords::kKept);
  EXPECT_EQ(Describe(second.Wait(write)), "a=1");
  EXPECT_EQ(Describe(second.Run({Get(0, "a")})), "a=1");
}

INSTANTIATE_TEST_SUITE_P(WaitingAndCommitting, LongLockWaitTest, testing::Bool());

}  // namespace
}  // namespace twinleaf::transaction
