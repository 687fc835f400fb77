#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <deque>
#include <string>

#include "tests/unit/transaction/scripted_cluster.h"

namespace twinleaf::transaction {
namespace {

using namespace std::chrono_literals;

// An expected failure: journal/bug-hot-row-readers.md.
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
  for (int i = 0; i < 200; ++i) readers.emplace_back(&cluster).Start({Get(0, "hot")});
  cluster.simulator().RunFor(10ms);
  const std::string answer = Describe(other_reader.Run(long_read));
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(answer, ""), "error 1213");
}

}  // namespace
}  // namespace twinleaf::transaction
