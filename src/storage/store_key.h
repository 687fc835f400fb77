#ifndef TWINLEAF_STORAGE_STORE_KEY_H_
#define TWINLEAF_STORAGE_STORE_KEY_H_

#include <cstddef>
#include <string>
#include <string_view>

#include "base/bytes.h"
#include "base/identifiers.h"
#include "base/key_range.h"

// A store key is the partition id, as 32 big-endian bits, followed by the partition's key.
namespace twinleaf::storage {

inline constexpr size_t kPartitionPrefixSize = 4;

std::string EncodeStoreKey(PartitionId partition, std::string_view key);
// Like EncodeStoreKey(), but an empty `end` stands for the end of the partition.
std::string EncodeStoreRangeEnd(PartitionId partition, std::string_view end);

inline KeyRange GetPartitionKeyRange(PartitionId partition) {
  return {EncodeStoreKey(partition, ""), EncodeStoreRangeEnd(partition, "")};
}

inline PartitionId GetKeyPartition(std::string_view store_key) {
  return ByteReader(store_key).ReadBigEndian<PartitionId>();
}

// Returns the partition, the index and the first key part, if that is an integer or a string
// (docs/internals/storage-format.md), and otherwise "". Filters hold these prefixes, so a scan of
// one customer's rows skips the files that have none. Prefixes are a stored format.
std::string_view GetKeyPrefix(std::string_view store_key);

}  // namespace twinleaf::storage

#endif  // TWINLEAF_STORAGE_STORE_KEY_H_
