#ifndef TWINLEAF_DDL_LOAD_LOAD_COMMIT_H_
#define TWINLEAF_DDL_LOAD_LOAD_COMMIT_H_

#include <absl/functional/function_ref.h>

#include <set>

#include "access/sorted_run.h"
#include "catalog/table.h"
#include "ddl/catalog_store.h"
#include "ddl/context.h"
#include "ddl/jobs/job.pb.h"
#include "execution/table_lock.h"
#include "io/fiber.h"

// A load is decided by one transaction, which stores its outcome in all partitions under the table
// lock. Each partition then ingests its runs, independently of the others and of the master.
namespace twinleaf::ddl {

using TableLocker = absl::FunctionRef<StatusOr<execution::ExclusiveTableLock>()>;

// Carries out a COMMIT_LOAD task on a fiber. If it succeeds, `*outcome` is final: OK, or the reason
// to roll the job back. It can be repeated after any error.
Status DecideLoad(const Resources& resources, const catalog::TablePointer& table,
                  const RowTask& task, TableLocker lock_table, Status* outcome);

// While there is no master to run their jobs, makes the partitions ingest committed loads.
class LoadWatcher {
 public:
  // Both arguments must outlive this object.
  LoadWatcher(const Resources& resources, CatalogStore& store);

 private:
  Status IngestCommittedLoads();
  Status IngestIfCommitted(const catalog::Table& table);

  const Resources& resources_;
  CatalogStore& store_;
  std::set<access::LoadId> finished_load_ids_;
  io::Timer timer_;
  io::FiberGroup fibers_;
};

}  // namespace twinleaf::ddl

#endif  // TWINLEAF_DDL_LOAD_LOAD_COMMIT_H_
