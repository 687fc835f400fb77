#ifndef TWINLEAF_REPLICATION_SNAPSHOT_RECEIVER_H_
#define TWINLEAF_REPLICATION_SNAPSHOT_RECEIVER_H_

#include <deque>
#include <memory>
#include <optional>
#include <string>

#include "replication/shard_context.h"

namespace twinleaf::replication {

// Replaces a copy that is not in sync with the snapshot of one session. The copy is empty from the
// first step until the snapshot is installed. A failure of the disk terminates the node.
class SnapshotReceiver {
 public:
  // `completion_handler` runs once, when no worker uses this object any more: after the
  // installation, or after Cancel(). It may destroy this object, and nothing else may.
  SnapshotReceiver(ShardContext* context, CopyState* copy, Peer* peer, const Section& first_section,
                   Task completion_handler);
  SnapshotReceiver(const SnapshotReceiver&) = delete;
  SnapshotReceiver& operator=(const SnapshotReceiver&) = delete;

  // Takes any section of the snapshot, also the first. Returns false if it is malformed or
  // unexpected.
  bool HandleSection(const Section& section);

  // May run the completion handler.
  void Cancel();

 private:
  struct Chunk {
    uint64_t size = 0;
    std::string compressed_rows;
  };

  Status LoadChunk(const Chunk& chunk);  // On a worker.
  void DiscardCopy();
  void StartLoader();
  void RunNextStep();
  void Install();

  ShardContext* context_;
  CopyState* copy_;
  Peer* peer_;
  const SessionId session_;
  Task completion_handler_;
  std::unique_ptr<storage::PartitionLoader> loader_;
  std::deque<Chunk> pending_rows_;
  storage::Metadata metadata_;
  std::optional<LogPosition> position_;  // Known once the end has arrived.
  bool is_busy_ = true;
  bool is_cancelled_ = false;
};

}  // namespace twinleaf::replication

#endif  // TWINLEAF_REPLICATION_SNAPSHOT_RECEIVER_H_
