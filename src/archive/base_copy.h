#ifndef TWINLEAF_ARCHIVE_BASE_COPY_H_
#define TWINLEAF_ARCHIVE_BASE_COPY_H_

#include <absl/functional/function_ref.h>

#include <compare>
#include <cstdint>
#include <map>

#include "archive/location.h"
#include "base/identifiers.h"
#include "base/status.h"
#include "storage/row_store.h"

// A base copy is a file with all keys of one partition at one log position. With the later log, it
// replaces the disks of a lost pair. All functions need a fiber.
namespace twinleaf::archive {

// The name of its file has these fields.
struct BaseCopy {
  auto operator<=>(const BaseCopy&) const = default;

  PartitionId partition = 0;
  uint64_t timeline = 0;
  LogPosition position;
  uint64_t wall_time = 0;  // Of the snapshot, in microseconds since 1970.
};

// Returns the latest complete copy of each partition that has one.
StatusOr<std::map<PartitionId, BaseCopy>> ListBaseCopies(const Location& location);

// Writes the present state of the partition in `store`, which is at `copy.position`, and then
// deletes the partition's earlier copies. `pace` gets the size of each block; it may wait or fail.
Status WriteBaseCopy(const Location& location, const BaseCopy& copy, storage::RowStore& store,
                     absl::FunctionRef<Status(size_t)> pace);

// Passes the rows of `copy` to `loader`, and returns its metadata. Returns errors::kCorruption if
// the file is damaged or incomplete.
StatusOr<storage::Metadata> ReadBaseCopy(const Location& location, const BaseCopy& copy,
                                         storage::PartitionLoader& loader);

}  // namespace twinleaf::archive

#endif  // TWINLEAF_ARCHIVE_BASE_COPY_H_
