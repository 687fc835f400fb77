#ifndef TWINLEAF_TESTS_SIMULATION_HARNESS_SIMULATED_NODE_H_
#define TWINLEAF_TESTS_SIMULATION_HARNESS_SIMULATED_NODE_H_

#include <absl/functional/any_invocable.h>

#include <deque>
#include <memory>
#include <string>

#include "base/status.h"
#include "io/fiber.h"
#include "node/node.h"
#include "tests/simulation/harness/simulated_platform.h"
#include "tests/support/simulated_io/simulator.h"

namespace twinleaf::simulation {

struct NodeOptions {
  // Its data directory and listening address are filled in.
  membership::ControlAgent::Options agent;
  replication::Options replication;
  transaction::EngineOptions engine;
  // Null selects a loader of both SQL programs and key-value scripts.
  access::ProgramLoader program_loader = nullptr;
  // Its listening address, secret and backup directory are filled in.
  aggregator::ServerOptions server;
  // Gives each SQL thread an InstrumentedDataClient.
  bool instruments_calls = false;
  // With zero, the loss of a leaf that has no replica needs FORCE.
  uint64_t witness_log_limit = replication::kDefaultWitnessLogLimit;
  transaction::ClockServerOptions clock_server;
};

// One machine with a production node on it: a control agent, and leaf shards or SQL threads.
// Its functions are called between events or from Simulator::Schedule(), never from its own tasks.
class SimulatedNode {
 public:
  static constexpr std::string_view kDataDirectory = "/data";
  static constexpr std::string_view kClusterSecret = "secret";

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
  std::string GetMysqlAddress() const { return name() + ":3306"; }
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
  Duration GetCpuTime() const { return process_->GetCpuTime(); }
  topology::ControlClient& control() { return *control_; }
  topology::ClusterMapPointer GetMap() const { return agent_->GetMap(); }
  aggregator::AggregatorServer& server() { return *node_->server(); }
  const io::Environment& GetSqlEnvironment() const {
    return node_->sql_threads().at(0).environment;
  }
  std::deque<InstrumentedDataClient>& data_clients() { return platform_->data_clients(); }

 private:
  Status OpenNode();
  Status OpenLeaf();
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
  topology::ControlClient* control_ = nullptr;
  std::unique_ptr<SimulatedPlatform> platform_;
  std::unique_ptr<node::Node> node_;
  std::deque<io::FiberGroup> clients_;  // One for each SQL thread.
};

}  // namespace twinleaf::simulation

#endif  // TWINLEAF_TESTS_SIMULATION_HARNESS_SIMULATED_NODE_H_
