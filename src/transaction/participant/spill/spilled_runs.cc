#include "transaction/participant/spill/spilled_runs.h"

#include <algorithm>
#include <utility>

#include "access/sorted_run.h"
#include "base/bytes.h"
#include "base/errors.h"
#include "storage/write_batch.h"
#include "transaction/participant/spill/key_filter.h"

namespace twinleaf::transaction {
namespace {

using spill::IoMode;
using Cursors = std::vector<std::unique_ptr<Cursor>>;

constexpr size_t kMaxBoundCount = 256;
// The versions of one key are one entry, which may take this part of the memory budget.
constexpr size_t kHistoryBudgetDivisor = 8;

struct Version {
  uint64_t call_number = 0;
  std::optional<std::string_view> value;
};

Version ReadVersion(ByteReader& reader) {
  Version version{.call_number = reader.ReadVarint()};
  if (reader.ReadBool()) version.value = reader.ReadString();
  return version;
}

// `end` is that of a KeyRange.
bool IsBelowEnd(std::string_view key, std::string_view end) { return end.empty() || key < end; }

class WriteCursor final : public Cursor {
 public:
  WriteCursor(Cursors inputs, std::vector<uint64_t> first_undone_call_numbers,
              ScanDirection direction, bool keeps_history)
      : entries_(std::move(inputs), direction),
        first_undone_call_numbers_(std::move(first_undone_call_numbers)),
        keeps_history_(keeps_history),
        has_entry_(entries_.Next()) {}

  bool Next() override {
    const bool has_key = has_entry_;
    if (has_key) current_key_ = entries_.key();
    versions_.clear();
    for (; has_entry_ && entries_.key() == current_key_ && status_.ok();
         has_entry_ = entries_.Next()) {
      AddVersions();
    }
    key_ = current_key_;
    value_ = versions_;
    status_.Update(entries_.status());
    return has_key && status_.ok();
  }

 private:
  void AddVersions() {
    for (ByteReader reader(entries_.value());
         !reader.empty() && (keeps_history_ || versions_.empty());) {
      const auto [call_number, value] = ReadVersion(reader);
      if (call_number >= first_undone_call_numbers_[entries_.input_index()] ||
          (!versions_.empty() && call_number == last_call_number_)) {
        continue;
      }
      if (const size_t limit = GetMemoryBudget() / kHistoryBudgetDivisor;
          versions_.size() > limit) {
        status_ = MakeError(errors::kTransactionTooLarge,
                            "the transaction has written more than {} bytes of versions of one row",
                            limit);
        return;
      }
      AppendVersion(call_number, value, &versions_);
      last_call_number_ = call_number;
    }
  }

  spill::MergingCursor entries_;
  std::vector<uint64_t> first_undone_call_numbers_;  // By input.
  bool keeps_history_;
  bool has_entry_;  // `entries_` is at the first entry of the next key.
  std::string current_key_;
  std::string versions_;
  uint64_t last_call_number_ = 0;
};

// Returns the union of ranges that are sorted by their begin keys.
class RangeUnionCursor final : public Cursor {
 public:
  explicit RangeUnionCursor(Cursors inputs)
      : ranges_(std::move(inputs), ScanDirection::kForward), has_range_(ranges_.Next()) {}

  bool Next() override {
    const bool has_union = has_range_;
    if (has_union) {
      union_.begin = ranges_.key();
      union_.end = ranges_.value();
    }
    for (; has_range_ && (union_.end.empty() || ranges_.key() <= union_.end);
         has_range_ = ranges_.Next()) {
      if (!union_.end.empty() && IsBelowEnd(union_.end, ranges_.value()))
        union_.end = ranges_.value();
    }
    key_ = union_.begin;
    value_ = union_.end;
    status_ = ranges_.status();
    return has_union && status_.ok();
  }

