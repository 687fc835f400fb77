#include "tests/unit/transaction/scripted_cluster.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <utility>

#include "base/check.h"
#include "base/cluster_version.h"
#include "rpc/messenger.h"
#include "tests/support/simulated_storage/memory_row_store.h"
#include "topology/change_log_state.h"
#include "transaction/protocol/lock_promise.h"
#include "transaction/recovery/withdrawal_registry.h"

namespace twinleaf::transaction {
namespace {

using namespace std::chrono_literals;

std::string GetHostName(NodeId id) { return "node-" + std::to_string(id); }
std::string GetAddress(NodeId id) { return GetHostName(id) + ":1"; }

template <typename... Messages>
struct MessageFinder {
  static bool ContainsMessage(std::string_view payload, std::span<const MessageType> types) {
    bool is_found = false;
    DispatchMessages<Messages...>(payload, [&]<typename Message>(const Message&) {
      is_found |= std::ranges::count(types, Message::kType) != 0;
    });
    return is_found;
  }
};

}  // namespace

class ScriptedCluster::Control final : public topology::ControlClient {
 public:
  NodeId GetNodeId() const override { return node_id; }
  const topology::ClusterMapPointer& GetMap() const override { return map; }
  void AddMapListener(Task listener) override { listeners.push_back(std::move(listener)); }
  void ReportNewerMap(NodeId, uint64_t) override {}
  void SynchronizeMap(StatusCallback) override {}
  void FetchMapFromPeers(VersionCallback) override {}
  void SynchronizeMapWithVoters(StatusCallback) override {}
  void QueryEpochs(EpochCallback) override {}
  void SubmitChange(topology::MapChange, StatusCallback) override {}
  void ReportUnresponsiveNode(NodeId) override {}
  bool HasMaster() const override { return true; }
  void ReportShardProgress(const topology::ShardProgress&) override {}
  void SetStatusProvider(StatusProvider) override {}
  void QueryClusterStatus(ClusterStatusCallback) override {}
  void BecomeMaster(bool, StatusCallback) override {}

  topology::ClusterMapPointer map =
      std::make_shared<topology::ClusterMap>(topology::ClusterState());
  std::vector<Task> listeners;
  NodeId node_id = 0;
  bool is_withheld = false;
};

class ScriptedCluster::Log final : public replication::ReplicatedLog {
 public:
  Log(ScriptedCluster* cluster, int leaf) : cluster_(cluster), leaf_(leaf) {}

  void SetObserver(replication::PrimaryObserver*) override {}
  Lsn Append(PartitionId partition, std::string_view batch) override {
    PartitionLog& log = cluster_->logs_[partition];
    if (log.primary != leaf_) return ++orphan_lsn_;
    log.records.emplace_back(batch);
    cluster_->ScheduleCommit(partition);
    return log.records.size();
  }
  Lsn AppendLazily(PartitionId partition, std::string_view batch) override {
    return Append(partition, batch);
  }
  bool HasLease(PartitionId partition) override {
    const PartitionLog& log = cluster_->logs_[partition];
    return log.primary == leaf_ ? log.has_lease : log.former_primary_with_lease == leaf_;
  }
  void RunWhenWitnessed(PartitionId, Task task) override { task(); }

  LogPosition GetCommittedPosition(PartitionId partition) const override {
    return {1, cluster_->logs_[partition].committed_count};
  }
  void ReportCorruption(PartitionId) override { ++cluster_->corruption_report_count_; }
  bool IsCatchUpTooSlow() const override { return cluster_->is_catch_up_too_slow_; }

 private:
  ScriptedCluster* cluster_;
  int leaf_;
  // For the records of a replaced primary, which never commit.
  Lsn orphan_lsn_ = 1'000'000'000;
};

class ScriptedCluster::HoldingTransport final : public rpc::Transport {
 public:
  struct Hold {
    std::vector<MessageType> first_types;
    std::vector<std::pair<rpc::Service, std::string>> payloads;
  };

  HoldingTransport(rpc::Transport* inner, uint64_t* sent_count)
      : inner_(inner), sent_count_(sent_count) {
    inner->AddLinkFailureHandler([this](rpc::Endpoint peer) { holds.erase(peer.node_id); });
  }

