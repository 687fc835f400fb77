#ifndef TWINLEAF_STORAGE_ROCKSDB_TABLE_FILES_H_
#define TWINLEAF_STORAGE_ROCKSDB_TABLE_FILES_H_

#include <absl/functional/function_ref.h>
#include <rocksdb/env.h>

#include <optional>

#include "storage/row_store.h"

// Lets RocksDB read its table files on an event loop, as far as the operating system has cached
// them.
namespace twinleaf::storage {

// Returns the value for `Options::env`. Its table files keep at most half of the descriptors of the
// process; further ones are opened for each read.
rocksdb::Env* GetTableFileEnvironment();

// Counts the reads of table files that have failed with EIO. RocksDB gets them as corruption.
uint64_t GetDiskReadErrorCount();

// Runs `read`, during which a file read of this thread fails instead of waiting for the disk. So do
// all after about half a millisecond's worth. Returns the first block that was not cached.
std::optional<MissingBlock> ReadWithoutWaiting(absl::FunctionRef<void()> read);
bool IsReadingWithoutWaiting();

// Runs `read`, during which the file reads of this thread bypass the operating system's cache.
void ReadFromDisk(absl::FunctionRef<void()> read);
bool IsReadingFromDisk();

}  // namespace twinleaf::storage

#endif  // TWINLEAF_STORAGE_ROCKSDB_TABLE_FILES_H_
