#include "replication/witness/witness_client.h"

#include <algorithm>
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
// A link takes another record only while it has fewer bytes without an answer.
constexpr size_t kMaxUnansweredSize = size_t{4} << 20;
// A larger message would delay the witness's first sync.
constexpr size_t kMaxQueuedSize = size_t{1} << 20;
constexpr size_t kMaxIdleBufferSize = size_t{16} << 10;

}  // namespace

WitnessClient::WitnessClient(const io::Environment& environment, rpc::Transport* transport,
                             topology::ControlClient* control, EventHandler handler)
    : environment_(environment),
      transport_(transport),
      control_(control),
      handler_(std::move(handler)),
      reader_(environment, transport),
      delay_timer_(environment.loop) {
  transport->SetHandler(rpc::Service::kWitness,
                        [this](const rpc::Message& message) { HandleMessage(message); });
  transport->AddLinkFailureHandler([this](rpc::Endpoint peer) {
    if (peer.shard == kWitnessShard) HandleLinkFailure(peer.node_id);
  });
}

void WitnessClient::SendUpdate(NodeId witness_id, const WitnessUpdate& update,
                               const PartitionLog* log, Delivery delivery) {
  Link& link = links_[witness_id];
  Progress& progress = link.partitions[update.entry.partition];
  WitnessUpdate& requested = progress.requested;
  if (log != nullptr && requested.epoch != update.epoch) RewindRecords(link, progress, *log);
  const bool is_new = !std::exchange(progress.is_requested, true) ||
                      !requested.entry.state.Covers(update.entry.state) ||
                      requested.epoch != update.epoch;
  requested.entry.state.Merge(update.entry.state);
  requested = {{update.entry.partition, requested.entry.state},
               update.epoch,
               update.log_epoch,
               update.log_end,
               requested.range};
  if (is_new) QueuePartition(link, progress);
  if (log != nullptr) QueueRecords(witness_id, link, progress, *log);
  if (!progress.is_queued) return;
  if (delivery == Delivery::kImmediate) return ScheduleFlush(link);
  if (delay_timer_.is_pending()) return;
  delay_timer_.Start(kDeliveryDelay, [this] {
    for (auto& [id, delayed_link] : links_) ScheduleFlush(delayed_link);
  });
}

void WitnessClient::QueuePartition(Link& link, Progress& progress) {
  if (std::exchange(progress.is_queued, true)) return;
  link.queued_partitions.push_back(progress.requested.entry.partition);
}

// A candidate's fence drops the updates of an earlier epoch without an answer. The witness would
// refuse their successors, which looks as if it were full.
void WitnessClient::RewindRecords(Link& link, Progress& progress, const PartitionLog& log) {
  if (!progress.queued_batches.empty()) {
    progress.next_lsn = progress.requested.range.first_lsn;
    link.queued_size -= std::min(link.queued_size, progress.queued_batches.size());
    progress.queued_batches.clear();
  }
  progress.next_lsn = std::min(progress.next_lsn, log.committed().lsn + 1);
}

void WitnessClient::QueueRecords(NodeId witness_id, Link& link, Progress& progress,
                                 const PartitionLog& log) {
  if (link.is_failed || (progress.answer && progress.answer->refuses_records)) return;
  Lsn& lsn = progress.next_lsn;
  if (lsn < log.GetFirstCachedLsn()) lsn = log.committed().lsn + 1;
  for (; lsn <= log.last().lsn; ++lsn) {
    if (link.queued_size + link.unanswered_size >= kMaxUnansweredSize) {
      if (!std::exchange(progress.is_congested, true))
        link.congested_partitions.push_back(log.id());
      return;
    }
    const storage::LogRecord record = log.GetRecord(lsn);
    RecordRange& range = progress.requested.range;
    if (link.queued_size >= kMaxQueuedSize ||
        (!progress.queued_batches.empty() &&
         range.GetLastPosition() != LogPosition{record.position.epoch, lsn - 1})) {
      SendQueuedUpdates(witness_id, link);
    }
    if (progress.queued_batches.empty()) {
      range = {log.GetEpoch(lsn - 1), record.position.epoch, lsn};
      QueuePartition(link, progress);
    }
    range.last_lsn = lsn;
    range.committed_lsn = std::min(log.committed().lsn, lsn);
    ByteWriter(&progress.queued_batches).WriteString(record.batch);
    link.queued_size += record.batch.size() + 1;
  }
}

