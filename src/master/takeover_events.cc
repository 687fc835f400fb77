#include "master/takeover_events.h"

#include <fmt/format.h>

#include <string_view>
#include <vector>

namespace twinleaf::master {
namespace {

// Adds an event for each candidate of `nominations`, except for those of `excluded_nominations`.
void ReportNominations(MapEditor& editor, const Nominations& nominations,
                       const Nominations& excluded_nominations, std::string_view kind,
                       std::string_view description) {
  std::map<NodeId, std::vector<PartitionId>> partition_ids;
  for (const auto& [id, candidate_id] : nominations) {
    const auto excluded = excluded_nominations.find(id);
    if ((excluded == excluded_nominations.end() || excluded->second != candidate_id) &&
        editor.state().partitions(static_cast<int>(id)).primary_node_id() != candidate_id) {
      partition_ids[candidate_id].push_back(id);
    }
  }
  for (const auto& [candidate_id, ids] : partition_ids) {
    const topology::Node* candidate = editor.FindNode(candidate_id);
    editor.AddEvent(kind, candidate == nullptr ? "" : candidate->name(),
                    fmt::format("partitions {}: {}", fmt::join(ids, ", "), description));
  }
}

}  // namespace

Nominations ListNominations(const topology::ClusterState& state,
                            std::span<const PartitionId> partition_ids) {
  Nominations nominations;
  for (const PartitionId id : partition_ids) {
    const NodeId candidate_id = state.partitions(static_cast<int>(id)).candidate_node_id();
    if (candidate_id != 0) nominations[id] = candidate_id;
  }
  return nominations;
}

void ReportNominationChanges(MapEditor& editor, const Nominations& former_nominations,
                             const Nominations& nominations) {
  ReportNominations(editor, former_nominations, nominations, "takeover_cancelled",
                    "the stale copy is no longer nominated");
  ReportNominations(editor, nominations, former_nominations, "takeover_started",
                    "the stale copy is nominated, and fences the primary");
}

}  // namespace twinleaf::master
