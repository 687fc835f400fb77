#include "ddl/migrations/view_migration.h"

#include "ddl/definitions/statements.h"
#include "ddl/definitions/view_qualifier.h"
#include "ddl/names.h"
#include "sql/formatter.h"
#include "sql/parser.h"

namespace twinleaf::ddl {
namespace {

StatusOr<catalog::View> MigrateView(catalog::View view, const catalog::Catalog& catalog,
                                    planner::VirtualTableFinder find_virtual_table) {
  TL_RETURN_IF_ERROR(PlanView(view, catalog, find_virtual_table).status());
  TL_ASSIGN_OR_RETURN(sql::QueryPointer query, sql::ParseQuery(view.query));
  TL_ASSIGN_OR_RETURN(query, QualifyView(*query, {.catalog = &catalog,
                                                  .database = view.default_database,
                                                  .find_virtual_table = find_virtual_table}));
  view.query = sql::FormatQuery(*query);
  view.has_unqualified_names = false;
  TL_RETURN_IF_ERROR(ValidateDefinitionSize(view.name, view.query.size()));
  TL_RETURN_IF_ERROR(PlanView(view, catalog, find_virtual_table).status());
  return view;
}

}  // namespace

std::optional<catalog::CatalogEditor> MigrateViews(const catalog::Catalog& catalog,
                                                   planner::VirtualTableFinder find_virtual_table) {
  catalog::CatalogEditor editor(catalog);
  for (const auto& [database_name, database] : catalog.databases()) {
    for (const auto& [name, view] : database.views) {
      if (!view.has_unqualified_names) continue;
      const StatusOr<catalog::View> migrated = MigrateView(view, catalog, find_virtual_table);
      if (migrated.ok()) editor.PutView(*migrated);
    }
  }
  if (editor.change().puts().empty()) return std::nullopt;
  return editor;
}

}  // namespace twinleaf::ddl
