#ifndef TWINLEAF_TRANSACTION_ENGINE_VERSION_HISTORY_H_
#define TWINLEAF_TRANSACTION_ENGINE_VERSION_HISTORY_H_

#include <deque>
#include <memory>
#include <vector>

#include "storage/row_store.h"
#include "transaction/engine/overlay.h"

namespace twinleaf::transaction {

// The recent states of one partition: snapshots of the row store, each with the write sets that
// were applied after it. A write only keeps its set alive, and reads no old value.
class VersionHistory {
 public:
  size_t size() const { return size_; }
  bool is_enabled() const { return max_size_ != 0; }
  // Enables it. The oldest states are dropped once the write sets take more than `max_size` bytes.
  void set_max_size(size_t max_size) { max_size_ = max_size; }

  // Returns whether StartSegment() should be called.
  bool NeedsSegment() const;
  // `rows` has exactly the sets that were added so far, none above `max_timestamp`.
  void StartSegment(std::shared_ptr<storage::RowReader> rows, Timestamp max_timestamp);
  void AddAppliedSet(const std::shared_ptr<WriteSet>& write_set);
  // Must follow a change of the rows that no write set describes.
  void Clear();
  // Drops the states that have been outdated for `max_tick_count` of these calls.
  void Tick(int max_tick_count);

  // Returns the latest rows that have no version above `timestamp`, and appends the sets that were
  // applied since. Returns null if no state is that old.
  std::shared_ptr<storage::RowReader> FindRows(
      Timestamp timestamp, std::vector<std::shared_ptr<WriteSet>>* later_sets) const;

 private:
  struct Segment {
    std::shared_ptr<storage::RowReader> rows;
    Timestamp max_timestamp = 0;
    std::vector<std::shared_ptr<WriteSet>> later_sets;
    size_t size = 0;
    int tick_count = 0;  // Since the next segment has started.
  };

  void DropOldestSegment();

  std::deque<Segment> segments_;
  size_t size_ = 0;
  size_t max_size_ = 0;
};

}  // namespace twinleaf::transaction

#endif  // TWINLEAF_TRANSACTION_ENGINE_VERSION_HISTORY_H_
