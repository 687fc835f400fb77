#include "transaction/participant/write_operation.h"

#include <algorithm>
#include <optional>
#include <utility>

#include "base/errors.h"
#include "transaction/participant/commit/commit_space.h"
#include "transaction/participant/versions/write_conflicts.h"

namespace twinleaf::transaction {
namespace {

constexpr size_t kMaxReplySize = rpc::kMaxPayloadSize / 2;
constexpr Duration kLinkPollPeriod = std::chrono::microseconds(500);

void NoteTables(Branch& branch, const CachedProgram& program) {
  branch.may_change_visible_rows = (*program.code)->ChangesVisibleRows() ||
                                   (branch.may_change_visible_rows && !branch.tables.empty());
  for (const access::TableVersion& table : program.tables) {
    const auto known =
        std::ranges::find(branch.tables, table.table_id, &access::TableVersion::table_id);
    if (known == branch.tables.end()) {
      branch.tables.push_back(table);
    } else {
      known->version = std::min(known->version, table.version);
    }
  }
}

}  // namespace

WriteOperation::WriteOperation(ShardState* shard, Peer& peer, const WriteCall& call,
                               CachedProgramPointer program)
    : Operation(shard, peer, call.request_id),
      shard_(*shard),
      call_(call),
      program_(std::move(program)),
      unfinished_count_(call.targets.size()) {
  const size_t argument_size = call.GetArgumentSize();
  for (const Call::Target& target : call.targets) {
    BranchPointer branch = shard_.branches.FindOrCreateBranch(
        GetTransactionId(call.transaction), shard_.FindPartition(target.partition.id));
    branch->peer_id = peer.id;
    branch->argument_size = argument_size;
    branch->SetState(Branch::State::kRunning);
    if (program_ != nullptr) NoteTables(*branch, *program_);
    if (branch->lock_savepoint_call_number < call.lock_options.first_revocable_call_number &&
        call.call_number != 0) {
      branch->lock_savepoint = branch->CreateLockSavepoint();
      branch->lock_savepoint_call_number = call.call_number;
    }
    targets_.push_back({std::move(branch)});
  }
}

void WriteOperation::RunTarget(size_t index) {
  io::SetFiberWorkClass(io::WorkClass::kTransaction);
  // The targets wait concurrently, and the reply has the phases of the last one to finish.
  std::optional<io::PhaseTimer> target_timer;
  if (targets_.size() > 1) {
    target_timer = timer;
    target_timer->slowest_target.partition = call_->targets[index].partition.id;
  }
  const io::PhaseTimerScope timer_scope(target_timer ? &*target_timer : &timer);
  if (const Status status = ExecuteTarget(targets_[index]); !status.ok() && status_.ok()) {
    status_ = status;
    failed_index_ = index;
    if (unfinished_count_ > 1) InterruptTargets();
  }
  if (--unfinished_count_ > 0) return;
  if (target_timer) {
    timer = *target_timer;
    io::ExchangePhaseTimer(&timer);
  }
  status_.ok() ? FinishRequest() : SendResult();
}

Status WriteOperation::ExecuteTarget(TargetState& target) {
  Status status = RunProgram(target);
  if (target.branch->is_decided()) return status;
  status.Update(CheckFencingToken());
  target.has_writes = status.ok() && target.branch->HasWrites();
  Partition& partition = *target.branch->partition;
  if (partition.pipeline().WaitUntilCommittedUnderLease(GetResultLsn(target))) return status;
  return partition.MakeUnavailableError(errors::kRetryable);
}

Status WriteOperation::RunProgram(TargetState& target) {
  Branch& branch = *target.branch;
  WriteContext context(&shard_, target.branch, *call_, &target - targets_.data(), &target.output,
                       &large_row_readers_);
  shard_.WaitForClock(*branch.partition);
  const size_t old_value_size = branch.value_size;
  Status status = branch.interruption.ok() ? ExecuteInContext(context) : OkStatus();
  // A call that may not wait for locks may not wait for a replica's catch-up either.
  if (const size_t size = branch.value_size - old_value_size;
      size * targets_.size() > shard_.options.max_small_branch_size && status.ok() &&
      call_->lock_options.may_wait) [[unlikely]] {
    const io::PhaseScope phase(Phase::kReplication);
    shard_.write_throttle.DelayWrite(
        size, [&] { return shard_.log->IsCatchUpTooSlow() && branch.interruption.ok(); });
  }
  if (shard_.options.safeguards.keeps_lock_promises) branch.partition->WaitForLockPromises();
  target.output_memory = context.TakeOutputMemory();
  target.dependency_lsn = context.dependency_lsn();
  write_conflicts_ += context.spilled_write_conflicts();
  if (status.ok()) target.output_part_count = context.PublishSpilledOutput();
  if (status.ok() && call_->snapshot_id != 0) {
    write_conflicts_ += FindWriteConflicts(shard_, branch, *call_);
  }
  if (!branch.interruption.ok()) status = std::exchange(branch.interruption, OkStatus());
  if (!branch.is_decided()) branch.SetState(Branch::State::kIdle);
  if (!IsRefusal(status)) ++branch.partition->request_count;
  return status;
}

Lsn WriteOperation::GetResultLsn(const TargetState& target) {
  return std::max(target.dependency_lsn, target.branch->partition->locks().early_release_lsn());
}

void WriteOperation::Cancel() {
  Operation::Cancel();
  InterruptTargets();
}

void WriteOperation::InterruptTargets() {
  const Status reason = MakeCancelledError();
  for (const TargetState& target : targets_) target.branch->Interrupt(reason);
}

void WriteOperation::SendResult() {
  Reply reply{.status = status_, .write_conflicts = write_conflicts_};
  size_t reply_size = write_conflicts_.size();
  for (const TargetState& target : targets_) {
    reply.has_writes |= target.has_writes;
    reply.has_increments |= target.branch->escrow.has_increments();
    reply.has_commit_dependency |= target.branch->commit_dependency != nullptr;
    reply.partitions.push_back(target.branch->partition->DescribePosition(target.output));
    reply_size += target.output.size();
    if (target.output_part_count != 0) [[unlikely]] {
      reply.output_part_counts.resize(reply.partitions.size());
      reply.output_part_counts.back() = target.output_part_count;
    }
  }
  reply.needs_staging = NeedsStaging();
  if (reply_size > kMaxReplySize) {
    reply.status.Update(MakeError(errors::kTransactionTooLarge,
                                  "a locking statement returns more than {} bytes from one leaf",
                                  kMaxReplySize));
  }
  if (!reply.status.ok()) {
    reply.write_conflicts = {};
    std::swap(reply.partitions[0], reply.partitions[failed_index_]);
    for (Reply::Partition& partition : reply.partitions) partition.output = {};
  } else if (reply_size > kMaxUnsplitChunkSize &&
             !(reply.has_writes && targets_[0].branch->is_autocommit)) [[unlikely]] {
    SendOutputsInParts(reply);
  }
  SendReply(reply);
}

bool WriteOperation::NeedsStaging() const {
  const auto is_large = [&](const TargetState& target) {
    return target.branch->size > shard_.options.max_small_branch_size;
  };
  return std::ranges::any_of(targets_, is_large) &&
         SumBranchSizes(shard_.branches.ListTransaction(targets_[0].branch->id)) >
             shard_.options.max_unstaged_size;
}

// The coordinator can refuse the parts, so the call must not have committed.
void WriteOperation::SendOutputsInParts(Reply& reply) const {
  for (uint32_t i = 0; i < reply.partitions.size(); ++i) {
    const std::string_view output = std::exchange(reply.partitions[i].output, {});
    for (size_t offset = 0; offset < output.size();) {
      Peer* peer = FindPeer();
      if (peer == nullptr) return;
      if (shard_.transport->GetPendingOutputSize(peer->channel.endpoint()) > kMaxUnsplitChunkSize) {
        io::SleepFiber(kLinkPollPeriod);
        continue;
      }
      peer->channel.Send(
          OutputPart{call_->request_id, i, output.size(), output.substr(offset, kMessagePartSize)});
      offset += kMessagePartSize;
    }
  }
}

WriteAndCommitOperation::WriteAndCommitOperation(ShardState* shard, Peer& peer,
                                                 const WriteAndCommit& call,
                                                 CachedProgramPointer program,
                                                 CommitExecutor* commits,
                                                 BranchFinalizer* finalizer)
    : WriteOperation(shard, peer, call, std::move(program)),
      commits_(*commits),
      finalizer_(*finalizer) {
  targets_[0].branch->is_autocommit = true;
}

// Raises Request::min_commit_timestamp. A running branch has no commit timestamp yet.
void WriteAndCommitOperation::ReportProgress() {
  if (targets_[0].branch->state() != Branch::State::kRunning) return;
  Reply reply{.timestamp = shard_.clock.CreateTimestamp(), .has_more_chunks = true};
  SendReply(reply);
}

Status WriteAndCommitOperation::ExecuteTarget(TargetState& target) {
  Branch& branch = *target.branch;
  Status status = RunProgram(target);
  if (branch.is_decided()) return status;
  if (status.ok()) status = AdmitCommit(shard_, {&target.branch, 1});
  if (branch.size > shard_.options.max_unstaged_size && status.ok() && branch.HasWrites())
      [[unlikely]] {
    branch.SetState(Branch::State::kPreparePending);
    TL_RETURN_IF_ERROR(commits_.StageBranch(target.branch));
  }
  status.Update(CheckFencingToken());
  target.has_writes = status.ok() && branch.HasWrites();
  Lsn lsn = GetResultLsn(target);
  if (target.has_writes) {
    lsn = commits_.CommitBranch(branch, target.output);
  } else {
    branch.is_staged ? finalizer_.AbortBranch(target.branch) : shard_.branches.EndBranch(branch);
  }
  if (branch.partition->pipeline().WaitUntilCommittedUnderLease(lsn)) return status;
  return branch.partition->MakeUnavailableError(errors::kInDoubt);
}

// The prepare record follows the commits of the previous lock holders in the log, so a success does
// not wait for them here.
Status WriteAndPrepareOperation::ExecuteTarget(TargetState& target) {
  Status status = RunProgram(target);
  Partition& partition = *target.branch->partition;
  if (target.branch->is_decided() ||
      partition.pipeline().WaitUntilCommittedUnderLease(target.dependency_lsn)) {
    return status;
  }
  return partition.MakeUnavailableError(errors::kRetryable);
}

void WriteAndPrepareOperation::FinishRequest() {
  Prepare request{{.transaction = call_->transaction}, participants_};
  for (const Call::Target& target : call_->targets)
    request.partitions.push_back(target.partition.id);
  commits_.PrepareBranches(*this, request, /*allows_early_release=*/false);
}

}  // namespace twinleaf::transaction
