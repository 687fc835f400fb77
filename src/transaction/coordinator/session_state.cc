#include "transaction/coordinator/session_state.h"

#include <algorithm>

#include "base/errors.h"

namespace twinleaf::transaction {

PartitionId Invocation::GetRefusedPartition(const Request& request) const {
  return request.partitions.empty() ? targets[request.target_indexes[0]].partition
                                    : request.partitions[0];
}

void SessionState::StartCall(const Invocation& invocation, Call& message, Request& request) {
  const bool can_wait_for_locks = invocation.program.kind == access::Program::Kind::kWrite;
  router->StartRequest(request, can_wait_for_locks ? message.transaction : 0);
  message.request_id = request.id;
  message.flow = waiter.flow;
  request.output_memory = &output_memory;

  message.shared_arguments = invocation.shared_arguments;
  message.targets.clear();
  message.targets.reserve(request.target_indexes.size());
  for (const uint32_t index : request.target_indexes) {
    const access::Target& target = invocation.targets[index];
    const bool has_branch =
        transaction != nullptr && transaction->FindBranchLink(target.partition) != nullptr;
    PartitionEpoch epoch = router->GetEpoch(target.partition);
    // The partition can have closed during the call. Its leaf then refuses the request.
    if (IsClosed(target.partition)) epoch.epoch = 0;
    message.targets.push_back({epoch, has_branch, target.arguments});
  }
}

Status SessionState::WaitForAdmission(std::span<const access::Target> targets) {
  constexpr size_t kMaxListedLinkCount = 4;
  AdmissionRequest request{waiter.flow, &waiter.event, &waiter.interruption};
  for (const access::Target& target : targets) {
    const Link* link = router->FindLink(target.partition);
    const bool is_overloaded = link != nullptr && link->windows.is_overloaded();
    const bool is_new_link =
        (is_overloaded || (link != nullptr && called_links.size() < kMaxListedLinkCount)) &&
        std::ranges::count(called_links, &link->windows) == 0;
    if (is_new_link) called_links.push_back(&link->windows);
    request.is_first_contact = is_new_link && is_overloaded && waiter.flow.is_admitted;
    TL_RETURN_IF_ERROR(router->WaitForAdmission(target.partition, request));
  }
  // A link can have failed during a wait.
  return transaction != nullptr && request.wait_start_time ? transaction->CheckLinks() : OkStatus();
}

Status SessionState::WaitBeforeRetry(PartitionId partition, RetryState& retry) {
  TL_RETURN_IF_ERROR(router->WaitBeforeRetry(partition, retry));
  const access::Target target{partition};
  TL_RETURN_IF_ERROR(WaitForAdmission({&target, 1}));
  TL_RETURN_IF_ERROR(CheckIsOpen(partition));
  if (transaction != nullptr) TL_RETURN_IF_ERROR(transaction->CheckLinks());
  return waiter.interruption;
}

bool SessionState::IsClosed(PartitionId partition) const {
  const auto is_unrepaired = [this, partition](const topology::ClusterMapPointer& map) {
    if (map == nullptr || map->GetPartition(partition).unrepaired_epoch() == 0) return false;
    return running_program == nullptr || running_program->tables.empty() ||
           std::ranges::any_of(running_program->tables, [&](access::TableVersion table) {
             const auto& repaired_ids = map->state().repaired_table_ids();
             return !std::binary_search(repaired_ids.begin(), repaired_ids.end(), table.table_id);
           });
  };
  return !is_repair && (is_unrepaired(router->repair_map()) || is_unrepaired(repair_map));
}

Status SessionState::CheckIsOpen(PartitionId partition) const {
  if (!IsClosed(partition)) return OkStatus();
  return MakeError(
      errors::kRetryable,
      "partition {} is unavailable: its tables are being repaired after FORCE; try again",
      partition);
}

Status SessionState::NoteFailure(Status status) {
  if (HasErrorCode(status, errors::kRetryable) || HasErrorCode(status, errors::kOutcomeUnknown)) {
    failure.Update(status);
    transaction = nullptr;
  }
  return status;
}

}  // namespace twinleaf::transaction
