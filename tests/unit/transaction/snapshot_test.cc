#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "tests/unit/transaction/scripted_cluster.h"

// Scripted interleavings of snapshots with commits, under skewed clocks.
namespace twinleaf::transaction {
namespace {

using PendingRecords = ScriptedCluster::PendingRecords;
using namespace std::chrono_literals;

// The first scans of a program pin a snapshot.
const test_support::ScriptOptions kScanOptions{.is_scan = true};
const test_support::ScriptOptions kSingleRoundScan{.is_scan = true, .tries_single_round = true};

class SnapshotTest : public testing::Test {
 protected:
  explicit SnapshotTest(const EngineOptions& options = {}) : cluster(1, options) {}

  // Leaf 0 has the fastest clock and answers its part of a read. Before leaf 1 learns the
  // timestamp, partition 0 fails over to a slow clock and a transaction writes both partitions.
  std::string ReadAcrossFailover() {
    cluster.GetHost(kLeaves[0]).ShiftWallClock(1h);
    // The announcement of that clock precedes the timestamp.
    cluster.HoldMessages(kReader, kLeaves[1], MessageType::kPing);
    cluster.HoldMessages(kReader, kLeaves[2], MessageType::kPing);
    const auto read = reader.Start({Scan(0), Scan(1)}, kScanOptions);
    cluster.simulator().RunFor(20ms);
    cluster.FailOver(0, 2, PendingRecords::kKept);
    EXPECT_EQ(Describe(writer.Run({Put(0, "a", "1"), Put(1, "b", "1")})), "");
    cluster.ReleaseMessages(kReader, kLeaves[1]);
    return Describe(reader.Wait(read));
  }

  // Returns what a read sees of a commit that is acknowledged but has not reached its partition.
  std::string ReadAfterAcknowledgement() {
    cluster.HoldMessages(kWriter, kLeaves[0], MessageType::kResolve);
    EXPECT_EQ(Describe(writer.Run({Put(0, "a", "1"), Put(1, "b", "1")})), "");
    return Describe(reader.Run({Scan(0), Scan(1), Scan(2), Scan(3), Scan(4), Scan(5)}));
  }

  // Returns what a statement reads with one call before `write` and one after it.
  std::string ReadAroundWrite(const ScriptedClient::Steps& write,
                              access::StatementOptions options) {
    const auto read = reader.StartTask([options](access::DataSession& session) {
      session.BeginStatement(options);
      ScriptedClient::Rows rows = test_support::CallScript(session, {Get(0, "a")});
      io::SleepFiber(100ms);
      const ScriptedClient::Rows later_rows = test_support::CallScript(session, {Get(1, "b")});
      if (!session.EndStatement(later_rows.status()).ok()) rows = later_rows;
      if (rows.ok()) rows->push_back(later_rows->at(0));
      return rows;
    });
    cluster.simulator().RunFor(50ms);
    EXPECT_EQ(Describe(writer.Run(write)), "");
    return Describe(reader.Wait(read));
  }

