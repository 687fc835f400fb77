#include "replication/catch_up/segment_uploader.h"

#include <algorithm>
#include <atomic>
#include <deque>
#include <set>
#include <string>
#include <utility>

#include "base/check.h"

namespace twinleaf::replication {
namespace {

// A few receivers saturate the copy thread, and one that stalls does not stop the others.
constexpr size_t kMaxAdmittedTransferCount = 4;

}  // namespace

struct SegmentUploader::Transfer {
  enum class State : uint8_t {
    kQueued,
    kAdmitted,  // Also before Upload::Start().
    kEnded,     // The last chunk has been sent, or a read has failed, or it has been cancelled.
  };

  const TransferId id;
  const NodeId receiver_id;
  const uint64_t priority;
  io::EventLoop* const shard_loop;

  // Only for `shard_loop`. Null after the cancellation.
  Upload* upload = nullptr;

  std::atomic<uint64_t> stored_count = 0;
  std::atomic<uint64_t> remaining_size = 0;

  // The rest is for the copy thread. A worker uses `exporter` and `chunk` while `is_reading`.
  State state = State::kQueued;
  std::unique_ptr<storage::SegmentExporter> exporter;
  std::string chunk;
  bool is_reading = false;
  uint64_t requested_count = 0;
  uint64_t sent_count = 0;
  std::unique_ptr<SnapshotBudget::Reservation> next_reservation;
  std::deque<std::unique_ptr<SnapshotBudget::Reservation>> sent_reservations;  // Not yet stored.
};

SegmentUploader::Upload::Upload(SegmentUploader* uploader, const io::Environment& environment,
                                NodeId receiver_id, uint64_t priority, Task admission_handler)
    : uploader_(uploader),
      transfer_(
          new Transfer{(*environment.random)(), receiver_id, priority, environment.loop, this}),
      admission_handler_(std::move(admission_handler)) {
  uploader_->loop_->Post([uploader, transfer = transfer_] { uploader->AddTransfer(transfer); });
}

SegmentUploader::Upload::~Upload() {
  transfer_->upload = nullptr;
  // A stopped loop destroys this task after the row store, so it must not keep the exporter.
  uploader_->loop_->Post([uploader = uploader_, id = id()] { uploader->RemoveTransfer(id); });
}

void SegmentUploader::Upload::Start(std::unique_ptr<storage::SegmentExporter> exporter,
                                    StatusCallback failure_handler) {
  TL_CHECK(is_admitted() && failure_handler_ == nullptr, "transfer {:016x} cannot start", id());
  failure_handler_ = std::move(failure_handler);
  uploader_->loop_->Post(
      [uploader = uploader_, transfer = transfer_, exporter = std::move(exporter)]() mutable {
        transfer->exporter = std::move(exporter);
        uploader->ReserveChunk(*transfer);
      });
}

TransferId SegmentUploader::Upload::id() const { return transfer_->id; }
uint64_t SegmentUploader::Upload::GetStoredChunkCount() const { return transfer_->stored_count; }
uint64_t SegmentUploader::Upload::GetRemainingSize() const { return transfer_->remaining_size; }

SegmentUploader::SegmentUploader(const io::Environment& environment, rpc::Transport* transport,
                                 std::shared_ptr<SnapshotBudget> budget)
    : loop_(environment.loop),
      transport_(transport),
      budget_(std::move(budget)),
      blocking_tasks_(environment) {}

SegmentUploader::~SegmentUploader() = default;

std::shared_ptr<SegmentUploader::Transfer> SegmentUploader::FindTransfer(TransferId id) const {
  const auto position = std::ranges::find(transfers_, id, &Transfer::id);
  return position != transfers_.end() ? *position : nullptr;
}

void SegmentUploader::AddTransfer(std::shared_ptr<Transfer> transfer) {
  const auto position = std::ranges::find_if(
      transfers_, [&](const auto& other) { return other->priority < transfer->priority; });
  transfers_.insert(position, std::move(transfer));
  ScheduleAdmission();
}

void SegmentUploader::RemoveTransfer(TransferId id) {
  const std::shared_ptr<Transfer> transfer = FindTransfer(id);
  transfers_.remove(transfer);
  transfer->state = Transfer::State::kEnded;
  transfer->sent_reservations.clear();
  if (!transfer->is_reading) transfer->next_reservation = nullptr;
  ScheduleAdmission();
}

// The transfers that a shard queues together compete by their priority.
void SegmentUploader::ScheduleAdmission() {
  if (std::exchange(is_admission_scheduled_, true)) return;
  loop_->Post([this] {
    is_admission_scheduled_ = false;
    AdmitTransfers();
  });
}

void SegmentUploader::AdmitTransfers() {
  std::set<NodeId> busy_receiver_ids;
  for (const std::shared_ptr<Transfer>& transfer : transfers_) {
    if (transfer->state == Transfer::State::kAdmitted)
      busy_receiver_ids.insert(transfer->receiver_id);
  }
  for (const std::shared_ptr<Transfer>& transfer : transfers_) {
    if (busy_receiver_ids.size() >= kMaxAdmittedTransferCount) return;
    if (transfer->state != Transfer::State::kQueued ||
        !busy_receiver_ids.insert(transfer->receiver_id).second) {
      continue;
    }
    transfer->state = Transfer::State::kAdmitted;
    transfer->shard_loop->Post([transfer] {
      if (transfer->upload != nullptr)
        std::exchange(transfer->upload->admission_handler_, nullptr)();
    });
  }
}

void SegmentUploader::HandleRequest(NodeId receiver_id, const TransferMessage& request) {
  const std::shared_ptr<Transfer> transfer = FindTransfer(request.id);
  if (transfer == nullptr || transfer->receiver_id != receiver_id) {
    return TransferMessage{TransferMessage::Kind::kUnknownTransfer, request.id}.Send(*transport_,
                                                                                     receiver_id);
  }
  while (transfer->stored_count < std::min(request.stored_count, transfer->sent_count)) {
    transfer->sent_reservations.pop_front();
    ++transfer->stored_count;
  }
  transfer->requested_count = request.chunk_count;
  ReserveChunk(*transfer);
}

void SegmentUploader::ReserveChunk(Transfer& transfer) {
  if (transfer.state != Transfer::State::kAdmitted || transfer.next_reservation != nullptr ||
      transfer.exporter == nullptr || transfer.sent_count >= transfer.requested_count) {
    return;
  }
  transfer.next_reservation =
      std::make_unique<SnapshotBudget::Reservation>(budget_, loop_, [this, id = transfer.id] {
        if (const std::shared_ptr<Transfer> reserved = FindTransfer(id)) ReadChunk(reserved);
      });
}

void SegmentUploader::ReadChunk(const std::shared_ptr<Transfer>& transfer) {
  transfer->is_reading = true;
  blocking_tasks_.Run(
      [transfer]() -> Status {
        TL_ASSIGN_OR_RETURN(transfer->chunk, transfer->exporter->ReadChunk());
        return OkStatus();
      },
      [this, transfer](const Status& status) {
        transfer->is_reading = false;
        if (status.ok() && transfer->state == Transfer::State::kAdmitted)
          return SendChunk(*transfer);
        transfer->state = Transfer::State::kEnded;
        transfer->next_reservation = nullptr;
        transfer->exporter = nullptr;
        ScheduleAdmission();
        // The receiver is not told, so that the shard learns of damage before the session ends.
        if (status.ok()) return;
        transfer->shard_loop->Post([transfer, status] {
          if (transfer->upload != nullptr)
            std::exchange(transfer->upload->failure_handler_, nullptr)(status);
        });
      });
}

void SegmentUploader::SendChunk(Transfer& transfer) {
  std::string chunk = std::exchange(transfer.chunk, {});
  const bool is_last = transfer.exporter->IsFinished();
  transfer.remaining_size = transfer.exporter->EstimateRemainingSize();
  transfer.next_reservation->FinishRead(chunk.size());
  transfer.sent_reservations.push_back(std::move(transfer.next_reservation));
  const uint64_t index = transfer.sent_count++;
  if (is_last) {
    transfer.state = Transfer::State::kEnded;
    transfer.exporter = nullptr;
    ScheduleAdmission();
  }
  // The budget posts the next read first, so that a worker performs it while this chunk is sent.
  ReserveChunk(transfer);
  loop_->Post([this, id = transfer.id, receiver_id = transfer.receiver_id, index, is_last,
               chunk = std::move(chunk)] {
    const auto kind = is_last ? TransferMessage::Kind::kLastChunk : TransferMessage::Kind::kChunk;
    TransferMessage{.kind = kind, .id = id, .chunk_count = index, .payload = chunk}.Send(
        *transport_, receiver_id);
  });
}

}  // namespace twinleaf::replication
