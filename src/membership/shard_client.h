#ifndef TWINLEAF_MEMBERSHIP_SHARD_CLIENT_H_
#define TWINLEAF_MEMBERSHIP_SHARD_CLIENT_H_

#include <absl/functional/any_invocable.h>

#include <atomic>
#include <cstdint>
#include <deque>
#include <map>
#include <mutex>
#include <optional>

#include "io/environment.h"
#include "membership/epoch_poller.h"
#include "membership/map_distributor.h"
#include "membership/master_host.h"
#include "membership/master_link.h"
#include "membership/prober.h"
#include "membership/status_collector.h"
#include "membership/version_poller.h"
#include "topology/control_client.h"

namespace twinleaf::membership {

// Carries a shard's calls to the control loop, and maps and results back. Both travel as posted
// tasks in order, so a callback finds the map that its result refers to.
class ShardClient final : public topology::ControlClient {
 public:
  // The parts of the agent. Only tasks on `loop` use them.
  struct Services {
    io::EventLoop* loop = nullptr;
    MapDistributor* distributor = nullptr;
    MasterLink* link = nullptr;
    MasterHost* host = nullptr;
    Prober* prober = nullptr;
    StatusCollector* collector = nullptr;
    VersionPoller* version_poller = nullptr;
    EpochPoller* epoch_poller = nullptr;
  };

  ShardClient(const io::Environment& environment, NodeId node_id, Services services);

  NodeId GetNodeId() const override { return node_id_; }
  const topology::ClusterMapPointer& GetMap() const override { return map_; }
  void AddMapListener(Task listener) override;
  bool HasMaster() const override { return has_master_.load(std::memory_order_relaxed); }
  MonotonicTime GetConfirmationTime() const override { return confirmation_time_; }
  std::optional<WallTime> GetConfirmedWallTime() const override;
  WallTime CorrectWallTime(WallTime local_time) const override;
  void ReportNewerMap(NodeId node_id, uint64_t version) override;
  void SynchronizeMap(StatusCallback callback) override;
  void FetchMapFromPeers(VersionCallback callback) override;
  void SynchronizeMapWithVoters(StatusCallback callback) override;
  void QueryEpochs(EpochCallback callback) override;
  void SubmitChange(topology::MapChange change, StatusCallback callback) override;
  void ReportUnresponsiveNode(NodeId node_id) override;
  void ReportShardProgress(const topology::ShardProgress& progress) override;
  void SetStatusProvider(StatusProvider provider) override;
  void QueryClusterStatus(ClusterStatusCallback callback) override;
  void BecomeMaster(bool force, StatusCallback callback) override;

  // The remaining functions are for the control loop.

  void DeliverMap(topology::ClusterMapPointer map);
  void SetHasMaster(bool has_master) { has_master_.store(has_master, std::memory_order_relaxed); }
  void SetConfirmationTime(MonotonicTime time) { confirmation_time_ = time; }
  void SetRemoteClocks(const std::optional<RemoteClockReading>& remote_clock,
                       const std::optional<ClusterClockReading>& cluster_clock);

  // Runs `callback` on the control loop with the copies that the shard reports.
  void CollectStatus(absl::AnyInvocable<void(topology::NodeStatus)> callback);

  // Call it once per tick. Returns the number of ticks since the shard last reported progress, or
  // zero if it never has.
  int CountStalledTicks();

  // Returns the log writes that the shard has reported since the last call, and its latest state.
  topology::ShardProgress TakeProgress();

 private:
  // Returns a callback for the control loop that runs `callback` on the shard's loop.
  template <typename Result>
  absl::AnyInvocable<void(Result)> BindToShard(absl::AnyInvocable<void(Result)> callback);

  // Returns false if `node_id` was reported a moment ago. Shards may report with every request.
  bool IsReportDue(std::map<NodeId, MonotonicTime>& report_times, NodeId node_id) const;

  io::Environment environment_;
  NodeId node_id_;
  Services services_;

  topology::ClusterMapPointer map_;
  std::deque<Task> listeners_;
  StatusProvider status_provider_;
  std::map<NodeId, MonotonicTime> map_report_times_;
  std::map<NodeId, MonotonicTime> suspicion_times_;

  std::atomic<bool> has_master_ = false;
  std::atomic<MonotonicTime> confirmation_time_ = MonotonicTime::min();
  std::atomic<uint64_t> progress_count_ = 0;
  mutable std::mutex remote_clock_mutex_;
  std::optional<RemoteClockReading> remote_clock_;
  std::optional<ClusterClockReading> cluster_clock_;
  std::mutex progress_mutex_;
  topology::ShardProgress progress_;
  // Used by the control loop.
  uint64_t seen_progress_count_ = 0;
  int stalled_tick_count_ = 0;
};

}  // namespace twinleaf::membership

#endif  // TWINLEAF_MEMBERSHIP_SHARD_CLIENT_H_
