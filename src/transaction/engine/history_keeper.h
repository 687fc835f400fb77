#ifndef TWINLEAF_TRANSACTION_ENGINE_HISTORY_KEEPER_H_
#define TWINLEAF_TRANSACTION_ENGINE_HISTORY_KEEPER_H_

#include <memory>
#include <vector>

#include "transaction/engine/shard_state.h"

namespace twinleaf::transaction {

// Maintains the version histories of a shard's partitions for lazy snapshots, also of those that
// have just moved away.
class HistoryKeeper {
 public:
  explicit HistoryKeeper(ShardState* shard) : shard_(*shard), timer_(shard->environment.loop) {}

  // Until the first call, the shard keeps no history and pays nothing for it.
  void Enable();
  bool is_enabled() const { return is_enabled_; }

  void HandlePrimaryStarted(Partition& partition);
  void HandlePrimaryStopped(const std::shared_ptr<Partition>& partition);

  // Returns a term of `id` that has ended by a move after a snapshot at `timestamp` began, which
  // was at `start_time` or earlier. Returns null if there is none.
  std::shared_ptr<Partition> FindFormerTerm(PartitionId id, Timestamp timestamp,
                                            MonotonicTime start_time) const;

 private:
  void StartSegment(Partition& partition, std::shared_ptr<storage::RowReader> rows) const;
  void Tick();

  ShardState& shard_;
  bool is_enabled_ = false;
  std::vector<std::shared_ptr<Partition>> former_terms_;  // Oldest first.
  MemoryReservation memory_;                              // As of the last tick.
  io::Timer timer_;
};

}  // namespace twinleaf::transaction

#endif  // TWINLEAF_TRANSACTION_ENGINE_HISTORY_KEEPER_H_
