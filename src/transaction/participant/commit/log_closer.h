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

  // Soon closes the partitions that are below `timestamp`, because a reader waits for them.
  void RequestClose(Timestamp timestamp);

 private:
  void ScheduleIdleClose();
  // Leaves out the partitions without a change that have reached `min_timestamp`.
  void ClosePartitions(Timestamp min_timestamp);

  ShardState* shard_;
  int tick_count_ = 0;
  io::Timer idle_timer_;
  Timestamp requested_timestamp_ = 0;
  io::Timer request_timer_{shard_->environment.loop};
};

}  // namespace twinleaf::transaction

#endif  // TWINLEAF_TRANSACTION_PARTICIPANT_COMMIT_LOG_CLOSER_H_