  rpc::Endpoint GetLocalEndpoint() const override { return inner_->GetLocalEndpoint(); }
  ClusterVersion GetClusterVersion() const override { return inner_->GetClusterVersion(); }
  BootId GetBootId() const override { return inner_->GetBootId(); }
  void SetHandler(rpc::Service service, MessageHandler handler) override {
    inner_->SetHandler(service, std::move(handler));
  }
  void AddLinkFailureHandler(LinkFailureHandler handler) override {
    inner_->AddLinkFailureHandler(std::move(handler));
  }
  void Send(rpc::Endpoint receiver, rpc::Service service, PayloadEncoder encode) override {
    ++*sent_count_;
    std::string payload;
    ByteWriter writer(&payload);
    encode(writer);
    const auto hold = holds.find(receiver.node_id);
    if (hold != holds.end() && service != rpc::Service::kClock &&
        (!hold->second.payloads.empty() ||
         WithAllMessages<MessageFinder>::ContainsMessage(payload, hold->second.first_types))) {
      hold->second.payloads.emplace_back(service, std::move(payload));
    } else {
      inner_->SendBytes(receiver, service, payload);
    }
  }
  void SendToAddress(const std::string&, rpc::Service, std::string_view) override {}
  void CloseLink(rpc::Endpoint peer) override { inner_->CloseLink(peer); }
  size_t GetPendingOutputSize(rpc::Endpoint receiver) const override {
    return inner_->GetPendingOutputSize(receiver);
  }

  void Release(NodeId receiver) {
    auto hold = holds.extract(receiver);
    if (hold.empty()) return;
    for (const auto& [service, payload] : hold.mapped().payloads) {
      inner_->SendBytes({receiver, 0}, service, payload);
    }
  }

  std::map<NodeId, Hold> holds;

 private:
  rpc::Transport* inner_;
  uint64_t* sent_count_;
};

struct ScriptedCluster::Node {
  Node(ScriptedCluster* cluster, NodeId node_id, ShardIndex shard = 0)
      : id(node_id),
        process(&cluster->GetHost(id)),
        environment(process.CreateLoop("main", io::Runtime::Priority::kNormal)),
        messenger({id, cluster->simulator_.random()() | 1, 1, GetAddress(id)}),
        transport(messenger.AddShard(shard, environment), &cluster->sent_count_),
        fibers(environment.loop) {
    control.node_id = id;
    messenger.SetClusterVersion(cluster_version::kSupported.max);
    TL_CHECK(messenger.Listen(environment).ok());
  }

