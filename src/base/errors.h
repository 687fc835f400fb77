#ifndef TWINLEAF_BASE_ERRORS_H_
#define TWINLEAF_BASE_ERRORS_H_

#include "base/status.h"

// Error codes that several modules return or test.
namespace twinleaf::errors {

// Failover, unavailable partition, overload or deadlock. Nothing of the transaction was applied.
inline constexpr ErrorCode kRetryable{1213, "40001"};
// A commit was in flight and no primary reported its result in time.
inline constexpr ErrorCode kOutcomeUnknown{1180, "40003"};
// A change of the cluster map needs a master and there is none. Nothing changed.
inline constexpr ErrorCode kNoMaster{1290, "HY000"};

inline constexpr ErrorCode kIo{1030, "HY000"};
inline constexpr ErrorCode kOutOfMemory{1041, "HY000"};
inline constexpr ErrorCode kDatabaseAccessDenied{1044, "42000"};
inline constexpr ErrorCode kAccessDenied{1045, "28000"};
inline constexpr ErrorCode kNoDatabaseSelected{1046, "3D000"};
inline constexpr ErrorCode kNullNotAllowed{1048, "23000"};
inline constexpr ErrorCode kUnknownDatabase{1049, "42000"};
inline constexpr ErrorCode kUnknownColumn{1054, "42S22"};
inline constexpr ErrorCode kDuplicateEntry{1062, "23000"};
inline constexpr ErrorCode kSyntax{1064, "42000"};
inline constexpr ErrorCode kInternal{1105, "HY000"};
inline constexpr ErrorCode kTooManyTables{1116, "HY000"};
inline constexpr ErrorCode kUnknownTable{1146, "42S02"};
inline constexpr ErrorCode kNetwork{1158, "08S01"};
inline constexpr ErrorCode kTransactionTooLarge{1197, "HY000"};
inline constexpr ErrorCode kLockWaitTimeout{1205, "HY000"};
inline constexpr ErrorCode kInvalidArgument{1210, "HY000"};
inline constexpr ErrorCode kUnsupported{1235, "42000"};
inline constexpr ErrorCode kInterrupted{1317, "70100"};
inline constexpr ErrorCode kNestingTooDeep{1436, "HY000"};
inline constexpr ErrorCode kCorruption{1877, "HY000"};
inline constexpr ErrorCode kStatementTimeout{3024, "HY000"};
inline constexpr ErrorCode kStatementTooLarge{3170, "HY000"};
inline constexpr ErrorCode kLockNotAvailable{3572, "HY000"};

// Codes from 60000 control retries inside the cluster and never reach a client.

// A read that was restricted to memory needs the disk.
inline constexpr ErrorCode kCacheMiss{60001, "HY000"};
// A program was planned for a table version that a partition has fenced. Plan it again.
inline constexpr ErrorCode kStaleSchema{60002, "HY000"};
// The statement's snapshot is not consistent. Run the statement again.
inline constexpr ErrorCode kRestartStatement{60003, "HY000"};
// A compare-and-set change of the cluster map found another version.
inline constexpr ErrorCode kVersionConflict{60004, "HY000"};
inline constexpr ErrorCode kFileNotFound{60005, "HY000"};

}  // namespace twinleaf::errors

#endif  // TWINLEAF_BASE_ERRORS_H_
