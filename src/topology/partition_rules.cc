#include "topology/partition_rules.h"

#include <algorithm>

#include "base/check.h"
#include "topology/migrations/unwitnessed_partition.h"

namespace twinleaf::topology {
namespace {

void ExpirePromotions(Epoch epoch, Copy* copy) {
  copy->set_expired_promotion_epoch(std::max<Epoch>(copy->expired_promotion_epoch(), epoch));
}

// Returns the last epoch that may have begun with a promotion whose position `copy` lacks.
Epoch GetUnrecordedPromotionEpoch(const Copy& copy) {
  const Epoch epoch = copy.failover_epoch();
  const bool is_recorded =
      copy.missed_promotion().new_epoch() == epoch ||
      std::ranges::count(copy.earlier_missed_promotions(), epoch, &RestartPoint::new_epoch) != 0;
  return std::max<Epoch>(copy.expired_promotion_epoch(), is_recorded ? 0 : epoch);
}

// For a copy that has caught up.
void RetireMissedPromotion(Copy* copy) {
  constexpr int kMaxEarlierPromotionCount = 8;
  auto& points = *copy->mutable_earlier_missed_promotions();
  if (copy->missed_promotion().new_epoch() > (points.empty() ? 0 : points.rbegin()->new_epoch())) {
    if (points.size() >= kMaxEarlierPromotionCount) {
      ExpirePromotions(points[0].new_epoch(), copy);
      points.DeleteSubrange(0, 1);
    }
    *points.Add() = copy->missed_promotion();
  }
  copy->clear_missed_promotion();
}

Copy* FindMutableCopy(NodeId node_id, Partition* partition) {
  return const_cast<Copy*>(FindCopy(*partition, node_id));
}

bool IsPrimaryAvailable(const Partition& partition, LeafLookup get_leaf) {
  const Copy* primary = FindCopy(partition, partition.primary_node_id());
  return primary != nullptr && IsCopyAvailable(*primary, get_leaf);
}

// A new epoch invalidates every request that leaves have sent, and cancels a nomination and an
// impossible move.
void AdvanceEpoch(Partition* partition) {
  partition->set_epoch(partition->epoch() + 1);
  partition->clear_candidate_node_id();
  const Copy* target = FindCopy(*partition, partition->move_target_node_id());
  if (target == nullptr || !target->in_sync()) partition->clear_move_target_node_id();
}

void SetWitnessLogEpoch(Epoch epoch, Partition* partition) {
  partition->set_witness_log_epoch(epoch);
  partition->clear_has_witness_log_gap();
  partition->clear_former_witness_ids();
}

// AdvanceEpoch() must follow.
void MarkOutOfSync(Copy* copy, Partition* partition) {
  if (!copy->in_sync()) return;
  copy->set_in_sync(false);
  copy->set_unrepaired_epoch(partition->unrepaired_epoch());
  copy->set_drop_epoch(partition->epoch() + 1);
  partition->set_drop_epoch(copy->drop_epoch());
  if (partition->witness_log_epoch() == 0 &&
      std::ranges::count_if(partition->copies(), &Copy::in_sync) <= 1) {
    SetWitnessLogEpoch(copy->drop_epoch(), partition);
  }
}

// A copy that was dropped during a repair may still lack what the forced copy lacked.
Epoch GetFirstMissedEpoch(const Copy& copy) {
  return copy.unrepaired_epoch() != 0 ? copy.unrepaired_epoch() : copy.drop_epoch();
}

void ClearRestartPoints(Partition* partition) {
  for (Copy& copy : *partition->mutable_copies()) copy.clear_missed_restart();
}

void ClearRestartRefusal(Partition* partition) {
  if (partition->refusal() != Partition::DIVERGED_COPY) partition->clear_refusal();
}

void SetPrimary(NodeId node_id, Partition* partition) {
  AdvanceEpoch(partition);
  ClearRestartRefusal(partition);
  partition->set_primary_node_id(node_id);
  // The log of a copy that has missed a restart can continue past that point.
  if (FindCopy(*partition, node_id)->has_missed_restart()) ClearRestartPoints(partition);
  partition->set_primary_epoch(partition->epoch());
  partition->clear_is_primary_started();
  partition->clear_move_target_node_id();
}

void ReplaceFailedPrimary(NodeId successor_id, Partition* partition) {
  Copy* failed = FindMutableCopy(partition->primary_node_id(), partition);
  SetPrimary(successor_id, partition);
  ExpirePromotions(GetUnrecordedPromotionEpoch(*failed), failed);
  failed->set_failover_epoch(partition->epoch());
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
      MarkOutOfSync(&copy, partition);
      is_changed = true;
    }
  }
  return is_changed;
}

