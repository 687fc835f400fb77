// CREATE TABLE ... SELECT. The table is filled under a temporary name and then renamed, so other
// sessions see it with all of its rows or not at all.

#include <algorithm>
#include <utility>
#include <variant>
#include <vector>

#include "aggregator/session/table_accesses.h"
#include "aggregator/statements/planned_statement.h"
#include "base/errors.h"
#include "ddl/names.h"
#include "execution/maintenance/schema_version_check.h"
#include "introspection/definition_text.h"
#include "sql/parser.h"
#include "types/collation.h"

namespace twinleaf::aggregator {
namespace {

// Returns the type of a column that stores the values of an expression of `type`.
DataType GetStoredType(const DataType& type) {
  constexpr uint32_t kMaxVarcharLength = 512;
  if (type.id == TypeId::kNull) return DataType::Varchar(0, Collation::kBinary);
  if (type.id == TypeId::kFloat) return DataType::Float();
  if (type.id == TypeId::kDouble) return DataType::Double();
  if (type.id <= TypeId::kBigInt) return DataType::Integer(type.id, type.is_unsigned);
  if (type.id != TypeId::kChar && type.id != TypeId::kVarchar) return type;
  if (type.length <= kMaxVarcharLength) return DataType::Varchar(type.length, type.collation);
  const uint64_t byte_count =
      uint64_t{type.length} * GetCollationInfo(type.collation).max_bytes_per_character;
  return DataType::Text(byte_count <= kTextLength ? kTextLength : kLongTextLength, type.collation);
}

StatusOr<sql::ColumnDefinition> DeriveColumn(const planner::ResultColumn& selected,
                                             TimeZone time_zone) {
  catalog::Column column{.type = GetStoredType(selected.type)};
  if (selected.table != nullptr) column = selected.table->columns[selected.position];
  column.name = "c";
  if (std::exchange(column.generated_kind, {}) != catalog::GeneratedKind::kNone)
    column.default_expression.reset();
  column.type.nullable = selected.type.nullable;
  if (std::exchange(column.sequence_id, 0) != 0) column.default_expression = "0";
  TL_ASSIGN_OR_RETURN(
      const sql::Statement parsed,
      sql::ParseStatement(
          fmt::format("CREATE TABLE t ({})", introspection::FormatColumn({}, column, time_zone))));
  const auto& create = std::get<sql::CreateTable>(std::get<sql::DdlStatement>(parsed.node).command);
  sql::ColumnDefinition definition = create.elements.columns[0];
  definition.name = selected.name;
  // A primary key can then make the column NOT NULL.
  if (column.type.nullable) definition.is_nullable.reset();
  return definition;
}

// The columns that are only declared come first. A selected column keeps its declaration.
Status AddSelectedColumns(const std::vector<planner::ResultColumn>& selected_columns,
                          TimeZone time_zone, std::vector<sql::ColumnDefinition>& columns) {
  auto declared_count = std::ssize(columns);
  for (const planner::ResultColumn& selected : selected_columns) {
    const auto declared_end = columns.begin() + declared_count;
    const auto declared = std::find_if(columns.begin(), declared_end, [&](const auto& column) {
      return catalog::AreNamesEqual(column.name, selected.name);
    });
    if (declared == declared_end) {
      TL_ASSIGN_OR_RETURN(sql::ColumnDefinition derived, DeriveColumn(selected, time_zone));
      columns.push_back(std::move(derived));
    } else {
      std::rotate(declared, declared + 1, columns.end());
      --declared_count;
    }
  }
  return OkStatus();
}

// The caller has checked the INSERT privilege for the table's final name.
Status FillTable(const sql::InsertStatement& insert, const Request& request) {
  Session& session = request.session;
  Status status = session.RunWithCurrentMetadata([&]() -> Status {
    planner::PlanContext context = MakePlanContext(request);
    context.visibility = nullptr;
    TL_ASSIGN_OR_RETURN(const std::shared_ptr<ExecutablePlan> plan,
                        request.session.compiler().Plan({insert}, context));
    TL_RETURN_IF_ERROR(session.transaction().PrepareStatement(true));
    std::erase(plan->table_uses, planner::TableUse{insert.table.database, insert.table.name,
                                                   planner::TableOperation::kInsert});
    return ExecutePlanForClient(*plan, request);
  });
  if (status.ok()) return session.transaction().Commit();
  session.transaction().Rollback();
  return status;
}

// A leaf confirms the table or view, because this aggregator may have missed its removal.
StatusOr<bool> IsNameTaken(const sql::TableName& name, Session& session) {
  session.SynchronizeMetadata();
  bool is_taken = false;
  TL_RETURN_IF_ERROR(session.RunWithCurrentMetadata([&]() -> Status {
    const catalog::Catalog& catalog = *session.metadata().catalog;
    const catalog::TablePointer table = catalog.FindPermanentTable(name.database, name.name);
    is_taken = table != nullptr || catalog.FindView(name.database, name.name) != nullptr;
    if (!is_taken) return OkStatus();
    return execution::CheckSchemaVersions(
        session.thread().data_client(),
        {table != nullptr ? access::TableVersion{table->id, table->version}
                          : access::TableVersion{execution::kViewBarrierId, catalog.version()}});
  }));
  return is_taken;
}

// The holder of a table lock can change the sources while the statement waits, so the columns of
// the new table must come from a plan that follows the wait.
StatusOr<planner::StatementPlan> PlanAndAdmitQuery(const sql::Query& source,
                                                   const Request& request) {
  Session& session = request.session;
  for (locking::ResourceSet admitted;;) {
    const planner::PlanContext context = MakePlanContext(request);
    StatusOr<planner::StatementPlan> planned;
    session.compiler().RunPlanner([&] { planned = planner::PlanQuery(source, context); });
    TL_ASSIGN_OR_RETURN(planner::StatementPlan query, std::move(planned));
    RemoveTemporaryTables(*context.catalog, query.table_uses);
    TL_RETURN_IF_ERROR(CheckPlanPrivileges({.table_uses = query.table_uses}, session));
    const locking::ResourceSet accesses =
        ListTableAccesses(query.table_uses, query.indirect_table_uses, *context.catalog);
    if (std::exchange(admitted, accesses) == accesses) return query;
    TL_RETURN_IF_ERROR(session.table_locks().AdmitStatement(query.table_uses, accesses));
    if (!session.SynchronizeMetadata()) return query;
  }
}

}  // namespace

Status AddQueryColumns(const Request& request, sql::CreateTable& create,
                       sql::InsertStatement& insert) {
  TL_ASSIGN_OR_RETURN(const planner::StatementPlan query,
                      PlanAndAdmitQuery(*insert.query, request));
  TL_RETURN_IF_ERROR(AddSelectedColumns(query.columns, request.session.settings().time_zone,
                                        create.elements.columns));
  insert.columns.clear();
  for (const planner::ResultColumn& column : query.columns) insert.columns.push_back(column.name);
  return OkStatus();
}

Status CreateTableFromQuery(sql::CreateTable create, const Request& request) {
  Session& session = request.session;
  TL_ASSIGN_OR_RETURN(create.table.database, session.ResolveDatabase(create.table.database));
  const sql::TableName name = create.table;
  TL_ASSIGN_OR_RETURN(const bool is_taken, IsNameTaken(name, session));
  if (is_taken) {
    Status problem = MakeError(errors::kTableExists, "Table '{}' already exists", name.name);
    if (!create.if_not_exists) return problem;
    session.evaluation().warnings.Add(problem, Warning::Level::kNote);
    return OkStatus();
  }

  sql::InsertStatement insert{.query = std::exchange(create.query, nullptr)};
  TL_RETURN_IF_ERROR(AddQueryColumns(request, create, insert));
  create.table.name = ddl::MakeUnfinishedTableName((*session.thread().environment().random)());
  insert.table = create.table;
  create.if_not_exists = false;
  return CreateFilledTable(
      create, name, [&] { return FillTable(insert, request); }, session);
}

}  // namespace twinleaf::aggregator
