#include <gtest/gtest.h>

#include <array>
#include <deque>
#include <string>
#include <vector>

#include "base/overload_error.h"
#include "tests/unit/transaction/scripted_cluster.h"
#include "transaction/coordinator/call_admission.h"

namespace twinleaf::transaction {
namespace {

using namespace std::chrono_literals;

// Reading a row takes leaf 0, which has partitions 0 and 3, kRowCost.
class AdmissionTest : public testing::Test {
 protected:
  static constexpr Duration kRowCost = 200us;
  static constexpr int kCapacityPerSecond = 1s / kRowCost;
  static constexpr NodeId kLeafId = 1;
  static constexpr NodeId kAggregatorId = 101;
  // Another table version makes a script another program, and so another shape.
  static constexpr test_support::ScriptOptions kOtherShape{.table_version = 2};

  struct Totals {
    int success_count = 0;
    int refusal_count = 0;
    Duration max_latency{};  // Of the successes.
  };

  void SetUp() override {
    ASSERT_EQ(Describe(client.Run({Put(0, "row", "1")})), "");
    ASSERT_EQ(Describe(client.Run({Get(0, "row")}, kOtherShape)), "row=1");
    cluster.GetHost(kLeafId).SetServiceTimes({.row = kRowCost});
  }
  void TearDown() override { StopLoad(); }

  // Starts clients that repeat `run_once` without a pause, and count the results in `totals`.
  template <typename Function>
  void StartLoad(int client_count, Function run_once, uint32_t account_id = 0) {
    for (int i = 0; i < client_count; ++i) {
      ScriptedClient& loader = clients.emplace_back(&cluster, i % 2);
      loader.session().set_account_id(account_id);
      load_results.push_back(loader.StartTask([this, run_once](access::DataSession& session) {
        while (!is_load_stopped) {
          const Duration start_time = cluster.simulator().now();
          Status status = run_once(session);
          if (!status.ok() && !IsOverloadError(status)) return status;
          ++(status.ok() ? totals.success_count : totals.refusal_count);
          const Duration latency = cluster.simulator().now() - start_time;
          if (status.ok()) totals.max_latency = std::max(totals.max_latency, latency);
          if (!status.ok()) io::SleepFiber(20ms);
        }
        return OkStatus();
      }));
    }
  }
  void StopLoad() {
    is_load_stopped = true;
    for (const auto& result : load_results) ASSERT_EQ(client.Wait(result), OkStatus());
  }
  static Status ReadRow(access::DataSession& session) {
    return test_support::RunScript(session, {Get(0, "row")}).status();
  }
  Totals MeasureLoad(Duration duration) {
    totals = {};
    cluster.simulator().RunFor(duration);
    return totals;
  }
  void StartFlood() {
    StartLoad(1500, ReadRow);
    cluster.simulator().RunFor(800ms);
  }

  std::vector<Future<ScriptedClient::Rows>> StartStatements(int count,
                                                            const ScriptedClient::Steps& steps) {
    std::vector<Future<ScriptedClient::Rows>> results;
    results.reserve(count);
    for (int i = 0; i < count; ++i) results.push_back(clients.emplace_back(&cluster).Start(steps));
    return results;
  }

