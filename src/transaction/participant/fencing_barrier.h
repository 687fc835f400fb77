#ifndef TWINLEAF_TRANSACTION_PARTICIPANT_FENCING_BARRIER_H_
#define TWINLEAF_TRANSACTION_PARTICIPANT_FENCING_BARRIER_H_

#include <cstdint>
#include <memory>
#include <vector>

#include "transaction/participant/shard_state.h"

namespace twinleaf::transaction {

// Holds back a request with a fencing token until every commit with a token that it supersedes is
// visible or impossible on this shard. See access::DataSession::SetFencingToken().
class FencingBarrier {
 public:
  explicit FencingBarrier(const ShardState* shard) : shard_(shard) {}

  void HandleMapChanged();

  // Returns whether a request with the nonzero `token` may start.
  bool Admits(uint64_t token);

 private:
  struct LogTail {
    std::shared_ptr<Partition> partition;
    Lsn lsn = 0;
  };

  void DropCommittedTails();

  const ShardState* shard_;
  // The last version of the map in which an aggregator went down, restarted or left.
  uint64_t failure_map_version_ = 0;
  // The records that were in flight when the shard learned of such a version.
  std::vector<LogTail> tails_;
};

}  // namespace twinleaf::transaction

#endif  // TWINLEAF_TRANSACTION_PARTICIPANT_FENCING_BARRIER_H_
