// Databases and views.

#include <algorithm>
#include <utility>

#include "base/errors.h"
#include "ddl/column_definition.h"
#include "ddl/names.h"
#include "ddl/statements.h"
#include "ddl/table_editor.h"
#include "planner/planner.h"
#include "sql/formatter.h"
#include "sql/parser.h"

namespace twinleaf::ddl {
namespace {

Status PutDatabase(const std::string& name, const sql::CharacterSetOptions& options,
                   std::string_view fallback_collation, ChangeBuilder& builder) {
  TL_ASSIGN_OR_RETURN(std::string collation, ResolveCollationName(options, fallback_collation));
  catalog::CatalogEditor entries(builder.catalog());
  entries.PutDatabase({name, std::move(collation)});
  AddEntries(entries, *builder.job().add_steps());
  return OkStatus();
}

// Replaces each `*` of the outermost select lists with its columns, so that the view keeps its
// shape when its tables gain columns. `with` is the WITH clause in scope.
StatusOr<sql::QueryPointer> ExpandStars(const sql::Query& query, const sql::WithClause& with,
                                        const planner::PlanContext& context) {
  auto expanded = std::make_shared<sql::Query>(query);
  if (auto* operation = std::get_if<sql::SetOperation>(&expanded->body)) {
    for (sql::QueryPointer& operand : operation->operands) {
      if (!operand->with.tables.empty()) continue;
      TL_ASSIGN_OR_RETURN(operand, ExpandStars(*operand, with, context));
    }
  }
  auto* select = std::get_if<sql::Select>(&expanded->body);
  if (select == nullptr) return expanded;
  for (const sql::SelectItem& item : std::exchange(select->items, {})) {
    if (item.expression->kind != sql::Expression::Kind::kStar) {
      select->items.push_back(item);
      continue;
    }
    const sql::Query probe{with, sql::Select{.items = {item}, .from = select->from}};
    TL_ASSIGN_OR_RETURN(const planner::StatementPlan plan, planner::PlanQuery(probe, context));
    for (const planner::ResultColumn& column : plan.columns) {
      const sql::Expression reference{
          .kind = sql::Expression::Kind::kColumn, .name = column.name, .table = column.table_alias};
      select->items.push_back({std::make_shared<const sql::Expression>(reference), column.name});
    }
  }
  return expanded;
}

std::vector<planner::TableUse> ListAllUses(const planner::StatementPlan& plan) {
  std::vector<planner::TableUse> uses = plan.table_uses;
  uses.insert(uses.end(), plan.indirect_table_uses.begin(), plan.indirect_table_uses.end());
  return uses;
}

Status NameViewColumns(const planner::StatementPlan& plan, catalog::View& view) {
  if (view.column_names.empty()) {
    for (const planner::ResultColumn& column : plan.columns) {
      const bool is_valid = ValidateName(column.name, NameKind::kColumn).ok();
      view.column_names.push_back(
          is_valid ? column.name : fmt::format("Name_exp_{}", view.column_names.size() + 1));
    }
  }
  if (view.column_names.size() != plan.columns.size()) {
    return MakeError(errors::kColumnListMismatch,
                     "In definition of view, derived table or common table expression, SELECT list "
                     "and column names list have different column counts");
  }
  for (auto name = view.column_names.begin(); name != view.column_names.end(); ++name) {
    TL_RETURN_IF_ERROR(ValidateName(*name, NameKind::kColumn));
    if (std::any_of(view.column_names.begin(), name, [&](const std::string& earlier) {
          return catalog::AreNamesEqual(earlier, *name);
        })) {
      return MakeError(errors::kDuplicateColumnName, "Duplicate column name '{}'", *name);
    }
  }
  return OkStatus();
}

}  // namespace

Status ValidateNewDatabaseName(std::string_view name, const catalog::Catalog& catalog) {
  TL_RETURN_IF_ERROR(ValidateName(name, NameKind::kDatabase));
  if (catalog::AreNamesEqual(name, "information_schema") || name == "performance_schema") {
    return MakeError(errors::kDatabaseAccessDenied, "Access denied to the system database '{}'",
                     name);
  }
  if (catalog.FindDatabase(MakeInternalName(name)) != nullptr) {
    return MakeError(errors::kLockWaitTimeout, "Database '{}' is being restored", name);
  }
  if (catalog.FindDatabase(name) == nullptr) return OkStatus();
  return MakeError(errors::kDatabaseExists, "Can't create database '{}'; database exists", name);
}

Status PlanChange(const sql::CreateDatabase& statement, ChangeBuilder& builder) {
  builder.DescribeJob("CREATE DATABASE", {statement.name});
  builder.result().affected_rows = 1;
  if (Status status = ValidateNewDatabaseName(statement.name, builder.catalog()); !status.ok()) {
    const bool is_tolerated =
        statement.if_not_exists && HasErrorCode(status, errors::kDatabaseExists);
    return builder.ReportProblem(std::move(status), is_tolerated);
  }
  return PutDatabase(statement.name, statement.text, GetCollationInfo(kDefaultCollation).name,
                     builder);
}

Status PlanChange(const sql::AlterDatabase& statement, ChangeBuilder& builder) {
  const std::string& name = statement.name.empty() ? builder.session().database : statement.name;
  if (name.empty()) return MakeError(errors::kNoDatabaseSelected, "No database selected");
  builder.DescribeJob("ALTER DATABASE", {name});
  builder.result().affected_rows = 1;
  TL_ASSIGN_OR_RETURN(const catalog::Database* database, builder.GetDatabase(name));
  return PutDatabase(name, statement.text, database->collation, builder);
}

Status PlanChange(const sql::DropDatabase& statement, ChangeBuilder& builder) {
  builder.DescribeJob("DROP DATABASE", {statement.name});
  TL_RETURN_IF_ERROR(ValidateName(statement.name, NameKind::kDatabase));
  const catalog::Database* database = builder.catalog().FindDatabase(statement.name);
  if (database == nullptr) {
    return builder.ReportProblem(
        MakeError(errors::kDroppedDatabaseMissing,
                  "Can't drop database '{}'; database doesn't exist", statement.name),
        statement.if_exists);
  }
  Step& step = *builder.job().add_steps();
  for (const auto& [name, table] : database->tables) {
    TL_RETURN_IF_ERROR(builder.LockTable(*table));
    AddDrop(*table, step);
    builder.AddParentVersions(*table, step);
  }
  catalog::CatalogEditor entries(builder.catalog());
  for (const auto& [name, view] : database->views) entries.DeleteView(view.database, name);
  entries.DeleteDatabase(statement.name);
  AddEntries(entries, step);
  builder.result().affected_rows = database->tables.size() + database->views.size();
  return CheckDroppedParents(step, builder);
}

StatusOr<planner::StatementPlan> PlanView(const catalog::View& view,
                                          const catalog::Catalog& catalog,
                                          planner::VirtualTableFinder find_virtual_table) {
  TL_ASSIGN_OR_RETURN(const sql::QueryPointer query, sql::ParseQuery(view.query));
  return planner::PlanQuery(*query, {.catalog = &catalog,
                                     .database = view.default_database,
                                     .settings = {.only_full_group_by = false},
                                     .find_virtual_table = find_virtual_table});
}

void FenceView(const sql::TableName& name, const ChangeBuilder& builder, Step& step) {
  const catalog::View* view = builder.catalog().FindView(name.database, name.name);
  if (view == nullptr) return;
  const auto plan = PlanView(*view, builder.catalog(), builder.session().find_virtual_table);
  if (!plan.ok()) return;
  for (const planner::TableUse& use : ListAllUses(*plan)) {
    const catalog::TablePointer table = builder.catalog().FindTable(use.database, use.name);
    if (table != nullptr) AddVersionChange(table->id, step);
  }
}

Status PlanChange(const sql::CreateView& statement, ChangeBuilder& builder) {
  TL_ASSIGN_OR_RETURN(const sql::TableName name, builder.Qualify(statement.view));
  builder.DescribeJob("CREATE VIEW", name);
  TL_RETURN_IF_ERROR(builder.GetDatabase(name.database).status());
  if (builder.IsNameTaken(name)) {
    if (!statement.or_replace) return MakeTableExistsError(name);
    if (builder.catalog().FindView(name.database, name.name) == nullptr) {
      return MakeWrongKindError(name, "VIEW");
    }
  } else if (statement.must_exist) {
    return MakeError(errors::kUnknownTable, "Table '{}.{}' doesn't exist", name.database,
                     name.name);
  }

  TL_RETURN_IF_ERROR(ValidateDefinitionSize(name.name, sql::FormatQuery(*statement.query).size()));
  const SessionContext& session = builder.session();
  const planner::PlanContext context{.catalog = &builder.catalog(),
                                     .database = session.database,
                                     .settings = session.plan_settings,
                                     .find_virtual_table = session.find_virtual_table};
  TL_ASSIGN_OR_RETURN(const planner::StatementPlan written_plan,
                      planner::PlanQuery(*statement.query, context));
  if (written_plan.columns.size() > kMaxColumnCount)
    return MakeError(errors::kTooManyColumns, "Too many columns");
  TL_ASSIGN_OR_RETURN(const sql::QueryPointer expanded,
                      ExpandStars(*statement.query, statement.query->with, context));
  catalog::View view{name.database, name.name, statement.columns, sql::FormatQuery(*expanded),
                     session.database};
  TL_RETURN_IF_ERROR(ValidateDefinitionSize(view.name, view.query.size()));
  // Planning the stored text, not the statement's, proves that readers of the view can plan it.

  TL_ASSIGN_OR_RETURN(const planner::StatementPlan plan,
                      PlanView(view, builder.catalog(), session.find_virtual_table));
  for (const planner::TableUse& use : plan.table_uses) {
    if (session.check_select_privilege)
      TL_RETURN_IF_ERROR(session.check_select_privilege({use.database, use.name}));
  }
  if (std::ranges::count(ListAllUses(plan), planner::TableUse{name.database, name.name}) != 0) {
    return MakeError(errors::kRecursiveView, "`{}`.`{}` contains view recursion", name.database,
                     name.name);
  }
  TL_RETURN_IF_ERROR(NameViewColumns(plan, view));
  catalog::CatalogEditor entries(builder.catalog());
  entries.PutView(view);
  Step& step = *builder.job().add_steps();
  AddEntries(entries, step);
  FenceView(name, builder, step);
  return OkStatus();
}

}  // namespace twinleaf::ddl
