#include "replication/restart/copy_archive.h"

#include <spdlog/spdlog.h>

#include <memory>
#include <utility>
#include <vector>

#include "base/errors.h"
#include "replication/archive_file.h"
#include "replication/partition_scan.h"

namespace twinleaf::replication {
namespace {

class ArchiveWriter {
 public:
  ArchiveWriter(const ShardContext& context, const PartitionLog& log)
      : file_(context.environment.disk, context.archive_directory,
              fmt::format("partition-{}-epoch-{}-lsn-{}", log.id(), log.last().epoch,
                          log.last().lsn)),
        scan_(*context.store, log.id()) {
    for (Lsn lsn = log.committed().lsn + 1; lsn <= log.last().lsn; ++lsn) {
      tail_.emplace_back(log.GetRecord(lsn).batch);
    }
  }

  const std::string& path() const { return file_.path(); }
  bool is_finished() const { return is_finished_; }

  // Blocks, for one chunk of rows.
  Status WriteNextChunk() {
    // The rows after a damaged block cannot be saved.
    const Status status = scan_.ReadChunk();
    if (!HasErrorCode(status, errors::kCorruption)) TL_RETURN_IF_ERROR(status);
    TL_RETURN_IF_ERROR(file_.AppendBatch(scan_.rows()));
    if (status.ok() && !scan_.is_finished()) return OkStatus();

    TL_RETURN_IF_ERROR(file_.AppendBatch(scan_.metadata()));
    for (const std::string& batch : tail_) TL_RETURN_IF_ERROR(file_.AppendBatch(batch));
    is_finished_ = true;
    return file_.Finish();
  }

 private:
  ArchiveFile file_;
  PartitionScan scan_;
  std::vector<std::string> tail_;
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
