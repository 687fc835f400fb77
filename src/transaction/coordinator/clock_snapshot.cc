#include "transaction/coordinator/clock_snapshot.h"

#include <algorithm>
#include <utility>

namespace twinleaf::transaction {

ClockSnapshot::ClockSnapshot(Router* router, ClusterTime time, topology::ClusterMapPointer map)
    : ClusterSnapshot(router),
      map_(std::move(map)),
      registration_timer_(router->environment().loop) {
  time_ = time;
  catalog_version_ = map_->state().catalog().version();
  // The repetitions reach new leaves, and those whose links have failed.
  registration_timer_.StartPeriodic(kSnapshotRegistrationAge, [this] { RegisterOnAllShards(); });
}

ClockSnapshot::~ClockSnapshot() {
  for (const auto& [endpoint, generation] : registered_generations_) {
    Link& link = router_->FindOrCreateLink(endpoint);
    if (link.generation == generation) router_->DeferMessage(link, ReleaseSnapshot{id()});
  }
}

Link* ClockSnapshot::FindLink(PartitionId partition) const {
  const auto entry = former_primaries_.find(partition);
  return entry == former_primaries_.end() ? router_->FindLink(partition) : entry->second;
}

bool ClockSnapshot::TryNextFormerCopy(PartitionId partition) {
  if (partition >= map_->partition_count()) return false;
  List<Link*> links;
  for (const topology::Copy& copy : map_->GetPartition(partition).copies()) {
    links.push_back(
        &router_->FindOrCreateLink({copy.node_id(), static_cast<ShardIndex>(copy.shard())}));
  }
  const auto previous = former_primaries_.find(partition);
  auto* const link = previous == former_primaries_.end()
                         ? links.begin()
                         : std::ranges::find(links, previous->second) + 1;
  if (link == links.end()) return false;
  former_primaries_[partition] = *link;
  // The registration also holds the transaction's forwarded writes.
  RegisterOnLink(**link);
  return true;
}

List<PartitionId> ClockSnapshot::ListMovedPartitions() const {
  List<PartitionId> partitions;
  for (const auto& [partition, link] : former_primaries_) partitions.push_back(partition);
  return partitions;
}

void ClockSnapshot::RegisterOnLink(Link& link) {
  const auto [entry, is_new] = registered_generations_.try_emplace(link.channel.endpoint());
  if (std::exchange(entry->second, link.generation) == link.generation && !is_new) return;
  link.channel.Send(RegisterSnapshot{id(), timestamp()});
}

void ClockSnapshot::RegisterOnAllShards() {
  for (const rpc::Endpoint shard : ListLeafShards(*router_->map())) {
    RegisterOnLink(router_->FindOrCreateLink(shard));
  }
}

}  // namespace twinleaf::transaction
