#include "archive/base_copy.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include <algorithm>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "archive/settings.h"
#include "base/errors.h"
#include "replication/partition_scan.h"
#include "storage/write_batch.h"

namespace twinleaf::archive {
namespace {

std::string MakeFileName(const BaseCopy& copy) {
  return fmt::format("copy-{}-{}-{}-{}-{}", copy.partition, copy.timeline, copy.position.epoch,
                     copy.position.lsn, copy.wall_time);
}

// Also accepts the name of a partial file.
std::optional<BaseCopy> ParseFileName(const std::string& name) {
  const std::vector<std::string> fields = absl::StrSplit(name.substr(0, name.find('.')), '-');
  BaseCopy copy;
  const bool is_valid = fields.size() == 6 && fields[0] == "copy" &&
                        absl::SimpleAtoi(fields[1], &copy.partition) &&
                        absl::SimpleAtoi(fields[2], &copy.timeline) &&
                        absl::SimpleAtoi(fields[3], &copy.position.epoch) &&
                        absl::SimpleAtoi(fields[4], &copy.position.lsn) &&
                        absl::SimpleAtoi(fields[5], &copy.wall_time);
  return is_valid ? std::optional(copy) : std::nullopt;
}

// Includes partial files. `kept_name` can be empty.
Status DeleteEarlierFiles(const Location& location, const BaseCopy& latest,
                          std::string_view kept_name) {
  return location.RunOnWorker([&](io::Disk& disk) -> Status {
    TL_ASSIGN_OR_RETURN(const std::vector<std::string> names, location.ListDirectory(""));
    for (const std::string& name : names) {
      const std::optional<BaseCopy> copy = ParseFileName(name);
      if (copy && copy->partition == latest.partition && *copy < latest && name != kept_name) {
        TL_RETURN_IF_ERROR(disk.RemoveFile(location.GetPath(name)));
      }
    }
    return OkStatus();
  });
}

}  // namespace

uint64_t GetReplayStart(const BaseCopy& copy) {
  return copy.wall_time - CountMicroseconds(kMaxClockSkew);
}

const LogRange* FindContinuation(const Inventory& inventory, const BaseCopy& copy) {
  return inventory.FindContinuation(copy.partition, copy.timeline, copy.position.lsn,
                                    GetReplayStart(copy));
}

StatusOr<std::map<PartitionId, std::vector<BaseCopy>>> ListAllBaseCopies(const Location& location) {
  std::map<PartitionId, std::vector<BaseCopy>> copies;
  TL_RETURN_IF_ERROR(location.RunOnWorker([&](io::Disk&) -> Status {
    TL_ASSIGN_OR_RETURN(const std::vector<std::string> names, location.ListDirectory(""));
    for (const std::string& name : names) {
      const std::optional<BaseCopy> copy = ParseFileName(name);
      if (copy && MakeFileName(*copy) == name) copies[copy->partition].push_back(*copy);
    }
    return OkStatus();
  }));
  for (auto& [id, partition_copies] : copies) std::ranges::sort(partition_copies, std::greater());
  return copies;
}

StatusOr<std::map<PartitionId, BaseCopy>> ListBaseCopies(const Location& location) {
  TL_ASSIGN_OR_RETURN(const auto copies, ListAllBaseCopies(location));
  std::map<PartitionId, BaseCopy> latest_copies;
  for (const auto& [id, partition_copies] : copies) latest_copies[id] = partition_copies.front();
  return latest_copies;
}

Status DeleteEarlierCopies(const Location& location, const BaseCopy& copy) {
  return DeleteEarlierFiles(location, copy, {});
}

// The file has a block with the metadata, blocks with rows, and an empty block.
Status WriteBaseCopy(const Location& location, const BaseCopy& copy, storage::RowStore& store,
                     absl::FunctionRef<Status(size_t)> pace) {
  replication::PartitionScan scan(store, copy.partition);
  const std::string name = MakeFileName(copy);
  std::unique_ptr<io::File> file;
  uint64_t file_size = 0;
  TL_RETURN_IF_ERROR(location.RunOnWorker([&](io::Disk&) -> Status {
    TL_ASSIGN_OR_RETURN(file, location.CreatePartialFile(name));
    return WriteBlock(scan.metadata(), *file, file_size);
  }));
  while (!scan.is_finished()) {
    TL_RETURN_IF_ERROR(location.RunOnWorker([&](io::Disk&) -> Status {
      TL_RETURN_IF_ERROR(scan.ReadChunk());
      if (!scan.rows().empty()) TL_RETURN_IF_ERROR(WriteBlock(scan.rows(), *file, file_size));
      // One large sync would delay the log of a leaf on the same disk.
      return location.is_s3() ? OkStatus() : file->Sync();
    }));
    TL_RETURN_IF_ERROR(pace(scan.rows().size()));
  }
  TL_RETURN_IF_ERROR(location.RunOnWorker([&](io::Disk&) -> Status {
    TL_RETURN_IF_ERROR(WriteBlock({}, *file, file_size));
    return location.PublishFile(name, *file);
  }));
  TL_ASSIGN_OR_RETURN(auto all_copies, ListAllBaseCopies(location));
  const std::vector<BaseCopy>& copies = all_copies[copy.partition];
  const auto previous = std::ranges::find_if(copies, [&](const BaseCopy& other) {
    return other < copy && other.timeline == copy.timeline;
  });
  return DeleteEarlierFiles(location, copy,
                            previous == copies.end() ? "" : MakeFileName(*previous));
}

StatusOr<uint64_t> VerifyBaseCopy(const Location& location, const BaseCopy& copy, uint64_t max_size,
                                  uint64_t& offset) {
  TL_ASSIGN_OR_RETURN(const auto file,
                      location.GetDisk().OpenFile(location.GetPath(MakeFileName(copy)),
                                                  io::Disk::OpenMode::kExisting));
  const size_t empty_block_size = EncodeBlock({}).size();
  uint64_t size = 0;
  while (size < max_size) {
    uint64_t end_offset = offset;
    TL_RETURN_IF_ERROR(VerifyBlock(*file, end_offset));
    size += end_offset - offset;
    // The first block, with the metadata, can be empty too.
    const bool is_last = offset != 0 && end_offset - offset == empty_block_size;
    offset = is_last ? 0 : end_offset;
    if (is_last) break;
  }
  return size;
}

StatusOr<BaseCopyReader> BaseCopyReader::Open(const Location& location, const BaseCopy& copy) {
  BaseCopyReader reader(location, MakeFileName(copy));
  TL_ASSIGN_OR_RETURN(const std::string batch, reader.ReadRows());
  storage::VisitMutations(batch, [&](const storage::Mutation& entry) {
    reader.metadata_.emplace(entry.key, entry.value);
  });
  return reader;
}

StatusOr<std::string> BaseCopyReader::ReadRows(const ReadLimit& limit) {
  std::string rows;
  const Status status = location_->RunOnWorker([&](io::Disk& disk) -> Status {
    if (file_ == nullptr) {
      TL_ASSIGN_OR_RETURN(file_,
                          disk.OpenFile(location_->GetPath(name_), io::Disk::OpenMode::kExisting));
    }
    TL_ASSIGN_OR_RETURN(rows, ReadBlock(*file_, offset_, limit.max_size));
    return OkStatus();
  });
  if (status.ok()) return rows;
  if (HasErrorCode(status, errors::kOutOfMemory) && limit.admit_large_read) {
    TL_RETURN_IF_ERROR(limit.admit_large_read());
    return ReadRows();
  }
  return MakeError(GetErrorCode(status), "cannot load {}: {}", name_, GetMessage(status));
}

StatusOr<storage::Metadata> ReadBaseCopy(const Location& location, const BaseCopy& copy,
                                         storage::PartitionLoader& loader) {
  TL_ASSIGN_OR_RETURN(BaseCopyReader reader, BaseCopyReader::Open(location, copy));
  while (true) {
    TL_ASSIGN_OR_RETURN(const std::string rows, reader.ReadRows());
    if (rows.empty()) return reader.metadata();
    TL_RETURN_IF_ERROR(location.RunOnWorker([&](io::Disk&) { return loader.AddRows(rows); }));
  }
}

}  // namespace twinleaf::archive
