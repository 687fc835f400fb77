#ifndef TWINLEAF_REPLICATION_CACHE_WARMER_H_
#define TWINLEAF_REPLICATION_CACHE_WARMER_H_

#include <absl/functional/any_invocable.h>

#include <vector>

#include "replication/replica_stream.h"

namespace twinleaf::replication {

// Sends the hot rows of a shard's cache to the replicas of its primaries, which get no reads of
// their own. A new replica gets them all at once. After that, the rate follows the rate at which
// the cache changes. See journal/cache-warming.md.
class CacheWarmer {
 public:
  using StreamLister = absl::AnyInvocable<std::vector<ReplicaStream*>()>;

  // `list_streams` returns the shard's streams for which CanSendCachedRanges() holds.
  CacheWarmer(ShardContext* context, StreamLister list_streams)
      : cache_(context->store->GetCache()),
        list_streams_(std::move(list_streams)),
        timer_(context->environment.loop) {}

  // Starts sending unless it is doing so already.
  void Advance();

 private:
  storage::TransferableCache& cache_;
  StreamLister list_streams_;
  uint64_t refreshed_size_ = 0;  // The part of GetFilledSize() that has had its steps.
  size_t refresh_count_ = 0;
  io::Timer timer_;
};

}  // namespace twinleaf::replication

#endif  // TWINLEAF_REPLICATION_CACHE_WARMER_H_
