#ifndef TWINLEAF_TESTS_UNIT_REPLICATION_FAKE_MASTER_H_
#define TWINLEAF_TESTS_UNIT_REPLICATION_FAKE_MASTER_H_

#include <absl/functional/function_ref.h>

#include <map>
#include <set>
#include <vector>

#include "base/weak_pointer.h"
#include "io/environment.h"
#include "tests/support/simulated_io/scheduler.h"
#include "topology/control_client.h"
#include "topology/partition_rules.h"

namespace twinleaf::replication {

class FakeControlClient;

// A master outside the simulated processes, which applies the production partition rules. It
// declares a leaf down after 600 ms without ReportShardProgress().
class FakeMaster {
 public:
  using Rule = absl::FunctionRef<bool(topology::LeafLookup, topology::Partition*)>;

  explicit FakeMaster(simulated_io::Scheduler* scheduler);

  const topology::ClusterMapPointer& map() const { return map_; }
  topology::LeafState GetLeaf(NodeId node_id) const;

  // Nodes are added in the order of their ids.
  void AddNode(NodeId node_id, topology::Node::Role role);
  void AddPartition(const std::vector<NodeId>& node_ids);

  // Applies a rule to one partition and publishes the result. Returns what the rule returns.
  bool ApplyRule(PartitionId id, Rule rule);
  void ApplyRequest(const topology::PartitionChanges& request);
  void RegisterBoot(NodeId node_id, BootId boot_id);
  void SetVoters(const std::vector<NodeId>& node_ids);
  void SetDown(NodeId node_id, bool is_down);

  // Without a master nothing is detected or changed. Maps still spread.
  bool is_available = true;
  bool detects_failures = true;
  // These nodes reach neither the master nor the voters, and get no new map.
  std::set<NodeId> disconnected_node_ids;
  // These nodes get no new map.
  std::set<NodeId> uninformed_node_ids;
  // Requests end with an unknown outcome and are put into `held_requests`.
  bool holds_requests = false;
  std::vector<topology::PartitionChanges> held_requests;

 private:
  friend class FakeControlClient;

  bool IsReachable(NodeId node_id) const {
    return is_available && !disconnected_node_ids.contains(node_id);
  }
  topology::Node* FindNode(NodeId node_id);
  Duration DrawDelay();
  void HandleProgress(NodeId node_id, BootId boot_id);
  void HandleTick();
  void Publish();
  void SendMap();

  simulated_io::Scheduler* scheduler_;
  topology::ClusterState state_;
  topology::ClusterMapPointer map_;
  std::vector<WeakPointer<FakeControlClient>> clients_;
  std::map<NodeId, Duration> progress_times_;
};

class FakeControlClient final : public topology::ControlClient {
 public:
  // `saved_map` is what the node has on its disk.
  FakeControlClient(FakeMaster* master, io::EventLoop* loop, NodeId node_id, BootId boot_id,
                    topology::ClusterMapPointer saved_map);

  NodeId GetNodeId() const override { return node_id_; }
  const topology::ClusterMapPointer& GetMap() const override { return map_; }
  void AddMapListener(Task listener) override { listeners_.push_back(std::move(listener)); }
  void ReportNewerMap(NodeId, uint64_t) override {}
  void SynchronizeMap(StatusCallback callback) override;
  void FetchMapFromPeers(VersionCallback) override {}
  void SynchronizeMapWithVoters(StatusCallback) override {}
  void QueryEpochs(EpochCallback callback) override;
  void SubmitChange(topology::MapChange change, StatusCallback callback) override;
  void ReportUnresponsiveNode(NodeId node_id) override { reported_node_ids.insert(node_id); }
  bool HasMaster() const override { return master_->IsReachable(node_id_); }
  void ReportShardProgress(const topology::ShardProgress&) override {
    master_->HandleProgress(node_id_, boot_id_);
  }
  void SetStatusProvider(StatusProvider provider) override {
    status_provider = std::move(provider);
  }
  void QueryClusterStatus(ClusterStatusCallback) override {}
  void BecomeMaster(bool, StatusCallback) override {}

  StatusProvider status_provider;
  std::set<NodeId> reported_node_ids;

 private:
  friend class FakeMaster;

  void ReceiveMap(const topology::ClusterMapPointer& map);

  FakeMaster* master_;
  io::EventLoop* loop_;
  NodeId node_id_;
  BootId boot_id_;
  topology::ClusterMapPointer map_;
  std::vector<Task> listeners_;
  WeakPointerFactory<FakeControlClient> weak_factory_{this};
};

}  // namespace twinleaf::replication

#endif  // TWINLEAF_TESTS_UNIT_REPLICATION_FAKE_MASTER_H_
