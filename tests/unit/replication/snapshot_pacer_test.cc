#include "replication/catch_up/snapshot_pacer.h"

#include <gtest/gtest.h>

namespace twinleaf::replication {
namespace {

TEST(SnapshotPacerTest, SpacesChunksOnlyWhileTheShardIsBusy) {
  SnapshotPacer pacer;
  const MonotonicTime now(std::chrono::seconds(1));
  for (int i = 0; i < SnapshotPacer::kBusyRecordsPerTick; ++i) pacer.CountRecord();
  pacer.HandleTick();
  for (int i = 0; i < 3; ++i) EXPECT_EQ(pacer.ReserveChunk(now), i * SnapshotPacer::kChunkPeriod);
  pacer.HandleTick();
  EXPECT_EQ(pacer.ReserveChunk(now), Duration::zero());
}

}  // namespace
}  // namespace twinleaf::replication
