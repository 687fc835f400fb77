#ifndef TWINLEAF_DDL_BACKUP_SCHEMA_CHANGE_OUTCOME_H_
#define TWINLEAF_DDL_BACKUP_SCHEMA_CHANGE_OUTCOME_H_

#include <span>

#include "base/status.h"
#include "ddl/backup/owned_job.h"
#include "ddl/backup/task.pb.h"

// The log has attempts to change the schema. Only later evidence shows which have taken effect.
namespace twinleaf::ddl {

// Returns the last schema change up to the context's `until_timestamp` that has taken effect,
// unless the backup has it. `reports` are those of the VERIFY tasks. If they leave the outcome of
// an attempt open, it reads the later log, and fails if that lacks the outcome too. Needs a fiber.
StatusOr<topology::SchemaChangeAddress> FindLastSchemaChange(const OwnedJob& job,
                                                             const TaskContext& context,
                                                             const Manifest& manifest,
                                                             std::span<const TaskReport> reports);

}  // namespace twinleaf::ddl

#endif  // TWINLEAF_DDL_BACKUP_SCHEMA_CHANGE_OUTCOME_H_
