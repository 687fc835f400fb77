#ifndef TWINLEAF_STORAGE_ROCKSDB_ROCKSDB_READER_H_
#define TWINLEAF_STORAGE_ROCKSDB_ROCKSDB_READER_H_

#include <rocksdb/db.h>

#include <memory>
#include <string>
#include <string_view>

#include "storage/row_source.h"

namespace twinleaf::storage {

Status ConvertStatus(const rocksdb::Status& status);

// Returns about how many stored bytes a bounded range of store keys takes, or 0. Blocks.
uint64_t EstimateRangeSize(rocksdb::DB& database, const KeyRange& range);

// Makes the earlier writes durable. Blocks, but does not block writers.
Status FlushMemtables(rocksdb::DB& database);

// Reads the latest rows of a database, or those of a snapshot that it owns. Thread-safe. The
// database must have the statistics of CreateBlockLoadMonitor().
class RocksDbReader final : public RowSource {
 public:
  RocksDbReader(rocksdb::DB* database, const rocksdb::Snapshot* snapshot)
      : database_(database), snapshot_(snapshot) {}
  RocksDbReader(const RocksDbReader&) = delete;
  RocksDbReader& operator=(const RocksDbReader&) = delete;
  ~RocksDbReader() override;

  StatusOr<bool> Get(std::string_view key, ReadMode mode, std::string* value) const override;

 private:
  std::unique_ptr<Cursor> CreateCursor(const KeyRange& range, ScanDirection direction,
                                       ReadMode mode, bool is_speculative) const override;
  rocksdb::ReadOptions MakeReadOptions(ReadMode mode) const;

  rocksdb::DB* database_;
  const rocksdb::Snapshot* snapshot_;
};

}  // namespace twinleaf::storage

#endif  // TWINLEAF_STORAGE_ROCKSDB_ROCKSDB_READER_H_
