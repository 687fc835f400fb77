#include "cli/status_service.h"

#include <future>
#include <map>
#include <utility>

#include "base/errors.h"
#include "io/linux/linux_runtime.h"
#include "rpc/messenger.h"

namespace twinleaf::cli {
namespace {

using nlohmann::json;

constexpr Duration kRetryPeriod = std::chrono::milliseconds(200);

json DescribeStatus(const topology::ClusterStatus& status) {
  const topology::ClusterState& state = status.map->state();
  std::map<NodeId, int> primary_counts;
  for (const topology::Partition& partition : state.partitions()) {
    ++primary_counts[partition.primary_node_id()];
  }
  json nodes = json::object();
  for (const topology::Node& node : state.nodes()) {
    const auto version = status.map_versions.find(node.id());
    json& entry = nodes[node.name()];
    entry = {{"is_down", node.is_down()},
             {"is_degraded", node.is_degraded()},
             {"is_voter", std::ranges::count(state.voter_ids(), node.id()) > 0},
             {"map_version", version != status.map_versions.end() ? version->second : 0}};
    if (node.role() == topology::Node::AGGREGATOR) {
      entry["is_master"] = node.id() == status.master_id;
    } else {
      const topology::Node* partner = status.map->FindNode(node.partner_id());
      entry["partner"] = partner != nullptr ? json(partner->name()) : json();
      entry["primary_count"] = primary_counts[node.id()];
    }
  }
  return {{"nodes", std::move(nodes)},
          {"map_version", state.version()},
          {"partition_count", state.partitions_size()},
          {"unavailable_partition_count", status.CountUnavailablePartitions()},
          {"single_copy_partition_count", status.CountSingleCopyPartitions()}};
}

}  // namespace

void ServeStatusRequests(rpc::Transport* transport, topology::ControlClient* control) {
  transport->SetHandler(
      rpc::Service::kMonitoring, [transport, control](const rpc::Message& request) {
        if (control->GetMap()->partition_count() == 0) return;
        control->QueryClusterStatus(
            [transport, sender = request.sender](const topology::ClusterStatus& status) {
              transport->SendBytes(
                  sender, rpc::Service::kMonitoring,
                  DescribeStatus(status).dump(-1, ' ', false, json::error_handler_t::replace));
            });
      });
}

StatusOr<json> FetchClusterStatus(const std::vector<std::string>& addresses, Duration timeout) {
  if (addresses.empty()) return MakeError(errors::kNetwork, "no node is running");
  io::LinuxRuntime runtime;
  const io::Environment environment = runtime.CreateLoop("status", io::Runtime::Priority::kNormal);
  rpc::Messenger messenger({.node_id = (*environment.random)() | 1, .boot_id = 1});
  rpc::Transport* transport = messenger.AddShard(kControlShard, environment);

  std::promise<json> promise;
  io::Timer timer(environment.loop);
  transport->SetHandler(rpc::Service::kMonitoring, [&](const rpc::Message& reply) {
    json status = json::parse(reply.payload, nullptr, /*allow_exceptions=*/false);
    if (!timer.is_pending() || !status.is_object()) return;
    promise.set_value(std::move(status));
    timer.Cancel();
  });
  size_t attempt_count = 0;
  const auto send_request = [&] {
    transport->SendToAddress(addresses[attempt_count++ % addresses.size()],
                             rpc::Service::kMonitoring, "");
  };
  send_request();
  timer.StartPeriodic(kRetryPeriod, send_request);

  std::future<json> result = promise.get_future();
  runtime.Start();
  const bool has_reply = result.wait_for(timeout) == std::future_status::ready;
  runtime.Stop();
  if (!has_reply) return MakeError(errors::kNetwork, "no node answered the status request");
  return result.get();
}

}  // namespace twinleaf::cli
