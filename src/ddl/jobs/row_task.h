#ifndef TWINLEAF_DDL_JOBS_ROW_TASK_H_
#define TWINLEAF_DDL_JOBS_ROW_TASK_H_

#include "access/data_session.h"
#include "base/status.h"
#include "catalog/catalog.h"
#include "ddl/context.h"
#include "ddl/jobs/job.pb.h"
#include "execution/statement.h"

namespace twinleaf::ddl {

// Returns the only value of the query `text`. Must be called on a fiber.
StatusOr<Value> QueryValue(std::string_view text, const catalog::Catalog& catalog,
                           std::string_view database, execution::StatementContext& context);

// Makes every partition refuse the versions before `change`, and deletes its obsolete storage.
Status RaiseTableBarrier(const TableChange& change, access::DataClient& client);

// Runs `task` on the next rows of `table` in one short transaction, and advances `cursor` if that
// succeeds. Must be called on a fiber.
Status RunTaskBatch(const Resources& resources, access::DataSession& session,
                    const catalog::Catalog& catalog, const catalog::TablePointer& table,
                    const RowTask& task, Cursor& cursor,
                    absl::FunctionRef<Status()> check_interrupt);

// Like RunTaskBatch(), but then idles as long as the batch took. That halves the task's share of a
// leaf, and slows it on a busy one.
Status RunPacedBatch(const Resources& resources, const catalog::Catalog& catalog,
                     const catalog::TablePointer& table, const RowTask& task, Cursor& cursor,
                     absl::FunctionRef<Status()> check_interrupt);

}  // namespace twinleaf::ddl

#endif  // TWINLEAF_DDL_JOBS_ROW_TASK_H_
