#include "aggregator/statements/temporary_table_statement.h"

#include <fmt/format.h>

#include <algorithm>
#include <memory>
#include <string>
#include <utility>
#include <variant>
#include <vector>

#include "aggregator/statements/planned_statement.h"
#include "base/errors.h"
#include "ddl/definitions/change_builder.h"
#include "ddl/definitions/temporary_tables.h"
#include "ddl/names.h"
#include "introspection/definition_text.h"
#include "sql/formatter.h"
#include "sql/parser.h"

namespace twinleaf::aggregator {
namespace {

using catalog::Table;
using catalog::TablePointer;

TablePointer FindTemporaryTable(const sql::TableName& name, const Session& session) {
  return session.metadata().catalog->FindTemporaryTable(
      session.ResolveDatabase(name.database).value_or(""), name.name);
}

bool ReadsTemporaryTable(const sql::Query& query, Session& session) {
  const planner::PlanContext context = MakePlanContext(session, {});
  StatusOr<planner::StatementPlan> plan;
  session.compiler().RunPlanner([&] { plan = planner::PlanQuery(query, context); });
  return plan.ok() && std::ranges::any_of(plan->source_table_ids, [](TableId id) {
           return id >= catalog::kFirstTemporaryId;
         });
}

// Returns the name that the column `name` had before `alter`, or an empty string if it is new.
std::string FindFormerName(const sql::AlterTable& alter, const std::string& name) {
  using enum sql::AlterAction::Kind;
  for (const sql::AlterAction& action : alter.actions) {
    if (action.kind <= kRenameColumn &&
        catalog::AreNamesEqual(action.kind == kRenameColumn ? action.new_name : action.column.name,
                               name))
      return action.kind == kAddColumn ? "" : action.name;
  }
  return name;
}

// Where the first rows of a table come from.
enum class RowSource {
  kQuery,
  kFormerTable,
  kFormerTableWithIds,  // Its AUTO_INCREMENT column remains, so 0 is an id like any other.
};

class StatementRunner {
 public:
  explicit StatementRunner(const Request& request) : request_(request), session_(request.session) {}

  Status CreateTable(sql::CreateTable create) {
    TL_ASSIGN_OR_RETURN(create.table.database, session_.ResolveDatabase(create.table.database));
    if (create.like) TL_RETURN_IF_ERROR(CopyDefinition(create));
    if (!create.is_temporary) return ExecuteStatement(sql::DdlStatement{create}, request_);
    if (FindTemporaryTable(create.table, session_) != nullptr)
      return ReportProblem(ddl::MakeTableExistsError(create.table), create.if_not_exists);
    sql::InsertStatement insert{.query = std::exchange(create.query, nullptr)};
    Table table;
    TL_RETURN_IF_ERROR(session_.RunWithCurrentMetadata([&]() -> Status {
      TL_RETURN_IF_ERROR(CheckCreationPrivilege(create.table.database));
      sql::CreateTable completed = create;
      if (insert.query != nullptr) TL_RETURN_IF_ERROR(AddQueryColumns(request_, completed, insert));
      TL_ASSIGN_OR_RETURN(table, ddl::DefineTemporaryTable(completed, session_.metadata().catalog,
                                                           MakeSessionContext(session_),
                                                           session_.GetStatementTime()));
      return OkStatus();
    }));
    TL_RETURN_IF_ERROR(AssignStorage(table));
    if (insert.query != nullptr)
      TL_RETURN_IF_ERROR(FillTable(table, std::move(insert), RowSource::kQuery));
    return AddTable(std::move(table)).status();
  }

  Status DropTables(sql::DropTables drop) {
    std::vector<TablePointer> tables;
    std::vector<std::string> missing_names;
    for (sql::TableName& name : std::exchange(drop.tables, {})) {
      TL_ASSIGN_OR_RETURN(name.database, session_.ResolveDatabase(name.database));
      if (TablePointer table = FindTemporaryTable(name, session_)) {
        if (std::ranges::count(tables, table) != 0)
          return MakeError(errors::kDuplicateAlias, "Not unique table/alias: '{}'", name.name);
        tables.push_back(std::move(table));
      } else {
        missing_names.push_back(fmt::format("{}.{}", name.database, name.name));
        drop.tables.push_back(std::move(name));
      }
    }
    if (!drop.tables.empty()) {
      TL_RETURN_IF_ERROR(drop.is_temporary
                             ? ReportProblem(MakeError(errors::kBadTable, "Unknown table '{}'",
                                                       fmt::join(missing_names, ",")),
                                             drop.if_exists)
                             : ExecuteStatement(sql::DdlStatement{drop}, request_));
    }
    if (!drop.is_temporary) TL_RETURN_IF_ERROR(session_.transaction().Commit());
    for (const TablePointer& table : tables) RemoveTable(table, /*keeps_rows=*/false);
    return OkStatus();
  }

