#ifndef TWINLEAF_ARCHIVE_ARCHIVER_H_
#define TWINLEAF_ARCHIVE_ARCHIVER_H_

#include <cstdint>
#include <map>
#include <memory>

#include "archive/stream_writer.h"
#include "io/fiber.h"
#include "replication/restart/archive_replay.h"

namespace twinleaf::archive {

// Archives one leaf thread's partitions while the catalog names an archive, and otherwise does
// nothing. The primary of partition 0 also deletes expired objects and reports gaps.
class Archiver final : public replication::LogArchive {
 public:
  // Destroy it only after the runtime has stopped.
  explicit Archiver(ShardResources resources);

  bool IsEnabled() const override;
  Status ReplayPartition(replication::ArchiveReplay& replay) override;

 private:
  void HandleMapChanged();
  void HandleTick();
  Status ArchiveNewRecords();
  // Makes the next check of the base copies due within seconds.
  void AdvanceCopyCheck();
  void CheckBaseCopies();
  Status MaintainArchive();
  StatusOr<ArchiveFiles> LocateFiles() const;
  WallTime GetWallTime() const { return resources_.environment.clock->GetWallTime(); }

  const ShardResources resources_;
  Settings settings_;
  // A fiber shares it, because it can outlast an activation.
  std::shared_ptr<StreamWriter> writer_;
  bool has_failed_ = false;
  uint64_t ticks_since_maintenance_ = 0;
  std::map<PartitionId, MonotonicTime> copy_check_times_;  // Of this thread's primaries.
  int replay_count_ = 0;
  io::Timer tick_timer_{resources_.environment.loop};
  io::FiberGroup writer_fibers_{resources_.environment.loop};
  io::FiberGroup copy_fibers_{resources_.environment.loop};
  io::FiberGroup maintenance_fibers_{resources_.environment.loop};
};

}  // namespace twinleaf::archive

#endif  // TWINLEAF_ARCHIVE_ARCHIVER_H_
