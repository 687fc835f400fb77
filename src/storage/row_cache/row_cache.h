#ifndef TWINLEAF_STORAGE_ROW_CACHE_ROW_CACHE_H_
#define TWINLEAF_STORAGE_ROW_CACHE_ROW_CACHE_H_

#include <absl/container/btree_map.h>
#include <absl/functional/any_invocable.h>

#include <atomic>
#include <cstddef>
#include <cstdint>
#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "io/environment.h"
#include "storage/row_cache/page_reader.h"
#include "storage/write_batch.h"

namespace twinleaf::storage {

// Reads the latest rows of a storage engine, and snapshots of them, through a write-through
// PageTree. It has the rows and ranges that were read, and the partitions that began empty here.
// Used on the loop of its environment.
class RowCache final : public PageReader {
 public:
  // The owner reports every mutation of `source`, and may write it later: `write_mutations` must
  // write all that have been reported. `create_snapshot` returns the rows that have been written.
  RowCache(std::unique_ptr<RowSource> source,
           absl::AnyInvocable<std::unique_ptr<RowSource>()> create_snapshot,
           absl::AnyInvocable<Status()> write_mutations, const io::Environment& environment,
           size_t capacity);
  RowCache(const RowCache&) = delete;
  RowCache& operator=(const RowCache&) = delete;
  ~RowCache() override { *self_ = nullptr; }

  // See RowStore::CreateSnapshot().
  std::shared_ptr<RowReader> CreateSnapshot();

  // `encoded_key` is the store key of `mutation.key`.
  void HandleMutation(PartitionId partition, const Mutation& mutation,
                      std::string_view encoded_key);

  // Forgets the rows of `partition`, which have changed without mutations.
  void InvalidatePartition(PartitionId partition);

 private:
  class Snapshot;

  PageTree::Version GetVersion() const override { return version_; }
  StatusOr<const RowSource*> GetSource() override;
  bool AdmitLongScan(size_t size) override;  // Thread-safe.
  void OfferFill(const PageFill& fill) override;
  void OfferRow(PartitionId /*partition*/, const Cursor::Entry& row) override {
    pages_.FillRow(row, version_);
  }

  // Installs rows that a snapshot has read, and repeats the writes to them since then.
  void InstallSnapshotFill(const PageFill& fill, PageTree::Version snapshot_version);
  // Counts `step_count` steps of InstallSnapshotFill(). Returns false if this iteration of the loop
  // has had too many.
  bool TryChargeRepair(size_t step_count);
  // Evicts `range`, which may be empty, in later iterations of the loop. The tree serves no read
  // until then.
  void DeferEviction(KeyRange range);
  void ScheduleEvictions();
  void ContinueEvictions();
  void RecordWrite(std::string_view encoded_key);
  void ForgetRecentWrites();

  const std::unique_ptr<RowSource> source_;
  absl::AnyInvocable<std::unique_ptr<RowSource>()> create_snapshot_;
  absl::AnyInvocable<Status()> write_mutations_;
  const io::Environment environment_;

  PageTree pages_;
  // Of the next write, and of the next snapshot, which increments it.
  PageTree::Version version_ = 1;
  // Shared with each snapshot and with the fills that snapshots have posted.
  const std::shared_ptr<RowCache*> self_ = std::make_shared<RowCache*>(this);
  std::atomic<size_t> posted_fill_size_ = 0;
  // Each long scan that evicts pages moves this on; see AdmitLongScan().
  std::atomic<MonotonicTime> scan_admission_time_;
  // The version of the last write to each store key that snapshots from `min_fill_version_` on may
  // lack.
  absl::btree_map<std::string, PageTree::Version> recent_writes_;
  size_t recent_write_size_ = 0;  // Also counts the writes that later ones have replaced.
  size_t repair_step_count_ = 0;
  // The pages that range deletions and evictions may change before the next ContinueEvictions().
  size_t page_budget_;
  std::vector<KeyRange> deferred_evictions_;
  PageTree::Version min_fill_version_ = 0;
};

}  // namespace twinleaf::storage

#endif  // TWINLEAF_STORAGE_ROW_CACHE_ROW_CACHE_H_