  ScriptedCluster cluster{1, {.max_inline_step_count = 20}};
  ScriptedClient client{&cluster};
  std::deque<ScriptedClient> clients;
  std::vector<Future<Status>> load_results;
  bool is_load_stopped = false;
  Totals totals;
};

TEST_F(AdmissionTest, OverloadedLeafServesItsCapacityWithShortQueue) {
  StartFlood();
  const uint64_t sent_count = cluster.sent_count();
  const Totals flood = MeasureLoad(500ms);
  EXPECT_GT(flood.success_count, kCapacityPerSecond / 2 * 9 / 10);
  EXPECT_GT(flood.refusal_count, 2 * flood.success_count);
  EXPECT_LT(flood.max_latency, 500 * kRowCost);
  // The refusals cost the leaf no message.
  EXPECT_LT(cluster.sent_count() - sent_count, 2 * flood.success_count + 100);
}

TEST_F(AdmissionTest, BurstWaitsInsteadOfFailing) {
  for (const auto& result : StartStatements(1500, {Get(0, "row")}))
    ASSERT_EQ(Describe(client.Wait(result)), "row=1");
}

TEST_F(AdmissionTest, SmallClosedLoopIsNeverRefused) {
  StartLoad(256, ReadRow);
  EXPECT_EQ(MeasureLoad(2s).refusal_count, 0);
}

TEST_F(AdmissionTest, BurstIsAdmittedAgainAfterOverload) {
  StartFlood();
  StopLoad();
  cluster.simulator().RunFor(1100ms);
  for (const auto& result : StartStatements(1000, {Get(0, "row")}))
    ASSERT_EQ(Describe(client.Wait(result)), "row=1");
}

TEST_F(AdmissionTest, FirstRequestsOfFlowAreBounded) {
  cluster.SetPaused(kLeafId, true);
  const uint64_t sent_count = cluster.sent_count();
  const auto results = StartStatements(1000, {Get(0, "row")});
  cluster.simulator().RunFor(100ms);
  // The first call of a program is in another flow.
  EXPECT_LE(cluster.sent_count() - sent_count, CallAdmission::kInitialLimit + 1);
  cluster.SetPaused(kLeafId, false);
  for (const auto& result : results) ASSERT_EQ(Describe(client.Wait(result)), "row=1");
}

TEST_F(AdmissionTest, BoundOutlastsLinkFailure) {
  StartLoad(1500, [](access::DataSession& session) {
    const Status status = ReadRow(session);
    return HasErrorCode(status, errors::kRetryable) ? MakeOverloadError("") : status;
  });
  cluster.simulator().RunFor(800ms);
  cluster.BreakLink(kAggregatorId, kLeafId);
  const Totals flood = MeasureLoad(500ms);
  EXPECT_GT(flood.success_count, kCapacityPerSecond / 2 * 8 / 10);
  EXPECT_LT(flood.max_latency, 800 * kRowCost);
}

TEST_F(AdmissionTest, OtherShapesAndAccountsOvertakeFlood) {
  StartFlood();
  ScriptedClient other_account(&cluster);
  other_account.session().set_account_id(7);
  for (int i = 0; i < 20; ++i) {
    const Duration start_time = cluster.simulator().now();
    ASSERT_EQ(Describe(client.Run({Get(0, "row")}, kOtherShape)), "row=1");
    ASSERT_EQ(Describe(other_account.Run({Get(0, "row")})), "row=1");
    EXPECT_LT(cluster.simulator().now() - start_time, 10ms);
  }
}

TEST_F(AdmissionTest, TransactionWithTheStatementsOfFloodSucceeds) {
  StartFlood();
  for (int i = 0; i < 20; ++i) {
    const Duration start_time = cluster.simulator().now();
    client.Begin();
    for (int j = 0; j < 3; ++j) ASSERT_EQ(Describe(client.Run({Get(0, "row")})), "row=1");
    ASSERT_EQ(Describe(client.Run({Put(0, "a", "1"), Put(1, "b", "1")})), "");
    ASSERT_EQ(Describe(client.Commit()), "ok");
    EXPECT_LT(cluster.simulator().now() - start_time, 40ms);
  }
}

TEST_F(AdmissionTest, FloodOfTransactionsIsRefusedAtTheirStart) {
  StartLoad(1500, [](access::DataSession& session) {
    session.BeginTransaction(access::Isolation::kReadCommitted);
    TL_RETURN_IF_ERROR(ReadRow(session));
    for (int i = 0; i < 9; ++i) {
      if (!ReadRow(session).ok()) return absl::InternalError("an admitted statement has failed");
    }
    return session.Commit();
  });
  cluster.simulator().RunFor(4s);
  const Totals flood = MeasureLoad(2s);
  EXPECT_GT(flood.success_count, 2 * kCapacityPerSecond / 10 * 8 / 10);
  EXPECT_GT(flood.refusal_count, flood.success_count);
}

// Each transaction starts on another leaf.
class LateOverloadTest : public AdmissionTest {
 protected:
  // Every `period`-th transaction continues with four reads of the overloaded leaf.
  void StartTransactions(int period) {
    StartLoad(1500, [this, period](access::DataSession& session) {
      const bool is_heavy = ++transaction_count % period == 0;
      session.BeginTransaction(access::Isolation::kReadCommitted);
      Status status = test_support::RunScript(session, {Get(1, "row")}).status();
      int read_count = 0;
      for (; is_heavy && status.ok() && read_count < 4; ++read_count) status = ReadRow(session);
      if (!status.ok()) ++refusal_counts[read_count];
      if (status.ok() && is_heavy) ++heavy_success_count;
      if (status.ok()) status = session.Commit();
      if (!is_heavy) io::SleepFiber(50ms);
      return status;
    });
    cluster.simulator().RunFor(2s);
    heavy_success_count = 0;
    refusal_counts = {};
    cluster.simulator().RunFor(1s);
    EXPECT_GT(heavy_success_count, kCapacityPerSecond / 4 * 9 / 10);
    EXPECT_EQ(refusal_counts[2] + refusal_counts[3] + refusal_counts[4], 0);
  }

