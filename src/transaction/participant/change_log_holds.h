#ifndef TWINLEAF_TRANSACTION_PARTICIPANT_CHANGE_LOG_HOLDS_H_
#define TWINLEAF_TRANSACTION_PARTICIPANT_CHANGE_LOG_HOLDS_H_

#include <cstdint>
#include <map>
#include <vector>

#include "io/event_loop.h"
#include "topology/change_log_state.h"
#include "transaction/participant/shard_state.h"

namespace twinleaf::transaction {

// Makes a leaf thread retain the records that the indexers of the binary log, and the readers that
// are polling, have yet to read. Nothing is stored: until an indexer reports, all records are held.
class ChangeLogHolds {
 public:
  // `shard` must outlive this object.
  explicit ChangeLogHolds(ShardState* shard) : shard_(shard) {}

  void HandleMapChanged(const topology::ClusterState& state);
  void HandleRequest(const topology::ChangeLogRequest& request);

 private:
  struct ReaderHold {
    Timestamp timestamp = 0;
    bool was_used = true;  // Since the last RemoveIdleReaders().
  };

  void RemoveIdleReaders();
  void ApplyHolds();

  ShardState* shard_;
  uint64_t log_id_ = 0;
  std::vector<Timestamp> indexed_timestamps_;  // By stream. Empty without a readable binary log.
  std::map<uint64_t, ReaderHold> readers_;     // By cursor id.
  io::Timer expiry_timer_{shard_->environment.loop};
};

}  // namespace twinleaf::transaction

#endif  // TWINLEAF_TRANSACTION_PARTICIPANT_CHANGE_LOG_HOLDS_H_
