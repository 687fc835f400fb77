#ifndef TWINLEAF_BINLOG_CHANGE_SOURCE_H_
#define TWINLEAF_BINLOG_CHANGE_SOURCE_H_

#include <absl/functional/function_ref.h>

#include "binlog/stream.h"
#include "transaction/log/change_merger.h"

namespace twinleaf::binlog {

class LargeValueStore;

// Passes the commits of the partitions of `stream` above `start_timestamp` and up to
// `end_timestamp` to `visit`, in commit order. About every 50 ms, and at the end, `report_progress`
// gets the timestamp up to which that is complete.
//
// It follows failovers and moves, and waits while a partition is unavailable. It fails with
// errors::kBinaryLogUnreadable if no leaf retains the records of a partition. With
// `large_values`, rows can have its placeholders.
Status ReadCommits(const ReaderContext& context, const Stream& stream, Timestamp start_timestamp,
                   Timestamp end_timestamp,
                   absl::FunctionRef<Status(const transaction::MergedChange&)> visit,
                   absl::FunctionRef<Status(Timestamp)> report_progress,
                   LargeValueStore* large_values = nullptr);

}  // namespace twinleaf::binlog

#endif  // TWINLEAF_BINLOG_CHANGE_SOURCE_H_
