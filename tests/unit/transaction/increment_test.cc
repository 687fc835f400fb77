#include <gtest/gtest.h>

#include <deque>

#include "tests/unit/transaction/scripted_cluster.h"

namespace twinleaf::transaction {
namespace {

using namespace std::chrono_literals;

// Partition 0 has the key "stock" with the value 10.
class IncrementTest : public testing::Test {
 protected:
  explicit IncrementTest(uint64_t training_count = 0)
      : cluster_(1, {.increment_training_count = training_count}) {
    EXPECT_EQ(Describe(reader_.Run({Put(0, "stock", "10")})), "");
  }

  // Begins a transaction that adds `amount` to the stock.
  Future<ScriptedClient::Rows> StartIncrement(ScriptedClient& client, int amount) {
    client.Begin();
    auto future = client.Start({Increment(0, "stock", amount)});
    cluster_.simulator().RunFor(20ms);
    return future;
  }
  bool IncrementsAtOnce(ScriptedClient& client, int amount) {
    const auto future = StartIncrement(client, amount);
    return future->has_value() && (*future)->ok();
  }
  std::string ReadStock() { return Describe(reader_.Run({Get(0, "stock")})); }

  ScriptedCluster cluster_;
  ScriptedClient first_{&cluster_};
  ScriptedClient second_{&cluster_};
  ScriptedClient reader_{&cluster_, 1};
};

TEST_F(IncrementTest, TransactionsShareRowAndEndInAnyOrder) {
  ScriptedClient third(&cluster_, 1);
  ASSERT_TRUE(IncrementsAtOnce(first_, -1));
  ASSERT_TRUE(IncrementsAtOnce(second_, -2));
  ASSERT_TRUE(IncrementsAtOnce(third, -4));
  EXPECT_EQ(ReadStock(), "stock=10");
  EXPECT_EQ(Describe(third.Commit()), "ok");
  EXPECT_EQ(ReadStock(), "stock=6");
  second_.session().Rollback();
  EXPECT_EQ(Describe(first_.Commit()), "ok");
  EXPECT_EQ(ReadStock(), "stock=5");
}

TEST_F(IncrementTest, OnlyUncertainDecrementWaitsForLastUnits) {
  ScriptedClient too_large(&cluster_, 1);
  ScriptedClient small(&cluster_, 1);
  ASSERT_TRUE(IncrementsAtOnce(first_, -9));
  const auto uncertain = StartIncrement(second_, -2);
  EXPECT_EQ(Describe(too_large.Wait(StartIncrement(too_large, -11), 1ms)), "error 3819");
  EXPECT_TRUE(IncrementsAtOnce(small, -1));
  EXPECT_EQ(Describe(small.Commit()), "ok");
  EXPECT_FALSE(uncertain->has_value());
  EXPECT_EQ(Describe(first_.Commit()), "ok");
  EXPECT_EQ(Describe(second_.Wait(uncertain)), "error 3819");
  // The two failed transactions are still open.
  EXPECT_EQ(Describe(reader_.Wait(reader_.Start({Add(0, "stock", 5)}), 20ms)), "stock=5");
}

TEST_F(IncrementTest, ReadAfterAnUndoneIncrementExcludesOthers) {
  first_.Begin();
  ASSERT_EQ(Describe(first_.Run({Put(1, "order", "1")})), "");
  const auto savepoint = first_.session().CreateSavepoint();
  ASSERT_EQ(Describe(first_.Run({Increment(0, "stock", -1)})), "");
  ASSERT_TRUE(first_.session().RollbackToSavepoint(savepoint).ok());
  EXPECT_EQ(Describe(first_.Run({Get(0, "stock")})), "stock=10");
  const auto waiting = StartIncrement(second_, -2);
  EXPECT_FALSE(waiting->has_value());
  EXPECT_EQ(Describe(first_.Commit()), "ok");
  EXPECT_EQ(Describe(second_.Wait(waiting)), "");
}

TEST_F(IncrementTest, DecrementWaitsForUndecidedIncrease) {
  ASSERT_TRUE(IncrementsAtOnce(first_, 5));
  const auto waiting = StartIncrement(second_, -11);
  EXPECT_FALSE(waiting->has_value());
  EXPECT_EQ(Describe(first_.Commit()), "ok");
  EXPECT_EQ(Describe(second_.Wait(waiting)), "");
}

TEST(FailedDecrementTest, KeepsLockAboveReadCommitted) {
  for (const uint64_t training_count : {0, 8}) {
    ScriptedCluster cluster(1, {.increment_training_count = training_count});
    ScriptedClient buyer(&cluster);
    ScriptedClient other(&cluster, 1);
    EXPECT_EQ(Describe(other.Run({Put(0, "stock", "0")})), "");
    using enum access::Isolation;
    for (const access::Isolation isolation : {kReadCommitted, kRepeatableRead, kSerializable}) {
      buyer.Begin(isolation);
      EXPECT_EQ(Describe(buyer.Run({Increment(0, "stock", -1)})), "error 3819");
      EXPECT_EQ(Describe(other.Run({{test_support::Step::Kind::kGetForUpdateNoWait, 0, "stock"}})),
                isolation == kReadCommitted ? "stock=0" : "error 3572");
      EXPECT_EQ(Describe(buyer.Commit()), "ok");
    }
  }
}

// The shared row would have serialized the two transactions.
TEST_F(IncrementTest, FailedDecrementKeepsLockAfterASharedIncrement) {
  ASSERT_EQ(Describe(reader_.Run({Put(1, "offers", "0")})), "");
  ASSERT_TRUE(IncrementsAtOnce(first_, 1));
  ASSERT_TRUE(IncrementsAtOnce(second_, 1));
  EXPECT_EQ(Describe(first_.Run({Increment(1, "offers", -1)})), "error 3819");
  const auto waiting = second_.Start({Increment(1, "offers", 1)});
  cluster_.simulator().RunFor(20ms);
  EXPECT_FALSE(waiting->has_value());
  EXPECT_EQ(Describe(first_.Commit()), "ok");
  EXPECT_EQ(Describe(second_.Wait(waiting)), "");
}

TEST_F(IncrementTest, WaitsIfResultDependsOnAnotherTransaction) {
  ASSERT_TRUE(IncrementsAtOnce(first_, -6));
  auto waiting = StartIncrement(second_, -6);
  EXPECT_FALSE(waiting->has_value());
  first_.session().Rollback();
  EXPECT_EQ(Describe(second_.Wait(waiting)), "");

  waiting = StartIncrement(first_, -6);
  EXPECT_FALSE(waiting->has_value());
  EXPECT_EQ(Describe(second_.Commit()), "ok");
  EXPECT_EQ(Describe(first_.Wait(waiting)), "error 3819");
}

TEST_F(IncrementTest, ReadAfterIncrementWaitsForOthersAndThenExcludesThem) {
  ASSERT_TRUE(IncrementsAtOnce(first_, -1));
  ASSERT_TRUE(IncrementsAtOnce(second_, -2));
  const auto unrelated_read = second_.Start({Get(1, "other")});
  cluster_.simulator().RunFor(20ms);
  EXPECT_FALSE(unrelated_read->has_value());
  EXPECT_EQ(Describe(first_.Commit()), "ok");
  EXPECT_EQ(Describe(second_.Wait(unrelated_read)), "");
  const auto waiting = StartIncrement(first_, -1);
  EXPECT_FALSE(waiting->has_value());
  EXPECT_EQ(Describe(second_.Run({Get(0, "stock")})), "stock=7");
  EXPECT_EQ(Describe(second_.Commit()), "ok");
  EXPECT_EQ(Describe(first_.Wait(waiting)), "");
}

TEST_F(IncrementTest, OfTwoReadersOfSharedRowTheYoungerEndsAtOnce) {
  ASSERT_TRUE(IncrementsAtOnce(first_, -1));
  ASSERT_TRUE(IncrementsAtOnce(second_, -2));
  const auto younger_read = second_.Start({Get(0, "stock")});
  EXPECT_EQ(Describe(first_.Wait(first_.Start({Get(0, "stock")}), 3ms)), "stock=9");
  EXPECT_EQ(Describe(second_.Wait(younger_read)), "error 1213");
}

TEST_F(IncrementTest, PreparedIncrementsSurviveFailover) {
  ASSERT_TRUE(IncrementsAtOnce(first_, -1));
  ASSERT_TRUE(IncrementsAtOnce(second_, -2));
  cluster_.HoldMessages(ScriptedCluster::GetAggregatorId(0), ScriptedCluster::GetLeafId(0),
                        MessageType::kResolve);
  ASSERT_TRUE(first_.Run({Increment(1, "first", 1)}).ok());
  ASSERT_TRUE(second_.Run({Increment(1, "second", 1)}).ok());
  const auto first_commit = first_.StartCommit();
  const auto second_commit = second_.StartCommit();
  EXPECT_EQ(Describe(first_.Wait(first_commit)), "ok");
  EXPECT_EQ(Describe(second_.Wait(second_commit)), "ok");
  EXPECT_EQ(cluster_.CountMetadata(MetadataKind::kIncrements), 2);
  cluster_.Kill(ScriptedCluster::GetAggregatorId(0));
  cluster_.FailOver(0, 2, ScriptedCluster::PendingRecords::kLost);
  cluster_.simulator().RunFor(3s);
  EXPECT_EQ(ReadStock(), "stock=7");
}

TEST_F(IncrementTest, WaitingReadsShareNoSnapshotWithALaterRead) {
  const NodeId aggregator_id = ScriptedCluster::GetAggregatorId(0);
  const NodeId leaf_id = ScriptedCluster::GetLeafId(0);
  ASSERT_TRUE(IncrementsAtOnce(first_, -1));
  ASSERT_TRUE(first_.Run({Increment(1, "first", 1)}).ok());
  cluster_.HoldMessages(aggregator_id, leaf_id, MessageType::kResolve);
  ASSERT_EQ(Describe(first_.Commit()), "ok");

  ScriptedClient other_reader(&cluster_, 1);
  ScriptedClient later_client(&cluster_, 1);
  const auto first_read = reader_.Start({Get(0, "stock")});
  const auto second_read = other_reader.Start({Get(0, "stock")});
  cluster_.simulator().RunFor(5ms);
  ASSERT_EQ(Describe(later_client.Run({Put(0, "price", "3")})), "");
  const auto later_read = later_client.Start({Scan(0)});
  cluster_.simulator().RunFor(5ms);
  ASSERT_FALSE(first_read->has_value());

  cluster_.ReleaseMessages(aggregator_id, leaf_id);
  EXPECT_EQ(Describe(reader_.Wait(first_read)), "stock=9");
  EXPECT_EQ(Describe(other_reader.Wait(second_read)), "stock=9");
  EXPECT_EQ(Describe(later_client.Wait(later_read)), "price=3 stock=9");
}

class IncrementTrainingTest : public IncrementTest {
 protected:
  IncrementTrainingTest() : IncrementTest(/*training_count=*/2) {}

