#include "transaction/coordinator/pinned_snapshot.h"

#include <algorithm>

#include "absl/container/flat_hash_set.h"

namespace twinleaf::transaction {

void PaceFanOut(size_t index) {
  constexpr size_t kRequestsPerTimeSlice = 24;
  if (index > 0 && index % kRequestsPerTimeSlice == 0) io::YieldFiber();
}

PinnedSnapshot::~PinnedSnapshot() {
  for (Link* link : links_) router_->DeferMessage(*link, ReleaseSnapshot{id()});
}

Status PinnedSnapshot::Acquire(std::span<const PartitionId> partitions, bool is_read_next,
                               std::span<const PartitionId> likely_missing,
                               StatementWaiter* waiter) {
  catalog_version_ = router_->catalog_version();
  RequestBatch batch(router_, waiter);
  size_t available_count = 0;
  const bool needs_all_partitions = partitions.size() == router_->partition_count();
  List<PartitionId> announced_missing;
  for (const PartitionId partition : partitions) {
    Link* link = router_->FindLink(partition);
    if (needs_all_partitions &&
        (!IsUsable(link) || std::ranges::binary_search(likely_missing, partition))) {
      announced_missing.push_back(partition);
    }
    if (!IsUsable(link)) continue;
    batch.AddTarget(link, partition);
    ++available_count;
  }
  std::ranges::sort(announced_missing);
  for (Request& request : batch.requests()) {
    PaceFanOut(links_.size());
    router_->StartRequest(request);
    PinSnapshot message{request.id, id(), !needs_all_partitions || !announced_missing.empty()};
    message.missing_partitions = announced_missing;
    message.flow = waiter->flow;
    request.window = CallAdmission::AddCall(request.link->windows, waiter->flow);
    message.partitions.reserve(request.target_indexes.size());
    for (const PartitionId partition : request.target_indexes) {
      message.partitions.push_back(router_->GetEpoch(partition));
    }
    request.link->channel.Send(message);
    links_.push_back(request.link);
    generations_.push_back(request.link->generation);
  }
  batch.Wait(
      true, [](const Request& request) { return !request.has_reply && IsUsable(request.link); },
      [](const Request&) { return false; });
  TL_RETURN_IF_ERROR(waiter->interruption);
  links_by_partition_.reserve(available_count);
  for (const Request& request : batch.requests()) {
    if (!request.status.ok()) continue;
    time_.timestamp = std::max(time_.timestamp, request.timestamp);
    for (const PartitionId id : request.partitions) links_by_partition_[id] = request.link;
  }
  const bool is_partial = links_by_partition_.size() < router_->partition_count();
  if (is_partial && needs_all_partitions) {
    for (PartitionId id = 0; id < router_->partition_count(); ++id) {
      if (!links_by_partition_.contains(id)) missing_partitions_.push_back(id);
    }
    has_unannounced_gap_ = !std::ranges::includes(announced_missing, missing_partitions_);
  }
  const SealSnapshot seal{id(), time_.timestamp, is_partial, missing_partitions_};
  for (const Request& request : batch.requests()) {
    if (!request.has_reply || !request.status.ok()) continue;
    is_read_next ? router_->DeferMessage(*request.link, seal) : request.link->channel.Send(seal);
  }
  return OkStatus();
}

Status PinnedSnapshot::WaitForSeals(StatementWaiter* waiter) {
  RequestBatch batch(router_, waiter);
  for (Link* link : links_) {
    if (IsUsable(link)) batch.AddTarget(link, 0);
  }
  // A shard handles the messages of a link in order.
  for (size_t i = 0; i < batch.requests().size(); ++i) {
    PaceFanOut(i);
    Request& request = batch.requests()[i];
    router_->StartRequest(request);
    request.link->channel.Send(Ping{.request_id = request.id});
  }
  batch.Wait(
      true, [](const Request& request) { return !request.has_reply && IsUsable(request.link); },
      [](const Request&) { return false; });
  absl::flat_hash_set<const Link*> sealed_links;
  for (const Request& request : batch.requests()) {
    if (request.has_reply && request.status.ok()) sealed_links.insert(request.link);
  }
  absl::erase_if(links_by_partition_,
                 [&](const auto& entry) { return !sealed_links.contains(entry.second); });
  return waiter->interruption;
}

bool PinnedSnapshot::CanRead(PartitionId partition) const {
  const auto link = std::ranges::find(links_, FindLink(partition));
  return link != links_.end() && IsUsable(*link) && !(*link)->is_down_in_map &&
         (*link)->generation == generations_[link - links_.begin()];
}

Link* PinnedSnapshot::FindLink(PartitionId partition) const {
  const auto entry = links_by_partition_.find(partition);
  return entry == links_by_partition_.end() ? nullptr : entry->second;
}

}  // namespace twinleaf::transaction
