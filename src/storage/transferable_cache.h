#ifndef TWINLEAF_STORAGE_TRANSFERABLE_CACHE_H_
#define TWINLEAF_STORAGE_TRANSFERABLE_CACHE_H_

#include <cstdint>
#include <string>
#include <string_view>

#include "base/identifiers.h"

namespace twinleaf::storage {

// The cache of a row store, as far as another copy of a partition can take over its contents. Used
// on the store's loop.
class TransferableCache {
 public:
  // The part of the cache that one export examines. Its import takes about 0.3 ms.
  static constexpr size_t kExportStepSize = size_t{64} << 10;

  virtual ~TransferableCache() = default;

  // Returns the bytes that reads have added to the cache so far.
  virtual uint64_t GetFilledSize() const = 0;

  // Returns the next cached rows and ranges that have had `min_hit_count` recent hits. `*position`
  // is empty at the start of a pass over `partition`, and again after its last step.
  virtual std::string ExportRanges(PartitionId partition, int min_hit_count,
                                   std::string* position) = 0;

  // Caches the result of an export. Both stores must have applied the same records of `partition`.
  virtual void ImportRanges(PartitionId partition, std::string_view ranges) = 0;
};

}  // namespace twinleaf::storage

#endif  // TWINLEAF_STORAGE_TRANSFERABLE_CACHE_H_
