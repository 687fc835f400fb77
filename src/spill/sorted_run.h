#ifndef TWINLEAF_SPILL_SORTED_RUN_H_
#define TWINLEAF_SPILL_SORTED_RUN_H_

#include <cstdint>
#include <memory>
#include <mutex>
#include <string>
#include <string_view>
#include <vector>

#include "base/cursor.h"
#include "base/key_range.h"
#include "base/node_memory.h"
#include "spill/spill_file.h"

namespace twinleaf::spill {

// Consecutive entries of a run, at least one.
struct Block {
  // A block is the concatenation of its entries.
  static void AppendEntry(std::string_view key, std::string_view value, std::string* bytes);
  // Returns errors::kCorruption if `bytes` is malformed.
  static StatusOr<std::shared_ptr<const Block>> Decode(std::string bytes, size_t index = 0);

  std::string bytes;
  std::vector<Cursor::Entry> entries;
  size_t index = 0;  // For the use of its run.
};

using BlockPointer = std::shared_ptr<const Block>;

// Immutable key-value entries in key order, stored in blocks. Thread-safe.
class SortedRun {
 public:
  virtual ~SortedRun() = default;

  // The cursor holds one block, and must not outlive the run.
  std::unique_ptr<Cursor> Scan(KeyRange range, ScanDirection direction, IoMode mode) const;

  // These return null if there is no such block. The first returns the first block that has a key
  // at or above `key`.
  virtual StatusOr<BlockPointer> FindBlock(std::string_view key, IoMode mode) const = 0;
  virtual StatusOr<BlockPointer> ReadLastBlock(IoMode mode) const = 0;
  virtual StatusOr<BlockPointer> ReadAdjacentBlock(const Block& block, ScanDirection direction,
                                                   IoMode mode) const = 0;
};

// A run in a spill file. Keys can repeat. The index of its blocks is in memory, and counts against
// the node's budget.
class FileRun final : public SortedRun {
 public:
  class Builder;

  StatusOr<BlockPointer> FindBlock(std::string_view key, IoMode mode) const override;
  StatusOr<BlockPointer> ReadLastBlock(IoMode mode) const override;
  StatusOr<BlockPointer> ReadAdjacentBlock(const Block& block, ScanDirection direction,
                                           IoMode mode) const override;

  const std::shared_ptr<SpillFile>& file() const { return file_; }
  uint64_t byte_count() const { return byte_count_; }
  uint64_t entry_count() const { return entry_count_; }
  size_t max_block_size() const { return max_block_size_; }

 private:
  StatusOr<BlockPointer> ReadBlock(size_t index, IoMode mode) const;

  std::shared_ptr<SpillFile> file_;
  std::vector<BlockHandle> handles_;
  std::vector<std::string> last_keys_;  // Empty unless the run is searchable.
  uint64_t byte_count_ = 0;
  uint64_t entry_count_ = 0;
  size_t max_block_size_ = 0;
  MemoryReservation memory_;
  // Searches for ascending keys read each block once.
  mutable std::mutex mutex_;
  mutable BlockPointer last_found_block_;
};

class FileRun::Builder {
 public:
  // Several runs can share `file`. A run without `is_searchable` can only be scanned as a whole.
  Builder(std::shared_ptr<SpillFile> file, size_t block_size, bool is_searchable, IoMode mode);

  // Keys must not descend.
  Status AddEntry(std::string_view key, std::string_view value);
  StatusOr<std::shared_ptr<const FileRun>> Finish();

 private:
  Status WriteBlock();

  std::shared_ptr<FileRun> run_ = std::make_shared<FileRun>();
  size_t block_size_;
  bool is_searchable_;
  IoMode mode_;
  std::string block_;
  std::string last_key_;
};

// Merges cursors that have the same direction. Entries with equal keys are in the order of their
// cursors.
class MergingCursor final : public Cursor {
 public:
  MergingCursor(std::vector<std::unique_ptr<Cursor>> inputs, ScanDirection direction)
      : inputs_(std::move(inputs)), direction_(direction) {}

  bool Next() override;

  // Of the current entry.
  size_t input_index() const { return heap_.back(); }

 private:
  std::vector<std::unique_ptr<Cursor>> inputs_;
  ScanDirection direction_;
  size_t started_count_ = 0;
  std::vector<size_t> heap_;  // The input of the current entry follows the heap.
};

}  // namespace twinleaf::spill

#endif  // TWINLEAF_SPILL_SORTED_RUN_H_
