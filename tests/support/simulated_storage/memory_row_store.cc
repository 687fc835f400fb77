#include "tests/support/simulated_storage/memory_row_store.h"

#include <absl/container/btree_map.h>

#include <algorithm>
#include <map>
#include <set>
#include <utility>

#include "base/errors.h"
#include "io/fiber.h"
#include "storage/checkpointing_row_store.h"
#include "tests/support/simulated_io/simulated_disk.h"
#include "tests/support/simulated_io/turn_work.h"

namespace twinleaf::simulated_storage {
namespace {

using storage::CheckpointingRowStore;
using storage::Mutation;
using storage::ReadMode;

using Rows = absl::btree_map<std::string, std::string, std::less<>>;
// Snapshots and cursors share the rows of a partition until its next write.
using PartitionRows = std::map<PartitionId, std::shared_ptr<Rows>>;

constexpr uint32_t kFormatVersion = 1;
constexpr uint64_t kMeanWritesBetweenSaves = 500;

class MemoryReader final : public storage::RowReader {
 public:
  MemoryReader(std::mt19937_64* random, int cache_miss_percent)
      : random_(random), cache_miss_percent_(cache_miss_percent) {}

  StatusOr<bool> Get(PartitionId partition, std::string_view key, ReadMode mode,
                     std::string* value) override {
    TL_RETURN_IF_ERROR(DrawCacheMiss(mode));
    const std::shared_ptr<Rows> rows = FindRows(partition);
    const auto row = rows->find(key);
    if (row != rows->end()) *value = row->second;
    simulated_io::CountRowWork(row != rows->end() ? value->size() : 0);
    return row != rows->end();
  }

  std::unique_ptr<Cursor> Scan(PartitionId partition, const KeyRange& range,
                               ScanDirection direction, ReadMode mode) override {
    return std::make_unique<MemoryCursor>(FindRows(partition), range, direction,
                                          scan_error.ok() ? DrawCacheMiss(mode) : scan_error);
  }

  PartitionRows partitions;
  Status scan_error;

 private:
  // Reports `miss` after at most one row, so that callers meet it in the middle of a scan too.
  class MemoryCursor final : public Cursor {
   public:
    MemoryCursor(std::shared_ptr<const Rows> rows, const KeyRange& range, ScanDirection direction,
                 Status miss)
        : rows_(std::move(rows)), direction_(direction), miss_(std::move(miss)) {
      const std::string_view begin =
          std::max<std::string_view>(range.begin, CheckpointingRowStore::kFirstRowKey);
      begin_ = rows_->lower_bound(begin);
      end_ = range.end.empty() ? rows_->end()
                               : rows_->lower_bound(std::max<std::string_view>(begin, range.end));
    }

    bool Next() override {
      if (begin_ == end_ || (!miss_.ok() && !key_.empty())) {
        status_ = miss_;
        return false;
      }
      const auto row = direction_ == ScanDirection::kForward ? begin_++ : --end_;
      key_ = row->first;
      value_ = row->second;
      simulated_io::CountRowWork(value_.size());
      return true;
    }

    std::span<const Entry> NextBatch() override {
      const size_t max_size = std::min(2 * batch_.size() + 1, kMaxBatchSize);
      batch_.clear();
      while (batch_.size() < max_size && Next()) batch_.push_back({key_, value_});
      return batch_;
    }

   private:
    static constexpr size_t kMaxBatchSize = 140;

    std::vector<Entry> batch_;
    std::shared_ptr<const Rows> rows_;
    ScanDirection direction_;
    Status miss_;
    Rows::const_iterator begin_;
    Rows::const_iterator end_;
  };

  std::shared_ptr<Rows> FindRows(PartitionId partition) const {
    const auto entry = partitions.find(partition);
    return entry != partitions.end() ? entry->second : std::make_shared<Rows>();
  }

