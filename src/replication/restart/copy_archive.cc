#include "replication/restart/copy_archive.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <memory>
#include <utility>
#include <vector>

#include "base/errors.h"
#include "replication/archive_file.h"
#include "replication/partition_scan.h"

namespace twinleaf::replication {
namespace {

// A saved copy leaves this much disk space to the log and the row store, or its own size if less.
constexpr uint64_t kMinFreeSize = uint64_t{32} << 20;

class ArchiveWriter {
 public:
  ArchiveWriter(const ShardContext& context, const PartitionLog& log, bool is_compressed)
      : file_(
            context.environment.disk, context.archive_directory,
            fmt::format("partition-{}-epoch-{}-lsn-{}", log.id(), log.last().epoch, log.last().lsn),
            is_compressed),
        scan_(*context.store, log.id()) {
    for (Lsn lsn = log.committed().lsn + 1; lsn <= log.last().lsn; ++lsn) {
      tail_.emplace_back(log.GetRecord(lsn).batch);
    }
  }

  ArchiveFile& file() { return file_; }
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

// Returns the size up to which a file is not compressed. Such files of all copies of the leaf take
// at most half of the free space.
uint64_t GetMaxUncompressedSize(const ShardContext& context) {
  const topology::Node* leaf = context.control->GetMap()->FindNode(context.local.node_id);
  const uint64_t shard_count = leaf == nullptr ? 1 : leaf->shard_count();
  const uint64_t copy_count = shard_count * context.store->GetAppliedPositions().size();
  return context.store->GetFreeDiskSize() / 2 / std::max<uint64_t>(copy_count, 1);
}

// Fails with errors::kNoSpaceForCopy, after removing the file, once that exceeds `max_size` or
// leaves too little space; see kMinFreeSize.
void WriteRemainingChunks(ShardContext* context, const std::shared_ptr<ArchiveWriter>& writer,
                          uint64_t max_size, StatusCallback callback) {
  max_size = LimitSavedCopySize(max_size, context->store->GetFreeDiskSize());
  context->blocking_tasks->Run(
      [writer, max_size] {
        Status status = writer->file().size() < max_size
                            ? writer->WriteNextChunk()
                            : MakeError(errors::kNoSpaceForCopy,
                                        "the free disk space allows only {} bytes for {}", max_size,
                                        writer->file().path());
        if (!status.ok()) writer->file().Discard();
        return status;
      },
      [context, writer, max_size, callback = std::move(callback)](const Status& status) mutable {
        if (!status.ok() || writer->is_finished()) return callback(status);
        WriteRemainingChunks(context, writer, max_size, std::move(callback));
      });
}

void WriteArchive(ShardContext* context, const PartitionLog& log, bool is_compressed,
                  StatusCallback callback) {
  const auto writer = std::make_shared<ArchiveWriter>(*context, log, is_compressed);
  spdlog::warn("partition {}: the copy may have records that its primary lacks; saving it to {}",
               log.id(), writer->file().path());
  WriteRemainingChunks(context, writer,
                       is_compressed ? UINT64_MAX : GetMaxUncompressedSize(*context),
                       std::move(callback));
}

}  // namespace

uint64_t LimitSavedCopySize(uint64_t max_size, uint64_t free_size) {
  return free_size < kMinFreeSize ? std::min(max_size, free_size) : max_size;
}

void ArchiveCopy(ShardContext* context, const PartitionLog& log, StatusCallback callback) {
  WriteArchive(context, log, /*is_compressed=*/false,
               [context, &log, callback = std::move(callback)](const Status& status) mutable {
                 if (!HasErrorCode(status, errors::kNoSpaceForCopy)) return callback(status);
                 WriteArchive(context, log, /*is_compressed=*/true, std::move(callback));
               });
}

}  // namespace twinleaf::replication
