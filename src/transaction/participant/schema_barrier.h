#ifndef TWINLEAF_TRANSACTION_PARTICIPANT_SCHEMA_BARRIER_H_
#define TWINLEAF_TRANSACTION_PARTICIPANT_SCHEMA_BARRIER_H_

#include "transaction/participant/shard_state.h"

namespace twinleaf::transaction {

// Executes and answers `borrowed_request` on the current fiber: raises the barriers, waits for the
// transactions of older versions, and then deletes ranges or ingests a load. `peer` and
// `borrowed_request` need to be valid only until the first wait.
void RaiseSchemaBarriers(ShardState& shard, Peer& peer,
                         const SchemaVersionBarrier& borrowed_request);

}  // namespace twinleaf::transaction

#endif  // TWINLEAF_TRANSACTION_PARTICIPANT_SCHEMA_BARRIER_H_
