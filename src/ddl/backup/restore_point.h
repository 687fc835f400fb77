#ifndef TWINLEAF_DDL_BACKUP_RESTORE_POINT_H_
#define TWINLEAF_DDL_BACKUP_RESTORE_POINT_H_

#include <absl/functional/function_ref.h>

#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "base/status.h"
#include "catalog/catalog.h"
#include "ddl/backup/owned_job.h"
#include "ddl/backup/task.pb.h"

// The moment of RESTORE ... UNTIL, and the definitions at that moment. See
// docs/internals/log-archive.md.
namespace twinleaf::ddl {

// Runs the VERIFY tasks with the present context.
using LogVerifier = absl::FunctionRef<StatusOr<std::vector<TaskReport>>()>;

// Finds the log from the backup of `context` up to `until`, which is a date and time in the
// session's time zone, or nothing for the end of the archive. Sets the context's `until_timestamp`
// and `until_wall_time`, and the runs of each partition's task. Returns the reports of the last
// call of `verify_log`. Fails if the log has a gap, or if the moment is ambiguous. Needs a fiber.
StatusOr<std::vector<TaskReport>> LocateRestorePoint(const std::optional<std::string>& until,
                                                     const OwnedJob& job, TaskContext& context,
                                                     std::span<BackupTask> tasks,
                                                     LogVerifier verify_log,
                                                     StatementResult& result);

// Returns the wall time of a `timestamp` near the restored moment of `context`.
uint64_t ConvertToWallTime(uint64_t timestamp, const TaskContext& context);

// Returns the definitions that the backup's `database` had after `last_change`. An unfinished
// schema change is omitted, or completed if it had become visible.
StatusOr<catalog::Database> RebuildDefinitions(const catalog::Database& database,
                                               const Manifest& manifest,
                                               const topology::SchemaChangeAddress& last_change,
                                               std::span<const TaskReport> reports);

}  // namespace twinleaf::ddl

#endif  // TWINLEAF_DDL_BACKUP_RESTORE_POINT_H_
