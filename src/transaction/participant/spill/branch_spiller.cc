#include "transaction/participant/spill/branch_spiller.h"

#include <algorithm>
#include <cmath>
#include <limits>
#include <memory>
#include <string>
#include <tuple>
#include <utility>
#include <vector>

#include "transaction/participant/spill/key_filter.h"
#include "transaction/participant/spill/spilled_runs.h"

namespace twinleaf::transaction {
namespace {

using access::LockMode;

constexpr size_t kMergedRunCount = 8;
constexpr size_t kMergeStepSize = size_t{4} << 20;
// After its first spill, a branch spills this many locks at once, in one step of the loop.
constexpr size_t kMaxLaterLockCount = 32768;
// Fewer ranges stay in memory, where they save the locks of their keys.
constexpr size_t kMinSpilledRangeCount = 16;

// Writes a run. Its calls block.
class RunBuilder {
 public:
  // The counts are estimates.
  RunBuilder(const io::Environment& environment, RunKind kind, uint64_t byte_count,
             uint64_t entry_count)
      : kind_(kind),
        entries_(std::make_shared<spill::SpillFile>(environment), ChooseBlockSize(byte_count),
                 /*is_searchable=*/true, spill::IoMode::kBlocking) {
    const size_t budget = GetMemoryBudget();
    if (kind == RunKind::kWrites && KeyFilter::GetMemorySize(entry_count) <= budget / 256 &&
        GetReservedMemory() < budget / 4 * 3) {
      filter_ = std::make_shared<KeyFilter>(entry_count);
    }
  }

  Status AddEntry(std::string_view key, std::string_view value) {
    if (filter_ != nullptr) filter_->AddKey(key);
    run_.ExtendBounds(kind_, key, value);
    return entries_.AddEntry(key, value);
  }

  StatusOr<SpilledRun> Finish() {
    TL_ASSIGN_OR_RETURN(const std::shared_ptr<const spill::FileRun> entries, entries_.Finish());
    run_.entries = entries;
    run_.filter = filter_;
    run_.byte_count = entries->byte_count();
    run_.entry_count = entries->entry_count();
    return std::move(run_);
  }

 private:
  // The memory of the index, and the cost of a search, both grow with the root of the size.
  static size_t ChooseBlockSize(uint64_t byte_count) {
    return static_cast<size_t>(4 * std::sqrt(static_cast<double>(byte_count)));
  }

  RunKind kind_;
  spill::FileRun::Builder entries_;
  std::shared_ptr<KeyFilter> filter_;
  SpilledRun run_;
};

class RangeListCursor final : public Cursor {
 public:
  explicit RangeListCursor(std::span<const KeyRange> ranges) : ranges_(ranges) {}

  bool Next() override {
    if (ranges_.empty()) return false;
    key_ = ranges_.front().begin;
    value_ = ranges_.front().end;
    ranges_ = ranges_.subspan(1);
    return true;
  }

