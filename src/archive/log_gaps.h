#ifndef TWINLEAF_ARCHIVE_LOG_GAPS_H_
#define TWINLEAF_ARCHIVE_LOG_GAPS_H_

#include <set>

#include "archive/stream_writer.h"

// The stored list of an archive's gaps, and their repair. The functions need a fiber.
namespace twinleaf::archive {

// Returns the gaps that the last call of WriteGapList() has stored.
StatusOr<std::set<LogGap>> ReadGapList(const ArchiveFiles& files);
Status WriteGapList(const ArchiveFiles& files, const std::set<LogGap>& gaps);

// Writes the records of `gaps` that the retained log of a leaf thread has to a new stream. The
// thread need not have a copy of their partitions any more.
Status FillGaps(const ShardResources& resources, const ArchiveFiles& files,
                const std::set<LogGap>& gaps);

}  // namespace twinleaf::archive

#endif  // TWINLEAF_ARCHIVE_LOG_GAPS_H_
