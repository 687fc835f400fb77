#include "replication/pair/replica.h"

#include <algorithm>

#include "base/check.h"
#include "replication/restart/epoch_continuation.h"
#include "topology/partition_rules.h"

namespace twinleaf::replication {
namespace {

// A catch-up would then end in a failed write, after which the leaf cannot start.
bool LacksSpaceToCatchUp(const ShardContext& context, const topology::Copy& copy) {
  return !copy.in_sync() && context.store->IsDiskReserveLow();
}

// A new leaf activates the map's cluster version one sync after it has that map. Before then, it
// could accept only the slow form of snapshots.
bool AwaitsClusterVersion(const ShardContext& context, const topology::Copy& copy) {
  return !copy.in_sync() && context.transport->GetClusterVersion() <
                                context.control->GetMap()->state().cluster_version();
}

}  // namespace

Replica::Replica(ShardContext* context, CopyState* copy)
    : context_(context),
      copy_(copy),
      log_(copy->log),
      primary_epoch_(context->GetPartition(log_.id()).primary_epoch()),
      peer_(context->peers->GetOrCreate(*context->control->GetMap()->FindPrimary(log_.id()))) {}

bool Replica::Stop() {
  is_stopped_ = true;
  if (context_->options.safeguards.checks_epoch || snapshot_receiver_ != nullptr) CloseSession();
  return snapshot_receiver_ == nullptr;
}

const topology::Copy& Replica::GetOwnCopy() const {
  // The map can change shortly before this role is stopped.
  const topology::Copy* copy =
      topology::FindCopy(context_->GetPartition(log_.id()), context_->local.node_id);
  return copy != nullptr ? *copy : topology::Copy::default_instance();
}

bool Replica::IsUnverified() const {
  return GetOwnCopy().in_sync() && GetOwnCopy().boot_id() != context_->boot_id;
}

bool Replica::IsNominated() const {
  return context_->GetPartition(log_.id()).candidate_node_id() == context_->local.node_id;
}

bool Replica::ReleaseLog() {
  if (IsNominated() || peer_->IsUnresponsive()) CloseSession();
  return matched_lsn_ == 0 && snapshot_receiver_ == nullptr;
}

void Replica::HandlePartitionMessage(const Peer& sender, const PartitionMessage& section) {
  if (&sender != peer_.get() || is_stopped_) return;
  if (section.kind == PartitionMessage::Kind::kProbe) return HandleProbe(section);
  if (section.session != session_ || session_ == 0) return;
  if (section.kind == PartitionMessage::Kind::kProgress) {
    total_size_ = section.position.lsn == 0 ? 0 : GetReceivedSize() + section.position.lsn;
    return;
  }
  received_size_ += section.payload.size();
  const bool is_valid =
      section.IsPartOfSnapshot() ? HandleSnapshotMessage(section) : HandleRecord(section);
  if (!is_valid) CloseSession();
}

void Replica::HandleLinkFailure(rpc::Endpoint endpoint) {
  if (endpoint == peer_->endpoint()) CloseSession();
}

bool Replica::CanOpenSession() {
  const topology::Partition& partition = context_->GetPartition(log_.id());
  return snapshot_receiver_ == nullptr && !witness_replay_ &&
         partition.primary_epoch() == primary_epoch_ &&
         topology::FindCopy(partition, context_->local.node_id) != nullptr &&
         context_->IsEpochCurrent(log_) && !IsNominated() &&
         !AwaitsClusterVersion(*context_, GetOwnCopy());
}

// If the map needs a candidate, that object writes the log.
bool Replica::CanReplayWitnessLog() const {
  const topology::Partition& partition = context_->GetPartition(log_.id());
  return partition.witness_log_epoch() != 0 && !GetOwnCopy().in_sync() &&
         !NeedsCandidate(partition, MakeLeafLookup(context_->control->GetMap()->state())) &&
         WitnessReplay::CanContinueStaleCopy(*context_, *copy_);
}

void Replica::AdvanceWitnessReplay() {
  if (!witness_replay_) return;
  if (CanReplayWitnessLog()) {
    witness_replay_->QueryWitnesses();
    if (!witness_replay_->ReplayCommittedPrefix() || !witness_replay_->HasAskedAll()) return;
  }
  witness_replay_.reset();
  has_replayed_witness_log_ = true;
}

void Replica::HandleProbe(const PartitionMessage& section) {
  wire::Probe probe;
  if (section.session == session_ || !ParsePayload(section.payload, &probe) ||
      probe.primary_epoch() != primary_epoch_) {
    return;
  }
  CloseSession();
  if (probe.is_corrupt() && !has_replayed_witness_log_ && CanOpenSession() &&
      CanReplayWitnessLog()) {
    witness_replay_.emplace(context_, &log_);
    context_->schedule_advance();
  }
  // A primary can also need the reply to verify or repair its own copy.
  needs_probe_ = !CanOpenSession() || (LacksSpaceToCatchUp(*context_, GetOwnCopy()) &&
                                       !probe.is_corrupt() && !probe.has_unverified_end());
  if (needs_probe_) return;
  has_replayed_witness_log_ = false;
  session_ = section.session;
  received_size_ = total_size_ = 0;
  SendProbeReply(probe);
}

void Replica::AddTail(const wire::Probe& probe, wire::ProbeReply* reply) const {
  const Lsn committed_lsn = log_.committed().lsn;
  std::vector<LogPosition> epoch_ends;
  for (const wire::Position& end : probe.epoch_ends()) epoch_ends.push_back(DecodePosition(end));
  Lsn lsn = std::max(committed_lsn, log_.FindCommonLsn(epoch_ends));
  reply->set_omitted_record_count(lsn - committed_lsn);
  for (size_t size = 0; lsn < log_.last().lsn && size < context_->options.max_probe_tail_size;) {
    const storage::LogRecord record = log_.GetRecord(++lsn);
    wire::ProbeReply::Record* entry = reply->add_tail();
    entry->set_epoch(record.position.epoch);
    entry->set_batch(std::string(record.batch));
    size += record.batch.size();
  }
}

void Replica::SendProbeReply(const wire::Probe& probe) {
  has_reported_ingestion_ = false;
  matched_lsn_ = primary_committed_lsn_ = acknowledged_lsn_ = 0;
  has_requested_snapshot_ = copy_->is_corrupt && !GetOwnCopy().in_sync();
  wire::ProbeReply reply;
  EncodePosition(log_.committed(), reply.mutable_committed());
  for (const LogPosition end : log_.GetEpochEnds()) EncodePosition(end, reply.add_epoch_ends());
  if (probe.has_unverified_end() && DecodePosition(probe.unverified_end()) < log_.last()) {
    AddTail(probe, &reply);
  }
  reply.set_continuations(ReadContinuations(*context_->store, log_));
  if (!copy_->prefers_row_snapshot) reply.set_segment_format(context_->GetSegmentFormat());
  reply.set_needs_snapshot(has_requested_snapshot_);
  reply.set_has_lost_records(context_->log_writer->HasLostRecordsOf(GetOwnCopy().boot_id()));
  peer_->Send(
      {PartitionMessage::Kind::kProbeReply, log_.id(), session_, {}, 0, reply.SerializeAsString()});
}

bool Replica::HandleRecord(const PartitionMessage& section) {
  const Lsn lsn = section.position.lsn;
  if (snapshot_receiver_ != nullptr) return false;
  const bool is_lazy = section.kind == PartitionMessage::Kind::kLazyRecord;
  if (is_lazy || section.kind == PartitionMessage::Kind::kRecord) {
    if (lsn != matched_lsn_ + 1 || !log_.CanAppend(section.position, section.payload)) return false;
    if (LacksSpaceToCatchUp(*context_, GetOwnCopy())) return false;
    log_.Append(section.position, section.payload, *context_->log_writer,
                is_lazy ? Urgency::kLazy : Urgency::kImmediate);
  } else if (lsn > log_.last().lsn) {
    return false;
  }
  if (section.kind == PartitionMessage::Kind::kRecord || matched_lsn_ == 0) awaited_lsn_ = lsn;
  matched_lsn_ = lsn;
  primary_committed_lsn_ = section.committed_lsn;
  AdvanceCommit();
  return true;
}

bool Replica::HandleSnapshotMessage(const PartitionMessage& section) {
  if (snapshot_receiver_ == nullptr) {
    matched_lsn_ = 0;
    snapshot_receiver_ = std::make_unique<SnapshotReceiver>(
        context_, copy_, peer_.get(), section,
        [this](bool is_installed) { HandleSnapshotEnded(is_installed); });
  }
  return snapshot_receiver_->HandlePartitionMessage(section);
}

void Replica::HandleSnapshotEnded(bool is_installed) {
  received_size_ = GetReceivedSize();
  snapshot_receiver_ = nullptr;
  if (!is_installed) CloseSession();
  if (session_ != 0) SendProbeReply(wire::Probe());
  context_->schedule_advance();
}

uint64_t Replica::GetReceivedSize() const {
  return received_size_ +
         (snapshot_receiver_ != nullptr ? snapshot_receiver_->GetDownloadedSize() : 0);
}

void Replica::AdvanceCommit() {
  const Lsn stored_lsn = std::min(matched_lsn_, log_.durable_lsn());
  const Lsn committed_lsn = std::min(primary_committed_lsn_, stored_lsn);
  if (!context_->RequireSuccess(log_.Commit(committed_lsn, context_->observer))) return;
  const bool is_ingesting = log_.committed().lsn < committed_lsn;
  if (session_ != 0 && std::exchange(has_reported_ingestion_, is_ingesting) != is_ingesting) {
    peer_->Send(
        {is_ingesting ? PartitionMessage::Kind::kIngesting : PartitionMessage::Kind::kIngested,
         log_.id(), session_});
  }
  if (stored_lsn > acknowledged_lsn_) {
    TL_CHECK(session_ != 0, "partition {}: LSN {} is matched without a session", log_.id(),
             stored_lsn);
    const PartitionMessage section{
        PartitionMessage::Kind::kAcknowledge, log_.id(), session_, {0, stored_lsn}};
    // A queued section leaves with the next heartbeat at the latest.
    acknowledged_lsn_ < awaited_lsn_ ? peer_->Send(section) : peer_->Queue(section, Urgency::kLazy);
    acknowledged_lsn_ = stored_lsn;
  }
}

void Replica::CloseSession() {
  if (session_ == 0) return;
  copy_->grant_expiries[peer_->endpoint().node_id] = peer_->grant_expiry();
  peer_->Send({PartitionMessage::Kind::kClose, log_.id(), session_});
  session_ = 0;
  matched_lsn_ = 0;
  if (snapshot_receiver_ != nullptr) snapshot_receiver_->Cancel();
}

void Replica::Advance() {
  if (is_stopped_) return;
  if (copy_->is_corrupt && !GetOwnCopy().in_sync() && !has_requested_snapshot_) CloseSession();
  AdvanceWitnessReplay();
  if (needs_probe_ && CanOpenSession() && !LacksSpaceToCatchUp(*context_, GetOwnCopy())) {
    needs_probe_ = false;
    peer_->Send({PartitionMessage::Kind::kClose, log_.id()});
  }
}

void Replica::FillStatus(topology::CopyStatus* status) const {
  if (session_ == 0 || peer_->IsUnresponsive()) return;
  if (GetOwnCopy().in_sync() && !IsUnverified()) {
    status->set_state(topology::CopyStatus::REPLICATING);
  } else {
    status->set_state(topology::CopyStatus::CATCHING_UP);
    status->set_copied_bytes(GetReceivedSize());
    if (total_size_ != 0) status->set_total_bytes(std::max(total_size_, status->copied_bytes()));
  }
}

}  // namespace twinleaf::replication
