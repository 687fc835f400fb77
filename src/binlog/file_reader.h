#ifndef TWINLEAF_BINLOG_FILE_READER_H_
#define TWINLEAF_BINLOG_FILE_READER_H_

#include <cstdint>

#include "binlog/event.h"
#include "binlog/file_index.h"
#include "binlog/stream.h"

namespace twinleaf::binlog {

struct FilePosition {
  uint64_t file_number = 0;
  uint64_t offset = 0;
  uint64_t last_gtid_number = 0;  // Of the last transaction that starts at or before the position.
};

// Returns the commit time that events report for `timestamp`.
WallTime GetCommitTime(Timestamp timestamp);

class FileVisitor {
 public:
  virtual ~FileVisitor() = default;

  // Precedes the events of each file.
  virtual Status VisitFile(const FileStart& /*file*/) { return OkStatus(); }
  // `position` is that of the event's start.
  virtual Status VisitEvent(const Event& /*event*/, Timestamp /*timestamp*/,
                            const FilePosition& /*position*/) {
    return OkStatus();
  }
  // All commits up to `point` precede `position`.
  virtual Status VisitProgress(const ResumePoint& /*point*/, const FilePosition& /*position*/) {
    return OkStatus();
  }
};

// Computes the files of `stream` from `first_file` on, and returns the position that follows the
// commits up to `end_timestamp`. Fails as ReadCommits() does.
StatusOr<FilePosition> ReadFiles(const ReaderContext& context, const Stream& stream,
                                 const FileStart& first_file, Timestamp end_timestamp,
                                 FileVisitor& visitor);

// Returns the position that follows the commits up to `timestamp`, and precedes all others.
StatusOr<FilePosition> FindPosition(const ReaderContext& context, const Stream& stream,
                                    Timestamp timestamp);

}  // namespace twinleaf::binlog

#endif  // TWINLEAF_BINLOG_FILE_READER_H_
