#ifndef TWINLEAF_NODE_NODE_H_
#define TWINLEAF_NODE_NODE_H_

#include <cstddef>
#include <cstdint>
#include <memory>
#include <string>
#include <utility>
#include <vector>

#include "aggregator/aggregator_server.h"
#include "base/status.h"
#include "ddl/jobs/leaf_worker.h"
#include "io/environment.h"
#include "leaf/shard.h"
#include "membership/control_agent.h"
#include "replication/catch_up/copy_service.h"
#include "replication/witness/witness_options.h"
#include "replication/witness/witness_server.h"
#include "storage/row_store.h"
#include "transaction/clock/clock_server.h"
#include "transaction/coordinator/coordinator.h"
#include "transaction/recovery/withdrawal_registry.h"

// Connects the parts of an aggregator or a leaf. The server program and the simulator both use it.
namespace twinleaf::node {

// What a node needs beyond io::Environment.
class Platform {
 public:
  virtual ~Platform() = default;

  virtual StatusOr<std::unique_ptr<storage::RowStore>> OpenRowStore(
      const std::string& directory, const io::Environment& environment) = 0;

  // Sets the `directory` of a damaged shard aside, so that the next start finds the shard empty.
  virtual void QuarantineShard(const std::string& directory) = 0;
  virtual bool HasQuarantinedShard(const std::string& directory) = 0;

  // These may interpose an object, which must outlive the node, between a thread and its client.
  virtual topology::ControlClient* WrapControlClient(const io::Environment& /*environment*/,
                                                     topology::ControlClient* client) {
    return client;
  }
  virtual access::DataClient* WrapDataClient(access::DataClient* client) { return client; }
};

std::string GetShardDirectory(const std::string& data_directory, uint32_t shard);

// Returns the settings of each of the `shard_count` shards of a leaf that runs SQL programs.
leaf::Shard::Options MakeShardOptions(size_t memory_limit, uint32_t shard_count);

// The threads of one node beside its control agent. Open it before the runtime starts, and destroy
// it after the runtime has stopped and before the agent.
class Node {
 public:
  // The objects that are pointed to must outlive the node.
  Node(io::Runtime* runtime, membership::ControlAgent* agent, Platform* platform,
       std::string data_directory, replication::WitnessOptions witness_options)
      : runtime_(runtime),
        agent_(agent),
        platform_(platform),
        data_directory_(std::move(data_directory)),
        witness_options_(std::move(witness_options)) {}

  // Call one of these two, once. They block. The loops, transport, control client, store and
  // directory in `options` are filled in for each shard.
  Status OpenLeaf(leaf::Shard::Options options);
  Status OpenAggregator(const aggregator::ServerOptions& options,
                        const transaction::ClockServerOptions& clock_options = {});

  // Hands over the node's roles and drains its clients. Runs `callback` on one of its loops once
  // the process may exit. Thread-safe.
  void PrepareToStop(Task callback);

  // One for each shard of a leaf.
  std::vector<const archive::Statistics*> ListArchiveStatistics() const;

  // Null and empty on a leaf.
  aggregator::AggregatorServer* server() const { return server_.get(); }
  const std::vector<aggregator::SqlThreadResources>& sql_threads() const { return sql_threads_; }

 private:
  topology::ControlClient* CreateControlClient(const io::Environment& environment);
  Status OpenWitness();
  // Completes `options` with the leaf's snapshot budget and copy service.
  void OpenCopyThread(replication::Options& options);
  void OpenJobThreads(const archive::StorageOptions& storage);
  void OpenClockServer(const transaction::ClockServerOptions& options);
  // On the loop and the transport of shard 0.
  Status OpenWithdrawalRegistry(const io::Environment& environment, rpc::Transport* transport,
                                bool has_coordinators);
  Status OpenShard(const std::string& directory, leaf::Shard::Options options);
  void NotifyWhenShardsAreIdle(Task callback);

  io::Runtime* runtime_;
  membership::ControlAgent* agent_;
  Platform* platform_;
  std::string data_directory_;
  replication::WitnessOptions witness_options_;
  std::unique_ptr<replication::WitnessServer> witness_;
  std::unique_ptr<transaction::recovery::WithdrawalRegistry> withdrawal_registry_;
  std::unique_ptr<transaction::ClockServer> clock_server_;
  std::vector<std::unique_ptr<storage::RowStore>> stores_;
  std::unique_ptr<replication::CopyService> copy_service_;
  std::vector<std::unique_ptr<leaf::Shard>> shards_;
  std::vector<std::unique_ptr<transaction::Coordinator>> coordinators_;
  std::vector<std::unique_ptr<ddl::LeafWorker>> leaf_workers_;
  std::vector<aggregator::SqlThreadResources> sql_threads_;
  std::unique_ptr<aggregator::AggregatorServer> server_;
};

}  // namespace twinleaf::node

#endif  // TWINLEAF_NODE_NODE_H_