  int transaction_count = 0;
  int heavy_success_count = 0;
  std::array<int, 5> refusal_counts{};  // By the number of attempted reads of that leaf.
};

TEST_F(LateOverloadTest, TransactionsThatAllNeedTheLeafAreRefusedAtTheirStart) {
  StartTransactions(1);
  EXPECT_GT(refusal_counts[0], 5 * refusal_counts[1]);
}

TEST_F(LateOverloadTest, OtherwiseOnlyThoseThatNeedItAreRefusedAtTheirFirstContact) {
  StartTransactions(2);
  EXPECT_GT(refusal_counts[1], 20 * refusal_counts[0]);
}

TEST_F(AdmissionTest, FloodOfScansIsBoundedAndDelaysNoOtherScan) {
  cluster.GetHost(kLeafId).SetServiceTimes({});
  ScriptedClient::Steps rows;
  constexpr int kRowCount = 40;  // Above EngineOptions::max_inline_step_count.
  for (int i = 0; i < kRowCount; ++i) rows.push_back(Put(3, std::to_string(i), "1"));
  ASSERT_EQ(Describe(client.Run(rows)), "");
  cluster.GetHost(kLeafId).SetServiceTimes({.row = kRowCost / kRowCount});
  StartLoad(1500, [](access::DataSession& session) {
    return test_support::RunScript(session, {Scan(3)}, {.is_scan = true}).status();
  });
  cluster.simulator().RunFor(800ms);
  const Totals flood = MeasureLoad(500ms);
  EXPECT_GT(flood.success_count, kCapacityPerSecond / 2 * 8 / 10);
  EXPECT_LT(flood.max_latency, 500 * kRowCost);
  for (int i = 0; i < 5; ++i) {
    const auto other_scan = client.Start({Scan(3)}, {.is_scan = true, .table_version = 2});
    EXPECT_EQ(client.Wait(other_scan, 10ms).status(), OkStatus());
  }
}

TEST_F(AdmissionTest, LockWaitersDoNotFillTheWindow) {
  ScriptedClient holder(&cluster);
  holder.Begin();
  ASSERT_EQ(Describe(holder.Run({Put(0, "hot", "1")})), "");
  const auto waiters = StartStatements(400, {Put(0, "hot", "2")});
  cluster.simulator().RunFor(300ms);
  // An overload reduces the window of their flow to less than their number.
  StartFlood();
  for (int i = 0; i < 5; ++i) EXPECT_EQ(Describe(client.Run({Put(0, "cold", "1")})), "");
  StopLoad();
  ASSERT_EQ(Describe(holder.Commit()), "ok");
  for (const auto& result : waiters) ASSERT_EQ(Describe(client.Wait(result)), "");
}

TEST_F(AdmissionTest, InterruptedWriteIsDroppedBeforeItBegins) {
  cluster.SetPaused(kLeafId, true);
  const auto write = client.Start({Put(0, "row", "2")});
  cluster.simulator().RunFor(10ms);
  client.session().Interrupt();
  cluster.simulator().RunFor(10ms);
  // Only the leaf may decide that the write was not applied.
  EXPECT_FALSE(write->has_value());
  cluster.SetPaused(kLeafId, false);
  EXPECT_EQ(Describe(client.Wait(write)), "error 1317");
  EXPECT_EQ(Describe(client.Run({Get(0, "row")})), "row=1");
}

TEST_F(AdmissionTest, ReleaseOfAbandonedSnapshotLeavesNoQueuedPin) {
  cluster.SetPaused(kLeafId, true);
  const auto scan = client.Start({Scan(0), Scan(1)}, {.is_scan = true});
  cluster.simulator().RunFor(10ms);
  client.session().Interrupt();
  ASSERT_EQ(Describe(client.Wait(scan)), "error 1317");
  // The pin, its cancellation and the deferred release all arrive before the first turn.
  cluster.simulator().RunFor(400ms);
  cluster.SetPaused(kLeafId, false);
  cluster.simulator().RunFor(1s);
  // A leaf keeps pinging a coordinator that has a snapshot.
  const uint64_t sent_count = cluster.sent_count();
  cluster.simulator().RunFor(2s);
  EXPECT_EQ(cluster.sent_count(), sent_count);
}

TEST_F(AdmissionTest, RollbackRemovesTheQueuedWritesOfItsTransaction) {
  cluster.HoldMessages(kAggregatorId, kLeafId, MessageType::kWrite);
  client.Begin();
  const auto write = client.Start({Put(0, "row", "2")});
  cluster.simulator().RunFor(10ms);
  Timestamp transaction = 0;
  DispatchMessages<ClockHeader, OutcomeRelease, DefineProgram, Write>(
      cluster.GetFirstHeldPayload(kAggregatorId, kLeafId), [&](const auto& message) {
        if constexpr (requires { message.call_number; }) transaction = message.transaction;
      });
  ASSERT_NE(transaction, 0);
  std::string rollback;
  ByteWriter writer(&rollback);
  EncodeMessage(Rollback{transaction}, writer);
  cluster.SetPaused(kLeafId, true);
  cluster.ReleaseMessages(kAggregatorId, kLeafId);
  cluster.SendPayload(kAggregatorId, kLeafId, rpc::Service::kRequest, rollback);
  cluster.simulator().RunFor(10ms);
  cluster.SetPaused(kLeafId, false);
  EXPECT_EQ(Describe(client.Wait(write)), "error 1317");
  ScriptedClient other(&cluster, 1);
  EXPECT_EQ(Describe(other.Wait(other.Start({Put(0, "row", "3")}), 100ms)), "");
}

TEST_F(AdmissionTest, InterruptionEndsTheWaitForRoom) {
  cluster.SetPaused(kLeafId, true);
  const auto results = StartStatements(100, {Get(0, "row")});
  cluster.simulator().RunFor(10ms);
  clients.back().session().Interrupt();
  EXPECT_EQ(Describe(client.Wait(results.back(), 1ms)), "error 1317");
  cluster.SetPaused(kLeafId, false);
  EXPECT_EQ(Describe(client.Wait(results[98])), "row=1");
}

TEST_F(AdmissionTest, CallsOfFailedLinkAreDroppedBeforeTheyBegin) {
  ASSERT_EQ(Describe(client.Run({Get(0, "row")})), "row=1");
  ASSERT_EQ(Describe(client.Run({Get(0, "row")})), "row=1");
  StartStatements(800, {Get(0, "row")});
  cluster.simulator().RunFor(10ms);
  cluster.Kill(kAggregatorId);
  ScriptedClient survivor(&cluster, 1);
  ASSERT_EQ(Describe(survivor.Run({Get(1, "row")})), "");
  // It is in the same flow, and would wait for 150 ms.
  EXPECT_EQ(Describe(survivor.Wait(survivor.Start({Get(0, "row")}), 20ms)), "row=1");
}

}  // namespace
}  // namespace twinleaf::transaction
