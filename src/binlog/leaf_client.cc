#include "binlog/leaf_client.h"

#include <algorithm>
#include <chrono>
#include <set>
#include <utility>

#include "base/errors.h"
#include "transaction/timed_wait.h"

namespace twinleaf::binlog {

LeafClient::Call::Call(LeafClient* client, rpc::Endpoint receiver,
                       topology::ChangeLogRequest request, io::FiberEvent* event)
    : client_(client), id_(++client->last_request_id_), receiver_(receiver), event_(event) {
  client->calls_[id_] = this;
  request.set_request_id(id_);
  client->transport_->SendProtobuf(receiver, rpc::Service::kChangeLog, request);
}

void LeafClient::Call::Finish() {
  is_finished_ = true;
  event_->Notify();
}

LeafClient::LeafClient(rpc::Transport* transport)
    : transport_(transport), last_request_id_(transport->GetBootId()) {
  transport->SetHandler(rpc::Service::kChangeLog, [this](const rpc::Message& message) {
    topology::ChangeLogReply reply;
    if (!rpc::ParseProtobuf(message, reply)) return;
    const auto entry = calls_.find(reply.request_id());
    if (entry == calls_.end()) return;
    entry->second->reply_ = std::move(reply);
    entry->second->Finish();
  });
  transport->AddLinkFailureHandler([this](rpc::Endpoint peer) {
    for (const auto& [id, call] : calls_) {
      if (call->receiver_ == peer) call->Finish();
    }
  });
}

StatusOr<Timestamp> ReadLeafClocks(const ReaderContext& context,
                                   std::span<const PartitionId> partitions,
                                   uint64_t min_catalog_version) {
  constexpr Duration kRequestTimeout = std::chrono::seconds(2);
  std::set<PartitionId> remaining(partitions.begin(), partitions.end());
  Timestamp timestamp = 0;
  TL_RETURN_IF_ERROR(context.RunWithRetries([&] {
    const topology::ClusterMapPointer map = context.GetMap();
    io::FiberEvent event;
    std::map<rpc::Endpoint, LeafClient::Call> calls;
    for (const PartitionId id : remaining) {
      if (const auto primary = map->FindPrimary(id)) {
        calls.try_emplace(*primary, &context.leaves, *primary, topology::ChangeLogRequest(),
                          &event);
      }
    }
    transaction::WaitUntil(context.resources.environment.loop, event, kRequestTimeout, [&] {
      return std::ranges::all_of(calls, [](const auto& call) { return call.second.is_finished(); });
    });
    for (auto& [endpoint, call] : calls) {
      const std::optional<topology::ChangeLogReply>& reply = call.reply();
      if (!reply || reply->catalog_version() < min_catalog_version) continue;
      timestamp = std::max(timestamp, reply->clock());
      for (const PartitionId id : reply->served_partition_ids()) remaining.erase(id);
    }
    if (remaining.empty()) return OkStatus();
    return MakeError(errors::kRetryable, "Partition {} is unavailable", *remaining.begin());
  }));
  return timestamp;
}

}  // namespace twinleaf::binlog
