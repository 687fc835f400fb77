#include "transaction/participant/write_context.h"

#include <algorithm>
#include <limits>
#include <utility>

#include "absl/cleanup/cleanup.h"
#include "access/key_class.h"
#include "access/retry_reason.h"
#include "base/errors.h"
#include "io/phase_timer.h"
#include "storage/write_batch.h"
#include "topology/partition_rules.h"
#include "transaction/participant/admission/call_queue.h"
#include "transaction/participant/admission/store_backpressure.h"
#include "transaction/participant/locks/locking_cursor.h"
#include "transaction/participant/spill/branch_spiller.h"
#include "transaction/participant/spill/spilled_output.h"
#include "transaction/participant/versions/write_conflicts.h"
#include "transaction/timed_wait.h"

namespace twinleaf::transaction {
namespace {

using access::IncrementResult;
using access::KeyClass;

constexpr uint32_t kWriteStepsPerTimeSlice = 512;
constexpr size_t kBytesPerStep = 1024;
// Larger arguments and rows are copied at most once in a turn.
constexpr size_t kMaxUnyieldingCopySize = size_t{2} << 20;
constexpr size_t kComputedRowsPerStep = 8;
constexpr size_t kOutputReservationStep = 256 << 10;
// All workers together, with a few copies each, could exceed the memory budget with larger values.
constexpr size_t kLargeValueDivisor = 64;
constexpr size_t kLargeCallDivisor = 16;
// The copies that CallAssembler admits beyond the one which a running call holds.
constexpr size_t kLargeCallCopyCount = 3;
constexpr size_t kMaxOutputSize = size_t{64} << 20;
// The targets of a call share the first size, beyond which their outputs spill in chunks between
// the other two.
constexpr size_t kSharedOutputSize = size_t{2} << 20;
constexpr size_t kMinOutputChunkSize = size_t{16} << 10;
constexpr size_t kMaxOutputChunkSize = size_t{448} << 10;
// A read that passes more deleted rows than this continues on a worker.
constexpr size_t kMaxInlineRowCount = 4096;
// The memory of a buffered write beyond its key and value.
constexpr size_t kEntryOverhead = 96;
// Entries of KeyClass::kAuxiliary have an allowance of this many times a branch's limits.
constexpr size_t kAuxiliaryLimitFactor = 6;
// Per branch. Lookups among them are linear.
constexpr size_t kMaxIncrementCount = 32;
// After this many waits for other increments, an update queues for the exclusive lock.
constexpr int kMaxIncrementWaitCount = 64;
constexpr size_t kFirstBatchRowCount = 8;
constexpr size_t kMaxBatchRowCount = 256;
constexpr size_t kMaxBatchSize = 256 << 10;

// Ends a read at the first write set whose outcome it needs.
class NonBlockingController final : public ReadController {
 public:
  Status CountRows(size_t row_count) override {
    if (row_count > remaining_row_count) return MakeErrorFromText(errors::kCacheMiss, "");
    remaining_row_count -= row_count;
    return OkStatus();
  }
  Status WaitForOutcome(WriteSet& write_set) override {
    blocker = &write_set;
    return MakeErrorFromText(errors::kInternal, "");
  }

  WriteSet* blocker = nullptr;
  size_t remaining_row_count = kMaxInlineRowCount;
};

}  // namespace

// The program can suspend between two rows, which invalidates the cursors of the row store and the
// overlay. So rows are copied in batches, each from one state.
class WriteContext::BatchingCursor final : public RewindableCursor {
 public:
  BatchingCursor(WriteContext* run, KeyRange range, ScanDirection direction,
                 Status status = OkStatus())
      : run_(run), range_(std::move(range)), direction_(direction) {
    status_ = std::move(status);
    const WriteBuffer* writes = run->branch_->writes.get();
    if (writes == nullptr) return;
    own_writes_.spilled_runs = writes->spilled_runs;
    size_t copied_size = 0;
    for (auto entry = writes->lower_bound(range_.begin);
         entry != writes->end() && range_.Contains(entry->first); ++entry) {
      copied_size += kEntryOverhead + (entry->second ? entry->second->size() : 0);
      if (copied_size > kMaxBatchSize) {
        shared_writes_ = run->branch_->writes;
        return;
      }
      own_writes_.insert(own_writes_.end(), *entry);
    }
  }

