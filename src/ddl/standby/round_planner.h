#ifndef TWINLEAF_DDL_STANDBY_ROUND_PLANNER_H_
#define TWINLEAF_DDL_STANDBY_ROUND_PLANNER_H_

#include <span>
#include <vector>

#include "base/status.h"
#include "ddl/context.h"
#include "ddl/standby/standby.pb.h"

namespace twinleaf::ddl {

// Advances all partitions of a standby to one recovery point.
struct StandbyRound {
  archive::RecoveryPoint point;
  std::vector<StandbyTask> tasks;  // For the partitions that are not there yet.
  // Not OK if the archive has a later complete state, which the standby cannot reach.
  Status later_point_status;
};

// Chooses the last recovery point that every partition can reach from its `progress` with the files
// that the archive has now. So the round can end even if the source is lost. Needs a fiber.
StatusOr<StandbyRound> PlanStandbyRound(const Resources& resources, const StandbyState& state,
                                        std::span<const StandbyProgress> progress);

}  // namespace twinleaf::ddl

#endif  // TWINLEAF_DDL_STANDBY_ROUND_PLANNER_H_
