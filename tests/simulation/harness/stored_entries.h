#ifndef TWINLEAF_TESTS_SIMULATION_HARNESS_STORED_ENTRIES_H_
#define TWINLEAF_TESTS_SIMULATION_HARNESS_STORED_ENTRIES_H_

#include <map>
#include <string>

#include "access/data_session.h"
#include "base/status.h"
#include "catalog/catalog.h"

// Reads the key-value entries below the SQL layer. Call these on a fiber of the client's loop.
namespace twinleaf::simulation {

using StoredEntries = std::map<std::string, std::string, std::less<>>;

StatusOr<StoredEntries> ReadStoredEntries(access::DataClient& client, PartitionId partition);

// Fails unless each row has its key and partition, each public index has exactly the entries of the
// rows, and no entry lies outside the indexes and sequences of `catalog`. Nothing may write
// meanwhile.
Status CheckStoredEntries(access::DataClient& client, const catalog::Catalog& catalog);

// Fails if the log of a materialized view has an entry, even one before the log's start.
Status CheckViewLogsAreMerged(access::DataClient& client, const catalog::Catalog& catalog);

}  // namespace twinleaf::simulation

#endif  // TWINLEAF_TESTS_SIMULATION_HARNESS_STORED_ENTRIES_H_
