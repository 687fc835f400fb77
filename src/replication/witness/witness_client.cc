#include "replication/witness/witness_client.h"

#include <utility>

#include "replication/timing.h"
#include "topology/witness_selection.h"

namespace twinleaf::replication {
namespace {

// Further entries for a slow witness are merged until it answers.
constexpr int kMaxUnansweredCount = 16;
constexpr int kLaggingUnansweredCount = 4;
// The most that a commit is delayed by a witness that has just failed.
constexpr Duration kDeliveryDelay = std::chrono::milliseconds(5);

}  // namespace

WitnessClient::WitnessClient(const io::Environment& environment, rpc::Transport* transport,
                             topology::ControlClient* control, AnswerHandler handler)
    : loop_(environment.loop),
      transport_(transport),
      control_(control),
      handler_(std::move(handler)),
      delay_timer_(loop_) {
  transport->SetHandler(rpc::Service::kWitness,
                        [this](const rpc::Message& message) { HandleReply(message); });
  transport->AddLinkFailureHandler([this](rpc::Endpoint peer) {
    if (peer.shard == kWitnessShard) HandleLinkFailure(peer.node_id);
  });
}

void WitnessClient::SendEntry(NodeId witness_id, const WitnessEntry& entry, Delivery delivery) {
  Link& link = links_[witness_id];
  Progress& progress = link.partitions[entry.partition];
  if (std::exchange(progress.is_requested, true) && progress.requested.Covers(entry.state)) return;
  progress.requested.Merge(entry.state);
  if (!std::exchange(progress.is_queued, true)) link.queued_partitions.push_back(entry.partition);
  if (delivery == Delivery::kImmediate) return ScheduleFlush(link);
  if (delay_timer_.is_pending()) return;
  delay_timer_.Start(kDeliveryDelay, [this] {
    for (auto& [id, delayed_link] : links_) ScheduleFlush(delayed_link);
  });
}

bool WitnessClient::IsLagging(NodeId witness_id) const {
  const auto link = links_.find(witness_id);
  return suspicion_end_ticks_.contains(witness_id) ||
         (link != links_.end() && link->second.unanswered_count >= kLaggingUnansweredCount);
}

const WitnessState* WitnessClient::FindStoredState(NodeId witness_id, PartitionId partition) const {
  const auto link = links_.find(witness_id);
  if (link == links_.end()) return nullptr;
  const auto progress = link->second.partitions.find(partition);
  if (progress == link->second.partitions.end()) return nullptr;
  const std::optional<WitnessState>& stored = progress->second.stored;
  return stored ? &*stored : nullptr;
}

void WitnessClient::ForgetPartition(PartitionId partition) {
  for (auto& [witness_id, link] : links_) {
    link.partitions.erase(partition);
    std::erase(link.queued_partitions, partition);
  }
}

const std::vector<NodeId>& WitnessClient::GetPreferredWitnesses() {
  const topology::ClusterMap& map = *control_->GetMap();
  if (std::exchange(preferred_map_version_, map.version()) != map.version()) {
    preferred_ids_ = topology::ChooseWitnesses(
        map.state(), control_->GetNodeId(),
        [this](NodeId node_id) { return suspicion_end_ticks_.contains(node_id); });
  }
  return preferred_ids_;
}

bool WitnessClient::IsRefreshTick() const { return tick_count_ % kWitnessRefreshTickCount == 0; }

void WitnessClient::HandleTick() {
  ++tick_count_;
  const auto has_ended = [this](const auto& entry) { return entry.second <= tick_count_; };
  if (std::erase_if(suspicion_end_ticks_, has_ended) > 0) preferred_map_version_.reset();
  for (auto& [witness_id, link] : links_) {
    link.is_failed = false;
    ScheduleFlush(link);
    if (IsRefreshTick()) {
      for (auto& [id, progress] : link.partitions) progress.is_requested = false;
    }
    if (link.unanswered_count == 0) continue;
    if (++link.silent_tick_count >= kWitnessTimeoutTickCount) SuspectWitness(witness_id);
    if (link.silent_tick_count >= kReconnectTickCount) {
      transport_->CloseLink({witness_id, kWitnessShard});
    }
  }
}

void WitnessClient::ScheduleFlush(Link& link) {
  if (link.queued_partitions.empty()) return;
  link.is_flush_due = true;
  if (std::exchange(is_flush_scheduled_, true)) return;
  loop_->DeferFlush([this] {
    is_flush_scheduled_ = false;
    for (auto& [witness_id, flushed_link] : links_) FlushLink(witness_id, flushed_link);
  });
}

void WitnessClient::FlushLink(NodeId witness_id, Link& link) {
  if (!link.is_flush_due || link.is_failed || link.unanswered_count >= kMaxUnansweredCount) {
    return;
  }
  link.is_flush_due = false;
  ++link.unanswered_count;
  transport_->Send({witness_id, kWitnessShard}, rpc::Service::kWitness, [&](ByteWriter& writer) {
    for (const PartitionId id : link.queued_partitions) {
      Progress& progress = link.partitions.at(id);
      progress.is_queued = false;
      WriteWitnessEntry({id, progress.requested}, writer);
    }
  });
  link.queued_partitions.clear();
}

void WitnessClient::HandleReply(const rpc::Message& message) {
  ByteReader reader(message.payload);
  if (reader.ReadFixed<BootId>() != transport_->GetBootId()) return;
  Link& link = links_[message.sender.node_id];
  // The request may have been sent on an earlier link.
  link.unanswered_count = std::max(link.unanswered_count - 1, 0);
  link.silent_tick_count = 0;
  if (link.is_flush_due) ScheduleFlush(link);
  while (!reader.empty()) {
    const WitnessEntry entry = ReadWitnessEntry(reader);
    if (!reader.ok()) return transport_->CloseLink(message.sender);
    const bool is_first = !std::exchange(link.partitions[entry.partition].stored, entry.state);
    handler_(entry.partition, is_first);
  }
}

void WitnessClient::HandleLinkFailure(NodeId witness_id) {
  links_[witness_id] = {.is_failed = true};
  SuspectWitness(witness_id);
}

void WitnessClient::SuspectWitness(NodeId witness_id) {
  const int64_t end_tick = tick_count_ + kWitnessSuspicionTickCount;
  if (suspicion_end_ticks_.insert_or_assign(witness_id, end_tick).second) {
    preferred_map_version_.reset();
  }
}

}  // namespace twinleaf::replication
