#include "io/fair_queue.h"

#include <gtest/gtest.h>

#include <deque>
#include <map>
#include <random>
#include <vector>

#include "transaction/participant/admission/overload_detector.h"
#include "transaction/protocol/protocol.h"

namespace twinleaf::transaction {
namespace {

using namespace std::chrono_literals;
using io::FairQueue;

class FairQueueTest : public testing::Test {
 protected:
  struct TestItem : FairQueue::Item {
    FlowId flow_id;
    Duration cost{};
  };

  TestItem& PushItem(FlowId flow, Duration cost, uint64_t link_id = 0) {
    TestItem& item = items.emplace_back();
    item.link_id = link_id;
    item.flow_id = flow;
    item.cost = cost;
    queue.Push(queue.FindOrCreateFlow(flow), item);
    return item;
  }

  TestItem& RunItem() {
    auto& item = static_cast<TestItem&>(queue.GetFront());
    queue.PopFront();
    queue.RecordCost(*item.flow, item.cost);
    return item;
  }

  // Runs items for 10 s and replaces each. Returns the share of the time by FlowId::shape.
  std::map<uint32_t, double> MeasureShares() {
    std::map<uint32_t, double> shares;
    for (Duration elapsed{}; elapsed < 10s;) {
      const TestItem& item = RunItem();
      elapsed += item.cost;
      shares[item.flow_id.shape] += std::chrono::duration<double>(item.cost) / 10s;
      PushItem(item.flow_id, item.cost);
    }
    return shares;
  }

  std::deque<TestItem> items;
  FairQueue queue;
};

TEST_F(FairQueueTest, FlowsShareTimeRegardlessOfCostAndConcurrency) {
  for (int i = 0; i < 500; ++i) PushItem({1, 1}, 700us);
  for (int i = 0; i < 2; ++i) PushItem({1, 2}, 50us);
  EXPECT_NEAR(MeasureShares()[2], 0.5, 0.01);
}

TEST_F(FairQueueTest, AccountGainsNothingByMoreShapesOrByTransactions) {
  for (uint32_t shape = 10; shape < 100; ++shape) PushItem({1, shape, shape % 2 == 0}, 100us);
  for (int i = 0; i < 2; ++i) PushItem({2, 1}, 100us);
  EXPECT_NEAR(MeasureShares()[1], 0.5, 0.01);
}

TEST_F(FairQueueTest, AdmittedFlowOutranksNewWorkOfItsAccount) {
  for (int i = 0; i < 2; ++i) {
    PushItem({1, 1}, 100us);
    PushItem({1, 2, true}, 100us);
  }
  EXPECT_NEAR(MeasureShares()[2], 0.8, 0.01);
}

TEST_F(FairQueueTest, SparseFlowOvertakesBacklogAndSavesNoCredit) {
  for (int i = 0; i < 2000; ++i) PushItem({1, 1}, 100us);
  for (int i = 0; i < 1000; ++i) RunItem();
  const TestItem& sparse_item = PushItem({1, 2}, 100us);
  EXPECT_EQ(&RunItem(), &sparse_item);
  for (int i = 0; i < 500; ++i) PushItem({1, 2}, 100us);
  int backlog_item_count = 0;
  for (int i = 0; i < 400; ++i) backlog_item_count += RunItem().flow_id.shape == 1 ? 1 : 0;
  EXPECT_NEAR(backlog_item_count, 200, 20);
}

TEST_F(FairQueueTest, FlowWithoutFreeSlotsIsSkippedAndItsBacklogIncludesTheirTime) {
  const TestItem& blocked_item = PushItem({1, 1}, 10us);
  const TestItem& other_item = PushItem({1, 2}, 10us);
  queue.TakeSlots(*blocked_item.flow, FairQueue::kSlotCount);
  EXPECT_EQ(&RunItem(), &other_item);
  EXPECT_FALSE(queue.HasRunnableItem());
  EXPECT_EQ(queue.ReleaseSlots(*blocked_item.flow, FairQueue::kSlotCount / 4, 64ms), 16ms);
  EXPECT_GT(queue.backlog().cost, 1ms);
  EXPECT_EQ(&RunItem(), &blocked_item);
}

TEST_F(FairQueueTest, PreemptionHardlyChangesTheEstimatedCost) {
  FairQueue::Flow& flow = queue.FindOrCreateFlow({});
  for (int i = 0; i < 200; ++i) queue.RecordCost(flow, 3us);
  queue.RecordCost(flow, 4s);
  EXPECT_LT(flow.item_cost(), 5us);
}

TEST_F(FairQueueTest, RandomOperationsKeepEachFlowInOrder) {
  std::mt19937 random(1);
  // More flows than are kept while they are idle.
  std::map<uint32_t, std::deque<TestItem*>> expected_items;
  size_t expected_count = 0;
  for (int step = 0; step < 100'000; ++step) {
    const uint32_t shape = random() % (random() % 2 == 0 ? 4 : 5000);
    if (const uint32_t action = random() % 8; action < 4) {
      expected_items[shape].push_back(
          &PushItem({shape % 7, shape}, 1us * (random() % 500), random() % 3));
      ++expected_count;
    } else if (action == 4 && !expected_items[shape].empty()) {
      queue.Remove(*expected_items[shape].back());
      expected_items[shape].pop_back();
      --expected_count;
    } else if (expected_count > 0) {
      const TestItem& item = RunItem();
      ASSERT_EQ(expected_items[item.flow_id.shape].front(), &item);
      expected_items[item.flow_id.shape].pop_front();
      --expected_count;
    }
    ASSERT_EQ(queue.backlog().count, expected_count);
  }
}

// Each link sends as much as its limit permits, one round trip after it has learned that limit.
class LinkLimitTest : public FairQueueTest,
                      public testing::WithParamInterface<std::tuple<int, Duration>> {};

TEST_P(LinkLimitTest, BacklogConvergesToAllowanceAndNeverRunsOut) {
  const auto [link_count, cost] = GetParam();
  const Backlog allowance{320, 15ms};
  struct Response {
    Duration time;
    uint64_t link_id;
    uint32_t limit;
  };
  std::deque<Response> responses;
  std::vector<uint32_t> sent_counts(link_count, 32);
  for (int i = 0; i < 32 * link_count; ++i) PushItem({}, cost, i % link_count);
  const size_t expected_count = std::max<size_t>(allowance.count, allowance.cost / cost);
  Duration now{};
  for (int step = 0; step < 60'000; ++step, now += cost) {
    for (; !responses.empty() && responses.front().time <= now; responses.pop_front()) {
      const Response& response = responses.front();
      uint32_t& sent_count = sent_counts[response.link_id];
      for (--sent_count; sent_count < response.limit; ++sent_count)
        PushItem({}, cost, response.link_id);
    }
    if (step <= 30'000) {
      // The initial windows may not cover the round trip.
      if (queue.backlog().count == 0) continue;
    } else {
      ASSERT_GT(queue.backlog().count, 0);
      ASSERT_LE(queue.backlog().count, expected_count + link_count);
    }
    const uint32_t limit = queue.ComputeLinkLimit(queue.GetFront(), allowance);
    responses.push_back({now + 2ms, RunItem().link_id, limit});
  }
}

INSTANTIATE_TEST_SUITE_P(LinksAndCosts, LinkLimitTest,
                         testing::Combine(testing::Values(4, 320),
                                          testing::Values<Duration>(3us, 100us, 700us)));

class OverloadDetectorTest : public testing::Test {
 protected:
  // Ends a period in which the queue had `count` calls of 0.1 ms throughout.
  void RunPeriod(size_t count, Duration served_cost = kTickPeriod) {
    const Backlog backlog{count, 100us * count};
    detector.AddCall(backlog, served_cost);
    detector.EndPeriod(backlog, kTickPeriod);
  }
  void RunPeriods(size_t count, int period_count) {
    for (int i = 0; i < period_count; ++i) RunPeriod(count);
  }