  ScriptedCluster cluster;
  ScriptedClient reader{&cluster, 0};
  ScriptedClient writer{&cluster, 1};
};

class SnapshotWithoutSafeguardsTest : public SnapshotTest {
 protected:
  SnapshotWithoutSafeguardsTest()
      : SnapshotTest({.safeguards = {.waits_for_prepared_rows = false,
                                     .restores_timestamp_ceiling = false}}) {}
};

TEST_F(SnapshotTest, NewPrimaryStampsAboveSnapshotsOfItsPredecessor) {
  EXPECT_EQ(ReadAcrossFailover(), "");
}

TEST_F(SnapshotWithoutSafeguardsTest, ReadAcrossFailoverIsTorn) {
  EXPECT_EQ(ReadAcrossFailover(), "b=1");
}

// The first transaction is prepared in partition 0 when a read begins there, but commits after the
// second one. The read must not see the first without the second.
TEST_F(SnapshotTest, ReadThatWaitsForAnOutcomeSeesTheCommitsBeforeIt) {
  ScriptedClient second_writer(&cluster, 0);
  writer.Begin();
  ASSERT_EQ(Describe(writer.Run({Put(0, "x", "1"), Put(1, "other", "1")})), "");
  cluster.HoldMessages(kWriter, kLeaves[1], MessageType::kPrepare);
  const auto commit = writer.StartCommit();
  cluster.simulator().RunFor(20ms);
  const auto read = reader.Start({Scan(0)});
  cluster.simulator().RunFor(40ms);
  ASSERT_EQ(Describe(second_writer.Run({Put(0, "y", "1")})), "");
  second_writer.Begin(access::Isolation::kRepeatableRead);
  ASSERT_EQ(second_writer.Wait(second_writer.StartTask(
                std::mem_fn(&access::DataSession::AcquireTransactionSnapshot))),
            OkStatus());
  cluster.ReleaseMessages(kWriter, kLeaves[1]);
  EXPECT_EQ(Describe(writer.Wait(commit)), "ok");
  EXPECT_EQ(Describe(second_writer.Run({Scan(0)})), "y=1");
  EXPECT_EQ(Describe(reader.Wait(read)), "x=1 y=1");
}

// Only the reader's aggregator hears from the new primary, so only the wall clocks order the
// writes.
TEST_F(SnapshotTest, WritesAfterAFailoverKeepTheirRealTimeOrder) {
  ScriptedClient first_writer(&cluster, 0);
  ASSERT_EQ(Describe(writer.Run({Put(0, "a", "0"), Put(1, "b", "0")})), "");
  ASSERT_EQ(Describe(reader.Run({Get(0, "a"), Get(1, "b")})), "a=0 b=0");
  cluster.simulator().RunFor(10ms);
  cluster.FailOver(0, 2, PendingRecords::kKept);
  ASSERT_EQ(Describe(first_writer.Run({Put(0, "a", "0")})), "");
  cluster.HoldMessages(kReader, kLeaves[1], MessageType::kRead);
  const auto read = reader.Start({Get(0, "a"), Get(1, "b")});
  cluster.simulator().RunFor(20ms);
  ASSERT_EQ(Describe(first_writer.Run({Put(0, "a", "1")})), "");
  ASSERT_EQ(Describe(writer.Run({Put(1, "b", "1")})), "");
  cluster.ReleaseMessages(kReader, kLeaves[1]);
  EXPECT_EQ(Describe(reader.Wait(read)), "a=1 b=1");
}

TEST_F(SnapshotTest, NewPrimaryWaitsBrieflyForAFastClockOfItsPredecessor) {
  cluster.GetHost(kLeaves[0]).ShiftWallClock(1h);
  ASSERT_EQ(Describe(writer.Run({Put(0, "a", "0")})), "");
  cluster.FailOver(0, 2, PendingRecords::kKept);
  EXPECT_EQ(Describe(reader.Wait(reader.Start({Put(0, "a", "1")}), 250ms)), "");
}

TEST_F(SnapshotTest, TargetOfAMoveDoesNotWaitForItsClock) {
  ASSERT_EQ(Describe(writer.Run({Put(0, "a", "0")})), "");
  ASSERT_EQ(Describe(reader.Run({Get(0, "a"), Get(1, "b")})), "a=0");
  cluster.StartMove(0, 2);
  cluster.simulator().RunFor(20ms);
  ASSERT_EQ(cluster.GetPrimary(0), 2);
  EXPECT_EQ(Describe(writer.Wait(writer.Start({Put(0, "a", "1")}), 20ms)), "");
}

TEST_F(SnapshotTest, ReadWaitsForPreparedRow) { EXPECT_EQ(ReadAfterAcknowledgement(), "a=1 b=1"); }

TEST_F(SnapshotWithoutSafeguardsTest, ReadAfterAcknowledgementIsTorn) {
  EXPECT_EQ(ReadAfterAcknowledgement(), "b=1");
}

TEST_F(SnapshotTest, PrepareInFlightCommitsAboveSnapshotThatWasRead) {
  cluster.GetHost(kLeaves[2]).ShiftWallClock(1h);
  writer.Begin();
  ASSERT_EQ(Describe(writer.Run({Put(0, "a", "1"), Put(1, "b", "1")})), "");
  cluster.HoldMessages(kWriter, kLeaves[0], MessageType::kPrepare);
  const auto commit = writer.StartCommit();
  cluster.simulator().RunFor(20ms);
  const auto read = reader.Start({Scan(0), Scan(1), Scan(2)}, kScanOptions);
  EXPECT_EQ(Describe(reader.Wait(read, 100ms)), "unfinished");
  cluster.ReleaseMessages(kWriter, kLeaves[0]);
  EXPECT_EQ(Describe(writer.Wait(commit)), "ok");
  const std::string rows = Describe(reader.Wait(read));
  EXPECT_TRUE(rows.empty() || rows == "a=1 b=1") << rows;
}

TEST_F(SnapshotTest, CommitBetweenTheRoundsIsSeenWholly) {
  cluster.GetHost(kLeaves[2]).ShiftWallClock(1h);
  cluster.HoldMessages(kReader, kLeaves[1], MessageType::kPinSnapshot);
  const auto read = reader.Start({Scan(0), Scan(1), Scan(2)}, kScanOptions);
  cluster.simulator().RunFor(20ms);
  ASSERT_EQ(Describe(writer.Run({Put(0, "a", "1"), Put(1, "b", "1")})), "");
  cluster.simulator().RunFor(20ms);
  cluster.ReleaseMessages(kReader, kLeaves[1]);
  EXPECT_EQ(Describe(reader.Wait(read)), "a=1 b=1");
}

TEST_F(SnapshotTest, AcknowledgedCommitAboveEveryPinnedClockIsSeen) {
  writer.Begin();
  ASSERT_EQ(Describe(writer.Run({Put(0, "a", "1"), Put(2, "c", "1")})), "");
  cluster.GetHost(kLeaves[2]).ShiftWallClock(1h);
  cluster.HoldMessages(kWriter, kLeaves[0], MessageType::kResolve);
  ASSERT_EQ(Describe(writer.Commit()), "ok");
  EXPECT_EQ(Describe(reader.Wait(reader.Start({Get(0, "other"), Scan(1)}, kScanOptions), 50ms)),
            "");
  EXPECT_EQ(Describe(reader.Run({Scan(0), Scan(1)}, kScanOptions)), "a=1");
}

TEST_F(SnapshotTest, RepeatableReadKeepsItsSnapshotAcrossCommitsAndMoves) {
  ASSERT_EQ(Describe(writer.Run({Put(0, "a", "1"), Put(1, "b", "1")})), "");
  reader.Begin(access::Isolation::kRepeatableRead);
  ASSERT_EQ(Describe(reader.Run({Get(0, "a")})), "a=1");
  cluster.simulator().RunFor(1s);
  ASSERT_EQ(Describe(writer.Run({Put(0, "a", "2"), Put(1, "b", "2"), Put(2, "c", "2")})), "");
  cluster.StartMove(1, 2);
  cluster.simulator().RunFor(100s);
  EXPECT_EQ(Describe(reader.Run({Scan(0), Scan(1), Scan(2)})), "a=1 b=1");
  EXPECT_EQ(Describe(reader.Run({Add(0, "a", 10)})), "a=12");
  EXPECT_EQ(Describe(reader.Run({Scan(0), Scan(1)})), "a=12 b=1");
  EXPECT_EQ(Describe(reader.Commit()), "ok");
  EXPECT_EQ(Describe(reader.Run({Scan(0), Scan(1), Scan(2)})), "a=12 b=2 c=2");
}

TEST_F(SnapshotTest, SnapshotsAndWritesDuringConstantMovesGetNoError) {
  bool is_stopped = false;
  const std::vector<test_support::Step> writes{Add(0, "a", 1), Add(1, "b", 1)};
  const auto write = writer.StartTask([&](access::DataSession& session) {
    while (!is_stopped) TL_RETURN_IF_ERROR(test_support::RunScript(session, writes).status());
    return OkStatus();
  });
  const auto read = reader.StartTask([&](access::DataSession& session) {
    for (; !is_stopped; session.Rollback()) {
      session.BeginTransaction(access::Isolation::kRepeatableRead);
      TL_RETURN_IF_ERROR(session.AcquireTransactionSnapshot());
      io::SleepFiber(3ms);
      TL_ASSIGN_OR_RETURN(const auto rows, test_support::RunScript(session, {Scan(0), Scan(1)}));
      EXPECT_TRUE(rows.empty() || rows.at(0).value == rows.at(1).value);
    }
    return OkStatus();
  });
  for (PartitionId i = 0; i < 200; ++i) {
    cluster.StartMove(i % 3, (cluster.GetPrimary(i % 3) + 1) % ScriptedCluster::kLeafCount);
    cluster.simulator().RunFor(40ms);
  }
  is_stopped = true;
  EXPECT_EQ(reader.Wait(read), OkStatus());
  EXPECT_EQ(writer.Wait(write), OkStatus());
}

TEST_F(SnapshotTest, RepeatableReadFailsOnlyStatementsOnDeadLeaf) {
  cluster.Kill(kLeaves[2]);
  reader.Begin(access::Isolation::kRepeatableRead);
  EXPECT_EQ(Describe(reader.Run({Scan(0), Scan(1)})), "");
  EXPECT_EQ(Describe(reader.Run({Scan(2)})), "error 1213");
}

TEST_F(SnapshotTest, RepeatableReadRefusesSchemaThatIsNewerThanItsSnapshot) {
  reader.Begin(access::Isolation::kRepeatableRead);
  ASSERT_EQ(Describe(reader.Run({Get(0, "a")})), "");
  cluster.ChangeCatalog();
  EXPECT_EQ(Describe(reader.Run({Get(0, "a")})), "");
  ASSERT_EQ(
      Describe(writer.Wait(writer.StartTask([&](auto&) {
        return cluster.GetCoordinator(1).RaiseTableBarrier({test_support::kKeyValueTableId, 2}, {});
      }))),
      "ok");
  EXPECT_EQ(Describe(reader.Run({Get(0, "a")}, {.table_version = 2})), "error 1412");
}

TEST_F(SnapshotTest, MovedPartitionRefusesOnlyTablesThatMayHaveChanged) {
  ASSERT_EQ(Describe(writer.Run({Put(0, "a", "1")})), "");
  reader.Begin(access::Isolation::kRepeatableRead);
  ASSERT_EQ(Describe(reader.Run({Get(0, "a")})), "a=1");
  cluster.StartMove(0, 2);
  cluster.ChangeCatalog();
  cluster.simulator().RunFor(100ms);
  ASSERT_EQ(cluster.GetPrimary(0), 2);
  EXPECT_EQ(Describe(reader.Run({Get(0, "a")})), "a=1");
  EXPECT_EQ(Describe(reader.Run({Get(0, "a")}, {.table_version = 2})), "error 1412");
  EXPECT_EQ(Describe(reader.Run({Get(0, "a")})), "a=1");
}

TEST_F(SnapshotTest, ShortReadOfTwoLeavesTakesOneRound) {
  ASSERT_EQ(Describe(reader.Run({Put(0, "a", "1"), Put(1, "b", "1")})), "");
  cluster.simulator().RunFor(1s);
  const uint64_t sent_count = cluster.sent_count();
  EXPECT_EQ(Describe(reader.Run({Get(0, "a"), Get(1, "b")})), "a=1 b=1");
  EXPECT_EQ(cluster.sent_count() - sent_count, 4);
}

TEST_F(SnapshotTest, ShortReadSeesAcknowledgedWriteWithLaterTimestamp) {
  cluster.GetHost(kLeaves[1]).ShiftWallClock(1h);
  ASSERT_EQ(Describe(writer.Run({Put(1, "b", "1")})), "");
  EXPECT_EQ(Describe(reader.Run({Get(0, "a"), Get(1, "b")})), "b=1");
}

TEST_F(SnapshotTest, WriteReportsOnlyTheKeysThatHaveChanged) {
  ASSERT_EQ(Describe(writer.Run({Put(1, "b", "1")})), "");
  reader.Begin(access::Isolation::kRepeatableRead);
  ASSERT_EQ(Describe(reader.Run({Get(0, "a")})), "");
  ASSERT_EQ(Describe(writer.Run({Put(1, "b", "2")})), "");
  ASSERT_EQ(Describe(reader.Run({Put(1, "other", "3")})), "");
  EXPECT_EQ(reader.session().GetWriteConflicts(), nullptr);
  ASSERT_EQ(Describe(reader.Run({Put(1, "b", "3")})), "");
  ASSERT_NE(reader.session().GetWriteConflicts(), nullptr);
  EXPECT_EQ(reader.session().GetWriteConflicts()->keys.size(), 1);
}

class PartialSnapshotTest : public SnapshotTest {
 protected:
  // The snapshot begins while a transaction is prepared on leaf 0, and not yet on leaf 1.
  std::string ReadRowThatWasPrepared() {
    cluster.HoldMessages(kWriter, kLeaves[1], MessageType::kPrepare);
    const auto write = writer.Start({Put(0, "a", "1"), Put(1, "b", "1")});
    cluster.simulator().RunFor(20ms);
    const auto begin = reader.StartTask([](access::DataSession& session) {
      session.BeginTransaction(access::Isolation::kRepeatableRead);
      return session.AcquireTransactionSnapshot();
    });
    cluster.simulator().RunFor(20ms);
    cluster.ReleaseMessages(kWriter, kLeaves[1]);
    EXPECT_EQ(Describe(writer.Wait(write)), "");
    EXPECT_EQ(Describe(reader.Wait(begin)), "ok");
    return Describe(reader.Run({Get(0, "a")}));
  }
};

TEST_F(PartialSnapshotTest, CompleteSnapshotHidesTheLaterCommit) {
  EXPECT_EQ(ReadRowThatWasPrepared(), "");
}

TEST_F(PartialSnapshotTest, FailedLeafCausesNoErrorOnOtherPartitions) {
  cluster.SetPaused(kLeaves[2], true);
  EXPECT_EQ(ReadRowThatWasPrepared(), "a=1");
}

// The reader does not reach leaf 2, and so gets a snapshot without that leaf's clock.
class MissingClockTest : public SnapshotTest {
 protected:
  void TakeSnapshot() {
    cluster.HoldMessages(kReader, kLeaves[2], MessageType::kPinSnapshot);
    reader.Begin(access::Isolation::kRepeatableRead);
    ASSERT_EQ(Describe(reader.Run({Get(0, "other")})), "");
  }