  Status TruncateTable(const TablePointer& old_table) {
    TL_RETURN_IF_ERROR(session_.transaction().Commit());
    Table table = *old_table;
    table.auto_increment_start = 1;
    TL_RETURN_IF_ERROR(AssignStorage(table));
    RemoveTable(old_table, /*keeps_rows=*/false);
    return AddTable(std::move(table)).status();
  }

  // As in MySQL, it copies the rows.
  Status AlterTable(sql::AlterTable alter) {
    TL_RETURN_IF_ERROR(session_.transaction().Commit());
    const TablePointer old_table = FindTemporaryTable(alter.table, session_);
    alter.table.database = old_table->database;
    sql::TableName name = std::exchange(alter.new_name, std::nullopt).value_or(alter.table);
    TL_ASSIGN_OR_RETURN(name.database, session_.ResolveDatabase(name.database));
    if (name != alter.table) TL_RETURN_IF_ERROR(CheckNewName(name));
    TL_ASSIGN_OR_RETURN(Table table,
                        ddl::RedefineTemporaryTable(alter, old_table, MakeSessionContext(session_),
                                                    session_.GetStatementTime()));
    table.database = name.database;
    table.name = name.name;
    if (old_table->FindAutoIncrementColumn() && !alter.options.auto_increment) {
      TL_ASSIGN_OR_RETURN(const auto value,
                          MakeSessionContext(session_).read_auto_increment_value(*old_table));
      table.auto_increment_start = value.next;
    }
    sql::InsertStatement insert;
    std::vector<std::string> sources;
    RowSource row_source = RowSource::kFormerTable;
    for (const catalog::Column& column : table.columns) {
      const std::string source = FindFormerName(alter, column.name);
      if (column.is_hidden || column.IsGenerated() || source.empty()) continue;
      if (column.sequence_id != 0 &&
          old_table->FindColumn(source) == old_table->FindAutoIncrementColumn())
        row_source = RowSource::kFormerTableWithIds;
      insert.columns.push_back(column.name);
      sources.push_back(sql::QuoteIdentifier(source));
    }
    if (sources.empty()) return MakeUnsupportedError("replacing all columns of a temporary table");
    std::vector<std::string> key;
    for (const catalog::IndexColumn& part : old_table->GetPrimaryIndex().columns)
      key.push_back(old_table->HasHiddenKey()
                        ? "NULL"
                        : "t." + sql::QuoteIdentifier(old_table->columns[part.position].name));
    TL_ASSIGN_OR_RETURN(
        insert.query,
        sql::ParseQuery(fmt::format("SELECT {} FROM {}.{} t ORDER BY {}", fmt::join(sources, ","),
                                    sql::QuoteIdentifier(old_table->database),
                                    sql::QuoteIdentifier(old_table->name), fmt::join(key, ","))));
    TL_RETURN_IF_ERROR(AssignStorage(table));
    const uint64_t last_insert_id = session_.GetLastInsertId();
    TL_RETURN_IF_ERROR(FillTable(table, std::move(insert), row_source));
    session_.SetLastInsertId(last_insert_id);
    request_.result.last_insert_id = 0;
    RemoveTable(old_table, /*keeps_rows=*/false);
    return AddTable(std::move(table)).status();
  }

 private:
  Status ReportProblem(Status problem, bool is_tolerated) {
    if (!is_tolerated) return problem;
    session_.evaluation().warnings.Add(problem, Warning::Level::kNote);
    return OkStatus();
  }

  Status CheckCreationPrivilege(const std::string& database) const {
    return CheckPrivileges(session_.account(), privilege::kCreateTemporaryTables, database);
  }

  Status CheckNewName(const sql::TableName& name) const {
    TL_RETURN_IF_ERROR(ddl::ValidateName(name.name, ddl::NameKind::kTable));
    TL_RETURN_IF_ERROR(CheckCreationPrivilege(name.database));
    if (session_.metadata().catalog->FindDatabase(name.database) == nullptr)
      return MakeError(errors::kUnknownDatabase, "Unknown database '{}'", name.database);
    return FindTemporaryTable(name, session_) == nullptr ? OkStatus()
                                                         : ddl::MakeTableExistsError(name);
  }

