#ifndef TWINLEAF_AGGREGATOR_PROGRAMS_FUNCTION_CALL_H_
#define TWINLEAF_AGGREGATOR_PROGRAMS_FUNCTION_CALL_H_

#include "aggregator/session/session.h"
#include "aggregator/statements/statement_cache.h"
#include "execution/statement.h"

// The statements of a stored function run inside the statement that calls it. They share its
// catalog version, snapshot and commit, and run again if it does.
namespace twinleaf::aggregator {

// Runs `plan`, which calls stored functions.
StatusOr<execution::StatementResult> ExecuteWithFunctions(const ExecutablePlan& plan,
                                                          execution::StatementContext& context,
                                                          execution::ResultSink* sink,
                                                          Session& session);

// Prepares the `context` of a statement of a function. Fails if `plan` conflicts with a caller's.
Status NestInCallingStatement(const ExecutablePlan& plan, execution::StatementContext& context,
                              Session& session);

}  // namespace twinleaf::aggregator

#endif  // TWINLEAF_AGGREGATOR_PROGRAMS_FUNCTION_CALL_H_
