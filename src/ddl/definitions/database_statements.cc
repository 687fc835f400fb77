// Databases and views.

#include <fmt/format.h>
#include <re2/re2.h>

#include <algorithm>
#include <optional>
#include <utility>

#include "base/errors.h"
#include "ddl/definitions/column_definition.h"
#include "ddl/definitions/materialized_views.h"
#include "ddl/definitions/statements.h"
#include "ddl/definitions/table_editor.h"
#include "ddl/definitions/view_qualifier.h"
#include "ddl/names.h"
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
          return catalog::AreNamesSpelledAlike(earlier, *name);
        })) {
      return MakeError(errors::kDuplicateColumnName, "Duplicate column name '{}'", *name);
    }
  }
  return OkStatus();
}

// mysqldump first creates each view as `SELECT 1 AS name, ...`, so that the real ones can follow in
// any order. Returns `catalog` with NULL in those columns, which every function accepts.
catalog::Catalog CopyWithUntypedStubViews(const catalog::Catalog& catalog) {
  static const RE2 stub_pattern("(?i)select 1 as (`[^`]*`)+(, ?1 as (`[^`]*`)+)*");
  catalog::Catalog copy = catalog;
  for (const auto& [database_name, database] : catalog.databases()) {
    for (const auto& [name, view] : database.views) {
      if (!RE2::FullMatch(view.query.text(), stub_pattern)) continue;
      catalog::View untyped = view;
      const std::vector<std::string_view> items(view.column_names.size(), "null");
      untyped.query = fmt::format("select {}", fmt::join(items, ", "));
      copy.ReplaceView(untyped);
    }
  }
  return copy;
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
    TL_RETURN_IF_ERROR(builder.CheckNameIsStable({statement.name}));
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
  Status lock_status;
  for (const auto& [name, table] : database->tables) lock_status.Update(builder.LockTable(*table));
  TL_RETURN_IF_ERROR(lock_status);
  for (const auto& [name, table] : database->tables) {
    AddDrop(*table, step);
    builder.AddParentVersions(*table, step);
  }
  catalog::CatalogEditor entries(builder.catalog());
  for (const auto& [name, view] : database->views) {
    entries.DeleteView(view.database, name);
    RaiseViewBarrier({view.database, name}, builder, step);
  }
  for (const auto& [id, routine] : database->routines) entries.DeleteRoutine(*routine);
  entries.DeleteDatabase(statement.name);
  AddEntries(entries, step);
  builder.result().affected_rows = database->tables.size() + database->views.size();
  return CheckDroppedParents(step, builder);
}

StatusOr<planner::StatementPlan> PlanView(const catalog::View& view,
                                          const catalog::Catalog& catalog,
                                          planner::VirtualTableFinder find_virtual_table) {
  TL_ASSIGN_OR_RETURN(const sql::QueryPointer query, sql::ParseQuery(view.query));
  return planner::PlanQuery(
      *query,
      {.catalog = &catalog,
       .database = view.default_database,
       .settings = {.connection_collation = view.collation.value_or(kDefaultCollation),
                    .only_full_group_by = false},
       .find_virtual_table = find_virtual_table},
      /*is_stored=*/true);
}

void RaiseViewBarrier(const sql::TableName& name, const ChangeBuilder& builder, Step& step) {
  const catalog::View* view = builder.catalog().FindView(name.database, name.name);
  if (view == nullptr) return;
  step.set_fences_views(true);
  const auto plan = PlanView(*view, builder.catalog(), builder.session().find_virtual_table);
  if (!plan.ok()) return;
  for (const planner::TableUse& use : ListAllUses(*plan)) {
    const catalog::TablePointer table = builder.catalog().FindTable(use.database, use.name);
    if (table != nullptr) AddVersionChange(table->id, step);
  }
}

