#include "transaction/participant/admission/write_backlog.h"

#include <gtest/gtest.h>

#include <deque>
#include <string>
#include <vector>

#include "tests/unit/transaction/scripted_cluster.h"

namespace twinleaf::transaction {
namespace {

using namespace std::chrono_literals;

// More long writes than the limit wait for time slices on leaf 0.
class WriteBacklogTest : public testing::Test {
 protected:
  static ScriptedClient::Steps MakeLongWrite(const std::string& key) {
    ScriptedClient::Steps steps(4000, Put(0, key, "1"));
    return steps;
  }

  void SetUp() override {
    // The second reply opens the window of the program's flow.
    for (int i = 0; i < 2; ++i) ASSERT_EQ(Describe(newcomer.Run({Put(0, "new", "0")})), "");
    for (size_t i = 0; i < WriteBacklog::kMaxCallCount + 20; ++i) {
      writes.push_back(writers.emplace_back(&cluster).Start(MakeLongWrite(std::to_string(i))));
    }
    cluster.simulator().RunFor(4ms);
  }

  // Computation takes no simulated time. Each pause is too short for a suspicion.
  void DelayBacklog() {
    for (Duration elapsed{}; elapsed <= WriteBacklog::kMaxBurstDuration; elapsed += 350ms) {
      cluster.SetPaused(ScriptedCluster::GetLeafId(0), true);
      cluster.simulator().RunFor(350ms);
      cluster.SetPaused(ScriptedCluster::GetLeafId(0), false);
      cluster.simulator().RunFor(500us);
    }
  }

  void ExpectAdmittedWritesToSucceed() {
    for (const auto& write : writes) EXPECT_EQ(Describe(newcomer.Wait(write)), "");
  }

  ScriptedCluster cluster;
  ScriptedClient newcomer{&cluster};
  std::deque<ScriptedClient> writers;
  std::vector<Future<ScriptedClient::Rows>> writes;
};

TEST_F(WriteBacklogTest, BurstIsAdmitted) {
  EXPECT_EQ(Describe(newcomer.Run(MakeLongWrite("new"))), "");
  ExpectAdmittedWritesToSucceed();
}

TEST_F(WriteBacklogTest, LastingBacklogShedsNewWritesUntilItEnds) {
  DelayBacklog();
  EXPECT_EQ(Describe(newcomer.Run(MakeLongWrite("new"))), "error 1213");
  EXPECT_EQ(Describe(newcomer.Run({Get(0, "new")})), "new=0");
  // Another table version makes it another program.
  EXPECT_EQ(Describe(newcomer.Run({Put(0, "short", "1")}, {.table_version = 2})), "");
  ExpectAdmittedWritesToSucceed();
  EXPECT_EQ(Describe(newcomer.Run(MakeLongWrite("new"))), "");
}

TEST_F(WriteBacklogTest, TransactionThatHoldsLocksIsAdmitted) {
  newcomer.Begin();
  ASSERT_EQ(Describe(newcomer.Run({Put(1, "lock", "1")})), "");
  DelayBacklog();
  EXPECT_EQ(Describe(newcomer.Run(MakeLongWrite("new"))), "");
  EXPECT_EQ(Describe(newcomer.Commit()), "ok");
  ExpectAdmittedWritesToSucceed();
}

}  // namespace
}  // namespace twinleaf::transaction
