#ifndef TWINLEAF_STORAGE_LOG_LOG_RECOVERY_H_
#define TWINLEAF_STORAGE_LOG_LOG_RECOVERY_H_

#include <absl/functional/function_ref.h>

#include <deque>

#include "base/status.h"
#include "storage/log/log_directory.h"

namespace twinleaf::storage {

struct RecoveredLog {
  LogManifest manifest;
  // The retained segments and then the replayed ones, in order. No other segment file remains.
  std::deque<SegmentInfo> segments;
  SegmentNumber next_segment = 1;
  FrameNumber next_frame = 1;
};

using RecordVisitor = absl::FunctionRef<Status(const LogRecord&, FrameNumber)>;

// Passes the records of the log to `visit` in order, or creates an empty log whose salt is
// `boot_id`. Blocks. All visited records are durable.
//
// Only one write is ever in flight, so an invalid frame that no valid frame follows is a torn
// write, which nobody was told is durable. Any other invalid or missing frame is damage: the log is
// cut there, and the manifest records the loss. With `must_exist`, so is the absence of the log.
//
// An asynchronous write outlives a killed process, and can reach the disk after the next recovery.
// So a frame is ignored if the next segment starts with the same frame number.
StatusOr<RecoveredLog> RecoverLog(const LogDirectory& directory, BootId boot_id, bool must_exist,
                                  RecordVisitor visit);

}  // namespace twinleaf::storage

#endif  // TWINLEAF_STORAGE_LOG_LOG_RECOVERY_H_
