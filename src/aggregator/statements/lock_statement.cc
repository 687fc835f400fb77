// The statements that acquire and release table locks.

#include <algorithm>
#include <set>
#include <string>
#include <utility>
#include <vector>

#include "aggregator/session/table_accesses.h"
#include "aggregator/statements/handlers.h"
#include "aggregator/statements/planned_statement.h"
#include "base/errors.h"
#include "sql/formatter.h"
#include "sql/parser.h"

namespace twinleaf::aggregator {
namespace {

using TableLockKind = TableLocks::Kind;
using Lock = sql::LockTablesStatement::Lock;
using locking::Mode;
using locking::ResourceSet;
using planner::TableOperation;

// What a list of tables and views locks in one version of the catalog.
struct LockScope {
  bool operator==(const LockScope&) const = default;

  void AddObject(const catalog::Catalog& catalog, std::string_view database, std::string_view name,
                 Mode mode, std::optional<std::string> alias = std::nullopt) {
    permitted.Add(FindResource(catalog, database, name), mode);
    aliases.push_back({FindResource(catalog, database, name), mode, std::move(alias)});
    locked.Add(locking::MakeNameResource(database, name), mode);
    locked.Add(locking::MakeNameResource(database, ""), Mode::kRead);
    const catalog::TablePointer table = catalog.FindTable(database, name);
    if (table == nullptr) return;
    locked.Add(table->id, mode);
    if (mode == Mode::kRead) return;
    AddRelatedTables(*table, TableOperation::kUpdate, catalog, locked);
    AddRelatedTables(*table, TableOperation::kDelete, catalog, locked);
  }