  // Replaces the LIKE clause of `create` by what it stands for.
  Status CopyDefinition(sql::CreateTable& create) {
    TL_ASSIGN_OR_RETURN(const TablePointer source,
                        OpenTable(*create.like, privilege::kSelect, session_));
    Table table = *source;
    table.foreign_keys.clear();
    table.auto_increment_start = 1;
    TL_ASSIGN_OR_RETURN(const sql::Statement parsed,
                        sql::ParseStatement(introspection::FormatCreateTable(
                            table, session_.settings().time_zone)));
    sql::CreateTable copy =
        std::get<sql::CreateTable>(std::get<sql::DdlStatement>(parsed.node).command);
    copy.table = create.table;
    copy.if_not_exists = create.if_not_exists;
    copy.is_temporary = create.is_temporary;
    copy.options.ttl.reset();
    for (sql::CheckDefinition& check : copy.elements.checks) check.name.clear();
    create = std::move(copy);
    return OkStatus();
  }

  Status AssignStorage(Table& table) {
    const TransactionControl& transaction = session_.transaction();
    return session_.thread().temporary_storage().AssignStorage(
        table, transaction.IsOpen() ? transaction.start_time() : session_.start_time());
  }

  StatusOr<TablePointer> AddTable(Table definition) {
    TablePointer table = std::make_shared<Table>(std::move(definition));
    const Status status = session_.temporary_tables().AddTable(table);
    session_.PinMetadata();
    TL_RETURN_IF_ERROR(status);
    return table;
  }

  void RemoveTable(const TablePointer& table, bool keeps_rows) {
    session_.temporary_tables().RemoveTable(table, keeps_rows);
    session_.PinMetadata();
  }

  // Meanwhile the table has another name, because the query can read the one that it will hide.
  Status FillTable(Table definition, sql::InsertStatement insert, RowSource source) {
    const bool is_copy = source != RowSource::kQuery;
    definition.name = ddl::MakeInternalName(definition.name);
    insert.table = {definition.database, definition.name};
    TL_ASSIGN_OR_RETURN(const TablePointer table, AddTable(std::move(definition)));
    Status status = session_.RunWithCurrentMetadata([&]() -> Status {
      planner::PlanContext context = MakePlanContext(request_);
      // An added NOT NULL column gets its implicit default. Conversions stay strict.
      context.settings.is_strict &= !is_copy;
      context.converts_stored_values = is_copy;
      context.keeps_zero_ids = source == RowSource::kFormerTableWithIds;
      TL_ASSIGN_OR_RETURN(const PlanPointer plan, session_.compiler().Plan({insert}, context));
      return ExecutePlanForClient(*plan, request_);
    });
    if (is_copy) status.Update(session_.transaction().Commit());
    RemoveTable(table, /*keeps_rows=*/status.ok());
    return status;
  }

  const Request& request_;
  Session& session_;
};

}  // namespace

bool ConcernsTemporaryTable(const sql::DdlStatement& statement, Session& session) {
  const auto is_temporary = [&](const sql::TableName& name) {
    return FindTemporaryTable(name, session) != nullptr;
  };
  const auto& command = statement.command;
  if (const auto* create = std::get_if<sql::CreateTable>(&command))
    return create->is_temporary || (create->like && is_temporary(*create->like));
  if (const auto* drop = std::get_if<sql::DropTables>(&command))
    return drop->is_temporary ||
           (!drop->is_view && std::ranges::any_of(drop->tables, is_temporary));
  if (const auto* truncate = std::get_if<sql::TruncateTable>(&command))
    return is_temporary(truncate->table);
  if (const auto* alter = std::get_if<sql::AlterTable>(&command)) return is_temporary(alter->table);
  const auto* view = std::get_if<sql::CreateView>(&command);
  return view != nullptr && !session.temporary_tables().empty() &&
         ReadsTemporaryTable(*view->query, session);
}

Status ExecuteTemporaryTableStatement(const sql::DdlStatement& statement, const Request& request) {
  StatementRunner runner(request);
  const auto& command = statement.command;
  if (const auto* create = std::get_if<sql::CreateTable>(&command))
    return runner.CreateTable(*create);
  if (const auto* drop = std::get_if<sql::DropTables>(&command)) return runner.DropTables(*drop);
  if (const auto* alter = std::get_if<sql::AlterTable>(&command)) return runner.AlterTable(*alter);
  if (const auto* truncate = std::get_if<sql::TruncateTable>(&command))
    return runner.TruncateTable(FindTemporaryTable(truncate->table, request.session));
  return MakeError(errors::kTemporaryTableInView, "View's SELECT refers to a temporary table");
}

}  // namespace twinleaf::aggregator
