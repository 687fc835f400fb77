#include "storage/log/committed_log_reader.h"

#include <algorithm>
#include <utility>

#include "io/await_callback.h"

namespace twinleaf::storage {

CommittedLogReader::CommittedLogReader(LogWriter* log, const std::map<PartitionId, Lsn>& end_lsns,
                                       WallTime start_time)
    : log_(log) {
  SkipSegmentsBefore(start_time);
  Extend(end_lsns);
}

void CommittedLogReader::SkipSegmentsBefore(WallTime start_time) {
  const auto first = std::ranges::find_if(
      log_->segments(),
      [start_time](const SegmentInfo& segment) { return segment.end_time >= start_time; });
  offset_ = std::max(offset_, LogOffset{first->number, 0});
}

void CommittedLogReader::Extend(const std::map<PartitionId, Lsn>& end_lsns) {
  last_frame_ = log_->durable_frame();
  end_ = {log_->segments().back().number, log_->segments().back().end_offset};
  for (const auto& [partition, lsn] : end_lsns) {
    cursors_[partition].end_lsn = lsn;
    cursors_[partition].copy_start = log_->GetFirstValidAddress(partition);
  }
}

bool CommittedLogReader::ReadNextRecords(Visitor visit) {
  offset_ = std::max(offset_, LogOffset{log_->segments().front().number, 0});
  if (offset_ >= end_ || next_frame_ > last_frame_) {
    if (next_frame_ > last_frame_) VisitCommittedTails(visit);
    return false;
  }
  const auto chunk = io::AwaitCallback<StatusOr<LogChunk>>(
      [this](auto callback) { log_->ReadChunk(offset_, callback, end_); });
  if (chunk.ok()) AddChunk(*chunk, visit);
  offset_ = chunk.ok() ? chunk->end : std::min(LogOffset{offset_.segment + 1, 0}, end_);
  return true;
}

bool CommittedLogReader::HasReachedEnd(PartitionId partition) const {
  const Cursor& cursor = cursors_.at(partition);
  return cursor.visited_position.lsn == cursor.end_lsn;
}

size_t CommittedLogReader::SumBufferedSizes() const {
  size_t size = 0;
  for (const auto& [partition, cursor] : cursors_) {
    for (const TailRecord& record : cursor.tail) size += sizeof(record) + record.batch.size();
  }
  return size;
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
      if (cursor != cursors_.end()) AddRecord(record, address, cursor->second, visit);
    }
    if (frame == last_frame_) VisitCommittedTails(visit);
  }
}

void CommittedLogReader::VisitCommittedTails(Visitor visit) {
  for (auto& [partition, cursor] : cursors_) {
    const auto discard_count = log_->CountLaterDiscards(partition, cursor.last_address);
    if (!discard_count || discard_count != log_->CountLaterDiscards(partition, cursor.copy_start)) {
      continue;
    }
    VisitTail(partition, cursor.end_lsn, cursor, visit);
  }
}

void CommittedLogReader::AddRecord(const LogRecord& record, RecordAddress address, Cursor& cursor,
                                   Visitor visit) const {
  const Lsn lsn = record.position.lsn;
  std::deque<TailRecord>& tail = cursor.tail;
  const auto discard_count = log_->CountLaterDiscards(record.partition, address);
  const RecordAddress last_address = std::exchange(cursor.last_address, address);
  if (discard_count != log_->CountLaterDiscards(record.partition, last_address)) tail.clear();
  if (!discard_count || (*discard_count != 0 && !includes_discarded_copies_)) return tail.clear();
  // After a forced recovery, a later epoch reuses the LSNs that a discarded copy had committed.
  if (lsn <= cursor.visited_position.lsn && record.position.epoch > cursor.visited_position.epoch) {
    cursor.visited_position = {};
  }
  while (!tail.empty() && tail.back().position.lsn >= lsn) tail.pop_back();
  if (!tail.empty() && tail.back().position.lsn + 1 != lsn) tail.clear();
  const Lsn end_lsn = reads_beyond_end_lsns_ ? record.committed_lsn : cursor.end_lsn;
  VisitTail(record.partition, std::min(record.committed_lsn, end_lsn), cursor, visit);
  if (lsn > cursor.visited_position.lsn)
    tail.push_back({record.position, std::string(record.batch)});
}

void CommittedLogReader::VisitTail(PartitionId partition, Lsn committed_lsn, Cursor& cursor,
                                   Visitor visit) {
  std::deque<TailRecord>& tail = cursor.tail;
  for (; !tail.empty() && tail.front().position.lsn <= committed_lsn; tail.pop_front()) {
    const auto& [position, batch] = tail.front();
    const Lsn previous_lsn = std::exchange(cursor.visited_position, position).lsn;
    visit({partition, position, batch, /*follows_gap=*/previous_lsn + 1 != position.lsn});
  }
}

}  // namespace twinleaf::storage
