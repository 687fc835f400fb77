#include "replication/witness/record_file.h"

#include <xxhash.h>

#include <algorithm>
#include <utility>

#include "base/cluster_version.h"
#include "base/errors.h"

namespace twinleaf::replication {
namespace {

constexpr uint32_t kFormatVersion = GetConstantFormatVersion<StoredFormat::kWitnessRecords>();
constexpr size_t kHeaderSize = 20;
// The file is synced in pieces, so that a commit never queues behind much more than this.
constexpr uint64_t kSyncInterval = uint64_t{1} << 20;

uint64_t ComputeChecksum(std::string_view bytes, uint64_t seed = 0) {
  return XXH3_64bits_withSeed(bytes.data(), bytes.size(), seed);
}

StatusOr<std::vector<RunLocation>> DecodeIndex(std::string_view index, const std::string& path) {
  std::vector<RunLocation> locations;
  uint64_t offset = kHeaderSize + index.size();
  for (ByteReader reader(index); !reader.empty();) {
    locations.push_back({ReadWitnessLogId(reader), ReadRecordRange(reader), reader.ReadVarint(),
                         reader.ReadFixed<uint64_t>(), offset});
    if (!reader.ok()) return MakeError(errors::kCorruption, "the index of {} is malformed", path);
    offset += locations.back().size;
  }
  return locations;
}

}  // namespace

void WriteWitnessLogId(WitnessLogId log_id, ByteWriter& writer) {
  writer.WriteVarint(log_id.partition);
  writer.WriteVarint(log_id.log_epoch);
}

WitnessLogId ReadWitnessLogId(ByteReader& reader) {
  return {static_cast<PartitionId>(reader.ReadVarint()), reader.ReadVarint()};
}

StatusOr<std::vector<RunLocation>> WriteRecordFile(io::Disk& disk, const std::string& path,
                                                   const RunsByLog& runs) {
  std::string index;
  ByteWriter index_writer(&index);
  std::vector<std::string_view> pieces(1);
  for (const auto& [log_id, log_runs] : runs) {
    for (const RecordRun& run : log_runs) {
      WriteWitnessLogId(log_id, index_writer);
      WriteRecordRange(run.range, index_writer);
      index_writer.WriteVarint(run.batches.size());
      index_writer.WriteFixed(ComputeChecksum(run.batches));
      pieces.emplace_back(run.batches);
    }
  }
  std::string header;
  ByteWriter writer(&header);
  writer.WriteFixed(kFormatVersion);
  writer.WriteFixed<uint64_t>(index.size());
  writer.WriteFixed(ComputeChecksum(index, kFormatVersion));
  writer.WriteRaw(index);
  pieces.front() = header;

  TL_ASSIGN_OR_RETURN(const auto file, disk.OpenFile(path, io::Disk::OpenMode::kCreateIfMissing));
  uint64_t offset = 0;
  uint64_t synced_offset = 0;
  for (const std::string_view piece : pieces) {
    if (offset - synced_offset >= kSyncInterval) {
      TL_RETURN_IF_ERROR(file->Sync());
      synced_offset = offset;
    }
    TL_RETURN_IF_ERROR(file->Write(offset, piece));
    offset += piece.size();
  }
  TL_RETURN_IF_ERROR(file->Sync());
  return DecodeIndex(index, path);
}

StatusOr<std::vector<RunLocation>> CompactRecordFile(io::Disk& disk, const std::string& path,
                                                     const std::string& temporary_path,
                                                     const std::set<WitnessLogId>& log_ids) {
  const StatusOr<std::vector<RunLocation>> index = ReadRecordFileIndex(disk, path);
  if (!index.ok() && !HasErrorCode(index.status(), errors::kCorruption)) return index.status();
  RunsByLog runs;
  for (const RunLocation& location : index.value_or(std::vector<RunLocation>())) {
    if (!log_ids.contains(location.log_id)) continue;
    StatusOr<RecordRun> run = ReadRecordRun(disk, path, location);
    if (HasErrorCode(run.status(), errors::kCorruption)) continue;
    TL_RETURN_IF_ERROR(run.status());
    runs[location.log_id].push_back(*std::move(run));
  }
  TL_ASSIGN_OR_RETURN(std::vector<RunLocation> locations,
                      WriteRecordFile(disk, temporary_path, runs));
  TL_RETURN_IF_ERROR(disk.RenameFile(temporary_path, path));
  return locations;
}

StatusOr<std::vector<RunLocation>> ReadRecordFileIndex(io::Disk& disk, const std::string& path) {
  TL_ASSIGN_OR_RETURN(const auto file, disk.OpenFile(path, io::Disk::OpenMode::kExisting));
  TL_ASSIGN_OR_RETURN(const uint64_t file_size, file->GetSize());
  TL_ASSIGN_OR_RETURN(const std::string header, file->Read(0, kHeaderSize));
  ByteReader reader(header);
  const auto version = reader.ReadFixed<uint32_t>();
  const auto index_size = reader.ReadFixed<uint64_t>();
  const auto checksum = reader.ReadFixed<uint64_t>();
  if (!reader.ok()) return MakeError(errors::kCorruption, "{} has no header", path);
  TL_ASSIGN_OR_RETURN(const std::string index,
                      file->Read(kHeaderSize, std::min(index_size, file_size)));
  if (checksum != ComputeChecksum(index, version)) {
    return MakeError(errors::kCorruption, "the index of {} has a wrong checksum", path);
  }
  if (version != kFormatVersion) {
    return MakeError(errors::kUnsupported, "{} has format version {}, expected {}", path, version,
                     kFormatVersion);
  }
  return DecodeIndex(index, path);
}

StatusOr<RecordRun> ReadRecordRun(io::Disk& disk, const std::string& path,
                                  const RunLocation& location) {
  TL_ASSIGN_OR_RETURN(const auto file, disk.OpenFile(path, io::Disk::OpenMode::kExisting));
  StatusOr<std::string> batches = file->Read(location.offset, location.size);
  if (!batches.ok()) {
    return MakeError(errors::kCorruption, "the records at offset {} of {} are unreadable: {}",
                     location.offset, path, GetMessage(batches.status()));
  }
  if (ComputeChecksum(*batches) != location.checksum) {
    return MakeError(errors::kCorruption, "the records at offset {} of {} have a wrong checksum",
                     location.offset, path);
  }
  return RecordRun{location.range, *std::move(batches)};
}

}  // namespace twinleaf::replication
