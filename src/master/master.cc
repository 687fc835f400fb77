#include "master/master.h"

#include <fmt/core.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <chrono>
#include <ranges>
#include <utility>

#include "base/errors.h"
#include "catalog/catalog.h"
#include "master/messages.h"
#include "master/pairing.h"
#include "master/reconciler.h"
#include "master/voter_selection.h"
#include "topology/term_history.h"

namespace twinleaf::master {
namespace {

using std::chrono::milliseconds;
using topology::Node;
using topology::PartitionChange;

constexpr Duration kTickPeriod = milliseconds(50);
// Policies that depend on time are evaluated at least this often.
constexpr Duration kIdleStepPeriod = milliseconds(250);
// Every node pays for every version, so the sustained rate of versions falls with the size of the
// cluster. A failover or a schema change takes a burst of versions, and urgent ones have a reserve.
constexpr Duration kVersionPeriodPerNode = std::chrono::microseconds(200);
constexpr int kVersionBurstSize = 6;
constexpr int kUrgentVersionBurstSize = 10;
// Within a burst, requests that are not urgent are batched for one period, or at most this long.
constexpr Duration kMaxBatchDelay = milliseconds(10);
// A detection visits all nodes, so the events that call for one are batched.
constexpr Duration kDetectionDelayPerNode = std::chrono::microseconds(10);
// A master that has lost its quorum would blame the nodes for its own isolation.
constexpr Duration kMaxQuorumAgeForDetection = milliseconds(300);
// A leaf that has just started must wait out the leases of its earlier boot before it can serve,
// and one that has just recovered may fail again.
constexpr Duration kFailbackDelay = milliseconds(1000);
// A read of all partitions needs a moment in which no primary moves.
constexpr Duration kMaxMoveSeriesDuration = milliseconds(500);
constexpr Duration kMovePause = milliseconds(500);
constexpr Duration kJoinPause = milliseconds(1000);
constexpr Duration kVoterReplacementDelay = milliseconds(3000);

// Returns whether a partition may be unable to commit until the master has applied `change`.
bool IsUrgent(const topology::MapChange& change, const topology::ClusterState& state) {
  return std::ranges::any_of(change.partitions().changes(), [&](const PartitionChange& part) {
    if (part.kind() == PartitionChange::DROP_COPY ||
        part.kind() == PartitionChange::NOMINATE_CANDIDATE ||
        part.kind() == PartitionChange::CONFIRM_CANDIDATE) {
      return true;
    }
    return part.kind() == PartitionChange::SET_WITNESSES &&
           std::cmp_less(part.partition_id(), state.partitions_size()) &&
           CountAvailableCopies(state.partitions(static_cast<int>(part.partition_id())),
                                MakeLeafLookup(state)) == 1;
  });
}

// After a forced election, leaves and aggregators may know numbers from versions that are lost.
// Each counter must continue above them.
void SkipLostVersions(uint64_t gap, topology::ClusterState& state) {
  state.set_version(state.version() + gap);
  state.mutable_catalog()->set_version(state.catalog().version() + gap);
  catalog::SkipIds(gap, *state.mutable_catalog());
  for (topology::Partition& partition : *state.mutable_partitions()) {
    SkipLostEpochs(gap, &partition);
  }
}

void MarkEditedPartitions(const topology::MapChange& change, MapTracker& tracker) {
  if (change.has_partitions()) {
    for (const PartitionChange& part : change.partitions().changes()) {
      tracker.MarkPartition(part.partition_id());
    }
  } else if (change.has_repair() || change.node().accepts_data_loss()) {
    tracker.MarkAllPartitions();
  }
}

}  // namespace

Master::Master(const io::Environment& environment, rpc::Transport* transport,
               consensus::Leader* leader, topology::ClusterState state, const Node& description,
               CommitHandler commit_handler)
    : environment_(environment),
      transport_(transport),
      leader_(leader),
      commit_handler_(std::move(commit_handler)),
      state_(std::move(state)),
      tick_time_(GetTime()),
      tick_timer_(environment.loop),
      step_timer_(environment.loop),
      detection_timer_(environment.loop) {
  const consensus::Value& value = leader_->value();
  MapEditor editor(&state_, environment_.clock->GetWallTime());
  const bool is_forced = state_.version() != value.index();
  is_forced_ = is_forced;
  if (is_forced) SkipLostVersions(value.index() - state_.version(), state_);
  RecordTermStart(value.term(), is_forced, state_);
  state_.set_master_id(description.id());
  state_.set_term(consensus::GetTermNumber(value.term()));
  RegisterNode(editor, description);
  editor.AddEvent(is_forced ? "master_forced" : "master_elected", description.name(),
                  fmt::format("term {}", state_.term()));
  nominations_ = ListNominations(state_, tracker_.SelectUnsettledPartitions());
  failed_nodes_ = detector_.FindFailedNodes(state_);
  ScheduleStep(/*is_urgent=*/true);
  tick_timer_.StartPeriodic(kTickPeriod, [this] { HandleTick(); });
}

void Master::HandleHeartbeat(Requester sender, const Heartbeat& heartbeat, HeartbeatReply& reply) {
  reply.set_is_master(HasQuorum());
  const Node* node = FindNode(state_, sender.node_id);
  if (heartbeat.has_description() && heartbeat.description().id() == sender.node_id) {
    const Status status = CheckRegistration(state_, heartbeat.description());
    if (status.ok()) {
      if (node == nullptr && heartbeat.description().role() == Node::LEAF) {
        join_time_ = detector_.now();
      }
      descriptions_[sender.node_id] = heartbeat.description();
      ScheduleStep(/*is_urgent=*/false);
    } else {
      reply.set_refusal(std::string(GetMessage(status)));
    }
  }
  const uint64_t adopted_version = state_.term_starts().rbegin()->first_version() - 1;
  if (heartbeat.map_version() <= std::max(adopted_version, committed_version_)) {
    confirming_node_ids_.insert(sender.node_id);
  }
  if (node == nullptr) return;
  degradation_detector_.RecordHealth(node->id(), sender.boot_id, heartbeat.health(),
                                     detector_.now());
  reply.set_needs_disk_probe(degradation_detector_.NeedsDiskProbe(node->id()));
  // Returns and refusals are acted on at once, not at the next tick.
  bool is_urgent = node->is_down() && !detector_.IsResponsive(node->id());
  detector_.RecordHeartbeat(*node, sender.boot_id, heartbeat);
  for (const ProbeResult& result : heartbeat.probe_results()) {
    is_urgent |= result.is_refused() && !failed_nodes_.contains(result.node_id());
    // The master hears a node that the sender does not, and needs to know when that ends.
    if (result.silence_milliseconds() != 0 && detector_.IsResponsive(result.node_id())) {
      reply.add_probe_node_ids(result.node_id());
    }
  }
  if (is_urgent) ScheduleDetection();
}

void Master::HandleChangeRequest(Requester requester, ChangeRequest request) {
  if (!HasQuorum()) {
    SendChangeReply(*transport_, requester.node_id, request.id(),
                    MakeError(errors::kNoMaster, "the master has no quorum of voters"), 0);
    return;
  }
  // No other voter can tell a sole voter that its disk is from before the cluster grew.
  if (request.change().has_catalog() && state_.voter_ids_size() == 1 && !IsStateConfirmed()) {
    SendChangeReply(
        *transport_, requester.node_id, request.id(),
        MakeError(
            errors::kNoMaster,
            "the master is the only voter, and no other node has reached it yet; that must be a "
            "leaf with partitions, if the cluster has any or was created with --leaves"),
        0);
    return;
  }
  const uint64_t number = next_request_number_++;
  unproposed_requests_[number] = {.requester = requester, .message = std::move(request)};
  // A change that is proposed without a quorum has an unknown outcome; one that waits is refused.
  leader_->ConfirmLeadership([this, number] {
    Request& confirmed = unproposed_requests_.at(number);
    if (confirmed.message.has_change()) {
      confirmed.is_confirmed = true;
      ScheduleStep(IsUrgent(confirmed.message.change(), state_));
      return;
    }
    SendChangeReply(*transport_, confirmed.requester.node_id, confirmed.message.id(), OkStatus(),
                    committed_version_);
    unproposed_requests_.erase(number);
  });
}

void Master::HandleLinkFailure(NodeId node_id) {
  const bool was_responsive = detector_.IsResponsive(node_id);
  detector_.RecordLinkFailure(node_id);
  if (!was_responsive) return;
  probe_time_ = {};
  ScheduleDetection();
}

void Master::FailPendingRequests() {
  for (const auto& [number, request] : std::exchange(unproposed_requests_, {})) {
    SendChangeReply(*transport_, request.requester.node_id, request.message.id(),
                    MakeError(errors::kNoMaster, "the master has stepped down"), 0);
  }
  for (const Request& request : std::exchange(proposed_requests_, {})) {
    SendChangeReply(*transport_, request.requester.node_id, request.message.id(),
                    MakeError(errors::kOutcomeUnknown,
                              "the master stepped down while it was committing the change"),
                    0);
  }
}

bool Master::HasQuorum() const {
  return committed_version_ != 0 && leader_->GetQuorumAge() < consensus::kLeaderTimeout;
}

// A new node would also confirm the initial disk of a cluster that has long been in use. So it
// counts only if the map neither has nor announces leaves with partitions.
bool Master::IsStateConfirmed() const {
  const bool expects_leaves =
      !state_.home_leaf_ids().empty() || state_.settings().initial_leaf_count() != 0;
  return is_forced_ || std::ranges::any_of(confirming_node_ids_, [&](NodeId id) {
           return expects_leaves ? std::ranges::count(state_.home_leaf_ids(), id) != 0
                                 : id != state_.master_id() && FindNode(state_, id) != nullptr;
         });
}

void Master::HandleTick() {
  const MonotonicTime now = GetTime();
  detector_.AdvanceTime(std::min(now - tick_time_, 2 * kTickPeriod));
  tick_time_ = now;
  DetectFailures();
  if (now - step_time_ >= kIdleStepPeriod) ScheduleStep(/*is_urgent=*/false);
}

void Master::ScheduleDetection() {
  const Duration delay = detection_time_ + kDetectionDelayPerNode * state_.nodes_size() - GetTime();
  if (delay <= Duration::zero()) return DetectFailures();
  if (!detection_timer_.is_pending()) detection_timer_.Start(delay, [this] { DetectFailures(); });
}

void Master::DetectFailures() {
  detection_timer_.Cancel();
  detection_time_ = GetTime();
  if (committed_version_ == 0) return;
  if (leader_->GetQuorumAge() > kMaxQuorumAgeForDetection) return detector_.RecordQuorumLoss();
  std::map<NodeId, std::string_view> failed_nodes = detector_.FindFailedNodes(state_);
  const auto failed_ids = std::views::keys(failed_nodes);
  const auto earlier_ids = std::views::keys(failed_nodes_);
  if (!std::ranges::equal(failed_ids, earlier_ids)) {
    ScheduleStep(/*is_urgent=*/!std::ranges::includes(earlier_ids, failed_ids));
  }
  failed_nodes_ = std::move(failed_nodes);

  if (GetTime() - probe_time_ < kHeartbeatPeriod) return;
  for (const auto& [observer_id, node_ids] : detector_.PlanProbes(state_)) {
    probe_time_ = GetTime();
    MasterMessage message;
    HeartbeatReply& request = *message.mutable_heartbeat_reply();
    request.set_map_version(committed_version_);
    request.set_is_master(true);
    request.mutable_probe_node_ids()->Add(node_ids.begin(), node_ids.end());
    SendMessage(*transport_, observer_id, message);
  }
}

void Master::ScheduleStep(bool is_urgent) {
  is_step_urgent_ |= is_urgent;
  if (is_proposing_ || (step_timer_.is_pending() && !is_urgent)) return;
  const int burst_size = is_step_urgent_ ? kUrgentVersionBurstSize : kVersionBurstSize;
  const Duration period = kVersionPeriodPerNode * state_.nodes_size();
  MonotonicTime start_time = version_budget_time_ - (burst_size - 1) * period;
  if (!is_step_urgent_) {
    // Urgent versions can exhaust the budget, but delay no other step by more than two periods.
    start_time = std::clamp(start_time, step_time_ + std::min(period, kMaxBatchDelay),
                            step_time_ + 2 * period);
  }
  step_timer_.Start(std::max(start_time - GetTime(), Duration::zero()), [this] { RunStep(); });
}

// Returns the number of the resulting layout.
uint64_t Master::UpdatePairs(MapEditor& editor) {
  const bool are_joins_paused = detector_.now() - join_time_ >= kJoinPause;
  const std::pair inputs(tracker_.RefreshLayout(), are_joins_paused);
  if (std::exchange(pairing_inputs_, inputs) == inputs) return inputs.first;
  ArrangePairs(editor, are_joins_paused);
  return tracker_.RefreshLayout();
}

void Master::AdvancePartitions(MapEditor& editor, const std::set<NodeId>& lost_ids) {
  const bool has_paused = step_time_ - last_move_time_ >= kMovePause;
  std::set<NodeId> excluded_target_ids = FindFreshLeaves();
  const auto is_handing_over = [](const Node& node) {
    return node.is_stopping() && !node.is_down();
  };
  if (!has_paused && last_move_time_ - first_move_time_ >= kMaxMoveSeriesDuration &&
      std::ranges::none_of(state_.nodes(), is_handing_over)) {
    for (const Node& node : state_.nodes()) excluded_target_ids.insert(node.id());
  }
  const std::vector<PartitionId>& ids = tracker_.SelectUnsettledPartitions();
  RecordCopyTimes(state_, ids, detector_.now(), copy_times_);
  const ReconciliationResult result = ReconcilePartitions(
      state_, ids, excluded_target_ids, detector_.FindNodesCutFromMaster(), lost_ids);
  for (const PartitionId id : result.changed_ids) tracker_.MarkPartition(id);
  const Nominations former_nominations = std::exchange(nominations_, ListNominations(state_, ids));
  ReportNominationChanges(editor, former_nominations, nominations_);
  if (!result.has_new_move) return;
  if (has_paused) first_move_time_ = step_time_;
  last_move_time_ = step_time_;
}

void Master::RunStep() {
  is_step_urgent_ = false;
  step_time_ = GetTime();
  MapEditor editor(&state_, environment_.clock->GetWallTime());
  for (const auto& [node_id, description] : std::exchange(descriptions_, {})) {
    RegisterNode(editor, description);
    fresh_times_[node_id] = detector_.now();
  }
  ApplyRequests(editor);
  degradation_detector_.UpdateNodes(editor, detector_.now());
  UpdateNodeStates(editor, failed_nodes_);
  const std::set<NodeId> lost_ids = HandleDownNodes(editor);
  const uint64_t layout_number = UpdatePairs(editor);
  AdvancePartitions(editor, lost_ids);
  ReportCompletedFailovers(editor);
  const int node_count = state_.nodes_size();
  DeleteRemovedNodes(editor, detector_.now(), copy_times_);
  const std::set<NodeId> voter_ids = UpdateVoters(
      editor, state_.nodes_size() == node_count ? layout_number : tracker_.RefreshLayout(),
      lost_ids);

  const consensus::Value& value = leader_->value();
  if (!tracker_.FinishStep() && value.previous_voter_ids().empty() &&
      std::ranges::equal(voter_ids, value.voter_ids())) {
    AnswerProposedRequests();
    return;
  }
  state_.set_version(value.index() + 1);
  version_budget_time_ =
      std::max(version_budget_time_, step_time_) + kVersionPeriodPerNode * state_.nodes_size();
  is_proposing_ = true;
  leader_->Propose(tracker_.EncodeProposal(), voter_ids, [this] { HandleCommit(); });
}

void Master::ApplyRequests(MapEditor& editor) {
  while (!unproposed_requests_.empty() && unproposed_requests_.begin()->second.is_confirmed) {
    Request request =
        std::move(unproposed_requests_.extract(unproposed_requests_.begin()).mapped());
    request.result = ApplyChange(editor, request.requester, request.message.change());
    MarkEditedPartitions(request.message.change(), tracker_);
    proposed_requests_.push_back(std::move(request));
  }
}

// Returns the nodes that have been down for long enough to lose their vote.
std::set<NodeId> Master::HandleDownNodes(MapEditor& editor) {
  std::erase_if(down_times_, [&](const auto& entry) {
    const Node* node = editor.FindNode(entry.first);
    return node == nullptr || !node->is_down();
  });
  std::set<NodeId> lost_ids;
  std::set<NodeId> new_down_ids;
  for (Node& node : *state_.mutable_nodes()) {
    if (!node.is_down()) continue;
    const auto [entry, is_new] = down_times_.try_emplace(node.id(), detector_.now());
    if (is_new) new_down_ids.insert(node.id());
    fresh_times_[node.id()] = detector_.now();
    // A stopping leaf that has handed over goes on serving its snapshots.
    if (node.is_stopping() && detector_.IsResponsive(node.id())) entry->second = detector_.now();
    const Duration down_time = detector_.now() - entry->second;
    if (down_time >= kVoterReplacementDelay) lost_ids.insert(node.id());
    if (node.assignment() == Node::MEMBER &&
        down_time >= std::chrono::seconds(state_.settings().spare_delay_seconds())) {
      ReplaceWithSpare(editor, node);
    }
  }
  if (!new_down_ids.empty()) StartFailovers(new_down_ids);
  return lost_ids;
}

void Master::StartFailovers(const std::set<NodeId>& leaf_ids) {
  const auto has_failed = [&](int id) {
    return leaf_ids.contains(state_.partitions(id).primary_node_id());
  };
  // An unfinished failover to one of these leaves continues as that of this leaf.
  for (auto& [leaf_id, failover] : failovers_) std::erase_if(failover.partition_ids, has_failed);
  for (int id = 0; id < state_.partitions_size(); ++id) {
    if (!has_failed(id)) continue;
    Failover& failover = failovers_[state_.partitions(id).primary_node_id()];
    failover.start_time = GetTime();
    failover.partition_ids.push_back(id);
  }
}

std::set<NodeId> Master::FindFreshLeaves() {
  std::erase_if(fresh_times_, [&](const auto& entry) {
    return detector_.now() - entry.second >= kFailbackDelay;
  });
  const auto leaf_ids = std::views::keys(fresh_times_);
  return {leaf_ids.begin(), leaf_ids.end()};
}

void Master::ReportCompletedFailovers(MapEditor& editor) {
  std::erase_if(failovers_, [&](const auto& entry) {
    const auto& [leaf_id, failover] = entry;
    const Node* leaf = editor.FindNode(leaf_id);
    if (leaf == nullptr || failover.partition_ids.empty()) return true;
    const bool is_complete = std::ranges::all_of(failover.partition_ids, [&](int id) {
      return IsServing(state_.partitions(id), MakeLeafLookup(state_));
    });
    if (!is_complete) return false;
    editor.AddEvent(
        "failover_completed", leaf->name(),
        fmt::format("{} partitions serve again after {} ms", failover.partition_ids.size(),
                    (GetTime() - failover.start_time) / milliseconds(1)));
    return true;
  });
}

// Returns the voters of the next version. New ones are verified as learners first.
std::set<NodeId> Master::UpdateVoters(MapEditor& editor, uint64_t layout_number,
                                      const std::set<NodeId>& lost_ids) {
  const consensus::Value& value = leader_->value();
  const std::set<NodeId> current_ids(value.voter_ids().begin(), value.voter_ids().end());
  const std::tuple inputs(layout_number, current_ids, lost_ids);
  if (std::exchange(voter_inputs_, inputs) != inputs) {
    chosen_voter_ids_ = ChooseVoters(state_, current_ids, lost_ids);
  }
  std::set<NodeId> next_ids = chosen_voter_ids_;
  leader_->SetLearners(next_ids);
  const bool are_ready = std::ranges::all_of(
      next_ids, [&](NodeId id) { return current_ids.contains(id) || leader_->IsReadyToVote(id); });
  if (!are_ready || !value.previous_voter_ids().empty()) next_ids = current_ids;

  std::set<NodeId> all_ids = current_ids;
  for (const NodeId node_id : next_ids) {
    if (all_ids.insert(node_id).second) {
      editor.AddEvent("voter_added", editor.FindNode(node_id)->name());
    }
  }
  for (const NodeId node_id : state_.voter_ids()) {
    const Node* node = editor.FindNode(node_id);
    if (node != nullptr && !all_ids.contains(node_id))
      editor.AddEvent("voter_removed", node->name());
  }
  state_.mutable_voter_ids()->Assign(all_ids.begin(), all_ids.end());
  return next_ids;
}

void Master::HandleCommit() {
  for (const topology::ClusterEvent& event : state_.events()) {
    if (event.map_version() != state_.version()) continue;
    spdlog::info("cluster event: version={} kind={} node={} detail={:?}", event.map_version(),
                 event.kind(), event.node_name(), event.detail());
  }
  is_proposing_ = false;
  committed_version_ = state_.version();
  commit_handler_(state_, tracker_.proposed_partition_ids());
  AnswerProposedRequests();
  // One version can enable the next, such as the removal of a copy after a move.
  ScheduleStep(is_step_urgent_);
}

void Master::AnswerProposedRequests() {
  for (const Request& request : std::exchange(proposed_requests_, {})) {
    SendChangeReply(*transport_, request.requester.node_id, request.message.id(), request.result,
                    committed_version_);
  }
}

}  // namespace twinleaf::master
