#include "transaction/participant/partition/partition.h"

#include "base/errors.h"
#include "io/fiber.h"
#include "io/phase_timer.h"
#include "transaction/protocol/lock_promise.h"

namespace twinleaf::transaction {

Partition::Partition(PartitionId id, Epoch epoch, replication::ReplicatedLog* log,
                     storage::RowStore* store, const HybridClock* clock)
    : id_(id), start_epoch_(epoch), epoch_(epoch), log_(log), store_(store), clock_(clock) {}

Lsn Partition::AppendRecord(const Record& record, Urgency urgency) {
  const std::optional<Timestamp> ceiling = limits_.ChooseCeiling(record, clock_->latest());
  const Lsn lsn = ceiling ? AppendWithCeiling(record, urgency, *ceiling)
                          : pipeline_.AppendRecord(record, urgency);
  limits_.AddRecord(record, lsn);
  return lsn;
}

Lsn Partition::AppendWithCeiling(const Record& record, Urgency urgency, Timestamp ceiling) {
  pipeline_.PutLater(MetadataKey(MetadataKind::kCeiling), ceiling);
  const Lsn lsn = pipeline_.AppendRecord(record, urgency);
  limits_.SetCeiling(ceiling, lsn);
  return lsn;
}

void Partition::RaiseCeiling(Timestamp timestamp) {
  if (!is_writable()) return;
  limits_.AddRead(timestamp);
  if (limits_.IsNearCeiling(timestamp)) AppendRecord({.timestamp = timestamp}, Urgency::kLazy);
  if (limits_.IsNearCommittedCeiling(timestamp)) pipeline_.ExpediteRecord(limits_.ceiling_lsn());
}

bool Partition::WaitForCeiling(Timestamp timestamp) {
  if (timestamp <= limits_.committed_ceiling()) return true;
  RaiseCeiling(timestamp);
  pipeline_.WaitUntilCommittedUnderLease(limits_.ceiling_lsn());
  return timestamp <= limits_.committed_ceiling();
}

void Partition::NoteLostLocks() { lock_loss_time_ = clock_->GetMonotonicTime(); }

void Partition::WaitForLockPromises() {
  if (!lock_loss_time_) [[likely]] {
    return;
  }
  const MonotonicTime loss_time = *lock_loss_time_;
  const io::PhaseScope phase(Phase::kLockWait);
  for (Duration delay{};
       (delay = loss_time + kLockReuseDelay - clock_->GetMonotonicTime()) > Duration::zero();) {
    io::SleepFiber(delay);
  }
  if (lock_loss_time_ == loss_time) lock_loss_time_.reset();
}

Reply::Partition Partition::DescribePosition(std::string_view output) const {
  const LogPosition position = pipeline_.GetCommittedPosition();
  return {id_, position.epoch, position.lsn, output};
}

Status Partition::MakeUnavailableError(ErrorCode code) const {
  return MakeError(code, "partition {} is unavailable: {}", id_,
                   is_writable() ? "its primary cannot reach its replica or its disk"
                                 : "its primary has changed");
}

Status Partition::ReportReadError(Status status) {
  // A read can meet the error of a failed flush just before that ends the node.
  if (HasErrorCode(status, errors::kIo)) {
    return MakeError(errors::kRetryable, "partition {} is unavailable: {}", id_,
                     GetMessage(status));
  }
  if (!HasErrorCode(status, errors::kCorruption)) return status;
  if (!is_stopped()) log_->ReportCorruption(id_);
  return MakeError(errors::kRetryable, "a copy of partition {} is damaged: {}", id_,
                   GetMessage(status));
}

void Partition::HandleCommitted(Lsn lsn) {
  limits_.HandleCommitted(lsn);
  versions_.HandleCommitted(lsn);
  pipeline_.HandleCommitted(lsn);
}

void Partition::StopWriting() {
  if (!is_writable()) return;
  AppendWithCeiling({}, Urgency::kImmediate, limits_.ChooseFinalCeiling(clock_->latest()));
  pipeline_.StopWriting();
}

void Partition::Stop() {
  pipeline_.Stop();
  versions_.Stop();
}

}  // namespace twinleaf::transaction
