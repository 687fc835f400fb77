#ifndef TWINLEAF_STORAGE_LSM_LEVEL_SET_H_
#define TWINLEAF_STORAGE_LSM_LEVEL_SET_H_

#include <algorithm>
#include <cstddef>
#include <map>
#include <span>
#include <vector>

#include "storage/lsm/table_run.h"
#include "storage/store_key.h"

namespace twinleaf::storage {

inline constexpr size_t kLastLevel = 6;

// The runs of a new copy of one partition, the oldest first: those for the levels from the last to
// the first, and then those for level 0. Any of them may be empty, and the newest ones absent.
using PartitionCopy = std::vector<TableRun>;

// The tables of a store. Level 0 has any number of runs, which may overlap. Each other level is one
// run, which may be empty.
struct LevelSet {
  std::span<const TableRun> GetLevel0() const {
    return std::span(runs).first(runs.size() - kLastLevel);
  }
  // `level` is positive.
  size_t GetRunIndex(size_t level) const { return GetLevel0().size() + level - 1; }
  const TableRun& GetLevel(size_t level) const { return runs[GetRunIndex(level)]; }

  FilterUse GetFilterUse(const TableRun& run) const {
    return &run == &runs.back() ? FilterUse::kOptional : FilterUse::kRequired;
  }

  void RemoveRange(KeyBounds bounds) {
    for (TableRun& run : runs) run.RemoveRange(bounds);
  }

  void RemoveEmptyLevel0Runs() {
    const auto level0_end = runs.end() - kLastLevel;
    runs.erase(std::ranges::remove_if(runs.begin(), level0_end, &TableRun::empty).begin(),
               level0_end);
  }

  // Replaces the entries of `partition` by its staged copy, which must exist.
  void PublishCopy(PartitionId partition) {
    RemoveRange(GetPartitionKeyRange(partition));
    const PartitionCopy copy = std::move(staged_copies.extract(partition).mapped());
    // The copy shares the runs of level 0 with other partitions, so their number does not add up.
    if (copy.size() > runs.size()) runs.insert(runs.begin(), copy.size() - runs.size(), TableRun());
    for (size_t index = 0; index < copy.size(); ++index) {
      for (const TableSlice& slice : copy[index].slices()) runs.rbegin()[index].AddSlice(slice);
    }
    RemoveEmptyLevel0Runs();
  }

  // An entry hides those of its key in all later runs.
  std::vector<TableRun> runs{kLastLevel};
  // New copies of partitions that are durable, and that no read sees yet. A start publishes them.
  std::map<PartitionId, PartitionCopy> staged_copies;
};

}  // namespace twinleaf::storage

#endif  // TWINLEAF_STORAGE_LSM_LEVEL_SET_H_
