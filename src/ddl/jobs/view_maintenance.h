#ifndef TWINLEAF_DDL_JOBS_VIEW_MAINTENANCE_H_
#define TWINLEAF_DDL_JOBS_VIEW_MAINTENANCE_H_

#include <cstdint>
#include <map>
#include <memory>

#include "base/weak_pointer.h"
#include "ddl/context.h"
#include "execution/maintenance/schema_change.h"
#include "execution/views/view_merge.h"
#include "io/fiber.h"
#include "rpc/transport.h"

namespace twinleaf::ddl {

// One batch of BUILD_VIEW. Must be called on a fiber.
Status BuildView(access::DataClient& client, const catalog::TablePointer& table,
                 catalog::StorageId view_id, execution::TablePosition& position);

// Merges the logs of the materialized views in the partitions of one job thread, and builds the
// views that those partitions lack. It stores nothing and needs no master. Without views it has no
// timer.
class ViewMaintainer {
 public:
  // `resources` must outlive this object.
  ViewMaintainer(const Resources& resources, rpc::Endpoint job_thread);

 private:
  struct MaintainedView {
    catalog::TablePointer table;
    execution::ViewMerger merger;
    bool can_build = false;
  };

  void HandleMapChange();
  Status LoadViews();
  // Runs until the view is gone.
  void MaintainView(catalog::StorageId id);
  // Runs one batch in each partition. The result has the highest `entry_count`.
  execution::ViewMerger::Progress RunPass(const MaintainedView& view, Status& last_error);

  const Resources& resources_;
  const rpc::Endpoint job_thread_;
  uint64_t catalog_version_ = 0;
  // Each entry has a fiber, which removes the entry once it is null.
  std::map<catalog::StorageId, std::shared_ptr<const MaintainedView>> views_;
  io::Timer load_timer_;
  WeakPointerFactory<ViewMaintainer> weak_factory_{this};
  io::FiberGroup fibers_;
};

}  // namespace twinleaf::ddl

#endif  // TWINLEAF_DDL_JOBS_VIEW_MAINTENANCE_H_
