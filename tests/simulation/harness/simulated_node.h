#ifndef TWINLEAF_TESTS_SIMULATION_HARNESS_SIMULATED_NODE_H_
#define TWINLEAF_TESTS_SIMULATION_HARNESS_SIMULATED_NODE_H_

#include <absl/functional/any_invocable.h>

#include <memory>
#include <string>
#include <vector>

#include "base/status.h"
#include "io/fiber.h"
#include "leaf/shard.h"
#include "membership/control_agent.h"
#include "replication/witness_server.h"
#include "tests/simulated_io/simulator.h"
#include "tests/simulation/harness/delaying_control_client.h"
#include "transaction/coordinator.h"

namespace twinleaf::simulation {

struct NodeOptions {
  // Its data directory and listening address are filled in.
  membership::ControlAgent::Options agent;
  replication::Options replication;
  transaction::EngineOptions engine;
};

// One machine with a production node on it: a control agent, and leaf shards or coordinators.
// Its functions are called between events or from Simulator::Schedule(), never from its own tasks.
class SimulatedNode {
 public:
  static constexpr std::string_view kDataDirectory = "/data";

  // Runs on a fiber of an aggregator's SQL thread. A crash unwinds its stack.
  using ClientTask = absl::AnyInvocable<void(access::DataClient&)>;

  // `started` runs after each start.
  SimulatedNode(simulated_io::Host* host, NodeOptions options, Task started);
  ~SimulatedNode();

  // Starts the node with whatever its disk holds. Does nothing if it is running.
  Status Start();

  // These do nothing if the node is not running.
  void Kill();
  void LosePower();
  void SetPaused(bool is_paused);
  // As on SIGTERM. The cluster ends the process once has_exited() holds.
  void RequestStop();
  // While `is_withheld`, the shards keep their current map, and only the agent sees newer ones.
  void SetMapWithheld(bool is_withheld);

  // Requires a running aggregator. `thread_index` is taken modulo the number of threads.
  void StartClient(size_t thread_index, ClientTask task);

  const std::string& name() const { return host_->name(); }
  std::string GetAddress() const { return name() + ":1"; }
  bool is_leaf() const { return options_.agent.role == topology::Node::LEAF; }
  bool is_running() const { return process_ != nullptr; }
  bool is_paused() const { return is_paused_; }
  // The process has terminated itself, or has finished its graceful stop.
  bool has_exited() const { return is_running() && (has_stopped_ || !GetExitReason().ok()); }
  Status GetExitReason() const { return process_->termination_reason(); }
  // Of the last start.
  NodeId id() const { return id_; }
  BootId boot_id() const { return boot_id_; }
  simulated_io::Host& host() { return *host_; }
  simulated_io::SimulatedDisk& disk() { return host_->disk(); }
  // Changes apply at the next start.
  NodeOptions& options() { return options_; }

  // These require a running node. The client is on the agent's loop.
  topology::ControlClient& control() { return *control_; }
  topology::ClusterMapPointer GetMap() const { return agent_->GetMap(); }

 private:
  struct Shard {
    io::Environment environment;
    std::unique_ptr<DelayingControlClient> control;
    std::unique_ptr<storage::RowStore> store;
    std::unique_ptr<leaf::Shard> leaf;
    std::unique_ptr<transaction::Coordinator> coordinator;
    std::unique_ptr<io::FiberGroup> clients;
  };

  Status OpenNode();
  Status OpenShard(ShardIndex index, const io::Environment& scan_environment);
  void DestroyNode();

  simulated_io::Host* host_;
  NodeOptions options_;
  Task started_;
  NodeId id_ = 0;
  BootId boot_id_ = 0;
  bool is_paused_ = false;
  bool has_stopped_ = false;
  std::unique_ptr<simulated_io::Process> process_;
  std::unique_ptr<membership::ControlAgent> agent_;
  std::unique_ptr<replication::WitnessServer> witness_;
  topology::ControlClient* control_ = nullptr;
  std::vector<std::unique_ptr<Shard>> shards_;
};

}  // namespace twinleaf::simulation

#endif  // TWINLEAF_TESTS_SIMULATION_HARNESS_SIMULATED_NODE_H_
