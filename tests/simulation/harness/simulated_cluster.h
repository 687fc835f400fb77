#ifndef TWINLEAF_TESTS_SIMULATION_HARNESS_SIMULATED_CLUSTER_H_
#define TWINLEAF_TESTS_SIMULATION_HARNESS_SIMULATED_CLUSTER_H_

#include <absl/functional/any_invocable.h>
#include <absl/functional/function_ref.h>

#include <chrono>
#include <cstdint>
#include <deque>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/status.h"
#include "tests/simulation/harness/map_checker.h"
#include "tests/simulation/harness/simulated_node.h"
#include "tests/support/simulated_io/simulator.h"

// A whole cluster of production nodes in one thread, reproducible from a seed.
//
//   SimulatedCluster cluster({.seed = 7});
//   ASSERT_OK(cluster.WaitUntilHealthy());
//   cluster.GetLeaf(0).Kill();
//   cluster.RunClient(cluster.GetAggregator(1), [](access::DataClient& client) { ... });
//   EXPECT_THAT(cluster.violations(), IsEmpty());
namespace twinleaf::simulation {

struct ClusterOptions {
  uint64_t seed = 1;
  int aggregator_count = 3;
  int leaf_count = 4;
  int spare_count = 0;
  uint32_t partition_count = 8;
  // Of each leaf and of each aggregator.
  uint32_t shard_count = 1;
  // Tells the master how many leaves to wait for.
  bool is_leaf_count_announced = true;
  // Leaf i is in failure domain i / leaves_per_domain.
  int leaves_per_domain = 1;
  replication::Options replication = {.checkpoint_log_size = 64 << 10,
                                      .max_retained_log_size = 512 << 10,
                                      .log_retention_size = 4 << 20,
                                      .max_segment_size = 64 << 10};
  transaction::EngineOptions engine = {.stalled_write_reserve = 1024};
  // As in NodeOptions.
  access::ProgramLoader program_loader = nullptr;
  aggregator::ServerOptions server;
  bool instruments_calls = false;
  uint64_t witness_log_limit = replication::kDefaultWitnessLogLimit;
  transaction::ClockServerOptions clock_server;
  // A lower one stands for an upgrade that has not been finalized.
  ClusterVersion cluster_version = GetCurrentRelease().versions.max;
};

// Nodes are named "aggregator-0", "leaf-0" and so on; spares are the last leaves. Its functions
// that wait run the simulator, so they must not be called from an event.
class SimulatedCluster {
 public:
  static constexpr Duration kDefaultTimeout = std::chrono::seconds(60);
  static constexpr std::string_view kRootPassword = "password";

  // Initializes the cluster and starts every node. No simulated time passes.
  explicit SimulatedCluster(const ClusterOptions& options);
  ~SimulatedCluster();

  // Adds a node that has not been started yet.
  SimulatedNode& AddAggregator();
  SimulatedNode& AddLeaf(bool is_spare);

  // Starts `node`, and reports a violation if that fails.
  void StartNode(SimulatedNode& node);

  // `listener` runs after each later start of a node.
  void AddStartListener(absl::AnyInvocable<void(SimulatedNode&)> listener);

  // `listener` runs for each new version, in a task of the first node that adopts it.
  void AddMapListener(absl::AnyInvocable<void(const topology::ClusterMap&)> listener);

  // A node that terminates itself is a violation unless this was called with true, and stays down.
  void SetTerminationAllowed(bool is_allowed) { is_termination_allowed_ = is_allowed; }

  SimulatedNode& GetAggregator(int index) { return *aggregators_.at(index); }
  SimulatedNode& GetLeaf(int index) { return *leaves_.at(index); }
  const std::vector<SimulatedNode*>& aggregators() const { return aggregators_; }
  const std::vector<SimulatedNode*>& leaves() const { return leaves_; }
  std::deque<SimulatedNode>& nodes() { return nodes_; }
  // Returns null if no node has `node_id` now.
  SimulatedNode* FindNode(NodeId node_id);

  // These read the newest map that any node has adopted.
  const topology::ClusterMap& GetMap() const { return *map_checker_.newest_map(); }
  SimulatedNode& GetMaster() { return *FindNode(GetMap().state().master_id()); }
  SimulatedNode& GetPrimary(PartitionId id);
  SimulatedNode* FindPartner(const SimulatedNode& leaf);
  bool IsServing(PartitionId id) const;
  bool AreAllPartitionsServing() const;

  // Returns why the cluster is not healthy, or nothing if it is: all running nodes are up and have
  // the newest map, the master runs, and every partition serves where it belongs with two copies.
  std::optional<std::string> DescribeUnhealthiness();
  Status WaitUntilHealthy(Duration timeout = kDefaultTimeout);

  // Tests `condition` every 10 ms. Returns whether it held within `timeout`.
  bool WaitUntil(absl::FunctionRef<bool()> condition, Duration timeout = kDefaultTimeout);
  void RunFor(Duration duration) { simulator_.RunFor(duration); }

  // These make a call on `node` and wait for its result. They give errors::kInterrupted if the
  // node does not answer within kDefaultTimeout.
  Status SubmitChange(SimulatedNode& node, topology::MapChange change);
  Status ChangeNode(topology::NodeChange::Action action, const SimulatedNode& subject);
  Status BecomeMaster(SimulatedNode& node, bool force = false);
  StatusOr<topology::ClusterStatus> QueryStatus(SimulatedNode& node);
  Status RunClient(SimulatedNode& aggregator, absl::AnyInvocable<Status(access::DataClient&)> task);

  // Lets versions of the map repeat, for a test that gives all voters old disks.
  void ForgetMaps() { map_checker_ = {}; }
  // For a test in which two histories of the map exist at once.
  void StopCheckingMaps() { checks_maps_ = false; }

  // Checkers report broken promises here.
  void ReportViolation(const std::string& description);
  const std::vector<std::string>& violations() const { return violations_; }

  const ClusterOptions& options() const { return options_; }
  simulated_io::Simulator& simulator() { return simulator_; }
  simulated_io::Fabric& fabric() { return simulator_.fabric(); }
  // A loop on a machine outside the cluster, for MySQL clients.
  const io::Environment& client_environment() const { return client_environment_; }
  Duration now() const { return simulator_.now(); }

 private:
  SimulatedNode& AddNode(const std::string& name, NodeOptions options);
  void HandleNodeStart(SimulatedNode& node);
  void CheckMap(const topology::ClusterMapPointer& map);
  void EndExitedProcesses();
  Status WaitForResult(absl::FunctionRef<void(StatusCallback)> start);

  ClusterOptions options_;
  simulated_io::Simulator simulator_;
  simulated_io::Process client_process_{&simulator_.GetHost("10.0.0.9")};
  io::Environment client_environment_ =
      client_process_.CreateLoop("client", io::Runtime::Priority::kNormal);
  MapChecker map_checker_;
  std::vector<std::string> violations_;
  bool is_termination_allowed_ = false;
  bool checks_maps_ = true;
  std::deque<absl::AnyInvocable<void(SimulatedNode&)>> start_listeners_;
  std::deque<absl::AnyInvocable<void(const topology::ClusterMap&)>> map_listeners_;
  std::deque<SimulatedNode> nodes_;
  std::vector<SimulatedNode*> aggregators_;
  std::vector<SimulatedNode*> leaves_;
};

}  // namespace twinleaf::simulation

#endif  // TWINLEAF_TESTS_SIMULATION_HARNESS_SIMULATED_CLUSTER_H_
