#include "membership/control_agent.h"

#include <algorithm>
#include <chrono>
#include <mutex>
#include <utility>

#include "base/errors.h"
#include "consensus/state_file.h"
#include "master/messages.h"
#include "membership/epoch_poller.h"
#include "membership/health_monitor.h"
#include "membership/map_distributor.h"
#include "membership/map_refresher.h"
#include "membership/master_host.h"
#include "membership/master_link.h"
#include "membership/messages.h"
#include "membership/node_files.h"
#include "membership/prober.h"
#include "membership/shard_client.h"
#include "membership/status_collector.h"
#include "membership/stop_sequence.h"
#include "membership/version_poller.h"
#include "topology/map_validation.h"

namespace twinleaf::membership {
namespace {

using topology::Node;

// A link closes after two to three such periods without a message.
constexpr int kIdleLinkTickCount = 25;

Node DescribeNode(const ControlAgent::Options& options, const NodeIdentity& identity,
                  BootId boot_id) {
  const auto choose = [](const std::string& value, const std::string& fallback) {
    return value.empty() ? fallback : value;
  };
  const std::string address = choose(options.advertised_address, options.listen_address);
  Node node;
  node.set_id(identity.node_id());
  node.set_boot_id(boot_id);
  node.set_role(options.role);
  node.set_name(choose(options.name, address));
  node.set_address(address);
  node.set_mysql_address(options.mysql_address);
  node.set_http_address(options.http_address);
  node.set_failure_domain(choose(options.failure_domain, address.substr(0, address.rfind(':'))));
  node.set_shard_count(options.role == Node::LEAF ? identity.shard_count() : options.shard_count);
  node.set_release(options.release.name);
  node.set_min_cluster_version(options.release.versions.min);
  node.set_max_cluster_version(options.release.versions.max);
  if (options.is_spare) node.set_assignment(Node::SPARE);
  if (options.is_witness_only) node.set_assignment(Node::WITNESS);
  return node;
}

Status CheckDescription(const Node& description) {
  TL_RETURN_IF_ERROR(ValidateNode(description));
  if (description.address().starts_with("0.0.0.0:") || description.address().starts_with("[::]:")) {
    return MakeError(errors::kInvalidArgument,
                     "other nodes cannot reach this one at {}; give its address with --advertise",
                     description.address());
  }
  if (Node().ParseFromString(description.SerializeAsString())) return OkStatus();
  return MakeError(errors::kInvalidArgument,
                   "the node's name, addresses and failure domain must be valid UTF-8");
}

// Connects the parts of the control plane to the transport, the tick and each other.
class Agent final : public ControlAgent {
 public:
  Agent(const io::Environment& environment, const Options& options, const NodeIdentity& identity,
        const topology::ClusterState& saved)
      : environment_(environment),
        description_(DescribeNode(options, identity, CreateRandomId(*environment.random))),
        messenger_({.node_id = identity.node_id(),
                    .boot_id = description_.boot_id(),
                    .cluster_id = identity.cluster_id(),
                    .listen_address = options.listen_address,
                    .tls_context = options.tls_context,
                    .versions = {identity.cluster_version(), options.release.versions.max}}),
        transport_(messenger_.AddShard(kControlShard, environment)),
        distributor_(environment, transport_, NodeFiles(options.data_directory), identity,
                     options.release, saved, [this] { HandleMapChange(); }),
        prober_(transport_),
        link_(environment, transport_, &distributor_, options.join_addresses),
        health_monitor_(environment, options.read_resource_usage, &link_.link_monitor()),
        host_(environment, transport_, &distributor_, &link_, &description_),
        collector_(environment, transport_, &distributor_),
        version_poller_(environment, transport_, &distributor_),
        epoch_poller_(transport_, &distributor_),
        stop_sequence_(identity.node_id(), &distributor_, &link_, &host_),
        tick_timer_(environment.loop) {}

  Status Start(const NodeFiles& files) {
    TL_RETURN_IF_ERROR(CheckDescription(description_));
    TL_RETURN_IF_ERROR(host_.OpenRegister(files.register_path));
    if (description_.role() == Node::LEAF) {
      TL_RETURN_IF_ERROR(health_monitor_.OpenProbeFile(files.disk_probe_path));
    }
    transport_->SetHandler(rpc::Service::kMaster,
                           [this](const rpc::Message& message) { HandleMasterMessage(message); });
    transport_->SetHandler(rpc::Service::kMembership, [this](const rpc::Message& message) {
      HandleMembershipMessage(message);
    });
    transport_->AddLinkFailureHandler(
        [this](rpc::Endpoint peer) { HandleLinkFailure(peer.node_id); });
    ShareMap();
    link_.HandleMapChange();
    environment_.loop->Post([this] {
      health_monitor_.StartSampling();
      HandleTick();
      tick_timer_.StartPeriodic(master::kHeartbeatPeriod, [this] { HandleTick(); });
    });
    return messenger_.Listen(environment_);
  }

