#include <gtest/gtest.h>

#include <algorithm>
#include <array>
#include <deque>
#include <random>
#include <vector>

#include "access/retry_reason.h"
#include "base/errors.h"
#include "tests/unit/transaction/scripted_cluster.h"
#include "transaction/participant/locks/lock_table.h"

namespace twinleaf::transaction {
namespace {

using Kind = test_support::Step::Kind;
using PendingRows = Future<ScriptedClient::Rows>;
using test_support::Step;
using namespace std::chrono_literals;

Step LockRange(Kind kind = Kind::kScanForUpdate, std::string row_limit = "") {
  return {kind, 0, "k", std::move(row_limit)};
}

// Partition 0 has the keys k2, k4 and k6.
class RangeLockTest : public testing::Test {
 protected:
  RangeLockTest() {
    EXPECT_EQ(Describe(third_.Run({Put(0, "k2", "2"), Put(0, "k4", "4"), Put(0, "k6", "6")})), "");
    first_.Begin();
    second_.Begin();
  }

  PendingRows StartBlocked(ScriptedClient& client, const Step& step) {
    PendingRows rows = client.Start({step});
    cluster_.simulator().RunFor(200ms);
    EXPECT_FALSE(rows->has_value()) << Describe(**rows);
    return rows;
  }

  // Returns those of the keys k1 to k7 that another transaction cannot lock.
  std::string ListLockedKeys() {
    std::string digits;
    for (char digit = '1'; digit <= '7'; ++digit) {
      if (!third_.Run({{Kind::kGetForUpdateNoWait, 0, {'k', digit}}}).ok()) digits += digit;
    }
    return digits;
  }

