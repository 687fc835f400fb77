#include "topology/map_delta.h"

#include <algorithm>
#include <memory>
#include <numeric>
#include <string>
#include <utility>
#include <vector>

#include "base/errors.h"
#include "topology/cluster_map.h"
#include "topology/term_history.h"

namespace twinleaf::topology {
namespace {

using google::protobuf::RepeatedPtrField;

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

template <typename Message>
using MessageList = std::vector<std::shared_ptr<const Message>>;

// Returns the new owner of the messages of `field`, which needs ReleaseMessages() from then on.
template <typename Message>
auto ShareMessages(const RepeatedPtrField<Message>& field) {
  auto messages = std::make_shared<MessageList<Message>>();
  for (const Message& message : field) messages->emplace_back(&message);
  return messages;
}

// Appends pointers to `messages` to `field`, which needs ReleaseMessages() from then on.
template <typename Message>
void ReferenceMessages(const MessageList<Message>& messages, RepeatedPtrField<Message>& field) {
  field.Reserve(static_cast<int>(messages.size()));
  for (const auto& message : messages) {
    field.UnsafeArenaAddAllocated(const_cast<Message*>(message.get()));
  }
}

// Empties `field` without deleting its messages.
template <typename Message>
void ReleaseMessages(RepeatedPtrField<Message>& field) {
  field.UnsafeArenaExtractSubrange(0, field.size(), nullptr);
}

auto ApplyNodeChanges(const MapDelta& delta, const MessageList<Node>& base) {
  auto nodes = std::make_shared<MessageList<Node>>(base);
  for (const NodeId node_id : delta.deleted_node_ids()) {
    std::erase_if(*nodes, [&](const auto& node) { return node->id() == node_id; });
  }
  for (const Node& node : delta.changes().nodes()) {
    auto position = std::ranges::lower_bound(*nodes, node.id(), {}, &Node::id);
    if (position == nodes->end() || (*position)->id() != node.id()) {
      position = nodes->emplace(position);
    }
    *position = std::make_shared<Node>(node);
  }
  return nodes;
}

auto ApplyEventChanges(const MapDelta& delta, const MessageList<ClusterEvent>& base) {
  auto events = std::make_shared<MessageList<ClusterEvent>>(
      base.begin() + delta.deleted_event_count(), base.end());
  for (const ClusterEvent& event : delta.changes().events()) {
    events->push_back(std::make_shared<ClusterEvent>(event));
  }
  return events;
}

std::shared_ptr<const CatalogState> ApplyCatalogChanges(
    const MapDelta& delta, const std::shared_ptr<const CatalogState>& base) {
  const CatalogState& changes = delta.changes().catalog();
  if (base != nullptr && changes.version() == base->version() && changes.entries().empty() &&
      delta.deleted_catalog_keys().empty()) {
    return base;
  }
  auto catalog = std::make_shared<CatalogState>();
  if (base != nullptr) *catalog = *base;
  catalog->set_version(changes.version());
  auto& entries = *catalog->mutable_entries();
  for (const std::string& key : delta.deleted_catalog_keys()) entries.erase(key);
  for (const auto& [key, value] : changes.entries()) entries[key] = value;
  return catalog;
}

Status CheckDeltaFits(const MapDelta& delta, const ClusterState& state) {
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
  return OkStatus();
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
  std::vector<PartitionId> partition_ids(target.partitions_size());
  std::iota(partition_ids.begin(), partition_ids.end(), 0);
  return ComputeDelta(base, target, partition_ids);
}

MapDelta ComputeDelta(const ClusterState& base, const ClusterState& target,
                      std::span<const PartitionId> partition_ids) {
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
  std::string base_bytes;
  std::string target_bytes;
  for (const PartitionId partition_id : partition_ids) {
    const auto id = static_cast<int>(partition_id);
    base.partitions(id).SerializeToString(&base_bytes);
    target.partitions(id).SerializeToString(&target_bytes);
    if (base_bytes == target_bytes) continue;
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

ClusterMap::ClusterMap(ClusterState state) : state_(std::move(state)) {
  loss_epoch_sum_ = SumLossEpochs(state_);
  nodes_ = ShareMessages(state_.nodes());
  events_ = ShareMessages(state_.events());
  if (state_.has_catalog()) catalog_.reset(&state_.catalog());
  PartitionTable::Changes partitions;
  for (const Partition& partition : state_.partitions()) {
    partitions.emplace_back(partitions.size(), &partition);
  }
  partitions_ = partitions_.ApplyChanges(std::move(partitions));
}

ClusterMap::~ClusterMap() {
  ReleaseMessages(*state_.mutable_nodes());
  ReleaseMessages(*state_.mutable_partitions());
  ReleaseMessages(*state_.mutable_events());
  state_.unsafe_arena_release_catalog();
}

std::shared_ptr<ClusterMap> ClusterMap::ApplyOtherChanges(const MapDelta& delta) const {
  const ClusterState& changes = delta.changes();
  auto map = std::make_shared<ClusterMap>(ClusterState());
  ClusterState& state = map->state_;
  CopySmallFields(changes, state);
  *state.mutable_home_leaf_ids() =
      (changes.home_leaf_ids().empty() ? state_ : changes).home_leaf_ids();
  const ClusterState& removals = delta.changes_removed_nodes() ? changes : state_;
  *state.mutable_removed_nodes() = removals.removed_nodes();
  *state.mutable_forgotten_node_ids() = removals.forgotten_node_ids();

  const bool keeps_nodes = changes.nodes().empty() && delta.deleted_node_ids().empty();
  map->nodes_ = keeps_nodes ? nodes_ : ApplyNodeChanges(delta, *nodes_);
  ReferenceMessages(*map->nodes_, *state.mutable_nodes());
  const bool keeps_events = changes.events().empty() && delta.deleted_event_count() == 0;
  map->events_ = keeps_events ? events_ : ApplyEventChanges(delta, *events_);
  ReferenceMessages(*map->events_, *state.mutable_events());
  map->catalog_ = ApplyCatalogChanges(delta, catalog_);
  state.unsafe_arena_set_allocated_catalog(const_cast<CatalogState*>(map->catalog_.get()));
  return map;
}

ClusterMapPointer ClusterMap::OmitPartitions() const {
  MapDelta delta;
  CopySmallFields(state_, *delta.mutable_changes());
  return ApplyOtherChanges(delta);
}

StatusOr<ClusterMapPointer> ClusterMap::CreateFromDelta(const ClusterMapPointer& base,
                                                        const MapDelta& delta) {
  TL_RETURN_IF_ERROR(CheckDeltaFits(delta, base->state_));
  std::shared_ptr<ClusterMap> map = base->ApplyOtherChanges(delta);
  map->loss_epoch_sum_ = base->loss_epoch_sum_;
  RepeatedPtrField<Partition>& partitions = *map->state_.mutable_partitions();
  partitions.Reserve(base->state_.partitions_size());
  for (const Partition& partition : base->state_.partitions()) {
    partitions.UnsafeArenaAddAllocated(const_cast<Partition*>(&partition));
  }
  PartitionTable::Changes changed_partitions;
  for (const MapDelta::ChangedPartition& changed : delta.partitions()) {
    auto partition = std::make_shared<Partition>(changed.partition());
    map->loss_epoch_sum_ +=
        partition->loss_epoch() - partitions[static_cast<int>(changed.id())].loss_epoch();
    partitions.pointer_begin()[changed.id()] = partition.get();
    changed_partitions.emplace_back(changed.id(), std::move(partition));
  }
  map->partitions_ = base->partitions_.ApplyChanges(std::move(changed_partitions));
  return map;
}

}  // namespace twinleaf::topology
