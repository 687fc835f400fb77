#ifndef TWINLEAF_ARCHIVE_ARCHIVER_H_
#define TWINLEAF_ARCHIVE_ARCHIVER_H_

#include <cstdint>
#include <map>
#include <memory>
#include <set>
#include <vector>

#include "archive/base_copy_verifier.h"
#include "archive/lost_objects.h"
#include "archive/stream_writer.h"
#include "io/fiber.h"
#include "replication/restart/archive_replay.h"

namespace twinleaf::archive {

// Archives one leaf thread's partitions while the catalog names an archive, and otherwise does
// nothing. It fills the gaps whose records its log has, and verifies its primaries' base copies
// and a share of the stored objects. The primary of partition 0 also deletes expired objects, and
// stores and reports the gaps.
class Archiver final : public replication::LogArchive {
 public:
  // Destroy it only after the runtime has stopped.
  explicit Archiver(ShardResources resources);

  bool IsEnabled() const override;
  Status ReplayPartition(replication::ArchiveReplay& replay) override;

  // Runs `callback` once the records of this thread's former primaries are archived, after a failed
  // write, or after a timeout. The successors can lack those records, so a graceful stop waits.
  void NotifyWhenFlushed(Task callback);

 private:
  void HandleMapChanged();
  void HandleTick();
  void StartWriter();
  Status ArchiveNewRecords();
  // Fills the gaps that the writer has seen, and periodically the stored ones.
  void StartGapRepair();
  Status RepairGaps(bool reads_gap_list);
  // Makes the next check of the base copies due within seconds.
  void AdvanceCopyCheck();
  void CheckBaseCopies();
  Status MaintainArchive();
  // Returns whether it has found a lost object.
  StatusOr<bool> VerifyObjects(const ArchiveFiles& files);
  Status VerifyBaseCopies(const ArchiveFiles& files);
  Status DeleteExpiredObjects(const ArchiveFiles& files, const Inventory& inventory);
  Status RecordGaps(const ArchiveFiles& files, const Inventory& inventory);
  StatusOr<ArchiveFiles> LocateFiles() const;
  std::vector<PartitionId> ListPrimaries() const;

  const ShardResources resources_;
  Settings settings_;
  // A fiber shares it, because it can outlast an activation.
  std::shared_ptr<StreamWriter> writer_;
  bool has_failed_ = false;
  uint64_t ticks_since_maintenance_ = 0;
  uint64_t ticks_since_gap_check_ = 0;
  std::set<LogGap> pending_gaps_;
  std::set<LogGap> handled_gaps_;  // This thread's log has nothing to add to them.
  ObjectVerifier verifier_;
  BaseCopyVerifier copy_verifier_;
  std::map<PartitionId, MonotonicTime> copy_check_times_;  // Of this thread's primaries.
  int replay_count_ = 0;
  io::Timer tick_timer_{resources_.environment.loop};
  io::FiberGroup writer_fibers_{resources_.environment.loop};
  io::FiberGroup copy_fibers_{resources_.environment.loop};
  io::FiberGroup gap_fibers_{resources_.environment.loop};
  io::FiberGroup flush_fibers_{resources_.environment.loop};
  io::FiberGroup maintenance_fibers_{resources_.environment.loop};
};

}  // namespace twinleaf::archive

#endif  // TWINLEAF_ARCHIVE_ARCHIVER_H_
