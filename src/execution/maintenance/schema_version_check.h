#ifndef TWINLEAF_EXECUTION_MAINTENANCE_SCHEMA_VERSION_CHECK_H_
#define TWINLEAF_EXECUTION_MAINTENANCE_SCHEMA_VERSION_CHECK_H_

#include <cstdint>
#include <vector>

#include "access/data_session.h"
#include "base/status.h"

namespace twinleaf::execution {

// No table has this id. Its fence is the catalog version that last replaced or dropped a view.
inline constexpr TableId kViewBarrierId = 0;

// Fails with errors::kStaleSchema if a finished schema change has fenced one of `versions`. It is
// for a statement that reaches no leaf with them, and needs only one available partition. Must be
// called on a fiber.
Status CheckSchemaVersions(access::DataClient& client, std::vector<access::TableVersion> versions);

// Returns the timestamp of a snapshot of all partitions. Changes that have ended before the call
// are at or below it, and changes that start after the call are above it. Must be called on a
// fiber.
StatusOr<uint64_t> ReadClusterTimestamp(access::DataClient& client);

}  // namespace twinleaf::execution

#endif  // TWINLEAF_EXECUTION_MAINTENANCE_SCHEMA_VERSION_CHECK_H_
