#include "replication/snapshot_receiver.h"

#include <utility>

#include "access/compression.h"
#include "base/errors.h"
#include "replication/copy_archive.h"
#include "storage/write_batch.h"

namespace twinleaf::replication {
namespace {

// With more waiting chunks, a worker with a low priority is what limits the snapshot.
constexpr size_t kMaxBackgroundBacklogCount = 2;

}  // namespace

SnapshotReceiver::SnapshotReceiver(ShardContext* context, CopyState* copy, Peer* peer,
                                   const Section& first_section, Task completion_handler)
    : context_(context),
      copy_(copy),
      peer_(peer),
      session_(first_section.session),
      completion_handler_(std::move(completion_handler)) {
  if (first_section.kind != Section::Kind::kArchive) {
    DiscardCopy();
    return;
  }
  ArchiveCopy(context_, copy_->log, [this](const Status& status) {
    if (context_->RequireSuccess(status)) DiscardCopy();
  });
}

void SnapshotReceiver::DiscardCopy() {
  copy_->has_served = false;
  // Recovery must never apply the old copy's records to the new one.
  context_->DiscardLog(copy_->log, [this] { StartLoader(); });
}

bool SnapshotReceiver::HandleSection(const Section& section) {
  if (position_) return false;
  if (section.kind == Section::Kind::kArchive) return true;
  if (section.kind == Section::Kind::kSnapshotRows) {
    if (!access::IsPlausibleUncompressedSize(section.payload, section.position.lsn)) return false;
    pending_rows_.push_back({section.position.lsn, std::string(section.payload)});
  } else {
    const auto add_entry = [this](const storage::Mutation& entry) {
      metadata_.emplace(entry.key, entry.value);
    };
    if (!storage::VisitMutations(section.payload, add_entry)) return false;
    position_ = section.position;
  }
  if (!is_busy_) RunNextStep();
  return true;
}

void SnapshotReceiver::Cancel() {
  is_cancelled_ = true;
  if (!is_busy_) RunNextStep();
}

void SnapshotReceiver::StartLoader() {
  auto loader = context_->store->CreateLoader(copy_->log.id());
  if (!context_->RequireSuccess(loader.status())) return;
  loader_ = *std::move(loader);
  RunNextStep();
}

Status SnapshotReceiver::LoadChunk(const Chunk& chunk) {
  std::string rows(chunk.size, '\0');
  if (!access::Decompress(chunk.compressed_rows, rows))
    return MakeError(errors::kCorruption, "a compressed batch of copied rows is malformed");
  return loader_->AddRows(rows);
}

void SnapshotReceiver::RunNextStep() {
  if (is_cancelled_) return std::exchange(completion_handler_, nullptr)();
  is_busy_ = !pending_rows_.empty() || position_;
  if (!pending_rows_.empty()) {
    context_->blocking_tasks->Run(
        [this, chunk = std::move(pending_rows_.front())] { return LoadChunk(chunk); },
        [this](const Status& status) {
          if (!context_->RequireSuccess(status)) return;
          peer_->Send({Section::Kind::kSnapshotCredit, copy_->log.id(), session_});
          RunNextStep();
        },
        pending_rows_.size() > kMaxBackgroundBacklogCount ? io::Runtime::Priority::kNormal
                                                          : io::Runtime::Priority::kBackground);
    pending_rows_.pop_front();
  } else if (position_) {
    context_->blocking_tasks->Run([this] { return loader_->Finish(metadata_, *position_); },
                                  [this](const Status& status) {
                                    if (context_->RequireSuccess(status)) Install();
                                  });
  }
}

void SnapshotReceiver::Install() {
  context_->store->InstallPartition(copy_->log.id(), std::move(metadata_), *position_);
  copy_->log.Reset(*position_);
  copy_->is_corrupt = false;
  std::exchange(completion_handler_, nullptr)();
}

}  // namespace twinleaf::replication
