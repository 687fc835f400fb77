#include "replication/catch_up/log_catch_up.h"

#include <spdlog/spdlog.h>

#include <map>

namespace twinleaf::replication {
namespace {

constexpr size_t kMaxTotalBurstSize = size_t{4} << 20;

}  // namespace

void LogCatchUp::Advance() {
  if (is_reading_) return;
  std::optional<storage::LogOffset> start;
  size_t burst_size = 0;
  for (const ReplicaStream* stream : list_streams_()) {
    if (stream->IsStalled()) continue;
    burst_size += stream->burst_size();
    if (!start || stream->GetReadOffset() < start) start = stream->GetReadOffset();
  }
  if (!start || burst_size >= kMaxTotalBurstSize) return;
  is_reading_ = true;
  context_->log_writer->ReadChunk(*start, [this, start](const StatusOr<storage::LogChunk>& chunk) {
    is_reading_ = false;
    HandleChunk(*start, chunk);
    context_->schedule_advance();
  });
}

void LogCatchUp::HandleChunk(storage::LogOffset start, const StatusOr<storage::LogChunk>& chunk) {
  if (!chunk.ok()) {
    spdlog::warn("a copy cannot catch up from the log: {}", GetMessage(chunk.status()));
    for (ReplicaStream* stream : list_streams_()) {
      if (stream->GetReadOffset() == start) stream->FinishChunk(std::nullopt);
    }
    return;
  }
  std::multimap<PartitionId, ReplicaStream*> readers;
  for (ReplicaStream* stream : list_streams_()) {
    if (stream->GetReadOffset() >= start && stream->GetReadOffset() < chunk->end &&
        !stream->IsStalled()) {
      readers.emplace(stream->partition(), stream);
    }
  }
  for (ByteReader reader(chunk->records); !reader.empty();) {
    const storage::LogRecord record = storage::ReadLogRecord(reader);
    for (auto [entry, end] = readers.equal_range(record.partition); entry != end; ++entry) {
      entry->second->HandleStoredRecord(record);
    }
  }
  for (const auto& [partition, stream] : readers) stream->FinishChunk(chunk->end);
}

}  // namespace twinleaf::replication
