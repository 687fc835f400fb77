#include "storage/lsm/lsm_row_store.h"

#include <algorithm>
#include <set>
#include <utility>
#include <vector>

#include "base/errors.h"
#include "storage/checkpointing_row_store.h"
#include "storage/lsm/load_ingester.h"
#include "storage/lsm/lsm_tree.h"
#include "storage/lsm/non_blocking_reader.h"
#include "storage/lsm/table_loader.h"
#include "storage/lsm/tree_exporter.h"
#include "storage/lsm/tree_salvage.h"
#include "storage/lsm/uncached_tree_snapshot.h"
#include "storage/row_cache/row_cache.h"

namespace twinleaf::storage {
namespace {

// A schema change or a load reaches all partitions at about the same time. These delays let them
// share one flush.
constexpr Duration kRangeDeletionFlushDelay = std::chrono::seconds(1);
constexpr Duration kIngestionFlushDelayPerRun = std::chrono::milliseconds(3);
constexpr Duration kLowReserveFlushDelay = std::chrono::seconds(2);

// Reads the latest rows of a tree, as its writer.
class LatestRowSource final : public RowSource {
 public:
  explicit LatestRowSource(LsmTree* tree) : tree_(*tree) {}

  StatusOr<bool> Get(std::string_view key, ReadMode mode, std::string* value) const override {
    return tree_.GetLatestReader().Get(key, mode, value);
  }

 private:
  std::unique_ptr<Cursor> CreateCursor(const KeyRange& range, ScanDirection direction,
                                       ReadMode mode, bool is_speculative) const override {
    return tree_.GetLatestReader().Scan(range, direction, mode, is_speculative);
  }

  LsmTree& tree_;
};

class LsmRowStore final : public CheckpointingRowStore {
 public:
  LsmRowStore(std::unique_ptr<LsmTree> tree, const io::Environment& environment,
              const StoreSizes& sizes)
      : tree_(std::move(tree)),
        store_count_(sizes.store_count),
        environment_(environment),
        reader_(
            std::make_unique<LatestRowSource>(tree_.get()),
            [this] { return std::make_unique<TreeReader>(tree_->CreateSnapshot()); },
            /*write_mutations=*/[] { return OkStatus(); }, environment, sizes.row_cache_size),
        ingester_(tree_.get(), environment.loop),
        file_reader_(environment.loop),
        flush_timer_(environment.loop),
        deletion_timer_(environment.loop) {}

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

  std::shared_ptr<RowReader> CreateSnapshot() override { return reader_.CreateSnapshot(); }

  std::shared_ptr<RowReader> CreateUncachedSnapshot() override {
    return CreateUncachedTreeSnapshot(tree_->CreateSnapshot());
  }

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

  // A segment has keys of one partition, so the estimate is exact.
  std::optional<uint64_t> GetPartitionSize(PartitionId partition) const override {
    return EstimateSize(partition, {});
  }

  uint32_t GetSegmentFormat() const override { return kLsmFormatVersion; }

  std::unique_ptr<SegmentExporter> CreateSegmentExporter(PartitionId partition) override {
    return CreateTreeExporter(tree_->CreateSnapshot(), partition);
  }

  std::unique_ptr<PartitionLoader> CreateLoader(PartitionId partition) override {
    uninstalled_partitions_.insert(partition);
    return CreateTableLoader(tree_.get(), partition);
  }

  void InstallPartition(PartitionId partition, Metadata metadata, LogPosition position) override {
    uninstalled_partitions_.erase(partition);
    reader_.InvalidatePartition(partition);
    CheckpointingRowStore::InstallPartition(partition, std::move(metadata), position);
  }

  bool IsWriteStalled() const override { return tree_->IsWriteStalled(); }
  bool IsWriteBacklogged() const override {
    // No wait shrinks level 0 while compactions fail.
    return tree_->IsFlushBacklogged() || (tree_->IsWriteBacklogged() && GetBackgroundError().ok());
  }
  Status GetBackgroundError() const override {
    return tree_->compactor().GetError(environment_.clock->GetMonotonicTime());
  }

