#include "replication/pair/peer.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "base/cluster_version.h"
#include "replication/timing.h"

namespace twinleaf::replication {
namespace {

using Urgency = storage::LogWriter::Urgency;

// A larger message would delay the replica's first sync, and could exceed the transport's limit.
constexpr size_t kMaxBatchedSize = size_t{1} << 20;
// A peer whose compactions have stopped must not delay this shard's writes for good.
constexpr Duration kMaxWriteStallDuration = std::chrono::seconds(3);

}  // namespace

Peer::Peer(const io::Environment& environment, rpc::Transport* transport,
           topology::ControlClient* control, const storage::RowStore* store, rpc::Endpoint endpoint)
    : environment_(environment),
      transport_(transport),
      control_(control),
      store_(store),
      endpoint_(endpoint) {}

bool Peer::IsUnresponsive() const { return silent_tick_count_ >= kUnresponsiveTickCount; }

bool Peer::IsWriteStalled() const {
  return write_stall_start_time_ && !IsUnresponsive() &&
         environment_.clock->GetMonotonicTime() - *write_stall_start_time_ < kMaxWriteStallDuration;
}

void Peer::Send(const PartitionMessage& section) {
  Queue(section, Urgency::kImmediate);
  ScheduleFlush();
}

void Peer::Queue(const PartitionMessage& section, Urgency urgency) {
  has_immediate_output_ |= urgency == Urgency::kImmediate;
  ByteWriter writer(&output_);
  WritePartitionMessage(section, writer);
  if (output_.size() > kMaxBatchedSize) Flush();
}

void Peer::SendQueuedMessages() {
  if (has_immediate_output_) ScheduleFlush();
}

void Peer::ScheduleFlush() {
  if (std::exchange(is_flush_scheduled_, true)) return;
  // The reference keeps the peer until its last kClose has been sent.
  environment_.loop->DeferFlush([peer = shared_from_this()] {
    peer->is_flush_scheduled_ = false;
    peer->Flush();
  });
}

void Peer::Flush() {
  transport_->Send(endpoint_, rpc::Service::kReplication, [this](ByteWriter& writer) {
    writer.WriteVarint(control_->GetMap()->version());
    writer.WriteFixed<int64_t>(environment_.clock->GetMonotonicTime().time_since_epoch().count());
    writer.WriteFixed(boot_id_);
    writer.WriteFixed(received_send_time_);
    writer.WriteRaw(output_);
    if (store_->IsWriteStalled() &&
        transport_->GetClusterVersion() >= cluster_version::kSafetyFixes) {
      WritePartitionMessage({PartitionMessage::Kind::kWriteStall}, writer);
    }
  });
  output_.clear();
  has_immediate_output_ = false;
  if (output_.capacity() > 4 * kMaxBatchedSize) output_.shrink_to_fit();
}

void Peer::HandleMessage(const rpc::Message& message, PartitionMessageHandler handler) {
  ByteReader reader(message.payload);
  map_version_ = reader.ReadVarint();
  const auto send_time = reader.ReadFixed<int64_t>();
  const auto echoed_boot_id = reader.ReadFixed<BootId>();
  const MonotonicTime echoed_time{Duration(reader.ReadFixed<int64_t>())};
  const MonotonicTime now = environment_.clock->GetMonotonicTime();
  boot_id_ = message.sender_boot_id;
  received_send_time_ = send_time;
  grant_expiry_ = now + kGrantDuration;
  silent_tick_count_ = 0;
  const std::optional<MonotonicTime> stall_start_time = std::exchange(write_stall_start_time_, {});
  while (!reader.empty()) {
    const PartitionMessage section = ReadPartitionMessage(reader);
    if (section.kind == PartitionMessage::Kind::kWriteStall) {
      write_stall_start_time_ = stall_start_time.value_or(now);
    } else if (reader.ok()) {
      handler(section);
    }
  }
  if (!reader.ok()) [[unlikely]] {
    spdlog::error("node {:016x} sent a malformed replication message", endpoint_.node_id);
    return transport_->CloseLink(endpoint_);
  }
  if (echoed_boot_id == transport_->GetBootId() && echoed_time <= now) {
    lease_expiry_ = echoed_time + kLeaseDuration;
  }
  if (map_version_ > control_->GetMap()->version()) {
    control_->ReportNewerMap(endpoint_.node_id, map_version_);
  }
}

void Peer::HandleLinkFailure() {
  output_.clear();
  boot_id_ = 0;
  lease_expiry_ = MonotonicTime::min();
  if (std::exchange(silent_tick_count_, kUnresponsiveTickCount) < kUnresponsiveTickCount) {
    control_->ReportUnresponsiveNode(endpoint_.node_id);
  }
}

void Peer::HandleTick() {
  // A frozen peer reads nothing, so heartbeats for it would only accumulate.
  if (transport_->GetPendingOutputSize(endpoint_) < kMaxBatchedSize) ScheduleFlush();
  if (++silent_tick_count_ >= kReconnectTickCount) {
    silent_tick_count_ = kUnresponsiveTickCount;
    transport_->CloseLink(endpoint_);
  }
  if (!IsUnresponsive()) return;
  const topology::Node* node = control_->GetMap()->FindNode(endpoint_.node_id);
  if (node != nullptr && !node->is_down()) control_->ReportUnresponsiveNode(endpoint_.node_id);
}

std::shared_ptr<Peer> PeerTable::GetOrCreate(rpc::Endpoint endpoint) {
  std::shared_ptr<Peer> peer = Find(endpoint);
  if (peer == nullptr) {
    peer = std::make_shared<Peer>(environment_, transport_, control_, store_, endpoint);
    peers_[endpoint] = peer;
  }
  return peer;
}

std::shared_ptr<Peer> PeerTable::Find(rpc::Endpoint endpoint) const {
  const auto entry = peers_.find(endpoint);
  return entry == peers_.end() ? nullptr : entry->second.lock();
}

void PeerTable::SendQueuedMessages() {
  for (const auto& [endpoint, reference] : peers_) {
    if (const std::shared_ptr<Peer> peer = reference.lock()) peer->SendQueuedMessages();
  }
}

void PeerTable::HandleTick() {
  std::erase_if(peers_, [](const auto& entry) { return entry.second.expired(); });
  for (const auto& [endpoint, peer] : peers_) peer.lock()->HandleTick();
}

bool PeerTable::IsAnyWriteStalled() const {
  return std::ranges::any_of(peers_, [](const auto& entry) {
    const std::shared_ptr<Peer> peer = entry.second.lock();
    return peer != nullptr && peer->IsWriteStalled();
  });
}

}  // namespace twinleaf::replication
