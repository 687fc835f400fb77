#ifndef TWINLEAF_DDL_BACKUP_LOG_SUMMARY_H_
#define TWINLEAF_DDL_BACKUP_LOG_SUMMARY_H_

#include <absl/functional/function_ref.h>

#include <cstdint>

#include "base/status.h"
#include "ddl/backup/task_attempt.h"
#include "transaction/log/record.h"

// Reads the archived log of the partition of a restore's task.
namespace twinleaf::ddl {

// Visits the records from before the backup, until `visit` returns false. Fails if the archive ends
// before the context's `until_timestamp` is closed.
using ArchivedRecordVisitor =
    absl::FunctionRef<StatusOr<bool>(const transaction::Record&, const archive::ObjectIndex&)>;
Status VisitArchivedRecords(const TaskAttempt& attempt, ArchivedRecordVisitor visit);

// Verifies the log, and collects what the restore must know before it loads any row.
StatusOr<LogSummary> SummarizeLog(const TaskAttempt& attempt);

}  // namespace twinleaf::ddl

#endif  // TWINLEAF_DDL_BACKUP_LOG_SUMMARY_H_
