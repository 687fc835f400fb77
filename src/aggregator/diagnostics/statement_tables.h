#ifndef TWINLEAF_AGGREGATOR_DIAGNOSTICS_STATEMENT_TABLES_H_
#define TWINLEAF_AGGREGATOR_DIAGNOSTICS_STATEMENT_TABLES_H_

#include <vector>

#include "aggregator/session/session.h"
#include "sql/ast.h"

// The statement statistics of the whole cluster, as tables.
namespace twinleaf::aggregator {

// Each of these needs the PROCESS privilege, asks all aggregator threads, and adds a warning if one
// does not answer. introspection/server_tables.cc lists the columns.
StatusOr<std::vector<PeerReply>> CollectShapes(Session& session);
StatusOr<std::vector<Row>> ListStatementStatistics(Session& session);
StatusOr<std::vector<Row>> ListDigestSummaries(Session& session);

// Returns whether `table` of the session is one of those two, which TRUNCATE TABLE resets.
bool IsStatementStatisticsTable(const sql::TableName& table, const Session& session);

// Also needs the DROP privilege for all databases.
Status ResetStatementStatistics(Session& session);

}  // namespace twinleaf::aggregator

#endif  // TWINLEAF_AGGREGATOR_DIAGNOSTICS_STATEMENT_TABLES_H_
