#include "storage/lsm/write_layer.h"

#include <algorithm>
#include <bit>
#include <utility>

#include "storage/lsm/table_source.h"

namespace twinleaf::storage {
namespace {

constexpr size_t kMinIndexSize = 16;

// Moves the preceding deletions into the index of `newest`, until that has `size` entries.
void BuildIndex(RangeDeletion& newest, size_t size) {
  auto& index = newest.index;
  index.reserve(size);
  index.push_back({&newest});
  for (; index.size() < size; newest.older = newest.older->older) {
    const auto old_size = std::ssize(index);
    if (newest.older->index.empty()) index.push_back({newest.older});
    index.insert(index.end(), newest.older->index.begin(), newest.older->index.end());
    std::ranges::inplace_merge(
        index, index.begin() + old_size, {},
        [](const auto& entry) -> const std::string& { return entry.deletion->range.begin; });
  }
  const std::string* max_end = &index.front().deletion->range.end;
  for (RangeDeletion::IndexEntry& entry : index) {
    if (*max_end < entry.deletion->range.end) max_end = &entry.deletion->range.end;
    entry.max_end = max_end;
  }
}

}  // namespace

void WriteLayer::DeleteRange(KeyRange range, Sequence sequence) {
  auto& newest = newest_deletions_[GetKeyPartition(range.begin) % kDeletionListCount];
  const RangeDeletion* const older = newest;
  const size_t list_size = older == nullptr ? 1 : older->list_size + 1;
  deletions_.push_back({std::move(range), sequence, list_size, {}, older});
  if (list_size % kMinIndexSize == 0) {
    BuildIndex(deletions_.back(), size_t{1} << std::countr_zero(list_size));
  }
  newest = &deletions_.back();
}

Sequence WriteLayer::FindDeletionSequence(std::string_view key, Sequence sequence) const {
  Sequence deletion_sequence = 0;
  VisitRangeDeletions({key, key}, sequence, [&](const RangeDeletion& deletion) {
    deletion_sequence = std::max(deletion_sequence, deletion.sequence);
    return true;
  });
  return deletion_sequence;
}

std::shared_ptr<const Memtable> WriteLayer::FindMemtable() const {
  // The flag is set before the memtable is released.
  while (!is_spilled_) {
    if (auto memtable = readable_memtable_.lock()) return memtable;
  }
  return nullptr;
}

StatusOr<LookupResult> WriteLayer::Get(const LookupRequest& request, std::string* value) const {
  if (const std::shared_ptr<const Memtable> memtable = FindMemtable()) {
    if (!memtable->MayContain(request.key_hash)) return LookupResult::kNoEntry;
    const std::optional<StoredEntry> entry = memtable->FindEntry(request.key, request.sequence);
    return entry ? ResolveLookup(request, *entry, value) : LookupResult::kNoEntry;
  }
  return spilled_run_.Get(request, FilterUse::kRequired, value);
}

std::unique_ptr<EntrySource> WriteLayer::CreateSource(const ScanRequest& request) const {
  const std::shared_ptr<const Memtable> memtable = FindMemtable();
  return memtable ? memtable->CreateSource(request) : CreateTableSource(spilled_run_, request);
}

std::vector<KeyRange> WriteLayer::ListDeletedRanges() const {
  std::vector<KeyRange> ranges;
  ranges.reserve(deletions_.size());
  for (const RangeDeletion& deletion : deletions_) ranges.push_back(deletion.range);
  return ranges;
}

StatusOr<TableRun> WriteLayer::WriteLatestEntries(TableDirectory& directory) const {
  // Every read passes the filters of level 0, and they are small.
  TableRunWriter writer(&directory, {.filter_bits_per_key = 16});
  std::string_view previous_key;
  TL_RETURN_IF_ERROR(memtable_->VisitEntries([&](const StoredEntry& entry) {
    if (std::exchange(previous_key, entry.key) == entry.key ||
        entry.sequence < FindDeletionSequence(entry.key, kLatestSequence)) {
      return OkStatus();
    }
    return writer.AddEntry({entry.key, entry.value, 0, entry.is_deletion});
  }));
  return writer.FinishRun();
}

Status WriteLayer::SpillEntries(TableDirectory& directory) {
  TableRunWriter writer(&directory, {.reserved_size = directory.reserved_size()},
                        /*table_size=*/UINT64_MAX);
  TL_RETURN_IF_ERROR(
      memtable_->VisitEntries([&](const StoredEntry& entry) { return writer.AddEntry(entry); }));
  TL_ASSIGN_OR_RETURN(spilled_run_, writer.FinishRun());
  is_spilled_ = true;
  memtable_.reset();
  return OkStatus();
}

}  // namespace twinleaf::storage
