#ifndef TWINLEAF_CLI_LOCAL_CLUSTER_H_
#define TWINLEAF_CLI_LOCAL_CLUSTER_H_

#include <cstddef>
#include <cstdint>
#include <nlohmann/json.hpp>
#include <string>
#include <utility>
#include <vector>

#include "base/status.h"
#include "cli/node_process.h"
#include "replication/witness/witness_options.h"

namespace twinleaf::cli {

// The shape of a local cluster. It is stored in the cluster's directory and never changes.
struct ClusterLayout {
  uint32_t aggregator_count = 3;
  uint32_t leaf_count = 4;
  uint32_t spare_count = 0;
  // Zero selects 16 per leaf.
  uint32_t partition_count = 0;
  uint32_t aggregator_thread_count = 1;
  uint32_t leaf_thread_count = 1;
  // Of each node. Zero selects an equal share of half of the machine's memory.
  size_t memory_limit = 0;
  uint64_t witness_log_limit = replication::kDefaultWitnessLogLimit;
  uint32_t base_port = 3306;
};

// A cluster of real processes on the loopback interface. Ports from the base port on: MySQL for
// each aggregator, then node-to-node for each node, then HTTP for each node.
class LocalCluster {
 public:
  // Fails if `directory` holds no cluster.
  static StatusOr<LocalCluster> Open(const std::string& directory);

  // Opens the cluster in `directory`, or creates one with `layout` if the directory is empty.
  static StatusOr<LocalCluster> OpenOrCreate(const std::string& directory, ClusterLayout layout);

  // Starts the nodes that are not running, and waits until every partition serves with two copies.
  // If a node cannot start, it stops the nodes that it has started.
  Status Start() const;

  // Starts one node and waits until it answers.
  Status StartNode(const std::string& name) const;

  // Ends all processes at once, without a handover. Acknowledged writes are already durable.
  Status Stop() const;

  // Returns the state of the processes, and the cluster's own view if a node answers.
  nlohmann::json GetStatus() const;

  const ClusterLayout& layout() const { return layout_; }

 private:
  LocalCluster(std::string directory, const ClusterLayout& layout)
      : directory_(std::move(directory)), layout_(layout) {}

  // Nodes are indexed in the order aggregators, leaves, spares.
  uint32_t GetNodeCount() const;
  bool IsAggregator(uint32_t index) const { return index < layout_.aggregator_count; }
  std::string GetName(uint32_t index) const;
  NodeProcess GetProcess(uint32_t index) const { return {directory_, GetName(index)}; }
  std::string GetNodeAddress(uint32_t index) const;
  uint32_t GetHttpPort(uint32_t index) const;
  std::vector<std::string> GetArguments(uint32_t index) const;
  std::vector<std::string> GetRunningAddresses() const;

  Status CheckRunning(const std::vector<uint32_t>& indexes) const;
  bool IsReady(const nlohmann::json& status) const;
  Status StopNodes(const std::vector<uint32_t>& indexes) const;

  std::string directory_;
  ClusterLayout layout_;
};

// Formats the result of LocalCluster::GetStatus() as a table.
std::string FormatStatus(const nlohmann::json& status);

}  // namespace twinleaf::cli

#endif  // TWINLEAF_CLI_LOCAL_CLUSTER_H_
