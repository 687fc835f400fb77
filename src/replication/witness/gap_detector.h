#ifndef TWINLEAF_REPLICATION_WITNESS_GAP_DETECTOR_H_
#define TWINLEAF_REPLICATION_WITNESS_GAP_DETECTOR_H_

#include <memory>

#include "replication/witness/witness_client.h"
#include "topology/cluster_map.h"

namespace twinleaf::replication {

// Tells a solo primary if no running node has some committed record of its witness log, because
// the record's holders have failed before another witness had copied it.
class GapDetector {
 public:
  GapDetector(WitnessClient* client, const PartitionLog* log) : client_(client), log_(log) {}

  // Asks the present and former witnesses that are up in `map` which records they have. The check
  // has no result unless all of them answer.
  void StartCheck(const topology::ClusterMap& map);

  // Returns whether the last check has found a gap in the witness log of `log_epoch`.
  bool HasGap(Epoch log_epoch) const;

 private:
  struct Check;

  WitnessClient* client_;
  const PartitionLog* log_;
  std::shared_ptr<Check> check_;  // Shared with its queries.
};

}  // namespace twinleaf::replication

#endif  // TWINLEAF_REPLICATION_WITNESS_GAP_DETECTOR_H_
