#include "replication/snapshot_sender.h"

#include <utility>

#include "access/compression.h"

namespace twinleaf::replication {
namespace {

constexpr size_t kMaxChunksInFlight = 4;
constexpr uint64_t kEstimatePeriod = 16;  // In chunks.

}  // namespace

SnapshotSender::SnapshotSender(ShardContext* context, const PartitionLog& log, Peer* peer,
                               SessionId session, StatusCallback failure_handler)
    : context_(context),
      peer_(peer),
      partition_(log.id()),
      session_(session),
      position_(log.committed()),
      failure_handler_(std::move(failure_handler)),
      scan_(std::make_shared<PartitionScan>(*context->store, log.id())),
      pacing_timer_(context->environment.loop) {
  ++context_->outgoing_snapshot_count;
  ScheduleRead();
}

SnapshotSender::~SnapshotSender() { --context_->outgoing_snapshot_count; }

void SnapshotSender::HandleCredit() {
  if (read_times_.empty()) return;
  const Duration round_trip = context_->GetTime() - read_times_.front();
  read_times_.pop_front();
  if (scan_ != nullptr) context_->snapshot_pacer.HandleRoundTrip(round_trip);
  ScheduleRead();
}

void SnapshotSender::ScheduleRead() {
  if (is_reading_ || read_times_.size() == kMaxChunksInFlight || scan_ == nullptr) return;
  is_reading_ = true;
  const Duration delay = context_->snapshot_pacer.ReserveChunk(context_->GetTime());
  delay > Duration::zero() ? pacing_timer_.Start(delay, [this] { ReadRows(); }) : ReadRows();
}

void SnapshotSender::ReadRows() {
  struct Chunk {
    uint64_t remaining_size = 0;
    std::string compressed_rows;
  };
  const auto chunk = std::make_shared<Chunk>(Chunk{remaining_size_});
  read_times_.push_back(context_->GetTime());
  context_->blocking_tasks->Run(
      [scan = scan_, chunk, is_estimate_due = chunk_count_++ % kEstimatePeriod == 0] {
        TL_RETURN_IF_ERROR(scan->ReadChunk());
        access::AppendCompressed(scan->rows(), &chunk->compressed_rows);
        if (is_estimate_due) chunk->remaining_size = scan->EstimateRemainingSize();
        return OkStatus();
      },
      [sender = weak_factory_.GetPointer(), chunk](const Status& status) {
        if (!sender) return;
        sender->remaining_size_ = chunk->remaining_size;
        sender->HandleRowsRead(status, chunk->compressed_rows);
      },
      context_->snapshot_pacer.IsAtMinimumRate() ? io::Runtime::Priority::kNormal
                                                 : io::Runtime::Priority::kBackground);
}

void SnapshotSender::HandleRowsRead(const Status& status, std::string_view compressed_rows) {
  if (!status.ok()) return std::exchange(failure_handler_, nullptr)(status);
  is_reading_ = false;
  if (!scan_->rows().empty()) {
    peer_->Send({Section::Kind::kSnapshotRows,
                 partition_,
                 session_,
                 {0, scan_->rows().size()},
                 0,
                 compressed_rows});
  }
  if (scan_->is_finished()) {
    peer_->Send(
        {Section::Kind::kSnapshotEnd, partition_, session_, position_, 0, scan_->metadata()});
    scan_ = nullptr;
  }
  ScheduleRead();
}

}  // namespace twinleaf::replication
