#include <gtest/gtest.h>

#include <deque>

#include "tests/support/simulated_io/fiber_exhaustion.h"
#include "tests/unit/transaction/scripted_cluster.h"

namespace twinleaf::transaction {
namespace {

TEST(FiberLimitTest, AppliesToTransactionsThatHoldLocks) {
  ScriptedCluster cluster(1, {.max_fiber_count = 8});
  ScriptedClient holder(&cluster, 0);
  holder.Begin();
  ASSERT_EQ(Describe(holder.Run({Put(0, "row", "1")})), "");
  std::deque<ScriptedClient> waiters;
  for (int i = 0; i < 6; ++i) {
    waiters.emplace_back(&cluster, 1).Begin();
    ASSERT_EQ(Describe(waiters.back().Run({Put(0, std::to_string(i), "1")})), "");
  }
  for (int i = 0; i < 5; ++i) waiters[i].Start({Put(0, "row", "2")});
  cluster.simulator().RunFor(std::chrono::milliseconds(10));
  const auto excess = waiters[5].Start({Put(0, "row", "2")});
  EXPECT_EQ(Describe(waiters[5].Wait(excess, std::chrono::milliseconds(100))), "error 1213");
  EXPECT_EQ(Describe(holder.Commit()), "ok");
}

// Begins `count` transactions, each with a write on the leaves 0 and 1.
std::deque<ScriptedClient> BeginTransactions(ScriptedCluster& cluster, int count) {
  std::deque<ScriptedClient> clients;
  for (int i = 0; i < count; ++i) {
    const std::string key = std::to_string(i);
    clients.emplace_back(&cluster).Begin();
    EXPECT_EQ(Describe(clients.back().Run({Put(0, key, "1"), Put(1, key, "1")})), "");
  }
  return clients;
}

std::deque<Future<Status>> StartCommits(std::deque<ScriptedClient>& clients) {
  std::deque<Future<Status>> commits;
  for (ScriptedClient& client : clients) commits.push_back(client.StartCommit());
  return commits;
}

TEST(FiberLimitTest, CommitsQueueAtTheLimitOfTheProcess) {
  ScriptedCluster cluster(1);
  auto clients = BeginTransactions(cluster, 3);
  const auto commits = StartCommits(clients);
  {
    const simulated_io::FiberExhaustion exhaustion;
    for (const auto& commit : commits) EXPECT_EQ(Describe(clients[0].Wait(commit)), "ok");
  }
  EXPECT_EQ(Describe(clients[0].Run({Scan(0), Scan(1)})), "0=1 0=1 1=1 1=1 2=1 2=1");
}

TEST(FiberLimitTest, LeafPreparesABurstOfCommitsInPortions) {
  ScriptedCluster cluster(1);
  auto clients = BeginTransactions(cluster, 600);
  for (const PartitionId id : {0, 1}) cluster.SetLogPaused(id, true);
  const auto commits = StartCommits(clients);
  cluster.simulator().RunFor(std::chrono::milliseconds(100));
  cluster.SetLogPaused(0, false);
  ASSERT_TRUE(cluster.simulator().RunUntil(
      [&] { return cluster.CountMetadata(MetadataKind::kPrepared) > 0; }, std::chrono::seconds(1)));
  EXPECT_LT(cluster.CountMetadata(MetadataKind::kPrepared), 300);
  cluster.SetLogPaused(1, false);
  for (const auto& commit : commits) ASSERT_EQ(Describe(clients[0].Wait(commit)), "ok");
}

TEST(FiberLimitTest, QueuedCommitsOfALostAggregatorAreAllOrNothing) {
  ScriptedCluster cluster(1, {.max_fiber_count = 4});
  auto clients = BeginTransactions(cluster, 4);
  cluster.SetLogPaused(1, true);
  StartCommits(clients);
  cluster.simulator().RunFor(std::chrono::milliseconds(100));
  // Leaf 0 has all four votes. Leaf 1 has appended two, and has queued the other requests.
  ASSERT_EQ(cluster.CountMetadata(MetadataKind::kPrepared), 4);
  cluster.Kill(ScriptedCluster::GetAggregatorId(0));
  cluster.simulator().RunFor(std::chrono::seconds(1));
  cluster.SetLogPaused(1, false);
  cluster.simulator().RunFor(std::chrono::seconds(2));
  EXPECT_EQ(cluster.CountMetadata(MetadataKind::kPrepared), 0);
  EXPECT_EQ(Describe(ScriptedClient(&cluster, 1).Run({Scan(0), Scan(1)})), "0=1 0=1 1=1 1=1");
}

}  // namespace
}  // namespace twinleaf::transaction
