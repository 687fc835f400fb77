#ifndef TWINLEAF_REPLICATION_CATCH_UP_LOG_CATCH_UP_H_
#define TWINLEAF_REPLICATION_CATCH_UP_LOG_CATCH_UP_H_

#include <absl/functional/any_invocable.h>

#include <vector>

#include "replication/pair/replica_stream.h"

namespace twinleaf::replication {

// Feeds the streams whose next record is only in the write-ahead log. The partitions of a shard are
// interleaved there, so it always reads at the earliest offset and one pass serves them all.
class LogCatchUp {
 public:
  using StreamLister = absl::AnyInvocable<std::vector<ReplicaStream*>()>;

  // `list_streams` returns the shard's streams that have a read offset.
  LogCatchUp(ShardContext* context, StreamLister list_streams)
      : context_(context), list_streams_(std::move(list_streams)) {}

  // Reads the next chunk, unless too much of the earlier ones is unacknowledged.
  void Advance();

 private:
  void HandleChunk(storage::LogOffset start, const StatusOr<storage::LogChunk>& chunk);

  ShardContext* context_;
  StreamLister list_streams_;
  bool is_reading_ = false;
};

}  // namespace twinleaf::replication

#endif  // TWINLEAF_REPLICATION_CATCH_UP_LOG_CATCH_UP_H_
