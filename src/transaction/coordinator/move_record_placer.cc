#include "transaction/coordinator/move_record_placer.h"

#include <vector>

#include "topology/partition_rules.h"

namespace twinleaf::transaction {

std::optional<access::MoveRecordPlacement> MoveRecordPlacer::PlaceRecord(PartitionId partition,
                                                                         uint32_t index_id) const {
  const topology::Partition& state = control_->GetMap()->GetPartition(partition);
  const std::optional<PartitionId> holder =
      HasStaleCopy(state, state.epoch()) ? ChooseHolder(partition) : std::nullopt;
  if (const Link* link = router_->FindLink(partition);
      !holder && link != nullptr && link->is_low_on_space) {
    return std::nullopt;
  }
  for (const uint32_t id : {holder ? access::kMoveRecordStorageId : index_id, index_id}) {
    if (client_->ReadLocalMapCounter(id).value_or(1) == 0) client_->RaiseMapCounterLater(id, 1);
  }
  return access::MoveRecordPlacement{holder.value_or(partition), state.epoch(),
                                     router_->clock().CreateTimestamp(), is_archived_};
}

void MoveRecordPlacer::ReportUnrecordedMove(uint32_t index_id) const {
  constexpr uint64_t kValue = access::kHasUnrecordedMoves;
  if (client_->ReadLocalMapCounter(index_id).value_or(kValue) < kValue) {
    client_->RaiseMapCounterLater(index_id, kValue);
  }
}

// All aggregators choose alike while no leaf fails, so a later record replaces an earlier one.
std::optional<PartitionId> MoveRecordPlacer::ChooseHolder(PartitionId partition) const {
  const topology::ClusterMap& map = *control_->GetMap();
  const uint32_t count = map.partition_count();
  const auto is_on_same_pair = [&](PartitionId id) {
    return FindCopy(map.GetPartition(partition), map.GetPartition(id).primary_node_id()) != nullptr;
  };
  // Consecutive partitions of a pair get different holders.
  uint32_t rank = 0;
  while (rank < partition && is_on_same_pair(partition - rank - 1)) ++rank;
  std::vector<PartitionId> current_ids;
  std::vector<PartitionId> stale_ids;
  for (uint32_t offset = 1; offset < count && current_ids.size() <= rank; ++offset) {
    const PartitionId id = (partition + offset) % count;
    const topology::Partition& candidate = map.GetPartition(id);
    if (is_on_same_pair(id) || candidate.unrepaired_epoch() != 0 || !router_->IsAvailable(id)) {
      continue;
    }
    (HasStaleCopy(candidate, candidate.epoch()) ? stale_ids : current_ids).push_back(id);
  }
  const std::vector<PartitionId>& ids = current_ids.empty() ? stale_ids : current_ids;
  return ids.empty() ? std::nullopt : std::optional(ids[rank % ids.size()]);
}

}  // namespace twinleaf::transaction