  // Prepares a transaction on leaf 0, and holds back its request to prepare on `late_leaf`.
  Future<ScriptedClient::Rows> StartCommit(int late_leaf) {
    cluster.HoldMessages(kWriter, kLeaves[late_leaf], MessageType::kPrepare);
    auto write = writer.Start({Put(0, "a", "1"), Put(late_leaf, "b", "1")});
    cluster.simulator().RunFor(20ms);
    return write;
  }

  // Only the missing leaf and the writer know the timestamp of this acknowledged commit.
  void CommitWithFastClock() {
    writer.Begin();
    ASSERT_EQ(Describe(writer.Run({Put(0, "a", "1"), Put(2, "b", "1")})), "");
    cluster.GetHost(kLeaves[2]).ShiftWallClock(1h);
    cluster.HoldMessages(kWriter, kLeaves[0], MessageType::kPing);
    cluster.HoldMessages(kWriter, kLeaves[1], MessageType::kPing);
    ASSERT_EQ(Describe(writer.Commit()), "ok");
  }
};

TEST_F(MissingClockTest, LaterVoteOfTheMissingLeafCausesNoError) {
  const auto write = StartCommit(2);
  TakeSnapshot();
  cluster.ReleaseMessages(kWriter, kLeaves[2]);
  EXPECT_EQ(Describe(writer.Wait(write)), "");
  EXPECT_EQ(Describe(reader.Run({Get(0, "a")})), "");
}

// An expected failure: journal/bugs/open/snapshot-refused-during-failover.md.
TEST_F(MissingClockTest, LaterVoteOfTheMissingLeafNeedsNoCoordinator) {
  const auto write = StartCommit(2);
  cluster.SetPaused(kWriter, true);
  TakeSnapshot();
  cluster.SetPaused(kWriter, false);
  cluster.ReleaseMessages(kWriter, kLeaves[2]);
  ASSERT_EQ(Describe(writer.Wait(write)), "");
  const std::string rows = Describe(reader.Run({Get(0, "a")}));
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(rows, ""), "error 1213");
}

TEST_F(MissingClockTest, LaterVoteOfAPinnedLeafNeedsNoCoordinator) {
  const auto write = StartCommit(1);
  cluster.SetPaused(kWriter, true);
  TakeSnapshot();
  cluster.SetPaused(kWriter, false);
  cluster.ReleaseMessages(kWriter, kLeaves[1]);
  EXPECT_EQ(Describe(writer.Wait(write)), "");
  EXPECT_EQ(Describe(reader.Run({Get(0, "a")})), "");
}

TEST_F(MissingClockTest, AcknowledgedCommitOfASilentCoordinatorIsNotHidden) {
  CommitWithFastClock();
  TakeSnapshot();
  cluster.ReleaseMessages(kWriter, kLeaves[0]);
  EXPECT_EQ(Describe(reader.Run({Get(0, "a")})), "error 1213");
}

TEST_F(SnapshotTest, ChosenPartitionHasSurvivedSinceThePin) {
  reader.Begin(access::Isolation::kRepeatableRead);
  ASSERT_EQ(Describe(reader.Run({Get(0, "a")})), "");
  cluster.Kill(kLeaves[2]);
  for (const PartitionId id : {2, 5}) cluster.FailOver(id, 0, PendingRecords::kKept);
  cluster.simulator().RunFor(11s);
  for (int i = 0; i < 20; ++i) {
    ASSERT_EQ(Describe(reader.Run({Get(reader.session().ChooseAvailablePartition(), "a")})), "");
  }
}

TEST_F(SnapshotTest, TransactionReadsWhatItWritesAfterAMove) {
  const std::string large_value(kMessagePartSize, 'x');
  ASSERT_EQ(Describe(writer.Run({Put(0, "ka", "1"), Put(0, "kb", "1"), Put(3, "kz", "1")})), "");
  reader.Begin(access::Isolation::kRepeatableRead);
  ASSERT_EQ(Describe(reader.Run({Get(1, "other")})), "");
  cluster.StartMove(0, 2);
  cluster.simulator().RunFor(100ms);
  ASSERT_EQ(cluster.GetPrimary(0), 2);
  ASSERT_EQ(Describe(writer.Run({Put(0, "ka", "2"), Put(0, "kb", "2")})), "");
  ASSERT_EQ(Describe(reader.Run({Add(0, "ka", 10), Put(3, "kz", "3")})), "ka=12");
  EXPECT_EQ(Describe(reader.Run({Scan(0), Scan(3)})), "ka=12 kb=1 kz=3");
  const uint64_t savepoint = reader.session().CreateSavepoint();
  ASSERT_EQ(Describe(reader.Run({Put(0, "large", large_value), Put(0, "kc", "3")})), "");
  ASSERT_EQ(Describe(reader.Run({{test_support::Step::Kind::kDelete, 0, "ka"}})), "");
  EXPECT_EQ(Describe(reader.Run({Scan(0, "k")})), "kb=1 kc=3");
  EXPECT_EQ(Describe(reader.Run({Get(0, "large")})), "large=" + large_value);
  ASSERT_EQ(reader.session().RollbackToSavepoint(savepoint), OkStatus());
  EXPECT_EQ(Describe(reader.Run({Scan(0)})), "ka=12 kb=1");
  EXPECT_EQ(Describe(reader.Commit()), "ok");
  EXPECT_EQ(Describe(writer.Run({Scan(0)})), "ka=12 kb=2");
}

TEST_F(SnapshotTest, PartitionThatRefusesServiceDelaysNoSnapshot) {
  cluster.RefuseService(1);
  reader.Begin(access::Isolation::kRepeatableRead);
  EXPECT_EQ(Describe(reader.Wait(reader.Start({Get(0, "a")}), 100ms)), "");
  EXPECT_EQ(Describe(writer.Wait(writer.Start({Get(1, "a")}), 100ms)), "error 1213");
}

TEST_F(SnapshotTest, TransactionMissesALaterWriteOfALeafWithASlowClock) {
  cluster.GetHost(kLeaves[0]).ShiftWallClock(1h);
  cluster.HoldMessages(kReader, kLeaves[1], MessageType::kSealSnapshot);
  reader.Begin(access::Isolation::kRepeatableRead);
  const auto first_read = reader.Start({Get(0, "a")});
  cluster.simulator().RunFor(20ms);
  if (!first_read->has_value()) cluster.ReleaseMessages(kReader, kLeaves[1]);
  ASSERT_EQ(Describe(reader.Wait(first_read)), "");
  ASSERT_EQ(Describe(writer.Run({Put(1, "b", "1")})), "");
  cluster.ReleaseMessages(kReader, kLeaves[1]);
  EXPECT_EQ(Describe(reader.Run({Get(1, "b")})), "");
}

class ClockJumpTest : public SnapshotTest {
 protected:
  // The reader's wall clock is a day ahead during `steps`.
  void ReadDuringJump(const ScriptedClient::Steps& steps) {
    cluster.GetHost(kReader).ShiftWallClock(24h);
    ASSERT_EQ(Describe(reader.Run(steps)), "");
    cluster.GetHost(kReader).ShiftWallClock(-24h);
    // A clock that only counted would now be highest on leaf 0.
    for (int i = 0; i < 20; ++i) ASSERT_EQ(Describe(reader.Run({Put(0, "c", "1")})), "");
  }

