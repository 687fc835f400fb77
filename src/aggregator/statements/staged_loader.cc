#include "aggregator/statements/staged_loader.h"

#include <chrono>

#include "aggregator/statements/generated_tables.h"
#include "aggregator/statements/planned_statement.h"
#include "base/errors.h"
#include "ddl/load/staged_load.h"
#include "ddl/parallel.h"
#include "execution/maintenance/schema_change.h"
#include "io/fiber.h"

namespace twinleaf::aggregator {
namespace {

// A batch outlasts a failover, but not the loss of a pair.
constexpr int kMaxLoadRetryCount = std::chrono::seconds(15) / ddl::kRetryDelay;

// Writes each batch in a transaction of its own.
StatusOr<execution::StatementResult> WriteBatches(const ExecutablePlan& plan,
                                                  RecordBatchReader& batches,
                                                  const Request& request,
                                                  ddl::ProgressReporter report) {
  execution::StatementResult total;
  execution::StatementContext context = MakeStatementContext(plan, request);
  // A staged row has no children, and an action would commit with its batch.
  context.foreign_key_checks = false;
  GeneratedTableReader generated_tables(&request.session);
  for (RecordBatch batch;;) {
    TL_RETURN_IF_ERROR(batches.ReadBatch(batch));
    if (batch.empty()) return total;
    LoadTableReader tables(&batch, &generated_tables);
    context.virtual_tables = &tables;
    const WarningList earlier_warnings = context.evaluation->warnings;
    request.session.KeepSideEffects();
    for (int retry_count = 0;; ++retry_count) {
      TL_RETURN_IF_ERROR(report(total.matched_rows));
      const StatusOr<execution::StatementResult> outcome =
          plan.executable->Execute(context, nullptr);
      if (outcome.ok()) {
        AddBatchResult(*outcome, total);
        break;
      }
      if (!HasErrorCode(outcome.status(), errors::kRetryable) ||
          retry_count == kMaxLoadRetryCount) {
        return batch.AddLineNumber(ddl::ConvertBatchError(outcome.status()));
      }
      context.evaluation->warnings = earlier_warnings;
      TL_RETURN_IF_ERROR(request.session.UndoSideEffects());
      io::SleepFiber(ddl::kRetryDelay);
    }
  }
}

// Returns whether a batch of the load can lock or change rows outside the staged table.
StatusOr<bool> ReachesOtherRows(const sql::Statement& statement, const catalog::Table& table,
                                const Request& request) {
  Session& session = request.session;
  bool reaches_rows = false;
  TL_RETURN_IF_ERROR(session.RunWithCurrentMetadata([&]() -> Status {
    TL_ASSIGN_OR_RETURN(const PlanPointer plan,
                        BuildPlan(statement, MakePlanContext(session, request.parameters)));
    reaches_rows = ReadsTables(*plan);
    if (!std::get<sql::LoadDataStatement>(statement.node).is_replace ||
        !session.settings().checks_foreign_keys) {
      return OkStatus();
    }
    for (const auto& [child, key] : session.metadata().catalog->GetReferencingKeys(table)) {
      TL_ASSIGN_OR_RETURN(const bool has_rows,
                          execution::HasRows(session.thread().data_client(), child));
      reaches_rows |= has_rows;
    }
    return OkStatus();
  }));
  return reaches_rows;
}

}  // namespace

StatusOr<std::optional<execution::StatementResult>> LoadThroughStaging(
    const sql::Statement& statement, const catalog::TablePointer& table, RecordBatchReader& batches,
    const Request& request) {
  Session& session = request.session;
  std::optional<execution::StatementResult> total;
  TL_ASSIGN_OR_RETURN(const bool needs_transaction, ReachesOtherRows(statement, *table, request));
  if (needs_transaction) return total;
  const auto load_rows = [&](const catalog::Catalog& staging,
                             ddl::ProgressReporter report) -> StatusOr<uint64_t> {
    planner::PlanContext context = MakePlanContext(session, request.parameters);
    context.catalog = &staging;
    TL_ASSIGN_OR_RETURN(const PlanPointer plan, BuildPlan(statement, context));
    TL_RETURN_IF_ERROR(CheckPlanPrivileges(*plan, session));
    TL_ASSIGN_OR_RETURN(total, WriteBatches(*plan, batches, request, report));
    return total->matched_rows;
  };
  const ddl::SessionContext context{
      .admit_changed_tables = [&session](auto) { return session.CheckServerIsWritable(); },
      .user_locks = session.user_locks().ListLocks(),
      .check_interrupt = [&session] { return session.CheckInterrupt(); },
      .omits_binary_log = session.transaction().data().omits_binary_log()};
  TL_RETURN_IF_ERROR(
      session.thread().schema_service().LoadEmptyTable(table, load_rows, context).status());
  return total;
}

}  // namespace twinleaf::aggregator
