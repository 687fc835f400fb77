#include "ddl/schema_service.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <functional>
#include <utility>
#include <variant>

#include "base/errors.h"
#include "ddl/backup/backup.h"
#include "ddl/catalog_store.h"
#include "ddl/definitions/statements.h"
#include "ddl/jobs/cutover_completer.h"
#include "ddl/jobs/job_client.h"
#include "ddl/jobs/job_runner.h"
#include "ddl/jobs/row_task.h"
#include "ddl/parallel.h"
#include "ddl/standby/recovery_point_recorder.h"
#include "ddl/standby/standby_controller.h"
#include "execution/maintenance/schema_version_check.h"
#include "io/await_callback.h"
#include "sql/formatter.h"
#include "types/conversion.h"

namespace twinleaf::ddl {
namespace {

StatusOr<StatementResult> RunPlannedJob(JobClient& client, JobClient::Planner plan) {
  StatementResult result;
  TL_ASSIGN_OR_RETURN(const uint64_t job_id, client.StartJob(plan, &result));
  if (job_id != 0) TL_RETURN_IF_ERROR(client.WaitForJob(job_id));
  return result;
}

template <typename Command>
StatusOr<StatementResult> RunJob(const Command& command, JobClient& client) {
  return RunPlannedJob(client,
                       [&](ChangeBuilder& builder) { return PlanChange(command, builder); });
}

// No fence announces a new table, and an aggregator refuses it to the snapshots that it has taken
// before it knew of it. So the statement waits for an answer from each aggregator.
void AnnounceNewTable(const Resources& resources) {
  io::AwaitCallback<uint64_t>(
      [&](auto callback) { resources.control_client->FetchMapFromPeers(callback); });
}

bool HasReachedPrimaryOrAllAggregators(const Resources& resources, uint64_t map_version) {
  const auto status = io::AwaitCallback<topology::ClusterStatus>(
      [&](auto callback) { resources.control_client->QueryClusterStatus(callback); });
  const auto has_version = [&](NodeId id) {
    const auto reported = status.map_versions.find(id);
    return reported != status.map_versions.end() && reported->second >= map_version;
  };
  const topology::ClusterState& state = status.map->state();
  return std::ranges::any_of(state.partitions(), has_version,
                             &topology::Partition::primary_node_id) ||
         std::ranges::all_of(state.nodes(), [&](const topology::Node& node) {
           return node.role() != topology::Node::AGGREGATOR || has_version(node.id());
         });
}

// An aggregator that reaches only the leaves takes their map for the newest one. So a change is not
// acknowledged while it could be hidden from both, even if it has needed no fence.
Status WaitForLeafOrAllAggregators(const Resources& resources, const JobClient& client) {
  constexpr Duration kTimeout = std::chrono::seconds(20);
  // The cluster is too small to be split in that way, or FORCE has declared the other nodes lost.
  if (resources.control_client->GetMap()->state().voter_ids_size() == 1) return OkStatus();
  const uint64_t map_version = resources.control_client->GetMap()->version();
  const io::Clock& clock = *resources.environment.clock;
  const MonotonicTime deadline = clock.GetMonotonicTime() + kTimeout;
  // The probe spares the usual case a query of all nodes.
  while (!execution::CheckSchemaVersions(*resources.data_client, {}).ok() &&
         !HasReachedPrimaryOrAllAggregators(resources, map_version)) {
    if (clock.GetMonotonicTime() > deadline || !client.CheckInterrupt().ok()) {
      return MakeError(errors::kOutcomeUnknown,
                       "The schema change is stored, but an aggregator that does not answer may "
                       "lack it until a partition is available");
    }
    io::SleepFiber(kRetryDelay);
  }
  return OkStatus();
}

// How long an interrupted BACKUP or RESTORE waits for the end of its work.
constexpr Duration kBackupStopTimeout = std::chrono::seconds(5);

// What such a statement shares with the fiber that does its work.
struct BackupRun {
  BackupRun(const Resources& resources, CatalogStore& store, const SessionContext& client_session)
      : session(client_session), job(resources, store, session) {
    GuardSessionCall(session.check_interrupt);
    GuardSessionCall(session.admit_changed_tables);
  }

  // Makes `call`, if it is set, fail instead of using a session that may be gone.
  template <typename... Arguments>
  void GuardSessionCall(std::function<Status(Arguments...)>& call) {
    if (!call) return;
    call = [this, unguarded_call = call](Arguments... arguments) {
      if (is_detached) return MakeError(errors::kInterrupted, "The statement was interrupted");
      ++session_call_count;
      Status status = unguarded_call(arguments...);
      --session_call_count;
      return status;
    };
  }

  SessionContext session;
  OwnedJob job;
  std::optional<StatusOr<StatementResult>> result;
  io::FiberEvent event;
  int session_call_count = 0;  // The calls of the client's session that have not returned.
  bool is_detached = false;    // The client's session may be gone.
};

struct CommandRunner {
  template <typename Command>
  StatusOr<StatementResult> operator()(const Command& command) const {
    return RunJob(command, client);
  }

