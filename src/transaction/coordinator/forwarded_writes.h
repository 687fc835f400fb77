#ifndef TWINLEAF_TRANSACTION_COORDINATOR_FORWARDED_WRITES_H_
#define TWINLEAF_TRANSACTION_COORDINATOR_FORWARDED_WRITES_H_

#include <span>

#include "transaction/coordinator/cluster_snapshot.h"
#include "transaction/coordinator/session_state.h"

namespace twinleaf::transaction {

// A snapshot stays on its leaf when a partition moves, while later writes go to the new primary.
// For each such partition of `targets`, this copies the writes of `session.transaction` that the
// leaf of `snapshot` still lacks, so that a read there sees them. Must be called on a fiber.
Status CopyForwardedWrites(SessionState& session, const ClusterSnapshot& snapshot,
                           std::span<const access::Target> targets);

}  // namespace twinleaf::transaction

#endif  // TWINLEAF_TRANSACTION_COORDINATOR_FORWARDED_WRITES_H_
