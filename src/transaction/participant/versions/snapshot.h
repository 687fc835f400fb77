#ifndef TWINLEAF_TRANSACTION_PARTICIPANT_VERSIONS_SNAPSHOT_H_
#define TWINLEAF_TRANSACTION_PARTICIPANT_VERSIONS_SNAPSHOT_H_

#include <limits>
#include <map>
#include <memory>
#include <vector>

#include "absl/functional/function_ref.h"
#include "base/node_memory.h"
#include "storage/row_store.h"
#include "transaction/participant/partition/partition.h"
#include "transaction/participant/versions/partition_history.h"
#include "transaction/participant/versions/row_view.h"

namespace twinleaf::transaction {

// A state of some partitions of one shard that other threads can read: a snapshot of the row store
// and the write sets that it lacks. Between Pin() and Seal() it also collects new write sets.
// Only the shard's loop creates, changes and destroys it.
class Snapshot {
 public:
  struct PinnedPartition {
    std::shared_ptr<Partition> partition;
    std::shared_ptr<storage::RowReader> past_rows;                         // Set by PinPastState().
    std::shared_ptr<const MinimumSchemaVersions> minimum_versions;         // As of Pin().
    std::shared_ptr<const MinimumSchemaVersions> sealed_minimum_versions;  // As of Seal().
    Timestamp max_applied_timestamp = 0;                                   // As of Pin().
    std::vector<std::shared_ptr<WriteSet>> write_sets;
    // The members of `write_sets` that a client may have seen committed before the reader began,
    // and that can be above its timestamp.
    std::vector<WriteSet*> uncertain_sets;
    Overlay overlay;  // Built by Seal().
  };

  // What a transaction has written on a later primary of a pinned partition.
  struct ForwardedWrites {
    Timestamp transaction = 0;
    std::shared_ptr<WriteBuffer> writes;  // Readers share it, so it is copied on write.
    MemoryReservation memory;
  };

  explicit Snapshot(storage::RowStore& store) : rows_(store.CreateSnapshot()) {}
  // A snapshot for PinPastState() only.
  Snapshot() = default;
  Snapshot(const Snapshot&) = delete;
  Snapshot& operator=(const Snapshot&) = delete;
  ~Snapshot() { Unsubscribe(); }

  // Must be called in the same task as the constructor. The overlay will also have the applied
  // write sets above `history_start`, as far as the partition remembers them.
  void Pin(const std::shared_ptr<Partition>& partition,
           Timestamp history_start = std::numeric_limits<Timestamp>::max());

  // Like Pin(), with `state` and `minimum_versions` in place of the present ones. Seal() must
  // follow in the same task, with their timestamp.
  void PinPastState(const std::shared_ptr<Partition>& partition, PastState state,
                    std::shared_ptr<const MinimumSchemaVersions> minimum_versions);

  // Before Seal(): notes the uncertain sets that commit after the reader began, if they commit
  // above its timestamp.
  void RemoveUncertainSets(absl::FunctionRef<bool(const WriteSet&)> is_certain);

  // Returns whether a pinned partition has rows that were committed after `timestamp`. Those cannot
  // be hidden from a reader of Visibility::Kind::kSnapshot.
  bool HasRowsAfter(Timestamp timestamp) const;

  // Fixes what readers see. For Visibility::Kind::kSnapshot, the shard's clock must have reached
  // the timestamp; `is_partial` says that other shards' clocks may be beyond it.
  void Seal(Visibility visibility, bool is_partial = false);

  // Returns a view for any thread. `partition` must be pinned, and the snapshot sealed.
  RowView CreateView(PartitionId partition, storage::ReadMode mode, const WriteBuffer* own_writes,
                     ReadController* controller) const;

  // Returns whether a read of the sealed snapshot could meet a version above its timestamp that a
  // client may have seen committed, and fail.
  bool can_conflict() const { return can_conflict_; }

  storage::RowReader& rows() const { return *rows_; }
  bool is_sealed() const { return is_sealed_; }
  Timestamp timestamp() const { return visibility_.timestamp; }
  const std::map<PartitionId, PinnedPartition>& partitions() const { return partitions_; }

  std::map<PartitionId, ForwardedWrites> forwarded_writes;
  // For RegisterSnapshot, whose object has no partitions. See ShardHistory::RegisterTimestamp().
  std::shared_ptr<const void> registration;

 private:
  void Unsubscribe();

  std::shared_ptr<storage::RowReader> rows_;
  std::map<PartitionId, PinnedPartition> partitions_;
  Visibility visibility_;
  bool is_sealed_ = false;
  bool can_conflict_ = false;
};

}  // namespace twinleaf::transaction

#endif  // TWINLEAF_TRANSACTION_PARTICIPANT_VERSIONS_SNAPSHOT_H_
