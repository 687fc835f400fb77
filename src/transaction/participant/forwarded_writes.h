#ifndef TWINLEAF_TRANSACTION_PARTICIPANT_FORWARDED_WRITES_H_
#define TWINLEAF_TRANSACTION_PARTICIPANT_FORWARDED_WRITES_H_

#include "transaction/participant/shard_state.h"

// The shards' part of CopyForwardedWrites().
namespace twinleaf::transaction {

// Answers `request` on the primary.
void SendWrites(const ShardState& shard, Peer& peer, const FetchWrites& request);

// Extends Snapshot::forwarded_writes on the former primary. An error changes nothing.
Status AddWritesToSnapshot(Peer& peer, const StoreWrites& request);

}  // namespace twinleaf::transaction

#endif  // TWINLEAF_TRANSACTION_PARTICIPANT_FORWARDED_WRITES_H_
