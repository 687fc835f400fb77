#include "master/changes.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <set>
#include <string>
#include <utility>
#include <vector>

#include "base/errors.h"
#include "master/data_loss.h"
#include "master/migrations/unverifiable_disks.h"
#include "master/pairing.h"
#include "master/upgrade.h"

namespace twinleaf::master {
namespace {

using topology::ClusterState;
using topology::Copy;
using topology::Node;
using topology::NodeChange;
using topology::Partition;

// Every version of the map is written whole on each voter.
constexpr size_t kMaxCatalogSize = size_t{16} << 20;

// A change that adds no entry has more room, so that a running job can always record its progress.
bool ExceedsSizeLimit(const topology::CatalogChange& change,
                      const topology::CatalogState& catalog) {
  const auto get_stored_size = [&](const std::string& key) {
    const auto entry = catalog.entries().find(key);
    return entry == catalog.entries().end() ? 0 : key.size() + entry->second.size();
  };
  size_t added_size = 0;
  size_t removed_size = 0;
  bool adds_entry = false;
  for (const std::string& key : change.deletes()) removed_size += get_stored_size(key);
  for (const auto& [key, value] : change.puts()) {
    added_size += key.size() + value.size();
    removed_size += get_stored_size(key);
    adds_entry |= get_stored_size(key) == 0;
  }
  const size_t max_size = kMaxCatalogSize + (adds_entry ? 0 : kMaxCatalogSize / 8);
  return added_size > removed_size && catalog.ByteSizeLong() + added_size - removed_size > max_size;
}

Status ApplyCatalogChange(const topology::CatalogChange& change, topology::CatalogState& catalog) {
  if (change.expected_version() != catalog.version()) {
    return MakeError(errors::kVersionConflict, "the catalog has version {}, expected {}",
                     catalog.version(), change.expected_version());
  }
  if (ExceedsSizeLimit(change, catalog)) {
    return MakeError(errors::kInvalidArgument, "the catalog would exceed its limit of {} bytes",
                     kMaxCatalogSize);
  }
  for (const std::string& key : change.deletes()) catalog.mutable_entries()->erase(key);
  for (const auto& [key, value] : change.puts()) (*catalog.mutable_entries())[key] = value;
  catalog.set_version(std::max(catalog.version() + 1, change.min_version()));
  return OkStatus();
}

// A request from before its aggregator's failure may depend on a user-level lock that has ended.
Status CheckRequester(const ClusterState& state, Requester requester, uint64_t map_version) {
  const Node* node = FindNode(state, requester.node_id);
  if (node == nullptr) {
    return MakeError(errors::kNoMaster, "this aggregator is not a member of the cluster");
  }
  if (node->failure_map_version() <= map_version) return OkStatus();
  return MakeError(errors::kVersionConflict,
                   "the request has map version {}, but its node failed or restarted in version {}",
                   map_version, node->failure_map_version());
}

bool HasNameOrAddress(const Node& node, const std::string& text) {
  return node.name() == text || node.address() == text;
}

// A replaced leaf that still has the only copy of a partition shares its name with its successor.
Node* FindNamedNode(ClusterState& state, const std::string& text, bool prefers_replaced) {
  Node* found = nullptr;
  for (Node& node : *state.mutable_nodes()) {
    if (!HasNameOrAddress(node, text)) continue;
    const bool is_replaced = node.assignment() == Node::REMOVING;
    if (found == nullptr || is_replaced == prefers_replaced) found = &node;
  }
  return found;
}

Status RestoreRemovedLeaf(MapEditor& editor, const std::string& text) {
  auto& removed_nodes = *editor.state().mutable_removed_nodes();
  for (int index = removed_nodes.size() - 1; index >= 0; --index) {
    Node leaf = removed_nodes[index];
    if (leaf.role() != Node::LEAF || !HasNameOrAddress(leaf, text)) continue;
    removed_nodes.DeleteSubrange(index, 1);
    leaf.set_assignment(Node::MEMBER);
    // As for any new node, it takes the failure detector to say otherwise.
    leaf.set_is_down(false);
    editor.AddEvent("leaf_added", leaf.name());
    PutNode(editor.state(), std::move(leaf));
    return OkStatus();
  }
  return MakeError(errors::kInvalidArgument,
                   "no leaf '{}' has joined the cluster; start it with --join first", text);
}

// Fails if `leaf` has the only available copy of a partition.
Status CheckNoSoleCopy(const ClusterState& state, const Node& leaf) {
  const auto get_leaf = MakeLeafLookup(state);
  for (int id = 0; id < state.partitions_size(); ++id) {
    const Copy* copy = FindCopy(state.partitions(id), leaf.id());
    if (copy == nullptr || !copy->in_sync()) continue;
    const int own_count = IsCopyAvailable(*copy, get_leaf) ? 1 : 0;
    if (CountAvailableCopies(state.partitions(id), get_leaf) == own_count) {
      return MakeError(errors::kInvalidArgument,
                       "leaf '{}' holds the only current copy of partition {}", leaf.name(), id);
    }
  }
  return OkStatus();
}

bool HasOtherCompletePair(const ClusterState& state, const Node& leaf) {
  return std::ranges::any_of(state.nodes(), [&](const Node& other) {
    const Node* partner = FindNode(state, other.partner_id());
    return partner != nullptr && other.id() != leaf.id() && partner->id() != leaf.id() &&
           !other.is_down() && !partner->is_down();
  });
}

Status RemoveNode(MapEditor& editor, Node& node) {
  const ClusterState& state = editor.state();
  if (node.role() == Node::AGGREGATOR && !node.is_down()) {
    return MakeError(errors::kInvalidArgument, "aggregator '{}' is running; stop it first",
                     node.name());
  }
  if (node.is_down()) TL_RETURN_IF_ERROR(CheckNoSoleCopy(state, node));
  const NodeId partner_id = node.partner_id();
  const bool holds_partitions = std::ranges::any_of(state.home_leaf_ids(), [&](NodeId home_id) {
    return home_id == node.id() || home_id == partner_id;
  });
  // Removing a working leaf shrinks the cluster, so a spare is only the last resort for it.
  const bool can_evacuate = HasOtherCompletePair(state, node);
  const bool needs_spare = holds_partitions && (node.is_down() || !can_evacuate);
  if (needs_spare && !ReplaceWithSpare(editor, node) && !can_evacuate &&
      (!node.is_down() || partner_id == 0)) {
    return MakeError(errors::kInvalidArgument,
                     "no spare and no other complete pair can take the partitions of leaf '{}'",
                     node.name());
  }
  if (node.partner_id() != 0) editor.TransferHomes(node.id(), partner_id);
  editor.UnpairLeaf(node);
  node.set_assignment(Node::REMOVING);
  editor.ApplyMoves(PlanEvacuation(state));
  editor.AddEvent("removal_started", node.name());
  return OkStatus();
}

Status ChangeAssignment(MapEditor& editor, Node& leaf, Node::Assignment assignment,
                        std::string_view event_kind) {
  if (leaf.assignment() == assignment) return OkStatus();
  leaf.set_assignment(assignment);
  editor.AddEvent(event_kind, leaf.name());
  return OkStatus();
}

Status ChangeNode(MapEditor& editor, const NodeChange& change, const std::string& text) {
  const bool abandons_leaf = change.accepts_data_loss() && change.action() != NodeChange::ATTACH;
  Node* node = FindNamedNode(editor.state(), text, abandons_leaf);
  if (node == nullptr) {
    if (change.action() == NodeChange::ADD) return RestoreRemovedLeaf(editor, text);
    return MakeError(errors::kInvalidArgument, "no node has the name or address '{}'", text);
  }
  if (change.has_role() && node->role() != change.role()) {
    return MakeError(errors::kInvalidArgument, "'{}' is not {}", text,
                     change.role() == Node::LEAF ? "a leaf" : "an aggregator");
  }
  if (abandons_leaf) {
    std::set<NodeId> abandoned_ids;
    for (const std::string& name : change.nodes()) {
      if (const Node* named = FindNamedNode(editor.state(), name, /*prefers_replaced=*/true)) {
        abandoned_ids.insert(named->id());
      }
    }
    TL_RETURN_IF_ERROR(AbandonCopies(editor, change, *node, abandoned_ids));
  } else if (change.accepts_data_loss()) {
    TL_RETURN_IF_ERROR(ForceCopies(editor, change, *node));
  }
  if (change.action() == NodeChange::REMOVE) return RemoveNode(editor, *node);
  if (node->role() != Node::LEAF) {
    return MakeError(errors::kInvalidArgument, "'{}' is not a leaf", text);
  }
  const bool is_member = node->assignment() == Node::MEMBER || node->assignment() == Node::DETACHED;
  // A leaf that a spare has replaced can still have the only copies. It keeps its assignment.
  if (!is_member && change.accepts_data_loss()) return OkStatus();
  switch (change.action()) {
    case NodeChange::ADD:
      return is_member ? OkStatus() : ChangeAssignment(editor, *node, Node::MEMBER, "leaf_added");
    case NodeChange::DETACH:
      if (!is_member) break;
      TL_RETURN_IF_ERROR(CheckNoSoleCopy(editor.state(), *node));
      if (const Node* partner = editor.FindNode(node->partner_id());
          partner != nullptr && partner->assignment() == Node::DETACHED) {
        return MakeError(errors::kInvalidArgument, "the partner of leaf '{}' is detached",
                         node->name());
      }
      return ChangeAssignment(editor, *node, Node::DETACHED, "detach_started");
    case NodeChange::ATTACH:
      if (!is_member) break;
      return ChangeAssignment(editor, *node, Node::MEMBER, "leaf_attached");
    default:
      return MakeUnsupportedError("this change of a node");
  }
  return MakeError(errors::kInvalidArgument, "leaf '{}' is a spare or is being removed",
                   node->name());
}

Status ApplyNodeChange(MapEditor& editor, Requester requester, const NodeChange& change) {
  if (change.action() == NodeChange::STOP) {
    Node* node = editor.FindNode(requester.node_id);
    if (node != nullptr && node->boot_id() == requester.boot_id) node->set_is_stopping(true);
    return OkStatus();
  }
  ClusterState original = editor.state();
  for (const std::string& text : change.nodes()) {
    if (Status status = ChangeNode(editor, change, text); !status.ok()) {
      editor.state() = std::move(original);
      return status;
    }
  }
  if (change.action() == NodeChange::ADD) ArrangePairs(editor, /*are_joins_paused=*/true);
  return OkStatus();
}

Status RestoreRedundancy(MapEditor& editor) {
  bool is_changed = false;
  const Node* unrestored = nullptr;
  for (Node& leaf : *editor.state().mutable_nodes()) {
    const Node* partner = editor.FindNode(leaf.partner_id());
    if (partner == nullptr || !leaf.is_down() || partner->is_down()) continue;
    if (leaf.assignment() == Node::DETACHED) continue;
    if (ReplaceWithSpare(editor, leaf)) {
      is_changed = true;
    } else if (HasOtherCompletePair(editor.state(), leaf)) {
      editor.UnpairLeaf(leaf);
      leaf.set_awaits_partitions(true);
      editor.ApplyMoves(PlanEvacuation(editor.state()));
      editor.AddEvent("pair_dissolved", leaf.name(), "its partitions move to complete pairs");
      is_changed = true;
    } else {
      unrestored = &leaf;
    }
  }
  if (unrestored == nullptr || is_changed) return OkStatus();
  return MakeError(errors::kInvalidArgument,
                   "no spare and no complete pair can take the partitions of leaf '{}'",
                   unrestored->name());
}

Status MovePartition(MapEditor& editor, const topology::PartitionMoveChange& change) {
  ClusterState& state = editor.state();
  if (std::cmp_greater_equal(change.partition_id(), state.partitions_size())) {
    return MakeError(errors::kInvalidArgument,
                     "the cluster has no partition {}; the last one is {}", change.partition_id(),
                     state.partitions_size() - 1);
  }
  const Node* leaf = FindNamedNode(state, change.leaf(), /*prefers_replaced=*/false);
  if (leaf == nullptr || leaf->role() != Node::LEAF) {
    return MakeError(errors::kInvalidArgument, "no leaf has the name or address '{}'",
                     change.leaf());
  }
  const Node* partner = FindNode(state, leaf->partner_id());
  if (partner == nullptr || state.home_leaf_ids().empty()) {
    return MakeError(errors::kInvalidArgument, "leaf '{}' has no partner", leaf->name());
  }
  const auto id = static_cast<PartitionId>(change.partition_id());
  const NodeId home_id = state.home_leaf_ids(static_cast<int>(id));
  if (home_id == leaf->id()) return OkStatus();
  for (const Node* member : {leaf, partner}) {
    if (member->assignment() == Node::MEMBER && !member->is_down() && !member->is_stopping())
      continue;
    return MakeError(
        errors::kInvalidArgument,
        "leaf '{}' is down, stopping or detached, so its pair cannot take partition {}",
        member->name(), id);
  }
  const topology::PartitionMove move{id, home_id, leaf->id()};
  editor.ApplyMoves({&move, 1});
  editor.AddEvent("move_started", leaf->name(), fmt::format("partition {}", id));
  return OkStatus();
}

// The kind and the description of an event.
using EventText = std::pair<std::string_view, std::string_view>;

// Returns the event that reports `change` from `requester_id`, if `state` reflects that change.
std::optional<EventText> FindReportedEvent(NodeId requester_id,
                                           const topology::PartitionChange& change,
                                           const ClusterState& state) {
  if (std::cmp_greater_equal(change.partition_id(), state.partitions_size())) return std::nullopt;
  const Partition& partition = state.partitions(static_cast<int>(change.partition_id()));
  if (change.kind() == topology::PartitionChange::REPORT_REFUSAL &&
      partition.refusal() == change.refusal()) {
    return EventText("service_refused", DescribeRefusal(change.refusal()));
  }
  // The failure of a leaf has an event of its own.
  if (const topology::Copy* copy = FindCopy(partition, change.node_id());
      change.kind() == topology::PartitionChange::DROP_COPY && copy != nullptr &&
      !copy->in_sync() && !MakeLeafLookup(state)(change.node_id()).is_down) {
    return EventText(
        "replica_dropped",
        change.node_id() == requester_id
            ? "this leaf's copy is stale or damaged, and is out of sync until it has caught up"
            : "the replica has blocked this leaf's commits, and is out of sync until it has caught "
              "up");
  }
  if (change.kind() == topology::PartitionChange::CONFIRM_CANDIDATE &&
      partition.primary_node_id() == requester_id) {
    return EventText("recovered_from_witnesses",
                     "the stale copy has replayed the witnesses' records, and is the primary now");
  }
  if (change.kind() == topology::PartitionChange::REPORT_WITNESS_LOG_GAP &&
      partition.has_witness_log_gap()) {
    return EventText("witness_log_gap",
                     partition.witness_log_epoch() == 0
                         ? "the replica failed under release 0.3.0 or earlier, so later writes are "
                           "only on this leaf's disk; restore a second copy"
                         : "witnesses are full or have failed, so some writes are only on this "
                           "leaf's disk; restore a second copy");
  }
  return std::nullopt;
}

// Applies a leaf's `request`, and adds one event for all partitions with the same new state.
void ApplyLeafRequest(MapEditor& editor, const topology::PartitionChanges& request) {
  ClusterState& state = editor.state();
  const NodeId requester_id = request.requester_node_id();
  std::vector<const topology::PartitionChange*> unreported_changes;
  for (const topology::PartitionChange& change : request.changes()) {
    if (!FindReportedEvent(requester_id, change, state)) unreported_changes.push_back(&change);
  }
  ApplyPartitionChanges(request, MakeLeafLookup(state), state.mutable_partitions());
  std::map<EventText, std::vector<uint32_t>> partition_ids;
  for (const topology::PartitionChange* change : unreported_changes) {
    if (const auto event = FindReportedEvent(requester_id, *change, state)) {
      partition_ids[*event].push_back(change->partition_id());
    }
  }
  for (const auto& [event, ids] : partition_ids) {
    editor.AddEvent(event.first, editor.FindNode(requester_id)->name(),
                    fmt::format("partitions {}: {}", fmt::join(ids, ", "), event.second));
  }
}

void ApplySettingsChange(const topology::SettingsChange& change,
                         topology::ClusterSettings& settings) {
  if (change.has_is_election_manual()) settings.set_is_election_manual(change.is_election_manual());
  if (change.has_spare_delay_seconds()) {
    settings.set_spare_delay_seconds(change.spare_delay_seconds());
  }
}

}  // namespace

Status ApplyChange(MapEditor& editor, Requester requester, const topology::MapChange& change) {
  ClusterState& state = editor.state();
  switch (change.change_case()) {
    case topology::MapChange::kCatalog:
      TL_RETURN_IF_ERROR(CheckRequester(state, requester, change.requester_map_version()));
      return ApplyCatalogChange(change.catalog(), *state.mutable_catalog());
    case topology::MapChange::kNode:
      return ApplyNodeChange(editor, requester, change.node());
    case topology::MapChange::kRebalance:
      // Leaves that were added a moment ago get their partners first.
      ArrangePairs(editor, /*are_joins_paused=*/true);
      if (!state.home_leaf_ids().empty()) Rebalance(editor);
      return OkStatus();
    case topology::MapChange::kPartitionMove:
      return MovePartition(editor, change.partition_move());
    case topology::MapChange::kRestoreRedundancy:
      return RestoreRedundancy(editor);
    case topology::MapChange::kSettings:
      ApplySettingsChange(change.settings(), *state.mutable_settings());
      return OkStatus();
    case topology::MapChange::kPartitions:
      ReportUnverifiableDisks(editor, change.partitions());
      ApplyLeafRequest(editor, change.partitions());
      return OkStatus();
    case topology::MapChange::kRepair:
      if (requester.node_id != state.master_id()) {
        return MakeError(errors::kVersionConflict, "another master has taken over the repair");
      }
      return RecordRepairProgress(editor, change.repair());
    case topology::MapChange::kEvent:
      if (const auto* node = editor.FindNode(requester.node_id))
        editor.AddEvent(change.event().kind(), node->name(), change.event().detail());
      return OkStatus();
    case topology::MapChange::kFinalizeUpgrade:
      return FinalizeUpgrade(editor);
    case topology::MapChange::CHANGE_NOT_SET:
      break;
  }
  return MakeUnsupportedError("this change of the cluster map");
}

}  // namespace twinleaf::master
