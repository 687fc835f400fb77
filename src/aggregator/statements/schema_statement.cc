#include <algorithm>
#include <map>
#include <string>
#include <utility>
#include <variant>
#include <vector>

#include "aggregator/accounts/routine_privileges.h"
#include "aggregator/diagnostics/statement_tables.h"
#include "aggregator/statements/account_backup.h"
#include "aggregator/statements/analyze_statement.h"
#include "aggregator/statements/collation_version.h"
#include "aggregator/statements/handlers.h"
#include "aggregator/statements/latin1_definitions.h"
#include "aggregator/statements/planned_statement.h"
#include "aggregator/statements/schema_admission.h"
#include "aggregator/statements/temporary_table_statement.h"
#include "base/errors.h"
#include "catalog/catalog_memory.h"
#include "catalog/routine.h"
#include "ddl/definitions/table_editor.h"
#include "execution/maintenance/schema_change.h"
#include "introspection/information_schema.h"
#include "types/latin1.h"

namespace twinleaf::aggregator {
namespace {

// Checks the privileges for each kind of schema change.
class SchemaAuthorizer {
 public:
  explicit SchemaAuthorizer(const Session* session) : session_(session) {}

  Status operator()(const sql::CreateDatabase& command) const {
    return CheckDatabase(privilege::kCreate, command.name);
  }
  Status operator()(const sql::AlterDatabase& command) const {
    return CheckDatabase(privilege::kAlter, command.name);
  }
  Status operator()(const sql::DropDatabase& command) const {
    return CheckDatabase(privilege::kDrop, command.name);
  }
  Status operator()(const sql::CreateTable& command) const {
    if (command.like) TL_RETURN_IF_ERROR(Check(privilege::kSelect, *command.like));
    if (command.query) TL_RETURN_IF_ERROR(Check(privilege::kInsert, command.table));
    TL_RETURN_IF_ERROR(Check(privilege::kCreate, command.table));
    return CheckParents(command.elements, command.table);
  }
  Status operator()(const sql::DropTables& command) const {
    for (const sql::TableName& table : command.tables) {
      TL_RETURN_IF_ERROR(Check(privilege::kDrop, table));
    }
    return OkStatus();
  }
  Status operator()(const sql::TruncateTable& command) const {
    return Check(privilege::kDrop, command.table);
  }
  Status operator()(const sql::RenameTables& command) const {
    RenamedTables renamed;
    for (const auto& [source, target] : command.renames) {
      TL_RETURN_IF_ERROR(CheckRename(source, target, renamed));
    }
    return OkStatus();
  }
  Status operator()(const sql::AlterTable& command) const {
    RenamedTables renamed;
    if (command.new_name)
      TL_RETURN_IF_ERROR(CheckRename(command.table, *command.new_name, renamed));
    TL_RETURN_IF_ERROR(CheckParents(command.added, command.table));
    if (command.options.ttl) TL_RETURN_IF_ERROR(Check(privilege::kDelete, command.table));
    if (ChangesOnlyIndexes(command) && Check(privilege::kIndex, command.table).ok()) {
      return OkStatus();
    }
    return Check(privilege::kAlter, command.table);
  }
  // The tables of the query are checked by SessionContext::check_select_privilege.
  Status operator()(const sql::CreateView& command) const {
    // Like an index, a materialized view slows the writes of its table.
    const auto* select = std::get_if<sql::Select>(&command.query->body);
    if (command.is_materialized && select != nullptr && select->from != nullptr &&
        select->from->kind == sql::TableReference::Kind::kTable) {
      TL_RETURN_IF_ERROR(Check(privilege::kIndex, select->from->table));
    }
    const bool replaces = command.or_replace || command.must_exist;
    return Check(privilege::kCreateView | (replaces ? privilege::kDrop : 0), command.view);
  }
  Status operator()(const sql::CreateRoutine& command) const {
    return CheckDatabase(privilege::kCreateRoutine, command.routine.database);
  }
  Status operator()(const sql::AlterRoutine& command) const {
    return CheckRoutine(command.routine);
  }
  Status operator()(const sql::DropRoutine& command) const { return CheckRoutine(command.routine); }
  Status operator()(const sql::CancelSchemaJob& /*command*/) const {
    return CheckPrivileges(session_->account(), privilege::kSuper);
  }

