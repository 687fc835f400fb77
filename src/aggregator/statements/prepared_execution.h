#ifndef TWINLEAF_AGGREGATOR_STATEMENTS_PREPARED_EXECUTION_H_
#define TWINLEAF_AGGREGATOR_STATEMENTS_PREPARED_EXECUTION_H_

#include <cstdint>
#include <span>
#include <string_view>

#include "aggregator/statements/handlers.h"
#include "aggregator/statements/statement_cache.h"

// Describes and runs the prepared statements of both protocols. types/parameter_type.h has the
// rules for their parameters. Call these on a fiber, inside a statement of the session.
namespace twinleaf::aggregator {

// Checks a statement that is being prepared. Returns null if it has no plan before it runs.
StatusOr<PlanPointer> DescribePrepared(const PreparedText& prepared, Session& session);

// Text is held as UTF-8, but a parameter in place of a binary string has the bytes of a latin1
// connection. The parameters at `blob_indexes`, which ascend, are bytes already.
Status EncodeLatin1Parameters(const PreparedText& prepared, const PreparedSettings& settings,
                              Session& session, std::span<const uint32_t> blob_indexes,
                              Row& parameters);

Status ExecutePrepared(const PreparedText& prepared, const PreparedSettings& settings,
                       const Request& request);

}  // namespace twinleaf::aggregator

#endif  // TWINLEAF_AGGREGATOR_STATEMENTS_PREPARED_EXECUTION_H_
