#ifndef TWINLEAF_TRANSACTION_PARTICIPANT_COMMIT_LOG_CLOSER_H_
#define TWINLEAF_TRANSACTION_PARTICIPANT_COMMIT_LOG_CLOSER_H_

#include "transaction/participant/shard_state.h"

namespace twinleaf::transaction {

// Appends the close records of a shard's partitions: 100 ms after a change, and otherwise once in
// EngineOptions::idle_close_period. They are lazy and appended together, so they share one sync,
// and under load they need none of their own. See journal/design/typed-log-records.md.
class LogCloser {
 public:
  // `shard` must outlive this object.
  explicit LogCloser(ShardState* shard);

  // Returns whether further ticks are needed.
  bool Tick();

 private:
  void ClosePartitions(bool includes_idle_partitions);

  ShardState* shard_;
  int tick_count_ = 0;
  io::Timer idle_timer_;
};

}  // namespace twinleaf::transaction

#endif  // TWINLEAF_TRANSACTION_PARTICIPANT_COMMIT_LOG_CLOSER_H_
