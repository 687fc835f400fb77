#ifndef TWINLEAF_STORAGE_ROCKSDB_ROCKSDB_READER_H_
#define TWINLEAF_STORAGE_ROCKSDB_ROCKSDB_READER_H_

#include <rocksdb/db.h>

#include <memory>
#include <string>
#include <string_view>

#include "storage/row_store.h"

namespace twinleaf::storage {

// A RocksDB key is the partition id, as 32 big-endian bits, followed by the partition's key.
inline constexpr size_t kPartitionPrefixSize = 4;
std::string EncodeRocksDbKey(PartitionId partition, std::string_view key);
// Like EncodeRocksDbKey(), but an empty `end` stands for the end of the partition.
std::string EncodeRocksDbRangeEnd(PartitionId partition, std::string_view end);

inline KeyRange GetPartitionKeyRange(PartitionId partition) {
  return {EncodeRocksDbKey(partition, ""), EncodeRocksDbRangeEnd(partition, "")};
}

Status ConvertStatus(const rocksdb::Status& status);

// Returns about how many stored bytes a bounded range of RocksDB keys takes, or 0. Blocks.
uint64_t EstimateRangeSize(rocksdb::DB& database, const KeyRange& range);

// Makes the earlier writes durable. Blocks, but does not block writers.
Status FlushMemtables(rocksdb::DB& database);

// Reads the latest rows of a database, or those of a snapshot that it owns. Thread-safe. The
// database must have the statistics of CreateBlockLoadMonitor().
class RocksDbReader {
 public:
  RocksDbReader(rocksdb::DB* database, const rocksdb::Snapshot* snapshot)
      : database_(database), snapshot_(snapshot) {}
  RocksDbReader(const RocksDbReader&) = delete;
  RocksDbReader& operator=(const RocksDbReader&) = delete;
  ~RocksDbReader();

  StatusOr<bool> Get(PartitionId partition, std::string_view key, ReadMode mode,
                     std::string* value) {
    return GetEncodedKey(EncodeRocksDbKey(partition, key), mode, value);
  }
  StatusOr<bool> GetEncodedKey(std::string_view key, ReadMode mode, std::string* value);

  // The bounds of `range` and the keys of the cursor are RocksDB keys. A speculative or cache-only
  // cursor ends with errors::kCacheMiss at a long run of deleted or overwritten rows.
  std::unique_ptr<Cursor> ScanEncodedRange(const KeyRange& range, ScanDirection direction,
                                           ReadMode mode, bool is_speculative = false);

 private:
  rocksdb::ReadOptions MakeReadOptions(ReadMode mode) const;

  rocksdb::DB* database_;
  const rocksdb::Snapshot* snapshot_;
};

}  // namespace twinleaf::storage

#endif  // TWINLEAF_STORAGE_ROCKSDB_ROCKSDB_READER_H_
