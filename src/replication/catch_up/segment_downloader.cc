#include "replication/catch_up/segment_downloader.h"

#include <algorithm>
#include <atomic>
#include <chrono>
#include <deque>
#include <string>
#include <utility>

#include "base/check.h"
#include "base/errors.h"

namespace twinleaf::replication {
namespace {

constexpr Duration kDownloadTickPeriod = std::chrono::milliseconds(500);
// A source that has sent no requested chunk for this long loses its part of the window.
constexpr int kChunkTimeoutTickCount = 20;
// After this time, the link of a failed transfer is closed, so that TCP's backoff does not delay
// the next one.
constexpr int kSilentLinkTickCount = 2;

}  // namespace

struct SegmentDownloader::Transfer {
  uint64_t CountWindowChunks() const { return requested_count - stored_count; }
  bool NeedsMoreChunks() const { return status.ok() && !has_last_chunk; }

  const TransferId id;
  const NodeId source_id;
  storage::PartitionLoader* const loader;
  io::EventLoop* const shard_loop;
  StatusCallback callback;  // Only for `shard_loop`.

  std::atomic<uint64_t> received_size = 0;

  // The rest is for the copy thread.
  uint64_t requested_count = 0;
  uint64_t received_count = 0;
  uint64_t stored_count = 0;
  bool is_request_due = false;  // The source does not know one of these counts.
  bool has_last_chunk = false;
  bool is_storing = false;
  std::deque<std::string> chunks;  // Without the one that a worker is storing.
  int silent_tick_count = 0;
  Status status;
};

SegmentDownloader::Download::Download(SegmentDownloader* downloader, io::EventLoop* loop,
                                      NodeId source_id, TransferId id,
                                      storage::PartitionLoader* loader, StatusCallback callback)
    : downloader_(downloader),
      transfer_(new Transfer{id, source_id, loader, loop, std::move(callback)}) {
  downloader->loop_->Post([downloader, transfer = transfer_] {
    downloader->transfers_.push_front(transfer);
    downloader->Advance();
  });
}

void SegmentDownloader::Download::Cancel() {
  downloader_->loop_->Post([downloader = downloader_, transfer = transfer_] {
    downloader->FailTransfer(*transfer, MakeError(errors::kNetwork, "the session has ended"));
    downloader->Advance();
  });
}

uint64_t SegmentDownloader::Download::GetReceivedSize() const { return transfer_->received_size; }

SegmentDownloader::SegmentDownloader(const io::Environment& environment, rpc::Transport* transport)
    : loop_(environment.loop),
      transport_(transport),
      blocking_tasks_(environment),
      tick_timer_(environment.loop) {}

SegmentDownloader::~SegmentDownloader() = default;

void SegmentDownloader::HandleReply(NodeId source_id, const TransferMessage& reply) {
  const auto position = std::ranges::find(transfers_, reply.id, &Transfer::id);
  if (position == transfers_.end()) return;
  Transfer& transfer = **position;
  if (transfer.source_id != source_id || !transfer.NeedsMoreChunks()) return;
  transfer.silent_tick_count = 0;
  if (reply.kind == TransferMessage::Kind::kUnknownTransfer) {
    FailTransfer(transfer, MakeError(errors::kNetwork, "the source has cancelled the transfer"));
  } else if (reply.chunk_count != transfer.received_count ||
             reply.chunk_count >= transfer.requested_count) {
    FailTransfer(transfer, MakeError(errors::kNetwork, "the source has sent chunk {}, expected {}",
                                     reply.chunk_count, transfer.received_count));
  } else {
    memory_.AddChunk(reply.payload.size());
    transfer.chunks.emplace_back(reply.payload);
    transfer.received_size += reply.payload.size();
    ++transfer.received_count;
    transfer.has_last_chunk = reply.kind == TransferMessage::Kind::kLastChunk;
    if (transfer.has_last_chunk) transfer.requested_count = transfer.received_count;
  }
  Advance();
}

void SegmentDownloader::HandleLinkFailure(NodeId source_id) {
  for (const std::shared_ptr<Transfer>& transfer : transfers_) {
    if (transfer->source_id != source_id || !transfer->NeedsMoreChunks()) continue;
    transfer->silent_tick_count = 0;
    FailTransfer(*transfer, MakeError(errors::kNetwork, "the connection has failed"));
  }
  Advance();
}

void SegmentDownloader::FailTransfer(Transfer& transfer, const Status& status) {
  transfer.status.Update(status);
  for (const std::string& chunk : std::exchange(transfer.chunks, {}))
    memory_.RemoveChunk(chunk.size());
  if (std::exchange(transfer.silent_tick_count, 0) >= kSilentLinkTickCount) {
    transport_->CloseLink({transfer.source_id, kCopyShard});
  }
}

void SegmentDownloader::Advance() {
  for (const std::shared_ptr<Transfer>& transfer : transfers_) {
    if (!transfer->is_storing && !transfer->chunks.empty()) StoreChunk(transfer);
  }
  RequestChunks();
  std::erase_if(transfers_, [](const std::shared_ptr<Transfer>& transfer) {
    if (transfer->is_storing || transfer->NeedsMoreChunks()) return false;
    TL_CHECK(!transfer->status.ok() || transfer->stored_count == transfer->received_count,
             "transfer {:016x} ends with {} of {} chunks stored", transfer->id,
             transfer->stored_count, transfer->received_count);
    transfer->shard_loop->Post([transfer, status = transfer->status] {
      std::exchange(transfer->callback, nullptr)(status);
    });
    return true;
  });
  if (transfers_.empty()) return memory_.ReleaseSurplus();
  if (!tick_timer_.is_pending()) {
    tick_timer_.Start(kDownloadTickPeriod, [this] { HandleTick(); });
  }
}

void SegmentDownloader::StoreChunk(const std::shared_ptr<Transfer>& transfer) {
  transfer->is_storing = true;
  const size_t size = transfer->chunks.front().size();
  blocking_tasks_.Run(
      [loader = transfer->loader, chunk = std::move(transfer->chunks.front())] {
        return loader->AddSegments(chunk);
      },
      [this, transfer, size](const Status& status) {
        memory_.RemoveChunk(size);
        transfer->is_storing = false;
        ++transfer->stored_count;
        transfer->is_request_due = true;
        if (!status.ok()) FailTransfer(*transfer, status);
        Advance();
      });
  transfer->chunks.pop_front();
}

void SegmentDownloader::RequestChunks() {
  uint64_t chunk_count = 0;
  for (const std::shared_ptr<Transfer>& transfer : transfers_) {
    chunk_count += transfer->status.ok() ? transfer->CountWindowChunks() : transfer->is_storing;
  }
  for (; chunk_count < kWindowChunkCount; ++chunk_count) {
    const auto position = std::ranges::min_element(transfers_, {}, [](const auto& transfer) {
      return transfer->NeedsMoreChunks() ? transfer->CountWindowChunks() : UINT64_MAX;
    });
    if (position == transfers_.end() || !(*position)->NeedsMoreChunks()) break;
    ++(*position)->requested_count;
    (*position)->is_request_due = true;
    transfers_.splice(transfers_.end(), transfers_, position);
  }
  for (const std::shared_ptr<Transfer>& transfer : transfers_) {
    if (!std::exchange(transfer->is_request_due, false) || !transfer->status.ok()) continue;
    TransferMessage{TransferMessage::Kind::kRequest, transfer->id, transfer->requested_count,
                    transfer->stored_count}
        .Send(*transport_, transfer->source_id);
  }
}

void SegmentDownloader::HandleTick() {
  for (const std::shared_ptr<Transfer>& transfer : transfers_) {
    if (transfer->NeedsMoreChunks() && transfer->received_count < transfer->requested_count &&
        ++transfer->silent_tick_count >= kChunkTimeoutTickCount) {
      FailTransfer(*transfer,
                   MakeError(errors::kNetwork, "the source has not sent chunk {} in time",
                             transfer->received_count));
    }
  }
  Advance();
}

}  // namespace twinleaf::replication
