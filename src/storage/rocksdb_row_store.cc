#include "storage/rocksdb_row_store.h"

#include <rocksdb/cache.h>
#include <rocksdb/db.h>
#include <rocksdb/filter_policy.h>
#include <rocksdb/table.h>
#include <rocksdb/utilities/table_properties_collectors.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <array>
#include <bit>
#include <cstdarg>
#include <cstdio>
#include <set>
#include <utility>
#include <vector>

#include "base/errors.h"
#include "storage/block_load_monitor.h"
#include "storage/checkpointing_row_store.h"
#include "storage/compaction_monitor.h"
#include "storage/rocksdb_ingester.h"
#include "storage/rocksdb_loader.h"
#include "storage/rocksdb_reader.h"
#include "storage/row_cache.h"
#include "storage/space_reclaimer.h"
#include "storage/tree_memtable.h"

namespace twinleaf::storage {
namespace {

// Writes RocksDB's errors to the node's log, and its warnings at the debug level. The file logger
// of RocksDB 7.8 fails an assertion when it writes again after an error, as on a full disk.
class NodeLogger final : public rocksdb::Logger {
 public:
  NodeLogger() : Logger(rocksdb::WARN_LEVEL) {}

  void Logv(const char* /*format*/, va_list /*arguments*/) override {}

