#ifndef TWINLEAF_REPLICATION_CATCH_UP_SEGMENT_DOWNLOADER_H_
#define TWINLEAF_REPLICATION_CATCH_UP_SEGMENT_DOWNLOADER_H_

#include <cstdint>
#include <list>
#include <memory>

#include "io/blocking_tasks.h"
#include "replication/catch_up/chunk_memory.h"
#include "replication/catch_up/transfer_protocol.h"
#include "storage/row_store.h"

namespace twinleaf::replication {

// The receiver's end of all transfers of a leaf, on the copy thread. They share one window of
// chunks that have been requested and not yet stored, which bounds their memory.
class SegmentDownloader {
  struct Transfer;

 public:
  static constexpr uint64_t kWindowChunkCount = 4;

  // A shard's handle of one transfer, used on its loop.
  class Download {
   public:
    // Adds the chunks of the transfer `id` to `loader`, on workers. `callback` runs once on `loop`,
    // when they no longer use `loader`, and may destroy this object. It gets the error of `loader`,
    // or errors::kNetwork if the transfer was interrupted or cancelled.
    Download(SegmentDownloader* downloader, io::EventLoop* loop, NodeId source_id, TransferId id,
             storage::PartitionLoader* loader, StatusCallback callback);

    // Makes the callback run soon.
    void Cancel();
    uint64_t GetReceivedSize() const;

   private:
    SegmentDownloader* const downloader_;
    const std::shared_ptr<Transfer> transfer_;
  };

  SegmentDownloader(const io::Environment& environment, rpc::Transport* transport);
  ~SegmentDownloader();

  void HandleReply(NodeId source_id, const TransferMessage& reply);
  void HandleLinkFailure(NodeId source_id);

 private:
  // Sets the result of `transfer`, unless it has one, and discards its chunks.
  void FailTransfer(Transfer& transfer, const Status& status);
  // Stores the next chunks, ends the transfers that have a result, and fills the window.
  void Advance();
  void StoreChunk(const std::shared_ptr<Transfer>& transfer);
  void RequestChunks();
  void HandleTick();

  io::EventLoop* const loop_;
  rpc::Transport* const transport_;
  io::BlockingTasks blocking_tasks_;
  std::list<std::shared_ptr<Transfer>> transfers_;  // The least recently requested first.
  ChunkMemory memory_;
  io::Timer tick_timer_;  // Runs only while there are transfers.
};

}  // namespace twinleaf::replication

#endif  // TWINLEAF_REPLICATION_CATCH_UP_SEGMENT_DOWNLOADER_H_
