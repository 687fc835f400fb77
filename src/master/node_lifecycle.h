#ifndef TWINLEAF_MASTER_NODE_LIFECYCLE_H_
#define TWINLEAF_MASTER_NODE_LIFECYCLE_H_

#include <absl/container/flat_hash_map.h>

#include <map>
#include <span>
#include <string_view>

#include "base/identifiers.h"
#include "base/status.h"
#include "master/map_editor.h"

// How nodes enter the map, go down, come up and leave it.
namespace twinleaf::master {

// Returns why a node that describes itself as `description` cannot be in the map now.
Status CheckRegistration(const topology::ClusterState& state, const topology::Node& description);

// Returns the node whose name and role the new node `description` has, or null. A node that is or
// was in the map has no predecessor.
const topology::Node* FindPredecessor(const topology::ClusterState& state,
                                      const topology::Node& description);

// Adds the node, or updates its addresses and boot id. It takes over from a node of the same name
// that is down, which is the same machine with another disk. Does nothing if the check fails.
void RegisterNode(MapEditor& editor, const topology::Node& description);

// Marks degraded leaves and the nodes in `failed_nodes` as down, and the others as up. A detached
// or stopping leaf is down from the moment at which no partition needs it.
void UpdateNodeStates(MapEditor& editor, const std::map<NodeId, std::string_view>& failed_nodes);

// By leaf, the last time at which it had a copy of a partition that needed reconciliation. No other
// partition loses a copy.
using CopyTimes = absl::flat_hash_map<NodeId, Duration>;
void RecordCopyTimes(const topology::ClusterState& state,
                     std::span<const PartitionId> partition_ids, Duration now,
                     CopyTimes& copy_times);

// Deletes the nodes that are being removed and have no copies left. With a binary log, a leaf stays
// until the current file has begun without it.
void DeleteRemovedNodes(MapEditor& editor, Duration now, CopyTimes& copy_times);

}  // namespace twinleaf::master

#endif  // TWINLEAF_MASTER_NODE_LIFECYCLE_H_
