#include "ddl/schema_service.h"

#include <algorithm>
#include <utility>
#include <variant>

#include "base/errors.h"
#include "ddl/backup/backup.h"
#include "ddl/catalog_store.h"
#include "ddl/job_client.h"
#include "ddl/job_runner.h"
#include "ddl/statements.h"
#include "ddl/switch_completer.h"
#include "io/await_callback.h"

namespace twinleaf::ddl {
namespace {

template <typename Command>
StatusOr<StatementResult> RunJob(const Command& command, JobClient& client,
                                 Status (*plan)(const Command&, ChangeBuilder&) = PlanChange) {
  StatementResult result;
  TL_ASSIGN_OR_RETURN(
      const uint64_t job_id,
      client.StartJob([&](ChangeBuilder& builder) { return plan(command, builder); }, &result));
  if (job_id != 0) TL_RETURN_IF_ERROR(client.WaitForJob(job_id));
  return result;
}

// No fence announces a new table, and an aggregator refuses it to the snapshots that it has taken
// before it knew of it. So the statement waits for an answer from each aggregator.
void AnnounceNewTable(const Resources& resources) {
  io::AwaitCallback<uint64_t>(
      [&](auto callback) { resources.control_client->FetchMapFromPeers(callback); });
}

struct CommandRunner {
  template <typename Command>
  StatusOr<StatementResult> operator()(const Command& command) const {
    return RunJob(command, client);
  }

  StatusOr<StatementResult> operator()(const sql::AlterTable& command) const {
    StatusOr<StatementResult> result = RunJob(command, client);
    if (HasUnnumberedRows(command, result.status())) {
      result = RunJob(command, client, PlanChangeWithNumbering);
    }
    if (!result.ok() || !command.new_name.has_value()) return result;
    const auto qualify = [this](const sql::TableName& name) {
      return sql::TableName{name.database.empty() ? session.database : name.database, name.name};
    };
    if (qualify(command.table) == qualify(*command.new_name)) return result;
    return RunJob(sql::RenameTables{{{command.table, *command.new_name}}}, client);
  }

  StatusOr<StatementResult> operator()(const sql::CancelSchemaJob& command) const {
    TL_RETURN_IF_ERROR(client.CancelJob(
        command.job_id,
        MakeError(errors::kInterrupted, "Schema job {} was cancelled", command.job_id)));
    return StatementResult{};
  }

  JobClient& client;
  const SessionContext& session;
};

}  // namespace

SchemaService::SchemaService(Resources resources, bool runs_jobs)
    : resources_(std::move(resources)),
      store_(std::make_unique<CatalogStore>(resources_)),
      job_runner_(runs_jobs ? std::make_unique<JobRunner>(resources_, *store_) : nullptr),
      task_service_(std::make_unique<TaskService>(resources_, *store_)),
      switch_completer_(std::make_unique<SwitchCompleter>(resources_, *store_)) {}

SchemaService::~SchemaService() = default;

StatusOr<StatementResult> SchemaService::Execute(const sql::DdlStatement& statement,
                                                 const SessionContext& session) {
  JobClient client(resources_, *store_, session);
  TL_ASSIGN_OR_RETURN(StatementResult result,
                      std::visit(CommandRunner{client, session}, statement.command));
  if (std::holds_alternative<sql::CreateTable>(statement.command)) AnnounceNewTable(resources_);
  return result;
}

Status SchemaService::CreateFilledTable(const sql::CreateTable& statement,
                                        const sql::TableName& final_name,
                                        absl::FunctionRef<Status()> fill,
                                        const SessionContext& session) {
  OwnedJob job(resources_, *store_, session);
  TL_RETURN_IF_ERROR(job.Start([&](ChangeBuilder& builder) -> Status {
    TL_RETURN_IF_ERROR(PlanChange(statement, builder));
    builder.DescribeJob("CREATE TABLE", final_name);
    Step& creation = *builder.job().mutable_steps(0);
    creation.set_is_reversible(true);
    TL_ASSIGN_OR_RETURN(const catalog::TablePointer table,
                        catalog::DecodeTable(creation.tables(0).definition()));
    AddDrop(*table, *builder.job().add_rollback_steps());
    return builder.LockTable(*table);
  }));
  AnnounceNewTable(resources_);
  Status status = fill();
  if (status.ok()) {
    status = job.Replace([&](ChangeBuilder& builder) -> Status {
      TL_RETURN_IF_ERROR(PlanChange(sql::RenameTables{{{statement.table, final_name}}}, builder));
      builder.DescribeJob("CREATE TABLE", final_name);
      return OkStatus();
    });
  }
  if (!status.ok()) job.EndFirstStep(status, 0).IgnoreError();
  return status;
}

StatusOr<StatementResult> SchemaService::Execute(const sql::BackupStatement& statement,
                                                 const SessionContext& session) {
  TL_ASSIGN_OR_RETURN(const BackupFiles files, BackupFiles::Locate(resources_, statement.name));
  OwnedJob job(resources_, *store_, session);
  const auto run = statement.is_restore ? RestoreDatabase : BackUpDatabase;
  TL_ASSIGN_OR_RETURN(const uint64_t row_count,
                      run(statement.database, files, job, *task_service_));
  return StatementResult{row_count};
}

std::optional<uint32_t> SchemaService::FindConnectionWithJob(std::string_view lock_name) {
  const StatusOr<SnapshotPointer> snapshot = store_->GetSnapshot();
  if (!snapshot.ok()) return std::nullopt;  // No job runs.
  for (const auto& [id, job] : (*snapshot)->jobs) {
    if (job.state() == Job::RUNNING && std::ranges::count(job.user_lock_names(), lock_name) != 0)
      return job.connection_id();
  }
  return std::nullopt;
}

StatusOr<bool> SchemaService::LoadSortedRuns(const catalog::TablePointer& table, RunLoader load,
                                             const SessionContext& session) {
  OwnedJob job(resources_, *store_, session);
  return ddl::LoadSortedRuns(table, load, job);
}

StatusOr<bool> SchemaService::LoadEmptyTable(const catalog::TablePointer& table, TableLoader load,
                                             const SessionContext& session) {
  OwnedJob job(resources_, *store_, session);
  return ddl::LoadEmptyTable(table, load, job);
}

}  // namespace twinleaf::ddl
