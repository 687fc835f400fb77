#include "storage/lsm/tree_reader.h"

#include <algorithm>
#include <optional>
#include <set>

#include "storage/lsm/bloom_filter.h"
#include "storage/lsm/entry_merger.h"
#include "storage/lsm/table_source.h"

namespace twinleaf::storage {
namespace {

constexpr size_t kMaxSpeculativeSkipCount = 256;
// A cursor with a limit of skipped rows fails at once if more range deletions overlap its range.
constexpr size_t kMaxLimitedDeletionCount = 64;

// Scans the range in parts, between the bounds of range deletions. So it reads no table for the
// keys that a range deletion covers.
class TreeCursor final : public Cursor {
 public:
  TreeCursor(std::shared_ptr<const TreeVersion> version, const ScanRequest& request,
             size_t max_skip_count)
      : version_(std::move(version)),
        range_{std::string(request.bounds.begin), std::string(request.bounds.end)},
        request_(request),
        max_skip_count_(max_skip_count) {
    // Tests whether the range ends at or before the successor of the prefix.
    const std::string_view prefix = GetKeyPrefix(range_.begin);
    if (!prefix.empty() &&
        (range_.end.starts_with(prefix) || range_.end == GetPrefixSuccessor(prefix))) {
      request_.prefix_hash = HashFilterKey(prefix);
    }
    for (const auto& layer : version_->layers) {
      layer->VisitRangeDeletions(range_, request.sequence, [&](const RangeDeletion& deletion) {
        if (max_skip_count != SIZE_MAX && bounds_.size() == 2 * kMaxLimitedDeletionCount) {
          status_ = GetCacheMissError();
        } else if (deletion.range.begin < deletion.range.end) {
          bounds_.push_back({deletion.range.begin, deletion.sequence, request.is_forward()});
          bounds_.push_back({deletion.range.end, deletion.sequence, !request.is_forward()});
        }
        return status_.ok();
      });
    }
    if (!status_.ok()) return;
    std::ranges::sort(bounds_, [this](const DeletionBound& left, const DeletionBound& right) {
      return Precedes(right.key, left.key);
    });
  }

  bool Next() override {
    for (size_t skip_count = 0; status_.ok();) {
      const StoredEntry* const entry = merger_ ? merger_->Next() : nullptr;
      if (entry == nullptr) {
        if (merger_) status_ = merger_->status();
        if (!status_.ok() || remaining_bounds_.empty()) break;
        StartNextPart();
      } else if (IsDeleted(*entry)) {
        if (++skip_count == max_skip_count_) status_ = GetCacheMissError();
      } else if (entry->value.size() > kMaxCacheOnlyValueSize &&
                 request_.mode == ReadMode::kCacheOnly) {
        status_ = GetCacheMissError();
      } else {
        key_ = entry->key;
        value_ = entry->value;
        return true;
      }
    }
    return false;
  }

  std::span<const Entry> NextBatch() override {
    if (request_.mode == ReadMode::kCacheOnly) return Cursor::NextBatch();
    if (!Next()) return {};
    if (batch_.empty()) batch_.resize(1);
    batch_[0] = {key_, value_};
    size_t row_count = 1;
    for (EntrySource::Batch entries; !(entries = merger_->TakeBufferedEntries()).empty();) {
      if (batch_.size() < row_count + entries.size()) batch_.resize(row_count + entries.size());
      for (const StoredEntry& entry : entries) {
        batch_[row_count] = {entry.key, entry.value};
        row_count += IsDeleted(entry) ? 0 : 1;
      }
    }
    return std::span(batch_).first(row_count);
  }

 private:
  struct DeletionBound {
    std::string_view key;
    Sequence sequence = 0;
    bool is_start = false;  // In the direction of the scan.
  };

  bool Precedes(std::string_view left, std::string_view right) const {
    return request_.is_forward() ? left < right : right < left;
  }

  bool IsDeleted(const StoredEntry& entry) const {
    return entry.is_deletion || entry.sequence < min_sequence_;
  }

