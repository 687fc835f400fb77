#include "transaction/client/move_record_placer.h"

#include "topology/partition_rules.h"

namespace twinleaf::transaction {

std::optional<access::MoveRecordPlacement> MoveRecordPlacer::PlaceRecord(PartitionId partition,
                                                                         uint32_t index_id) const {
  const topology::Partition& state = control_->GetMap()->GetPartition(partition);
  if (!HasStaleCopy(state, state.epoch())) return std::nullopt;
  const std::optional<PartitionId> holder = ChooseHolder(partition);
  if (!holder) return std::nullopt;
  for (const uint32_t id : {access::kMoveRecordStorageId, index_id}) {
    if (client_->ReadLocalMapCounter(id).value_or(1) == 0) client_->RaiseMapCounterLater(id, 1);
  }
  return access::MoveRecordPlacement{*holder, state.epoch(), router_->clock().CreateTimestamp()};
}

// All aggregators choose alike while no leaf fails, so a later record replaces an earlier one.
std::optional<PartitionId> MoveRecordPlacer::ChooseHolder(PartitionId partition) const {
  const topology::ClusterMap& map = *control_->GetMap();
  std::optional<PartitionId> fallback;
  for (uint32_t offset = 1; offset < map.partition_count(); ++offset) {
    const PartitionId id = (partition + offset) % map.partition_count();
    const topology::Partition& candidate = map.GetPartition(id);
    if (FindCopy(map.GetPartition(partition), candidate.primary_node_id()) != nullptr ||
        candidate.unrepaired_epoch() != 0 || !router_->IsAvailable(id)) {
      continue;
    }
    if (!HasStaleCopy(candidate, candidate.epoch())) return id;
    if (!fallback) fallback = id;
  }
  return fallback;
}

}  // namespace twinleaf::transaction
