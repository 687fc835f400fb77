#ifndef TWINLEAF_AGGREGATOR_STATEMENTS_VARIABLE_HINTS_H_
#define TWINLEAF_AGGREGATOR_STATEMENTS_VARIABLE_HINTS_H_

#include <absl/functional/function_ref.h>

#include <string_view>

#include "aggregator/connection/result_writer.h"
#include "aggregator/session/session.h"
#include "aggregator/statements/handlers.h"

namespace twinleaf::aggregator {

// Runs `execute` with the system variables that the SET_VAR hints of the statement `text` assign.
// Does not wait before that call. As in MySQL, an invalid hint is a warning.
Status RunWithVariableHints(std::string_view text, sql::Dialect dialect, Session& session,
                            ResultWriter& result, absl::FunctionRef<Status()> execute);

// The same for the session's current statement.
inline Status RunWithVariableHints(const Request& request, absl::FunctionRef<Status()> execute) {
  Session& session = request.session;
  return RunWithVariableHints(session.statement_text(), session.settings().dialect, session,
                              request.result, execute);
}

}  // namespace twinleaf::aggregator

#endif  // TWINLEAF_AGGREGATOR_STATEMENTS_VARIABLE_HINTS_H_
