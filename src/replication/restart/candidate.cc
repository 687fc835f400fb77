#include "replication/restart/candidate.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "replication/timing.h"
#include "topology/partition_rules.h"

namespace twinleaf::replication {

using topology::PartitionChange;

Candidate::Candidate(ShardContext* context, PartitionLog* log)
    : context_(context),
      log_(log),
      epoch_(GetPartition().epoch()),
      is_nominated_(GetPartition().candidate_node_id() == context->local.node_id),
      start_time_(context->GetTime()),
      replay_(context, log,
              is_nominated_ && context->options.safeguards.fences_witnesses ? epoch_ : 0),
      lease_timer_(context->environment.loop) {}

bool Candidate::IsEligible(const ShardContext& context, const CopyState& copy) {
  return NeedsCandidate(context.GetPartition(copy.log.id()),
                        MakeLeafLookup(context.control->GetMap()->state())) &&
         WitnessReplay::CanContinueStaleCopy(context, copy);
}

void Candidate::Advance(bool is_log_writable, topology::PartitionChanges* request) {
  replay_.QueryWitnesses();
  if (is_nominated_) {
    if (is_log_writable) AdvanceTakeover(request);
    return;
  }
  if (is_log_writable && !replay_.ReplayCommittedPrefix()) return;
  if (GetPartition().candidate_node_id() == 0 && VerifyTarget(start_time_) != Verdict::kUndecided) {
    AddChange(*context_, log_->id(), PartitionChange::NOMINATE_CANDIDATE, 0, request);
  }
}

void Candidate::AdvanceTakeover(topology::PartitionChanges* request) {
  const MonotonicTime now = context_->GetTime();
  if (!lease_end_time_) {
    if (!replay_.HasReadQuorum() ||
        (!replay_.HasFencedLease() && context_->options.safeguards.fences_witnesses)) {
      ReportObstacle("too few of its witnesses or of the voters answer");
      return;
    }
    lease_end_time_ = context_->options.safeguards.checks_lease ? now + kGrantDuration : now;
    lease_timer_.Start(kGrantDuration, [this] { context_->schedule_advance(); });
  }
  if (verdict_ == Verdict::kUndecided) {
    const WitnessReplay::Progress progress = replay_.ReplayToTarget();
    if (progress == WitnessReplay::Progress::kPending || now < *lease_end_time_) return;
    verdict_ = VerifyTarget(*lease_end_time_);
    if (verdict_ == Verdict::kUndecided) return;
    // The former primary can still give later records to a witness that is not fenced. This record
    // supersedes them, so that a restart of this copy does not need them.
    if (log_->last().epoch < epoch_) {
      log_->Append({epoch_, log_->last().lsn + 1}, {}, *context_->log_writer, Urgency::kImmediate);
    }
  }
  if (log_->durable_lsn() < log_->last().lsn) return;
  PartitionChange* change =
      AddChange(*context_, log_->id(), PartitionChange::CONFIRM_CANDIDATE, 0, request);
  change->set_is_uncompared(verdict_ == Verdict::kUncompared);
  const Lsn end_lsn = log_->last().lsn - 1;
  *change->mutable_restart_point() = MakeRestartPoint(epoch_, {log_->GetEpoch(end_lsn), end_lsn});
}

Candidate::Verdict Candidate::VerifyTarget(MonotonicTime poll_time) {
  const topology::Partition& partition = GetPartition();
  if (context_->options.safeguards.verifies_witnesses ? !replay_.HasVerifiedQuorum()
                                                      : !replay_.HasReadQuorum()) {
    return ReportObstacle("too few of its witnesses answer, or they have restarted");
  }
  if (!replay_.HasFenceQuorum()) {
    return ReportObstacle(
        "the primary may still run, and fencing it needs all witnesses, and at least two");
  }
  if (!replay_.CanReachTarget()) return ReportObstacle("its witnesses lack records");
  if (!context_->aggregators->PollWithTimeout(poll_time)) return Verdict::kUndecided;
  const LogPosition target = replay_.GetTarget();
  if (target < context_->aggregators->GetAcknowledgedPosition(log_->id()) ||
      target.epoch < std::max(partition.loss_epoch(), partition.forced_epoch())) {
    return ReportObstacle("its witnesses do not know the end of the log");
  }
  if (target.epoch >= partition.witness_log_epoch()) return Verdict::kComplete;

  // The primary has committed nothing alone, so the last replica has stored every committed record.
  const topology::Copy& own = *topology::FindCopy(partition, context_->local.node_id);
  if (own.drop_epoch() != partition.witness_log_epoch()) {
    return ReportObstacle("another copy was the last replica");
  }
  if (own.boot_id() == context_->boot_id) return Verdict::kComplete;
  // An earlier boot may have granted a lease, under which aggregators could learn of later records.
  const MonotonicTime query_time =
      std::max(poll_time, context_->boot_time + kPartnerRestartTimeout);
  const topology::ClusterMap& map = *context_->control->GetMap();
  const rpc::Endpoint primary =
      GetEndpoint(*topology::FindCopy(partition, partition.primary_node_id()));
  if (context_->GetTime() >= query_time &&
      replay_.GetMergedState().aggregator_restart_version >=
          map.state().aggregator_restart_version() &&
      context_->aggregators->PollEveryBoot(query_time, {&primary, 1})) {
    return Verdict::kUncompared;
  }
  return ReportObstacle("its disk may be stale, and an aggregator is down or has restarted");
}

Candidate::Verdict Candidate::ReportObstacle(std::string_view obstacle) {
  if (context_->GetTime() >= start_time_ + kVerificationReportDelay &&
      std::exchange(obstacle_, obstacle) != obstacle) {
    spdlog::error("partition {}: the stale copy, at LSN {} of epoch {}, cannot take over: {}",
                  log_->id(), log_->last().lsn, log_->last().epoch, obstacle);
  }
  return Verdict::kUndecided;
}

}  // namespace twinleaf::replication
