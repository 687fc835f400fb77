#include "storage/store_salvage.h"

#include <spdlog/spdlog.h>

#include <optional>
#include <utility>

#include "base/errors.h"
#include "storage/checkpointing_row_store.h"

namespace twinleaf::storage {
namespace {

constexpr char kQuarantineSuffix[] = ".damaged";

std::string GetQuarantinePath(const std::string& directory, size_t number) {
  return number == 1 ? directory + kQuarantineSuffix
                     : fmt::format("{}{}-{}", directory, kQuarantineSuffix, number);
}

// Returns nothing if `partition` has no checkpoint.
StatusOr<std::optional<LogPosition>> ReadCheckpoint(const RowSource& source, PartitionId partition,
                                                    Metadata* metadata) {
  std::string state;
  TL_ASSIGN_OR_RETURN(const bool exists,
                      source.Get(EncodeStoreKey(partition, CheckpointingRowStore::kStateKey),
                                 ReadMode::kBlocking, &state));
  if (!exists) return std::nullopt;
  return CheckpointingRowStore::DecodeState(partition, state, metadata);
}

std::unique_ptr<Cursor> ScanRows(const RowSource& source, PartitionId partition) {
  return source.Scan({EncodeStoreKey(partition, CheckpointingRowStore::kFirstRowKey),
                      EncodeStoreRangeEnd(partition, "")},
                     ScanDirection::kForward, ReadMode::kBlocking);
}

Status CopyPartition(const RowSource& source, PartitionId partition, RowStore& target) {
  Metadata metadata;
  TL_ASSIGN_OR_RETURN(const std::optional<LogPosition> position,
                      ReadCheckpoint(source, partition, &metadata));
  if (!position) return OkStatus();
  const std::unique_ptr<PartitionLoader> loader = target.CreateLoader(partition);
  const std::unique_ptr<Cursor> rows = ScanRows(source, partition);
  for (std::string batch; rows->Next(); batch.clear()) {
    AppendMutation({.key = rows->key().substr(kPartitionPrefixSize), .value = rows->value()},
                   &batch);
    TL_RETURN_IF_ERROR(loader->AddRows(batch));
  }
  TL_RETURN_IF_ERROR(rows->status());
  TL_RETURN_IF_ERROR(loader->Finish(metadata, *position));
  TL_RETURN_IF_ERROR(loader->Publish());
  target.InstallPartition(partition, std::move(metadata), *position);
  return OkStatus();
}

}  // namespace

std::string ChooseQuarantinePath(io::Disk& disk, const std::string& directory) {
  return GetQuarantinePath(directory, ListQuarantinedDirectories(disk, directory).size() + 1);
}

Status QuarantineDirectory(io::Disk& disk, const std::string& directory) {
  const std::string target = ChooseQuarantinePath(disk, directory);
  spdlog::error("the row store is damaged: moving {} to {}", directory, target);
  return disk.RenameFile(directory, target);
}

std::vector<std::string> ListQuarantinedDirectories(io::Disk& disk, const std::string& directory) {
  std::vector<std::string> paths;
  while (true) {
    std::string path = GetQuarantinePath(directory, paths.size() + 1);
    if (!disk.ListDirectory(path).ok()) return paths;
    paths.push_back(std::move(path));
  }
}

Status CheckPartition(const RowSource& source, PartitionId partition) {
  Metadata metadata;
  TL_ASSIGN_OR_RETURN(const std::optional<LogPosition> position,
                      ReadCheckpoint(source, partition, &metadata));
  const std::unique_ptr<Cursor> rows = ScanRows(source, partition);
  while (rows->Next()) {
    if (!position)
      return MakeError(errors::kCorruption, "partition {} has rows but no checkpoint", partition);
  }
  return rows->status();
}

Status CopyIntactPartitions(const RowSource& source, const std::set<PartitionId>& partitions,
                            RowStore& target) {
  for (const PartitionId partition : partitions) {
    const Status status = CopyPartition(source, partition, target);
    if (HasErrorCode(status, errors::kCorruption)) {
      spdlog::error("partition {}: cannot salvage a copy: {}", partition, GetMessage(status));
    } else {
      TL_RETURN_IF_ERROR(status);
    }
  }
  return OkStatus();
}

}  // namespace twinleaf::storage
