#include "transaction/engine/write_run.h"

#include <algorithm>
#include <limits>
#include <utility>

#include "access/data_session.h"
#include "base/errors.h"
#include "storage/write_batch.h"
#include "transaction/engine/deadlock_detector.h"
#include "transaction/timed_wait.h"

namespace twinleaf::transaction {
namespace {

using namespace std::chrono_literals;

constexpr uint32_t kStepsPerTurn = 512;
constexpr size_t kMaxOutputSize = size_t{64} << 20;
// The memory of a lock or a buffered write beyond its key and value.
constexpr size_t kEntryOverhead = 96;
// Per branch. Lookups among them are linear.
constexpr size_t kMaxIncrementCount = 32;
constexpr size_t kFirstBatchRowCount = 8;
constexpr size_t kMaxBatchRowCount = 256;
constexpr size_t kMaxBatchSize = 256 << 10;
constexpr Duration kFirstProbeDelay = 4ms;
constexpr Duration kMaxProbeDelay = 128ms;
// A burst of waiters that is served within this time is not an overload.
constexpr Duration kMaxQueueOverloadDuration = 1s;
// Ends a wait for an exclusive lock, so that the program runs again with increments.
constexpr ErrorCode kSharingAllowed{60029, "HY000"};

Status MakeLockWaitTimeoutError() {
  return MakeError(errors::kLockWaitTimeout,
                   "Lock wait timeout exceeded; try restarting transaction");
}

// Ends a read at the first write set whose outcome it needs.
class NonBlockingController final : public ReadController {
 public:
  Status CountRows(size_t) override { return OkStatus(); }
  Status WaitForOutcome(WriteSet& write_set) override {
    blocker = &write_set;
    return MakeErrorFromText(errors::kInternal, "");
  }

  WriteSet* blocker = nullptr;
};

}  // namespace

// The program can suspend between two rows, which invalidates the cursors of the row store and the
// overlay. So rows are copied in batches, each from one state.
class WriteRun::BatchingCursor final : public Cursor {
 public:
  BatchingCursor(WriteRun* run, KeyRange range, ScanDirection direction)
      : run_(run), range_(std::move(range)), direction_(direction) {
    const WriteBuffer* writes = run->branch_->writes.get();
    if (writes == nullptr) return;
    for (auto entry = writes->lower_bound(range_.begin);
         entry != writes->end() && range_.Contains(entry->first); ++entry) {
      own_writes_.insert(own_writes_.end(), *entry);
    }
  }

  bool Next() override {
    if (status_.ok()) status_ = run_->CountStep();
    if (status_.ok() && unread_.empty() && !is_exhausted_) status_ = ReadBatch();
    if (!status_.ok() || unread_.empty()) return false;
    key_ = unread_.ReadString();
    value_ = unread_.ReadString();
    return true;
  }

 private:
  Status ReadBatch() {
    if (!batch_.empty() && direction_ == ScanDirection::kForward) {
      range_.begin.assign(key_).push_back('\0');
    } else if (!batch_.empty()) {
      range_.end.assign(key_);
    }
    TL_RETURN_IF_ERROR(run_->ReadLatest(&own_writes_, [this](RowView& view) {
      batch_.clear();
      ByteWriter writer(&batch_);
      const std::unique_ptr<Cursor> cursor = view.Scan(range_, direction_);
      for (size_t i = 0; i < batch_row_count_ && batch_.size() < kMaxBatchSize; ++i) {
        if (!cursor->Next()) {
          is_exhausted_ = cursor->status().ok();
          // An obstacle matters only if the program reads as far as it.
          return batch_.empty() ? cursor->status() : OkStatus();
        }
        writer.WriteString(cursor->key());
        writer.WriteString(cursor->value());
      }
      return OkStatus();
    }));
    unread_ = ByteReader(batch_);
    batch_row_count_ = std::min(4 * batch_row_count_, kMaxBatchRowCount);
    return OkStatus();
  }

