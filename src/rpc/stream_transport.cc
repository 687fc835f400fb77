#include "rpc/stream_transport.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "base/cluster_version.h"
#include "base/errors.h"
#include "rpc/messenger.h"

namespace twinleaf::rpc {
namespace {

constexpr Duration kHandshakeTimeout = std::chrono::seconds(3);
constexpr int kMaxIdlePeriodCount = 2;
constexpr size_t kMaxPendingOutputSize = 2 * kMaxPayloadSize;
// Covers several statements of a lock holder, with the round trips to its client.
constexpr Duration kExpeditionDuration = std::chrono::milliseconds(20);
constexpr Duration kExpeditionRenewalPeriod = std::chrono::milliseconds(5);

}  // namespace

class StreamTransport::Connection final : private io::StreamHandler {
 public:
  Connection(StreamTransport* transport, std::unique_ptr<io::Stream> open_stream)
      : stream(std::move(open_stream)),
        transport_(transport),
        handshake_timer_(transport->environment_.loop) {
    stream->SetHandler(this);
    handshake_timer_.Start(kHandshakeTimeout, [this] { transport_->CloseConnection(*this); });
  }

  // Tells the peer what delay this side's clients allow, and whether this side is saturated.
  // A delay that has changed by at most a quarter is not announced again.
  void AnnounceAllowedDelay() {
    const io::DelayAllowance allowance = transport_->environment_.loop->GetDelayAllowance();
    const AllowedDelay present{allowance.client_delay, allowance.is_saturated};
    if (present.is_saturated == announced_delay_.is_saturated &&
        4 * std::chrono::abs(present.delay - announced_delay_.delay) <= present.delay) {
      return;
    }
    announced_delay_ = present;
    const auto encode = [&](ByteWriter& writer) {
      writer.WriteVarint(present.delay.count());
      writer.WriteBool(present.is_saturated);
    };
    AppendFrame(kPollIntervalFrameType, encode, &stream->GetOutputBuffer());
  }

  void SendExpediteFrame(bool includes_replicas) {
    const MonotonicTime now = transport_->environment_.clock->GetMonotonicTime();
    if (now < next_expedition_time_ ||
        transport_->GetClusterVersion() < cluster_version::kPeakLoad) {
      return;
    }
    next_expedition_time_ = now + kExpeditionRenewalPeriod;
    AppendFrame(
        kExpediteFrameType, [&](ByteWriter& writer) { writer.WriteBool(includes_replicas); },
        &stream->GetOutputBuffer());
  }

  std::unique_ptr<io::Stream> stream;
  std::list<Connection>::iterator position;
  // Empty for an accepted connection.
  std::string dialed_address;
  uint64_t dialed_link_id = 0;
  // The node id is nonzero once the connection belongs to a link.
  Endpoint peer;
  bool is_closing = false;
  uint64_t sent_message_count = 0;
  uint64_t received_message_count = 0;
  // An idle frame of this connection's link may await its answer.
  bool may_hold_output = false;
  // When the peer's last expedite frame expires.
  MonotonicTime expedition_end_time = MonotonicTime::min();

 private:
  size_t HandleInput(std::string_view input) override {
    size_t consumed_size = 0;
    while (!is_closing && !is_incompatible_) {
      const bool has_hello = peer_boot_id_ != 0;
      const auto frame = ParseFrame(input.substr(consumed_size),
                                    has_hello ? kMaxPayloadSize : Hello::kMaxEncodedSize);
      if (!frame.ok()) {
        Refuse(frame.status());
      } else if (!frame->has_value()) {
        return consumed_size;
      } else {
        consumed_size += (*frame)->GetEncodedSize();
        has_hello ? HandleFrame(**frame) : HandleHello(**frame);
      }
    }
    return input.size();
  }

  void HandleFrame(const Frame& frame) {
    if (frame.type == kPollIntervalFrameType) {
      ByteReader reader(frame.payload);
      peer_delay_ = {Duration(static_cast<uint32_t>(reader.ReadVarint())), reader.ReadBool()};
      return;
    }
    if (frame.type == kExpediteFrameType) {
      expedition_end_time = transport_->SuspendDelays(ByteReader(frame.payload).ReadBool());
      return;
    }
    if (frame.type == kIdleFrameType) {
      return transport_->HandleIdleFrame(peer, ByteReader(frame.payload).ReadVarint());
    }
    ++received_message_count;
    if (std::exchange(may_hold_output, false)) transport_->ResumeLink(peer);
    if (frame.type == static_cast<uint8_t>(Service::kRequest)) {
      transport_->environment_.loop->AllowPollInterval(peer_delay_.delay, peer_delay_.is_saturated);
    }
    transport_->Dispatch(frame.type, {peer, peer_boot_id_, frame.payload});
  }

