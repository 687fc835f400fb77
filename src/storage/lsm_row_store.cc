#include "storage/lsm_row_store.h"

#include <algorithm>
#include <set>
#include <utility>

#include "base/errors.h"
#include "base/node_memory.h"
#include "storage/checkpointing_row_store.h"
#include "storage/load_ingester.h"
#include "storage/lsm/lsm_tree.h"
#include "storage/lsm/non_blocking_reader.h"
#include "storage/row_cache.h"
#include "storage/store_directory.h"
#include "storage/table_loader.h"

namespace twinleaf::storage {
namespace {

constexpr size_t kMebibyte = size_t{1} << 20;
// The program, its threads and its buffers, which do not shrink with the memory limit.
constexpr size_t kFixedMemorySize = 64 * kMebibyte;
// For memory limits under 128 MiB, which the fixed memory and the statements can exceed anyway.
constexpr size_t kMinStoreMemorySize = 20 * kMebibyte;
// A schema change or a load reaches all partitions at about the same time. These delays let them
// share one flush.
constexpr Duration kRangeDeletionFlushDelay = std::chrono::seconds(1);
constexpr Duration kIngestionFlushDelayPerRun = std::chrono::milliseconds(3);

// Returns what the stores of a leaf may take together. The rest is for statements and messages.
size_t GetStoreMemorySize(size_t memory_limit) {
  const size_t share = memory_limit / 32 * 21;
  return std::max(share - std::min(share, kFixedMemorySize),
                  std::min(kMinStoreMemorySize, memory_limit / 32 * 15));
}

class LsmRowStore final : public CheckpointingRowStore {
 public:
  LsmRowStore(std::unique_ptr<LsmTree> tree, const io::Environment& environment,
              size_t cache_capacity)
      : tree_(std::move(tree)),
        environment_(environment),
        reader_(tree_.get(), environment, cache_capacity),
        ingester_(tree_.get(), environment.loop),
        file_reader_(environment.loop),
        flush_timer_(environment.loop) {}

  ~LsmRowStore() override { tree_->Stop(); }

  // The first key of each partition is its state.
  Status RestoreStates() {
    const TreeReader reader = tree_->GetLatestReader();
    for (const PartitionId partition : reader.ListStoredPartitions()) {
      const std::unique_ptr<Cursor> rows = reader.Scan(
          GetPartitionKeyRange(partition), ScanDirection::kForward, ReadMode::kBlocking);
      if (!rows->Next()) {
        TL_RETURN_IF_ERROR(rows->status());
      } else if (rows->key() == EncodeStoreKey(partition, kStateKey)) {
        TL_RETURN_IF_ERROR(RestoreState(partition, rows->value()));
      } else {
        return MakeError(errors::kCorruption, "partition {} has rows but no checkpoint", partition);
      }
    }
    return OkStatus();
  }

  StatusOr<bool> Get(PartitionId partition, std::string_view key, ReadMode mode,
                     std::string* value) override {
    return reader_.Get(partition, key, mode, value);
  }

  std::unique_ptr<Cursor> Scan(PartitionId partition, const KeyRange& range,
                               ScanDirection direction, ReadMode mode) override {
    return reader_.Scan(partition, range, direction, mode);
  }

  void PrefetchRows(std::span<const PartitionKey> keys, size_t row_count) override {
    reader_.PrefetchRows(keys, row_count);
  }

  TransferableCache& GetCache() override { return reader_; }

  std::shared_ptr<RowReader> CreateSnapshot() override { return reader_.CreateSnapshot(); }

  std::optional<MissingBlock> RunNonBlockingRead(absl::FunctionRef<void()> read) override {
    return file_reader_.RunAttempt(read);
  }

  bool WaitForBlock(const MissingBlock& block) override {
    NonBlockingReader::WaitForBlock(block);
    return true;
  }

  uint64_t EstimateSize(PartitionId partition, std::string_view first_key) const override {
    return tree_->EstimateSize(
        {EncodeStoreKey(partition, first_key), EncodeStoreRangeEnd(partition, "")});
  }

  StatusOr<std::unique_ptr<PartitionLoader>> CreateLoader(PartitionId partition) override {
    // An abandoned loader may have finished, so its rows are deleted like those of a partition.
    if (!uninstalled_partitions_.insert(partition).second) {
      CheckpointingRowStore::InstallPartition(partition, {}, {});
    }
    TL_RETURN_IF_ERROR(DropPartition(partition));
    return CreateTableLoader(tree_.get(), partition);
  }

  void InstallPartition(PartitionId partition, Metadata metadata, LogPosition position) override {
    uninstalled_partitions_.erase(partition);
    reader_.InvalidatePartition(partition);
    CheckpointingRowStore::InstallPartition(partition, std::move(metadata), position);
  }

  bool IsWriteStalled() const override { return tree_->IsWriteStalled(); }
  bool IsWriteBacklogged() const override { return tree_->IsWriteBacklogged(); }
  Status GetBackgroundError() const override { return tree_->compactor().GetError(); }

