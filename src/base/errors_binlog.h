#ifndef TWINLEAF_BASE_ERRORS_BINLOG_H_
#define TWINLEAF_BASE_ERRORS_BINLOG_H_

#include "base/status.h"

namespace twinleaf::errors {

inline constexpr ErrorCode kReplicatedRowMissing{1032, "HY000"};
inline constexpr ErrorCode kNoReplicationSource{1200, "HY000"};
inline constexpr ErrorCode kBinaryLogUnreadable{1236, "HY000"};
inline constexpr ErrorCode kNoBinaryLog{1381, "HY000"};
inline constexpr ErrorCode kUnsafeForBinaryLog{1674, "HY000"};
inline constexpr ErrorCode kMalformedGtidSet{1772, "HY000"};
inline constexpr ErrorCode kUnknownChannel{3074, "HY000"};
inline constexpr ErrorCode kChannelIsRunning{3081, "HY000"};

}  // namespace twinleaf::errors

#endif  // TWINLEAF_BASE_ERRORS_BINLOG_H_
