#include "transaction/participant/admission/store_backpressure.h"

#include <chrono>

#include "base/errors.h"
#include "io/fiber.h"

namespace twinleaf::transaction {
namespace {

constexpr Duration kTimeout = std::chrono::seconds(5);
constexpr Duration kPollPeriod = std::chrono::milliseconds(5);

}  // namespace

Status MakeWriteOverloadError(PartitionId partition_id) {
  return MakeError(errors::kRetryable, "the leaf of partition {} is overloaded with writes",
                   partition_id);
}

Status StoreBackpressure::WaitForStore() const {
  const bool is_large =
      HasCrossedStep(old_size_, branch_.size, shard_.options.max_small_branch_size);
  if (!is_large && !HasCrossedStep(old_value_size_, branch_.value_size, kMaxSmallWriteSize))
      [[likely]] {
    return OkStatus();
  }
  // A staged commit waits before each of its parts.
  if (branch_.size > shard_.options.max_unstaged_size || !branch_.HasWrites()) return OkStatus();

  const storage::RowStore& store = *shard_.store;
  const io::Clock& clock = *shard_.environment.clock;
  const MonotonicTime deadline = clock.GetMonotonicTime() + kTimeout;
  const PartitionId partition_id = branch_.partition->id();
  while (store.IsWriteStalled() || (is_large && store.IsWriteBacklogged())) {
    TL_RETURN_IF_ERROR(branch_.interruption);
    // The coordinator repeats such a call as one that may wait.
    if (!call_.lock_options.may_wait) return MakeWriteOverloadError(partition_id);
    if (clock.GetMonotonicTime() >= deadline) {
      if (!store.IsWriteStalled()) break;
      shard_.refusals.AddRefusals(RefusalCause::kWriteStall);
      return MakeWriteOverloadError(partition_id);
    }
    io::SleepFiber(kPollPeriod);
  }
  return OkStatus();
}

bool StoreBackpressure::HasCrossedStep(size_t old_size, size_t new_size, size_t step_size) const {
  const size_t target_count = call_.targets.size();
  return new_size * target_count / (step_size + 1) > old_size * target_count / (step_size + 1);
}

}  // namespace twinleaf::transaction
