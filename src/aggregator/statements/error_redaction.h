#ifndef TWINLEAF_AGGREGATOR_STATEMENTS_ERROR_REDACTION_H_
#define TWINLEAF_AGGREGATOR_STATEMENTS_ERROR_REDACTION_H_

#include <span>

#include "aggregator/session/session.h"
#include "base/status.h"
#include "planner/planner.h"

namespace twinleaf::aggregator {

// Foreign keys let a statement with `uses` reach child tables without any privilege on them.
// Removes the definitions and values of such tables from the warnings of `session`, and returns
// `status` without them.
Status RedactChildTables(const Status& status, std::span<const planner::TableUse> uses,
                         Session& session);

}  // namespace twinleaf::aggregator

#endif  // TWINLEAF_AGGREGATOR_STATEMENTS_ERROR_REDACTION_H_