  NodeId GetNodeId() const override { return description_.id(); }
  uint32_t GetShardCount() const override { return description_.shard_count(); }
  rpc::Messenger& GetMessenger() override { return messenger_; }

  topology::ControlClient* CreateClient(const io::Environment& environment) override {
    const ShardClient::Services services = {
        environment_.loop, &distributor_, &link_,           &host_,
        &prober_,          &collector_,   &version_poller_, &epoch_poller_};
    return clients_.emplace_back(std::make_unique<ShardClient>(environment, GetNodeId(), services))
        .get();
  }

  topology::ClusterMapPointer GetMap() const override {
    const std::lock_guard lock(shared_map_mutex_);
    return shared_map_;
  }

  void PrepareToStop(Task callback) override {
    environment_.loop->Post([this, callback = std::move(callback)]() mutable {
      stop_sequence_.Start(std::move(callback));
    });
  }

 private:
  void HandleTick() {
    stalled_tick_count_ = 0;
    std::vector<topology::ShardProgress> progress;
    for (const auto& client : clients_) {
      stalled_tick_count_ = std::max(stalled_tick_count_, client->CountStalledTicks());
      client->SetHasMaster(!link_.IsMasterLost());
      client->SetConfirmationTime(link_.confirmation_time());
      client->SetRemoteClocks(link_.remote_clock(), link_.cluster_clock());
      progress.push_back(client->TakeProgress());
    }
    health_monitor_.AddShardProgress(progress);
    prober_.HandleTick();
    link_.HandleTick(CreateHeartbeat());
    host_.HandleTick();
    epoch_poller_.HandleTick();
    if (description_.role() == Node::AGGREGATOR) {
      map_refresher_.HandleTick(distributor_.map()->state().nodes_size());
    }
    stop_sequence_.HandleTick();
    // A node that is monitored needs its links to all nodes again soon.
    if (++tick_count_ % kIdleLinkTickCount == 0 && !collector_.HasQueriedRecently()) {
      messenger_.CloseIdleLinks(kControlShard);
    }
  }

  master::Heartbeat CreateHeartbeat() const {
    master::Heartbeat heartbeat;
    heartbeat.set_map_version(distributor_.map()->version());
    heartbeat.set_stall_milliseconds(stalled_tick_count_ * master::kHeartbeatPeriod /
                                     std::chrono::milliseconds(1));
    // A description changes only with the boot.
    const Node* node = distributor_.map()->FindNode(GetNodeId());
    if (distributor_.map()->version() != 0 &&
        (node == nullptr || node->boot_id() != description_.boot_id())) {
      *heartbeat.mutable_description() = description_;
    }
    *heartbeat.mutable_health() = health_monitor_.GetHealth();
    prober_.AddProbeResults(heartbeat);
    return heartbeat;
  }

  // Makes the map visible to other threads and its addresses to the transports.
  void ShareMap() {
    const topology::ClusterMapPointer& map = distributor_.map();
    const topology::ClusterMapPointer previous = GetMap();
    if (map->version() != 0) messenger_.SetClusterId(map->state().cluster_id());
    messenger_.SetClusterVersion(distributor_.cluster_version());
    for (const Node& node : map->state().nodes()) {
      const Node* known = previous ? previous->FindNode(node.id()) : nullptr;
      if (known == nullptr || known->address() != node.address()) {
        messenger_.SetNodeAddress(node.id(), node.address());
      }
    }
    const std::lock_guard lock(shared_map_mutex_);
    shared_map_ = map;
  }

  void HandleMapChange() {
    ShareMap();
    for (const auto& client : clients_) client->DeliverMap(distributor_.map());
    if (link_.HandleMapChange()) link_.SendHeartbeat(CreateHeartbeat());
    version_poller_.HandleMapChange();
    // Deferred, because the host's master may be the caller.
    environment_.loop->Defer([this] { host_.HandleMapChange(); });
  }

  void HandleLinkFailure(NodeId node_id) {
    if (prober_.HandleLinkFailure(node_id)) link_.SendHeartbeat(CreateHeartbeat());
    link_.HandleLinkFailure(node_id);
    host_.HandleLinkFailure(node_id);
    collector_.HandleLinkFailure(node_id);
    version_poller_.HandleLinkFailure(node_id);
  }

  void HandleMasterMessage(const rpc::Message& received) {
    master::MasterMessage message;
    if (!rpc::ParseProtobuf(received, message)) return;
    const master::Requester sender = {received.sender.node_id, received.sender_boot_id};
    if (message.has_heartbeat()) {
      host_.HandleHeartbeat(sender, message.heartbeat());
    } else if (message.has_heartbeat_reply()) {
      link_.HandleHeartbeatReply(sender.node_id, message.heartbeat_reply());
      if (message.heartbeat_reply().needs_disk_probe()) health_monitor_.RequestDiskProbe();
      for (const NodeId node_id : message.heartbeat_reply().probe_node_ids()) {
        // A node without a known address would seem to refuse connections.
        if (distributor_.map()->FindNode(node_id) != nullptr) prober_.Suspect(node_id);
      }
    } else if (message.has_change_request()) {
      host_.HandleChangeRequest(sender, std::move(*message.mutable_change_request()));
    } else if (message.has_change_reply()) {
      link_.HandleChangeReply(sender.node_id, message.change_reply());
    } else if (message.has_take_over()) {
      host_.BecomeMaster(/*force=*/false, [](const Status&) {});
    }
  }

