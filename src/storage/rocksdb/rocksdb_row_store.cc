#include "storage/rocksdb/rocksdb_row_store.h"

#include <rocksdb/db.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <array>
#include <set>
#include <utility>
#include <vector>

#include "base/cluster_version.h"
#include "base/errors.h"
#include "base/node_memory.h"
#include "io/fiber.h"
#include "io/linux/async_file_reader.h"
#include "io/linux/file_descriptor.h"
#include "storage/checkpointing_row_store.h"
#include "storage/disk_reserve.h"
#include "storage/rocksdb/block_load_monitor.h"
#include "storage/rocksdb/compaction_monitor.h"
#include "storage/rocksdb/rocksdb_ingester.h"
#include "storage/rocksdb/rocksdb_loader.h"
#include "storage/rocksdb/rocksdb_options.h"
#include "storage/rocksdb/rocksdb_reader.h"
#include "storage/rocksdb/space_reclaimer.h"
#include "storage/rocksdb/table_files.h"
#include "storage/rocksdb/uncached_snapshot.h"
#include "storage/row_cache/row_cache.h"
#include "storage/store_salvage.h"

namespace twinleaf::storage {
namespace {

constexpr uint32_t kFormatVersion = GetConstantFormatVersion<StoredFormat::kRowStore>();
constexpr size_t kMebibyte = size_t{1} << 20;
constexpr size_t kMaxStagedSize = 8 << 10;
constexpr Duration kStallCheckPeriod = std::chrono::milliseconds(20);

class RocksDbRowStore final : public CheckpointingRowStore {
 public:
  RocksDbRowStore(std::shared_ptr<rocksdb::Env> file_environment,
                  std::unique_ptr<rocksdb::DB> database, CompactionMonitor* compaction_monitor,
                  std::string load_directory, const io::Environment& environment,
                  const StoreSizes& sizes)
      : sizes_(sizes),
        file_environment_(std::move(file_environment)),
        database_(std::move(database)),
        compaction_monitor_(*compaction_monitor),
        load_directory_(std::move(load_directory)),
        environment_(environment),
        reader_(
            std::make_unique<RocksDbReader>(database_.get(), nullptr),
            [this] {
              return std::make_unique<RocksDbReader>(database_.get(), database_->GetSnapshot());
            },
            [this] { return WriteStagedMutations(); }, environment, sizes.row_cache_size),
        ingester_(database_.get(), load_directory_ + "/run-", environment.loop),
        reclaimer_(database_.get()) {
    write_options_.disableWAL = true;
  }

