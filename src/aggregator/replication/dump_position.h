#ifndef TWINLEAF_AGGREGATOR_REPLICATION_DUMP_POSITION_H_
#define TWINLEAF_AGGREGATOR_REPLICATION_DUMP_POSITION_H_

#include "aggregator/session/session.h"
#include "base/gtid_set.h"

namespace twinleaf::aggregator {

// Checks the value of a SET GLOBAL gtid_purged in `session`. All tables of a source share one
// position, so this fails with error 3546 if a dump has another position than existing rows, or
// than a dump that another session is loading.
// A dump turns sql_log_bin off first. Other sessions can add any set, to skip transactions.
Status CheckDumpPosition(const GtidSet& dump_gtids, Session& session);

// A newer dump is accepted while all tables are empty, and only its statements show which of them
// it covers. So this fails with error 3546 if a channel could skip the rows of such a table.
Status CheckDumpCoversTables(Session& session);

}  // namespace twinleaf::aggregator

#endif  // TWINLEAF_AGGREGATOR_REPLICATION_DUMP_POSITION_H_
