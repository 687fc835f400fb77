#ifndef TWINLEAF_DDL_BACKUP_EXPORT_BARRIER_H_
#define TWINLEAF_DDL_BACKUP_EXPORT_BARRIER_H_

#include <absl/functional/function_ref.h>

#include <cstdint>

#include "base/status.h"
#include "base/time.h"
#include "ddl/context.h"

// An export barrier waits until the log archive could restore every partition with all commits so
// far, so that the loss of a pair cannot take back a part of a job. The functions need a fiber. See
// docs/internals/log-archive.md.
namespace twinleaf::ddl {

// Returns a timestamp at or above those commits, or zero if there is no archive. Fails if the
// archive is unreadable, or incomplete in a read that starts after `timeout`.
StatusOr<uint64_t> WaitForExport(const Resources& resources, Duration timeout,
                                 absl::FunctionRef<Status()> check_interrupt);

// The barrier of a load. A load is a write, which an outage of the storage must not stop. So this
// has a short timeout, and returns whether the barrier was passed.
bool TryExportLoad(const Resources& resources, absl::FunctionRef<Status()> check_interrupt);

}  // namespace twinleaf::ddl

#endif  // TWINLEAF_DDL_BACKUP_EXPORT_BARRIER_H_
