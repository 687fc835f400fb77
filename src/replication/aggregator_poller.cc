#include "replication/aggregator_poller.h"

#include <algorithm>

#include "replication/section.h"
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

bool AggregatorPoller::Poll(MonotonicTime since) {
  return PollAggregators(since, [](const topology::Node&, const Aggregator&) { return true; }) &&
         control_->GetMap()->version() >= newest_map_version_;
}

bool AggregatorPoller::PollRouting(MonotonicTime since, uint64_t map_version) {
  const auto is_down_aggregator = [](const topology::Node& node) {
    return node.role() == topology::Node::AGGREGATOR && node.is_down();
  };
  // A boot that the map does not name can have more shards than the map says.
  return std::ranges::none_of(control_->GetMap()->state().nodes(), is_down_aggregator) &&
         PollAggregators(since, [&](const topology::Node& node, const Aggregator& aggregator) {
           return aggregator.boot_id == node.boot_id() && aggregator.map_version >= map_version;
         });
}

bool AggregatorPoller::PollAggregators(
    MonotonicTime since,
    absl::FunctionRef<bool(const topology::Node&, const Aggregator&)> is_accepted) {
  const MonotonicTime now = environment_.clock->GetMonotonicTime();
  const topology::ClusterMap& map = *control_->GetMap();
  bool is_complete = true;
  wire::AcknowledgementQuery query;
  for (const topology::Node& node : map.state().nodes()) {
    if (node.role() != topology::Node::AGGREGATOR || node.is_down()) continue;
    for (uint32_t shard = 0; shard < node.shard_count(); ++shard) {
      const rpc::Endpoint endpoint{node.id(), static_cast<ShardIndex>(shard)};
      Aggregator& aggregator = aggregators_[endpoint];
      if (aggregator.answered_query_time >= since && is_accepted(node, aggregator)) continue;
      is_complete = false;
      const bool is_answered = aggregator.answered_query_time >= aggregator.query_time;
      if (aggregator.query_time >= since &&
          aggregator.query_time > now - (is_answered ? kHandlerDelay : 2 * kTickPeriod)) {
        continue;
      }
      aggregator.query_time = now;
      if (query.partition_ids().empty()) query = BuildQuery(now);
      transport_->SendProtobuf(endpoint, rpc::Service::kCatchUp, query);
    }
  }
  return is_complete;
}

bool AggregatorPoller::PollBriefly(MonotonicTime since) {
  return Poll(since) ||
         (environment_.clock->GetMonotonicTime() >= since + kAggregatorQueryTimeout &&
          newest_map_version_ > 0 && control_->GetMap()->version() >= newest_map_version_);
}

bool AggregatorPoller::IsLogStale(PartitionId id, LogPosition last) const {
  const auto acknowledged = acknowledged_positions_.find(id);
  return acknowledged != acknowledged_positions_.end() && last < acknowledged->second &&
         acknowledged->second.epoch >= control_->GetMap()->GetPartition(id).loss_epoch();
}

wire::AcknowledgementQuery AggregatorPoller::BuildQuery(MonotonicTime now) const {
  wire::AcknowledgementQuery query;
  query.set_send_time(now.time_since_epoch().count());
  const topology::ClusterMap& map = *control_->GetMap();
  query.set_map_version(map.version());
  const rpc::Endpoint local = transport_->GetLocalEndpoint();
  for (PartitionId id = 0; id < map.partition_count(); ++id) {
    const topology::Copy* copy = topology::FindCopy(map.GetPartition(id), local.node_id);
    if (copy != nullptr && copy->shard() == local.shard) query.add_partition_ids(id);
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
    RecordPosition(reply.query().partition_ids(i), DecodePosition(reply.positions(i)));
  }
  Aggregator& aggregator = aggregators_[message.sender];
  if (const MonotonicTime query_time{Duration(reply.query().send_time())};
      query_time >= aggregator.answered_query_time) {
    aggregator.answered_query_time = query_time;
    aggregator.boot_id = message.sender_boot_id;
    aggregator.map_version = reply.map_version();
  }
  newest_map_version_ = std::max(newest_map_version_, reply.map_version());
  if (reply.map_version() > control_->GetMap()->version()) {
    control_->ReportNewerMap(message.sender.node_id, reply.map_version());
  }
  if (!handler_timer_.is_pending()) handler_timer_.Start(kHandlerDelay, [this] { handler_(); });
}

void AggregatorPoller::RecordPosition(PartitionId id, LogPosition position) {
  LogPosition& acknowledged = acknowledged_positions_[id];
  acknowledged = std::max(acknowledged, position);
}

}  // namespace twinleaf::replication