 private:
  // The tables that a statement has renamed so far, by their new databases and names.
  using RenamedTables = std::map<std::pair<std::string, std::string>, catalog::TablePointer>;

  static bool ChangesOnlyIndexes(const sql::AlterTable& command) {
    const sql::TableOptions& options = command.options;
    return command.added.foreign_keys.empty() && command.added.checks.empty() &&
           command.shard_key.empty() && !options.is_unsharded && !options.ttl &&
           !options.auto_increment && !options.has_ordered_ids.has_value() && !options.comment &&
           options.text.character_set.empty() && options.text.collation.empty() &&
           std::ranges::count(command.added.indexes, sql::IndexDefinition::Kind::kPrimary,
                              &sql::IndexDefinition::kind) == 0 &&
           std::ranges::all_of(command.actions, [](const sql::AlterAction& action) {
             return action.kind == sql::AlterAction::Kind::kDropIndex &&
                    !catalog::AreNamesEqual(action.name, ddl::kPrimaryIndexName);
           });
  }

  Status Check(Privileges required, const sql::TableName& table) const {
    TL_ASSIGN_OR_RETURN(const std::string database, session_->ResolveDatabase(table.database));
    return CheckPrivileges(session_->account(), required, database, table.name);
  }
  Status CheckDatabase(Privileges required, const std::string& name) const {
    return Check(required, {name, std::string(kAnyObject)});
  }
  Status CheckRoutine(const sql::RoutineName& routine) const {
    TL_ASSIGN_OR_RETURN(const std::string database, session_->ResolveDatabase(routine.database));
    return CheckRoutinePrivileges(session_->account(), privilege::kAlterRoutine,
                                  catalog::GetRoutineType(routine.is_function), database,
                                  routine.name);
  }
  Status CheckRename(const sql::TableName& source, const sql::TableName& target,
                     RenamedTables& renamed) const {
    TL_RETURN_IF_ERROR(Check(privilege::kAlter | privilege::kDrop, source));
    TL_RETURN_IF_ERROR(Check(privilege::kCreate | privilege::kInsert, target));
    TL_ASSIGN_OR_RETURN(const std::string from, session_->ResolveDatabase(source.database));
    TL_ASSIGN_OR_RETURN(const std::string to, session_->ResolveDatabase(target.database));
    const auto earlier = renamed.extract({from, source.name});
    const catalog::TablePointer table =
        earlier ? earlier.mapped() : session_->metadata().catalog->FindTable(from, source.name);
    renamed[{to, target.name}] = table;
    if (table == nullptr || from == to) return OkStatus();
    // Its materialized views move with it.
    for (const catalog::MaterializedView& view : table->materialized_views) {
      TL_RETURN_IF_ERROR(Check(privilege::kCreateView, {to, view.name}));
    }
    return OkStatus();
  }
  Status CheckParents(const sql::TableElements& elements, const sql::TableName& child) const {
    for (const sql::ForeignKeyDefinition& key : elements.foreign_keys) {
      const std::string& database =
          key.parent.database.empty() ? child.database : key.parent.database;
      TL_RETURN_IF_ERROR(Check(privilege::kReferences, {database, key.parent.name}));
    }
    return OkStatus();
  }

