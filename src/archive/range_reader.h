#ifndef TWINLEAF_ARCHIVE_RANGE_READER_H_
#define TWINLEAF_ARCHIVE_RANGE_READER_H_

#include <cstdint>
#include <deque>
#include <string_view>
#include <utility>
#include <vector>

#include "archive/archive_files.h"
#include "base/bytes.h"

namespace twinleaf::archive {

// Reads consecutive records of one partition from the archive. Used on a fiber.
class RangeReader {
 public:
  // `runs` are those of a LogRange that starts at or before `start_timestamp`. The reader may skip
  // records before the first one with a higher timestamp. `files` must outlive it.
  RangeReader(const ArchiveFiles& files, std::vector<Run> runs, uint64_t start_timestamp,
              ReadLimit limit = {})
      : files_(files),
        runs_(std::move(runs)),
        start_timestamp_(start_timestamp),
        limit_(std::move(limit)) {}

  // Moves to the next record, or returns false at the end. Fails with errors::kCorruption instead
  // of passing over a missing or damaged object, which it marks as lost if it has write access.
  StatusOr<bool> Next();

  LogPosition position() const { return {epoch_, lsn_}; }
  // Valid until the next move.
  std::string_view payload() const { return payload_; }
  // Of the object that holds the record.
  const ObjectIndex& index() const { return objects_.front().index; }

 private:
  // These return false at the end.
  StatusOr<bool> OpenNextSection();
  StatusOr<bool> ReadNextObjects();
  Status OpenRun(const Run& run);
  // Replaces `objects_` by the next `read_ahead_count_` objects.
  Status FetchObjects(const Run& run);

  // Marks the object of the last opened run as lost if `timestamp` is not zero.
  Status ReportMissingObject(uint64_t timestamp = 0) const;

  const ArchiveFiles& files_;
  const std::vector<Run> runs_;
  const uint64_t start_timestamp_;
  const ReadLimit limit_;
  bool is_large_read_admitted_ = false;
  size_t opened_run_count_ = 0;
  std::deque<uint64_t> unread_timestamps_;  // Of the objects of the last opened run.
  // The object that precedes the next one must not have a higher timestamp.
  uint64_t max_previous_timestamp_ = 0;
  std::deque<LogObject> objects_;
  size_t read_ahead_count_ = 3;      // Of objects. It adapts to their size.
  size_t opened_section_count_ = 0;  // Of the first object.
  ByteReader unread_records_{{}};
  Lsn first_unread_lsn_ = 0;
  Epoch epoch_ = 0;
  Lsn lsn_ = 0;
  std::string_view payload_;
};

}  // namespace twinleaf::archive

#endif  // TWINLEAF_ARCHIVE_RANGE_READER_H_
