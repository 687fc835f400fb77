#ifndef TWINLEAF_AGGREGATOR_DIAGNOSTICS_SLOW_QUERY_LOG_H_
#define TWINLEAF_AGGREGATOR_DIAGNOSTICS_SLOW_QUERY_LOG_H_

#include "aggregator/session/session.h"

namespace twinleaf::aggregator {

// Logs the running statement of `session` without its literals, if the global slow_query_log is on.
// `shape` is null for a statement that has no plan.
void LogSlowStatement(const Session& session, const Shape* shape, const io::PhaseTimer& timer,
                      const Status& status, const ResultWriter& result);

}  // namespace twinleaf::aggregator

#endif  // TWINLEAF_AGGREGATOR_DIAGNOSTICS_SLOW_QUERY_LOG_H_
