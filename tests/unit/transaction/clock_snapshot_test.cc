#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <functional>
#include <string>

#include "base/node_memory.h"
#include "tests/unit/transaction/scripted_cluster.h"
#include "transaction/participant/versions/partition_history.h"

// Snapshots of the cluster clock, which involve only the leaves that they read.
namespace twinleaf::transaction {
namespace {

using PendingRecords = ScriptedCluster::PendingRecords;
using access::Isolation;
using namespace std::chrono_literals;

const NodeId kServer = ScriptedCluster::GetClockServerId(0);

class ClockSnapshotTest : public testing::Test {
 protected:
  explicit ClockSnapshotTest(const EngineOptions& options = {.increment_training_count = 0})
      : cluster(1, options) {}

  void SetUp() override {
    cluster.AddClockServers();
    ASSERT_EQ(Describe(writer.Run({Put(0, "a", "0"), Put(1, "b", "0"), Put(2, "c", "0")})), "");
    StartGeneration();
  }

  // Returns once `server` serves and both coordinators have joined its generation.
  void StartGeneration(int server = 0) {
    ScriptedClient client(&cluster, 0);
    for (int i = 0; i < 20 && !cluster.IsClockServing(server); ++i) {
      client.Begin(Isolation::kRepeatableRead);
      ASSERT_EQ(Describe(client.Run({Get(0, "other")})), "");
      client.session().Rollback();
      RunFor(250ms);
    }
    ASSERT_TRUE(cluster.IsClockServing(server));
    ASSERT_EQ(Describe(client.Run({Get(0, "other")})), "");
    ASSERT_EQ(Describe(ScriptedClient(&cluster, 1).Run({Get(0, "other")})), "");
  }

  // Starts a transaction of `reader`, and returns the result of its first read.
  std::string BeginWithRead(const ScriptedClient::Steps& steps) {
    reader.session().Rollback();
    reader.Begin(Isolation::kRepeatableRead);
    return Describe(reader.Run(steps));
  }

  // Each operation starts at the moment when the previous one returns.
  void ExpectRealTimeOrder(int round_count = 200) {
    for (int i = 0; i < round_count; ++i) {
      const std::string value = std::to_string(cluster.simulator().now().count());
      ASSERT_EQ(Describe(writer.Run({Put(1, "b", value)})), "");
      reader.Begin(Isolation::kRepeatableRead);
      ASSERT_EQ(reader.Wait(reader.StartTask(
                    std::mem_fn(&access::DataSession::AcquireTransactionSnapshot))),
                OkStatus());
      if (i % 2 == 0) writer.Begin();
      ASSERT_EQ(Describe(writer.Run({Put(2, "c", "later " + value)})), "");
      ASSERT_EQ(Describe(writer.Commit()), "ok");
      ASSERT_EQ(Describe(reader.Run({Get(1, "b")})), "b=" + value);
      const ScriptedClient::Rows rows = reader.Run({Get(2, "c")});
      ASSERT_TRUE(rows.ok()) << rows.status();
      ASSERT_NE(Describe(rows), "c=later " + value);
      reader.session().Rollback();
      RunFor(cluster.simulator().DrawDuration(0ms, 5ms));
    }
  }

  // From now on, the messages from `sender` to `receiver` arrive only once in each `period`.
  void DelayMessages(NodeId sender, NodeId receiver, Duration period) {
    cluster.SetBlocked(sender, receiver, true);
    cluster.simulator().Schedule(period,
                                 [=, this] { cluster.SetBlocked(sender, receiver, false); });
    cluster.simulator().Schedule(period + 1ms,
                                 [=, this] { DelayMessages(sender, receiver, period); });
  }

  // Makes the timestamps of the coordinator of `node_id` lead the cluster time by about `lead`.
  void RejoinWithLead(NodeId node_id, Duration lead) {
    cluster.RestartClockServer(0);
    RunFor(1s);
    ScriptedClient other(&cluster, node_id == kReader ? 1 : 0);
    other.Begin(Isolation::kRepeatableRead);
    ASSERT_EQ(Describe(other.Run({Get(0, "other")})), "");
    other.session().Rollback();
    RunFor(50ms);
    ASSERT_TRUE(cluster.IsClockServing(0));
    ASSERT_EQ(Describe(other.Run({Get(0, "other")})), "");
    cluster.GetHost(node_id).ShiftWallClock(lead);
    const int aggregator = node_id == kReader ? 0 : 1;
    cluster.GetCoordinator(aggregator).ReadClock();
    ASSERT_EQ(Describe(ScriptedClient(&cluster, aggregator).Run({Get(0, "other")})), "");
  }

