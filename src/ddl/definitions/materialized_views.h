#ifndef TWINLEAF_DDL_DEFINITIONS_MATERIALIZED_VIEWS_H_
#define TWINLEAF_DDL_DEFINITIONS_MATERIALIZED_VIEWS_H_

#include <functional>
#include <optional>
#include <string>
#include <string_view>

#include "catalog/catalog.h"
#include "ddl/definitions/change_builder.h"
#include "sql/ast_ddl.h"

// Plans the statements on materialized views, and adapts views to the changes of their tables.
namespace twinleaf::ddl {

// Fails unless `query` has only clauses that a materialized view supports.
Status CheckMaterializedQuery(const sql::Query& query);

// `view` is the valid ordinary view that the statement describes.
Status PlanMaterializedView(const catalog::View& view, ChangeBuilder& builder);
Status PlanMaterializedViewDrop(const sql::DropTables& statement, ChangeBuilder& builder);

// Fails if the qualified `name` is a materialized view, to which `operation` does not apply.
Status RefuseMaterializedView(const sql::TableName& name, std::string_view operation,
                              const ChangeBuilder& builder);

// `rename` returns the new name of a column, or nothing if it is dropped, which is an error.
Status RenameViewInputs(
    catalog::Table& table,
    const std::function<std::optional<std::string>(const std::string&)>& rename);

// Gives new storage to the views whose input differs between `old_table` and `table`. The leaves
// build those after the job. Fails if a view does not support the new types.
Status ReplaceOutdatedViews(const catalog::Table& old_table, catalog::Table& table,
                            ChangeBuilder& builder);

}  // namespace twinleaf::ddl

#endif  // TWINLEAF_DDL_DEFINITIONS_MATERIALIZED_VIEWS_H_