void RecordRestartPoint(const PartitionChange& change, Partition* partition) {
  if (!change.has_restart_point()) return ClearRestartPoints(partition);
  const RestartPoint& point = change.restart_point();
  for (Copy& copy : *partition->mutable_copies()) {
    if (copy.node_id() == partition->primary_node_id()) continue;
    // An earlier point stays valid if the log has continued from it.
    if (!copy.has_missed_restart() || point.last_epoch() < copy.missed_restart().new_epoch()) {
      *copy.mutable_missed_restart() = point;
    }
  }
}

bool ConfirmPrimary(BootId boot_id, const PartitionChange& change, LeafLookup get_leaf,
                    Copy* primary, Partition* partition) {
  const bool was_started = partition->is_primary_started();
  partition->set_is_primary_started(true);
  if (primary->boot_id() == boot_id) return !was_started;
  primary->set_boot_id(boot_id);
  for (Copy& copy : *partition->mutable_copies()) {
    if (change.is_uncompared() && copy.in_sync() && &copy != primary) {
      *copy.mutable_missed_promotion() = change.restart_point();
    }
  }
  MarkFailedReplicas(get_leaf, partition);
  AdvanceEpoch(partition);
  ClearRestartRefusal(partition);
  RecordRestartPoint(change, partition);
  if (change.is_uncompared()) partition->set_uncompared_epoch(partition->epoch());
  return true;
}

bool DropCopy(LeafLookup get_leaf, Copy* copy, Partition* partition) {
  if (copy->node_id() != partition->primary_node_id()) {
    // Also for a copy that is not in sync, because the new epoch cancels its admission.
    MarkOutOfSync(copy, partition);
    AdvanceEpoch(partition);
    return true;
  }
  const Copy* successor = FindSuccessor(*partition, get_leaf);
  if (successor == nullptr) return false;
  MarkOutOfSync(copy, partition);
  ReplaceFailedPrimary(successor->node_id(), partition);
  return true;
}

bool NominateCandidate(NodeId node_id, LeafLookup get_leaf, Partition* partition) {
  if (partition->candidate_node_id() != 0 || get_leaf(node_id).is_down ||
      !NeedsCandidate(*partition, get_leaf)) {
    return false;
  }
  AdvanceEpoch(partition);
  partition->set_candidate_node_id(node_id);
  return true;
}

void ConfirmCandidate(BootId boot_id, const PartitionChange& change, Copy* candidate,
                      Partition* partition) {
  Copy* former_primary = FindMutableCopy(partition->primary_node_id(), partition);
  // Every commit since this epoch has needed the witnesses, whichever copy was the primary.
  const Epoch drop_epoch = partition->drop_epoch();
  MarkOutOfSync(former_primary, partition);
  partition->set_drop_epoch(drop_epoch);
  *former_primary->mutable_missed_promotion() = change.restart_point();
  candidate->set_in_sync(true);
  candidate->set_boot_id(boot_id);
  RetireMissedPromotion(candidate);
  SetPrimary(candidate->node_id(), partition);
  if (!change.is_uncompared()) return;
  RecordRestartPoint(change, partition);
  partition->set_uncompared_epoch(partition->epoch());
}

bool SetLossPoint(const PartitionChange& change, Partition* partition) {
  if (partition->loss_point().new_epoch() == partition->loss_epoch()) return false;
  *partition->mutable_loss_point() = change.restart_point();
  partition->set_is_loss_point_witnessed(change.is_loss_point_witnessed());
  const Copy& forced_copy = *FindCopy(*partition, partition->primary_node_id());
  if (change.restart_point().last_lsn() != 0 &&
      change.restart_point().last_epoch() < GetUnrecordedPromotionEpoch(forced_copy)) {
    partition->set_has_unverified_tail(true);
  }
  return true;
}

bool SetWitnessLogGap(Partition* partition) {
  if (partition->has_witness_log_gap() ||
      (partition->witness_log_epoch() == 0 && !PredatesWitnessLog(*partition))) {
    return false;
  }
  partition->set_has_witness_log_gap(true);
  return true;
}

void RecordFormerWitnesses(const PartitionChange& change, Partition* partition) {
  constexpr int kMaxFormerWitnessCount = 12;
  auto& ids = *partition->mutable_former_witness_ids();
  ids.MergeFrom(partition->witness_ids());
  const auto is_witness = [&](NodeId id) {
    return std::ranges::count(change.witness_ids(), id) != 0;
  };
  ids.erase(std::remove_if(ids.begin(), ids.end(), is_witness), ids.end());
  if (ids.size() > kMaxFormerWitnessCount)
    ids.erase(ids.begin(), ids.end() - kMaxFormerWitnessCount);
}

bool SetWitnesses(const PartitionChange& change, Partition* partition) {
  if (change.witness_version() != partition->witness_version()) return false;
  if (partition->witness_log_epoch() != 0) RecordFormerWitnesses(change, partition);
  *partition->mutable_witness_ids() = change.witness_ids();
  *partition->mutable_lease_voter_ids() = change.lease_voter_ids();
  partition->set_witness_version(partition->witness_version() + 1);
  return true;
}

