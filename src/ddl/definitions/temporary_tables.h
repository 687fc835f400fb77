#ifndef TWINLEAF_DDL_DEFINITIONS_TEMPORARY_TABLES_H_
#define TWINLEAF_DDL_DEFINITIONS_TEMPORARY_TABLES_H_

#include "base/status.h"
#include "catalog/catalog.h"
#include "ddl/context.h"
#include "sql/ast_ddl.h"

// Computes the definitions of temporary tables, which need no job. Their ids are placeholders.
namespace twinleaf::ddl {

// `statement` has a qualified name, and neither LIKE nor a query.
StatusOr<catalog::Table> DefineTemporaryTable(const sql::CreateTable& statement,
                                              const catalog::CatalogPointer& catalog,
                                              const SessionContext& session, WallTime now);

// `statement` has a qualified name and no new one.
StatusOr<catalog::Table> RedefineTemporaryTable(const sql::AlterTable& statement,
                                                const catalog::TablePointer& table,
                                                const SessionContext& session, WallTime now);

}  // namespace twinleaf::ddl

#endif  // TWINLEAF_DDL_DEFINITIONS_TEMPORARY_TABLES_H_
