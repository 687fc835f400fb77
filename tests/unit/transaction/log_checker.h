#ifndef TWINLEAF_TESTS_UNIT_TRANSACTION_LOG_CHECKER_H_
#define TWINLEAF_TESTS_UNIT_TRANSACTION_LOG_CHECKER_H_

#include "base/status.h"
#include "tests/unit/transaction/scripted_cluster.h"

namespace twinleaf::transaction {

// Reads the logs of an idle `cluster` as a change stream would, and returns the first violation of
// these properties:
// - ChangeDecoder accepts every record, and every change is at or below the closed timestamp.
// - Applying the changes in commit order, with the counter operands, gives the stored rows.
// - Each participant of a committed transaction has one commit record, and all have one timestamp.
// - A reader that starts where the ceiling is at most T gets the same changes above T.
Status CheckLogs(ScriptedCluster& cluster);

}  // namespace twinleaf::transaction

#endif  // TWINLEAF_TESTS_UNIT_TRANSACTION_LOG_CHECKER_H_
