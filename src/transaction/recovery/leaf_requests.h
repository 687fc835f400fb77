#ifndef TWINLEAF_TRANSACTION_RECOVERY_LEAF_REQUESTS_H_
#define TWINLEAF_TRANSACTION_RECOVERY_LEAF_REQUESTS_H_

#include <absl/functional/function_ref.h>

#include <map>
#include <span>
#include <string>

#include "transaction/recovery/recovery_client.h"

// Routes the master's requests to the RecoveryService of each shard. Call these on a fiber. They
// fail with errors::kRetryable if a primary does not answer.
namespace twinleaf::transaction::recovery {

using PartitionEntries = std::map<PartitionId, PartitionEntry>;

// Sends each of `entries` to its partition's primary. Returns all entries of the replies, with the
// highest clock.
StatusOr<Reply> AskPrimaries(RecoveryClient& client, Request::Kind kind, PartitionEntries entries,
                             std::span<const std::string> key_prefixes = {});

// Passes the outcomes that `filter` selects in the logs of `partition_ids` to `visit`, page by
// page. Where a primary's log has a gap, it reads the replica's too, so an outcome can come twice.
// Returns the gap timestamp of each partition for which that exceeds the filter's start timestamp.
StatusOr<std::map<PartitionId, Timestamp>> ScanLogs(RecoveryClient& client,
                                                    std::span<const PartitionId> partition_ids,
                                                    const LogFilter& filter,
                                                    std::span<const std::string> key_prefixes,
                                                    absl::FunctionRef<Status(const Reply&)> visit,
                                                    const std::string& key_change_prefix = "");

}  // namespace twinleaf::transaction::recovery

#endif  // TWINLEAF_TRANSACTION_RECOVERY_LEAF_REQUESTS_H_
