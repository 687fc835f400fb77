#include "membership/master_link.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <chrono>
#include <utility>

#include "base/errors.h"
#include "master/messages.h"
#include "membership/messages.h"

namespace twinleaf::membership {
namespace {

using std::chrono::microseconds;

// All in heartbeat periods.
constexpr int kSearchTickCount = 3;
constexpr int kMasterLostTickCount = 8;
// A request waits this long for a master, or for a former master's answer, which bridges a
// handover.
constexpr int kUnsentRequestTickCount = 3;
constexpr int kSentRequestTickCount = 100;
constexpr int kWideSearchPeriod = 5;
// A relay that knows of no master is asked at the period of the wide search, and replaced after
// this time. One that does not answer is replaced after kMaxUnansweredRelayCount heartbeats.
constexpr int kRelayTickCount = 20;
constexpr int kMaxUnansweredRelayCount = 3;
// An election normally ends within this time, before which no voter is a relay.
constexpr int kElectionTickCount = 30;

// In a cluster with more nodes, a search at the voters would delay the quorum that it waits for.
constexpr int kMaxDirectSearchNodeCount = 16;
// A late master must not get the handshakes of all nodes at once. So each node waits for a random
// time before it reconnects, whose mean is one tick for this many nodes.
constexpr int kNodeCountPerReconnectTick = 50;

}  // namespace

MasterLink::MasterLink(const io::Environment& environment, rpc::Transport* transport,
                       MapDistributor* distributor, std::vector<std::string> join_addresses)
    : environment_(environment),
      transport_(transport),
      distributor_(distributor),
      join_addresses_(std::move(join_addresses)),
      // A reply to an earlier boot must not match a request of this one.
      next_request_id_((*environment.random)() >> 1) {}

void MasterLink::HandleTick(const master::Heartbeat& heartbeat) {
  ++silent_tick_count_;
  SendHeartbeat(heartbeat);
  if (!has_answered_ || has_link_failed_ || silent_tick_count_ > kSearchTickCount) {
    SearchForMaster(heartbeat);
  } else {
    relay_ = {};
  }
  ++tick_count_;
  for (auto& [id, request] : requests_) ++request.tick_count;
  AdvanceRequests();
}

void MasterLink::SendHeartbeat(const master::Heartbeat& heartbeat) {
  if (master_id_ != 0) SendHeartbeatTo(master_id_, heartbeat);
}

void MasterLink::SendRequest(std::optional<topology::MapChange> change, StatusCallback callback) {
  Request& request = requests_[next_request_id_];
  request.message.set_id(next_request_id_++);
  if (change) *request.message.mutable_change() = *std::move(change);
  request.callback = std::move(callback);
  AdvanceRequests();
}

void MasterLink::HandleHeartbeatReply(NodeId sender_id, const master::HeartbeatReply& reply) {
  unanswered_counts_.erase(sender_id);
  if (sender_id != transport_->GetLocalEndpoint().node_id) answer_tick_ = tick_count_;
  distributor_->FetchVersion(sender_id, reply.map_version());
  if (sender_id == relay_.node_id) {
    relay_.has_master = reply.has_master();
    if (relay_.has_master) relay_.idle_tick_count = 0;
  }
  if (sender_id != master_id_ || !reply.is_master()) return;
  silent_tick_count_ = 0;
  has_answered_ = true;
  has_link_failed_ = false;
  const MonotonicTime send_time(microseconds(reply.heartbeat_send_time_microseconds()));
  const Duration round_trip = environment_.clock->GetMonotonicTime() - send_time;
  // Otherwise the reply answers no heartbeat of this boot.
  if (send_time > boot_time_ && round_trip >= Duration::zero()) {
    clock_monitor_.AddSample(WallTime(microseconds(reply.wall_time_microseconds())),
                             environment_.clock->GetWallTime(), round_trip);
    UpdateRemoteClock(reply);
    UpdateClusterClock(reply, round_trip);
    link_monitor_.AddRoundTrip(sender_id, round_trip);
    if (reply.map_version() <= distributor_->map()->version()) confirmation_time_ = send_time;
  }
  if (!reply.refusal().empty() && reply.refusal() != last_refusal_) {
    last_refusal_ = reply.refusal();
    spdlog::warn("the master does not accept this node yet: {}", last_refusal_);
  }
  AdvanceRequests();
}

void MasterLink::UpdateRemoteClock(const master::HeartbeatReply& reply) {
  int64_t time = reply.wall_time_microseconds();
  if (reply.has_peer_wall_time_microseconds()) {
    // A new master has only its own clock, which this node can share.
    if (reply.peer_wall_time_microseconds() == 0) return;
    time = std::min(time, reply.peer_wall_time_microseconds());
  } else if (master_id_ == transport_->GetLocalEndpoint().node_id) {
    return;
  }
  remote_clock_ = {WallTime(microseconds(time)), environment_.clock->GetMonotonicTime()};
}

void MasterLink::UpdateClusterClock(const master::HeartbeatReply& reply, Duration round_trip) {
  if (!reply.has_median_wall_time_microseconds()) return;
  const MonotonicTime now = environment_.clock->GetMonotonicTime();
  cluster_clock_ = {.median = {WallTime(microseconds(reply.median_wall_time_microseconds())), now},
                    .round_trip = round_trip};
  if (SharesClock(*distributor_->map(), transport_->GetLocalEndpoint().node_id, master_id_)) return;
  cluster_clock_->master = {WallTime(microseconds(reply.wall_time_microseconds())), now};
}

void MasterLink::HandleChangeReply(NodeId sender_id, const master::ChangeReply& reply) {
  const auto entry = requests_.find(reply.id());
  if (entry == requests_.end() || entry->second.receiver_id != sender_id) return;
  ByteReader reader(reply.status());
  Request& request = entry->second;
  request.result = ReadStatus(reader);
  request.awaited_version = reply.map_version();
  // A master that has handed over refuses without changing anything, so its successor is asked.
  if (HasErrorCode(*request.result, errors::kNoMaster) && !request.refusing_term) {
    request.refusing_term = request.term;
    request.refusal = *std::exchange(request.result, std::nullopt);
    request.receiver_id = 0;
    request.tick_count = 0;
  }
  distributor_->FetchVersion(sender_id, reply.map_version());
  AdvanceRequests();
}

void MasterLink::HandleLinkFailure(NodeId node_id) {
  if (node_id == master_id_ && !std::exchange(is_closing_master_link_, false)) {
    has_link_failed_ = true;
  }
  if (node_id == relay_.node_id) relay_ = {};
  for (auto& [id, request] : requests_) {
    if (request.receiver_id == node_id && !request.result) {
      request.tick_count = kSentRequestTickCount;
    }
  }
  AdvanceRequests();
}

bool MasterLink::HandleMapChange() {
  const topology::ClusterState& state = distributor_->map()->state();
  const bool is_new_master = state.master_id() != master_id_ || state.term() != term_;
  if (is_new_master) {
    master_id_ = state.master_id();
    term_ = state.term();
    clock_monitor_.Reset();
    silent_tick_count_ = 0;
    has_answered_ = false;
    has_link_failed_ = is_closing_master_link_ = false;
  }
  AdvanceRequests();
  return is_new_master;
}

bool MasterLink::HasMaster() const { return has_answered_ && !IsMasterLost(); }

bool MasterLink::IsMasterLost() const {
  return has_link_failed_ || silent_tick_count_ >= kMasterLostTickCount;
}

// Returns whether a master is likely to answer within kUnsentRequestTickCount.
bool MasterLink::IsMasterExpected() const {
  if (!IsMasterLost()) return true;
  if (distributor_->map()->state().settings().is_election_manual()) return false;
  return silent_tick_count_ <=
         kUnsentRequestTickCount + (has_link_failed_ ? 0 : kMasterLostTickCount);
}

void MasterLink::SendHeartbeatTo(NodeId node_id, const master::Heartbeat& heartbeat) {
  int& unanswered_count = unanswered_counts_[node_id];
  if (++unanswered_count % kReconnectTickCount == 0) {
    const int mean_tick_count =
        1 + distributor_->map()->state().nodes_size() / kNodeCountPerReconnectTick;
    if (mean_tick_count > 1 && (*environment_.random)() % mean_tick_count != 0) {
      --unanswered_count;
    } else {
      is_closing_master_link_ |= node_id == master_id_ && !has_link_failed_;
      transport_->CloseLink({node_id, kControlShard});
    }
  }
  master::MasterMessage message;
  *message.mutable_heartbeat() = heartbeat;
  message.mutable_heartbeat()->set_send_time_microseconds(
      environment_.clock->GetMonotonicTime().time_since_epoch() / microseconds(1));
  message.mutable_heartbeat()->set_wall_time_microseconds(
      environment_.clock->GetWallTime().time_since_epoch() / microseconds(1));
  master::SendMessage(*transport_, node_id, message);
}

// Dialing an address replaces any link to the node there, so it is the last resort.
void MasterLink::DialJoinAddresses(const master::Heartbeat& heartbeat, bool is_wide) {
  const topology::ClusterState& state = distributor_->map()->state();
  const bool is_isolated = tick_count_ - answer_tick_ >= kReconnectTickCount;
  const bool dials_all = state.version() == 0 || (is_wide && is_isolated) ||
                         (tick_count_ == 0 && state.voter_ids_size() == 1);
  // An election can need a node whose new address only a master could publish. The random time
  // keeps two nodes from dialing each other at once again and again.
  const bool dials_unknown = silent_tick_count_ >= kReconnectTickCount &&
                             (*environment_.random)() % kReconnectTickCount == 0;
  for (const std::string& address : join_addresses_) {
    const auto node = std::ranges::find(state.nodes(), address, &topology::Node::address);
    const bool is_known = node != state.nodes().end();
    // A node with an empty disk can have taken the address of a silent one, and refuses its link.
    const bool is_silent = is_known && unanswered_counts_[node->id()] >= kReconnectTickCount;
    if (dials_all || (dials_unknown && (!is_known || is_silent))) {
      if (is_silent && dials_unknown) transport_->CloseLink({node->id(), kControlShard});
      master::MasterMessage message;
      *message.mutable_heartbeat() = heartbeat;
      transport_->SendToAddress(address, rpc::Service::kMaster, message.SerializeAsString());
    }
  }
}

void MasterLink::SearchForMaster(const master::Heartbeat& heartbeat) {
  const topology::ClusterState& state = distributor_->map()->state();
  const bool is_wide = tick_count_ % kWideSearchPeriod == 0;
  DialJoinAddresses(heartbeat, is_wide);
  if (state.nodes_size() > kMaxDirectSearchNodeCount) return AskRelay(heartbeat);
  // Voters are the first to learn of a master. Aggregators are asked in case the voters have
  // changed, and no others, which would open a link between any two nodes.
  std::vector<NodeId> node_ids(state.voter_ids().begin(), state.voter_ids().end());
  for (const topology::Node& node : state.nodes()) {
    if (is_wide && node.role() == topology::Node::AGGREGATOR) node_ids.push_back(node.id());
  }
  std::erase(node_ids, master_id_);
  std::erase(node_ids, transport_->GetLocalEndpoint().node_id);
  if (node_ids.empty()) return;
  SendHeartbeatTo(node_ids[(*environment_.random)() % node_ids.size()], heartbeat);
}

// A new master sends its map to all nodes that are up, so only a node that it does not reach, or
// that has just started, depends on a relay.
void MasterLink::AskRelay(const master::Heartbeat& heartbeat) {
  if (silent_tick_count_ <= kSearchTickCount && tick_count_ > kSearchTickCount) return;
  if (relay_.node_id == 0 || ++relay_.idle_tick_count >= kRelayTickCount ||
      unanswered_counts_[relay_.node_id] >= kMaxUnansweredRelayCount) {
    relay_ = {.node_id = ChooseRelay()};
    if (relay_.node_id == 0) return;
    unanswered_counts_.erase(relay_.node_id);
  }
  if (relay_.has_master || unanswered_counts_[relay_.node_id] > 0 ||
      relay_.idle_tick_count % kWideSearchPeriod == 0) {
    SendHeartbeatTo(relay_.node_id, heartbeat);
  }
}

// Returns a random node, so that each node is the relay of about one other, or zero.
NodeId MasterLink::ChooseRelay() {
  constexpr int kMaxAttemptCount = 8;
  const topology::ClusterState& state = distributor_->map()->state();
  const bool is_election_likely = silent_tick_count_ < kElectionTickCount;
  for (int attempt = 0; attempt < kMaxAttemptCount; ++attempt) {
    const topology::Node& node =
        state.nodes(static_cast<int>((*environment_.random)() % state.nodes_size()));
    if (node.id() == master_id_ || node.id() == transport_->GetLocalEndpoint().node_id) continue;
    if (!is_election_likely ||
        (!node.is_down() && std::ranges::count(state.voter_ids(), node.id()) == 0)) {
      return node.id();
    }
  }
  return 0;
}

void MasterLink::AdvanceRequests() {
  std::vector<std::pair<StatusCallback, Status>> completions;
  for (auto entry = requests_.begin(); entry != requests_.end();) {
    if (std::optional<Status> result = AdvanceRequest(entry->second)) {
      completions.emplace_back(std::move(entry->second.callback), *std::move(result));
      entry = requests_.erase(entry);
    } else {
      ++entry;
    }
  }
  for (auto& [callback, result] : completions) callback(std::move(result));
}

std::optional<Status> MasterLink::AdvanceRequest(Request& request) {
  if (request.result && distributor_->map()->version() >= request.awaited_version) {
    return request.result;
  }
  if (request.receiver_id == 0 && HasMaster() && request.refusing_term != term_) {
    request.term = term_;
    request.receiver_id = master_id_;
    master::MasterMessage message;
    *message.mutable_change_request() = request.message;
    master::SendMessage(*transport_, master_id_, message);
    return std::nullopt;
  }
  if (request.receiver_id == 0) {
    if (request.tick_count <= kUnsentRequestTickCount && IsMasterExpected()) return std::nullopt;
    if (HasMaster() && request.refusing_term == term_) return request.refusal;
  } else if (request.tick_count < kSentRequestTickCount &&
             (request.result || request.tick_count <= kUnsentRequestTickCount ||
              (request.receiver_id == master_id_ && !IsMasterLost()))) {
    return std::nullopt;
  } else if (request.message.has_change()) {
    return MakeError(errors::kOutcomeUnknown,
                     "the master aggregator failed while it held the request, which may or may not "
                     "have taken effect");
  }
  return MakeError(errors::kNoMaster,
                   "the cluster has no master aggregator, or this node cannot reach it");
}

}  // namespace twinleaf::membership
