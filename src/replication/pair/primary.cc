#include "replication/pair/primary.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/check.h"
#include "replication/restart/epoch_continuation.h"
#include "replication/timing.h"
#include "topology/migrations/unwitnessed_partition.h"
#include "topology/partition_rules.h"

namespace twinleaf::replication {

using topology::PartitionChange;

Primary::Primary(ShardContext* context, CopyState* copy)
    : context_(context),
      copy_(copy),
      log_(copy->log),
      primary_epoch_(context->GetPartition(log_.id()).primary_epoch()),
      start_time_(context->GetTime()),
      start_map_version_(context->control->GetMap()->version()),
      witnesses_(context->witnesses, &log_),
      gap_detector_(context->witnesses, &log_),
      lease_timer_(context->environment.loop) {
  FollowMap(context_->GetPartition(log_.id()));
  if (!is_boot_confirmed_) {
    phase_ = Phase::kVerifying;
    verifier_.emplace(context_, &log_);
  }
}

void Primary::Stop() {
  log_.LimitCache(PartitionLog::kNoLsn, 0);
  if (!IsStarted()) return;
  phase_ = Phase::kCommittingTail;
  context_->observer->HandlePrimaryStopped(log_.id());
}

Lsn Primary::Append(std::string_view batch, Urgency urgency) {
  TL_CHECK(phase_ >= Phase::kCommittingTail && epoch_ >= log_.last().epoch,
           "partition {}: the phase is {}, the epoch {}, that of the log {}", log_.id(),
           static_cast<int>(phase_), epoch_, log_.last().epoch);
  const storage::LogRecord record{log_.id(), {epoch_, log_.last().lsn + 1}, 0, batch};
  context_->log_writer->set_is_only_copy(is_only_copy_);
  log_.Append(record.position, batch, *context_->log_writer, urgency);
  for (const auto& stream : streams_) stream->QueueNewRecord(record, urgency);
  // With such rare polls, the group commit windows of both copies must overlap, not add up.
  if (context_->environment.loop->GetPollInterval() > std::chrono::milliseconds(1)) {
    context_->peers->SendQueuedMessages();
  }
  context_->snapshot_pacer.CountRecord();
  return record.position.lsn;
}

void Primary::RunWhenWitnessed(Task task) {
  PublishPosition(log_.committed());
  witnesses_.RunWhenWitnessed(log_.committed(), std::move(task));
}

bool Primary::IsLeaseValid() const {
  MonotonicTime expiry = MonotonicTime::max();
  for (const auto& stream : streams_) {
    if (stream->is_required()) expiry = std::min(expiry, stream->GetLeaseExpiry());
  }
  if (expiry == MonotonicTime::max() && !witnesses_.HasWitnessLog()) return true;
  const MonotonicTime now = context_->GetTime();
  return (now < expiry && (!witnesses_.HasWitnessLog() || witnesses_.HasLease(now))) ||
         !context_->options.safeguards.checks_lease;
}

bool Primary::HasLease() {
  if (!IsStarted()) return false;
  if (IsLeaseValid()) return true;
  is_lease_awaited_ = context_->is_lease_awaited = true;
  return false;
}

void Primary::ReportRestoredLease() {
  if (!is_lease_awaited_ || !HasLease()) return;
  is_lease_awaited_ = false;
  context_->observer->HandleLeaseRestored(log_.id());
}

ReplicaStream* Primary::FindStream(NodeId node_id) const {
  const auto stream = std::ranges::find(streams_, node_id, &ReplicaStream::node_id);
  return stream == streams_.end() ? nullptr : stream->get();
}

void Primary::HandlePartitionMessage(const Peer& sender, const PartitionMessage& section) {
  ReplicaStream* stream = FindStream(sender.endpoint().node_id);
  if (stream == nullptr || &stream->peer() != &sender) return;
  if (const std::optional<wire::ProbeReply> reply = stream->HandlePartitionMessage(section)) {
    // The copy accepts this primary, so it no longer uses a lease of its own.
    copy_->grant_expiries.erase(stream->node_id());
    HandleProbeReply(*stream, *reply);
    context_->schedule_advance();
  }
  AdvanceCommit();
  // A copy that catches up may now be ready for its next batch or for its admission.
  if (!stream->is_required() || stream->GetReadOffset() || stream->is_admission_due())
      [[unlikely]] {
    if (section.kind == PartitionMessage::Kind::kAcknowledge) context_->schedule_advance();
  }
}

void Primary::HandleProbeReply(ReplicaStream& stream, const wire::ProbeReply& reply) {
  const LogPosition copy_end = DecodeEpochEnds(reply).back();
  const uint64_t map_version = context_->control->GetMap()->version();
  // The copy's newer map can explain its own records, such as that of a cancelled takeover.
  if (stream.peer().map_version() > map_version && log_.IsKnownToLack(copy_end)) {
    return stream.DeferComparison();
  }
  if (verifier_) return verifier_->CompareLogs(stream.node_id(), reply);
  if (phase_ == Phase::kDiverged || stream.StartStreaming(reply)) return;
  spdlog::error(
      "partition {}: service stops, because node {:016x} has records that this primary lacks; "
      "that copy ends at LSN {} of epoch {}, has committed LSN {} and map version {}; this copy "
      "ends at LSN {} of epoch {}, and has map version {} with epoch {}",
      log_.id(), stream.node_id(), copy_end.lsn, copy_end.epoch, reply.committed().lsn(),
      stream.peer().map_version(), log_.last().lsn, log_.last().epoch, map_version,
      context_->GetPartition(log_.id()).epoch());
  StopForDivergence();
}

void Primary::HandleLinkFailure(rpc::Endpoint endpoint) {
  for (const auto& stream : streams_) {
    if (stream->peer().endpoint() == endpoint) stream->CloseSession();
  }
}

void Primary::HandleLogSynced() {
  if (IsStarted()) context_->observer->HandleLogSynced(log_.id(), log_.durable_lsn());
  verifier_ || forced_replay_ ? context_->schedule_advance() : AdvanceCommit();
}

void Primary::HandleWitnessAnswer() {
  if (is_only_copy_) AdvanceCommit();
  witnesses_.RunWitnessedTasks();
  if (is_blocked_ && IsStarted()) UpdateBlockedState();
  ReportRestoredLease();
}

void Primary::SendWitnessRecords() {
  if (witnesses_.HasWitnessLog() && phase_ >= Phase::kCommittingTail) witnesses_.SendUpdates();
}

void Primary::HandleTick() {
  for (const auto& stream : streams_) stream->HandleTick();
  witnesses_.HandleTick();
  if (IsStarted() && (witnesses_.HasWitnessLog() || context_->witnesses->IsRefreshTick())) {
    PublishPosition(log_.committed());
  }
  if (IsStarted() && witnesses_.HasWitnessLog() && context_->witnesses->IsRefreshTick()) {
    gap_detector_.StartCheck(*context_->control->GetMap());
  }
}

void Primary::UpdateBlockedState() {
  const auto blocks_commits = [](const auto& stream) {
    return stream->is_required() && (stream->peer().IsUnresponsive() || stream->IsObstructing());
  };
  const bool is_blocked =
      !context_->control->HasMaster() &&
      (std::ranges::any_of(streams_, blocks_commits) || (is_only_copy_ && witnesses_.IsStalled()) ||
       (witnesses_.HasWitnessLog() && !witnesses_.HasLease(context_->GetTime())));
  if (std::exchange(is_blocked_, is_blocked) != is_blocked) {
    context_->observer->HandleBlockedChanged(log_.id(), is_blocked);
  }
}

void Primary::AdvanceCommit() {
  if (phase_ < Phase::kCommittingTail) return;
  Lsn lsn = log_.durable_lsn();
  Lsn needed_lsn = PartitionLog::kNoLsn;
  for (const auto& stream : streams_) {
    needed_lsn = std::min(needed_lsn, stream->GetNeededLsn());
    if (stream->is_required() && context_->options.safeguards.waits_for_replicas) {
      lsn = std::min(lsn, stream->acknowledged_lsn());
    }
  }
  log_.LimitCache(needed_lsn, context_->max_cached_size_per_copy);
  const Lsn old_lsn = log_.committed().lsn;
  if (is_only_copy_ && lsn > old_lsn) lsn = WitnessStoredRecords(lsn);
  if (lsn <= old_lsn || !context_->RequireSuccess(log_.Commit(lsn, context_->observer))) return;
  lsn = log_.committed().lsn;
  if (lsn == old_lsn) return;
  if (phase_ != Phase::kServing && lsn == log_.last().lsn) context_->schedule_advance();
  if (IsStarted()) context_->observer->HandleCommitted(log_.id(), lsn);
}

void Primary::PublishPosition(LogPosition position) {
  TL_CHECK(position.lsn <= log_.durable_lsn(), "partition {}: LSN {} is published, durable is {}",
           log_.id(), position.lsn, log_.durable_lsn());
  // Before the start, a former primary may have acknowledged records after `position`.
  const topology::ClusterState& state = context_->control->GetMap()->state();
  witnesses_.PublishState({position, IsStarted() ? state.aggregator_restart_version() : 0});
}

// Returns the part of the log up to `stored_lsn`, which is not committed, that the witnesses cover.
Lsn Primary::WitnessStoredRecords(Lsn stored_lsn) {
  const LogPosition stored = log_.GetRecord(stored_lsn).position;
  LogPosition witnessed = std::min(stored, witnesses_.GetRecordEnd());
  bool has_gap = false;
  if (witnesses_.NeedsPositions()) {
    PublishPosition(stored);
    const LogPosition record_end =
        std::exchange(witnessed, std::min(stored, witnesses_.GetWitnessedPosition()));
    has_gap = witnessed > std::max(record_end, log_.committed());
  }
  // Until the witnesses have a record of this epoch, the log of a candidate whose nomination was
  // cancelled can supersede theirs.
  if (!log_.Contains(witnessed) || (witnesses_.HasWitnessLog() && witnessed.epoch < epoch_))
    return 0;
  if (has_gap) gap_log_epoch_ = context_->GetPartition(log_.id()).witness_log_epoch();
  return witnessed.lsn;
}

void Primary::AdvanceWitnesses(topology::PartitionChanges* request) {
  if (phase_ < Phase::kCommittingTail) return;
  const WitnessState& published = witnesses_.published_state();
  const topology::ClusterState& state = context_->control->GetMap()->state();
  if (IsStarted() &&
      !published.Covers({{log_.committed().epoch, 0}, state.aggregator_restart_version()})) {
    PublishPosition(log_.committed());
  }
  witnesses_.RenewRequests(state, context_->GetTime());
  // An only copy cannot start without witnesses, and any record of its tail may be committed.
  if (!is_boot_confirmed_ || (!IsStarted() && !is_only_copy_)) return;
  const topology::Partition& partition = context_->GetPartition(log_.id());
  if (const Epoch log_epoch = partition.witness_log_epoch();
      !partition.has_witness_log_gap() &&
      (log_epoch == 0 ? PredatesWitnessLog(partition)
                      : gap_log_epoch_ == log_epoch || gap_detector_.HasGap(log_epoch))) {
    AddChange(*context_, log_.id(), PartitionChange::REPORT_WITNESS_LOG_GAP, 0, request);
  }
  const LogPosition started_position = witnesses_.HasWitnessLog()
                                           ? log_.committed()
                                           : std::min(published.position, log_.committed());
  const WitnessQuorum::Members* members =
      witnesses_.ProposeMembers(IsStarted() ? started_position : log_.last());
  if (members == nullptr) return;
  PartitionChange* change =
      AddChange(*context_, log_.id(), PartitionChange::SET_WITNESSES, 0, request);
  change->mutable_witness_ids()->Add(members->witness_ids.begin(), members->witness_ids.end());
  change->mutable_lease_voter_ids()->Add(members->lease_voter_ids.begin(),
                                         members->lease_voter_ids.end());
  change->set_witness_version(partition.witness_version());
}

void Primary::StopForDivergence() {
  Stop();
  phase_ = Phase::kDiverged;
  verifier_.reset();
  move_ = nullptr;
  for (const auto& stream : streams_) stream->CloseSession();
}

void Primary::ReportRefusal(topology::Partition::Refusal refusal,
                            topology::PartitionChanges* request) {
  if (refusal == topology::Partition::NO_REFUSAL ||
      refusal == context_->GetPartition(log_.id()).refusal()) {
    return;
  }
  AddChange(*context_, log_.id(), PartitionChange::REPORT_REFUSAL, 0, request)
      ->set_refusal(refusal);
}

void Primary::Advance(topology::PartitionChanges* request) {
  const topology::Partition& partition = context_->GetPartition(log_.id());
  if (partition.refusal() == topology::Partition::DIVERGED_COPY) StopForDivergence();
  if (phase_ == Phase::kDiverged) return ReportRefusal(topology::Partition::DIVERGED_COPY, request);
  // The epoch is the candidate's. The master begins another if this leaf is still the better
  // choice.
  if (partition.candidate_node_id() != 0 &&
      topology::FindCopy(partition, context_->local.node_id)->boot_id() == context_->boot_id) {
    if (IsStarted()) UpdateBlockedState();
    return;
  }
  FollowMap(partition);
  AdvanceCommit();
  if (phase_ == Phase::kVerifying) AdvanceVerification(request);
  if (phase_ == Phase::kAwaitingLeases && !AdvanceForcedReplay(request)) return;
  AdvanceStart();
  if (phase_ > Phase::kVerifying &&
      (!is_boot_confirmed_ || (IsStarted() && !partition.is_primary_started()))) {
    AddChange(*context_, log_.id(), PartitionChange::CONFIRM_PRIMARY, 0, request);
  }
  for (const auto& stream : streams_) AdvanceStream(*stream, request);
  AdvanceWitnesses(request);
  AdvanceMove(request);
  if (IsStarted()) UpdateBlockedState();
  ReportRestoredLease();
}

void Primary::FollowMap(const topology::Partition& partition) {
  const bool is_new_epoch = partition.epoch() != epoch_;
  TL_CHECK(partition.epoch() >= epoch_ && partition.primary_node_id() == context_->local.node_id,
           "partition {}: the map has epoch {}, its primary {}", log_.id(), partition.epoch(),
           epoch_);
  epoch_ = partition.epoch();
  is_only_copy_ = !context_->HasOtherInSyncCopy(partition);
  witnesses_.FollowMap(partition);
  is_boot_confirmed_ =
      topology::FindCopy(partition, context_->local.node_id)->boot_id() == context_->boot_id;
  std::erase_if(streams_, [&](const auto& stream) {
    const topology::Copy* copy = topology::FindCopy(partition, stream->node_id());
    return copy == nullptr || GetEndpoint(*copy) != stream->peer().endpoint();
  });
  for (const topology::Copy& copy : partition.copies()) {
    if (copy.node_id() == context_->local.node_id) continue;
    ReplicaStream* stream = FindStream(copy.node_id());
    if (stream == nullptr) {
      stream =
          streams_.emplace_back(std::make_unique<ReplicaStream>(context_, copy_, GetEndpoint(copy)))
              .get();
    }
    if (verifier_ && verifier_->ForgetUnusedReply(copy)) stream->CloseSession();
    // An earlier boot may have asked for the admission of any copy. Only a new epoch cancels that,
    // or a request of this boot.
    stream->SetRequired(copy.in_sync() || !is_boot_confirmed_ ||
                        (stream->is_required() && !is_new_epoch));
  }
  if (is_new_epoch && phase_ >= Phase::kCommittingTail) {
    Append({}, Urgency::kImmediate);
    if (IsStarted()) context_->observer->HandleEpochChanged(log_.id(), epoch_);
  }
}

void Primary::AdvanceVerification(topology::PartitionChanges* request) {
  using Verdict = RestartVerifier::Verdict;
  const Verdict verdict =
      is_boot_confirmed_ ? Verdict::kCurrent : verifier_->GetVerdict(GetGrantExpiry());
  switch (verdict) {
    case Verdict::kUndecided:
      return ReportRefusal(verifier_->refusal(), request);
    case Verdict::kStale:
      AddChange(*context_, log_.id(), PartitionChange::DROP_COPY, context_->local.node_id, request);
      return;
    // New records could take the positions of ones that this boot has lost, so they need the new
    // epoch that the confirmation begins.
    case Verdict::kComplete:
    case Verdict::kUncompared: {
      PartitionChange* change =
          AddChange(*context_, log_.id(), PartitionChange::CONFIRM_PRIMARY, 0, request);
      change->set_is_uncompared(verdict == Verdict::kUncompared);
      *change->mutable_restart_point() = MakeRestartPoint(epoch_ + 1, log_.last());
      return;
    }
    case Verdict::kCurrent:
      verifier_.reset();
      start_position_ = log_.last();
      for (const auto& stream : streams_) stream->CloseSession();
      phase_ = Phase::kAwaitingLeases;
  }
}

// After FORCE, extends the log with the witnesses' records and has the map record its end. Returns
// whether the start may continue.
bool Primary::AdvanceForcedReplay(topology::PartitionChanges* request) {
  const topology::Partition& partition = context_->GetPartition(log_.id());
  const Epoch loss_epoch = partition.loss_epoch();
  if (loss_epoch != primary_epoch_ || log_.last().epoch >= loss_epoch ||
      partition.loss_point().new_epoch() == loss_epoch) {
    return true;
  }
  if (!loss_point_change_) {
    if (!forced_replay_) forced_replay_.emplace(context_, &log_, loss_epoch);
    forced_replay_->QueryWitnesses();
    if (!forced_replay_->ReplayLongestPrefix() || log_.durable_lsn() < log_.last().lsn)
      return false;
    const LogPosition end{log_.GetEpoch(GetValidEndLsn()), GetValidEndLsn()};
    PartitionChange& change = loss_point_change_.emplace();
    *change.mutable_restart_point() = MakeRestartPoint(loss_epoch, end);
    change.set_is_loss_point_witnessed(forced_replay_->HasVerifiedQuorum() &&
                                       !partition.witness_ids().empty() &&
                                       forced_replay_->GetTarget() == log_.last());
    forced_replay_.reset();
    start_position_ = log_.last();
  }
  AddChange(*context_, log_.id(), PartitionChange::REPORT_LOSS_POINT, 0, request)
      ->MergeFrom(*loss_point_change_);
  return false;
}

void Primary::AdvanceStart() {
  if (phase_ == Phase::kAwaitingLeases) {
    const MonotonicTime now = context_->GetTime();
    if (const MonotonicTime expiry = GetGrantExpiry(); now < expiry && !AreLeaseHoldersFenced()) {
      return lease_timer_.Start(expiry - now, [this] { context_->schedule_advance(); });
    }
    phase_ = Phase::kCommittingTail;
    CutSupersededTail();
    if (!is_boot_confirmed_) {
      Append(EncodeContinuation(*context_->store, log_, context_->boot_id), Urgency::kImmediate);
    }
    if (log_.last().epoch < epoch_) Append({}, Urgency::kImmediate);
    AdvanceCommit();
  }
  if (phase_ == Phase::kCommittingTail && log_.committed() == log_.last()) {
    const MonotonicTime start_time = context_->GetTime();
    if (start_time < context_->next_start_time) {
      return lease_timer_.Start(context_->next_start_time - start_time,
                                [this] { context_->schedule_advance(); });
    }
    spdlog::debug("partition {}: serving in epoch {} from LSN {}", log_.id(), epoch_,
                  log_.last().lsn);
    phase_ = Phase::kServing;
    is_lease_awaited_ = is_blocked_ = false;
    context_->observer->HandlePrimaryStarted(log_.id(), epoch_);
    context_->RecordStart(start_time);
  }
}

// Empty if the log has grown past that point since before this object existed.
topology::RestartPoint Primary::GetPromotionPoint() const {
  if (start_position_.epoch >= primary_epoch_) return {};
  return MakeRestartPoint(primary_epoch_, start_position_);
}

// FORCE can promote a former primary. Its successor has told clients that the records which only
// this copy had were not applied.
Lsn Primary::GetValidEndLsn() const {
  const topology::Partition& partition = context_->GetPartition(log_.id());
  const topology::Copy& copy = *topology::FindCopy(partition, context_->local.node_id);
  Lsn end_lsn = log_.last().lsn;
  const auto limit_end_lsn = [&](const topology::RestartPoint& point) {
    if (log_.last().epoch < point.new_epoch() && point.last_lsn() >= log_.committed().lsn) {
      end_lsn = std::min(end_lsn, point.last_lsn());
    }
  };
  limit_end_lsn(copy.missed_promotion());
  std::ranges::for_each(copy.earlier_missed_promotions(), limit_end_lsn);
  return end_lsn;
}

void Primary::CutSupersededTail() {
  const Lsn end_lsn = GetValidEndLsn();
  if (end_lsn == log_.last().lsn) return;
  for (const auto& stream : streams_) stream->CloseSession();
  log_.Append({epoch_, end_lsn + 1}, {}, *context_->log_writer, Urgency::kImmediate);
}

MonotonicTime Primary::GetGrantExpiry() const {
  // The first primary has no predecessor, and a record of this one proves that it has waited.
  MonotonicTime expiry = MonotonicTime::min();
  if (primary_epoch_ == 1 || log_.last().epoch >= primary_epoch_ ||
      !context_->options.safeguards.checks_lease) {
    return expiry;
  }
  // What an earlier boot has granted is unknown.
  expiry = context_->boot_time + kGrantDuration;
  for (const auto& [holder, grant_expiry] : copy_->grant_expiries) {
    expiry = std::max(expiry, grant_expiry);
  }
  return expiry;
}

// A former primary cannot commit without this copy, so its lease only lets it answer reads. It gets
// no more of those once every aggregator has the map of this promotion. A holder that is up answers
// the probe instead, which is cheaper.
bool Primary::AreLeaseHoldersFenced() {
  const MonotonicTime now = context_->GetTime();
  const auto is_holder_up = [&](const auto& grant) {
    return now < grant.second && !context_->IsNodeDown(grant.first);
  };
  return now >= context_->boot_time + kGrantDuration &&
         std::ranges::none_of(copy_->grant_expiries, is_holder_up) &&
         (!context_->options.safeguards.checks_routing ||
          context_->aggregators->PollRouting(start_time_, start_map_version_));
}

void Primary::AdvanceStream(ReplicaStream& stream, topology::PartitionChanges* request) {
  const NodeId node_id = stream.node_id();
  const bool is_down = context_->IsNodeDown(node_id);
  if (stream.is_required() || !is_down) {
    stream.Probe(primary_epoch_, verifier_ ? std::optional(log_.last()) : std::nullopt);
  } else if (const topology::Node* node = context_->control->GetMap()->FindNode(node_id);
             node != nullptr && node->is_degraded()) {
    // It is still connected, and further records could fill its disk.
    stream.CloseSession();
  }
  stream.SendBacklog();
  stream.SetAdmissionDue(false);
  if (!is_boot_confirmed_) return;
  const topology::Copy& copy = *topology::FindCopy(context_->GetPartition(log_.id()), node_id);
  if (stream.is_required() &&
      (is_down || stream.IsObstructing() || (stream.is_ingesting() && !copy.in_sync()))) {
    *AddChange(*context_, log_.id(), PartitionChange::DROP_COPY, node_id, request)
         ->mutable_restart_point() = GetPromotionPoint();
    if (copy.in_sync()) stream.RecordDrop(copy);
    return;
  }
  if (!IsStarted() || is_down || !stream.IsNearlyCaughtUp() || stream.IsObstructing()) return;
  if (copy.in_sync() && copy.boot_id() == stream.peer().boot_id()) return;
  if (stream.IsAdmissionDelayed()) return;
  stream.SetRequired(true);
  stream.SendBacklog();
  // Once every required log holds a record of this epoch, no restart can forget the copy.
  if (log_.committed().epoch == epoch_ && stream.acknowledged_lsn() >= log_.committed().lsn) {
    AddChange(*context_, log_.id(), PartitionChange::ADMIT_COPY, node_id, request)
        ->set_boot_id(stream.peer().boot_id());
  } else {
    stream.SetAdmissionDue(true);
  }
}

void Primary::AdvanceMove(topology::PartitionChanges* request) {
  // Replaces kHandOverTimeout while the master answers. It would complete the move later, and so
  // end the transactions that had begun since.
  constexpr Duration kSlowHandOverTimeout = std::chrono::seconds(3);
  const NodeId target = context_->GetPartition(log_.id()).move_target_node_id();
  if (move_ == nullptr) {
    const ReplicaStream* stream = FindStream(target);
    if (stream == nullptr || !stream->IsStreaming() || stream->is_ingesting() ||
        phase_ != Phase::kServing || !is_boot_confirmed_ || context_->GetTime() < next_move_time_) {
      large_commit_deadline_.reset();
    } else if (!IsMoveDelayedByCommit()) {
      move_ = std::make_shared<Move>(Move{target});
      PrepareDrain();
    }
  } else if (move_->target_node_id != target ||
             (phase_ == Phase::kHandingOver &&
              context_->GetTime() - move_->hand_over_time >=
                  (context_->control->HasMaster() ? kSlowHandOverTimeout : kHandOverTimeout))) {
    CancelMove();
  } else if (phase_ == Phase::kHandingOver && log_.committed() == log_.last()) {
    AddChange(*context_, log_.id(), PartitionChange::HAND_OVER, target, request);
  }
}

bool Primary::IsMoveDelayedByCommit() {
  const MonotonicTime now = context_->GetTime();
  if (!large_commit_deadline_) large_commit_deadline_ = now + kLargeCommitTimeout;
  return now < *large_commit_deadline_ && context_->observer->HasLargeCommit(log_.id());
}

// A drain pauses the partition, which is useless without a master.
void Primary::PrepareDrain() {
  context_->control->SynchronizeMap([this, move = std::weak_ptr(move_)](const Status& status) {
    if (move.expired()) return;
    status.ok() ? StartDrain() : CancelMove();
  });
}

void Primary::StartDrain() {
  phase_ = Phase::kDraining;
  context_->observer->HandleDrainRequested(log_.id(), [this, move = std::weak_ptr(move_)] {
    if (move.expired()) return;
    phase_ = Phase::kHandingOver;
    move_->hand_over_time = context_->GetTime();
    context_->schedule_advance();
  });
}

// Serving again is safe although the request may still reach the master: the target waits for its
// lease like any successor.
void Primary::CancelMove() {
  move_ = nullptr;
  next_move_time_ = context_->GetTime() + kMoveRetryDelay;
  if (phase_ == Phase::kDraining && context_->observer->CancelDrain(log_.id())) {
    phase_ = Phase::kServing;
  }
  if (phase_ == Phase::kServing) return;
  phase_ = Phase::kCommittingTail;
  context_->observer->HandlePrimaryStopped(log_.id());
  context_->schedule_advance();
}

}  // namespace twinleaf::replication
