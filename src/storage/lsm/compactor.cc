#include "storage/lsm/compactor.h"

#include <pthread.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include <algorithm>
#include <utility>

#include "base/errors.h"
#include "storage/lsm/entry_merger.h"
#include "storage/lsm/table_source.h"

namespace twinleaf::storage {
namespace {

using std::chrono::steady_clock;

constexpr size_t kThreadCount = 2;
constexpr int kNiceness = 5;
constexpr auto kRetryDelay = std::chrono::seconds(1);
// A core that compacts is not idle, so Linux puts woken threads on the other ones. A compaction
// therefore pauses after each step of a few hundred microseconds.
constexpr size_t kStepSize = 128 << 10;
constexpr int kPausePerStepDuration = 4;
constexpr steady_clock::duration kMaxPause = std::chrono::milliseconds(3);
constexpr size_t kMaxPacedLevel0Count = kLevel0TriggerCount + 1;
// Bounds the size of a later compaction of one output table.
constexpr uint64_t kMaxOverlappedSliceCount = 16;

// Returns whether a deletion of `key` can still hide an entry in `runs`.
bool MayHaveEntry(std::span<const TableRun> runs, std::string_view key) {
  return std::ranges::any_of(runs, [&](const TableRun& run) {
    const TableSlice* const slice = run.FindSlice(key);
    return slice != nullptr && slice->table->FindSegment(key) != nullptr;
  });
}

}  // namespace

Compactor::Compactor(LevelEditor* editor, TableDirectory* directory)
    : editor_(*editor), directory_(*directory), space_error_(directory->reserved_size()) {
  // Threads that started on demand would inherit the priority of a loader.
  for (size_t i = 0; i < kThreadCount; ++i) threads_.emplace_back([this] { RunThread(); });
}

void Compactor::HandleNewLevels(const LevelSet& levels) {
  level0_run_count_ = levels.GetLevel0().size();
  RequestSearch();
}

void Compactor::RequestSearch() {
  const std::lock_guard lock(mutex_);
  needs_search_ = true;
  work_condition_.notify_one();
}

void Compactor::Stop() {
  {
    const std::lock_guard lock(mutex_);
    is_stopped_ = true;
  }
  stop_condition_.notify_all();
  work_condition_.notify_all();
  threads_.clear();
}

Status Compactor::GetError(MonotonicTime now) {
  const std::lock_guard lock(mutex_);
  if (!error_.ok()) return error_;
  return space_error_.GetError(now, [this] { return directory_.GetUnreservedSize().value_or(0); });
}

void Compactor::RunThread() {
  pthread_setname_np(pthread_self(), "compaction");
  std::ignore = nice(kNiceness);
  for (std::unique_lock lock(mutex_);;) {
    work_condition_.wait(lock, [this] { return is_stopped_ || needs_search_; });
    if (is_stopped_) return;
    needs_search_ = false;
    ++active_thread_count_;
    lock.unlock();
    while (RunCompaction()) {
    }
    lock.lock();
    if (--active_thread_count_ == 0 && !needs_search_) error_ = OkStatus();
  }
}

bool Compactor::RunCompaction() {
  const Compaction* const compaction = editor_.StartCompaction(space_failure_count_);
  if (compaction == nullptr) return false;
  RequestSearch();  // Another thread may find work in the other levels.
  const size_t level = compaction->output_level;
  const bool frees_space = compaction->frees_space;
  const uint64_t omitted_size = compaction->omitted_size;
  uint64_t merged_size = 0;
  if (!compaction->is_move) {
    for (const TableRun& input : compaction->inputs) merged_size += SumSliceSizes(input.slices());
    merged_size -= SumSliceSizes(compaction->kept_slices.slices());
  }
  const Status status = editor_.EndCompaction(
      compaction, compaction->is_move ? compaction->inputs.front() : MergeInputs(*compaction));
  if (!Sleep({})) return false;
  if (HasErrorCode(status, errors::kDiskFull)) {
    ++space_failure_count_;
  } else {
    // Further runs of level 0 may have dead space, or the rest of the merge may not fit either.
    const bool lacks_space =
        level == 0 || (frees_space && omitted_size >= directory_.GetUnreservedSize().value_or(0));
    space_failure_count_ = lacks_space ? 1 : 0;
  }
  {
    const std::lock_guard lock(mutex_);
    if (!status.ok() && error_.ok())
      spdlog::error("a compaction has failed: {}", GetMessage(status));
    if (!status.ok()) failed_level_ = level;
    if (level == failed_level_) error_ = status;
    if (HasErrorCode(status, errors::kDiskFull)) space_error_.RecordFailure(status, merged_size);
    if (status.ok()) space_error_.RecordSuccess(merged_size);
  }
  return status.ok() || Sleep(kRetryDelay);
}

StatusOr<TableRun> Compactor::MergeInputs(const Compaction& compaction) {
  std::span<const TableSlice> kept_slices = compaction.kept_slices.slices();
  std::vector<TableRun> merged_inputs = compaction.inputs;
  for (const TableSlice& slice : kept_slices) merged_inputs.back().RemoveRange(slice.range);
  EntryMerger merger(ScanDirection::kForward);
  for (const TableRun& input : merged_inputs) {
    if (input.empty()) continue;
    merger.AddSource(
        CreateTableSource(input, {.bounds = input.GetBounds(), .fills_index_cache = false}));
  }
  const LevelSet& levels = *compaction.levels;
  const auto lower_runs = std::span(levels.runs).subspan(compaction.FindOutputIndex(levels) + 1);
  const bool is_last_level = lower_runs.empty();
  uint64_t reserved_size = directory_.reserved_size();
  // Otherwise a disk that is full up to its reserve could never be emptied.
  if (compaction.frees_space) {
    TL_ASSIGN_OR_RETURN(const uint64_t free_size, directory_.disk().GetFreeSize(directory_.path()));
    reserved_size = std::min(reserved_size, free_size / 2);
  }
  TableRunWriter writer(
      &directory_,
      {.filter_bits_per_key = is_last_level ? kLastFilterBitsPerKey : kUpperFilterBitsPerKey,
       .reserved_size = reserved_size},
      compaction.table_size);
  std::span<const TableSlice> lower_slices;
  if (!is_last_level) lower_slices = lower_runs.front().slices();

  size_t step_size = 0;
  steady_clock::time_point step_start = steady_clock::now();
  while (const StoredEntry* const entry = merger.Next()) {
    while (lower_slices.size() > kMaxOverlappedSliceCount &&
           lower_slices[kMaxOverlappedSliceCount].range.begin <= entry->key) {
      lower_slices = lower_slices.subspan(kMaxOverlappedSliceCount);
      TL_RETURN_IF_ERROR(writer.FinishTable());
    }
    // No new table may span a kept slice.
    for (; !kept_slices.empty() && kept_slices.front().range.begin <= entry->key;
         kept_slices = kept_slices.subspan(1)) {
      TL_RETURN_IF_ERROR(writer.FinishTable());
    }
    if (!entry->is_deletion || MayHaveEntry(lower_runs, entry->key)) {
      TL_RETURN_IF_ERROR(writer.AddEntry(*entry));
    }
    step_size += entry->key.size() + entry->value.size();
    if (step_size < kStepSize) continue;
    const auto pause =
        std::min(kPausePerStepDuration * (steady_clock::now() - step_start), kMaxPause);
    if (!Sleep(level0_run_count_ <= kMaxPacedLevel0Count ? pause : steady_clock::duration())) {
      return MakeError(errors::kRetryable, "the row store is closing");
    }
    step_size = 0;
    step_start = steady_clock::now();
  }
  TL_RETURN_IF_ERROR(merger.status());
  TL_ASSIGN_OR_RETURN(TableRun output, writer.FinishRun());
  output.PreloadBlocks(is_last_level ? FilterUse::kOptional : FilterUse::kRequired);
  for (const TableSlice& slice : compaction.kept_slices.slices()) output.AddSlice(slice);
  return output;
}

bool Compactor::Sleep(std::chrono::nanoseconds duration) {
  std::unique_lock lock(mutex_);
  if (duration.count() > 0)
    stop_condition_.wait_for(lock, duration, [this] { return is_stopped_; });
  return !is_stopped_;
}

}  // namespace twinleaf::storage
