#include <gtest/gtest.h>

#include <deque>
#include <string>
#include <vector>

#include "tests/unit/transaction/scripted_cluster.h"

namespace twinleaf::transaction {
namespace {

using namespace std::chrono_literals;

class ReadMergerTest : public testing::Test {
 protected:
  static constexpr test_support::ScriptOptions kMergeable{.is_deterministic = true};
  static constexpr NodeId kLeafId = 1;
  static constexpr NodeId kAggregatorId = 101;

  void SetUp() override {
    ASSERT_EQ(Describe(writer.Run({Put(0, "hot", "1"), Put(0, "cold", "7")})), "");
    for (int i = 0; i < 2; ++i) ASSERT_EQ(Describe(reader.Run({Get(0, "hot")})), "hot=1");
  }

  std::vector<Future<ScriptedClient::Rows>> StartReads(int count, const std::string& key = "hot") {
    std::vector<Future<ScriptedClient::Rows>> results;
    results.reserve(count);
    for (int i = 0; i < count; ++i)
      results.push_back(clients.emplace_back(&cluster).Start({Get(0, key)}, kMergeable));
    return results;
  }

  // Makes the key hot. The leaf has answered these reads, and their replies are held back.
  void HoldHotReads() {
    cluster.HoldMessages(kLeafId, kAggregatorId, MessageType::kReply);
    StartReads(16);
    cluster.simulator().RunFor(2ms);
  }
  void ReleaseReplies() { cluster.ReleaseMessages(kLeafId, kAggregatorId); }

  ScriptedCluster cluster;
  ScriptedClient writer{&cluster, 1};
  ScriptedClient reader{&cluster};
  std::deque<ScriptedClient> clients;
};

TEST_F(ReadMergerTest, ConcurrentEqualReadsShareFewCalls) {
  const uint64_t sent_count = cluster.sent_count();
  const auto hot_reads = StartReads(1000);
  const auto cold_reads = StartReads(100, "cold");
  for (const auto& result : hot_reads) ASSERT_EQ(Describe(reader.Wait(result)), "hot=1");
  for (const auto& result : cold_reads) ASSERT_EQ(Describe(reader.Wait(result)), "cold=7");
  EXPECT_LT(cluster.sent_count() - sent_count, 80);
}

TEST_F(ReadMergerTest, ReadNeverJoinsCallThatPrecedesAnAcknowledgedWrite) {
  HoldHotReads();
  StartReads(3);
  // Their group stops waiting, and is answered too.
  cluster.simulator().RunFor(30ms);
  ASSERT_EQ(Describe(writer.Run({Put(0, "hot", "2")})), "");
  const auto results = StartReads(3);
  cluster.simulator().RunFor(1ms);
  ReleaseReplies();
  for (const auto& result : results) EXPECT_EQ(Describe(reader.Wait(result)), "hot=2");
}

TEST_F(ReadMergerTest, InterruptionConcernsOnlyItsOwnClient) {
  HoldHotReads();
  const auto results = StartReads(4);
  cluster.simulator().RunFor(1ms);
  clients.back().session().Interrupt();
  EXPECT_EQ(Describe(reader.Wait(results[3], 1ms)), "error 1317");
  // It leads the group.
  clients[16].session().Interrupt();
  EXPECT_EQ(Describe(reader.Wait(results[0], 1ms)), "error 1317");
  ReleaseReplies();
  EXPECT_EQ(Describe(reader.Wait(results[1])), "hot=1");
  EXPECT_EQ(Describe(reader.Wait(results[2])), "hot=1");
}

TEST_F(ReadMergerTest, TransactionsKeepTheirWritesAndSnapshots) {
  ScriptedClient snapshot_reader(&cluster);
  snapshot_reader.Begin(access::Isolation::kRepeatableRead);
  ASSERT_EQ(Describe(snapshot_reader.Run({Get(0, "hot")})), "hot=1");
  ASSERT_EQ(Describe(writer.Run({Put(0, "hot", "2")})), "");
  reader.Begin();
  ASSERT_EQ(Describe(reader.Run({Put(0, "hot", "own")})), "");
  HoldHotReads();
  const auto leader = StartReads(1)[0];
  const auto own_read = reader.Start({Get(0, "hot")}, kMergeable);
  const auto snapshot_read = snapshot_reader.Start({Get(0, "hot")}, kMergeable);
  cluster.simulator().RunFor(1ms);
  ReleaseReplies();
  EXPECT_EQ(Describe(reader.Wait(leader)), "hot=2");
  EXPECT_EQ(Describe(reader.Wait(own_read)), "hot=own");
  EXPECT_EQ(Describe(reader.Wait(snapshot_read)), "hot=1");
}

TEST_F(ReadMergerTest, LongOutputReachesEveryReader) {
  const std::string value(100'000, 'x');
  ASSERT_EQ(Describe(writer.Run({Put(0, "hot", value)})), "");
  for (const auto& result : StartReads(40))
    ASSERT_EQ(Describe(reader.Wait(result)), "hot=" + value);
}

}  // namespace
}  // namespace twinleaf::transaction
