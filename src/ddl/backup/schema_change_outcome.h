#ifndef TWINLEAF_DDL_BACKUP_SCHEMA_CHANGE_OUTCOME_H_
#define TWINLEAF_DDL_BACKUP_SCHEMA_CHANGE_OUTCOME_H_

#include <span>
#include <string_view>
#include <vector>

#include "base/status.h"
#include "ddl/backup/owned_job.h"
#include "ddl/backup/task.pb.h"

// The log has attempts to change the schema. Only later evidence shows which have taken effect.
namespace twinleaf::ddl {

// Returns the last schema change up to the context's `until_timestamp` that has taken effect,
// unless the backup has it. `reports` are those of the VERIFY tasks. If they leave the outcome of
// an attempt on `database` open, it reads the later log. If that lacks the outcome too, it lowers
// `until_timestamp` below the attempt and adds to `warnings`, or fails if `warnings` is null. Needs
// a fiber.
StatusOr<topology::SchemaChangeAddress> FindLastSchemaChange(
    const OwnedJob& job, const Manifest& manifest, std::string_view database,
    std::span<const TaskReport> reports, TaskContext& context, std::vector<Status>* warnings);

}  // namespace twinleaf::ddl

#endif  // TWINLEAF_DDL_BACKUP_SCHEMA_CHANGE_OUTCOME_H_
