#include "tests/unit/replication/fake_master.h"

#include <spdlog/spdlog.h>

#include <functional>

#include "base/errors.h"

namespace twinleaf::replication {
namespace {

using std::chrono::milliseconds;

constexpr Duration kFailureTimeout = milliseconds(600);

}  // namespace

FakeMaster::FakeMaster(simulated_io::Scheduler* scheduler)
    : scheduler_(scheduler), map_(std::make_shared<topology::ClusterMap>(state_)) {
  HandleTick();
}

topology::LeafState FakeMaster::GetLeaf(NodeId node_id) const {
  const topology::Node* node = topology::FindNode(state_, node_id);
  return node == nullptr ? topology::LeafState{}
                         : topology::LeafState{node->is_down(), node->boot_id()};
}

void FakeMaster::AddNode(NodeId node_id, topology::Node::Role role) {
  topology::Node* node = state_.add_nodes();
  node->set_id(node_id);
  node->set_role(role);
  node->set_shard_count(1);
  Publish();
}

void FakeMaster::AddPartition(const std::vector<NodeId>& node_ids) {
  std::vector<rpc::Endpoint> endpoints;
  endpoints.reserve(node_ids.size());
  for (const NodeId node_id : node_ids) endpoints.push_back({node_id, 0});
  topology::PlacePartition(endpoints, std::bind_front(&FakeMaster::GetLeaf, this),
                           state_.add_partitions());
  Publish();
}

bool FakeMaster::ApplyRule(PartitionId id, Rule rule) {
  const bool is_changed = rule(std::bind_front(&FakeMaster::GetLeaf, this),
                               state_.mutable_partitions(static_cast<int>(id)));
  if (is_changed) Publish();
  return is_changed;
}

void FakeMaster::ApplyRequest(const topology::PartitionChanges& request) {
  if (topology::ApplyPartitionChanges(request, std::bind_front(&FakeMaster::GetLeaf, this),
                                      state_.mutable_partitions())) {
    Publish();
  }
}

void FakeMaster::RegisterBoot(NodeId node_id, BootId boot_id) {
  topology::Node* node = FindNode(node_id);
  if (node->role() == topology::Node::AGGREGATOR && node->boot_id() != 0) {
    state_.set_aggregator_restart_version(state_.version() + 1);
  }
  node->set_boot_id(boot_id);
  Publish();
}

void FakeMaster::SetVoters(const std::vector<NodeId>& node_ids) {
  state_.mutable_voter_ids()->Assign(node_ids.begin(), node_ids.end());
  Publish();
}

void FakeMaster::SetDown(NodeId node_id, bool is_down) {
  FindNode(node_id)->set_is_down(is_down);
  Publish();
}

topology::Node* FakeMaster::FindNode(NodeId node_id) {
  return const_cast<topology::Node*>(topology::FindNode(state_, node_id));
}

Duration FakeMaster::DrawDelay() {
  return scheduler_->DrawDuration(std::chrono::microseconds(200), milliseconds(10));
}

void FakeMaster::HandleProgress(NodeId node_id, BootId boot_id) {
  if (!IsReachable(node_id)) return;
  progress_times_[node_id] = scheduler_->now();
  topology::Node* node = FindNode(node_id);
  if (node->boot_id() == boot_id && !node->is_down()) return;
  node->set_boot_id(boot_id);
  SetDown(node_id, false);
}

void FakeMaster::HandleTick() {
  bool is_changed = false;
  for (auto& [node_id, progress_time] : progress_times_) {
    if (!is_available || !detects_failures) progress_time = scheduler_->now();
    if (scheduler_->now() - progress_time > kFailureTimeout && !FindNode(node_id)->is_down()) {
      FindNode(node_id)->set_is_down(true);
      is_changed = true;
    }
  }
  is_changed ? Publish() : SendMap();
  scheduler_->Schedule(milliseconds(50), [this] { HandleTick(); });
}

void FakeMaster::Publish() {
  for (topology::Partition& partition : *state_.mutable_partitions()) {
    topology::HandleLeafFailures(std::bind_front(&FakeMaster::GetLeaf, this), &partition);
  }
  state_.set_version(state_.version() + 1);
  for (PartitionId id = 0; id < map_->partition_count(); ++id) {
    const topology::Partition& partition = state_.partitions(static_cast<int>(id));
    if (partition.epoch() != map_->GetPartition(id).epoch()) {
      spdlog::info("partition {} is {}", id, partition.ShortDebugString());
    }
  }
  map_ = std::make_shared<topology::ClusterMap>(state_);
  SendMap();
}

void FakeMaster::SendMap() {
  std::erase_if(clients_, std::logical_not());
  for (const auto& client : clients_) {
    if (client->map_ == map_) continue;
    client->loop_->StartTimer(DrawDelay(),
                              [receiver = client.get(), map = map_] { receiver->ReceiveMap(map); });
  }
}

FakeControlClient::FakeControlClient(FakeMaster* master, io::EventLoop* loop, NodeId node_id,
                                     BootId boot_id, topology::ClusterMapPointer saved_map)
    : master_(master),
      loop_(loop),
      node_id_(node_id),
      boot_id_(boot_id),
      map_(std::move(saved_map)) {
  master->clients_.push_back(weak_factory_.GetPointer());
}

void FakeControlClient::ReceiveMap(const topology::ClusterMapPointer& map) {
  if (map->version() <= map_->version() || master_->disconnected_node_ids.contains(node_id_) ||
      master_->uninformed_node_ids.contains(node_id_)) {
    return;
  }
  map_ = map;
  for (Task& listener : listeners_) listener();
}

void FakeControlClient::SynchronizeMap(StatusCallback callback) {
  SubmitChange({}, std::move(callback));
}

void FakeControlClient::QueryEpochs(EpochCallback callback) {
  loop_->StartTimer(master_->DrawDelay(), [this, callback = std::move(callback)]() mutable {
    if (master_->disconnected_node_ids.contains(node_id_)) return QueryEpochs(std::move(callback));
    std::vector<Epoch> epochs;
    for (const auto& partition : master_->state_.partitions()) epochs.push_back(partition.epoch());
    callback(std::move(epochs));
  });
}

void FakeControlClient::SubmitChange(topology::MapChange change, StatusCallback callback) {
  const Duration delay = master_->DrawDelay();
  Status status;
  if (!master_->IsReachable(node_id_)) {
    status = MakeError(errors::kNoMaster, "there is no master");
  } else if (master_->holds_requests && change.has_partitions()) {
    master_->held_requests.push_back(change.partitions());
    status = MakeError(errors::kOutcomeUnknown, "the master has failed");
  } else {
    // The request can outlive the process that sent it.
    master_->scheduler_->Schedule(delay, [master = master_, request = change.partitions()] {
      master->ApplyRequest(request);
    });
  }
  loop_->StartTimer(2 * delay, [this, status, callback = std::move(callback)]() mutable {
    if (status.ok()) ReceiveMap(master_->map());
    callback(status);
  });
}

}  // namespace twinleaf::replication
