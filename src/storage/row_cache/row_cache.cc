#include "storage/row_cache/row_cache.h"

#include <algorithm>
#include <utility>
#include <vector>

namespace twinleaf::storage {
namespace {

// Long scans replace at most the tree's capacity in this period, and a tenth of it at once. Pages
// that are read more often than that stay.
constexpr Duration kScanReplacementPeriod = std::chrono::seconds(600);
// Shares of the tree's capacity, with upper bounds.
constexpr size_t kPostedFillShare = 16;
constexpr size_t kMaxPostedFillSize = 2 << 20;
constexpr size_t kRecentWriteShare = 32;
constexpr size_t kMaxRecentWriteSize = 8 << 20;
// A fill with more changed keys is dropped, because each one takes an engine read on the loop.
constexpr size_t kMaxRepeatedWriteCount = 64;
// Further fills that overlap recent writes are dropped in one iteration of the loop. A step visits
// one recent write.
constexpr size_t kMaxRepairStepCount = 65536;
constexpr size_t kStepsPerEngineRead = 32;
// The memory of a recent write, beside its key.
constexpr size_t kRecentWriteOverhead = 64;
// Evicting this many pages takes a few milliseconds.
constexpr size_t kMaxEvictedPageCount = 4096;

}  // namespace

class RowCache::Snapshot final : public PageReader {
 public:
  Snapshot(RowCache* cache, Status write_status)
      : PageReader(&cache->pages_),
        cache_(*cache),
        cache_reference_(cache->self_),
        version_(cache->version_++),
        write_status_(std::move(write_status)),
        source_(cache->create_snapshot_()) {}

 private:
  PageTree::Version GetVersion() const override { return version_; }

  StatusOr<const RowSource*> GetSource() override {
    TL_RETURN_IF_ERROR(write_status_);
    return source_.get();
  }

  bool AdmitLongScan(size_t size) override { return cache_.AdmitLongScan(size); }

  void OfferFill(const PageFill& fill) override {
    const size_t size = sizeof(fill) + fill.rows.size();
    if (cache_.posted_fill_size_ >
        std::min(cache_.pages_.capacity() / kPostedFillShare, kMaxPostedFillSize)) {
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
  const Status write_status_;
  const std::unique_ptr<RowSource> source_;
};

RowCache::RowCache(std::unique_ptr<RowSource> source,
                   absl::AnyInvocable<std::unique_ptr<RowSource>()> create_snapshot,
                   absl::AnyInvocable<Status()> write_mutations, const io::Environment& environment,
                   size_t capacity)
    : PageReader(&pages_),
      source_(std::move(source)),
      create_snapshot_(std::move(create_snapshot)),
      write_mutations_(std::move(write_mutations)),
      environment_(environment),
      pages_(capacity, environment.workers),
      scan_admission_time_(MonotonicTime::min()),
      page_budget_(kMaxEvictedPageCount) {}

std::shared_ptr<RowReader> RowCache::CreateSnapshot() {
  return std::make_shared<Snapshot>(this, write_mutations_());
}

void RowCache::HandleMutation(PartitionId partition, const Mutation& mutation,
                              std::string_view encoded_key) {
  if (mutation.kind >= Mutation::Kind::kDeleteRange) {
    const KeyRange range{std::string(encoded_key), EncodeStoreRangeEnd(partition, mutation.value)};
    DeferEviction(pages_.DeleteRange(range, version_, &page_budget_));
    ForgetRecentWrites();
    return;
  }
  const auto value =
      mutation.kind == Mutation::Kind::kPut ? std::optional(mutation.value) : std::nullopt;
  pages_.Update(encoded_key, value, version_);
  RecordWrite(encoded_key);
}

void RowCache::InvalidatePartition(PartitionId partition) {
  DeferEviction(pages_.Evict(GetPartitionKeyRange(partition), &page_budget_));
  ForgetRecentWrites();
}

void RowCache::DeferEviction(KeyRange range) {
  if (range.begin >= range.end) return;
  deferred_evictions_.push_back(std::move(range));
  if (deferred_evictions_.size() > 1) return;
  pages_.SetHasObsoletePages(true);
  ScheduleEvictions();
}

void RowCache::ScheduleEvictions() {
  environment_.loop->Post([reference = self_] {
    if (RowCache* cache = *reference) cache->ContinueEvictions();
  });
}

void RowCache::ContinueEvictions() {
  page_budget_ = kMaxEvictedPageCount;
  for (; !deferred_evictions_.empty(); deferred_evictions_.pop_back()) {
    KeyRange& range = deferred_evictions_.back();
    range = pages_.Evict(range, &page_budget_);
    if (range.begin < range.end) return ScheduleEvictions();
  }
  pages_.SetHasObsoletePages(false);
}

StatusOr<const RowSource*> RowCache::GetSource() {
  TL_RETURN_IF_ERROR(write_mutations_());
  return source_.get();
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
  pages_.Fill(fill.range, fill.DecodeRows(), version_);
}

void RowCache::InstallSnapshotFill(const PageFill& fill, PageTree::Version snapshot_version) {
  if (snapshot_version < min_fill_version_ || !deferred_evictions_.empty()) return;
  std::vector<std::string_view> changed_keys;
  for (auto write = recent_writes_.lower_bound(fill.range.begin);
       write != recent_writes_.end() && fill.range.Contains(write->first); ++write) {
    if (!TryChargeRepair(1)) return;
    if (write->second <= snapshot_version) continue;
    if (changed_keys.size() == kMaxRepeatedWriteCount) return;
    changed_keys.push_back(write->first);
  }
  if (!changed_keys.empty() &&
      (!TryChargeRepair(changed_keys.size() * kStepsPerEngineRead) || !write_mutations_().ok())) {
    return;
  }
  // No snapshot has `version_` yet, so none sees the pages before their repair.
  pages_.Fill(fill.range, fill.DecodeRows(), changed_keys.empty() ? snapshot_version : version_);
  std::string value;
  for (const std::string_view key : changed_keys) {
    const StatusOr<bool> exists = source_->Get(key, ReadMode::kCacheOnly, &value);
    if (!exists.ok()) {
      pages_.Evict(fill.range);
      return;
    }
    pages_.Update(key, *exists ? std::optional<std::string_view>(value) : std::nullopt, version_);
  }
}

bool RowCache::TryChargeRepair(size_t step_count) {
  if (repair_step_count_ == 0) {
    environment_.loop->Post([reference = self_] {
      if (RowCache* cache = *reference) cache->repair_step_count_ = 0;
    });
  }
  repair_step_count_ += step_count;
  return repair_step_count_ <= kMaxRepairStepCount;
}

void RowCache::RecordWrite(std::string_view encoded_key) {
  const bool has_snapshots = self_.use_count() > 1;
  if (!has_snapshots ||
      recent_write_size_ > std::min(pages_.capacity() / kRecentWriteShare, kMaxRecentWriteSize)) {
    ForgetRecentWrites();
    return;
  }
  recent_writes_.insert_or_assign(std::string(encoded_key), version_);
  recent_write_size_ += kRecentWriteOverhead + encoded_key.size();
}

void RowCache::ForgetRecentWrites() {
  min_fill_version_ = version_;
  if (std::exchange(recent_write_size_, 0) > 0) recent_writes_.clear();
}

}  // namespace twinleaf::storage
