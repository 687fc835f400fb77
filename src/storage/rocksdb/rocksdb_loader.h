#ifndef TWINLEAF_STORAGE_ROCKSDB_ROCKSDB_LOADER_H_
#define TWINLEAF_STORAGE_ROCKSDB_ROCKSDB_LOADER_H_

#include <rocksdb/db.h>

#include <memory>
#include <string>

#include "io/disk.h"
#include "storage/rocksdb/space_reclaimer.h"
#include "storage/row_store.h"

namespace twinleaf::storage {

// Returns a loader that writes SST files into `path_prefix` + number, lists them in a manifest when
// they are complete, and ingests them in one atomic step.
std::unique_ptr<PartitionLoader> CreateRocksDbLoader(rocksdb::DB* database,
                                                     SpaceReclaimer* reclaimer, io::Disk* disk,
                                                     PartitionId partition,
                                                     std::string path_prefix);

// Publishes the copies that the loaders of an earlier process have finished in `directory`, and
// removes all files there. Blocks.
Status RecoverLoadDirectory(rocksdb::DB& database, io::Disk& disk, const std::string& directory);

}  // namespace twinleaf::storage

#endif  // TWINLEAF_STORAGE_ROCKSDB_ROCKSDB_LOADER_H_
