#include "replication/checksum_pacer.h"

#include <gtest/gtest.h>

namespace twinleaf::replication {
namespace {

class ChecksumPacerTest : public testing::Test {
 protected:
  static constexpr Duration kStepDuration = std::chrono::milliseconds(1);

  // Runs one step in each tick, and returns the pause after a further one.
  Duration RunTicks(int tick_count, bool is_shard_busy, Duration sync_duration = kStepDuration) {
    for (; tick_count > 0; --tick_count) {
      pacer_.FinishStep(kStepDuration);
      pacer_.RecordLogSync(sync_duration);
      pacer_.HandleTick(/*is_running=*/true, is_shard_busy);
    }
    return pacer_.FinishStep(kStepDuration);
  }

  ChecksumPacer pacer_;
};

TEST_F(ChecksumPacerTest, OnlyAnIdleShardReachesFullSpeed) {
  EXPECT_EQ(RunTicks(0, /*is_shard_busy=*/false), 7 * kStepDuration);
  EXPECT_EQ(RunTicks(10, /*is_shard_busy=*/false), Duration::zero());
  EXPECT_EQ(RunTicks(10, /*is_shard_busy=*/true), 3 * kStepDuration);
}

TEST_F(ChecksumPacerTest, SlowSyncsOrReadsLengthenThePausesUntilTheDiskRecovers) {
  RunTicks(10, /*is_shard_busy=*/false);
  EXPECT_EQ(RunTicks(10, /*is_shard_busy=*/false, 2 * ChecksumPacer::kMaxSyncDuration),
            31 * kStepDuration);
  EXPECT_EQ(RunTicks(20, /*is_shard_busy=*/false), Duration::zero());
  pacer_.FinishStep(2 * ChecksumPacer::kMaxStepDuration);
  EXPECT_EQ(RunTicks(1, /*is_shard_busy=*/false), kStepDuration);
}

TEST_F(ChecksumPacerTest, LaterCheckStartsSlowlyAgain) {
  RunTicks(10, /*is_shard_busy=*/false);
  for (int i = 0; i < 50; ++i) pacer_.HandleTick(/*is_running=*/false, /*is_shard_busy=*/false);
  EXPECT_GT(pacer_.FinishStep(kStepDuration), 6 * kStepDuration);
}

}  // namespace
}  // namespace twinleaf::replication
