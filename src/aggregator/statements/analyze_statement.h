#ifndef TWINLEAF_AGGREGATOR_STATEMENTS_ANALYZE_STATEMENT_H_
#define TWINLEAF_AGGREGATOR_STATEMENTS_ANALYZE_STATEMENT_H_

#include <string>
#include <vector>

#include "aggregator/statements/handlers.h"
#include "catalog/table.h"
#include "plan/table_statistics.h"

namespace twinleaf::aggregator {

// ANALYZE TABLE under auto_global_indexes. Gives the selective indexes of `table` lookup
// indexes, and drops those of unselective ones. Returns a sentence for each change.
StatusOr<std::vector<std::string>> UpdateLookupIndexes(const catalog::Table& table,
                                                       const plan::TableStatistics& statistics,
                                                       const Request& request);

}  // namespace twinleaf::aggregator

#endif  // TWINLEAF_AGGREGATOR_STATEMENTS_ANALYZE_STATEMENT_H_
