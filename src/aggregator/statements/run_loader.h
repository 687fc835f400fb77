#ifndef TWINLEAF_AGGREGATOR_STATEMENTS_RUN_LOADER_H_
#define TWINLEAF_AGGREGATOR_STATEMENTS_RUN_LOADER_H_

#include <optional>

#include "aggregator/statements/handlers.h"
#include "aggregator/statements/record_batch.h"
#include "catalog/table.h"
#include "execution/statement.h"

namespace twinleaf::aggregator {

// Runs a LOAD DATA `statement` without IGNORE or REPLACE outside any transaction, as
// ddl/load/bulk_load.h describes. Returns nothing, and reads no batch, if that job cannot start.
StatusOr<std::optional<execution::StatementResult>> LoadThroughRuns(
    const sql::Statement& statement, const catalog::TablePointer& table, RecordBatchReader& batches,
    const Request& request);

}  // namespace twinleaf::aggregator

#endif  // TWINLEAF_AGGREGATOR_STATEMENTS_RUN_LOADER_H_
