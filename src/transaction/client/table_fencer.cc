#include "transaction/client/table_fencer.h"

#include <chrono>
#include <utility>

#include "base/errors.h"

namespace twinleaf::transaction {

Status TableFencer::FenceAllPartitions(Fence& message) {
  List<PartitionId> partitions;
  for (PartitionId id = 0; id < router_->partition_count(); ++id) partitions.push_back(id);
  for (RetryState retry;;) {
    TL_ASSIGN_OR_RETURN(partitions, SendFences(message, partitions));
    if (partitions.empty()) return OkStatus();
    TL_RETURN_IF_ERROR(router_->WaitBeforeRetry(partitions[0], retry));
  }
}

Status TableFencer::EnsureFence(access::TableVersion minimum, Duration timeout,
                                const StatementWaiter& waiter) {
  constexpr Duration kPollPeriod = std::chrono::milliseconds(2);
  TableState& table = tables_[minimum.table_id];
  const uint64_t failure_count = table.failure_count;
  for (Duration elapsed{}; table.fenced_version < minimum.version; elapsed += kPollPeriod) {
    TL_RETURN_IF_ERROR(waiter.interruption);
    if (table.failure_count != failure_count) return table.last_error;
    if (elapsed >= timeout) {
      return MakeError(errors::kRetryable,
                       "a transaction still uses the table's previous primary key; try again");
    }
    if (!std::exchange(table.is_fencing, true)) {
      fibers_.Start([this, minimum] { RunSharedFence(minimum); });
    }
    io::SleepFiber(kPollPeriod);
  }
  return OkStatus();
}

void TableFencer::RunSharedFence(access::TableVersion minimum) {
  TableState& table = tables_[minimum.table_id];
  Fence message{.minimum = {minimum.table_id, minimum.version}};
  Status status = FenceAllPartitions(message);
  table.is_fencing = false;
  if (status.ok()) {
    table.fenced_version = minimum.version;
  } else {
    ++table.failure_count;
    table.last_error = std::move(status);
  }
}

StatusOr<List<PartitionId>> TableFencer::SendFences(Fence& message,
                                                    const List<PartitionId>& partitions) {
  StatementWaiter waiter;
  RequestBatch batch(router_, &waiter);
  List<PartitionId> remaining;
  for (const PartitionId id : partitions) {
    Link* link = router_->FindLink(id);
    IsUsable(link) ? batch.AddTarget(link, id) : remaining.push_back(id);
  }
  for (Request& request : batch.requests()) {
    router_->StartRequest(request);
    message.request_id = request.id;
    message.partitions.clear();
    for (const PartitionId id : request.target_indexes) {
      message.partitions.push_back(router_->GetEpoch(id));
    }
    request.link->channel.Send(message);
  }
  batch.WaitForAll();
  for (const Request& request : batch.requests()) {
    if (NeedsRerouting(request)) {
      remaining.insert(remaining.end(), request.target_indexes.begin(),
                       request.target_indexes.end());
    } else {
      TL_RETURN_IF_ERROR(request.status);
    }
  }
  return remaining;
}

}  // namespace twinleaf::transaction
