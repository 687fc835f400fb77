#ifndef TWINLEAF_DDL_CATALOG_STORE_H_
#define TWINLEAF_DDL_CATALOG_STORE_H_

#include <absl/functional/function_ref.h>

#include <cstdint>
#include <memory>
#include <vector>

#include "base/status.h"
#include "base/weak_pointer.h"
#include "ddl/context.h"
#include "ddl/jobs/job.h"
#include "io/fiber.h"

namespace twinleaf::ddl {

using SnapshotPointer = std::shared_ptr<const CatalogSnapshot>;

// One thread's blocking access to the catalog. Calls that wait need a fiber.
class CatalogStore {
 public:
  explicit CatalogStore(const Resources& resources);

  bool IsMaster() const {
    return resources_.control_client->GetMap()->state().master_id() ==
           resources_.control_client->GetNodeId();
  }

  // Returns the newest version that this thread has received.
  StatusOr<SnapshotPointer> GetSnapshot();
  // Returns a version that holds every acknowledged change, or errors::kNoMaster.
  StatusOr<SnapshotPointer> Synchronize();
  // Fails as ControlClient::SubmitChange() does.
  Status Submit(const catalog::CatalogEditor& editor);
  // Returns once the catalog is newer than `version`, or after `timeout`, or earlier.
  void WaitForChange(uint64_t version, Duration timeout);

  // Applies `edit` to the newest state of the job `job_id` and submits the result. Repeats that
  // after a conflict with another change.
  Status UpdateJob(uint64_t job_id, absl::FunctionRef<Status(const Job&, JobEditor&)> edit);

  // Rolls back the job with `token` in the background, once there is a master, if it exists and
  // still waits for its owner.
  void AbandonJob(uint64_t token, const Status& reason);

  // Call it before a fence. On the master, it succeeds once a majority of the voters knows that the
  // current map is committed, so that aggregators can fetch the required definitions without it.
  Status WaitForDistribution();

 private:
  const Resources& resources_;
  SnapshotPointer snapshot_;
  std::vector<std::shared_ptr<io::FiberEvent>> waiters_;
  WeakPointerFactory<CatalogStore> weak_factory_{this};
  io::FiberGroup fibers_{resources_.environment.loop};
};

}  // namespace twinleaf::ddl

#endif  // TWINLEAF_DDL_CATALOG_STORE_H_
