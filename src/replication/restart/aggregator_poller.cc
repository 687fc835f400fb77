#include "replication/restart/aggregator_poller.h"

#include <algorithm>

#include "replication/pair/partition_message.h"
#include "replication/timing.h"
#include "topology/partition_rules.h"

namespace twinleaf::replication {
namespace {

// The replies of many aggregators share one run of the handler.
constexpr Duration kHandlerDelay = std::chrono::milliseconds(2);

}  // namespace

AggregatorPoller::AggregatorPoller(const io::Environment& environment, rpc::Transport* transport,
                                   topology::ControlClient* control, Task handler)
    : environment_(environment),
      transport_(transport),
      control_(control),
      handler_(std::move(handler)),
      handler_timer_(environment.loop) {
  transport->SetHandler(rpc::Service::kCatchUp,
                        [this](const rpc::Message& message) { HandleReply(message); });
}

bool AggregatorPoller::PollWithTimeout(MonotonicTime since) {
  const bool is_complete =
      PollAggregators({since}, [](const topology::Node&, const Aggregator&) { return true; });
  const bool is_timed_out =
      newest_map_version_ > 0 && environment_.clock->GetMonotonicTime() >= since + kVetoTimeout;
  return (is_complete || is_timed_out) && control_->GetMap()->version() >= newest_map_version_;
}

bool AggregatorPoller::PollEveryBoot(MonotonicTime since,
                                     std::span<const rpc::Endpoint> fenced_endpoints) {
  bool is_boot_missing = false;
  const auto has_fenced = [&](const topology::Node& node, const Aggregator& aggregator) {
    is_boot_missing |= aggregator.boot_id != node.boot_id();
    return std::ranges::all_of(fenced_endpoints, [&](rpc::Endpoint endpoint) {
      const auto fence_time = aggregator.fence_times.find(endpoint);
      return fence_time != aggregator.fence_times.end() && fence_time->second >= since;
    });
  };
  return PollAggregators({since, /*includes_down_nodes=*/true, fenced_endpoints}, has_fenced) &&
         !is_boot_missing;
}

bool AggregatorPoller::PollRouting(MonotonicTime since, uint64_t map_version) {
  const auto is_down_aggregator = [](const topology::Node& node) {
    return node.role() == topology::Node::AGGREGATOR && node.is_down();
  };
  const topology::ClusterState& state = control_->GetMap()->state();
  // A removed aggregator that is cut off still routes by a map that lists it.
  if (std::ranges::count(state.removed_nodes(), topology::Node::AGGREGATOR,
                         &topology::Node::role) != 0) {
    return false;
  }
  // A boot that the map does not name can have more shards than the map says.
  return std::ranges::none_of(state.nodes(), is_down_aggregator) &&
         PollAggregators({since}, [&](const topology::Node& node, const Aggregator& aggregator) {
           return aggregator.boot_id == node.boot_id() && aggregator.map_version >= map_version;
         });
}

bool AggregatorPoller::PollAggregators(
    const Poll& poll,
    absl::FunctionRef<bool(const topology::Node&, const Aggregator&)> is_accepted) {
  const MonotonicTime now = environment_.clock->GetMonotonicTime();
  const topology::ClusterMap& map = *control_->GetMap();
  bool is_complete = true;
  wire::AcknowledgementQuery query;
  for (const topology::Node& node : map.state().nodes()) {
    if (node.role() != topology::Node::AGGREGATOR) continue;
    if (node.is_down() && !poll.includes_down_nodes) continue;
    for (uint32_t shard = 0; shard < node.shard_count(); ++shard) {
      const rpc::Endpoint endpoint{node.id(), static_cast<ShardIndex>(shard)};
      Aggregator& aggregator = aggregators_[endpoint];
      if (aggregator.answered_query_time >= poll.since && is_accepted(node, aggregator)) continue;
      is_complete = false;
      const bool is_answered = aggregator.answered_query_time >= aggregator.query_time;
      if (aggregator.query_time >= poll.since &&
          aggregator.query_time > now - (is_answered ? kHandlerDelay : 2 * kTickPeriod)) {
        continue;
      }
      aggregator.query_time = now;
      if (query.partition_ids().empty()) query = BuildQuery(poll, now);
      transport_->SendProtobuf(endpoint, rpc::Service::kCatchUp, query);
    }
  }
  return is_complete;
}

LogPosition AggregatorPoller::GetAcknowledgedPosition(PartitionId id) const {
  const auto acknowledged = acknowledged_positions_.find(id);
  return acknowledged == acknowledged_positions_.end() ? LogPosition{} : acknowledged->second;
}

wire::AcknowledgementQuery AggregatorPoller::BuildQuery(const Poll& poll, MonotonicTime now) {
  wire::AcknowledgementQuery query;
  for (const rpc::Endpoint endpoint : poll.fenced_endpoints) {
    wire::AcknowledgementQuery::Endpoint* encoded = query.add_fenced_endpoints();
    encoded->set_node_id(endpoint.node_id);
    encoded->set_shard(endpoint.shard);
  }
  query.set_send_time(now.time_since_epoch().count());
  const topology::ClusterMap& map = *control_->GetMap();
  query.set_map_version(map.version());
  const rpc::Endpoint local = transport_->GetLocalEndpoint();
  for (const PartitionId id : local_partitions_.SelectPartitionsOn(map, local)) {
    query.add_partition_ids(id);
  }
  return query;
}

void AggregatorPoller::HandleReply(const rpc::Message& message) {
  wire::AcknowledgementReply reply;
  if (!ParsePayload(message.payload, &reply) || reply.leaf_boot_id() != transport_->GetBootId() ||
      reply.positions_size() != reply.query().partition_ids_size()) {
    return;
  }
  for (int i = 0; i < reply.positions_size(); ++i) {
    LogPosition& position = acknowledged_positions_[reply.query().partition_ids(i)];
    position = std::max(position, DecodePosition(reply.positions(i)));
  }
  Aggregator& aggregator = aggregators_[message.sender];
  if (const MonotonicTime query_time{Duration(reply.query().send_time())};
      query_time >= aggregator.answered_query_time) {
    aggregator.answered_query_time = query_time;
    aggregator.boot_id = message.sender_boot_id;
    aggregator.map_version = reply.map_version();
    for (const auto& endpoint : reply.query().fenced_endpoints()) {
      aggregator.fence_times[DecodeEndpoint(endpoint)] = query_time;
    }
  }
  newest_map_version_ = std::max(newest_map_version_, reply.map_version());
  if (reply.map_version() > control_->GetMap()->version()) {
    control_->ReportNewerMap(message.sender.node_id, reply.map_version());
  }
  if (!handler_timer_.is_pending()) handler_timer_.Start(kHandlerDelay, [this] { handler_(); });
}

}  // namespace twinleaf::replication
