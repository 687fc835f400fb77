#ifndef TWINLEAF_REPLICATION_CATCH_UP_SNAPSHOT_RECEIVER_H_
#define TWINLEAF_REPLICATION_CATCH_UP_SNAPSHOT_RECEIVER_H_

#include <deque>
#include <memory>
#include <optional>
#include <string>

#include "replication/catch_up/segment_downloader.h"
#include "replication/shard_context.h"

namespace twinleaf::replication {

// Replaces a copy that is not in sync with the snapshot of one session. The copy stays unchanged
// until the whole snapshot is durable. If the disk has no room for both, the transfer of segments
// fails, or a diverged copy cannot be saved, the snapshot is abandoned; any other failure of the
// disk terminates the node.
class SnapshotReceiver {
 public:
  using CompletionHandler = absl::AnyInvocable<void(bool is_installed)>;

  // `completion_handler` runs once, when no worker uses this object any more. It may destroy this
  // object, and nothing else may. Without an installation, it must close the session.
  SnapshotReceiver(ShardContext* context, CopyState* copy, Peer* peer,
                   const PartitionMessage& first_section, CompletionHandler completion_handler);
  SnapshotReceiver(const SnapshotReceiver&) = delete;
  SnapshotReceiver& operator=(const SnapshotReceiver&) = delete;

  // Takes any section of the snapshot, also the first. Returns false if it is malformed or
  // unexpected.
  bool HandlePartitionMessage(const PartitionMessage& section);

  // May run the completion handler. An installation that has begun continues.
  void Cancel();

  // Returns the bytes that have arrived through the copy thread.
  uint64_t GetDownloadedSize() const { return download_ ? download_->GetReceivedSize() : 0; }

 private:
  // Returns false if the snapshot cannot have a transfer.
  bool StartDownload(TransferId id);
  void HandleDownloadEnded(const Status& status);
  // Returns whether the loader's `status` is OK. Otherwise this object may have been destroyed.
  bool CheckLoaderStatus(const Status& status);
  void Abandon();
  void RunNextStep();
  // Runs `step` of the loader on a worker, and then `next_step` if it has succeeded.
  void RunLoaderStep(absl::AnyInvocable<Status()> step, Task next_step);
  void SendCredit();
  void FinishSnapshot();
  void ReplaceCopy();
  void Install();

  ShardContext* context_;
  CopyState* copy_;
  Peer* peer_;
  const SessionId session_;
  const bool needs_archive_;
  CompletionHandler completion_handler_;
  std::unique_ptr<storage::PartitionLoader> loader_;
  std::string prefix_rows_;  // The first step of the loader adds them.
  std::deque<std::string> pending_rows_;
  bool has_rows_ = false;
  std::optional<SegmentDownloader::Download> download_;
  std::string encoded_metadata_;
  storage::Metadata metadata_;
  std::optional<LogPosition> position_;  // Known once the end has arrived.
  bool is_busy_ = false;
  bool is_cancelled_ = false;
};

}  // namespace twinleaf::replication

#endif  // TWINLEAF_REPLICATION_CATCH_UP_SNAPSHOT_RECEIVER_H_