  NodeId id;
  simulated_io::Process process;
  io::Environment environment;
  rpc::Messenger messenger;
  HoldingTransport transport;
  Control control;
  std::unique_ptr<storage::RowStore> store;
  std::unique_ptr<Log> log;
  std::unique_ptr<Engine> engine;
  std::unique_ptr<Coordinator> coordinator;
  std::unique_ptr<recovery::WithdrawalRegistry> withdrawals;
  std::optional<recovery::RecoveryClient> recovery_client;
  std::unique_ptr<ClockServer> clock_server;
  io::FiberGroup fibers;
};

ScriptedCluster::ScriptedCluster(uint64_t seed, const EngineOptions& options)
    : simulator_(seed), logs_(kPartitionCount) {
  for (int leaf = 0; leaf < kLeafCount; ++leaf) {
    Node& node = *nodes_.emplace_back(std::make_unique<Node>(this, GetLeafId(leaf)));
    node.store = *simulated_storage::OpenMemoryRowStore("rows", node.environment);
    node.log = std::make_unique<Log>(this, leaf);
    node.engine = std::make_unique<Engine>(
        EngineDependencies{node.environment,
                           {node.process.CreateLoop("scan", io::Runtime::Priority::kBackground)},
                           &node.transport,
                           &node.control,
                           node.store.get(),
                           node.log.get(),
                           &test_support::LoadKeyValueProgram,
                           test_support::GetKeyValueFieldCodec()},
        options);
  }
  for (int aggregator = 0; aggregator < kAggregatorCount; ++aggregator) {
    Node& node = *nodes_.emplace_back(std::make_unique<Node>(this, GetAggregatorId(aggregator)));
    node.coordinator = Coordinator::Create(node.environment, &node.transport, &node.control);
    TL_CHECK(node.environment.disk->CreateDirectories("/data").ok());
    node.withdrawals =
        recovery::WithdrawalRegistry::Open(node.environment, &node.transport, "/data/withdrawals",
                                           /*has_coordinators=*/true)
            .value();
  }
  for (const auto& node : nodes_) AddToMap(*node);
  for (PartitionId id = 0; id < kPartitionCount; ++id) StartPrimary(id, id % kLeafCount);
  // A new primary finishes no write before kLockReuseDelay.
  simulator_.RunFor(kLockReuseDelay + 1000us);
}

ScriptedCluster::~ScriptedCluster() {
  for (const auto& node : nodes_) node->process.Kill();
}

void ScriptedCluster::AddToMap(const Node& node) {
  for (const auto& other : nodes_) {
    other->messenger.SetNodeAddress(node.id, GetAddress(node.id));
    GetNode(node.id).messenger.SetNodeAddress(other->id, GetAddress(other->id));
  }
  topology::Node description;
  description.set_id(node.id);
  description.set_boot_id(node.transport.GetBootId());
  description.set_shard_count(1);
  if (node.engine != nullptr) description.set_role(topology::Node::LEAF);
  // A degraded aggregator is never the designated clock server.
  description.set_is_degraded(node.coordinator != nullptr);
  topology::PutNode(state_, std::move(description));
}

void ScriptedCluster::AddClockServers() {
  for (int server = 0; server < kClockServerCount; ++server) RestartClockServer(server);
  simulator_.RunFor(1000us);
}

void ScriptedCluster::RestartClockServer(int server) {
  const NodeId id = GetClockServerId(server);
  if (const auto former = std::ranges::find(nodes_, id, &Node::id); former != nodes_.end()) {
    (*former)->process.Kill();
    nodes_.erase(former);
  }
  Node& node = *nodes_.emplace_back(std::make_unique<Node>(this, id, kClockShard));
  node.clock_server = std::make_unique<ClockServer>(
      node.environment, &node.transport, &node.control, ClockServerOptions{.min_pin_rate = 1});
  AddToMap(node);
  PublishMap();
}

void ScriptedCluster::SetNodeDown(NodeId node_id, bool is_down) {
  topology::FindMutableNode(state_, node_id)->set_is_down(is_down);
  PublishMap();
}

bool ScriptedCluster::IsClockServing(int server) {
  return GetNode(GetClockServerId(server)).clock_server->permits_snapshots();
}

ScriptedCluster::Node& ScriptedCluster::GetNode(NodeId node_id) {
  return **std::ranges::find(nodes_, node_id, &Node::id);
}

simulated_io::Host& ScriptedCluster::GetHost(NodeId node_id) {
  return simulator_.GetHost(GetHostName(node_id));
}

Coordinator& ScriptedCluster::GetCoordinator(int aggregator) {
  return *GetNode(GetAggregatorId(aggregator)).coordinator;
}

recovery::RecoveryClient& ScriptedCluster::CreateRecoveryClient(int aggregator) {
  Node& node = GetNode(GetAggregatorId(aggregator));
  return node.recovery_client.emplace(node.environment, &node.transport, &node.control);
}

void ScriptedCluster::StartFiber(int aggregator, Task task) {
  Node& node = GetNode(GetAggregatorId(aggregator));
  node.environment.loop->Post(
      [&node, task = std::move(task)]() mutable { node.fibers.Start(std::move(task)); });
}

void ScriptedCluster::ScheduleCommit(PartitionId partition) {
  PartitionLog& log = logs_[partition];
  if (std::exchange(log.is_commit_scheduled, true)) return;
  Node& node = GetNode(GetLeafId(log.primary));
  node.environment.loop->StartTimer(
      simulator_.DrawDuration(200us, 1000us), [this, partition, &log, &node, epoch = log.epoch] {
        if (log.epoch != epoch) return;
        log.is_commit_scheduled = false;
        if (log.is_paused || log.committed_count == log.records.size()) return;
        ++sync_count_;
        log.committed_count = log.records.size();
        ApplyCommitted(partition, log.primary);
        node.engine->HandleCommitted(partition, log.committed_count);
      });
}

void ScriptedCluster::ApplyCommitted(PartitionId partition, int leaf) {
  const PartitionLog& log = logs_[partition];
  const Node& node = GetNode(GetLeafId(leaf));
  storage::RowStore& store = *node.store;
  for (Lsn lsn = store.GetAppliedPositions()[partition].lsn; lsn < log.committed_count; ++lsn) {
    TL_CHECK(store.Apply(partition, {1, lsn + 1}, log.records[lsn]).ok());
    node.engine->HandleRecordApplied(partition, lsn + 1, log.records[lsn]);
  }
}

void ScriptedCluster::SetLogPaused(PartitionId partition, bool is_paused) {
  logs_[partition].is_paused = is_paused;
  ScheduleCommit(partition);
}

void ScriptedCluster::SetLease(PartitionId partition, bool has_lease) {
  logs_[partition].has_lease = has_lease;
  if (has_lease) GetNode(GetLeafId(GetPrimary(partition))).engine->HandleLeaseRestored(partition);
}

void ScriptedCluster::FailOver(PartitionId partition, int leaf, PendingRecords pending_records) {
  PartitionLog& log = logs_[partition];
  if (pending_records == PendingRecords::kLost) log.records.resize(log.committed_count);
  Engine& engine = *GetNode(GetLeafId(leaf)).engine;
  engine.HandlePrimaryStopped(partition);
  StartPrimary(partition, leaf);
}

void ScriptedCluster::FailOverWithinLease(PartitionId partition, int leaf) {
  const int former_primary = GetPrimary(partition);
  SetMapWithheld(GetLeafId(former_primary), true);
  simulator_.RunFor(1000us);  // Delivers the earlier maps, which would stop the old primary.
  FailOver(partition, leaf, PendingRecords::kKept);
  logs_[partition].former_primary_with_lease = former_primary;
}

void ScriptedCluster::AnnounceFailOver(PartitionId partition, int leaf, NodeId aggregator_id) {
  topology::ClusterState state = state_;
  topology::Partition& entry = *state.mutable_partitions(static_cast<int>(partition));
  entry.set_epoch(entry.epoch() + 1);
  entry.set_primary_node_id(GetLeafId(leaf));
  entry.mutable_copies(0)->set_node_id(GetLeafId(leaf));
  Node& node = GetNode(aggregator_id);
  node.environment.loop->Post([&node, map = std::make_shared<topology::ClusterMap>(state)] {
    node.control.map = map;
    for (Task& listener : node.control.listeners) listener();
  });
  simulator_.RunFor(1000us);
}

void ScriptedCluster::DeclareStopping(int leaf) {
  std::ranges::find(*state_.mutable_nodes(), GetLeafId(leaf), &topology::Node::id)
      ->set_is_stopping(true);
  PublishMap();
}

void ScriptedCluster::StartMove(PartitionId partition, int leaf, bool has_new_copy) {
  Node& source = GetNode(GetLeafId(GetPrimary(partition)));
  const Epoch epoch = logs_[partition].epoch;
  source.engine->HandleDrainRequested(partition, [=, this, &source] {
    source.environment.loop->StartTimer(5000us, [=, this, &source] {
      if (logs_[partition].epoch != epoch) return;
      source.engine->HandlePrimaryStopped(partition);
      if (has_new_copy) {
        Engine& target = *GetNode(GetLeafId(leaf)).engine;
        target.HandlePrimaryStopped(partition);
        ApplyCommitted(partition, leaf);
        target.HandleCopyDropped(partition);
      }
      FailOver(partition, leaf, PendingRecords::kKept);
    });
  });
}

void ScriptedCluster::StartPrimary(PartitionId partition, int leaf) {
  PartitionLog& log = logs_[partition];
  const size_t record_count = log.records.size();
  log = {leaf, log.epoch + 1, std::move(log.records), record_count};
  ApplyCommitted(partition, leaf);
  GetNode(GetLeafId(leaf)).engine->HandlePrimaryStarted(partition, log.epoch);
  PublishMap();
}

void ScriptedCluster::EnableBinaryLog() {
  topology::ChangeLogState log_state;
  log_state.mutable_binary_log()->set_id(1);
  topology::CatalogChange change;
  PutChangeLogState(log_state, change);
  state_.mutable_catalog()->mutable_entries()->insert(change.puts().begin(), change.puts().end());
  state_.mutable_catalog()->set_version(state_.catalog().version() + 1);
  PublishMap();
}

void ScriptedCluster::PublishMap() {
  state_.set_version(state_.version() + 1);
  state_.clear_partitions();
  for (const PartitionLog& log : logs_) {
    topology::Partition& partition = *state_.add_partitions();
    partition.set_epoch(log.epoch);
    if (log.is_refused) partition.set_refusal(topology::Partition::OLD_DISK);
    partition.set_primary_node_id(GetLeafId(log.primary));
    partition.add_copies()->set_node_id(GetLeafId(log.primary));
  }
  const auto map = std::make_shared<topology::ClusterMap>(state_);
  for (const auto& node : nodes_) {
    if (node->control.is_withheld) continue;
    node->environment.loop->Post([this, &node = *node, map] {
      node.control.map = map;
      for (PartitionId id = 0; node.engine != nullptr && id < kPartitionCount; ++id) {
        if (GetLeafId(GetPrimary(id)) != node.id) node.engine->HandlePrimaryStopped(id);
      }
      for (Task& listener : node.control.listeners) listener();
    });
  }
}

void ScriptedCluster::RefuseService(PartitionId partition) {
  logs_[partition].is_refused = true;
  Node& node = GetNode(GetLeafId(GetPrimary(partition)));
  node.environment.loop->Post([&node, partition] { node.engine->HandlePrimaryStopped(partition); });
  PublishMap();
}

void ScriptedCluster::SetMapWithheld(NodeId node_id, bool is_withheld) {
  GetNode(node_id).control.is_withheld = is_withheld;
  PublishMap();
}

void ScriptedCluster::ChangeCatalog() {
  state_.mutable_catalog()->set_version(state_.catalog().version() + 1);
  PublishMap();
}

uint64_t ScriptedCluster::DeclareDown(NodeId aggregator_id) {
  std::ranges::find(*state_.mutable_nodes(), aggregator_id, &topology::Node::id)
      ->set_failure_map_version(state_.version() + 1);
  PublishMap();
  return state_.version();
}

void ScriptedCluster::HoldMessages(NodeId sender, NodeId receiver, MessageType type) {
  GetNode(sender).transport.holds[receiver].first_types.push_back(type);
}

void ScriptedCluster::ReleaseMessages(NodeId sender, NodeId receiver) {
  GetNode(sender).transport.Release(receiver);
}

bool ScriptedCluster::HasHeldMessages(NodeId sender, NodeId receiver) {
  const auto& holds = GetNode(sender).transport.holds;
  return holds.contains(receiver) && !holds.at(receiver).payloads.empty();
}

std::string ScriptedCluster::GetFirstHeldPayload(NodeId sender, NodeId receiver) {
  return GetNode(sender).transport.holds.at(receiver).payloads.at(0).second;
}

void ScriptedCluster::SendPayload(NodeId sender, NodeId receiver, rpc::Service service,
                                  std::string payload) {
  Node& node = GetNode(sender);
  node.environment.loop->Post([&node, receiver, service, payload = std::move(payload)] {
    node.transport.SendBytes({receiver, 0}, service, payload);
  });
}

void ScriptedCluster::BreakLink(NodeId first, NodeId second) {
  simulator_.fabric().BreakConnections(GetHostName(first), GetHostName(second));
}

void ScriptedCluster::SetBlocked(NodeId sender, NodeId receiver, bool is_blocked) {
  simulator_.fabric().SetBlocked(GetHostName(sender), GetHostName(receiver), is_blocked);
}

void ScriptedCluster::SetPaused(NodeId node_id, bool is_paused) {
  GetNode(node_id).process.SetPaused(is_paused);
}

// The node's objects stay, because sessions point to them.
void ScriptedCluster::Kill(NodeId node_id) {
  SetPaused(node_id, true);
  simulator_.fabric().SetIsolated(GetHostName(node_id), true);
  for (const auto& node : nodes_) {
    if (node->id != node_id) node->transport.CloseLink({node_id, 0});
  }
}

storage::RowStore& ScriptedCluster::GetPrimaryStore(PartitionId partition) {
  return *GetNode(GetLeafId(GetPrimary(partition))).store;
}

size_t ScriptedCluster::CountMetadata(MetadataKind kind) {
  size_t count = 0;
  for (PartitionId id = 0; id < kPartitionCount; ++id) {
    for (const auto& [key, value] : GetPrimaryStore(id).GetMetadata(id)) {
      count += key.starts_with(MetadataKey(kind).view());
    }
  }
  return count;
}

std::string Describe(const Status& status) {
  if (absl::IsDeadlineExceeded(status)) return "unfinished";
  return status.ok() ? "ok" : fmt::format("error {}", GetErrorCode(status).number);
}

std::string Describe(const ScriptedClient::Rows& rows) {
  if (!rows.ok()) return Describe(rows.status());
  std::vector<std::string> entries;
  for (const test_support::Row& row : *rows) entries.push_back(row.key + "=" + row.value);
  std::ranges::sort(entries);
  return fmt::format("{}", fmt::join(entries, " "));
}

}  // namespace twinleaf::transaction
