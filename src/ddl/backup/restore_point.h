#ifndef TWINLEAF_DDL_BACKUP_RESTORE_POINT_H_
#define TWINLEAF_DDL_BACKUP_RESTORE_POINT_H_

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

// Finds the log from the backup of `context` up to `until`, which is a date and time in the
// session's time zone, or nothing for the end of the archive. Sets the context's `until_timestamp`
// and the runs of each partition's task. Fails if the log has a gap. Needs a fiber.
Status LocateRestorePoint(const std::optional<std::string>& until, const OwnedJob& job,
                          TaskContext& context, std::span<BackupTask> tasks,
                          StatementResult& result);

// Corrects the context's `until_timestamp` for commit timestamps that were ahead of the wall
// clocks. `reports` are those of the VERIFY tasks.
void AdjustRestorePoint(std::span<const TaskReport> reports, TaskContext& context);

// Returns the definitions that the backup's `database` had after `last_change`. An unfinished
// schema change is omitted, or completed if it had become visible.
StatusOr<catalog::Database> RebuildDefinitions(const catalog::Database& database,
                                               const Manifest& manifest,
                                               const topology::SchemaChangeAddress& last_change,
                                               std::span<const TaskReport> reports);

}  // namespace twinleaf::ddl

#endif  // TWINLEAF_DDL_BACKUP_RESTORE_POINT_H_
