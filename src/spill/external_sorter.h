#ifndef TWINLEAF_SPILL_EXTERNAL_SORTER_H_
#define TWINLEAF_SPILL_EXTERNAL_SORTER_H_

#include <cstdint>
#include <limits>
#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "absl/container/inlined_vector.h"
#include "absl/functional/any_invocable.h"
#include "absl/functional/function_ref.h"
#include "spill/sorted_run.h"

namespace twinleaf::spill {

// A stable sort of key-value entries. Its owner watches GetMemorySize(), and calls Spill() to stay
// within its limit. Entries are sorted in short sequences as they arrive and merged later, so that
// no step keeps the thread from its other work for long. Calls that use files suspend the fiber.
class ExternalSorter {
 public:
  using EntryVisitor = absl::FunctionRef<Status(std::string_view key, std::string_view value)>;

  // `count_entry` is called for each entry of a merge. It may yield, and its error ends the merge.
  // Only the first `limit` entries of the order are needed.
  explicit ExternalSorter(absl::AnyInvocable<Status()> count_entry,
                          uint64_t limit = std::numeric_limits<uint64_t>::max())
      : count_entry_(std::move(count_entry)), limit_(limit) {}

  void AddEntry(std::string_view key, std::string_view value);

  // Moves the entries in memory to a file.
  Status Spill(const io::Environment& environment);

  // Discards the entries in memory beyond the limit, and returns the last one that stays. There
  // must be one. The result is valid until the next call of any function.
  StatusOr<Cursor::Entry> Truncate();

  // Visits the entries in order. After a spill, the last entries must have been spilled too.
  Status VisitEntries(EntryVisitor visit);

  uint64_t spilled_size() const { return spilled_size_; }
  size_t buffered_entry_count() const { return buffer_.entry_count; }
  size_t GetMemorySize() const { return buffer_.byte_count + buffer_.entry_count * sizeof(Entry); }

 private:
  struct Entry {
    uint64_t key_prefix = 0;  // The first bytes of the key, which decide most comparisons.
    size_t offset = 0;
    size_t key_size = 0;
    size_t value_size = 0;
  };

  // Sorted once it is complete.
  struct Sequence {
    std::string_view GetKey(const Entry& entry) const {
      return {bytes.data() + entry.offset, entry.key_size};
    }
    std::string_view GetValue(const Entry& entry) const {
      return {bytes.data() + entry.offset + entry.key_size, entry.value_size};
    }
    void Sort();

    std::string bytes;
    std::vector<Entry> entries;
  };

  struct Buffer {
    void AddEntry(std::string_view key, std::string_view value);

    absl::InlinedVector<Sequence, 1> sequences;
    size_t entry_count = 0;
    size_t byte_count = 0;
  };

  // A run of level n + 1 is the merge of runs of level n, which share a file.
  struct Run {
    std::shared_ptr<const FileRun> entries;
    int level = 0;
  };

  Status MergeSequences(EntryVisitor visit);
  Status MergeRuns(size_t first_run, EntryVisitor visit);
  // Replaces the runs from `first_run` on by one with the entries that `produce` visits.
  Status WriteRun(const io::Environment& environment, size_t first_run, int level,
                  absl::FunctionRef<Status(EntryVisitor)> produce);

  absl::AnyInvocable<Status()> count_entry_;
  uint64_t limit_;
  Buffer buffer_;
  std::vector<Run> runs_;  // From the oldest to the newest, so levels never ascend.
  uint64_t spilled_size_ = 0;
};

}  // namespace twinleaf::spill

#endif  // TWINLEAF_SPILL_EXTERNAL_SORTER_H_