void WitnessClient::RequestLease(NodeId node_id, PartitionId partition, Epoch epoch) {
  Link& link = links_[node_id];
  if (link.is_failed || std::exchange(link.partitions[partition].is_lease_requested, true)) return;
  if (link.queued_lease_requests.empty()) {
    environment_.loop->DeferFlush([this, node_id] { SendLeaseRequests(node_id); });
  }
  ByteWriter writer(&link.queued_lease_requests);
  writer.WriteVarint(partition);
  writer.WriteVarint(epoch);
}

void WitnessClient::SendLeaseRequests(NodeId node_id) {
  Link& link = links_[node_id];
  const std::string requests = std::exchange(link.queued_lease_requests, {});
  if (requests.empty()) return;
  if (!link.lease_request_tick) link.lease_request_tick = tick_count_;
  transport_->Send({node_id, kWitnessShard}, rpc::Service::kWitness, [&](ByteWriter& writer) {
    WriteRequestHeader(WitnessMessageKind::kLease, writer);
    writer.WriteRaw(requests);
  });
}

void WitnessClient::WriteRequestHeader(WitnessMessageKind kind, ByteWriter& writer) const {
  writer.WriteFixed(kind);
  writer.WriteFixed<int64_t>(environment_.clock->GetMonotonicTime().time_since_epoch().count());
}

bool WitnessClient::IsLagging(NodeId witness_id) const {
  const auto link = links_.find(witness_id);
  return IsSuspected(witness_id) ||
         (link != links_.end() && link->second.unanswered_count >= kLaggingUnansweredCount);
}

const WitnessAnswer* WitnessClient::FindAnswer(NodeId witness_id, PartitionId partition) const {
  const auto link = links_.find(witness_id);
  if (link == links_.end()) return nullptr;
  const auto progress = link->second.partitions.find(partition);
  if (progress == link->second.partitions.end()) return nullptr;
  const std::optional<WitnessAnswer>& answer = progress->second.answer;
  return answer ? &*answer : nullptr;
}

const WitnessClient::Lease* WitnessClient::FindLease(NodeId node_id, PartitionId partition) const {
  const auto lease = leases_.find({node_id, partition});
  return lease == leases_.end() ? nullptr : &lease->second;
}

void WitnessClient::ForgetPartition(PartitionId partition) {
  for (auto& [witness_id, link] : links_) {
    leases_.erase({witness_id, partition});
    link.partitions.erase(partition);
    std::erase(link.queued_partitions, partition);
    std::erase(link.congested_partitions, partition);
    if (link.queued_partitions.empty()) link.queued_size = 0;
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
    for (auto& [id, progress] : link.partitions) {
      if (IsRefreshTick() || progress.requested.log_epoch != 0) progress.is_requested = false;
      progress.is_lease_requested = false;
    }
    if (tick_count_ - link.lease_request_tick.value_or(tick_count_) >= kReconnectTickCount &&
        link.unanswered_count == 0) {
      transport_->CloseLink({witness_id, kWitnessShard});
    }
    if (link.unanswered_count == 0) {
      // Even without updates, the reply shows that the node is back.
      if (LacksWitnesses() && IsSuspected(witness_id) &&
          !topology::MakeLeafLookup(control_->GetMap()->state())(witness_id).is_down) {
        SendQueuedUpdates(witness_id, link);
      }
      continue;
    }
    // A large record gets more time.
    const int late_tick_count =
        ++link.silent_tick_count - static_cast<int>(link.unanswered_size / kMaxUnansweredSize);
    if (late_tick_count >= kWitnessTimeoutTickCount) SuspectWitness(witness_id);
    if (late_tick_count >= kReconnectTickCount) {
      transport_->CloseLink({witness_id, kWitnessShard});
    }
  }
}

void WitnessClient::ScheduleFlush(Link& link) {
  if (link.queued_partitions.empty()) return;
  link.is_flush_due = true;
  if (std::exchange(is_flush_scheduled_, true)) return;
  environment_.loop->DeferFlush([this] {
    is_flush_scheduled_ = false;
    for (auto& [witness_id, due_link] : links_) {
      if (due_link.is_flush_due && !due_link.is_failed &&
          due_link.unanswered_count < kMaxUnansweredCount) {
        SendQueuedUpdates(witness_id, due_link);
      }
    }
  });
}

