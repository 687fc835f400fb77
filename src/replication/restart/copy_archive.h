#ifndef TWINLEAF_REPLICATION_RESTART_COPY_ARCHIVE_H_
#define TWINLEAF_REPLICATION_RESTART_COPY_ARCHIVE_H_

#include "replication/shard_context.h"

namespace twinleaf::replication {

// Saves the rows, the metadata and the log tail of a diverged copy to a file in the shard's
// `archive_directory`, and runs `callback` once that file is durable. The copy must not change
// meanwhile. After an error, such as a lack of disk space, no file remains, and the copy must stay.
// docs/internals/replication.md specifies the format.
void ArchiveCopy(ShardContext* context, const PartitionLog& log, StatusCallback callback);

// Returns `max_size`, the limit of an unfinished saved copy, lowered if `free_size` bytes are few.
uint64_t LimitSavedCopySize(uint64_t max_size, uint64_t free_size);

}  // namespace twinleaf::replication

#endif  // TWINLEAF_REPLICATION_RESTART_COPY_ARCHIVE_H_
