#include "replication/catch_up/snapshot_receiver.h"

#include <spdlog/spdlog.h>

#include <utility>

#include "base/errors.h"
#include "replication/catch_up/copy_service.h"
#include "replication/restart/copy_archive.h"
#include "storage/write_batch.h"

namespace twinleaf::replication {

SnapshotReceiver::SnapshotReceiver(ShardContext* context, CopyState* copy, Peer* peer,
                                   const PartitionMessage& first_section,
                                   CompletionHandler completion_handler)
    : context_(context),
      copy_(copy),
      peer_(peer),
      session_(first_section.session),
      needs_archive_(first_section.kind == PartitionMessage::Kind::kArchive),
      completion_handler_(std::move(completion_handler)),
      loader_(context->store->CreateLoader(copy->log.id())),
      prefix_rows_(context->store->MakeSnapshotPrefix()) {}

bool SnapshotReceiver::HandlePartitionMessage(const PartitionMessage& section) {
  if (position_) return false;
  if (section.kind == PartitionMessage::Kind::kArchive) return true;
  if (section.kind == PartitionMessage::Kind::kSnapshotTransfer)
    return StartDownload(section.position.lsn);
  if (section.kind == PartitionMessage::Kind::kSnapshotRows) {
    if (download_) return false;
    has_rows_ = true;
    pending_rows_.emplace_back(section.payload);
  } else if (section.kind == PartitionMessage::Kind::kSnapshotMetadata) {
    encoded_metadata_.append(section.payload);
    SendCredit();
  } else {
    const auto add_entry = [this](const storage::Mutation& entry) {
      metadata_.emplace(entry.key, entry.value);
    };
    if (!storage::VisitMutations(std::exchange(encoded_metadata_, {}), add_entry)) return false;
    position_ = section.position;
  }
  if (!is_busy_) RunNextStep();
  return true;
}

void SnapshotReceiver::Cancel() {
  is_cancelled_ = true;
  if (download_) download_->Cancel();
  if (!is_busy_) RunNextStep();
}

bool SnapshotReceiver::StartDownload(TransferId id) {
  if (download_ || has_rows_ || context_->GetSegmentFormat() == 0) return false;
  is_busy_ = true;
  download_.emplace(context_->options.copy_service->downloader(), context_->environment.loop,
                    peer_->endpoint().node_id, id, loader_.get(),
                    [this](const Status& status) { HandleDownloadEnded(status); });
  return true;
}

void SnapshotReceiver::HandleDownloadEnded(const Status& status) {
  if (HasErrorCode(status, errors::kNetwork)) {
    spdlog::warn("partition {}: the snapshot is incomplete, so the old copy stays: {}",
                 copy_->log.id(), GetMessage(status));
    Abandon();
  } else if (HasErrorCode(status, errors::kCorruption)) {
    spdlog::error("partition {}: the snapshot is damaged, so the old copy stays: {}",
                  copy_->log.id(), GetMessage(status));
    copy_->prefers_row_snapshot = true;
    Abandon();
  } else if (CheckLoaderStatus(status)) {
    RunNextStep();
  }
}

bool SnapshotReceiver::CheckLoaderStatus(const Status& status) {
  if (!HasErrorCode(status, errors::kNoSpaceForCopy)) return context_->RequireSuccess(status);
  spdlog::error("partition {}: the disk has no room for a new copy, so the old one stays: {}",
                copy_->log.id(), GetMessage(status));
  copy_->prefers_row_snapshot = download_.has_value();
  Abandon();
  return false;
}

void SnapshotReceiver::Abandon() {
  std::exchange(completion_handler_, nullptr)(/*is_installed=*/false);
}

void SnapshotReceiver::RunNextStep() {
  if (is_cancelled_) return Abandon();
  is_busy_ = !pending_rows_.empty() || position_;
  if (!pending_rows_.empty()) {
    RunLoaderStep(
        [this, rows = std::move(pending_rows_.front())] { return loader_->AddRows(rows); },
        [this] {
          SendCredit();
          RunNextStep();
        });
    pending_rows_.pop_front();
  } else if (position_ && needs_archive_) {
    ArchiveCopy(context_, copy_->log, [this](const Status& status) {
      if (status.ok()) return FinishSnapshot();
      spdlog::error("partition {}: the diverged copy cannot be saved, so it stays: {}",
                    copy_->log.id(), GetMessage(status));
      Abandon();
    });
  } else if (position_) {
    FinishSnapshot();
  }
}

void SnapshotReceiver::RunLoaderStep(absl::AnyInvocable<Status()> step, Task next_step) {
  auto task = [this, step = std::move(step), rows = std::exchange(prefix_rows_, {})]() mutable {
    if (!rows.empty()) TL_RETURN_IF_ERROR(loader_->AddRows(rows));
    return step();
  };
  context_->blocking_tasks->Run(
      std::move(task), [this, next_step = std::move(next_step)](const Status& status) mutable {
        if (CheckLoaderStatus(status)) next_step();
      });
}

void SnapshotReceiver::SendCredit() {
  peer_->Send({PartitionMessage::Kind::kSnapshotCredit, copy_->log.id(), session_});
}

// After a crash between the two steps, PartitionLog::Replay() skips the old copy's records.
void SnapshotReceiver::FinishSnapshot() {
  RunLoaderStep([this] { return loader_->Finish(metadata_, *position_); },
                [this] { context_->DiscardLog(copy_->log, [this] { ReplaceCopy(); }); });
}

void SnapshotReceiver::ReplaceCopy() {
  if (!context_->RequireSuccess(context_->DropRows(copy_->log.id()))) return;
  RunLoaderStep([this] { return loader_->Publish(); }, [this] { Install(); });
}

void SnapshotReceiver::Install() {
  context_->store->InstallPartition(copy_->log.id(), std::move(metadata_), *position_);
  copy_->log.Reset(*position_);
  copy_->is_corrupt = copy_->prefers_row_snapshot = false;
  std::exchange(completion_handler_, nullptr)(/*is_installed=*/true);
}

}  // namespace twinleaf::replication
