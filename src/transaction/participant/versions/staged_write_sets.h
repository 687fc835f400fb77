#ifndef TWINLEAF_TRANSACTION_PARTICIPANT_VERSIONS_STAGED_WRITE_SETS_H_
#define TWINLEAF_TRANSACTION_PARTICIPANT_VERSIONS_STAGED_WRITE_SETS_H_

#include <cstdint>
#include <map>
#include <memory>
#include <utility>

#include "base/node_memory.h"
#include "storage/row_store.h"
#include "transaction/participant/versions/overlay.h"

namespace twinleaf::transaction {

// Gives a history the write sets of large commits, which a replica does not have in memory. They
// refer to the staged rows in a snapshot of the row store, so they cost no read until a failover.
class StagedWriteSets {
 public:
  // Call it after `store` has applied a RecordType::kAppliedPart of `transaction`.
  void HandlePartApplied(storage::RowStore& store, PartitionId id, TransactionId transaction);
  // Call it after the final record of `transaction`. Returns an uninitialized set with its writes,
  // or null if none of its parts was handled. Readers must pass the set to LoadWriteSet().
  std::shared_ptr<WriteSet> TakeWriteSet(PartitionId id, TransactionId transaction);
  // Returns the readable form of any `write_set`, or null after a read error. It can block.
  std::shared_ptr<WriteSet> LoadWriteSet(const std::shared_ptr<WriteSet>& write_set);

  void HandleCopyDropped(PartitionId id);
  // Releases the snapshots and the memory of the sets that are no longer in use.
  void DropUnusedBatches();

 private:
  // The writes of a branch that has not spilled. They are readable only as a whole.
  struct StagedBatch {
    std::shared_ptr<storage::RowReader> rows;
    PartitionId partition = 0;
    uint64_t part_count = 0;
    std::shared_ptr<WriteSet> loaded_set;
    MemoryReservation memory;
  };

  std::map<std::pair<PartitionId, TransactionId>, std::shared_ptr<WriteSet>> applying_sets_;
  // By the empty set that stands for the batch.
  std::map<std::shared_ptr<WriteSet>, StagedBatch> batches_;
};

}  // namespace twinleaf::transaction

#endif  // TWINLEAF_TRANSACTION_PARTICIPANT_VERSIONS_STAGED_WRITE_SETS_H_
