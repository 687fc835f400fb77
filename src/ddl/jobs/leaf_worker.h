#ifndef TWINLEAF_DDL_JOBS_LEAF_WORKER_H_
#define TWINLEAF_DDL_JOBS_LEAF_WORKER_H_

#include <absl/functional/function_ref.h>

#include <cstdint>

#include "catalog/catalog.h"
#include "ddl/context.h"
#include "ddl/jobs/fallback_limiter.h"
#include "ddl/jobs/task_executor.h"
#include "ddl/jobs/view_maintenance.h"
#include "ddl/load/load_stage_client.h"
#include "execution/sequences/sequence_cache.h"
#include "jobs/task_service.h"

// Runs passes over rows on the leaves that store them. See docs/internals/jobs.md.
namespace twinleaf::ddl {

// One job thread of a leaf. It coordinates the transactions of its batches itself.
class LeafWorker {
 public:
  // The objects that are pointed to must outlive the worker.
  LeafWorker(const io::Environment& environment, rpc::Transport* transport,
             topology::ControlClient* control, access::DataClient* data_client,
             const archive::StorageOptions& storage);

 private:
  Status RunSlice(const TaskSlice& slice, const jobs::Attempt& attempt, Cursor& cursor);
  StatusOr<catalog::CatalogPointer> GetCatalog();

  execution::SequenceCache sequences_;
  LoadStageClient load_stages_;
  const Resources resources_;
  uint64_t loss_epoch_sum_ = 0;
  // Decoded only while there are tasks.
  catalog::CatalogPointer catalog_;
  io::Timer catalog_timer_;
  jobs::TaskService tasks_;
  ViewMaintainer view_maintainer_;
};

// Divides the partitions among about as many cursors as the cluster has leaf threads.
Cursors MakePassCursors(const topology::ClusterMap& map);

// Runs batches of `task` on the leaf of the partition of `cursor`, until that partition ends,
// `end_time` passes or a batch fails. It advances `cursor` also then. After errors::kRetryable it
// continues on this thread, under `limiter`: the leaf commits no batch that involves another pair,
// and is not admitted to a table under LOCK TABLES. Must be called on a fiber.
Status RunSliceWithFallback(const Resources& resources, jobs::TaskService& tasks,
                            FallbackLimiter& limiter, const catalog::Catalog& catalog,
                            const catalog::TablePointer& table, const RowTask& task,
                            MonotonicTime end_time, Cursor& cursor,
                            absl::FunctionRef<Status()> check_cancellation);

}  // namespace twinleaf::ddl

#endif  // TWINLEAF_DDL_JOBS_LEAF_WORKER_H_
