#include "storage/rocksdb_import.h"

#include <absl/functional/function_ref.h>
#include <rocksdb/db.h>
#include <rocksdb/statistics.h>
#include <rocksdb/table.h>

#include <atomic>
#include <future>
#include <memory>
#include <vector>

#include "base/errors.h"
#include "storage/store_key.h"

namespace twinleaf::storage {
namespace {

constexpr size_t kThreadCount = 8;
constexpr size_t kBlockCacheSize = 16 << 20;

struct BlockCounts {
  uint64_t miss_count = 0;
  uint64_t checksum_count = 0;
  uint64_t insertion_count = 0;
};

thread_local BlockCounts thread_counts;

// RocksDB 7.7 to 8.5 discards the error when an iterator enters the next file of a level and cannot
// load its first block. The iterator then skips the rest of that level with an OK status. So a
// failed load is detected from the thread's block cache events: a miss that no insertion follows.
class BlockStatistics final : public rocksdb::Statistics {
 public:
  BlockStatistics() { set_stats_level(rocksdb::kExceptHistogramOrTimers); }

  void recordTick(uint32_t ticker, uint64_t count) override {
    if (ticker == rocksdb::BLOCK_CACHE_MISS) thread_counts.miss_count += count;
    if (ticker == rocksdb::BLOCK_CHECKSUM_COMPUTE_COUNT) thread_counts.checksum_count += count;
    if (ticker == rocksdb::BLOCK_CACHE_ADD) thread_counts.insertion_count += count;
  }

  uint64_t getTickerCount(uint32_t) const override { return 0; }
  uint64_t getAndResetTickerCount(uint32_t) override { return 0; }
  void setTickerCount(uint32_t, uint64_t) override {}
  void histogramData(uint32_t, rocksdb::HistogramData*) const override {}
  void recordInHistogram(uint32_t, uint64_t) override {}
};

Status ConvertStatus(const rocksdb::Status& status) {
  if (status.ok()) return OkStatus();
  return MakeError(status.IsCorruption() ? errors::kCorruption : errors::kIo,
                   "cannot convert the row store of an earlier release: {}", status.ToString());
}

// Calls `move`, which moves `iterator`. Returns whether that is then at a row.
StatusOr<bool> MoveIterator(const rocksdb::Iterator& iterator, absl::FunctionRef<void()> move) {
  thread_counts = {};
  move();
  if (!iterator.Valid()) TL_RETURN_IF_ERROR(ConvertStatus(iterator.status()));
  if (thread_counts.miss_count <= thread_counts.insertion_count) return iterator.Valid();
  return ConvertStatus(thread_counts.checksum_count > thread_counts.insertion_count
                           ? rocksdb::Status::Corruption("a block of a table file is damaged")
                           : rocksdb::Status::IOError("cannot read a block of a table file"));
}

StatusOr<std::vector<PartitionId>> ListPartitions(rocksdb::DB& database) {
  const std::unique_ptr<rocksdb::Iterator> iterator(database.NewIterator({}));
  std::vector<PartitionId> partitions;
  for (std::string target;; target = EncodeStoreRangeEnd(partitions.back(), "")) {
    TL_ASSIGN_OR_RETURN(const bool has_row,
                        MoveIterator(*iterator, [&] { iterator->Seek(target); }));
    if (!has_row) return partitions;
    partitions.push_back(GetKeyPartition(iterator->key().ToStringView()));
  }
}

Status CopyPartition(rocksdb::DB& database, PartitionId partition, TableRunWriter& writer) {
  const std::string prefix = EncodeStoreKey(partition, "");
  const std::unique_ptr<rocksdb::Iterator> iterator(database.NewIterator({}));
  TL_ASSIGN_OR_RETURN(bool has_row, MoveIterator(*iterator, [&] { iterator->Seek(prefix); }));
  while (has_row && iterator->key().starts_with(prefix)) {
    TL_RETURN_IF_ERROR(
        writer.AddEntry({iterator->key().ToStringView(), iterator->value().ToStringView()}));
    TL_ASSIGN_OR_RETURN(has_row, MoveIterator(*iterator, [&] { iterator->Next(); }));
  }
  return writer.FinishTable();
}

}  // namespace

StatusOr<TableRun> ImportRocksDb(TableDirectory& directory) {
  rocksdb::BlockBasedTableOptions table_options;
  table_options.block_cache = rocksdb::NewLRUCache(kBlockCacheSize, /*num_shard_bits=*/2);
  table_options.cache_index_and_filter_blocks = true;
  rocksdb::Options options;
  options.table_factory.reset(rocksdb::NewBlockBasedTableFactory(table_options));
  options.statistics = std::make_shared<BlockStatistics>();
  rocksdb::DB* opened = nullptr;
  TL_RETURN_IF_ERROR(
      ConvertStatus(rocksdb::DB::OpenForReadOnly(options, directory.path(), &opened)));
  const std::unique_ptr<rocksdb::DB> database(opened);
  TL_ASSIGN_OR_RETURN(const std::vector<PartitionId> partitions, ListPartitions(*database));

  std::atomic<size_t> next_index = 0;
  const auto copy_partitions = [&]() -> StatusOr<TableRun> {
    TableRunWriter writer(&directory, {.filter_bits_per_key = kLastFilterBitsPerKey});
    for (size_t index = next_index++; index < partitions.size(); index = next_index++) {
      TL_RETURN_IF_ERROR(CopyPartition(*database, partitions[index], writer));
    }
    return writer.FinishRun();
  };
  std::vector<std::future<StatusOr<TableRun>>> results(kThreadCount);
  for (auto& result : results) result = std::async(std::launch::async, copy_partitions);
  TableRun run;
  for (auto& result : results) {
    TL_ASSIGN_OR_RETURN(const TableRun part, result.get());
    for (const TableSlice& slice : part.slices()) run.AddSlice(slice);
  }
  return run;
}

}  // namespace twinleaf::storage