  OverloadDetector detector;
};

TEST_F(OverloadDetectorTest, StandingQueueIsOverload) {
  RunPeriods(1000, 4);
  EXPECT_FALSE(detector.is_overloaded());
  RunPeriod(1000);
  EXPECT_TRUE(detector.is_overloaded());
  RunPeriods(320, 100);
  EXPECT_TRUE(detector.is_overloaded());
  RunPeriods(10, 11);
  EXPECT_FALSE(detector.is_overloaded());
}

TEST_F(OverloadDetectorTest, BurstThatDrainsAtNinetyPercentUtilizationIsNoOverload) {
  for (size_t count = 2000; count > 0; count -= 50) {
    RunPeriod(count);
    ASSERT_FALSE(detector.is_overloaded());
  }
}

TEST_F(OverloadDetectorTest, FewSlowCallsAreNeverRefused) {
  const Backlog backlog{OverloadDetector::kAlwaysAdmittedCount, 10s};
  for (int i = 0; i < 100; ++i) detector.EndPeriod(backlog, kTickPeriod);
  EXPECT_FALSE(detector.is_overloaded());
  EXPECT_TRUE(detector.AcceptsLongFlows(backlog));
}

TEST_F(OverloadDetectorTest, LongIterationsDoNotProlongOverload) {
  RunPeriods(1000, 5);
  RunPeriod(10);
  for (int i = 0; i < 10; ++i) {
    if (i % 3 == 1) detector.AddCall({1000, 100ms}, 100us);
    RunPeriod(10);
  }
  EXPECT_FALSE(detector.is_overloaded());
}

TEST_F(OverloadDetectorTest, OtherWorkOfTheThreadReducesTheAllowance) {
  for (int i = 0; i < 20; ++i) RunPeriod(1000, kTickPeriod / 5);
  EXPECT_EQ(detector.GetAllowance().cost, 3ms);
}

}  // namespace
}  // namespace twinleaf::transaction
