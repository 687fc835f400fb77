#ifndef TWINLEAF_STORAGE_LOG_LOG_FORMAT_H_
#define TWINLEAF_STORAGE_LOG_LOG_FORMAT_H_

#include <compare>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "base/bytes.h"
#include "base/identifiers.h"

// The write-ahead log is a sequence of segment files. A segment is a sequence of frames, each the
// records of one durable write, padded to whole blocks so that no write touches an earlier one.
namespace twinleaf::storage {

// Frames are numbered consecutively from 1, across segments and restarts.
using FrameNumber = uint64_t;
using SegmentNumber = uint64_t;

// A record replaces the partition's earlier records with the same or a higher LSN.
struct LogRecord {
  PartitionId partition = 0;
  LogPosition position;
  // The partition's records up to this LSN, which is below `position.lsn`, are committed.
  Lsn committed_lsn = 0;
  std::string_view batch;
};

void WriteLogRecord(const LogRecord& record, ByteWriter& writer);
LogRecord ReadLogRecord(ByteReader& reader);

// The location of a frame.
struct LogOffset {
  auto operator<=>(const LogOffset&) const = default;

  SegmentNumber segment = 0;
  uint64_t offset = 0;
};

// Header: tag, XXH3-64 of all that follows it, frame number, size of the records; 64 bits each.
inline constexpr size_t kFrameHeaderSize = 32;

struct Frame {
  FrameNumber number = 0;
  std::string_view records;
  size_t padded_size = 0;
};

// Returns the value that marks the frame at `location`. It depends on the log's random `salt`, so
// neither the old contents of a recycled segment nor a user's data can pass for a frame.
uint64_t ComputeFrameTag(uint64_t salt, LogOffset location);

// Completes `frame`, which holds kFrameHeaderSize unused bytes and then records, and pads it.
void SealFrame(uint64_t tag, FrameNumber number, std::string* frame);

// Returns the padded size of the frame whose header starts `input`, without verifying the rest.
std::optional<size_t> PeekFrameSize(uint64_t tag, std::string_view input);

// Returns the frame that starts `input`, or nothing if there is no complete and intact one.
std::optional<Frame> ParseFrame(uint64_t tag, std::string_view input);

}  // namespace twinleaf::storage

#endif  // TWINLEAF_STORAGE_LOG_LOG_FORMAT_H_
