#ifndef TWINLEAF_TRANSACTION_PARTICIPANT_VERSIONS_WRITE_CONFLICTS_H_
#define TWINLEAF_TRANSACTION_PARTICIPANT_VERSIONS_WRITE_CONFLICTS_H_

#include <string>

#include "transaction/participant/shard_state.h"

namespace twinleaf::transaction {

// Returns the part of Reply::write_conflicts for the keys that `call` has just written in `branch`.
// A key counts if its latest committed value is not known to equal that of the call's snapshot.
// `branch` must be running, because the fiber can wait for a worker.
std::string FindWriteConflicts(ShardState& shard, const Branch& branch, const WriteCall& call);

}  // namespace twinleaf::transaction

#endif  // TWINLEAF_TRANSACTION_PARTICIPANT_VERSIONS_WRITE_CONFLICTS_H_
