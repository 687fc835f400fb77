#include "topology/map_delta.h"

#include <algorithm>
#include <memory>
#include <string>
#include <vector>

#include "base/errors.h"
#include "topology/cluster_map.h"
#include "topology/term_history.h"

namespace twinleaf::topology {
namespace {

// For messages without map fields, whose encoding is canonical.
bool AreEqual(const google::protobuf::MessageLite& left,
              const google::protobuf::MessageLite& right) {
  return left.SerializeAsString() == right.SerializeAsString();
}

// Copies the fields that every delta holds in full.
void CopySmallFields(const ClusterState& source, ClusterState& target) {
  target.set_cluster_id(source.cluster_id());
  target.set_version(source.version());
  target.set_cluster_version(source.cluster_version());
  target.set_master_id(source.master_id());
  target.set_term(source.term());
  target.set_aggregator_restart_version(source.aggregator_restart_version());
  target.mutable_catalog()->set_version(source.catalog().version());
  *target.mutable_settings() = source.settings();
  *target.mutable_voter_ids() = source.voter_ids();
  *target.mutable_term_starts() = source.term_starts();
  *target.mutable_repaired_table_ids() = source.repaired_table_ids();
  target.set_needs_validation(source.needs_validation());
}

// Copies all other fields except the partitions.
void CopyLargeFields(const ClusterState& source, ClusterState& target) {
  *target.mutable_nodes() = source.nodes();
  *target.mutable_home_leaf_ids() = source.home_leaf_ids();
  *target.mutable_removed_nodes() = source.removed_nodes();
  *target.mutable_forgotten_node_ids() = source.forgotten_node_ids();
  *target.mutable_catalog() = source.catalog();
  *target.mutable_events() = source.events();
}

void AddCatalogChanges(const CatalogState& base, const CatalogState& target, MapDelta& delta) {
  for (const auto& [key, value] : target.entries()) {
    const auto entry = base.entries().find(key);
    if (entry == base.entries().end() || entry->second != value) {
      (*delta.mutable_changes()->mutable_catalog()->mutable_entries())[key] = value;
    }
  }
  for (const auto& [key, value] : base.entries()) {
    if (!target.entries().contains(key)) delta.add_deleted_catalog_keys(key);
  }
  // The order of a Protobuf map differs between processes.
  std::sort(delta.mutable_deleted_catalog_keys()->begin(),
            delta.mutable_deleted_catalog_keys()->end());
}

}  // namespace

MapDelta ComputeDelta(const ClusterState& base, const ClusterState& target) {
  MapDelta delta;
  delta.set_base_version(base.version());
  delta.set_base_term_id(GetTermId(base));
  ClusterState& changes = *delta.mutable_changes();
  CopySmallFields(target, changes);
  for (const Node& node : target.nodes()) {
    const Node* base_node = FindNode(base, node.id());
    if (base_node == nullptr || !AreEqual(*base_node, node)) *changes.add_nodes() = node;
  }
  for (const Node& node : base.nodes()) {
    if (FindNode(target, node.id()) == nullptr) delta.add_deleted_node_ids(node.id());
  }
  for (int id = 0; id < target.partitions_size(); ++id) {
    if (AreEqual(base.partitions(id), target.partitions(id))) continue;
    MapDelta::ChangedPartition& changed = *delta.add_partitions();
    changed.set_id(id);
    *changed.mutable_partition() = target.partitions(id);
  }
  if (!std::ranges::equal(base.home_leaf_ids(), target.home_leaf_ids())) {
    *changes.mutable_home_leaf_ids() = target.home_leaf_ids();
  }
  if (!std::ranges::equal(base.removed_nodes(), target.removed_nodes(), AreEqual) ||
      !std::ranges::equal(base.forgotten_node_ids(), target.forgotten_node_ids())) {
    delta.set_changes_removed_nodes(true);
    *changes.mutable_removed_nodes() = target.removed_nodes();
    *changes.mutable_forgotten_node_ids() = target.forgotten_node_ids();
  }
  AddCatalogChanges(base.catalog(), target.catalog(), delta);
  for (const ClusterEvent& event : target.events()) {
    if (event.map_version() > base.version()) *changes.add_events() = event;
  }
  delta.set_deleted_event_count(base.events_size() + changes.events_size() - target.events_size());
  return delta;
}

Status ApplyDelta(const MapDelta& delta, ClusterState& state) {
  const ClusterState& changes = delta.changes();
  const bool are_ids_valid = std::ranges::all_of(delta.partitions(), [&](const auto& changed) {
    return changed.id() < static_cast<uint32_t>(state.partitions_size());
  });
  if (delta.base_version() != state.version() || delta.base_term_id() != GetTermId(state) ||
      changes.cluster_id() != state.cluster_id() || changes.version() <= state.version() ||
      !are_ids_valid || delta.deleted_event_count() > static_cast<uint32_t>(state.events_size())) {
    return MakeError(errors::kVersionConflict, "a delta from version {} does not fit version {}",
                     delta.base_version(), state.version());
  }
  CopySmallFields(changes, state);
  auto& nodes = *state.mutable_nodes();
  for (const NodeId node_id : delta.deleted_node_ids()) {
    const auto node = std::ranges::find(nodes, node_id, &Node::id);
    if (node != nodes.end()) nodes.erase(node);
  }
  for (const Node& node : changes.nodes()) PutNode(state, node);
  for (const MapDelta::ChangedPartition& changed : delta.partitions()) {
    *state.mutable_partitions(static_cast<int>(changed.id())) = changed.partition();
  }
  if (!changes.home_leaf_ids().empty()) *state.mutable_home_leaf_ids() = changes.home_leaf_ids();
  if (delta.changes_removed_nodes()) {
    *state.mutable_removed_nodes() = changes.removed_nodes();
    *state.mutable_forgotten_node_ids() = changes.forgotten_node_ids();
  }
  auto& entries = *state.mutable_catalog()->mutable_entries();
  for (const std::string& key : delta.deleted_catalog_keys()) entries.erase(key);
  for (const auto& [key, value] : changes.catalog().entries()) entries[key] = value;
  state.mutable_events()->DeleteSubrange(0, static_cast<int>(delta.deleted_event_count()));
  state.mutable_events()->MergeFrom(changes.events());
  return OkStatus();
}

ClusterMap::~ClusterMap() {
  if (partition_owner_ == nullptr) return;
  for (auto& partitions = *state_.mutable_partitions(); !partitions.empty();) {
    const Partition* partition = partitions.UnsafeArenaReleaseLast();
    const PartitionId id = partitions.size();
    if (id >= partition_owner_->partition_count() ||
        partition != &partition_owner_->GetPartition(id)) {
      delete partition;
    }
  }
}

StatusOr<ClusterMapPointer> ClusterMap::CreateFromDelta(const ClusterMapPointer& base,
                                                        const MapDelta& delta) {
  // Beyond this part of the partitions, a map copies all and becomes the owner for later ones.
  constexpr size_t kCopiedPartitionDivisor = 4;
  const ClusterMapPointer& owner =
      base->partition_owner_ != nullptr ? base->partition_owner_ : base;
  std::vector<bool> is_copied(base->partition_count());
  size_t copied_count = 0;
  for (PartitionId id = 0; id < is_copied.size(); ++id) {
    is_copied[id] = &base->GetPartition(id) != &owner->GetPartition(id);
    if (is_copied[id]) ++copied_count;
  }
  for (const MapDelta::ChangedPartition& changed : delta.partitions()) {
    if (changed.id() < is_copied.size()) is_copied[changed.id()] = true;
  }

  auto map = std::make_shared<ClusterMap>(ClusterState());
  if (copied_count <= is_copied.size() / kCopiedPartitionDivisor) map->partition_owner_ = owner;
  ClusterState& state = map->state_;
  CopySmallFields(base->state(), state);
  CopyLargeFields(base->state(), state);
  state.mutable_partitions()->Reserve(base->state().partitions_size());
  for (PartitionId id = 0; id < is_copied.size(); ++id) {
    const Partition& partition = base->GetPartition(id);
    if (is_copied[id] || map->partition_owner_ == nullptr) {
      *state.add_partitions() = partition;
    } else {
      state.mutable_partitions()->UnsafeArenaAddAllocated(const_cast<Partition*>(&partition));
    }
  }
  TL_RETURN_IF_ERROR(ApplyDelta(delta, state));
  return map;
}

}  // namespace twinleaf::topology
