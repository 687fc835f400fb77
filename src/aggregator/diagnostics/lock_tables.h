#ifndef TWINLEAF_AGGREGATOR_DIAGNOSTICS_LOCK_TABLES_H_
#define TWINLEAF_AGGREGATOR_DIAGNOSTICS_LOCK_TABLES_H_

#include <vector>

#include "aggregator/session/session.h"

// MySQL's tables of transactions and row locks, for the whole cluster.
namespace twinleaf::aggregator {

// Sets the fields of `*process` that describe the transaction of `session`.
void DescribeTransaction(const Session& session, Process* process);

// Each of these needs the PROCESS privilege, asks all aggregator and leaf threads, and adds a
// warning if its result is incomplete. introspection/server_tables.cc lists the columns.
StatusOr<std::vector<Row>> ListTransactions(Session& session);     // innodb_trx
StatusOr<std::vector<Row>> ListDataLocks(Session& session);        // data_locks
StatusOr<std::vector<Row>> ListDataLockWaits(Session& session);    // data_lock_waits
StatusOr<std::vector<Row>> ListLockWaitDetails(Session& session);  // innodb_lock_waits
StatusOr<std::vector<Row>> ListDeadlocks(Session& session);        // deadlocks

}  // namespace twinleaf::aggregator

#endif  // TWINLEAF_AGGREGATOR_DIAGNOSTICS_LOCK_TABLES_H_
