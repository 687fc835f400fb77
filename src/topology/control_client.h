#ifndef TWINLEAF_TOPOLOGY_CONTROL_CLIENT_H_
#define TWINLEAF_TOPOLOGY_CONTROL_CLIENT_H_

#include <absl/functional/any_invocable.h>

#include <cstdint>
#include <optional>
#include <vector>

#include "base/identifiers.h"
#include "base/task.h"
#include "base/time.h"
#include "topology/cluster_map.h"
#include "topology/cluster_status.h"

namespace twinleaf::topology {

// What a leaf shard has measured since its previous report.
struct ShardProgress {
  // The finished writes of the log, and the sum of their durations.
  int sync_count = 0;
  Duration sync_duration{};
  // The row store refuses new writes.
  bool is_write_stalled = false;
  // Why the row store cannot flush or compact.
  Status store_error;
};

// One shard's access to the control plane of its node. Used only on that shard's loop, where all
// callbacks run too, never inside a call to this class.
class ControlClient {
 public:
  using StatusProvider = absl::AnyInvocable<void(NodeStatus&)>;
  using VersionCallback = absl::AnyInvocable<void(uint64_t)>;
  using ClusterStatusCallback = absl::AnyInvocable<void(ClusterStatus)>;
  using EpochCallback = absl::AnyInvocable<void(std::vector<Epoch>)>;

  virtual ~ControlClient() = default;

  virtual NodeId GetNodeId() const = 0;

  // Returns the newest committed map that this shard has received; never null. It has version 0
  // and no partitions until the node has joined. The reference is valid until the task ends.
  virtual const ClusterMapPointer& GetMap() const = 0;

  // `listener` runs after GetMap() has changed. Versions can be skipped.
  virtual void AddMapListener(Task listener) = 0;

  // Returns false once this node has lost its master, until it knows of another.
  virtual bool HasMaster() const = 0;

  // Returns the latest time at which this node is known to have had all of a master's versions.
  // Unlike HasMaster(), it shows a pause of this node.
  virtual MonotonicTime GetConfirmationTime() const { return MonotonicTime::max(); }

  // Returns a time that this node's wall clock and that of at least one other node have reached, or
  // nothing until a master has answered this boot. A deletion by age takes its cutoff from here,
  // so that one wrong clock can only delay it. Never waits, and continues without a master.
  virtual std::optional<WallTime> GetConfirmedWallTime() const { return std::nullopt; }

  // Returns the median of the nodes' wall clocks if `local_time`, which is this node's present wall
  // time, deviates from it, and otherwise `local_time`. Times that name a restorable moment come
  // from here, so that one wrong clock does not change them. Never waits.
  virtual WallTime CorrectWallTime(WallTime local_time) const { return local_time; }

  // Reports that `node_id` knows `version`. The node fetches it if it is newer than its own.
  virtual void ReportNewerMap(NodeId node_id, uint64_t version) = 0;

  // Runs `callback` once GetMap() holds every change that was acknowledged before this call, or
  // with errors::kNoMaster if that cannot be established within a short timeout.
  virtual void SynchronizeMap(StatusCallback callback) = 0;

  // Runs `callback` once GetMap() is as new as the map of every aggregator and voter that answers
  // within a short timeout. Needs no master. The aggregator that acknowledged a change has it.
  // Its argument is the newest version that a majority of the voters has reported, or zero.
  virtual void FetchMapFromPeers(VersionCallback callback) = 0;

  // Like SynchronizeMap(), but it needs no master. Instead, a quorum of the voters must have
  // accepted no version after the newest one that a node has.
  virtual void SynchronizeMapWithVoters(StatusCallback callback) = 0;

  // Runs `callback` with an epoch for each partition id that is no lower than any that was
  // committed before this node started. Waits until a master or a quorum of the voters answers.
  virtual void QueryEpochs(EpochCallback callback) = 0;

  // Asks the master for `change`. On success GetMap() includes it. errors::kNoMaster means that
  // nothing changed; errors::kOutcomeUnknown, that the master failed while it held the request.
  virtual void SubmitChange(MapChange change, StatusCallback callback) = 0;

  // Tells the master that `node_id` does not answer this shard. Repeat it while that is so.
  virtual void ReportUnresponsiveNode(NodeId node_id) = 0;

  // Tells the control shard that this leaf shard's loop and disk make progress. A leaf with a
  // shard that has not called this for the failure timeout reports itself as failed.
  virtual void ReportShardProgress(const ShardProgress& progress) = 0;

  // `provider` appends this shard's copies to its argument whenever a node asks for the status.
  virtual void SetStatusProvider(StatusProvider provider) = 0;

  // Asks every node for its status, and waits briefly for silent ones. Needs no master.
  virtual void QueryClusterStatus(ClusterStatusCallback callback) = 0;

  // Makes this aggregator the master. With `force` it needs no quorum of the voters: it continues
  // from the newest map that it can reach, so changes that only the others hold are lost.
  virtual void BecomeMaster(bool force, StatusCallback callback) = 0;
};

}  // namespace twinleaf::topology

#endif  // TWINLEAF_TOPOLOGY_CONTROL_CLIENT_H_