void WitnessClient::SendQueuedUpdates(NodeId witness_id, Link& link) {
  link.is_flush_due = false;
  ++link.unanswered_count;
  transport_->Send({witness_id, kWitnessShard}, rpc::Service::kWitness, [&](ByteWriter& writer) {
    WriteRequestHeader(WitnessMessageKind::kUpdate, writer);
    const size_t start_size = writer.output()->size();
    for (const PartitionId id : link.queued_partitions) {
      Progress& progress = link.partitions.at(id);
      progress.is_queued = false;
      WitnessUpdate update = progress.requested;
      update.batches = progress.queued_batches;
      WriteWitnessUpdate(update, writer);
      progress.queued_batches.clear();
      if (update.batches.size() > kMaxIdleBufferSize) progress.queued_batches.shrink_to_fit();
    }
    link.unanswered_size += writer.output()->size() - start_size;
  });
  link.queued_partitions.clear();
  link.queued_size = 0;
}

void WitnessClient::HandleMessage(const rpc::Message& message) {
  ByteReader reader(message.payload);
  const auto kind = reader.ReadFixed<WitnessMessageKind>();
  if (kind == WitnessMessageKind::kQueryReply) return reader_.HandleReply(reader.remaining());
  if (kind != WitnessMessageKind::kUpdateReply && kind != WitnessMessageKind::kLeaseReply) {
    return transport_->CloseLink(message.sender);
  }
  if (reader.ReadFixed<BootId>() != transport_->GetBootId()) return;
  const MonotonicTime request_time{Duration(reader.ReadFixed<int64_t>())};
  if (request_time > environment_.clock->GetMonotonicTime()) {
    reader.MarkFailed();
  } else if (kind == WitnessMessageKind::kUpdateReply) {
    HandleUpdateReply(message.sender.node_id, request_time, reader);
  } else {
    HandleLeaseReply(message.sender.node_id, request_time, reader);
  }
  if (!reader.ok()) transport_->CloseLink(message.sender);
}

void WitnessClient::HandleUpdateReply(NodeId witness_id, MonotonicTime request_time,
                                      ByteReader& reader) {
  Link& link = links_[witness_id];
  // The request may have been sent on an earlier link.
  link.unanswered_size -= std::min<size_t>(link.unanswered_size, reader.ReadVarint());
  link.unanswered_count = std::max(link.unanswered_count - 1, 0);
  link.silent_tick_count = 0;
  if (LacksWitnesses() && IsSuspected(witness_id) &&
      environment_.clock->GetMonotonicTime() < request_time + kTickPeriod) {
    suspicion_end_ticks_[witness_id] = tick_count_;
  }
  if (link.is_flush_due) ScheduleFlush(link);
  while (!reader.empty()) {
    WitnessAnswer answer = ReadWitnessAnswer(reader);
    if (!reader.ok()) return;
    RecordLease(witness_id, answer.entry.partition, {request_time, answer.is_epoch_current});
    Progress& progress = link.partitions[answer.entry.partition];
    if (answer.refuses_records) progress.next_lsn = 0;
    if (progress.answer)
      answer.record_end = std::max(answer.record_end, progress.answer->record_end);
    const bool is_first = !std::exchange(progress.answer, answer);
    handler_(answer.entry.partition, is_first ? Event::kFirstAnswer : Event::kAnswer);
  }
  for (const PartitionId id : std::exchange(link.congested_partitions, {})) {
    link.partitions[id].is_congested = false;
    handler_(id, Event::kWritable);
  }
  // The partition that has filled the link is the last to continue.
  if (auto& ids = link.congested_partitions; !ids.empty())
    std::ranges::rotate(ids, ids.begin() + 1);
}

void WitnessClient::HandleLeaseReply(NodeId node_id, MonotonicTime request_time,
                                     ByteReader& reader) {
  links_[node_id].lease_request_tick.reset();
  while (!reader.empty()) {
    const auto partition = static_cast<PartitionId>(reader.ReadVarint());
    const bool is_epoch_current = reader.ReadBool();
    if (!reader.ok()) return;
    RecordLease(node_id, partition, {request_time, is_epoch_current});
    handler_(partition, Event::kAnswer);
  }
}

void WitnessClient::RecordLease(NodeId node_id, PartitionId partition, Lease lease) {
  Lease& latest = leases_[{node_id, partition}];
  if (lease.request_time >= latest.request_time) latest = lease;
}

void WitnessClient::HandleLinkFailure(NodeId witness_id) {
  links_[witness_id] = {.is_failed = true};
  SuspectWitness(witness_id);
}

bool WitnessClient::LacksWitnesses() const {
  return preferred_ids_.size() < topology::kWitnessCount;
}

void WitnessClient::SuspectWitness(NodeId witness_id) {
  const int64_t end_tick = tick_count_ + kWitnessSuspicionTickCount;
  if (suspicion_end_ticks_.insert_or_assign(witness_id, end_tick).second) {
    preferred_map_version_.reset();
  }
}

}  // namespace twinleaf::replication
