#include "transaction/engine/branch.h"

#include <algorithm>
#include <limits>

#include "base/check.h"
#include "base/errors.h"
#include "storage/write_batch.h"
#include "transaction/timed_wait.h"

namespace twinleaf::transaction {
namespace {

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

void Branch::Interrupt(const Status& reason) {
  if (state_ != State::kRunning) return;
  interruption.Update(reason);
  event.Notify();
}

bool Branch::WaitForPreviousWriter(io::EventLoop* loop, Duration timeout) {
  previous_writer->AddWaiter([branch = weak_from_this()] {
    if (const BranchPointer present = branch.lock()) present->event.Notify();
  });
  WaitUntil(loop, event, timeout, [&] { return previous_writer->IsFinal() || !interruption.ok(); });
  return previous_writer->IsFinal();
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
  for (const auto& [key, value] : call.writes) Write(key, value, call.call_number);
}

std::string Branch::EncodeWrites() const {
  using Kind = storage::Mutation::Kind;
  std::string batch;
  if (writes == nullptr) return batch;
  constexpr size_t kFramingSize = 6;
  size_t batch_size = 0;
  for (const auto& [key, value] : *writes) {
    batch_size += kFramingSize + key.size() + (value ? value->size() : 0);
  }
  batch.reserve(batch_size);
  for (const auto& [key, value] : *writes) {
    storage::AppendMutation(
        value ? storage::Mutation{Kind::kPut, key, *value} : storage::Mutation{Kind::kDelete, key},
        &batch);
  }
  partition->change_logs().AppendEntries(&batch);
  return batch;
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
  branch.partition->escrow().ReleaseAll(branch.escrow);
  branch.partition->locks().ReleaseAll(branch);
  TL_CHECK(total_size_ >= branch.size);
  total_size_ -= branch.size;
  branches_.erase(std::pair(branch.id, branch.partition->id()));
}

Status BranchTable::ChargeMemory(Branch& branch, size_t size) {
  TL_CHECK(!branch.has_ended());
  if (branch.size + size > options_->max_branch_size) {
    return MakeError(errors::kTransactionTooLarge,
                     "the transaction needs more than {} bytes in partition {}",
                     options_->max_branch_size, branch.partition->id());
  }
  if (total_size_ + size > options_->max_total_branch_size) {
    return MakeError(errors::kTransactionTooLarge,
                     "open transactions need more than {} bytes on the leaf of partition {}",
                     options_->max_total_branch_size, branch.partition->id());
  }
  branch.size += size;
  total_size_ += size;
  return OkStatus();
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
