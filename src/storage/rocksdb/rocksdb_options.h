#ifndef TWINLEAF_STORAGE_ROCKSDB_ROCKSDB_OPTIONS_H_
#define TWINLEAF_STORAGE_ROCKSDB_ROCKSDB_OPTIONS_H_

#include <rocksdb/options.h>
#include <rocksdb/sst_file_writer.h>

#include <cstddef>
#include <cstdint>
#include <memory>

#include "io/event_loop.h"

namespace twinleaf::storage {

// Beyond these, a store refuses new writes. RocksDB's own limits are far higher, because its write
// stalls would block the event loop.
inline constexpr uint64_t kMaxImmutableMemtableCount = 2;
inline constexpr uint64_t kMaxLevel0Depth = 36;
inline constexpr size_t kMaxWriteBufferCount = kMaxImmutableMemtableCount + 2;

// Returns a cache for the indexes and filters of table files. Data blocks get what those leave.
std::shared_ptr<rocksdb::Cache> CreateBlockCache(size_t capacity);

rocksdb::Options MakeRocksDbOptions(size_t write_buffer_size,
                                    const std::shared_ptr<rocksdb::Cache>& cache,
                                    rocksdb::Env* environment, io::WorkerPool* workers);

// Returns a writer of files for ingestion. They belong in the last level, so they get no filters.
std::unique_ptr<rocksdb::SstFileWriter> CreateTableWriter(const rocksdb::Options& options,
                                                          bool may_use_reserve = false);

}  // namespace twinleaf::storage

#endif  // TWINLEAF_STORAGE_ROCKSDB_ROCKSDB_OPTIONS_H_
