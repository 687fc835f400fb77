#ifndef TWINLEAF_STORAGE_LSM_MEMTABLE_H_
#define TWINLEAF_STORAGE_LSM_MEMTABLE_H_

#include <absl/functional/function_ref.h>

#include <atomic>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "storage/entry_tree.h"
#include "storage/lsm/entry.h"
#include "storage/lsm/memtable_arena.h"

namespace twinleaf::storage {

// Recent entries, sorted in memory. One thread adds them while any threads call the const methods.
// A concurrent read must have a lower sequence than the entries that are added.
class Memtable : public std::enable_shared_from_this<Memtable> {
 public:
  // `expected_size` determines the size of the filter. `pool` must outlive the memtable.
  Memtable(size_t expected_size, BlockPool* pool);
  ~Memtable();

  // Replaces an entry with the same key and sequence. The sequence is positive.
  void AddEntry(const StoredEntry& entry);

  size_t GetSize() const { return arena_.size(); }

  // `hash` is that of a key or of a prefix.
  bool MayContain(uint64_t hash) const;
  // Returns the newest entry of `key` up to `sequence`.
  std::optional<StoredEntry> FindEntry(std::string_view key, Sequence sequence) const;
  // The source shares the ownership of the memtable.
  std::unique_ptr<EntrySource> CreateSource(const ScanRequest& request) const;
  // Visits every version of every key, in the order of a table, until an error.
  Status VisitEntries(absl::FunctionRef<Status(const StoredEntry&)> visit) const;

 private:
  class Source;
  enum class Kind : uint8_t { kRow, kDeletion };

  static StoredEntry DecodeEntry(const char* bytes);
  void InsertEntry(const InternalKey& key, Kind kind, std::string_view payload);
  size_t GetFilterIndex(uint64_t hash) const { return (hash >> 32) * filter_.size() >> 32; }

  MemtableArena arena_;
  EntryTree tree_;
  std::vector<std::atomic<uint64_t>> filter_;  // A Bloom filter with each key in one word.
};

}  // namespace twinleaf::storage

#endif  // TWINLEAF_STORAGE_LSM_MEMTABLE_H_