  // Visits the first key of each partition, which is its state.
  Status RestoreStates() {
    rocksdb::ReadOptions options;
    options.total_order_seek = true;
    const std::unique_ptr<rocksdb::Iterator> iterator(database_->NewIterator(options));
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
      target = EncodeStoreRangeEnd(partition, "");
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

  std::shared_ptr<RowReader> CreateUncachedSnapshot() override {
    // The reads of an ordinary snapshot return the error of the write.
    return WriteStagedMutations().ok() ? CreateUncachedRocksDbSnapshot(database_.get())
                                       : CreateSnapshot();
  }

  std::optional<MissingBlock> RunNonBlockingRead(absl::FunctionRef<void()> read) override {
    return ReadWithoutWaiting(read);
  }

  bool WaitForBlock(const MissingBlock& block) override {
    if (!prefetcher_) prefetcher_ = io::AsyncFileReader::Create(environment_.loop);
    const auto event = std::make_shared<io::FiberEvent>();
    // Nothing reads it, so all reads share it.
    static std::array<char, 256 << 10> buffer;
    if (*prefetcher_ == nullptr || block.size > buffer.size() ||
        !(*prefetcher_)
             ->StartRead(block.file->get(), block.offset, {buffer.data(), block.size},
                         [event, file = block.file](size_t /*size*/) { event->Notify(); })) {
      return false;
    }
    event->Wait();
    return true;
  }

  uint64_t EstimateSize(PartitionId partition, std::string_view first_key) const override {
    return EstimateRangeSize(
        *database_, {EncodeStoreKey(partition, first_key), EncodeStoreRangeEnd(partition, "")});
  }

  std::unique_ptr<PartitionLoader> CreateLoader(PartitionId partition) override {
    return CreateRocksDbLoader(database_.get(), &reclaimer_, environment_.disk, partition,
                               fmt::format("{}/{}-", load_directory_, ++loader_count_));
  }

  void InstallPartition(PartitionId partition, Metadata metadata, LogPosition position) override {
    reader_.InvalidatePartition(partition);
    CheckpointingRowStore::InstallPartition(partition, std::move(metadata), position);
  }

  bool IsWriteStalled() const override {
    return CountImmutableMemtables() > kMaxImmutableMemtableCount ||
           compaction_monitor_.GetLevel0Depth() > kMaxLevel0Depth;
  }

  bool IsWriteBacklogged() const override {
    // No wait shrinks level 0 while compactions fail.
    return CountImmutableMemtables() > kMaxImmutableMemtableCount / 2 ||
           (compaction_monitor_.GetLevel0Depth() > kMaxLevel0Depth / 2 &&
            GetBackgroundError().ok());
  }

  Status GetBackgroundError() const override {
    return compaction_monitor_.GetCompactionError(environment_.clock->GetMonotonicTime(),
                                                  [this] { return GetFreeDiskSize(); });
  }

  uint64_t GetStoredSize() const override {
    uint64_t size = 0;
    database_->GetIntProperty(rocksdb::DB::Properties::kLiveSstFilesSize, &size);
    return size;
  }

  uint64_t GetFreeDiskSize() const override {
    uint64_t size = 0;
    return file_environment_->GetFreeSpace(load_directory_, &size).ok() ? size : 0;
  }

  bool IsDiskNearlyFull() const override {
    return space_checker_.IsNearlyFull(environment_.clock->GetMonotonicTime(), [this] {
      uint64_t size = 0;
      return file_environment_->GetFreeSpace(load_directory_, &size).ok() ? size : UINT64_MAX;
    });
  }

  bool IsDiskReserveLow() const override {
    return reserve_checker_.IsNearlyFull(
        environment_.clock->GetMonotonicTime(), [this]() -> StatusOr<uint64_t> {
          uint64_t size = 0;
          TL_RETURN_IF_ERROR(
              ConvertStatus(GetTableFileEnvironment()->GetFreeSpace(load_directory_, &size)));
          return SubtractHalfReserve(size, sizes_.reserved_disk_size);
        });
  }

  FlushSpace GetFlushSpace() const override {
    FlushSpace space;
    database_->GetIntProperty(rocksdb::DB::Properties::kCurSizeAllMemTables, &space.unflushed_size);
    if (uint64_t size = 0; GetTableFileEnvironment()->GetFreeSpace(load_directory_, &size).ok())
      space.free_size = size / sizes_.store_count;
    return space;
  }

  const ClaimedDiskSize& GetClaimedDiskSize() const override { return sizes_.claimed_disk_size; }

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
    const std::string key = EncodeStoreKey(partition, mutation.key);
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
        if (const std::string end = EncodeStoreRangeEnd(partition, mutation.value); key < end) {
          staged_status_.Update(ConvertStatus(staged_batch_.DeleteRange(key, end)));
          staged_range_deletions_.push_back({key, end});
        }
        break;
    }
  }

  void RunLoadStage(PartitionId partition, access::LoadId load_id, access::LoadStage stage,
                    bool needs_marker, LoadCallback callback) override {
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
    // Releases make the node purge its allocator, and a replica has no statements that cause any.
    MemoryReservation batch_memory;
    batch_memory.ForceResize(staged_batch_.GetDataSize());
    // Clear() keeps the buffer.
    if (staged_batch_.GetDataSize() > kMebibyte) staged_batch_ = rocksdb::WriteBatch();
    staged_batch_.Clear();
    for (KeyRange& range : staged_range_deletions_) reclaimer_.ReclaimRange(std::move(range));
    staged_range_deletions_.clear();
    return staged_status_;
  }

