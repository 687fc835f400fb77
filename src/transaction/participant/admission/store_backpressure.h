#ifndef TWINLEAF_TRANSACTION_PARTICIPANT_ADMISSION_STORE_BACKPRESSURE_H_
#define TWINLEAF_TRANSACTION_PARTICIPANT_ADMISSION_STORE_BACKPRESSURE_H_

#include <cstddef>

#include "transaction/participant/shard_state.h"

namespace twinleaf::transaction {

Status MakeWriteOverloadError(PartitionId partition_id);

// Delays a call that has buffered more than a small write while the row store is behind with its
// flushes or compactions, so that small writes need not be refused. Create it before the program
// runs.
class StoreBackpressure {
 public:
  StoreBackpressure(ShardState* shard, const Branch& branch, const WriteCall& call)
      : shard_(*shard),
        branch_(branch),
        call_(call),
        old_size_(branch.size),
        old_value_size_(branch.value_size) {}

  // Call it after the program, on its fiber. A large branch waits while the store is backlogged,
  // and a branch with over kMaxSmallWriteSize of values while it is stalled. Returns
  // errors::kRetryable if the stall outlasts a timeout, or if the call may not wait for it.
  Status WaitForStore() const;

 private:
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
