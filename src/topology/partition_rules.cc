#include "topology/partition_rules.h"

#include <algorithm>

#include "base/check.h"

namespace twinleaf::topology {
namespace {

Copy* FindMutableCopy(NodeId node_id, Partition* partition) {
  return const_cast<Copy*>(FindCopy(*partition, node_id));
}

bool IsPrimaryAvailable(const Partition& partition, LeafLookup get_leaf) {
  const Copy* primary = FindCopy(partition, partition.primary_node_id());
  return primary != nullptr && IsCopyAvailable(*primary, get_leaf);
}

// A new epoch invalidates every request that leaves have sent, and cancels an impossible move.
void AdvanceEpoch(Partition* partition) {
  partition->set_epoch(partition->epoch() + 1);
  const Copy* target = FindCopy(*partition, partition->move_target_node_id());
  if (target == nullptr || !target->in_sync()) partition->clear_move_target_node_id();
}

void SetPrimary(NodeId node_id, Partition* partition) {
  AdvanceEpoch(partition);
  partition->set_primary_node_id(node_id);
  partition->set_primary_epoch(partition->epoch());
  partition->clear_is_primary_started();
  partition->clear_move_target_node_id();
}

// Returns the copy that should follow the primary, or null. An unverified copy is a last resort:
// it serves only after it has verified its log.
const Copy* FindSuccessor(const Partition& partition, LeafLookup get_leaf) {
  const Copy* unverified = nullptr;
  for (const Copy& copy : partition.copies()) {
    if (copy.node_id() == partition.primary_node_id() || !copy.in_sync()) continue;
    if (IsCopyAvailable(copy, get_leaf)) return &copy;
    if (!get_leaf(copy.node_id()).is_down) unverified = &copy;
  }
  return unverified;
}

// Leaves the epoch to the caller.
bool MarkFailedReplicas(LeafLookup get_leaf, Partition* partition) {
  bool is_changed = false;
  for (Copy& copy : *partition->mutable_copies()) {
    if (copy.in_sync() && copy.node_id() != partition->primary_node_id() &&
        get_leaf(copy.node_id()).is_down) {
      copy.set_in_sync(false);
      is_changed = true;
    }
  }
  return is_changed;
}

bool ConfirmPrimary(BootId boot_id, LeafLookup get_leaf, Copy* primary, Partition* partition) {
  const bool was_started = partition->is_primary_started();
  partition->set_is_primary_started(true);
  if (primary->boot_id() == boot_id) return !was_started;
  primary->set_boot_id(boot_id);
  MarkFailedReplicas(get_leaf, partition);
  AdvanceEpoch(partition);
  return true;
}

bool DropCopy(LeafLookup get_leaf, Copy* copy, Partition* partition) {
  if (copy->node_id() != partition->primary_node_id()) {
    // Also for a copy that is not in sync, because the new epoch cancels its admission.
    copy->set_in_sync(false);
    AdvanceEpoch(partition);
    return true;
  }
  const Copy* successor = FindSuccessor(*partition, get_leaf);
  if (successor == nullptr) return false;
  copy->set_in_sync(false);
  SetPrimary(successor->node_id(), partition);
  return true;
}

bool ApplyPartitionChange(const PartitionChanges& request, const PartitionChange& change,
                          LeafLookup get_leaf, Partition* partition) {
  Copy* requester = FindMutableCopy(request.requester_node_id(), partition);
  if (change.epoch() != partition->epoch() || requester == nullptr) return false;
  const bool is_primary = requester->node_id() == partition->primary_node_id();
  const bool is_confirmed = is_primary && requester->boot_id() == request.requester_boot_id();
  Copy* copy = FindMutableCopy(change.node_id(), partition);
  const bool names_replica = is_confirmed && copy != nullptr && copy != requester;
  switch (change.kind()) {
    case PartitionChange::CONFIRM_PRIMARY:
      return is_primary &&
             ConfirmPrimary(request.requester_boot_id(), get_leaf, requester, partition);
    case PartitionChange::ADMIT_COPY:
      if (!names_replica || get_leaf(copy->node_id()).is_down) return false;
      if (copy->in_sync() && copy->boot_id() == change.boot_id()) return false;
      copy->set_in_sync(true);
      copy->set_boot_id(change.boot_id());
      return true;
    case PartitionChange::DROP_COPY:
      // If the requester has restarted since, the copy may be the only one with a current disk.
      if (get_leaf(requester->node_id()).boot_id != request.requester_boot_id()) return false;
      return (names_replica || copy == requester) && DropCopy(get_leaf, copy, partition);
    case PartitionChange::HAND_OVER:
      if (!names_replica || copy->node_id() != partition->move_target_node_id()) return false;
      if (!IsCopyAvailable(*copy, get_leaf)) return false;
      SetPrimary(copy->node_id(), partition);
      return true;
    default:
      return false;
  }
}

Copy* AppendCopy(rpc::Endpoint endpoint, Partition* partition) {
  Copy* copy = partition->add_copies();
  copy->set_node_id(endpoint.node_id);
  copy->set_shard(endpoint.shard);
  return copy;
}

}  // namespace

const Copy* FindCopy(const Partition& partition, NodeId node_id) {
  const auto copy = std::ranges::find(partition.copies(), node_id, &Copy::node_id);
  return copy == partition.copies().end() ? nullptr : &*copy;
}

bool IsCopyAvailable(const Copy& copy, LeafLookup get_leaf) {
  const LeafState leaf = get_leaf(copy.node_id());
  return copy.in_sync() && !leaf.is_down && leaf.boot_id == copy.boot_id();
}

int CountAvailableCopies(const Partition& partition, LeafLookup get_leaf) {
  return static_cast<int>(std::ranges::count_if(
      partition.copies(), [&](const Copy& copy) { return IsCopyAvailable(copy, get_leaf); }));
}

bool IsServing(const Partition& partition, LeafLookup get_leaf) {
  return partition.is_primary_started() && IsPrimaryAvailable(partition, get_leaf);
}

void PlacePartition(std::span<const rpc::Endpoint> endpoints, LeafLookup get_leaf,
                    Partition* partition) {
  TL_CHECK(partition->epoch() == 0 && !endpoints.empty());
  for (const rpc::Endpoint endpoint : endpoints) {
    Copy* copy = AppendCopy(endpoint, partition);
    copy->set_in_sync(true);
    copy->set_boot_id(get_leaf(endpoint.node_id).boot_id);
  }
  SetPrimary(endpoints.front().node_id, partition);
}

bool HandleLeafFailures(LeafLookup get_leaf, Partition* partition) {
  if (partition->copies().empty() || !get_leaf(partition->primary_node_id()).is_down) return false;
  const Copy* successor = FindSuccessor(*partition, get_leaf);
  if (successor == nullptr) return false;
  SetPrimary(successor->node_id(), partition);
  return true;
}

bool DropFailedReplicas(LeafLookup get_leaf, Partition* partition) {
  if (!IsPrimaryAvailable(*partition, get_leaf) || !MarkFailedReplicas(get_leaf, partition)) {
    return false;
  }
  AdvanceEpoch(partition);
  return true;
}

bool ApplyPartitionChanges(const PartitionChanges& request, LeafLookup get_leaf,
                           google::protobuf::RepeatedPtrField<Partition>* partitions) {
  bool is_changed = false;
  for (const PartitionChange& change : request.changes()) {
    if (change.partition_id() >= static_cast<uint32_t>(partitions->size())) continue;
    Partition* partition = partitions->Mutable(static_cast<int>(change.partition_id()));
    is_changed |= ApplyPartitionChange(request, change, get_leaf, partition);
  }
  return is_changed;
}

bool AddCopy(rpc::Endpoint endpoint, Partition* partition) {
  if (partition->copies().empty() || FindCopy(*partition, endpoint.node_id) != nullptr) {
    return false;
  }
  AppendCopy(endpoint, partition);
  AdvanceEpoch(partition);
  return true;
}

bool RemoveCopy(NodeId node_id, LeafLookup get_leaf, Partition* partition) {
  auto& copies = *partition->mutable_copies();
  const auto copy = std::ranges::find(copies, node_id, &Copy::node_id);
  if (copy == copies.end() || node_id == partition->primary_node_id()) return false;
  if (copy->in_sync() && !IsPrimaryAvailable(*partition, get_leaf)) return false;
  copies.erase(copy);
  AdvanceEpoch(partition);
  return true;
}

bool RequestMove(NodeId node_id, LeafLookup get_leaf, Partition* partition) {
  const Copy* target = FindCopy(*partition, node_id);
  if (target == nullptr || !IsCopyAvailable(*target, get_leaf) ||
      node_id == partition->primary_node_id() || node_id == partition->move_target_node_id()) {
    return false;
  }
  partition->set_move_target_node_id(node_id);
  return true;
}

bool AcceptDataLoss(NodeId node_id, LeafLookup get_leaf, Partition* partition) {
  Copy* survivor = FindMutableCopy(node_id, partition);
  const LeafState leaf = get_leaf(node_id);
  if (survivor == nullptr || leaf.is_down) return false;
  for (Copy& copy : *partition->mutable_copies()) copy.set_in_sync(&copy == survivor);
  survivor->set_boot_id(leaf.boot_id);
  SetPrimary(node_id, partition);
  partition->set_loss_epoch(partition->epoch());
  return true;
}

}  // namespace twinleaf::topology
