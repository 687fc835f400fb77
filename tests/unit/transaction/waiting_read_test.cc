#include <gtest/gtest.h>

#include <deque>
#include <string>
#include <vector>

#include "tests/unit/transaction/scripted_cluster.h"

namespace twinleaf::transaction {
namespace {

using namespace std::chrono_literals;

TEST(WaitingReadTest, ReadersOfAnUndecidedRowLeaveRoomForOtherReads) {
  ScriptedCluster cluster(1, {.max_fiber_count = 128, .max_inline_step_count = 16});
  ScriptedClient writer(&cluster, 1);
  ScriptedClient other_reader(&cluster);
  const ScriptedClient::Steps long_read(100, Get(3, "absent"));
  cluster.HoldMessages(ScriptedCluster::GetAggregatorId(1), ScriptedCluster::GetLeafId(0),
                       MessageType::kResolve);
  ASSERT_EQ(Describe(writer.Run({Put(0, "hot", "1"), Put(1, "b", "1")})), "");
  ASSERT_EQ(Describe(other_reader.Run(long_read)), "");
  std::deque<ScriptedClient> readers;
  std::vector<Future<ScriptedClient::Rows>> reads(200);
  for (auto& read : reads) read = readers.emplace_back(&cluster).Start({Get(0, "hot")});
  cluster.simulator().RunFor(10ms);
  EXPECT_EQ(Describe(other_reader.Run(long_read)), "");
  for (const auto& read : reads) EXPECT_EQ(Describe(other_reader.Wait(read)), "hot=1");
}

TEST(WaitingReadTest, ReadersWithoutFibersTimeOut) {
  ScriptedCluster cluster(1, {.max_fiber_count = 32});
  ScriptedClient writer(&cluster, 1);
  cluster.SetLogPaused(1, true);
  writer.Start({Put(0, "hot", "1"), Put(1, "b", "1")});
  cluster.simulator().RunFor(20ms);
  cluster.SetPaused(ScriptedCluster::GetAggregatorId(1), true);
  std::deque<ScriptedClient> readers;
  std::vector<Future<ScriptedClient::Rows>> reads(50);
  for (auto& read : reads) read = readers.emplace_back(&cluster).Start({Get(0, "hot")});
  cluster.simulator().RunFor(4s);
  for (const auto& read : reads) EXPECT_FALSE(read->has_value());
  for (const auto& read : reads) EXPECT_EQ(Describe(readers[0].Wait(read, 2s)), "error 1213");
}

}  // namespace
}  // namespace twinleaf::transaction