  // Commits two increments, and returns whether the second ran beside the first.
  bool RunTwoTransactions() {
    EXPECT_TRUE(IncrementsAtOnce(first_, 1));
    const auto second_increment = StartIncrement(second_, 1);
    const bool is_shared = second_increment->has_value();
    EXPECT_EQ(Describe(first_.Commit()), "ok");
    EXPECT_EQ(Describe(second_.Wait(second_increment)), "");
    EXPECT_EQ(Describe(second_.Commit()), "ok");
    return is_shared;
  }
};

TEST_F(IncrementTrainingTest, SharesAfterTrainingAndBacksOffAfterRead) {
  EXPECT_FALSE(RunTwoTransactions());
  EXPECT_TRUE(RunTwoTransactions());
  ASSERT_TRUE(IncrementsAtOnce(first_, 1));
  EXPECT_EQ(Describe(first_.Run({Get(0, "stock")})), "stock=15");
  EXPECT_EQ(Describe(first_.Commit()), "ok");
  for (int i = 0; i < 4; ++i) EXPECT_FALSE(RunTwoTransactions());
  EXPECT_TRUE(RunTwoTransactions());
}

TEST_F(IncrementTrainingTest, WaitersStartToShareWhenTrainingEnds) {
  ASSERT_TRUE(IncrementsAtOnce(first_, 1));
  std::deque<ScriptedClient> clients;
  std::vector<Future<ScriptedClient::Rows>> increments;
  increments.reserve(20);
  for (int i = 0; i < 20; ++i) {
    increments.push_back(StartIncrement(clients.emplace_back(&cluster_, i % 2), 1));
  }
  EXPECT_EQ(Describe(first_.Commit()), "ok");
  EXPECT_EQ(Describe(clients[0].Wait(increments[0])), "");
  EXPECT_EQ(Describe(clients[0].Commit()), "ok");
  cluster_.simulator().RunFor(200ms);
  EXPECT_EQ(Describe(clients[1].Commit()), "ok");
  for (const auto& increment : increments) EXPECT_EQ(Describe(first_.Wait(increment, 5ms)), "");
}

}  // namespace
}  // namespace twinleaf::transaction