 private:
  spill::MergingCursor ranges_;
  bool has_range_;  // `ranges_` is at the first range of the next union.
  KeyRange union_;
};

}  // namespace

void AppendVersion(uint64_t call_number, std::optional<std::string_view> value,
                   std::string* versions) {
  ByteWriter writer(versions);
  writer.WriteVarint(call_number);
  writer.WriteBool(value.has_value());
  if (value) writer.WriteString(*value);
}

std::optional<std::string_view> GetNewestValue(std::string_view versions) {
  ByteReader reader(versions);
  return ReadVersion(reader).value;
}

std::unique_ptr<Cursor> UniteRanges(Cursors inputs) {
  return std::make_unique<RangeUnionCursor>(std::move(inputs));
}

void SpilledRun::ExtendBounds(RunKind kind, std::string_view key, std::string_view value) {
  if (bounds.empty() ||
      (bounds.size() < kMaxBoundCount &&
       !bounds.back().begin.starts_with(key.substr(0, access::kIndexPrefixSize)))) {
    bounds.push_back({std::string(key), {}});
  }
  if (kind == RunKind::kWrites) {
    bounds.back().end.assign(key).push_back('\0');
  } else {
    bounds.back().end = value;
  }
}

bool SpilledRun::MayOverlap(const KeyRange& range) const {
  const auto bound = std::ranges::partition_point(
      bounds, [&](const KeyRange& keys) { return !IsBelowEnd(range.begin, keys.end); });
  if (bound == bounds.end() || !IsBelowEnd(bound->begin, range.end)) return false;
  const bool is_single_key = range.end.size() == range.begin.size() + 1 &&
                             range.end.back() == '\0' && range.end.starts_with(range.begin);
  return filter == nullptr || !is_single_key || filter->MayContain(range.begin);
}

std::unique_ptr<Cursor> SpilledRuns::ScanWrites(const KeyRange& range, ScanDirection direction,
                                                IoMode mode, bool keeps_history) const {
  Cursors inputs;
  std::vector<uint64_t> first_undone_call_numbers;
  for (const SpilledRun& run : GetRuns(RunKind::kWrites)) {
    if (!run.MayOverlap(range)) continue;
    inputs.push_back(run.entries->Scan(range, direction, mode));
    first_undone_call_numbers.push_back(run.first_undone_call_number);
  }
  return std::make_unique<WriteCursor>(std::move(inputs), std::move(first_undone_call_numbers),
                                       direction, keeps_history);
}

std::unique_ptr<Cursor> SpilledRuns::MergeRuns(RunKind kind, bool keeps_history) const {
  if (kind == RunKind::kWrites)
    return ScanWrites({}, ScanDirection::kForward, IoMode::kBlocking, keeps_history);
  Cursors inputs;
  for (const SpilledRun& run : GetRuns(kind))
    inputs.push_back(run.entries->Scan({}, ScanDirection::kForward, IoMode::kBlocking));
  return UniteRanges(std::move(inputs));
}

Status SpilledRuns::FindWrite(std::string_view key, IoMode mode, std::string* versions) const {
  versions->clear();
  const KeyRange range = MakeKeyRange(key);
  if (std::ranges::none_of(GetRuns(RunKind::kWrites),
                           [&](const SpilledRun& run) { return run.MayOverlap(range); })) {
    return OkStatus();
  }
  const std::unique_ptr<Cursor> cursor = ScanWrites(range, ScanDirection::kForward, mode);
  if (cursor->Next()) versions->assign(cursor->value());
  return cursor->status();
}

StatusOr<bool> SpilledRuns::HasConflictingLock(const KeyRange& range, access::LockMode lock_mode,
                                               IoMode mode) const {
  for (const RunKind kind : kRunKinds) {
    if (kind == RunKind::kSharedLocks && lock_mode == access::LockMode::kShared) continue;
    for (const SpilledRun& run : GetRuns(kind)) {
      if (!run.MayOverlap(range)) continue;
      // Of disjoint ranges, the last one that begins before the end reaches farthest.
      const std::unique_ptr<Cursor> cursor =
          kind == RunKind::kWrites
              ? run.entries->Scan(range, ScanDirection::kForward, mode)
              : run.entries->Scan({{}, range.end}, ScanDirection::kBackward, mode);
      if (cursor->Next() && (kind == RunKind::kWrites || IsBelowEnd(range.begin, cursor->value())))
        return true;
      TL_RETURN_IF_ERROR(cursor->status());
    }
  }
  return false;
}

StatusOr<std::string> SpilledWriteReader::ReadBatch() {
  using Kind = storage::Mutation::Kind;
  if (writes_ == nullptr)
    writes_ = runs_->ScanWrites(range_, ScanDirection::kForward, IoMode::kBlocking);
  std::string batch;
  while (batch.size() <= batch_size_ && writes_->Next()) {
    if (writes_->value().empty()) continue;
    const std::optional<std::string_view> value = GetNewestValue(writes_->value());
    storage::AppendMutation(
        {value ? Kind::kPut : Kind::kDelete, writes_->key(), value.value_or("")}, &batch);
  }
  TL_RETURN_IF_ERROR(writes_->status());
  return batch;
}

bool SpilledRuns::HasWrites() const {
  return std::ranges::any_of(GetRuns(RunKind::kWrites), [](const SpilledRun& run) {
    return run.min_call_number < run.first_undone_call_number;
  });
}

void SpilledRuns::UndoCalls(uint64_t first_call_number) {
  for (SpilledRun& run : GetRuns(RunKind::kWrites)) {
    run.first_undone_call_number = std::min(run.first_undone_call_number, first_call_number);
  }
}

}  // namespace twinleaf::transaction