  // Returns what a snapshot has of commits on leaf 0 and then on leaf 2, where its pin arrives
  // late.
  std::string ReadAcrossTwoCommits() {
    const auto read = reader.StartTask([](access::DataSession& session) {
      session.BeginTransaction(access::Isolation::kRepeatableRead);
      return session.AcquireTransactionSnapshot();
    });
    cluster.HoldMessages(kReader, kLeaves[2], MessageType::kPinSnapshot);
    cluster.simulator().RunFor(20ms);
    EXPECT_EQ(Describe(ScriptedClient(&cluster, 0).Run({Put(0, "a", "1")})), "");
    cluster.simulator().RunFor(50ms);
    EXPECT_EQ(Describe(writer.Run({Put(2, "b", "1")})), "");
    cluster.ReleaseMessages(kReader, kLeaves[2]);
    EXPECT_EQ(Describe(reader.Wait(read)), "ok");
    return Describe(reader.Run({Get(0, "a"), Get(2, "b")}));
  }
};

TEST_F(ClockJumpTest, CommitsKeepTheirRealTimeOrder) {
  ReadDuringJump({Get(0, "a"), Get(2, "b")});
  EXPECT_EQ(ReadAcrossTwoCommits(), "a=1 b=1");
}

TEST_F(ClockJumpTest, SecondJumpWithinASecondKeepsTheOrder) {
  cluster.GetHost(kReader).ShiftWallClock(1h);
  ASSERT_EQ(Describe(reader.Run({Get(0, "a"), Get(1, "b")})), "");
  cluster.GetHost(kReader).ShiftWallClock(-1h);
  ScriptedClient first_writer(&cluster, 0);
  for (ScriptedClient* client : {&reader, &writer, &first_writer}) {
    ASSERT_EQ(Describe(client->Run({Put(0, "c", "1")})), "");
  }
  ReadDuringJump({Get(0, "a"), Get(1, "b")});
  EXPECT_EQ(ReadAcrossTwoCommits(), "a=1 b=1");
}

TEST_F(ClockJumpTest, LeafWithoutRequestsKeepsTheOrder) {
  ReadDuringJump({Get(0, "a"), Get(1, "b")});
  EXPECT_EQ(ReadAcrossTwoCommits(), "a=1 b=1");
}

TEST_F(SnapshotTest, RestartableStatementRestartsOnlyIfItsRowsHaveChanged) {
  ASSERT_EQ(Describe(reader.Run({Put(0, "a", "1"), Put(1, "b", "1")})), "");
  EXPECT_EQ(ReadAroundWrite({Put(0, "c", "2"), Put(1, "d", "2")}, {.is_restartable = true}),
            "a=1 b=1");
  EXPECT_EQ(ReadAroundWrite({Put(0, "a", "2"), Put(1, "b", "2")}, {.is_restartable = true}),
            "error 60003");
}

// Every read runs on a scan loop, and a scan makes one call for each partition.
class ScanLoopSnapshotTest : public SnapshotTest {
 protected:
  ScanLoopSnapshotTest() : SnapshotTest({.max_inline_step_count = 0, .scan_parallelism = 2}) {}
};

TEST_F(ScanLoopSnapshotTest, ScanWithoutConcurrentWritesTakesOneRound) {
  ASSERT_EQ(Describe(reader.Run({Put(0, "a", "1"), Put(1, "b", "1")})), "");
  cluster.simulator().RunFor(1s);
  const uint64_t sent_count = cluster.sent_count();
  EXPECT_EQ(Describe(reader.Run({Scan(0), Scan(1)}, kSingleRoundScan)), "a=1 b=1");
  EXPECT_EQ(cluster.sent_count() - sent_count, 4);
}

TEST_F(ScanLoopSnapshotTest, ScanPinsBeforeItsFirstChunkIfAWriteIsAboveItsTimestamp) {
  const std::string value(200 << 10, 'x');
  ASSERT_EQ(Describe(writer.Run({Put(1, "a", value), Put(1, "b", value)})), "");
  cluster.simulator().RunFor(1s);
  cluster.GetHost(kLeaves[1]).ShiftWallClock(1h);
  ASSERT_EQ(Describe(writer.Run({Put(1, "z", "1")})), "");
  const ScriptedClient::Rows rows = reader.Run({Scan(0), Scan(1)}, kSingleRoundScan);
  ASSERT_TRUE(rows.ok()) << rows.status();
  EXPECT_EQ(rows->size(), 3);
}

TEST_F(ScanLoopSnapshotTest, ScanOfOneRoundSeesAllOrNothingOfAConcurrentCommit) {
  cluster.HoldMessages(kReader, kLeaves[1], MessageType::kRead);
  const auto read = reader.Start({Scan(0), Scan(1)}, kSingleRoundScan);
  cluster.simulator().RunFor(20ms);
  ASSERT_EQ(Describe(writer.Run({Put(0, "a", "1"), Put(1, "b", "1")})), "");
  cluster.ReleaseMessages(kReader, kLeaves[1]);
  EXPECT_EQ(Describe(reader.Wait(read)), "a=1 b=1");
}

TEST_F(ScanLoopSnapshotTest, ScanOfOneShardSeesAllOrNothingOfACommit) {
  ASSERT_EQ(Describe(reader.Run({Scan(0), Scan(3)}, kScanOptions)), "");
  writer.Begin();
  ASSERT_EQ(Describe(writer.Run({Put(0, "a", "1"), Put(3, "b", "1")})), "");
  cluster.SetLogPaused(3, true);
  const auto commit = writer.StartCommit();
  cluster.simulator().RunFor(20ms);
  const auto read = reader.Start({Scan(0), Scan(3)}, kScanOptions);
  cluster.simulator().RunFor(20ms);
  cluster.SetLogPaused(3, false);
  EXPECT_EQ(Describe(writer.Wait(commit)), "ok");
  EXPECT_EQ(Describe(reader.Wait(read)), "a=1 b=1");
}

TEST_F(ScanLoopSnapshotTest, CallsOfASplitScanShareOneSnapshot) {
  ASSERT_EQ(Describe(writer.Run({Put(0, "a", "1"), Put(3, "b", "1"), Put(4, "c", "1")})), "");
  const auto stream_count = reader.StartTask([](access::DataSession& session) -> StatusOr<size_t> {
    session.BeginStatement({.is_single_call = true});
    const auto program = std::make_shared<access::Program>(access::Program::Kind::kScan,
                                                           std::vector<access::TableVersion>(), "");
    const std::vector<access::Target> targets{{0}, {1}, {3}, {4}};
    TL_ASSIGN_OR_RETURN(auto result, session.Call(program, "", targets));
    const size_t count = std::exchange(result, nullptr)->GetStreamCount();
    TL_RETURN_IF_ERROR(session.EndStatement(OkStatus()));
    return count;
  });
  EXPECT_EQ(reader.Wait(stream_count).value_or(0), 4);
  EXPECT_EQ(Describe(reader.Run({Scan(0), Scan(1), Scan(3), Scan(4)}, kScanOptions)),
            "a=1 b=1 c=1");
}

TEST_F(SnapshotTest, CallsOfOneStatementShareSnapshot) {
  ASSERT_EQ(Describe(writer.Run({Put(0, "a", "1"), Put(1, "b", "1")})), "");
  EXPECT_EQ(ReadAroundWrite({Put(0, "a", "2"), Put(1, "b", "2")}, {}), "a=1 b=1");
}

}  // namespace
}  // namespace twinleaf::transaction
