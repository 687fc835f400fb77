#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <algorithm>

#include "tests/unit/transaction/log_checker.h"
#include "tests/unit/transaction/scripted_cluster.h"
#include "transaction/participant/escrow/increments.h"

namespace twinleaf::transaction {
namespace {

using PendingRecords = ScriptedCluster::PendingRecords;
using storage::Mutation;
using namespace std::chrono_literals;
using namespace std::string_literals;

const NodeId kAggregator = ScriptedCluster::GetAggregatorId(0);

class TypedLogTest : public testing::Test {
 protected:
  explicit TypedLogTest(const EngineOptions& options = {.increment_training_count = 0})
      : cluster(1, options) {}

  // The views of the results are valid until the simulator runs.
  std::vector<Record> ListRecords(PartitionId partition, RecordType type) const {
    std::vector<Record> records;
    for (const std::string& payload : cluster.GetCommittedRecords(partition)) {
      const Record record = DecodeRecord(payload).value();
      if (record.type == type) records.push_back(record);
    }
    return records;
  }

  // Returns zero if there is no record of `type`.
  Timestamp GetLastTimestamp(PartitionId partition, RecordType type) const {
    const std::vector<Record> records = ListRecords(partition, type);
    return records.empty() ? 0 : records.back().timestamp;
  }

  void BeginTwoWrites(const std::string& value = "1") {
    client.Begin();
    ASSERT_EQ(Describe(client.Run({Put(0, "a", value), Put(1, "b", value)})), "");
  }

  void RunFor(Duration duration) { cluster.simulator().RunFor(duration); }

