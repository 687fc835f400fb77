#include "transaction/participant/branch.h"

#include <algorithm>
#include <limits>

#include "base/check.h"
#include "base/errors.h"
#include "io/phase_timer.h"
#include "storage/write_batch.h"
#include "transaction/participant/spill/spilled_runs.h"
#include "transaction/timed_wait.h"

namespace twinleaf::transaction {
namespace {

// What the containers and the undo log take for a write or lock, beside the size that is charged.
constexpr size_t kUnchargedEntrySize = 112;

// Up to this size, with the arguments of its call, a branch can use the reserve of the memory
// budget.
constexpr size_t kMaxShortBranchSize = size_t{64} << 10;
// The short branches of a shard always get this part of the budget, even while it is exceeded.
constexpr size_t kGuaranteedShareDivisor = 32;
constexpr Duration kMemoryPollPeriod = std::chrono::milliseconds(20);

size_t GetReservationStep() { return GetMemoryBudget() / 1024; }

// The other half is for transactions whose branches on the shard are short together.
bool IsReserveHalfUsed() {
  return GetReservedMemory() > GetMemoryBudget() + GetMemoryBudget() / 16;
}

std::string EncodeWrites(const WriteBuffer& writes) {
  using Kind = storage::Mutation::Kind;
  constexpr size_t kFramingSize = 6;
  size_t batch_size = 0;
  for (const auto& [key, value] : writes) {
    batch_size += kFramingSize + key.size() + (value ? value->size() : 0);
  }
  std::string batch;
  batch.reserve(batch_size);
  for (const auto& [key, value] : writes) {
    storage::AppendMutation(
        value ? storage::Mutation{Kind::kPut, key, *value} : storage::Mutation{Kind::kDelete, key},
        &batch);
  }
  return batch;
}

}  // namespace
namespace {

bool HasUnwrittenLocks(const Branch& branch) {
  return !branch.held_ranges.empty() ||
         std::ranges::any_of(branch.held_locks, [&](const Lock* lock) {
           return !branch.HasWritten(lock->key) && !branch.escrow.HasIncrements(lock->key);
         });
}

bool IsValidTransition(Branch::State from, Branch::State to) {
  using enum Branch::State;
  switch (to) {
    case kIdle:
      return from == kRunning || from == kPreparePending;
    case kRunning:
    case kPreparePending:
      return from == kIdle;
    case kPrepared:
      return from == kPreparePending || from == kAbortPending;
    case kAbortPending:
      return from == kPrepared;
    case kEndPending:
    case kEnded:
      return from < to;
  }
  return false;
}

}  // namespace

void Branch::SetState(State state) {
  TL_CHECK(IsValidTransition(state_, state), "from state {} to {} in partition {}",
           static_cast<int>(state_), static_cast<int>(state), partition->id());
  TL_CHECK(state != State::kPrepared || is_prepared());
  state_ = state;
}

bool Branch::HasWrites() const {
  return (writes != nullptr && !writes->empty()) || is_staged || escrow.has_increments() ||
         (spilled_runs != nullptr && spilled_runs->HasWrites());
}

void Branch::Interrupt(const Status& reason) {
  if (state_ != State::kRunning) return;
  interruption.Update(reason);
  event.Notify();
}

bool Branch::WaitForCommitDependency(io::EventLoop* loop, Duration timeout) {
  commit_dependency->AddWaiter([branch = weak_from_this()] {
    if (const BranchPointer present = branch.lock()) present->event.Notify();
  });
  const io::PhaseScope phase(Phase::kLockWait);
  WaitUntil(loop, event, timeout,
            [&] { return commit_dependency->IsFinal() || !interruption.ok(); });
  return commit_dependency->IsFinal();
}

WriteBuffer& Branch::GetMutableWrites() {
  if (writes == nullptr) {
    writes = std::make_shared<WriteBuffer>();
  } else if (writes.use_count() > 1) {
    writes = std::make_shared<WriteBuffer>(*writes);
  }
  return *writes;
}

void Branch::Write(std::string_view key, std::optional<std::string_view> value,
                   uint64_t call_number) {
  TL_CHECK(!is_prepared());
  const auto [entry, is_new] = GetMutableWrites().try_emplace(std::string(key));
  if (call_number != 0) {
    undo_log.push_back({call_number, std::string(key), !is_new, std::move(entry->second)});
  }
  entry->second = value;
  value_size += value.value_or("").size();
  if (is_new) key_size += key.size();
}

void Branch::WriteForEarlierCall(std::string_view key, std::string_view value,
                                 uint64_t call_number) {
  TL_CHECK(call_number != 0);
  Write(key, value, call_number);
  const auto last = std::prev(undo_log.end());
  std::rotate(
      std::ranges::upper_bound(undo_log.begin(), last, call_number, {}, &UndoEntry::call_number),
      last, undo_log.end());
}

void Branch::UndoCalls(uint64_t first_call_number) {
  partition->escrow().UndoCalls(escrow, first_call_number);
  if (spilled_runs != nullptr && !is_staged) [[unlikely]] {
    auto runs = std::make_shared<SpilledRuns>(*spilled_runs);
    runs->UndoCalls(first_call_number);
    SetSpilledRuns(std::move(runs));
  }
  if (fallback_writes && fallback_writes->call_number >= first_call_number) fallback_writes.reset();
  for (; !undo_log.empty() && undo_log.back().call_number >= first_call_number;
       undo_log.pop_back()) {
    UndoEntry& entry = undo_log.back();
    if (entry.was_written) {
      GetMutableWrites()[entry.key] = std::move(entry.previous_value);
    } else {
      GetMutableWrites().erase(entry.key);
    }
  }
}

void Branch::RevokeLocks(uint64_t first_call_number) {
  if (lock_savepoint_call_number == 0 || lock_savepoint_call_number < first_call_number) return;
  lock_savepoint_call_number = 0;
  before_images.clear();
  if (state_ == State::kIdle) partition->locks().RollBackLocks(*this, lock_savepoint);
}

Branch::CallWrites Branch::CopyCallWrites(uint64_t call_number) const {
  CallWrites call{call_number, {}};
  for (auto entry = undo_log.rbegin();
       entry != undo_log.rend() && entry->call_number == call_number; ++entry) {
    call.writes.insert(*writes->find(entry->key));
  }
  return call;
}

void Branch::ReplaceCallWrites(const CallWrites& call) {
  UndoCalls(call.call_number);
  // The run that made these writes has charged them.
  const size_t charged_value_size = value_size;
  for (const auto& [key, value] : call.writes) Write(key, value, call.call_number);
  value_size = charged_value_size;
}

std::shared_ptr<WriteSet> EncodeWriteSet(TransactionId id, const WriteBuffer* writes,
                                         std::string increments, const ChangeLogs& change_logs,
                                         access::FieldCodec field_codec) {
  std::string batch = writes == nullptr ? "" : EncodeWrites(*writes);
  change_logs.AppendEntries(&batch);
  batch.append(change_logs.EncodeEntries(increments));
  auto write_set = std::make_shared<WriteSet>(id, std::move(batch));
  write_set->increments = std::move(increments);
  write_set->field_codec = field_codec;
  return write_set;
}

size_t SumBranchSizes(const BranchTable::BranchList& branches) {
  size_t size = 0;
  for (const BranchPointer& branch : branches) size += branch->size;
  return size;
}

BranchPointer BranchTable::FindBranch(TransactionId id, PartitionId partition) const {
  const auto entry = branches_.find({id, partition});
  return entry == branches_.end() ? nullptr : entry->second;
}

BranchPointer BranchTable::FindOrCreateBranch(TransactionId id,
                                              const std::shared_ptr<Partition>& partition) {
  BranchPointer& branch = branches_[{id, partition->id()}];
  if (branch == nullptr) {
    branch = std::make_shared<Branch>();
    branch->id = id;
    branch->partition = partition;
  }
  return branch;
}

void BranchTable::EndBranch(Branch& branch, const Status& reason) {
  if (branch.has_ended()) return;
  if (branch.state() == Branch::State::kRunning) {
    branch.Interrupt(reason.ok() ? MakeError(errors::kRetryable, "the transaction was rolled back")
                                 : reason);
  }
  branch.SetState(Branch::State::kEnded);
  if (const WriteSetList& sets = branch.partition->versions().write_sets();
      !sets.empty() && sets.back()->transaction == branch.id &&
      sets.back()->state() == WriteSet::State::kPending && HasUnwrittenLocks(branch)) {
    branch.partition->locks().set_early_release_lsn(sets.back()->lsn);
  }
  branch.disk_claim = nullptr;
  branch.partition->escrow().ReleaseAll(branch.escrow);
  branch.partition->locks().ReleaseAll(branch);
  TL_CHECK(total_memory_size_ >= branch.memory_size);
  short_memory_size_ -= branch.short_memory_size;
  ReleaseMemory(branch, branch.memory_size);
  if (branch.size > options_->max_small_branch_size && branch.interruption.ok()) [[unlikely]] {
    branch.DiscardUndoLog(*long_work_);
    long_work_->DestroyInBackground(std::move(branch.writes));
    if (!branch.before_images.empty())
      long_work_->DestroyInBackground(std::exchange(branch.before_images, {}));
  }
  branches_.erase(std::pair(branch.id, branch.partition->id()));
}

Status BranchTable::ChargeMemory(Branch& branch, size_t size) {
  TL_CHECK(!branch.has_ended());
  if (branch.size - branch.spilled_size + size >
      options_->max_branch_size + branch.extra_size_limit + branch.before_image_size) {
    return MakeError(errors::kTransactionTooLarge,
                     "the transaction needs more than {} bytes in partition {}",
                     options_->max_branch_size, branch.partition->id());
  }
  const bool is_short =
      branch.size + size + branch.argument_size <= kMaxShortBranchSize &&
      (!IsReserveHalfUsed() || SumBranchSizes(ListTransaction(branch.id)) <= kMaxShortBranchSize);
  const MemoryPriority priority = is_short ? MemoryPriority::kShort : MemoryPriority::kLong;
  const auto has_room = [&] {
    // The limit on fibers bounds the autocommit branches.
    return (is_short && (branch.is_autocommit ||
                         short_memory_size_ < GetMemoryBudget() / kGuaranteedShareDivisor)) ||
           (!IsMemoryBudgetExceeded(priority) &&
            (total_memory_size_ + size <= reservation_.size() ||
             reservation_.TryResize(total_memory_size_ + size, priority)));
  };
  const auto is_ending = [](const auto& entry) {
    const Branch& other = *entry.second;
    return other.is_decided() && other.partition->is_writable() &&
           !other.partition->pipeline().IsStalled();
  };
  while (!has_room()) [[unlikely]] {
      if (is_short || std::ranges::none_of(branches_, is_ending)) {
        return MakeErrorFromText(
            errors::kTransactionTooLarge,
            GetMessage(MakeMemoryError(
                fmt::format("In partition {}, the transaction", branch.partition->id()),
                branch.memory_size + size)));
      }
      io::SleepFiber(kMemoryPollPeriod);
      TL_RETURN_IF_ERROR(branch.interruption);
    }
  AddMemory(branch, size);
  if (is_short && !branch.has_ended()) {
    short_memory_size_ +=
        branch.memory_size - std::exchange(branch.short_memory_size, branch.memory_size);
  }
  return OkStatus();
}

void BranchTable::AddMemory(Branch& branch, size_t size) {
  if (branch.has_ended()) return;
  branch.size += size;
  branch.memory_size += size + kUnchargedEntrySize;
  total_memory_size_ += size + kUnchargedEntrySize;
  if (total_memory_size_ > reservation_.size()) {
    reservation_.ForceResize(total_memory_size_ + GetReservationStep());
  }
}

void BranchTable::ReleaseMemory(Branch& branch, size_t size) {
  branch.memory_size -= size;
  total_memory_size_ -= size;
  if (reservation_.size() > total_memory_size_ + 2 * GetReservationStep()) {
    reservation_.ForceResize(total_memory_size_ + GetReservationStep());
  }
}

void BranchTable::ReleaseSpilledMemory(Branch& branch) {
  short_memory_size_ -= std::exchange(branch.short_memory_size, 0);
  ReleaseMemory(branch, branch.memory_size);
  branch.spilled_size = branch.size =
      std::max({branch.size, options_->max_unstaged_size + 1, options_->max_small_branch_size + 1});
  branch.before_image_size = branch.extra_size_limit = branch.extra_key_limit = 0;
  if (!branch.before_images.empty())
    long_work_->DestroyInBackground(std::exchange(branch.before_images, {}));
}

void BranchTable::UndoCalls(Branch& branch, uint64_t first_call_number) {
  if (branch.spilled_runs == nullptr && branch.state() == Branch::State::kIdle &&
      branch.size + branch.argument_size > options_->max_small_branch_size &&
      !branch.undo_log.empty() && branch.undo_log.front().call_number >= first_call_number) {
    branch.DiscardUndoLog(*long_work_);
    long_work_->DestroyInBackground(std::move(branch.writes));
    branch.key_size = 0;
    // `size` includes all before images, and `memory_size` only the kept ones.
    const size_t size =
        std::min({std::exchange(branch.value_size, 0), branch.size, branch.memory_size});
    branch.size -= size;
    ReleaseMemory(branch, size);
  }
  branch.UndoCalls(first_call_number);
}

BranchTable::BranchList BranchTable::ListRange(TransactionId first, TransactionId last) const {
  BranchList list;
  for (auto entry = branches_.lower_bound({first, 0});
       entry != branches_.end() && entry->first.first <= last; ++entry) {
    list.push_back(entry->second);
  }
  return list;
}

BranchTable::BranchList BranchTable::ListCoordinator(uint64_t coordinator_id) const {
  return ListRange({coordinator_id, 0}, {coordinator_id, std::numeric_limits<Timestamp>::max()});
}

BranchTable::BranchList BranchTable::ListPartition(const Partition& partition) const {
  BranchList list;
  for (const auto& [key, branch] : branches_) {
    if (branch->partition.get() == &partition) list.push_back(branch);
  }
  return list;
}

BranchTable::BranchList BranchTable::ListPrepared() const {
  BranchList list;
  for (const auto& [key, branch] : branches_) {
    if (branch->is_prepared()) list.push_back(branch);
  }
  return list;
}

bool BranchTable::HasCoordinator(uint64_t coordinator_id) const {
  const auto entry = branches_.lower_bound({{coordinator_id, 0}, 0});
  return entry != branches_.end() && entry->first.first.coordinator_id == coordinator_id;
}

}  // namespace twinleaf::transaction
