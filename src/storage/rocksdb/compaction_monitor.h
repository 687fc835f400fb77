#ifndef TWINLEAF_STORAGE_ROCKSDB_COMPACTION_MONITOR_H_
#define TWINLEAF_STORAGE_ROCKSDB_COMPACTION_MONITOR_H_

#include <absl/functional/function_ref.h>
#include <rocksdb/db.h>
#include <rocksdb/listener.h>

#include <atomic>
#include <cstddef>
#include <cstdint>
#include <mutex>

#include "base/status.h"
#include "base/time.h"
#include "storage/space_error_tracker.h"

namespace twinleaf::storage {

// Follows the background work of one RocksDB database, as its listener, so that the shard's loop
// needs no lock of the database to learn its state. Thread-safe.
class CompactionMonitor final : public rocksdb::EventListener {
 public:
  // See SpaceErrorTracker for `headroom_size`.
  explicit CompactionMonitor(uint64_t headroom_size) : space_error_(headroom_size) {}

  // Returns the largest number of level-0 files that a read of one key can need. Ingested files lie
  // side by side, so they count once however many they are.
  size_t GetLevel0Depth() const { return level0_depth_.load(std::memory_order_relaxed); }

  // Returns the error of the latest failed compaction. See SpaceErrorTracker for a lack of space.
  Status GetCompactionError(MonotonicTime now, absl::FunctionRef<uint64_t()> get_free_size);

  // Makes RocksDB just repeat a compaction that lacked space, after 1 s. Its own recovery fails the
  // flushes after a second such error.
  void OnBackgroundError(rocksdb::BackgroundErrorReason reason, rocksdb::Status* error) override;
  void OnFlushCompleted(rocksdb::DB* database, const rocksdb::FlushJobInfo& flush) override;
  // Lowers the priority of the thread, which RocksDB itself can only do to the lowest one.
  void OnCompactionBegin(rocksdb::DB* database,
                         const rocksdb::CompactionJobInfo& compaction) override;
  void OnCompactionCompleted(rocksdb::DB* database,
                             const rocksdb::CompactionJobInfo& compaction) override;

 private:
  void MeasureLevel0Depth(rocksdb::DB& database);

  std::mutex measurement_mutex_;
  std::atomic<size_t> level0_depth_ = 0;
  std::mutex error_mutex_;
  Status permanent_error_;
  SpaceErrorTracker space_error_;
};

}  // namespace twinleaf::storage

#endif  // TWINLEAF_STORAGE_ROCKSDB_COMPACTION_MONITOR_H_
