#ifndef TWINLEAF_AGGREGATOR_PROGRAMS_CONDITIONS_H_
#define TWINLEAF_AGGREGATOR_PROGRAMS_CONDITIONS_H_

#include "aggregator/programs/program_state.h"
#include "aggregator/session/session.h"
#include "sql/ast_program.h"

// The diagnostics area as stored programs see it. conditions.cc also has SIGNAL, RESIGNAL and
// GET DIAGNOSTICS.
namespace twinleaf::aggregator {

// Returns the session's warnings, followed by its error.
DiagnosticsArea ReadDiagnosticsArea(Session& session);

// Returns the most specific handler of `block` for `condition`, or null.
const sql::ConditionHandler* FindHandler(const sql::BlockStep& block, const Condition& condition);

}  // namespace twinleaf::aggregator

#endif  // TWINLEAF_AGGREGATOR_PROGRAMS_CONDITIONS_H_
