#include "storage/key_prefix.h"

namespace twinleaf::storage {
namespace {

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

std::shared_ptr<const rocksdb::SliceTransform> CreatePrefixExtractor() {
  return std::make_shared<PrefixExtractor>();
}

}  // namespace twinleaf::storage
