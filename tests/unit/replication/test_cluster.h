#ifndef TWINLEAF_TESTS_UNIT_REPLICATION_TEST_CLUSTER_H_
#define TWINLEAF_TESTS_UNIT_REPLICATION_TEST_CLUSTER_H_

#include <deque>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "base/cluster_version.h"
#include "replication/catch_up/copy_service.h"
#include "replication/options.h"
#include "replication/pair/acknowledgement_tracker.h"
#include "replication/replicated_log.h"
#include "replication/witness/witness_server.h"
#include "rpc/messenger.h"
#include "tests/support/simulated_io/simulator.h"
#include "tests/unit/replication/fake_master.h"
#include "tests/unit/replication/history_checker.h"
#include "topology/copy_checker.h"

namespace twinleaf::replication {

class TestCluster;

// A simulated process with one shard.
class TestNode {
 public:
  TestNode(TestCluster* cluster, NodeId id, topology::ClusterMapPointer saved_map);

  Status OpenWitness(TestCluster* cluster);

  simulated_io::Process process;
  io::Environment environment;
  BootId boot_id;
  rpc::Messenger messenger;
  rpc::Transport* transport;
  FakeControlClient control;
  std::optional<FakeControlClient> witness_control;
  std::unique_ptr<WitnessServer> witness;
};

// A leaf that reads and writes every partition that it serves, whatever newer map exists: it acts
// as if clients with the oldest routing reached it.
class TestLeaf final : public TestNode, private PrimaryObserver {
 public:
  TestLeaf(TestCluster* cluster, NodeId id, topology::ClusterMapPointer saved_map);

  Status Open();
  bool IsServing(PartitionId partition) const;
  bool IsStarted(PartitionId partition) const { return partitions_.contains(partition); }
  topology::CopyStatus GetCopyStatus(PartitionId partition);

  std::unique_ptr<storage::RowStore> store;
  rpc::Transport* copy_transport = nullptr;
  std::optional<CopyService> copy_service;
  std::unique_ptr<ReplicatedLog> log;
  int acknowledgement_count = 0;
  int read_count = 0;
  // Writes that were appended and whose primary stopped before they committed.
  int abandoned_write_count = 0;
  bool has_large_commit = false;
  std::map<PartitionId, uint64_t> request_counts;

 private:
  struct StartedPartition {
    WriteId last_write = 0;
    // Set until the first read under a lease: the last write and the write count at the start.
    std::optional<std::pair<WriteId, WriteId>> refusals;
    std::deque<std::pair<Lsn, WriteId>> pending_writes;
    bool is_draining = false;
  };

  void HandlePrimaryStarted(PartitionId partition, Epoch epoch) override;
  void HandleEpochChanged(PartitionId, Epoch) override {}
  void HandlePrimaryStopped(PartitionId partition) override;
  void HandleCommitted(PartitionId partition, Lsn lsn) override;
  void HandleLeaseRestored(PartitionId partition) override { AnswerClients(partition); }
  bool HasLargeCommit(PartitionId) override { return has_large_commit; }
  uint64_t GetRequestCount(PartitionId id) const override {
    return request_counts.contains(id) ? request_counts.at(id) : 0;
  }
  void HandleDrainRequested(PartitionId partition, Task drained) override;
  void AnswerClients(PartitionId partition);
  void RunWorkload();

  TestCluster* cluster_;
  std::map<PartitionId, StartedPartition> partitions_;
  io::Timer workload_timer_;
};

struct ClusterOptions {
  uint64_t seed = 1;
  // Partitions start on leaves 1 and 2, with the even ones primary on leaf 1.
  NodeId leaf_count = 2;
  PartitionId partition_count = 2;
  Duration max_write_interval = std::chrono::milliseconds(20);
  size_t max_value_size = 100;
  Options replication{.checkpoint_log_size = 512 << 10,
                      .max_retained_log_size = 8 << 20,
                      .max_segment_size = 128 << 10,
                      .max_probe_tail_size = 200};
  uint64_t witness_log_limit = kDefaultWitnessLogLimit;
  ClusterVersion active_version = cluster_version::kSupported.max;
  // These leaves send and accept only rows, like those with RocksDB.
  std::set<NodeId> row_copying_leaf_ids;
};

// Leaves with the production log and protocol, an aggregator and a fake master.
class TestCluster {
 public:
  static constexpr NodeId kAggregatorId = 100;
  // Runs, but is down in the map, so that no promotion can rely on the aggregators' routing.
  static constexpr NodeId kDownAggregatorId = 101;
  static constexpr std::string_view kLogDirectory = "/data/log";