 private:
  std::span<const KeyRange> ranges_;
};

// What a worker needs of a branch, which can end meanwhile.
struct BufferedState {
  std::shared_ptr<const WriteBuffer> writes;
  std::vector<Branch::UndoEntry> undo_log;
  size_t size = 0;
  std::vector<KeyRange> shared_locks;
  std::vector<KeyRange> exclusive_locks;
};

void AddNewestRun(RunKind kind, SpilledRun run, SpilledRuns& runs) {
  runs.GetRuns(kind).insert(runs.GetRuns(kind).begin(), std::move(run));
}

Status WriteVersions(const io::Environment& environment, const BufferedState& state,
                     SpilledRuns& runs) {
  if (state.writes == nullptr || state.writes->empty()) return OkStatus();
  // By key, and then the newest first.
  std::vector<const Branch::UndoEntry*> changes;
  changes.reserve(state.undo_log.size());
  for (const Branch::UndoEntry& entry : state.undo_log) changes.push_back(&entry);
  std::ranges::sort(changes, [](const Branch::UndoEntry* left, const Branch::UndoEntry* right) {
    return std::tie(left->key, right) < std::tie(right->key, left);
  });

  RunBuilder builder(environment, RunKind::kWrites, state.size, state.writes->size());
  auto change = changes.begin();
  std::string versions;
  for (const auto& [key, newest_value] : *state.writes) {
    versions.clear();
    const std::optional<std::string>* value = &newest_value;
    for (; change != changes.end() && (*change)->key == key; ++change) {
      AppendVersion((*change)->call_number, *value, &versions);
      value = &(*change)->previous_value;
    }
    if (versions.empty()) AppendVersion(/*call_number=*/0, *value, &versions);
    TL_RETURN_IF_ERROR(builder.AddEntry(key, versions));
  }
  TL_ASSIGN_OR_RETURN(SpilledRun run, builder.Finish());
  if (!state.undo_log.empty()) run.min_call_number = state.undo_log.front().call_number;
  AddNewestRun(RunKind::kWrites, std::move(run), runs);
  return OkStatus();
}

Status WriteLocks(const io::Environment& environment, RunKind kind, std::vector<KeyRange> ranges,
                  SpilledRuns& runs) {
  if (ranges.empty()) return OkStatus();
  std::ranges::sort(ranges, {}, &KeyRange::begin);
  RunBuilder builder(environment, kind, ranges.size() * sizeof(KeyRange), ranges.size());
  std::vector<std::unique_ptr<Cursor>> inputs;
  inputs.push_back(std::make_unique<RangeListCursor>(ranges));
  for (const std::unique_ptr<Cursor> cursor = UniteRanges(std::move(inputs)); cursor->Next();) {
    TL_RETURN_IF_ERROR(builder.AddEntry(cursor->key(), cursor->value()));
  }
  TL_ASSIGN_OR_RETURN(SpilledRun run, builder.Finish());
  AddNewestRun(kind, std::move(run), runs);
  return OkStatus();
}

// Blocks. On success it also frees `state`.
Status WriteRuns(const io::Environment& environment, BufferedState& state, SpilledRuns& runs) {
  TL_RETURN_IF_ERROR(WriteVersions(environment, state, runs));
  TL_RETURN_IF_ERROR(
      WriteLocks(environment, RunKind::kSharedLocks, std::move(state.shared_locks), runs));
  TL_RETURN_IF_ERROR(
      WriteLocks(environment, RunKind::kExclusiveLocks, std::move(state.exclusive_locks), runs));
  state = {};
  return OkStatus();
}

// Merges the newest runs of `kind` for as long as they fill a level.
Status MergeFullLevels(ShardState& shard, Branch& branch, RunKind kind) {
  for (;;) {
    auto runs = std::make_shared<SpilledRuns>(*branch.spilled_runs);
    std::vector<SpilledRun>& list = runs->GetRuns(kind);
    if (list.size() < kMergedRunCount || list[kMergedRunCount - 1].level != list[0].level)
      return OkStatus();
    const int level = list[0].level;
    const auto end =
        std::ranges::find_if(list, [&](const SpilledRun& run) { return run.level != level; });
    SpilledRuns inputs;
    inputs.GetRuns(kind).assign(list.begin(), end);
    list.erase(list.begin(), end);

    uint64_t byte_count = 0;
    uint64_t entry_count = 0;
    uint64_t min_call_number = std::numeric_limits<uint64_t>::max();
    for (const SpilledRun& run : inputs.GetRuns(kind)) {
      byte_count += run.byte_count;
      entry_count += run.entry_count;
      if (run.min_call_number < run.first_undone_call_number)
        min_call_number = std::min(min_call_number, run.min_call_number);
    }
    RunBuilder builder(shard.environment, kind, byte_count, entry_count);
    std::unique_ptr<Cursor> cursor;
    std::optional<SpilledRun> merged;
    const auto run_step = [&]() -> Status {
      if (cursor == nullptr) cursor = inputs.MergeRuns(kind, /*keeps_history=*/true);
      for (size_t size = 0; cursor->Next();) {
        TL_RETURN_IF_ERROR(builder.AddEntry(cursor->key(), cursor->value()));
        size += cursor->key().size() + cursor->value().size();
        if (size >= kMergeStepSize) return OkStatus();
      }
      TL_RETURN_IF_ERROR(cursor->status());
      TL_ASSIGN_OR_RETURN(merged, builder.Finish());
      return OkStatus();
    };
    while (!merged) {
      Status status;
      io::RunOnWorker(*shard.environment.compute_workers, [&] { status = run_step(); });
      if (branch.is_decided()) return MakeLostBranchError(branch.partition->id());
      TL_RETURN_IF_ERROR(branch.interruption);
      TL_RETURN_IF_ERROR(status);
    }
    merged->level = level + 1;
    merged->min_call_number = min_call_number;
    AddNewestRun(kind, *std::move(merged), *runs);
    branch.SetSpilledRuns(std::move(runs));
  }
}

}  // namespace

bool ShouldSpillBranch(const ShardState& shard, const Branch& branch, size_t next_size) {
  const EngineOptions& options = shard.options;
  const size_t size = branch.size - branch.spilled_size;
  if (size == 0) return false;
  if (size + next_size > options.max_unspilled_size ||
      (branch.writes != nullptr && branch.writes->size() >= options.max_branch_key_count)) {
    return true;
  }
  if (size <= EngineOptions().max_small_branch_size) [[likely]] {
    return false;
  }
  if (branch.held_locks.size() >
      (branch.spilled_runs == nullptr ? options.max_branch_key_count : kMaxLaterLockCount)) {
    return true;
  }

  // An idle branch keeps its memory, so the limit falls as the budget fills.
  const size_t budget = GetMemoryBudget();
  const size_t reserved_size = GetReservedMemory() + next_size;
  if (reserved_size > budget / 4 * 3) return true;
  if (reserved_size > budget / 2 && branch.memory_size * shard.partitions.size() > budget / 16)
    return true;
  return branch.memory_size > budget / (branch.spilled_runs == nullptr ? 4 : 16);
}

Status SpillBranch(ShardState& shard, Branch& branch) {
  // Two steps visit every lock, and all branches of a statement reach their limit at once.
  io::YieldFiber(io::WorkClass::kStatement);
  if (branch.is_decided()) return MakeLostBranchError(branch.partition->id());

  BufferedState state{.writes = branch.writes,
                      .undo_log = std::exchange(branch.undo_log, {}),
                      .size = branch.size - branch.spilled_size};
  const auto add_lock = [&](KeyRange keys, LockMode mode) {
    (mode == LockMode::kShared ? state.shared_locks : state.exclusive_locks)
        .push_back(std::move(keys));
  };
  for (const Lock* lock : branch.held_locks) {
    if (!branch.HasWritten(lock->key)) add_lock(MakeKeyRange(lock->key), lock->mode);
  }
  const bool spills_ranges = branch.held_ranges.size() >= kMinSpilledRangeCount;
  for (size_t i = 0; spills_ranges && i < branch.held_ranges.size(); ++i) {
    add_lock(branch.held_ranges[i].keys, branch.held_ranges[i].mode);
  }

  auto runs = std::make_shared<SpilledRuns>(branch.spilled_runs == nullptr ? SpilledRuns()
                                                                           : *branch.spilled_runs);
  Status status;
  io::RunOnWorker(*shard.environment.compute_workers,
                  [&] { status = WriteRuns(shard.environment, state, *runs); });
  io::YieldFiber(io::WorkClass::kStatement);
  if (branch.is_decided()) return MakeLostBranchError(branch.partition->id());
  if (!status.ok()) {
    branch.undo_log = std::move(state.undo_log);
    return status;
  }

  shard.long_work.DestroyInBackground(std::move(branch.writes));
  branch.SetSpilledRuns(std::move(runs));
  branch.partition->locks().RemoveSpilledLocks(branch, spills_ranges);
  // A spilled lock cannot be revoked.
  branch.lock_savepoint = branch.CreateLockSavepoint();
  shard.branches.ReleaseSpilledMemory(branch);

  for (const RunKind kind : kRunKinds) TL_RETURN_IF_ERROR(MergeFullLevels(shard, branch, kind));
  return branch.interruption;
}

}  // namespace twinleaf::transaction
