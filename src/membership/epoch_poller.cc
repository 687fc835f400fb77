#include "membership/epoch_poller.h"

#include <algorithm>
#include <utility>

#include "membership/messages.h"

namespace twinleaf::membership {
namespace {

// All nodes can start at once, and an answer has every partition. So the period of the queries
// grows by one tick for this many nodes.
constexpr uint64_t kNodeCountPerQueryTick = 40;

}  // namespace

void EpochPoller::QueryEpochs(Callback callback) {
  callbacks_.push_back(std::move(callback));
  if (callbacks_.size() == 1) SendQueriesIfDue();
}

void EpochPoller::HandleTick() {
  if (callbacks_.empty()) return;
  const topology::ClusterMap& map = *distributor_->map();
  if (!map.HasBoot(transport_->GetLocalEndpoint().node_id, transport_->GetBootId())) {
    ++tick_count_;
    return SendQueriesIfDue();
  }
  for (PartitionId id = 0; id < map.partition_count(); ++id) {
    MergeEpoch(id, map.GetPartition(id).epoch());
  }
  FinishPoll();
}

void EpochPoller::SendQueriesIfDue() {
  const topology::ClusterState& state = distributor_->map()->state();
  const uint64_t period = 1 + state.nodes_size() / kNodeCountPerQueryTick;
  if (tick_count_ % period != transport_->GetBootId() % period) return;
  std::set<NodeId> voter_ids = consensus::GetAllVoters(newest_value_);
  voter_ids.insert(state.voter_ids().begin(), state.voter_ids().end());
  MembershipMessage message;
  message.set_epoch_query(true);
  for (const NodeId voter_id : voter_ids) SendMessage(*transport_, voter_id, message);
}

void EpochPoller::HandleQuery(NodeId node_id, BootId boot_id, const consensus::Acceptor& acceptor) {
  EpochReply& reply = *answer_.mutable_epoch_reply();
  const consensus::Value& value = acceptor.accepted();
  if (value.index() != reply.accepted().index() || value.term() != reply.accepted().term()) {
    topology::ClusterState state;
    if (!state.ParseFromString(value.payload())) return;
    *reply.mutable_accepted() = value;
    reply.mutable_accepted()->clear_payload();
    reply.clear_epochs();
    for (const topology::Partition& partition : state.partitions()) {
      reply.add_epochs(partition.epoch());
    }
  }
  reply.set_requester_boot_id(boot_id);
  reply.set_is_verified(acceptor.is_verified());
  reply.set_map_version(distributor_->map()->version());
  SendMessage(*transport_, node_id, answer_);
}

void EpochPoller::HandleReply(NodeId node_id, const EpochReply& reply) {
  if (callbacks_.empty() || reply.requester_boot_id() != transport_->GetBootId()) return;
  distributor_->FetchVersion(node_id, reply.map_version());
  votes_[node_id] = reply.is_verified();
  for (int id = 0; id < reply.epochs_size(); ++id) MergeEpoch(id, reply.epochs(id));
  if (consensus::IsNewer(reply.accepted(), newest_value_)) newest_value_ = reply.accepted();
  if (newest_value_.index() >= distributor_->map()->version() &&
      consensus::IsReadQuorum(newest_value_, votes_)) {
    FinishPoll();
  }
}

void EpochPoller::MergeEpoch(PartitionId id, Epoch epoch) {
  if (id >= epochs_.size()) epochs_.resize(id + 1);
  epochs_[id] = std::max(epochs_[id], epoch);
}

void EpochPoller::FinishPoll() {
  for (Callback& callback : std::exchange(callbacks_, {})) callback(epochs_);
}

}  // namespace twinleaf::membership
