#include "storage/lsm/uncached_tree_snapshot.h"

#include <algorithm>
#include <string>
#include <string_view>
#include <utility>

#include "storage/checkpointing_row_store.h"

namespace twinleaf::storage {
namespace {

class PartitionCursor final : public Cursor {
 public:
  // The keys of `source` are store keys.
  explicit PartitionCursor(std::unique_ptr<Cursor> source) : source_(std::move(source)) {}

  bool Next() override {
    if (!source_->Next()) {
      status_ = source_->status();
      return false;
    }
    key_ = source_->key().substr(kPartitionPrefixSize);
    value_ = source_->value();
    return true;
  }

 private:
  const std::unique_ptr<Cursor> source_;
};

class UncachedTreeSnapshot final : public RowReader {
 public:
  explicit UncachedTreeSnapshot(TreeReader source) : source_(std::move(source)) {}

  StatusOr<bool> Get(PartitionId partition, std::string_view key, ReadMode mode,
                     std::string* value) override {
    const auto cursor =
        Scan(partition, {std::string(key), std::string(key) + '\0'}, ScanDirection::kForward, mode);
    const bool exists = cursor->Next();
    TL_RETURN_IF_ERROR(cursor->status());
    if (exists) value->assign(cursor->value());
    return exists;
  }

  std::unique_ptr<Cursor> Scan(PartitionId partition, const KeyRange& range,
                               ScanDirection direction, ReadMode mode) override {
    const auto begin = std::max<std::string_view>(range.begin, CheckpointingRowStore::kFirstRowKey);
    return std::make_unique<PartitionCursor>(source_.ScanUncached(
        {EncodeStoreKey(partition, begin), EncodeStoreRangeEnd(partition, range.end)}, direction,
        mode));
  }

 private:
  const TreeReader source_;
};

}  // namespace

std::shared_ptr<RowReader> CreateUncachedTreeSnapshot(TreeReader snapshot) {
  return std::make_shared<UncachedTreeSnapshot>(std::move(snapshot));
}

}  // namespace twinleaf::storage