  std::optional<PartitionId> TakeDamagedPartition() override {
    return tree_->compactor().TakeDamagedPartition();
  }

 private:
  void StageMutation(PartitionId partition, const Mutation& mutation) override {
    key_.clear();
    ByteWriter(&key_).WriteBigEndian(partition);
    key_.append(mutation.key);
    reader_.HandleMutation(partition, mutation, key_);
    switch (mutation.kind) {
      case Mutation::Kind::kPut:
        tree_->PutRow(key_, mutation.value);
        break;
      case Mutation::Kind::kDelete:
        tree_->DeleteRow(key_);
        break;
      case Mutation::Kind::kAppend:
      case Mutation::Kind::kMoveToRow:
        break;  // Only for metadata.
      case Mutation::Kind::kIngest:
        reader_.InvalidatePartition(partition);
        [[fallthrough]];
      case Mutation::Kind::kDeleteRange:
        ingester_.CancelLoads(partition, {std::string(mutation.key), std::string(mutation.value)});
        if (std::string end = EncodeStoreRangeEnd(partition, mutation.value); key_ < end) {
          tree_->DeleteRange({key_, std::move(end)});
          ScheduleFlush(kRangeDeletionFlushDelay);
        }
        break;
    }
  }

  void StageLargeRow(PartitionId partition, std::string_view key, std::string&& value) override {
    const std::string store_key = EncodeStoreKey(partition, key);
    reader_.HandleMutation(partition, {Mutation::Kind::kPut, key, value}, store_key);
    tree_->PutLargeRow(store_key, std::move(value));
  }

  // Seals the tree's layer within `delay`.
  void ScheduleFlush(Duration delay) {
    const MonotonicTime time = environment_.clock->GetMonotonicTime() + delay;
    if (flush_timer_.is_pending() && flush_time_ <= time) return;
    flush_time_ = time;
    flush_timer_.Start(delay, [this] { tree_->SealLayer(); });
  }

  void RunLoadStage(PartitionId partition, access::LoadId load_id, access::LoadStage stage,
                    bool needs_marker, StatusCallback callback) override {
    ingester_.AdvanceLoad(partition, load_id, stage, needs_marker, std::move(callback));
    if (stage != access::LoadStage::kIngest) return;
    // The delay grows with level 0, so that small flushes for many partitions stall no writes.
    ScheduleFlush(kIngestionFlushDelayPerRun * (tree_->compactor().level0_run_count() + 1));
  }

  bool IsIngested(PartitionId partition, access::LoadId load_id) const override {
    return ingester_.IsIngested(partition, load_id);
  }

  Status WriteStagedMutations() override { return tree_->FinishWrites(); }

  // Caches the empty key range, so that the pages hold the rows to come until they are evicted.
  void HandleNewPartition(PartitionId partition) override {
    reader_.Scan(partition, {}, ScanDirection::kForward, ReadMode::kCacheOnly)->Next();
  }

  void Flush(StatusCallback callback) override {
    tree_->SealLayer();
    tree_->RunAfterFlush([this, callback = std::move(callback)](const Status& status) mutable {
      environment_.loop->Post(
          [status, callback = std::move(callback)]() mutable { callback(status); });
    });
  }

  const std::unique_ptr<LsmTree> tree_;
  const io::Environment environment_;
  RowCache reader_;
  LoadIngester ingester_;
  NonBlockingReader file_reader_;
  std::string key_;                               // Keeps its capacity between mutations.
  std::set<PartitionId> uninstalled_partitions_;  // A loader has been created for each.
  io::Timer flush_timer_;
  MonotonicTime flush_time_;
};

}  // namespace

LsmStoreFactory::LsmStoreFactory(size_t memory_limit, size_t shard_count) {
  const size_t total_size = GetStoreMemorySize(memory_limit);
  // Indexes and the filters above the last level take about a fiftieth of the files' size. Under a
  // large limit they get the share that the memtables no longer need.
  const size_t index_cache_size = total_size / (total_size < 2048 * kMebibyte ? 5 : 3);
  index_cache_ = std::make_shared<IndexCache>(index_cache_size);
  const size_t shard_size = (total_size - index_cache_size) / shard_count;
  memtable_size_ = std::clamp(shard_size / 10, kMebibyte, 64 * kMebibyte);
  row_cache_size_ = shard_size - std::min(shard_size, kReservedMemtableCount * memtable_size_);
}

StatusOr<std::unique_ptr<RowStore>> LsmStoreFactory::OpenStore(
    const std::string& directory, const io::Environment& environment) const {
  TL_RETURN_IF_ERROR(PrepareStoreDirectory(*environment.disk, directory));
  auto tree = std::make_unique<LsmTree>(directory, environment, memtable_size_, index_cache_);
  TL_RETURN_IF_ERROR(tree->Open());
  auto store = std::make_unique<LsmRowStore>(std::move(tree), environment, row_cache_size_);
  TL_RETURN_IF_ERROR(store->RestoreStates());
  return store;
}

}  // namespace twinleaf::storage
