#ifndef TWINLEAF_REPLICATION_RESTART_AGGREGATOR_POLLER_H_
#define TWINLEAF_REPLICATION_RESTART_AGGREGATOR_POLLER_H_

#include <absl/functional/function_ref.h>

#include <map>
#include <span>

#include "io/environment.h"
#include "replication/messages.pb.h"
#include "rpc/transport.h"
#include "topology/control_client.h"
#include "topology/partition_filter.h"

namespace twinleaf::replication {

// Asks the AcknowledgementTracker of every aggregator shard what it has acknowledged in the
// partitions of this leaf shard, and which map it knows. A restarted copy cannot tell from its own
// disk whether that disk is old.
class AggregatorPoller {
 public:
  // Handles the service kCatchUp of `transport`. `handler` runs when a poll may have a new result.
  AggregatorPoller(const io::Environment& environment, rpc::Transport* transport,
                   topology::ControlClient* control, Task handler);
  AggregatorPoller(const AggregatorPoller&) = delete;
  AggregatorPoller& operator=(const AggregatorPoller&) = delete;

  // Returns whether the aggregators that are up have answered a query sent at `since` or later, and
  // this shard's map is as new as theirs. Asks those that have not. After kVetoTimeout one answer
  // suffices. A leaf that reaches no aggregator has no clients either.
  bool PollWithTimeout(MonotonicTime since);

  // Returns whether every aggregator boot of the map, also one that is down, has closed its links
  // to `fenced_endpoints` and then answered, at `since` or later. Asks those that have not.
  bool PollEveryBoot(MonotonicTime since, std::span<const rpc::Endpoint> fenced_endpoints);

  // Returns whether every aggregator, also one that is down or removed, routes by `map_version` or
  // a later map according to its answer to a query sent at `since` or later. Asks those that have
  // not said so.
  bool PollRouting(MonotonicTime since, uint64_t map_version);

  // Returns the highest position that any answer has held for the partition `id`.
  LogPosition GetAcknowledgedPosition(PartitionId id) const;

 private:
  struct Aggregator {
    MonotonicTime query_time = MonotonicTime::min();
    MonotonicTime answered_query_time = MonotonicTime::min();
    // Of the latest answer.
    BootId boot_id = 0;
    uint64_t map_version = 0;
    // By leaf shard, the time of the last answered query that fenced it.
    std::map<rpc::Endpoint, MonotonicTime> fence_times;
  };
  struct Poll {
    MonotonicTime since;
    bool includes_down_nodes = false;
    std::span<const rpc::Endpoint> fenced_endpoints;
  };

  // Queries the aggregator shards, unless they have answered since `poll.since` and satisfy
  // `is_accepted`. Returns whether all have.
  bool PollAggregators(
      const Poll& poll,
      absl::FunctionRef<bool(const topology::Node&, const Aggregator&)> is_accepted);
  wire::AcknowledgementQuery BuildQuery(const Poll& poll, MonotonicTime now);
  void HandleReply(const rpc::Message& message);

  const io::Environment environment_;
  rpc::Transport* transport_;
  topology::ControlClient* control_;
  Task handler_;
  io::Timer handler_timer_;
  std::map<rpc::Endpoint, Aggregator> aggregators_;
  uint64_t newest_map_version_ = 0;
  topology::PartitionFilter local_partitions_;
  std::map<PartitionId, LogPosition> acknowledged_positions_;
};

}  // namespace twinleaf::replication

#endif  // TWINLEAF_REPLICATION_RESTART_AGGREGATOR_POLLER_H_
