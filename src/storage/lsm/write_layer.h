#ifndef TWINLEAF_STORAGE_LSM_WRITE_LAYER_H_
#define TWINLEAF_STORAGE_LSM_WRITE_LAYER_H_

#include <algorithm>
#include <array>
#include <atomic>
#include <deque>
#include <memory>
#include <string>
#include <vector>

#include "storage/lsm/memtable.h"
#include "storage/lsm/table_run.h"
#include "storage/store_key.h"

namespace twinleaf::storage {

// Hides the entries in its range, which lies in one partition, that have a lower sequence.
struct RangeDeletion {
  struct IndexEntry {
    const RangeDeletion* deletion = nullptr;
    const std::string* max_end = nullptr;  // Of this entry and the earlier ones.
  };

  KeyRange range;
  Sequence sequence = 0;
  // The deletions form a list, in which some have an index of themselves and of the preceding ones,
  // sorted by `range.begin`. As in a Fenwick tree, a list has logarithmically many indexes.
  size_t list_size = 0;
  std::vector<IndexEntry> index;
  const RangeDeletion* older = nullptr;  // The newest one that `index` lacks.
};

// The writes between two flushes: a memtable and range deletions. One thread writes, and any
// threads may call the const methods meanwhile.
//
// Snapshots keep reading the layer after its flush. So that they need no memory, SpillEntries()
// can replace the memtable by a temporary table with all versions.
class WriteLayer {
 public:
  WriteLayer(size_t expected_size, BlockPool* pool)
      : memtable_(std::make_shared<Memtable>(expected_size, pool)), readable_memtable_(memtable_) {}

  // Until SpillEntries().
  Memtable& memtable() { return *memtable_; }
  void DeleteRange(KeyRange range, Sequence sequence);

  // Calls `visit(deletion)` for those that overlap `bounds` and are visible at `sequence`, until it
  // returns false. `bounds` lies in one partition, and stands for the key `begin` if it is empty.
  template <typename Visitor>
  void VisitRangeDeletions(KeyBounds bounds, Sequence sequence, Visitor visit) const {
    const auto& newest = newest_deletions_[GetKeyPartition(bounds.begin) % kDeletionListCount];
    const auto begins_before_end = [&](const RangeDeletion* deletion) {
      return deletion->range.begin < bounds.end || deletion->range.begin <= bounds.begin;
    };
    const auto visit_if_visible = [&](const RangeDeletion* deletion) {
      return deletion->sequence > sequence || deletion->range.end <= bounds.begin ||
             visit(*deletion);
    };
    for (const RangeDeletion* deletion = newest; deletion != nullptr; deletion = deletion->older) {
      const auto& index = deletion->index;
      if (index.empty() && begins_before_end(deletion) && !visit_if_visible(deletion)) return;
      auto entry = std::ranges::partition_point(index, begins_before_end,
                                                &RangeDeletion::IndexEntry::deletion);
      for (; entry != index.begin() && bounds.begin < *entry[-1].max_end; --entry) {
        if (!visit_if_visible(entry[-1].deletion)) return;
      }
    }
  }
  // Returns the sequence of the latest visible range deletion of `key`, or 0.
  Sequence FindDeletionSequence(std::string_view key, Sequence sequence) const;

  // These two leave the range deletions to the caller. The source may be null.
  StatusOr<LookupResult> Get(const LookupRequest& request, std::string* value) const;
  std::unique_ptr<EntrySource> CreateSource(const ScanRequest& request) const;

  // The rest is for one thread, after the last write.

  std::vector<KeyRange> ListDeletedRanges() const;
  // Writes the entries that the latest reads can see. Blocks.
  StatusOr<TableRun> WriteLatestEntries(TableDirectory& directory) const;
  // Blocks.
  Status SpillEntries(TableDirectory& directory);

 private:
  static constexpr size_t kDeletionListCount = 256;

  // Returns null if `spilled_run_` has replaced it.
  std::shared_ptr<const Memtable> FindMemtable() const;

  std::shared_ptr<Memtable> memtable_;
  const std::weak_ptr<const Memtable> readable_memtable_;
  std::atomic<bool> is_spilled_ = false;
  TableRun spilled_run_;
  std::deque<RangeDeletion> deletions_;
  std::array<std::atomic<const RangeDeletion*>, kDeletionListCount> newest_deletions_{};
};

}  // namespace twinleaf::storage

#endif  // TWINLEAF_STORAGE_LSM_WRITE_LAYER_H_
