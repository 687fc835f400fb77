#include "replication/cache_warmer.h"

#include <algorithm>
#include <chrono>

namespace twinleaf::replication {
namespace {

constexpr Duration kStepPeriod = std::chrono::milliseconds(2);
// A new replica's cache has room, and it may soon serve. Later, the rows displace those of the
// other leaf's own primaries.
constexpr int kFirstPassMinHitCount = 1;
constexpr int kRefreshMinHitCount = 2;
// So two passes take as long as the replacement of the cache's contents.
constexpr uint64_t kFilledSizePerStep = storage::TransferableCache::kExportStepSize / 2;
constexpr uint64_t kMaxPendingSize = 16 * kFilledSizePerStep;

}  // namespace

void CacheWarmer::Advance() {
  if (timer_.is_pending()) return;
  const std::vector<ReplicaStream*> streams = list_streams_();
  const uint64_t pending_size = std::min(cache_.GetFilledSize() - refreshed_size_, kMaxPendingSize);
  if (const auto cold_stream = std::ranges::find(streams, false, &ReplicaStream::has_warm_cache);
      cold_stream != streams.end()) {
    (*cold_stream)->SendCachedRanges(kFirstPassMinHitCount);
  } else if (!streams.empty() && pending_size >= kFilledSizePerStep) {
    refreshed_size_ = cache_.GetFilledSize() - pending_size + kFilledSizePerStep;
    streams[refresh_count_++ % streams.size()]->SendCachedRanges(kRefreshMinHitCount);
  } else {
    return;
  }
  timer_.Start(kStepPeriod, [this] { Advance(); });
}

}  // namespace twinleaf::replication
