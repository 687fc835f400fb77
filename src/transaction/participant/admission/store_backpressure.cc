#include "transaction/participant/admission/store_backpressure.h"

#include <chrono>

#include "base/errors.h"
#include "base/overload_error.h"
#include "io/fiber.h"
#include "io/phase_timer.h"

namespace twinleaf::transaction {
namespace {

constexpr Duration kBackpressureTimeout = std::chrono::seconds(5);
constexpr Duration kBackpressurePollPeriod = std::chrono::milliseconds(5);

}  // namespace

Status MakeWriteOverloadError(PartitionId partition_id) {
  return MakeOverloadError("the leaf of partition {} has too many waiting writes", partition_id);
}

bool IsAnyStoreStalled(const ShardState& shard) {
  return shard.store->IsWriteStalled() || shard.log->IsReplicaWriteStalled();
}

Status StoreBackpressure::WaitForStore() const {
  if (!MustWait()) [[likely]] {
    return OkStatus();
  }
  const io::PhaseScope phase(Phase::kLeafQueue);
  const io::Clock& clock = *shard_.environment.clock;
  const MonotonicTime deadline = clock.GetMonotonicTime() + kBackpressureTimeout;
  Partition& partition = *branch_.partition;
  do {
    TL_RETURN_IF_ERROR(branch_.interruption);
    // The coordinator repeats such a call as one that may wait.
    if (!call_.lock_options.may_wait) return MakeWriteOverloadError(partition.id());
    if (clock.GetMonotonicTime() >= deadline) {
      if (!shard_.store->IsWriteStalled()) break;
      partition.pipeline().MarkWriteStallLong();
    }
    if (partition.pipeline().is_write_stall_long() && shard_.store->IsWriteStalled()) {
      shard_.refusals.AddRefusals(RefusalCause::kWriteStall);
      return MakeWriteOverloadError(partition.id());
    }
    io::SleepFiber(kBackpressurePollPeriod);
  } while (MustWait());
  return OkStatus();
}

bool StoreBackpressure::MustWait() const {
  const bool is_stalled = IsAnyStoreStalled(shard_);
  const bool has_reserve =
      branch_.partition->pipeline().AdmitWriter(is_stalled, shard_.options.stalled_write_reserve);
  if (!has_reserve && old_size_ == 0) return true;
  // A staged commit waits before each of its parts.
  if (branch_.size > shard_.options.max_unstaged_size || !branch_.HasWrites()) return false;
  if (HasCrossedStep(old_size_, branch_.size, shard_.options.max_small_branch_size)) {
    return is_stalled || shard_.store->IsWriteBacklogged();
  }
  return is_stalled && HasCrossedStep(old_value_size_, branch_.value_size, kMaxSmallWriteSize);
}

bool StoreBackpressure::HasCrossedStep(size_t old_size, size_t new_size, size_t step_size) const {
  const size_t target_count = call_.targets.size();
  return new_size * target_count / (step_size + 1) > old_size * target_count / (step_size + 1);
}

}  // namespace twinleaf::transaction
