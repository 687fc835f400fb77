#ifndef TWINLEAF_STORAGE_ROCKSDB_SPACE_RECLAIMER_H_
#define TWINLEAF_STORAGE_ROCKSDB_SPACE_RECLAIMER_H_

#include <rocksdb/db.h>

#include <condition_variable>
#include <mutex>
#include <shared_mutex>
#include <string>
#include <vector>

#include "base/key_range.h"
#include "base/status.h"
#include "base/time.h"
#include "io/linux/thread_pool.h"

namespace twinleaf::storage {

// Returns the disk space of deleted key ranges, on a thread of its own. RocksDB by itself does so
// only when later writes cause a compaction of the same keys. Thread-safe.
class SpaceReclaimer {
 public:
  // Starts with the deletions that an earlier process has left. `database` must outlive this
  // object, and runs no manual compaction after it.
  explicit SpaceReclaimer(rocksdb::DB* database);
  ~SpaceReclaimer();

  // `range` is a bounded range of store keys whose deletion the database has applied. It may get
  // new rows at any time, and snapshots keep the old ones.
  void ReclaimRange(KeyRange range);

  // Blocks until the ranges of earlier calls have been handled, or for `timeout`.
  void WaitForPendingRanges(Duration timeout);

  // Rewrites the files that overlap `range`, a bounded range of store keys, without the rows and
  // the deletion markers that no snapshot needs. Blocks, but does not block writers. Every manual
  // compaction of the database must use this function.
  Status CompactKeyRange(const KeyRange& range);

 private:
  Status ReclaimPendingRanges();
  // Reclaims `failed_ranges_` again once the disk has `min_free_size` bytes beyond its reserve.
  void RetryFailedRanges(uint64_t min_free_size);
  uint64_t GetFreeSize() const;
  // Frees the files that overlap `ranges`.
  Status FreeFiles(const std::vector<KeyRange>& ranges);
  // Deletes those of the files that RocksDB permits, while no compaction runs.
  Status DeleteFiles(const std::vector<std::string>& file_names);
  // Waits until no snapshot is older than `sequence`. Returns false if this object is destroyed.
  bool WaitForSnapshots(rocksdb::SequenceNumber sequence);

  rocksdb::DB& database_;
  // Manual compactions share it. RocksDB does not pause them with its background work.
  std::shared_mutex file_deletion_mutex_;
  std::mutex mutex_;
  std::condition_variable stop_condition_;
  bool is_stopped_ = false;
  std::vector<KeyRange> pending_ranges_;
  std::vector<KeyRange> failed_ranges_;  // Only `thread_` uses them.
  io::ThreadPool thread_{1};
};

}  // namespace twinleaf::storage

#endif  // TWINLEAF_STORAGE_ROCKSDB_SPACE_RECLAIMER_H_
