#include "master/node_lifecycle.h"

#include <fmt/core.h>

#include <algorithm>
#include <string>

#include "base/cluster_version.h"
#include "base/errors.h"
#include "master/copy_index.h"
#include "topology/change_log_state.h"

namespace twinleaf::master {
namespace {

using topology::ClusterState;
using topology::Node;
using topology::Partition;

constexpr int kMaxRemovedNodeCount = 32;

// Returns the other node that has the name of `description`, or null.
const Node* FindNamesake(const ClusterState& state, const Node& description) {
  const auto namesake = std::ranges::find_if(state.nodes(), [&](const Node& node) {
    return node.id() != description.id() && node.name() == description.name() &&
           node.assignment() != Node::REMOVING;
  });
  return namesake == state.nodes().end() ? nullptr : &*namesake;
}

uint32_t FindFreeOrdinal(const ClusterState& state) {
  uint32_t ordinal = 0;
  while (std::ranges::any_of(state.nodes(), [&](const Node& node) {
    return node.role() == Node::AGGREGATOR && node.ordinal() == ordinal;
  })) {
    ++ordinal;
  }
  return ordinal;
}

// ADD LEAF needs the description of a leaf that was running. One aggregator stays too, because
// AggregatorPoller::PollRouting() must know that any was removed.
void ForgetOldestRemovedNode(ClusterState& state) {
  auto& nodes = *state.mutable_removed_nodes();
  if (std::ranges::count_if(nodes, &Node::is_down) <= kMaxRemovedNodeCount) return;
  const bool has_other_aggregator = std::ranges::count(nodes, Node::AGGREGATOR, &Node::role) > 1;
  const auto oldest = std::ranges::find_if(nodes, [&](const Node& node) {
    return node.is_down() && (node.role() == Node::LEAF || has_other_aggregator);
  });
  state.add_forgotten_node_ids(oldest->id());
  nodes.erase(oldest);
}

// A partition needs the leaf while the leaf is its primary, and until its next primary has started.
bool IsLeafNeeded(const ClusterState& state, CopyIndex& copies, NodeId leaf_id) {
  return std::ranges::any_of(copies.GetPartitions(leaf_id), [&](const Partition& partition) {
    return FindCopy(partition, leaf_id)->in_sync() &&
           (partition.primary_node_id() == leaf_id ||
            !IsServing(partition, topology::MakeLeafLookup(state)));
  });
}

}  // namespace

Status CheckRegistration(const ClusterState& state, const Node& description) {
  const Release release{description.release(),
                        {description.min_cluster_version(), description.max_cluster_version()}};
  TL_RETURN_IF_ERROR(CheckVersionIsSupported(release, DecodeClusterVersion(state.cluster_version()),
                                             "the cluster"));
  // A replaced leaf that returns may hold the only copy of a partition.
  const Node* node = FindNode(state, description.id());
  if (node != nullptr && node->assignment() == Node::REMOVING) return OkStatus();
  const Node* namesake = FindNamesake(state, description);
  if (namesake != nullptr && (!namesake->is_down() || namesake->role() != description.role())) {
    return MakeError(errors::kInvalidArgument, "the node at {} already has the name '{}'",
                     namesake->address(), namesake->name());
  }
  if (node == nullptr && namesake != nullptr && description.assignment() == Node::WITNESS &&
      (namesake->assignment() == Node::MEMBER || namesake->assignment() == Node::DETACHED)) {
    return MakeError(errors::kInvalidArgument,
                     "a leaf with --witness-only cannot take the partitions of '{}'; run REMOVE "
                     "LEAF for that leaf first, or choose another name",
                     namesake->name());
  }
  // A machine that was started with an empty data directory by mistake can return to its own.
  if (WasRemoved(state, description.id()) &&
      (namesake == nullptr || namesake->address() != description.address())) {
    return MakeError(errors::kInvalidArgument,
                     "'{}' was removed from the cluster; to use it again, add it with ADD LEAF or "
                     "start it with an empty data directory",
                     description.name());
  }
  return OkStatus();
}

const Node* FindPredecessor(const ClusterState& state, const Node& description) {
  if (FindNode(state, description.id()) != nullptr || WasRemoved(state, description.id())) {
    return nullptr;
  }
  const Node* namesake = FindNamesake(state, description);
  return namesake != nullptr && namesake->role() == description.role() ? namesake : nullptr;
}

void RegisterNode(MapEditor& editor, const Node& description) {
  ClusterState& state = editor.state();
  if (!CheckRegistration(state, description).ok()) return;
  const bool is_witness_only = description.assignment() == Node::WITNESS;
  if (editor.FindNode(description.id()) == nullptr) {
    Node added;
    added.set_id(description.id());
    added.set_role(description.role());
    added.set_assignment(is_witness_only || description.assignment() == Node::SPARE ? Node::SPARE
                                                                                    : Node::MEMBER);
    added.set_awaits_partitions(added.role() == Node::LEAF && added.assignment() == Node::MEMBER);
    if (added.role() == Node::AGGREGATOR) added.set_ordinal(FindFreeOrdinal(state));
    PutNode(state, added);
    auto& removed_nodes = *state.mutable_removed_nodes();
    const auto removed = std::ranges::find(removed_nodes, description.id(), &Node::id);
    if (removed != removed_nodes.end()) removed_nodes.erase(removed);
    auto& forgotten_ids = *state.mutable_forgotten_node_ids();
    forgotten_ids.erase(std::remove(forgotten_ids.begin(), forgotten_ids.end(), description.id()),
                        forgotten_ids.end());
    editor.AddEvent("node_joined", description.name(), description.address());
  }
  Node& node = *editor.FindNode(description.id());
  if (is_witness_only && node.assignment() == Node::SPARE) node.set_assignment(Node::WITNESS);
  node.set_name(description.name());
  node.set_address(description.address());
  node.set_mysql_address(description.mysql_address());
  node.set_http_address(description.http_address());
  node.set_failure_domain(description.failure_domain());
  node.set_shard_count(description.shard_count());
  node.set_release(description.release());
  node.set_min_cluster_version(description.min_cluster_version());
  node.set_max_cluster_version(description.max_cluster_version());
  if (node.boot_id() != description.boot_id()) {
    editor.RecordEndOfBoot(node);
    node.clear_is_stopping();
    node.set_failure_map_version(state.version() + 1);
  }
  node.set_boot_id(description.boot_id());

  const Node* namesake = FindNamesake(state, description);
  if (namesake == nullptr || !namesake->is_down()) return;
  if (node.assignment() == Node::REMOVING && namesake->address() != node.address()) return;
  Node& predecessor = *editor.FindNode(namesake->id());
  if (node.assignment() != Node::WITNESS) {
    if (node.role() == Node::LEAF && node.partner_id() == 0) editor.ReplaceLeaf(predecessor, node);
    if (node.partner_id() == 0) node.set_assignment(predecessor.assignment());
  }
  editor.UnpairLeaf(predecessor);
  predecessor.set_assignment(Node::REMOVING);
}

void UpdateNodeStates(MapEditor& editor, const std::map<NodeId, std::string_view>& failed_nodes) {
  ClusterState& state = editor.state();
  CopyIndex copies(state);
  for (Node& node : *state.mutable_nodes()) {
    const auto failure = failed_nodes.find(node.id());
    const bool is_leaf = node.role() == Node::LEAF;
    const bool is_released = is_leaf &&
                             (node.is_stopping() || node.assignment() == Node::DETACHED) &&
                             !IsLeafNeeded(state, copies, node.id());
    const bool is_down =
        is_released || failure != failed_nodes.end() || (is_leaf && node.is_degraded());
    if (is_down == node.is_down()) continue;
    node.set_is_down(is_down);
    if (is_down) node.set_failure_map_version(state.version() + 1);
    if (!is_down) {
      editor.AddEvent("node_recovered", node.name());
    } else if (is_released || node.is_stopping()) {
      editor.AddEvent(node.is_stopping() ? "node_stopped" : "leaf_detached", node.name());
    } else if (failure != failed_nodes.end()) {
      editor.AddEvent(is_leaf ? "leaf_failed" : "aggregator_failed", node.name(),
                      std::string(failure->second));
    }
  }
}

void RecordCopyTimes(const ClusterState& state, std::span<const PartitionId> partition_ids,
                     Duration now, CopyTimes& copy_times) {
  for (const PartitionId id : partition_ids) {
    for (const topology::Copy& copy : state.partitions(static_cast<int>(id)).copies()) {
      copy_times[copy.node_id()] = now;
    }
  }
}

void DeleteRemovedNodes(MapEditor& editor, Duration now, CopyTimes& copy_times) {
  // A file lasts 10 s, and its reader starts at a ceiling up to 7 s earlier.
  constexpr Duration kBinaryLogDelay = std::chrono::seconds(25);
  ClusterState& state = editor.state();
  CopyIndex copies(state);
  for (int index = state.nodes_size() - 1; index >= 0; --index) {
    const Node& node = state.nodes(index);
    // A voter stays until it has been replaced, so that candidates still know its address.
    if (node.assignment() != Node::REMOVING || node.id() == state.master_id() ||
        (!node.is_down() && std::ranges::count(state.voter_ids(), node.id()) != 0) ||
        std::ranges::count(state.home_leaf_ids(), node.id()) != 0 ||
        !copies.GetPartitions(node.id()).empty()) {
      continue;
    }
    // A new master, whose time starts at zero, does not know when the last copy has left.
    if (node.role() == Node::LEAF && !node.is_down() &&
        now - copy_times[node.id()] < kBinaryLogDelay &&
        ReadChangeLogState(state.catalog()).has_binary_log()) {
      continue;
    }
    copy_times.erase(node.id());
    editor.AddEvent("node_removed", node.name(),
                    FindNamesake(state, node) == nullptr
                        ? ""
                        : "only its former data directory; the node stays with its new one");
    editor.RecordEndOfBoot(node);
    *state.add_removed_nodes() = node;
    ForgetOldestRemovedNode(state);
    state.mutable_nodes()->DeleteSubrange(index, 1);
  }
}

}  // namespace twinleaf::master
