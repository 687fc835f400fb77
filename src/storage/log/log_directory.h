#ifndef TWINLEAF_STORAGE_LOG_LOG_DIRECTORY_H_
#define TWINLEAF_STORAGE_LOG_LOG_DIRECTORY_H_

#include <compare>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "base/status.h"
#include "base/time.h"
#include "io/disk.h"
#include "storage/log/log_format.h"

namespace twinleaf::storage {

// The location of a record: its frame, and its offset among the records of that frame.
struct RecordAddress {
  auto operator<=>(const RecordAddress&) const = default;

  FrameNumber frame = 0;
  uint64_t offset = 0;
};

// What remains of a copy that was deleted or replaced.
struct Tombstone {
  // The partition's records before this address are void.
  RecordAddress start;
  Epoch epoch = 0;
  // The starts of the discarded copies whose records may still be retained, in order.
  std::vector<RecordAddress> earlier_starts;
};

struct SegmentInfo {
  SegmentNumber number = 0;
  FrameNumber first_frame = 0;
  // The end of the segment's last durable frame.
  uint64_t end_offset = 0;
  uint64_t file_size = 0;
  // No frame of the segment was written later.
  WallTime end_time = WallTime::max();
};

// The file that tells recovery which records count.
struct LogManifest {
  uint64_t salt = 0;
  // Replay starts with this segment, which starts with this frame.
  SegmentNumber first_segment = 1;
  FrameNumber first_frame = 1;
  // If recovery has cut the log at a damaged frame: the boot that did, and all boots since.
  std::vector<BootId> boots_since_loss;
  std::map<PartitionId, Tombstone> tombstones;
  // The segments before `first_segment`, in order. The oldest may have been released since.
  std::vector<SegmentInfo> retained_segments;
};

// The frames of a segment from one offset up to `end`.
struct LogChunk {
  // A concatenation of LogRecord encodings.
  std::string records;
  LogOffset end;
  // The number of each frame, and the size of its part of `records`.
  std::vector<std::pair<FrameNumber, size_t>> frame_sizes;
};

// The files of one log. Every call blocks and is thread-safe.
class LogDirectory {
 public:
  LogDirectory(io::Disk* disk, std::string path) : disk_(disk), path_(std::move(path)) {}

  const std::string& path() const { return path_; }

  StatusOr<LogManifest> ReadManifest() const;
  Status WriteManifest(const LogManifest& manifest) const;

  // Returns the numbers in ascending order.
  StatusOr<std::vector<SegmentNumber>> ListSegments() const;

  StatusOr<std::unique_ptr<io::File>> OpenSegment(SegmentNumber number) const;

  // Fills the new segment with zeros, so that later writes change no file system metadata.
  StatusOr<std::unique_ptr<io::File>> CreateSegment(SegmentNumber number, uint64_t size) const;

  // Turns an obsolete segment into an empty one, without writing to it.
  StatusOr<std::unique_ptr<io::File>> RecycleSegment(SegmentNumber old_number,
                                                     SegmentNumber new_number) const;
  Status RemoveSegment(SegmentNumber number) const;

  // Reads one frame or more, a few MiB if they are small, from `start` to at most `end_offset`.
  StatusOr<LogChunk> ReadChunk(uint64_t salt, LogOffset start, uint64_t end_offset) const;

 private:
  std::string GetSegmentPath(SegmentNumber number) const;

  io::Disk* disk_;
  std::string path_;
};

// Overwrites the bytes from `begin` to `end` of `file` with zeros, durably. Blocks.
Status ZeroFileRange(io::File& file, uint64_t begin, uint64_t end);

}  // namespace twinleaf::storage

#endif  // TWINLEAF_STORAGE_LOG_LOG_DIRECTORY_H_
