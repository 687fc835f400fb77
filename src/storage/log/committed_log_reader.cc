#include "storage/log/committed_log_reader.h"

#include <algorithm>
#include <utility>

#include "io/await_callback.h"

namespace twinleaf::storage {

CommittedLogReader::CommittedLogReader(LogWriter* log, const std::map<PartitionId, Lsn>& end_lsns,
                                       WallTime start_time)
    : log_(log),
      last_frame_(log->durable_frame()),
      end_{log->segments().back().number, log->segments().back().end_offset},
      offset_{std::ranges::find_if(log->segments(), [start_time](const SegmentInfo& segment) {
                return segment.end_time >= start_time;
              })->number} {
  for (const auto& [partition, lsn] : end_lsns) cursors_[partition].end_lsn = lsn;
}

bool CommittedLogReader::ReadNextRecords(Visitor visit) {
  offset_ = std::max(offset_, LogOffset{log_->segments().front().number, 0});
  if (offset_ >= end_ || next_frame_ > last_frame_) return false;
  const auto chunk = io::AwaitCallback<StatusOr<LogChunk>>(
      [this](auto callback) { log_->ReadChunk(offset_, callback); });
  if (chunk.ok()) AddChunk(*chunk, visit);
  offset_ = chunk.ok() ? chunk->end : LogOffset{offset_.segment + 1, 0};
  return true;
}

bool CommittedLogReader::HasReachedEnd(PartitionId partition) const {
  const Cursor& cursor = cursors_.at(partition);
  return cursor.visited_lsn == cursor.end_lsn;
}

void CommittedLogReader::AddChunk(const LogChunk& chunk, Visitor visit) {
  ByteReader frames(chunk.records);
  for (const auto& [frame, size] : chunk.frame_sizes) {
    // A frame that was not read can have replaced any tail.
    if (std::exchange(next_frame_, frame + 1) != frame) {
      for (auto& [partition, cursor] : cursors_) cursor.tail.clear();
    }
    if (frame > last_frame_) return;
    for (ByteReader reader(frames.ReadRaw(size)); !reader.empty();) {
      const RecordAddress address{frame, size - reader.remaining().size()};
      const LogRecord record = ReadLogRecord(reader);
      if (!reader.ok()) break;
      const auto cursor = cursors_.find(record.partition);
      if (cursor == cursors_.end()) continue;
      if (address < log_->GetFirstValidAddress(record.partition)) {
        cursor->second.tail.clear();
      } else {
        AddRecord(record, cursor->second, visit);
      }
    }
    if (frame < last_frame_) continue;
    for (auto& [partition, cursor] : cursors_) VisitTail(partition, cursor.end_lsn, cursor, visit);
  }
}

void CommittedLogReader::AddRecord(const LogRecord& record, Cursor& cursor, Visitor visit) {
  const Lsn lsn = record.position.lsn;
  std::deque<TailRecord>& tail = cursor.tail;
  while (!tail.empty() && tail.back().position.lsn >= lsn) tail.pop_back();
  if (!tail.empty() && tail.back().position.lsn + 1 != lsn) tail.clear();
  VisitTail(record.partition, std::min(record.committed_lsn, cursor.end_lsn), cursor, visit);
  if (lsn > cursor.visited_lsn) tail.push_back({record.position, std::string(record.batch)});
}

void CommittedLogReader::VisitTail(PartitionId partition, Lsn committed_lsn, Cursor& cursor,
                                   Visitor visit) {
  std::deque<TailRecord>& tail = cursor.tail;
  for (; !tail.empty() && tail.front().position.lsn <= committed_lsn; tail.pop_front()) {
    const auto& [position, batch] = tail.front();
    const Lsn previous_lsn = std::exchange(cursor.visited_lsn, position.lsn);
    visit({partition, position, batch, /*follows_gap=*/previous_lsn + 1 != position.lsn});
  }
}

}  // namespace twinleaf::storage