  ResourceSet permitted;  // What the holder's statements can name.
  std::vector<LockedAlias> aliases;
  ResourceSet locked;
};

Status AddViewSources(const sql::TableName& view, Mode mode, Session& session, LockScope& scope) {
  TL_ASSIGN_OR_RETURN(
      const sql::Statement query,
      sql::ParseStatement(fmt::format("SELECT * FROM {}.{}", sql::QuoteIdentifier(view.database),
                                      sql::QuoteIdentifier(view.name))));
  TL_ASSIGN_OR_RETURN(const PlanPointer plan,
                      session.compiler().Plan(query, MakePlanContext(session, {})));
  TL_RETURN_IF_ERROR(CheckPlanPrivileges(*plan, session));
  const catalog::Catalog& catalog = *session.metadata().catalog;
  // As in MySQL, a view must not let its creator lock tables that it may only read.
  const catalog::View& definition = *catalog.FindView(view.database, view.name);
  const Account* creator =
      session.metadata().accounts.FindDefiner(definition.creator_name, definition.creator_host);
  for (const catalog::TablePointer& table : plan->tables) {
    const Account account = creator != nullptr
                                ? session.metadata().accounts.MergeDefaultRoles(*creator)
                                : session.account();
    if (!CheckPrivileges(account, privilege::kLockTables, table->database, table->name).ok()) {
      return MakeError(errors::kTableAccessDenied,
                       "LOCK TABLES command denied to user '{}'@'{}' for a table under view '{}'",
                       account.name(), account.host(), view.name);
    }
    scope.AddObject(catalog, table->database, table->name, mode);
  }
  for (const planner::TableUse& use : plan->view_uses) {
    scope.AddObject(catalog, use.database, use.name, mode);
  }
  return OkStatus();
}

StatusOr<LockScope> ResolveScope(const std::vector<Lock>& locks, bool allows_views,
                                 Session& session) {
  const catalog::Catalog& catalog = *session.metadata().catalog;
  LockScope scope;
  for (const Lock& lock : locks) {
    TL_ASSIGN_OR_RETURN(const std::string database, session.ResolveDatabase(lock.table.database));
    const std::string& name = lock.table.name;
    if (catalog.FindTemporaryTable(database, name) != nullptr) continue;
    const Mode mode = lock.is_write ? Mode::kWrite : Mode::kRead;
    TL_RETURN_IF_ERROR(CheckPrivileges(
        session.account(), privilege::kLockTables | privilege::kSelect, database, name));
    if (catalog.FindTable(database, name) != nullptr) {
      scope.AddObject(catalog, database, name, mode, lock.alias == name ? "" : lock.alias);
    } else if (catalog.FindView(database, name) == nullptr) {
      return MakeError(errors::kUnknownTable, "Table '{}.{}' doesn't exist", database, name);
    } else if (!allows_views) {
      return MakeError(errors::kWrongObject, "'{}.{}' is not BASE TABLE", database, name);
    } else {
      TL_RETURN_IF_ERROR(AddViewSources({database, name}, mode, session, scope));
    }
  }
  return scope;
}

StatusOr<LockScope> ResolveCurrentScope(const std::vector<Lock>& locks, bool allows_views,
                                        Session& session) {
  LockScope scope;
  TL_RETURN_IF_ERROR(session.RunWithCurrentMetadata([&]() -> Status {
    TL_ASSIGN_OR_RETURN(scope, ResolveScope(locks, allows_views, session));
    return OkStatus();
  }));
  return scope;
}

Status LockTables(const std::vector<Lock>& locks, bool allows_views, Session& session) {
  TableLocks& table_locks = session.table_locks();
  while (true) {
    TL_ASSIGN_OR_RETURN(LockScope scope, ResolveCurrentScope(locks, allows_views, session));
    TL_RETURN_IF_ERROR(table_locks.Acquire(TableLockKind::kTables, scope.locked));
    // The lock may have waited for a change of these names, or of their foreign keys.
    if (ResolveScope(locks, allows_views, session).value_or(LockScope()) == scope) {
      table_locks.set_permitted_resources(std::move(scope.permitted), std::move(scope.aliases));
      return OkStatus();
    }
    table_locks.Release(TableLockKind::kTables);
  }
}

// Does nothing if the session has the lock of `kind`.
Status LockForReading(TableLockKind kind, locking::Resource resource, Session& session) {
  if (session.table_locks().Holds(kind)) return OkStatus();
  ResourceSet resources;
  resources.Add(resource, Mode::kRead);
  return session.table_locks().Acquire(kind, resources);
}

// Fails if the lock of `kind` has not held until now. Releasing table locks commits.
Status Unlock(TableLockKind kind, Session& session) {
  TableLocks& table_locks = session.table_locks();
  if (!table_locks.Holds(kind)) return OkStatus();
  TL_RETURN_IF_ERROR(table_locks.Confirm(kind));
  Status status = kind == TableLockKind::kTables ? session.transaction().Commit() : OkStatus();
  table_locks.Release(kind);
  return status;
}

Status CheckGlobalPrivilege(Privileges required, Session& session) {
  return session.RunWithCurrentMetadata(
      [&] { return CheckPrivileges(session.account(), required); });
}

Status CheckAliases(const std::vector<Lock>& locks, const Session& session) {
  std::set<std::pair<std::string, std::string>> aliases;
  for (const Lock& lock : locks) {
    TL_ASSIGN_OR_RETURN(std::string database, session.ResolveDatabase(lock.table.database));
    const std::string& alias = lock.alias.empty() ? lock.table.name : lock.alias;
    if (!aliases.emplace(std::move(database), alias).second) {
      return MakeError(errors::kDuplicateAlias, "Not unique table/alias: '{}'", alias);
    }
  }
  return OkStatus();
}

// mysqldump reads only through the connection that locks, so a snapshot gives it the same dump as a
// lock, and blocks nobody.
Status StartDumpSnapshot(const std::vector<Lock>& locks, Session& session) {
  constexpr Privileges kRequired = privilege::kLockTables | privilege::kSelect;
  for (const Lock& lock : locks) {
    TL_ASSIGN_OR_RETURN(const std::string database, session.ResolveDatabase(lock.table.database));
    TL_RETURN_IF_ERROR(
        session.metadata().catalog->FindView(database, lock.table.name) != nullptr
            ? CheckPrivileges(session.account(), kRequired, database, lock.table.name)
            : OpenTable(lock.table, kRequired, session).status());
  }
  return session.transaction().StartDumpSnapshot();
}

// There is nothing to flush, but MySQL refuses the statement under a lock for reading.
Status CheckFlushedTables(const std::vector<sql::TableName>& tables, Session& session) {
  if (!session.table_locks().Holds(TableLockKind::kTables)) return OkStatus();
  if (tables.empty()) return session.table_locks().CheckHasOnlyWriteLocks();
  std::vector<planner::TableUse> uses;
  for (const sql::TableName& table : tables) {
    TL_ASSIGN_OR_RETURN(std::string database, session.ResolveDatabase(table.database));
    uses.push_back({std::move(database), table.name, TableOperation::kLock});
  }
  return session.table_locks().AdmitStatement(uses, {});
}

}  // namespace

Status ExecuteStatement(const sql::LockTablesStatement& statement, const Request& request) {
  Session& session = request.session;
  TransactionControl& transaction = session.transaction();
  TL_RETURN_IF_ERROR(CheckAliases(statement.locks, session));
  TL_RETURN_IF_ERROR(transaction.EndDumpSnapshot());
  TL_RETURN_IF_ERROR(Unlock(TableLockKind::kTables, session));
  if (statement.locks.empty()) return Unlock(TableLockKind::kGlobal, session);

  if (std::ranges::any_of(statement.locks, &Lock::is_write)) {
    TL_RETURN_IF_ERROR(transaction.PrepareDefinitionChange());
    const auto is_permanent_write = [&](const Lock& lock) {
      const std::string database = session.ResolveDatabase(lock.table.database).value_or("");
      return lock.is_write &&
             session.metadata().catalog->FindTemporaryTable(database, lock.table.name) == nullptr;
    };
    if (std::ranges::any_of(statement.locks, is_permanent_write)) {
      TL_RETURN_IF_ERROR(session.CheckServerIsWritable());
    }
    if (session.table_locks().Holds(TableLockKind::kGlobal)) return MakeConflictingReadLockError();
  }
  TL_RETURN_IF_ERROR(transaction.Commit());
  if (session.identity().is_dump_program && std::ranges::all_of(statement.locks, &Lock::is_local)) {
    return StartDumpSnapshot(statement.locks, session);
  }
  return LockTables(statement.locks, /*allows_views=*/true, session);
}

Status ExecuteStatement(const sql::LockInstanceStatement& statement, const Request& request) {
  Session& session = request.session;
  if (statement.is_unlock) return Unlock(TableLockKind::kBackup, session);
  TL_RETURN_IF_ERROR(CheckGlobalPrivilege(privilege::kBackupAdmin, session));
  return LockForReading(TableLockKind::kBackup, locking::kDefinitions, session);
}

Status ExecuteStatement(const sql::FlushStatement& statement, const Request& request) {
  Session& session = request.session;
  TL_RETURN_IF_ERROR(session.transaction().Commit());
  if (!statement.tables) return OkStatus();
  if (!statement.with_read_lock) return CheckFlushedTables(*statement.tables, session);
  TL_RETURN_IF_ERROR(CheckGlobalPrivilege(privilege::kReload, session));
  if (session.table_locks().Holds(TableLockKind::kTables)) return MakeLockedTablesError();
  if (statement.tables->empty()) {
    return LockForReading(TableLockKind::kGlobal, locking::kAllResources, session);
  }
  std::vector<Lock> locks;
  for (const sql::TableName& table : *statement.tables) locks.push_back({table});
  return LockTables(locks, /*allows_views=*/false, session);
}

Status ExecuteStatement(const sql::TransactionStatement& statement, const Request& request) {
  TableLocks& table_locks = request.session.table_locks();
  TransactionControl& transaction = request.session.transaction();
  if (statement.kind == sql::TransactionStatement::Kind::kCommit) {
    // Each thread has its own, so that no reference count is shared between cores.
    thread_local const auto shape = std::make_shared<const Shape>("", "COMMIT", sql::Dialect());
    request.session.set_shape(shape, StatementClass::kCommit);
  }
  const bool begins =
      statement.kind == sql::TransactionStatement::Kind::kBegin || statement.and_chain;
  if (!begins || !table_locks.Holds(TableLockKind::kTables)) [[likely]] {
    return transaction.Execute(statement);
  }
  // A new transaction releases the table locks, after it has taken its snapshot under them.
  TL_RETURN_IF_ERROR(table_locks.Confirm(TableLockKind::kTables));
  Status status = transaction.Execute(statement);
  if (statement.with_consistent_snapshot) status.Update(table_locks.CheckValidity());
  table_locks.Release(TableLockKind::kTables);
  return status;
}

}  // namespace twinleaf::aggregator
