#include "transaction/engine/write_run.h"

#include <algorithm>
#include <utility>

#include "access/data_session.h"
#include "base/errors.h"
#include "storage/write_batch.h"
#include "transaction/engine/deadlock_detector.h"
#include "transaction/engine/increments.h"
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
  const Visibility visibility =
      shard_.MakeVisibility(Visibility::Kind::kLatest, shard_.clock.latest());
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
  return transaction::HasIncrements(*branch_, key);
}

StatusOr<bool> WriteRun::TryIncrement(std::string_view key,
                                      std::span<const access::Increment> increments,
                                      absl::FunctionRef<bool(std::string_view)> accepts_value) {
  Branch& branch = *branch_;
  LockTable& locks = partition_.locks();
  transaction::Lock* lock = locks.FindLock(key);
  const bool was_holder = lock != nullptr && std::ranges::count(lock->holders, &branch) > 0;
  if (!AllowsIncrements() || branch.increments.size() + increments.size() > kMaxIncrementCount ||
      (was_holder && lock->mode != access::LockMode::kIncrement)) {
    return false;
  }
  TL_RETURN_IF_ERROR(AcquireLock(key, access::LockMode::kIncrement, access::LockWait::kWait));
  lock = locks.FindLock(key);
  TL_RETURN_IF_ERROR(LoadValue(*lock));
  std::span<LockOwner* const> holders(lock->holders.data(), lock->holders.size());
  if (!shard_.options.safeguards.counts_undecided_increments) holders = {};
  if (!lock->value || !accepts_value(*lock->value) ||
      !CanAdmitIncrements(*lock, holders, increments, shard_.field_codec)) {
    // Two holders that both needed the key exclusively would deadlock.
    if (!was_holder && lock->holders.size() > 1) locks.ReleaseLast(branch);
    return false;
  }
  TL_RETURN_IF_ERROR(shard_.branches.ChargeMemory(
      branch, increments.size() * (key.size() + lock->value->size() + kEntryOverhead)));
  dependency_lsn_ = std::max(dependency_lsn_, lock->value_lsn);
  for (const access::Increment& increment : increments) {
    branch.increments.push_back({increment, lock, call_.call_number});
  }
  return true;
}

Status WriteRun::LoadValue(transaction::Lock& lock) {
  if (lock.value) return OkStatus();
  const std::string key = lock.key;  // The lock can end with the branch, during the read.
  std::string value;
  TL_ASSIGN_OR_RETURN(const bool exists, Get(key, &value));
  // During the read, another holder may have loaded the value and committed a change of it.
  if (exists && !lock.value) {
    lock.value = std::move(value);
    lock.value_lsn = dependency_lsn_;
  }
  return OkStatus();
}

Status WriteRun::LockIncrementedKeys() {
  while (!branch_->increments.empty()) {
    const std::string key = branch_->increments.front().lock->key;
    TL_RETURN_IF_ERROR(Lock(key, access::LockMode::kExclusive, access::LockWait::kWait));
  }
  return OkStatus();
}

Status WriteRun::Lock(std::string_view key, access::LockMode mode, access::LockWait wait) {
  Status status = AcquireLock(key, mode, wait);
  if (!HasIncrements(key)) return status;
  // The lock may have been granted although the wait was interrupted.
  dependency_lsn_ = std::max(dependency_lsn_, partition_.locks().FindLock(key)->value_lsn);
  ConvertIncrements(*branch_, key, shard_.field_codec);
  return status;
}

Status WriteRun::AcquireLock(std::string_view key, access::LockMode mode, access::LockWait wait) {
  TL_RETURN_IF_ERROR(CountStep());
  // The transaction's other branches may be prepared, and then block readers and hide deadlocks.
  if (call_.HasFlag(Call::kPrepares)) wait = access::LockWait::kNoWait;
  const size_t held_count = branch_->held_locks.size();
  if (!partition_.locks().Acquire(*branch_, key, mode, wait, MayHoldLocks())) {
    if (wait == access::LockWait::kNoWait) {
      return MakeError(errors::kLockNotAvailable,
                       "Statement aborted because lock(s) could not be acquired immediately and "
                       "NOWAIT is set.");
    }
    TL_RETURN_IF_ERROR(WaitForLock());
  }
  if (branch_->held_locks.size() == held_count) return OkStatus();
  return shard_.branches.ChargeMemory(*branch_, key.size() + kEntryOverhead);
}

Status WriteRun::WaitForLock() {
  Branch& branch = *branch_;
  constexpr uint64_t kMaxMilliseconds = Duration::max() / 2ms;
  Duration remaining =
      std::chrono::milliseconds(std::min(call_.lock_wait_milliseconds, kMaxMilliseconds));
  branch.has_short_lock_wait = remaining < access::kMinDeadlockCheckedWait;
  const bool can_be_in_cycle = !branch.has_short_lock_wait && MayHoldLocks();
  for (Duration delay = kFirstProbeDelay;; delay = std::min(2 * delay, kMaxProbeDelay)) {
    const Duration timeout = can_be_in_cycle ? std::min(delay, remaining) : remaining;
    const uint64_t grant_count = branch.awaited_lock->grant_count;
    const bool is_over = WaitUntil(shard_.environment.loop, branch.event, timeout, [&] {
      return branch.awaited_lock == nullptr || !branch.interruption.ok();
    });
    remaining -= timeout;
    if (is_over || remaining <= Duration::zero()) {
      partition_.locks().CancelWait(branch);
      if (is_over) return branch.interruption;
      return MakeError(errors::kLockWaitTimeout,
                       "Lock wait timeout exceeded; try restarting transaction");
    }
    if (branch.awaited_lock->grant_count == grant_count) StartDeadlockProbe(shard_, branch);
  }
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
