#ifndef TWINLEAF_AGGREGATOR_PROGRAMS_EMBEDDED_STATEMENTS_H_
#define TWINLEAF_AGGREGATOR_PROGRAMS_EMBEDDED_STATEMENTS_H_

#include <span>
#include <string_view>
#include <vector>

#include "aggregator/programs/routine_frame.h"
#include "aggregator/statements/handlers.h"
#include "sql/ast_program.h"

// Runs the statements and expressions of a stored program as those of a client run, through the
// thread's plan cache. `request.parameters` has the variables of their sql::PlanInputs.
namespace twinleaf::aggregator {

// Returns the value of each of `expressions`. Their plan is cached unless `plan_key` is empty.
// Literals, variables and parameters need none.
StatusOr<std::vector<TypedValue>> EvaluateOperands(
    std::span<const sql::ExpressionPointer> expressions, std::string_view plan_key,
    const Request& request);

Status ExecuteEmbedded(const sql::EmbeddedStatement& embedded, const Request& request);

// Gives the rows of the query `embedded` to `sink`, and returns their types.
StatusOr<std::vector<DataType>> RunEmbeddedQuery(const sql::EmbeddedStatement& embedded,
                                                 const Request& request,
                                                 execution::ResultSink& sink);

}  // namespace twinleaf::aggregator

#endif  // TWINLEAF_AGGREGATOR_PROGRAMS_EMBEDDED_STATEMENTS_H_
