#include "replication/catch_up/snapshot_sender.h"

#include <utility>

namespace twinleaf::replication {
namespace {

constexpr int kInitialCreditCount = 4;
constexpr size_t kMetadataPartSize = size_t{256} << 10;
constexpr uint64_t kEstimatePeriod = 16;  // In chunks.

}  // namespace

SnapshotSender::SnapshotSender(ShardContext* context, const PartitionLog& log, Peer* peer,
                               SessionId session, std::unique_ptr<SegmentUploader::Upload> upload,
                               StatusCallback failure_handler)
    : context_(context),
      peer_(peer),
      partition_(log.id()),
      session_(session),
      position_(log.committed()),
      upload_(std::move(upload)),
      credit_count_(kInitialCreditCount),
      pacing_timer_(context->environment.loop) {
  ++context_->outgoing_snapshot_count;
  if (upload_ != nullptr) {
    upload_->Start(context->store->CreateSegmentExporter(partition_), std::move(failure_handler));
    peer_->Send(
        {PartitionMessage::Kind::kSnapshotTransfer, partition_, session_, {0, upload_->id()}});
    metadata_ = EncodeMetadata(*context->store, partition_);
  } else {
    failure_handler_ = std::move(failure_handler);
    scan_ = std::make_shared<PartitionScan>(*context->store, partition_);
  }
  ScheduleRead();
}

SnapshotSender::~SnapshotSender() { --context_->outgoing_snapshot_count; }

void SnapshotSender::HandleCredit() {
  ++credit_count_;
  if (!sent_chunks_.empty()) sent_chunks_.pop_front();
  ScheduleRead();
}

bool SnapshotSender::PollSegmentProgress() {
  const uint64_t chunk_count = upload_ != nullptr ? upload_->GetStoredChunkCount() : 0;
  return std::exchange(polled_chunk_count_, chunk_count) != chunk_count;
}

void SnapshotSender::ScheduleRead() {
  if (is_reading_ || credit_count_ == 0) return;
  if (scan_ != nullptr && scan_->is_finished())
    metadata_ = std::exchange(scan_, nullptr)->TakeMetadata();
  if (metadata_) return SendMetadata();
  if (scan_ == nullptr) return;
  is_reading_ = true;
  const Duration delay = context_->snapshot_pacer.ReserveChunk(context_->GetTime());
  delay > Duration::zero() ? pacing_timer_.Start(delay, [this] { ReserveChunk(); })
                           : ReserveChunk();
}

void SnapshotSender::ReserveChunk() {
  next_chunk_ = std::make_shared<SnapshotBudget::Reservation>(
      context_->snapshot_budget, context_->environment.loop, [sender = weak_factory_.GetPointer()] {
        if (sender) sender->ReadRows();
      });
}

void SnapshotSender::ReadRows() {
  const auto remaining_size = std::make_shared<uint64_t>(remaining_size_);
  context_->blocking_tasks->Run(
      [scan = scan_, remaining_size, is_estimate_due = chunk_count_++ % kEstimatePeriod == 0] {
        TL_RETURN_IF_ERROR(scan->ReadChunk());
        if (is_estimate_due) *remaining_size = scan->EstimateRemainingSize();
        return OkStatus();
      },
      // The read keeps its reservation also if the sender is destroyed.
      [sender = weak_factory_.GetPointer(), remaining_size,
       chunk = std::exchange(next_chunk_, nullptr)](const Status& status) {
        if (!sender) return;
        sender->remaining_size_ = *remaining_size;
        sender->HandleRowsRead(status, chunk);
      });
}

void SnapshotSender::HandleRowsRead(const Status& status,
                                    std::shared_ptr<SnapshotBudget::Reservation> chunk) {
  if (!status.ok()) return std::exchange(failure_handler_, nullptr)(status);
  is_reading_ = false;
  if (const std::string rows = scan_->TakeRows(); !rows.empty()) {
    --credit_count_;
    chunk->FinishRead(rows.size());
    sent_chunks_.push_back(std::move(chunk));
    peer_->Send({PartitionMessage::Kind::kSnapshotRows, partition_, session_, {}, 0, rows});
  }
  ScheduleRead();
}

// The metadata includes the rows of commits in progress, so it can exceed the size of a message.
void SnapshotSender::SendMetadata() {
  const std::string_view metadata = *metadata_;
  for (; sent_metadata_size_ < metadata.size(); sent_metadata_size_ += kMetadataPartSize) {
    if (credit_count_ == 0) return;
    --credit_count_;
    peer_->Send({PartitionMessage::Kind::kSnapshotMetadata,
                 partition_,
                 session_,
                 {},
                 0,
                 metadata.substr(sent_metadata_size_, kMetadataPartSize)});
  }
  peer_->Send({PartitionMessage::Kind::kSnapshotEnd, partition_, session_, position_});
  metadata_.reset();
}

}  // namespace twinleaf::replication
