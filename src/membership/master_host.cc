#include "membership/master_host.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <bit>
#include <chrono>
#include <utility>

#include "base/errors.h"
#include "master/messages.h"
#include "master/node_lifecycle.h"
#include "membership/catalog_validation.h"
#include "topology/map_validation.h"

namespace twinleaf::membership {
namespace {

using consensus::ElectionMode;
using topology::ClusterState;
using topology::Node;

// The preferred candidates stand one tick after another. After them, the number of candidates
// doubles in each wave.
constexpr int kPreferredCandidateCount = 5;
constexpr int kWaveTickCount = 2;
constexpr int kMaxBackoffTickCount = 20;
// If more terms than this begin within the window, the masters are late because of the load, and
// each further term delays the candidates.
constexpr int kToleratedTermCount = 2;
constexpr Duration kTermWindow = std::chrono::seconds(10);
constexpr int kTickCountPerExcessTerm = 10;
// No other voter can tell a sole voter that its disk is from before the cluster grew, so it gives
// the nodes that it knows this long to show it a newer map.
constexpr int kSoleVoterTickCount = 3;
constexpr int kOfferPeriod = 5;
// Any running aggregator of the map stands for election first, also the one that would be replaced.
constexpr int kReplacementTickCount = 30;

}  // namespace

MasterHost::MasterHost(const io::Environment& environment, rpc::Transport* transport,
                       MapDistributor* distributor, const MasterLink* link, const Node* description)
    : environment_(environment),
      transport_(transport),
      distributor_(distributor),
      link_(link),
      description_(description),
      term_(distributor->map()->state().term()) {}

Status MasterHost::OpenRegister(const std::string& path) {
  TL_ASSIGN_OR_RETURN(register_,
                      consensus::ReplicatedRegister::Open(environment_, transport_, path,
                                                          [this] { HandleLeadershipChange(); }));
  return OkStatus();
}

void MasterHost::HandleTick() {
  peer_clocks_.UpdateMedian(*distributor_->map(), environment_.clock->GetMonotonicTime());
  const Node* node = distributor_->map()->FindNode(description_->id());
  const bool is_manual = distributor_->map()->state().settings().is_election_manual();
  if (has_resigned_ || (node != nullptr && node->is_degraded() && !is_manual)) OfferMasterRole();
  if (!ShouldStandForElection()) {
    candidacy_tick_count_ = 0;
    return;
  }
  const int rank = GetCandidateRank();
  if (candidacy_tick_count_++ < GetCandidacyDelay(rank)) return;
  StartElection(
      rank < kPreferredCandidateCount ? ElectionMode::kAutomatic : ElectionMode::kFallback,
      [](const Status& status) {
        if (!status.ok()) spdlog::debug("the election failed: {}", GetMessage(status));
      });
}

void MasterHost::HandleMapChange() {
  const ClusterState& state = distributor_->map()->state();
  const bool is_new_term = std::exchange(term_, state.term()) != state.term();
  if (is_new_term) {
    const MonotonicTime now = environment_.clock->GetMonotonicTime();
    std::erase_if(term_times_, [now](MonotonicTime time) { return now - time > kTermWindow; });
    term_times_.push_back(now);
  }
  if (const consensus::Leader* leader = register_->leader()) {
    if (state.version() > leader->value().index()) {
      register_->StepDown();
    } else if (operator_callback_ && IsMaster()) {
      std::exchange(operator_callback_, nullptr)(OkStatus());
    }
  } else if (is_new_term && !operator_callback_) {
    register_->StepDown();
  }
}

void MasterHost::HandleLinkFailure(NodeId node_id) {
  if (master_) master_->HandleLinkFailure(node_id);
}

void MasterHost::HandleHeartbeat(master::Requester sender, const master::Heartbeat& heartbeat) {
  if (heartbeat.has_description() && (!ValidateNode(heartbeat.description()).ok() ||
                                      heartbeat.description().boot_id() != sender.boot_id)) {
    return;
  }
  distributor_->FetchVersion(sender.node_id, heartbeat.map_version());
  master::MasterMessage message;
  master::HeartbeatReply& reply = *message.mutable_heartbeat_reply();
  reply.set_map_version(distributor_->map()->version());
  reply.set_heartbeat_send_time_microseconds(heartbeat.send_time_microseconds());
  reply.set_wall_time_microseconds(environment_.clock->GetWallTime().time_since_epoch() /
                                   std::chrono::microseconds(1));
  const MonotonicTime now = environment_.clock->GetMonotonicTime();
  if (heartbeat.has_wall_time_microseconds()) {
    const WallTime sender_time(std::chrono::microseconds(heartbeat.wall_time_microseconds()));
    peer_clocks_.AddReading(sender.node_id, {sender_time, now});
  }
  const WallTime peer_time = peer_clocks_.GetMedianTime(now).value_or(WallTime());
  reply.set_peer_wall_time_microseconds(peer_time.time_since_epoch() /
                                        std::chrono::microseconds(1));
  if (const std::optional<WallTime> median_time =
          peer_clocks_.GetClusterMedianTime(environment_.clock->GetWallTime(), now)) {
    reply.set_median_wall_time_microseconds(median_time->time_since_epoch() /
                                            std::chrono::microseconds(1));
  }
  reply.set_has_master(link_->HasMaster());
  if (master_) master_->HandleHeartbeat(sender, heartbeat, reply);
  master::SendMessage(*transport_, sender.node_id, message);
}

void MasterHost::HandleChangeRequest(master::Requester requester, master::ChangeRequest request) {
  // A change of any other version of the catalog fails with a conflict.
  const topology::CatalogState& catalog = distributor_->map()->state().catalog();
  if (const auto& change = request.change().catalog();
      change.expected_version() == catalog.version()) {
    if (const Status status = ValidateCatalogEntries(catalog, change.puts()); !status.ok()) {
      return master::SendChangeReply(*transport_, requester.node_id, request.id(), status, 0);
    }
  }
  // A master that hands over takes no request whose outcome it might never learn, except that it
  // must know which of its successors are stopping too.
  const bool is_stop = request.change().node().action() == topology::NodeChange::STOP;
  if (master_ && (is_stop || !has_resigned_ || !CanHandOver())) {
    master_->HandleChangeRequest(requester, std::move(request));
    return;
  }
  master::SendChangeReply(*transport_, requester.node_id, request.id(),
                          MakeError(errors::kNoMaster, "the master aggregator is changing"), 0);
}

void MasterHost::BecomeMaster(bool force, StatusCallback callback) {
  if (IsMaster()) {
    callback(OkStatus());
  } else if (description_->role() != Node::AGGREGATOR || has_resigned_ ||
             (distributor_->map()->FindNode(description_->id()) == nullptr &&
              master::FindPredecessor(distributor_->map()->state(), *description_) == nullptr)) {
    callback(MakeError(errors::kInvalidArgument,
                       "only a running aggregator that has joined, or has the name of one that "
                       "had, can become the master"));
  } else if (operator_callback_) {
    callback(MakeError(errors::kNoMaster, "this aggregator is already standing for election"));
  } else {
    register_->StepDown();
    operator_callback_ = std::move(callback);
    StartElection(force ? ElectionMode::kForced : ElectionMode::kHandover, [this](Status status) {
      if (status.ok() || !operator_callback_) return;
      std::exchange(operator_callback_, nullptr)(std::move(status));
    });
  }
}

void MasterHost::Resign() { has_resigned_ = true; }

bool MasterHost::CanHandOver() const { return IsMaster() && !GetSuccessors().empty(); }

void MasterHost::HandleLeadershipChange() {
  consensus::Leader* leader = register_->leader();
  if (leader == nullptr) {
    spdlog::info("{} is no longer the master", description_->name());
    if (master_) std::exchange(master_, nullptr)->FailPendingRequests();
    if (!operator_callback_) return;
    std::exchange(operator_callback_, nullptr)(
        MakeError(errors::kNoMaster, "this aggregator was deposed right after its election"));
    return;
  }
  ClusterState state;
  if (!state.ParseFromString(leader->value().payload())) {
    environment_.runtime->Terminate(
        MakeError(errors::kCorruption, "the voters hold a value that is not a cluster map"));
    return;
  }
  // Only a master can declare the predecessor down, and no other aggregator may be left.
  if (const Node* predecessor = master::FindPredecessor(state, *description_)) {
    Node& replaced = *FindMutableNode(state, predecessor->id());
    replaced.set_is_down(true);
    replaced.set_failure_map_version(leader->value().index() + 1);
  }
  if (const Status status = master::CheckRegistration(state, *description_); !status.ok()) {
    // The node's own map was too old to tell it.
    spdlog::warn("this aggregator cannot be the master: {}", GetMessage(status));
    has_resigned_ = true;
    environment_.loop->Defer([this] { register_->StepDown(); });
    return;
  }
  master_ = std::make_unique<master::Master>(
      environment_, transport_, leader, std::move(state), *description_,
      [this](const ClusterState& committed, std::span<const PartitionId> changed_ids) {
        distributor_->Publish(committed, changed_ids);
      });
}

bool MasterHost::ShouldStandForElection() const {
  const ClusterState& state = distributor_->map()->state();
  const Node* node = FindNode(state, description_->id());
  if (node == nullptr) node = master::FindPredecessor(state, *description_);
  if (node == nullptr || node->role() != Node::AGGREGATOR || has_resigned_ || master_ ||
      register_->is_electing()) {
    return false;
  }
  return state.master_id() == description_->id() ||
         (link_->IsMasterLost() && !state.settings().is_election_manual());
}

int MasterHost::GetCandidateRank() const {
  if (distributor_->map()->state().master_id() == description_->id()) return 0;
  const std::vector<NodeId> successor_ids = GetSuccessors();
  return static_cast<int>(std::ranges::find(successor_ids, description_->id()) -
                          successor_ids.begin());
}

int MasterHost::GetCandidacyDelay(int rank) const {
  const ClusterState& state = distributor_->map()->state();
  if (FindNode(state, description_->id()) == nullptr) return kReplacementTickCount;
  if (state.voter_ids_size() == 1) return kSoleVoterTickCount;
  if (state.master_id() == description_->id()) return 0;
  int delay = std::min(rank, kPreferredCandidateCount);
  delay += kWaveTickCount * static_cast<int>(std::bit_width(static_cast<unsigned>(rank - delay)));
  if (!link_->has_link_failed()) {
    const MonotonicTime now = environment_.clock->GetMonotonicTime();
    const auto term_count = static_cast<int>(std::ranges::count_if(
        term_times_, [now](MonotonicTime time) { return now - time <= kTermWindow; }));
    delay += kTickCountPerExcessTerm * std::max(term_count - kToleratedTermCount, 0);
  }
  return std::min(delay, kMaxBackoffTickCount);
}

void MasterHost::StartElection(ElectionMode mode, StatusCallback callback) {
  const ClusterState& state = distributor_->map()->state();
  consensus::Value committed;
  committed.set_index(state.version());
  committed.set_term(consensus::GetFirstTerm(state.term()));
  *committed.mutable_voter_ids() = state.voter_ids();
  if (mode == ElectionMode::kForced) committed.set_payload(state.SerializeAsString());
  register_->StartElection(mode, std::move(committed), std::move(callback));
}

// Returns the aggregators that could follow the map's master, in the order of preference.
std::vector<NodeId> MasterHost::GetSuccessors() const {
  const ClusterState& state = distributor_->map()->state();
  std::vector<NodeId> successor_ids;
  for (const Node& node : state.nodes()) {
    if (node.role() == Node::AGGREGATOR && !node.is_down() && !node.is_stopping() &&
        !node.is_degraded() && node.id() != state.master_id()) {
      successor_ids.push_back(node.id());
    }
  }
  // A master that is a voter needs one answer less from the network.
  std::ranges::stable_partition(successor_ids, [&](NodeId node_id) {
    return std::ranges::count(state.voter_ids(), node_id) != 0;
  });
  return successor_ids;
}

void MasterHost::OfferMasterRole() {
  if (!CanHandOver() || !master_->IsIdle() || resigned_tick_count_++ % kOfferPeriod != 0) return;
  const std::vector<NodeId> successor_ids = GetSuccessors();
  master::MasterMessage message;
  message.set_take_over(true);
  master::SendMessage(*transport_,
                      successor_ids[resigned_tick_count_ / kOfferPeriod % successor_ids.size()],
                      message);
}

}  // namespace twinleaf::membership
