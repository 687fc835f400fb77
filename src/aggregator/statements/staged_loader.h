#ifndef TWINLEAF_AGGREGATOR_STATEMENTS_STAGED_LOADER_H_
#define TWINLEAF_AGGREGATOR_STATEMENTS_STAGED_LOADER_H_

#include <optional>

#include "aggregator/statements/handlers.h"
#include "aggregator/statements/record_batch.h"
#include "catalog/table.h"
#include "execution/statement.h"

namespace twinleaf::aggregator {

// Runs a LOAD DATA `statement` outside any transaction, as ddl/load/staged_load.h describes. It
// serves IGNORE and REPLACE, which must see the earlier rows of the file. Returns nothing, and
// reads no batch, if `table` cannot be loaded in this way.
StatusOr<std::optional<execution::StatementResult>> LoadThroughStaging(
    const sql::Statement& statement, const catalog::TablePointer& table, RecordBatchReader& batches,
    const Request& request);

}  // namespace twinleaf::aggregator

#endif  // TWINLEAF_AGGREGATOR_STATEMENTS_STAGED_LOADER_H_