  void StartNextPart() {
    KeyBounds& part = request_.bounds = remaining_bounds_;
    const bool is_forward = request_.is_forward();
    const std::string_view start = is_forward ? part.begin : part.end;
    for (; !bounds_.empty() && !Precedes(start, bounds_.back().key); bounds_.pop_back()) {
      const DeletionBound& bound = bounds_.back();
      if (bound.is_start) {
        deletion_sequences_.insert(bound.sequence);
      } else {
        deletion_sequences_.erase(deletion_sequences_.find(bound.sequence));
      }
    }
    std::string_view& limit = is_forward ? part.end : part.begin;
    if (!bounds_.empty() && Precedes(bounds_.back().key, limit)) limit = bounds_.back().key;
    (is_forward ? remaining_bounds_.begin : remaining_bounds_.end) = limit;
    min_sequence_ = deletion_sequences_.empty() ? 0 : *deletion_sequences_.rbegin();
    merger_.emplace(request_.direction);
    for (const auto& layer : version_->layers) merger_->AddSource(layer->CreateSource(request_));
    if (min_sequence_ > 0) return;
    const LevelSet& levels = *version_->levels;
    for (const TableRun& run : levels.runs) {
      if (run.empty()) continue;
      merger_->AddSource(CreateTableSource(run, request_, levels.GetFilterUse(run)));
    }
  }

  const std::shared_ptr<const TreeVersion> version_;
  const KeyRange range_;
  KeyBounds remaining_bounds_{range_};  // Without the present part.
  ScanRequest request_;                 // For the present part.
  const size_t max_skip_count_;
  std::vector<DeletionBound> bounds_;  // Those that the scan has not reached, the next one last.
  std::multiset<Sequence> deletion_sequences_;  // Of the deletions of the present part.
  Sequence min_sequence_ = 0;
  std::optional<EntryMerger> merger_;
  std::vector<Entry> batch_;
};

}  // namespace

StatusOr<bool> TreeReader::Get(std::string_view key, ReadMode mode, std::string* value) const {
  LookupRequest request{key, HashFilterKey(key), sequence_, mode};
  for (const auto& layer : version_->layers) {
    request.min_sequence = layer->FindDeletionSequence(key, sequence_);
    TL_ASSIGN_OR_RETURN(const LookupResult result, layer->Get(request, value));
    if (result != LookupResult::kNoEntry || request.min_sequence > 0) {
      return result == LookupResult::kFound;
    }
  }
  const LevelSet& levels = *version_->levels;
  for (const TableRun& run : levels.runs) {
    if (run.empty()) continue;
    TL_ASSIGN_OR_RETURN(const LookupResult result,
                        run.Get(request, levels.GetFilterUse(run), value));
    if (result != LookupResult::kNoEntry) return result == LookupResult::kFound;
  }
  return false;
}

std::unique_ptr<Cursor> TreeReader::CreateCursor(const KeyRange& range, ScanDirection direction,
                                                 ReadMode mode, bool is_speculative) const {
  size_t max_skip_count = mode == ReadMode::kCacheOnly ? kMaxCacheOnlySkipCount : SIZE_MAX;
  if (is_speculative) max_skip_count = kMaxSpeculativeSkipCount;
  return std::make_unique<TreeCursor>(version_, ScanRequest{range, direction, sequence_, mode},
                                      max_skip_count);
}

std::unique_ptr<Cursor> TreeReader::ScanUncached(const KeyRange& range, ScanDirection direction,
                                                 ReadMode mode) const {
  ScanRequest request{range, direction, sequence_, mode};
  request.cache_use = io::CacheUse::kDirect;
  return std::make_unique<TreeCursor>(
      version_, request, mode == ReadMode::kCacheOnly ? kMaxCacheOnlySkipCount : SIZE_MAX);
}

std::set<PartitionId> TreeReader::ListStoredPartitions() const {
  std::set<PartitionId> partitions;
  for (const TableRun& run : version_->levels->runs) {
    for (const TableSlice& slice : run.slices()) {
      for (const Table::Segment& segment : slice.table->FindSegments(slice.range)) {
        partitions.insert(GetKeyPartition(segment.first_key));
      }
    }
  }
  return partitions;
}

}  // namespace twinleaf::storage
