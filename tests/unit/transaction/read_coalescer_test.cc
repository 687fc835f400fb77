#include <gtest/gtest.h>

#include <deque>
#include <vector>

#include "tests/unit/transaction/scripted_cluster.h"

namespace twinleaf::transaction {
namespace {

using namespace std::chrono_literals;

const NodeId kWriter = ScriptedCluster::GetAggregatorId(1);
const NodeId kLeaf = ScriptedCluster::GetLeafId(0);
constexpr size_t kReaderCount = 200;

// More readers than the leaf has fibers wait for the outcome of an acknowledged commit.
class ReadCoalescerTest : public testing::Test {
 protected:
  void SetUp() override {
    cluster.HoldMessages(kWriter, kLeaf, MessageType::kResolve);
    ASSERT_EQ(Describe(writer.Run({Put(0, "a", "1"), Put(0, "c", "3"), Put(1, "b", "1")})), "");
    for (size_t i = 0; i < kReaderCount; ++i) {
      reads.push_back(readers.emplace_back(&cluster, 0).Start({Get(0, i % 2 == 0 ? "a" : "c")}));
    }
    cluster.simulator().RunFor(20ms);
  }

  void ExpectAnswersFrom(size_t first_index) {
    cluster.ReleaseMessages(kWriter, kLeaf);
    for (size_t i = first_index; i < kReaderCount; ++i) {
      EXPECT_EQ(Describe(readers[i].Wait(reads[i])), i % 2 == 0 ? "a=1" : "c=3") << i;
    }
  }

  ScriptedCluster cluster{1, {.max_fiber_count = 128}};
  ScriptedClient writer{&cluster, 1};
  std::deque<ScriptedClient> readers;
  std::vector<Future<ScriptedClient::Rows>> reads;
};

TEST_F(ReadCoalescerTest, EveryReaderGetsItsOwnRow) { ExpectAnswersFrom(0); }

TEST_F(ReadCoalescerTest, InterruptionOfTheRunningReadsSparesTheQueue) {
  for (size_t i = 0; i < kReaderCount / 2; ++i) {
    readers[i].StartTask([](access::DataSession& session) {
      session.Interrupt();
      return true;
    });
  }
  cluster.simulator().RunFor(20ms);
  EXPECT_EQ(Describe(readers[0].Wait(reads[0])), "error 1317");
  ExpectAnswersFrom(kReaderCount / 2);
}

TEST_F(ReadCoalescerTest, QueuedReadsFollowAFailover) {
  cluster.FailOver(0, 2, ScriptedCluster::PendingRecords::kKept);
  ExpectAnswersFrom(0);
}

}  // namespace
}  // namespace twinleaf::transaction
