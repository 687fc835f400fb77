#ifndef TWINLEAF_BINLOG_ACTIVATION_H_
#define TWINLEAF_BINLOG_ACTIVATION_H_

#include <cstdint>

#include "binlog/stream.h"

// SET GLOBAL log_bin. Both functions need the master, and can be repeated after an error.
namespace twinleaf::binlog {

// Starts a binary log with a new UUID, unless there is one. It needs all partitions.
Status StartBinaryLog(const ReaderContext& context, uint32_t parallel_stream_count);

// Ends the binary log and its readers.
Status StopBinaryLog(const ReaderContext& context);

}  // namespace twinleaf::binlog

#endif  // TWINLEAF_BINLOG_ACTIVATION_H_
