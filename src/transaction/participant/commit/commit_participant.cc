#include "transaction/participant/commit/commit_participant.h"

#include <algorithm>
#include <string>
#include <utility>

#include "base/check.h"
#include "base/errors.h"

namespace twinleaf::transaction {
namespace {

using Action = Resolve::Action;
using State = Branch::State;
using Urgency = Partition::Urgency;
using namespace std::chrono_literals;

// How long a prepared branch waits for its coordinator's decision.
constexpr int kDecisionTickCount = CountTicks(1000ms);
// How long it waits while the coordinator answers pings. In a burst of commits, a resolution of
// each slow one would multiply the load.
constexpr int kMaxDecisionTickCount = CountTicks(10s);
// Longer than the silence after which a coordinator is pinged.
constexpr int kSilenceTickCount = CountTicks(600ms);
// How long it waits if the coordinator may be gone, and between two attempts at a resolution.
constexpr int kRetryTickCount = CountTicks(100ms);
constexpr Duration kResolutionTimeout = 10s;
// The requests to prepare that run at once, and their branches. This bounds the work that one sync
// brings to a turn of the loop, on both copies: a long turn looks like a failure of the leaf.
constexpr size_t kMaxRunningPrepareCount = 256;
constexpr size_t kMaxPreparingBranchCount = 512;

void ScheduleNextAttempt(Branch& branch) { branch.ticks_until_resolution = kRetryTickCount; }

// Does nothing while an attempt is in progress.
void LimitResolutionDelay(Branch& branch, int max_tick_count) {
  if (branch.ticks_until_resolution > max_tick_count)
    branch.ticks_until_resolution = max_tick_count;
}

// Appends a record that commits only if no successor has started. The lease does not show that to
// a leaf: a successor skips the wait once the aggregators know it, and may hold the branch.
// The record also raises the ceiling above `id`, so later primaries refuse a call with kPrepares
// that is still on its way, for an epoch that the asking leaf does not know.
Lsn AppendLeadershipBarrier(Partition& partition, TransactionId id) {
  return partition.Append({}, {}, id.start_timestamp, Urgency::kImmediate);
}

// Settles the vote of a prepared branch if `action` asks for that. Returns whether the answer to
// `action` may be kPrepared.
bool FinalizeVote(Branch& branch, Action action) {
  TL_CHECK(!branch.is_decided() && branch.partition->metadata().contains(
                                       MetadataKey(MetadataKind::kPrepared, branch.id).view()),
           "a vote in partition {} has no prepare record", branch.partition->id());
  if (action != Action::kCountVote && action != Action::kWithdrawVote) {
    return branch.vote != Vote::kWithdrawn;
  }
  if (branch.vote == Vote::kRevocable) {
    branch.vote = action == Action::kCountVote ? Vote::kCounted : Vote::kWithdrawn;
    std::string metadata;
    PutMetadata(MetadataKey(MetadataKind::kVote, branch.id), branch.vote, &metadata);
    branch.vote_lsn = branch.partition->Append({}, metadata, 0, Urgency::kImmediate);
  }
  return branch.vote == Vote::kCounted && branch.partition->IsCommittedUnderLease(branch.vote_lsn);
}

bool HasWithdrawnVote(const Branch& branch) {
  return branch.vote == Vote::kWithdrawn &&
         branch.partition->IsCommittedUnderLease(branch.vote_lsn);
}

void PutRangeLocks(const Branch& branch, std::string* metadata) {
  List<RangeLockValue> ranges;
  for (const auto& [keys, mode] : branch.held_ranges) {
    ranges.push_back({keys.begin, keys.end, mode == access::LockMode::kExclusive});
  }
  PutMetadata(MetadataKey(MetadataKind::kRangeLocks, branch.id), ranges, metadata);
}

void RestoreRangeLocks(Branch& branch) {
  const auto ranges = FindMetadata<List<RangeLockValue>>(
      branch.partition->metadata(), MetadataKey(MetadataKind::kRangeLocks, branch.id));
  if (!ranges) return;
  for (const RangeLockValue& range : *ranges) {
    branch.partition->locks().GrantRange(
        branch, {std::string(range.begin), std::string(range.end)},
        range.is_exclusive ? access::LockMode::kExclusive : access::LockMode::kShared);
  }
}

}  // namespace

void CommitParticipant::SendToLeaf(rpc::Endpoint receiver, const auto& message) {
  shard_->transport->Send(receiver, rpc::Service::kResolution,
                          [&](ByteWriter& writer) { EncodeMessage(message, writer); });
}

void CommitParticipant::ReportToLeaf(rpc::Endpoint receiver, ResolveReply reply) {
  reply.partition.output = {};
  shard_->log->RunWhenWitnessed(reply.partition.id,
                                [this, receiver, reply] { SendToLeaf(receiver, reply); });
}

CommitParticipant::CommitParticipant(ShardState* shard)
    : shard_(shard),
      resolver_(
          shard->environment, shard->control,
          [this](rpc::Endpoint receiver, const Resolve& message) { SendToLeaf(receiver, message); },
          [shard](rpc::Endpoint receiver) { shard->transport->CloseLink(receiver); }),
      sweeper_(shard, &resolver_),
      fibers_(shard->environment.loop),
      prepare_fibers_(shard->environment.loop,
                      std::min(shard->options.max_fiber_count / 2, kMaxRunningPrepareCount)) {}

std::shared_ptr<WriteSet> CommitParticipant::CreateWriteSet(const Branch& branch,
                                                            WriteSet::State state,
                                                            Timestamp timestamp) const {
  auto write_set =
      branch.staged_set != nullptr
          ? branch.staged_set
          : EncodeWriteSet(branch.id, branch.writes.get(), branch.escrow.EncodeIncrements(),
                           branch.partition->change_logs(), shard_->field_codec);
  write_set->Initialize(state, timestamp);
  return write_set;
}

Lsn CommitParticipant::AppendCommit(const Branch& branch,
                                    const std::shared_ptr<WriteSet>& write_set,
                                    std::string metadata, Urgency urgency) {
  branch.escrow.CommitIncrements(shard_->field_codec, &metadata);
  return branch.partition->Append(branch.is_staged ? "" : write_set->batch(), metadata,
                                  write_set->timestamp(), urgency, write_set);
}

// No commit has changed such a key in this term, so the row store has its value. The read can block
// the loop, but happens only for the few rows that were prepared at a failover.
bool CommitParticipant::LoadIncrementedValues(const Branch& branch) {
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

Status CommitParticipant::StageBranch(const BranchPointer& branch) {
  if (branch->writes == nullptr || branch->writes->empty() || staged_.StageWrites(*branch))
    return OkStatus();
  AbortBranch(branch);
  return MakeLostBranchError(branch->partition->id());
}

Lsn CommitParticipant::CommitOnePhase(Branch& branch, std::string_view output) {
  TL_CHECK(!branch.is_decided() && !branch.is_prepared() && branch.commit_dependency == nullptr);
  Partition& partition = *branch.partition;
  const Timestamp timestamp = shard_->clock.CreateTimestamp();

  std::string metadata;
  PutMetadata(MetadataKey(MetadataKind::kOutcome, branch.id),
              OutcomeValue{timestamp, partition.id(), {}, output}, &metadata);
  if (branch.is_staged) [[unlikely]] {
    return CommitStagedOnePhase(branch, timestamp, std::move(metadata));
  }
  const auto write_set = CreateWriteSet(branch, WriteSet::State::kPending, timestamp);
  write_set->lsn = AppendCommit(branch, write_set, std::move(metadata), Urgency::kImmediate);
  for (const auto& increment : branch.escrow.increments()) {
    increment.counter->value_lsn = write_set->lsn;
  }
  partition.AddWriteSet(write_set);
  shard_->branches.EndBranch(branch);
  return write_set->lsn;
}

Lsn CommitParticipant::CommitStagedOnePhase(Branch& branch, Timestamp timestamp,
                                            std::string metadata) {
  Partition& partition = *branch.partition;
  PutMetadata(MetadataKey(MetadataKind::kStaged, branch.id),
              StagedValue{branch.staged_part_count, /*is_committed=*/true}, &metadata);
  const Lsn lsn =
      PrepareBranch(branch, {.anchor = partition.id(), .participants = {partition.id()}}, timestamp,
                    WriteSet::State::kPending, std::move(metadata));
  branch.write_set->lsn = lsn;
  branch.SetState(State::kEndPending);
  fibers_.Start([this, owner = branch.shared_from_this()] {
    io::FiberEvent event;
    owner->write_set->AddWaiter([&event] { event.Notify(); });
    event.Wait();
    if (!owner->has_ended()) ApplyAndEnd(*owner);
  });
  return lsn;
}

bool CommitParticipant::IsRefused(TransactionId id) const {
  if (refusal_timestamps_.empty()) return false;
  const auto entry = refusal_timestamps_.find(id.coordinator_id);
  return entry != refusal_timestamps_.end() && id.start_timestamp <= entry->second;
}

bool CommitParticipant::RecoverBranches(const std::shared_ptr<Partition>& partition) {
  bool is_readable = true;
  BranchTable::BranchList committed_branches;
  const auto recover = [&](TransactionId id, const PreparedValue& value) {
    const StagedValue staged =
        FindMetadata<StagedValue>(partition->metadata(), MetadataKey(MetadataKind::kStaged, id))
            .value_or(StagedValue());
    auto write_set = staged.part_count == 0
                         ? std::make_shared<WriteSet>(id, std::string(value.batch))
                         : staged_.RecoverWrites(*partition, id, staged.part_count);
    is_readable &= write_set != nullptr;
    if (!is_readable) return;
    write_set->Initialize(WriteSet::State::kPrepared, value.timestamp);
    const BranchPointer branch = shard_->branches.FindOrCreateBranch(id, partition);
    if (staged.is_committed) committed_branches.push_back(branch);
    branch->is_staged = staged.part_count != 0;
    branch->staged_part_count = staged.part_count;
    branch->write_set = std::move(write_set);
    branch->write_set->increments =
        FindMetadata<std::string_view>(partition->metadata(),
                                       MetadataKey(MetadataKind::kIncrements, id))
            .value_or("");
    branch->write_set->field_codec = shard_->field_codec;
    branch->SetState(State::kPreparePending);
    branch->SetState(State::kPrepared);
    partition->escrow().RestoreIncrements(branch->escrow, branch->write_set->increments);
    branch->anchor = value.anchor;
    branch->participants = value.participants;
    branch->vote = FindMetadata<Vote>(partition->metadata(), MetadataKey(MetadataKind::kVote, id))
                       .value_or(Vote::kRevocable);
    branch->ticks_until_resolution = 1;
    shard_->branches.AddMemory(*branch, branch->write_set->batch().size());
    partition->AddWriteSet(branch->write_set);
    const auto lock = [&](std::string_view key, access::LockMode mode) {
      partition->locks().Acquire(*branch, key, mode, access::LockWait::kNoWait);
    };
    storage::VisitMutations(branch->write_set->increments, [&](const storage::Mutation& mutation) {
      lock(mutation.key, access::LockMode::kIncrement);
    });
    RestoreRangeLocks(*branch);
    for (const std::string_view key : value.shared_locks) lock(key, access::LockMode::kShared);
    for (const std::string_view key : value.exclusive_locks) {
      lock(key, access::LockMode::kExclusive);
    }
    storage::VisitMutations(branch->write_set->batch(), [&](const storage::Mutation& mutation) {
      lock(mutation.key, access::LockMode::kExclusive);
    });
  };
  VisitMetadata<TransactionId, PreparedValue>(partition->metadata(), MetadataKind::kPrepared,
                                              recover);
  if (!is_readable) return false;
  VisitMetadata<TransactionId, StagedValue>(
      partition->metadata(), MetadataKind::kStaged,
      [&](TransactionId id, const StagedValue& staged) {
        if (partition->is_writable() &&
            shard_->branches.FindBranch(id, partition->id()) == nullptr) {
          partition->Append({}, StagedCommitter::EncodeRemoval(id, staged.part_count), 0,
                            Urgency::kLazy);
        }
      });
  for (const BranchPointer& branch : committed_branches) {
    CommitPrepared(branch, branch->write_set->timestamp());
    // If it stayed prepared, its coordinator could withdraw the vote of a committed transaction.
    if (!branch->is_decided()) return false;
  }
  return true;
}

void CommitParticipant::HandlePrepare(Peer& peer, const Prepare& request) {
  const TransactionId transaction{peer.coordinator_id, request.transaction};
  const auto has_undecided_writer = [&](PartitionId id) {
    const BranchPointer branch = shard_->branches.FindBranch(transaction, id);
    return branch != nullptr && branch->commit_dependency != nullptr &&
           !branch->commit_dependency->IsFinal();
  };
  // A confirmation of locks waits for no sync, and staging paces itself. A previous writer can
  // depend on a failed pair, which must delay no other commits.
  const bool is_paced = !request.is_read_only && !request.only_stages &&
                        std::ranges::none_of(request.partitions, has_undecided_writer);
  io::FiberGroup& fibers = is_paced ? prepare_fibers_ : fibers_;
  if (fibers.CanStartAtOnce()) [[likely]] {
    // `peer` and `request` are valid until the first wait.
    return fibers.Start([&] {
      ExecutePrepare(Operation(shard_, peer, request.request_id), transaction, Prepare(request),
                     is_paced);
    });
  }
  // The branches stay open meanwhile, as if the network had delayed the request.
  fibers.StartOrQueue([this, transaction, request, is_paced,
                       operation = std::make_unique<Operation>(shard_, peer, request.request_id)] {
    ExecutePrepare(*operation, transaction, request, is_paced);
  });
}

void CommitParticipant::ExecutePrepare(const Operation& operation, TransactionId transaction,
                                       const Prepare& request, bool is_paced) {
  if (request.is_read_only) return ConfirmLocks(operation, transaction, request);
  if (!is_paced)
    return PrepareBranches(operation, transaction, request, /*allows_early_release=*/true);
  // No single request, which may be a long one, keeps out all others.
  const size_t branch_count = std::min(request.partitions.size(), kMaxPreparingBranchCount / 8);
  if (preparing_branch_count_ < kMaxPreparingBranchCount) [[likely]] {
    preparing_branch_count_ += branch_count;
  } else {
    io::FiberEvent event;
    waiting_prepares_.emplace_back(&event, branch_count);
    event.Wait();
  }
  PrepareBranches(operation, transaction, request, /*allows_early_release=*/true);
  preparing_branch_count_ -= branch_count;
  for (; !waiting_prepares_.empty() && preparing_branch_count_ < kMaxPreparingBranchCount;
       waiting_prepares_.pop_front()) {
    const auto [event, count] = waiting_prepares_.front();
    preparing_branch_count_ += count;
    event->Notify();
  }
}

void CommitParticipant::ConfirmLocks(const Operation& operation, TransactionId transaction,
                                     const Prepare& request) {
  Reply reply;
  for (const PartitionId id : request.partitions) {
    const BranchPointer branch = shard_->branches.FindBranch(transaction, id);
    if (branch == nullptr || branch->is_decided()) {
      return operation.SendStatus(MakeLostBranchError(id));
    }
    if (!branch->partition->WaitUntilCommittedUnderLease(0)) {
      return operation.SendStatus(branch->partition->MakeUnavailableError(errors::kRetryable));
    }
    reply.partitions.push_back(branch->partition->DescribePosition());
    // The locks must be free when the client gets its answer.
    if (!branch->is_prepared() && !request.keeps_branches) AbortBranch(branch);
  }
  operation.SendReply(reply);
}

void CommitParticipant::PrepareBranches(const Operation& operation, TransactionId transaction,
                                        const Prepare& request, bool allows_early_release) {
  BranchTable::BranchList branches;
  Status status;
  for (const PartitionId id : request.partitions) {
    BranchPointer branch = shard_->branches.FindBranch(transaction, id);
    if (branch == nullptr || branch->state() != State::kIdle) {
      status = MakeLostBranchError(id);
    } else if (branch->partition->IsStalled()) {
      status = branch->partition->MakeUnavailableError(errors::kRetryable);
    } else {
      branch->SetState(State::kPreparePending);
      branches.push_back(std::move(branch));
    }
  }
  for (const BranchPointer& branch : branches) {
    if (!status.ok() || branch->commit_dependency == nullptr) continue;
    status = branch->WaitForCommitDependency(shard_->environment.loop, kOutcomeTimeout)
                 ? shard_->ResolveCommitDependency(*branch)
                 : MakeUndecidedRowError();
  }
  const size_t total_size = SumBranchSizes(branches);
  for (const BranchPointer& branch : branches) {
    if (status.ok() && total_size > shard_->options.max_unstaged_size &&
        branch->size > shard_->options.max_small_branch_size && !branch->is_decided()) {
      status = StageBranch(branch);
    }
  }
  shard_->clock.ObserveTimestamp(request.clock);
  Reply reply;
  absl::InlinedVector<Lsn, 2> lsns;
  size_t slice_size = 0;
  for (const BranchPointer& branch : branches) {
    if (slice_size >= shard_->options.max_time_slice_size) {
      slice_size = 0;
      io::YieldFiber();
    }
    slice_size += branch->size;
    status.Update(operation.CheckFencingToken());
    if (branch->is_decided()) {
      status.Update(MakeLostBranchError(branch->partition->id()));
    } else if (!status.ok()) {
      branch->is_staged ? AbortBranch(branch) : branch->SetState(State::kIdle);
    } else if (request.only_stages) {
      branch->SetState(State::kIdle);
    }
    if (!status.ok() || request.only_stages) continue;
    branch->escrow.ReportCalls(request.last_dependent_call_number);
    if (request.participants.size() == 1) {
      lsns.push_back(CommitOnePhase(*branch, {}));
    } else {
      reply.timestamp = shard_->clock.CreateTimestamp();
      lsns.push_back(PrepareBranch(*branch, request, reply.timestamp));
    }
  }
  if (!status.ok() || request.only_stages) return operation.SendStatus(status);
  for (const BranchPointer& branch : branches) {
    if (!branch->is_prepared()) continue;
    // A large branch keeps its locks after its outcome is known.
    if (allows_early_release && branch->size <= shard_->options.max_small_branch_size) {
      branch->partition->locks().OfferEarlyLockRelease(*branch);
    }
  }
  for (size_t i = 0; i < branches.size(); ++i) {
    Partition& partition = *branches[i]->partition;
    if (!partition.WaitUntilCommittedUnderLease(lsns[i])) {
      return operation.SendStatus(partition.MakeUnavailableError(errors::kInDoubt));
    }
    reply.partitions.push_back(partition.DescribePosition());
  }
  operation.SendReply(reply);
}

Lsn CommitParticipant::PrepareBranch(Branch& branch, const Prepare& request, Timestamp timestamp,
                                     WriteSet::State state, std::string metadata) {
  Partition& partition = *branch.partition;
  branch.write_set = CreateWriteSet(branch, state, timestamp);
  branch.write_set->participants.assign(request.participants.begin(), request.participants.end());
  TL_CHECK(branch.commit_dependency == nullptr);
  branch.SetState(State::kPrepared);
  branch.anchor = request.anchor;
  if (request.anchor == partition.id()) branch.participants = request.participants;
  branch.ticks_until_resolution = kMaxDecisionTickCount;
  PreparedValue value{timestamp, branch.anchor, branch.participants};
  if (!branch.is_staged) value.batch = branch.write_set->batch();
  for (const Lock* lock : branch.held_locks) {
    if (lock->mode == access::LockMode::kIncrement) continue;
    if (branch.HasWritten(lock->key)) continue;
    (lock->mode == access::LockMode::kShared ? value.shared_locks : value.exclusive_locks)
        .push_back(lock->key);
  }
  branch.writes = nullptr;
  branch.undo_log = {};
  PutMetadata(MetadataKey(MetadataKind::kPrepared, branch.id), value, &metadata);
  if (branch.escrow.has_increments()) {
    PutMetadata(MetadataKey(MetadataKind::kIncrements, branch.id),
                std::string_view(branch.write_set->increments), &metadata);
  }
  if (!branch.held_ranges.empty()) PutRangeLocks(branch, &metadata);
  partition.AddWriteSet(branch.write_set);
  return partition.Append({}, metadata, timestamp, Urgency::kImmediate, branch.write_set);
}

// The prepare records have made the commit durable, so the rows are visible and the locks are free
// before its record is. Later records of the partition follow that one in the log.
void CommitParticipant::CommitPrepared(const BranchPointer& branch, Timestamp timestamp) {
  if (branch->is_decided() || !branch->is_prepared() || !LoadIncrementedValues(*branch)) return;
  TL_CHECK(!branch->write_set->IsFinal(), "an undecided branch has an outcome");
  shard_->clock.ObserveTimestamp(timestamp);
  branch->partition->CommitWriteSet(*branch->write_set, timestamp);
  ScheduleEnd(branch);
}

void CommitParticipant::AbortBranch(const BranchPointer& branch) {
  if (branch->is_decided()) return;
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
void CommitParticipant::AbortBranchAsPrimary(const BranchPointer& branch) {
  if (!branch->is_prepared()) return AbortBranch(branch);
  // A branch that stays prepared is resolved again.
  if (branch->state() != State::kPrepared || !io::CanStartFibers(1)) return;
  branch->SetState(State::kAbortPending);
  fibers_.Start([this, branch] {
    Partition& partition = *branch->partition;
    if (partition.is_writable() &&
        partition.WaitUntilCommittedUnderLease(AppendLeadershipBarrier(partition, branch->id))) {
      AbortBranch(branch);
    }
    if (!branch->is_decided()) branch->SetState(State::kPrepared);
  });
}

void CommitParticipant::ScheduleEnd(const BranchPointer& branch) {
  branch->SetState(State::kEndPending);
  if (branch->is_staged && branch->is_prepared() &&
      branch->write_set->state() == WriteSet::State::kCommitted) {
    return fibers_.Start([this, branch] { ApplyAndEnd(*branch); });
  }
  if (branch->size <= shard_->options.max_small_branch_size) return LogOutcomeAndEnd(*branch);
  QueueEnd(branch);
}

void CommitParticipant::QueueEnd(const BranchPointer& branch) {
  ending_branches_.push_back(branch);
  if (ending_branches_.size() == 1) fibers_.Start([this] { EndQueuedBranches(); });
}

// Records that commit together are applied in one turn, so it waits for each turn's records.
void CommitParticipant::EndQueuedBranches() {
  io::YieldFiber();
  for (size_t slice_size = 0; !ending_branches_.empty(); ending_branches_.pop_front()) {
    Branch& branch = *ending_branches_.front();
    LogOutcomeAndEnd(branch);
    slice_size += branch.size;
    if (slice_size < shard_->options.max_time_slice_size) continue;
    slice_size = 0;
    branch.partition->WaitUntilCommittedUnderLease(branch.partition->last_lsn());
    io::YieldFiber();
  }
}

void CommitParticipant::ApplyAndEnd(Branch& branch) {
  if (staged_.ApplyWrites(branch)) LogOutcomeAndEnd(branch);
}

void CommitParticipant::LogOutcomeAndEnd(Branch& branch) {
  Partition& partition = *branch.partition;
  // After a drain, the next primary resolves the transaction again.
  if (branch.has_ended() || (branch.is_prepared() && !partition.is_writable())) return;
  if (const std::shared_ptr<WriteSet>& write_set = branch.write_set) {
    std::string metadata;
    if (branch.is_staged)
      metadata = StagedCommitter::EncodeRemoval(branch.id, branch.staged_part_count);
    TL_CHECK(write_set->IsFinal(), "partition {}", partition.id());
    DeleteMetadata(MetadataKey(MetadataKind::kPrepared, branch.id), &metadata);
    if (branch.vote != Vote::kRevocable) {
      DeleteMetadata(MetadataKey(MetadataKind::kVote, branch.id), &metadata);
    }
    if (branch.escrow.has_increments()) {
      DeleteMetadata(MetadataKey(MetadataKind::kIncrements, branch.id), &metadata);
    }
    if (!branch.held_ranges.empty()) {
      DeleteMetadata(MetadataKey(MetadataKind::kRangeLocks, branch.id), &metadata);
    }
    if (write_set->state() == WriteSet::State::kCommitted) {
      // A staged branch that commits alone has logged its outcome, with its output.
      const MetadataKey key(MetadataKind::kOutcome, branch.id);
      if (!branch.is_staged || !partition.metadata().contains(key.view())) {
        PutMetadata(key, OutcomeValue{write_set->timestamp(), branch.anchor, branch.participants},
                    &metadata);
      }
      AppendCommit(branch, write_set, std::move(metadata), Urgency::kLazy);
    } else {
      partition.RemoveWriteSet(*write_set);
      partition.Append({}, metadata, 0, Urgency::kLazy);
    }
  } else if (branch.is_staged && partition.is_writable()) {
    partition.Append({}, StagedCommitter::EncodeRemoval(branch.id, branch.staged_part_count), 0,
                     Urgency::kLazy);
  }
  shard_->branches.EndBranch(branch);
}

void CommitParticipant::HandleRollback(const Peer& peer, const Rollback& request) {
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

bool CommitParticipant::AdmitRollback(size_t size) {
  constexpr size_t kMaxUncountedSize = 2048;
  if (size <= kMaxUncountedSize) return true;
  if (rollback_slice_size_ >= shard_->options.max_time_slice_size) return false;
  if (rollback_slice_size_ == 0) {
    shard_->environment.loop->DeferFlush([this] { rollback_slice_size_ = 0; });
  }
  rollback_slice_size_ += size;
  return true;
}

void CommitParticipant::HandleOutcomeRelease(const Peer& peer, const OutcomeRelease& request) {
  if (const auto& partition = shard_->FindPartition(request.partition)) {
    partition->DeleteLater(
        MetadataKey(MetadataKind::kOutcome, {peer.coordinator_id, request.transaction}));
  }
}

void CommitParticipant::HandleResolve(rpc::Endpoint sender, Peer* peer, const Resolve& request) {
  for (const PartitionEpoch target : request.partitions) {
    ResolveReply reply{.operation_id = request.operation_id, .partition = {target.id}};
    const auto& partition = shard_->FindPartition(target.id);
    // A primary that is behind the sender's map cannot speak for the terms in between.
    if (partition != nullptr && partition->is_writable() && target.epoch <= partition->epoch()) {
      if (request.action == Action::kCommit || request.action == Action::kAbort) {
        const bool is_commit = request.action == Action::kCommit;
        BranchPointer branch = shard_->branches.FindBranch(request.transaction, target.id);
        if (branch != nullptr) {
          if (is_commit) {
            CommitPrepared(branch, request.timestamp);
          } else {
            peer == nullptr ? AbortBranchAsPrimary(branch) : AbortBranch(branch);
          }
          // The sender asks again.
          if (!branch->has_ended()) continue;
        } else if (peer == nullptr) {
          AppendLeadershipBarrier(*partition, request.transaction);
        }
        reply.state = is_commit ? TransactionState::kCommitted : TransactionState::kAborted;
        acknowledgements_.push_back({sender, peer == nullptr ? 0 : peer->id, partition,
                                     partition->last_lsn(), reply,
                                     request.transaction.start_timestamp});
        continue;
      }
      if (partition->IsCommittedUnderLease(0)) reply = AnswerQuery(*partition, request);
      if (peer == nullptr && IsAbsent(reply.state)) {
        acknowledgements_.push_back({sender, 0, partition,
                                     AppendLeadershipBarrier(*partition, request.transaction),
                                     reply});
        continue;
      }
      if (peer == nullptr && reply.state != TransactionState::kUnavailable) {
        ReportToLeaf(sender, reply);
        continue;
      }
    }
    peer != nullptr ? peer->channel.Send(reply) : SendToLeaf(sender, reply);
  }
}

// "Aborted" needs no record. A prepare needs the open branch, which ends here and does not survive
// a change of primary. A call that commits or prepares by itself is fenced by IsRefused() here, and
// by its epoch or the ceiling later.
ResolveReply CommitParticipant::AnswerQuery(Partition& partition, const Resolve& request) {
  const TransactionId id = request.transaction;
  ResolveReply reply{request.operation_id, TransactionState::kUnavailable, 0,
                     partition.DescribePosition()};
  if (const BranchPointer branch = shard_->branches.FindBranch(id, partition.id())) {
    if (branch->state() == State::kPreparePending) return reply;
    if (!branch->is_prepared()) {
      AbortBranch(branch);
    } else if (branch->write_set->state() == WriteSet::State::kPrepared &&
               !FinalizeVote(*branch, request.action)) {
      return reply;
    } else if (request.action == Action::kQueryAnchor && branch->anchor == partition.id()) {
      LimitResolutionDelay(*branch, 0);
    }
  }
  for (const auto& write_set : partition.write_sets()) {
    if (write_set->transaction != id) continue;
    if (write_set->state() == WriteSet::State::kCommitted) {
      partition.ExpediteRecord(partition.last_lsn());
    }
    // In any other state a record of the transaction is in flight, and the sender asks again.
    if (write_set->state() == WriteSet::State::kPrepared) {
      reply.state = TransactionState::kPrepared;
      reply.timestamp = write_set->timestamp();
    }
    return reply;
  }
  const auto outcome =
      FindMetadata<OutcomeValue>(partition.metadata(), MetadataKey(MetadataKind::kOutcome, id));
  if (outcome && shard_->options.safeguards.looks_up_outcomes) {
    reply.state = TransactionState::kCommitted;
    reply.timestamp = outcome->timestamp;
    reply.partition.output = outcome->output;
    return reply;
  }
  Timestamp& refusal_timestamp = refusal_timestamps_[id.coordinator_id];
  refusal_timestamp = std::max(refusal_timestamp, id.start_timestamp);
  const auto expiry =
      FindMetadata<Timestamp>(partition.metadata(), MetadataKey(MetadataKind::kExpiry));
  reply.state = expiry && request.timestamp <= *expiry ? TransactionState::kExpired
                                                       : TransactionState::kAborted;
  return reply;
}

void CommitParticipant::SendAcknowledgements() {
  std::erase_if(acknowledgements_, [&](const Acknowledgement& entry) {
    if (!entry.partition->IsCommittedUnderLease(entry.lsn)) {
      return entry.partition->is_stopped() || !entry.partition->IsCommittedUnderLease(0);
    }
    // The replica can have been dropped while the decision's record waited for it.
    ResolveReply reply = entry.reply;
    reply.is_outcome_needed =
        reply.state == TransactionState::kCommitted &&
        entry.start_timestamp <= entry.partition->epoch_timestamp() &&
        HasStaleCopy(shard_->control->GetMap()->GetPartition(entry.partition->id()));
    if (entry.peer_id == 0) {
      ReportToLeaf(entry.receiver, reply);
    } else if (Peer* peer = shard_->FindPeer(entry.peer_id)) {
      // The other participants will delete their outcomes, so the coordinator must be able to veto
      // an old disk that has only the prepare record.
      reply.partition = entry.partition->DescribePosition();
      peer->channel.DeferMessage(reply);
    }
    return true;
  });
}

void CommitParticipant::HandlePeerLost(const Peer& peer) {
  for (const BranchPointer& branch : shard_->branches.ListCoordinator(peer.coordinator_id)) {
    if (branch->is_prepared()) {
      LimitResolutionDelay(*branch, kRetryTickCount);
    } else {
      AbortBranch(branch);
    }
  }
}

bool CommitParticipant::Tick() {
  SendAcknowledgements();
  const BranchTable::BranchList branches = shard_->branches.ListPrepared();
  for (const BranchPointer& branch : branches) {
    // It may be waiting for a failover, and then abort.
    branch->offers_early_release = false;
    if (HasWithdrawnVote(*branch)) AbortBranch(branch);
    std::optional<int>& tick_count = branch->ticks_until_resolution;
    if (!tick_count || branch->is_decided()) continue;
    if (*tick_count > kRetryTickCount &&
        *tick_count <= kMaxDecisionTickCount - kDecisionTickCount) {
      const Peer* peer = shard_->FindPeer(branch->peer_id);
      if (peer == nullptr || peer->silent_tick_count >= kSilenceTickCount) tick_count = 0;
    }
    if (--*tick_count > 0) continue;
    tick_count.reset();
    branch->anchor == branch->partition->id() ? ResolveAsAnchor(branch, Action::kQuery)
                                              : AskAnchor(branch);
  }
  return !branches.empty() || !acknowledgements_.empty();
}

// An outcome is deleted only after every participant has logged it. So if a participant has none
// for that reason, the abort that follows finds no branch anywhere.
// A counted vote cannot be withdrawn, so none is counted while a participant does not answer.
void CommitParticipant::ResolveAsAnchor(const BranchPointer& branch, Action action) {
  const auto decide = [this, branch, action](const Resolution& resolution,
                                             std::span<const PartitionId> participants) {
    if (resolution.state == TransactionState::kUnavailable) return ScheduleNextAttempt(*branch);
    if (resolution.state == TransactionState::kPrepared && action == Action::kQuery) {
      return ResolveAsAnchor(branch, Action::kCountVote);
    }
    const bool is_committed = resolution.state == TransactionState::kPrepared ||
                              resolution.state == TransactionState::kCommitted;
    resolver_.Start(is_committed ? Action::kCommit : Action::kAbort, branch->id,
                    resolution.timestamp, participants, kResolutionTimeout,
                    [branch](const Resolution&, auto) { ScheduleNextAttempt(*branch); });
  };
  resolver_.Start(action, branch->id, 0, branch->participants, kResolutionTimeout, decide);
}

void CommitParticipant::AskAnchor(const BranchPointer& branch) {
  resolver_.Start(Action::kQueryAnchor, branch->id, 0, {&branch->anchor, 1}, kResolutionTimeout,
                  [this, branch](const Resolution& resolution, auto) {
                    if (resolution.state == TransactionState::kCommitted) {
                      CommitPrepared(branch, resolution.timestamp);
                    } else if (IsAbsent(resolution.state)) {
                      AbortBranchAsPrimary(branch);
                    }
                    ScheduleNextAttempt(*branch);
                  });
}

}  // namespace twinleaf::transaction
