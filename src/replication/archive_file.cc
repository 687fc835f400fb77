#include "replication/archive_file.h"

#include <fmt/core.h>
#include <xxhash.h>

#include <utility>

#include "base/bytes.h"
#include "base/cluster_version.h"

namespace twinleaf::replication {

ArchiveFile::ArchiveFile(io::Disk* disk, std::string directory, std::string_view name)
    : disk_(disk),
      directory_(std::move(directory)),
      path_(fmt::format("{}/{}", directory_, name)) {}

Status ArchiveFile::AppendBatch(std::string_view batch) {
  std::string frame;
  ByteWriter writer(&frame);
  if (file_ == nullptr) {
    TL_RETURN_IF_ERROR(disk_->CreateDirectories(directory_));
    TL_ASSIGN_OR_RETURN(file_,
                        disk_->OpenFile(temporary_path_, io::Disk::OpenMode::kCreateIfMissing));
    writer.WriteFixed(GetConstantFormatVersion<StoredFormat::kCopyArchive>());
  }
  writer.WriteFixed<uint64_t>(XXH3_64bits(batch.data(), batch.size()));
  writer.WriteString(batch);
  return file_->Write(std::exchange(size_, size_ + frame.size()), frame);
}

Status ArchiveFile::Finish() {
  TL_RETURN_IF_ERROR(file_->Sync());
  return disk_->RenameFile(temporary_path_, path_);
}

void ArchiveFile::Discard() {
  file_.reset();
  disk_->RemoveFile(temporary_path_).IgnoreError();
}

}  // namespace twinleaf::replication
