#ifndef TWINLEAF_STORAGE_DISK_RESERVE_H_
#define TWINLEAF_STORAGE_DISK_RESERVE_H_

#include <absl/functional/function_ref.h>
#include <rocksdb/env.h>

#include <cstdint>
#include <memory>
#include <string>

#include "storage/disk_claim.h"

namespace twinleaf::storage {

// Returns an environment like `base`, in which table files of priority IO_LOW cannot take the last
// `reserved_size` bytes of the disk. Compactions write such files, and can be repeated. The reserve
// is for the log and for flushes, whose failure stops the node. GetFreeSpace() excludes it, and
// `claimed_size` too.
std::unique_ptr<rocksdb::Env> CreateEnvironmentWithReserve(
    rocksdb::Env* base, uint64_t reserved_size,
    ClaimedDiskSize claimed_size = MakeClaimedDiskSize());

// While `run` runs, the reserve of `environment`, if it has one, is at most half of the space that
// is now free at `path`. That is for compactions which free more than they write. Calls take turns.
void RunWithReducedReserve(rocksdb::Env& environment, const std::string& path,
                           absl::FunctionRef<void()> run);

}  // namespace twinleaf::storage

#endif  // TWINLEAF_STORAGE_DISK_RESERVE_H_
