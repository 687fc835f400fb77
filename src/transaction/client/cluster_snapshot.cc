#include "transaction/client/cluster_snapshot.h"

#include <algorithm>

namespace twinleaf::transaction {

ClusterSnapshot::~ClusterSnapshot() {
  for (Link* link : links_) router_->Defer(*link, ReleaseSnapshot{id_});
}

Status ClusterSnapshot::Acquire(std::span<const PartitionId> partitions, bool is_read_next,
                                bool needs_history, StatementWaiter* waiter) {
  catalog_version_ = router_->catalog_version();
  RequestBatch batch(router_, waiter);
  size_t available_count = 0;
  for (const PartitionId partition : partitions) {
    Link* link = router_->FindLink(partition);
    if (!IsUsable(link)) continue;
    batch.AddTarget(link, partition);
    ++available_count;
  }
  for (Request& request : batch.requests()) {
    router_->fan_outs().PaceRequest(links_.size());
    router_->StartRequest(request);
    PinSnapshot message{request.id, id_, available_count < router_->partition_count(),
                        needs_history};
    message.partitions.reserve(request.target_indexes.size());
    for (const PartitionId partition : request.target_indexes) {
      message.partitions.push_back(router_->GetEpoch(partition));
    }
    request.link->channel.Send(message);
    links_.push_back(request.link);
  }
  batch.Wait(
      true, [](const Request& request) { return !request.has_reply && IsUsable(request.link); },
      [](const Request&) { return false; });
  TL_RETURN_IF_ERROR(waiter->interruption);
  Timestamp timestamp = 0;
  links_by_partition_.resize(router_->partition_count());
  size_t pinned_count = 0;
  for (const Request& request : batch.requests()) {
    if (!request.status.ok()) continue;
    timestamp = std::max(timestamp, request.timestamp);
    for (const PartitionId id : request.partitions) links_by_partition_[id] = request.link;
    pinned_count += request.partitions.size();
  }
  const bool is_partial = pinned_count < router_->partition_count();
  for (const Request& request : batch.requests()) {
    if (!request.has_reply || !request.status.ok()) continue;
    const SealSnapshot seal{id_, timestamp, is_partial};
    is_read_next ? router_->Defer(*request.link, seal) : request.link->channel.Send(seal);
  }
  return OkStatus();
}

Link* ClusterSnapshot::FindLink(PartitionId partition) const {
  return partition < links_by_partition_.size() ? links_by_partition_[partition] : nullptr;
}

}  // namespace twinleaf::transaction
