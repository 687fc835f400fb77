#ifndef TWINLEAF_STORAGE_KEY_PREFIX_H_
#define TWINLEAF_STORAGE_KEY_PREFIX_H_

#include <rocksdb/slice_transform.h>

#include <memory>
#include <string_view>

#include "storage/store_key.h"

// Makes GetKeyPrefix() known to RocksDB.
namespace twinleaf::storage {

// Above all that follows a prefix in a key, because no key part starts with 0xff.
inline constexpr std::string_view kMaxKeySuffix =
    "\xff\xff\xff\xff\xff\xff\xff\xff\xff\xff\xff\xff";

std::shared_ptr<const rocksdb::SliceTransform> CreatePrefixExtractor();

}  // namespace twinleaf::storage

#endif  // TWINLEAF_STORAGE_KEY_PREFIX_H_
