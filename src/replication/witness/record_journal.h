#ifndef TWINLEAF_REPLICATION_WITNESS_RECORD_JOURNAL_H_
#define TWINLEAF_REPLICATION_WITNESS_RECORD_JOURNAL_H_

#include <absl/functional/any_invocable.h>
#include <absl/functional/function_ref.h>

#include <memory>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "io/blocking_tasks.h"
#include "storage/log/log_directory.h"

namespace twinleaf::replication {

// Makes a witness's records durable with one write each, as frames of the write-ahead log's format.
// A segment is needed only until its records are in a record file, so a few are reused in turn.
// Segment numbers are random: their order is irrelevant, and they serve as the frames' salt.
class RecordJournal {
 public:
  using FrameVisitor = absl::FunctionRef<void(storage::SegmentNumber, std::string_view)>;
  using WriteCallback = absl::AnyInvocable<void(const Status&)>;

  RecordJournal(const io::Environment& environment, const std::string& directory,
                uint64_t max_segment_size);

  // Passes the contents of all intact frames to `visit`, and returns the existing segments. None of
  // them is written again. Blocks.
  StatusOr<std::vector<storage::SegmentNumber>> ReadSegments(FrameVisitor visit) const;

  // Writes `frame`, which holds storage::kFrameHeaderSize unused bytes and then its contents, and
  // pads it. It must stay valid until `callback` runs. Calls must not overlap.
  void WriteFrame(std::string* frame, WriteCallback callback);

  // Returns the segment of the last write, unless that has failed or Close() has followed it.
  std::optional<storage::SegmentNumber> GetCurrentSegment() const;

  // Reuses or deletes the segment `number`, which is not the current one.
  void ReleaseSegment(storage::SegmentNumber number);

  // Ends the current segment and deletes the unused ones. No write may be in flight.
  void Close();

 private:
  struct Segment {
    storage::SegmentNumber number = 0;
    uint64_t file_size = 0;
    uint64_t end_offset = 0;
    std::unique_ptr<io::File> file;
  };

  void StartWrite();
  void PrepareNextSegment();
  void RemoveSegment(storage::SegmentNumber number);

  const io::Environment environment_;
  const storage::LogDirectory directory_;
  const uint64_t max_segment_size_;
  std::optional<Segment> current_;
  std::optional<Segment> next_;
  bool is_preparing_ = false;
  std::set<storage::SegmentNumber> full_size_numbers_;  // Of ended segments.
  std::optional<storage::SegmentNumber> recyclable_number_;
  std::string* waiting_frame_ = nullptr;  // Set while the write waits for a segment.
  WriteCallback callback_;
  io::BlockingTasks blocking_tasks_;
};

}  // namespace twinleaf::replication

#endif  // TWINLEAF_REPLICATION_WITNESS_RECORD_JOURNAL_H_