  ScriptedCluster cluster_{1, {.increment_training_count = 0}};
  ScriptedClient first_{&cluster_};
  ScriptedClient second_{&cluster_, 1};
  ScriptedClient third_{&cluster_, 1};
};

TEST_F(RangeLockTest, CoversExactlyTheKeysThatTheScanHasPassed) {
  EXPECT_EQ(Describe(first_.Run({LockRange(Kind::kScanForUpdate, "1")})), "k2=2");
  EXPECT_EQ(ListLockedKeys(), "12");
  EXPECT_EQ(Describe(second_.Run({LockRange(Kind::kScanBackwardForUpdate, "2")})), "k4=4 k6=6");
  EXPECT_EQ(ListLockedKeys(), "124567");
  EXPECT_EQ(Describe(second_.Commit()), "ok");
  EXPECT_EQ(ListLockedKeys(), "12");
}

TEST_F(RangeLockTest, ScanWaitsForUncommittedChangesAndSeesThem) {
  EXPECT_EQ(Describe(first_.Run({Put(0, "k3", "3"), Put(0, "k6", "60")})), "");
  const PendingRows scan = StartBlocked(second_, LockRange());
  // This key is part of the blocked request, which must not keep out the owner that it waits for.
  EXPECT_EQ(Describe(first_.Run({Put(0, "k25", "25"), {Kind::kDelete, 0, "k4"}})), "");
  EXPECT_EQ(Describe(first_.Commit()), "ok");
  EXPECT_EQ(Describe(second_.Wait(scan)), "k25=25 k2=2 k3=3 k6=60");
}

TEST_F(RangeLockTest, BlockedWriterIsServedBeforeLaterSharedScans) {
  EXPECT_TRUE(first_.Run({LockRange(Kind::kScanShared)}).ok());
  EXPECT_TRUE(third_.Run({LockRange(Kind::kScanShared)}).ok());
  const PendingRows insertion = StartBlocked(third_, Put(0, "k5", "5"));
  const PendingRows scan = StartBlocked(second_, LockRange(Kind::kScanShared));
  EXPECT_EQ(Describe(first_.Commit()), "ok");
  EXPECT_EQ(Describe(third_.Wait(insertion)), "");
  EXPECT_EQ(Describe(second_.Wait(scan)), "k2=2 k4=4 k5=5 k6=6");
}

TEST_F(RangeLockTest, BlockedScanIsServedBeforeLaterIncrements) {
  EXPECT_TRUE(first_.Run({Increment(0, "k4", 10)}).ok());
  const PendingRows scan = StartBlocked(third_, LockRange(Kind::kScanShared));
  const PendingRows increment = StartBlocked(second_, Increment(0, "k4", 100));
  EXPECT_EQ(Describe(first_.Commit()), "ok");
  EXPECT_EQ(Describe(third_.Wait(scan)), "k2=2 k4=14 k6=6");
  EXPECT_EQ(Describe(second_.Wait(increment)), "");
}

TEST_F(RangeLockTest, ScanSeesOwnIncrements) {
  EXPECT_TRUE(first_.Run({Increment(0, "k4", 10)}).ok());
  EXPECT_EQ(Describe(first_.Run({LockRange()})), "k2=2 k4=14 k6=6");
  EXPECT_TRUE(first_.Run({Increment(0, "k6", 10)}).ok());
  EXPECT_EQ(Describe(first_.Run({LockRange()})), "k2=2 k4=14 k6=16");
}

TEST_F(RangeLockTest, DeadlockAcrossLeavesAbortsYoungerTransaction) {
  EXPECT_TRUE(first_.Run({LockRange()}).ok());
  EXPECT_TRUE(second_.Run({{Kind::kScanForUpdate, 1, "k"}}).ok());
  const PendingRows insertion = StartBlocked(first_, Put(1, "k1", "1"));
  EXPECT_EQ(Describe(second_.Wait(second_.Start({Put(0, "k1", "1")}), 1s)), "error 1213");
  EXPECT_EQ(Describe(first_.Wait(insertion)), "");
}

TEST_F(RangeLockTest, StatementThatCanRestartLosesDeadlocksUntilItsLastAttempt) {
  const auto start_scan = [&](bool can_restart) {
    PendingRows rows = first_.Start({LockRange(), {Kind::kScanForUpdate, 1, "k"}},
                                    {.statement = {.restarts_after_deadlock = can_restart}});
    cluster_.simulator().RunFor(20ms);
    return rows;
  };
  // The scan is older than the writer, but reaches partition 1 later.
  const NodeId aggregator = ScriptedCluster::GetAggregatorId(0);
  cluster_.HoldMessages(aggregator, ScriptedCluster::GetLeafId(1), MessageType::kWrite);
  PendingRows scan = start_scan(/*can_restart=*/true);
  EXPECT_EQ(Describe(second_.Run({Put(1, "k1", "1")})), "");
  cluster_.ReleaseMessages(aggregator, ScriptedCluster::GetLeafId(1));
  EXPECT_EQ(Describe(second_.Run({Put(0, "k7", "7")})), "");
  EXPECT_TRUE(access::GetRetryReason(first_.Wait(scan).status()) == access::RetryReason::kDeadlock);

  scan = start_scan(/*can_restart=*/false);
  EXPECT_EQ(Describe(second_.Run({Put(0, "k1", "1")})), "error 1213");
  EXPECT_EQ(Describe(first_.Wait(scan)), "k2=2 k4=4 k6=6");
}

TEST_F(RangeLockTest, FailedRequestNoLongerKeepsOthersOut) {
  EXPECT_TRUE(first_.Run({Put(0, "k2", "20")}).ok());
  EXPECT_EQ(Describe(second_.Run({LockRange(Kind::kScanForUpdateNoWait)})), "error 3572");
  EXPECT_EQ(ListLockedKeys(), "2");
  const PendingRows scan = second_.Start({LockRange()}, {.statement = {.lock_wait_timeout = 1s}});
  cluster_.simulator().RunFor(20ms);
  const PendingRows insertion = StartBlocked(third_, Put(0, "k1", "1"));
  EXPECT_EQ(Describe(second_.Wait(scan)), "error 1205");
  EXPECT_EQ(Describe(third_.Wait(insertion, 100ms)), "");
}

TEST_F(RangeLockTest, PreparedTransactionKeepsRangeAcrossFailover) {
  EXPECT_TRUE(first_.Run({LockRange(Kind::kScanShared, "2"), Put(1, "other", "1")}).ok());
  cluster_.SetLogPaused(1, true);
  const Future<Status> commit = first_.StartCommit();
  cluster_.simulator().RunFor(50ms);
  cluster_.FailOver(0, 2, ScriptedCluster::PendingRecords::kKept);
  cluster_.simulator().RunFor(50ms);
  EXPECT_EQ(Describe(third_.Run({Put(0, "k5", "5")})), "");
  const PendingRows insertion = StartBlocked(third_, Put(0, "k3", "3"));
  cluster_.SetLogPaused(1, false);
  EXPECT_EQ(Describe(first_.Wait(commit)), "ok");
  EXPECT_EQ(Describe(third_.Wait(insertion)), "");
  EXPECT_EQ(cluster_.CountMetadata(MetadataKind::kRangeLocks), 0);
}

TEST_F(RangeLockTest, FailoverKeepsAFilteredRangeAndAnotherTransactionsKeyInIt) {
  EXPECT_TRUE(first_.Run({LockRange(Kind::kScanEvenForUpdate), Put(1, "first", "1")}).ok());
  EXPECT_TRUE(second_.Run({Put(0, "k5", "5"), Put(1, "second", "1")}).ok());
  cluster_.SetLogPaused(1, true);
  const Future<Status> first_commit = first_.StartCommit();
  const Future<Status> second_commit = second_.StartCommit();
  cluster_.simulator().RunFor(50ms);
  cluster_.FailOver(0, 2, ScriptedCluster::PendingRecords::kKept);
  cluster_.simulator().RunFor(50ms);
  const PendingRows insertion = StartBlocked(third_, Put(0, "k8", "8"));
  cluster_.SetLogPaused(1, false);
  EXPECT_EQ(Describe(first_.Wait(first_commit)), "ok");
  EXPECT_EQ(Describe(second_.Wait(second_commit)), "ok");
  EXPECT_EQ(Describe(third_.Wait(insertion)), "");
  EXPECT_EQ(Describe(third_.Run({LockRange()})), "k2=2 k4=4 k5=5 k6=6 k8=8");
}

TEST(LockTableTest, ARecoveredKeyOutlastsTheRecoveredRangeThatIncludesIt) {
  constexpr access::LockMode kMode = access::LockMode::kExclusive;
  LockTable locks;
  LockOwner scanner;
  LockOwner writer;
  LockOwner other;
  locks.GrantRange(scanner, MakePrefixRange("k"), kMode);
  locks.RestoreKey(writer, "k5", kMode);
  locks.ReleaseAll(scanner);
  EXPECT_FALSE(locks.Acquire(other, "k5", kMode, access::LockWait::kNoWait));
  locks.ReleaseAll(writer);
  EXPECT_TRUE(locks.Acquire(other, "k5", kMode, access::LockWait::kNoWait));
}

TEST_F(RangeLockTest, NoWaitSucceedsWhileDecisionOfAcknowledgedCommitIsInFlight) {
  EXPECT_TRUE(first_.Run({LockRange(), {Kind::kGetForUpdate, 0, "x"}, Put(1, "other", "1")}).ok());
  const NodeId aggregator = ScriptedCluster::GetAggregatorId(0);
  cluster_.HoldMessages(aggregator, ScriptedCluster::GetLeafId(0), MessageType::kResolve);
  EXPECT_EQ(Describe(first_.Commit()), "ok");
  const PendingRows scan = StartBlocked(second_, LockRange(Kind::kScanForUpdateNoWait));
  const PendingRows lookup = StartBlocked(third_, {Kind::kGetForUpdateNoWait, 0, "x"});
  cluster_.ReleaseMessages(aggregator, ScriptedCluster::GetLeafId(0));
  EXPECT_EQ(Describe(second_.Wait(scan)), "k2=2 k4=4 k6=6");
  EXPECT_EQ(Describe(third_.Wait(lookup)), "");
}

TEST_F(RangeLockTest, LocksAreFreeWhenTransactionWithoutWritesHasEnded) {
  const NodeId aggregator = ScriptedCluster::GetAggregatorId(0);
  const NodeId leaf = ScriptedCluster::GetLeafId(0);
  EXPECT_TRUE(first_.Run({LockRange()}).ok());
  cluster_.HoldMessages(aggregator, leaf, MessageType::kRollback);
  EXPECT_EQ(Describe(first_.Commit()), "ok");
  EXPECT_EQ(ListLockedKeys(), "");
  cluster_.ReleaseMessages(aggregator, leaf);

  first_.Begin();
  EXPECT_TRUE(first_.Run({LockRange()}).ok());
  cluster_.HoldMessages(aggregator, leaf, MessageType::kRollback);
  const Future<Status> rollback = first_.StartTask([](access::DataSession& session) {
    session.RollbackAndWait();
    return OkStatus();
  });
  cluster_.simulator().RunFor(50ms);
  EXPECT_FALSE(rollback->has_value());
  cluster_.ReleaseMessages(aggregator, leaf);
  EXPECT_EQ(Describe(first_.Wait(rollback)), "ok");
  EXPECT_EQ(ListLockedKeys(), "");
}

TEST(RangeLockMemoryTest, RangesCountAgainstTransactionLimit) {
  ScriptedCluster cluster(1, {.max_branch_size = 16 << 10});
  ScriptedClient client(&cluster);
  ScriptedClient::Steps steps(1000, LockRange());
  EXPECT_EQ(Describe(client.Run(steps)), "");
  for (size_t i = 0; i < steps.size(); ++i) steps[i].key = fmt::format("k{}.", i);
  EXPECT_EQ(Describe(client.Run(steps)), "error 1197");
}

TEST(RangeMapTest, AgreesWithOneFlagForEachKeyAndOwner) {
  constexpr size_t kKeyCount = 12;
  const auto make_range = [](size_t begin, size_t end) {
    return KeyRange{std::string(1, static_cast<char>('a' + begin)),
                    std::string(end == kKeyCount ? 0 : 1, static_cast<char>('a' + end))};
  };
  std::array<LockOwner, 3> owners;
  std::array<std::array<bool, kKeyCount>, 3> expected{};
  RangeMap map;
  std::mt19937 random(1);
  for (int step = 0; step < 20'000; ++step) {
    const size_t owner = random() % owners.size();
    const size_t begin = random() % kKeyCount;
    const size_t end = begin + 1 + random() % (kKeyCount - begin);
    const KeyRange range = make_range(begin, end);
    const RangeMap::Claim claim{&owners[owner]};
    const std::span flags = std::span(expected[owner]).subspan(begin, end - begin);
    ASSERT_EQ(map.CoversRange(range, claim), std::ranges::count(flags, false) == 0);
    ASSERT_EQ(
        map.FindOwner(range, [&](RangeMap::Claim other) { return other == claim; }) != nullptr,
        std::ranges::count(flags, true) > 0);
    const bool is_addition = random() % 2 == 0;
    is_addition ? map.AddClaim(range, claim) : map.RemoveClaim(range, claim);
    std::ranges::fill(flags, is_addition);
  }
  for (LockOwner& owner : owners) map.RemoveClaim(make_range(0, kKeyCount), {&owner});
  EXPECT_TRUE(map.empty());
}

TEST_F(RangeLockTest, ManyWaitersContinueInSeparateIterations) {
  ASSERT_TRUE(first_.Run({LockRange()}).ok());
  std::deque<ScriptedClient> readers;
  std::vector<PendingRows> results(500);
  for (PendingRows& rows : results) {
    readers.emplace_back(&cluster_, 1).Begin();
    rows = readers.back().Start({LockRange(Kind::kScanShared)});
  }
  cluster_.simulator().RunFor(200ms);
  first_.StartCommit();
  const auto has_ended = [](const PendingRows& rows) { return rows->has_value(); };
  for (int i = 0; i < 10'000 && std::ranges::none_of(results, has_ended); ++i)
    cluster_.simulator().RunFor(10us);
  // A simulated iteration takes about 10 microseconds, whatever it does.
  cluster_.simulator().RunFor(1ms);
  EXPECT_FALSE(std::ranges::all_of(results, has_ended));
  cluster_.simulator().RunFor(100ms);
  for (const PendingRows& rows : results) EXPECT_EQ(Describe(rows->value()), "k2=2 k4=4 k6=6");
}

}  // namespace
}  // namespace twinleaf::transaction