  // A call of RocksDB costs more than a row, and the cache answers most reads without it. A
  // range deletion frees space only once it is written.
  Status FinishRecord() override {
    return staged_batch_.GetDataSize() < kMaxStagedSize && staged_range_deletions_.empty()
               ? staged_status_
               : WriteStagedMutations();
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

  const StoreSizes sizes_;
  const std::shared_ptr<rocksdb::Env> file_environment_;
  const std::unique_ptr<rocksdb::DB> database_;
  CompactionMonitor& compaction_monitor_;  // The database owns it.
  const std::string load_directory_;
  const io::Environment environment_;
  RowCache reader_;
  RocksDbIngester ingester_;
  SpaceReclaimer reclaimer_;
  std::optional<std::unique_ptr<io::AsyncFileReader>> prefetcher_;  // Created on first use.
  rocksdb::WriteOptions write_options_;
  rocksdb::WriteBatch staged_batch_;
  std::vector<KeyRange> staged_range_deletions_;
  Status staged_status_;  // The first error of a write, which all later calls return.
  uint64_t loader_count_ = 0;
  mutable MonotonicTime next_stall_check_time_;
  mutable FreeSpaceChecker space_checker_;
  mutable FreeSpaceChecker reserve_checker_;
  mutable uint64_t immutable_count_ = 0;
};

// Creates the directories and checks the format version.
Status PrepareDirectory(io::Disk& disk, const std::string& directory,
                        const std::string& load_directory) {
  TL_RETURN_IF_ERROR(disk.CreateDirectories(load_directory));
  const std::string path = directory + "/format";
  Status status = io::ReadCheckedFile(disk, path, kFormatVersion).status();
  if (!HasErrorCode(status, errors::kFileNotFound)) return status;
  return io::WriteCheckedFile(disk, path, kFormatVersion, "");
}

StatusOr<std::unique_ptr<rocksdb::DB>> OpenDatabase(const rocksdb::Options& options,
                                                    const std::string& directory) {
  // RocksDB would create an empty database, and delete the table files as obsolete.
  std::vector<std::string> names;
  TL_RETURN_IF_ERROR(ConvertStatus(options.env->GetChildren(directory, &names)));
  if (std::ranges::count(names, "CURRENT") == 0 &&
      std::ranges::any_of(names, [](const std::string& name) { return name.ends_with(".sst"); })) {
    return MakeError(errors::kCorruption, "{} has table files but no file CURRENT", directory);
  }
  rocksdb::DB* database = nullptr;
  TL_RETURN_IF_ERROR(ConvertStatus(rocksdb::DB::Open(options, directory, &database)));
  return std::unique_ptr<rocksdb::DB>(database);
}

// While a snapshot with sequence number 0 exists, a compaction of RocksDB 7.8 drops all keys with
// that number, which ingested files get. So no snapshot may precede the first write.
Status RaiseSequenceNumberAboveZero(rocksdb::DB& database) {
  if (database.GetLatestSequenceNumber() > 0) return OkStatus();
  rocksdb::WriteOptions options;
  options.disableWAL = true;
  return ConvertStatus(database.Delete(options, EncodeStoreKey(0, /*key=*/"")));
}

}  // namespace

RocksDbStoreFactory::RocksDbStoreFactory(size_t memory_limit, size_t shard_count)
    : sizes_(memory_limit, shard_count, kMaxWriteBufferCount),
      block_cache_(CreateBlockCache(sizes_.block_cache_size)),
      file_environment_(CreateEnvironmentWithReserve(
          GetTableFileEnvironment(), sizes_.reserved_disk_size, sizes_.claimed_disk_size)) {}

StatusOr<std::unique_ptr<RowStore>> RocksDbStoreFactory::OpenIntactStore(
    const std::string& directory, const io::Environment& environment) const {
  const std::string load_directory = directory + "/load";
  TL_RETURN_IF_ERROR(PrepareDirectory(*environment.disk, directory, load_directory));
  rocksdb::Options options = MakeRocksDbOptions(sizes_.write_buffer_size, block_cache_,
                                                file_environment_.get(), environment.workers);
  const auto compaction_monitor = std::make_shared<CompactionMonitor>(sizes_.reserved_disk_size);
  options.listeners = {compaction_monitor};
  TL_ASSIGN_OR_RETURN(std::unique_ptr<rocksdb::DB> database, OpenDatabase(options, directory));
  TL_RETURN_IF_ERROR(RaiseSequenceNumberAboveZero(*database));
  TL_RETURN_IF_ERROR(RecoverLoadDirectory(*database, *environment.disk, load_directory));
  auto store = std::make_unique<RocksDbRowStore>(file_environment_, std::move(database),
                                                 compaction_monitor.get(), load_directory,
                                                 environment, sizes_);
  TL_RETURN_IF_ERROR(store->RestoreStates());
  return store;
}

Status RocksDbStoreFactory::SalvageStore(const std::string& directory, RowStore& target,
                                         const io::Environment& environment) const {
  rocksdb::Options options = MakeRocksDbOptions(sizes_.write_buffer_size, block_cache_,
                                                file_environment_.get(), environment.workers);
  options.disable_auto_compactions = true;
  TL_ASSIGN_OR_RETURN(const auto source, OpenDatabase(options, directory));
  std::vector<rocksdb::LiveFileMetaData> files;
  source->GetLiveFilesMetaData(&files);
  std::set<PartitionId> partitions;
  for (const rocksdb::LiveFileMetaData& file : files) {
    while (partitions.size() <= GetKeyPartition(file.largestkey))
      partitions.insert(partitions.size());
  }
  return CopyIntactPartitions(RocksDbReader(source.get(), nullptr), partitions, target);
}

uint64_t RocksDbStoreFactory::GetReadErrorCount() const { return GetDiskReadErrorCount(); }

}  // namespace twinleaf::storage