  struct DiskImage {
    simulated_io::SimulatedDisk::Image files;
    topology::ClusterMapPointer map;
  };

  // Starts the nodes and places the partitions.
  explicit TestCluster(const ClusterOptions& cluster_options);
  ~TestCluster();

  static std::string GetHostName(NodeId id) { return "node-" + std::to_string(id); }
  simulated_io::Host& GetHost(NodeId id) { return simulator.GetHost(GetHostName(id)); }
  // Returns null while the leaf is not running.
  TestLeaf* GetLeaf(NodeId id) { return leaves_[id].get(); }
  const topology::Partition& GetPartition(PartitionId id) const {
    return master.map()->GetPartition(id);
  }
  bool IsInSync(PartitionId id, NodeId node_id) const;

  // The leaf stays down if it cannot open its files.
  void StartLeaf(NodeId id);
  void KillLeaf(NodeId id);
  void CutPower(NodeId id);
  // Without `saved_map` the aggregator starts with the current one.
  void RestartAggregator(topology::ClusterMapPointer saved_map = nullptr);
  void SetAggregatorPaused(bool is_paused) { aggregator_->process.SetPaused(is_paused); }
  void SetBlocked(NodeId source, NodeId target, bool is_blocked);

  DiskImage CaptureDisk(NodeId id);
  void RestoreDisk(NodeId id, const DiskImage& image);
  // Makes a stopped leaf start with `map`, as if it had not saved the later ones.
  void SetSavedMap(NodeId id, topology::ClusterMapPointer map) { saved_maps_[id] = std::move(map); }
  std::vector<std::string> ListSegments(NodeId id);

  bool RequestMove(PartitionId id, NodeId target);
  bool AddCopy(PartitionId id, NodeId node_id);
  bool RemoveCopy(PartitionId id, NodeId node_id);
  bool AcceptDataLoss(PartitionId id, NodeId node_id);

  void RunFor(Duration duration) { simulator.RunFor(duration); }
  bool WaitUntil(absl::FunctionRef<bool()> condition, Duration timeout = std::chrono::seconds(20));
  // Returns whether every partition has acknowledged a write that began after this call.
  bool WaitForWrites(Duration timeout);
  // Every copy is in sync on its leaf's present boot, and every primary serves.
  bool IsHealthy();
  // Waits for IsHealthy(), stops the workload, checks every copy and resumes the workload.
  bool Converge();

  const ClusterOptions options;
  simulated_io::Simulator simulator;
  FakeMaster master;
  std::vector<std::string> violations;
  std::vector<HistoryChecker> checkers;
  bool is_writing = true;
  // These nodes have no free disk space for the records of others.
  std::set<NodeId> full_witness_ids;
  std::optional<AcknowledgementTracker> tracker;
  std::optional<topology::CopyChecker> copy_checker;

 private:
  void StopLeaf(NodeId id, bool loses_power);
  void RemoveTerminatedLeaves();

  std::unique_ptr<TestNode> aggregator_;
  std::unique_ptr<TestNode> down_aggregator_;
  std::optional<AcknowledgementTracker> down_tracker_;
  std::map<NodeId, std::unique_ptr<TestLeaf>> leaves_;
  std::map<NodeId, topology::ClusterMapPointer> saved_maps_;
};

}  // namespace twinleaf::replication

#endif  // TWINLEAF_TESTS_UNIT_REPLICATION_TEST_CLUSTER_H_
