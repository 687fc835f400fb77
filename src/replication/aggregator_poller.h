#ifndef TWINLEAF_REPLICATION_AGGREGATOR_POLLER_H_
#define TWINLEAF_REPLICATION_AGGREGATOR_POLLER_H_

#include <absl/functional/function_ref.h>

#include <map>

#include "io/environment.h"
#include "replication/messages.pb.h"
#include "rpc/transport.h"
#include "topology/control_client.h"

namespace twinleaf::replication {

// Asks the AcknowledgementTracker of every aggregator shard what it has acknowledged in the
// partitions of this leaf shard, and which map it knows. A restarted copy cannot tell from its own
// disk whether that disk is old.
class AggregatorPoller {
 public:
  // Handles the service kCatchUp of `transport`. `handler` runs when Poll() may have a new result.
  AggregatorPoller(const io::Environment& environment, rpc::Transport* transport,
                   topology::ControlClient* control, Task handler);
  AggregatorPoller(const AggregatorPoller&) = delete;
  AggregatorPoller& operator=(const AggregatorPoller&) = delete;

  // Returns whether all aggregators that are up have answered a query sent at `since` or later, and
  // this shard's map is as new as theirs. Repeats the query for those that have not.
  bool Poll(MonotonicTime since);

  // Like Poll(), but stops waiting for silent aggregators kAggregatorQueryTimeout after `since`,
  // once one has answered. A leaf that reaches none has no clients either.
  bool PollBriefly(MonotonicTime since);

  // Returns whether every aggregator, also one that is down, routes by `map_version` or a later map
  // according to its answer to a query sent at `since` or later. Asks those that have not said so.
  bool PollRouting(MonotonicTime since, uint64_t map_version);

  // Returns whether a log that ends at `last` lacks a record that an aggregator has acknowledged.
  // Records from before an operator accepted a loss do not count.
  bool IsLogStale(PartitionId id, LogPosition last) const;

  // Adds evidence from another source that `position` has been committed.
  void RecordPosition(PartitionId id, LogPosition position);

 private:
  struct Aggregator {
    MonotonicTime query_time = MonotonicTime::min();
    MonotonicTime answered_query_time = MonotonicTime::min();
    // Of the latest answer.
    BootId boot_id = 0;
    uint64_t map_version = 0;
  };

  // Queries the shards of the aggregators that are up, unless they have answered since `since` and
  // satisfy `is_accepted`. Returns whether all have.
  bool PollAggregators(
      MonotonicTime since,
      absl::FunctionRef<bool(const topology::Node&, const Aggregator&)> is_accepted);
  wire::AcknowledgementQuery BuildQuery(MonotonicTime now) const;
  void HandleReply(const rpc::Message& message);

  const io::Environment environment_;
  rpc::Transport* transport_;
  topology::ControlClient* control_;
  Task handler_;
  io::Timer handler_timer_;
  std::map<rpc::Endpoint, Aggregator> aggregators_;
  uint64_t newest_map_version_ = 0;
  std::map<PartitionId, LogPosition> acknowledged_positions_;
};

}  // namespace twinleaf::replication

#endif  // TWINLEAF_REPLICATION_AGGREGATOR_POLLER_H_
