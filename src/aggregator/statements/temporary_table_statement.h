#ifndef TWINLEAF_AGGREGATOR_STATEMENTS_TEMPORARY_TABLE_STATEMENT_H_
#define TWINLEAF_AGGREGATOR_STATEMENTS_TEMPORARY_TABLE_STATEMENT_H_

#include "aggregator/statements/handlers.h"
#include "sql/ast_ddl.h"

namespace twinleaf::aggregator {

// Returns whether `statement` creates, changes or names a temporary table of `session`.
bool ConcernsTemporaryTable(const sql::DdlStatement& statement, Session& session);

// Executes such a statement, and checks its privileges.
Status ExecuteTemporaryTableStatement(const sql::DdlStatement& statement, const Request& request);

}  // namespace twinleaf::aggregator

#endif  // TWINLEAF_AGGREGATOR_STATEMENTS_TEMPORARY_TABLE_STATEMENT_H_