  void HandleMembershipMessage(const rpc::Message& received) {
    MembershipMessage message;
    if (!rpc::ParseProtobuf(received, message)) return;
    const NodeId sender_id = received.sender.node_id;
    if (message.has_fetch_after_version()) {
      distributor_.HandleFetch(sender_id, message.fetch_after_version());
    } else if (message.has_map_update()) {
      distributor_.HandleUpdate(sender_id, std::move(*message.mutable_map_update()));
    } else if (message.has_probe()) {
      message.set_probe_reply(true);
      SendMessage(*transport_, sender_id, message);
    } else if (message.has_probe_reply()) {
      prober_.HandleProbeReply(sender_id,
                               distributor_.map()->HasBoot(sender_id, received.sender_boot_id));
    } else if (message.has_status_query_id()) {
      AnswerStatusQuery(sender_id, message.status_query_id());
    } else if (message.has_status_reply()) {
      collector_.HandleReply(sender_id, std::move(*message.mutable_status_reply()));
    } else if (message.has_version_query_id()) {
      version_poller_.HandleQuery(sender_id, message.version_query_id(), host_.acceptor());
    } else if (message.has_version_reply()) {
      version_poller_.HandleReply(sender_id, message.version_reply());
    } else if (message.has_epoch_query()) {
      epoch_poller_.HandleQuery(sender_id, received.sender_boot_id, host_.acceptor());
    } else if (message.has_epoch_reply()) {
      epoch_poller_.HandleReply(sender_id, message.epoch_reply());
    }
  }

  void AnswerStatusQuery(NodeId requester_id, uint64_t query_id) {
    struct Answer {
      MembershipMessage message;
      size_t missing_count = 1;
    };
    const auto answer = std::make_shared<Answer>();
    answer->message.mutable_status_reply()->set_query_id(query_id);
    const auto add_part = [this, answer, requester_id](const topology::NodeStatus& part) {
      answer->message.mutable_status_reply()->mutable_status()->MergeFrom(part);
      if (--answer->missing_count == 0) SendMessage(*transport_, requester_id, answer->message);
    };
    if (description_.role() == Node::LEAF) {
      answer->missing_count += clients_.size();
      for (const auto& client : clients_) client->CollectStatus(add_part);
    }
    topology::NodeStatus status;
    status.set_node_id(GetNodeId());
    status.set_map_version(distributor_.map()->version());
    status.set_cluster_version(distributor_.cluster_version());
    status.set_is_master(host_.IsMaster());
    *status.mutable_health() = health_monitor_.GetHealth();
    if (const std::optional<Duration> offset = link_.clock_monitor().GetOffset()) {
      status.mutable_health()->set_clock_offset_microseconds(*offset /
                                                             std::chrono::microseconds(1));
    }
    add_part(status);
  }

  io::Environment environment_;
  const Node description_;
  rpc::Messenger messenger_;
  rpc::Transport* transport_;
  MapDistributor distributor_;
  Prober prober_;
  MasterLink link_;
  HealthMonitor health_monitor_;
  MasterHost host_;
  StatusCollector collector_;
  VersionPoller version_poller_;
  MapRefresher map_refresher_{&link_, &version_poller_, &collector_};
  EpochPoller epoch_poller_;
  StopSequence stop_sequence_;
  std::vector<std::unique_ptr<ShardClient>> clients_;
  uint64_t tick_count_ = 0;
  int stalled_tick_count_ = 0;
  mutable std::mutex shared_map_mutex_;
  topology::ClusterMapPointer shared_map_;
  io::Timer tick_timer_;
};

}  // namespace

StatusOr<std::unique_ptr<ControlAgent>> ControlAgent::Open(const io::Environment& environment,
                                                           const Options& options) {
  const NodeFiles files(options.data_directory);
  TL_ASSIGN_OR_RETURN(const NodeIdentity identity,
                      LoadOrCreateIdentity(*environment.disk, *environment.random, options));
  topology::ClusterState saved;
  TL_RETURN_IF_ERROR(consensus::ReadRestorableStateFile(*environment.disk, files.map_path, saved));
  if (saved.cluster_id() != identity.cluster_id()) saved.Clear();
  TL_RETURN_IF_ERROR(CheckVersionIsSupported(
      options.release, std::max(identity.cluster_version(), saved.cluster_version()),
      files.map_path));
  auto agent = std::make_unique<Agent>(environment, options, identity, saved);
  TL_RETURN_IF_ERROR(agent->Start(files));
  return agent;
}

}  // namespace twinleaf::membership
