#ifndef TWINLEAF_DDL_STANDBY_PARTITION_APPLIER_H_
#define TWINLEAF_DDL_STANDBY_PARTITION_APPLIER_H_

#include "ddl/context.h"
#include "jobs/task_service.h"

namespace twinleaf::ddl {

// Makes a job thread of a leaf run each StandbyTask that it gets. `resources` must outlive `tasks`.
void ServeStandbyTasks(const Resources& resources, jobs::TaskService& tasks);

}  // namespace twinleaf::ddl

#endif  // TWINLEAF_DDL_STANDBY_PARTITION_APPLIER_H_
