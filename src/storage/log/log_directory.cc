#include "storage/log/log_directory.h"

#include <algorithm>
#include <charconv>
#include <cstring>

#include "base/cluster_version.h"
#include "base/errors.h"

namespace twinleaf::storage {
namespace {

// Covers the manifest, the frames and the records.
constexpr uint32_t kLogFormatVersion = GetConstantFormatVersion<StoredFormat::kLog>();
// It differs only in that no batch has a header, and no segment is retained.
constexpr uint32_t kUntypedLogFormatVersion = 1;
constexpr std::string_view kSegmentSuffix = ".log";
constexpr uint64_t kReadChunkSize = uint64_t{4} << 20;
// Each piece is synced by itself, so that a commit never queues behind much more than this.
constexpr uint64_t kZeroPieceSize = uint64_t{1} << 20;

}  // namespace

StatusOr<LogManifest> LogDirectory::ReadManifest() const {
  const std::string path = path_ + "/manifest";
  TL_ASSIGN_OR_RETURN(const std::string bytes, io::ReadCheckedFile(*disk_, path, kLogFormatVersion,
                                                                   kUntypedLogFormatVersion));
  ByteReader reader(bytes);
  LogManifest manifest{reader.ReadFixed<uint64_t>(), reader.ReadVarint(), reader.ReadVarint()};
  manifest.boots_since_loss.resize(reader.ReadCount());
  for (BootId& boot_id : manifest.boots_since_loss) boot_id = reader.ReadFixed<BootId>();
  for (size_t count = reader.ReadCount(); count > 0; --count) {
    const auto partition = static_cast<PartitionId>(reader.ReadVarint());
    manifest.tombstones[partition] = {{reader.ReadVarint(), reader.ReadVarint()},
                                      reader.ReadVarint()};
  }
  // A manifest of format 1 ends here.
  for (auto& [partition, tombstone] : manifest.tombstones) {
    tombstone.earlier_starts.resize(reader.empty() ? 0 : reader.ReadCount());
    for (RecordAddress& start : tombstone.earlier_starts)
      start = {reader.ReadVarint(), reader.ReadVarint()};
  }
  while (reader.ok() && !reader.empty()) {
    manifest.retained_segments.push_back({reader.ReadVarint(), reader.ReadVarint(),
                                          reader.ReadVarint(), reader.ReadVarint(),
                                          WallTime(Duration(reader.ReadFixed<int64_t>()))});
  }
  if (!reader.ok()) return MakeError(errors::kCorruption, "{}/manifest is malformed", path_);
  return manifest;
}

Status LogDirectory::WriteManifest(const LogManifest& manifest) const {
  std::string bytes;
  ByteWriter writer(&bytes);
  writer.WriteFixed(manifest.salt);
  writer.WriteVarint(manifest.first_segment);
  writer.WriteVarint(manifest.first_frame);
  writer.WriteVarint(manifest.boots_since_loss.size());
  for (const BootId boot_id : manifest.boots_since_loss) writer.WriteFixed(boot_id);
  writer.WriteVarint(manifest.tombstones.size());
  for (const auto& [partition, tombstone] : manifest.tombstones) {
    writer.WriteVarint(partition);
    writer.WriteVarint(tombstone.start.frame);
    writer.WriteVarint(tombstone.start.offset);
    writer.WriteVarint(tombstone.epoch);
  }
  for (const auto& [partition, tombstone] : manifest.tombstones) {
    writer.WriteVarint(tombstone.earlier_starts.size());
    for (const RecordAddress& start : tombstone.earlier_starts) {
      writer.WriteVarint(start.frame);
      writer.WriteVarint(start.offset);
    }
  }
  for (const SegmentInfo& segment : manifest.retained_segments) {
    writer.WriteVarint(segment.number);
    writer.WriteVarint(segment.first_frame);
    writer.WriteVarint(segment.end_offset);
    writer.WriteVarint(segment.file_size);
    writer.WriteFixed<int64_t>(segment.end_time.time_since_epoch().count());
  }
  return io::WriteCheckedFile(*disk_, path_ + "/manifest", kLogFormatVersion, bytes);
}

StatusOr<std::vector<SegmentNumber>> LogDirectory::ListSegments() const {
  TL_ASSIGN_OR_RETURN(const std::vector<std::string> names, disk_->ListDirectory(path_));
  std::vector<SegmentNumber> numbers;
  for (const std::string& name : names) {
    SegmentNumber number = 0;
    const auto [suffix, error] = std::from_chars(name.data(), name.data() + name.size(), number);
    if (error == std::errc() && suffix == kSegmentSuffix) numbers.push_back(number);
  }
  return numbers;
}

StatusOr<std::unique_ptr<io::File>> LogDirectory::OpenSegment(SegmentNumber number) const {
  return disk_->OpenFile(GetSegmentPath(number), io::Disk::OpenMode::kExisting);
}

StatusOr<std::unique_ptr<io::File>> LogDirectory::CreateSegment(SegmentNumber number,
                                                                uint64_t size) const {
  TL_ASSIGN_OR_RETURN(
      auto file, disk_->OpenFile(GetSegmentPath(number), io::Disk::OpenMode::kCreateIfMissing));
  TL_RETURN_IF_ERROR(ZeroFileRange(*file, 0, size));
  return file;
}

StatusOr<std::unique_ptr<io::File>> LogDirectory::RecycleSegment(SegmentNumber old_number,
                                                                 SegmentNumber new_number) const {
  TL_RETURN_IF_ERROR(disk_->RenameFile(GetSegmentPath(old_number), GetSegmentPath(new_number)));
  TL_ASSIGN_OR_RETURN(auto file, OpenSegment(new_number));
  // Evicts the pages that a catch-up has read, which would slow down direct writes.
  TL_RETURN_IF_ERROR(file->Sync());
  return file;
}

Status LogDirectory::RemoveSegment(SegmentNumber number) const {
  return disk_->RemoveFile(GetSegmentPath(number));
}

StatusOr<LogChunk> LogDirectory::ReadChunk(uint64_t salt, LogOffset start,
                                           uint64_t end_offset) const {
  TL_ASSIGN_OR_RETURN(const auto file, OpenSegment(start.segment));
  const uint64_t available_size = end_offset - start.offset;
  TL_ASSIGN_OR_RETURN(std::string bytes,
                      file->Read(start.offset, std::min(available_size, kReadChunkSize)));
  const size_t first_size = PeekFrameSize(ComputeFrameTag(salt, start), bytes).value_or(0);
  if (first_size > bytes.size() && first_size <= available_size) {
    TL_ASSIGN_OR_RETURN(bytes, file->Read(start.offset, first_size));
  }
  LogChunk chunk{.end = start};
  std::string_view input = bytes;
  size_t records_size = 0;
  while (const std::optional<Frame> frame = ParseFrame(ComputeFrameTag(salt, chunk.end), input)) {
    // The records are joined in the same buffer, and overwrite only frames that are parsed.
    std::memmove(bytes.data() + records_size, frame->records.data(), frame->records.size());
    records_size += frame->records.size();
    chunk.frame_sizes.emplace_back(frame->number, frame->records.size());
    chunk.end.offset += frame->padded_size;
    input.remove_prefix(frame->padded_size);
  }
  if (chunk.end == start) {
    return MakeError(errors::kCorruption, "{} has no valid frame at offset {}",
                     GetSegmentPath(start.segment), start.offset);
  }
  bytes.resize(records_size);
  chunk.records = std::move(bytes);
  return chunk;
}

std::string LogDirectory::GetSegmentPath(SegmentNumber number) const {
  return fmt::format("{}/{:012}{}", path_, number, kSegmentSuffix);
}

Status ZeroFileRange(io::File& file, uint64_t begin, uint64_t end) {
  const std::string zeros(std::min(end - begin, kZeroPieceSize), '\0');
  for (uint64_t offset = begin; offset < end; offset += zeros.size()) {
    TL_RETURN_IF_ERROR(file.Write(offset, std::string_view(zeros).substr(0, end - offset)));
    TL_RETURN_IF_ERROR(file.Sync());
  }
  return OkStatus();
}

}  // namespace twinleaf::storage
