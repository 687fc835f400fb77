#ifndef TWINLEAF_STORAGE_KEY_PREFIX_H_
#define TWINLEAF_STORAGE_KEY_PREFIX_H_

#include <rocksdb/slice_transform.h>

#include <memory>
#include <string_view>

// The prefix of a RocksDB key is its partition, its index and its first key part, if that is an
// integer or a string (docs/internals/storage-format.md). Filters hold the prefixes, so a scan of
// one customer's rows skips the files that have none. Prefixes are a stored format.
namespace twinleaf::storage {

// Above all that follows a prefix in a key, because no key part starts with 0xff.
inline constexpr std::string_view kMaxKeySuffix =
    "\xff\xff\xff\xff\xff\xff\xff\xff\xff\xff\xff\xff";

// Returns "" if `key` has no prefix.
std::string_view GetKeyPrefix(std::string_view key);

std::shared_ptr<const rocksdb::SliceTransform> CreatePrefixExtractor();

}  // namespace twinleaf::storage

#endif  // TWINLEAF_STORAGE_KEY_PREFIX_H_
