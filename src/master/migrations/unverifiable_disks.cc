#include "master/migrations/unverifiable_disks.h"

#include <fmt/format.h>

#include <algorithm>
#include <utility>
#include <vector>

#include "topology/migrations/unwitnessed_partition.h"

namespace twinleaf::master {

void ReportUnverifiableDisks(MapEditor& editor, const topology::PartitionChanges& request) {
  const topology::ClusterState& state = editor.state();
  const topology::Node* leaf = editor.FindNode(request.requester_node_id());
  if (leaf == nullptr) return;
  std::vector<PartitionId> partition_ids;
  for (const topology::PartitionChange& change : request.changes()) {
    if (change.kind() != topology::PartitionChange::CONFIRM_PRIMARY ||
        std::cmp_greater_equal(change.partition_id(), state.partitions_size())) {
      continue;
    }
    const auto& partition = state.partitions(static_cast<int>(change.partition_id()));
    const bool has_served_alone =
        partition.primary_node_id() == leaf->id() && partition.is_primary_started() &&
        std::ranges::count_if(partition.copies(), &topology::Copy::in_sync) == 1;
    if (change.epoch() == partition.epoch() && has_served_alone && PredatesWitnesses(partition) &&
        FindCopy(partition, leaf->id())->boot_id() != request.requester_boot_id()) {
      partition_ids.push_back(change.partition_id());
    }
  }
  if (partition_ids.empty()) return;
  editor.AddEvent(
      "disk_not_verified", leaf->name(),
      fmt::format("partitions {}: the leaf had the only copy under release 0.2.0, which recorded "
                  "its log position on no other node. It serves from its disk unverified. If that "
                  "disk was restored from an image, the writes after the image are missing",
                  fmt::join(partition_ids, ", ")));
}

}  // namespace twinleaf::master