  bool Next() override {
    if (status_.ok()) status_ = run_->CountStep();
    previous_key_ = std::exchange(key_, {});
    if (status_.ok() && unread_.empty() && !is_exhausted_) status_ = ReadBatch();
    if (!status_.ok() || unread_.empty()) return false;
    key_ = unread_.ReadString();
    value_ = unread_.ReadString();
    run_->step_count_ += value_.size() / kBytesPerStep;
    return true;
  }

  bool IsStale() const override {
    return run_->partition_.locks().release_count() != release_count_;
  }

  void Rewind() override {
    key_ = previous_key_;
    unread_ = ByteReader({});
    is_exhausted_ = false;
    batch_row_count_ = kFirstBatchRowCount;
  }

 private:
  Status ReadBatch() {
    if (!previous_key_.empty() && direction_ == ScanDirection::kForward) {
      range_.begin.assign(previous_key_).push_back('\0');
    } else if (!previous_key_.empty()) {
      range_.end.assign(previous_key_);
    }
    previous_key_ = {};
    release_count_ = run_->partition_.locks().release_count();
    TL_RETURN_IF_ERROR(run_->ReadRows(
        shared_writes_ != nullptr ? shared_writes_.get() : &own_writes_, batch_,
        [this](RowView& view) {
          is_exhausted_ = false;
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

  WriteContext* run_;
  KeyRange range_;  // What is left to read.
  ScanDirection direction_;
  WriteBuffer own_writes_;
  // Replaces a large `own_writes_`. The branch copies it only if the program writes during the
  // scan.
  std::shared_ptr<const WriteBuffer> shared_writes_;
  std::string batch_;
  ByteReader unread_{{}};
  std::string_view previous_key_;  // Empty if `range_` starts after it.
  uint64_t release_count_ = 0;     // Of the lock table, before `batch_` was read.
  size_t batch_row_count_ = kFirstBatchRowCount;
  bool is_exhausted_ = false;
};

template <typename Reader>
Status WriteContext::ReadLatest(const WriteBuffer* own_writes, Reader read) {
  Visibility visibility = shard_.MakeVisibility(Visibility::Kind::kLatest, shard_.clock.latest());
  visibility.assumed_set = branch_->commit_dependency.get();
  visibility.is_assumed_visible = sees_previous_writes_;
  for (int block_wait_count = 0;;) {
    NonBlockingController controller;
    RowView view({partition_.id(), shard_.store, storage::ReadMode::kCacheOnly,
                  &partition_.versions().overlay(), own_writes},
                 visibility, &controller);
    Status status;
    const auto missing_block = shard_.store->RunNonBlockingRead([&] { status = read(view); });
    if (HasErrorCode(status, errors::kCacheMiss) && missing_block &&
        ++block_wait_count <= storage::kMaxBlockWaitCount) {
      const DiskWait wait(shard_.call_queue, call_.flow);
      if (shard_.store->WaitForBlock(*missing_block)) {
        TL_RETURN_IF_ERROR(branch_->interruption);
        continue;
      }
    }
    std::optional<Snapshot> snapshot;
    if (HasErrorCode(status, errors::kCacheMiss)) {
      controller.remaining_row_count = std::numeric_limits<size_t>::max();
      snapshot.emplace(*shard_.store);
      snapshot->Pin(branch_->partition);
      snapshot->Seal(visibility);
      view = snapshot->CreateView(partition_.id(), storage::ReadMode::kBlocking, own_writes,
                                  &controller);
      const DiskWait wait(shard_.call_queue, call_.flow);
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

template <typename Reader>
Status WriteContext::ReadRows(const WriteBuffer* own_writes, std::string& buffer, Reader read) {
  const auto has_large_rows = [this](const access::TableVersion& table) {
    return shard_.large_row_tables.contains(table.table_id);
  };
  if (call_.targets.size() > 1 && std::ranges::any_of(branch_->tables, has_large_rows))
      [[unlikely]] {
    TL_RETURN_IF_ERROR(WaitForLargeRowReaders());
  }
  TL_RETURN_IF_ERROR(ReadLatest(own_writes, read));
  if (!NoteRowSize(buffer.size())) [[likely]] {
    return OkStatus();
  }
  if (large_row_readers_.empty() || large_row_readers_.front() == this)
    return WaitForLargeRowReaders();
  std::string().swap(buffer);
  TL_RETURN_IF_ERROR(WaitForLargeRowReaders());
  return ReadLatest(own_writes, read);
}

// The first reader waits only for other transactions, so this adds no deadlock.
Status WriteContext::WaitForLargeRowReaders() {
  if (std::ranges::find(large_row_readers_, this) == large_row_readers_.end())
    large_row_readers_.push_back(this);
  while (large_row_readers_.front() != this && branch_->interruption.ok()) branch_->event.Wait();
  return branch_->interruption;
}

bool WriteContext::NoteRowSize(size_t size) {
  if (size <= kMaxBatchSize || size <= GetMemoryBudget() / kLargeValueDivisor) [[likely]] {
    return false;
  }
  for (const access::TableVersion& table : branch_->tables)
    shard_.large_row_tables.insert(table.table_id);
  return true;
}

WriteContext::~WriteContext() {
  if (std::erase(large_row_readers_, this) != 0 && !large_row_readers_.empty())
    large_row_readers_.front()->branch_->event.Notify();
}

Status WriteContext::RunProgram(const CachedProgramPointer& cached_program) {
  program_ = cached_program.get();
  if (branch_->argument_size > kMaxUnyieldingCopySize) [[unlikely]] {
    // Yields before the arguments are decoded, and at the first step after that.
    WaitForTimeSlice();
    TL_RETURN_IF_ERROR(branch_->interruption);
    step_count_ = kWriteStepsPerTimeSlice;
  }
  TL_RETURN_IF_ERROR(WaitForCommitDependency());
  TL_RETURN_IF_ERROR(SpillIfNeeded(0));
  is_spill_deferred_ = call_.row_sharing != RowSharing::kNone && branch_->spilled_runs == nullptr;
  const StoreBackpressure backpressure(&shard_, *branch_, call_);
  Status status =
      is_spill_deferred_ ? RunWithRowSharing(cached_program) : (*cached_program->code)->Run(*this);
  // An idle branch cannot spill, so it leaves room for the admission of a similar call.
  if (const size_t next_size = kLargeCallCopyCount * branch_->argument_size;
      branch_->argument_size > GetMemoryBudget() / kLargeCallDivisor && status.ok() &&
      call_.call_number != 0 && GetReservedMemory() + next_size > GetMemoryBudget() / 4 * 3)
      [[unlikely]] {
    status = SpillIfNeeded(next_size);
  }
  if (status.ok()) return backpressure.WaitForStore();
  return !spill_error_.ok() && HasErrorCode(status, errors::kTransactionTooLarge)
             ? partition_.ReportReadError(spill_error_)
             : status;
}

Status WriteContext::SpillIfNeeded(size_t next_size) {
  if (is_spill_deferred_ || !ShouldSpillBranch(shard_, *branch_, next_size) || !spill_error_.ok())
      [[likely]] {
    return OkStatus();
  }
  TL_RETURN_IF_ERROR(branch_->interruption);
  is_spill_deferred_ = true;
  const absl::Cleanup allow_spills = [this] { is_spill_deferred_ = false; };
  TL_RETURN_IF_ERROR(LockIncrementedKeys());
  if (call_.snapshot_id != 0)
    spilled_write_conflicts_ += FindWriteConflicts(shard_, *branch_, call_);
  TL_RETURN_IF_ERROR(branch_->interruption);
  spill_error_ = SpillBranch(shard_, *branch_);
  return branch_->interruption;
}

void WriteContext::SpillOutputIfLong() {
  // Only a call with a number leaves its branch open, and row sharing can repeat the program.
  if (call_.call_number == 0 || call_.row_sharing != RowSharing::kNone || !spill_error_.ok() ||
      output_->size() < std::min(kSharedOutputSize / call_.targets.size(), kMaxOutputChunkSize)) {
    return;
  }
  if (spilled_output_ == nullptr)
    spilled_output_ = std::make_shared<SpilledOutput>(shard_.environment);
  spill_error_ = spilled_output_->AddChunk(*output_);
  if (spill_error_.ok()) output_->clear();
}

uint64_t WriteContext::PublishSpilledOutput() {
  if (spilled_output_ == nullptr) return 0;
  branch_->spilled_outputs[call_.call_number] = spilled_output_;
  return spilled_output_->part_count();
}

Status WriteContext::EndRowSharing() {
  TL_RETURN_IF_ERROR(WaitForCommitDependency());
  return LockIncrementedKeys();
}

// A lock that is handed over lets the program run before the outcome of the row's previous writer
// is known. Its result is revealed only if that outcome makes no difference to it.
Status WriteContext::RunWithRowSharing(const CachedProgramPointer& cached_program) {
  const access::LoadedProgram& program = **cached_program->code;
  if (AllowsIncrements() && branch_->escrow.call_count() < kMaxIncrementCount) {
    allows_increments_ = cached_program->increment_history.AllowsSharing();
    if (!allows_increments_) locks_.WatchHistory(&cached_program->increment_history);
    branch_->escrow.AddCall(cached_program, call_.call_number);
  }
  if (!allows_increments_ && !branch_->escrow.has_increments()) {
    locks_.AcceptEarlyLockRelease();
  }
  Status status = program.Run(*this);
  if (access::GetRetryReason(status) == access::RetryReason::kRowSharingAllowed) {
    allows_increments_ = true;
    DiscardResult();
    status = program.Run(*this);
  }
  if (branch_->commit_dependency == nullptr) return status;
  Branch::CallWrites first_writes = branch_->CopyCallWrites(call_.call_number);
  if (status.ok() && RepeatWithPreviousWrites(program)) {
    branch_->fallback_writes = std::move(first_writes);
    return status;
  }
  DiscardResult();
  TL_RETURN_IF_ERROR(branch_->interruption);
  TL_RETURN_IF_ERROR(WaitForCommitDependency());
  return program.Run(*this);
}

bool WriteContext::RepeatWithPreviousWrites(const access::LoadedProgram& program) {
  const std::string first_output = std::move(*output_);
  const bool had_writes = branch_->HasWrites();
  DiscardResult();
  sees_previous_writes_ = true;
  // Once the writes are in the row store, the first run may have seen them after all.
  return !branch_->commit_dependency->IsFinal() && program.Run(*this).ok() &&
         *output_ == first_output && branch_->HasWrites() == had_writes;
}

void WriteContext::DiscardResult() {
  output_->clear();
  branch_->UndoCalls(call_.call_number);
}

Status WriteContext::WaitForCommitDependency() {
  if (branch_->commit_dependency == nullptr) return OkStatus();
  if (branch_->WaitForCommitDependency(shard_.environment.loop, locks_.GetWaitTimeout())) {
    return shard_.ResolveCommitDependency(*branch_);
  }
  return branch_->interruption.ok() ? MakeLockWaitTimeoutError() : branch_->interruption;
}

void WriteContext::WaitForTimeSlice() {
  shard_.write_backlog.AddWaiter(&call_, program_);
  io::YieldFiber(io::WorkClass::kStatement);
  shard_.write_backlog.RemoveWaiter(&call_, program_);
}

Status WriteContext::CountStep() {
  if (++step_count_ >= kWriteStepsPerTimeSlice) [[unlikely]] {
    step_count_ = 0;
    WaitForTimeSlice();
  }
  return branch_->interruption;
}

Status WriteContext::CountComputedRows(size_t row_count) {
  step_count_ += row_count / kComputedRowsPerStep;
  return FlushOutputIfFull();
}

Status WriteContext::RunLongStep(size_t memory_size, absl::FunctionRef<void()> step) {
  shard_.write_backlog.AddWaiter(&call_, program_);
  Status status = shard_.long_work.RunInterruptibleStep(
      "A step of the statement", memory_size, step, [this] { return branch_->interruption; });
  shard_.write_backlog.RemoveWaiter(&call_, program_);
  return status;
}

Status WriteContext::FlushOutputIfFull() {
  if (output_->size() >= kMinOutputChunkSize) SpillOutputIfLong();
  if (output_->size() > kMaxOutputSize) {
    return MakeError(errors::kTransactionTooLarge,
                     "a locking statement returns more than {} bytes from partition {}",
                     kMaxOutputSize, partition_.id());
  }
  if (output_->size() > output_memory_.size() + kOutputReservationStep &&
      !output_memory_.TryResize(output_->size())) {
    if (!spill_error_.ok()) return partition_.ReportReadError(spill_error_);
    return MakeMemoryError("The result of a locking read", output_->size());
  }
  // Doubling would hold two copies. Unused capacity is never touched, so it is not resident.
  if (output_->size() > kMaxUnyieldingCopySize) output_->reserve(kMaxOutputSize);
  return CountStep();
}

StatusOr<bool> WriteContext::Get(std::string_view key, std::string* value) {
  TL_RETURN_IF_ERROR(CountStep());
  // The reference keeps the buffer unchanged while a worker reads it.
  const std::shared_ptr<const WriteBuffer> own_writes = branch_->writes;
  bool exists = false;
  TL_RETURN_IF_ERROR(ReadRows(own_writes.get(), *value, [&](RowView& view) {
    TL_ASSIGN_OR_RETURN(exists, view.Get(key, value));
    return OkStatus();
  }));
  step_count_ += value->size() / kBytesPerStep;
  return exists;
}

std::unique_ptr<Cursor> WriteContext::Scan(const KeyRange& range, ScanDirection direction) {
  return std::make_unique<BatchingCursor>(this, range, direction);
}

std::unique_ptr<Cursor> WriteContext::ScanAndLock(const KeyRange& range, ScanDirection direction,
                                                  const access::RangeLock& lock) {
  // The cursor must see the branch's increments, as writes.
  Status status = LockIncrementedKeys();
  if (status.ok()) status = SpillIfNeeded(0);
  return std::make_unique<LockingCursor>(
      std::make_unique<BatchingCursor>(this, range, direction, std::move(status)), range, direction,
      lock, &locks_, this);
}

Status WriteContext::WaitForOutcome(WriteSet& write_set) {
  // The partition can release `write_set` as soon as it is final.
  const auto is_final = std::make_shared<bool>(false);
  write_set.AddWaiter([is_final, weak_branch = std::weak_ptr(branch_)] {
    *is_final = true;
    if (const BranchPointer branch = weak_branch.lock()) branch->event.Notify();
  });
  const io::PhaseScope phase(Phase::kLockWait);
  if (!WaitUntil(shard_.environment.loop, branch_->event, kOutcomeTimeout,
                 [&] { return *is_final || !branch_->interruption.ok(); })) {
    return MakeUndecidedRowError();
  }
  return branch_->interruption;
}

bool WriteContext::IsDiskNearlyFull() const { return shard_.store->IsDiskNearlyFull(); }

bool WriteContext::HasIncrements(std::string_view key) const {
  return branch_->escrow.HasIncrements(key);
}

StatusOr<IncrementResult> WriteContext::TryIncrement(
    std::string_view key, std::span<const access::Increment> increments,
    absl::FunctionRef<bool(std::string_view)> accepts_value) {
  Branch& branch = *branch_;
  LockTable& locks = partition_.locks();
  const transaction::Lock* lock = locks.FindLock(key);
  const bool was_holder = lock != nullptr && lock->HasHolder(branch);
  if (!AllowsIncrements() ||
      branch.escrow.increments().size() + increments.size() > kMaxIncrementCount ||
      (was_holder && (!allows_increments_ || lock->mode != access::LockMode::kIncrement)) ||
      locks.HasRangeLock(branch, key)) {
    return IncrementResult::kNeedsLock;
  }
  // A program that may not share its row still must not keep a row that it does not change.
  const auto mode =
      allows_increments_ ? access::LockMode::kIncrement : access::LockMode::kExclusive;
  for (int wait_count = 0; wait_count < kMaxIncrementWaitCount; ++wait_count) {
    TL_RETURN_IF_ERROR(AcquireLock(key, mode, access::LockWait::kWait));
    if (branch.commit_dependency != nullptr) break;
    // A filter needs the whole new value. It was granted before the lock, so that is a new one.
    if (locks.FindFilteringOwner(branch, key) != nullptr) [[unlikely]] {
      if (!was_holder && mode == access::LockMode::kIncrement)
        locks.ReleaseKey(branch, branch.held_locks.size() - 1);
      break;
    }
    const auto admission = AdmitIncrements(partition_.escrow().PinCounter(branch.escrow, key),
                                           increments, accepts_value);
    partition_.escrow().UnpinCounter(branch.escrow);
    TL_RETURN_IF_ERROR(admission.status());
    const std::optional<IncrementResult> result = *admission;
    if (result == IncrementResult::kApplied || result == IncrementResult::kUnchanged ||
        was_holder) {
      return result.value_or(IncrementResult::kNeedsLock);
    }
    if (result != IncrementResult::kNoMatch && locks.FindLock(key)->holders.size() == 1) break;
    // Also before an exclusive lock: two holders that both needed one would deadlock.
    locks.ReleaseKey(branch, branch.held_locks.size() - 1);
    if (result) return *result;
    TL_ASSIGN_OR_RETURN(const bool has_waited, locks_.WaitForIncrement(key));
    if (!has_waited) break;
  }
  return IncrementResult::kNeedsLock;
}

StatusOr<std::optional<IncrementResult>> WriteContext::AdmitIncrements(
    Counter& counter, std::span<const access::Increment> increments,
    absl::FunctionRef<bool(std::string_view)> accepts_value) {
  TL_RETURN_IF_ERROR(LoadValue(counter));
  if (!counter.value || !accepts_value(*counter.value)) return IncrementResult::kNeedsLock;
  dependency_lsn_ = std::max(dependency_lsn_, counter.value_lsn);
  if (!allows_increments_ ||
      !counter.CanAdmitIncrements(increments, shard_.field_codec,
                                  shard_.options.safeguards.counts_undecided_increments)) {
    if (counter.CanMatch(increments, shard_.field_codec)) return std::nullopt;
    return call_.keeps_unchanged_rows ? IncrementResult::kNeedsLock : IncrementResult::kNoMatch;
  }
  TL_RETURN_IF_ERROR(shard_.branches.ChargeMemory(
      *branch_, increments.size() * (counter.key.size() + counter.value->size() + kEntryOverhead)));
  for (const access::Increment& increment : increments) {
    EscrowTable::AddIncrement(branch_->escrow, increment, call_.call_number);
  }
  const bool changes_row = std::ranges::any_of(
      increments, [](const access::Increment& increment) { return increment.amount != 0; });
  return changes_row ? IncrementResult::kApplied : IncrementResult::kUnchanged;
}

Status WriteContext::LoadValue(Counter& counter) {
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

Status WriteContext::LockIncrementedKeys() {
  while (branch_->escrow.has_increments()) {
    const std::string key = branch_->escrow.increments().front().counter->key;
    TL_RETURN_IF_ERROR(Lock(key, access::LockMode::kExclusive, access::LockWait::kWait));
  }
  // A rollback to a savepoint removes increments, but keeps their locks.
  std::vector<std::string> keys;
  for (const auto* lock : branch_->held_locks) {
    if (lock->mode == access::LockMode::kIncrement) keys.push_back(lock->key);
  }
  for (const std::string& key : keys) {
    TL_RETURN_IF_ERROR(Lock(key, access::LockMode::kExclusive, access::LockWait::kWait));
  }
  return OkStatus();
}

Status WriteContext::Lock(std::string_view key, access::LockMode mode, access::LockWait wait) {
  TL_RETURN_IF_ERROR(SpillIfNeeded(key.size()));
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

Status WriteContext::AcquireLock(std::string_view key, access::LockMode mode,
                                 access::LockWait wait) {
  TL_RETURN_IF_ERROR(CountStep());
  if (access::ClassifyKey(key) == KeyClass::kAuxiliary &&
      partition_.locks().FindLock(key) == nullptr) [[unlikely]] {
    RaiseSizeLimit(key.size());
  }
  return locks_.AcquireKey(key, mode, wait);
}

uint64_t WriteContext::CreateMoveTimestamp() {
  if (shard_.is_low_on_space &&
      !topology::HasStaleCopy(shard_.control->GetMap()->GetPartition(partition_.id()))) {
    return 0;
  }
  return shard_.clock.CreateTimestamp();
}

void WriteContext::RaiseSizeLimit(size_t size) {
  branch_->extra_size_limit = std::min(branch_->extra_size_limit + size + kEntryOverhead,
                                       kAuxiliaryLimitFactor * shard_.options.max_branch_size);
}

Status WriteContext::LockConditionally(std::string_view key, access::LockMode mode,
                                       access::LockWait wait,
                                       absl::FunctionRef<StatusOr<bool>()> should_keep) {
  TL_RETURN_IF_ERROR(SpillIfNeeded(key.size()));
  const absl::Cleanup restore = [this, was_deferred = std::exchange(is_spill_deferred_, true)] {
    is_spill_deferred_ = was_deferred;
  };
  const size_t held_count = branch_->held_locks.size();
  return PartitionAccess::LockConditionally(key, mode, wait, [&]() -> StatusOr<bool> {
    const bool is_new = branch_->held_locks.size() > held_count;
    TL_ASSIGN_OR_RETURN(const bool is_kept, should_keep());
    if (is_new && !is_kept && !branch_->has_ended()) {
      partition_.locks().ReleaseKey(*branch_, held_count);
    }
    return is_kept;
  });
}

Status WriteContext::Write(std::string_view key, std::optional<std::string_view> value) {
  if (key.empty() || storage::IsMetadataKey(key)) {
    return MakeError(errors::kInternal, "a row key must start with a nonzero byte");
  }
  const size_t size = key.size() + value.value_or("").size();
  const KeyClass key_class = access::ClassifyKey(key);
  // The job would fill the disks of both leaves, and could not finish anyway.
  if (key_class == KeyClass::kBulk && size > key.size() && shard_.store->IsDiskNearlyFull())
      [[unlikely]] {
    return MakeError(errors::kIo,
                     "No space left on device: the leaf of partition {} has only the space that is "
                     "reserved for its log",
                     partition_.id());
  }
  TL_RETURN_IF_ERROR(SpillIfNeeded(size));
  if (size > kMaxUnyieldingCopySize) step_count_ = kWriteStepsPerTimeSlice;
  if (key_class == KeyClass::kAuxiliary) [[unlikely]] {
    RaiseSizeLimit(size);
    branch_->extra_key_limit = std::min(
        branch_->extra_key_limit + 1, kAuxiliaryLimitFactor * shard_.options.max_branch_key_count);
  }
  TL_RETURN_IF_ERROR(Lock(key, access::LockMode::kExclusive, access::LockWait::kWait));
  if (value && partition_.locks().has_filtered_ranges()) [[unlikely]] {
    TL_RETURN_IF_ERROR(locks_.WaitForFilters(key, *value));
  }
  if (branch_->writes != nullptr &&
      branch_->writes->size() >= shard_.options.max_branch_key_count + branch_->extra_key_limit &&
      !branch_->writes->contains(key)) {
    return MakeError(errors::kTransactionTooLarge,
                     "the transaction writes more than {} rows and index entries in partition {}",
                     shard_.options.max_branch_key_count, partition_.id());
  }
  TL_RETURN_IF_ERROR(shard_.branches.ChargeMemory(*branch_, size + kEntryOverhead));
  if (shard_.change_log.NeedsBeforeImage(key) && !branch_->HasWritten(key)) [[unlikely]] {
    std::string value;
    TL_ASSIGN_OR_RETURN(const bool exists, Get(key, &value));
    NoteBeforeImage(shard_, *branch_, key, exists ? std::optional(std::move(value)) : std::nullopt);
  }
  step_count_ += size / kBytesPerStep;
  NoteRowSize(size);
  branch_->Write(key, value, call_.call_number);
  return OkStatus();
}

}  // namespace twinleaf::transaction
