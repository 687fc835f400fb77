#include "transaction/participant/commit/branch_finalizer.h"

#include <string>
#include <utility>

#include "base/check.h"
#include "transaction/participant/commit/branch_records.h"

namespace twinleaf::transaction {

using State = Branch::State;

// No commit has changed such a key in this term, so the row store has its value. The read can block
// the loop, but happens only for the few rows that were prepared at a failover.
bool BranchFinalizer::LoadIncrementedValues(const Branch& branch) {
  for (const auto& increment : branch.escrow.increments()) {
    Counter& counter = *increment.counter;
    if (counter.value) continue;
    std::string value;
    const StatusOr<bool> exists = shard_->store->Get(branch.partition->id(), counter.key,
                                                     storage::ReadMode::kBlocking, &value);
    if (!exists.value_or(false)) {
      branch.partition->ReportReadError(exists.status()).IgnoreError();
      return false;
    }
    counter.value = std::move(value);
  }
  return true;
}

// The prepare records have made the commit durable, so the rows are visible and the locks are free
// before its record is. Later records of the partition follow that one in the log.
void BranchFinalizer::CommitPrepared(const BranchPointer& branch, Timestamp timestamp) {
  if (branch->is_decided() || !branch->is_prepared() || branch->is_frozen ||
      timestamp < branch->prepare_timestamp || !LoadIncrementedValues(*branch)) {
    return;
  }
  TL_CHECK(!branch->write_set->IsFinal(), "an undecided branch has an outcome");
  shard_->clock.ObserveTimestamp(timestamp);
  shard_->history.HandleCommitDecided(timestamp);
  branch->partition->versions().CommitWriteSet(*branch->write_set, timestamp);
  ScheduleEnd(branch);
}

void BranchFinalizer::AbortBranch(const BranchPointer& branch) {
  if (branch->is_decided() || branch->is_frozen) return;
  TL_CHECK(!branch->is_prepared() || !branch->write_set->IsFinal(),
           "an undecided branch has an outcome");
  if (branch->is_prepared()) branch->write_set->SetState(WriteSet::State::kAborted);
  if (branch->state() == State::kRunning) {
    branch->Interrupt(MakeLostBranchError(branch->partition->id()));
  }
  ScheduleEnd(branch);
}

// "Aborted" is also the answer about a transaction that has committed under a later primary and
// whose outcomes are deleted. Snapshots that are pinned here would then miss its rows.
void BranchFinalizer::AbortBranchAsPrimary(const BranchPointer& branch) {
  if (!branch->is_prepared()) return AbortBranch(branch);
  // A branch that stays prepared is resolved again.
  if (branch->state() != State::kPrepared || branch->is_frozen || !io::CanStartFibers(1)) return;
  branch->SetState(State::kAbortPending);
  fibers_.Start([this, branch] {
    Partition& partition = *branch->partition;
    if (partition.is_writable() && partition.pipeline().WaitUntilCommittedUnderLease(
                                       AppendLeadershipBarrier(partition, branch->id))) {
      AbortBranch(branch);
    }
    if (!branch->is_decided()) branch->SetState(State::kPrepared);
  });
}

void BranchFinalizer::EndOnePhaseCommit(Branch& branch) {
  if (!branch.is_staged) return shard_->branches.EndBranch(branch);
  branch.SetState(State::kEndPending);
  fibers_.Start([this, owner = branch.shared_from_this()] {
    io::FiberEvent event;
    owner->write_set->AddWaiter([&event] { event.Notify(); });
    event.Wait();
    if (!owner->has_ended()) ApplyAndEnd(*owner);
  });
}

void BranchFinalizer::ScheduleEnd(const BranchPointer& branch) {
  branch->SetState(State::kEndPending);
  if (branch->is_staged && branch->is_prepared() &&
      branch->write_set->state() == WriteSet::State::kCommitted) {
    return fibers_.Start([this, branch] { ApplyAndEnd(*branch); });
  }
  if (branch->size <= shard_->options.max_small_branch_size) return LogOutcomeAndEnd(*branch);
  QueueEnd(branch);
}

void BranchFinalizer::QueueEnd(const BranchPointer& branch) {
  ending_branches_.push_back(branch);
  if (ending_branches_.size() == 1) fibers_.Start([this] { EndQueuedBranches(); });
}

// Records that commit together are applied in one time slice, so it waits for each slice's records.
void BranchFinalizer::EndQueuedBranches() {
  io::YieldFiber();
  for (size_t slice_size = 0; !ending_branches_.empty(); ending_branches_.pop_front()) {
    Branch& branch = *ending_branches_.front();
    LogOutcomeAndEnd(branch);
    slice_size += branch.size;
    if (slice_size < shard_->options.max_time_slice_size) continue;
    slice_size = 0;
    branch.partition->pipeline().WaitUntilCommittedUnderLease(
        branch.partition->pipeline().last_lsn());
    io::YieldFiber();
  }
}

void BranchFinalizer::ApplyAndEnd(Branch& branch) {
  if (staged_committer_->ApplyWrites(branch)) LogOutcomeAndEnd(branch);
}

void BranchFinalizer::LogOutcomeAndEnd(Branch& branch) {
  Partition& partition = *branch.partition;
  // After a drain, the next primary resolves the transaction again.
  if (branch.has_ended() || (branch.is_prepared() && !partition.is_writable())) return;
  if (branch.is_prepared()) {
    AppendFinalRecord(*shard_, branch);
  } else if (branch.is_staged && partition.is_writable()) {
    AppendStagingAbortRecord(partition, branch.id, branch.staged_part_count,
                             branch.spilled_runs != nullptr);
  }
  shard_->branches.EndBranch(branch);
}

void BranchFinalizer::HandleRollback(const Peer& peer, const Rollback& request) {
  const auto branches =
      shard_->branches.ListTransaction({peer.coordinator_id, request.transaction});
  const bool ends_later =
      request.first_call_number == 0 && !AdmitRollback(SumBranchSizes(branches));
  for (const BranchPointer& branch : branches) {
    if (ends_later && branch->state() == State::kIdle) {
      branch->SetState(State::kEndPending);
      QueueEnd(branch);
    } else if (request.first_call_number == 0) {
      AbortBranch(branch);
    } else {
      shard_->branches.UndoCalls(*branch, request.first_call_number);
      if (request.releases_locks) branch->RevokeLocks(request.first_call_number);
    }
  }
}

bool BranchFinalizer::AdmitRollback(size_t size) {
  constexpr size_t kMaxUncountedSize = 2048;
  if (size <= kMaxUncountedSize) return true;
  if (rollback_slice_size_ >= shard_->options.max_time_slice_size) return false;
  if (rollback_slice_size_ == 0) {
    shard_->environment.loop->DeferFlush([this] { rollback_slice_size_ = 0; });
  }
  rollback_slice_size_ += size;
  return true;
}

}  // namespace twinleaf::transaction
