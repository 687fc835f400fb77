#ifndef TWINLEAF_TRANSACTION_PARTICIPANT_SPILL_SPILLED_RUNS_H_
#define TWINLEAF_TRANSACTION_PARTICIPANT_SPILL_SPILLED_RUNS_H_

#include <array>
#include <cstdint>
#include <limits>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "access/program.h"
#include "spill/sorted_run.h"

namespace twinleaf::transaction {

class KeyFilter;

// The values are stored. Within a run, keys are unique.
enum class RunKind : uint8_t {
  // An entry has the versions of a key, the newest first. It also stands for an exclusive lock of
  // the key, so it stays when all its versions are undone.
  kWrites = 0,
  // An entry's key and value are the begin and the end of a range. The ranges are disjoint.
  kSharedLocks = 1,
  kExclusiveLocks = 2,
};

inline constexpr std::array kRunKinds = {RunKind::kWrites, RunKind::kSharedLocks,
                                         RunKind::kExclusiveLocks};

// Appends the version that the call `call_number` has written. An empty `value` is a deletion.
void AppendVersion(uint64_t call_number, std::optional<std::string_view> value,
                   std::string* versions);

// Returns the value of the first of `versions`, which is not empty.
std::optional<std::string_view> GetNewestValue(std::string_view versions);

// Returns the entries of a run of locks for `inputs`, whose ranges are sorted but can overlap.
std::unique_ptr<Cursor> UniteRanges(std::vector<std::unique_ptr<Cursor>> inputs);

struct SpilledRun {
  // Notes the next entry of a new run.
  void ExtendBounds(RunKind kind, std::string_view key, std::string_view value);
  // Returns false if no entry concerns `range`.
  bool MayOverlap(const KeyRange& range) const;

  std::shared_ptr<const spill::SortedRun> entries;
  std::vector<KeyRange> bounds;             // Ascending; about one for each index.
  std::shared_ptr<const KeyFilter> filter;  // Optional.
  uint64_t byte_count = 0;
  uint64_t entry_count = 0;
  int level = 0;  // A run of level n + 1 is the merge of runs of level n.
  uint64_t min_call_number = 0;
  // Its versions from this call on are undone.
  uint64_t first_undone_call_number = std::numeric_limits<uint64_t>::max();
};

// The writes and locks of a branch that are on disk: in spill files while it is open, and in the
// row store once it is staged. Other threads share it, so a branch replaces it instead of changing
// it. See docs/internals/spilling.md.
class SpilledRuns {
 public:
  // The newest run is the first.
  std::vector<SpilledRun>& GetRuns(RunKind kind) { return runs_[static_cast<size_t>(kind)]; }
  const std::vector<SpilledRun>& GetRuns(RunKind kind) const {
    return runs_[static_cast<size_t>(kind)];
  }

  // Returns each written key once, with its newest version, or with `keeps_history` all of them.
  // Undone versions are left out, so a value can be empty. Cursors must not outlive this object.
  std::unique_ptr<Cursor> ScanWrites(const KeyRange& range, ScanDirection direction,
                                     spill::IoMode mode, bool keeps_history = false) const;

  // Returns the entries that one run needs to replace all runs of `kind`. The cursor blocks.
  std::unique_ptr<Cursor> MergeRuns(RunKind kind, bool keeps_history) const;

  // Sets `*versions` to the value that ScanWrites() has for `key`, or else clears it.
  Status FindWrite(std::string_view key, spill::IoMode mode, std::string* versions) const;

  // Returns whether another transaction must wait before it locks `range` in `lock_mode`.
  StatusOr<bool> HasConflictingLock(const KeyRange& range, access::LockMode lock_mode,
                                    spill::IoMode mode) const;

  bool HasWrites() const;
  void UndoCalls(uint64_t first_call_number);

 private:
  std::array<std::vector<SpilledRun>, kRunKinds.size()> runs_;
};

// Returns the final writes of SpilledRuns as batches of mutations, in key order.
class SpilledWriteReader {
 public:
  SpilledWriteReader(std::shared_ptr<const SpilledRuns> runs, size_t batch_size,
                     std::string first_key = "")
      : runs_(std::move(runs)), batch_size_(batch_size), range_{std::move(first_key), ""} {}

  // Blocks. The batch is empty at the end.
  StatusOr<std::string> ReadBatch();

 private:
  std::shared_ptr<const SpilledRuns> runs_;
  size_t batch_size_;
  KeyRange range_;
  std::unique_ptr<Cursor> writes_;
};

inline KeyRange MakeKeyRange(std::string_view key) {
  return {std::string(key), std::string(key) + '\0'};
}

}  // namespace twinleaf::transaction

#endif  // TWINLEAF_TRANSACTION_PARTICIPANT_SPILL_SPILLED_RUNS_H_
