#ifndef TWINLEAF_TRANSACTION_RECOVERY_MESSAGES_H_
#define TWINLEAF_TRANSACTION_RECOVERY_MESSAGES_H_

#include <string_view>

#include "base/time.h"
#include "transaction/protocol/transaction_id.h"
#include "transaction/recovery/recovery.pb.h"

// Functions on the messages of recovery.proto.
namespace twinleaf::transaction::recovery {

Id EncodeId(TransactionId id);
inline TransactionId DecodeId(const Id& id) { return {id.coordinator_id(), id.start_timestamp()}; }

// Returns the time of the fastest wall clock of the cluster at `timestamp`, approximately.
WallTime EstimateWallTime(Timestamp timestamp);

// Returns false only if the participants of `transaction` are known and lack `partition`.
bool MayInvolve(const Transaction& transaction, PartitionId partition);

// Returns whether the partition of `interval` may have had `commit` and lost it.
bool MayContainCommit(const LostInterval& interval, const Transaction& commit);

// Adds the puts and deletions of `batch` that the key prefixes of `request` select.
void AddWrites(std::string_view batch, const Request& request, Transaction& transaction);

}  // namespace twinleaf::transaction::recovery

#endif  // TWINLEAF_TRANSACTION_RECOVERY_MESSAGES_H_