  WriteRun* run_;
  KeyRange range_;  // What is left to read.
  ScanDirection direction_;
  WriteBuffer own_writes_;
  std::string batch_;
  ByteReader unread_{{}};
  size_t batch_row_count_ = kFirstBatchRowCount;
  bool is_exhausted_ = false;
};

template <typename Reader>
Status WriteRun::ReadLatest(const WriteBuffer* own_writes, Reader read) {
  Visibility visibility = shard_.MakeVisibility(Visibility::Kind::kLatest, shard_.clock.latest());
  visibility.assumed_set = branch_->previous_writer.get();
  visibility.is_assumed_visible = sees_previous_writes_;
  for (;;) {
    NonBlockingController controller;
    RowView view({partition_.id(), shard_.store, storage::ReadMode::kCacheOnly,
                  &partition_.overlay(), own_writes},
                 visibility, &controller);
    Status status = read(view);
    std::optional<Snapshot> snapshot;
    if (HasErrorCode(status, errors::kCacheMiss)) {
      snapshot.emplace(*shard_.store);
      snapshot->Pin(branch_->partition);
      snapshot->Seal(visibility);
      view = snapshot->CreateView(partition_.id(), storage::ReadMode::kBlocking, own_writes,
                                  &controller);
      io::RunOnWorker(*shard_.environment.workers, [&] {
        status = read(view);
        std::string value;
        for (const std::string_view key : announced_keys_) {
          // This only fills the cache; the program's own read reports an error.
          snapshot->rows()
              .Get(partition_.id(), key, storage::ReadMode::kBlocking, &value)
              .IgnoreError();
        }
      });
      announced_keys_.clear();
      TL_RETURN_IF_ERROR(branch_->interruption);
    }
    if (status.ok()) {
      dependency_lsn_ = std::max(dependency_lsn_, view.dependency_lsn());
      return status;
    }
    if (controller.blocker == nullptr) return partition_.ReportReadError(std::move(status));
    TL_RETURN_IF_ERROR(WaitForOutcome(*controller.blocker));
  }
}

// A lock that is handed over lets the program run before the outcome of the row's previous writer
// is known. Its result is revealed only if that outcome makes no difference to it.
Status WriteRun::Run(const CachedProgramPointer& cached_program) {
  TL_RETURN_IF_ERROR(WaitForPreviousWriter());
  if (call_.HasFlag(Call::kSettlesLocks)) return LockIncrementedKeys();
  const access::LoadedProgram& program = **cached_program->code;
  if (call_.HasFlag(Call::kAllowsIncrements) && branch_->escrow.call_count() < kMaxIncrementCount) {
    allows_increments_ = cached_program->increment_history.AllowsSharing();
    if (!allows_increments_) awaited_history_ = &cached_program->increment_history;
    branch_->escrow.AddCall(cached_program, call_.call_number);
  }
  may_accept_handover_ = call_.HasFlag(Call::kAllowsHandover) && !allows_increments_ &&
                         !branch_->escrow.has_increments();
  Status status = program.Run(*this);
  if (HasErrorCode(status, kSharingAllowed)) {
    allows_increments_ = true;
    DiscardResult();
    status = program.Run(*this);
  }
  if (branch_->previous_writer == nullptr) return status;
  Branch::CallWrites first_writes = branch_->CopyCallWrites(call_.call_number);
  if (status.ok() && RepeatWithPreviousWrites(program)) {
    branch_->fallback_writes = std::move(first_writes);
    return status;
  }
  DiscardResult();
  TL_RETURN_IF_ERROR(branch_->interruption);
  TL_RETURN_IF_ERROR(WaitForPreviousWriter());
  return program.Run(*this);
}

bool WriteRun::RepeatWithPreviousWrites(const access::LoadedProgram& program) {
  const std::string first_output = std::move(*output_);
  const bool had_writes = branch_->HasWrites();
  DiscardResult();
  sees_previous_writes_ = true;
  // Once the writes are in the row store, the first run may have seen them after all.
  return !branch_->previous_writer->IsFinal() && program.Run(*this).ok() &&
         *output_ == first_output && branch_->HasWrites() == had_writes;
}

void WriteRun::DiscardResult() {
  output_->clear();
  branch_->UndoCalls(call_.call_number);
}

Status WriteRun::WaitForPreviousWriter() {
  if (branch_->previous_writer == nullptr) return OkStatus();
  if (branch_->WaitForPreviousWriter(shard_.environment.loop, GetLockWaitTimeout())) {
    return shard_.SettlePreviousWriter(*branch_);
  }
  return branch_->interruption.ok() ? MakeLockWaitTimeoutError() : branch_->interruption;
}

Duration WriteRun::GetLockWaitTimeout() const {
  constexpr uint64_t kMaxMilliseconds = Duration::max() / 2ms;
  return std::chrono::milliseconds(std::min(call_.lock_wait_milliseconds, kMaxMilliseconds));
}

Status WriteRun::CountStep() {
  if (++step_count_ % kStepsPerTurn == 0) io::YieldFiber();
  return branch_->interruption;
}

Status WriteRun::FlushOutputIfFull() {
  if (output_->size() > kMaxOutputSize) {
    return MakeError(errors::kTransactionTooLarge,
                     "a locking statement returns more than {} bytes from partition {}",
                     kMaxOutputSize, partition_.id());
  }
  return CountStep();
}

StatusOr<bool> WriteRun::Get(std::string_view key, std::string* value) {
  TL_RETURN_IF_ERROR(CountStep());
  // The reference keeps the buffer unchanged while a worker reads it.
  const std::shared_ptr<const WriteBuffer> own_writes = branch_->writes;
  bool exists = false;
  TL_RETURN_IF_ERROR(ReadLatest(own_writes.get(), [&](RowView& view) {
    TL_ASSIGN_OR_RETURN(exists, view.Get(key, value));
    return OkStatus();
  }));
  return exists;
}

std::unique_ptr<Cursor> WriteRun::Scan(const KeyRange& range, ScanDirection direction) {
  return std::make_unique<BatchingCursor>(this, range, direction);
}

Status WriteRun::WaitForOutcome(WriteSet& write_set) {
  // The partition can release `write_set` as soon as it is final.
  const auto is_final = std::make_shared<bool>(false);
  write_set.AddWaiter([is_final, weak_branch = std::weak_ptr(branch_)] {
    *is_final = true;
    if (const BranchPointer branch = weak_branch.lock()) branch->event.Notify();
  });
  if (!WaitUntil(shard_.environment.loop, branch_->event, kOutcomeTimeout,
                 [&] { return *is_final || !branch_->interruption.ok(); })) {
    return MakeUndecidedRowError();
  }
  return branch_->interruption;
}

bool WriteRun::HasIncrements(std::string_view key) const {
  return branch_->escrow.HasIncrements(key);
}

StatusOr<bool> WriteRun::TryIncrement(std::string_view key,
                                      std::span<const access::Increment> increments,
                                      absl::FunctionRef<bool(std::string_view)> accepts_value) {
  Branch& branch = *branch_;
  LockTable& locks = partition_.locks();
  transaction::Lock* lock = locks.FindLock(key);
  const bool was_holder = lock != nullptr && lock->HasHolder(branch);
  if (!AllowsIncrements() ||
      branch.escrow.increments().size() + increments.size() > kMaxIncrementCount ||
      (was_holder && lock->mode != access::LockMode::kIncrement)) {
    return false;
  }
  TL_RETURN_IF_ERROR(AcquireLock(key, access::LockMode::kIncrement, access::LockWait::kWait));
  StatusOr<bool> is_admitted = AdmitIncrements(partition_.escrow().PinCounter(branch.escrow, key),
                                               increments, accepts_value);
  partition_.escrow().UnpinCounter(branch.escrow);
  // Two holders that both needed the key exclusively would deadlock.
  if (!is_admitted.value_or(true) && !was_holder && locks.FindLock(key)->holders.size() > 1) {
    locks.ReleaseLast(branch);
  }
  return is_admitted;
}

StatusOr<bool> WriteRun::AdmitIncrements(Counter& counter,
                                         std::span<const access::Increment> increments,
                                         absl::FunctionRef<bool(std::string_view)> accepts_value) {
  TL_RETURN_IF_ERROR(LoadValue(counter));
  if (!counter.value || !accepts_value(*counter.value) ||
      !counter.CanAdmitIncrements(increments, shard_.field_codec,
                                  shard_.options.safeguards.counts_undecided_increments)) {
    return false;
  }
  TL_RETURN_IF_ERROR(shard_.branches.ChargeMemory(
      *branch_, increments.size() * (counter.key.size() + counter.value->size() + kEntryOverhead)));
  dependency_lsn_ = std::max(dependency_lsn_, counter.value_lsn);
  for (const access::Increment& increment : increments) {
    EscrowTable::AddIncrement(branch_->escrow, increment, call_.call_number);
  }
  return true;
}

Status WriteRun::LoadValue(Counter& counter) {
  if (counter.value) return OkStatus();
  const std::string key = counter.key;  // The counter can end with the branch, during the read.
  std::string value;
  TL_ASSIGN_OR_RETURN(const bool exists, Get(key, &value));
  // During the read, another holder may have loaded the value and committed a change of it.
  if (exists && !counter.value) {
    counter.value = std::move(value);
    counter.value_lsn = dependency_lsn_;
  }
  return OkStatus();
}

Status WriteRun::LockIncrementedKeys() {
  while (branch_->escrow.has_increments()) {
    const std::string key = branch_->escrow.increments().front().counter->key;
    TL_RETURN_IF_ERROR(Lock(key, access::LockMode::kExclusive, access::LockWait::kWait));
  }
  return OkStatus();
}

Status WriteRun::Lock(std::string_view key, access::LockMode mode, access::LockWait wait) {
  if (!HasIncrements(key)) return AcquireLock(key, mode, wait);
  Branch& branch = *branch_;
  branch.escrow.ReportCalls(std::numeric_limits<uint64_t>::max());
  Status status = AcquireLock(key, mode, wait);
  // The lock may have been granted although the wait was interrupted.
  if (branch.has_ended() ||
      partition_.locks().FindLock(key)->mode != access::LockMode::kExclusive) {
    return status;
  }
  const Lsn lsn = partition_.escrow().ConvertIncrements(
      branch.escrow, key, shard_.field_codec, [&](std::string_view value, uint64_t call_number) {
        branch.WriteForEarlierCall(key, value, call_number);
      });
  dependency_lsn_ = std::max(dependency_lsn_, lsn);
  return status;
}

Status WriteRun::AcquireLock(std::string_view key, access::LockMode mode, access::LockWait wait) {
  TL_RETURN_IF_ERROR(CountStep());
  // The transaction's other branches may be prepared, and then block readers and hide deadlocks.
  if (call_.HasFlag(Call::kPrepares)) wait = access::LockWait::kNoWait;
  const size_t held_count = branch_->held_locks.size();
  // Only for the program's first lock, which is that of its row.
  branch_->accepts_handover = std::exchange(may_accept_handover_, false);
  Status status;
  if (!partition_.locks().Acquire(*branch_, key, mode, wait, MayHoldLocks())) {
    if (wait == access::LockWait::kNoWait) {
      return MakeError(errors::kLockNotAvailable,
                       "Statement aborted because lock(s) could not be acquired immediately and "
                       "NOWAIT is set.");
    }
    status = WaitForLock();
  }
  awaited_history_ = nullptr;
  if (branch_->held_locks.size() <= held_count) return status;
  const transaction::Lock& lock = *branch_->held_locks.back();
  if (lock.mode == access::LockMode::kExclusive && lock.holders.size() > 1) {
    branch_->previous_writer = static_cast<const Branch*>(lock.holders[0])->write_set;
  }
  TL_RETURN_IF_ERROR(status);
  return shard_.branches.ChargeMemory(*branch_, key.size() + kEntryOverhead);
}

bool WriteRun::IsQueueOverloaded() const {
  transaction::Lock& lock = *branch_->awaited_lock;
  const size_t max_count = shard_.options.max_lock_waiter_count;
  if (lock.waiter_count <= max_count / 2) lock.overload_time.reset();
  if (lock.waiter_count <= max_count || lock.HasHolder(*branch_)) return false;
  const MonotonicTime now = shard_.environment.clock->GetMonotonicTime();
  if (!lock.overload_time) lock.overload_time = now;
  return now - *lock.overload_time > kMaxQueueOverloadDuration;
}

Status WriteRun::WaitForLock() {
  Branch& branch = *branch_;
  const auto leave_queue = [&](Status status) {
    partition_.locks().CancelWait(branch);
    return status;
  };
  if (IsQueueOverloaded()) {
    return leave_queue(MakeError(
        errors::kRetryable, "more than {} transactions wait for a row of partition {}; try again",
        shard_.options.max_lock_waiter_count, partition_.id()));
  }
  Duration remaining = GetLockWaitTimeout();
  branch.has_short_lock_wait = remaining < access::kMinDeadlockCheckedWait;
  const bool can_be_in_cycle = !branch.has_short_lock_wait && MayHoldLocks();
  if (can_be_in_cycle) BreakUpgradeDeadlock(shard_, branch);
  const auto is_over = [&] { return branch.awaited_lock == nullptr || !branch.interruption.ok(); };
  for (Duration delay = kFirstProbeDelay; !is_over(); delay = std::min(2 * delay, kMaxProbeDelay)) {
    const Duration timeout =
        can_be_in_cycle || awaited_history_ != nullptr ? std::min(delay, remaining) : remaining;
    const uint64_t grant_count = branch.awaited_lock->grant_count;
    if (WaitUntil(shard_.environment.loop, branch.event, timeout, is_over)) break;
    remaining -= timeout;
    if (remaining <= Duration::zero()) return leave_queue(MakeLockWaitTimeoutError());
    if (awaited_history_ != nullptr && awaited_history_->AllowsSharing()) {
      return leave_queue(MakeErrorFromText(kSharingAllowed, ""));
    }
    if (can_be_in_cycle && branch.awaited_lock->grant_count == grant_count) {
      StartDeadlockProbe(shard_, branch);
    }
  }
  return leave_queue(branch.interruption);
}

Status WriteRun::Write(std::string_view key, std::optional<std::string_view> value) {
  TL_RETURN_IF_ERROR(CountStep());
  if (key.empty() || storage::IsMetadataKey(key)) {
    return MakeError(errors::kInternal, "a row key must start with a nonzero byte");
  }
  if (branch_->writes != nullptr &&
      branch_->writes->size() >= shard_.options.max_branch_key_count &&
      !branch_->writes->contains(key)) {
    return MakeError(errors::kTransactionTooLarge,
                     "the transaction writes more than {} rows and index entries in partition {}",
                     shard_.options.max_branch_key_count, partition_.id());
  }
  TL_RETURN_IF_ERROR(shard_.branches.ChargeMemory(
      *branch_, key.size() + value.value_or("").size() + kEntryOverhead));
  branch_->Write(
      key, value,
      call_.HasFlag(Call::kAutocommit) || call_.HasFlag(Call::kPrepares) ? 0 : call_.call_number);
  return OkStatus();
}

}  // namespace twinleaf::transaction