  bool IsDiskNearlyFull() const override {
    return space_checker_.IsNearlyFull(environment_.clock->GetMonotonicTime(),
                                       [this] { return tree_->directory().GetUnreservedSize(); });
  }
  bool IsDiskReserveLow() const override {
    return reserve_checker_.IsNearlyFull(
        environment_.clock->GetMonotonicTime(), [this]() -> StatusOr<uint64_t> {
          const TableDirectory& directory = tree_->directory();
          TL_ASSIGN_OR_RETURN(const uint64_t size, directory.disk().GetFreeSize(directory.path()));
          return SubtractHalfReserve(size, directory.reserved_size());
        });
  }
  FlushSpace GetFlushSpace() const override {
    const TableDirectory& directory = tree_->directory();
    return {.unflushed_size = tree_->GetUnflushedSize(),
            .free_size =
                directory.disk().GetFreeSize(directory.path()).value_or(UINT64_MAX) / store_count_};
  }
  const ClaimedDiskSize& GetClaimedDiskSize() const override {
    return tree_->directory().claimed_size();
  }
  uint64_t GetStoredSize() const override { return tree_->stored_size(); }
  uint64_t GetFreeDiskSize() const override {
    return tree_->directory().GetUnreservedSize().value_or(0);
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
        // No other writes fill the memtable then, and only flushed deletions free space.
        if (!deletion_timer_.is_pending() && IsDiskReserveLow()) ScheduleDeletionFlush();
        if (deletion_timer_.is_pending()) ++deletion_count_;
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
          // PartitionLoader::Publish() waits for the flush of the old copy's deletion.
          if (mutation.key == kStateKey && uninstalled_partitions_.contains(partition)) {
            tree_->SealLayer();
          } else if (tree_->NeedsFlushOfDeletions() || IsDiskReserveLow()) {
            ScheduleFlush(kRangeDeletionFlushDelay);
          }
        }
        break;
    }
  }

  // Seals the tree's layer within `delay`.
  void ScheduleFlush(Duration delay) {
    const MonotonicTime time = environment_.clock->GetMonotonicTime() + delay;
    if (flush_timer_.is_pending() && flush_time_ <= time) return;
    flush_time_ = time;
    flush_timer_.Start(delay, [this] { tree_->SealLayer(); });
  }

  // Each flush adds a run to level 0, whose merge may not fit on the disk. While that merge is due,
  // each further flush needs several times more deletions, so that the runs stall no writes.
  void ScheduleDeletionFlush() {
    constexpr uint64_t kGrowthFactor = 8;
    deletion_timer_.Start(kLowReserveFlushDelay, [this] {
      const bool is_merge_due = tree_->compactor().level0_run_count() >= kLevel0TriggerCount;
      if (is_merge_due && deletion_count_ < min_deletion_count_) return ScheduleDeletionFlush();
      min_deletion_count_ = is_merge_due ? kGrowthFactor * min_deletion_count_ : 1;
      deletion_count_ = 0;
      tree_->SealLayer();
    });
  }

  void RunLoadStage(PartitionId partition, access::LoadId load_id, access::LoadStage stage,
                    bool needs_marker, LoadCallback callback) override {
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
  const size_t store_count_;
  const io::Environment environment_;
  RowCache reader_;
  LoadIngester ingester_;
  NonBlockingReader file_reader_;
  std::string key_;                               // Keeps its capacity between mutations.
  std::set<PartitionId> uninstalled_partitions_;  // A loader has been created for each.
  io::Timer flush_timer_;
  MonotonicTime flush_time_;
  io::Timer deletion_timer_;
  uint64_t deletion_count_ = 0;      // Those that wait for `deletion_timer_`.
  uint64_t min_deletion_count_ = 1;  // For the next flush by that timer.
  mutable FreeSpaceChecker space_checker_;
  mutable FreeSpaceChecker reserve_checker_;
};

}  // namespace

LsmStoreFactory::LsmStoreFactory(io::TableDisk* disk, size_t memory_limit, size_t shard_count)
    : disk_(disk),
      sizes_(memory_limit, shard_count, kReservedMemtableCount),
      index_cache_(std::make_shared<IndexCache>(sizes_.block_cache_size)) {}

Status LsmStoreFactory::SalvageStore(const std::string& directory, RowStore& target,
                                     const io::Environment& /*environment*/) const {
  TableDirectory tables(disk_, directory, index_cache_);
  return CopyIntactTreePartitions(tables, target);
}

StatusOr<bool> LsmStoreFactory::SalvageStoreInPlace(const std::string& directory) const {
  TableDirectory tables(disk_, directory, index_cache_);
  TL_RETURN_IF_ERROR(RemoveDamagedTreePartitions(tables));
  return true;
}

StatusOr<std::unique_ptr<RowStore>> LsmStoreFactory::OpenIntactStore(
    const std::string& directory, const io::Environment& environment) const {
  TL_RETURN_IF_ERROR(LsmTree::PrepareDirectory(*disk_, directory));
  auto tree = std::make_unique<LsmTree>(
      directory, LsmTree::Options{.disk = disk_,
                                  .workers = environment.workers,
                                  .memtable_size = sizes_.write_buffer_size,
                                  .index_cache = index_cache_,
                                  .reserved_disk_size = sizes_.reserved_disk_size,
                                  .claimed_disk_size = sizes_.claimed_disk_size});
  TL_RETURN_IF_ERROR(tree->Open());
  auto store = std::make_unique<LsmRowStore>(std::move(tree), environment, sizes_);
  TL_RETURN_IF_ERROR(store->RestoreStates());
  return store;
}

}  // namespace twinleaf::storage
