#include "transaction/client/session_state.h"

#include "base/errors.h"
#include "transaction/client/call_upload.h"

namespace twinleaf::transaction {

PartitionId Invocation::GetRefusedPartition(const Request& request) const {
  return request.partitions.empty() ? targets[request.target_indexes[0]].partition
                                    : request.partitions[0];
}

void SessionState::SendCall(const Invocation& invocation, Call message, Request& request) {
  const bool can_wait_for_locks = invocation.program.kind == access::Program::Kind::kWrite ||
                                  message.HasFlag(Call::kUpgradesLocks);
  router->StartRequest(request, can_wait_for_locks ? message.transaction : 0);
  message.request_id = request.id;
  request.output_memory = &output_memory;

  message.shared_arguments = invocation.shared_arguments;
  message.targets.reserve(request.target_indexes.size());
  for (const uint32_t index : request.target_indexes) {
    const access::Target& target = invocation.targets[index];
    const bool has_branch =
        transaction != nullptr && transaction->FindBranchLink(target.partition) != nullptr;
    message.targets.push_back({router->GetEpoch(target.partition), has_branch, target.arguments});
  }
  const size_t argument_size = message.GetArgumentSize();
  if (IsLargeCall(invocation.program, argument_size)) [[unlikely]] {
    return UploadCall(invocation.program, message, request, waiter,
                      *router->environment().compute_workers);
  }
  message.program_slot = router->DefineProgramOnLink(*request.link, invocation.program);
  request.link->channel.Send(message);
}

Status SessionState::WaitBeforeRetry(PartitionId partition, RetryState& retry) const {
  TL_RETURN_IF_ERROR(router->WaitBeforeRetry(partition, retry));
  if (transaction != nullptr) TL_RETURN_IF_ERROR(transaction->CheckLinks());
  return waiter.interruption;
}

Status SessionState::NoteFailure(Status status) {
  if (HasErrorCode(status, errors::kRetryable) || HasErrorCode(status, errors::kOutcomeUnknown)) {
    failure.Update(status);
    transaction = nullptr;
  }
  return status;
}

}  // namespace twinleaf::transaction
