#include "storage/lsm/lsm_tree.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <set>
#include <utility>

#include "base/errors.h"

namespace twinleaf::storage {
namespace {

// Beyond these, writes are stalled.
constexpr double kMaxSealedMemtableCount = kReservedMemtableCount - 2;
constexpr double kMaxLevel0RunCount = 36;
// A replica and a recovery cannot refuse writes. With this many layers they wait for a flush.
constexpr uint64_t kMaxSealedLayerCount = 64;
// See NeedsFlushOfDeletions().
constexpr uint64_t kMinFlushedDeletionSize = 64 << 10;
constexpr size_t kMaxUnflushedRangeDeletionCount = 4096;

uint64_t SumTableSizes(const LevelSet& levels) {
  std::set<const Table*> tables;
  uint64_t size = 0;
  for (const TableRun& run : levels.runs) {
    for (const TableSlice& slice : run.slices()) {
      if (tables.insert(slice.table.get()).second) size += slice.table->GetSize();
    }
  }
  return size;
}

// Returns the size of the segments that overlap `range`.
uint64_t SumOverlappingSizes(const LevelSet& levels, const KeyRange& range) {
  uint64_t size = 0;
  for (const TableRun& run : levels.runs) {
    for (const TableSlice& slice : run.FindSlices(range)) {
      size += slice.table->EstimateSize(KeyBounds(range).Intersect(slice.range));
    }
  }
  return size;
}

}  // namespace

Status LsmTree::PrepareDirectory(io::TableDisk& disk, const std::string& path) {
  TL_RETURN_IF_ERROR(disk.CreateDirectories(path));
  const std::string format_path = path + "/format";
  Status status = io::ReadCheckedFile(disk, format_path, kLsmFormatVersion).status();
  if (!HasErrorCode(status, errors::kFileNotFound)) return status;
  // An empty manifest would make all tables obsolete.
  TL_ASSIGN_OR_RETURN(const auto names, disk.ListDirectory(path));
  if (std::ranges::none_of(names, [](const std::string& name) { return name.ends_with(".sst"); })) {
    TableDirectory directory(&disk, path, std::make_shared<IndexCache>(0));
    TL_RETURN_IF_ERROR(Manifest(&directory).StoreLevels(LevelSet()));
  }
  return io::WriteCheckedFile(disk, format_path, kLsmFormatVersion, "");
}

LsmTree::LsmTree(const std::string& path, const Options& options)
    : memtable_size_(options.memtable_size),
      block_pool_(kReservedMemtableCount * memtable_size_, options.workers),
      directory_(options.disk, path, options.index_cache, options.reserved_disk_size,
                 options.claimed_disk_size),
      layer_(std::make_shared<WriteLayer>(memtable_size_, &block_pool_)),
      version_(std::make_shared<TreeVersion>(TreeVersion{{layer_}})),
      editor_(&directory_, /*min_level_size=*/memtable_size_,
              [this](const std::shared_ptr<const LevelSet>& levels, bool is_flush) {
                ChangeVersion([&](TreeVersion& version) {
                  version.levels = levels;
                  if (is_flush) version.layers.pop_back();
                });
                stored_size_ = SumTableSizes(*levels);
                compactor_.HandleNewLevels(*levels);
              }),
      compactor_(&editor_, &directory_) {}

Status LsmTree::Open() {
  TL_RETURN_IF_ERROR(editor_.LoadLevels());
  const std::shared_ptr<const LevelSet> levels = GetVersion()->levels;
  for (const TableRun& run : levels->runs) {
    if (run.empty()) continue;
    preload_thread_.Submit([levels, &run] { run.PreloadBlocks(levels->GetFilterUse(run)); });
  }
  return OkStatus();
}

void LsmTree::Stop() {
  flush_thread_.Stop();
  preload_thread_.Stop();
  compactor_.Stop();
  const std::lock_guard lock(mutex_);
  flush_error_.Update(MakeError(errors::kRetryable, "the row store is closing"));
  flush_condition_.notify_all();
}

void LsmTree::PutRow(std::string_view key, std::string_view value) {
  has_writes_ = true;
  layer_->memtable().AddEntry({key, value, sequence_});
}

void LsmTree::DeleteRow(std::string_view key) {
  has_writes_ = true;
  layer_->memtable().AddEntry({key, {}, sequence_, /*is_deletion=*/true});
}

void LsmTree::DeleteRange(KeyRange range) {
  has_writes_ = true;
  ++range_deletion_count_;
  if (!NeedsFlushOfDeletions()) deleted_size_ += EstimateDeletedSize(range);
  layer_->DeleteRange(std::move(range), ++sequence_);
}

bool LsmTree::NeedsFlushOfDeletions() const {
  return deleted_size_ >= kMinFlushedDeletionSize ||
         range_deletion_count_ >= kMaxUnflushedRangeDeletionCount;
}

uint64_t LsmTree::EstimateDeletedSize(const KeyRange& range) {
  const std::shared_ptr<const TreeVersion> version = GetVersion();
  // The entries of a sealed layer will reach a table, and only a scan could tell their size.
  for (const auto& layer : std::span(version->layers).subspan(1)) {
    const auto source = layer->CreateSource({.bounds = range, .mode = ReadMode::kCacheOnly});
    const StatusOr<EntrySource::Batch> entries =
        source ? source->ReadBatch() : EntrySource::Batch();
    if (!entries.ok() || !entries->empty()) return kMinFlushedDeletionSize;
  }
  // A segment with the keys of several indexes has only one block.
  return SumOverlappingSizes(*version->levels, range);
}

Status LsmTree::FinishWrites() {
  if (has_flush_error_) return GetFlushError();
  if (layer_->memtable().GetSize() < memtable_size_) return OkStatus();
  const LayerNumber number = SealLayer();
  return WaitForFlush(number - std::min(number, kMaxSealedLayerCount));
}

LsmTree::LayerNumber LsmTree::SealLayer() {
  if (!std::exchange(has_writes_, false)) return sealed_layer_count_;
  range_deletion_count_ = deleted_size_ = 0;
  const size_t size = std::min(layer_->memtable().GetSize(), memtable_size_);
  sealed_size_ += size;
  auto sealed_layer =
      std::exchange(layer_, std::make_shared<WriteLayer>(memtable_size_, &block_pool_));
  ChangeVersion(
      [&](TreeVersion& version) { version.layers.insert(version.layers.begin(), layer_); });
  flush_thread_.Submit([this, size, layer = std::move(sealed_layer)]() mutable {
    if (has_flush_error_) return;
    const Status status = FlushLayer(*layer);
    {
      const std::lock_guard lock(mutex_);
      flush_error_ = status;
      has_flush_error_ = !status.ok();
      if (status.ok()) ++flushed_layer_count_;
    }
    flush_condition_.notify_all();
    if (!status.ok()) return;
    sealed_size_ -= size;
    const std::weak_ptr<WriteLayer> retained_layer = std::exchange(layer, nullptr);
    SpillRetainedLayers();
    retained_layers_.push_back(retained_layer);
  });
  return ++sealed_layer_count_;
}

bool LsmTree::HasUnsealedDeletion(const KeyRange& range) const {
  bool has_deletion = false;
  layer_->VisitRangeDeletions(range, kLatestSequence, [&](const RangeDeletion&) {
    has_deletion = true;
    return false;
  });
  return has_deletion;
}

void LsmTree::RunAfterFlush(StatusCallback callback) {
  flush_thread_.Submit(
      [this, callback = std::move(callback)]() mutable { callback(GetFlushError()); });
}

Status LsmTree::WaitForFlush(LayerNumber number) {
  std::unique_lock lock(mutex_);
  flush_condition_.wait(lock, [&] { return flushed_layer_count_ >= number || !flush_error_.ok(); });
  return flush_error_;
}

uint64_t LsmTree::EstimateSize(const KeyRange& range) const {
  std::unique_lock lock(mutex_);
  const std::shared_ptr<const LevelSet> levels = version_->levels;
  lock.unlock();
  return SumOverlappingSizes(*levels, range);
}

std::shared_ptr<const TreeVersion> LsmTree::GetVersion() {
  if (!is_cached_version_stale_) {
    if (auto version = cached_version_.lock()) return version;
  }
  const std::lock_guard lock(mutex_);
  is_cached_version_stale_ = false;
  cached_version_ = version_;
  return version_;
}

double LsmTree::GetFlushBacklog() const {
  return static_cast<double>(sealed_size_) / static_cast<double>(memtable_size_) /
         kMaxSealedMemtableCount;
}

double LsmTree::GetBacklog() const {
  return std::max(GetFlushBacklog(),
                  static_cast<double>(compactor_.level0_run_count()) / kMaxLevel0RunCount);
}

void LsmTree::ChangeVersion(absl::FunctionRef<void(TreeVersion&)> change) {
  std::shared_ptr<const TreeVersion> previous_version;  // Is destroyed outside the lock.
  const std::lock_guard lock(mutex_);
  auto version = std::make_shared<TreeVersion>(*version_);
  change(*version);
  previous_version = std::exchange(version_, std::move(version));
  is_cached_version_stale_ = true;
}

Status LsmTree::GetFlushError() const {
  const std::lock_guard lock(mutex_);
  return flush_error_;
}

Status LsmTree::FlushLayer(WriteLayer& layer) {
  TL_ASSIGN_OR_RETURN(const TableRun run, layer.WriteLatestEntries(directory_));
  run.PreloadBlocks(FilterUse::kRequired);
  return editor_.AddFlushedRun(layer.ListDeletedRanges(), run);
}

void LsmTree::SpillRetainedLayers() {
  std::erase_if(retained_layers_, [this](const std::weak_ptr<WriteLayer>& retained_layer) {
    const std::shared_ptr<WriteLayer> layer = retained_layer.lock();
    const Status status = layer != nullptr ? layer->SpillEntries(directory_) : OkStatus();
    if (!status.ok()) spdlog::warn("a snapshot stays in memory: {}", GetMessage(status));
    return status.ok();
  });
}

}  // namespace twinleaf::storage
