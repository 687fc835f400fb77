#include "replication/restart/copy_archive.h"

#include <spdlog/spdlog.h>
#include <xxhash.h>

#include <memory>
#include <utility>
#include <vector>

#include "base/errors.h"
#include "replication/partition_scan.h"

namespace twinleaf::replication {
namespace {

constexpr uint32_t kFormatVersion = 1;

class ArchiveWriter {
 public:
  ArchiveWriter(const ShardContext& context, const PartitionLog& log)
      : disk_(context.environment.disk),
        directory_(context.archive_directory),
        path_(fmt::format("{}/partition-{}-epoch-{}-lsn-{}", directory_, log.id(), log.last().epoch,
                          log.last().lsn)),
        scan_(*context.store, log.id()) {
    for (Lsn lsn = log.committed().lsn + 1; lsn <= log.last().lsn; ++lsn) {
      tail_.emplace_back(log.GetRecord(lsn).batch);
    }
  }

  const std::string& path() const { return path_; }
  bool is_finished() const { return is_finished_; }

  // Blocks, for one chunk of rows.
  Status WriteNextChunk() {
    const std::string temporary_path = path_ + ".tmp";
    if (file_ == nullptr) {
      TL_RETURN_IF_ERROR(disk_->CreateDirectories(directory_));
      TL_ASSIGN_OR_RETURN(file_,
                          disk_->OpenFile(temporary_path, io::Disk::OpenMode::kCreateIfMissing));
    }
    // The rows after a damaged block cannot be saved.
    const Status status = scan_.ReadChunk();
    if (!HasErrorCode(status, errors::kCorruption)) TL_RETURN_IF_ERROR(status);
    TL_RETURN_IF_ERROR(WriteBatch(scan_.rows()));
    if (status.ok() && !scan_.is_finished()) return OkStatus();

    TL_RETURN_IF_ERROR(WriteBatch(scan_.metadata()));
    for (const std::string& batch : tail_) TL_RETURN_IF_ERROR(WriteBatch(batch));
    TL_RETURN_IF_ERROR(file_->Sync());
    is_finished_ = true;
    return disk_->RenameFile(temporary_path, path_);
  }

 private:
  Status WriteBatch(std::string_view batch) {
    std::string frame;
    ByteWriter writer(&frame);
    if (size_ == 0) writer.WriteFixed(kFormatVersion);
    writer.WriteFixed<uint64_t>(XXH3_64bits(batch.data(), batch.size()));
    writer.WriteString(batch);
    return file_->Write(std::exchange(size_, size_ + frame.size()), frame);
  }

  io::Disk* disk_;
  const std::string directory_;
  const std::string path_;
  PartitionScan scan_;
  std::vector<std::string> tail_;
  std::unique_ptr<io::File> file_;
  uint64_t size_ = 0;
  bool is_finished_ = false;
};

void WriteRemainingChunks(io::BlockingTasks* tasks, const std::shared_ptr<ArchiveWriter>& writer,
                          StatusCallback callback) {
  tasks->Run([writer] { return writer->WriteNextChunk(); },
             [tasks, writer, callback = std::move(callback)](const Status& status) mutable {
               if (!status.ok() || writer->is_finished()) return callback(status);
               WriteRemainingChunks(tasks, writer, std::move(callback));
             });
}

}  // namespace

void ArchiveCopy(ShardContext* context, const PartitionLog& log, StatusCallback callback) {
  const auto writer = std::make_shared<ArchiveWriter>(*context, log);
  spdlog::warn("partition {}: the copy may have records that its primary lacks; saving it to {}",
               log.id(), writer->path());
  WriteRemainingChunks(context->blocking_tasks, writer, std::move(callback));
}

}  // namespace twinleaf::replication
