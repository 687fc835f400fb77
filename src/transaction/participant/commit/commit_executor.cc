#include "transaction/participant/commit/commit_executor.h"

#include <algorithm>
#include <functional>
#include <memory>
#include <set>

#include "base/errors.h"
#include "io/phase_timer.h"
#include "transaction/participant/commit/branch_records.h"
#include "transaction/participant/commit/commit_space.h"
#include "transaction/participant/commit/in_doubt_monitor.h"

namespace twinleaf::transaction {
namespace {

using State = Branch::State;

// The paced requests that run at once, and their branches. This bounds the work that one sync
// brings to a time slice of the loop, on both copies: a long one looks like a failure of the leaf.
constexpr size_t kMaxPacedRequestCount = 256;
constexpr size_t kMaxPacedBranchCount = 512;
constexpr Duration kWitnessTimeout = std::chrono::seconds(1);

// Suspends the fiber until the witnesses know the committed positions of the partitions of
// `branches`. Returns a partition for which they may not, or null.
const Partition* WaitUntilWitnessed(ShardState& shard, std::span<const BranchPointer> branches) {
  struct Progress {
    std::set<size_t> pending_indexes;
    io::FiberEvent event;
  };
  const auto progress = std::make_shared<Progress>();
  for (size_t i = 0; i < branches.size(); ++i) progress->pending_indexes.insert(i);
  for (size_t i = 0; i < branches.size(); ++i) {
    Partition& partition = *branches[i]->partition;
    if (!partition.pipeline().WaitForLease()) return &partition;
    shard.log->RunWhenWitnessed(partition.id(), [i, weak_progress = std::weak_ptr(progress)] {
      const std::shared_ptr<Progress> awaited = weak_progress.lock();
      if (awaited == nullptr) return;
      awaited->pending_indexes.erase(i);
      if (awaited->pending_indexes.empty()) awaited->event.Notify();
    });
  }
  io::Timer timer(shard.environment.loop);
  timer.Start(kWitnessTimeout, [&progress] { progress->event.Notify(); });
  const io::PhaseScope phase(Phase::kReplication);
  if (!progress->pending_indexes.empty()) progress->event.Wait();
  const std::set<size_t>& indexes = progress->pending_indexes;
  return indexes.empty() ? nullptr : branches[*indexes.begin()]->partition.get();
}

// Answers once each of `branches` has committed its record in `lsns`.
void SendVotes(ShardState& shard, const Operation& operation,
               std::span<const BranchPointer> branches, std::span<const Lsn> lsns,
               bool needs_witnesses) {
  Reply reply;
  for (size_t i = 0; i < branches.size(); ++i) {
    Partition& partition = *branches[i]->partition;
    if (!partition.pipeline().WaitUntilCommittedUnderLease(lsns[i])) {
      return operation.SendStatus(partition.MakeUnavailableError(errors::kInDoubt));
    }
    reply.timestamp = std::max(reply.timestamp, branches[i]->prepare_timestamp);
    reply.partitions.push_back(partition.DescribePosition());
  }
  if (const Partition* partition =
          needs_witnesses ? WaitUntilWitnessed(shard, branches) : nullptr) {
    return operation.SendStatus(partition->MakeUnavailableError(errors::kInDoubt));
  }
  operation.SendReply(reply);
}

}  // namespace

CommitExecutor::CommitExecutor(ShardState* shard, StagedCommitter* staged_committer,
                               BranchFinalizer* finalizer)
    : shard_(shard),
      staged_committer_(staged_committer),
      finalizer_(finalizer),
      fibers_(shard->environment.loop),
      paced_fibers_(shard->environment.loop,
                    std::min(shard->options.max_fiber_count / 2, kMaxPacedRequestCount)) {}

template <typename Request, typename Function>
void CommitExecutor::StartRequest(io::FiberGroup& fibers, Peer& peer, const Request& request,
                                  Function execute) {
  if (fibers.CanStartAtOnce()) [[likely]] {
    // `peer` and `request` are valid until the first wait.
    return fibers.Start([this, &peer, &request, execute] {
      const Operation operation(shard_, peer, request.request_id);
      const io::PhaseTimerScope timer_scope(&operation.timer);
      execute(operation, Request(request));
    });
  }
  // The branches stay open meanwhile, as if the network had delayed the request.
  auto operation = std::make_unique<Operation>(shard_, peer, request.request_id);
  operation->timer.SwitchPhase(Phase::kLeafQueue, operation->timer.GetTime());
  fibers.StartOrQueue([request, execute, operation = std::move(operation)] {
    operation->timer.SwitchPhase(Phase::kLeafExecution, operation->timer.GetTime());
    const io::PhaseTimerScope timer_scope(&operation->timer);
    execute(*operation, request);
  });
}

template <typename Request, typename Function>
void CommitExecutor::StartPacedRequest(Peer& peer, const Request& request, Function execute) {
  const auto has_undecided_dependency = [&](PartitionId id) {
    const BranchPointer branch =
        shard_->branches.FindBranch({peer.coordinator_id, request.transaction}, id);
    return branch != nullptr && branch->commit_dependency != nullptr &&
           !branch->commit_dependency->IsFinal();
  };
  // A commit dependency can wait for a failed pair, which must delay no other commits.
  if (std::ranges::any_of(request.partitions, has_undecided_dependency)) {
    return StartRequest(fibers_, peer, request, execute);
  }
  StartRequest(paced_fibers_, peer, request,
               [this, execute](const Operation& operation, const Request& copy) {
                 // No single request, which may be a long one, keeps out all others.
                 const size_t branch_count =
                     std::min(copy.partitions.size(), kMaxPacedBranchCount / 8);
                 WaitForBranchCapacity(branch_count);
                 execute(operation, copy);
                 ReleaseBranchCapacity(branch_count);
               });
}

void CommitExecutor::WaitForBranchCapacity(size_t branch_count) {
  if (paced_branch_count_ < kMaxPacedBranchCount) [[likely]] {
    paced_branch_count_ += branch_count;
    return;
  }
  io::FiberEvent event;
  const io::PhaseScope phase(Phase::kLeafQueue);
  waiting_requests_.emplace_back(&event, branch_count);
  event.Wait();
}

void CommitExecutor::ReleaseBranchCapacity(size_t branch_count) {
  paced_branch_count_ -= branch_count;
  for (; !waiting_requests_.empty() && paced_branch_count_ < kMaxPacedBranchCount;
       waiting_requests_.pop_front()) {
    const auto [event, count] = waiting_requests_.front();
    paced_branch_count_ += count;
    event->Notify();
  }
}

// It waits for no sync, so it is not paced.
void CommitExecutor::HandleValidateLocks(Peer& peer, const ValidateLocks& request) {
  StartRequest(fibers_, peer, request,
               std::bind_front(&CommitExecutor::ExecuteValidateLocks, this));
}

// Staging paces itself.
void CommitExecutor::HandleStageWrites(Peer& peer, const StageWrites& request) {
  StartRequest(fibers_, peer, request, std::bind_front(&CommitExecutor::ExecuteStageWrites, this));
}

void CommitExecutor::HandleCommitOnePhase(Peer& peer, const CommitOnePhase& request) {
  if (request.partitions.size() != 1) return shard_->transport->CloseLink(peer.channel.endpoint());
  StartPacedRequest(peer, request, std::bind_front(&CommitExecutor::ExecuteCommitOnePhase, this));
}

void CommitExecutor::HandlePrepare(Peer& peer, const Prepare& request) {
  if (!request.participants.IsValid(shard_->control->GetMap()->partition_count())) {
    return shard_->transport->CloseLink(peer.channel.endpoint());
  }
  StartPacedRequest(peer, request, [this](const Operation& operation, const Prepare& copy) {
    PrepareBranches(operation, copy, /*allows_early_release=*/true);
  });
}

void CommitExecutor::ExecuteValidateLocks(const Operation& operation,
                                          const ValidateLocks& request) {
  const TransactionId transaction = operation.GetTransactionId(request.transaction);
  Reply reply;
  for (const PartitionId id : request.partitions) {
    const BranchPointer branch = shard_->branches.FindBranch(transaction, id);
    if (branch == nullptr || branch->is_decided()) {
      return operation.SendStatus(MakeLostBranchError(id));
    }
    if (!branch->partition->pipeline().WaitForLease()) {
      return operation.SendStatus(branch->partition->MakeUnavailableError(errors::kRetryable));
    }
    reply.partitions.push_back(branch->partition->DescribePosition());
    // The locks must be free when the client gets its answer.
    if (!branch->is_prepared() && request.ends_branches) finalizer_->AbortBranch(branch);
  }
  operation.SendReply(reply);
}

void CommitExecutor::ExecuteStageWrites(const Operation& operation, const StageWrites& request) {
  BranchList branches;
  Status status =
      ClaimBranches(operation.GetTransactionId(request.transaction), request.partitions, branches);
  for (const BranchPointer& branch : branches) {
    if (CheckClaimedBranch(operation, branch, status)) branch->SetState(State::kIdle);
  }
  operation.SendStatus(status);
}

void CommitExecutor::ExecuteCommitOnePhase(const Operation& operation,
                                           const CommitOnePhase& request) {
  BranchList branches;
  Status status =
      ClaimBranches(operation.GetTransactionId(request.transaction), request.partitions, branches);
  if (branches.empty() || !CheckClaimedBranch(operation, branches[0], status)) {
    return operation.SendStatus(status);
  }
  shard_->clock.ObserveTimestamp(request.clock);
  branches[0]->escrow.ReportCalls(request.last_dependent_call_number);
  const Lsn lsn = CommitBranch(*branches[0], {});
  SendVotes(*shard_, operation, branches, {&lsn, 1}, /*needs_witnesses=*/false);
}

void CommitExecutor::PrepareBranches(const Operation& operation, const Prepare& request,
                                     bool allows_early_release) {
  BranchList branches;
  Status status =
      ClaimBranches(operation.GetTransactionId(request.transaction), request.partitions, branches);
  shard_->clock.ObserveTimestamp(request.clock);
  absl::InlinedVector<Lsn, 2> lsns;
  size_t slice_size = 0;
  for (const BranchPointer& branch : branches) {
    if (slice_size >= shard_->options.max_time_slice_size) {
      slice_size = 0;
      io::YieldFiber();
    }
    slice_size += branch->size;
    if (!CheckClaimedBranch(operation, branch, status)) continue;
    branch->escrow.ReportCalls(request.last_dependent_call_number);
    lsns.push_back(AppendPrepareRecord(*shard_, *branch, request.participants));
    InDoubtMonitor::AwaitDecision(*branch);
  }
  if (!status.ok()) return operation.SendStatus(status);
  for (const BranchPointer& branch : branches) {
    // A large branch keeps its locks after its outcome is known.
    if (allows_early_release && branch->size <= shard_->options.max_small_branch_size) {
      branch->partition->locks().OfferEarlyLockRelease(*branch);
    }
  }
  const Peer* peer = operation.FindPeer();
  SendVotes(*shard_, operation, branches, lsns, peer != nullptr && shard_->IsJobThread(*peer));
}

Status CommitExecutor::ClaimBranches(TransactionId transaction,
                                     std::span<const PartitionId> partitions,
                                     BranchList& branches) {
  Status status;
  for (const PartitionId id : partitions) {
    BranchPointer branch = shard_->branches.FindBranch(transaction, id);
    if (branch == nullptr || branch->state() != State::kIdle) {
      status = MakeLostBranchError(id);
    } else if (branch->partition->pipeline().IsStalled()) {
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
  if (status.ok()) status = AdmitCommit(*shard_, branches);
  const size_t total_size = SumBranchSizes(branches);
  for (const BranchPointer& branch : branches) {
    if (status.ok() && total_size > shard_->options.max_unstaged_size &&
        branch->size > shard_->options.max_small_branch_size && !branch->is_decided()) {
      status = StageBranch(branch);
    }
  }
  return status;
}

bool CommitExecutor::CheckClaimedBranch(const Operation& operation, const BranchPointer& branch,
                                        Status& status) {
  status.Update(operation.CheckFencingToken());
  if (branch->is_decided()) {
    status.Update(MakeLostBranchError(branch->partition->id()));
  } else if (!status.ok()) {
    branch->is_staged ? finalizer_->AbortBranch(branch) : branch->SetState(State::kIdle);
  }
  return status.ok();
}

Status CommitExecutor::StageBranch(const BranchPointer& branch) {
  if (branch->writes == nullptr || (branch->writes->empty() && branch->spilled_runs == nullptr))
    return OkStatus();
  Status status = staged_committer_->StageBranch(*branch);
  if (!status.ok()) finalizer_->AbortBranch(branch);
  return status;
}

Lsn CommitExecutor::CommitBranch(Branch& branch, std::string_view output) {
  const Lsn lsn = AppendCommitRecord(*shard_, branch, output);
  finalizer_->EndOnePhaseCommit(branch);
  return lsn;
}

}  // namespace twinleaf::transaction
