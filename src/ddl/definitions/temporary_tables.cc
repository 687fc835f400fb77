#include "ddl/definitions/temporary_tables.h"

#include <algorithm>
#include <memory>
#include <vector>

#include "base/errors.h"
#include "ddl/definitions/statements.h"
#include "ddl/definitions/table_validator.h"

namespace twinleaf::ddl {
namespace {

Status CheckClauses(const sql::TableElements& elements, const sql::TableOptions& options) {
  if (!elements.foreign_keys.empty())
    return MakeError(errors::kCannotAddForeignKey,
                     "Cannot add foreign key constraint to a temporary table");
  if (std::ranges::count(elements.indexes, sql::IndexDefinition::Kind::kFulltext,
                         &sql::IndexDefinition::kind) != 0)
    return MakeError(errors::kFulltextOnTemporaryTable,
                     "Cannot create FULLTEXT index on temporary table");
  return options.ttl ? MakeUnsupportedError("a temporary table with a TTL") : OkStatus();
}

// Returns the last definition of the job that `statement` would start for a permanent table.
template <typename Statement>
StatusOr<catalog::Table> PlanDefinition(const Statement& statement,
                                        const catalog::CatalogPointer& catalog,
                                        const SessionContext& session, WallTime now) {
  const CatalogSnapshot snapshot{.catalog = catalog};
  ChangeBuilder builder(snapshot, session, now);
  TL_RETURN_IF_ERROR(PlanChange(statement, builder));
  if (builder.job().steps().empty())
    return *catalog->FindTable(statement.table.database, statement.table.name);
  TL_ASSIGN_OR_RETURN(const catalog::TablePointer table,
                      catalog::DecodeTable(builder.job().steps().rbegin()->tables(0).definition()));
  const std::vector<Defect> defects = ListDefects(*table, *catalog);
  if (!defects.empty()) return defects[0].error;
  return *table;
}

}  // namespace

StatusOr<catalog::Table> DefineTemporaryTable(const sql::CreateTable& statement,
                                              const catalog::CatalogPointer& catalog,
                                              const SessionContext& session, WallTime now) {
  TL_RETURN_IF_ERROR(CheckClauses(statement.elements, statement.options));
  return PlanDefinition(statement, catalog, session, now);
}

StatusOr<catalog::Table> RedefineTemporaryTable(const sql::AlterTable& statement,
                                                const catalog::TablePointer& table,
                                                const SessionContext& session, WallTime now) {
  TL_RETURN_IF_ERROR(CheckClauses(statement.added, statement.options));
  return PlanDefinition(statement,
                        std::make_shared<catalog::Catalog>(catalog::Catalog::FromTable(table)),
                        session, now);
}

}  // namespace twinleaf::ddl
