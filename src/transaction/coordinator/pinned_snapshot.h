#ifndef TWINLEAF_TRANSACTION_COORDINATOR_PINNED_SNAPSHOT_H_
#define TWINLEAF_TRANSACTION_COORDINATOR_PINNED_SNAPSHOT_H_

#include <absl/container/flat_hash_map.h>

#include <span>
#include <vector>

#include "transaction/coordinator/cluster_snapshot.h"
#include "transaction/coordinator/request_batch.h"
#include "transaction/coordinator/router.h"

namespace twinleaf::transaction {

// Called before request `index` of a round. A send takes about 20 microseconds, so a round to
// hundreds of shards lets the other statements of the thread run in between.
void PaceFanOut(size_t index);

// A snapshot that the shards of its partitions keep from its start until it is destroyed.
class PinnedSnapshot final : public ClusterSnapshot {
 public:
  explicit PinnedSnapshot(Router* router) : ClusterSnapshot(router) {}
  ~PinnedSnapshot() override;

  // Pins those of `partitions` that are available, and fixes the timestamp. Fails only if it is
  // interrupted. Call it once. `is_read_next` promises a read of all of them at once, or
  // WaitForSeals(), which then carries the second round. `likely_missing` is missing_partitions()
  // of the previous attempt, or empty.
  Status Acquire(std::span<const PartitionId> partitions, bool is_read_next,
                 std::span<const PartitionId> likely_missing, StatementWaiter* waiter);

  // Returns once the shards have the timestamp, and drops those that fail. Until then, a shard with
  // a slow clock can commit a new write below it. Fails only if it is interrupted.
  Status WaitForSeals(StatementWaiter* waiter);

  // Returns the link on which `partition` is pinned, or null.
  Link* FindLink(PartitionId partition) const override;

  // Returns whether `partition` is pinned, and nothing suggests that its leaf has failed since.
  bool CanRead(PartitionId partition) const override;

  // Notes that every shard has been sent a read with Read::releases_snapshot, and has answered.
  void MarkReleased() { links_.clear(); }

  // See SealSnapshot.
  const List<PartitionId>& missing_partitions() const { return missing_partitions_; }
  // Returns whether the first round did not name all of them. The shards then have not made up for
  // the missing clocks, and a read of a row that was prepared at the pin is likely to fail.
  bool has_unannounced_gap() const { return has_unannounced_gap_; }

 private:
  List<PartitionId> missing_partitions_;
  bool has_unannounced_gap_ = false;
  std::vector<Link*> links_;
  std::vector<uint64_t> generations_;  // Of `links_`, at the pin.
  absl::flat_hash_map<PartitionId, Link*> links_by_partition_;
};

}  // namespace twinleaf::transaction

#endif  // TWINLEAF_TRANSACTION_COORDINATOR_PINNED_SNAPSHOT_H_
