#ifndef TWINLEAF_STORAGE_ROCKSDB_ROCKSDB_INGESTER_H_
#define TWINLEAF_STORAGE_ROCKSDB_ROCKSDB_INGESTER_H_

#include <rocksdb/db.h>

#include <map>
#include <memory>
#include <mutex>
#include <string>
#include <utility>

#include "access/sorted_run.h"
#include "io/event_loop.h"
#include "io/linux/thread_pool.h"
#include "storage/row_store.h"

namespace twinleaf::storage {

// Makes compactions end a file between two partitions and before the runs of loads. That leaves a
// gap in the last level for the files of a new table, which then need no compaction.
std::shared_ptr<rocksdb::SstPartitionerFactory> CreateLoadPartitionerFactory();

// Merges the runs of loads into SST files and ingests those, on threads of its own. Its
// state is only a cache: a stage can be repeated from the runs. Used on one loop.
class RocksDbIngester {
 public:
  // The files get names that start with `path_prefix`.
  RocksDbIngester(rocksdb::DB* database, std::string path_prefix, io::EventLoop* loop);
  ~RocksDbIngester();

  // Brings the load to `stage` from the present runs, and then runs `callback` on the loop.
  // Fails with errors::kRetryable if the load is cancelled, or if `needs_marker` is set and
  // the database lacks the marker of `stage`.
  void AdvanceLoad(PartitionId partition, access::LoadId load_id, access::LoadStage stage,
                   bool needs_marker, LoadCallback callback);

  bool IsIngested(PartitionId partition, access::LoadId load_id) const;

  // Forgets the loads of `partition` whose range starts in `range`, and deletes their files. None
  // of them changes the database after the return.
  void CancelLoads(PartitionId partition, const KeyRange& range);

 private:
  class Load;

  // Makes the writes up to `sequence` durable, without blocking later ones. Thread-safe.
  Status FlushWrites(rocksdb::SequenceNumber sequence);

  rocksdb::DB* database_;
  const std::string path_prefix_;
  io::EventLoop* loop_;
  uint64_t load_count_ = 0;
  std::mutex flush_mutex_;
  rocksdb::SequenceNumber flushed_sequence_ = 0;
  std::map<std::pair<PartitionId, access::LoadId>, std::shared_ptr<Load>> loads_;
  io::ThreadPool build_threads_;
  // Statements wait for an ingestion, so it does not queue behind the builds of other loads.
  io::ThreadPool ingestion_threads_;
};

}  // namespace twinleaf::storage

#endif  // TWINLEAF_STORAGE_ROCKSDB_ROCKSDB_INGESTER_H_
