#include "replication/restart/archive_replay.h"

#include <spdlog/spdlog.h>

#include <chrono>
#include <memory>
#include <utility>

#include "base/errors.h"
#include "io/await_callback.h"

namespace twinleaf::replication {
namespace {

constexpr size_t kMaxUncommittedSize = size_t{1} << 20;
constexpr Duration kSyncPollInterval = std::chrono::milliseconds(1);
constexpr Duration kRetryDelay = std::chrono::seconds(5);

}  // namespace

bool ArchiveReplay::IsNeeded(const ShardContext& context, const LogArchive* archive,
                             const PartitionLog& log) {
  const topology::Partition& partition = context.GetPartition(log.id());
  const Epoch loss_epoch = partition.loss_epoch();
  // The archive may have the diverged history that the operator has rejected.
  return log.last().epoch < loss_epoch && loss_epoch == partition.primary_epoch() &&
         partition.primary_node_id() == context.local.node_id &&
         partition.loss_point().new_epoch() != loss_epoch && !partition.has_lost_diverged_copy() &&
         archive != nullptr && archive->IsEnabled();
}

ArchiveReplay::ArchiveReplay(ShardContext* context, LogArchive* archive, PartitionLog* log)
    : context_(*context),
      archive_(*archive),
      log_(*log),
      loss_epoch_(context->GetPartition(log->id()).loss_epoch()),
      fibers_(context->environment.loop) {
  fibers_.Start([this] {
    RunUntilReplayed();
    context_.schedule_advance();
  });
}

bool ArchiveReplay::IsCancelled() const {
  return !IsNeeded(context_, &archive_, log_) ||
         context_.GetPartition(log_.id()).loss_epoch() != loss_epoch_;
}

void ArchiveReplay::RunUntilReplayed() {
  const Lsn start_lsn = log_.committed().lsn;
  while (!IsCancelled()) {
    const Status status = archive_.ReplayPartition(*this);
    if (!context_.RequireSuccess(CommitAppendedRecords())) return;
    if (status.ok()) {
      return spdlog::info("partition {}: the log archive has extended the copy from LSN {} to {}",
                          log_.id(), start_lsn, log_.committed().lsn);
    }
    spdlog::error(
        "partition {}: waits for the log archive; SET GLOBAL log_archive = '' continues without "
        "its data: {}",
        log_.id(), GetMessage(status));
    io::SleepFiber(kRetryDelay);
  }
}

// The steps are those of SnapshotReceiver, so a crash leaves the old copy or the new one.
Status ArchiveReplay::ReplaceCopy(
    LogPosition position,
    absl::FunctionRef<StatusOr<storage::Metadata>(storage::PartitionLoader&)> load) {
  const std::unique_ptr<storage::PartitionLoader> loader = context_.store->CreateLoader(log_.id());
  TL_ASSIGN_OR_RETURN(storage::Metadata metadata, load(*loader));
  io::WorkerPool& workers = *context_.environment.workers;
  Status status;
  io::RunOnWorker(workers, [&] { status = loader->Finish(metadata, position); });
  if (HasErrorCode(status, errors::kNoSpaceForCopy) || !context_.RequireSuccess(status)) {
    return status;
  }
  io::AwaitCallback<bool>([this](auto callback) {
    context_.DiscardLog(log_, [callback]() mutable { callback(true); });
  });
  status = context_.DropRows(log_.id());
  if (status.ok()) io::RunOnWorker(workers, [&] { status = loader->Publish(); });
  if (!context_.RequireSuccess(status)) return status;
  context_.store->InstallPartition(log_.id(), std::move(metadata), position);
  log_.Reset(position);
  return OkStatus();
}

Status ArchiveReplay::AppendRecord(LogPosition position, std::string_view batch) {
  if (!log_.CanAppend(position, batch)) {
    return MakeError(errors::kCorruption, "LSN {} of epoch {} cannot follow LSN {} of epoch {}",
                     position.lsn, position.epoch, log_.last().lsn, log_.last().epoch);
  }
  // An equal record must not cut off the copy's own tail, which can be longer than the archive.
  if (!log_.Contains(position)) {
    log_.Append(position, batch, *context_.log_writer, Urgency::kImmediate);
  }
  archived_lsn_ = position.lsn;
  uncommitted_size_ += batch.size();
  if (uncommitted_size_ < kMaxUncommittedSize) return OkStatus();
  TL_RETURN_IF_ERROR(CommitAppendedRecords());
  return IsCancelled() ? MakeError(errors::kInterrupted, "the replay is cancelled") : OkStatus();
}

Status ArchiveReplay::CommitAppendedRecords() {
  uncommitted_size_ = 0;
  while (log_.committed().lsn < archived_lsn_) {
    io::SleepFiber(kSyncPollInterval);
    log_.UpdateDurableLsn(context_.log_writer->durable_frame());
    TL_RETURN_IF_ERROR(log_.Commit(archived_lsn_, context_.observer));
  }
  return OkStatus();
}

}  // namespace twinleaf::replication
