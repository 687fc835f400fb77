#ifndef TWINLEAF_TRANSACTION_ENGINE_READ_COALESCER_H_
#define TWINLEAF_TRANSACTION_ENGINE_READ_COALESCER_H_

#include <absl/container/flat_hash_map.h>

#include <list>
#include <string>

#include "transaction/engine/shard_state.h"

namespace twinleaf::transaction {

// Limits the runs of one read that are in progress at a time. Further requests queue, and share a
// run that starts after they have arrived. Without it, the readers of a hot row would take all
// fibers while one of its writers waits for a failover, and then stall the shard's loop.
class ReadCoalescer {
 public:
  struct QueuedRead {
    QueuedRead(ShardState* shard, Peer& peer, const Call& call)
        : operation(shard, peer, call.request_id),
          request_id(call.request_id),
          window_size(call.window_size) {}

    Operation operation;
    const Operation::Wait wait{&operation};
    // The fields in which the calls of one key differ.
    const uint64_t request_id;
    const uint64_t window_size;
  };
  using Queue = std::list<QueuedRead>;

  // Returns equal keys for calls that have the same answer in one state. The key is empty if the
  // call cannot share a run.
  static std::string MakeKey(const Call& call, const CachedProgram& program);

  // Returns null if a run may start, which EndRun() must follow. Otherwise the caller adds its
  // request to the result.
  Queue* StartRun(const std::string& key);
  // Returns the requests that have queued.
  Queue EndRun(const std::string& key);

 private:
  struct Entry {
    int run_count = 0;
    Queue queue;
  };

  absl::flat_hash_map<std::string, Entry> entries_;
};

}  // namespace twinleaf::transaction

#endif  // TWINLEAF_TRANSACTION_ENGINE_READ_COALESCER_H_
