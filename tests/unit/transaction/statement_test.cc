#include <gtest/gtest.h>

#include <deque>
#include <set>

#include "access/retry_reason.h"
#include "base/errors.h"
#include "tests/unit/transaction/scripted_cluster.h"

// Statements and transactions without failures.
namespace twinleaf::transaction {
namespace {

using test_support::Step;
using Kind = Step::Kind;
using namespace std::chrono_literals;

class StatementTest : public testing::Test {
 protected:
  ScriptedCluster cluster;
  ScriptedClient first{&cluster, 0};
  ScriptedClient second{&cluster, 1};
};

TEST_F(StatementTest, WriteIsVisibleThroughAnotherAggregator) {
  EXPECT_EQ(Describe(first.Run({Put(0, "a", "1"), Put(1, "b", "2"), Put(3, "c", "3")})), "");
  EXPECT_EQ(Describe(second.Run({Get(1, "b")})), "b=2");
  EXPECT_EQ(Describe(second.Run({Scan(0), Scan(1), Scan(3)})), "a=1 b=2 c=3");
  EXPECT_EQ(Describe(second.Run({Scan(0), Scan(3)}, {.is_scan = true})), "a=1 c=3");
}

TEST_F(StatementTest, PointReadAndWriteAreOneMessageEachWay) {
  ASSERT_EQ(Describe(first.Run({Put(0, "a", "1")})), "");
  const uint64_t sent_count = cluster.sent_count();
  EXPECT_EQ(Describe(first.Run({Get(0, "a")})), "a=1");
  EXPECT_EQ(Describe(first.Run({Add(0, "a", 1)})), "a=2");
  EXPECT_EQ(cluster.sent_count() - sent_count, 4);
}

TEST_F(StatementTest, InsertionIntoSeveralPartitionsTakesOneRound) {
  const ScriptedClient::Steps steps{Put(0, "a", "1"), Put(1, "b", "1")};
  ASSERT_EQ(Describe(first.Run(steps)), "");
  const uint64_t sent_count = cluster.sent_count();
  EXPECT_EQ(Describe(first.Run(steps, {.is_insertion = true})), "");
  // For each leaf: the call, its reply and the decision.
  EXPECT_EQ(cluster.sent_count() - sent_count, 6);
}

TEST_F(StatementTest, InsertionThatFailsOrWaitsLeavesNothingPrepared) {
  ASSERT_EQ(Describe(first.Run({Add(0, "a", 1), Add(1, "b", 1)})), "a=1 b=1");
  EXPECT_EQ(Describe(first.Run({Add(0, "a", 1), Add(1, "b", -2)}, {.is_insertion = true})),
            "error 3819");
  second.Begin();
  ASSERT_EQ(Describe(second.Run({Add(1, "b", 1)})), "b=2");
  const auto insertion = first.Start({Add(0, "a", 1), Add(1, "b", 1)}, {.is_insertion = true});
  EXPECT_EQ(Describe(first.Wait(insertion, 20ms)), "unfinished");
  EXPECT_EQ(Describe(second.Wait(second.Start({Get(0, "a")}), 10ms)), "a=1");
  EXPECT_EQ(Describe(second.Commit()), "ok");
  EXPECT_EQ(Describe(first.Wait(insertion)), "a=2 b=3");
}

TEST_F(StatementTest, IdleClusterIsSilentAndKeepsNoOutcomes) {
  ASSERT_EQ(Describe(first.Run({Put(0, "a", "1")})), "");
  ASSERT_EQ(Describe(first.Run({Put(1, "b", "1"), Put(2, "c", "1")})), "");
  ASSERT_EQ(Describe(first.Run({Scan(0), Scan(1)})), "a=1 b=1");
  cluster.simulator().RunFor(7s);
  EXPECT_EQ(cluster.CountMetadata(MetadataKind::kOutcome), 0);
  EXPECT_EQ(cluster.CountMetadata(MetadataKind::kPrepared), 0);
  const uint64_t sent_count = cluster.sent_count();
  cluster.simulator().RunFor(300s);
  EXPECT_EQ(cluster.sent_count(), sent_count);
}

TEST_F(StatementTest, TransactionSeesItsOwnWritesAndOthersDoNot) {
  ASSERT_EQ(Describe(first.Run({Put(0, "a", "1"), Put(0, "b", "1"), Put(0, "d", "1")})), "");
  first.Begin();
  ASSERT_EQ(Describe(first.Run({{Kind::kDelete, 0, "a"}, Put(0, "c", "2"), Put(1, "e", "2")})), "");
  EXPECT_EQ(Describe(first.Run({Scan(0), Scan(1)})), "b=1 c=2 d=1 e=2");
  const auto rows = first.Run({{Kind::kScanBackward, 0}});
  EXPECT_EQ(*rows, (std::vector<test_support::Row>{{"d", "1"}, {"c", "2"}, {"b", "1"}}));
  EXPECT_EQ(Describe(first.Run({Put(0, "f", "2"), Scan(0)})), "b=1 c=2 d=1 f=2");
  EXPECT_EQ(Describe(second.Run({Scan(0), Scan(1)})), "a=1 b=1 d=1");
  cluster.simulator().RunFor(100s);
  EXPECT_EQ(Describe(first.Commit()), "ok");
  EXPECT_EQ(Describe(second.Run({Scan(0), Scan(1)})), "b=1 c=2 d=1 e=2 f=2");
}

TEST_F(StatementTest, FailedStatementAndSavepointUndoOnlyLaterWrites) {
  first.Begin();
  ASSERT_EQ(Describe(first.Run({Add(0, "a", 5)})), "a=5");
  EXPECT_EQ(Describe(first.Run({Add(0, "a", 1), Put(1, "b", "1"), Add(2, "c", -1)})), "error 3819");
  const uint64_t savepoint = first.session().CreateSavepoint();
  ASSERT_EQ(Describe(first.Run({Add(0, "a", 2), Put(4, "d", "1")})), "a=7");
  ASSERT_TRUE(first.session().RollbackToSavepoint(savepoint).ok());
  EXPECT_EQ(Describe(first.Commit()), "ok");
  EXPECT_EQ(Describe(second.Run({Scan(0), Scan(1), Scan(2), Scan(4)})), "a=5");
}

TEST_F(StatementTest, FailedAutocommitStatementLeavesNothing) {
  EXPECT_EQ(Describe(first.Run({Put(0, "a", "1"), Add(0, "b", -1)})), "error 3819");
  EXPECT_EQ(Describe(first.Run({Put(0, "a", "1"), Add(1, "b", -1)})), "error 3819");
  EXPECT_EQ(Describe(second.Wait(second.Start({{Kind::kGetForUpdate, 0, "a"}}), 10ms)), "");
}

TEST_F(StatementTest, WritesToOneRowShareSyncs) {
  std::deque<ScriptedClient> clients;
  std::vector<Future<ScriptedClient::Rows>> results;
  results.reserve(200);
  for (int i = 0; i < 200; ++i) {
    results.push_back(clients.emplace_back(&cluster, i % 2).Start({Add(0, "hot", 1)}));
  }
  std::set<std::string> values;
  for (const auto& result : results) values.insert(Describe(first.Wait(result)));
  EXPECT_EQ(values.size(), 200);
  EXPECT_EQ(Describe(first.Run({Get(0, "hot")})), "hot=200");
  EXPECT_LT(cluster.sync_count(), 20);
}

TEST_F(StatementTest, AnswerThatDependsOnPendingRecordWaitsForIt) {
  ASSERT_EQ(Describe(first.Run({Add(0, "a", 1)})), "a=1");
  cluster.SetLogPaused(0, true);
  const auto decrement = first.Start({Add(0, "a", -1)});
  cluster.simulator().RunFor(20ms);
  EXPECT_EQ(Describe(second.Run({Get(0, "a")})), "a=1");
  const auto refusal = second.Start({Add(0, "a", -1)});
  EXPECT_EQ(Describe(second.Wait(refusal, 1s)), "unfinished");
  cluster.SetLogPaused(0, false);
  EXPECT_EQ(Describe(first.Wait(decrement)), "a=0");
  EXPECT_EQ(Describe(second.Wait(refusal)), "error 3819");
}

TEST_F(StatementTest, LongScansStreamEveryRowInOrder) {
  std::vector<Step> puts;
  puts.reserve(20000);
  for (int i = 0; i < 20000; ++i) {
    puts.push_back(Put(0, fmt::format("{:06}", i), std::string(100, 'x')));
  }
  ASSERT_EQ(Describe(first.Run(puts)), "");
  for (const auto& steps : {std::vector{Scan(0)}, std::vector{Scan(0), Scan(1)},
                            std::vector{Scan(0), Put(0, "000000", "")}}) {
    const auto rows = second.Run(steps);
    ASSERT_TRUE(rows.ok()) << rows.status();
    ASSERT_EQ(rows->size(), puts.size());
    for (size_t i = 0; i < puts.size(); ++i) ASSERT_EQ((*rows)[i].key, puts[i].key);
  }
  const auto rows = second.Run({{Kind::kScanBackward, 0}, Put(0, "000000", "")});
  ASSERT_EQ(rows->size(), puts.size());
  EXPECT_EQ(rows->front().key, puts.back().key);
}

TEST_F(StatementTest, SharedLocksExcludeOnlyWriters) {
  first.Begin();
  second.Begin();
  ASSERT_EQ(Describe(first.Run({{Kind::kGetShared, 0, "a"}})), "");
  EXPECT_EQ(Describe(second.Run({{Kind::kGetShared, 0, "a"}})), "");
  EXPECT_EQ(Describe(second.Run({{Kind::kGetForUpdateNoWait, 0, "a"}})), "error 3572");
  const auto upgrade = second.Start({Add(0, "a", 1)});
  EXPECT_EQ(Describe(second.Wait(upgrade, 3s)), "unfinished");
  EXPECT_EQ(Describe(first.Commit()), "ok");
  EXPECT_EQ(Describe(second.Wait(upgrade)), "a=1");
}

TEST_F(StatementTest, LockWaitEndsByTimeoutOrInterruptionAndKeepsTheTransaction) {
  first.Begin();
  second.Begin();
  ASSERT_EQ(Describe(first.Run({Put(0, "a", "1")})), "");
  ASSERT_EQ(Describe(second.Run({Put(1, "b", "2")})), "");
  EXPECT_EQ(Describe(second.Run({Put(0, "a", "2")}, {.statement = {.lock_wait_timeout = 2s}})),
            "error 1205");
  EXPECT_EQ(Describe(second.Run({Put(0, "a", "2")}, {.statement = {.timeout = 2s}})), "error 3024");
  const auto waiting = second.Start({Put(0, "a", "2")});
  cluster.simulator().RunFor(1s);
  second.session().Interrupt();
  EXPECT_EQ(Describe(second.Wait(waiting)), "error 1317");
  EXPECT_EQ(Describe(second.Commit()), "ok");
  EXPECT_EQ(Describe(first.Commit()), "ok");
  EXPECT_EQ(Describe(first.Run({Scan(0), Scan(1)})), "a=1 b=2");
}

TEST_F(StatementTest, DeadlockAcrossLeavesAbortsOnlyTheYoungest) {
  ScriptedClient third(&cluster, 0);
  ScriptedClient* clients[] = {&first, &second, &third};
  for (PartitionId i = 0; i < 3; ++i) {
    clients[i]->Begin();
    ASSERT_EQ(Describe(clients[i]->Run({Add(i, "a", 1)})), "a=1");
  }
  const auto youngest = third.Start({Add(0, "a", 1)});
  cluster.simulator().RunFor(5s);
  const auto middle = second.Start({Add(2, "a", 1)});
  const auto oldest = first.Start({Add(1, "a", 1)});
  EXPECT_EQ(Describe(third.Wait(youngest, 50ms)), "error 1213");
  EXPECT_FALSE(third.session().IsInTransaction());
  EXPECT_EQ(Describe(second.Wait(middle)), "a=1");
  EXPECT_EQ(Describe(second.Commit()), "ok");
  EXPECT_EQ(Describe(first.Wait(oldest)), "a=2");
}

TEST_F(StatementTest, DeadlockIsFoundAmongManyIdleHoldersOfASharedLock) {
  const test_support::Step share{test_support::Step::Kind::kGetShared, 0, "parent"};
  std::deque<ScriptedClient> holders;
  first.Begin();
  ASSERT_EQ(Describe(first.Run({Add(1, "a", 1)})), "a=1");
  for (int i = 0; i < 1100; ++i) {
    holders.emplace_back(&cluster).Begin();
    ASSERT_EQ(Describe(holders.back().Run({share})), "");
  }
  first.Start({Add(0, "parent", 1)});
  EXPECT_EQ(Describe(first.Wait(holders.back().Start({Add(1, "a", 1)}), 1s)), "error 1213");
}

TEST_F(StatementTest, StatementThatCanRestartLosesAnUpgradeDeadlockAlthoughItIsOlder) {
  const test_support::Step share{test_support::Step::Kind::kGetShared, 0, "parent"};
  ScriptedClient blocker(&cluster);
  blocker.Begin();
  ASSERT_EQ(Describe(blocker.Run({Put(0, "a", "1")})), "");
  const auto older = first.Start({share, Add(0, "a", 1), Add(0, "parent", 1)},
                                 {.statement = {.restarts_after_deadlock = true}});
  cluster.simulator().RunFor(20ms);
  second.Begin();
  const auto younger = second.Start({share, Add(0, "parent", 1)});
  cluster.simulator().RunFor(20ms);
  ASSERT_EQ(Describe(blocker.Commit()), "ok");
  EXPECT_TRUE(access::GetRetryReason(first.Wait(older).status()) == access::RetryReason::kDeadlock);
  EXPECT_EQ(Describe(second.Wait(younger)), "parent=1");
}

TEST_F(StatementTest, NextHolderOfALockReadsWhatThePreviousOneHasCommitted) {
  using enum test_support::Step::Kind;
  int commit_count = 0;
  for (const auto kind : {kGetForUpdate, kGetShared, kScanForUpdate}) {
    first.Begin();
    ASSERT_TRUE(first.Run({{kind, 0, "mutex"}, Add(0, "balance", 1)}).ok());
    cluster.SetLogPaused(0, true);
    const auto commit = first.StartCommit();
    second.Begin();
    const auto read = second.StartTask([](access::DataSession& session) {
      EXPECT_TRUE(test_support::RunScript(session, {{kGetForUpdate, 0, "mutex"}}).ok());
      return test_support::RunScript(session, {Get(0, "balance")});
    });
    cluster.simulator().RunFor(20ms);
    cluster.SetLogPaused(0, false);
    ASSERT_EQ(Describe(first.Wait(commit)), "ok");
    EXPECT_EQ(Describe(second.Wait(read)), "balance=" + std::to_string(++commit_count));
    ASSERT_EQ(Describe(second.Commit()), "ok");
  }
}

TEST(NoWaitTest, OutlastsTheApplicationOfALargeAcknowledgedCommit) {
  ScriptedCluster cluster(
      1, {.max_small_branch_size = 0, .max_unstaged_size = 0, .staged_part_size = 16});
  ScriptedClient writer(&cluster);
  ScriptedClient reader(&cluster, 1);
  ASSERT_EQ(
      Describe(writer.Run({Put(0, "a", "1"), Put(0, "b", std::string(40, '2')), Put(1, "c", "3")})),
      "");
  cluster.SetLogPaused(0, true);
  const auto read = reader.Start({{test_support::Step::Kind::kGetForUpdateNoWait, 0, "a"}});
  cluster.simulator().RunFor(1s);
  cluster.SetLogPaused(0, false);
  EXPECT_EQ(Describe(reader.Wait(read)), "a=1");
}

TEST_F(StatementTest, QueueOnHotRowAbortsNobody) {
  std::deque<ScriptedClient> clients;
  std::vector<Future<Status>> results;
  results.reserve(100);
  for (int i = 0; i < 100; ++i) {
    results.push_back(clients.emplace_back(&cluster, i % 2).StartTask([i](auto& session) -> Status {
      session.BeginTransaction(access::Isolation::kReadCommitted);
      TL_RETURN_IF_ERROR(test_support::RunScript(session, {Add(1, std::to_string(i), 1)}).status());
      TL_RETURN_IF_ERROR(test_support::RunScript(session, {Add(0, "hot", 1)}).status());
      io::SleepFiber(30ms);
      return session.Commit();
    }));
  }
  for (const auto& result : results) EXPECT_EQ(Describe(first.Wait(result)), "ok");
  EXPECT_EQ(Describe(first.Run({Get(0, "hot")})), "hot=100");
}

TEST_F(StatementTest, WaitersThatHoldLocksGoFirstButStarveNobody) {
  first.Begin();
  ASSERT_EQ(Describe(first.Run({Add(0, "hot", 0)})), "hot=0");
  const auto without_locks = second.Start({Add(0, "hot", 100)});
  std::deque<ScriptedClient> holders;
  std::vector<Future<ScriptedClient::Rows>> additions;
  for (int i = 0; i < 12; ++i) {
    ScriptedClient& holder = holders.emplace_back(&cluster);
    holder.Begin();
    ASSERT_EQ(Describe(holder.Run({Put(1, std::to_string(i), "")})), "");
    additions.push_back(holder.Start({Add(0, "hot", 1)}));
  }
  cluster.simulator().RunFor(10ms);
  EXPECT_EQ(Describe(first.Commit()), "ok");
  for (size_t i = 0; i < holders.size(); ++i) {
    ASSERT_TRUE(holders[i].Wait(additions[i]).ok());
    EXPECT_EQ(Describe(holders[i].Commit()), "ok");
  }
  EXPECT_EQ(Describe(second.Wait(without_locks)), "hot=108");
}

TEST_F(StatementTest, WritersOfEveryPartitionQueueInsteadOfDeadlocking) {
  std::vector<Step> steps;
  steps.reserve(ScriptedCluster::kPartitionCount);
  for (PartitionId id = 0; id < ScriptedCluster::kPartitionCount; ++id) {
    steps.push_back(Put(id, "reference", "1"));
  }
  for (int round = 0; round < 20; ++round) {
    const auto one = first.Start(steps);
    const auto other = second.Start(steps);
    ASSERT_EQ(Describe(first.Wait(one)), "");
    ASSERT_EQ(Describe(second.Wait(other)), "");
  }
}

TEST_F(StatementTest, LargeTransactionIsAtomicWhileItsBranchesTakeTurns) {
  std::vector<Step> puts;
  for (const PartitionId id : {0, 3, 1}) {
    for (int i = 0; i < 300; ++i)
      puts.push_back(Put(id, fmt::format("k{}", i), std::string(10000, 'x')));
  }
  first.Begin();
  ASSERT_EQ(Describe(first.Run(puts)), "");
  const auto commit = first.StartCommit();
  std::deque<ScriptedClient> readers;
  std::vector<Future<ScriptedClient::Rows>> reads;
  for (int i = 0; i < 200; ++i) {
    reads.push_back(readers.emplace_back(&cluster, 1)
                        .Start({Get(0, "k0"), Get(3, "k0")}, {.is_scan = i % 2 == 0}));
    cluster.simulator().RunFor(std::chrono::microseconds(20));
  }
  EXPECT_EQ(Describe(first.Wait(commit)), "ok");
  for (const auto& read : reads) EXPECT_EQ(second.Wait(read)->size() % 2, 0);
  EXPECT_EQ(second.Run({Scan(0), Scan(1), Scan(3)})->size(), puts.size());
  cluster.simulator().RunFor(10s);
  EXPECT_EQ(cluster.CountMetadata(MetadataKind::kOutcome), 0);
}

TEST_F(StatementTest, ShortLockWaitEndsDeadlockInsteadOfYoungerTransaction) {
  first.Begin();
  ASSERT_EQ(Describe(first.Run({Put(0, "a", "1")})), "");
  second.Begin();
  ASSERT_EQ(Describe(second.Run({Put(1, "b", "2")})), "");
  const auto short_wait =
      first.Start({Put(1, "b", "1")}, {.statement = {.lock_wait_timeout = 30ms}});
  const auto long_wait = second.Start({Put(0, "a", "2")});
  EXPECT_EQ(Describe(first.Wait(short_wait)), "error 1205");
  first.session().Rollback();
  EXPECT_EQ(Describe(second.Wait(long_wait)), "");
}

TEST(StatementLimitTest, QueueThatStaysFullRefusesFurtherWaiters) {
  ScriptedCluster cluster(1, {.max_lock_waiter_count = 2});
  std::deque<ScriptedClient> clients;
  std::vector<Future<ScriptedClient::Rows>> additions;
  clients.emplace_back(&cluster).Begin();
  additions.reserve(4);
  for (int i = 0; i < 4; ++i) {
    additions.push_back(clients[i].Start({Add(0, "hot", 1)}));
    clients.emplace_back(&cluster);
    cluster.simulator().RunFor(1100ms);
  }
  EXPECT_EQ(Describe(clients[4].Run({Add(0, "hot", 1)})), "error 1213");
  EXPECT_EQ(Describe(clients[0].Commit()), "ok");
  EXPECT_EQ(Describe(clients[3].Wait(additions[3])), "hot=4");
}

TEST(StatementLimitTest, OversizedTransactionIsRefusedIfItCannotSpill) {
  ScriptedCluster cluster(1, {.max_branch_size = 1000, .max_branch_key_count = 2});
  ScriptedClient client(&cluster);
  EXPECT_EQ(Describe(client.Run({Put(0, "a", std::string(2000, 'x'))})), "error 1197");
  cluster.GetHost(ScriptedCluster::GetLeafId(0)).disk().SetNearlyFull(true);
  EXPECT_EQ(Describe(client.Run({Put(0, "a", "5"), Put(0, "b", ""), Put(0, "c", "")})),
            "error 1114");
  EXPECT_EQ(Describe(client.Run({Add(0, "a", 1)})), "a=1");
}

TEST_F(StatementTest, FenceWaitsForOlderWritersThenRefusesThemAndDeletesRanges) {
  ASSERT_EQ(Describe(first.Run({Put(0, "old1", "1"), Put(0, "row", "1")})), "");
  first.Begin();
  ASSERT_EQ(Describe(first.Run({Put(1, "old2", "1")})), "");
  const auto fence = second.StartTask([&](auto&) {
    const KeyRange obsolete = MakePrefixRange("old");
    return cluster.GetCoordinator(1).RaiseTableBarrier({test_support::kKeyValueTableId, 2},
                                                       {&obsolete, 1});
  });
  EXPECT_EQ(Describe(second.Wait(fence, 10s)), "unfinished");
  EXPECT_EQ(Describe(first.Run({Put(1, "old3", "1")})), "error 60002");
  EXPECT_EQ(Describe(first.Commit()), "ok");
  EXPECT_EQ(Describe(second.Wait(fence)), "ok");
  cluster.FailOver(0, 2, ScriptedCluster::PendingRecords::kLost);
  EXPECT_EQ(Describe(first.Run({Get(0, "row")})), "error 60002");
  EXPECT_EQ(Describe(first.Run({Put(0, "old4", "1")})), "error 60002");
  EXPECT_EQ(Describe(first.Run({Scan(0), Scan(1)}, {.table_version = 2})), "row=1");
}

TEST_F(StatementTest, ChangeLogRecordsTrackedKeysThroughFailoverUntilItIsFenced) {
  constexpr TableId kOwnerId = 7;
  const auto start_log = [&](auto&) {
    return cluster.GetCoordinator(1).StartChangeLog({kOwnerId, 1}, {"log:", {"b", "a"}});
  };
  ASSERT_EQ(Describe(first.Run({Put(0, "a0", "1"), Put(0, "b0", "1")})), "");
  first.Begin();
  ASSERT_EQ(Describe(first.Run({Put(0, "a1", "1"), Put(1, "a2", "1"), Put(1, "c", "1")})), "");
  ASSERT_EQ(Describe(second.Wait(second.StartTask(start_log))), "ok");
  ASSERT_EQ(Describe(first.Commit()), "ok");
  cluster.FailOver(0, 2, ScriptedCluster::PendingRecords::kKept);
  ASSERT_EQ(Describe(first.Run({{test_support::Step::Kind::kDelete, 0, "b0"}})), "");
  const ScriptedClient::Steps scans = {Scan(0, "log:"), Scan(1, "log:")};
  EXPECT_EQ(Describe(second.Run(scans)), "log:a1= log:a2= log:b0=");

  const auto end_log = [&](auto&) {
    const KeyRange entries = MakePrefixRange("log:");
    return cluster.GetCoordinator(1).RaiseTableBarrier({kOwnerId, 2}, {&entries, 1});
  };
  ASSERT_EQ(Describe(second.Wait(second.StartTask(end_log))), "ok");
  ASSERT_EQ(Describe(second.Wait(second.StartTask(start_log))), "ok");
  ASSERT_EQ(Describe(first.Run({Put(0, "a3", "1")})), "");
  EXPECT_EQ(Describe(second.Run(scans)), "");
  EXPECT_EQ(cluster.CountMetadata(MetadataKind::kChangeLog), 0);
}

TEST_F(StatementTest, ChangeLogStartsOnlyAfterPreparedTransactionsHaveEnded) {
  first.Begin();
  ASSERT_EQ(Describe(first.Run({Put(0, "a", "1"), Put(1, "a", "1")})), "");
  cluster.HoldMessages(ScriptedCluster::GetLeafId(1), ScriptedCluster::GetAggregatorId(0),
                       MessageType::kReply);
  const auto commit = first.StartCommit();
  cluster.simulator().RunFor(20ms);
  const auto start = second.StartTask([&](auto&) {
    return cluster.GetCoordinator(1).StartChangeLog({7, 1}, {"log:", {"a"}});
  });
  EXPECT_EQ(Describe(second.Wait(start, 200ms)), "unfinished");
  cluster.ReleaseMessages(ScriptedCluster::GetLeafId(1), ScriptedCluster::GetAggregatorId(0));
  EXPECT_EQ(Describe(first.Wait(commit)), "ok");
  EXPECT_EQ(Describe(second.Wait(start)), "ok");
}

}  // namespace
}  // namespace twinleaf::transaction