  [[gnu::format(printf, 3, 0)]] void Logv(rocksdb::InfoLogLevel level, const char* format,
                                          va_list arguments) override {
    if (level < rocksdb::WARN_LEVEL || level == rocksdb::HEADER_LEVEL) return;
    std::array<char, 1024> text{};
    if (std::vsnprintf(text.data(), text.size(), format, arguments) < 0) return;
    spdlog::log(level == rocksdb::WARN_LEVEL ? spdlog::level::debug : spdlog::level::err,
                "RocksDB: {}", text.data());
  }
};

constexpr uint32_t kFormatVersion = 1;
constexpr size_t kMebibyte = size_t{1} << 20;
// The program, its threads and its buffers, which do not shrink with the memory limit.
constexpr size_t kFixedMemorySize = 64 * kMebibyte;
constexpr size_t kMinBlockCacheShardSize = 16 * kMebibyte;
constexpr size_t kMaxStagedSize = 8 << 10;
// Beyond these, IsWriteStalled() is true. RocksDB's own limits are far higher, because its write
// stalls would block the event loop.
constexpr uint64_t kMaxImmutableMemtableCount = 2;
constexpr uint64_t kMaxLevel0Depth = 36;
// A file is compacted at once if half of this many adjacent entries are deletions.
constexpr size_t kDeletionWindowSize = 8192;
constexpr Duration kStallCheckPeriod = std::chrono::milliseconds(20);

size_t GetWriteBufferSize(size_t memory_limit) {
  return std::clamp(memory_limit / 16, kMebibyte, 64 * kMebibyte);
}

size_t GetWriteBufferSizeSum(size_t memory_limit) {
  return (kMaxImmutableMemtableCount + 2) * GetWriteBufferSize(memory_limit);
}

// The write buffers may take a quarter of `memory_limit`, and the caches get what they leave of it.
RowCache::Capacities GetCacheCapacities(size_t memory_limit) {
  const size_t spare_size =
      memory_limit / 4 - std::min(memory_limit / 4, GetWriteBufferSizeSum(memory_limit));
  return {.pages = memory_limit / 9 + spare_size * 5 / 6,
          .points = memory_limit / 18 + spare_size / 6};
}

// A filter or an index is one block of up to a few MiB. With RocksDB's default of 64 shards, a few
// of them overflow a shard of a small cache, and most uncached reads then load one again.
std::shared_ptr<rocksdb::Cache> CreateBlockCache(size_t capacity) {
  const size_t shard_count = std::clamp(capacity / kMinBlockCacheShardSize, size_t{1}, size_t{64});
  rocksdb::LRUCacheOptions options;
  options.capacity = capacity;
  options.num_shard_bits = std::countr_zero(std::bit_floor(shard_count));
  options.high_pri_pool_ratio = 0.9;
  return rocksdb::NewLRUCache(options);
}

// Returns the part of a leaf's `memory_limit` that its stores size themselves by.
size_t SubtractFixedMemory(size_t memory_limit) {
  return memory_limit / 8 * 7 - std::min(kFixedMemorySize / 3 * 4, memory_limit / 4);
}

rocksdb::Options MakeOptions(size_t memory_limit, const std::shared_ptr<rocksdb::Cache>& cache,
                             io::WorkerPool* workers) {
  rocksdb::BlockBasedTableOptions table;
  table.block_cache = cache;
  table.checksum = rocksdb::kXXH3;
  table.filter_policy.reset(rocksdb::NewBloomFilterPolicy(10));
  // Index and filter blocks count against the cache, so memory does not grow with the data.
  table.cache_index_and_filter_blocks = true;
  table.pin_l0_filter_and_index_blocks_in_cache = true;
  table.prepopulate_block_cache =
      rocksdb::BlockBasedTableOptions::PrepopulateBlockCache::kFlushOnly;

  rocksdb::Options options;
  options.create_if_missing = true;
  options.statistics = CreateBlockLoadMonitor();
  // A cache-only Get() reports an empty value, not a miss, for a file that is not open.
  options.max_open_files = -1;
  options.table_factory.reset(rocksdb::NewBlockBasedTableFactory(table));
  options.compression = rocksdb::kLZ4Compression;
  // Any list disables the trivial move of single level-0 files, which in RocksDB 7.8 can overlap a
  // running compaction and abort the process.
  options.compression_per_level = {rocksdb::kLZ4Compression};
  options.table_properties_collector_factories = {
      rocksdb::NewCompactOnDeletionCollectorFactory(kDeletionWindowSize, kDeletionWindowSize / 2)};
  options.level_compaction_dynamic_level_bytes = true;
  options.write_buffer_size = GetWriteBufferSize(memory_limit);
  options.max_write_buffer_number = 64;
  options.level0_slowdown_writes_trigger = 1000;
  options.level0_stop_writes_trigger = 1000;
  options.soft_pending_compaction_bytes_limit = 0;
  options.hard_pending_compaction_bytes_limit = 0;
  options.memtable_whole_key_filtering = true;
  options.memtable_prefix_bloom_size_ratio = 0.02;
  options.memtable_factory =
      CreateTreeMemtableFactory(GetWriteBufferSizeSum(memory_limit), workers);
  options.allow_concurrent_memtable_write = false;
  options.sst_partitioner_factory = CreateLoadPartitionerFactory();
  options.max_background_jobs = 4;
  options.bytes_per_sync = kMebibyte;
  options.avoid_unnecessary_blocking_io = true;
  options.avoid_flush_during_shutdown = true;
  options.skip_stats_update_on_db_open = true;
  options.allow_fallocate = false;
  options.stats_dump_period_sec = 0;
  options.stats_persist_period_sec = 0;
  options.info_log = std::make_shared<NodeLogger>();
  return options;
}

class RocksDbRowStore final : public CheckpointingRowStore {
 public:
  RocksDbRowStore(std::unique_ptr<rocksdb::DB> database,
                  const CompactionMonitor* compaction_monitor, std::string load_directory,
                  const io::Environment& environment, RowCache::Capacities cache_capacities)
      : database_(std::move(database)),
        compaction_monitor_(*compaction_monitor),
        load_directory_(std::move(load_directory)),
        environment_(environment),
        reader_(
            database_.get(), [this] { return WriteStagedMutations(); }, environment,
            cache_capacities),
        ingester_(database_.get(), load_directory_ + "/run-", cache_capacities.pages / 16,
                  environment.loop),
        reclaimer_(database_.get()) {
    write_options_.disableWAL = true;
  }

  // Visits the first key of each partition, which is its state.
  Status RestoreStates() {
    const std::unique_ptr<rocksdb::Iterator> iterator(database_->NewIterator({}));
    for (std::string target;;) {
      TL_RETURN_IF_ERROR(ConvertStatus(
          MoveIterator(*iterator, /*is_cache_only=*/false, [&] { iterator->Seek(target); })));
      if (!iterator->Valid()) return OkStatus();
      ByteReader key(iterator->key().ToStringView());
      const auto partition = key.ReadBigEndian<PartitionId>();
      if (key.remaining() != kStateKey) {
        return MakeError(errors::kCorruption, "partition {} has rows but no checkpoint", partition);
      }
      TL_RETURN_IF_ERROR(RestoreState(partition, iterator->value().ToStringView()));
      target = EncodeRocksDbRangeEnd(partition, "");
    }
  }

