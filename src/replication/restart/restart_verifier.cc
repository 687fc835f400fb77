#include "replication/restart/restart_verifier.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "replication/pair/replica_stream.h"
#include "replication/restart/divergence.h"
#include "replication/restart/epoch_continuation.h"
#include "replication/timing.h"
#include "topology/partition_rules.h"

namespace twinleaf::replication {

using topology::Copy;
using topology::Partition;

RestartVerifier::RestartVerifier(ShardContext* context, PartitionLog* log)
    : context_(context), log_(log), start_time_(context->GetTime()), replay_(context, log) {}

// Returns whether `copy` has the committed records that neither the witnesses nor this log's epoch
// account for.
bool RestartVerifier::IsReferenceCopy(const Copy& copy) const {
  const Partition& partition = GetPartition();
  if (copy.in_sync()) return copy.node_id() != context_->local.node_id;
  if (context_->HasOtherInSyncCopy(partition)) return false;
  const Epoch epoch = log_->last().epoch;
  if (PredatesWitnesses(partition)) return MayBeLastUnwitnessedReplica(partition, copy, epoch);
  return epoch < partition.drop_epoch() && copy.drop_epoch() == partition.drop_epoch();
}

void RestartVerifier::CompareLogs(NodeId node_id, const wire::ProbeReply& reply) {
  const Copy* copy = topology::FindCopy(GetPartition(), node_id);
  if (copy == nullptr || !context_->options.safeguards.verifies_restart) return;
  const bool is_reference = IsReferenceCopy(*copy);
  answers_[node_id] = {DecodeEpochEnds(reply).back(), is_reference, !reply.has_lost_records()};
  reported_position_ = std::max(reported_position_, DecodePosition(reply.committed()));
  const std::vector<LogPosition> epoch_ends = DecodeEpochEnds(reply);
  if (FindForkLsn(*context_->store, *log_, reply.continuations(),
                  log_->FindCommonLsn(epoch_ends))) {
    // Only a later epoch shows which of the two logs the pair has continued.
    answers_[node_id].is_forked = true;
    is_stale_ |= is_reference && epoch_ends.back().epoch > log_->last().epoch;
    is_diverged_ |= is_reference && epoch_ends.back().epoch == log_->last().epoch;
  } else if (is_reference && !AdoptTail(reply)) {
    is_stale_ = true;
  } else if (log_->last() < epoch_ends.back()) {
    // The next probe gets more of the tail.
    answers_[node_id].is_compared = false;
  }
}

bool RestartVerifier::ForgetUnusedReply(const Copy& copy) {
  const auto answer = answers_.find(copy.node_id());
  if (answer == answers_.end() || answer->second.is_compared || !IsReferenceCopy(copy)) {
    return false;
  }
  answers_.erase(answer);
  return true;
}

bool RestartVerifier::AdoptTail(const wire::ProbeReply& reply) {
  const std::vector<LogPosition> epoch_ends = DecodeEpochEnds(reply);
  if (epoch_ends.back() <= log_->last()) return true;
  const Lsn common_lsn = log_->FindCommonLsn(epoch_ends);
  Lsn lsn = reply.committed().lsn();
  if (common_lsn < lsn || !CanTruncateLocalLog(*context_, *log_, common_lsn)) {
    return false;
  }
  lsn += reply.omitted_record_count();
  // The tail of another copy has replaced omitted records since the probe.
  if (common_lsn < lsn) return true;
  for (const wire::ProbeReply::Record& record : reply.tail()) {
    if (++lsn <= common_lsn) continue;
    if (!log_->CanAppend({record.epoch(), lsn}, record.batch())) break;
    log_->Append({record.epoch(), lsn}, record.batch(), *context_->log_writer, Urgency::kImmediate);
  }
  return true;
}

RestartVerifier::Verdict RestartVerifier::GetVerdict(MonotonicTime grant_expiry) {
  if (!context_->options.safeguards.verifies_restart) return Verdict::kComplete;
  if (is_diverged_) return RefuseService(Partition::DIVERGED_COPY);
  if (is_stale_ && context_->HasOtherInSyncCopy(GetPartition())) return Verdict::kStale;
  // Even if they are not needed as evidence, witnesses and aggregators get the time for a veto.
  const std::optional<WitnessState> witnessed = QueryWitnesses();
  if (!context_->aggregators->PollWithTimeout(start_time_) ||
      (!witnessed && context_->GetTime() < start_time_ + kVetoTimeout) ||
      !context_->IsEpochCurrent(*log_) || log_->durable_lsn() < log_->last().lsn) {
    return Verdict::kUndecided;
  }
  const WitnessReplay::Progress progress = ReplayWitnessLog();
  if (progress == WitnessReplay::Progress::kPending) {
    return witnessed ? Verdict::kUndecided : AwaitVerification(Partition::NO_WITNESS_QUORUM);
  }
  const bool is_empty = log_->last().lsn == 0;
  if (progress == WitnessReplay::Progress::kGap || IsVetoed()) {
    return RefuseService(is_empty ? Partition::EMPTY_COPY : Partition::OLD_DISK);
  }
  // Committed records that damage has removed are then back in the log.
  const bool is_restored = is_replayed_ && replay_.HasVerifiedQuorum() &&
                           log_->last().epoch >= std::max(GetPartition().witness_log_epoch(),
                                                          GetPartition().loss_epoch());
  if (context_->HasLostRecords(log_->id()) && !is_restored &&
      !HasComparedCopy(/*must_be_intact=*/true)) {
    return RefuseService(is_empty ? Partition::EMPTY_COPY : Partition::DAMAGED_LOG);
  }
  if (CanContinueEpoch()) return Verdict::kCurrent;
  // The in-sync copies and the witnesses can change within an epoch.
  if (!context_->IsBootRegistered()) return Verdict::kUndecided;
  return VerifyLogPosition(witnessed, grant_expiry);
}

RestartVerifier::Verdict RestartVerifier::VerifyLogPosition(
    const std::optional<WitnessState>& witnessed, MonotonicTime grant_expiry) {
  const Partition& partition = GetPartition();
  const bool is_only_copy = !context_->HasOtherInSyncCopy(partition);
  if (is_only_copy && PredatesWitnesses(partition) && partition.is_primary_started()) {
    const Partition::Refusal refusal = CheckUnwitnessedDisk(
        context_->control->GetMap()->state(), context_->local, context_->disk_at_boot);
    if (refusal != Partition::NO_REFUSAL) return RefuseService(refusal);
  }
  if (is_only_copy && !witnessed) return AwaitVerification(Partition::NO_WITNESS_QUORUM);
  const auto is_reference = [this](const Copy& copy) { return IsReferenceCopy(copy); };
  if (is_only_copy && log_->last().epoch >= partition.drop_epoch() &&
      std::ranges::none_of(partition.copies(), is_reference)) {
    return Verdict::kComplete;
  }

  std::vector<rpc::Endpoint> silent_copies;
  bool is_reference_silent = false;
  for (const Copy& copy : partition.copies()) {
    if (copy.node_id() == context_->local.node_id || answers_.contains(copy.node_id())) continue;
    silent_copies.push_back(GetEndpoint(copy));
    is_reference_silent |= IsReferenceCopy(copy);
  }
  const bool is_compared = HasComparedCopy(/*must_be_intact=*/false);
  if (is_compared && !is_reference_silent) return Verdict::kComplete;
  const MonotonicTime query_time =
      std::max({start_time_, grant_expiry, context_->boot_time + kPartnerRestartTimeout});
  if (context_->GetTime() < query_time) return Verdict::kUndecided;
  if (is_compared) return Verdict::kComplete;

  const topology::ClusterState& state = context_->control->GetMap()->state();
  if (witnessed && witnessed->aggregator_restart_version >= state.aggregator_restart_version() &&
      context_->aggregators->PollEveryBoot(query_time, silent_copies)) {
    return Verdict::kUncompared;
  }
  return AwaitVerification(Partition::NO_PARTNER);
}

bool RestartVerifier::HasComparedCopy(bool must_be_intact) const {
  return std::ranges::any_of(GetPartition().copies(), [&](const Copy& copy) {
    const auto answer = answers_.find(copy.node_id());
    return answer != answers_.end() && answer->second.is_compared && IsReferenceCopy(copy) &&
           (answer->second.is_intact || !must_be_intact);
  });
}

// New records of the same epoch must not take positions that another copy holds.
bool RestartVerifier::CanContinueEpoch() const {
  const auto is_covered = [this](const Copy& copy) {
    const auto answer = answers_.find(copy.node_id());
    return copy.node_id() == context_->local.node_id ||
           (answer != answers_.end() && !answer->second.is_forked &&
            answer->second.last <= log_->last());
  };
  return context_->HasOtherInSyncCopy(GetPartition()) &&
         std::ranges::all_of(GetPartition().copies(), is_covered);
}

// Returns the merged states of the witnesses, once a read quorum has answered.
std::optional<WitnessState> RestartVerifier::QueryWitnesses() {
  replay_.QueryWitnesses();
  const WitnessState merged = replay_.GetMergedState();
  reported_position_ = std::max(reported_position_, merged.position);
  return replay_.HasReadQuorum() ? std::optional(merged) : std::nullopt;
}

// A read quorum suffices: if one of its witnesses has a stale disk, this copy has a current one.
WitnessReplay::Progress RestartVerifier::ReplayWitnessLog() {
  using Progress = WitnessReplay::Progress;
  const Partition& partition = GetPartition();
  if (partition.witness_log_epoch() == 0 || (is_replayed_ && !IsVetoed()))
    return Progress::kComplete;
  if (!context_->IsBootRegistered() || !replay_.HasReadQuorum()) return Progress::kPending;
  // The forced copy has not begun its epoch, and will replay what it can before it does.
  if (replay_.GetTarget().epoch < partition.loss_epoch()) return Progress::kComplete;
  const Progress progress = replay_.ReplayToTarget();
  is_replayed_ = progress == Progress::kComplete;
  return log_->durable_lsn() < log_->last().lsn ? Progress::kPending : progress;
}

// Records from before an operator accepted a loss do not count.
bool RestartVerifier::IsVetoed() const {
  const LogPosition position =
      std::max(reported_position_, context_->aggregators->GetAcknowledgedPosition(log_->id()));
  return is_stale_ || (log_->last() < position && position.epoch >= GetPartition().loss_epoch());
}

RestartVerifier::Verdict RestartVerifier::RefuseService(Partition::Refusal refusal) {
  if (std::exchange(refusal_, refusal) != refusal) {
    spdlog::error("partition {}: the primary, at LSN {} of epoch {}, does not serve: {}",
                  log_->id(), log_->last().lsn, log_->last().epoch,
                  topology::DescribeRefusal(refusal));
  }
  return Verdict::kUndecided;
}

RestartVerifier::Verdict RestartVerifier::AwaitVerification(Partition::Refusal refusal) {
  if (context_->GetTime() < start_time_ + kVerificationReportDelay) return Verdict::kUndecided;
  return RefuseService(refusal);
}

}  // namespace twinleaf::replication
