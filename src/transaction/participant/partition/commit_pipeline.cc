#include "transaction/participant/partition/commit_pipeline.h"

#include <algorithm>
#include <limits>
#include <utility>

#include "base/check.h"

namespace twinleaf::transaction {
namespace {

using namespace std::chrono_literals;

// Longer than the removal of a failed replica takes, so that it causes a delay and no errors.
constexpr int kMaxStalledTickCount = CountTicks(5s);
constexpr int kMaxDeferredTickCount = CountTicks(5s);
constexpr size_t kMaxIdleBufferCapacity = 16 << 10;

void ClearBuffer(std::string& buffer) {
  buffer.clear();
  if (buffer.capacity() > kMaxIdleBufferCapacity) buffer.shrink_to_fit();
}

}  // namespace

Lsn CommitPipeline::AppendRecord(const Record& record, Urgency urgency) {
  TL_CHECK(is_writable_, "partition {}", id_);
  EncodeRecord(record, &payload_);
  payload_.append(deferred_mutations_);
  if (stalled_write_size_) *stalled_write_size_ += std::min(payload_.size(), kMaxSmallWriteSize);
  last_lsn_ =
      urgency == Urgency::kLazy ? log_->AppendLazily(id_, payload_) : log_->Append(id_, payload_);
  if (urgency == Urgency::kImmediate) last_immediate_lsn_ = last_lsn_;
  ClearBuffer(payload_);
  ClearBuffer(deferred_mutations_);
  deferred_tick_count_ = 0;
  return last_lsn_;
}

void CommitPipeline::ExpediteRecord(Lsn lsn) {
  if (is_writable_ && lsn > std::max(last_immediate_lsn_, committed_lsn_)) {
    AppendRecord({}, Urgency::kImmediate);
  }
}

bool CommitPipeline::WaitUntilCommittedUnderLease(Lsn lsn) {
  ExpediteRecord(lsn);
  while (!IsCommittedUnderLease(lsn)) {
    if (is_stopped_ || IsStalled()) return false;
    io::FiberEvent event;
    const io::PhaseScope phase(lsn > std::max(synced_lsn_, committed_lsn_) ? Phase::kLogSync
                                                                           : Phase::kReplication);
    waiters_.insert({lsn, {&event, io::FindPhaseTimer()}});
    event.Wait();
  }
  return true;
}

bool CommitPipeline::AdmitWriter(bool is_store_stalled, size_t reserve_size) {
  if (!is_store_stalled) {
    stalled_write_size_.reset();
    is_write_stall_long_ = false;
    return true;
  }
  stalled_write_size_ = stalled_write_size_.value_or(0);
  return stalled_write_size_ < reserve_size;
}

void CommitPipeline::HandleLogSynced(Lsn lsn) {
  for (auto waiter = waiters_.upper_bound(std::exchange(synced_lsn_, lsn));
       waiter != waiters_.end() && waiter->first <= lsn; ++waiter) {
    if (io::PhaseTimer* timer = waiter->second.timer) {
      timer->SwitchPhase(Phase::kReplication, timer->GetTime());
    }
  }
}

void CommitPipeline::HandleCommitted(Lsn lsn) {
  TL_CHECK(lsn >= committed_lsn_, "partition {}: LSN {} after {}", id_, lsn, committed_lsn_);
  committed_lsn_ = lsn;
  WakeWaiters(lsn);
}

void CommitPipeline::WakeWaiters(Lsn lsn) {
  is_stalled_ = false;
  stalled_tick_count_ = 0;
  const auto end = waiters_.upper_bound(lsn);
  for (auto waiter = waiters_.begin(); waiter != end; ++waiter) waiter->second.event->Notify();
  waiters_.erase(waiters_.begin(), end);
}

void CommitPipeline::HandleBlockedChanged(bool is_blocked) {
  is_blocked_ = is_blocked;
  WakeWaiters(std::numeric_limits<Lsn>::max());
}

void CommitPipeline::Stop() {
  final_position_ = log_->GetCommittedPosition(id_);
  is_writable_ = false;
  is_stopped_ = true;
  WakeWaiters(std::numeric_limits<Lsn>::max());
}

bool CommitPipeline::Tick() {
  if (waiters_.empty()) {
    stalled_tick_count_ = 0;
  } else if (++stalled_tick_count_ >= kMaxStalledTickCount) {
    WakeWaiters(std::numeric_limits<Lsn>::max());
    is_stalled_ = true;
  }
  const bool has_deferred_mutations = is_writable_ && !deferred_mutations_.empty();
  if (has_deferred_mutations && ++deferred_tick_count_ >= kMaxDeferredTickCount) {
    AppendRecord({}, Urgency::kLazy);
  }
  return has_deferred_mutations || !waiters_.empty();
}

}  // namespace twinleaf::transaction
