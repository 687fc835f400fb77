#include <fmt/format.h>
#include <gtest/gtest.h>

#include <deque>
#include <string>
#include <vector>

#include "absl/cleanup/cleanup.h"
#include "base/errors.h"
#include "base/node_memory.h"
#include "tests/unit/transaction/scripted_cluster.h"

namespace twinleaf::transaction {
namespace {

using namespace std::chrono_literals;
using PendingRecords = ScriptedCluster::PendingRecords;

const EngineOptions kStagingOptions{
    .max_small_branch_size = 0, .max_unstaged_size = 0, .staged_part_size = 16};

// The third value is larger than a part.
ScriptedClient::Steps MakeWrites(PartitionId last_partition) {
  return {Put(0, "ka", "1"), Put(0, "kb", "2"), Put(0, "kc", std::string(40, '3')),
          Put(last_partition, "kd", "4")};
}

TEST(LargeTransactionTest, OnlyDeletesWhileCompactionsLackSpace) {
  ScriptedCluster cluster(1, kStagingOptions);
  ScriptedClient client(&cluster);
  ASSERT_EQ(Describe(client.Run(MakeWrites(0))), "");
  simulated_io::SimulatedDisk& disk = cluster.GetHost(ScriptedCluster::GetLeafId(0)).disk();
  disk.SetNearlyFull(true);
  disk.SetCompactionError(MakeError(errors::kDiskFull, "the simulated disk is full"));
  EXPECT_EQ(Describe(client.Run({Put(0, "ke", std::string(100, '5'))})), "error 1114");
  EXPECT_EQ(Describe(client.Run({{test_support::Step::Kind::kDelete, 0, "kc"}})), "");
  EXPECT_EQ(Describe(client.Run({Scan(0, "k")})), "ka=1 kb=2 kd=4");
}

TEST(LargeTransactionTest, IsAtomicWhereverAFailoverInterruptsItsParts) {
  const std::string all_rows = fmt::format("ka=1 kb=2 kc={} kd=4", std::string(40, '3'));
  for (const PartitionId last_partition : {0, 1}) {
    for (const auto pending_records : {PendingRecords::kLost, PendingRecords::kKept}) {
      int partial_value_count = 0;
      for (uint64_t sync_count = 0; sync_count < 20; ++sync_count) {
        SCOPED_TRACE(fmt::format("partition {}, after {} syncs", last_partition, sync_count));
        ScriptedCluster cluster(1, kStagingOptions);
        ScriptedClient writer(&cluster);
        ScriptedClient reader(&cluster, 1);
        const ScriptedClient::Steps scans = {Scan(0, "k"), Scan(1, "k")};
        ASSERT_EQ(Describe(reader.Run(scans)), "");
        const auto write = writer.Start(MakeWrites(last_partition));
        const uint64_t end_count = cluster.sync_count() + sync_count;
        cluster.simulator().RunUntil([&] { return cluster.sync_count() >= end_count; }, 1s);
        partial_value_count += cluster.CountMetadata(MetadataKind::kPartialValue) > 0;
        cluster.FailOver(0, 2, pending_records);
        const std::string expected_rows = writer.Wait(write).ok() ? all_rows : "";
        cluster.simulator().RunFor(5s);
        EXPECT_EQ(Describe(reader.Run(scans)), expected_rows);
        EXPECT_EQ(Describe(reader.Run({Scan(0, "\xff"), Scan(1, "\xff")})), "");
        EXPECT_EQ(cluster.CountMetadata(MetadataKind::kStaged), 0);
        EXPECT_EQ(cluster.CountMetadata(MetadataKind::kPartialValue), 0);
      }
      EXPECT_GT(partial_value_count, 0);
    }
  }
}

TEST(LargeTransactionTest, ReadOfASmallBranchDoesNotWaitForTheStagingOfALargeOne) {
  ScriptedCluster cluster(1, {.max_small_branch_size = 1000, .max_unstaged_size = 1000});
  ScriptedClient writer(&cluster);
  ScriptedClient reader(&cluster, 1);
  writer.Begin();
  ASSERT_EQ(Describe(writer.Run({Put(0, "a", std::string(2000, '1')), Put(1, "b", "1")})), "");
  cluster.SetLogPaused(0, true);
  const auto commit = writer.StartCommit();
  cluster.simulator().RunFor(100ms);
  EXPECT_EQ(Describe(reader.Wait(reader.Start({Get(1, "b")}), 100ms)), "");
  cluster.SetLogPaused(0, false);
  ASSERT_EQ(Describe(writer.Wait(commit)), "ok");
  EXPECT_EQ(Describe(ScriptedClient(&cluster, 1).Run({Get(1, "b")})), "b=1");
}

TEST(LargeTransactionTest, ReadersSeeAllOfAPartlyAppliedTransaction) {
  ScriptedCluster cluster(1, kStagingOptions);
  ScriptedClient writer(&cluster);
  ScriptedClient reader(&cluster, 1);
  const auto write = writer.Start(MakeWrites(0));
  ASSERT_TRUE(cluster.simulator().RunUntil(
      [&] { return cluster.CountMetadata(MetadataKind::kPartialValue) > 0; }, 5s));
  cluster.SetLogPaused(0, true);
  EXPECT_EQ(Describe(reader.Run({Get(0, "ka"), Get(0, "kd")})), "ka=1 kd=4");
  EXPECT_EQ(reader.Run({Scan(0, "k")})->size(), 4);
  const auto later_write = reader.Start({Add(0, "kd", 1)});
  cluster.simulator().RunFor(100ms);
  cluster.SetLogPaused(0, false);
  EXPECT_TRUE(writer.Wait(write).ok());
  EXPECT_TRUE(reader.Wait(later_write).ok());
  EXPECT_EQ(Describe(reader.Run({Get(0, "kd")})), "kd=5");
}

TEST(LargeTransactionTest, MissingPartStopsOnlyItsPartitionAndIsReported) {
  ScriptedCluster cluster(1, kStagingOptions);
  ScriptedClient first(&cluster);
  ScriptedClient second(&cluster);
  ScriptedClient other(&cluster, 1);
  for (ScriptedClient* writer : {&first, &second}) {
    const std::string key = writer == &first ? "ka" : "kb";
    writer->Begin();
    ASSERT_EQ(Describe(writer->Run({Put(0, key, "1"), Put(1, key, "1")})), "");
  }
  cluster.HoldMessages(ScriptedCluster::GetAggregatorId(0), ScriptedCluster::GetLeafId(1),
                       MessageType::kResolve);
  const auto first_commit = first.StartCommit();
  ASSERT_EQ(Describe(second.Commit()), "ok");
  ASSERT_EQ(Describe(first.Wait(first_commit)), "ok");
  const ScriptedClient::Rows parts = other.Run({Scan(1, "\xff")});
  ASSERT_EQ(parts->size(), 2);
  const auto part = std::ranges::find_if(
      *parts, [](const auto& row) { return row.value.find("kb") != std::string::npos; });
  ASSERT_EQ(Describe(other.Run({{test_support::Step::Kind::kDelete, 1, part->key}})), "");
  cluster.simulator().RunFor(100ms);

  cluster.FailOver(1, 2, PendingRecords::kKept);
  cluster.simulator().RunFor(5s);
  EXPECT_EQ(cluster.corruption_report_count(), 1);
  // Another copy needs both to complete the transactions.
  EXPECT_EQ(cluster.CountMetadata(MetadataKind::kStaged), 2);
  EXPECT_EQ(Describe(other.Run({Get(1, "kb")})), "error 1213");
  EXPECT_EQ(Describe(other.Run({Get(0, "kb"), Add(2, "kc", 1)})), "kb=1 kc=1");
}

TEST(LargeTransactionTest, FailedStatementReleasesTheMemoryOfItsRows) {
  ScriptedCluster cluster(1, {.max_branch_size = 1 << 20});
  ScriptedClient client(&cluster);
  const test_support::Step put = Put(0, "a", std::string(600 << 10, 'x'));
  client.Begin();
  ASSERT_EQ(Describe(client.Run({put, Add(0, "b", -1)})), "error 3819");
  EXPECT_EQ(Describe(client.Run({Get(0, "a")})), "");
  EXPECT_EQ(Describe(client.Run({put})), "");
  EXPECT_EQ(Describe(client.Commit()), "ok");
}

TEST(LargeTransactionTest, LargeCallsAndRowsTravelInPartsAndReleaseTheirMemory) {
  ScriptedCluster cluster;
  ScriptedClient client(&cluster);
  ScriptedClient other(&cluster);
  std::string value;
  for (int i = 0; value.size() < 3 << 20; ++i) value += std::to_string(i);
  const size_t reserved_size = GetReservedMemory();
  const auto write = client.Start({Put(0, "large", value)});
  ASSERT_TRUE(cluster.simulator().RunUntil(
      [&] { return GetReservedMemory() > reserved_size + value.size(); }, 5s));
  EXPECT_EQ(Describe(other.Run({Get(0, "large")})), "");
  EXPECT_FALSE(write->has_value());
  ASSERT_TRUE(client.Wait(write).ok());
  EXPECT_TRUE(Describe(client.Run({Get(0, "large")})) == "large=" + value);
  EXPECT_TRUE(Describe(client.Run({Scan(0)})) == "large=" + value);
  cluster.simulator().RunFor(1s);
  EXPECT_LT(GetReservedMemory(), reserved_size + value.size() / 2);
}

TEST(LargeTransactionTest, WriteWithSupersededFencingTokenDeletesItsParts) {
  ScriptedCluster cluster(1, kStagingOptions);
  ScriptedClient writer(&cluster);
  ScriptedClient reader(&cluster, 1);
  writer.session().SetFencingToken(1);
  cluster.SetMapWithheld(ScriptedCluster::GetAggregatorId(0), true);
  cluster.DeclareDown(ScriptedCluster::GetAggregatorId(0));
  EXPECT_EQ(Describe(writer.Run(MakeWrites(0))), "error 1213");
  cluster.simulator().RunFor(1s);
  EXPECT_EQ(Describe(reader.Run({Scan(0, "k"), Scan(0, "\xff")})), "");
  EXPECT_EQ(cluster.CountMetadata(MetadataKind::kStaged), 0);
}

TEST(LargeTransactionTest, SlowCatchUpThrottlesOnlyLargeWrites) {
  ScriptedCluster cluster;
  ScriptedClient client(&cluster);
  ScriptedClient other(&cluster);
  const ScriptedClient::Steps large_write = {Put(0, "large", std::string(2'000'000, 'x'))};
  cluster.SetCatchUpTooSlow(true);
  for (const bool ends_early : {false, true}) {
    const auto write = client.Start(large_write);
    cluster.simulator().RunFor(200ms);
    EXPECT_TRUE(other.Wait(other.Start({Put(0, "a", "1")}), 20ms).ok());
    EXPECT_FALSE(write->has_value());
    cluster.SetCatchUpTooSlow(!ends_early);
    EXPECT_TRUE(client.Wait(write, ends_early ? 50ms : 500ms).ok());
  }
}

TEST(LargeTransactionTest, EachWriteStallHasAReserveForSmallWrites) {
  ScriptedCluster cluster(1, {.stalled_write_reserve = 1000});
  ScriptedClient client(&cluster);
  auto& disk = cluster.GetHost(ScriptedCluster::GetLeafId(cluster.GetPrimary(0))).disk();
  for (int stall = 0; stall < 2; ++stall) {
    disk.SetCompactionBlocked(true);
    EXPECT_EQ(Describe(client.Run({Put(0, "a", "1")})), "");
    EXPECT_EQ(Describe(client.Run({Put(0, "a", std::string(1000, 'x'))})), "");
    EXPECT_EQ(Describe(client.Run({Put(0, "a", "1")})), "error 1213");
    disk.SetCompactionBlocked(false);
    EXPECT_EQ(Describe(client.Run({Put(0, "a", "1")})), "");
  }
}

TEST(LargeTransactionTest, IdleTransactionsLeaveRoomForShortOnes) {
  SetMemoryBudget(size_t{8} << 20);
  const absl::Cleanup restore_budget = [] { SetMemoryBudget(kDefaultMemoryBudget); };
  ScriptedCluster cluster;
  // Otherwise the idle transaction would spill.
  cluster.GetHost(ScriptedCluster::GetLeafId(0)).disk().SetNearlyFull(true);
  ScriptedClient idle(&cluster);
  ScriptedClient client(&cluster);
  idle.Begin();
  int key = 0;
  for (const size_t size : {500'000, 1000, 1}) {
    std::string result;
    while (result.empty())
      result = Describe(idle.Run({Put(0, std::to_string(++key), std::string(size, 'x'))}));
    EXPECT_EQ(result, "error 1114");
  }
  EXPECT_EQ(Describe(client.Run({Put(0, "large", std::string(2 << 20, 'x'))})), "error 1041");
  EXPECT_EQ(Describe(client.Run({Put(0, "a", "1")})), "");
  EXPECT_EQ(Describe(client.Run({Put(0, "b", "1"), Put(1, "b", "1")})), "");
  cluster.GetHost(ScriptedCluster::GetLeafId(0)).disk().SetNearlyFull(false);
  EXPECT_EQ(Describe(idle.Commit()), "ok");
}

TEST(LargeTransactionTest, TransactionsOfManySmallBranchesLeaveRoomForShortOnes) {
  SetMemoryBudget(size_t{8} << 20);
  const absl::Cleanup restore_budget = [] { SetMemoryBudget(kDefaultMemoryBudget); };
  ScriptedCluster cluster;
  std::deque<ScriptedClient> idle_clients;
  std::string result;
  for (int i = 0; i < 300; ++i) {
    ScriptedClient::Steps writes;
    // Partitions 0 and 3 are on one leaf.
    for (int row = 0; row < 400; ++row) {
      writes.push_back(Put(row % 2 * 3, fmt::format("{}/{}", i, row), "1"));
    }
    idle_clients.emplace_back(&cluster).Begin();
    result =
        Describe(idle_clients.back().Run(writes, {.statement = {.restarts_after_deadlock = true}}));
  }
  EXPECT_EQ(result, "error 1197");
  ScriptedClient& client = idle_clients.back();
  EXPECT_EQ(Describe(client.Run({Put(0, "a", std::string(10'000, 'x'))})), "");
  EXPECT_EQ(Describe(client.Commit()), "ok");
  EXPECT_EQ(Describe(client.Run({Scan(0, "299/"), Scan(3, "299/")})), "");
}

TEST(LargeTransactionTest, SimultaneousRollbacksEndInSeveralTurns) {
  ScriptedCluster cluster(1, {.max_small_branch_size = 15'000, .max_time_slice_size = 20'000});
  std::deque<ScriptedClient> clients;
  const std::string value(10'000, 'x');
  for (int i = 0; i < 20; ++i) {
    const std::string key = std::to_string(i);
    clients.emplace_back(&cluster).Begin();
    ASSERT_EQ(Describe(clients.back().Run({Put(0, key, value), Put(3, key, value)})), "");
  }
  for (ScriptedClient& client : clients) client.session().Rollback();
  // This request arrives with the rollbacks, and does not wait for the last of them.
  EXPECT_EQ(Describe(clients[0].Run({Put(0, "19", "1")}, {.statement = {.lock_wait_timeout = 0s}})),
            "error 1205");
  EXPECT_EQ(Describe(clients[0].Run({Put(0, "19", "1")})), "");
  EXPECT_EQ(Describe(clients[0].Run({Scan(0), Scan(3)})), "19=1");
}

}  // namespace
}  // namespace twinleaf::transaction