  ScriptedCluster cluster;
  ScriptedClient client{&cluster, 0};
  ScriptedClient other_client{&cluster, 1};
};

class StagedTypedLogTest : public TypedLogTest {
 protected:
  StagedTypedLogTest()
      : TypedLogTest({.max_small_branch_size = 1, .max_unstaged_size = 0, .staged_part_size = 16}) {
  }
};

TEST_F(TypedLogTest, EveryParticipantLogsTheTransactionAndItsRows) {
  BeginTwoWrites();
  ASSERT_EQ(Describe(client.Commit()), "ok");
  RunFor(300ms);
  const Timestamp highest_vote = std::max(GetLastTimestamp(0, RecordType::kPrepare),
                                          GetLastTimestamp(1, RecordType::kPrepare));
  for (const PartitionId partition : {0, 1}) {
    const Record prepare = ListRecords(partition, RecordType::kPrepare).at(0);
    const Record commit = ListRecords(partition, RecordType::kCommitPrepared).at(0);
    EXPECT_EQ(prepare.participants, (PartitionList{0, 1}));
    EXPECT_EQ(commit.transaction, prepare.transaction);
    EXPECT_EQ(commit.timestamp, highest_vote);
    EXPECT_EQ(commit.rows, prepare.rows);
  }
  EXPECT_EQ(CheckLogs(cluster), OkStatus());
}

TEST_F(TypedLogTest, CommitAfterAFailoverHasTheTableVersions) {
  cluster.HoldMessages(kAggregator, ScriptedCluster::GetLeafId(1), MessageType::kResolve);
  client.Begin();
  ASSERT_EQ(Describe(client.Run({Put(0, "a", "1"), Put(1, "b", "1")}, {.table_version = 3})), "");
  ASSERT_EQ(Describe(client.Commit()), "ok");
  cluster.FailOver(1, 2, PendingRecords::kKept);
  RunFor(1s);
  const Record commit = ListRecords(1, RecordType::kCommitPrepared).at(0);
  ASSERT_EQ(commit.tables.size(), 1);
  EXPECT_EQ(commit.tables[0].table_id, test_support::kKeyValueTableId);
  EXPECT_EQ(commit.tables[0].version, 3);
}

TEST_F(TypedLogTest, WithdrawalPrecedesTheAbort) {
  BeginTwoWrites();
  cluster.SetLogPaused(1, true);
  const auto commit = client.StartCommit();
  RunFor(20ms);
  cluster.Kill(ScriptedCluster::GetLeafId(1));
  ASSERT_EQ(Describe(client.Wait(commit)), "error 1213");
  RunFor(300ms);
  const TransactionId transaction = ListRecords(0, RecordType::kPrepare).at(0).transaction;
  EXPECT_EQ(ListRecords(0, RecordType::kWithdrawVote).at(0).transaction, transaction);
  EXPECT_EQ(ListRecords(0, RecordType::kAbort).at(0).transaction, transaction);
}

TEST_F(TypedLogTest, IncrementsThatAreLoggedOutOfCommitOrderHaveTheirOperands) {
  ASSERT_EQ(Describe(client.Run({Put(1, "c", "100")})), "");
  cluster.HoldMessages(kAggregator, ScriptedCluster::GetLeafId(1), MessageType::kResolve);
  client.Begin();
  ASSERT_TRUE(client.Run({Put(0, "a", "1")}).ok());
  ASSERT_TRUE(client.Run({Increment(1, "c", 1)}).ok());
  ASSERT_EQ(Describe(client.Commit()), "ok");
  other_client.Begin();
  ASSERT_TRUE(other_client.Run({Increment(1, "c", 20)}).ok());
  ASSERT_EQ(Describe(other_client.Commit()), "ok");
  cluster.ReleaseMessages(kAggregator, ScriptedCluster::GetLeafId(1));
  RunFor(300ms);
  const Record earlier = ListRecords(1, RecordType::kCommitPrepared).at(0);
  EXPECT_LT(earlier.timestamp, GetLastTimestamp(1, RecordType::kCommit));
  EXPECT_TRUE(earlier.counter_rows.ends_with("121"));
  std::vector<int64_t> amounts;
  storage::VisitMutations(earlier.increments, [&](const Mutation& mutation) {
    amounts.push_back(DecodeOperand(mutation.value).amount);
  });
  EXPECT_EQ(amounts, std::vector<int64_t>{1});
  EXPECT_EQ(CheckLogs(cluster), OkStatus());
}

TEST_F(TypedLogTest, RangeDeletionAfterAFailoverIsLaterThanTheDeletedRows) {
  cluster.GetHost(ScriptedCluster::GetLeafId(0)).ShiftWallClock(1h);
  ASSERT_EQ(Describe(client.Run({Put(0, "a", "1")})), "");
  cluster.GetHost(ScriptedCluster::GetLeafId(0)).ShiftWallClock(1h);
  RunFor(6s);
  const Timestamp closed = GetLastTimestamp(0, RecordType::kClose);
  cluster.FailOver(0, 2, PendingRecords::kKept);
  const auto barrier = client.StartTask([&](auto&) {
    const KeyRange range{"a", "b"};
    return cluster.GetCoordinator(0).RaiseTableBarrier({7, 2}, {&range, 1});
  });
  ASSERT_EQ(Describe(client.Wait(barrier)), "ok");
  EXPECT_GT(GetLastTimestamp(0, RecordType::kSchemaBarrier), closed);
  EXPECT_GT(GetLastTimestamp(0, RecordType::kDeleteRanges),
            GetLastTimestamp(0, RecordType::kSchemaBarrier));
}

TEST_F(TypedLogTest, CommitIsClosedSoonAndOnlyOnce) {
  RunFor(1s);
  ASSERT_EQ(Describe(client.Run({Put(0, "a", "1")})), "");
  RunFor(160ms);
  EXPECT_GE(GetLastTimestamp(0, RecordType::kClose), GetLastTimestamp(0, RecordType::kCommit));
  RunFor(2s);
  EXPECT_EQ(ListRecords(0, RecordType::kClose).size(), 1);
  EXPECT_TRUE(ListRecords(3, RecordType::kClose).empty());
}

TEST_F(TypedLogTest, IdlePartitionsAreClosedWithTheWallTimeAndWithoutMessages) {
  const uint64_t sent_count = cluster.sent_count();
  RunFor(61s);
  const std::vector<Record> records = ListRecords(4, RecordType::kClose);
  ASSERT_EQ(records.size(), 12);
  EXPECT_NEAR(records.back().wall_time - records.front().wall_time, 55s / 1us, 100ms / 1us);
  EXPECT_NEAR(records.back().timestamp, records.back().wall_time, 10);
  EXPECT_EQ(cluster.sent_count(), sent_count);
}

TEST_F(TypedLogTest, StalledLogGetsOneCloseRecord) {
  cluster.SetLogPaused(0, true);
  RunFor(61s);
  cluster.SetLogPaused(0, false);
  RunFor(10ms);
  EXPECT_EQ(ListRecords(0, RecordType::kClose).size(), 1);
}

TEST_F(TypedLogTest, UndecidedTransactionLimitsTheClosedTimestampAcrossAFailover) {
  BeginTwoWrites();
  cluster.SetLogPaused(0, true);
  const auto commit = client.StartCommit();
  RunFor(20ms);
  ASSERT_EQ(Describe(other_client.Run({Put(1, "c", "1")})), "");
  RunFor(300ms);
  cluster.FailOver(1, 2, PendingRecords::kKept);
  RunFor(300ms);
  EXPECT_EQ(GetLastTimestamp(1, RecordType::kClose), GetLastTimestamp(1, RecordType::kPrepare) - 1);
  cluster.SetLogPaused(0, false);
  EXPECT_EQ(Describe(client.Wait(commit)), "ok");
  RunFor(1s);
  EXPECT_EQ(CheckLogs(cluster), OkStatus());
}

TEST_F(StagedTypedLogTest, PartsThatTwoPrimariesApplyAreOneChange) {
  BeginTwoWrites(std::string(10'000, 'v'));
  ASSERT_EQ(Describe(client.Commit()), "ok");
  RunFor(200ms);
  ASSERT_FALSE(ListRecords(1, RecordType::kAppliedPart).empty());
  ASSERT_TRUE(ListRecords(1, RecordType::kCommitPrepared).empty());
  cluster.FailOver(1, 2, PendingRecords::kLost);
  RunFor(3s);
  EXPECT_EQ(ListRecords(1, RecordType::kCommitPrepared).size(), 1);
  EXPECT_EQ(CheckLogs(cluster), OkStatus());
}

// Small transactions are not staged.
class LargeCommitTest : public TypedLogTest {
 protected:
  LargeCommitTest()
      : TypedLogTest(
            {.max_small_branch_size = 1000, .max_unstaged_size = 1000, .staged_part_size = 16}) {}
};

// An expected failure: journal/bugs/open/large-commit-delays-log-readers.md.
TEST_F(LargeCommitTest, LaterCommitIsClosedWhileTheRowsOfALargeOneAreApplied) {
  BeginTwoWrites(std::string(50'000, 'v'));
  ASSERT_EQ(Describe(client.Commit()), "ok");
  ASSERT_EQ(Describe(other_client.Run({Put(1, "c", "1")})), "");
  RunFor(200ms);
  ASSERT_TRUE(ListRecords(1, RecordType::kCommitPrepared).empty());
  const Timestamp closed_timestamp = GetLastTimestamp(1, RecordType::kClose);
  const Timestamp commit_timestamp = GetLastTimestamp(1, RecordType::kCommit);
  ASSERT_NE(commit_timestamp, 0);
  EXPECT_NONFATAL_FAILURE(EXPECT_GE(closed_timestamp, commit_timestamp), "closed_timestamp");
}

TEST_F(StagedTypedLogTest, RepeatedPartsKeepTheFirstBeforeImages) {
  cluster.EnableBinaryLog();
  RunFor(10ms);
  BeginTwoWrites(std::string(10'000, 'v'));
  ASSERT_EQ(Describe(client.Run({Put(1, "a", "1")})), "");
  ASSERT_EQ(Describe(client.Commit()), "ok");
  RunFor(200ms);
  ASSERT_FALSE(ListRecords(1, RecordType::kAppliedPart).at(0).before_images.empty());
  ASSERT_TRUE(ListRecords(1, RecordType::kCommitPrepared).empty());
  cluster.FailOver(1, 2, PendingRecords::kLost);
  RunFor(3s);
  EXPECT_EQ(CheckLogs(cluster), OkStatus());
}

// The successor and its client have never seen the predecessor's clock, as after a restart of all
// nodes with earlier wall clocks.
TEST_F(TypedLogTest, SuccessorWithASlowClockCommitsAboveTheClosedTimestamp) {
  cluster.GetHost(ScriptedCluster::GetLeafId(0)).ShiftWallClock(1h);
  RunFor(6s);
  const Timestamp closed = GetLastTimestamp(0, RecordType::kClose);
  cluster.FailOver(0, 2, PendingRecords::kLost);
  ASSERT_EQ(Describe(client.Run({Put(0, "a", "1")})), "");
  EXPECT_GT(GetLastTimestamp(0, RecordType::kCommit), closed);
}

TEST_F(TypedLogTest, TransactionsCommitInALateGeneration) {
  constexpr Timestamp kGenerationStart = Timestamp{65'000} << kMicrosecondBitCount;
  std::string ceiling;
  PutMetadata(MetadataKey(MetadataKind::kCeiling), kGenerationStart, &ceiling);
  cluster.InjectRecord(0, ceiling);
  cluster.FailOver(0, 2, PendingRecords::kKept);
  BeginTwoWrites();
  ASSERT_EQ(Describe(client.Commit()), "ok");
  EXPECT_EQ(Describe(other_client.Run({Get(0, "a"), Get(1, "b")})), "a=1 b=1");
  RunFor(300ms);
  EXPECT_GT(GetLastTimestamp(1, RecordType::kCommitPrepared), kGenerationStart);
  EXPECT_EQ(CheckLogs(cluster), OkStatus());
}

TEST_F(TypedLogTest, TransactionsThatWerePreparedInLogFormat1AreResolved) {
  // As 0.3.0 wrote them: timestamp 9, anchor 0, the participants, two lists of locks and the batch.
  const auto inject_prepare = [&](PartitionId partition, Timestamp transaction,
                                  const std::string& value) {
    std::string payload;
    storage::AppendMutation({Mutation::Kind::kPut,
                             MetadataKey(MetadataKind::kPrepared, {77, transaction}).view(), value},
                            &payload);
    cluster.InjectRecord(partition, payload);
  };
  inject_prepare(0, 1, "\x09\0\2\0\1\0\0\5\1\1a\1x"s);
  inject_prepare(1, 1, "\x09\0\0\0\0\5\1\1b\1y"s);
  // Its anchor has no vote.
  inject_prepare(1, 2, "\x09\0\0\0\0\5\1\1c\1z"s);
  cluster.FailOver(0, 2, PendingRecords::kKept);
  cluster.FailOver(1, 0, PendingRecords::kKept);
  EXPECT_EQ(Describe(client.Run({Get(0, "a"), Get(1, "b"), Get(1, "c")})), "a=x b=y");
  RunFor(1s);
  EXPECT_EQ(cluster.CountMetadata(MetadataKind::kPrepared), 0);
  EXPECT_EQ(GetLastTimestamp(1, RecordType::kCommitPrepared), 9);
}

}  // namespace
}  // namespace twinleaf::transaction