  StatusOr<StatementResult> operator()(const sql::AlterTable& command) const {
    // An aggregator of an earlier version may resume the statement, and expects a second job.
    const bool is_one_job = session.active_version >= cluster_version::kSafetyFixes;
    const auto run_job = [&](JobClient::Planner plan_clauses) {
      return RunPlannedJob(client, [&](ChangeBuilder& builder) -> Status {
        TL_RETURN_IF_ERROR(plan_clauses(builder));
        return is_one_job ? PlanNewName(command, builder) : OkStatus();
      });
    };
    StatusOr<StatementResult> result =
        run_job([&](ChangeBuilder& builder) { return PlanChange(command, builder); });
    if (HasUnnumberedRows(command, result.status())) {
      uint64_t highest_value = 0;
      TL_RETURN_IF_ERROR(
          RetryUntilCancelled([this] { return client.CheckInterrupt(); },
                              [&] { return ReadHighestValue(command, highest_value); }));
      result = run_job([&](ChangeBuilder& builder) {
        return PlanChangeWithNumbering(command, highest_value, builder);
      });
    }
    if (!result.ok() || is_one_job || !command.new_name.has_value()) return result;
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

  // Reads the column that `command` makes AUTO_INCREMENT.
  Status ReadHighestValue(const sql::AlterTable& command, uint64_t& highest_value) const {
    TL_ASSIGN_OR_RETURN(const SnapshotPointer snapshot, store.GetSnapshot());
    const std::unique_ptr<access::DataSession> data = resources.data_client->CreateSession();
    expression::EvaluationContext evaluation;
    evaluation.strict = false;
    execution::StatementContext context{
        .client = resources.data_client, .session = data.get(), .evaluation = &evaluation};
    context.check_interrupt = session.check_interrupt;
    const sql::TableName& table = command.table;
    for (const sql::AlterAction& action : command.actions) {
      if (action.kind != sql::AlterAction::Kind::kChangeColumn || !action.column.is_auto_increment)
        continue;
      const std::string query =
          fmt::format("SELECT COALESCE(MAX(CAST({} AS DECIMAL(30))), 0) FROM {}",
                      sql::QuoteIdentifier(action.name), sql::QuoteIdentifier(table.name));
      TL_ASSIGN_OR_RETURN(
          const Value maximum,
          QueryValue(query, *snapshot->catalog,
                     table.database.empty() ? session.database : table.database, context));
      highest_value = std::clamp<Int128>(ConvertToInteger(maximum), 0, UINT64_MAX - 1);
    }
    return OkStatus();
  }

  const Resources& resources;
  CatalogStore& store;
  JobClient& client;
  const SessionContext& session;
};

}  // namespace

SchemaService::SchemaService(Resources resources, bool runs_jobs)
    : resources_(std::move(resources)),
      store_(std::make_unique<CatalogStore>(resources_)),
      job_runner_(runs_jobs ? std::make_unique<JobRunner>(resources_, *store_, attempts_)
                            : nullptr),
      task_service_(std::make_unique<TaskService>(resources_, *store_, attempts_)),
      cutover_completer_(std::make_unique<CutoverCompleter>(resources_, *store_)),
      backup_fibers_(resources_.environment.loop) {
  resources_.storage_fibers = &backup_fibers_;
  if (!runs_jobs) return;
  recovery_point_recorder_ = std::make_unique<RecoveryPointRecorder>(resources_);
  standby_controller_ = std::make_unique<StandbyController>(resources_, *store_, attempts_);
}

SchemaService::~SchemaService() = default;

StatusOr<StatementResult> SchemaService::Execute(const sql::DdlStatement& statement,
                                                 const SessionContext& session) {
  JobClient client(resources_, *store_, session);
  TL_ASSIGN_OR_RETURN(
      StatementResult result,
      std::visit(CommandRunner{resources_, *store_, client, session}, statement.command));
  if (std::holds_alternative<sql::CreateTable>(statement.command)) AnnounceNewTable(resources_);
  if (!std::holds_alternative<sql::CancelSchemaJob>(statement.command)) {
    TL_RETURN_IF_ERROR(WaitForLeafOrAllAggregators(resources_, client));
  }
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
  // Nothing interrupts a call of a stalled backup directory, so the work can outlast the statement.
  const auto run = std::make_shared<BackupRun>(resources_, *store_, session);
  const absl::Cleanup detach = [&] { run->is_detached = true; };
  backup_fibers_.Start([this, run, statement, files] {
    const auto run_job = statement.is_restore ? RestoreDatabase : BackUpDatabase;
    run->result = run_job(statement, files, run->job, *task_service_);
    if (!run->is_detached) run->event.Notify();
  });
  io::Timer timer(resources_.environment.loop);
  timer.StartPeriodic(kRetryDelay, [run] { run->event.Notify(); });
  JobClient client(resources_, *store_, session);
  for (Duration interrupted_time{}; !run->result;) {
    run->event.Wait();
    const Status interrupt = client.CheckInterrupt();
    if (!interrupt.ok()) interrupted_time += kRetryDelay;
    if (run->result || interrupted_time < kBackupStopTimeout || run->session_call_count != 0)
      continue;
    run->is_detached = true;
    if (run->job.id() != 0) client.CancelJob(run->job.id(), interrupt).IgnoreError();
    return MakeError(errors::kInterrupted,
                     "{}, but its work ends only when the backup directory and the nodes answer",
                     GetMessage(interrupt));
  }
  return *run->result;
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
