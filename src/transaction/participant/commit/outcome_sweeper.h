#ifndef TWINLEAF_TRANSACTION_PARTICIPANT_COMMIT_OUTCOME_SWEEPER_H_
#define TWINLEAF_TRANSACTION_PARTICIPANT_COMMIT_OUTCOME_SWEEPER_H_

#include <memory>

#include "transaction/participant/shard_state.h"
#include "transaction/resolver.h"

namespace twinleaf::transaction {

// Periodically deletes the outcomes that their coordinators have not released: those that have been
// there since the previous sweep and that no participant can still need.
class OutcomeSweeper {
 public:
  // Both arguments must outlive this object.
  OutcomeSweeper(ShardState* shard, Resolver* resolver);

 private:
  void SweepOutcomes(const std::shared_ptr<Partition>& partition);

  ShardState* shard_;
  Resolver* resolver_;
  io::Timer timer_;
};

}  // namespace twinleaf::transaction

#endif  // TWINLEAF_TRANSACTION_PARTICIPANT_COMMIT_OUTCOME_SWEEPER_H_
