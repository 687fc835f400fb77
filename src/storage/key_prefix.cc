#include "storage/key_prefix.h"

#include "access/sorted_run.h"
#include "storage/rocksdb/rocksdb_reader.h"

namespace twinleaf::storage {
namespace {

constexpr size_t kTagOffset = kPartitionPrefixSize + access::kIndexPrefixSize;
constexpr uint8_t kStringTag = 1;
constexpr uint8_t kZeroIntegerTag = 0x80;

class PrefixExtractor final : public rocksdb::SliceTransform {
 public:
  // RocksDB ignores the prefixes in files that were written under another name.
  const char* Name() const override { return "twinleaf.FirstKeyPart.1"; }

  rocksdb::Slice Transform(const rocksdb::Slice& key) const override {
    return GetKeyPrefix(key.ToStringView());
  }
  bool InDomain(const rocksdb::Slice& key) const override { return !Transform(key).empty(); }
};

}  // namespace

std::string_view GetKeyPrefix(std::string_view key) {
  if (key.size() <= kTagOffset || key[kPartitionPrefixSize] == access::kLoadKeyPrefix) return {};
  const auto tag = static_cast<uint8_t>(key[kTagOffset]);
  size_t size = 0;
  if (tag >= kZeroIntegerTag && tag <= kZeroIntegerTag + sizeof(uint64_t)) {
    size = kTagOffset + 1 + (tag - kZeroIntegerTag);
  } else if (tag == kStringTag) {
    size = key.find('\0', kTagOffset) + 1;
  }
  return key.substr(0, size <= key.size() ? size : 0);
}

std::shared_ptr<const rocksdb::SliceTransform> CreatePrefixExtractor() {
  return std::make_shared<PrefixExtractor>();
}

}  // namespace twinleaf::storage
