#include "replication/witness/record_range.h"

#include <algorithm>

namespace twinleaf::replication {

void WriteRecordRange(const RecordRange& range, ByteWriter& writer) {
  writer.WriteVarint(range.previous_epoch);
  writer.WriteVarint(range.epoch);
  writer.WriteVarint(range.first_lsn);
  writer.WriteVarint(range.last_lsn);
  writer.WriteVarint(range.committed_lsn);
}

RecordRange ReadRecordRange(ByteReader& reader) {
  const RecordRange range{reader.ReadVarint(), reader.ReadVarint(), reader.ReadVarint(),
                          reader.ReadVarint(), reader.ReadVarint()};
  if (range.previous_epoch > range.epoch || range.first_lsn == 0 ||
      range.first_lsn > range.last_lsn || range.last_lsn == UINT64_MAX ||
      range.committed_lsn > range.last_lsn) {
    reader.MarkFailed();
  }
  return range;
}

LogPosition RecordChain::GetPosition(Lsn lsn) const {
  return {std::ranges::lower_bound(epoch_ends, lsn, {}, &LogPosition::lsn)->epoch, lsn};
}

void RecordRangeSet::Add(RecordRange range) {
  auto entry = ranges_.lower_bound({range.epoch, range.first_lsn - 1});
  while (entry != ranges_.end() && entry->second.epoch == range.epoch &&
         entry->second.first_lsn <= range.last_lsn + 1) {
    const RecordRange& other = entry->second;
    if (other.first_lsn < range.first_lsn) {
      range.previous_epoch = other.previous_epoch;
      range.first_lsn = other.first_lsn;
    }
    range.last_lsn = std::max(range.last_lsn, other.last_lsn);
    range.committed_lsn = std::max(range.committed_lsn, other.committed_lsn);
    entry = ranges_.erase(entry);
  }
  ranges_.emplace_hint(entry, range.GetLastPosition(), range);
}

const RecordRange* RecordRangeSet::Find(LogPosition position) const {
  const auto entry = ranges_.lower_bound(position);
  return entry != ranges_.end() && entry->second.Contains(position) ? &entry->second : nullptr;
}

std::optional<LogPosition> RecordRangeSet::FindMissingPosition(const RecordRangeSet& other) const {
  for (const auto& [last, range] : other.ranges_) {
    LogPosition position{range.epoch, range.first_lsn};
    if (const RecordRange* own = Find(position)) position.lsn = own->last_lsn + 1;
    if (position <= last) return position;
  }
  return std::nullopt;
}

RecordChain RecordRangeSet::GetChain(LogPosition end) const {
  RecordChain chain{.epoch_ends = {end}};
  LogPosition position = end;
  while (const RecordRange* range = Find(position)) {
    chain.committed_lsn =
        std::max(chain.committed_lsn, std::min(range->committed_lsn, position.lsn));
    position = range->GetPreviousPosition();
    if (position.epoch != range->epoch) chain.epoch_ends.push_back(position);
  }
  std::ranges::reverse(chain.epoch_ends);
  chain.first_lsn = position.lsn + 1;
  return chain;
}

}  // namespace twinleaf::replication
