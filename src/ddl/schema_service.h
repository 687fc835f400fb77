#ifndef TWINLEAF_DDL_SCHEMA_SERVICE_H_
#define TWINLEAF_DDL_SCHEMA_SERVICE_H_

#include <memory>
#include <optional>

#include "base/status.h"
#include "ddl/context.h"
#include "ddl/load/bulk_load.h"
#include "ddl/load/staged_load.h"
#include "io/fiber.h"
#include "jobs/task_service.h"
#include "sql/ast_ddl.h"

namespace twinleaf::ddl {

class CatalogStore;
class JobRunner;
class CutoverCompleter;
class RecoveryPointRecorder;
class StandbyController;
class TaskService;

// One SQL thread's entry point for schema changes, backups and restores. Create and use it on
// `resources.environment.loop`. It must outlive the fibers that call it.
class SchemaService {
 public:
  // Exactly one thread of each aggregator sets `runs_jobs`. That one drives the stored jobs of the
  // whole cluster while its node is the master.
  SchemaService(Resources resources, bool runs_jobs);
  ~SchemaService();

  // These wait until the statement has taken effect on every partition, so they must be called on
  // a fiber. The caller has checked the privileges and committed the session's transaction.
  // Without a master they fail with errors::kNoMaster and change nothing.
  StatusOr<StatementResult> Execute(const sql::DdlStatement& statement,
                                    const SessionContext& session);
  StatusOr<StatementResult> Execute(const sql::BackupStatement& statement,
                                    const SessionContext& session);
  // Creates the table of `statement`, calls `fill`, and renames the table to `final_name`. The
  // table is dropped if one of these fails, or if this aggregator does.
  Status CreateFilledTable(const sql::CreateTable& statement, const sql::TableName& final_name,
                           absl::FunctionRef<Status()> fill, const SessionContext& session);

  // Returns the connection that started a running job under the user-level lock `lock_name`.
  std::optional<uint32_t> FindConnectionWithJob(std::string_view lock_name);

  const Resources& resources() const { return resources_; }

  CutoverCompleter& cutover_completer() { return *cutover_completer_; }

  // See ddl/load/bulk_load.h.
  StatusOr<bool> LoadSortedRuns(const catalog::TablePointer& table, RunLoader load,
                                const SessionContext& session);
  // See ddl/load/staged_load.h.
  StatusOr<bool> LoadEmptyTable(const catalog::TablePointer& table, TableLoader load,
                                const SessionContext& session);

 private:
  Resources resources_;
  std::unique_ptr<CatalogStore> store_;
  jobs::TaskService attempts_{resources_.environment, resources_.transport,
                              resources_.control_client, resources_.data_client};
  std::unique_ptr<JobRunner> job_runner_;
  std::unique_ptr<TaskService> task_service_;
  std::unique_ptr<CutoverCompleter> cutover_completer_;
  std::unique_ptr<RecoveryPointRecorder> recovery_point_recorder_;
  std::unique_ptr<StandbyController> standby_controller_;
  io::FiberGroup backup_fibers_;
};

}  // namespace twinleaf::ddl

#endif  // TWINLEAF_DDL_SCHEMA_SERVICE_H_