bool SetRefusal(Partition::Refusal refusal, Partition* partition) {
  if (partition->refusal() == refusal || partition->refusal() == Partition::DIVERGED_COPY) {
    return false;
  }
  partition->set_refusal(refusal);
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
  const bool is_latest_boot = get_leaf(requester->node_id()).boot_id == request.requester_boot_id();
  switch (change.kind()) {
    case PartitionChange::CONFIRM_PRIMARY:
      return is_primary &&
             ConfirmPrimary(request.requester_boot_id(), change, get_leaf, requester, partition);
    case PartitionChange::ADMIT_COPY:
      if (!names_replica || get_leaf(copy->node_id()).is_down) return false;
      if (copy->in_sync() && copy->boot_id() == change.boot_id()) return false;
      copy->set_in_sync(true);
      copy->set_boot_id(change.boot_id());
      copy->clear_missed_restart();
      RetireMissedPromotion(copy);
      SetWitnessLogEpoch(0, partition);
      return true;
    case PartitionChange::DROP_COPY:
      // If the requester has restarted since, the copy may be the only one with a current disk.
      if (!is_latest_boot || (!names_replica && copy != requester)) return false;
      if (copy->in_sync() && copy->missed_promotion().new_epoch() == 0) {
        *copy->mutable_missed_promotion() = change.restart_point();
      }
      return DropCopy(get_leaf, copy, partition);
    case PartitionChange::HAND_OVER:
      if (!names_replica || copy->node_id() != partition->move_target_node_id()) return false;
      if (!IsCopyAvailable(*copy, get_leaf)) return false;
      SetPrimary(copy->node_id(), partition);
      return true;
    case PartitionChange::SET_WITNESSES:
      return is_confirmed && SetWitnesses(change, partition);
    case PartitionChange::REPORT_REFUSAL:
      return is_primary && is_latest_boot && SetRefusal(change.refusal(), partition);
    case PartitionChange::NOMINATE_CANDIDATE:
      return !is_primary && is_latest_boot &&
             NominateCandidate(requester->node_id(), get_leaf, partition);
    case PartitionChange::CONFIRM_CANDIDATE:
      if (!is_latest_boot || requester->node_id() != partition->candidate_node_id()) return false;
      ConfirmCandidate(request.requester_boot_id(), change, requester, partition);
      return true;
    case PartitionChange::REPORT_WITNESS_LOG_GAP:
      return is_confirmed && SetWitnessLogGap(partition);
    case PartitionChange::REPORT_LOSS_POINT:
      return is_confirmed && SetLossPoint(change, partition);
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

// The primary then compares that copy with its own, and an operator can choose it.
bool ListCopy(const PartitionChanges& request, const PartitionChange& change, LeafLookup get_leaf,
              Partition* partition) {
  const NodeId node_id = request.requester_node_id();
  if (change.epoch() != partition->epoch() || get_leaf(node_id).is_down ||
      !AddCopy({node_id, static_cast<ShardIndex>(change.shard())}, partition)) {
    return false;
  }
  Copy& copy = *FindMutableCopy(node_id, partition);
  copy.set_boot_id(request.requester_boot_id());
  copy.set_drop_epoch(partition->forced_epoch());
  return true;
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

bool HasStaleCopy(const Partition& partition, Epoch max_drop_epoch) {
  return std::ranges::any_of(partition.copies(), [&](const Copy& copy) {
    return !copy.in_sync() && copy.boot_id() != 0 && GetFirstMissedEpoch(copy) <= max_drop_epoch;
  });
}

bool IsServing(const Partition& partition, LeafLookup get_leaf) {
  return partition.is_primary_started() && partition.refusal() == Partition::NO_REFUSAL &&
         IsPrimaryAvailable(partition, get_leaf);
}

bool NeedsCandidate(const Partition& partition, LeafLookup get_leaf) {
  if (partition.witness_log_epoch() == 0) return false;
  switch (partition.refusal()) {
    case Partition::OLD_DISK:
    case Partition::DAMAGED_LOG:
    case Partition::EMPTY_COPY:
      return true;
    case Partition::DIVERGED_COPY:
    case Partition::UNWITNESSED_COPY:
      return false;
    default:
      return get_leaf(partition.primary_node_id()).is_down;
  }
}

std::string_view DescribeRefusal(Partition::Refusal refusal) {
  switch (refusal) {
    case Partition::NO_PARTNER:
      return "the leaf has restarted, and neither its partner nor its witnesses together with all "
             "aggregators show that its disk is current; start the missing nodes";
    case Partition::NO_WITNESS_QUORUM:
      return "the leaf has restarted with the only copy, and too few of its witnesses answer; "
             "start the missing nodes";
    case Partition::OLD_DISK:
      return "the leaf's disk is old: other nodes know of later records; start its partner, or "
             "start it with its current disk";
    case Partition::DAMAGED_LOG:
      return "the leaf's log is damaged, and no copy with an intact log answers; start its partner";
    case Partition::EMPTY_COPY:
      return "the leaf's copy is empty, because its disk is old or was damaged; start its partner. "
             "ATTACH LEAF ... FORCE then continues from the partner's copy, and from the empty one "
             "only after REMOVE LEAF ... FORCE of the partner";
    case Partition::DIVERGED_COPY:
      return "another copy has committed records that the primary lacks; choose one copy with "
             "ATTACH LEAF ... FORCE";
    case Partition::UNWITNESSED_COPY:
      return "the leaf had the only copy under release 0.2.0, so no node can tell whether its disk "
             "is current; if it is, run ATTACH LEAF ... FORCE";
    default:
      return {};
  }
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
  if (const NodeId candidate_id = partition->candidate_node_id();
      candidate_id != 0 &&
      (get_leaf(candidate_id).is_down || !NeedsCandidate(*partition, get_leaf))) {
    AdvanceEpoch(partition);
    return true;
  }
  if (partition->copies().empty() || !get_leaf(partition->primary_node_id()).is_down) return false;
  const Copy* successor = FindSuccessor(*partition, get_leaf);
  if (successor == nullptr) return false;
  ReplaceFailedPrimary(successor->node_id(), partition);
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
    is_changed |= change.kind() == PartitionChange::REPORT_UNLISTED_COPY
                      ? ListCopy(request, change, get_leaf, partition)
                      : ApplyPartitionChange(request, change, get_leaf, partition);
  }
  return is_changed;
}

bool AddCopy(rpc::Endpoint endpoint, Partition* partition) {
  if (partition->copies().empty() || FindCopy(*partition, endpoint.node_id) != nullptr) {
    return false;
  }
  // The leaf may have had a copy before.
  ExpirePromotions(partition->primary_epoch(), AppendCopy(endpoint, partition));
  AdvanceEpoch(partition);
  return true;
}

bool RemoveCopy(NodeId node_id, LeafLookup get_leaf, Partition* partition) {
  auto& copies = *partition->mutable_copies();
  const auto copy = std::ranges::find(copies, node_id, &Copy::node_id);
  if (copy == copies.end() || node_id == partition->primary_node_id()) return false;
  if (copy->in_sync() && !IsPrimaryAvailable(*partition, get_leaf)) return false;
  MarkOutOfSync(&*copy, partition);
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
  for (Copy& copy : *partition->mutable_copies()) {
    if (&copy != survivor) MarkOutOfSync(&copy, partition);
  }
  const Epoch missed_epoch = survivor->in_sync()
                                 ? partition->epoch() + 1
                                 : std::max<Epoch>(GetFirstMissedEpoch(*survivor), 1);
  if (partition->unrepaired_epoch() == 0 || missed_epoch < partition->unrepaired_epoch()) {
    partition->set_unrepaired_epoch(missed_epoch);
  }
  survivor->set_in_sync(true);
  if (partition->refusal() == Partition::DIVERGED_COPY) {
    ExpirePromotions(survivor->failover_epoch(), survivor);
    survivor->clear_missed_promotion();
    survivor->clear_earlier_missed_promotions();
    partition->set_has_lost_diverged_copy(true);
  }
  survivor->set_boot_id(leaf.boot_id);
  SetPrimary(node_id, partition);
  partition->set_loss_epoch(partition->epoch());
  // The witnesses' records may be those of the history that the operator has rejected.
  if (partition->refusal() == Partition::DIVERGED_COPY) {
    SetWitnessLogEpoch(partition->epoch(), partition);
  }
  partition->clear_drop_epoch();
  partition->clear_refusal();
  return true;
}

void SkipLostEpochs(uint64_t count, Partition* partition) {
  if (partition->epoch() == 0) return;
  if (partition->forced_epoch() == 0) partition->set_first_skipped_epoch(partition->epoch() + 1);
  partition->set_epoch(partition->epoch() + count);
  partition->set_forced_epoch(partition->epoch());
  partition->clear_candidate_node_id();
  partition->clear_is_primary_started();
}

bool IsSkippedEpoch(const Partition& partition, Epoch epoch) {
  return epoch >= partition.first_skipped_epoch() && epoch < partition.forced_epoch();
}

bool EndRepair(Partition* partition) {
  if (partition->unrepaired_epoch() == 0) return false;
  partition->clear_unrepaired_epoch();
  partition->clear_has_lost_diverged_copy();
  partition->clear_has_unverified_tail();
  return true;
}

}  // namespace twinleaf::topology
