#ifndef TWINLEAF_TRANSACTION_ENGINE_CEILING_RENEWER_H_
#define TWINLEAF_TRANSACTION_ENGINE_CEILING_RENEWER_H_

#include <chrono>

#include "transaction/engine/shard_state.h"

namespace twinleaf::transaction {

// Keeps the timestamp ceilings of all partitions of a shard ahead of its clock while short reads at
// a timestamp arrive. Otherwise each such read of an idle partition would wait for a sync.
class CeilingRenewer {
 public:
  explicit CeilingRenewer(ShardState* shard) : shard_(*shard), timer_(shard->environment.loop) {}

  void NoteRead() {
    remaining_tick_count_ = CountTicks(std::chrono::seconds(5));
    if (!timer_.is_pending()) timer_.Start({}, [this] { Tick(); });
  }

 private:
  void Tick() {
    const Timestamp timestamp = shard_.clock.CreateTimestamp();
    for (const auto& [id, partition] : shard_.partitions) {
      if (partition->CanAnswer(0)) partition->RaiseCeiling(timestamp);
    }
    if (--remaining_tick_count_ > 0) timer_.Start(kTickPeriod, [this] { Tick(); });
  }

  ShardState& shard_;
  int remaining_tick_count_ = 0;
  io::Timer timer_;
};

}  // namespace twinleaf::transaction

#endif  // TWINLEAF_TRANSACTION_ENGINE_CEILING_RENEWER_H_
