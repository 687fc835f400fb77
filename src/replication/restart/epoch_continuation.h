#ifndef TWINLEAF_REPLICATION_RESTART_EPOCH_CONTINUATION_H_
#define TWINLEAF_REPLICATION_RESTART_EPOCH_CONTINUATION_H_

#include <optional>
#include <string>
#include <string_view>

#include "replication/partition_log.h"
#include "storage/row_store.h"

// A pair that restarts without a master continues its epoch. If the primary has an old disk, new
// records then take positions that its current disk uses for others. So the first of them adds the
// boot to a list in the partition's metadata, by which the two logs differ.
namespace twinleaf::replication {

// Returns the encoded list of the most recent continuations in `log`, its tail included.
std::string ReadContinuations(const storage::RowStore& store, const PartitionLog& log);

// Returns the batch of the next record of `log`, with which the boot `boot_id` continues the epoch.
std::string EncodeContinuation(const storage::RowStore& store, const PartitionLog& log,
                               BootId boot_id);

// Returns the last common LSN of `log` and of a log with `other_continuations`, if that is below
// the `common_lsn` that their positions show.
std::optional<Lsn> FindForkLsn(const storage::RowStore& store, const PartitionLog& log,
                               std::string_view other_continuations, Lsn common_lsn);

}  // namespace twinleaf::replication

#endif  // TWINLEAF_REPLICATION_RESTART_EPOCH_CONTINUATION_H_
