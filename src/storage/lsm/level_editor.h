#ifndef TWINLEAF_STORAGE_LSM_LEVEL_EDITOR_H_
#define TWINLEAF_STORAGE_LSM_LEVEL_EDITOR_H_

#include <absl/functional/any_invocable.h>

#include <atomic>
#include <list>
#include <memory>
#include <span>
#include <vector>

#include "storage/lsm/compaction_picker.h"
#include "storage/lsm/manifest.h"
#include "storage/lsm/queued_mutex.h"

namespace twinleaf::storage {

// Makes all changes of a store's LevelSet, each one atomically and durably. After an error the
// change is not visible, but a restart may find it. Thread-safe. Its calls block, so an event loop
// makes none.
class LevelEditor {
 public:
  // Receives each durable version, in order.
  using Listener = absl::AnyInvocable<void(std::shared_ptr<const LevelSet>, bool is_flush)>;

  // `directory` must outlive this object.
  LevelEditor(TableDirectory* directory, uint64_t min_level_size, Listener listener);

  Status LoadLevels();

  // Removes `deleted_ranges` from all runs, and then adds `run` as the newest. Writes can stall
  // until then, so it goes ahead of the waiting changes. Only one thread may call it.
  Status AddFlushedRun(std::span<const KeyRange> deleted_ranges, const TableRun& run);

  // Records `copy` as the next copy of `partition`, in which it lies. See LevelSet::staged_copies.
  // More than one run needs cluster_version::kPeakLoad.
  Status StageCopy(PartitionId partition, const PartitionCopy& copy);
  Status PublishCopy(PartitionId partition);

  // Adds the entries of `run` as the newest of their keys, each table as low as possible. Does
  // nothing and returns false if `is_cancelled` is set when it is this change's turn.
  StatusOr<bool> IngestRun(const TableRun& run, const std::atomic<bool>& is_cancelled);

  // Returns null if no compaction is needed, or none can run beside the present ones. The result is
  // valid until EndCompaction(), which must follow.
  const Compaction* StartCompaction(size_t space_failure_count);
  // Installs `output`, unless it is an error, which is then returned.
  Status EndCompaction(const Compaction* compaction, StatusOr<TableRun> output);

  size_t CountWaitingCalls() const { return mutex_.CountWaiters(); }

 private:
  struct RunningCompaction {
    Compaction compaction;
    // The keys that have been deleted, or given to other tables of the output level, meanwhile.
    std::vector<KeyRange> removed_ranges;
  };

  void ShortenRunningCompactions(std::span<const KeyRange> removed_ranges);
  Status CommitLevels(LevelSet levels, bool is_flush = false);

  const uint64_t min_level_size_;
  Listener listener_;
  QueuedMutex mutex_;  // Is held during the syncs of the manifest.
  Manifest manifest_;
  std::shared_ptr<const LevelSet> levels_;
  std::list<RunningCompaction> running_compactions_;
};

}  // namespace twinleaf::storage

#endif  // TWINLEAF_STORAGE_LSM_LEVEL_EDITOR_H_
