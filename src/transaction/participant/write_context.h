#ifndef TWINLEAF_TRANSACTION_PARTICIPANT_WRITE_CONTEXT_H_
#define TWINLEAF_TRANSACTION_PARTICIPANT_WRITE_CONTEXT_H_

#include <algorithm>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "access/program.h"
#include "transaction/participant/locks/lock_acquirer.h"
#include "transaction/participant/shard_state.h"
#include "transaction/participant/versions/row_view.h"

namespace twinleaf::transaction {

// One run of a write program on one branch, on a fiber of the shard's loop. It reads the latest
// state, pending records included, so that successive writes to one row share a sync.
class WriteContext final : public access::ProgramContext, public access::PartitionAccess {
 public:
  // The arguments must outlive the run.
  // The runs of one call that have met large rows. All but the first wait.
  using LargeRowReaders = std::vector<const WriteContext*>;

  WriteContext(ShardState* shard, const BranchPointer& branch, const WriteCall& call,
               size_t target_index, std::string* output, LargeRowReaders* large_row_readers)
      : shard_(*shard),
        branch_(branch),
        partition_(*branch->partition),
        call_(call),
        target_index_(target_index),
        output_(output),
        large_row_readers_(*large_row_readers),
        locks_(*shard, *branch, call.lock_options) {}
  ~WriteContext() override;

  // The record that must be committed before the run's result is revealed, or zero.
  Lsn dependency_lsn() const { return dependency_lsn_; }
  MemoryReservation TakeOutputMemory() { return std::move(output_memory_); }

  // The result of FindWriteConflicts() for the writes that the run has spilled.
  const std::string& spilled_write_conflicts() const { return spilled_write_conflicts_; }
  // Offers the spilled output, if any, to FetchOutput. Returns the number of its parts.
  uint64_t PublishSpilledOutput();

  // Call one of these two, once. The second executes the message UpgradeLocks.
  Status RunProgram(const CachedProgramPointer& cached_program);
  Status EndRowSharing();

  size_t GetPartitionCount() const override { return 1; }
  access::PartitionAccess& GetPartition(size_t) override { return *this; }
  std::string_view GetSharedArguments() const override { return call_.shared_arguments; }
  std::string_view GetPartitionArguments(size_t) const override {
    return call_.targets[target_index_].arguments;
  }
  std::string& GetOutput() override { return *output_; }
  Status FlushOutputIfFull() override;
  Status CountComputedRows(size_t row_count) override;
  Status RunLongStep(size_t memory_size, absl::FunctionRef<void()> step) override;

  const io::Clock* GetClock() const override { return shard_.environment.clock; }
  StatusOr<const io::Environment*> GetSpillEnvironment() override { return &shard_.environment; }

  PartitionId GetPartitionId() const override { return partition_.id(); }
  StatusOr<bool> Get(std::string_view key, std::string* value) override;
  void AnnounceKeys(std::span<const std::string_view> keys) override {
    announced_keys_.assign(keys.begin(), keys.end());
  }
  std::unique_ptr<Cursor> Scan(const KeyRange& range, ScanDirection direction) override;
  Status Lock(std::string_view key, access::LockMode mode, access::LockWait wait) override;
  std::unique_ptr<Cursor> ScanAndLock(const KeyRange& range, ScanDirection direction,
                                      const access::RangeLock& lock) override;
  Status LockConditionally(std::string_view key, access::LockMode mode, access::LockWait wait,
                           absl::FunctionRef<StatusOr<bool>()> should_keep) override;
  Status Put(std::string_view key, std::string_view value) override { return Write(key, value); }
  Status Delete(std::string_view key) override { return Write(key, std::nullopt); }
  uint64_t CreateMoveTimestamp() override;
  uint64_t CreateTimestamp() override { return shard_.clock.CreateTimestamp(); }
  bool AllowsIncrements() const override {
    return call_.row_sharing == RowSharing::kIncrements && branch_->spilled_runs == nullptr;
  }
  StatusOr<access::IncrementResult> TryIncrement(
      std::string_view key, std::span<const access::Increment> increments,
      absl::FunctionRef<bool(std::string_view)> accepts_value) override;
  bool HasIncrements(std::string_view key) const override;
  bool IsDiskNearlyFull() const override;

 private:
  class BatchingCursor;

  // Lets other requests run now and then, and returns the reason if the run has been interrupted.
  Status CountStep();
  void WaitForTimeSlice();

  // Returns the result of `read(view)`, which it repeats after a cache miss, on a worker, and
  // after the outcome of a prepared row is known. `read` never suspends.
  template <typename Reader>
  Status ReadLatest(const WriteBuffer* own_writes, Reader read);

  // Like ReadLatest(), for a `read` that fills `buffer`. A run holds several copies of each row, so
  // only one run of the call at a time continues with large rows. The others read them again later.
  template <typename Reader>
  Status ReadRows(const WriteBuffer* own_writes, std::string& buffer, Reader read);
  // Makes this run the one that reads large rows, until it ends.
  Status WaitForLargeRowReaders();
  // Adds the branch's tables to ShardState::large_row_tables if `size` is large. Returns whether it
  // is.
  bool NoteRowSize(size_t size);

  Status WaitForOutcome(WriteSet& write_set);
  Status AcquireLock(std::string_view key, access::LockMode mode, access::LockWait wait);
  // Runs a program that may share its row. That can take several runs.
  Status RunWithRowSharing(const CachedProgramPointer& cached_program);
  // Returns whether `program`, which has just succeeded without the previous writer's changes, has
  // the same result with them. The branch then has the writes of the second run.
  bool RepeatWithPreviousWrites(const access::LoadedProgram& program);
  void DiscardResult();
  Status WaitForCommitDependency();
  // Locks the keys of the branch's increments exclusively, which turns those into buffered writes.
  Status LockIncrementedKeys();
  // The part of TryIncrement() that runs under the lock of `counter`, which the branch has pinned.
  // Returns nothing if the result depends on undecided increments, or a bound is exceeded.
  StatusOr<std::optional<access::IncrementResult>> AdmitIncrements(
      Counter& counter, std::span<const access::Increment> increments,
      absl::FunctionRef<bool(std::string_view)> accepts_value);
  // Sets the value of the pinned `counter`, unless it is known or the key does not exist.
  Status LoadValue(Counter& counter);
  // Spills the branch if it should not buffer `next_size` more bytes. If the disk refuses, the run
  // continues in memory as far as that allows.
  Status SpillIfNeeded(size_t next_size);
  void SpillOutputIfLong();

  void RaiseSizeLimit(size_t size);
  Status Write(std::string_view key, std::optional<std::string_view> value);

  ShardState& shard_;
  const BranchPointer& branch_;
  Partition& partition_;
  const WriteCall& call_;
  const CachedProgram* program_ = nullptr;  // Set by RunProgram().
  const size_t target_index_;
  std::string* output_;
  LargeRowReaders& large_row_readers_;
  LockAcquirer locks_;
  std::vector<std::string_view> announced_keys_;
  Lsn dependency_lsn_ = 0;
  size_t step_count_ = 0;  // Since the last yield. A step takes about a microsecond.
  MemoryReservation output_memory_;
  std::shared_ptr<SpilledOutput> spilled_output_;
  std::string spilled_write_conflicts_;
  Status spill_error_;
  bool is_spill_deferred_ = false;  // A caller relies on the branch's lists of locks or writes.
  bool allows_increments_ = false;
  bool sees_previous_writes_ = false;
};

}  // namespace twinleaf::transaction

#endif  // TWINLEAF_TRANSACTION_PARTICIPANT_WRITE_CONTEXT_H_
