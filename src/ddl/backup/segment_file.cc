#include "ddl/backup/segment_file.h"

#include <xxhash.h>

namespace twinleaf::ddl {
namespace {

using execution::kBackupBlockHeaderSize;

// Each write is synced, because a larger sync would delay the log of a leaf on the same disk.
constexpr size_t kBufferSize = size_t{1} << 20;

uint64_t ExtendChecksum(uint64_t checksum, std::string_view block) {
  return XXH3_64bits_withSeed(block.data(), kBackupBlockHeaderSize, checksum);
}

}  // namespace

SegmentWriter::SegmentWriter(const BackupFiles& files, uint64_t job_id,
                             std::string_view name_suffix)
    : files_(files), job_id_(job_id), file_name_(BackupFiles::MakeFileName(job_id, name_suffix)) {}

Status SegmentWriter::AppendBlock(const execution::BackupBlock& block, Segment& segment) {
  if (file_ == nullptr) {
    TL_ASSIGN_OR_RETURN(file_, files_.CreateFile(job_id_, file_name_));
    ByteWriter(&buffer_).WriteFixed(kBackupFormatVersion);
  }
  const uint64_t offset = file_size_ + buffer_.size();
  Segment::Extent* extent =
      segment.extents().empty() ? nullptr : &*segment.mutable_extents()->rbegin();
  if (extent == nullptr || extent->offset() + extent->size() != offset) {
    extent = segment.add_extents();
    extent->set_offset(offset);
  }
  extent->set_size(extent->size() + block.bytes.size());
  segment.set_file_name(file_name_);
  segment.set_entry_count(segment.entry_count() + block.entry_count);
  segment.set_checksum(ExtendChecksum(segment.checksum(), block.bytes));
  buffer_.append(block.bytes);
  return buffer_.size() < kBufferSize ? OkStatus() : WriteBuffer(/*is_last=*/false);
}

Status SegmentWriter::Finish() {
  return file_ == nullptr ? OkStatus() : WriteBuffer(/*is_last=*/true);
}

Status SegmentWriter::WriteBuffer(bool is_last) {
  TL_RETURN_IF_ERROR(files_.RunOnWorker([&](io::Disk&) -> Status {
    TL_RETURN_IF_ERROR(file_->Write(file_size_, buffer_));
    return is_last || !files_.is_s3() ? file_->Sync() : OkStatus();
  }));
  file_size_ += buffer_.size();
  buffer_.clear();
  return OkStatus();
}

StatusOr<bool> SegmentReader::Next() {
  if (unread_entries_.empty()) {
    TL_ASSIGN_OR_RETURN(const bool has_entries, ReadNextBlocks());
    if (!has_entries) return false;
  }
  key_ = unread_entries_.ReadString();
  value_ = unread_entries_.ReadString();
  if (!unread_entries_.ok()) return MakeChecksumError();
  return true;
}

StatusOr<bool> SegmentReader::ReadNextBlocks() {
  entries_.clear();
  if (extent_index_ < segment_.extents_size()) {
    const bool is_first_read = file_ == nullptr;
    if (is_first_read) {
      TL_ASSIGN_OR_RETURN(file_, files_.OpenFile(segment_.file_name()));
    }
    TL_RETURN_IF_ERROR(files_.RunOnWorker([&](io::Disk&) -> Status {
      if (is_first_read) TL_RETURN_IF_ERROR(CheckFormatVersion());
      while (extent_index_ < segment_.extents_size() && entries_.size() < kBufferSize) {
        TL_RETURN_IF_ERROR(ReadBlock());
      }
      return OkStatus();
    }));
  }
  if (extent_index_ == segment_.extents_size() && checksum_ != segment_.checksum()) {
    return MakeChecksumError();
  }
  unread_entries_ = ByteReader(entries_);
  return !entries_.empty();
}

Status SegmentReader::CheckFormatVersion() {
  TL_ASSIGN_OR_RETURN(file_size_, file_->GetSize());
  TL_ASSIGN_OR_RETURN(const std::string bytes, file_->Read(0, sizeof(kBackupFormatVersion)));
  return ByteReader(bytes).ReadFixed<uint32_t>() == kBackupFormatVersion ? OkStatus()
                                                                         : MakeChecksumError();
}

Status SegmentReader::ReadBlock() {
  const Segment::Extent& extent = segment_.extents(extent_index_);
  if (extent.offset() > file_size_ || extent.size() > file_size_ - extent.offset()) {
    return files_.MakeDamageError(fmt::format("{} is truncated", segment_.file_name()));
  }
  const uint64_t offset = extent.offset() + offset_in_extent_;
  TL_ASSIGN_OR_RETURN(const std::string header, file_->Read(offset, sizeof(uint32_t)));
  const uint64_t size = kBackupBlockHeaderSize + ByteReader(header).ReadFixed<uint32_t>();
  if (size > extent.size() - offset_in_extent_) return MakeChecksumError();
  TL_ASSIGN_OR_RETURN(const std::string block, file_->Read(offset, size));
  if (!execution::DecodeBackupBlock(block, segment_.checksum_seed(), &entries_)) {
    return MakeChecksumError();
  }
  checksum_ = ExtendChecksum(checksum_, block);
  offset_in_extent_ += size;
  if (offset_in_extent_ == extent.size()) {
    ++extent_index_;
    offset_in_extent_ = 0;
  }
  return OkStatus();
}

Status SegmentReader::MakeChecksumError() const {
  return files_.MakeDamageError(fmt::format("{} fails its checksum", segment_.file_name()));
}

bool BackupRowCursor::Next() {
  do {
    status_ = AdvanceReaders();
    if (!status_.ok() || (!has_row_ && !has_change_)) return false;
    const SegmentReader& source = order_ < 0 ? rows_ : changes_;
    key_ = source.key();
    value_ = source.value();
  } while (value_.empty());
  return true;
}

Status BackupRowCursor::AdvanceReaders() {
  if (order_ <= 0) {
    TL_ASSIGN_OR_RETURN(has_row_, rows_.Next());
  }
  if (order_ >= 0) {
    TL_ASSIGN_OR_RETURN(has_change_, changes_.Next());
  }
  order_ = has_row_ ? -1 : 1;
  if (has_row_ && has_change_) order_ = rows_.key().compare(changes_.key());
  return OkStatus();
}

}  // namespace twinleaf::ddl
