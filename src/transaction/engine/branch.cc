#include "transaction/engine/branch.h"

#include <limits>

#include "base/errors.h"
#include "storage/write_batch.h"
#include "transaction/timed_wait.h"

namespace twinleaf::transaction {

void Branch::Interrupt(const Status& reason) {
  if (!is_running) return;
  interruption.Update(reason);
  event.Notify();
}

bool Branch::WaitForPreviousWriter(io::EventLoop* loop, Duration timeout) {
  previous_writer->AddWaiter([branch = weak_from_this()] {
    if (const BranchPointer present = branch.lock()) present->event.Notify();
  });
  WaitUntil(loop, event, timeout,
            [&] { return previous_writer->IsFinal() || (is_running && !interruption.ok()); });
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
  const auto [entry, is_new] = GetMutableWrites().try_emplace(std::string(key));
  if (call_number != 0) {
    undo_log.push_back({call_number, std::string(key), !is_new, std::move(entry->second)});
  }
  entry->second = value;
}

void Branch::AddIncrement(const PendingIncrement& increment) {
  increments.push_back(increment);
  increment.lock->GetFieldRange(increment.field).Add(increment);
}

void Branch::ReportIncrementCalls(uint64_t last_dependent_call_number) {
  for (const IncrementCall& call : increment_calls) {
    IncrementHistory& history = call.program->increment_history;
    call.call_number <= last_dependent_call_number ? history.RecordDependency()
                                                   : history.RecordIndependentCommit();
  }
  increment_calls.clear();
}

void Branch::UndoIncrements(uint64_t first_call_number) {
  for (; !increments.empty() && increments.back().call_number >= first_call_number;
       increments.pop_back()) {
    const PendingIncrement& increment = increments.back();
    increment.lock->GetFieldRange(increment.field).Remove(increment);
  }
}

void Branch::UndoCalls(uint64_t first_call_number) {
  UndoIncrements(first_call_number);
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
  if (std::exchange(branch.has_ended, true)) return;
  if (branch.is_running) {
    branch.Interrupt(reason.ok() ? MakeError(errors::kRetryable, "the transaction was rolled back")
                                 : reason);
  }
  branch.UndoIncrements(0);
  branch.partition->locks().ReleaseAll(branch);
  total_size_ -= branch.size;
  branches_.erase(std::pair(branch.id, branch.partition->id()));
}

Status BranchTable::ChargeMemory(Branch& branch, size_t size) {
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
