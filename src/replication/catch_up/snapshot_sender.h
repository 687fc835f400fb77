#ifndef TWINLEAF_REPLICATION_CATCH_UP_SNAPSHOT_SENDER_H_
#define TWINLEAF_REPLICATION_CATCH_UP_SNAPSHOT_SENDER_H_

#include <deque>
#include <memory>
#include <optional>
#include <string>

#include "base/weak_pointer.h"
#include "replication/catch_up/segment_uploader.h"
#include "replication/partition_scan.h"
#include "replication/shard_context.h"

namespace twinleaf::replication {

// Sends the committed state of a partition, as of its construction, within one session. The rows
// go as stored segments through the copy thread, or else one by one on the session's link. A worker
// reads those, and the replica's credits and the leaf's SnapshotBudget limit how many are in
// flight. Destruction cancels it.
class SnapshotSender {
 public:
  // `upload` is null, or has been admitted and then carries the segments. `failure_handler` runs if
  // the rows cannot be read, and may destroy this object.
  SnapshotSender(ShardContext* context, const PartitionLog& log, Peer* peer, SessionId session,
                 std::unique_ptr<SegmentUploader::Upload> upload, StatusCallback failure_handler);
  SnapshotSender(const SnapshotSender&) = delete;
  SnapshotSender& operator=(const SnapshotSender&) = delete;
  ~SnapshotSender();

  void HandleCredit();

  // Returns whether it waits for the chunks of other snapshots, and the replica owes no credit.
  bool IsWaitingForBudget() const { return next_chunk_ != nullptr && sent_chunks_.empty(); }

  // Returns whether the replica has stored segments since the previous call.
  bool PollSegmentProgress();

  // Returns an estimate of the bytes that have not been read yet.
  uint64_t GetRemainingSize() const {
    return upload_ != nullptr ? upload_->GetRemainingSize() : remaining_size_;
  }

 private:
  void ScheduleRead();
  void ReserveChunk();
  void ReadRows();
  void HandleRowsRead(const Status& status, std::shared_ptr<SnapshotBudget::Reservation> chunk);
  void SendMetadata();

  ShardContext* context_;
  Peer* peer_;
  const PartitionId partition_;
  const SessionId session_;
  const LogPosition position_;
  StatusCallback failure_handler_;
  const std::unique_ptr<SegmentUploader::Upload> upload_;
  uint64_t polled_chunk_count_ = 0;
  std::shared_ptr<PartitionScan> scan_;  // Null with `upload_`, and after the last row.
  std::optional<std::string> metadata_;  // Set from then on, until the end has been sent.
  // Set until the budget admits the next read.
  std::shared_ptr<SnapshotBudget::Reservation> next_chunk_;
  std::deque<std::shared_ptr<SnapshotBudget::Reservation>> sent_chunks_;  // Without a credit.
  int credit_count_;
  uint64_t chunk_count_ = 0;
  uint64_t remaining_size_ = 0;
  size_t sent_metadata_size_ = 0;
  bool is_reading_ = false;
  io::Timer pacing_timer_;
  WeakPointerFactory<SnapshotSender> weak_factory_{this};
};

}  // namespace twinleaf::replication

#endif  // TWINLEAF_REPLICATION_CATCH_UP_SNAPSHOT_SENDER_H_
