#include "master/failure_detector.h"

#include <algorithm>
#include <chrono>
#include <functional>
#include <iterator>
#include <tuple>

#include "master/messages.h"
#include "master/pairing.h"

namespace twinleaf::master {
namespace {

using std::chrono::milliseconds;
using topology::ClusterState;
using topology::Node;

// After this silence the master asks for probes; after the next, it acts on their results.
constexpr Duration kSuspicionTimeout = milliseconds(250);
constexpr Duration kFailureTimeout = milliseconds(600);
// The silence that an observer must have seen to confirm a suspicion.
constexpr Duration kObserverTimeout = milliseconds(300);
// A running node sends a heartbeat as soon as it learns of a new master.
constexpr Duration kFirstHeartbeatTimeout = milliseconds(100);
constexpr Duration kReportLifetime = milliseconds(300);
// Applies when no observer answers at all.
constexpr Duration kUnconfirmedFailureTimeout = milliseconds(3000);
// Applies to a leaf that has not answered this master, while its partner could not take over at
// once either. That is the state of a cluster that is starting.
constexpr Duration kStartTimeout = milliseconds(10'000);
constexpr Duration kStallSuspicionTimeout = milliseconds(300);
constexpr Duration kStallTimeout = milliseconds(700);
// Applies when many leaves stall together: they share an overloaded disk or host.
constexpr Duration kWidespreadStallTimeout = milliseconds(5000);
// Leaves that have stalled together do not resume at the same instant.
constexpr Duration kStallRecoveryTime = milliseconds(500);
// A running leaf that fails this soon after its recovery then stays down for a backoff, which
// doubles.
constexpr Duration kRelapseInterval = milliseconds(3000);
constexpr Duration kInitialBackoff = milliseconds(2000);
constexpr int kMaxBackoffExponent = 7;
// Silent nodes that exceed the observers' limits take turns of this length.
constexpr Duration kProbeTurnDuration = milliseconds(1000);

bool IsUpAggregator(const Node& node) { return node.role() == Node::AGGREGATOR && !node.is_down(); }

// Counts the partitions that would refuse service without `leaf_id`.
int CountSoleCopies(const ClusterState& state, CopyIndex& copies, NodeId leaf_id) {
  return static_cast<int>(std::ranges::count_if(
      copies.GetPartitions(leaf_id), [&](const topology::Partition& partition) {
        return partition.primary_node_id() == leaf_id &&
               topology::CountAvailableCopies(partition, topology::MakeLeafLookup(state)) < 2;
      }));
}

bool HasOnlyInSyncCopy(CopyIndex& copies, NodeId leaf_id) {
  return std::ranges::any_of(
      copies.GetPartitions(leaf_id), [&](const topology::Partition& partition) {
        return partition.primary_node_id() == leaf_id &&
               std::ranges::count_if(partition.copies(), &topology::Copy::in_sync) == 1;
      });
}

}  // namespace

void FailureDetector::RecordHeartbeat(const Node& node, BootId boot_id,
                                      const Heartbeat& heartbeat) {
  NodeRecord& record = GetRecord(node.id());
  if (!IsResponsive(node.id())) record.return_time = now_;
  record.heartbeat_time = now_;
  record.has_sent_heartbeat = true;
  record.has_restarted |= boot_id != node.boot_id();
  record.has_link_failed = false;
  record.has_link_delay = heartbeat.health().link_delay_microseconds() >= kMinLinkDelayMicroseconds;
  record.stall = milliseconds(heartbeat.stall_milliseconds());
  if (record.stall >= kStallSuspicionTimeout) record.recovery_time = now_ + kStallRecoveryTime;
  for (const ProbeResult& result : heartbeat.probe_results()) {
    const auto subject = records_.find(result.node_id());
    if (subject == records_.end()) continue;
    subject->second.reports[node.id()] = {.time = now_,
                                          .silence = milliseconds(result.silence_milliseconds()),
                                          .is_refused = result.is_refused(),
                                          .has_answered = result.has_answered()};
  }
}

void FailureDetector::RecordLinkFailure(NodeId node_id) {
  const auto record = records_.find(node_id);
  if (record != records_.end()) record->second.has_link_failed = true;
}

std::map<NodeId, std::string_view> FailureDetector::FindFailedNodes(const ClusterState& state) {
  copies_.emplace(state);
  int stalled_count = 0;
  for (const Node& node : state.nodes()) {
    NodeRecord& record = GetRecord(node.id());
    record.partner_id = FindActingPartner(state, *copies_, node);
    std::erase_if(record.reports,
                  [&](const auto& entry) { return now_ - entry.second.time > kReportLifetime; });
    if (!node.is_down() && now_ < record.recovery_time) ++stalled_count;
  }
  if (std::ssize(records_) > state.nodes_size()) {
    absl::erase_if(records_, [&](const auto& entry) { return !FindNode(state, entry.first); });
  }
  const bool is_stall_widespread = stalled_count > 2 + state.nodes_size() / 50;

  std::map<NodeId, std::string_view> failed_nodes;
  for (const Node& node : state.nodes()) {
    if (node.id() == state.master_id()) continue;
    const bool is_responsive = IsResponsive(node.id());
    std::string_view reason = is_responsive
                                  ? DiagnoseResponsiveLeaf(state, node, is_stall_widespread)
                                  : DiagnoseSilentNode(state, node);
    if (is_responsive && node.role() == Node::LEAF && UpdateBackoff(state, node, !reason.empty())) {
      reason = "has failed repeatedly";
    }
    if (!reason.empty()) failed_nodes[node.id()] = reason;
  }
  copies_.reset();
  return failed_nodes;
}

// An observer that has just begun to probe a dead node reports no silence either.
bool FailureDetector::IsReachedByObserver(const NodeRecord& record) {
  return std::ranges::any_of(record.reports,
                             [](const auto& entry) { return entry.second.has_answered; });
}

std::set<NodeId> FailureDetector::FindNodesCutFromMaster() const {
  std::set<NodeId> node_ids;
  for (const auto& [node_id, record] : records_) {
    if (now_ - record.heartbeat_time >= kFailureTimeout && IsReachedByObserver(record)) {
      node_ids.insert(node_id);
    }
  }
  return node_ids;
}

int FailureDetector::CountSuspectingAggregators(const ClusterState& state, const Node& node) {
  const NodeRecord& record = GetRecord(node.id());
  if (record.reports.empty() || node.role() != Node::LEAF || node.is_down() ||
      (!IsResponsive(node.id()) && !IsReachedByObserver(record))) {
    return 0;
  }
  return static_cast<int>(std::ranges::count_if(record.reports, [&](const auto& entry) {
    const Node* observer = FindNode(state, entry.first);
    return observer != nullptr && IsUpAggregator(*observer) &&
           entry.second.silence >= kObserverTimeout;
  }));
}

// An idle aggregator would not notice that it is cut off from a leaf too. The leaves that most
// aggregators suspect come first, each with its partner if that is suspected as well.
void FailureDetector::AddAggregatorProbes(const ClusterState& state, ProbeRequests& requests) {
  std::multimap<int, const Node*, std::greater<>> leaves;
  for (const Node& node : state.nodes()) {
    if (const int count = CountSuspectingAggregators(state, node)) leaves.emplace(count, &node);
  }
  if (leaves.empty()) return;
  std::set<NodeId> leaf_ids;
  for (const auto& [count, leaf] : leaves) {
    if (leaf_ids.size() + 2 > ProbePlan::kMaxTargetCount) break;
    leaf_ids.insert(leaf->id());
    const Node* partner = FindNode(state, GetPartnerId(*leaf));
    if (partner != nullptr && CountSuspectingAggregators(state, *partner) > 0) {
      leaf_ids.insert(partner->id());
    }
  }
  for (const Node& node : state.nodes()) {
    if (IsUpAggregator(node)) std::ranges::copy(leaf_ids, std::back_inserter(requests[node.id()]));
  }
}

ProbeRequests FailureDetector::PlanProbes(const ClusterState& state) {
  std::vector<const Node*> silent_nodes;
  for (const Node& node : state.nodes()) {
    if (!node.is_down() && !IsResponsive(node.id())) silent_nodes.push_back(&node);
  }
  if (now_ - probe_turn_time_ >= kProbeTurnDuration) {
    probe_turn_time_ = now_;
    first_probed_id_ = first_unobserved_id_;
  }
  first_unobserved_id_ = 0;
  ProbePlan plan(state.master_id());
  if (!silent_nodes.empty()) {
    for (const Node& node : state.nodes()) {
      if (IsResponsive(node.id())) plan.AddObserver(node);
    }
  }
  std::ranges::rotate(silent_nodes,
                      std::ranges::lower_bound(silent_nodes, first_probed_id_, {}, &Node::id));
  for (const Node* node : silent_nodes) {
    const NodeId partner_id = GetPartnerId(*node);
    if (plan.AssignObservers(*node, IsResponsive(partner_id) ? partner_id : 0)) continue;
    GetRecord(node->id()).unobserved_time = now_;
    if (first_unobserved_id_ == 0) first_unobserved_id_ = node->id();
  }
  AddAggregatorProbes(state, plan.requests());
  return std::move(plan.requests());
}

bool FailureDetector::IsResponsive(NodeId node_id) const {
  const auto record = records_.find(node_id);
  return record != records_.end() && record->second.has_sent_heartbeat &&
         !record->second.has_link_failed &&
         now_ - record->second.heartbeat_time < kSuspicionTimeout;
}

FailureDetector::NodeRecord& FailureDetector::GetRecord(NodeId node_id) {
  const auto [entry, is_new] = records_.try_emplace(node_id);
  if (is_new) entry->second.heartbeat_time = now_;
  return entry->second;
}

NodeId FailureDetector::GetPartnerId(const Node& node) { return GetRecord(node.id()).partner_id; }

std::string_view FailureDetector::DiagnoseSilentNode(const ClusterState& state, const Node& node) {
  if (node.is_down()) return "sends no heartbeats";
  const NodeRecord& record = GetRecord(node.id());
  const Duration silence = now_ - record.heartbeat_time;
  if (!record.has_sent_heartbeat && node.partner_id() != 0 && silence < kStartTimeout) {
    const NodeRecord& partner = GetRecord(node.partner_id());
    // A stale partner can take over with the witnesses' records, whether or not it has restarted.
    const auto has_witness_log = [&](const topology::Partition& partition) {
      return partition.primary_node_id() == node.id() && partition.witness_log_epoch() != 0;
    };
    const bool is_replaceable =
        silence >= kUnconfirmedFailureTimeout &&
        std::ranges::any_of(copies_->GetPartitions(node.id()), has_witness_log);
    if (!partner.has_sent_heartbeat || (partner.has_restarted && !is_replaceable)) return {};
  }

  int refusal_count = 0;
  int confirmation_count = 0;
  int timeout_count = 0;
  bool is_confirmed_by_partner = false;
  for (const auto& [observer_id, report] : record.reports) {
    if (!report.is_refused && report.silence < kObserverTimeout) continue;
    ++confirmation_count;
    if (report.silence >= kFailureTimeout) ++timeout_count;
    is_confirmed_by_partner |= observer_id == GetPartnerId(node);
    // Refusals that began before the node's last heartbeat can be those of an earlier boot.
    if (report.is_refused && report.silence <= silence + kHeartbeatPeriod) ++refusal_count;
  }
  // If an observer reaches the node, the master's own links may be at fault.
  if (confirmation_count < std::ssize(record.reports) && !is_confirmed_by_partner) {
    return DiagnoseAggregatorLinks(state, node);
  }
  if (refusal_count >= 2) return "refuses connections";
  if (now_ < quorum_loss_time_ + kFailureTimeout) return {};
  // A new master does not repeat a timeout that observers have seen before its election.
  if (!record.has_sent_heartbeat && silence >= kFirstHeartbeatTimeout && timeout_count >= 2 &&
      IsUnreachableFrom(node.id(), GetPartnerId(node)) && !IsReachedByObserver(record)) {
    return "answers no probes";
  }
  if (confirmation_count >= 2 && silence >= kFailureTimeout) return "answers no probes";
  // A node that has had no observer may be one that only the master cannot reach.
  const bool was_observed = record.unobserved_time < now_ - kUnconfirmedFailureTimeout;
  return silence >= kUnconfirmedFailureTimeout && was_observed ? "sends no heartbeats" : "";
}

std::string_view FailureDetector::DiagnoseResponsiveLeaf(const ClusterState& state,
                                                         const Node& leaf,
                                                         bool is_stall_widespread) {
  // A leaf that still reaches the master is demoted only for a partner that does better.
  const Node* partner = FindNode(state, GetPartnerId(leaf));
  if (partner == nullptr || partner->is_down()) return {};
  // A stale partner may be unable to take over, so no fault of its links counts against the leaf.
  if (!IsResponsive(partner->id())) {
    return leaf.is_down() && !HasOnlyInSyncCopy(*copies_, leaf.id()) ? "waits for its partner" : "";
  }

  const Duration stall_timeout = leaf.is_down()        ? kStallSuspicionTimeout
                                 : is_stall_widespread ? kWidespreadStallTimeout
                                                       : kStallTimeout;
  if (GetRecord(leaf.id()).stall >= stall_timeout &&
      (leaf.is_down() || now_ >= GetRecord(partner->id()).recovery_time)) {
    return "has a stalled disk or event loop";
  }

  // Observers may not have noticed yet that one of the two is back.
  const Duration return_time =
      std::max(GetRecord(leaf.id()).return_time, GetRecord(partner->id()).return_time);
  if (!leaf.is_down() && now_ - return_time < kFailureTimeout) return {};

  const int aggregator_count = CountAggregatorsWithoutLink(state, leaf.id());
  const int partner_aggregator_count = CountAggregatorsWithoutLink(state, partner->id());
  if (IsUnreachableFrom(leaf.id(), partner->id()) || IsUnreachableFrom(partner->id(), leaf.id())) {
    const auto rank = [&](const Node& node, int count) {
      return std::tuple(CountSoleCopies(state, *copies_, node.id()), -count,
                        !GetRecord(node.id()).has_link_delay, node.id());
    };
    const bool is_demoted =
        leaf.is_down() || rank(leaf, aggregator_count) < rank(*partner, partner_aggregator_count);
    return is_demoted && !HasOnlyInSyncCopy(*copies_, leaf.id()) ? "has no link to its partner"
                                                                 : "";
  }
  return DiagnoseAggregatorLinks(state, leaf);
}

std::string_view FailureDetector::DiagnoseAggregatorLinks(const ClusterState& state,
                                                          const Node& leaf) {
  const int unlinked_count = CountAggregatorsWithoutLink(state, leaf.id());
  if (unlinked_count == 0) return {};
  const Node* partner = FindNode(state, GetPartnerId(leaf));
  if (partner == nullptr || partner->is_down() || !IsResponsive(partner->id()) ||
      CountAggregatorsWithoutLink(state, partner->id()) > 0) {
    return {};
  }
  return 2 * unlinked_count > std::ranges::count_if(state.nodes(), IsUpAggregator)
             ? "has no link to most aggregators"
             : "";
}

bool FailureDetector::UpdateBackoff(const ClusterState& state, const Node& leaf, bool has_fault) {
  NodeRecord& record = GetRecord(leaf.id());
  if (std::exchange(record.boot_id, leaf.boot_id()) != leaf.boot_id()) {
    record.relapse_count = 0;
    record.down_time = Duration::min();
    record.is_failed = false;
  }
  if (has_fault) {
    if (!std::exchange(record.is_failed, true)) {
      record.relapse_count =
          record.down_time > now_ - kRelapseInterval ? record.relapse_count + 1 : 0;
    }
    record.fault_time = now_;
  }
  if (!record.is_failed) return false;
  if (leaf.is_down()) record.down_time = now_;
  if (has_fault) return false;
  const Node* partner = FindNode(state, GetPartnerId(leaf));
  record.is_failed =
      record.relapse_count > 0 && leaf.is_down() &&
      now_ - record.fault_time <
          kInitialBackoff * (1 << std::min(record.relapse_count - 1, kMaxBackoffExponent)) &&
      partner != nullptr && !partner->is_down() && !partner->is_stopping() &&
      partner->assignment() == Node::MEMBER && CountSoleCopies(state, *copies_, leaf.id()) == 0;
  return record.is_failed;
}

bool FailureDetector::IsUnreachableFrom(NodeId node_id, NodeId observer_id) {
  const auto& reports = GetRecord(node_id).reports;
  const auto report = reports.find(observer_id);
  return report != reports.end() && report->second.silence >= kFailureTimeout;
}

int FailureDetector::CountAggregatorsWithoutLink(const ClusterState& state, NodeId leaf_id) {
  return static_cast<int>(std::ranges::count_if(GetRecord(leaf_id).reports, [&](const auto& entry) {
    const Node* observer = FindNode(state, entry.first);
    return observer != nullptr && IsUpAggregator(*observer) &&
           entry.second.silence >= kFailureTimeout;
  }));
}

}  // namespace twinleaf::master
