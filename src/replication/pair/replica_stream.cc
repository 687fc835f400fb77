#include "replication/pair/replica_stream.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "base/check.h"
#include "base/errors.h"
#include "replication/catch_up/copy_service.h"
#include "replication/restart/divergence.h"
#include "replication/restart/epoch_continuation.h"
#include "replication/timing.h"

namespace twinleaf::replication {
namespace {

constexpr size_t kMaxBurstSize = size_t{2} << 20;
// A copy becomes required when it is sent the end of the log in a burst below this size, or for
// this many times in any burst, so that heavy writes cannot keep it out.
constexpr size_t kSmallBurstSize = size_t{64} << 10;
constexpr int kMaxCatchUpCount = 4;
// Each keeps about one worker busy on either leaf, except while it waits for its files' syncs.
constexpr int kMaxOutgoingSnapshotCount = 6;
// A shorter backlog is applied within the time of a snapshot's syncs.
constexpr uint64_t kMinSnapshotBacklogSize = uint64_t{4} << 20;
// Releases the snapshot of a copy that makes no progress.
constexpr int kSnapshotTimeoutTickCount = 300;
constexpr Duration kMaxSnapshotRetryDelay = std::chrono::seconds(10);

}  // namespace

ReplicaStream::ReplicaStream(ShardContext* context, CopyState* copy, rpc::Endpoint endpoint)
    : context_(context),
      copy_(copy),
      log_(copy->log),
      peer_(context->peers->GetOrCreate(endpoint)) {}

MonotonicTime ReplicaStream::GetLeaseExpiry() const {
  return HasSession() ? std::max(peer_->lease_expiry(), closed_session_lease_expiry_)
                      : closed_session_lease_expiry_;
}

bool ReplicaStream::IsObstructing() const {
  return state_ == State::kAwaitingSnapshot || read_offset_ ||
         stalled_tick_count_ >= kReplicaTimeoutTickCount;
}

bool ReplicaStream::IsStalled() const {
  return stalled_tick_count_ >= kUnresponsiveTickCount || is_ingesting_;
}

void ReplicaStream::RecordDrop(const topology::Copy& copy) {
  peer_->admission_backoff().RecordDrop(copy.boot_id(), context_->GetTime());
}

// There is no delay unless the witnesses have every write, and the primary can go on alone.
bool ReplicaStream::IsAdmissionDelayed() const {
  if (!peer_->admission_backoff().IsDelayed(peer_->boot_id(), context_->GetTime())) return false;
  const topology::Partition& partition = context_->GetPartition(log_.id());
  const topology::Node* leaf = context_->control->GetMap()->FindNode(context_->local.node_id);
  return !is_required_ && partition.witness_log_epoch() != 0 && !partition.has_witness_log_gap() &&
         !copy_->is_corrupt && leaf != nullptr && !leaf->is_stopping();
}

void ReplicaStream::Probe(Epoch primary_epoch, std::optional<LogPosition> unverified_end) {
  if (HasSession() || !std::exchange(may_probe_, false)) return;
  // A repeated probe keeps its session, so that a slow reply still counts.
  if (state_ == State::kClosed) session_ = (*context_->environment.random)() | 1;
  state_ = State::kProbing;
  wire::Probe probe;
  probe.set_primary_epoch(primary_epoch);
  probe.set_is_corrupt(copy_->is_corrupt);
  if (unverified_end) {
    EncodePosition(*unverified_end, probe.mutable_unverified_end());
    for (const LogPosition end : log_.GetEpochEnds()) EncodePosition(end, probe.add_epoch_ends());
  }
  peer_->Send(
      {PartitionMessage::Kind::kProbe, log_.id(), session_, {}, 0, probe.SerializeAsString()});
}

void ReplicaStream::CloseSession() {
  closed_session_lease_expiry_ = GetLeaseExpiry();
  may_probe_ |= state_ == State::kComparing;
  state_ = State::kClosed;
  is_ingesting_ = false;
  has_sent_snapshot_ = false;
  partition_size_.reset();
  read_offset_.reset();
  queued_upload_ = nullptr;
  if (std::exchange(snapshot_sender_, nullptr) != nullptr) context_->schedule_advance();
}

void ReplicaStream::DeferComparison() {
  CloseSession();
  may_probe_ = false;
}

std::optional<wire::ProbeReply> ReplicaStream::HandlePartitionMessage(
    const PartitionMessage& section) {
  if (section.kind == PartitionMessage::Kind::kClose && section.session == 0) {
    may_probe_ = true;
    context_->schedule_advance();
  }
  if (section.session != session_ || state_ == State::kClosed) return std::nullopt;
  switch (section.kind) {
    case PartitionMessage::Kind::kAcknowledge:
      if (!IsStreaming() || section.position.lsn >= next_lsn_) break;
      acknowledged_lsn_ = section.position.lsn;
      if (!HasUnacknowledgedRecords()) burst_size_ = 0;
      stalled_tick_count_ = 0;
      SendBacklog();
      break;
    case PartitionMessage::Kind::kIngesting:
    case PartitionMessage::Kind::kIngested:
      is_ingesting_ = section.kind == PartitionMessage::Kind::kIngesting;
      context_->schedule_advance();
      break;
    case PartitionMessage::Kind::kSnapshotCredit:
      stalled_tick_count_ = 0;
      if (snapshot_sender_ != nullptr) snapshot_sender_->HandleCredit();
      break;
    case PartitionMessage::Kind::kProbeReply:
      if (wire::ProbeReply reply;
          ParsePayload(section.payload, &reply) && !reply.epoch_ends().empty()) {
        state_ = State::kComparing;
        queued_upload_ = nullptr;
        snapshot_sender_ = nullptr;
        stalled_tick_count_ = 0;
        return reply;
      }
      [[fallthrough]];
    default:
      if (state_ == State::kSendingSnapshot) DelayNextSnapshot();
      CloseSession();
  }
  return std::nullopt;
}

bool ReplicaStream::StartStreaming(const wire::ProbeReply& reply) {
  const std::vector<LogPosition> epoch_ends = DecodeEpochEnds(reply);
  const std::optional<Lsn> fork_lsn =
      FindForkLsn(*context_->store, log_, reply.continuations(), log_.FindCommonLsn(epoch_ends));
  const Divergence divergence =
      ClassifyDivergence(context_->GetPartition(log_.id()), log_, node_id(),
                         DecodePosition(reply.committed()), epoch_ends, fork_lsn);
  if (divergence == Divergence::kUnexplained) return false;
  accepted_segment_format_ = reply.segment_format();
  needs_archive_ = divergence == Divergence::kAccepted;
  acknowledged_lsn_ = 0;
  burst_size_ = 0;
  catch_up_count_ = 0;
  stored_record_count_ = stored_record_size_ = 0;
  is_nearly_caught_up_ = false;
  read_offset_.reset();
  if (reply.needs_snapshot() || divergence != Divergence::kNone) {
    RequireSnapshot();
    return true;
  }
  state_ = State::kStreaming;
  next_lsn_ = log_.FindCommonLsn(epoch_ends) + 1;
  SendCommit();
  SendBacklog();
  return true;
}

void ReplicaStream::QueueNewRecord(const storage::LogRecord& record, Urgency urgency) {
  if (!IsStreaming()) return;
  if (!is_required_) {
    // A copy that only waits for its admission needs no throttled writes.
    if (!is_nearly_caught_up_ || !IsAdmissionDelayed()) {
      context_->catch_up_monitor.CountAppendedRecord(record.batch.size());
    }
    return;
  }
  if (record.position.lsn != next_lsn_) return;
  PartitionMessage section = TakeRecord(record);
  if (urgency == Urgency::kLazy) section.kind = PartitionMessage::Kind::kLazyRecord;
  peer_->Queue(section, urgency);
}

PartitionMessage ReplicaStream::TakeRecord(const storage::LogRecord& record) {
  TL_CHECK(record.position.lsn == next_lsn_, "partition {}: the record has LSN {}, expected {}",
           log_.id(), record.position.lsn, next_lsn_);
  if (!is_required_) context_->catch_up_monitor.CountSentRecord(record.batch.size());
  burst_size_ += sizeof(PartitionMessage) + record.batch.size();
  sent_committed_lsn_ = std::min(log_.committed().lsn, next_lsn_++);
  return {PartitionMessage::Kind::kRecord,
          log_.id(),
          session_,
          record.position,
          sent_committed_lsn_,
          record.batch};
}

void ReplicaStream::SendCommit() {
  sent_committed_lsn_ = std::min(log_.committed().lsn, next_lsn_ - 1);
  peer_->Send({PartitionMessage::Kind::kCommit,
               log_.id(),
               session_,
               {0, next_lsn_ - 1},
               sent_committed_lsn_});
}

void ReplicaStream::SendBacklog() {
  if (state_ == State::kAwaitingSnapshot) return StartSnapshot();
  if (!IsStreaming()) return;
  // The copy would keep the records in memory.
  if (is_ingesting_ && !is_required_) {
    is_nearly_caught_up_ = false;
    return;
  }
  if (next_lsn_ < log_.GetFirstCachedLsn()) return LocateStoredRecords();
  read_offset_.reset();
  const Lsn first_lsn = next_lsn_;
  while (next_lsn_ <= log_.last().lsn && (is_required_ || burst_size_ < kMaxBurstSize)) {
    peer_->Send(TakeRecord(log_.GetRecord(next_lsn_)));
  }
  const bool is_at_end = next_lsn_ > log_.last().lsn;
  if (is_at_end && next_lsn_ > first_lsn) ++catch_up_count_;
  is_nearly_caught_up_ = is_at_end && (is_required_ || burst_size_ <= kSmallBurstSize ||
                                       catch_up_count_ >= kMaxCatchUpCount);
  if (is_nearly_caught_up_) snapshot_retry_delay_ = {};
}

void ReplicaStream::LocateStoredRecords() {
  is_nearly_caught_up_ = false;
  if (read_offset_) return;
  const std::optional<storage::FrameNumber> frame = log_.FindFrame(next_lsn_);
  if (!frame) return RequireSnapshot();
  read_offset_ = context_->log_writer->GetSegmentStart(*frame);
}

void ReplicaStream::HandleStoredRecord(const storage::LogRecord& record) {
  if (record.position.lsn < next_lsn_ || !log_.Contains(record.position)) return;
  ++stored_record_count_;
  stored_record_size_ += record.batch.size();
  // A later record comes first if the needed one was in a released segment.
  record.position.lsn == next_lsn_ ? peer_->Send(TakeRecord(record)) : RequireSnapshot();
}

void ReplicaStream::FinishChunk(std::optional<storage::LogOffset> next_offset) {
  if (!next_offset || (read_offset_ && IsSnapshotFaster())) return RequireSnapshot();
  if (read_offset_) read_offset_ = next_offset;
  SendBacklog();
}

// The copy applies records on its shard's thread, but workers write a snapshot straight into files.
bool ReplicaStream::IsSnapshotFaster() {
  const uint64_t backlog_size = EstimateRemainingSize();
  if (backlog_size < kMinSnapshotBacklogSize || has_sent_snapshot_) return false;
  // The log needs neither intact rows nor room for a second copy.
  if (copy_->is_corrupt || snapshot_retry_delay_ > Duration::zero()) return false;
  if (!partition_size_) partition_size_ = context_->store->EstimateSize(log_.id(), {});
  return *partition_size_ != 0 && backlog_size >= *partition_size_ / 2;
}

void ReplicaStream::RequireSnapshot() {
  state_ = State::kAwaitingSnapshot;
  next_lsn_ = PartitionLog::kNoLsn;
  read_offset_.reset();
  context_->schedule_advance();
}

// Damage can be confined to a filter, which a scan of the rows does not read.
bool ReplicaStream::CanSendSegments() const {
  return accepted_segment_format_ != 0 &&
         accepted_segment_format_ == context_->GetSegmentFormat() && !copy_->is_corrupt;
}

void ReplicaStream::StartSnapshot() {
  // A snapshot replaces the log. So a required one must leave the in-sync set first, and a
  // restarted primary needs it until the epoch of that drop has a committed record.
  if (is_required_ || context_->GetTime() < next_snapshot_time_ ||
      context_->outgoing_snapshot_count >= kMaxOutgoingSnapshotCount ||
      log_.committed().epoch < context_->GetPartition(log_.id()).epoch()) {
    if (queued_upload_ != nullptr && queued_upload_->is_admitted()) queued_upload_ = nullptr;
    return;
  }
  if (!CanSendSegments()) {
    queued_upload_ = nullptr;
  } else if (queued_upload_ == nullptr) {
    queued_upload_ = std::make_unique<SegmentUploader::Upload>(
        context_->options.copy_service->uploader(), context_->environment, node_id(),
        /*priority=*/copy_->request_rate.GetPerSecond(), [this] { StartSnapshot(); });
  }
  if (queued_upload_ != nullptr && !queued_upload_->is_admitted()) return;
  spdlog::info("partition {}: sending a snapshot at LSN {} to node {:016x}, as {}", log_.id(),
               log_.committed().lsn, node_id(), queued_upload_ != nullptr ? "segments" : "rows");
  state_ = State::kSendingSnapshot;
  has_sent_snapshot_ = true;
  next_lsn_ = log_.committed().lsn + 1;
  stalled_tick_count_ = 0;
  if (needs_archive_) peer_->Send({PartitionMessage::Kind::kArchive, log_.id(), session_});
  snapshot_sender_ = std::make_unique<SnapshotSender>(
      context_, log_, peer_.get(), session_, std::move(queued_upload_),
      [this](const Status& status) {
        spdlog::error("partition {}: cannot read a snapshot: {}", log_.id(), GetMessage(status));
        copy_->is_corrupt |= HasErrorCode(status, errors::kCorruption);
        DelayNextSnapshot();
        CloseSession();
      });
}

void ReplicaStream::DelayNextSnapshot() {
  snapshot_retry_delay_ =
      std::clamp(2 * snapshot_retry_delay_, kTickPeriod, kMaxSnapshotRetryDelay);
  next_snapshot_time_ = context_->GetTime() + snapshot_retry_delay_;
}

void ReplicaStream::RequestChecksum(std::string_view request) {
  SendCommit();
  peer_->Send(
      {PartitionMessage::Kind::kChecksum, log_.id(), session_, log_.committed(), 0, request});
}

void ReplicaStream::HandleTick() {
  may_probe_ = !peer_->IsUnresponsive();
  const bool is_snapshot_queued =
      state_ == State::kAwaitingSnapshot ||
      (snapshot_sender_ != nullptr && snapshot_sender_->IsWaitingForBudget());
  if (snapshot_sender_ != nullptr && snapshot_sender_->PollSegmentProgress())
    stalled_tick_count_ = 0;
  const bool owes_answer =
      IsStreaming() ? HasUnacknowledgedRecords() || peer_->IsUnresponsive() : !is_snapshot_queued;
  stalled_tick_count_ =
      owes_answer ? std::min(stalled_tick_count_ + 1, kSnapshotTimeoutTickCount) : 0;
  if (state_ == State::kSendingSnapshot &&
      (stalled_tick_count_ == kSnapshotTimeoutTickCount || context_->IsNodeDown(node_id()))) {
    CloseSession();
  }
  if (IsStreaming() && sent_committed_lsn_ < std::min(log_.committed().lsn, next_lsn_ - 1)) {
    SendCommit();
  }
  if (IsCatchingUp()) {
    peer_->Send(
        {PartitionMessage::Kind::kProgress, log_.id(), session_, {0, EstimateRemainingSize()}});
  }
}

uint64_t ReplicaStream::EstimateRemainingSize() const {
  if (snapshot_sender_ != nullptr) return snapshot_sender_->GetRemainingSize();
  if (!IsStreaming() || stored_record_count_ == 0) return 0;
  return (log_.last().lsn + 1 - next_lsn_) * (stored_record_size_ / stored_record_count_);
}

std::vector<LogPosition> DecodeEpochEnds(const wire::ProbeReply& reply) {
  std::vector<LogPosition> ends;
  for (const wire::Position& end : reply.epoch_ends()) ends.push_back(DecodePosition(end));
  return ends;
}

}  // namespace twinleaf::replication
