#include "transaction/participant/write_executor.h"

#include <memory>
#include <utility>

#include "base/errors.h"
#include "base/overload_error.h"
#include "transaction/participant/admission/store_backpressure.h"
#include "transaction/participant/spill/spilled_output.h"
#include "transaction/participant/write_operation.h"

namespace twinleaf::transaction {

template <typename OperationType, typename Message, typename... Arguments>
void WriteExecutor::StartOperation(Peer& peer, const Message& call, const Arguments&... arguments) {
  shard_->clock.ObserveTimestamp(call.clock);
  if (call.targets.size() == 1) {
    return fibers_.Start([&] { OperationType(shard_, peer, call, arguments...).RunTarget(0); });
  }
  const auto operation = std::make_shared<OperationType>(shard_, peer, call, arguments...);
  for (size_t i = 0; i < call.targets.size(); ++i) {
    fibers_.Start([operation, i] { operation->RunTarget(i); });
  }
}

void WriteExecutor::HandleWrite(Peer& peer, const Write& call,
                                const CachedProgramPointer& program) {
  if (AdmitCall(peer, call, program.get())) StartOperation<WriteOperation>(peer, call, program);
}

// A late copy of a call must not commit after a query was told that it never will.
void WriteExecutor::HandleWriteAndCommit(Peer& peer, const WriteAndCommit& call,
                                         const CachedProgramPointer& program) {
  if (call.targets.size() != 1) return shard_->transport->CloseLink(peer.channel.endpoint());
  if (outcomes_->IsRefused({peer.coordinator_id, call.transaction})) {
    return shard_->RefuseRequest(peer, call.request_id, call.targets[0].partition.id);
  }
  if (!AdmitCall(peer, call, program.get())) return;
  StartOperation<WriteAndCommitOperation>(peer, call, program, commits_, finalizer_);
}

// Nor may it prepare. The ceiling covers the queries that earlier primaries have answered.
void WriteExecutor::HandleWriteAndPrepare(Peer& peer, const WriteAndPrepare& call,
                                          const CachedProgramPointer& program) {
  for (const Call::Target& target : call.targets) {
    const auto& partition = shard_->FindServingPartition(target.partition);
    if (partition != nullptr && shard_->options.safeguards.fences_late_prepares &&
        (outcomes_->IsRefused({peer.coordinator_id, call.transaction}) ||
         call.transaction <= partition->limits().inherited_ceiling())) {
      return shard_->RefuseRequest(peer, call.request_id, target.partition.id);
    }
  }
  if (!AdmitCall(peer, call, program.get())) return;
  if (!call.participants.IsValid(shard_->control->GetMap()->partition_count())) {
    return shard_->transport->CloseLink(peer.channel.endpoint());
  }
  StartOperation<WriteAndPrepareOperation>(peer, call, program, commits_);
}

void WriteExecutor::HandleUpgradeLocks(Peer& peer, const UpgradeLocks& request) {
  WriteCall call;
  call.request_id = request.request_id;
  call.transaction = request.transaction;
  call.targets.push_back({.partition = {request.partition}, .has_branch = true});
  call.lock_options = request.lock_options;
  if (AdmitCall(peer, call, nullptr)) StartOperation<UpgradeLocksOperation>(peer, call);
}

void WriteExecutor::HandleFetchOutput(Peer& peer, const FetchOutput& request) {
  const BranchPointer branch =
      shard_->branches.FindBranch({peer.coordinator_id, request.transaction}, request.partition);
  if (branch == nullptr || !branch->spilled_outputs.contains(request.call_number)) {
    return shard_->SendStatus(peer, request.request_id, MakeLostBranchError(request.partition));
  }
  const std::shared_ptr<const SpilledOutput> output = branch->spilled_outputs[request.call_number];
  if (request.part_index >= output->part_count())
    return shard_->transport->CloseLink(peer.channel.endpoint());
  if (request.part_index + 1 == output->part_count())
    branch->spilled_outputs.erase(request.call_number);

  fibers_.Start([this, &peer, request, output, branch] {
    const Operation operation(shard_, peer, request.request_id);
    const StatusOr<std::string> part = output->ReadPart(request.part_index);
    if (!part.ok()) return operation.SendStatus(branch->partition->ReportReadError(part.status()));
    Reply reply{.chunk = *part};
    operation.SendReply(reply);
  });
}

bool WriteExecutor::AdmitCall(Peer& peer, const WriteCall& call, const CachedProgram* program) {
  // Row sharing repeats the program, so its writes must be undoable.
  if (call.row_sharing != RowSharing::kNone && call.call_number == 0) {
    shard_->transport->CloseLink(peer.channel.endpoint());
    return false;
  }
  for (const Call::Target& target : call.targets) {
    Status status = CheckTarget({peer.coordinator_id, call.transaction}, call, target, program);
    if (status.ok()) continue;
    if (HasErrorCode(status, errors::kNotServing)) {
      shard_->RefuseRequest(peer, call.request_id, target.partition.id);
    } else {
      shard_->SendStatus(peer, call.request_id, std::move(status));
    }
    return false;
  }
  return true;
}

Status WriteExecutor::CheckTarget(TransactionId id, const WriteCall& call,
                                  const Call::Target& target, const CachedProgram* program) const {
  const PartitionId partition_id = target.partition.id;
  const BranchPointer branch = shard_->branches.FindBranch(id, partition_id);
  if (target.has_branch != (branch != nullptr) ||
      (branch != nullptr && branch->state() != Branch::State::kIdle)) {
    return MakeLostBranchError(partition_id);
  }
  Partition* partition = branch != nullptr ? branch->partition.get()
                                           : shard_->FindServingPartition(target.partition).get();
  const bool may_hold_locks = call.lock_options.may_hold_locks;
  if (partition == nullptr ||
      (branch == nullptr && !partition->drain().AdmitsBranch(id, may_hold_locks))) {
    return MakeErrorFromText(errors::kNotServing, "");
  }
  if (partition->pipeline().IsStalled()) return partition->MakeUnavailableError(errors::kRetryable);
  // Transactions that hold locks here can use another eighth of the fibers.
  const size_t max_fiber_count = shard_->options.max_fiber_count * (branch == nullptr ? 4 : 5) / 8;
  if (fibers_.size() >= max_fiber_count ||
      (branch == nullptr &&
       !partition->pipeline().AdmitWriter(IsAnyStoreStalled(*shard_),
                                          shard_->options.stalled_write_reserve) &&
       partition->pipeline().is_write_stall_long() && shard_->store->IsWriteStalled())) {
    shard_->refusals.AddRefusals(shard_->store->IsWriteStalled() ? RefusalCause::kWriteStall
                                                                 : RefusalCause::kWaitingWrites);
    return MakeWriteOverloadError(partition_id);
  }
  // Every call of several targets has `may_hold_locks`, also the first one of its transaction.
  if (branch == nullptr && (!may_hold_locks || call.targets.size() > 1) &&
      shard_->write_backlog.ShouldShed(program)) {
    shard_->refusals.AddRefusals(RefusalCause::kQueueingDelay);
    return MakeOverloadError("the leaf of partition {} has too many long writes", partition_id);
  }
  if (call.admitted_catalog_version != 0) {
    const access::TableVersion admitted{access::kReadOnlyBarrierId, call.admitted_catalog_version};
    TL_RETURN_IF_ERROR(partition->schema_versions().CheckTables({&admitted, 1}));
  }
  return program == nullptr ? OkStatus()
                            : partition->schema_versions().CheckTables(program->tables);
}

}  // namespace twinleaf::transaction
