#ifndef TWINLEAF_STORAGE_LSM_COMPACTION_PICKER_H_
#define TWINLEAF_STORAGE_LSM_COMPACTION_PICKER_H_

#include <bitset>
#include <cstdint>
#include <memory>
#include <optional>
#include <vector>

#include "storage/lsm/level_set.h"

namespace twinleaf::storage {

// Level 0 is compacted from this many runs on.
inline constexpr size_t kLevel0TriggerCount = 4;

using LevelMask = std::bitset<kLastLevel + 1>;

// Replaces `inputs` by their merged entries in `output_level`. With level 0, it rewrites one run.
struct Compaction {
  // Returns the index of the run of `level_set` that gets the output. With an `output_level` of 0,
  // that is the run of the only input, or the number of runs if nothing is left of the input.
  size_t FindOutputIndex(const LevelSet& level_set) const;

  std::shared_ptr<const LevelSet> levels;  // At the start.
  LevelMask used_levels;
  size_t output_level = 0;
  std::vector<TableRun> inputs;  // The newest first.
  TableRun kept_slices;          // The parts of the last input that join the output as they are.
  bool is_move = false;          // The only input can be the output.
  bool frees_space = false;      // An input has many deletions or much removed data.
  uint64_t table_size = 0;
  uint64_t omitted_size = 0;  // Of the inputs that it leaves to later ones for lack of space.
};

// Returns the most urgent compaction that uses none of `busy_levels`, if one is needed. Each level
// should have an eighth of the size of the next, and be empty if that is below `min_level_size`.
// Tables with many deletions or with much removed data are compacted too.
//
// `space_failure_count` is the number of consecutive compactions that have lacked space. After one,
// those tables go first, and are merged in parts, because a compaction frees its inputs only at its
// end. Each further failure selects the next candidate, so that none starves the others.
std::optional<Compaction> PickCompaction(const std::shared_ptr<const LevelSet>& levels,
                                         uint64_t min_level_size, LevelMask busy_levels,
                                         size_t space_failure_count = 0);

}  // namespace twinleaf::storage

#endif  // TWINLEAF_STORAGE_LSM_COMPACTION_PICKER_H_
