#include "transaction/recovery/recovery_client.h"

#include <chrono>
#include <utility>

namespace twinleaf::transaction::recovery {

RecoveryClient::RecoveryClient(const io::Environment& environment, rpc::Transport* transport,
                               topology::ControlClient* control)
    : environment_(environment), transport_(transport), control_(control) {
  transport->SetHandler(rpc::Service::kRecovery,
                        [this](const rpc::Message& message) { HandleReply(message); });
  transport->AddLinkFailureHandler([this](rpc::Endpoint endpoint) {
    for (auto& [id, round] : rounds_) {
      if (round.awaited_endpoints.erase(endpoint) != 0) round.event.Notify();
    }
  });
}

Replies RecoveryClient::SendRequests(rpc::Service service, Requests requests, Duration timeout) {
  constexpr Duration kPollPeriod = std::chrono::milliseconds(100);
  const uint64_t id = CreateRandomId();
  PendingRound& round = rounds_[id];
  for (auto& [endpoint, request] : requests) {
    request.set_id(id);
    round.awaited_endpoints.insert(endpoint);
    transport_->SendProtobuf(endpoint, service, request);
  }
  const auto is_down = [this](rpc::Endpoint endpoint) {
    const topology::Node* node = control_->GetMap()->FindNode(endpoint.node_id);
    return endpoint.node_id != control_->GetNodeId() && (node == nullptr || node->is_down());
  };
  const MonotonicTime deadline = environment_.clock->GetMonotonicTime() + timeout;
  io::Timer timer(environment_.loop);
  timer.StartPeriodic(kPollPeriod, [&] {
    std::erase_if(round.awaited_endpoints, is_down);
    round.event.Notify();
  });
  while (!round.awaited_endpoints.empty() && environment_.clock->GetMonotonicTime() < deadline) {
    round.event.Wait();
  }
  return std::move(rounds_.extract(id).mapped().replies);
}

void RecoveryClient::HandleReply(const rpc::Message& message) {
  Reply reply;
  if (!rpc::ParseProtobuf(message, reply)) return;
  const auto entry = rounds_.find(reply.request_id());
  if (entry == rounds_.end()) return;
  PendingRound& round = entry->second;
  if (round.awaited_endpoints.erase(message.sender) == 0) return;
  if (!reply.has_failed()) round.replies[message.sender] = std::move(reply);
  round.event.Notify();
}

}  // namespace twinleaf::transaction::recovery