  void RunFor(Duration duration) { cluster.simulator().RunFor(duration); }

  ScriptedCluster cluster;
  ScriptedClient reader{&cluster, 0};
  ScriptedClient writer{&cluster, 1};
};

TEST_F(ClockSnapshotTest, TransactionSendsOnlyItsReadAndOnePoll) {
  ASSERT_EQ(BeginWithRead({Get(0, "a")}), "a=0");
  for (const NodeId leaf : {kLeaves[1], kLeaves[2]}) cluster.SetPaused(leaf, true);
  const uint64_t sent_count = cluster.sent_count();
  for (int i = 0; i < 100; ++i) ASSERT_EQ(BeginWithRead({Get(0, "a")}), "a=0");
  EXPECT_LE(cluster.sent_count() - sent_count, 400);
}

TEST_F(ClockSnapshotTest, IdleClusterStopsTheClockAndSendsNothing) {
  RunFor(15s);
  EXPECT_FALSE(cluster.IsClockServing(0));
  const uint64_t sent_count = cluster.sent_count();
  RunFor(15s);
  EXPECT_EQ(cluster.sent_count(), sent_count);
  EXPECT_EQ(Describe(writer.Run({Put(0, "a", "1")})), "");
  EXPECT_EQ(cluster.sent_count() - sent_count, 4);  // A ping precedes the write on an idle link.
}

TEST_F(ClockSnapshotTest, SnapshotHasExactlyTheEarlierWrites) { ExpectRealTimeOrder(); }

TEST_F(ClockSnapshotTest, AcknowledgementWaitsForAWriterWhoseClockLeads) {
  RejoinWithLead(kWriter, 50ms);
  ExpectRealTimeOrder(5);
}

TEST_F(ClockSnapshotTest, AcknowledgementWaitsForTheHighestVote) {
  RejoinWithLead(kWriter, 50ms);
  ASSERT_EQ(Describe(writer.Run({Put(0, "a", "1"), Put(1, "b", "1")})), "");
  EXPECT_EQ(BeginWithRead({Get(1, "b")}), "b=1");
}

TEST_F(ClockSnapshotTest, AcknowledgementWaitsForACommitWhoseReplyWasLost) {
  RejoinWithLead(kWriter, 200ms);
  cluster.HoldMessages(kLeaves[1], kWriter, MessageType::kReply);
  const auto write = writer.Start({Put(1, "b", "1")});
  RunFor(10ms);
  cluster.BreakLink(kWriter, kLeaves[1]);
  ASSERT_EQ(Describe(writer.Wait(write)), "");
  EXPECT_EQ(BeginWithRead({Get(1, "b")}), "b=1");
}

TEST_F(ClockSnapshotTest, CommitThatStartsAfterTheFirstReadIsHidden) {
  writer.Begin();
  ASSERT_EQ(Describe(writer.Run({Put(1, "b", "1")})), "");
  RunFor(100ms);
  ASSERT_EQ(BeginWithRead({Get(0, "a")}), "a=0");
  ASSERT_EQ(Describe(writer.Commit()), "ok");
  EXPECT_EQ(Describe(reader.Run({Get(1, "b")})), "b=0");
}

TEST_F(ClockSnapshotTest, SnapshotHasAnUnappliedCommitThatAPointReadHasSeen) {
  RejoinWithLead(kWriter, 100ms);
  cluster.HoldMessages(kWriter, kLeaves[1], MessageType::kResolve);
  const auto write = writer.Start({Put(0, "a", "1"), Put(1, "b", "1")});
  RunFor(10ms);
  cluster.SetLogPaused(1, true);
  cluster.ReleaseMessages(kWriter, kLeaves[1]);
  ASSERT_EQ(Describe(ScriptedClient(&cluster, 1).Run({Get(1, "b")})), "b=1");
  EXPECT_EQ(BeginWithRead({Get(0, "a")}), "a=1");
  EXPECT_EQ(Describe(writer.Wait(write)), "");
}

// Only the writer and a leaf that is down know the timestamp of the acknowledged commit.
TEST_F(ClockSnapshotTest, GenerationStartsAboveAnEarlierCommitThatIsStillPrepared) {
  cluster.RestartClockServer(0);
  RunFor(1s);
  writer.Begin();
  ASSERT_EQ(Describe(writer.Run({Put(0, "a", "1"), Put(2, "c", "1")})), "");
  cluster.GetHost(kLeaves[2]).ShiftWallClock(1h);
  cluster.HoldMessages(kWriter, kLeaves[0], MessageType::kPing);
  cluster.HoldMessages(kWriter, kLeaves[1], MessageType::kPing);
  ASSERT_EQ(Describe(writer.Commit()), "ok");
  cluster.Kill(kLeaves[2]);
  cluster.SetNodeDown(kLeaves[2], true);
  ASSERT_EQ(BeginWithRead({Get(1, "b")}), "b=0");
  RunFor(100ms);
  EXPECT_FALSE(cluster.IsClockServing(0));
  cluster.ReleaseMessages(kWriter, kLeaves[0]);
  StartGeneration();
  EXPECT_EQ(BeginWithRead({Get(0, "a")}), "a=1");
}

TEST_F(ClockSnapshotTest, FirstReadWaitsForAReaderWhoseClockLeads) {
  RejoinWithLead(kReader, 50ms);
  ASSERT_EQ(BeginWithRead({Get(0, "a")}), "a=0");
  ASSERT_EQ(Describe(writer.Run({Put(1, "b", "1")})), "");
  EXPECT_EQ(Describe(reader.Run({Get(1, "b")})), "b=0");
}

TEST_F(ClockSnapshotTest, SnapshotHasAnUnacknowledgedWriteThatAPointReadHasSeen) {
  RejoinWithLead(kWriter, 50ms);
  const auto write = writer.Start({Put(1, "b", "1")});
  RunFor(10ms);
  ASSERT_FALSE(write->has_value());
  ASSERT_EQ(Describe(ScriptedClient(&cluster, 1).Run({Get(1, "b")})), "b=1");
  EXPECT_EQ(BeginWithRead({Get(1, "b")}), "b=1");
  EXPECT_EQ(Describe(writer.Wait(write)), "");
}

TEST_F(ClockSnapshotTest, DriftAndWallClockStepsChangeNoAnswer) {
  for (const NodeId fast_node : {kReader, kWriter, kServer, kLeaves[1], kLeaves[2]}) {
    cluster.GetHost(fast_node).SetClockRate(1.1);
    cluster.GetHost(fast_node).ShiftWallClock(1h);
    ExpectRealTimeOrder(60);
    cluster.GetHost(fast_node).SetClockRate(1 / 1.1);
    cluster.GetHost(fast_node).ShiftWallClock(-2h);
    ExpectRealTimeOrder(60);
    cluster.GetHost(fast_node).SetClockRate(1);
  }
}

TEST_F(ClockSnapshotTest, DelayedPollsChangeNoAnswer) {
  cluster.GetHost(kServer).SetClockRate(1.1);
  DelayMessages(kReader, kServer, 20ms);
  DelayMessages(kServer, kWriter, 13ms);
  ExpectRealTimeOrder(60);
  EXPECT_TRUE(cluster.IsClockServing(0));
}

TEST_F(ClockSnapshotTest, DelayedWriteCommitsAboveARead) {
  cluster.HoldMessages(kWriter, kLeaves[1], MessageType::kWriteAndCommit);
  const auto write = writer.Start({Put(1, "b", "1")});
  RunFor(20ms);
  ASSERT_EQ(BeginWithRead({Get(1, "b")}), "b=0");
  cluster.ReleaseMessages(kWriter, kLeaves[1]);
  ASSERT_EQ(Describe(writer.Wait(write)), "");
  EXPECT_EQ(Describe(reader.Run({Get(1, "b")})), "b=0");
}

TEST_F(ClockSnapshotTest, DelayedWriteCommitsAboveAReadOfTheFormerPrimary) {
  cluster.HoldMessages(kWriter, kLeaves[1], MessageType::kWriteAndCommit);
  const auto write = writer.Start({Put(1, "b", "1")});
  RunFor(20ms);
  ASSERT_EQ(BeginWithRead({Get(1, "b")}), "b=0");
  cluster.Kill(kLeaves[1]);
  cluster.FailOver(1, 2, PendingRecords::kLost);
  ASSERT_EQ(Describe(writer.Wait(write)), "");
  EXPECT_EQ(Describe(reader.Run({Get(1, "b")})), "b=0");
  EXPECT_EQ(BeginWithRead({Get(1, "b")}), "b=1");
}

TEST_F(ClockSnapshotTest, CommitAboveItsPrepareTimestampStaysHiddenAfterAnOverwrite) {
  cluster.HoldMessages(kWriter, kLeaves[1], MessageType::kPrepare);
  const auto write = writer.Start({Put(0, "a", "1"), Put(1, "b", "1")});
  RunFor(20ms);
  ASSERT_EQ(BeginWithRead({Get(1, "b")}), "b=0");
  cluster.ReleaseMessages(kWriter, kLeaves[1]);
  ASSERT_EQ(Describe(writer.Wait(write)), "");
  ScriptedClient later_reader(&cluster, 0);
  later_reader.Begin(Isolation::kRepeatableRead);
  ASSERT_EQ(Describe(later_reader.Run({Get(1, "b")})), "b=1");
  ASSERT_EQ(Describe(writer.Run({Put(0, "a", "2")})), "");
  EXPECT_EQ(Describe(reader.Run({Get(0, "a")})), "a=0");
  EXPECT_EQ(Describe(later_reader.Run({Get(0, "a")})), "a=1");
}

TEST_F(ClockSnapshotTest, IncrementsApplyOutOfTimestampOrderAcrossSegments) {
  cluster.HoldMessages(kWriter, kLeaves[1], MessageType::kResolve);
  writer.Begin();
  ASSERT_EQ(Describe(writer.Run({Increment(0, "a", 1)})), "");
  ASSERT_EQ(Describe(writer.Run({Increment(1, "b", 1)})), "");
  ASSERT_EQ(Describe(writer.Commit()), "ok");
  ASSERT_EQ(BeginWithRead({Get(0, "a")}), "a=1");
  ScriptedClient later_writer(&cluster, 0);
  later_writer.Begin();
  ASSERT_EQ(Describe(later_writer.Wait(later_writer.Start({Increment(1, "b", 10)}), 50ms)), "");
  ASSERT_EQ(Describe(later_writer.Commit()), "ok");
  RunFor(600ms);
  cluster.ReleaseMessages(kWriter, kLeaves[1]);
  RunFor(600ms);
  EXPECT_EQ(Describe(reader.Run({Get(1, "b")})), "b=1");
  EXPECT_EQ(BeginWithRead({Get(1, "b")}), "b=11");
}

TEST_F(ClockSnapshotTest, HotRowCausesNoError) {
  bool is_stopped = false;
  const auto write = writer.StartTask([&](access::DataSession& session) {
    const ScriptedClient::Steps steps{Add(0, "a", 1), Add(1, "b", 1)};
    while (!is_stopped) TL_RETURN_IF_ERROR(test_support::RunScript(session, steps).status());
    return OkStatus();
  });
  for (Duration age = 1ms; age < 10s; age *= 3) {
    const std::string first_row = BeginWithRead({Get(0, "a")});
    RunFor(age);
    EXPECT_EQ(Describe(reader.Run({Get(1, "b")})), "b" + first_row.substr(1));
  }
  is_stopped = true;
  EXPECT_EQ(writer.Wait(write), OkStatus());
}

TEST_F(ClockSnapshotTest, SnapshotSurvivesARestartOfTheServer) {
  ASSERT_EQ(BeginWithRead({Get(0, "a")}), "a=0");
  cluster.GetHost(kServer).ShiftWallClock(-1h);
  cluster.RestartClockServer(0);
  ASSERT_EQ(Describe(writer.Wait(writer.Start({Put(1, "b", "1")}), 150ms)), "");
  StartGeneration();
  EXPECT_EQ(Describe(reader.Run({Get(1, "b")})), "b=0");
  reader.session().Rollback();
  ExpectRealTimeOrder(20);
}

TEST_F(ClockSnapshotTest, PausedServerDelaysWritesOnceAndFailsNoSnapshot) {
  RunFor(200ms);
  ASSERT_EQ(BeginWithRead({Get(0, "a")}), "a=0");
  cluster.SetPaused(kServer, true);
  RunFor(5ms);
  EXPECT_EQ(Describe(writer.Wait(writer.Start({Put(1, "b", "1")}), 220ms)), "");
  EXPECT_EQ(Describe(writer.Wait(writer.Start({Put(2, "c", "1")}), 10ms)), "");
  EXPECT_EQ(Describe(reader.Run({Get(1, "b"), Get(2, "c")})), "b=0 c=0");
  EXPECT_EQ(BeginWithRead({Get(1, "b"), Get(2, "c")}), "b=1 c=1");
}

TEST_F(ClockSnapshotTest, DisconnectedReaderUsesNoSampleOfAnEndedGeneration) {
  ASSERT_EQ(BeginWithRead({Get(0, "a")}), "a=0");
  cluster.SetBlocked(kServer, kReader, true);
  cluster.SetNodeDown(kServer, true);
  RunFor(20ms);
  cluster.GetHost(kLeaves[1]).ShiftWallClock(1h);
  ASSERT_EQ(Describe(writer.Run({Put(1, "b", "1")})), "");
  ASSERT_EQ(BeginWithRead({Get(0, "a")}), "a=0");
  EXPECT_EQ(Describe(reader.Run({Get(1, "b")})), "b=1");
}

TEST_F(ClockSnapshotTest, WriterWithoutTheServerEndsTheGenerationThroughALeaf) {
  cluster.SetBlocked(kWriter, kServer, true);
  cluster.GetHost(kWriter).ShiftWallClock(1h);
  ExpectRealTimeOrder();
}

TEST_F(ClockSnapshotTest, TwoDesignatedServersChangeNoAnswer) {
  for (const NodeId node : {kServer, kReader}) cluster.SetMapWithheld(node, true);
  cluster.SetNodeDown(kServer, true);
  cluster.GetHost(ScriptedCluster::GetClockServerId(1)).ShiftWallClock(1h);
  for (int i = 0; i < 10; ++i) {
    writer.Begin(Isolation::kRepeatableRead);
    ASSERT_EQ(Describe(writer.Run({Get(0, "a")})), "a=0");
    writer.session().Rollback();
    ExpectRealTimeOrder(30);
  }
}

// The writer and leaf 1 leave the generation, and no other node hears of that.
class SplitClockTest : public ClockSnapshotTest {
 protected:
  void WriteOutsideTheGeneration(Duration wall_clock_shift) {
    for (const NodeId receiver : {kServer, kLeaves[0], kLeaves[2]}) {
      cluster.SetBlocked(kWriter, receiver, true);
    }
    cluster.SetBlocked(kLeaves[1], kServer, true);
    for (const NodeId node : {kWriter, kLeaves[1]}) {
      cluster.GetHost(node).ShiftWallClock(wall_clock_shift);
    }
    RunFor(10ms);
    ASSERT_EQ(Describe(writer.Run({Put(1, "b", "1")})), "");
    ASSERT_TRUE(cluster.IsClockServing(0));
  }
};

TEST_F(SplitClockTest, EarlierWriteOutsideTheGenerationIsNotHidden) {
  WriteOutsideTheGeneration(1h);
  ASSERT_EQ(BeginWithRead({Get(0, "a")}), "a=0");
  EXPECT_EQ(Describe(reader.Run({Get(1, "b")})), "error 1213");
  ASSERT_EQ(BeginWithRead({Get(0, "a")}), "a=0");
  EXPECT_EQ(Describe(reader.Run({Get(1, "b")})), "b=1");
}

TEST_F(SplitClockTest, LaterWriteOutsideTheGenerationIsNotShown) {
  WriteOutsideTheGeneration(-1h);
  ASSERT_EQ(BeginWithRead({Get(0, "a")}), "a=0");
  ASSERT_EQ(Describe(writer.Run({Put(1, "b", "2")})), "");
  // An expected failure: journal/bugs/open/clock-server-failure-disturbs-clients.md.
  const std::string rows = Describe(reader.Run({Get(1, "b")}));
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(rows, "b=1"), "error 1213");
}

TEST_F(SplitClockTest, FirstReadFallsBackToAPinnedSnapshot) {
  WriteOutsideTheGeneration(1h);
  EXPECT_EQ(BeginWithRead({Get(1, "b")}), "b=1");
}

TEST_F(SplitClockTest, NewPrimaryKnowsThatItsPredecessorHadLeft) {
  WriteOutsideTheGeneration(1h);
  ASSERT_EQ(BeginWithRead({Get(0, "a")}), "a=0");
  cluster.FailOver(1, 2, PendingRecords::kKept);
  RunFor(500ms);  // The partition starts another interval.
  EXPECT_EQ(Describe(reader.Run({Get(1, "b")})), "error 1213");
}

TEST_F(ClockSnapshotTest, LongTransactionSurvivesGenerationsLinkFailuresAndAFailover) {
  ASSERT_EQ(BeginWithRead({Get(0, "a")}), "a=0");
  for (int i = 0; i < 8; ++i) {
    ASSERT_EQ(Describe(writer.Run({Put(1, "b", "1"), Put(2, "c", "1")})), "");
    cluster.BreakLink(kReader, kLeaves[2]);
    RunFor(20s);
    StartGeneration();
  }
  cluster.Kill(kLeaves[1]);
  cluster.FailOver(1, 0, PendingRecords::kKept);
  EXPECT_EQ(Describe(reader.Run({Get(1, "b"), Get(2, "c")})), "b=0 c=0");
}

TEST_F(ClockSnapshotTest, UnregisteredSnapshotFailsAfterTheRetention) {
  ASSERT_EQ(BeginWithRead({Get(0, "a")}), "a=0");
  cluster.HoldMessages(kReader, kLeaves[1], MessageType::kRegisterSnapshot);
  ASSERT_EQ(Describe(writer.Run({Put(1, "b", "1")})), "");
  RunFor(6s);
  cluster.ReleaseMessages(kReader, kLeaves[1]);
  EXPECT_EQ(Describe(reader.Run({Get(1, "b")})), "error 1213");
}

TEST_F(ClockSnapshotTest, FormerPrimaryServesASnapshotThatANewCopyLacks) {
  ASSERT_EQ(BeginWithRead({Get(0, "a")}), "a=0");
  ASSERT_EQ(Describe(writer.Run({Put(1, "b", "1")})), "");
  cluster.StartMove(1, 2, /*has_new_copy=*/true);
  RunFor(30s);
  ASSERT_EQ(Describe(reader.Run({Put(1, "own", "1")})), "");
  EXPECT_EQ(Describe(reader.Run({Scan(1), Scan(2), Scan(4)})), "b=0 c=0 own=1");
  EXPECT_EQ(Describe(reader.Commit()), "ok");
}

TEST_F(ClockSnapshotTest, WriteReportsOnlyTheKeysThatHaveChanged) {
  ASSERT_EQ(BeginWithRead({Get(0, "a")}), "a=0");
  ASSERT_EQ(Describe(writer.Run({Put(1, "b", "2")})), "");
  ASSERT_EQ(Describe(reader.Run({Put(1, "other", "3"), Put(2, "c", "3")})), "");
  EXPECT_EQ(reader.session().GetWriteConflicts(), nullptr);
  ASSERT_EQ(Describe(reader.Run({Put(1, "b", "3")})), "");
  ASSERT_NE(reader.session().GetWriteConflicts(), nullptr);
  EXPECT_EQ(reader.session().GetWriteConflicts()->keys.size(), 1);
}

TEST_F(ClockSnapshotTest, HistoryHasTheStatesBetweenARangeDeletionAndALaterBarrier) {
  PartitionHistory history;
  history.AddSegment(nullptr, {});
  // A primary adds a barrier when it appends the record, which can precede the deletion's apply.
  history.AddSchemaBarrier(30, {test_support::kKeyValueTableId, 2});
  history.AddSegment(nullptr, {});
  history.AddChange(10, nullptr);
  history.AddSegment(nullptr, {});
  for (const Timestamp timestamp : {5, 10, 20, 30}) {
    EXPECT_TRUE(history.FindState(timestamp).has_value()) << timestamp;
  }
  const auto present_versions = std::make_shared<MinimumSchemaVersions>();
  (*present_versions)[test_support::kKeyValueTableId] = 2;
  EXPECT_EQ(history.GetMinimumVersions(20, present_versions)->begin()->second, 1);
}

TEST_F(ClockSnapshotTest, SnapshotKeepsDeletedRangesAndRefusesANewerSchema) {
  ASSERT_EQ(BeginWithRead({Get(0, "a")}), "a=0");
  cluster.ChangeCatalog();
  const KeyRange range{"a", "z"};
  ASSERT_EQ(Describe(writer.Wait(writer.StartTask([&](auto&) {
              return cluster.GetCoordinator(1).RaiseTableBarrier(
                  {test_support::kKeyValueTableId, 2}, {&range, 1});
            }))),
            "ok");
  cluster.FailOver(1, 2, PendingRecords::kKept);
  RunFor(5s);
  EXPECT_EQ(Describe(reader.Run({Get(1, "b")})), "b=0");
  EXPECT_EQ(Describe(reader.Run({Get(1, "b")}, {.table_version = 2})), "error 1412");
  reader.session().Rollback();
  reader.Begin(Isolation::kRepeatableRead);
  EXPECT_EQ(Describe(reader.Run({Get(1, "b")}, {.table_version = 2})), "");
}

class LimitedHistoryTest : public ClockSnapshotTest {
 protected:
  static constexpr size_t kMaxSize = 256 << 10;

