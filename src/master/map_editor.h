#ifndef TWINLEAF_MASTER_MAP_EDITOR_H_
#define TWINLEAF_MASTER_MAP_EDITOR_H_

#include <span>
#include <string>
#include <string_view>

#include "base/identifiers.h"
#include "base/time.h"
#include "topology/cluster_map.h"
#include "topology/placement.h"

namespace twinleaf::master {

// The next version of the map while it is being built, with the edits that several of the master's
// policies share.
class MapEditor {
 public:
  // `state` has the version of the last proposal.
  MapEditor(topology::ClusterState* state, WallTime time) : state_(state), time_(time) {}

  topology::ClusterState& state() const { return *state_; }
  topology::Node* FindNode(NodeId node_id) const { return FindMutableNode(*state_, node_id); }

  // Appends to the history, from which the oldest events are dropped.
  void AddEvent(std::string_view kind, std::string_view node_name, std::string detail = {});

  // Call it before the map forgets the present boot of `node`.
  void RecordEndOfBoot(const topology::Node& node);

  // Makes `first` and `second` partners, and leaves their former partners without one.
  void PairLeaves(topology::Node& first, topology::Node& second);
  void UnpairLeaf(topology::Node& leaf);

  // Gives `replacement`, which becomes a member, the partner and the partitions of `leaf`.
  void ReplaceLeaf(topology::Node& leaf, topology::Node& replacement);

  // Makes `target_id` the home of the partitions whose home is `source_id`.
  void TransferHomes(NodeId source_id, NodeId target_id);
  void ApplyMoves(std::span<const topology::PartitionMove> moves);

 private:
  topology::ClusterState* state_;
  WallTime time_;
};

}  // namespace twinleaf::master

#endif  // TWINLEAF_MASTER_MAP_EDITOR_H_
