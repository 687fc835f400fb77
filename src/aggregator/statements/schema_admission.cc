#include "aggregator/statements/schema_admission.h"

#include <algorithm>
#include <variant>
#include <vector>

#include "aggregator/session/table_accesses.h"
#include "aggregator/statements/handlers.h"

namespace twinleaf::aggregator {
namespace {

using locking::Mode;
using planner::TableOperation;

// Collects what each kind of schema change accesses.
struct AccessCollector {
  void operator()(const sql::CreateDatabase& /*command*/) { allows_locked_tables = false; }
  void operator()(const sql::AlterDatabase& /*command*/) { allows_locked_tables = false; }
  void operator()(const sql::DropDatabase& command) {
    allows_locked_tables = false;
    accesses.Add(locking::MakeNameResource(command.name, ""), Mode::kWrite);
  }
  void operator()(const sql::CreateTable& command) {
    AddUse(command.table);
    if (command.like) AddUse(*command.like, TableOperation::kSelect);
  }
  void operator()(const sql::DropTables& command) {
    allows_locked_tables = !command.is_view;
    for (const sql::TableName& table : command.tables) AddUse(table);
  }
  void operator()(const sql::TruncateTable& command) { AddUse(command.table); }
  void operator()(const sql::RenameTables& command) {
    std::vector<sql::TableName> targets;
    for (const auto& [source, target] : command.renames) {
      // No table has an intermediate name yet, so the session cannot have locked it.
      if (std::ranges::count(targets, Qualify(source)) == 0) AddUse(source);
      targets.push_back(Qualify(target));
      accesses.Add(locking::MakeNameResource(targets.back().database, target.name), Mode::kWrite);
    }
  }
  void operator()(const sql::AlterTable& command) {
    AddUse(command.table);
    // Unlike the other schema changes of MySQL, it also needs some lock under the table's own name.
    AddUse(command.table, TableOperation::kSelect);
    uses.back().aliases.push_back(command.table.name);
    for (const sql::ForeignKeyDefinition& key : command.added.foreign_keys) {
      const std::string& database =
          key.parent.database.empty() ? uses.front().database : key.parent.database;
      accesses.Add(locking::MakeNameResource(database, key.parent.name), Mode::kRead);
    }
  }
  void operator()(const sql::CreateView& command) {
    allows_locked_tables = false;
    AddUse(command.view);
  }
  void operator()(const sql::CreateRoutine& /*command*/) { allows_locked_tables = false; }
  void operator()(const sql::AlterRoutine& /*command*/) { allows_locked_tables = false; }
  void operator()(const sql::DropRoutine& /*command*/) { allows_locked_tables = false; }
  void operator()(const sql::CancelSchemaJob& /*command*/) {}

  // The statement itself reports that no database is selected.
  sql::TableName Qualify(const sql::TableName& table) const {
    return {session.ResolveDatabase(table.database).value_or(""), table.name};
  }
  void AddUse(const sql::TableName& table, TableOperation operation = TableOperation::kLock) {
    uses.push_back({Qualify(table).database, table.name, operation});
  }

