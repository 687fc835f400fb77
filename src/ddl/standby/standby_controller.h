#ifndef TWINLEAF_DDL_STANDBY_STANDBY_CONTROLLER_H_
#define TWINLEAF_DDL_STANDBY_STANDBY_CONTROLLER_H_

#include <absl/functional/function_ref.h>

#include <cstdint>
#include <string_view>
#include <vector>

#include "ddl/catalog_store.h"
#include "ddl/standby/round_planner.h"
#include "io/fiber.h"
#include "jobs/task_service.h"

namespace twinleaf::ddl {

// While this node is the master of a standby, it makes the leaves apply the source's log archive in
// rounds, and carries out a requested promotion. See docs/internals/standby.md.
class StandbyController {
 public:
  // The arguments must outlive this object.
  StandbyController(const Resources& resources, CatalogStore& store, jobs::TaskService& tasks);

 private:
  using StateEdit = absl::FunctionRef<void(StandbyState&)>;

  const topology::ClusterState& GetClusterState() const {
    return resources_.control_client->GetMap()->state();
  }
  // Fails unless this node is the master of `term` in a standby.
  Status CheckTerm(uint64_t term) const;

  void HandleTick();
  Status RunRound();
  Status VerifyLogs(const StandbyRound& round, uint64_t term);
  Status RunTasks(std::span<const StandbyTask> tasks, uint64_t term);
  Status Promote(const StandbyState& state, const archive::RecoveryPoint& point);
  // Stores an error that has lasted for a while, and removes it after a success.
  void RecordStatus(const Status& status);
  void StoreError(std::string_view error);
  Status UpdateState(uint64_t term, StateEdit edit);

  const Resources& resources_;
  CatalogStore& store_;
  jobs::TaskService& tasks_;
  // By partition. Empty unless all tasks since the last fence have succeeded.
  std::vector<StandbyProgress> progress_;
  uint64_t reached_wall_time_;  // Of the last point that all partitions are known to have.
  MonotonicTime status_time_;   // Of the last success or stored error.
  // Expires once the tasks of a round have run for a while without a failure.
  io::Timer recovery_timer_{resources_.environment.loop};
  io::Timer timer_{resources_.environment.loop};
  io::FiberGroup fibers_{resources_.environment.loop};
};

}  // namespace twinleaf::ddl

#endif  // TWINLEAF_DDL_STANDBY_STANDBY_CONTROLLER_H_
