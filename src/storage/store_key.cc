#include "storage/store_key.h"

#include "access/sorted_run.h"

namespace twinleaf::storage {

std::string EncodeStoreKey(PartitionId partition, std::string_view key) {
  std::string encoded;
  encoded.reserve(kPartitionPrefixSize + key.size());
  ByteWriter(&encoded).WriteBigEndian(partition);
  encoded.append(key);
  return encoded;
}

std::string EncodeStoreRangeEnd(PartitionId partition, std::string_view end) {
  return EncodeStoreKey(end.empty() ? partition + 1 : partition, end);
}

std::string_view GetKeyPrefix(std::string_view store_key) {
  constexpr size_t kTagOffset = kPartitionPrefixSize + access::kIndexPrefixSize;
  constexpr uint8_t kStringTag = 1;
  constexpr uint8_t kZeroIntegerTag = 0x80;
  if (store_key.size() <= kTagOffset || store_key[kPartitionPrefixSize] == access::kLoadKeyPrefix) {
    return {};
  }
  const auto tag = static_cast<uint8_t>(store_key[kTagOffset]);
  size_t size = 0;
  if (tag >= kZeroIntegerTag && tag <= kZeroIntegerTag + sizeof(uint64_t)) {
    size = kTagOffset + 1 + (tag - kZeroIntegerTag);
  } else if (tag == kStringTag) {
    size = store_key.find('\0', kTagOffset) + 1;
  }
  return store_key.substr(0, size <= store_key.size() ? size : 0);
}

}  // namespace twinleaf::storage
