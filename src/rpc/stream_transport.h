#ifndef TWINLEAF_RPC_STREAM_TRANSPORT_H_
#define TWINLEAF_RPC_STREAM_TRANSPORT_H_

#include <absl/container/flat_hash_map.h>

#include <array>
#include <list>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "io/environment.h"
#include "rpc/frame.h"
#include "rpc/transport.h"

namespace twinleaf::rpc {

class Messenger;

// Transport over io::Stream. A link normally has one connection for both directions. If both sides
// dial at once it has two, and each side sends only on its own.
class StreamTransport final : public Transport {
 public:
  StreamTransport(Messenger* messenger, ShardIndex shard, const io::Environment& environment);
  ~StreamTransport() override;

  Endpoint GetLocalEndpoint() const override { return local_; }
  BootId GetBootId() const override;
  ClusterVersion GetClusterVersion() const override;
  void SetHandler(Service service, MessageHandler handler) override;
  void AddLinkFailureHandler(LinkFailureHandler handler) override;
  void Send(Endpoint receiver, Service service, PayloadEncoder encode) override;
  void SendToAddress(const std::string& address, Service service,
                     std::string_view payload) override;
  void CloseLink(Endpoint peer) override;
  size_t GetPendingOutputSize(Endpoint receiver) const override;
  void Expedite(Endpoint peer) override;
  bool IsExpeditedBy(Endpoint peer) const override;

  // See Messenger::CloseIdleLinks().
  void CloseIdleLinks();

  // Takes over an accepted connection whose preamble has been consumed. Thread-safe.
  void AdoptSocket(std::unique_ptr<io::Socket> socket);

 private:
  class Connection;

  struct Link {
    uint64_t id = 0;
    // The first connection carries this side's messages.
    std::vector<Connection*> connections;
    // Zero until the peer's hello has arrived.
    uint64_t peer_link_id = 0;
    BootId peer_boot_id = 0;
    // The newest cluster version that the peer supports. Until its hello has arrived, it is the
    // lowest one that this side has offered, without which the peer refuses the link.
    ClusterVersion peer_version = 0;
    // The failure has not been reported yet. Until then messages in both directions are dropped.
    bool is_failed = false;
    // The messages in both directions as of the last CloseIdleLinks(), and the consecutive calls
    // that have found that count unchanged.
    uint64_t message_count = 0;
    int idle_period_count = 0;
    // Set from this side's idle frame until the peer closes the link or sends a message. It holds
    // the frames that were sent meanwhile.
    std::optional<std::string> held_output;
  };

  // The newest link that a peer has announced. It fences connections of older links.
  struct PeerGeneration {
    BootId boot_id = 0;
    uint64_t link_id = 0;
  };

  Link& OpenLink(Endpoint peer);
  Connection& Dial(const std::string& address, Endpoint peer, uint64_t link_id);
  Connection& AddConnection(std::unique_ptr<io::Stream> stream, bool is_dialer);
  void SendHello(Connection& connection, NodeId receiver_node_id, uint64_t link_id);
  VersionRange GetOfferedVersions() const;
  Status CheckHello(const Hello& hello) const;

  // Fails unless both nodes support a common cluster version. Terminates this node if a node that
  // it has dialed shows that it cannot be a member of the cluster.
  Status NegotiateVersion(const Connection& connection, const Hello& hello) const;

  // Adds `connection` to the link that `hello` names. Returns false if the connection is outdated.
  bool JoinLink(Connection& connection, const Hello& hello);

  // Returns the time until which the loop's delays are suspended.
  MonotonicTime SuspendDelays(bool includes_replicas);

  void HandleIdleFrame(Endpoint peer, uint64_t received_count);
  // Call it for each message from `peer`, which shows that it has declined any idle frame.
  void ResumeLink(Endpoint peer);
  // Removes the link to `peer` without a failure. Its held output continues on a new link.
  void RetireLink(Endpoint peer);
  void DetachConnections(Link& link);
  static uint64_t SumCounts(const Link& link, uint64_t Connection::*count);

  void CloseConnection(Connection& connection);
  void ReportFailure(Endpoint peer);
  void Dispatch(uint8_t type, const Message& message);

  Messenger* messenger_;
  const io::Environment environment_;
  const Endpoint local_;
  std::array<MessageHandler, static_cast<size_t>(Service::kCount)> handlers_;
  std::vector<LinkFailureHandler> failure_handlers_;
  absl::flat_hash_map<Endpoint, Link> links_;
  absl::flat_hash_map<Endpoint, PeerGeneration> peer_generations_;
  std::list<Connection> connections_;
  uint64_t last_link_id_ = 0;
  // Until this time, each replication message also expedites its receiver.
  MonotonicTime replica_expedition_end_time_ = MonotonicTime::min();
};

}  // namespace twinleaf::rpc

#endif  // TWINLEAF_RPC_STREAM_TRANSPORT_H_
