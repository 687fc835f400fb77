#include "spill/external_sorter.h"

#include <algorithm>
#include <utility>

#include "base/check.h"
#include "spill/key_prefix.h"

namespace twinleaf::spill {
namespace {

constexpr size_t kMaxSequenceEntryCount = 8192;
constexpr size_t kMaxSequenceSize = size_t{1} << 20;
constexpr size_t kBlockSize = size_t{16} << 10;
// The runs of a level are merged at this count, or when one block of each reaches this size.
constexpr size_t kMaxMergedRunCount = 64;
constexpr size_t kMaxMergeMemorySize = size_t{2} << 20;

}  // namespace

void ExternalSorter::Sequence::Sort() {
  // Offsets break ties, which makes the sort stable.
  std::ranges::sort(entries, [this](const Entry& left, const Entry& right) {
    if (left.key_prefix != right.key_prefix) return left.key_prefix < right.key_prefix;
    const int order = GetKey(left).compare(GetKey(right));
    return order != 0 ? order < 0 : left.offset < right.offset;
  });
}

void ExternalSorter::Buffer::AddEntry(std::string_view key, std::string_view value) {
  // The padding byte gives empty entries distinct offsets.
  const size_t size = key.size() + value.size() + 1;
  if (sequences.empty()) {
    sequences.emplace_back();
  } else if (Sequence& last = sequences.back(); last.entries.size() == kMaxSequenceEntryCount ||
                                                last.bytes.size() + size > kMaxSequenceSize) {
    last.Sort();
    if (last.bytes.size() <= kMaxSequenceSize) last.bytes.shrink_to_fit();
    last.entries.shrink_to_fit();
    sequences.emplace_back();
  }
  Sequence& sequence = sequences.back();
  sequence.entries.push_back({LoadKeyPrefix(key), sequence.bytes.size(), key.size(), value.size()});
  sequence.bytes.reserve(sequence.bytes.size() + size);
  sequence.bytes.append(key).append(value).push_back('\0');
  ++entry_count;
  byte_count += size;
}

void ExternalSorter::AddEntry(std::string_view key, std::string_view value) {
  buffer_.AddEntry(key, value);
}

Status ExternalSorter::Spill(const io::Environment& environment) {
  if (buffer_.entry_count == 0) return OkStatus();
  TL_RETURN_IF_ERROR(WriteRun(environment, runs_.size(), /*level=*/0,
                              [this](EntryVisitor visit) { return MergeSequences(visit); }));
  spilled_size_ += runs_.back().entries->byte_count();
  buffer_ = {};

  for (int level = 0;; ++level) {
    size_t first_run = runs_.size();
    size_t memory_size = 0;
    for (; first_run > 0 && runs_[first_run - 1].level == level; --first_run) {
      memory_size += runs_[first_run - 1].entries->max_block_size();
    }
    const size_t run_count = runs_.size() - first_run;
    if (run_count < (memory_size < kMaxMergeMemorySize ? kMaxMergedRunCount : 2)) return OkStatus();
    TL_RETURN_IF_ERROR(WriteRun(environment, first_run, level + 1,
                                [&](EntryVisitor visit) { return MergeRuns(first_run, visit); }));
  }
}

StatusOr<Cursor::Entry> ExternalSorter::Truncate() {
  Buffer kept;
  TL_RETURN_IF_ERROR(MergeSequences([&](std::string_view key, std::string_view value) {
    kept.AddEntry(key, value);
    return OkStatus();
  }));
  buffer_ = std::move(kept);
  const Sequence& last = buffer_.sequences.back();
  return Cursor::Entry{last.GetKey(last.entries.back()), last.GetValue(last.entries.back())};
}

Status ExternalSorter::VisitEntries(EntryVisitor visit) {
  if (runs_.empty()) return MergeSequences(visit);
  TL_CHECK(buffer_.entry_count == 0);
  return MergeRuns(0, visit);
}

Status ExternalSorter::MergeSequences(EntryVisitor visit) {
  if (buffer_.entry_count == 0) return OkStatus();
  buffer_.sequences.back().Sort();

  struct Position {
    const Sequence* sequence;
    const Entry* entry;
  };
  absl::InlinedVector<Position, 2> heap;
  for (const Sequence& sequence : buffer_.sequences)
    heap.push_back({&sequence, sequence.entries.data()});
  const auto is_later = [](Position left, Position right) {
    if (left.entry->key_prefix != right.entry->key_prefix)
      return left.entry->key_prefix > right.entry->key_prefix;
    const int order =
        left.sequence->GetKey(*left.entry).compare(right.sequence->GetKey(*right.entry));
    return order != 0 ? order > 0 : left.sequence > right.sequence;
  };
  std::ranges::make_heap(heap, is_later);
  for (uint64_t count = 0; count < limit_ && !heap.empty(); ++count) {
    std::ranges::pop_heap(heap, is_later);
    auto& [sequence, entry] = heap.back();
    TL_RETURN_IF_ERROR(count_entry_());
    TL_RETURN_IF_ERROR(visit(sequence->GetKey(*entry), sequence->GetValue(*entry)));
    if (entry++ == &sequence->entries.back()) {
      heap.pop_back();
    } else {
      std::ranges::push_heap(heap, is_later);
    }
  }
  return OkStatus();
}

Status ExternalSorter::MergeRuns(size_t first_run, EntryVisitor visit) {
  std::vector<std::unique_ptr<Cursor>> inputs;
  MemoryReservation memory;
  for (size_t i = first_run; i < runs_.size(); ++i) {
    inputs.push_back(runs_[i].entries->Scan({}, ScanDirection::kForward, IoMode::kSuspending));
    memory.ForceResize(memory.size() + runs_[i].entries->max_block_size());
  }
  MergingCursor cursor(std::move(inputs), ScanDirection::kForward);
  for (uint64_t count = 0; count < limit_ && cursor.Next(); ++count) {
    TL_RETURN_IF_ERROR(count_entry_());
    TL_RETURN_IF_ERROR(visit(cursor.key(), cursor.value()));
  }
  return cursor.status();
}

Status ExternalSorter::WriteRun(const io::Environment& environment, size_t first_run, int level,
                                absl::FunctionRef<Status(EntryVisitor)> produce) {
  const bool shares_file = first_run > 0 && runs_[first_run - 1].level == level;
  FileRun::Builder builder(
      shares_file ? runs_[first_run - 1].entries->file() : std::make_shared<SpillFile>(environment),
      kBlockSize, /*is_searchable=*/false, IoMode::kSuspending);
  TL_RETURN_IF_ERROR(produce(
      [&](std::string_view key, std::string_view value) { return builder.AddEntry(key, value); }));
  TL_ASSIGN_OR_RETURN(std::shared_ptr<const FileRun> entries, builder.Finish());
  runs_.resize(first_run);
  runs_.push_back({std::move(entries), level});
  return OkStatus();
}

}  // namespace twinleaf::spill
