#ifndef TWINLEAF_BINLOG_FILE_INDEX_H_
#define TWINLEAF_BINLOG_FILE_INDEX_H_

#include <absl/functional/function_ref.h>

#include <cstdint>
#include <optional>
#include <vector>

#include "base/key_range.h"
#include "binlog/stream.h"
#include "execution/recovery/repair_access.h"

// The stored starts of a stream's files. With one of them, any aggregator can compute the file.
namespace twinleaf::binlog {

// A point between two transactions of a stream.
struct ResumePoint {
  // It follows the commits up to this timestamp, and `transaction_count` transactions more.
  Timestamp timestamp = 0;
  uint64_t schema_sequence_number = 0;  // Of the last schema change at `timestamp`.
  uint64_t transaction_count = 0;
};

struct FileStart {
  uint64_t number = 1;
  uint64_t previous_gtid_number = 0;  // Of the last transaction before the file.
  Timestamp previous_timestamp = 0;   // Of that transaction, or of the start of the log.
  uint64_t previous_file_size = 0;
  // Any point between that transaction and the first of the file.
  ResumePoint resume_point;
};

// Passes the files up to `max_number` to `visit`, newest first, until that returns false. The
// newest files can be missing.
Status VisitFiles(const ReaderContext& context, const Stream& stream, uint64_t max_number,
                  absl::FunctionRef<bool(const FileStart&)> visit);

// Returns the newest of those files that satisfies `matches`.
StatusOr<std::optional<FileStart>> FindFile(const ReaderContext& context, const Stream& stream,
                                            uint64_t max_number,
                                            absl::FunctionRef<bool(const FileStart&)> matches);

// The predecessor of `file` must have been stored.
Status StoreFile(const ReaderContext& context, const Stream& stream, const FileStart& file);

// Deletes the files whose transactions are all below `min_timestamp`. For stream 0, it also deletes
// the files of earlier activations of the log, and the schema changes that no reader needs.
Status PurgeFiles(const ReaderContext& context, const Stream& stream, Timestamp min_timestamp);

// Returns the first of the change log's own entries in `range`, at most `max_count`.
StatusOr<std::vector<execution::StoredEntry>> ScanStoredEntries(const ReaderContext& context,
                                                                PartitionId partition,
                                                                const KeyRange& range,
                                                                uint32_t max_count);

}  // namespace twinleaf::binlog

#endif  // TWINLEAF_BINLOG_FILE_INDEX_H_