  StatusOr<bool> Get(PartitionId partition, std::string_view key, ReadMode mode,
                     std::string* value) override {
    return reader_.Get(partition, key, mode, value);
  }

  std::unique_ptr<Cursor> Scan(PartitionId partition, const KeyRange& range,
                               ScanDirection direction, ReadMode mode) override {
    return reader_.Scan(partition, range, direction, mode);
  }

  std::shared_ptr<RowReader> CreateSnapshot() override { return reader_.CreateSnapshot(); }

  uint64_t EstimateSize(PartitionId partition, std::string_view first_key) const override {
    return EstimateRangeSize(
        *database_, {EncodeRocksDbKey(partition, first_key), EncodeRocksDbRangeEnd(partition, "")});
  }

  StatusOr<std::unique_ptr<PartitionLoader>> CreateLoader(PartitionId partition) override {
    // An abandoned loader may have finished, so its rows are deleted like those of a partition.
    if (!uninstalled_partitions_.insert(partition).second) {
      CheckpointingRowStore::InstallPartition(partition, {}, {});
    }
    TL_RETURN_IF_ERROR(DropPartition(partition));
    return CreateRocksDbLoader(database_.get(), partition,
                               fmt::format("{}/{}-", load_directory_, ++loader_count_));
  }

  void InstallPartition(PartitionId partition, Metadata metadata, LogPosition position) override {
    uninstalled_partitions_.erase(partition);
    reader_.InvalidatePartition(partition);
    CheckpointingRowStore::InstallPartition(partition, std::move(metadata), position);
  }

  bool IsWriteStalled() const override {
    return CountImmutableMemtables() > kMaxImmutableMemtableCount ||
           compaction_monitor_.GetLevel0Depth() > kMaxLevel0Depth;
  }

  bool IsWriteBacklogged() const override {
    return CountImmutableMemtables() > kMaxImmutableMemtableCount / 2 ||
           compaction_monitor_.GetLevel0Depth() > kMaxLevel0Depth / 2;
  }

  Status GetBackgroundError() const override { return compaction_monitor_.GetCompactionError(); }

 private:
  uint64_t CountImmutableMemtables() const {
    const MonotonicTime now = environment_.clock->GetMonotonicTime();
    if (now >= next_stall_check_time_) {
      next_stall_check_time_ = now + kStallCheckPeriod;
      database_->GetIntProperty(rocksdb::DB::Properties::kNumImmutableMemTable, &immutable_count_);
    }
    return immutable_count_;
  }

  void StageMutation(PartitionId partition, const Mutation& mutation) override {
    const std::string key = EncodeRocksDbKey(partition, mutation.key);
    reader_.HandleMutation(partition, mutation, key);
    switch (mutation.kind) {
      case Mutation::Kind::kPut:
        staged_status_.Update(ConvertStatus(staged_batch_.Put(key, mutation.value)));
        break;
      case Mutation::Kind::kDelete:
        staged_status_.Update(ConvertStatus(staged_batch_.Delete(key)));
        break;
      case Mutation::Kind::kAppend:
      case Mutation::Kind::kMoveToRow:
        break;  // Only for metadata.
      case Mutation::Kind::kIngest:
        reader_.InvalidatePartition(partition);
        [[fallthrough]];
      case Mutation::Kind::kDeleteRange:
        ingester_.CancelLoads(partition, {std::string(mutation.key), std::string(mutation.value)});
        if (const std::string end = EncodeRocksDbRangeEnd(partition, mutation.value); key < end) {
          staged_status_.Update(ConvertStatus(staged_batch_.DeleteRange(key, end)));
          staged_range_deletions_.push_back({key, end});
        }
        break;
    }
  }

  void RunLoadStage(PartitionId partition, access::LoadId load_id, access::LoadStage stage,
                    bool needs_marker, StatusCallback callback) override {
    // The next write returns an error of this one.
    WriteStagedMutations().IgnoreError();
    ingester_.AdvanceLoad(partition, load_id, stage, needs_marker, std::move(callback));
  }

  bool IsIngested(PartitionId partition, access::LoadId load_id) const override {
    return ingester_.IsIngested(partition, load_id);
  }

