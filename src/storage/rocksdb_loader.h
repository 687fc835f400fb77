#ifndef TWINLEAF_STORAGE_ROCKSDB_LOADER_H_
#define TWINLEAF_STORAGE_ROCKSDB_LOADER_H_

#include <rocksdb/db.h>

#include <memory>
#include <string>

#include "storage/row_store.h"
#include "storage/space_reclaimer.h"

namespace twinleaf::storage {

// Returns a loader that writes SST files into `path_prefix` + number and ingests them in one atomic
// step. `database` has no rows of `partition`.
std::unique_ptr<PartitionLoader> CreateRocksDbLoader(rocksdb::DB* database,
                                                     SpaceReclaimer* reclaimer,
                                                     PartitionId partition,
                                                     std::string path_prefix);

}  // namespace twinleaf::storage

#endif  // TWINLEAF_STORAGE_ROCKSDB_LOADER_H_
