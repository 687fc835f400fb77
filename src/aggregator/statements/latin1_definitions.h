#ifndef TWINLEAF_AGGREGATOR_STATEMENTS_LATIN1_DEFINITIONS_H_
#define TWINLEAF_AGGREGATOR_STATEMENTS_LATIN1_DEFINITIONS_H_

#include "sql/ast_ddl.h"

namespace twinleaf::aggregator {

// A table's expressions are bound without a connection. Returns `statement`, of a connection with a
// latin1 collation, with the introducer _latin1 on the string literals of those expressions.
sql::DdlStatement AddLatin1Introducers(sql::DdlStatement statement);

}  // namespace twinleaf::aggregator

#endif  // TWINLEAF_AGGREGATOR_STATEMENTS_LATIN1_DEFINITIONS_H_
