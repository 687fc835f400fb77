#ifndef TWINLEAF_MASTER_MAP_TRACKER_H_
#define TWINLEAF_MASTER_MAP_TRACKER_H_

#include <cstdint>
#include <string>
#include <vector>

#include "base/identifiers.h"
#include "topology/cluster_map.h"

namespace twinleaf::master {

// Follows the master's edits of the map, so that a step visits and serializes only the partitions
// that it can change. Every edit of a partition must be marked. All lists of ids are ascending.
class MapTracker {
 public:
  // `state` must outlive the tracker. All its partitions begin as marked.
  explicit MapTracker(topology::ClusterState* state);

  // Ignores an `id` that is out of range.
  void MarkPartition(PartitionId id);
  void MarkAllPartitions();

  // Returns a number that rises whenever the layout has changed since the last call. The layout
  // consists of the nodes, the home leaves and the settings.
  uint64_t RefreshLayout();

  // Returns the partitions for which NeedsReconciliation() holds. RefreshLayout() must have been
  // called since the layout last changed. The result is valid until the next call.
  const std::vector<PartitionId>& SelectUnsettledPartitions();

  // Ends a step. Returns whether the map differs from the result of the last EncodeProposal().
  bool FinishStep();

  // Returns the serialized map. Only its version may have changed since FinishStep().
  std::string EncodeProposal();

  // The partitions in which the last proposal differs from the one before it.
  const std::vector<PartitionId>& proposed_partition_ids() const { return proposed_partition_ids_; }

 private:
  // Serializes all fields but the partitions.
  std::string EncodeOtherFields(bool includes_catalog_entries);
  // Returns whether the encoding of the partition has changed.
  bool RefreshPartition(PartitionId id);

  topology::ClusterState* state_;
  std::vector<PartitionId> marked_ids_;
  std::vector<PartitionId> unsettled_ids_;
  std::vector<PartitionId> changed_ids_;  // Since the last proposal.
  std::vector<PartitionId> proposed_partition_ids_;
  // By id, the encoding of each partition as a field of the map.
  std::vector<std::string> encoded_partitions_;
  std::string encoding_buffer_;
  std::string proposed_other_fields_;
  std::string encoded_layout_;
  uint64_t layout_number_ = 0;
  uint64_t selected_layout_number_ = 0;  // As of `unsettled_ids_`.
};

}  // namespace twinleaf::master

#endif  // TWINLEAF_MASTER_MAP_TRACKER_H_
