#include "storage/row_cache.h"

#include <algorithm>
#include <utility>

#include "storage/checkpointing_row_store.h"

namespace twinleaf::storage {
namespace {

// Long scans replace at most the tree's capacity in this period, and a tenth of it at once. Pages
// that are read more often than that stay.
constexpr Duration kScanReplacementPeriod = std::chrono::seconds(600);
// The filter then remembers about as many keys as the tree has rows.
constexpr size_t kAdmissionFilterShare = 32;
// The loop installs all posted fills in one iteration, at up to 30 ms per MiB of new pages.
constexpr size_t kMaxPostedFillSize = 64 << 10;
// A share of the tree's capacity, with an upper bound.
constexpr size_t kRecentWriteShare = 32;
constexpr size_t kMaxRecentWriteSize = 8 << 20;
// A fill with more changed keys is dropped, because each one takes a lookup on the loop.
constexpr size_t kMaxRepeatedWriteCount = 64;

// Turns the store keys of one partition into row keys.
class RowKeyCursor final : public Cursor {
 public:
  explicit RowKeyCursor(std::unique_ptr<Cursor> source) : source_(std::move(source)) {}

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

}  // namespace

class RowCache::Snapshot final : public PageReader {
 public:
  explicit Snapshot(RowCache* cache)
      : PageReader(&cache->pages_),
        cache_(*cache),
        cache_reference_(cache->self_),
        version_(cache->version_++),
        source_(cache->tree_.CreateSnapshot()) {}

  std::unique_ptr<Cursor> ScanStoredRows(PartitionId partition) override {
    const KeyRange range{EncodeStoreKey(partition, CheckpointingRowStore::kFirstRowKey),
                         EncodeStoreRangeEnd(partition, "")};
    return std::make_unique<RowKeyCursor>(
        GetSource().Scan(range, ScanDirection::kForward, ReadMode::kBlocking));
  }

 private:
  PageTree::Version GetVersion() const override { return version_; }

  TreeReader GetSource() override { return source_; }

  bool AdmitLongScan(size_t size) override { return cache_.AdmitLongScan(size); }
  bool AdmitShortRead(std::string_view key) override { return cache_.AdmitShortRead(key); }

  void OfferFill(const PageFill& fill) override {
    const size_t size = sizeof(fill) + fill.rows.size();
    if (cache_.posted_fill_size_ > kMaxPostedFillSize) {
      return;
    }
    cache_.posted_fill_size_ += size;
    cache_.environment_.loop->Post([reference = cache_reference_, version = version_, fill, size] {
      if (RowCache* cache = *reference) {
        cache->InstallSnapshotFill(fill, version);
        cache->posted_fill_size_ -= size;
      }
    });
  }