  Status DrawCacheMiss(ReadMode mode) const {
    if (mode == ReadMode::kBlocking) simulated_io::CountBlockingRead();
    if (mode == ReadMode::kBlocking ||
        std::cmp_greater_equal((*random_)() % 100, cache_miss_percent_)) {
      return OkStatus();
    }
    return MakeError(errors::kCacheMiss, "simulated cache miss");
  }

  std::mt19937_64* random_;
  int cache_miss_percent_;
};

// Its chunks are batches of rows. They start small, so that most copies have several.
class MemoryExporter final : public storage::SegmentExporter {
 public:
  MemoryExporter(storage::RowReader& snapshot, PartitionId partition)
      : rows_(snapshot.Scan(partition, {}, ScanDirection::kForward, ReadMode::kBlocking)) {}

  StatusOr<std::string> ReadChunk() override {
    std::string batch;
    while (batch.size() < chunk_size_ && !is_finished_) {
      is_finished_ = !rows_->Next();
      if (!is_finished_)
        AppendMutation(Mutation{.key = rows_->key(), .value = rows_->value()}, &batch);
    }
    TL_RETURN_IF_ERROR(rows_->status());
    chunk_size_ = std::min(chunk_size_ + chunk_size_ / 2, kMaxChunkSize);
    return batch;
  }

  bool IsFinished() const override { return is_finished_; }
  uint64_t EstimateRemainingSize() const override { return 0; }

 private:
  static constexpr size_t kMaxChunkSize = size_t{1} << 20;

  const std::unique_ptr<Cursor> rows_;
  size_t chunk_size_ = 256;
  bool is_finished_ = false;
};

class MemoryRowStore final : public CheckpointingRowStore {
 public:
  MemoryRowStore(std::string path, const io::Environment& environment, int cache_miss_percent)
      : path_(std::move(path)),
        environment_(environment),
        reader_(environment.random, cache_miss_percent) {}

  std::optional<storage::MissingBlock> RunNonBlockingRead(absl::FunctionRef<void()> read) override {
    read();
    return storage::MissingBlock();
  }

  bool WaitForBlock(const storage::MissingBlock& /*block*/) override {
    const uint64_t number = (*environment_.random)();
    if (number % 2 == 0) return false;
    io::SleepFiber(std::chrono::microseconds(number % 1000));
    return true;
  }

