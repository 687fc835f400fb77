#ifndef TWINLEAF_STORAGE_LSM_ENTRY_MERGER_H_
#define TWINLEAF_STORAGE_LSM_ENTRY_MERGER_H_

#include <absl/container/inlined_vector.h>

#include <memory>

#include "storage/lsm/entry.h"

namespace twinleaf::storage {

// Merges sources, and returns for each key the entry of the newest source that has one.
class EntryMerger {
 public:
  explicit EntryMerger(ScanDirection direction)
      : is_forward_(direction == ScanDirection::kForward) {}

  // Adds a source that is older than the others, before the first Next(). Ignores null. It reads
  // the first batch even after an error, so a cache-only scan starts all its disk reads together.
  void AddSource(std::unique_ptr<EntrySource> source);

  // The entry is valid until the next call. Returns null at the end, or after an error.
  const StoredEntry* Next();

  // Returns the entries that Next() would return next, as far as they are consecutive in one source
  // and no source must read another batch. So the entries since the last Next(), which must have
  // returned one, stay valid.
  EntrySource::Batch TakeBufferedEntries();

  const Status& status() const { return status_; }

 private:
  struct Input {
    EntrySource::Batch entries;  // Not empty.
    std::unique_ptr<EntrySource> source;
    size_t age = 0;
  };

  // Returns false at the end of the source, or after an error.
  bool ReadBatch(Input& input);
  void AdvanceInput(size_t index);
  // Moves the input at `index` back to its position.
  void RestoreOrder(size_t index);

  bool is_forward_;
  // By first key and then by age. There are few, and the largest usually stays in front, so this
  // takes fewer comparisons than a heap.
  absl::InlinedVector<Input, 8> inputs_;
  bool is_started_ = false;
  bool may_have_equal_keys_ = true;  // In the first two inputs.
  Status status_;
};

}  // namespace twinleaf::storage

#endif  // TWINLEAF_STORAGE_LSM_ENTRY_MERGER_H_
