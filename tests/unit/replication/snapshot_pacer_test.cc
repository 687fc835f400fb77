#include "replication/snapshot_pacer.h"

#include <gtest/gtest.h>

namespace twinleaf::replication {
namespace {

TEST(SnapshotPacerTest, SpacesChunksOnlyWhileTheShardIsBusy) {
  SnapshotPacer pacer;
  const MonotonicTime now(std::chrono::seconds(1));
  for (int i = 0; i < SnapshotPacer::kBusyRecordsPerTick; ++i) pacer.CountRecord();
  pacer.HandleTick();
  pacer.ReserveChunk(now);
  for (int i = 0; i < 3; ++i)
    EXPECT_EQ(pacer.ReserveChunk(now), i * SnapshotPacer::kMaxChunkPeriod);
  pacer.HandleTick();
  EXPECT_EQ(pacer.ReserveChunk(now), Duration::zero());
}

TEST(SnapshotPacerTest, RateFollowsTheQueueingDelayWithinItsLimits) {
  SnapshotPacer pacer;
  for (int i = 0; i < SnapshotPacer::kBusyRecordsPerTick; ++i) pacer.CountRecord();
  pacer.HandleTick();
  const MonotonicTime now(std::chrono::seconds(1));
  pacer.ReserveChunk(now);
  const Duration min_round_trip = std::chrono::milliseconds(20);
  pacer.HandleRoundTrip(min_round_trip);
  const auto measure_period = [&](Duration delay) {
    for (int i = 0; i < 50; ++i) pacer.HandleRoundTrip(min_round_trip + delay);
    const Duration first_wait = pacer.ReserveChunk(now);
    return pacer.ReserveChunk(now) - first_wait;
  };
  EXPECT_EQ(measure_period(SnapshotPacer::kTargetDelay), SnapshotPacer::kMinChunkPeriod);
  EXPECT_EQ(measure_period(2 * SnapshotPacer::kTargetDelay), SnapshotPacer::kMaxChunkPeriod);
}

}  // namespace
}  // namespace twinleaf::replication
