#include "locking/lock_service.h"

#include <optional>
#include <utility>

#include "base/errors.h"
#include "locking/cluster_lock.h"

namespace twinleaf::locking {
namespace {

constexpr size_t kQueriedLeafCount = 2;
constexpr Duration kQueryTimeout = std::chrono::milliseconds(200);

std::set<rpc::Endpoint> ChooseQueriedParticipants(const topology::ClusterMap& map) {
  std::set<rpc::Endpoint> participants;
  std::set<NodeId> leaf_ids;
  for (PartitionId id = 0; id < map.partition_count() && leaf_ids.size() < kQueriedLeafCount;
       ++id) {
    const std::optional<rpc::Endpoint> primary = map.FindPrimary(id);
    if (!primary) continue;
    const topology::Node* leaf = map.FindNode(primary->node_id);
    if (leaf != nullptr && !leaf->is_down() && leaf_ids.insert(leaf->id()).second) {
      participants.insert(*primary);
    }
  }
  return participants;
}

}  // namespace

LockService::LockService(const io::Environment& environment, rpc::Transport* transport,
                         topology::ControlClient* control)
    : environment_(environment), transport_(transport), control_(control) {
  transport->SetHandler(rpc::Service::kTableLock,
                        [this](const rpc::Message& message) { HandleMessage(message); });
  transport->AddLinkFailureHandler([this](rpc::Endpoint endpoint) { HandleLinkFailure(endpoint); });
}

bool LockService::HasRemoteConflict(const ResourceSet& resources) {
  LockMessage message;
  message.set_id(next_query_id_++);
  message.mutable_conflict_query()->mutable_resources()->Add(resources.encoded().begin(),
                                                             resources.encoded().end());
  PendingQuery& query = pending_queries_[message.id()];
  query.unanswered = ChooseQueriedParticipants(GetMap());
  if (control_->HasMaster()) query.unanswered.insert({GetMap().state().master_id(), 0});
  for (const rpc::Endpoint participant : query.unanswered) {
    transport_->SendProtobuf(participant, rpc::Service::kTableLock, message);
  }
  io::Timer timer(environment_.loop);
  timer.Start(kQueryTimeout, [&query] { query.event.Notify(); });
  while (timer.is_pending() && !query.unanswered.empty() && !query.has_conflict) query.event.Wait();
  return pending_queries_.extract(message.id()).mapped().has_conflict;
}

void LockService::SendRelease(rpc::Endpoint participant, LockId id) {
  LockMessage message;
  message.set_id(id);
  message.mutable_release();
  transport_->SendProtobuf(participant, rpc::Service::kTableLock, message);
}

void LockService::HandleMessage(const rpc::Message& message) {
  LockMessage body;
  if (!rpc::ParseProtobuf(message, body)) return;
  const auto held = held_locks_.find(body.id());
  switch (body.body_case()) {
    case LockMessage::kRequest:
      if (std::optional<LockReply> reply = gate_.HandleRequest(body.id(), body.request())) {
        arbiter_.HandleRenewal(body.id(), message.sender, *reply);
        reply->set_map_version(GetMap().version());
        *body.mutable_reply() = *std::move(reply);
        transport_->SendProtobuf(message.sender, rpc::Service::kTableLock, body);
      }
      return;
    case LockMessage::kReply:
      if (body.reply().map_version() > GetMap().version()) {
        control_->ReportNewerMap(message.sender.node_id, body.reply().map_version());
      }
      if (held != held_locks_.end()) held->second->HandleReply(message, body.reply());
      return;
    case LockMessage::kRelease:
      return gate_.HandleRelease(body.id());
    case LockMessage::kQueryOfRelease:
      if (held == held_locks_.end()) SendRelease(message.sender, body.id());
      return;
    case LockMessage::kConflictQuery:
      *body.mutable_conflict_reply() = gate_.HandleQuery(
          body.conflict_query(), MakeThreadId(message.sender_boot_id, message.sender.shard));
      return transport_->SendProtobuf(message.sender, rpc::Service::kTableLock, body);
    case LockMessage::kConflictReply:
      if (const auto found = pending_queries_.find(body.id()); found != pending_queries_.end()) {
        found->second.has_conflict |= body.conflict_reply().has_conflict();
        found->second.unanswered.erase(message.sender);
        found->second.event.Notify();
      }
      return;
    case LockMessage::kExpiryQuery:
    case LockMessage::kExpiryVote:
      return arbiter_.HandleMessage(message.sender, body);
    case LockMessage::BODY_NOT_SET:
      return;
  }
}

void LockService::HandleLinkFailure(rpc::Endpoint endpoint) {
  for (const auto& [id, lock] : held_locks_) lock->HandleLinkFailure(endpoint);
  for (auto& [id, query] : pending_queries_) {
    if (query.unanswered.erase(endpoint) != 0) query.event.Notify();
  }
}

Status MakeLostLockError(std::string_view cause) {
  return MakeError(errors::kConnectionAborted,
                   "The session has lost its table locks, because {}; open a new connection",
                   cause);
}

}  // namespace twinleaf::locking
