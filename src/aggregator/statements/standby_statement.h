#ifndef TWINLEAF_AGGREGATOR_STATEMENTS_STANDBY_STATEMENT_H_
#define TWINLEAF_AGGREGATOR_STATEMENTS_STANDBY_STATEMENT_H_

#include <string>

#include "aggregator/statements/handlers.h"
#include "base/status.h"

// The caller has checked the privileges. See docs/operations/standby.md.
namespace twinleaf::aggregator {

// Makes this cluster, which must never have had a table, apply the log archive at `location`.
Status StartStandby(const std::string& location, Session& session);

// Waits until this cluster serves the last state of the archive. An interruption withdraws the
// request, and so does a lasting error of the standby.
Status PromoteStandby(Session& session);

// Sends one row if this cluster is a standby.
Status ShowStandbyStatus(const Request& request);

}  // namespace twinleaf::aggregator

#endif  // TWINLEAF_AGGREGATOR_STATEMENTS_STANDBY_STATEMENT_H_
