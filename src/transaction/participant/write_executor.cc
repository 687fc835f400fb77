#include "transaction/participant/write_executor.h"

#include <algorithm>
#include <memory>
#include <string>
#include <utility>

#include "base/errors.h"
#include "transaction/participant/versions/write_conflicts.h"
#include "transaction/participant/write_context.h"

namespace twinleaf::transaction {
namespace {

constexpr size_t kMaxReplySize = rpc::kMaxPayloadSize / 2;
constexpr Duration kLinkPollPeriod = std::chrono::microseconds(500);

void NoteTables(Branch& branch, const CachedProgram& program) {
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

// One call. The fibers of its targets share it, and the last one answers.
class WriteExecutor::Write final : public Operation {
 public:
  Write(WriteExecutor* executor, Peer& peer, const Call& call, CachedProgramPointer program)
      : Operation(executor->shard_, peer, call.request_id),
        shard_(*executor->shard_),
        participant_(*executor->participant_),
        throttle_(executor->throttle_),
        call_(call),
        program_(std::move(program)),
        unfinished_count_(call.targets.size()) {
    const size_t argument_size = call.GetArgumentSize();
    for (const Call::Target& target : call.targets) {
      BranchPointer branch = shard_.branches.FindOrCreateBranch(
          {peer.coordinator_id, call.transaction}, shard_.FindPartition(target.partition.id));
      ++branch->partition->request_count;
      branch->peer_id = peer.id;
      branch->argument_size = argument_size;
      branch->is_autocommit = call.HasFlag(Call::kAutocommit);
      branch->SetState(Branch::State::kRunning);
      NoteTables(*branch, *program_);
      if (call.HasFlag(Call::kHasRevocableLocks)) {
        branch->lock_savepoints.emplace_back(call.call_number, branch->CreateLockSavepoint());
      }
      runs_.push_back({std::move(branch)});
    }
  }

  void Cancel() override {
    Operation::Cancel();
    InterruptRuns();
  }

  // Raises Request::min_commit_timestamp. A running branch has no commit timestamp yet.
  void ReportProgress() override {
    if (!call_->HasFlag(Call::kAutocommit) || runs_[0].branch->state() != Branch::State::kRunning) {
      return;
    }
    Reply reply{.timestamp = shard_.clock.CreateTimestamp(), .has_more_chunks = true};
    SendReply(reply);
  }

  void RunTarget(size_t index) {
    if (const Status status = RunAndWait(index); !status.ok() && status_.ok()) {
      status_ = status;
      failed_index_ = index;
      if (unfinished_count_ > 1) InterruptRuns();
    }
    if (--unfinished_count_ > 0) return;
    if (status_.ok() && call_->HasFlag(Call::kPrepares)) return PrepareBranches();
    Reply reply{.status = status_, .write_conflicts = write_conflicts_};
    size_t reply_size = write_conflicts_.size();
    for (const Run& run : runs_) {
      reply.has_writes |= run.has_writes;
      reply.has_increments |= run.branch->escrow.has_increments();
      reply.has_commit_dependency |= run.branch->commit_dependency != nullptr;
      reply.partitions.push_back(run.branch->partition->DescribePosition(run.output));
      reply_size += run.output.size();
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
               !(reply.has_writes && call_->HasFlag(Call::kAutocommit))) [[unlikely]] {
      SendOutputsInParts(reply);
    }
    SendReply(reply);
  }

 private:
  struct Run {
    BranchPointer branch;
    std::string output;
    bool has_writes = false;
    MemoryReservation output_memory;
  };

  bool NeedsStaging() const {
    const auto is_small = [&](const Run& run) {
      return run.branch->size <= shard_.options.max_small_branch_size;
    };
    if (std::ranges::all_of(runs_, is_small)) return false;
    size_t total_size = 0;
    for (const BranchPointer& branch : shard_.branches.ListTransaction(runs_[0].branch->id)) {
      total_size += branch->size;
    }
    return total_size > shard_.options.max_unstaged_size;
  }

  // The coordinator can refuse the parts, so the call must not have committed.
  void SendOutputsInParts(Reply& reply) const {
    for (uint32_t i = 0; i < reply.partitions.size(); ++i) {
      const std::string_view output = std::exchange(reply.partitions[i].output, {});
      for (size_t offset = 0; offset < output.size();) {
        Peer* peer = FindPeer();
        if (peer == nullptr) return;
        if (shard_.transport->GetPendingOutputSize(peer->channel.endpoint()) >
            kMaxUnsplitChunkSize) {
          io::SleepFiber(kLinkPollPeriod);
          continue;
        }
        peer->channel.Send(OutputPart{call_->request_id, i, output.size(),
                                      output.substr(offset, kMessagePartSize)});
        offset += kMessagePartSize;
      }
    }
  }

  void PrepareBranches() {
    Prepare request{.anchor = call_->anchor, .participants = call_->participants};
    for (const Call::Target& target : call_->targets) {
      request.partitions.push_back(target.partition.id);
    }
    participant_.PrepareBranches(*this, runs_[0].branch->id, request,
                                 /*allows_early_release=*/false);
  }

  void InterruptRuns() {
    const Status reason = MakeCancelledError();
    for (const Run& run : runs_) run.branch->Interrupt(reason);
  }

  Status RunAndWait(size_t index) {
    Run& run = runs_[index];
    Branch& branch = *run.branch;
    WriteContext context(&shard_, run.branch, *call_, index, &run.output);
    shard_.WaitForClock(*branch.partition);
    const size_t old_value_size = branch.value_size;
    Status status = branch.interruption.ok() ? context.Run(program_) : OkStatus();
    if (const size_t size = branch.value_size - old_value_size;
        size * runs_.size() > shard_.options.max_small_branch_size && status.ok() &&
        !call_->HasFlag(Call::kPrepares)) [[unlikely]] {
      throttle_.DelayWrite(
          size, [&] { return shard_.log->IsCatchUpTooSlow() && branch.interruption.ok(); });
    }
    run.output_memory = context.TakeOutputMemory();
    if (status.ok() && call_->snapshot_id != 0) {
      write_conflicts_ += FindWriteConflicts(shard_, branch, *call_);
    }
    if (!branch.interruption.ok()) status = std::exchange(branch.interruption, OkStatus());
    if (branch.is_decided()) return status;
    branch.SetState(Branch::State::kIdle);
    const bool is_autocommit = call_->HasFlag(Call::kAutocommit);
    if (branch.size > shard_.options.max_unstaged_size && is_autocommit && status.ok()) {
      branch.SetState(Branch::State::kPreparePending);
      TL_RETURN_IF_ERROR(participant_.StageBranch(run.branch));
    }
    status.Update(CheckFencingToken());
    run.has_writes = status.ok() && branch.HasWrites();
    Lsn lsn = context.dependency_lsn();
    if (is_autocommit && run.has_writes) {
      lsn = participant_.CommitOnePhase(branch, run.output);
    } else if (is_autocommit) {
      branch.is_staged ? participant_.AbortBranch(run.branch) : shard_.branches.EndBranch(branch);
    }
    if (branch.partition->WaitUntilCommittedUnderLease(lsn)) return status;
    return branch.partition->MakeUnavailableError(is_autocommit ? errors::kInDoubt
                                                                : errors::kRetryable);
  }

  ShardState& shard_;
  CommitParticipant& participant_;
  WriteThrottle& throttle_;
  const OwnedMessage<Call> call_;
  const CachedProgramPointer program_;
  List<Run> runs_;
  std::string write_conflicts_;
  size_t unfinished_count_;
  Status status_;
  size_t failed_index_ = 0;  // The target that has set `status_`.
};

Status WriteExecutor::CheckTarget(TransactionId id, const Call& call, const Call::Target& target,
                                  const CachedProgram& program) const {
  const PartitionId partition_id = target.partition.id;
  Partition* partition = nullptr;
  const BranchPointer branch =
      call.HasFlag(Call::kAutocommit) ? nullptr : shard_->branches.FindBranch(id, partition_id);
  if (target.has_branch != (branch != nullptr) ||
      (branch != nullptr && branch->state() != Branch::State::kIdle)) {
    return MakeLostBranchError(partition_id);
  }
  if (branch != nullptr) {
    partition = branch->partition.get();
  } else {
    partition = shard_->FindServingPartition(target.partition).get();
    // A transaction that has locks elsewhere may be what the drain is waiting for.
    if (partition == nullptr || (call.HasFlag(Call::kAutocommit) && participant_->IsRefused(id)) ||
        (partition->drain_timestamp != 0 &&
         (!call.HasFlag(Call::kHoldsLocks) || id.start_timestamp > partition->drain_timestamp))) {
      return MakeErrorFromText(errors::kNotServing, "");
    }
  }
  if (call.HasFlag(Call::kPrepares) && shard_->options.safeguards.fences_late_prepares &&
      (participant_->IsRefused(id) || id.start_timestamp <= partition->inherited_ceiling())) {
    return MakeErrorFromText(errors::kNotServing, "");
  }
  if (partition->IsStalled()) return partition->MakeUnavailableError(errors::kRetryable);
  // Transactions that hold locks here can use another eighth of the fibers.
  const size_t max_fiber_count = shard_->options.max_fiber_count * (branch == nullptr ? 4 : 5) / 8;
  if (fibers_.size() >= max_fiber_count ||
      (branch == nullptr && !partition->AdmitWriter(shard_->options.stalled_write_reserve))) {
    shard_->refusals.AddRefusals(shard_->store->IsWriteStalled() ? RefusalCause::kWriteStall
                                                                 : RefusalCause::kWaitingWrites);
    return MakeError(errors::kRetryable, "the leaf of partition {} is overloaded with writes",
                     partition_id);
  }
  // Every call of several targets has kHoldsLocks, also the first one of its transaction.
  if (branch == nullptr && (!call.HasFlag(Call::kHoldsLocks) || call.targets.size() > 1) &&
      shard_->write_backlog.ShouldShed(&program)) {
    shard_->refusals.AddRefusals(RefusalCause::kQueueingDelay);
    return MakeError(errors::kRetryable, "the leaf of partition {} is overloaded with long writes",
                     partition_id);
  }
  return partition->CheckSchemaBarriers(program.tables);
}

void WriteExecutor::HandleCall(Peer& peer, const Call& call, const CachedProgramPointer& program) {
  for (const Call::Target& target : call.targets) {
    Status status = CheckTarget({peer.coordinator_id, call.transaction}, call, target, *program);
    if (status.ok()) continue;
    if (HasErrorCode(status, errors::kNotServing)) {
      return shard_->RefuseRequest(peer, call.request_id, target.partition.id);
    }
    return shard_->SendStatus(peer, call.request_id, std::move(status));
  }
  shard_->clock.ObserveTimestamp(call.clock);
  if (call.targets.size() == 1) {
    fibers_.Start([&] { Write(this, peer, call, program).RunTarget(0); });
    return;
  }
  const auto write = std::make_shared<Write>(this, peer, call, program);
  for (size_t i = 0; i < call.targets.size(); ++i) {
    fibers_.Start([write, i] { write->RunTarget(i); });
  }
}

}  // namespace twinleaf::transaction