  void HandleHello(const Frame& frame) {
    const StatusOr<Hello> hello = Hello::Parse(frame);
    if (const Status status = hello.ok() ? transport_->CheckHello(*hello) : hello.status();
        !status.ok()) {
      Refuse(status);
    } else if (const Status result = transport_->NegotiateVersion(*this, *hello); !result.ok()) {
      RefuseVersion(*hello, result);
    } else if (transport_->JoinLink(*this, *hello)) {
      peer_boot_id_ = hello->boot_id;
      handshake_timer_.Cancel();
    } else {
      transport_->CloseConnection(*this);
    }
  }

  void HandleClose(const Status& reason) override {
    if (HasErrorCode(reason, errors::kTlsError)) {
      Refuse(MakeError(errors::kNetwork, "{}; do both nodes have the same secret?",
                       GetMessage(reason)));
    }
    transport_->CloseConnection(*this);
  }

  void Refuse(const Status& reason) {
    spdlog::warn("closing the connection with {}: {}", stream->GetPeerAddress(),
                 GetMessage(reason));
    transport_->CloseConnection(*this);
  }

  // The dialer needs this side's hello to report the cause, and closes the connection after it.
  void RefuseVersion(const Hello& hello, const Status& reason) {
    if (!dialed_address.empty()) return Refuse(reason);
    spdlog::warn("refused a connection: {}", GetMessage(reason));
    is_incompatible_ = true;
    transport_->SendHello(*this, hello.sender.node_id, ++transport_->last_link_id_);
  }

