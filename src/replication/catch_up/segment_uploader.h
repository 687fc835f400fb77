#ifndef TWINLEAF_REPLICATION_CATCH_UP_SEGMENT_UPLOADER_H_
#define TWINLEAF_REPLICATION_CATCH_UP_SEGMENT_UPLOADER_H_

#include <cstdint>
#include <list>
#include <memory>

#include "io/blocking_tasks.h"
#include "replication/catch_up/snapshot_budget.h"
#include "replication/catch_up/transfer_protocol.h"
#include "storage/row_store.h"

namespace twinleaf::replication {

// The source's end of all transfers of a leaf, on the copy thread. Each receiver gets one partition
// after another, the one with the highest priority first. So the busiest partitions have two copies
// soonest, and only few snapshots keep files and log.
class SegmentUploader {
  struct Transfer;

 public:
  // A shard's handle of one transfer, used on its loop. Destruction cancels the transfer.
  class Upload {
   public:
    // Queues a transfer to `receiver_id`. Once it is admitted, `admission_handler` runs on the loop
    // of `environment`, and must either call Start() or destroy this object.
    Upload(SegmentUploader* uploader, const io::Environment& environment, NodeId receiver_id,
           uint64_t priority, Task admission_handler);
    Upload(const Upload&) = delete;
    Upload& operator=(const Upload&) = delete;
    ~Upload();

    // Serves the chunks of `exporter` to a SegmentDownloader that knows id(). `failure_handler`
    // runs if one cannot be read, and may destroy this object.
    void Start(std::unique_ptr<storage::SegmentExporter> exporter, StatusCallback failure_handler);

    bool is_admitted() const { return admission_handler_ == nullptr; }
    TransferId id() const;
    // Returns how many chunks the receiver has stored.
    uint64_t GetStoredChunkCount() const;
    // Returns about how many bytes have not been read yet, or 0 before the first chunk.
    uint64_t GetRemainingSize() const;

   private:
    friend class SegmentUploader;

    SegmentUploader* const uploader_;
    const std::shared_ptr<Transfer> transfer_;
    Task admission_handler_;
    StatusCallback failure_handler_;
  };

  // `budget` limits the memory of the chunks.
  SegmentUploader(const io::Environment& environment, rpc::Transport* transport,
                  std::shared_ptr<SnapshotBudget> budget);
  ~SegmentUploader();

  void HandleRequest(NodeId receiver_id, const TransferMessage& request);

 private:
  std::shared_ptr<Transfer> FindTransfer(TransferId id) const;
  void AddTransfer(std::shared_ptr<Transfer> transfer);
  void RemoveTransfer(TransferId id);
  void ScheduleAdmission();
  void AdmitTransfers();
  void ReserveChunk(Transfer& transfer);
  void ReadChunk(const std::shared_ptr<Transfer>& transfer);
  void SendChunk(Transfer& transfer);

  io::EventLoop* const loop_;
  rpc::Transport* const transport_;
  const std::shared_ptr<SnapshotBudget> budget_;
  io::BlockingTasks blocking_tasks_;
  std::list<std::shared_ptr<Transfer>> transfers_;  // By descending priority, then by age.
  bool is_admission_scheduled_ = false;
};

}  // namespace twinleaf::replication

#endif  // TWINLEAF_REPLICATION_CATCH_UP_SEGMENT_UPLOADER_H_
