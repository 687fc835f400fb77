#include "execution/operators/alternative_indexes.h"

#include <algorithm>

#include "execution/operators/key_intervals.h"
#include "execution/row_buffer.h"

namespace twinleaf::execution {
namespace {

// Returns the parts of `ranges` that can have entries in the current partition.
StatusOr<std::vector<KeyRange>> EvaluateLocalRanges(const IndexCodec& codec,
                                                    std::span<const plan::IndexRange> ranges,
                                                    Frame& frame) {
  KeyIntervals intervals;
  TL_RETURN_IF_ERROR(EvaluateRanges(codec, ranges, frame, &intervals));
  const PartitionId partition = frame.partition()->GetPartitionId();
  std::vector<KeyRange> local_ranges;
  for (KeyInterval& interval : intervals) {
    if (interval.partition.value_or(partition) != partition) continue;
    if (interval.is_point) interval.range.end = interval.range.begin + '\0';
    local_ranges.push_back(std::move(interval.range));
  }
  return local_ranges;
}

}  // namespace

AlternativeIndexes::AlternativeIndexes(const plan::Scan& scan, bool locks_ranges)
    : scanned_codec_(*scan.table, scan.table->indexes[scan.index]),
      primary_codec_(*scan.table, scan.table->GetPrimaryIndex()),
      lock_(locks_ranges ? scan.lock : std::nullopt) {
  for (const plan::IndexUnion& alternative : scan.alternatives) {
    std::vector<Search>& searches = alternatives_.emplace_back();
    for (const auto& [index, ranges] : alternative) {
      IndexCodec codec(*scan.table, scan.table->indexes[index]);
      const bool covers_key = scanned_codec_.is_primary() ||
                              std::ranges::all_of(scanned_codec_.index().columns,
                                                  [&](const catalog::IndexColumn& column) {
                                                    return codec.Covers(column.position);
                                                  });
      searches.push_back({std::move(codec), ranges, covers_key});
    }
  }
}

StatusOr<std::optional<size_t>> AlternativeIndexes::FindShortAlternative(Frame& frame,
                                                                         size_t max_entry_count,
                                                                         size_t first) const {
  for (size_t i = 0; i < alternatives_.size(); ++i) {
    const size_t alternative = (first + i) % alternatives_.size();
    size_t entry_count = 0;
    for (const Search& search : alternatives_[alternative]) {
      TL_ASSIGN_OR_RETURN(const size_t count,
                          CountEntries(search, frame, max_entry_count - entry_count));
      entry_count += count;
      if (entry_count > max_entry_count) break;
    }
    if (entry_count <= max_entry_count) return alternative;
    // The entries of the chosen alternative are counted when the scan reads their rows.
    frame.CountReadRows(entry_count);
  }
  return std::nullopt;
}

StatusOr<AlternativeIndexes::Keys> AlternativeIndexes::FindKeys(Frame& frame, size_t alternative,
                                                                MemoryCharge& charge) const {
  Keys keys;
  std::string key;
  for (const Search& search : alternatives_[alternative]) {
    TL_RETURN_IF_ERROR(VisitRows(search, frame, [&](RowView row) {
      scanned_codec_.EncodeKey(row, &key);
      keys.insert(key);
      return charge.Add(key.size() + kHashEntrySize);
    }));
  }
  return keys;
}

StatusOr<size_t> AlternativeIndexes::CountEntries(const Search& search, Frame& frame,
                                                  size_t max_count) {
  // Each range costs a seek in each partition, even if it is empty.
  if (search.ranges.size() > max_count + 1 && !CanRouteRanges(search.codec, search.ranges))
    return max_count + 1;
  TL_ASSIGN_OR_RETURN(const auto ranges, EvaluateLocalRanges(search.codec, search.ranges, frame));
  size_t count = 0;
  for (const KeyRange& range : ranges) {
    const std::unique_ptr<Cursor> cursor = frame.partition()->Scan(range, ScanDirection::kForward);
    for (auto batch = cursor->NextBatch(); !batch.empty(); batch = cursor->NextBatch()) {
      count += batch.size();
      if (count > max_count) return max_count + 1;
    }
    TL_RETURN_IF_ERROR(cursor->status());
  }
  return count;
}

Status AlternativeIndexes::VisitRows(const Search& search, Frame& frame,
                                     absl::FunctionRef<Status(RowView)> visit) const {
  access::PartitionAccess& partition = *frame.partition();
  Row row;
  std::string row_key;
  std::string row_value;
  const auto locate_and_lock_row = [&](std::string_view entry_value) -> Status {
    TL_RETURN_IF_ERROR(search.codec.DecodeValue(entry_value, &row));
    if (search.codec.is_primary()) return OkStatus();
    primary_codec_.EncodeKey(row, &row_key);
    return lock_ ? partition.Lock(row_key, lock_->mode, GetLockWait(*lock_)) : OkStatus();
  };
  const auto open_cursor = [&](const KeyRange& range) {
    if (!lock_) return partition.Scan(range, ScanDirection::kForward);
    access::RangeLock lock{lock_->mode, GetLockWait(*lock_)};
    if (!search.codec.is_primary()) lock.lock_row = locate_and_lock_row;
    return partition.ScanAndLock(range, ScanDirection::kForward, lock);
  };
  TL_ASSIGN_OR_RETURN(const auto ranges, EvaluateLocalRanges(search.codec, search.ranges, frame));
  for (const KeyRange& range : ranges) {
    const std::unique_ptr<Cursor> cursor = open_cursor(range);
    while (cursor->Next()) {
      TL_RETURN_IF_ERROR(frame.CountRow());
      TL_RETURN_IF_ERROR(locate_and_lock_row(cursor->value()));
      if (!search.covers_scanned_key) {
        TL_ASSIGN_OR_RETURN(const bool exists, partition.Get(row_key, &row_value));
        if (!exists) continue;
        TL_RETURN_IF_ERROR(primary_codec_.DecodeValue(row_value, &row));
      }
      TL_RETURN_IF_ERROR(visit(row));
    }
    TL_RETURN_IF_ERROR(cursor->status());
  }
  return OkStatus();
}

}  // namespace twinleaf::execution
