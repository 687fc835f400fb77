#ifndef TWINLEAF_STORAGE_LSM_COMPACTOR_H_
#define TWINLEAF_STORAGE_LSM_COMPACTOR_H_

#include <atomic>
#include <chrono>
#include <condition_variable>
#include <mutex>
#include <thread>
#include <vector>

#include "storage/lsm/level_editor.h"
#include "storage/space_error_tracker.h"

namespace twinleaf::storage {

// Runs the compactions of one store on threads of its own, and repeats those that fail. They use a
// fraction of a core unless level 0 is growing. Thread-safe; only Stop() blocks.
class Compactor {
 public:
  // Both arguments must outlive this object.
  Compactor(LevelEditor* editor, TableDirectory* directory);
  ~Compactor() { Stop(); }

  // Starts the compactions that `levels`, the newest version, needs.
  void HandleNewLevels(const LevelSet& levels);
  // Abandons the running compactions and starts no more.
  void Stop();

  // Returns the error of the latest failed compaction, until one into the same level has succeeded
  // or none is needed. See SpaceErrorTracker for a lack of space.
  Status GetError(MonotonicTime now);

  size_t level0_run_count() const { return level0_run_count_; }

 private:
  // Makes an idle thread look for a compaction.
  void RequestSearch();
  void RunThread();
  // Returns false if there is none to run, and after Stop().
  bool RunCompaction();
  StatusOr<TableRun> MergeInputs(const Compaction& compaction);
  // Returns false at once after Stop().
  bool Sleep(std::chrono::nanoseconds duration);

  LevelEditor& editor_;
  TableDirectory& directory_;
  std::atomic<size_t> level0_run_count_ = 0;
  std::atomic<size_t> space_failure_count_ = 0;  // See PickCompaction().

  std::mutex mutex_;
  std::condition_variable stop_condition_;
  std::condition_variable work_condition_;
  bool is_stopped_ = false;
  bool needs_search_ = false;
  size_t active_thread_count_ = 0;
  Status error_;
  size_t failed_level_ = 0;
  SpaceErrorTracker space_error_;
  std::vector<std::jthread> threads_;
};

}  // namespace twinleaf::storage

#endif  // TWINLEAF_STORAGE_LSM_COMPACTOR_H_
