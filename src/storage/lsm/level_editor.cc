#include "storage/lsm/level_editor.h"

#include <algorithm>
#include <mutex>
#include <utility>

#include "storage/lsm/table_source.h"

namespace twinleaf::storage {
namespace {

// Returns the index of the first run that has an entry in `range`, or the number of runs.
StatusOr<size_t> FindNewestEntry(const LevelSet& levels, const KeyRange& range) {
  for (size_t index = 0; index < levels.runs.size(); ++index) {
    const std::unique_ptr<EntrySource> source = CreateTableSource(levels.runs[index], {range});
    if (source == nullptr) continue;
    TL_ASSIGN_OR_RETURN(const EntrySource::Batch entries, source->ReadBatch());
    if (!entries.empty()) return index;
  }
  return levels.runs.size();
}

}  // namespace

LevelEditor::LevelEditor(TableDirectory* directory, uint64_t min_level_size, Listener listener)
    : min_level_size_(min_level_size), listener_(std::move(listener)), manifest_(directory) {}

Status LevelEditor::LoadLevels() {
  const std::lock_guard lock(mutex_);
  TL_ASSIGN_OR_RETURN(LevelSet levels, manifest_.LoadLevels());
  levels_ = std::make_shared<LevelSet>(std::move(levels));
  listener_(levels_, /*is_flush=*/false);
  return OkStatus();
}

Status LevelEditor::AddFlushedRun(std::span<const KeyRange> deleted_ranges, const TableRun& run) {
  mutex_.LockWithPriority();
  const std::lock_guard lock(mutex_, std::adopt_lock);
  LevelSet levels = *levels_;
  for (const KeyRange& range : deleted_ranges) levels.RemoveRange(range);
  levels.runs.insert(levels.runs.begin(), run);
  TL_RETURN_IF_ERROR(CommitLevels(std::move(levels), /*is_flush=*/true));
  ShortenRunningCompactions(deleted_ranges);
  return OkStatus();
}

Status LevelEditor::StageCopy(PartitionId partition, const PartitionCopy& copy) {
  const std::lock_guard lock(mutex_);
  LevelSet levels = *levels_;
  levels.staged_copies[partition] = copy;
  return CommitLevels(std::move(levels));
}

Status LevelEditor::PublishCopy(PartitionId partition) {
  const std::lock_guard lock(mutex_);
  LevelSet levels = *levels_;
  levels.PublishCopy(partition);
  TL_RETURN_IF_ERROR(CommitLevels(std::move(levels)));
  const KeyRange range = GetPartitionKeyRange(partition);
  ShortenRunningCompactions({&range, 1});
  return OkStatus();
}

void LevelEditor::ShortenRunningCompactions(std::span<const KeyRange> removed_ranges) {
  for (RunningCompaction& running : running_compactions_) {
    running.removed_ranges.insert(running.removed_ranges.end(), removed_ranges.begin(),
                                  removed_ranges.end());
  }
}

// A slice joins a run only if that run and all newer ones have no entry in its range. So the
// inputs of a running compaction into that run have none either.
StatusOr<bool> LevelEditor::IngestRun(const TableRun& run, const std::atomic<bool>& is_cancelled) {
  const std::lock_guard lock(mutex_);
  if (is_cancelled) return false;
  if (run.empty()) return true;
  LevelSet levels = *levels_;
  levels.runs.emplace(levels.runs.begin());
  std::vector<std::pair<RunningCompaction*, KeyRange>> removals;
  for (const TableSlice& slice : run.slices()) {
    TL_ASSIGN_OR_RETURN(const size_t older_index, FindNewestEntry(levels, slice.range));
    const size_t index = older_index - 1;
    for (RunningCompaction& running : running_compactions_) {
      if (running.compaction.FindOutputIndex(levels) == index) {
        removals.emplace_back(&running, slice.range);
      }
    }
    levels.runs[index].RemoveRange(slice.range);
    levels.runs[index].AddSlice(slice);
  }
  TL_RETURN_IF_ERROR(CommitLevels(std::move(levels)));
  for (auto& [running, range] : removals) running->removed_ranges.push_back(std::move(range));
  return true;
}

const Compaction* LevelEditor::StartCompaction(size_t space_failure_count) {
  const std::lock_guard lock(mutex_);
  LevelMask busy_levels;
  for (const RunningCompaction& running : running_compactions_) {
    busy_levels |= running.compaction.used_levels;
  }
  std::optional<Compaction> compaction =
      PickCompaction(levels_, min_level_size_, busy_levels, space_failure_count);
  if (!compaction) return nullptr;
  running_compactions_.push_back({*std::move(compaction)});
  return &running_compactions_.back().compaction;
}

Status LevelEditor::EndCompaction(const Compaction* compaction, StatusOr<TableRun> output) {
  const std::lock_guard lock(mutex_);
  const auto position = std::ranges::find(running_compactions_, compaction,
                                          [](auto& running) { return &running.compaction; });
  const RunningCompaction ended = std::move(*position);
  running_compactions_.erase(position);
  TL_RETURN_IF_ERROR(output.status());

  LevelSet levels = *levels_;
  const size_t output_index = ended.compaction.FindOutputIndex(levels);
  if (output_index == levels.runs.size()) return OkStatus();
  for (const TableRun& input : ended.compaction.inputs) {
    for (const TableSlice& slice : input.slices()) {
      for (TableRun& run : levels.runs) run.RemoveSlice(slice);
    }
  }
  for (const KeyRange& range : ended.removed_ranges) output->RemoveRange(range);
  for (const TableSlice& slice : output->slices()) levels.runs[output_index].AddSlice(slice);
  return CommitLevels(std::move(levels));
}

Status LevelEditor::CommitLevels(LevelSet levels, bool is_flush) {
  levels.RemoveEmptyLevel0Runs();
  TL_RETURN_IF_ERROR(manifest_.StoreLevels(levels));
  levels_ = std::make_shared<LevelSet>(std::move(levels));
  listener_(levels_, is_flush);
  return OkStatus();
}

}  // namespace twinleaf::storage
