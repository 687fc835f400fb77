#ifndef TWINLEAF_DDL_STANDBY_RECOVERY_POINT_RECORDER_H_
#define TWINLEAF_DDL_STANDBY_RECOVERY_POINT_RECORDER_H_

#include <cstdint>

#include "archive/recovery_point.h"
#include "ddl/catalog_store.h"
#include "io/fiber.h"

namespace twinleaf::ddl {

// While this node is the master of a cluster with a log archive, it adds recovery points to that
// archive. They are the states that a standby can have. See docs/internals/standby.md.
class RecoveryPointRecorder {
 public:
  // Both arguments must outlive this object.
  RecoveryPointRecorder(const Resources& resources, CatalogStore& store);

 private:
  bool IsPointNeeded() const;
  Status RecordPoint();

  const Resources& resources_;
  CatalogStore& store_;
  archive::RecoveryPointWriter writer_;
  uint64_t checked_activation_id_ = 0;
  bool has_failed_ = false;
  io::Timer timer_{resources_.environment.loop};
  io::FiberGroup fibers_{resources_.environment.loop};
};

}  // namespace twinleaf::ddl

#endif  // TWINLEAF_DDL_STANDBY_RECOVERY_POINT_RECORDER_H_
