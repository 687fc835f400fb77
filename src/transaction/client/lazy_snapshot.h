#ifndef TWINLEAF_TRANSACTION_CLIENT_LAZY_SNAPSHOT_H_
#define TWINLEAF_TRANSACTION_CLIENT_LAZY_SNAPSHOT_H_

#include <absl/container/flat_hash_set.h>

#include <memory>

#include "access/program.h"
#include "transaction/client/read_log.h"
#include "transaction/client/router.h"

// See journal/lazy-snapshots.md.
namespace twinleaf::transaction {

// Returns whether the cluster is large enough for lazy snapshots to pay off.
bool UsesLazySnapshots(const Router& router);

// A transaction's snapshot that no leaf knows of: each call names a timestamp, and the leaf finds
// that state in its version history. Unlike a ClusterSnapshot, it can fail without a fault.
class LazySnapshot {
 public:
  explicit LazySnapshot(Router* router);

  // Makes `call` use this snapshot. It must be sent at once.
  void FillCall(Call& call) const;

  // Returns the link that is expected to have the state of `partition`, or null.
  Link* FindLink(PartitionId partition) const;
  // Makes FindLink() return the previous primary. Returns false if it does so already.
  bool UsePreviousPrimary(PartitionId partition) {
    return moved_partitions_.insert(partition).second;
  }
  bool UsesPreviousPrimary(PartitionId partition) const {
    return moved_partitions_.contains(partition);
  }

  // Returns whether a restarted leaf may have given up records of `partition` that it includes. A
  // pinned snapshot ends with its link in that case.
  bool IsFenced(PartitionId partition) const {
    return router_->acknowledgements().IsFencedSince(partition, fence_count_);
  }

  // Returns whether the tables of `program` are known to be no newer than the snapshot. A history
  // does not say which definition of a table its rows have.
  bool HasTablesOf(const access::Program& program) const;

  // Moves the snapshot of a short transaction to `timestamp`, and returns whether all its earlier
  // reads have the same answers there. If not, the snapshot must not be used again.
  bool Advance(Timestamp timestamp, RequestBatch& batch, ReadLog::Sender send);

  ReadLog& read_log() { return read_log_; }

 private:
  Router* router_;
  Timestamp timestamp_;
  MonotonicTime start_time_;
  uint64_t catalog_version_;
  uint64_t fence_count_;
  absl::flat_hash_set<PartitionId> moved_partitions_;
  ReadLog read_log_;
};

// Chooses between the two kinds of snapshot for one transaction, from the earlier transactions that
// began with the same read. It keeps their record in access::Program::pinned_transaction_count.
class SnapshotPredictor {
 public:
  SnapshotPredictor(const Router* router, std::shared_ptr<const access::Program> first_read);
  SnapshotPredictor(const SnapshotPredictor&) = delete;
  SnapshotPredictor& operator=(const SnapshotPredictor&) = delete;
  ~SnapshotPredictor();

  // Precedes each read, the first included.
  void NoteRead(bool is_wide);
  void NoteLazySnapshotFailure() { is_short_ = false; }
  bool PrefersLazySnapshot() const {
    return is_short_ && first_read_->pinned_transaction_count == 0;
  }

 private:
  const Router* router_;
  std::shared_ptr<const access::Program> first_read_;
  MonotonicTime start_time_;
  bool is_short_ = true;
};

}  // namespace twinleaf::transaction

#endif  // TWINLEAF_TRANSACTION_CLIENT_LAZY_SNAPSHOT_H_
