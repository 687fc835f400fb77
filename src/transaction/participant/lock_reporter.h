#ifndef TWINLEAF_TRANSACTION_PARTICIPANT_LOCK_REPORTER_H_
#define TWINLEAF_TRANSACTION_PARTICIPANT_LOCK_REPORTER_H_

#include "rpc/transport.h"

namespace twinleaf::transaction {

struct Branch;
struct ShardState;

// Keeps the present wait of `victim` among the shard's recent deadlocks.
void RecordDeadlock(ShardState& shard, const Branch& victim);

// Answers each topology::LockQuery with the branches of a shard, their locks and their waits.
class LockReporter {
 public:
  explicit LockReporter(const ShardState* shard);

 private:
  void HandleQuery(const rpc::Message& message) const;

  const ShardState* shard_;
};

}  // namespace twinleaf::transaction

#endif  // TWINLEAF_TRANSACTION_PARTICIPANT_LOCK_REPORTER_H_
