// The choice of statement, and the statements that control a session.

#include <utility>

#include "sql/grammar/rules.h"

namespace twinleaf::sql {
namespace {

IsolationLevel ReadIsolationLevel(TokenStream& tokens) {
  if (tokens.Accept("READ UNCOMMITTED")) return IsolationLevel::kReadUncommitted;
  if (tokens.Accept("READ COMMITTED")) return IsolationLevel::kReadCommitted;
  if (tokens.Accept("REPEATABLE READ")) return IsolationLevel::kRepeatableRead;
  tokens.Expect("SERIALIZABLE");
  return IsolationLevel::kSerializable;
}

bool ReadIsReadOnly(TokenStream& tokens) {
  if (tokens.Accept("READ ONLY")) return true;
  tokens.Expect("READ WRITE");
  return false;
}

SetTransactionStatement ReadSetTransaction(TokenStream& tokens) {
  SetTransactionStatement statement{ReadScope(tokens)};
  tokens.Expect("TRANSACTION");
  do {
    if (tokens.Accept("ISOLATION LEVEL")) {
      statement.isolation = ReadIsolationLevel(tokens);
    } else {
      statement.is_read_only = ReadIsReadOnly(tokens);
    }
  } while (tokens.Accept(","));
  return statement;
}

ExpressionPointer ReadSystemVariableValue(TokenStream& tokens) {
  const bool is_single_token = tokens.Is(",", 1) || tokens.Peek(1).kind == TokenKind::kEnd;
  if (ExpressionPointer variable = is_single_token ? AcceptProgramVariable(tokens) : nullptr) {
    return variable;
  }
  if (is_single_token &&
      (tokens.IsIdentifier() || tokens.IsAny({"ON", "BINARY", "SYSTEM", "ALL"}))) {
    return MakeLiteral(LiteralKind::kString, tokens.ReadName());
  }
  return ReadValueOrDefault(tokens);
}

ExpressionPointer ReadCharacterSetName(TokenStream& tokens) {
  if (tokens.Is("DEFAULT")) return ReadValueOrDefault(tokens);
  return MakeLiteral(LiteralKind::kString, tokens.ReadLowerCaseName());
}

// Starts after NAMES or CHARACTER SET.
void ReadSetNames(TokenStream& tokens, bool uses_database_collation, SetStatement& statement) {
  const ExpressionPointer character_set = ReadCharacterSetName(tokens);
  for (const char* name :
       {"character_set_client", "character_set_results", "character_set_connection"}) {
    statement.assignments.push_back({.name = name, .value = character_set});
  }
  if (tokens.Accept("COLLATE")) {
    statement.assignments.push_back(
        {.name = "collation_connection", .value = ReadCharacterSetName(tokens)});
  } else if (uses_database_collation) {
    statement.assignments.push_back(
        {.name = "collation_connection",
         .value = std::make_shared<Expression>(
             Expression{.kind = Expression::Kind::kSystemVariable, .name = "collation_database"})});
  }
}

SetStatement ReadSet(TokenStream& tokens) {
  tokens.RefuseAny({"PERSIST", "PERSIST_ONLY", "RESOURCE GROUP"}, "SET ");
  SetStatement statement;
  VariableScope scope = VariableScope::kSession;
  do {
    ReadSetElement(tokens, scope, statement);
  } while (tokens.Accept(","));
  return statement;
}

TransactionStatement ReadTransactionControl(TokenStream& tokens) {
  using Kind = TransactionStatement::Kind;
  TransactionStatement statement;
  if (tokens.AcceptAny({"BEGIN WORK", "BEGIN"})) return statement;
  if (tokens.Accept("START TRANSACTION")) {
    if (tokens.IsAtEnd()) return statement;
    do {
      if (tokens.Accept("WITH CONSISTENT SNAPSHOT")) {
        statement.with_consistent_snapshot = true;
      } else {
        statement.is_read_only = ReadIsReadOnly(tokens);
      }
    } while (tokens.Accept(","));
    return statement;
  }
  if (tokens.Accept("SAVEPOINT")) {
    statement.kind = Kind::kSavepoint;
  } else if (tokens.Accept("RELEASE SAVEPOINT")) {
    statement.kind = Kind::kReleaseSavepoint;
  } else if (tokens.AcceptAny({"ROLLBACK TO", "ROLLBACK WORK TO"})) {
    statement.kind = Kind::kRollbackToSavepoint;
    tokens.Accept("SAVEPOINT");
  } else {
    statement.kind = tokens.Is("COMMIT") ? Kind::kCommit : Kind::kRollback;
    tokens.Advance();
    tokens.Accept("WORK");
    statement.and_chain = !tokens.Accept("AND NO CHAIN") && tokens.Accept("AND CHAIN");
    tokens.Accept("NO RELEASE");
    tokens.RefuseAny({"RELEASE"}, "COMMIT or ROLLBACK with ");
    return statement;
  }
  statement.savepoint = tokens.ReadIdentifier();
  return statement;
}

LockTablesStatement::Lock ReadTableLock(TokenStream& tokens) {
  LockTablesStatement::Lock lock{ReadTableName(tokens), ReadOptionalAlias(tokens)};
  lock.is_local = tokens.Accept("READ LOCAL");
  lock.is_write = !lock.is_local && !tokens.Accept("READ");
  if (lock.is_write) {
    tokens.Accept("LOW_PRIORITY");
    tokens.Expect("WRITE");
  }
  return lock;
}

// Starts after FLUSH.
FlushStatement ReadFlush(TokenStream& tokens) {
  FlushStatement statement;
  tokens.AcceptAny({"NO_WRITE_TO_BINLOG", "LOCAL"});
  if (tokens.AcceptAny({"TABLES", "TABLE"})) {
    statement.tables =
        tokens.IsIdentifier() ? ReadList(tokens, ReadTableName) : std::vector<TableName>();
    statement.with_read_lock = tokens.Accept("WITH READ LOCK");
    tokens.RefuseAny({"FOR EXPORT"}, "FLUSH TABLES ");
  } else if (!tokens.AcceptAny({"PRIVILEGES", "LOGS", "STATUS"})) {
    tokens.FailUnsupported("FLUSH " + tokens.ReadName());
  }
  return statement;
}

TableMaintenanceStatement ReadTableMaintenance(TokenStream& tokens) {
  TableMaintenanceStatement statement{tokens.ReadLowerCaseName()};
  tokens.AcceptAny({"NO_WRITE_TO_BINLOG", "LOCAL"});
  if (!tokens.Accept("TABLES")) tokens.Expect("TABLE");
  statement.tables = ReadList(tokens, ReadTableName);
  if (statement.operation == "checksum") tokens.Accept("EXTENDED");
  tokens.RefuseAny({"UPDATE HISTOGRAM", "DROP HISTOGRAM"});
  return statement;
}

BackupStatement ReadBackup(TokenStream& tokens) {
  BackupStatement statement{.is_restore = tokens.Is("RESTORE")};
  tokens.Advance();
  if (statement.is_restore && tokens.Accept("TABLE")) {
    const TableName table = ReadTableName(tokens);
    statement.database = table.database;
    statement.table = table.name;
    statement.new_table = tokens.Accept("AS") ? tokens.ReadIdentifier() : table.name;
  } else {
    tokens.Expect("DATABASE");
    statement.database = tokens.ReadIdentifier();
  }
  tokens.Expect(statement.is_restore ? "FROM" : "TO");
  statement.name = tokens.ReadString();
  if (statement.is_restore && tokens.Accept("UNTIL")) {
    statement.replays_log = true;
    if (!tokens.Accept("LATEST")) statement.until = tokens.ReadString();
  }
  statement.has_accounts = !statement.table && tokens.Accept("WITH ACCOUNTS");
  return statement;
}

bool IsPlannedStatement(const TokenStream& tokens) {
  return tokens.IsAny(
      {"SELECT", "INSERT", "UPDATE", "DELETE", "REPLACE", "WITH", "(", "TABLE", "VALUES"});
}

Statement ReadPlannedStatement(TokenStream& tokens) {
  if (tokens.IsAny({"INSERT", "REPLACE"})) return {ReadInsert(tokens)};
  WithClause with = ReadWith(tokens);
  if (tokens.Is("UPDATE")) return {ReadUpdate(tokens, std::move(with))};
  if (tokens.Is("DELETE")) return {ReadDelete(tokens, std::move(with))};
  return {ReadSelectStatement(tokens, std::move(with))};
}

ExpressionPointer ReadUserVariable(TokenStream& tokens) {
  ExpressionPointer variable = ReadPrimary(tokens);
  if (variable->kind != Expression::Kind::kUserVariable || !variable->arguments.empty()) {
    tokens.FailSyntax();
  }
  return variable;
}

PrepareStatement ReadPrepare(TokenStream& tokens) {
  using enum PrepareStatement::Kind;
  if (tokens.AcceptAny({"DEALLOCATE PREPARE", "DROP PREPARE"})) {
    return {kDeallocate, tokens.ReadLowerCaseName()};
  }
  const PrepareStatement::Kind kind = tokens.Is("PREPARE") ? kPrepare : kExecute;
  tokens.Advance();
  PrepareStatement statement{kind, tokens.ReadLowerCaseName()};
  if (kind == kPrepare) {
    tokens.Expect("FROM");
    statement.arguments = {ReadPrimary(tokens)};
  } else if (tokens.Accept("USING")) {
    statement.arguments = ReadList(tokens, ReadUserVariable);
  }
  return statement;
}

// Starts after EXPLAIN or DESCRIBE.
Statement ReadExplain(TokenStream& tokens) {
  const bool is_analyze = tokens.Accept("ANALYZE");
  const bool is_logical = !is_analyze && tokens.Accept("FORMAT = LOGICAL");
  if (!is_logical) tokens.AcceptAny({"FORMAT = TREE", "FORMAT = TRADITIONAL"});
  tokens.RefuseAny({"FORMAT = JSON", "FOR CONNECTION"}, "EXPLAIN ");
  if (!is_analyze && !IsPlannedStatement(tokens)) return {ReadDescribe(tokens)};
  Statement explained = ReadPlannedStatement(tokens);
  explained.parameter_count = tokens.parameter_count();
  return {ExplainStatement{std::make_shared<const Statement>(std::move(explained)), is_analyze,
                           is_logical}};
}

}  // namespace

VariableScope ReadScope(TokenStream& tokens) {
  if (tokens.Accept("GLOBAL")) return VariableScope::kGlobal;
  return tokens.AcceptAny({"SESSION", "LOCAL"}) ? VariableScope::kSession : VariableScope::kDefault;
}

void ReadSetElement(TokenStream& tokens, VariableScope& scope, SetStatement& statement) {
  if (const bool is_names = tokens.Accept("NAMES"); is_names || AcceptCharacterSetKeyword(tokens)) {
    ReadSetNames(tokens, /*uses_database_collation=*/!is_names, statement);
    return;
  }
  VariableAssignment assignment{.is_user_variable = tokens.Accept("@")};
  if (tokens.Accept("@@")) {
    assignment.scope = ReadVariablePrefix(tokens);
  } else if (!assignment.is_user_variable) {
    if (tokens.IsAny({"GLOBAL", "SESSION", "LOCAL"})) scope = ReadScope(tokens);
    assignment.scope = scope;
  }
  assignment.name = ReadVariableName(tokens);
  if (!tokens.Accept(":=")) tokens.Expect("=");
  assignment.value =
      assignment.is_user_variable ? ReadExpression(tokens) : ReadSystemVariableValue(tokens);
  statement.assignments.push_back(std::move(assignment));
}

Statement ReadStatement(TokenStream& tokens) {
  if (IsPlannedStatement(tokens)) return ReadPlannedStatement(tokens);
  if (tokens.IsAny(
          {"BEGIN", "COMMIT", "ROLLBACK", "START TRANSACTION", "SAVEPOINT", "RELEASE SAVEPOINT"})) {
    return {ReadTransactionControl(tokens)};
  }
  if (auto role = AcceptRoleStatement(tokens)) return {*std::move(role)};
  if (auto account = AcceptAccountStatement(tokens)) return {*std::move(account)};
  if (auto cluster = AcceptClusterStatement(tokens)) return {*std::move(cluster)};
  if (auto replication = AcceptReplicationStatement(tokens)) return {*std::move(replication)};
  if (tokens.Accept("SET")) {
    if (tokens.Is("TRANSACTION") || (tokens.Is("TRANSACTION", 1) && !tokens.Is("@"))) {
      return {ReadSetTransaction(tokens)};
    }
    return {ReadSet(tokens)};
  }
  if (tokens.Is("SHOW")) return {ReadShow(tokens)};
  if (tokens.AcceptAny({"EXPLAIN", "DESCRIBE", "DESC"})) return ReadExplain(tokens);
  if (tokens.Accept("USE")) return {UseStatement{tokens.ReadIdentifier()}};
  if (tokens.Accept("DO")) return {DoStatement{ReadList(tokens, ReadExpression)}};
  if (tokens.Is("LOAD DATA")) return {ReadLoadData(tokens)};
  if (tokens.AcceptAny({"LOCK TABLES", "LOCK TABLE"})) {
    return {LockTablesStatement{ReadList(tokens, ReadTableLock)}};
  }
  if (tokens.AcceptAny({"UNLOCK TABLES", "UNLOCK TABLE"})) return {LockTablesStatement{}};
  if (tokens.Accept("LOCK INSTANCE FOR BACKUP")) return {LockInstanceStatement{}};
  if (tokens.Accept("UNLOCK INSTANCE")) return {LockInstanceStatement{.is_unlock = true}};
  if (tokens.Accept("KILL")) {
    const bool is_query = !tokens.Accept("CONNECTION") && tokens.Accept("QUERY");
    return {KillStatement{is_query, ReadExpression(tokens)}};
  }
  if (tokens.Accept("FLUSH")) return {ReadFlush(tokens)};
  if (tokens.IsAny({"ANALYZE", "OPTIMIZE", "CHECK", "CHECKSUM"}))
    return {ReadTableMaintenance(tokens)};
  if (tokens.IsAny({"BACKUP", "RESTORE"})) return {ReadBackup(tokens)};
  if (tokens.IsAny({"PREPARE", "EXECUTE", "DEALLOCATE PREPARE", "DROP PREPARE"})) {
    return {ReadPrepare(tokens)};
  }
  if (auto routine = AcceptRoutineStatement(tokens)) return {*std::move(routine)};
  if (auto call = AcceptCall(tokens)) return {*std::move(call)};
  if (auto signal = AcceptSignal(tokens)) return {*std::move(signal)};
  if (auto diagnostics = AcceptGetDiagnostics(tokens)) return {*std::move(diagnostics)};
  for (const char* type : {"TRIGGER", "EVENT"}) {
    if (tokens.Accept(std::string("DROP ") + type)) {
      return {DropStoredProgramStatement{type, tokens.Accept("IF EXISTS"), ReadTableName(tokens)}};
    }
  }
  tokens.RefuseAny({"XA", "HANDLER", "HELP", "LOAD XML", "REPAIR", "RENAME USER", "RESET", "PURGE",
                    "CHANGE", "START", "STOP", "INSTALL", "UNINSTALL", "SHUTDOWN", "RESTART",
                    "BINLOG", "CLONE", "IMPORT TABLE"});
  if (tokens.IsAtEnd()) return {EmptyStatement{}};
  return {ReadDdl(tokens)};
}

}  // namespace twinleaf::sql
