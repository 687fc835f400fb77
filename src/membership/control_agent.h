#ifndef TWINLEAF_MEMBERSHIP_CONTROL_AGENT_H_
#define TWINLEAF_MEMBERSHIP_CONTROL_AGENT_H_

#include <cstdint>
#include <map>
#include <memory>
#include <random>
#include <string>
#include <vector>

#include "base/identifiers.h"
#include "base/status.h"
#include "base/task.h"
#include "base/version_range.h"
#include "io/environment.h"
#include "io/resource_usage.h"
#include "io/tls_stream.h"
#include "rpc/messenger.h"
#include "topology/control_client.h"

namespace twinleaf::membership {

struct ClusterOptions {
  uint32_t partition_count = 0;
  // The first placement waits for this many member leaves, or, if it is zero, for two and a pause
  // in joins. Leaves that join later get their share by a rebalance, so it only saves moves.
  uint32_t initial_leaf_count = 0;
  std::map<std::string, std::string> catalog_entries;
  ClusterVersion cluster_version = GetCurrentRelease().versions.max;
};

// Creates a cluster whose first aggregator will run on `data_directory`. Fails if the directory
// already belongs to a node. Blocks.
Status InitializeCluster(io::Disk& disk, std::mt19937_64& random, const std::string& data_directory,
                         const ClusterOptions& options);

// The control plane of one node: joins the cluster, keeps the map current and on disk, sends
// heartbeats, votes, and runs the master if it is elected. Its files are in the subdirectory
// "control" of the data directory. Destroy it after the runtime has stopped, and after the objects
// that use its clients and transports.
class ControlAgent {
 public:
  struct Options {
    // Created if it is missing. An empty directory becomes a new node.
    std::string data_directory;
    topology::Node::Role role = topology::Node::AGGREGATOR;
    // Defaults to the advertised address. A new node replaces a node of the same name that is down.
    std::string name;
    std::string listen_address;
    // Defaults to `listen_address`.
    std::string advertised_address;
    std::string mysql_address;
    std::string http_address;
    // Defaults to the host of the advertised address.
    std::string failure_domain;
    // The number of leaf shards or SQL threads. Zero for a leaf means the count of its last start.
    // A leaf's count cannot change, since the map assigns copies to shards.
    uint32_t shard_count = 0;
    // Only a leaf's first join reads this.
    bool is_spare = false;
    // Applies to a new leaf and to a spare.
    bool is_witness_only = false;
    // Any nodes of the cluster. Needed only until the node has joined once.
    std::vector<std::string> join_addresses;
    io::TlsContext* tls_context = nullptr;
    io::ResourceUsageReader read_resource_usage = [] { return io::ResourceUsage(); };
    Release release = GetCurrentRelease();
  };

  // Loads or creates the node's identity, loads its last map and listens. `environment` is a loop
  // that only the agent uses; it begins to work when the runtime starts. Blocks.
  static StatusOr<std::unique_ptr<ControlAgent>> Open(const io::Environment& environment,
                                                      const Options& options);

  virtual ~ControlAgent() = default;

  virtual NodeId GetNodeId() const = 0;
  virtual uint32_t GetShardCount() const = 0;

  // Call its AddShard() for each shard from 0 to GetShardCount(), exclusive.
  virtual rpc::Messenger& GetMessenger() = 0;

  // Creates a client for the loop of `environment`, which may be the agent's own loop. The agent
  // owns it. Call it before the runtime starts. The client's map is the last one from the disk.
  virtual topology::ControlClient* CreateClient(const io::Environment& environment) = 0;

  // Returns the newest map. Thread-safe.
  virtual topology::ClusterMapPointer GetMap() const = 0;

  // Hands this node's primaries and its master role to other nodes. Runs `callback` on the agent's
  // loop when that is done, cannot be done or has timed out; the node should then exit.
  // Thread-safe.
  virtual void PrepareToStop(Task callback) = 0;
};

}  // namespace twinleaf::membership

#endif  // TWINLEAF_MEMBERSHIP_CONTROL_AGENT_H_