  StreamTransport* transport_;
  io::Timer handshake_timer_;
  BootId peer_boot_id_ = 0;
  bool is_incompatible_ = false;
  struct AllowedDelay {
    Duration delay{};
    bool is_saturated = false;
  };
  AllowedDelay announced_delay_;
  AllowedDelay peer_delay_;
  MonotonicTime next_expedition_time_ = MonotonicTime::min();
};

StreamTransport::StreamTransport(Messenger* messenger, ShardIndex shard,
                                 const io::Environment& environment)
    : messenger_(messenger),
      environment_(environment),
      local_{messenger->options_.node_id, shard} {}

StreamTransport::~StreamTransport() = default;

BootId StreamTransport::GetBootId() const { return messenger_->options_.boot_id; }

ClusterVersion StreamTransport::GetClusterVersion() const { return messenger_->cluster_version_; }

void StreamTransport::SetHandler(Service service, MessageHandler handler) {
  handlers_.at(static_cast<size_t>(service)) = std::move(handler);
}

void StreamTransport::AddLinkFailureHandler(LinkFailureHandler handler) {
  failure_handlers_.push_back(std::move(handler));
}

void StreamTransport::Send(Endpoint receiver, Service service, PayloadEncoder encode) {
  const auto type = static_cast<uint8_t>(service);
  if (receiver != local_) {
    const auto entry = links_.find(receiver);
    Link& link = entry != links_.end() ? entry->second : OpenLink(receiver);
    if (link.peer_version < GetClusterVersion()) [[unlikely]]
      CloseLink(receiver);
    if (!link.is_failed) {
      if (link.held_output) [[unlikely]] {
        if (!AppendFrame(type, encode, &*link.held_output)) CloseLink(receiver);
        return;
      }
      ++link.connections.front()->sent_message_count;
      if (service == Service::kRequest) link.connections.front()->AnnounceAllowedDelay();
      if (service == Service::kReplication &&
          environment_.clock->GetMonotonicTime() < replica_expedition_end_time_) {
        link.connections.front()->SendExpediteFrame(/*includes_replicas=*/false);
      }
      io::Stream& stream = *link.connections.front()->stream;
      if (!AppendFrame(type, encode, &stream.GetOutputBuffer()) ||
          stream.GetPendingOutputSize() > kMaxPendingOutputSize) {
        CloseLink(receiver);
      }
      return;
    }
  }
  std::string payload;
  ByteWriter writer(&payload);
  encode(writer);
  if (receiver != local_) return;
  environment_.loop->Defer([this, type, payload = std::move(payload)] {
    Dispatch(type, {local_, GetBootId(), payload});
  });
}

void StreamTransport::SendToAddress(const std::string& address, Service service,
                                    std::string_view payload) {
  const auto existing =
      std::find_if(connections_.begin(), connections_.end(), [&](const Connection& connection) {
        return connection.dialed_address == address && !connection.is_closing &&
               connection.peer.shard == kControlShard;
      });
  Connection& connection = existing != connections_.end()
                               ? *existing
                               : Dial(address, {0, kControlShard}, ++last_link_id_);
  ++connection.sent_message_count;
  AppendFrame(
      static_cast<uint8_t>(service), [&](ByteWriter& writer) { writer.WriteRaw(payload); },
      &connection.stream->GetOutputBuffer());
}

void StreamTransport::CloseLink(Endpoint peer) {
  const auto entry = links_.find(peer);
  if (entry == links_.end() || std::exchange(entry->second.is_failed, true)) return;
  entry->second.held_output.reset();
  DetachConnections(entry->second);
  environment_.loop->Defer([this, peer] { ReportFailure(peer); });
}

void StreamTransport::DetachConnections(Link& link) {
  for (Connection* connection : std::exchange(link.connections, {})) {
    connection->peer.node_id = 0;
    CloseConnection(*connection);
  }
}

uint64_t StreamTransport::SumCounts(const Link& link, uint64_t Connection::*count) {
  uint64_t sum = 0;
  for (const Connection* connection : link.connections) sum += connection->*count;
  return sum;
}

// The peer closes the link only if none of its messages is in flight, and this side holds its own.
void StreamTransport::CloseIdleLinks() {
  if (GetClusterVersion() < cluster_version::kPeakLoad) return;
  // The order of `links_` differs between processes.
  std::vector<Endpoint> peers;
  for (const auto& [peer, link] : links_) {
    if (!link.is_failed && link.peer_link_id != 0 &&
        !link.connections.front()->dialed_address.empty()) {
      peers.push_back(peer);
    }
  }
  std::ranges::sort(peers);
  for (const Endpoint peer : peers) {
    Link& link = links_.at(peer);
    if (link.held_output || link.peer_version < GetClusterVersion()) {
      CloseLink(peer);
      continue;
    }
    const uint64_t received_count = SumCounts(link, &Connection::received_message_count);
    const uint64_t count = received_count + SumCounts(link, &Connection::sent_message_count);
    const bool is_idle = std::exchange(link.message_count, count) == count;
    link.idle_period_count = is_idle ? link.idle_period_count + 1 : 0;
    if (link.idle_period_count < kMaxIdlePeriodCount) continue;
    link.held_output.emplace();
    for (Connection* connection : link.connections) connection->may_hold_output = true;
    AppendFrame(
        kIdleFrameType, [&](ByteWriter& writer) { writer.WriteVarint(received_count); },
        &link.connections.front()->stream->GetOutputBuffer());
  }
}

void StreamTransport::HandleIdleFrame(Endpoint peer, uint64_t received_count) {
  if (SumCounts(links_.at(peer), &Connection::sent_message_count) == received_count) {
    RetireLink(peer);
  }
}

void StreamTransport::ResumeLink(Endpoint peer) {
  Link& link = links_.at(peer);
  const std::string output = std::exchange(link.held_output, std::nullopt).value_or("");
  if (output.empty()) return;
  Connection& connection = *link.connections.front();
  connection.stream->GetOutputBuffer() += output;
  for (std::string_view frames = output; !frames.empty(); ++connection.sent_message_count) {
    frames.remove_prefix((*ParseFrame(frames, kMaxPayloadSize))->GetEncodedSize());
  }
}

void StreamTransport::RetireLink(Endpoint peer) {
  Link retired = std::move(links_.extract(peer).mapped());
  DetachConnections(retired);
  if (retired.held_output.value_or("").empty()) return;
  Link& link = OpenLink(peer);
  if (link.is_failed) return;
  link.held_output = std::move(retired.held_output);
  ResumeLink(peer);
}

size_t StreamTransport::GetPendingOutputSize(Endpoint receiver) const {
  const auto entry = links_.find(receiver);
  if (entry == links_.end() || entry->second.is_failed) return 0;
  return entry->second.connections.front()->stream->GetPendingOutputSize();
}

void StreamTransport::Expedite(Endpoint peer) {
  const auto entry = links_.find(peer);
  if (entry == links_.end() || entry->second.is_failed) return;
  SuspendDelays(/*includes_replicas=*/true);
  entry->second.connections.front()->SendExpediteFrame(/*includes_replicas=*/true);
}

bool StreamTransport::IsExpeditedBy(Endpoint peer) const {
  const auto entry = links_.find(peer);
  return entry != links_.end() &&
         std::ranges::any_of(entry->second.connections, [this](const Connection* connection) {
           return connection->expedition_end_time != MonotonicTime::min() &&
                  environment_.clock->GetMonotonicTime() < connection->expedition_end_time;
         });
}

MonotonicTime StreamTransport::SuspendDelays(bool includes_replicas) {
  const MonotonicTime end_time = environment_.clock->GetMonotonicTime() + kExpeditionDuration;
  environment_.loop->SuspendDelays(end_time);
  if (includes_replicas) replica_expedition_end_time_ = end_time;
  return end_time;
}

void StreamTransport::AdoptSocket(std::unique_ptr<io::Socket> socket) {
  environment_.loop->Post([this, socket = std::move(socket)]() mutable {
    AddConnection(environment_.network->Attach(std::move(socket)), false);
  });
}

StreamTransport::Link& StreamTransport::OpenLink(Endpoint peer) {
  Link& link = links_[peer];
  link.id = ++last_link_id_;
  link.peer_version = GetClusterVersion();
  if (const std::string address = messenger_->FindNodeAddress(peer.node_id); !address.empty()) {
    link.connections.push_back(&Dial(address, peer, link.id));
  } else {
    // Reported in a later iteration, so that a sender that retries at once cannot block the loop.
    link.is_failed = true;
    environment_.loop->Post([this, peer] { ReportFailure(peer); });
  }
  return link;
}

StreamTransport::Connection& StreamTransport::Dial(const std::string& address, Endpoint peer,
                                                   uint64_t link_id) {
  std::unique_ptr<io::Stream> stream = environment_.network->Connect(address);
  AppendPreamble(peer.shard, &stream->GetOutputBuffer());
  Connection& connection = AddConnection(std::move(stream), true);
  connection.dialed_address = address;
  connection.dialed_link_id = link_id;
  connection.peer = peer;
  SendHello(connection, peer.node_id, link_id);
  return connection;
}

StreamTransport::Connection& StreamTransport::AddConnection(std::unique_ptr<io::Stream> stream,
                                                            bool is_dialer) {
  if (io::TlsContext* tls = messenger_->options_.tls_context) {
    using Role = io::TlsContext::Role;
    stream = tls->WrapStream(std::move(stream), is_dialer ? Role::kClient : Role::kServer,
                             environment_.loop);
  }
  const auto position = connections_.emplace(connections_.end(), this, std::move(stream));
  position->position = position;
  return *position;
}

void StreamTransport::SendHello(Connection& connection, NodeId receiver_node_id, uint64_t link_id) {
  const Hello hello{messenger_->cluster_id_, local_, GetBootId(), link_id, receiver_node_id,
                    GetOfferedVersions()};
  AppendFrame(
      kHelloFrameType, [&](ByteWriter& writer) { hello.Write(writer); },
      &connection.stream->GetOutputBuffer());
}

VersionRange StreamTransport::GetOfferedVersions() const {
  return {GetClusterVersion(), messenger_->options_.versions.max};
}

Status StreamTransport::CheckHello(const Hello& hello) const {
  const uint64_t cluster_id = messenger_->cluster_id_;
  if (cluster_id != 0 && hello.cluster_id != 0 && hello.cluster_id != cluster_id) {
    return MakeError(errors::kNetwork, "the peer belongs to cluster {:016x}, expected {:016x}",
                     hello.cluster_id, cluster_id);
  }
  if (hello.sender.node_id == 0 || hello.boot_id == 0 || hello.link_id == 0) {
    return MakeError(errors::kNetwork, "the peer's hello has a zero identifier");
  }
  return OkStatus();
}

Status StreamTransport::NegotiateVersion(const Connection& connection, const Hello& hello) const {
  const VersionRange versions = GetOfferedVersions();
  if (versions.Overlaps(hello.versions)) return OkStatus();
  const bool is_excluded = !connection.dialed_address.empty() && hello.cluster_id != 0 &&
                           (messenger_->cluster_id_ == 0 || hello.versions.min > versions.max);
  if (!is_excluded) {
    return MakeError(errors::kNetwork, "the peer at {} supports {}, but this node needs {}",
                     connection.stream->GetPeerAddress(), FormatVersionRange(hello.versions),
                     FormatVersionRange(versions));
  }
  Status error =
      MakeError(errors::kUnsupported,
                "the node at {} has cluster version {}, but this node supports only {}; "
                "start it with the release that the cluster runs",
                connection.dialed_address, hello.versions.min, FormatVersionRange(versions));
  environment_.runtime->Terminate(error);
  return error;
}

bool StreamTransport::JoinLink(Connection& connection, const Hello& hello) {
  const Endpoint peer = hello.sender;
  const bool is_for_another_node =
      hello.receiver_node_id != 0 && hello.receiver_node_id != local_.node_id;
  const bool is_member = connection.peer.node_id != 0;
  if (peer == local_ || is_for_another_node || (is_member && connection.peer != peer)) return false;

  auto entry = links_.find(peer);
  // The peer has accepted this side's idle frame, and its next link has overtaken the closing.
  if (entry != links_.end() && entry->second.held_output && !is_member &&
      entry->second.peer_boot_id == hello.boot_id && entry->second.peer_link_id < hello.link_id) {
    RetireLink(peer);
    entry = links_.find(peer);
  }
  Link* link = entry != links_.end() ? &entry->second : nullptr;
  const bool is_same_link = link != nullptr && !link->is_failed &&
                            link->peer_boot_id == hello.boot_id &&
                            link->peer_link_id == hello.link_id;
  PeerGeneration& generation = peer_generations_[peer];
  if (!is_same_link && generation.boot_id == hello.boot_id && generation.link_id >= hello.link_id) {
    return false;
  }
  generation = {hello.boot_id, hello.link_id};

  // A connection that was dialed by address has announced a link id of its own.
  const bool is_dialed_by_address = !is_member && connection.dialed_link_id != 0;
  // A peer that dials by address replaces its link, and can have left the address that this side
  // is dialing. This side's messages would then wait for that dial, and fail with it.
  const bool has_peer_dialed_by_address = hello.receiver_node_id == 0;
  if (link != nullptr &&
      (is_dialed_by_address || link->is_failed ||
       (!is_same_link && (link->peer_link_id != 0 || has_peer_dialed_by_address)))) {
    if (is_member) return false;
    CloseLink(peer);
    ReportFailure(peer);
    // A failure handler may have dialed the peer already. That link then takes this connection.
    link = links_.contains(peer) ? &links_[peer] : nullptr;
    if (link != nullptr && (is_dialed_by_address || link->is_failed)) return false;
  }
  if (link == nullptr) {
    link = &links_[peer];
    link->id = is_dialed_by_address ? connection.dialed_link_id : ++last_link_id_;
  }
  link->peer_boot_id = hello.boot_id;
  link->peer_link_id = hello.link_id;
  link->peer_version = hello.versions.max;
  if (is_member) return true;
  connection.peer = peer;
  connection.may_hold_output = link->held_output.has_value();
  link->connections.push_back(&connection);
  if (!is_dialed_by_address) SendHello(connection, peer.node_id, link->id);
  return true;
}

void StreamTransport::CloseConnection(Connection& connection) {
  if (const Endpoint peer = connection.peer; peer.node_id != 0) {
    links_.at(peer).held_output ? RetireLink(peer) : CloseLink(peer);
  } else if (!std::exchange(connection.is_closing, true)) {
    environment_.loop->Defer(
        [this, position = connection.position] { connections_.erase(position); });
  }
}

void StreamTransport::ReportFailure(Endpoint peer) {
  const auto entry = links_.find(peer);
  if (entry == links_.end() || !entry->second.is_failed) return;
  links_.erase(entry);
  for (LinkFailureHandler& handler : failure_handlers_) handler(peer);
}

void StreamTransport::Dispatch(uint8_t type, const Message& message) {
  if (type < handlers_.size() && handlers_[type]) handlers_[type](message);
}

}  // namespace twinleaf::rpc
