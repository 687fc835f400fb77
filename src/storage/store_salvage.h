#ifndef TWINLEAF_STORAGE_STORE_SALVAGE_H_
#define TWINLEAF_STORAGE_STORE_SALVAGE_H_

#include <set>
#include <string>
#include <vector>

#include "io/disk.h"
#include "storage/row_source.h"

// Keeps what is intact in a damaged store. All functions block.
namespace twinleaf::storage {

// Renames `directory` to the first unused name of `directory`.damaged, `directory`.damaged-2 and so
// on. An earlier one may hold the only copy of some rows.
Status QuarantineDirectory(io::Disk& disk, const std::string& directory);
// Returns that name.
std::string ChooseQuarantinePath(io::Disk& disk, const std::string& directory);
// Returns those names, oldest first.
std::vector<std::string> ListQuarantinedDirectories(io::Disk& disk, const std::string& directory);

// Returns the error with which reading the checkpoint or the rows of `partition` fails.
Status CheckPartition(const RowSource& source, PartitionId partition);

// Copies each of `partitions` whose checkpoint and rows can all be read from `source` to `target`.
Status CopyIntactPartitions(const RowSource& source, const std::set<PartitionId>& partitions,
                            RowStore& target);

}  // namespace twinleaf::storage

#endif  // TWINLEAF_STORAGE_STORE_SALVAGE_H_
