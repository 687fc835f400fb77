#include "replication/archive_file.h"

#include <fmt/core.h>
#include <xxhash.h>
#include <zstd.h>

#include <utility>

#include "base/bytes.h"
#include "base/check.h"
#include "base/cluster_version.h"

namespace twinleaf::replication {
namespace {

constexpr std::string_view kTemporarySuffix = ".tmp";

std::string CompressBytes(std::string_view bytes) {
  std::string frame(ZSTD_compressBound(bytes.size()), '\0');
  const size_t size =
      ZSTD_compress(frame.data(), frame.size(), bytes.data(), bytes.size(), /*compressionLevel=*/1);
  TL_CHECK(ZSTD_isError(size) == 0, "{}", ZSTD_getErrorName(size));
  frame.resize(size);
  return frame;
}

}  // namespace

ArchiveFile::ArchiveFile(io::Disk* disk, std::string directory, std::string_view name,
                         bool is_compressed)
    : disk_(disk),
      directory_(std::move(directory)),
      is_compressed_(is_compressed),
      path_(fmt::format("{}/{}{}", directory_, name, is_compressed ? ".zst" : "")),
      temporary_path_(fmt::format("{}{}", path_, kTemporarySuffix)) {}

void ArchiveFile::RemoveUnfinishedFiles(io::Disk& disk, const std::string& directory) {
  const auto names = disk.ListDirectory(directory);
  if (!names.ok()) return;
  for (const std::string& name : *names) {
    if (name.ends_with(kTemporarySuffix)) {
      disk.RemoveFile(fmt::format("{}/{}", directory, name)).IgnoreError();
    }
  }
}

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
  if (is_compressed_) frame = CompressBytes(frame);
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