  const Session& session;
  std::vector<planner::TableUse> uses;  // Under LOCK TABLES, these must be locked.
  locking::ResourceSet accesses;
  bool allows_locked_tables = true;
};

// Must precede a statement's table lock, which would otherwise block the table for as long as
// another session holds the backup lock.
Status WaitForBackupLocks(TableLocks& table_locks) {
  locking::ResourceSet accesses;
  accesses.Add(locking::kDefinitions, Mode::kWrite);
  return table_locks.AdmitStatement({}, accesses);
}

// Takes the lock that the LOCK clause of `command` asks for.
Status LockAlteredTable(const sql::AlterTable& command, Session& session) {
  TableLocks& table_locks = session.table_locks();
  if (command.lock == sql::AlterTable::Lock::kNone ||
      table_locks.Holds(TableLocks::Kind::kTables)) {
    return OkStatus();
  }
  if (table_locks.Holds(TableLocks::Kind::kGlobal)) return MakeConflictingReadLockError();
  TL_RETURN_IF_ERROR(WaitForBackupLocks(table_locks));
  session.SynchronizeMetadata();
  TL_ASSIGN_OR_RETURN(const catalog::TablePointer table, OpenTable(command.table, 0, session));
  locking::ResourceSet resources;
  resources.Add(table->id,
                command.lock == sql::AlterTable::Lock::kShared ? Mode::kRead : Mode::kWrite);
  // Otherwise two such statements could each wait for the other's shared lock.
  resources.Add(locking::MakeNameResource(table->database, table->name), Mode::kWrite);
  return table_locks.Acquire(TableLocks::Kind::kStatement, resources);
}

// As in MySQL, a RENAME that waits for a lock goes before the other waiting statements. Online
// migrations rely on that to direct the blocked writes to the new table.
Status LockRenamedTables(const AccessCollector& collector, Session& session) {
  locking::ResourceSet resources = collector.accesses;
  for (const auto& [database, name, operation, aliases] : collector.uses) {
    resources.Add(FindResource(*session.metadata().catalog, database, name), Mode::kWrite);
    resources.Add(locking::MakeNameResource(database, name), Mode::kWrite);
  }
  if (session.table_locks().HasLocks() ||
      !session.thread().lock_service().gate().HasConflictingLock(resources)) {
    return OkStatus();
  }
  TL_RETURN_IF_ERROR(WaitForBackupLocks(session.table_locks()));
  return session.table_locks().Acquire(TableLocks::Kind::kStatement, resources);
}

bool MayHaveTtl(const sql::CreateTable& command, const AccessCollector& collector) {
  if (!command.like) return command.options.ttl.has_value();
  const sql::TableName name = collector.Qualify(*command.like);
  const catalog::TablePointer source =
      collector.session.metadata().catalog->FindTable(name.database, name.name);
  return source == nullptr || source->FindTtlColumn();
}

}  // namespace

Status AdmitSchemaChange(const sql::DdlStatement& statement, Session& session) {
  TL_RETURN_IF_ERROR(session.transaction().PrepareDefinitionChange());
  // A lock may be waiting for the job.
  if (std::holds_alternative<sql::CancelSchemaJob>(statement.command)) return OkStatus();
  AccessCollector collector{session};
  std::visit(collector, statement.command);
  if (!collector.allows_locked_tables && session.table_locks().Holds(TableLocks::Kind::kTables)) {
    return MakeLockedTablesError();
  }
  const auto admit_new_name = [&](const sql::TableName& old_name, const sql::TableName& new_name) {
    return session.table_locks().AdmitNewName(collector.Qualify(old_name),
                                              collector.Qualify(new_name));
  };
  if (const auto* alter = std::get_if<sql::AlterTable>(&statement.command)) {
    if (alter->new_name) TL_RETURN_IF_ERROR(admit_new_name(alter->table, *alter->new_name));
    TL_RETURN_IF_ERROR(LockAlteredTable(*alter, session));
  } else if (const auto* create = std::get_if<sql::CreateTable>(&statement.command);
             create != nullptr && MayHaveTtl(*create, collector)) {
    TL_RETURN_IF_ERROR(session.table_locks().AdmitExpiringTable(
        collector.Qualify(create->table), /*has_rows=*/create->query != nullptr));
  } else if (const auto* rename = std::get_if<sql::RenameTables>(&statement.command)) {
    for (const auto& [old_name, new_name] : rename->renames)
      TL_RETURN_IF_ERROR(admit_new_name(old_name, new_name));
    TL_RETURN_IF_ERROR(LockRenamedTables(collector, session));
  }
  return session.table_locks().AdmitDefinitionChange(collector.uses, collector.accesses);
}

Status AdmitSchemaChange(const sql::BackupStatement& statement, Session& session) {
  TL_RETURN_IF_ERROR(session.transaction().PrepareDefinitionChange());
  TableLocks& table_locks = session.table_locks();
  if (statement.is_restore) {
    return table_locks.Holds(TableLocks::Kind::kTables) ? MakeLockedTablesError()
                                                        : table_locks.AdmitDefinitionChange();
  }
  locking::ResourceSet accesses;
  for (const auto& [id, table] : session.metadata().catalog->tables()) {
    if (table->database == statement.database) accesses.Add(id, Mode::kRead);
  }
  return table_locks.AdmitStatement({}, accesses);
}

}  // namespace twinleaf::aggregator
