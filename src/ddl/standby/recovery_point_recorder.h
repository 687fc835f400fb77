#ifndef TWINLEAF_DDL_STANDBY_RECOVERY_POINT_RECORDER_H_
#define TWINLEAF_DDL_STANDBY_RECOVERY_POINT_RECORDER_H_

#include "archive/recovery_point.h"
#include "ddl/context.h"
#include "io/fiber.h"

namespace twinleaf::ddl {

// Adds recovery points to the log archive while this node is the master, or stands in for a missing
// one. They are the states that a standby can have. See docs/internals/standby.md.
class RecoveryPointRecorder {
 public:
  // `resources` must outlive this object.
  explicit RecoveryPointRecorder(const Resources& resources);

 private:
  bool IsPointNeeded() const;
  Status RecordPoint();

  const Resources& resources_;
  archive::RecoveryPointWriter writer_;
  bool has_failed_ = false;
  io::Timer timer_{resources_.environment.loop};
  io::FiberGroup fibers_{resources_.environment.loop};
};

}  // namespace twinleaf::ddl

#endif  // TWINLEAF_DDL_STANDBY_RECOVERY_POINT_RECORDER_H_