  Status Load() {
    const StatusOr<std::string> bytes =
        io::ReadCheckedFile(*environment_.disk, path_, kFormatVersion);
    if (HasErrorCode(bytes.status(), errors::kFileNotFound)) return OkStatus();
    TL_RETURN_IF_ERROR(bytes.status());
    for (ByteReader reader(*bytes); !reader.empty();) {
      const auto partition = reader.ReadFixed<PartitionId>();
      const Mutation row{Mutation::Kind::kPut, reader.ReadString(), reader.ReadString()};
      StageMutation(partition, row);
    }
    for (const auto& [partition, rows] : reader_.partitions) {
      const auto state = rows->find(kStateKey);
      if (state != rows->end()) TL_RETURN_IF_ERROR(RestoreState(partition, state->second));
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

  std::shared_ptr<RowReader> CreateSnapshot() override {
    auto snapshot = std::make_shared<MemoryReader>(reader_);
    if (FindDisk() != nullptr) snapshot->scan_error = FindDisk()->snapshot_error();
    return snapshot;
  }

  std::shared_ptr<RowReader> CreateUncachedSnapshot() override { return CreateSnapshot(); }

  uint64_t EstimateSize(PartitionId /*partition*/, std::string_view /*first_key*/) const override {
    return 0;
  }
  uint64_t GetStoredSize() const override { return 0; }
  bool IsWriteBacklogged() const override { return false; }

  uint32_t GetSegmentFormat() const override { return kFormatVersion; }

  std::unique_ptr<storage::SegmentExporter> CreateSegmentExporter(PartitionId partition) override {
    const std::shared_ptr<RowReader> snapshot = CreateSnapshot();
    std::unique_ptr<storage::SegmentExporter> exporter;
    simulated_io::RunUncounted(
        [&] { exporter = std::make_unique<MemoryExporter>(*snapshot, partition); });
    return exporter;
  }

  std::unique_ptr<storage::PartitionLoader> CreateLoader(PartitionId partition) override {
    return std::make_unique<Loader>(this, partition);
  }

  bool IsWriteStalled() const override {
    return FindDisk() != nullptr && FindDisk()->is_compaction_blocked();
  }

  bool IsDiskNearlyFull() const override { return GetFreeDiskSize() == 0; }
  bool IsDiskReserveLow() const override {
    return FindDisk() != nullptr && FindDisk()->is_reserve_low();
  }
  storage::FlushSpace GetFlushSpace() const override {
    return {.free_size = FindDisk() != nullptr ? FindDisk()->free_reserve_size() : UINT64_MAX};
  }
  uint64_t GetFreeDiskSize() const override {
    const uint64_t size = FindDisk() != nullptr ? FindDisk()->GetUnreservedSize() : UINT64_MAX;
    return size - std::min<uint64_t>(size, *GetClaimedDiskSize());
  }
  const storage::ClaimedDiskSize& GetClaimedDiskSize() const override {
    static const storage::ClaimedDiskSize kUnlimitedDiskClaims = storage::MakeClaimedDiskSize();
    return FindDisk() != nullptr ? FindDisk()->claimed_size() : kUnlimitedDiskClaims;
  }

  Status GetBackgroundError() const override {
    return FindDisk() != nullptr ? FindDisk()->compaction_error() : OkStatus();
  }

 private:
  const simulated_io::SimulatedDisk* FindDisk() const {
    return dynamic_cast<const simulated_io::SimulatedDisk*>(environment_.disk);
  }

  class Loader final : public storage::PartitionLoader {
   public:
    Loader(MemoryRowStore* store, PartitionId partition) : store_(store), partition_(partition) {}

    Status AddRows(std::string_view batch) override {
      TL_RETURN_IF_ERROR(store_->GetBackgroundError());
      storage::VisitMutations(batch,
                              [this](const Mutation& row) { rows_.emplace(row.key, row.value); });
      return OkStatus();
    }

    Status AddSegments(std::string_view chunk) override { return AddRows(chunk); }

    Status Finish(const storage::Metadata& metadata, LogPosition position) override {
      rows_.emplace(kStateKey, EncodeState(metadata, position));
      store_->finished_copies_[partition_] = std::make_shared<Rows>(std::move(rows_));
      return store_->Save();
    }

    Status Publish() override {
      store_->reader_.partitions[partition_] =
          store_->finished_copies_.extract(partition_).mapped();
      return OkStatus();
    }

   private:
    MemoryRowStore* store_;
    PartitionId partition_;
    Rows rows_;
  };

  void StageMutation(PartitionId partition, const Mutation& mutation) override {
    simulated_io::CountRowWork(mutation.value.size());
    simulated_io::RunUncounted([&] { ApplyMutation(partition, mutation); });
  }

  void ApplyMutation(PartitionId partition, const Mutation& mutation) {
    std::shared_ptr<Rows>& rows = reader_.partitions[partition];
    if (rows.use_count() != 1) rows = std::make_shared<Rows>(rows ? *rows : Rows());
    if (mutation.kind == Mutation::Kind::kPut) {
      (*rows)[std::string(mutation.key)] = mutation.value;
    } else if (mutation.kind == Mutation::Kind::kDelete) {
      rows->erase(mutation.key);
    } else {
      const KeyRange range{std::string(mutation.key), std::string(mutation.value)};
      std::erase_if(ingested_loads_, [&](const auto& load) {
        return load.first == partition && range.Contains(access::GetLoadRange(load.second).begin);
      });
      rows->erase(rows->lower_bound(mutation.key),
                  mutation.value.empty()
                      ? rows->end()
                      : rows->lower_bound(std::max(mutation.key, mutation.value)));
    }
  }

  void RunLoadStage(PartitionId partition, access::LoadId load_id, access::LoadStage stage,
                    bool needs_marker, storage::LoadCallback callback) override {
    if (FindDisk() != nullptr && FindDisk()->is_ingestion_blocked()) {
      environment_.loop->StartTimer(
          std::chrono::milliseconds(10), [=, this, callback = std::move(callback)]() mutable {
            RunLoadStage(partition, load_id, stage, needs_marker, std::move(callback));
          });
      return;
    }
    simulated_io::RunUncounted(
        [&] { FinishLoadStage(partition, load_id, stage, needs_marker, std::move(callback)); });
  }

  void FinishLoadStage(PartitionId partition, access::LoadId load_id, access::LoadStage stage,
                       bool needs_marker, storage::LoadCallback callback) {
    const std::shared_ptr<RowReader> snapshot = CreateSnapshot();
    std::string marker;
    uint64_t entry_count = 0;
    Status status;
    if (needs_marker && !*snapshot->Get(partition, access::MakeMarkerKey(load_id, stage),
                                        ReadMode::kBlocking, &marker)) {
      status = MakeError(errors::kRetryable, "the copy lacks the load's marker");
    } else {
      const bool ingests = stage == access::LoadStage::kIngest;
      access::RunMerger entries(snapshot->Scan(partition, access::GetBlockRange(load_id),
                                               ScanDirection::kForward, ReadMode::kBlocking));
      for (; entries.Next(); ++entry_count) {
        if (ingests)
          StageMutation(partition, {Mutation::Kind::kPut, entries.key(), entries.value()});
      }
      status = entries.status();
      if (ingests && status.ok()) ingested_loads_.emplace(partition, load_id);
    }
    environment_.loop->Post([status, entry_count, callback = std::move(callback)]() mutable {
      status.ok() ? callback(entry_count) : callback(status);
    });
  }

  bool IsIngested(PartitionId partition, access::LoadId load_id) const override {
    return ingested_loads_.contains({partition, load_id});
  }

  Status WriteStagedMutations() override {
    if ((*environment_.random)() % kMeanWritesBetweenSaves == 0) Flush([](const Status&) {});
    return OkStatus();
  }

  void Flush(StatusCallback callback) override {
    environment_.workers->Submit([this, callback = std::move(callback)]() mutable {
      environment_.loop->Post(
          [status = Save(), callback = std::move(callback)]() mutable { callback(status); });
    });
  }

  Status Save() const {
    std::string bytes;
    ByteWriter writer(&bytes);
    PartitionRows partitions = finished_copies_;
    partitions.insert(reader_.partitions.begin(), reader_.partitions.end());
    for (const auto& [partition, rows] : partitions) {
      for (const auto& [key, value] : *rows) {
        writer.WriteFixed(partition);
        writer.WriteString(key);
        writer.WriteString(value);
      }
    }
    return io::WriteCheckedFile(*environment_.disk, path_, kFormatVersion, bytes);
  }

  const std::string path_;
  const io::Environment environment_;
  MemoryReader reader_;
  PartitionRows finished_copies_;  // Durable, but not yet published.
  std::set<std::pair<PartitionId, access::LoadId>> ingested_loads_;
};

}  // namespace

StatusOr<std::unique_ptr<storage::RowStore>> OpenMemoryRowStore(const std::string& directory,
                                                                const io::Environment& environment,
                                                                int cache_miss_percent) {
  TL_RETURN_IF_ERROR(environment.disk->CreateDirectories(directory));
  auto store =
      std::make_unique<MemoryRowStore>(directory + "/rows", environment, cache_miss_percent);
  TL_RETURN_IF_ERROR(store->Load());
  return store;
}

}  // namespace twinleaf::simulated_storage
