#include "storage/rocksdb/rocksdb_reader.h"

#include <utility>

#include "base/errors.h"
#include "storage/key_prefix.h"
#include "storage/rocksdb/block_load_monitor.h"
#include "storage/rocksdb/table_files.h"

namespace twinleaf::storage {
namespace {

constexpr uint64_t kMaxSpeculativeTombstoneCount = 256;
// About a millisecond. A cache-only read runs on the shard's loop.
constexpr uint64_t kMaxCacheOnlyTombstoneCount = 4096;

// The blocking read that follows a miss reports a real error.
Status ConvertReadStatus(const rocksdb::Status& status, ReadMode mode) {
  return ConvertStatus(status.ok() || mode == ReadMode::kBlocking ? status
                                                                  : rocksdb::Status::Incomplete());
}

class RocksDbCursor final : public Cursor {
 public:
  RocksDbCursor(rocksdb::DB& database, rocksdb::ReadOptions options, std::string begin,
                std::string end, ScanDirection direction, ReadMode mode)
      : begin_(std::move(begin)), end_(std::move(end)), direction_(direction), mode_(mode) {
    if (begin_ >= end_) return;
    options.iterate_lower_bound = &lower_bound_;
    options.iterate_upper_bound = &upper_bound_;
    const std::string_view prefix = GetKeyPrefix(begin_);
    if (!prefix.empty() && end_ <= GetPrefixSuccessor(prefix)) prefix_ = prefix;
    options.total_order_seek = prefix_.empty();
    iterator_.reset(database.NewIterator(options));
  }

  bool Next() override {
    if (!iterator_) return false;
    const bool is_forward = direction_ == ScanDirection::kForward;
    const rocksdb::Status status = MoveIterator(*iterator_, mode_ == ReadMode::kCacheOnly, [&] {
      if (std::exchange(is_positioned_, true)) {
        is_forward ? iterator_->Next() : iterator_->Prev();
      } else {
        is_forward ? iterator_->Seek(lower_bound_) : SeekToLast();
      }
    });
    if (!status.ok() || !iterator_->Valid()) {
      status_ = ConvertReadStatus(status, mode_);
      iterator_.reset();
      return false;
    }
    key_ = iterator_->key().ToStringView();
    value_ = iterator_->value().ToStringView();
    return true;
  }

 private:
  // Filters are searched for the prefix of the target, which the end of the range may lack.
  void SeekToLast() {
    end_.starts_with(prefix_) ? iterator_->SeekToLast()
                              : iterator_->SeekForPrev(std::string(prefix_).append(kMaxKeySuffix));
  }

  const std::string begin_;
  const std::string end_;
  const rocksdb::Slice lower_bound_{begin_};
  const rocksdb::Slice upper_bound_{end_};
  const ScanDirection direction_;
  const ReadMode mode_;
  std::string_view prefix_;  // Of all keys in the range, or empty.
  std::unique_ptr<rocksdb::Iterator> iterator_;
  bool is_positioned_ = false;
};

}  // namespace

Status ConvertStatus(const rocksdb::Status& status) {
  if (status.ok()) return OkStatus();
  if (status.IsIncomplete()) {
    static const Status kMiss = MakeError(errors::kCacheMiss, "the block is not in the cache");
    return kMiss;
  }
  return MakeError(status.IsCorruption() ? errors::kCorruption : errors::kIo, "row store: {}",
                   status.ToString());
}

uint64_t EstimateRangeSize(rocksdb::DB& database, const KeyRange& range) {
  const rocksdb::Range slices(range.begin, range.end);
  uint64_t size = 0;
  const rocksdb::Status status = database.GetApproximateSizes(
      {.include_memtables = true}, database.DefaultColumnFamily(), &slices, 1, &size);
  return status.ok() ? size : 0;
}

Status FlushMemtables(rocksdb::DB& database) {
  rocksdb::FlushOptions options;
  options.allow_write_stall = true;
  return ConvertStatus(database.Flush(options));
}

RocksDbReader::~RocksDbReader() {
  if (snapshot_ != nullptr) database_->ReleaseSnapshot(snapshot_);
}

StatusOr<bool> RocksDbReader::Get(std::string_view key, ReadMode mode, std::string* value) const {
  rocksdb::PinnableSlice found;
  const rocksdb::Status status =
      database_->Get(MakeReadOptions(mode), database_->DefaultColumnFamily(), key, &found);
  if (status.IsNotFound()) return false;
  TL_RETURN_IF_ERROR(ConvertReadStatus(status, mode));
  value->assign(found.data(), found.size());
  return true;
}

std::unique_ptr<Cursor> RocksDbReader::CreateCursor(const KeyRange& range, ScanDirection direction,
                                                    ReadMode mode, bool is_speculative) const {
  rocksdb::ReadOptions options = MakeReadOptions(mode);
  if (mode == ReadMode::kCacheOnly)
    options.max_skippable_internal_keys = kMaxCacheOnlyTombstoneCount;
  if (is_speculative) options.max_skippable_internal_keys = kMaxSpeculativeTombstoneCount;
  return std::make_unique<RocksDbCursor>(*database_, options, range.begin, range.end, direction,
                                         mode);
}

rocksdb::ReadOptions RocksDbReader::MakeReadOptions(ReadMode mode) const {
  rocksdb::ReadOptions options;
  options.snapshot = snapshot_;
  if (mode == ReadMode::kCacheOnly && !IsReadingWithoutWaiting())
    options.read_tier = rocksdb::kBlockCacheTier;
  return options;
}

}  // namespace twinleaf::storage
