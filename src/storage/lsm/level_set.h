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
    for (const TableSlice& slice : staged_copies.at(partition).slices())
      runs.back().AddSlice(slice);
    staged_copies.erase(partition);
  }

  // An entry hides those of its key in all later runs.
  std::vector<TableRun> runs{kLastLevel};
  // New copies of partitions that are durable, and that no read sees yet. A start publishes them.
  std::map<PartitionId, TableRun> staged_copies;
};

}  // namespace twinleaf::storage

#endif  // TWINLEAF_STORAGE_LSM_LEVEL_SET_H_
