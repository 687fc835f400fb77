#include "transaction/participant/fencing_barrier.h"

#include <algorithm>

namespace twinleaf::transaction {

void FencingBarrier::HandleMapChanged() {
  const uint64_t previous_version = failure_map_version_;
  const topology::ClusterState& state = shard_->control->GetMap()->state();
  // It covers an aggregator that has failed and left within versions that this shard has skipped.
  failure_map_version_ = std::max(failure_map_version_, state.aggregator_restart_version());
  for (const topology::Node& node : state.nodes()) {
    if (node.role() != topology::Node::AGGREGATOR) continue;
    failure_map_version_ = std::max(failure_map_version_, node.failure_map_version());
  }
  if (failure_map_version_ > previous_version) {
    for (const auto& [id, partition] : shard_->partitions) {
      tails_.push_back({partition, partition->pipeline().last_lsn()});
      partition->pipeline().ExpediteRecord(partition->pipeline().last_lsn());
    }
  }
  DropCommittedTails();
}

bool FencingBarrier::Admits(uint64_t token) {
  DropCommittedTails();
  return tails_.empty() && token <= shard_->control->GetMap()->version();
}

void FencingBarrier::DropCommittedTails() {
  std::erase_if(tails_, [](const LogTail& tail) {
    return tail.partition->is_stopped() ||
           tail.partition->pipeline().IsCommittedUnderLease(tail.lsn);
  });
}

}  // namespace twinleaf::transaction