Status PlanChange(const sql::CreateView& statement, ChangeBuilder& builder) {
  TL_ASSIGN_OR_RETURN(const sql::TableName name, builder.Qualify(statement.view));
  builder.DescribeJob(statement.is_materialized ? "CREATE MATERIALIZED VIEW" : "CREATE VIEW", name);
  if (statement.is_materialized) TL_RETURN_IF_ERROR(CheckMaterializedQuery(*statement.query));
  TL_RETURN_IF_ERROR(builder.GetDatabase(name.database).status());
  if (builder.IsNameTaken(name)) {
    TL_RETURN_IF_ERROR(builder.CheckNameIsStable(name));
    if (!statement.or_replace) {
      return builder.ReportProblem(MakeTableExistsError(name), statement.if_not_exists);
    }
    TL_RETURN_IF_ERROR(RefuseMaterializedView(name, "a replacement", builder));
    if (builder.catalog().FindView(name.database, name.name) == nullptr) {
      return MakeWrongKindError(name, "VIEW");
    }
  } else if (statement.must_exist) {
    return MakeError(errors::kUnknownTable, "Table '{}.{}' doesn't exist", name.database,
                     name.name);
  }

  TL_RETURN_IF_ERROR(ValidateDefinitionSize(name.name, sql::FormatQuery(*statement.query).size()));
  const SessionContext& session = builder.session();
  planner::PlanContext context{.catalog = &builder.catalog(),
                               .database = session.database,
                               .settings = session.plan_settings,
                               .find_virtual_table = session.find_virtual_table,
                               .visibility = session.visibility};
  StatusOr<planner::StatementPlan> written_plan = planner::PlanQuery(*statement.query, context);
  std::optional<catalog::Catalog> untyped_catalog;
  if (Status error = written_plan.status(); !error.ok()) {
    context.catalog = &untyped_catalog.emplace(CopyWithUntypedStubViews(builder.catalog()));
    written_plan = planner::PlanQuery(*statement.query, context);
    if (!written_plan.ok()) return error;
  }
  if (written_plan->columns.size() > kMaxColumnCount)
    return MakeError(errors::kTooManyColumns, "Too many columns");
  TL_ASSIGN_OR_RETURN(const sql::QueryPointer expanded, QualifyView(*statement.query, context));
  catalog::View view{name.database, name.name, statement.columns, sql::FormatQuery(*expanded),
                     session.database};
  view.collation = session.plan_settings.connection_collation;
  TL_RETURN_IF_ERROR(ValidateDefinitionSize(view.name, view.query.size()));
  // Planning the stored text, not the statement's, proves that readers of the view can plan it.

  TL_ASSIGN_OR_RETURN(const planner::StatementPlan plan,
                      PlanView(view, *context.catalog, session.find_virtual_table));
  for (const planner::TableUse& use : plan.table_uses) {
    if (!session.check_select_privilege) break;
    TL_RETURN_IF_ERROR(session.check_select_privilege({use.database, use.name}));
    view.sources.emplace_back(use.database, use.name);
  }
  for (const auto& [view_database, view_name, use] : plan.definer_uses) {
    if (!session.check_select_privilege || !view_name.empty()) continue;
    TL_RETURN_IF_ERROR(session.check_select_privilege({use.database, use.name}));
  }
  const catalog::View* old_view = builder.catalog().FindView(name.database, name.name);
  view.is_invoker = statement.is_invoker.value_or(statement.must_exist && old_view->is_invoker);
  if (view.is_invoker && session.active_version < cluster_version::kPeakLoad) {
    return MakeUnsupportedError("SQL SECURITY INVOKER before FINALIZE UPGRADE");
  }
  view.creator_name = session.account_name;
  view.creator_host = session.account_host;
  view.is_creator_current_user = session.active_version >= cluster_version::kSafetyFixes;
  if (std::ranges::count(ListAllUses(plan), planner::TableUse{name.database, name.name}) != 0) {
    return MakeError(errors::kRecursiveView, "`{}`.`{}` contains view recursion", name.database,
                     name.name);
  }
  TL_RETURN_IF_ERROR(NameViewColumns(plan, view));
  if (statement.is_materialized) return PlanMaterializedView(view, builder);
  catalog::CatalogEditor entries(builder.catalog());
  entries.PutView(view);
  Step& step = *builder.job().add_steps();
  AddEntries(entries, step);
  RaiseViewBarrier(name, builder, step);
  return OkStatus();
}

}  // namespace twinleaf::ddl
