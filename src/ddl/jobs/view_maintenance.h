#ifndef TWINLEAF_DDL_JOBS_VIEW_MAINTENANCE_H_
#define TWINLEAF_DDL_JOBS_VIEW_MAINTENANCE_H_

#include <cstdint>
#include <map>
#include <memory>
#include <set>
#include <utility>

#include "base/weak_pointer.h"
#include "ddl/context.h"
#include "execution/maintenance/schema_change.h"
#include "execution/views/view_merge.h"
#include "io/fiber.h"
#include "rpc/transport.h"

namespace twinleaf::ddl {

// One batch of BUILD_VIEW. Must be called on a fiber.
Status BuildView(const Resources& resources, const catalog::TablePointer& table,
                 catalog::StorageId view_id, execution::TablePosition& position);

// Merges the logs of the materialized views in the partitions of one job thread, and builds the
// views that those partitions lack. It stores nothing and needs no master. Without views it has no
// timer, and the number of its fibers does not grow with that of the views.
class ViewMaintainer {
 public:
  // `resources` must outlive this object.
  ViewMaintainer(const Resources& resources, rpc::Endpoint job_thread);

 private:
  // After a batch has lacked memory or disk space, its partition only merges until `end_time`.
  struct BuildPause {
    Duration duration{};
    MonotonicTime end_time;
  };

  struct MaintainedView {
    catalog::TablePointer table;  // Null once the view is gone.
    uint32_t position = 0;
    bool can_build = false;
    std::shared_ptr<const execution::ViewMerger> merger;  // Null until a pass needs it.
    Duration interval{};
    Status last_error;
    std::map<PartitionId, BuildPause> build_pauses;
  };

  void HandleMapChange();
  Status LoadViews();
  void StartDuePasses();
  void StartPassTimer();
  // Runs one pass, and schedules the next unless the view is gone.
  void MaintainView(catalog::StorageId id);
  // Runs one batch in each partition. The result has the highest `entry_count`.
  execution::ViewMerger::Progress RunPass(MaintainedView& view);
  StatusOr<execution::ViewMerger::Progress> RunBatch(const execution::ViewMerger& merger,
                                                     bool can_build, PartitionId partition,
                                                     execution::ViewMerger::LargeBatch large_batch,
                                                     MaintainedView& view);

  const Resources& resources_;
  const rpc::Endpoint job_thread_;
  uint64_t catalog_version_ = 0;
  // Each view is in `schedule_` or has a running pass. Only its pass removes it.
  std::map<catalog::StorageId, MaintainedView> views_;
  std::set<std::pair<MonotonicTime, catalog::StorageId>> schedule_;
  size_t running_pass_count_ = 0;
  io::Timer pass_timer_;
  io::Timer load_timer_;
  WeakPointerFactory<ViewMaintainer> weak_factory_{this};
  io::FiberGroup fibers_;
};

}  // namespace twinleaf::ddl

#endif  // TWINLEAF_DDL_JOBS_VIEW_MAINTENANCE_H_
