#include "aggregator/peer_service.h"

#include <utility>

namespace twinleaf::aggregator {
namespace {

constexpr Duration kReplyTimeout = std::chrono::seconds(2);

}  // namespace

PeerService::PeerService(const SqlThreadResources& resources, RequestHandler handler)
    : resources_(resources),
      handler_(std::move(handler)),
      next_request_id_((*resources.environment.random)()) {
  resources.transport->SetHandler(rpc::Service::kMonitoring,
                                  [this](const rpc::Message& message) { HandleMessage(message); });
}

PeerService::Replies PeerService::Broadcast(const PeerRequest& request,
                                            std::optional<uint32_t> ordinal) {
  PeerMessage message;
  message.set_request_id(next_request_id_++);
  *message.mutable_request() = request;
  PendingRequest& pending = pending_requests_[message.request_id()];
  const rpc::Endpoint local = resources_.transport->GetLocalEndpoint();
  pending.map = resources_.control_client->GetMap();
  for (const topology::Node& node : pending.map->state().nodes()) {
    if (node.role() != topology::Node::AGGREGATOR) continue;
    if (ordinal ? node.ordinal() != *ordinal : node.is_down() && node.id() != local.node_id) {
      continue;
    }
    for (uint32_t shard = 0; shard < node.shard_count(); ++shard) {
      const rpc::Endpoint peer{node.id(), static_cast<ShardIndex>(shard)};
      if (peer == local) {
        pending.has_unknown_boot |= node.boot_id() != resources_.transport->GetBootId();
        pending.replies.push_back(handler_(request));
      } else {
        pending.unanswered.insert(peer);
        resources_.transport->SendProtobuf(peer, rpc::Service::kMonitoring, message);
      }
    }
  }
  WaitForReplies(pending);
  // TCP's backoff would keep a link silent long after a network cut has healed.
  for (const rpc::Endpoint peer : pending.unanswered) {
    if (peer.node_id != local.node_id) resources_.transport->CloseLink(peer);
  }
  Replies result{std::move(pending.replies),
                 pending.unanswered.empty() && !pending.has_unknown_boot};
  pending_requests_.erase(message.request_id());
  return result;
}

// A link that stays silent is not closed, because that would abort its transactions.
PeerService::LockReports PeerService::QueryLeafLocks(topology::LockQuery query) {
  query.set_request_id(next_request_id_++);
  PendingRequest& pending = pending_requests_[query.request_id()];
  pending.map = resources_.control_client->GetMap();
  for (const topology::Node& node : pending.map->state().nodes()) {
    if (node.role() != topology::Node::LEAF || node.is_down()) continue;
    for (uint32_t shard = 0; shard < node.shard_count(); ++shard) {
      const rpc::Endpoint peer{node.id(), static_cast<ShardIndex>(shard)};
      pending.unanswered.insert(peer);
      resources_.transport->SendProtobuf(peer, rpc::Service::kMonitoring, query);
    }
  }
  WaitForReplies(pending);
  LockReports result{std::move(pending.lock_reports), pending.unanswered.empty()};
  pending_requests_.erase(query.request_id());
  return result;
}

void PeerService::WaitForReplies(PendingRequest& pending) const {
  if (pending.unanswered.empty()) return;
  io::Timer timer(resources_.environment.loop);
  timer.Start(kReplyTimeout, [&pending] { pending.event.Notify(); });
  pending.event.Wait();
}

void PeerService::HandleLockReport(const rpc::Message& message) {
  topology::LockReport report;
  if (!report.ParseFromArray(message.payload.data(), message.payload.size())) return;
  const auto found = pending_requests_.find(report.request_id());
  if (found == pending_requests_.end() || !found->second.unanswered.erase(message.sender)) return;
  found->second.lock_reports.push_back(std::move(report));
  if (found->second.unanswered.empty()) found->second.event.Notify();
}

void PeerService::HandleMessage(const rpc::Message& message) {
  const topology::Node* sender =
      resources_.control_client->GetMap()->FindNode(message.sender.node_id);
  if (sender != nullptr && sender->role() == topology::Node::LEAF) return HandleLockReport(message);
  PeerMessage body;
  if (!body.ParseFromArray(message.payload.data(), message.payload.size())) return;
  if (body.has_request()) {
    PeerReply reply = handler_(body.request());
    *body.mutable_reply() = std::move(reply);
    resources_.transport->SendProtobuf(message.sender, rpc::Service::kMonitoring, body);
    return;
  }
  const auto found = pending_requests_.find(body.request_id());
  if (found == pending_requests_.end() || !found->second.unanswered.erase(message.sender)) return;
  found->second.has_unknown_boot |=
      !found->second.map->HasBoot(message.sender.node_id, message.sender_boot_id);
  found->second.replies.push_back(std::move(*body.mutable_reply()));
  if (found->second.unanswered.empty()) found->second.event.Notify();
}

}  // namespace twinleaf::aggregator
