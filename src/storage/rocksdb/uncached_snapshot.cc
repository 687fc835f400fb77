#include "storage/rocksdb/uncached_snapshot.h"

#include <algorithm>
#include <utility>

#include "storage/checkpointing_row_store.h"
#include "storage/rocksdb/rocksdb_reader.h"
#include "storage/rocksdb/table_files.h"

namespace twinleaf::storage {
namespace {

using rocksdb::Slice;

// RocksDB has no option to ignore a cached block.
class BypassableCache final : public rocksdb::Cache {
 public:
  explicit BypassableCache(std::shared_ptr<Cache> cache) : cache_(std::move(cache)) {}

  using Cache::Insert;
  using Cache::Lookup;
  using Cache::Release;

  Handle* Lookup(const Slice& key, rocksdb::Statistics* statistics) override {
    return IsReadingFromDisk() ? nullptr : cache_->Lookup(key, statistics);
  }

  const char* Name() const override { return "BypassableCache"; }
  rocksdb::Status Insert(const Slice& key, void* value, size_t charge, DeleterFn deleter,
                         Handle** handle, Priority priority) override {
    return cache_->Insert(key, value, charge, deleter, handle, priority);
  }
  bool Ref(Handle* handle) override { return cache_->Ref(handle); }
  bool Release(Handle* handle, bool erase_if_last_ref) override {
    return cache_->Release(handle, erase_if_last_ref);
  }
  void* Value(Handle* handle) override { return cache_->Value(handle); }
  void Erase(const Slice& key) override { cache_->Erase(key); }
  uint64_t NewId() override { return cache_->NewId(); }
  void SetCapacity(size_t capacity) override { cache_->SetCapacity(capacity); }
  void SetStrictCapacityLimit(bool is_strict) override {
    cache_->SetStrictCapacityLimit(is_strict);
  }
  bool HasStrictCapacityLimit() const override { return cache_->HasStrictCapacityLimit(); }
  size_t GetCapacity() const override { return cache_->GetCapacity(); }
  size_t GetUsage() const override { return cache_->GetUsage(); }
  size_t GetUsage(Handle* handle) const override { return cache_->GetUsage(handle); }
  size_t GetPinnedUsage() const override { return cache_->GetPinnedUsage(); }
  size_t GetCharge(Handle* handle) const override { return cache_->GetCharge(handle); }
  DeleterFn GetDeleter(Handle* handle) const override { return cache_->GetDeleter(handle); }
  void ApplyToAllEntries(
      const std::function<void(const Slice&, void*, size_t, DeleterFn)>& callback,
      const ApplyToAllEntriesOptions& options) override {
    cache_->ApplyToAllEntries(callback, options);
  }
  void EraseUnRefEntries() override { cache_->EraseUnRefEntries(); }

 private:
  const std::shared_ptr<Cache> cache_;
};

class UncachedCursor final : public Cursor {
 public:
  // The keys of `source` are store keys.
  explicit UncachedCursor(std::unique_ptr<Cursor> source) : source_(std::move(source)) {}

  bool Next() override {
    bool has_row = false;
    ReadFromDisk([&] { has_row = source_->Next(); });
    status_ = source_->status();
    if (!has_row) return false;
    key_ = source_->key().substr(kPartitionPrefixSize);
    value_ = source_->value();
    return true;
  }

 private:
  const std::unique_ptr<Cursor> source_;
};

class UncachedSnapshot final : public RowReader {
 public:
  explicit UncachedSnapshot(rocksdb::DB* database) : source_(database, database->GetSnapshot()) {}

  StatusOr<bool> Get(PartitionId partition, std::string_view key, ReadMode mode,
                     std::string* value) override {
    StatusOr<bool> exists;
    ReadFromDisk([&] { exists = source_.Get(EncodeStoreKey(partition, key), mode, value); });
    return exists;
  }

  std::unique_ptr<Cursor> Scan(PartitionId partition, const KeyRange& range,
                               ScanDirection direction, ReadMode mode) override {
    const auto begin = std::max<std::string_view>(range.begin, CheckpointingRowStore::kFirstRowKey);
    return std::make_unique<UncachedCursor>(
        source_.Scan({EncodeStoreKey(partition, begin), EncodeStoreRangeEnd(partition, range.end)},
                     direction, mode));
  }

 private:
  RocksDbReader source_;
};

}  // namespace

std::shared_ptr<rocksdb::Cache> WrapBlockCache(std::shared_ptr<rocksdb::Cache> cache) {
  return std::make_shared<BypassableCache>(std::move(cache));
}

std::shared_ptr<RowReader> CreateUncachedRocksDbSnapshot(rocksdb::DB* database) {
  return std::make_shared<UncachedSnapshot>(database);
}

}  // namespace twinleaf::storage
