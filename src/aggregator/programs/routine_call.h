#ifndef TWINLEAF_AGGREGATOR_PROGRAMS_ROUTINE_CALL_H_
#define TWINLEAF_AGGREGATOR_PROGRAMS_ROUTINE_CALL_H_

#include <cstddef>
#include <string_view>

#include "aggregator/statements/handlers.h"
#include "sql/ast.h"

namespace twinleaf::aggregator {

// Of the routines that run inside each other, whether they are recursive or not.
inline constexpr size_t kMaxCallDepth = 256;

// Runs CALL. `plan_key` is as for EvaluateOperands().
Status CallProcedure(const sql::CallStatement& call, std::string_view plan_key,
                     const Request& request);

// Only for Session::CallStoredFunction().
StatusOr<Value> CallFunction(const expression::StoredFunctionCall& call, Session& session);

}  // namespace twinleaf::aggregator

#endif  // TWINLEAF_AGGREGATOR_PROGRAMS_ROUTINE_CALL_H_
