#ifndef TWINLEAF_AGGREGATOR_PROGRAMS_INTERPRETER_H_
#define TWINLEAF_AGGREGATOR_PROGRAMS_INTERPRETER_H_

#include "aggregator/connection/result_writer.h"
#include "aggregator/programs/routine_frame.h"
#include "aggregator/session/session.h"

namespace twinleaf::aggregator {

// Runs the body of the routine of `frame`, which must be the session's innermost one. Result sets
// precede that of `result`. Returns the value of RETURN, NULL for a procedure, or the first error
// that no handler has caught.
StatusOr<Value> InterpretRoutine(RoutineFrame& frame, Session& session, ResultWriter& result);

}  // namespace twinleaf::aggregator

#endif  // TWINLEAF_AGGREGATOR_PROGRAMS_INTERPRETER_H_
