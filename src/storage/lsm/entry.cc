#include "storage/lsm/entry.h"

#include "base/errors.h"

namespace twinleaf::storage {

StatusOr<LookupResult> ResolveLookup(const LookupRequest& request, const StoredEntry& entry,
                                     std::string* value) {
  if (entry.is_deletion || entry.sequence < request.min_sequence) return LookupResult::kDeleted;
  if (entry.value.size() > kMaxCacheOnlyValueSize && request.mode == ReadMode::kCacheOnly) {
    return GetCacheMissError();
  }
  value->assign(entry.value);
  return LookupResult::kFound;
}

Status GetCacheMissError() {
  static thread_local const Status kMiss =
      MakeError(errors::kCacheMiss, "the block is not in the cache");
  return kMiss;
}

}  // namespace twinleaf::storage