  LimitedHistoryTest() : ClockSnapshotTest({.max_history_size = kMaxSize}) {}

  // Updates one row, and expects that the histories of its two copies stay near their limit.
  void UpdateRow(int update_count, size_t value_size) {
    const size_t old_size = GetReservedMemory();
    for (int i = 0; i < update_count; ++i) {
      ASSERT_EQ(Describe(writer.Run({Put(1, "b", std::string(value_size, 'x'))})), "");
    }
    RunFor(500ms);
    EXPECT_LT(GetReservedMemory(), old_size + 4 * kMaxSize);
  }
};

TEST_F(LimitedHistoryTest, WideCommitsCostNoSnapshot) {
  ASSERT_EQ(BeginWithRead({Get(0, "a")}), "a=0");
  cluster.HoldMessages(kReader, kLeaves[1], MessageType::kRegisterSnapshot);
  UpdateRow(100, 30'000);
  cluster.ReleaseMessages(kReader, kLeaves[1]);
  EXPECT_EQ(Describe(reader.Run({Get(1, "b")})), "b=0");
}

TEST_F(LimitedHistoryTest, FullHistoryFailsOnlyAnUnregisteredSnapshot) {
  MemoryReservation full_budget;
  full_budget.ForceResize(GetMemoryBudget());
  ASSERT_EQ(BeginWithRead({Get(0, "a")}), "a=0");
  ASSERT_EQ(Describe(writer.Run({Put(1, "b", "1")})), "");
  RunFor(1500ms);
  ScriptedClient later_reader(&cluster, 0);
  later_reader.Begin(Isolation::kRepeatableRead);
  ASSERT_EQ(Describe(later_reader.Run({Get(0, "a")})), "a=0");
  cluster.HoldMessages(kReader, kLeaves[1], MessageType::kRegisterSnapshot);
  UpdateRow(600, 1900);
  cluster.ReleaseMessages(kReader, kLeaves[1]);
  EXPECT_EQ(Describe(later_reader.Run({Get(1, "b")})), "error 1213");
  EXPECT_EQ(Describe(reader.Run({Get(1, "b")})), "b=0");
  EXPECT_EQ(BeginWithRead({Get(1, "b")}), "b=" + std::string(1900, 'x'));
}

class ExceededHistoryTest : public ClockSnapshotTest {
 protected:
  ExceededHistoryTest() : ClockSnapshotTest({.max_history_size = 16 << 10}) {}
};

TEST_F(ExceededHistoryTest, UnregisteredSnapshotSurvivesWhileTheBudgetHasMemory) {
  ASSERT_EQ(BeginWithRead({Get(0, "a")}), "a=0");
  cluster.HoldMessages(kReader, kLeaves[1], MessageType::kRegisterSnapshot);
  for (int i = 0; i < 70; ++i) {
    ASSERT_EQ(Describe(writer.Run({Put(1, "b", std::string(1900, 'x'))})), "");
  }
  cluster.ReleaseMessages(kReader, kLeaves[1]);
  EXPECT_EQ(Describe(reader.Run({Get(1, "b")})), "b=0");
}

class SpilledClockSnapshotTest : public ClockSnapshotTest {
 protected:
  SpilledClockSnapshotTest() : ClockSnapshotTest({.max_unspilled_size = 100}) {}
};

TEST_F(SpilledClockSnapshotTest, SnapshotHasALargeCommitThatIsAppliedAfterALaterOne) {
  const std::string value(1000, 'x');
  cluster.HoldMessages(kWriter, kLeaves[1], MessageType::kResolve);
  ASSERT_EQ(Describe(writer.Run(
                {Put(0, "a", "1"), Put(1, "k1", value), Put(1, "k2", value), Put(1, "k3", value)})),
            "");
  ASSERT_EQ(BeginWithRead({Get(0, "a")}), "a=1");
  ASSERT_EQ(Describe(ScriptedClient(&cluster, 0).Run({Put(1, "b", "1")})), "");
  cluster.ReleaseMessages(kWriter, kLeaves[1]);
  RunFor(10s);
  EXPECT_EQ(Describe(reader.Run({Get(1, "b"), Get(1, "k1")})), "b=0 k1=" + value);
}

class LargeCommitFailoverTest : public ClockSnapshotTest,
                                public testing::WithParamInterface<EngineOptions> {
 protected:
  LargeCommitFailoverTest() : ClockSnapshotTest(GetParam()) {}
};

TEST_P(LargeCommitFailoverTest, SnapshotThatBeginsDuringALargeCommitSurvivesAFailover) {
  const std::string value(1000, 'x');
  ASSERT_EQ(Describe(writer.Run({Put(1, "k0", "old")})), "");
  cluster.HoldMessages(kWriter, kLeaves[1], MessageType::kResolve);
  ASSERT_EQ(Describe(writer.Run({Put(0, "a", "1"), Put(1, "k0", "new"), Put(1, "k1", value),
                                 Put(1, "k2", value), Put(1, "k3", value)})),
            "");
  ASSERT_EQ(BeginWithRead({Get(0, "a")}), "a=1");
  ASSERT_EQ(Describe(ScriptedClient(&cluster, 0).Run({Put(1, "b", "1")})), "");
  cluster.ReleaseMessages(kWriter, kLeaves[1]);
  RunFor(1s);
  ASSERT_EQ(Describe(writer.Run({Put(1, "k0", "later"), Put(1, "k3", "later")})), "");
  RunFor(10s);
  ASSERT_EQ(Describe(reader.Run({Get(1, "b")})), "b=0");
  cluster.Kill(kLeaves[1]);
  cluster.FailOver(1, 0, PendingRecords::kKept);
  for (int i = 0; i < 2; ++i) {
    EXPECT_EQ(Describe(reader.Run({Get(1, "b"), Get(1, "k0"), Get(1, "k3")})),
              "b=0 k0=new k3=" + value);
    RunFor(5s);
  }
}

INSTANTIATE_TEST_SUITE_P(SpilledAndUnspilled, LargeCommitFailoverTest,
                         testing::Values(EngineOptions{.max_unspilled_size = 100},
                                         EngineOptions{.max_small_branch_size = 100,
                                                       .max_unstaged_size = 1000,
                                                       .staged_part_size = 600}),
                         [](const auto& test) {
                           return test.index == 0 ? "Spilled" : "Unspilled";
                         });

}  // namespace
}  // namespace twinleaf::transaction
