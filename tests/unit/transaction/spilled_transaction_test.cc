#include <fmt/format.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <map>
#include <random>
#include <set>
#include <string>
#include <vector>

#include "absl/cleanup/cleanup.h"
#include "base/node_memory.h"
#include "tests/unit/transaction/scripted_cluster.h"
#include "transaction/recovery/leaf_requests.h"

namespace twinleaf::transaction {
namespace {

using namespace std::chrono_literals;
using Kind = test_support::Step::Kind;
using PendingRecords = ScriptedCluster::PendingRecords;
using Fault = simulated_io::SimulatedDisk::Fault;

const EngineOptions kSpillOptions{.max_unspilled_size = 300, .staged_part_size = 64};

std::string MakeKey(uint64_t number) { return fmt::format("k{:03}", number); }

ScriptedClient::Steps MakePuts(PartitionId partition, int count, const std::string& value) {
  ScriptedClient::Steps steps;
  for (int i = 0; i < count; ++i) steps.push_back(Put(partition, MakeKey(i), value));
  return steps;
}

simulated_io::SimulatedDisk& GetDisk(ScriptedCluster& cluster) {
  return cluster.GetHost(ScriptedCluster::GetLeafId(0)).disk();
}

bool IsLocked(ScriptedClient& client, const std::string& key) {
  return !client.Run({{Kind::kGetForUpdateNoWait, 0, key}}).ok();
}

TEST(SpilledTransactionTest, RowsAndLocksAgreeWithAModelThroughRollbacks) {
  using Rows = std::map<std::string, std::string>;
  constexpr int kKeyCount = 1000;
  ScriptedCluster cluster(1, kSpillOptions);
  ScriptedClient writer(&cluster);
  ScriptedClient other(&cluster, 1);
  std::mt19937_64 random(1);
  Rows rows;
  std::set<std::string> locked_keys;
  const auto expect_rows = [&](ScriptedClient& client) {
    std::vector<test_support::Row> expected;
    for (const auto& [key, value] : rows) expected.push_back({key, value});
    EXPECT_TRUE(client.Run({Scan(0, "k")}).value() == expected);
    std::ranges::reverse(expected);
    EXPECT_TRUE(client.Run({{Kind::kScanBackward, 0, "k"}}).value() == expected);
  };

  writer.Begin();
  std::vector<std::pair<uint64_t, Rows>> savepoints;
  for (int call = 0; call < 150; ++call) {
    savepoints.emplace_back(writer.session().CreateSavepoint(), rows);
    ScriptedClient::Steps steps;
    for (int i = 0; i < 5; ++i) {
      const std::string key = MakeKey(random() % (i % 2 == 0 ? kKeyCount : 20));
      const Kind kinds[] = {Kind::kAppend,       Kind::kAppend,       Kind::kDelete,
                            Kind::kGetShared,    Kind::kGetForUpdate, Kind::kScanShared,
                            Kind::kScanForUpdate};
      const Kind kind = kinds[random() % std::size(kinds)];
      steps.push_back({kind, 0, key, kind == Kind::kAppend ? std::to_string(call) : ""});
      if (kind == Kind::kAppend) rows[key] += steps.back().value;
      if (kind == Kind::kDelete) rows.erase(key);
      locked_keys.insert(key);
    }
    ASSERT_TRUE(writer.Run(steps).ok());
    if (random() % 10 == 0) {
      savepoints.resize(savepoints.size() - random() % std::min<size_t>(savepoints.size(), 9));
      ASSERT_EQ(Describe(writer.session().RollbackToSavepoint(savepoints.back().first)), "ok");
      rows = savepoints.back().second;
      expect_rows(writer);
    }
  }
  ASSERT_GT(GetDisk(cluster).created_temporary_file_count(), 200);
  for (int i = 0; i < kKeyCount; ++i)
    EXPECT_EQ(IsLocked(other, MakeKey(i)), locked_keys.contains(MakeKey(i))) << i;
  EXPECT_EQ(Describe(other.Run({Scan(0, "k")})), "");

  ASSERT_EQ(Describe(writer.Commit()), "ok");
  expect_rows(other);
  EXPECT_EQ(cluster.CountMetadata(MetadataKind::kStaged), 1);
  cluster.simulator().RunFor(10s);
  expect_rows(other);
  EXPECT_EQ(Describe(other.Run({Scan(0, "\xff")})), "");
  EXPECT_EQ(GetDisk(cluster).CountTemporaryFiles(), 0);
}

TEST(SpilledTransactionTest, IsAtomicWhereverAFailoverInterruptsItsCommit) {
  for (const PartitionId last_partition : {0, 1}) {
    std::set<size_t> row_counts;
    for (uint64_t sync_count = 0; sync_count < 40; ++sync_count) {
      SCOPED_TRACE(fmt::format("partition {}, after {} syncs", last_partition, sync_count));
      ScriptedCluster cluster(1, kSpillOptions);
      ScriptedClient writer(&cluster);
      ScriptedClient reader(&cluster, 1);
      writer.Begin();
      ASSERT_EQ(Describe(writer.Run(MakePuts(0, 6, std::string(100, 'x')))), "");
      ASSERT_EQ(Describe(writer.Run({Put(last_partition, "kz", "1")})), "");
      const auto commit = writer.StartCommit();
      const uint64_t end_count = cluster.sync_count() + sync_count;
      cluster.simulator().RunUntil([&] { return cluster.sync_count() >= end_count; }, 1s);
      cluster.FailOver(0, 2, sync_count % 2 == 0 ? PendingRecords::kLost : PendingRecords::kKept);
      const size_t expected_count = writer.Wait(commit).ok() ? 7 : 0;
      row_counts.insert(expected_count);
      cluster.simulator().RunFor(5s);
      EXPECT_EQ(reader.Run({Scan(0, "k"), Scan(1, "k")}).value().size(), expected_count);
      EXPECT_EQ(Describe(reader.Run({Scan(0, "\xff")})), "");
      EXPECT_EQ(cluster.CountMetadata(MetadataKind::kStaged), 0);
    }
    EXPECT_EQ(row_counts.size(), 2);
  }
}

TEST(SpilledTransactionTest, PreparedBranchKeepsExactlyItsLocksAfterAFailover) {
  ScriptedCluster cluster(1, kSpillOptions);
  ScriptedClient writer(&cluster);
  ScriptedClient other(&cluster, 1);
  writer.Begin();
  const Kind kinds[] = {Kind::kPut, Kind::kGetShared, Kind::kGetForUpdate};
  for (int i = 0; i < 6; ++i)
    ASSERT_TRUE(writer.Run({{kinds[i % 3], 0, MakeKey(2 * i), "1"}}).ok());
  ASSERT_EQ(Describe(writer.Run({Put(1, "k", "1")})), "");
  cluster.SetLogPaused(1, true);
  const auto commit = writer.StartCommit();
  cluster.simulator().RunFor(200ms);
  ASSERT_EQ(cluster.CountMetadata(MetadataKind::kPrepared), 1);
  cluster.FailOver(0, 2, PendingRecords::kKept);
  cluster.simulator().RunFor(200ms);
  for (int i = 0; i < 12; ++i) {
    EXPECT_EQ(
        Describe(other.Run({Put(0, MakeKey(i), "2")}, {.statement = {.lock_wait_timeout = 10ms}})),
        i % 2 == 0 ? "error 1205" : "");
  }
  EXPECT_EQ(Describe(other.Run({{Kind::kGetShared, 0, MakeKey(2)}})), "");
  EXPECT_FALSE(commit->has_value());
  cluster.SetLogPaused(1, false);
  ASSERT_EQ(Describe(writer.Wait(commit)), "ok");
  EXPECT_EQ(Describe(other.Run({Add(0, MakeKey(0), 1)})), "k000=2");
}

// A master of release 0.4.0 never requests a second fragment.
TEST(SpilledTransactionTest, PreparedBranchIsFragmentedOnlyOnRequest) {
  using recovery::Request;
  ScriptedCluster cluster(1, {.max_unspilled_size = 300, .max_unstaged_size = 1024});
  ScriptedClient writer(&cluster);
  writer.Begin();
  ASSERT_EQ(Describe(writer.Run(MakePuts(0, 20, std::string(100, 'x')))), "");
  ASSERT_EQ(Describe(writer.Run({Put(1, "k", "1")})), "");
  cluster.SetLogPaused(1, true);
  const auto commit = writer.StartCommit();
  cluster.simulator().RunFor(200ms);
  std::vector<int> write_counts;
  cluster.StartFiber(1, [&] {
    recovery::RecoveryClient& client = cluster.CreateRecoveryClient(1);
    const std::vector<std::string> key_prefixes = {"k"};
    recovery::PartitionEntries entries = {{0, {}}};
    entries[0] = AskPrimaries(client, Request::LIST_BRANCHES, entries).value().partitions(0);
    for (const bool requests_fragment : {false, true}) {
      if (requests_fragment) entries[0].mutable_transactions(0)->set_first_write_index(0);
      const auto reply = AskPrimaries(client, Request::FREEZE_BRANCHES, entries, key_prefixes);
      write_counts.push_back(reply.value().partitions(0).transactions(0).writes_size());
    }
  });
  cluster.simulator().RunFor(1s);
  EXPECT_EQ(write_counts, std::vector({20, 3}));
}

TEST(SpilledTransactionTest, FailedDiskGivesARetryableError) {
  ScriptedCluster cluster(1, kSpillOptions);
  ScriptedClient client(&cluster);
  const auto spill_and_fail = [&] {
    GetDisk(cluster).SetFault(Fault::kNone);
    client.session().Rollback();
    client.Begin();
    ASSERT_EQ(Describe(client.Run(MakePuts(0, 20, std::string(100, 'x')))), "");
    GetDisk(cluster).SetFault(Fault::kTemporaryFilesFail);
  };
  for (const Kind kind : {Kind::kGet, Kind::kScan, Kind::kGetForUpdate, Kind::kScanForUpdate}) {
    spill_and_fail();
    EXPECT_EQ(Describe(client.Run({{kind, 0, MakeKey(0)}})), "error 1213");
  }
  spill_and_fail();
  EXPECT_EQ(Describe(client.Commit()), "error 1213");
  EXPECT_EQ(Describe(client.Run({Scan(0, "k")})), "");
  EXPECT_EQ(cluster.corruption_report_count(), 0);
}

TEST(SpilledTransactionTest, DeadlockOverASpilledLockIsDetected) {
  ScriptedCluster cluster(1, kSpillOptions);
  ScriptedClient large(&cluster);
  ScriptedClient small(&cluster, 1);
  large.Begin();
  ASSERT_EQ(Describe(large.Run(MakePuts(0, 20, "1"))), "");
  small.Begin();
  ASSERT_EQ(Describe(small.Run({Put(0, "z", "2")})), "");
  const auto waiting = large.Start({Put(0, "z", "1")});
  EXPECT_EQ(Describe(small.Wait(small.Start({Put(0, MakeKey(0), "2")}), 1s)), "error 1213");
  EXPECT_EQ(Describe(large.Wait(waiting)), "");
}

TEST(SpilledTransactionTest, WritesAndLockedResultsExceedTheBudgetUnlessTheDiskIsFull) {
  SetMemoryBudget(size_t{4} << 20);
  const absl::Cleanup restore_budget = [] { SetMemoryBudget(kDefaultMemoryBudget); };
  ScriptedCluster cluster;
  ScriptedClient client(&cluster);
  const std::string value(50'000, 'x');
  client.Begin();
  GetDisk(cluster).SetFault(Fault::kFull);
  int row_count = 0;
  std::string result;
  while ((result = Describe(client.Run({Put(0, MakeKey(row_count), value)}))).empty()) ++row_count;
  EXPECT_EQ(result, "error 1114");
  EXPECT_GT(row_count, 60);

  GetDisk(cluster).SetFault(Fault::kNone);
  for (; row_count < 200; ++row_count)
    ASSERT_EQ(Describe(client.Run({Put(0, MakeKey(row_count), value)})), "");
  const std::vector<test_support::Row> rows = client.Run({{Kind::kScanShared, 0, "k"}}).value();
  ASSERT_EQ(rows.size(), 200);
  for (size_t i = 0; i < rows.size(); ++i)
    EXPECT_TRUE(rows[i].key == MakeKey(i) && rows[i].value == value);
  ASSERT_EQ(Describe(client.Commit()), "ok");
  EXPECT_TRUE(client.Run({Scan(0, "k")}, {.is_scan = true}).value() == rows);
}

}  // namespace
}  // namespace twinleaf::transaction
