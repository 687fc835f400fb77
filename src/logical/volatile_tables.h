#ifndef TWINLEAF_LOGICAL_VOLATILE_TABLES_H_
#define TWINLEAF_LOGICAL_VOLATILE_TABLES_H_

#include "logical/statement.h"

// MySQL fills a derived table with RAND(), UUID() or an assignment once, before it reads any of its
// rows. That takes memory on the aggregator, so it is done only where a result can depend on it.
namespace twinleaf::logical {

// Sets Source::is_read_once for the uncorrelated volatile derived tables of `subquery`, and
// `subquery.is_deterministic` if nothing else in it varies. MySQL instead merges a simple view, and
// in a SELECT a simple derived table, so a correlated subquery computes those for each lookup.
void MarkVolatileTables(LogicalSubquery& subquery, const LogicalStatement& statement);

// Returns whether the derived table `query` assigns a user variable that is read outside it.
bool AssignsOuterVariable(const LogicalQuery& query, const LogicalStatement& statement);

// Returns whether `value`, or a subquery of it, has a function like RAND().
bool IsVolatile(const Expression& value, const LogicalStatement& statement);

}  // namespace twinleaf::logical

#endif  // TWINLEAF_LOGICAL_VOLATILE_TABLES_H_
