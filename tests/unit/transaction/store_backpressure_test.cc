#include <gtest/gtest.h>

#include <string>

#include "tests/unit/transaction/scripted_cluster.h"

namespace twinleaf::transaction {
namespace {

using namespace std::chrono_literals;

// Leaf 0 is the primary of partition 0.
class StoreBackpressureTest : public testing::Test {
 protected:
  static ScriptedClient::Steps MakeWrite(size_t size) {
    return {Put(0, "large", std::string(size, 'x'))};
  }

  void SetStalled(bool is_stalled) {
    cluster_.GetHost(ScriptedCluster::GetLeafId(0)).disk().SetCompactionBlocked(is_stalled);
  }

  void ExpectPromptSmallWrite() {
    EXPECT_EQ(Describe(other_.Wait(other_.Start({Put(0, "small", "1")}), 20ms)), "");
  }

  ScriptedCluster cluster_;
  ScriptedClient writer_{&cluster_};
  ScriptedClient other_{&cluster_};
};

TEST_F(StoreBackpressureTest, WriteStallDelaysLargeWritesAndAdmitsSmallOnes) {
  ASSERT_EQ(Describe(other_.Run({Put(0, "small", "0")})), "");
  for (const size_t size : {1'000'000, 10'000}) {
    SetStalled(true);
    const auto write = writer_.Start(MakeWrite(size));
    cluster_.simulator().RunFor(1s);
    ExpectPromptSmallWrite();
    EXPECT_FALSE(write->has_value());
    SetStalled(false);
    EXPECT_EQ(Describe(writer_.Wait(write, 100ms)), "");
  }
}

TEST_F(StoreBackpressureTest, LargeCommitDuringWriteStallLeavesReserveForSmallWrites) {
  writer_.Begin();
  ASSERT_EQ(Describe(writer_.Run(MakeWrite(1'000'000))), "");
  SetStalled(true);
  ExpectPromptSmallWrite();
  EXPECT_EQ(Describe(writer_.Commit()), "ok");
  ExpectPromptSmallWrite();
}

TEST_F(StoreBackpressureTest, ManySmallStatementsOfOneTransactionWait) {
  SetStalled(true);
  writer_.Begin();
  const std::string value(3000, 'x');
  ASSERT_EQ(Describe(writer_.Run({Put(0, "a", value)})), "");
  const auto write = writer_.Start({Put(0, "b", value)});
  cluster_.simulator().RunFor(1s);
  EXPECT_FALSE(write->has_value());
  SetStalled(false);
  EXPECT_EQ(Describe(writer_.Wait(write)), "");
  EXPECT_EQ(Describe(writer_.Commit()), "ok");
}

TEST_F(StoreBackpressureTest, LongWriteStallRefusesOnlyTheLargeWrite) {
  SetStalled(true);
  EXPECT_EQ(Describe(writer_.Wait(writer_.Start(MakeWrite(1'000'000)), 6s)), "error 1213");
  EXPECT_EQ(Describe(other_.Run({Get(0, "large")})), "");
  EXPECT_EQ(Describe(other_.Run({Put(0, "large", "1")})), "");
}

TEST_F(StoreBackpressureTest, SmallWritesBeyondTheReserveWaitUnlessTheStallIsLong) {
  const auto use_up_reserve = [&] {
    for (size_t size = 0; size < 2 * EngineOptions().stalled_write_reserve; size += 4000) {
      const auto write = writer_.Start(MakeWrite(4000));
      if (!writer_.Wait(write, 1s).ok()) return write;
    }
    return Future<ScriptedClient::Rows>();
  };
  for (const bool is_stall_long : {false, true, false}) {
    SetStalled(true);
    const auto write = use_up_reserve();
    ASSERT_TRUE(write != nullptr && !write->has_value());
    SetStalled(is_stall_long);
    EXPECT_EQ(Describe(writer_.Wait(write, 5s)), is_stall_long ? "error 1213" : "");
    EXPECT_EQ(Describe(other_.Wait(other_.Start({Put(0, "small", "1")}), 100ms)),
              is_stall_long ? "error 1213" : "");
    SetStalled(false);
    ExpectPromptSmallWrite();
  }
}

}  // namespace
}  // namespace twinleaf::transaction
