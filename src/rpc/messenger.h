#ifndef TWINLEAF_RPC_MESSENGER_H_
#define TWINLEAF_RPC_MESSENGER_H_

#include <absl/container/flat_hash_map.h>

#include <atomic>
#include <map>
#include <memory>
#include <mutex>
#include <string>

#include "base/identifiers.h"
#include "base/status.h"
#include "io/environment.h"
#include "io/tls_stream.h"
#include "rpc/transport.h"

namespace twinleaf::rpc {

class StreamTransport;
class Acceptor;

// A node's listening port, address book and the transports of its shards.
class Messenger {
 public:
  struct Options {
    NodeId node_id = 0;
    BootId boot_id = 0;
    // Zero until the node has joined. Links between two different nonzero ids are refused.
    uint64_t cluster_id = 0;
    std::string listen_address;
    // Authenticates and encrypts every link if it is not null.
    io::TlsContext* tls_context = nullptr;
    // From the node's active cluster version to the newest that it supports. A link is refused
    // unless the ranges of both nodes overlap.
    VersionRange versions = GetCurrentRelease().versions;
  };

  explicit Messenger(Options options);
  ~Messenger();

  // Creates the transport of `shard`, which this object owns. Call it before the runtime starts.
  Transport* AddShard(ShardIndex shard, const io::Environment& environment);

  // Returns the transport that AddShard() has created for `shard`.
  Transport* GetTransport(ShardIndex shard) const;

  // Closes the links that `shard` has dialed and that have carried no message during two periods
  // between these calls. No message is lost, and neither side gets a link failure, so the shards at
  // both ends must keep no state that ends with a link. Call it on the loop of `shard`, at most
  // once a second.
  void CloseIdleLinks(ShardIndex shard);

  // Accepts connections on the loop of `environment` and hands each to the shard that it names.
  Status Listen(const io::Environment& environment);

  // Thread-safe. A message to a node without an address or an open link gives a link failure.
  void SetNodeAddress(NodeId node_id, const std::string& address);
  void SetClusterId(uint64_t cluster_id) { cluster_id_ = cluster_id; }
  void SetClusterVersion(ClusterVersion version) { cluster_version_ = version; }

 private:
  friend class StreamTransport;
  friend class Acceptor;

  std::string FindNodeAddress(NodeId node_id) const;

  const Options options_;
  std::atomic<uint64_t> cluster_id_;
  std::atomic<ClusterVersion> cluster_version_ = options_.versions.min;
  mutable std::mutex address_mutex_;
  absl::flat_hash_map<NodeId, std::string> addresses_;
  std::map<ShardIndex, std::unique_ptr<StreamTransport>> transports_;
  std::unique_ptr<Acceptor> acceptor_;
};

}  // namespace twinleaf::rpc

#endif  // TWINLEAF_RPC_MESSENGER_H_
