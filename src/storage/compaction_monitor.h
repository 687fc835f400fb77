#ifndef TWINLEAF_STORAGE_COMPACTION_MONITOR_H_
#define TWINLEAF_STORAGE_COMPACTION_MONITOR_H_

#include <rocksdb/db.h>
#include <rocksdb/listener.h>

#include <atomic>
#include <cstddef>
#include <cstdint>
#include <mutex>

#include "base/status.h"

namespace twinleaf::storage {

// Follows the background work of one RocksDB database, as its listener, so that the shard's loop
// needs no lock of the database to learn its state. Thread-safe.
class CompactionMonitor final : public rocksdb::EventListener {
 public:
  // Returns the largest number of level-0 files that a read of one key can need. Ingested files lie
  // side by side, so they count once however many they are.
  size_t GetLevel0Depth() const { return level0_depth_.load(std::memory_order_relaxed); }

  // Returns the error of the latest failed compaction, until one of a similar size has succeeded or
  // none is needed. Small ones still succeed on a disk that is nearly full.
  Status GetCompactionError() const;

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
  mutable std::mutex error_mutex_;
  Status compaction_error_;
  uint64_t failed_input_size_ = 0;
};

}  // namespace twinleaf::storage

#endif  // TWINLEAF_STORAGE_COMPACTION_MONITOR_H_