  RowCache& cache_;
  const std::shared_ptr<RowCache*> cache_reference_;
  const PageTree::Version version_;
  const TreeReader source_;
};

RowCache::RowCache(LsmTree* tree, const io::Environment& environment, size_t capacity)
    : PageReader(&pages_),
      tree_(*tree),
      environment_(environment),
      admission_filter_(capacity / kAdmissionFilterShare),
      pages_(capacity - capacity / kAdmissionFilterShare, environment.workers),
      scan_admission_time_(MonotonicTime::min()) {}

std::shared_ptr<RowReader> RowCache::CreateSnapshot() { return std::make_shared<Snapshot>(this); }

void RowCache::HandleMutation(PartitionId partition, const Mutation& mutation,
                              std::string_view encoded_key) {
  if (mutation.kind >= Mutation::Kind::kDeleteRange) {
    pages_.DeleteRange({std::string(encoded_key), EncodeStoreRangeEnd(partition, mutation.value)},
                       version_);
    ForgetRecentWrites();
    return;
  }
  const auto value =
      mutation.kind == Mutation::Kind::kPut ? std::optional(mutation.value) : std::nullopt;
  pages_.Update(encoded_key, value, version_);
  RecordWrite(partition, encoded_key);
}

void RowCache::InvalidatePartition(PartitionId partition) {
  pages_.Evict(GetPartitionKeyRange(partition));
  ForgetRecentWrites();
}

std::string RowCache::ExportRanges(PartitionId partition, int min_hit_count,
                                   std::string* position) {
  KeyRange range = GetPartitionKeyRange(partition);
  if (!position->empty()) range.begin = std::move(*position);
  std::string ranges;
  pages_.EncodeCachedRanges(&range, kExportStepSize, min_hit_count, &ranges);
  *position = range.begin < range.end ? std::move(range.begin) : "";
  return ranges;
}

void RowCache::ImportRanges(PartitionId partition, std::string_view ranges) {
  PageFill fill{partition};
  for (ByteReader reader(ranges); !reader.empty();) {
    fill.range.begin = reader.ReadString();
    fill.range.end = reader.ReadString();
    fill.rows = reader.ReadString();
    if (reader.ok()) pages_.Fill(fill.range, fill.DecodeRows(), version_, /*use_count=*/1);
  }
}

bool RowCache::AdmitLongScan(size_t size) {
  if (!pages_.IsFull()) return true;
  const MonotonicTime now = environment_.clock->GetMonotonicTime();
  const MonotonicTime time =
      std::max(scan_admission_time_.load(), now - kScanReplacementPeriod / 10);
  if (time > now) return false;
  const double share = static_cast<double>(size) / static_cast<double>(pages_.capacity());
  scan_admission_time_ =
      time + std::chrono::duration_cast<Duration>(kScanReplacementPeriod * share);
  return true;
}

void RowCache::OfferFill(const PageFill& fill) {
  filled_size_ += fill.range.begin.size() + fill.range.end.size() + fill.rows.size();
  pages_.Fill(fill.range, fill.DecodeRows(), version_);
}

void RowCache::InstallSnapshotFill(const PageFill& fill, PageTree::Version snapshot_version) {
  if (snapshot_version < min_fill_version_) return;
  std::vector<std::string_view> changed_keys;
  const std::vector<RecentWrite>& writes = recent_writes_[fill.partition];
  for (auto write = writes.rbegin(); write != writes.rend() && write->version > snapshot_version;
       ++write) {
    if (!fill.range.Contains(write->encoded_key)) continue;
    if (std::ranges::find(changed_keys, write->encoded_key) != changed_keys.end()) continue;
    if (changed_keys.size() == kMaxRepeatedWriteCount) return;
    changed_keys.push_back(write->encoded_key);
  }
  // No snapshot has `version_` yet, so none sees the pages before their repair.
  pages_.Fill(fill.range, fill.DecodeRows(), changed_keys.empty() ? snapshot_version : version_);
  std::string value;
  for (const std::string_view key : changed_keys) {
    const StatusOr<bool> exists = GetSource().Get(key, ReadMode::kCacheOnly, &value);
    if (!exists.ok()) {
      pages_.Evict(fill.range);
      return;
    }
    pages_.Update(key, *exists ? std::optional<std::string_view>(value) : std::nullopt, version_);
  }
}

void RowCache::RecordWrite(PartitionId partition, std::string_view encoded_key) {
  const bool has_snapshots = self_.use_count() > 1;
  if (!has_snapshots ||
      recent_write_size_ > std::min(pages_.capacity() / kRecentWriteShare, kMaxRecentWriteSize)) {
    ForgetRecentWrites();
    return;
  }
  recent_writes_[partition].push_back({version_, std::string(encoded_key)});
  recent_write_size_ += sizeof(RecentWrite) + encoded_key.size();
}

void RowCache::ForgetRecentWrites() {
  min_fill_version_ = version_;
  if (std::exchange(recent_write_size_, 0) > 0) recent_writes_.clear();
}

}  // namespace twinleaf::storage
