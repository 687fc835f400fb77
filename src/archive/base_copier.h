#ifndef TWINLEAF_ARCHIVE_BASE_COPIER_H_
#define TWINLEAF_ARCHIVE_BASE_COPIER_H_

#include <absl/functional/function_ref.h>

#include <span>

#include "archive/base_copy.h"
#include "archive/stream_writer.h"
#include "replication/restart/archive_replay.h"

// Keeps each partition restorable from the archive alone, and restores it. Both need a fiber.
namespace twinleaf::archive {

// Writes a base copy of each of `partitions` whose latest one is missing, older than `max_age`,
// followed by a gap, or not later than one of `lost_copies`. It skips or abandons a partition once
// `is_primary` is false for it. `stream_id` is that of the thread's StreamWriter.
Status RenewBaseCopies(const ShardResources& resources, const ArchiveFiles& files,
                       uint64_t stream_id, Duration max_age,
                       std::span<const PartitionId> partitions,
                       std::span<const BaseCopy> lost_copies,
                       absl::FunctionRef<bool(PartitionId)> is_primary);

// Passes the latest base copy to `replay`, unless that has a later state, and then the records that
// follow without a gap.
Status ReplayArchivedPartition(const ArchiveFiles& files, replication::ArchiveReplay& replay);

}  // namespace twinleaf::archive

#endif  // TWINLEAF_ARCHIVE_BASE_COPIER_H_
