#ifndef TWINLEAF_REPLICATION_PAIR_ACKNOWLEDGEMENT_TRACKER_H_
#define TWINLEAF_REPLICATION_PAIR_ACKNOWLEDGEMENT_TRACKER_H_

#include <algorithm>
#include <vector>

#include "base/identifiers.h"
#include "rpc/transport.h"
#include "topology/control_client.h"

namespace twinleaf::replication {

// Remembers the highest log position of each partition that one aggregator shard has seen
// acknowledged, and tells restarted leaves, which detect an old disk that way. Every SQL shard of
// every aggregator needs one: a leaf asks the shards below Node.shard_count.
class AcknowledgementTracker {
 public:
  // Handles the service kCatchUp of `transport`.
  AcknowledgementTracker(rpc::Transport* transport, topology::ControlClient* control);
  AcknowledgementTracker(const AcknowledgementTracker&) = delete;
  AcknowledgementTracker& operator=(const AcknowledgementTracker&) = delete;

  // Call it with the primary's committed position before a client hears of the write.
  void RecordPosition(PartitionId partition, LogPosition position) {
    if (partition >= positions_.size()) positions_.resize(partition + 1);
    positions_[partition] = std::max(positions_[partition], position);
  }

  // By partition.
  const std::vector<LogPosition>& positions() const { return positions_; }

 private:
  void HandleQuery(const rpc::Message& message);

  rpc::Transport* transport_;
  topology::ControlClient* control_;
  std::vector<LogPosition> positions_;
};

}  // namespace twinleaf::replication

#endif  // TWINLEAF_REPLICATION_PAIR_ACKNOWLEDGEMENT_TRACKER_H_