  Status WriteStagedMutations() override {
    TL_RETURN_IF_ERROR(staged_status_);
    if (staged_batch_.Count() == 0) return OkStatus();
    staged_status_ = ConvertStatus(database_->Write(write_options_, &staged_batch_));
    // Clear() keeps the buffer.
    if (staged_batch_.GetDataSize() > kMebibyte) staged_batch_ = rocksdb::WriteBatch();
    staged_batch_.Clear();
    for (KeyRange& range : staged_range_deletions_) reclaimer_.ReclaimRange(std::move(range));
    staged_range_deletions_.clear();
    return staged_status_;
  }

  // A call of RocksDB costs more than a row, and the cache answers most reads without it.
  Status FinishRecord() override {
    return staged_batch_.GetDataSize() < kMaxStagedSize ? staged_status_ : WriteStagedMutations();
  }

  // Caches the empty key range, so that the pages hold the rows to come until they are evicted.
  void HandleNewPartition(PartitionId partition) override {
    reader_.Scan(partition, {}, ScanDirection::kForward, ReadMode::kCacheOnly)->Next();
  }

  void Flush(StatusCallback callback) override {
    environment_.workers->Submit(
        [this, status = WriteStagedMutations(), callback = std::move(callback)]() mutable {
          rocksdb::FlushOptions options;
          options.allow_write_stall = true;
          if (status.ok()) status = ConvertStatus(database_->Flush(options));
          environment_.loop->Post(
              [status, callback = std::move(callback)]() mutable { callback(status); });
        });
  }

  const std::unique_ptr<rocksdb::DB> database_;
  const CompactionMonitor& compaction_monitor_;  // The database owns it.
  const std::string load_directory_;
  const io::Environment environment_;
  RowCache reader_;
  RocksDbIngester ingester_;
  SpaceReclaimer reclaimer_;
  rocksdb::WriteOptions write_options_;
  rocksdb::WriteBatch staged_batch_;
  std::vector<KeyRange> staged_range_deletions_;
  Status staged_status_;  // The first error of a write, which all later calls return.
  uint64_t loader_count_ = 0;
  std::set<PartitionId> uninstalled_partitions_;  // A loader has been created for each.
  mutable MonotonicTime next_stall_check_time_;
  mutable uint64_t immutable_count_ = 0;
};

// Creates the directories, removes the files of interrupted loads and checks the format version.
Status PrepareDirectory(io::Disk& disk, const std::string& directory,
                        const std::string& load_directory) {
  TL_RETURN_IF_ERROR(disk.CreateDirectories(load_directory));
  TL_ASSIGN_OR_RETURN(const auto names, disk.ListDirectory(load_directory));
  for (const std::string& name : names) {
    TL_RETURN_IF_ERROR(disk.RemoveFile(fmt::format("{}/{}", load_directory, name)));
  }
  const std::string path = directory + "/format";
  Status status = io::ReadCheckedFile(disk, path, kFormatVersion).status();
  if (!HasErrorCode(status, errors::kFileNotFound)) return status;
  return io::WriteCheckedFile(disk, path, kFormatVersion, "");
}

}  // namespace

RocksDbStoreFactory::RocksDbStoreFactory(size_t memory_limit, size_t shard_count)
    : shard_memory_limit_(SubtractFixedMemory(memory_limit) / shard_count),
      block_cache_(CreateBlockCache(SubtractFixedMemory(memory_limit) / 3)) {}

StatusOr<std::unique_ptr<RowStore>> RocksDbStoreFactory::OpenStore(
    const std::string& directory, const io::Environment& environment) const {
  const std::string load_directory = directory + "/load";
  TL_RETURN_IF_ERROR(PrepareDirectory(*environment.disk, directory, load_directory));
  rocksdb::DB* database = nullptr;
  rocksdb::Options options = MakeOptions(shard_memory_limit_, block_cache_, environment.workers);
  const auto compaction_monitor = std::make_shared<CompactionMonitor>();
  options.listeners = {compaction_monitor};
  TL_RETURN_IF_ERROR(ConvertStatus(rocksdb::DB::Open(options, directory, &database)));
  auto store = std::make_unique<RocksDbRowStore>(
      std::unique_ptr<rocksdb::DB>(database), compaction_monitor.get(), load_directory, environment,
      GetCacheCapacities(shard_memory_limit_));
  TL_RETURN_IF_ERROR(store->RestoreStates());
  return store;
}

}  // namespace twinleaf::storage
