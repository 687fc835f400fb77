#ifndef TWINLEAF_TRANSACTION_PARTICIPANT_ADMISSION_STORE_BACKPRESSURE_H_
#define TWINLEAF_TRANSACTION_PARTICIPANT_ADMISSION_STORE_BACKPRESSURE_H_

#include <cstddef>

#include "transaction/participant/shard_state.h"

namespace twinleaf::transaction {

Status MakeWriteOverloadError(PartitionId partition_id);

// Returns whether the shard's row store is stalled, or that of a replica.
bool IsAnyStoreStalled(const ShardState& shard);

// Delays writes while a row store is behind with its flushes or compactions, the largest first.
// Create it before the call's program runs.
class StoreBackpressure {
 public:
  StoreBackpressure(ShardState* shard, const Branch& branch, const WriteCall& call)
      : shard_(*shard),
        branch_(branch),
        call_(call),
        old_size_(branch.size),
        old_value_size_(branch.value_size) {}

  // Call it after the program, on its fiber. Returns errors::kRetryable if a stall of the store
  // outlasts a timeout, or if the call may not wait.
  Status WaitForStore() const;

 private:
  // A large branch waits while the store is backlogged, and one with over kMaxSmallWriteSize of
  // values while it is stalled. Any new branch waits while its partition's reserve is used up.
  bool MustWait() const;
  // Returns whether the call's targets, if all are like this one, have grown past a multiple of
  // `step_size`. A transaction of many short statements therefore waits at only some of them.
  bool HasCrossedStep(size_t old_size, size_t new_size, size_t step_size) const;

  ShardState& shard_;
  const Branch& branch_;
  const WriteCall& call_;
  const size_t old_size_;
  const size_t old_value_size_;
};

}  // namespace twinleaf::transaction

#endif  // TWINLEAF_TRANSACTION_PARTICIPANT_ADMISSION_STORE_BACKPRESSURE_H_