  const Session* session_;
};

const Account* FindDefiner(const sql::TableName& name, const Session& session) {
  const catalog::View* view = session.metadata().catalog->FindView(
      session.ResolveDatabase(name.database).value_or(""), name.name);
  return view == nullptr
             ? nullptr
             : session.metadata().accounts.FindDefiner(view->creator_name, view->creator_host);
}

AccountName GetName(const Account& account) { return {account.name(), account.host()}; }

StatusOr<AccountName> ChooseDefiner(const sql::DdlStatement& statement, Session& session) {
  if (const auto* routine = std::get_if<sql::CreateRoutine>(&statement.command)) {
    return ChooseRoutineDefiner(*routine, session);
  }
  const auto* view = std::get_if<sql::CreateView>(&statement.command);
  const bool keeps_definer = view != nullptr && view->must_exist && view->definer_name.empty() &&
                             view->definer_host.empty();
  if (view == nullptr || (!keeps_definer && view->definer_name.empty()))
    return GetName(session.account());
  session.SynchronizeMetadata();
  if (!CheckPrivileges(session.account(), privilege::kSuper).ok()) {
    // MySQL refuses the statement, but release 0.4.0 loads such dumps.
    const Account& account = session.account();
    if (!keeps_definer && view->definer_name != account.name()) {
      session.evaluation().warnings.Add(
          MakeError(errors::kPrivilegeRequired,
                    "The definer of view '{}' is '{}'@'{}'; naming another account needs SUPER",
                    view->view.name, account.name(), account.host()));
    }
    return GetName(account);
  }
  if (keeps_definer) {
    const Account* definer = FindDefiner(view->view, session);
    return GetName(definer == nullptr ? session.account() : *definer);
  }
  const Account* definer =
      session.metadata().accounts.FindDefiner(view->definer_name, view->definer_host);
  if (definer != nullptr) return GetName(*definer);
  // A dump has no accounts, so its definers may be created later. The view waits for that.
  session.evaluation().warnings.Add(
      MakeError(errors::kUnknownDefiner,
                "The user specified as a definer ('{}'@'{}') does not exist", view->definer_name,
                view->definer_host),
      Warning::Level::kNote);
  return AccountName{view->definer_name, view->definer_host};
}

StatusOr<AccountName> ChooseDefiner(const sql::BackupStatement& /*statement*/,
                                    const Session& session) {
  return GetName(session.account());
}

ddl::SessionContext MakeSessionContext(Session& session, const AccountName& definer) {
  const SessionSettings& settings = session.settings();
  return {.database = std::string(session.GetDatabase()),
          .foreign_key_checks = settings.checks_foreign_keys,
          .allow_zero_dates = settings.allows_zero_dates,
          .allow_zero_date_parts = settings.allows_zero_date_parts,
          .generates_id_for_zero = settings.generates_id_for_zero,
          .time_zone = settings.time_zone,
          .timestamp = settings.timestamp,
          .plan_settings = settings.plan,
          .find_virtual_table = introspection::FindVirtualTable,
          .visibility = &session,
          .account_name = definer.user,
          .account_host = definer.host,
          .active_version = session.thread().GetClusterVersion(),
          .check_select_privilege =
              [&session](const sql::TableName& table) {
                return CheckPrivileges(session.account(), privilege::kSelect, table.database,
                                       table.name);
              },
          .read_auto_increment_value =
              [&session](const catalog::Table& table) {
                return execution::ReadAutoIncrementValue(session.thread().data_client(), table);
              },
          .user_locks = session.user_locks().ListLocks(),
          .check_interrupt = [&session] { return session.CheckInterrupt(); },
          .shared_statement = session.identity().shared_statement,
          .omits_binary_log = session.transaction().data().omits_binary_log(),
          .sql_mode = std::string(session.variables().Get(**FindVariable("sql_mode")).GetString())};
}

bool AddsDefinitions(const sql::DdlStatement& statement, const Session& session) {
  if (const auto* alter = std::get_if<sql::AlterTable>(&statement.command)) {
    const sql::TableElements& added = alter->added;
    return !added.indexes.empty() || !added.foreign_keys.empty() || !added.checks.empty() ||
           std::ranges::any_of(alter->actions, [](const sql::AlterAction& action) {
             using enum sql::AlterAction::Kind;
             return action.kind == kAddColumn || action.kind == kChangeColumn ||
                    action.kind == kSetDefault;
           });
  }
  const catalog::Catalog& catalog = *session.metadata().catalog;
  if (const auto* create = std::get_if<sql::CreateDatabase>(&statement.command)) {
    return catalog.FindDatabase(create->name) == nullptr;
  }
  if (const auto* create = std::get_if<sql::CreateTable>(&statement.command)) {
    return catalog.FindTable(session.ResolveDatabase(create->table.database).value_or(""),
                             create->table.name) == nullptr;
  }
  return std::holds_alternative<sql::CreateView>(statement.command) ||
         std::holds_alternative<sql::CreateRoutine>(statement.command);
}

// Fails if a node that answers has no memory for a larger catalog.
Status CheckCatalogGrowth(Session& session) {
  SqlThread& thread = session.thread();
  const topology::CatalogState& state = thread.control().GetMap()->state().catalog();
  const size_t leaf_size = catalog::EstimateLeafMemory(state);
  const size_t aggregator_size =
      catalog::EstimateAggregatorMemory(state, *session.metadata().catalog);
  if (aggregator_size <= catalog::kMinCatalogMemoryLimit) return OkStatus();
  const topology::ClusterStatus status = thread.QueryClusterStatus();
  for (const auto& [node_id, health] : status.health_reports) {
    const topology::Node* node = status.map->FindNode(node_id);
    if (node == nullptr) continue;
    TL_RETURN_IF_ERROR(catalog::CheckCatalogMemory(
        node->role() == topology::Node::LEAF ? leaf_size : aggregator_size, health.memory_budget(),
        node->name()));
  }
  return OkStatus();
}

void FinishRoutineChange(const sql::DdlStatement& statement, const ddl::StatementResult& outcome,
                         Session& session) {
  if (outcome.has_created_routine) {
    GrantToRoutineCreator(std::get<sql::CreateRoutine>(statement.command).routine, session);
  } else if (const auto* drop = std::get_if<sql::DropRoutine>(&statement.command)) {
    RevokeRoutineGrants(drop->routine, session);
  } else if (!std::holds_alternative<sql::AlterRoutine>(statement.command)) {
    return;
  }
  // No leaf checks the version of a routine.
  session.WaitForAggregators("routines");
}

template <typename Statement>
Status RunSchemaChange(const Statement& statement, const Request& request) {
  Session& session = request.session;
  TL_ASSIGN_OR_RETURN(const AccountName definer, ChooseDefiner(statement, session));
  ddl::SessionContext context = MakeSessionContext(session, definer);
  context.admit_changed_tables = [&session](std::span<const TableId> table_ids) {
    return session.table_locks().AdmitChangedTables(table_ids);
  };
  if constexpr (std::is_same_v<Statement, sql::BackupStatement>) {
    if (!statement.is_restore) context.admit_changed_tables = nullptr;
    if (statement.has_accounts) {
      TL_ASSIGN_OR_RETURN(context.account_entries, ExportAccounts(session));
    }
  }
  TL_ASSIGN_OR_RETURN(const ddl::StatementResult outcome,
                      session.thread().schema_service().Execute(statement, context));
  request.result.affected_row_count = outcome.affected_rows;
  for (const Status& warning : outcome.warnings) session.evaluation().warnings.Add(warning);
  for (const Status& note : outcome.notes) {
    session.evaluation().warnings.Add(note, Warning::Level::kNote);
  }
  if constexpr (std::is_same_v<Statement, sql::DdlStatement>) {
    FinishRoutineChange(statement, outcome, session);
  }
  return ImportAccounts(outcome.account_entries, session);
}

}  // namespace

ddl::SessionContext MakeSessionContext(Session& session) {
  return MakeSessionContext(session, GetName(session.account()));
}

Status CreateFilledTable(const sql::CreateTable& create, const sql::TableName& final_name,
                         absl::FunctionRef<Status()> fill, Session& session) {
  return session.thread().schema_service().CreateFilledTable(create, final_name, fill,
                                                             MakeSessionContext(session));
}

StatusOr<catalog::TablePointer> OpenTable(const sql::TableName& name, Privileges required,
                                          Session& session) {
  TL_ASSIGN_OR_RETURN(const std::string database, session.ResolveDatabase(name.database));
  catalog::TablePointer table = session.metadata().catalog->FindTemporaryTable(database, name.name);
  if (table != nullptr) return table;
  TL_RETURN_IF_ERROR(session.RunWithCurrentMetadata([&]() -> Status {
    TL_RETURN_IF_ERROR(CheckPrivileges(session.account(), required, database, name.name));
    table = session.metadata().catalog->FindTable(database, name.name);
    if (table != nullptr) return OkStatus();
    return MakeError(errors::kUnknownTable, "Table '{}.{}' doesn't exist", database, name.name);
  }));
  return table;
}

Status ExecuteStatement(const sql::DdlStatement& original, const Request& request) {
  Session& session = request.session;
  const sql::DdlStatement statement = IsLatin1(session.settings().plan.connection_collation)
                                          ? AddLatin1Introducers(original)
                                          : original;
  if (const auto* truncate = std::get_if<sql::TruncateTable>(&statement.command);
      truncate != nullptr && IsStatementStatisticsTable(truncate->table, session)) {
    return ResetStatementStatistics(session);
  }
  TL_RETURN_IF_ERROR(CheckCollationVersions(session.statement_text(), session));
  if (ConcernsTemporaryTable(statement, session))
    return ExecuteTemporaryTableStatement(statement, request);
  TL_RETURN_IF_ERROR(session.RunWithCurrentMetadata(
      [&] { return std::visit(SchemaAuthorizer(&session), statement.command); }));
  if (AddsDefinitions(statement, session)) TL_RETURN_IF_ERROR(CheckCatalogGrowth(session));
  TL_RETURN_IF_ERROR(AdmitSchemaChange(statement, session));
  const auto* create = std::get_if<sql::CreateTable>(&statement.command);
  if (create != nullptr && create->query != nullptr) return CreateTableFromQuery(*create, request);
  TL_RETURN_IF_ERROR(RunSchemaChange(statement, request));
  const auto* drop = std::get_if<sql::DropDatabase>(&statement.command);
  if (drop != nullptr && drop->name == session.selected_database()) session.set_database("");
  return OkStatus();
}

Status ExecuteStatement(const sql::BackupStatement& statement, const Request& request) {
  Session& session = request.session;
  TL_RETURN_IF_ERROR(session.RunWithCurrentMetadata(
      [&] { return CheckPrivileges(session.account(), privilege::kBackupAdmin); }));
  if (statement.is_restore) TL_RETURN_IF_ERROR(CheckCatalogGrowth(session));
  TL_RETURN_IF_ERROR(AdmitSchemaChange(statement, session));
  TL_RETURN_IF_ERROR(RunSchemaChange(statement, request));
  if (!statement.is_restore) return OkStatus();
  // A backup with more definitions than the nodes have room for is restored nevertheless.
  session.PinMetadata();
  if (const Status status = CheckCatalogGrowth(session); !status.ok()) {
    session.evaluation().warnings.Add(status);
  }
  return OkStatus();
}

Status ExecuteStatement(const sql::TableMaintenanceStatement& statement, const Request& request) {
  TL_RETURN_IF_ERROR(request.session.transaction().Commit());
  const bool is_analyze = statement.operation == "analyze";
  if (is_analyze) request.session.SynchronizeMetadata();
  TL_ASSIGN_OR_RETURN(const VariableDefinition* variable, FindVariable("auto_global_indexes"));
  const bool updates_lookups =
      is_analyze && request.session.metadata().global_variables.Get(*variable).GetUint() != 0;
  std::vector<Row> rows;
  for (const sql::TableName& name : statement.tables) {
    TL_ASSIGN_OR_RETURN(const catalog::TablePointer table,
                        OpenTable(name, privilege::kSelect, request.session));
    const auto add_row = [&](std::string_view type, std::string_view text) {
      rows.push_back({Value::String(fmt::format("{}.{}", table->database, table->name)),
                      Value::String(statement.operation), Value::String(type),
                      Value::String(text)});
    };
    if (!is_analyze) {
      add_row("note", "The storage engine for the table doesn't support " + statement.operation);
      continue;
    }
    TL_ASSIGN_OR_RETURN(const plan::StatisticsPointer statistics,
                        request.session.thread().table_analyzer().AnalyzeTable(*table));
    if (updates_lookups) {
      TL_ASSIGN_OR_RETURN(const std::vector<std::string> changes,
                          UpdateLookupIndexes(*table, *statistics, request));
      for (const std::string& change : changes) add_row("note", change);
    }
    add_row("status", "OK");
  }
  return request.result.SendTable({"Table", "Op", "Msg_type", "Msg_text"}, rows);
}

}  // namespace twinleaf::aggregator
