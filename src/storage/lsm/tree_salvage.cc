#include "storage/lsm/tree_salvage.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <filesystem>
#include <memory>
#include <set>
#include <string>
#include <system_error>
#include <vector>

#include "base/errors.h"
#include "storage/lsm/lsm_tree.h"
#include "storage/lsm/manifest.h"
#include "storage/store_salvage.h"

namespace twinleaf::storage {
namespace {

TreeReader CreateReader(const LevelSet& levels) {
  return {std::make_shared<TreeVersion>(TreeVersion{.levels = std::make_shared<LevelSet>(levels)}),
          kLatestSequence};
}

// Returns the partitions of `source` that no damaged table overlaps.
std::set<PartitionId> ListUnaffectedPartitions(const TreeReader& source,
                                               const std::vector<KeyRange>& damaged_ranges) {
  std::set<PartitionId> partitions;
  for (const PartitionId partition : source.ListStoredPartitions()) {
    const KeyRange keys = GetPartitionKeyRange(partition);
    const auto is_disjoint = [&](const KeyRange& range) {
      return KeyBounds(keys).Intersect(range).empty();
    };
    if (std::ranges::all_of(damaged_ranges, is_disjoint)) {
      partitions.insert(partition);
    } else {
      spdlog::error("partition {}: cannot salvage a copy: one of its tables is damaged", partition);
    }
  }
  return partitions;
}

// Returns the files of the tables in `levels` that have no rows of `partitions`.
std::set<std::string> ListTablesWithout(const LevelSet& levels,
                                        const std::set<PartitionId>& partitions) {
  std::set<std::string> names;
  for (const TableRun& run : levels.runs) {
    for (const TableSlice& slice : run.slices())
      names.insert(TableDirectory::GetTableName(slice.table->number()));
  }
  for (const PartitionId partition : partitions) {
    const KeyRange keys = GetPartitionKeyRange(partition);
    for (const TableRun& run : levels.runs) {
      for (const TableSlice& slice : run.FindSlices(keys))
        names.erase(TableDirectory::GetTableName(slice.table->number()));
    }
  }
  return names;
}

Status LinkFilesToQuarantine(TableDirectory& tables, const std::set<std::string>& excluded_names) {
  io::Disk& disk = tables.disk();
  const std::string target = ChooseQuarantinePath(disk, tables.path());
  spdlog::error("the row store is damaged: keeping the files of its damaged partitions in {}",
                target);
  TL_RETURN_IF_ERROR(disk.CreateDirectories(target));
  TL_ASSIGN_OR_RETURN(const auto names, disk.ListDirectory(tables.path()));
  for (const std::string& name : names) {
    if (excluded_names.contains(name) ||
        (!TableDirectory::IsTableName(name) && name != Manifest::kFileName)) {
      continue;
    }
    std::error_code error;
    std::filesystem::create_hard_link(std::filesystem::path(tables.path()) / name,
                                      std::filesystem::path(target) / name, error);
    if (error) return MakeSystemError(error.value(), fmt::format("cannot link {}", name));
  }
  // This syncs the directory.
  return disk.OpenFile(target + "/" + Manifest::kFileName, io::Disk::OpenMode::kCreateIfMissing)
      .status();
}

}  // namespace

Status CopyIntactTreePartitions(TableDirectory& tables, RowStore& target) {
  std::vector<KeyRange> damaged_ranges;
  TL_ASSIGN_OR_RETURN(const LevelSet levels, Manifest(&tables).ReadLevels(&damaged_ranges));
  const TreeReader source = CreateReader(levels);
  return CopyIntactPartitions(source, ListUnaffectedPartitions(source, damaged_ranges), target);
}

Status RemoveDamagedTreePartitions(TableDirectory& tables) {
  const uint64_t read_error_count = tables.disk().GetReadErrorCount();
  std::vector<KeyRange> damaged_ranges;
  TL_ASSIGN_OR_RETURN(LevelSet levels, Manifest(&tables).ReadLevels(&damaged_ranges));
  const TreeReader source = CreateReader(levels);
  std::set<PartitionId> damaged_partitions = source.ListStoredPartitions();
  for (const PartitionId partition : ListUnaffectedPartitions(source, damaged_ranges)) {
    const Status status = CheckPartition(source, partition);
    if (HasErrorCode(status, errors::kCorruption)) continue;
    TL_RETURN_IF_ERROR(status);
    damaged_partitions.erase(partition);
  }
  // The disk may recover, and a start does not know whether it has the only copies.
  if (tables.disk().GetReadErrorCount() != read_error_count)
    return MakeError(errors::kIo, "cannot read a table in {}", tables.path());

  TL_RETURN_IF_ERROR(LinkFilesToQuarantine(tables, ListTablesWithout(levels, damaged_partitions)));
  for (const PartitionId partition : damaged_partitions)
    levels.RemoveRange(GetPartitionKeyRange(partition));
  levels.RemoveEmptyLevel0Runs();
  // The next start deletes the tables that it no longer lists.
  return Manifest(&tables).StoreLevels(levels);
}

}  // namespace twinleaf::storage
