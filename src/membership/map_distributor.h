#ifndef TWINLEAF_MEMBERSHIP_MAP_DISTRIBUTOR_H_
#define TWINLEAF_MEMBERSHIP_MAP_DISTRIBUTOR_H_

#include <cstdint>
#include <deque>
#include <map>
#include <span>
#include <string>

#include "base/identifiers.h"
#include "base/task.h"
#include "consensus/state_file.h"
#include "io/environment.h"
#include "membership/membership.pb.h"
#include "membership/node_files.h"
#include "rpc/transport.h"
#include "topology/cluster_map.h"

namespace twinleaf::membership {

// Holds the node's newest committed map, exchanges versions with any peer, and keeps a recent one
// on disk. The map never goes back while the node runs; after a restart it can be older.
class MapDistributor {
 public:
  // `saved` is what the map file held. `map_changed` runs after map() has changed.
  MapDistributor(const io::Environment& environment, rpc::Transport* transport,
                 const NodeFiles& files, NodeIdentity identity, Release release,
                 const topology::ClusterState& saved, Task map_changed);

  const topology::ClusterMapPointer& map() const { return map_; }

  // The node's active cluster version. It follows that of map() once the identity file has it, and
  // then `map_changed` runs again.
  ClusterVersion cluster_version() const { return cluster_version_; }

  // Adopts a version that this node has committed as master, and sends it to all nodes that are up.
  // `changed_ids` are the partitions that differ from the previous version of the same term.
  void Publish(const topology::ClusterState& state, std::span<const PartitionId> changed_ids);

  // Fetches `version` from `node_id`, which has it, if it is newer than map().
  void FetchVersion(NodeId node_id, uint64_t version);

  // Runs `callback` once a restart would keep the catalog of map(), which is usually at once.
  void SaveCatalog(Task callback);

  void HandleFetch(NodeId node_id, uint64_t base_version);
  void HandleUpdate(NodeId node_id, MapUpdate update);

 private:
  struct HistoryEntry {
    uint64_t base_version = 0;
    std::string delta;
  };

  void HandleSnapshot(topology::ClusterState state);
  // Logs the cause if `state`, which `delta` or a snapshot has brought, is malformed.
  bool IsValidSuccessor(const topology::ClusterState& previous, const topology::ClusterState& state,
                        const topology::MapDelta* delta) const;
  // Terminates the node, and returns false, if adopting `state` would lose catalog changes.
  bool RequireSameHistory(const topology::ClusterState& state) const;
  void AddToHistory(uint64_t base_version, std::string delta);
  Duration ChooseSaveDelay(const topology::ClusterMap& map) const;
  void SaveMap(Task callback);
  void Adopt(topology::ClusterMapPointer map);
  void ActivateClusterVersion();

  io::Environment environment_;
  rpc::Transport* transport_;
  Task map_changed_;
  NodeIdentity identity_;
  const Release release_;
  ClusterVersion cluster_version_ = identity_.cluster_version();
  bool is_saving_identity_ = false;
  topology::ClusterMapPointer map_;
  // Consecutive deltas that end at map().
  std::deque<HistoryEntry> history_;
  size_t history_size_ = 0;
  // The compressed answers to fetches of map(), by base version or else zero for the whole map.
  std::map<uint64_t, MembershipMessage> cached_answers_;
  // Pending while a fetch is outstanding.
  io::Timer fetch_timer_;
  bool is_fetching_from_master_ = false;
  io::Timer save_timer_;
  MonotonicTime save_time_;  // When `save_timer_` is due.
  uint64_t saved_catalog_version_ = map_->state().catalog().version();
  consensus::StateFileWriter identity_writer_;
  consensus::StateFileWriter map_writer_;
};

}  // namespace twinleaf::membership

#endif  // TWINLEAF_MEMBERSHIP_MAP_DISTRIBUTOR_H_
